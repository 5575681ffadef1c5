//! Which sizes of writes have lately been read from, of those that a bound on memory counts here.
//!
//! While writes of about its size are read, a write that a bound keeps out only waits for slow readers.

use std::collections::BTreeMap;

use super::{Account, SMALL_WRITE_BYTES};
use crate::time::Time;
use crate::timing::TURNOVER_LIFE;

/// Smaller writes than this part of it have room of their own, so their flow frees none for a write.
const SMALLEST_PART: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Store {
    Quota(Account),
    Exposed,
}

/// By the logarithm of the size.
#[derive(Default)]
pub(crate) struct Turnover(BTreeMap<(Store, u32), Time>);

impl Turnover {
    pub fn note(&mut self, now: Time, store: Store, bytes: u64) {
        if bytes > SMALL_WRITE_BYTES && store != Store::Quota(Account::UNLIMITED) {
            self.0.insert((store, bytes.ilog2()), now);
        }
    }

    pub fn may_make_room(&self, now: Time, store: Store, bytes: u64) -> bool {
        let least = (bytes / SMALLEST_PART).max(1).ilog2();
        let mut reads = self.0.range((store, least)..=(store, u32::MAX));
        reads.any(|(_, &at)| now.since(at) < TURNOVER_LIFE)
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, at| now.since(*at) < TURNOVER_LIFE);
    }
}
