//! The bounds that several parts share.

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
/// What a kernel pipe takes, whatever its reader does.
pub const PIPE_BYTES: usize = 64 << 10;

/// What an operator may set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Bytes in all inboxes, outboxes, mirrors and moves of a node. Past it each stream carries one
    /// write at a time, and only to a reader that is waiting.
    pub budget_bytes: u64,
    /// The same for the bytes of shared inboxes, held here or standing by, but their reserve ends at about
    /// a fifth more. If this node dies they must all be copied again within 5 s, which the default allows at 100 Mbit/s.
    pub shared_bytes: u64,
    /// Once the exposed inboxes that a node holds have more than this part of that, each has a third copy.
    pub backlog_percent: u64,
    /// How many of them may have a reader away from their holder, or none yet. They all fail over at once.
    pub shared_streams: u64,
    pub references_max: usize,
    /// A writer sends no more while this much of what it has sent is unread. See `Window` for when that grows.
    pub window_bytes: u64,
    /// How many times as large it may get.
    pub window_growth: u64,
    /// An inbox takes no more while it holds this much.
    pub inbox_bytes: u64,
    /// Of so many shared inboxes, and as many readers, a node remembers where they went. Past that it
    /// keeps only the trails that may still be needed.
    pub trails: usize,
    /// So many idle and pinned shared inboxes of a node fail over at a time.
    pub failovers: usize,
    /// With more seats than this a user's inbox is crowded, and an administrator's with 16 times as many.
    pub crowd_seats: usize,
    /// What an account's crowded inboxes may take of each fast tick, in looks at one seat. The default is about
    /// a third of a core.
    pub crowd_work: u64,
    /// A node that nobody has heard for this long is lost. All nodes of a cluster must agree on it.
    pub give_up: Duration,
}

impl Limits {
    pub const SHARED_BYTES_DEFAULT: u64 = 32 << 20;
    pub const SHARED_STREAMS_DEFAULT: u64 = 4_000;
    /// It is also the least, since a node is reported as unreachable only after this long.
    pub const GIVE_UP_DEFAULT: Duration = Duration::from_millis(4_400);
    pub const GIVE_UP_MAX: Duration = Duration::from_secs(10 * 60);

    pub(crate) fn grown_window_bytes(&self) -> u64 {
        self.window_bytes.saturating_mul(self.window_growth.max(1))
    }

    /// How much later than by default a silent node is lost. Whatever would end a stream for want of an answer
    /// waits as much longer.
    pub fn grace(&self) -> Duration {
        self.give_up.saturating_sub(Self::GIVE_UP_DEFAULT)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            budget_bytes: 256 << 20,
            shared_bytes: Self::SHARED_BYTES_DEFAULT,
            backlog_percent: 3,
            shared_streams: Self::SHARED_STREAMS_DEFAULT,
            references_max: 100_000,
            window_bytes: 256 << 10,
            window_growth: 16,
            inbox_bytes: 1 << 20,
            trails: 1 << 14,
            failovers: 512,
            crowd_seats: 256,
            crowd_work: 1_000_000,
            give_up: Self::GIVE_UP_DEFAULT,
        }
    }
}

/// Charged for each write on top of its bytes, so that tiny writes are bounded too.
pub(crate) const WRITE_OVERHEAD_BYTES: u64 = 64;
/// And for each endpoint that it passes.
pub(crate) const PARCEL_BYTES: u64 = 512;
pub(crate) const OUTBOX_BYTES_MAX: u64 = 4 * WRITE_BYTES_MAX as u64;
/// More than this takes so long to send that a round trip does not matter.
pub(crate) const EARLY_SEAL_BYTES_MAX: u64 = 1 << 20;
/// Room is reserved only out of so many times as much that is free.
pub(crate) const SPARE_PER_RESERVED_BYTE: u64 = 4;
pub(crate) const CALLS_MAX: usize = 1 << 16;
pub(crate) const PARCELS_MAX: usize = 253;
pub(crate) const NAME_BYTES_MAX: usize = 255;
/// To look over so many seats costs about as much as the rest of a message does. More are indexed.
pub(crate) const FEW_SEATS: usize = 256;
pub(crate) const DESKS: usize = 32;
/// The most nodes that one warning to a stream's readers names.
pub(crate) const SUSPECTS_MAX: usize = 32;
