//! Limits how much of the node's time each account's crowded inboxes take.
//!
//! Some messages have an inbox look over all its seats, and it may tell them all of one. A user can
//! give one inbox as many seats as their quotas on all nodes allow, so the work could grow with the
//! square of that. Messages for crowded inboxes are therefore charged what they have cost, and wait, in order, once their
//! account has had its share of a tick. To the protocol that is a slow link. Those of this node's own references never
//! wait: the protocol counts on that, and one node's quota bounds them. Nor do those that `crowds` answers at once.
//!
//! Writes that wait count against the account. Past an inbox's worth they lose their bytes, and are
//! declined in their turn, so that their writers send them again when there is room.
//!
//! Other messages are bounded by the quotas of their senders, unless ends are killed before they have a
//! seat, and others made in their place. A node where that happens while the queue is long has the
//! rest of its messages dropped, and is told so in its turn. It then repeats only those of living ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::replace;

use super::absent::Parked;
use crate::budget::{Account, Held};
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::stream::Item;
use crate::time::Time;
use crate::timing::FAST_TICK;
use crate::wire::ToInbox;

/// Users can join an administrator's FIFO too, so that is crowded with so many times the seats of a user's.
const SEATS_OF_AN_ADMINISTRATOR: usize = 16;
/// What telling one seat of a loss counts for.
const WORK_OF_A_NOTICE: u64 = 100;

#[derive(Default)]
pub(super) struct Throttle {
    accounts: BTreeMap<Account, Share>,
    /// For each inbox with messages that wait, the account at which they do, and how many.
    delayed: BTreeMap<InboxId, (Account, usize)>,
    /// The inboxes whose next flush is charged too.
    pub unflushed: BTreeMap<InboxId, Account>,
}

struct Share {
    /// When the work that has been done will have been paid for.
    paid_at: Time,
    waiting: VecDeque<(InboxId, Turn)>,
    /// The gaps among those.
    gaps: BTreeSet<(InboxId, NodeId)>,
    /// The cost of the writes that wait with their bytes.
    bytes: u64,
}

pub(super) enum Turn {
    Message(Parked),
    /// From here on, this node's messages were dropped.
    Gap(NodeId),
}

impl Throttle {
    pub fn is_crowded(cx: &Context, account: Account, seats: usize) -> bool {
        let is_users = account != Account::UNLIMITED;
        seats > cx.limits.crowd_seats * if is_users { 1 } else { SEATS_OF_AN_ADMINISTRATOR }
    }

