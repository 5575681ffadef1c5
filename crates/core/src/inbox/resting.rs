//! The copies of shared inboxes that no tick looks at, and the pace at which they are woken.
//!
//! A copy *rests* while it has nothing to do but to notice a fault of its *partner*, the node of the other
//! copy. One heartbeat does that for all the copies with one partner.
//!
//! If thousands failed over at once, their frames and verdicts would outlast their timers, and would hold up
//! the streams that are in use. So idle copies are woken only as others are done, and one that a call waits for
//! is woken at once. So is an exposed one, which must have a second copy again within 5 s: see `exposure`.

use std::collections::{BTreeMap, BTreeSet};

use super::{election, placement};
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::time::Time;
use crate::timing::{STALL_NOTICE, TICK};

pub(super) struct Resting<K> {
    by_partner: BTreeMap<NodeId, BTreeSet<K>>,
    /// Those that are to be woken even if their partners answer.
    due: BTreeSet<K>,
}

/// The idle inboxes that have been woken and are not done yet, and since when.
#[derive(Default)]
pub(super) struct Pace(Vec<(InboxId, Time)>);

impl<K> Default for Resting<K> {
    fn default() -> Self {
        Self { by_partner: BTreeMap::new(), due: BTreeSet::new() }
    }
}

impl<K: Copy + Ord> Resting<K> {
    pub fn insert(&mut self, partner: NodeId, key: K) {
        self.by_partner.entry(partner).or_default().insert(key);
    }

    pub fn remove(&mut self, partner: NodeId, key: K) {
        self.due.remove(&key);
        let keys = self.by_partner.get_mut(&partner).expect("the copy rests with that partner");
        keys.remove(&key);
        if keys.is_empty() {
            self.by_partner.remove(&partner);
        }
    }

    pub fn wake_in_turn(&mut self, key: K) {
        self.due.insert(key);
    }

    /// Keeps the heartbeats going, and returns the copies to wake: each that `is_exposed` and misses its partner,
    /// and up to `room` others. `is_unfit` says of a partner that answers whether its copies have work all the same.
    pub fn watch(
        &self,
        cx: &mut Context,
        room: usize,
        is_unfit: impl Fn(&Context, NodeId) -> bool,
        is_exposed: impl Fn(&K) -> bool,
    ) -> Vec<K> {
        let (mut troubled, mut woken) = (Vec::new(), Vec::new());
        for (&partner, keys) in &self.by_partner {
            if is_missed(cx, partner) {
                woken.extend(keys.iter().copied().filter(&is_exposed));
                troubled.push(keys);
            } else if is_unfit(cx, partner) {
                troubled.push(keys);
            }
        }
        woken.extend(troubled.into_iter().flatten().chain(&self.due).copied().take(room));
        woken.sort_unstable();
        woken.dedup();
        woken
    }
}

impl Pace {
    pub fn room(&self, cx: &Context) -> usize {
        cx.limits.failovers.saturating_sub(self.0.len())
    }

    /// Returns whether there was room.
    pub fn admit(&mut self, cx: &Context, inbox: InboxId) -> bool {
        let has_room = self.room(cx) > 0;
        self.0.extend(has_room.then_some((inbox, cx.now)));
        has_room
    }

    /// A failover that cannot end must not hold the others up for ever.
    pub fn release(&mut self, now: Time, is_awake: impl Fn(InboxId) -> bool) {
        self.0.retain(|&(inbox, since)| now.since(since) < STALL_NOTICE && is_awake(inbox));
    }
}

pub(super) fn is_missed(cx: &mut Context, partner: NodeId) -> bool {
    election::silence(cx, partner).length > TICK || cx.suspects(partner)
}

/// Whether a holder has work though its standby's node answers: frames are stuck, or a copy is to move.
pub(super) fn is_unfit(cx: &Context, partner: NodeId) -> bool {
    !cx.peers.blocked().is_empty()
        || cx.duty.is_leaving()
        || placement::has_better_than(cx, partner)
}
