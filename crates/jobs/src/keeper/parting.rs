//! When a keeper moves of its own accord, and where it may arrive.
//!
//! It goes as far from its peer as the open nodes allow, and looks again whenever the roster changes. It stays
//! within its user's quotas and nodes, unless a drain or a node's failure has left no place for it there.
//! It never joins its peer, since a drain would then end with all the output on one node.

use std::time::Instant;

use driftline_core::Duty;
use driftline_node::Identity;
use driftline_node::program::Context;

use super::{Keeper, Role, wake_later};
use crate::placement::{Separation, further_from};

const PAUSE_TIMER: u64 = 1;

impl Keeper {
    pub(super) fn keep_apart(&mut self, cx: &mut Context) {
        let Role::Paired(pair) = &self.role else { return };
        let Some(peer) = pair.heard.as_ref().map(|it| it.node.clone()) else { return };
        // If both left at once, they could meet again.
        let is_its_turn = pair.whereabouts.process < cx.process();
        let separation = Separation::of(cx.node(), &peer);
        if separation == Separation::Zones && !self.was_held_back || self.search.target.is_some() {
            return;
        }
        if let Some(until) = self.search.paused_until.filter(|&it| it > Instant::now()) {
            return cx.set_timer(PAUSE_TIMER, until);
        }
        let Some(roster) = self.site.roster.get() else { return wake_later(cx) };
        let here = cx.node().id;
        self.was_held_back &= roster.iter().any(|it| it.id == here && it.duty.is_leaving());
        let separation = if self.was_held_back { Separation::None } else { separation };
        let has_to_move = separation == Separation::None;
        if !is_its_turn && !self.was_held_back {
            return;
        }
        let untried =
            roster.iter().filter(|it| it.id != here && !self.search.refusers.contains(&it.id));
        if let Some(target) = self.choose(untried, &peer, separation) {
            return cx.move_to(*self.search.target.insert(target.id));
        }
        if self.was_held_back || !self.search.refusers.is_empty() {
            self.is_displaced = self.was_held_back || has_to_move && self.has_lost_a_node(&roster);
            self.search.end_round();
            wake_later(cx);
        }
    }

    /// The node of a replaced keeper comes last. It has mostly died, and the roster shows that only later.
    pub(super) fn choose<'a>(
        &self,
        nodes: impl Iterator<Item = &'a Identity> + Clone,
        peer: &Identity,
        now: Separation,
    ) -> Option<&'a Identity> {
        let avoided = &self.record.description.callers_nodes;
        let is_sound = |node: &&Identity| self.replaced.iter().all(|it| it.node.id != node.id);
        further_from(nodes.clone().filter(is_sound), peer, now, avoided)
            .or_else(|| further_from(nodes, peer, now, avoided))
    }

    /// If its user has killed a keeper, the place of that one is free.
    fn has_lost_a_node(&self, roster: &[Identity]) -> bool {
        let is_open = |node| roster.iter().any(|it| it.id == node && it.duty == Duty::Open);
        let mut nodes = self.replaced.iter().map(|it| it.node.id);
        nodes.any(|it| !is_open(it) || self.search.silent.contains(&it))
    }

    /// On the target of a move.
    pub(super) fn check_arrival(&mut self, cx: &Context) -> Result<(), String> {
        let is_beside_peer = match &self.role {
            Role::Paired(peer) => self.site.usage.has(peer.whereabouts.process),
            Role::Alone(_) | Role::Exiting => false,
        };
        if is_beside_peer && !self.is_removed {
            return Err("the job's other copy is on that node, and a job needs two; start or \
                        uncordon another"
                .to_owned());
        }
        if self.charge(cx) > cx.memory_quota() && self.record.unread() > 0 && !self.is_displaced {
            return Err("its unread output would take its user over that node's `quota-memory`; \
                        `driftline attach` reads it"
                .to_owned());
        }
        Ok(())
    }
}
