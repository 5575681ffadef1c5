//! What a node holds, in all and for each account, and what more it may take on.
//!
//! An account that has used half of its bytes is treated as a full node is: its streams carry one
//! write at a time, and only to a reader that waits. So its pipelines go on, at nobody else's cost.
//! Unlike the node, it then has a hard limit too, since its owner may be doing this on purpose.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::Limits;

/// So that an account which is full can still pass an order or a report.
const SMALL_WRITE_BYTES: u64 = 1 << 10;

/// Whose quota something counts against. A process passes it on to its children and its streams.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Account(pub u32);

impl Account {
    /// It has no quota, and no books are kept for it.
    pub const UNLIMITED: Self = Self(0);
}

/// What each account may hold on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quota {
    pub bytes: u64,
    /// A descriptor of a listener counts as one too.
    pub references: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Held {
    pub bytes: u64,
    /// Those of the bytes that are in inboxes and mirrors, and so are freed by reading alone.
    pub queued_bytes: u64,
    pub references: u64,
}

pub(crate) struct Budget {
    bytes_max: u64,
    bytes: u64,
    pub quota: Quota,
    accounts: BTreeMap<Account, Held>,
}

impl Held {
    pub const NOTHING: Self = Self::bytes(0);

    pub const fn references(references: u64) -> Self {
        Self { references, ..Self::NOTHING }
    }

    pub const fn bytes(bytes: u64) -> Self {
        Self { bytes, queued_bytes: 0, references: 0 }
    }

    pub const fn queued(bytes: u64) -> Self {
        Self { bytes, queued_bytes: bytes, references: 0 }
    }
}

impl Budget {
    pub fn new(limits: &Limits) -> Self {
        let quota = Quota { bytes: u64::MAX, references: u64::MAX };
        Self { bytes_max: limits.budget_bytes, bytes: 0, quota, accounts: BTreeMap::new() }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn accounts(&self) -> usize {
        self.accounts.len()
    }

    /// Records that something which held `before` now holds `after`.
    pub fn record(&mut self, account: Account, before: Held, after: Held) {
        let change = |sum: u64, before, after| sum.saturating_sub(before).saturating_add(after);
        self.bytes = change(self.bytes, before.bytes, after.bytes);
        if account != Account::UNLIMITED && before != after {
            let held = self.accounts.entry(account).or_default();
            held.bytes = change(held.bytes, before.bytes, after.bytes);
            held.queued_bytes = change(held.queued_bytes, before.queued_bytes, after.queued_bytes);
            held.references = change(held.references, before.references, after.references);
            if *held == Held::NOTHING {
                self.accounts.remove(&account);
            }
        }
    }

    /// What the account's streams may take before they are tight.
    pub fn free_bytes(&self, account: Account) -> u64 {
        let free = self.bytes_max.saturating_sub(self.bytes);
        match self.held(account) {
            None => free,
            // Passed references reach a node in writes.
            Some(held) if held.references > self.quota.references => 0,
            Some(held) => free.min((self.quota.bytes / 2).saturating_sub(held.bytes)),
        }
    }

    /// Whether an outbox that is tight may take its one write. The last quarter is for inboxes.
    pub fn may_queue(&self, account: Account, bytes: u64) -> bool {
        let most = self.quota.bytes - self.quota.bytes / 4;
        bytes <= SMALL_WRITE_BYTES
            || self.held(account).is_none_or(|held| held.bytes.saturating_add(bytes) <= most)
    }

    /// Whether its inboxes may take no write at all. Outboxes alone never make it so, or the writes
    /// that wait would keep themselves from being read.
    pub fn is_spent(&self, account: Account) -> bool {
        let Quota { bytes, references } = self.quota;
        self.held(account).is_some_and(|held| {
            (held.bytes >= bytes && held.queued_bytes > bytes / 4)
                || held.references / 2 > references
        })
    }

    pub fn has_bytes_for(&self, account: Account, more: u64) -> bool {
        self.held(account).is_none_or(|held| held.bytes.saturating_add(more) <= self.quota.bytes)
    }

    pub fn has_references_for(&self, account: Account, more: u64) -> bool {
        let fits = |held: Held| held.references.saturating_add(more) <= self.quota.references;
        more == 0 || self.held(account).is_none_or(fits)
    }

    fn held(&self, account: Account) -> Option<Held> {
        (account != Account::UNLIMITED)
            .then(|| self.accounts.get(&account).copied().unwrap_or_default())
    }
}
