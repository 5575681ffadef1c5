//! A receiver's bound on all that is on its way to it, which is what its socket can hold.
//!
//! Half of that is divided evenly among the members, as an *allowance* that each may send unasked.
//! The other half is granted to those that say that they have more. Every acknowledgement renews the
//! allowance, so no sender ever waits for another's grant to come free.

use crate::driver::Limits;
use crate::limits::SPAN_BYTES_MAX;

/// A write of 4 KiB and its framing never wait for a grant, however small the socket is.
const ALLOWANCE_BYTES_MIN: u64 = 4_608;
/// An allowance and a grant, each rounded up on the wire, stay within what a receiver accepts.
const ALLOWANCE_BYTES_MAX: u64 = SPAN_BYTES_MAX / 4;
const GRANT_BYTES_MAX: u64 = SPAN_BYTES_MAX / 2;

/// For each sender's headers and probes, and the rounding of its credit.
const SLACK_BYTES: u64 = 1_024;

pub(crate) struct Pool {
    allowance: u64,
    bytes: u64,
    granted: u64,
}

/// One sender's part of the pool.
#[derive(Default)]
pub(crate) struct Grant {
    /// Offsets in its stream: how far it has bytes, and how far it may send.
    wanted: u64,
    limit: u64,
    /// What it has taken from the pool.
    bytes: u64,
}

impl Pool {
    pub fn new(limits: Limits) -> Self {
        let bytes = limits.receive_bytes as u64 / 2;
        let even_part = bytes / limits.members.max(1) as u64;
        let allowance = even_part.clamp(ALLOWANCE_BYTES_MIN, ALLOWANCE_BYTES_MAX);
        // Where the allowances take more than their half, a little is still granted, or bulk would crawl.
        let left = (2 * bytes).saturating_sub((allowance + SLACK_BYTES) * limits.members as u64);
        Self { allowance, bytes: left.clamp(bytes / 4, bytes), granted: 0 }
    }

    pub fn set_limits(&mut self, limits: Limits) {
        *self = Self { granted: self.granted, ..Self::new(limits) };
    }

    pub fn allowance(&self) -> u64 {
        self.allowance
    }

    /// Returns how many bytes beyond `received` the sender may now send.
    pub fn renew(&mut self, grant: &mut Grant, received: u64) -> u64 {
        self.release(grant);
        let unasked = received + self.allowance;
        // A part is always left, so a sender that dies with its grant does not hold up the next.
        let available = (self.bytes.saturating_sub(self.granted) * 3 / 4).min(GRANT_BYTES_MAX);
        // What was granted before may already be on its way.
        let promised = grant.limit.saturating_sub(unasked);
        grant.bytes = grant.wanted.saturating_sub(unasked).min(available.max(promised));
        grant.limit = unasked + grant.bytes;
        self.granted += grant.bytes;
        grant.limit - received
    }

    pub fn release(&mut self, grant: &mut Grant) {
        self.granted -= std::mem::take(&mut grant.bytes);
    }
}

impl Grant {
    /// The sender has bytes up to this offset.
    pub fn ask(&mut self, wanted: u64) {
        self.wanted = wanted;
    }
}
