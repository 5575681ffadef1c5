//! What a node holds, in all and for each account, and what more it may take on.
//!
//! An account that has used half of its bytes is treated as a full node is: its streams carry one
//! write at a time, and only to a reader that waits. So its pipelines go on, at nobody else's cost.
//! Unlike the node, it then has a hard limit too, since its owner may be doing this on purpose.
//! The larger a write is, the further short of that limit it is stopped: its reader may have to
//! write what it has read before it can take the rest, and must find room for that.
//! While other accounts hold much, an account has fewer bytes than its quota: see [`Shares`].

mod pool;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::pool::{Pool, Tally};
use crate::id::NodeId;
use crate::limits::{Limits, WRITE_BYTES_MAX, WRITE_OVERHEAD_BYTES};
use crate::shares::Shares;

/// So that an account which is full can still pass an order, a report, or an end that could empty it.
pub(crate) const SMALL_WRITE_BYTES: u64 = 1 << 10;
/// Enough for the largest write to be queued.
const FLOOR_BYTES_MIN: u64 = WRITE_BYTES_MAX as u64 * 3 / 2;
const FLOOR_REFERENCES_MIN: u64 = 16;
/// An inbox has a seat for each of its references on all nodes, so there may be more of those.
const SEATS_PER_REFERENCE: u64 = 16;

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
    /// Those of the bytes that are in inboxes, and so are freed by reading alone.
    pub queued_bytes: u64,
    /// Those that are in mirrors. Nothing that is done on this node frees them.
    pub mirrored_bytes: u64,
    /// What has been read and is still with the driver.
    pub reply_bytes: u64,
    /// What open claims on other nodes may bring.
    pub claimed_bytes: u64,
    pub references: u64,
    /// In the inboxes that are held here.
    pub seats: u64,
}

pub(crate) struct Budget {
    bytes_max: u64,
    bytes: u64,
    /// The copies of the shared inboxes whose streams are not over.
    pub shared: Pool,
    /// Those of the shared inboxes that are not pinned. Only these can have a reader that outlives the holder's node, and
    /// loses bytes if a new copy is late.
    pub exposed: Pool,
    /// The bytes of the inboxes that are held here, and are being offered or sent to a new mirror on each node.
    copying_bytes: BTreeMap<NodeId, u64>,
    pub quota: Quota,
    accounts: BTreeMap<Account, Held>,
    /// The sum of `accounts`.
    accounted: Held,
    references_max: u64,
}

impl Quota {
    /// Where accounts have no quota, nothing is kept back from them either.
    const NONE: Self = Self { bytes: u64::MAX, references: u64::MAX };
}

impl Held {
    pub const NOTHING: Self = Self::bytes(0);

    pub const fn references(references: u64) -> Self {
        Self { references, ..Self::NOTHING }
    }

    pub const fn bytes(bytes: u64) -> Self {
        Self {
            bytes,
            queued_bytes: 0,
            mirrored_bytes: 0,
            reply_bytes: 0,
            claimed_bytes: 0,
            references: 0,
            seats: 0,
        }
    }

    pub const fn queued(bytes: u64) -> Self {
        Self { queued_bytes: bytes, ..Self::bytes(bytes) }
    }

    pub const fn untaken(bytes: u64) -> Self {
        Self { reply_bytes: bytes, ..Self::queued(bytes) }
    }

    pub const fn mirrored(bytes: u64) -> Self {
        Self { mirrored_bytes: bytes, ..Self::bytes(bytes) }
    }

    /// See [`Budget::may_queue`].
    pub fn has_room_to_queue(&self, allowed: u64, bytes: u64) -> bool {
        let is_first = self.own_bytes() - self.queued_bytes <= allowed / 16;
        let spare = if is_first { 0 } else { bytes.saturating_mul(4).min(allowed / 4) };
        self.own_bytes().saturating_add(bytes) <= allowed - spare
    }

    /// See [`Budget::may_append`].
    pub fn has_room_to_append(&self, allowed: u64, bytes: u64) -> bool {
        let spare = bytes.saturating_mul(3).min(allowed / 16 * 3);
        self.own_bytes() < allowed - spare || self.queued_bytes <= allowed / 4 - spare
    }

    /// What counts towards stopping a stream altogether. If mirrors did, two nodes that mirror each
    /// other's inboxes could stop each other for good.
    fn own_bytes(&self) -> u64 {
        self.bytes - self.mirrored_bytes
    }
}