    /// Returns the message, unless it is to wait. `payer` is set if the inbox is crowded.
    /// `has_seat` is about the reference that sent it.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        payer: Option<Account>,
        has_seat: bool,
        message: Parked,
    ) -> Option<Parked> {
        if message.node == cx.id {
            return Some(message);
        }
        let account = self.delayed.get(&inbox).map(|&(account, _)| account).or(payer);
        let share = account.and_then(|account| Some((account, self.accounts.get_mut(&account)?)));
        let Some((account, share)) =
            share.filter(|(_, it)| !it.waiting.is_empty() || it.is_spent(cx.now))
        else {
            return Some(message);
        };
        let is_stillborn = !has_seat && matches!(message.body, ToInbox::Gone);
        let turn = if share.gaps.contains(&(inbox, message.node)) {
            return None;
        } else if is_stillborn && share.waiting.len() as u64 >= cx.budget.seats_max() {
            share.gaps.insert((inbox, message.node));
            Turn::Gap(message.node)
        } else {
            share.take_in(cx, account, message)
        };
        share.waiting.push_back((inbox, turn));
        self.delayed.entry(inbox).or_insert((account, 0)).1 += 1;
        cx.tick_soon();
        None
    }

    /// As `admit`, for messages that were parked, and so are older than any that wait here.
    pub fn admit_first(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        payer: Option<Account>,
        messages: Vec<Parked>,
    ) -> Vec<Parked> {
        let Some(payer) = payer else { return messages };
        let (own, messages): (Vec<_>, Vec<_>) =
            messages.into_iter().partition(|it| it.node == cx.id);
        if messages.is_empty() {
            return own;
        }
        let (account, count) = self.delayed.entry(inbox).or_insert((payer, 0));
        *count += messages.len();
        let share = self.accounts.entry(*account).or_insert_with(|| Share::new(cx.now));
        let messages: Vec<_> =
            messages.into_iter().map(|it| share.take_in(cx, *account, it)).collect();
        messages.into_iter().rev().for_each(|it| share.waiting.push_front((inbox, it)));
        cx.tick_soon();
        own
    }

    pub fn charge(&mut self, cx: &Context, account: Account, work: u64, notices: usize) {
        let now = cx.now;
        let share = self.accounts.entry(account).or_insert_with(|| Share::new(now));
        let work = work + notices as u64 * WORK_OF_A_NOTICE;
        share.paid_at =
            share.paid_at.max(now) + FAST_TICK.mul_f64(work as f64 / cx.limits.crowd_work as f64);
    }

    /// The next message whose turn has come.
    pub fn release(&mut self, cx: &mut Context) -> Option<(InboxId, Turn)> {
        self.accounts.retain(|_, share| share.paid_at > cx.now || !share.waiting.is_empty());
        let now = cx.now;
        let mut in_credit = self.accounts.iter_mut().filter(|(_, share)| !share.is_spent(now));
        let next = in_credit.find_map(|(&account, share)| {
            let (inbox, turn) = share.waiting.pop_front()?;
            share.set_bytes(cx, account, share.bytes - turn.cost());
            if let Turn::Gap(node) = turn {
                share.gaps.remove(&(inbox, node));
            }
            Some((inbox, turn))
        });
        match &next {
            Some((inbox, _)) => forget_one(&mut self.delayed, *inbox),
            None if self.delayed.is_empty() => {}
            None => cx.tick_soon(),
        }
        next
    }

    /// Its references will attach again, or are lost.
    pub fn drop_messages_of(&mut self, cx: &mut Context, node: NodeId) {
        for (&account, share) in &mut self.accounts {
            let mut left = share.bytes;
            share.waiting.retain(|(inbox, turn)| {
                if turn.node() == node {
                    forget_one(&mut self.delayed, *inbox);
                    share.gaps.remove(&(*inbox, node));
                    left -= turn.cost();
                }
                turn.node() != node
            });
            share.set_bytes(cx, account, left);
        }
    }
}

impl Share {
    fn new(now: Time) -> Self {
        Self { paid_at: now, waiting: VecDeque::new(), gaps: BTreeSet::new(), bytes: 0 }
    }

    /// Counts a message that is about to wait, or sheds its bytes.
    fn take_in(&mut self, cx: &mut Context, account: Account, mut message: Parked) -> Turn {
        if self.bytes >= cx.limits.inbox_bytes
            && let ToInbox::Write { item: item @ Item::Data { .. }, .. } = &mut message.body
        {
            let whole =
                replace(item, Item::Data { bytes: Default::default(), parcels: Vec::new() });
            message.shed_bytes += whole.cost() - item.cost();
        }
        let turn = Turn::Message(message);
        self.set_bytes(cx, account, self.bytes + turn.cost());
        turn
    }

    fn set_bytes(&mut self, cx: &mut Context, account: Account, bytes: u64) {
        cx.budget.record(account, Held::bytes(replace(&mut self.bytes, bytes)), Held::bytes(bytes));
    }

    fn is_spent(&self, now: Time) -> bool {
        self.paid_at > now + FAST_TICK
    }
}

impl Turn {
    fn node(&self) -> NodeId {
        let (&Self::Message(Parked { node, .. }) | &Self::Gap(node)) = self;
        node
    }

    /// A close cannot be shed. If closes counted, enough of them would have the writes before them shed for ever.
    fn cost(&self) -> u64 {
        match self {
            Self::Message(Parked {
                body: ToInbox::Write { item: item @ Item::Data { .. }, .. },
                shed_bytes: 0,
                ..
            }) => item.cost(),
            _ => 0,
        }
    }
}

fn forget_one(delayed: &mut BTreeMap<InboxId, (Account, usize)>, inbox: InboxId) {
    if let Some((account, count @ 2..)) = delayed.remove(&inbox) {
        delayed.insert(inbox, (account, count - 1));
    }
}
