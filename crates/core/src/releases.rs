//! When a node looks for idle links, and which of them it releases first.
//!
//! Links that opened together fall idle together, on every node. A release costs the other end a reset and
//! some probes, and a look walks all of the node's streams. See `journal/where-the-time-goes.md`.

use std::collections::BTreeSet;

use crate::id::NodeId;
use crate::time::Time;
use crate::timing::CACHE_LIFE;

const PER_LOOK: usize = 8;
/// In a large cluster each node looks only in its share of the sweeps, so that all release about this many in one.
const PER_SWEEP_OF_CLUSTER: usize = 2_000;

pub(crate) struct Releases {
    me: NodeId,
    next_look: Time,
    sweeps: u64,
}

impl Releases {
    pub fn new(now: Time, me: NodeId) -> Self {
        Self { me, next_look: now + CACHE_LIFE, sweeps: me.0 }
    }

    /// Call it once in each sweep.
    pub fn is_look_due(&mut self, now: Time, members: usize) -> bool {
        self.sweeps = self.sweeps.wrapping_add(1);
        let turns = (members * PER_LOOK).div_ceil(PER_SWEEP_OF_CLUSTER).max(1);
        let is_due = now >= self.next_look && self.sweeps.is_multiple_of(turns as u64);
        if is_due {
            self.next_look = now + CACHE_LIFE;
        }
        is_due
    }

    /// In any order that all nodes shared, all would release the same few at once. This one differs on each
    /// node, and gives a link about the same rank at both its ends.
    pub fn choose(&mut self, now: Time, idle: BTreeSet<NodeId>) -> Vec<NodeId> {
        let mut chosen = Vec::from_iter(idle);
        if chosen.len() > PER_LOOK {
            self.next_look = now;
            chosen.sort_unstable_by_key(|node| node.0 ^ self.me.0);
            chosen.truncate(PER_LOOK);
        }
        chosen
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::timing::SWEEP;

    #[test]
    fn when_all_links_fall_idle_together_no_sweep_and_no_node_has_a_crowd_of_releases() {
        let id = |number: u64| NodeId(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let members = BTreeSet::from_iter((1..=1_000).map(id));
        let (mut by_sweep, mut by_peer) = ([0; 4], BTreeMap::<NodeId, u32>::new());
        for &me in &members {
            let (mut releases, mut now) = (Releases::new(Time(0), me), Time(0) + CACHE_LIFE);
            for count in &mut by_sweep {
                if releases.is_look_due(now, members.len()) {
                    let idle = members.iter().copied().filter(|&it| it != me).collect();
                    for peer in releases.choose(now, idle) {
                        *count += 1;
                        *by_peer.entry(peer).or_default() += 1;
                    }
                }
                now = now + SWEEP;
            }
        }
        assert_eq!(by_sweep, [PER_SWEEP_OF_CLUSTER; 4]);
        assert!(by_peer.values().all(|&count| count <= 2 * PER_LOOK as u32), "{by_peer:?}");
    }

    #[test]
    fn a_small_cluster_looks_in_every_sweep_until_none_is_left() {
        let (mut releases, mut now) = (Releases::new(Time(0), NodeId(0)), Time(0) + CACHE_LIFE);
        let mut idle = BTreeSet::from_iter((1..=20).map(NodeId));
        while releases.is_look_due(now, 21) {
            releases.choose(now, idle.clone()).iter().for_each(|it| assert!(idle.remove(it)));
            now = now + SWEEP;
        }
        assert_eq!((idle.len(), now), (0, Time(0) + CACHE_LIFE + 3 * SWEEP));
    }
}
