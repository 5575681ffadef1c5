//! The nodes whose names outlast their leases.
//!
//! Under a longer `give-up` a silent node keeps its streams for longer, so it keeps their names for as much longer.
//! A daemon that is known to have ended has lost its streams at once, and gets no such grace.

use std::collections::{BTreeMap, BTreeSet};

use driftline_core::NodeId;
use serde::{Deserialize, Serialize};

use super::{Names, Roster, TICK};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Graces {
    /// For nodes that are off the roster, the tick at which their names are free.
    ends: BTreeMap<NodeId, u64>,
    /// Those on the roster whose daemons have ended.
    ended: BTreeSet<NodeId>,
}

impl Graces {
    pub fn on_ended(&mut self, node: NodeId, roster: &Roster, names: &mut Names) {
        if roster.contains(node) {
            self.ended.insert(node);
        } else if self.ends.remove(&node).is_some() {
            names.release_all(node);
        }
    }

    /// For a node that is about to leave the roster, at the end of its lease. Says whether it keeps its names.
    pub fn begin(&mut self, node: NodeId, tick: u64, roster: &Roster) -> bool {
        let grace = roster.entry(node).filter(|_| !self.ended.remove(&node)).map(|it| it.grace());
        let ticks = grace.unwrap_or_default().div_duration_f64(TICK).ceil() as u64;
        self.ends.extend((ticks > 0).then_some((node, tick.saturating_add(ticks))));
        ticks > 0
    }

    /// The node is back, and will release by itself what it has closed meanwhile. Or else it has been removed.
    pub fn forget(&mut self, node: NodeId) {
        self.ends.remove(&node);
        self.ended.remove(&node);
    }

    /// Frees the names of those whose time is up, and of those that have been replaced or declared dead.
    pub fn end_due(&mut self, tick: u64, roster: &Roster, names: &mut Names) {
        if !self.ends.is_empty() {
            let missing = BTreeSet::from_iter(roster.all_missing());
            let is_due = |node: &NodeId, end: &mut u64| *end <= tick || !missing.contains(node);
            self.ends.extract_if(.., is_due).for_each(|(node, _)| names.release_all(node));
        }
    }

    pub fn end_all(&mut self, names: &mut Names) {
        std::mem::take(self).ends.into_keys().for_each(|node| names.release_all(node));
    }
}
