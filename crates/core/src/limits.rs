//! Every bound and every timer, with the reasoning that ties them together.

use std::time::Duration;

/// The most that one write may hold.
pub const WRITE_BYTES_MAX: usize = 4 << 20;
/// The most that a process's saved state may hold.
pub const STATE_BYTES_MAX: usize = 1 << 30;
/// The most that one encoded frame may hold.
pub const FRAME_BYTES_MAX: usize = STATE_BYTES_MAX + (1 << 20);
/// The most calls that may wait for a move to end. One more is refused ahead of its turn, and a
/// chained write could then follow the gap, so a driver must stop a process short of this.
pub const PARKED_MAX: usize = 1 << 17;
/// A reference that is out of touch with its inbox for this long is lost, on both sides.
pub const DEADLINE: Duration = ms(4_400);

/// What an operator may set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Bytes in all inboxes, outboxes, mirrors and moves of a node. Past it each stream carries one
    /// write at a time, and only to a reader that is waiting.
    pub budget_bytes: u64,
    pub references_max: usize,
    /// A writer sends no more while this much of what it has sent is unread.
    pub window_bytes: u64,
    /// An inbox takes no more while it holds this much.
    pub inbox_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            budget_bytes: 256 << 20,
            references_max: 100_000,
            window_bytes: 256 << 10,
            inbox_bytes: 1 << 20,
        }
    }
}

/// Charged for each write on top of its bytes, so that tiny writes are bounded too.
pub(crate) const WRITE_OVERHEAD_BYTES: u64 = 64;
/// And for each endpoint that it passes.
pub(crate) const PARCEL_BYTES: u64 = 512;
pub(crate) const OUTBOX_BYTES_MAX: u64 = 4 * WRITE_BYTES_MAX as u64;
pub(crate) const CALLS_MAX: usize = 1 << 16;
pub(crate) const PARCELS_MAX: usize = 253;
/// How deep a reading end may lie in messages that can only be read through other messages.
pub(crate) const NESTING_MAX: u8 = 32;
pub(crate) const NAME_BYTES_MAX: usize = 255;
pub(crate) const SET_ASIDE_MAX: usize = 256;
pub(crate) const TOMBSTONES_MAX: usize = 100_000;

/// Signs of life, pulses and the directory's batches go out on this beat.
pub(crate) const BEAT: Duration = ms(250);
/// The tick while something is unsettled.
pub(crate) const HURRY: Duration = ms(50);
/// How often everything is looked over, in place of a timer for each stream.
pub(crate) const CENSUS: Duration = ms(1_000);
pub(crate) const SIGN_PERIOD: Duration = ms(1_000);
/// The proof of both directions is an echo: up to one period old when sent, and a beat late when
/// collected, it is then the latest for another period.
const PROOF_AGE_MAX: Duration = ms(2_250);
pub(crate) const SUSPECT_UNHEARD: Duration = ms(1_500);
pub(crate) const SUSPECT_UNPROVEN: Duration = ms(2_600);
/// From this age on, a census could come too late to find an attachment, so every tick checks it.
pub(crate) const AILING: Duration = ms(3_000);
/// How long a search for an inbox goes before it asks the directory, and between tries.
pub(crate) const RETRY: Duration = ms(200);
pub(crate) const TOMBSTONE_LIFE: Duration = ms(30_000);
/// A node that has passed a name or a listener on keeps it this long, unless its successor reports.
pub(crate) const LINGER: Duration = ms(4_000);

const FAULT_HARMLESS: Duration = ms(1_500);
const ERROR_DELAY_MAX: Duration = ms(5_000);
const _: () = {
    // A pause or cut that short leaves time to probe, dial and attach again.
    assert!(PROOF_AGE_MAX.as_millis() + FAULT_HARMLESS.as_millis() + 500 < DEADLINE.as_millis());
    // A lost peer surfaces as an error in time, even on a busy node.
    assert!(DEADLINE.as_millis() + HURRY.as_millis() + 500 < ERROR_DELAY_MAX.as_millis());
    assert!(AILING.as_millis() + CENSUS.as_millis() + BEAT.as_millis() < DEADLINE.as_millis());
    assert!(PROOF_AGE_MAX.as_millis() < SUSPECT_UNPROVEN.as_millis());
};

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
