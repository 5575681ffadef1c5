//! The few nodes on which this node puts mirrors when nothing speaks for another.
//!
//! They are the same for all its inboxes, so the link is warm.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use crate::id::{Id, NodeId};
use crate::roster::{Duty, Roster, affinity};
use crate::time::Time;
use crate::timing::{BACK_OFF, CACHE_LIFE};

const CANDIDATES: usize = 16;
const FORMER: usize = 3;
/// When mirror candidates in so many zones fail at once, the trouble is likelier to be this zone's.
const ZONES_SILENT_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct MirrorCandidates {
    ranked: Vec<NodeId>,
    /// The last to leave the roster. They may only be waiting to enter a new arbiter's, or be cut off from it.
    former: Vec<NodeId>,
    backed_off: BTreeMap<NodeId, Time>,
}

impl MirrorCandidates {
    pub fn choose(&mut self, me: NodeId, roster: &Roster) {
        let known = [take(&mut self.ranked), take(&mut self.former)].concat();
        let willing = |&node: &NodeId| node != me && roster.duty(node) != Duty::Drained;
        let mut nodes: Vec<_> = roster.nodes().filter(willing).collect();
        nodes.sort_by_cached_key(|&node| {
            (roster.is_leaving(node), Reverse(affinity(Id { birth: me, serial: 0 }, node)))
        });
        let (near, far): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|&node| roster.zone(node) == roster.zone(me));
        // Nodes of this zone come last, for when it is the only zone or is cut off from all others.
        self.ranked =
            far.into_iter().take(CANDIDATES).chain(near.into_iter().take(CANDIDATES)).collect();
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

    /// Passes over a node that has let a mirror down, for a while.
    pub fn back_off(&mut self, now: Time, node: NodeId) {
        self.backed_off.retain(|_, since| now.since(*since) < 2 * CACHE_LIFE);
        self.backed_off.insert(node, now);
    }

    pub fn is_backed_off(&self, now: Time, node: NodeId) -> bool {
        self.backed_off_at(node).is_some_and(|since| now.since(since) < BACK_OFF)
    }

    /// Whether this node has backed off from so many of its zone that the whole zone may be lost.
    pub fn is_in_stricken_zone(&self, now: Time, roster: &Roster, node: NodeId) -> bool {
        let neighbours = self.backed_off.keys().filter(|&&it| roster.zone(it) == roster.zone(node));
        neighbours.filter(|&&it| self.is_backed_off(now, it)).count() >= 2
    }

    /// Whether this node's zone may be cut off from all others.
    pub fn seems_cut_off(&self, now: Time, roster: &Roster) -> bool {
        let backed_off = self.backed_off.keys().filter(|&&it| self.is_backed_off(now, it));
        let zones: BTreeSet<_> = backed_off.filter_map(|&it| roster.zone(it)).collect();
        zones.len() >= ZONES_SILENT_MAX
    }

    pub fn backed_off_at(&self, node: NodeId) -> Option<Time> {
        self.backed_off.get(&node).copied()
    }
}
