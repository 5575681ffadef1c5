//! The few nodes on which this node puts mirrors when nothing speaks for another.
//!
//! They are the same for all its inboxes, so the link is warm.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use crate::id::{Id, NodeId};
use crate::roster::{Duty, Roster, affinity, first};
use crate::time::Time;
use crate::timing::{BACK_OFF, CACHE_LIFE, TICK};

const BUDDIES: usize = 16;
const FORMER: usize = 3;
/// When buddies in so many zones fail at once, the trouble is likelier to be this zone's.
const ZONES_SILENT_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Buddies {
    ranked: Vec<NodeId>,
    /// The last to leave the roster. They may only be waiting to enter a new arbiter's, or be cut off from it.
    former: Vec<NodeId>,
    shunned: BTreeMap<NodeId, Time>,
    /// Those that the mesh has lost, and that have answered no ping of full size since. A loss ends all that is
    /// known against a node, so each would otherwise have writes wait for a third copy there, loss after loss.
    out_of_reach: BTreeSet<NodeId>,
    /// When this node last had a backlog. It keeps trying those nodes, and so knows of them, only until that is long ago.
    had_backlog: Option<Time>,
    /// When a search of the whole roster last took a turn, and the place that it has reached.
    search: Option<(Time, usize)>,
}

impl Buddies {
    pub fn choose(&mut self, me: NodeId, roster: &Roster) {
        let known = [take(&mut self.ranked), take(&mut self.former)].concat();
        let (home, mut near, mut far) = (roster.zone(me), Vec::new(), Vec::new());
        for (node, zone, duty) in roster.members().filter(|it| it.0 != me && it.2 != Duty::Drained)
        {
            let rank = (duty.is_leaving(), Reverse(affinity(Id { birth: me, serial: 0 }, node)));
            if Some(zone) == home { &mut near } else { &mut far }.push((rank, node));
        }
        // Those of this zone come last, for when it is the only one or is cut off from all others.
        self.ranked = [first(BUDDIES, far), first(BUDDIES, near)].concat();
        // A roster that is being filled again may stay short for long, and must cost no choice.
        let room = known.len().saturating_sub(self.ranked.len()).max(FORMER);
        self.former = known.into_iter().filter(|&node| !roster.contains(node)).take(room).collect();
    }

    /// Best first.
    pub fn ranked(&self) -> &[NodeId] {
        &self.ranked
    }

    pub fn former(&self) -> &[NodeId] {
        &self.former
    }

    /// The next few nodes of the roster, about once a tick.
    pub fn next_turn(&mut self, now: Time, roster: &Roster) -> Vec<NodeId> {
        let (at, place) = self.search.unwrap_or((Time::LONG_AGO, 0));
        if now.since(at) < TICK / 2 {
            return Vec::new();
        }
        let place = if place < roster.nodes().len() { place } else { 0 };
        self.search = Some((now, place + roster.asked_per_tick()));
        roster.nodes().skip(place).take(roster.asked_per_tick()).collect()
    }

    /// Passes over a node that has let a mirror down, for a while.
    pub fn shun(&mut self, now: Time, node: NodeId) {
        self.shunned.retain(|_, since| now.since(*since) < 2 * CACHE_LIFE);
        self.shunned.insert(node, now);
    }

    pub fn on_lost(&mut self, now: Time, node: NodeId) {
        self.shun(now, node);
        self.out_of_reach.extend(self.had_backlog.map(|_| node));
    }

    pub fn on_large_pong(&mut self, node: NodeId) {
        self.out_of_reach.remove(&node);
    }

    pub fn is_out_of_reach(&self, node: NodeId) -> bool {
        self.out_of_reach.contains(&node)
    }

    /// Due on every sweep. Returns the nodes that are to be pinged in full.
    pub fn sweep(&mut self, now: Time, has_backlog: bool) -> Vec<NodeId> {
        let recent = self.had_backlog.filter(|&at| now.since(at) < CACHE_LIFE);
        self.had_backlog = has_backlog.then_some(now).or(recent);
        self.out_of_reach.retain(|node| self.had_backlog.is_some() && self.ranked.contains(node));
        self.out_of_reach.iter().copied().collect()
    }

    pub fn is_shunned(&self, now: Time, node: NodeId) -> bool {
        self.shunned_at(node).is_some_and(|since| now.since(since) < BACK_OFF)
    }

    /// Whether so many of its zone are shunned that the whole zone may be lost.
    pub fn is_in_stricken_zone(&self, now: Time, roster: &Roster, node: NodeId) -> bool {
        let zone = roster.zone(node);
        self.shunned_now(now).filter(|&it| roster.zone(it) == zone).nth(1).is_some()
    }

    /// Whether this node's zone may be cut off from all others.
    pub fn seems_cut_off(&self, now: Time, roster: &Roster) -> bool {
        let zones: BTreeSet<_> = self.shunned_now(now).filter_map(|it| roster.zone(it)).collect();
        zones.len() >= ZONES_SILENT_MAX
    }

    pub fn shunned_at(&self, node: NodeId) -> Option<Time> {
        self.shunned.get(&node).copied()
    }

    /// A node that has been cut off has shunned hundreds, and remembers them for a minute.
    fn shunned_now(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let recent = self.shunned.iter().filter(move |(_, since)| now.since(**since) < BACK_OFF);
        recent.map(|(&node, _)| node)
    }
}