impl Budget {
    pub fn new(limits: &Limits) -> Self {
        let quota = Quota::NONE;
        Self {
            bytes_max: limits.budget_bytes,
            bytes: 0,
            shared: Pool::new(limits),
            exposed: Pool::new(limits),
            copying_bytes: BTreeMap::new(),
            quota,
            accounts: BTreeMap::new(),
            accounted: Held::NOTHING,
            references_max: limits.references_max as u64,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn accounts(&self) -> usize {
        self.accounts.len()
    }

    /// Records that something which held `before` now holds `after`.
    pub fn record(&mut self, account: Account, before: Held, after: Held) {
        self.bytes = changed(self.bytes, before.bytes, after.bytes);
        if account != Account::UNLIMITED && before != after {
            let held = self.accounts.entry(account).or_default();
            for held in [&mut *held, &mut self.accounted] {
                held.bytes = changed(held.bytes, before.bytes, after.bytes);
                held.queued_bytes =
                    changed(held.queued_bytes, before.queued_bytes, after.queued_bytes);
                held.mirrored_bytes =
                    changed(held.mirrored_bytes, before.mirrored_bytes, after.mirrored_bytes);
                held.reply_bytes = changed(held.reply_bytes, before.reply_bytes, after.reply_bytes);
                held.claimed_bytes =
                    changed(held.claimed_bytes, before.claimed_bytes, after.claimed_bytes);
                held.references = changed(held.references, before.references, after.references);
                held.seats = changed(held.seats, before.seats, after.seats);
            }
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
            Some(held) => free.min((self.bytes_allowed(held) / 2).saturating_sub(held.bytes)),
        }
    }

    /// What is left of the first half of that. Only this may be used just to go faster.
    pub fn spare_bytes(&self, account: Account) -> u64 {
        let spare = (self.bytes_max / 2).saturating_sub(self.bytes);
        let own = |held: Held| (self.bytes_allowed(held) / 4).saturating_sub(held.bytes);
        self.held(account).map_or(spare, |held| spare.min(own(held)))
    }

    /// Whether an inbox that is not exposed may be offered to `node` for a new copy now. Its seed must not hold up
    /// those of the exposed ones, so on a node with too much to copy in time it waits until the link is free.
    pub fn may_copy_unexposed(&self, node: NodeId) -> bool {
        self.exposed.is_empty() || self.may_copy_as_a_precaution(node)
    }

    /// Whether a copy may be begun that is needed only if an unreachable node turns out to be dead.
    /// Each link has its own turns, so a node that is slow or silent puts off no copy to another.
    pub fn may_copy_as_a_precaution(&self, node: NodeId) -> bool {
        self.exposed.is_copied_at_once(self.copying_bytes.get(&node).copied().unwrap_or(0))
    }

    pub fn record_copying(&mut self, node: NodeId, before: u64, after: u64) {
        let bytes = changed(self.copying_bytes.remove(&node).unwrap_or(0), before, after);
        self.copying_bytes.extend((bytes > 0).then_some((node, bytes)));
    }

    /// Whether an outbox that is tight may take its one write. The last quarter is for inboxes, and
    /// for writes that leave room for four more of their size. Inboxes alone do not forbid it while
    /// it fits, since their readers may have to write before they read on.
    pub fn may_queue(&self, account: Account, bytes: u64) -> bool {
        let fits = |held: Held| held.has_room_to_queue(self.bytes_allowed(held), bytes);
        bytes <= SMALL_WRITE_BYTES || self.held(account).is_none_or(fits)
    }

    /// What the account may hold here at present.
    pub fn allowance(&self, account: Account) -> u64 {
        self.held(account).map_or(u64::MAX, |held| self.bytes_allowed(held))
    }

    /// Whether a write that its inbox cannot take yet may wait in its outbox. Such writes leave room
    /// for the largest one, which their readers may have to make before they read again. `more` is
    /// what it would add to what is held.
    pub fn may_wait(&self, account: Account, bytes: u64, more: u64) -> bool {
        let fits = |held: Held| {
            held.own_bytes().saturating_add(more) <= room_to_wait(self.bytes_allowed(held))
        };
        bytes <= SMALL_WRITE_BYTES || self.held(account).is_none_or(fits)
    }

    /// Whether an inbox may take a write, which has to leave room for two more of its size. Outboxes
    /// alone never forbid it, or the writes that wait would keep themselves from being read.
    /// `is_awaited` says that the inbox is empty and a reader waits, so a small write always may.
    pub fn may_append(&self, account: Account, bytes: u64, is_awaited: bool) -> bool {
        let is_exempt = is_awaited && bytes <= SMALL_WRITE_BYTES + WRITE_OVERHEAD_BYTES;
        self.held(account).is_none_or(|held| {
            is_exempt || held.has_room_to_append(self.bytes_allowed(held), bytes)
        })
    }

    /// Whether ends that are passed to this node have taken the account past its quota so many `times`.
    pub fn has_references_beyond(&self, account: Account, times: u64) -> bool {
        self.held(account).is_some_and(|held| held.references / times > self.quota.references)
    }

    /// Whether a read may fetch so many bytes from another node, whose writers the books here do not hold back.
    /// Such reads go a little further than those writers, so that a stalled reader of local streams stops none.
    /// One that `is_due` its answer goes further still, and waits only for other claims.
    pub fn may_claim(&self, account: Account, bytes: u64, is_due: bool) -> bool {
        let fits = |held: Held| {
            let (allowed, coming) =
                (self.bytes_allowed(held), held.reply_bytes + held.claimed_bytes);
            match is_due {
                true => held.claimed_bytes == 0 || coming + bytes <= allowed.saturating_mul(2),
                false => coming == 0 || coming + bytes <= allowed.saturating_add(allowed / 4),
            }
        };
        match bytes {
            0 => !self.is_flooded(account),
            _ => !self.is_backed_up(account) && self.held(account).is_none_or(fits),
        }
    }

    /// Whether the account's programs have left so many replies untaken that no read or queue may bring more to this node.
    pub fn is_backed_up(&self, account: Account) -> bool {
        self.has_untaken_beyond(account, 3)
    }

    /// A read that takes bytes out of a queue here adds nothing to the books. It waits only if the small writes and
    /// the urgent copies, which nothing else holds back, have added a quota to what is backed up.
    fn is_flooded(&self, account: Account) -> bool {
        self.has_untaken_beyond(account, 5)
    }

    /// Once all accounts' replies pass the node's budget, any is too much.
    fn has_untaken_beyond(&self, account: Account, half_quotas: u64) -> bool {
        self.held(account).is_some_and(|held| {
            held.reply_bytes / half_quotas * 2 > self.bytes_allowed(held).max(FLOOR_BYTES_MIN)
                || held.reply_bytes > 0 && self.accounted.reply_bytes > self.bytes_max
        })
    }

    /// Whether so many `stuck` bytes would have a write refused, even if the account held no others.
    pub fn is_kept_out_by(&self, account: Account, stuck: u64, bytes: u64) -> bool {
        self.held(account).is_some_and(|held| {
            stuck.saturating_add(bytes) > room_to_wait(self.bytes_allowed(held))
        })
    }

    /// Whether there is room for a write that is to end a standstill, and so need leave none.
    pub fn may_relieve(&self, account: Account, bytes: u64) -> bool {
        self.held(account)
            .is_some_and(|held| held.own_bytes().saturating_add(bytes) <= self.bytes_allowed(held))
    }

    /// The same for a write that its reader takes whole, unless stopped readers are taking such writes.
    pub fn may_pass_through(&self, account: Account, bytes: u64) -> bool {
        let is_taken = |held: Held| held.reply_bytes <= self.bytes_allowed(held) / 16;
        self.may_relieve(account, bytes) && self.held(account).is_some_and(is_taken)
    }

    /// Whether so many `stuck` bytes leave no room in the quota for a write's two copies.
    pub fn is_deadlocked(&self, account: Account, stuck: u64, bytes: u64) -> bool {
        self.held(account).is_some_and(|held| {
            stuck.min(held.own_bytes()) + 2 * (bytes + WRITE_OVERHEAD_BYTES) > self.quota.bytes
        }) && !self.may_queue(account, bytes)
    }

    pub fn has_bytes_for(&self, account: Account, more: u64) -> bool {
        self.held(account)
            .is_none_or(|held| held.bytes.saturating_add(more) <= self.bytes_allowed(held))
    }

    pub fn has_references_for(&self, account: Account, more: u64) -> bool {
        let fits = |held: Held| held.references.saturating_add(more) <= self.quota.references;
        more == 0 || self.held(account).is_none_or(fits) && self.may_seat(account)
    }

    /// Whether the account has used half of its quota of them.
    pub fn is_short_of_references(&self, account: Account) -> bool {
        self.held(account).is_some_and(|held| held.references > self.quota.references / 2)
    }

    pub fn may_seat(&self, account: Account) -> bool {
        self.held(account).is_none_or(|held| held.seats < self.seats_max())
    }

    pub fn seats_max(&self) -> u64 {
        self.quota.references.saturating_mul(SEATS_PER_REFERENCE)
    }

    /// Whether more references would come out of what is kept for other users and administrators.
    pub fn is_crowded_out(&self, account: Account, more: u64) -> bool {
        let shares = Shares::of(self.references_max).with_floor_of_at_least(FLOOR_REFERENCES_MIN);
        let is_over = |held: Held| {
            let others = self.accounted.references.saturating_sub(held.references);
            held.references.saturating_add(more) > shares.allowance(others)
        };
        more > 0 && self.quota != Quota::NONE && self.held(account).is_some_and(is_over)
    }

    /// For an account that holds `held`.
    fn bytes_allowed(&self, held: Held) -> u64 {
        if self.quota == Quota::NONE {
            return u64::MAX;
        }
        let floor = FLOOR_BYTES_MIN.max(self.bytes_max / 32);
        let others = self.accounted.bytes.saturating_sub(held.bytes);
        self.quota.bytes.min(Shares { capacity: self.bytes_max, floor }.allowance(others))
    }

    fn held(&self, account: Account) -> Option<Held> {
        (account != Account::UNLIMITED)
            .then(|| self.accounts.get(&account).copied().unwrap_or_default())
    }
}

fn room_to_wait(allowed: u64) -> u64 {
    allowed - allowed / 4 - allowed / 16
}

fn changed(sum: u64, before: u64, after: u64) -> u64 {
    sum.checked_sub(before).expect("no more is given back than was taken") + after
}
