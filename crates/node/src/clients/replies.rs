//! The replies that clients have yet to take, by who pays for them.
//!
//! The core has confirmed those reads, so to drop a client would lose saved bytes. They go back on the
//! core's books instead, where they hold the writers back as a slow reader's queue does.

use driftline_core::Account;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Replies {
    bytes: FxHashMap<Account, usize>,
    all: usize,
    /// What the core has, for each account that has changed since it was told.
    told: FxHashMap<Account, usize>,
}

impl Replies {
    pub fn all(&self) -> usize {
        self.all
    }

    pub fn of(&self, payer: Account) -> usize {
        self.bytes.get(&payer).copied().unwrap_or(0)
    }

    /// Records that a client which had `before` now has `after`.
    pub fn count(&mut self, payer: Account, before: usize, after: usize) {
        if before == after {
            return;
        }
        let old = self.of(payer);
        self.told.entry(payer).or_insert(old);
        self.all = self.all - before + after;
        match old - before + after {
            0 => self.bytes.remove(&payer),
            new => self.bytes.insert(payer, new),
        };
    }

    /// Gives each account that has changed since the last time, with its bytes then and now.
    pub fn tell(&mut self, mut hear: impl FnMut(Account, u64, u64)) {
        for (payer, before) in self.told.drain() {
            hear(payer, before as u64, self.bytes.get(&payer).map_or(0, |&now| now as u64));
        }
    }
}
