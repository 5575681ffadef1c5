//! What a node has of shared inboxes, and what more could be copied again within 5 s of a death.
//!
//! Their bytes take the link's time, and each inbox takes a verdict and some processor time.

use std::collections::BTreeMap;

use super::{Account, SMALL_WRITE_BYTES, changed};
use crate::limits::{Limits, WRITE_OVERHEAD_BYTES};

/// What a kernel pipe holds, and what it still does when its user has too many.
const PIPE_BYTES: u64 = (64 << 10) + WRITE_OVERHEAD_BYTES;
const PAGE_BYTES: u64 = (4 << 10) + WRITE_OVERHEAD_BYTES;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Tally {
    pub bytes: u64,
    pub inboxes: u64,
}

pub(crate) struct Pool {
    max: Tally,
    backlog_percent: u64,
    /// Of holders and of standbys.
    all: Tally,
    /// Of holders alone.
    held: Tally,
    accounts: BTreeMap<Account, Tally>,
    /// What users have beyond the most that each could have been given here. A failover brings that, and so do
    /// writes that a reader awaits. It takes no room from other users' short queues.
    excess: Tally,
}

impl Tally {
    fn change(&mut self, before: Self, after: Self) {
        self.bytes = changed(self.bytes, before.bytes, after.bytes);
        self.inboxes = changed(self.inboxes, before.inboxes, after.inboxes);
    }
}

impl Pool {
    pub fn new(limits: &Limits) -> Self {
        let max = Tally { bytes: limits.shared_bytes, inboxes: limits.shared_streams };
        let (all, held, accounts, excess) = Default::default();
        Self { max, backlog_percent: limits.backlog_percent, all, held, accounts, excess }
    }

    pub fn is_empty(&self) -> bool {
        self.all.inboxes == 0
    }

    /// Records that a copy which counted as `before` now counts as `after`.
    pub fn record(&mut self, account: Account, is_holder: bool, before: Tally, after: Tally) {
        if before == after {
            return;
        }
        self.all.change(before, after);
        if is_holder {
            self.held.change(before, after);
        }
        if account != Account::UNLIMITED {
            let most = self.ceiling(122) / 4 * 3;
            let excess = |it: &Tally| Tally { bytes: it.bytes.saturating_sub(most), inboxes: 0 };
            let tally = self.accounts.entry(account).or_default();
            let earlier = excess(tally);
            tally.change(before, after);
            self.excess.change(earlier, excess(tally));
            if tally.inboxes == 0 {
                self.accounts.remove(&account);
            }
        }
    }

    /// Whether an inbox that has `taken` so much may take more `bytes`. Short queues have room that long
    /// ones cannot take.
    pub fn may_take(&self, account: Account, taken: u64, bytes: u64) -> bool {
        let ceiling = match taken.saturating_add(bytes) {
            length if length <= PAGE_BYTES => self.ceiling(105).saturating_add(self.excess.bytes),
            length if length <= PIPE_BYTES => self.ceiling(103).saturating_add(self.excess.bytes),
            _ => self.ceiling(97),
        };
        bytes <= ceiling.saturating_sub(self.counted_for(account).bytes)
    }

    /// Whether an inbox that is held here may take `bytes` that must not wait for stalled readers: a write
    /// that a reader waits for, or its whole queue as it enters the pool.
    pub fn may_take_from_reserve(&self, account: Account, coming: u64, bytes: u64) -> bool {
        // Or two nodes that stand by for each other's inboxes could stop each other for good.
        self.held.bytes.saturating_add(coming) <= self.ceiling(3)
            || self.has_reserve(account, coming, bytes)
    }

    pub fn has_reserve(&self, account: Account, coming: u64, bytes: u64) -> bool {
        let counted = self.counted_for(account).bytes.saturating_add(coming);
        let left = self.ceiling(122).saturating_sub(counted);
        bytes <= left.min(SMALL_WRITE_BYTES + WRITE_OVERHEAD_BYTES)
            || counted <= self.ceiling(107)
            // Its reader may have to write a part of it before it takes the rest.
            || bytes <= left / 2
    }

    /// Whether queues of these lengths, which are held here, may all enter the pool.
    pub fn may_take_queues(
        &self,
        account: Account,
        lengths: impl IntoIterator<Item = u64>,
    ) -> bool {
        let mut coming = 0;
        lengths.into_iter().all(|bytes| {
            coming += bytes;
            self.may_take_from_reserve(account, coming - bytes, bytes)
        })
    }

    /// Whether so many `more` inboxes may enter the pool. The standbys that this node keeps for others
    /// cannot take the first quarter from its own.
    pub fn has_places(&self, account: Account, more: u64) -> bool {
        more == 0
            || self.held.inboxes.saturating_add(more) <= self.max.inboxes / 4
            || self.counted_for(account).inboxes.saturating_add(more) <= self.max.inboxes
    }

    /// The same for inboxes that only pass through the pool, which may have a quarter more.
    pub fn has_reserve_places(&self, account: Account, more: u64) -> bool {
        let most = self.max.inboxes.saturating_add(self.max.inboxes / 4);
        self.has_places(account, more) || self.all.inboxes.saturating_add(more) <= most
    }

    /// Whether the link would carry so many bytes in time.
    pub fn is_copied_in_time(&self, bytes: u64) -> bool {
        bytes <= self.ceiling(122)
    }

    /// Whether so many bytes would hold a seed behind them up for only a moment.
    pub fn is_copied_at_once(&self, bytes: u64) -> bool {
        bytes <= self.ceiling(3)
    }

    /// Whether the inboxes that are held here have more bytes than a slow link would carry in time.
    pub fn has_backlog(&self) -> bool {
        self.held.bytes > self.ceiling(self.backlog_percent)
    }

    fn ceiling(&self, percent: u64) -> u64 {
        (self.max.bytes / 100).saturating_mul(percent)
    }

    /// The pool as it counts for the account, which leaves the others a third of what it has.
    fn counted_for(&self, account: Account) -> Tally {
        let own = self.accounts.get(&account).copied().unwrap_or_default();
        Tally { bytes: self.all.bytes + own.bytes / 3, inboxes: self.all.inboxes + own.inboxes / 3 }
    }
}
