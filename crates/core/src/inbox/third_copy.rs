//! A third copy, for an exposed inbox whose awaited write the `shared-budget` has no room for.
//!
//! The budget bounds what must be copied again within 5 s of a death. A reader that merges many streams would
//! wait for itself at that bound, and cannot be told from readers that are only slow. So such a write is taken
//! once the inbox has a second standby. Its bytes then outlive two deaths however late a new copy is, since an
//! outbid standby stays until the nominee has made one. They count against no budget, and are copied last.

use super::election;
use super::holder::Holder;
use super::placement::{self, Plan};
use crate::context::Context;
use crate::id::NodeId;
use crate::ledger::Command;

impl Holder {
    /// It has two standbys, or no node is in reach for a second, and so none for a new copy either.
    pub(super) fn may_overdraw(&self, cx: &Context) -> bool {
        match self.sound_standbys().count() {
            0 => false,
            1 => self.is_on_every_fit_node(cx),
            _ => true,
        }
    }

    fn is_on_every_fit_node(&self, cx: &Context) -> bool {
        let has_copy = |node| node == cx.id || self.sound_standbys().any(|it| it == node);
        let is_unfit =
            |node| cx.peers.is_dead(node) || cx.suspects(node) || cx.roster.is_leaving(node);
        cx.roster.nodes().all(|node| has_copy(node) || is_unfit(node))
    }

    /// Tells the standbys of each other.
    pub(super) fn overdraw(&mut self, cx: &mut Context) {
        let standbys = Vec::from_iter(self.sound_standbys());
        if !standbys.is_empty() && self.ledger.overdraft() != standbys {
            self.apply(cx, Command::Overdraft(standbys));
        }
    }

    /// Adds the second standby to the `plan` for as long as it is needed.
    pub(super) fn plan_third_copy(&mut self, cx: &mut Context, plan: &mut Plan) {
        let is_settled = self.replication.standbys().all(|it| it.seeded && it.overdue.is_none());
        if self.ledger.is_overdrawn() && is_settled {
            match self.ledger.queued() == 0 && self.ledger.loans().next().is_none() {
                true => self.apply(cx, Command::Overdraft(Vec::new())),
                false => self.overdraw(cx),
            }
        }
        if !self.ledger.is_overdrawn() && !self.has_write_beyond_reserve(cx) {
            return;
        }
        // One on a draining node stays only until it is replaced, and not if no node could replace it.
        let may_stay = |node| !cx.roster.is_leaving(node) || !self.is_on_every_fit_node(cx);
        let spare =
            self.sound_standbys().find(|&node| !plan.keep.contains(&node) && may_stay(node));
        if self.sound_standbys().filter(|node| plan.keep.contains(node)).count() < 2 {
            plan.keep.extend(spare);
        }
        let staying = self.sound_standbys().filter(|&node| !cx.roster.is_leaving(node));
        if plan.recruit.is_none() && is_settled && staying.count() < 2 {
            plan.recruit = placement::buddy(cx, |&node| {
                !cx.roster.is_leaving(node) && self.replication.standbys().all(|it| it.node != node)
            });
        }
    }

    /// A nominee puts its new copy off for their sake, so it must notice if they fail.
    pub(super) fn watch_spare_copies(&self, cx: &mut Context) {
        for &node in self.ledger.overdraft() {
            if node != cx.id && self.replication.is_provisional() {
                election::silence(cx, node);
            }
        }
    }

    /// It is overdrawn, and its bytes are on a second node though one copy may have died.
    pub(super) fn has_spare_copy(&self, cx: &Context) -> bool {
        let is_outbid = |&node: &NodeId| {
            node != cx.id
                && self.replication.standbys().all(|it| it.node != node || it.overdue.is_none())
                && cx.roster.contains(node)
                && !cx.suspects(node)
                && !cx.peers.is_dead(node)
        };
        self.ledger.is_overdrawn()
            && (self.sound_standbys().next().is_some()
                || self.replication.is_provisional()
                    && self.ledger.overdraft().iter().any(is_outbid))
    }

    /// The latest first, since that one replaces any whose node drains.
    fn sound_standbys(&self) -> impl Iterator<Item = NodeId> {
        self.replication.mirrors.iter().rev().filter(|it| it.is_sound()).map(|it| it.node)
    }
}
