//! The three nodes by which every other tests its paths, so that it need not test one for each peer.
//!
//! Two nodes that each reach two of the three have one in common, which could relay between them. So
//! of two nodes that are cut off from each other, at least one fails to reach two hubs. Only such a
//! node knocks at all its peers, and it tells those that it gives up.

use crate::Table;
use crate::driver::NodeId;
use crate::evidence::Evidence;
use crate::limits::{FRESH, HUBS};
use crate::peer::Peer;
use crate::time::Time;

#[derive(Default)]
pub(crate) struct Hubs(Vec<NodeId>);

/// What one hub's knocks have shown.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    pub proof: Time,
    /// Its probes come back and its knocks do not.
    pub is_filtered: bool,
    /// Its knocks have long failed, for whatever reason.
    pub is_mute: bool,
    pub is_queued: bool,
}

impl Hubs {
    pub fn nodes(&self) -> &[NodeId] {
        &self.0
    }

    /// Takes the first that are in touch. If too few are, the evidence is probably at fault.
    pub fn choose(&mut self, now: Time, me: NodeId, is_needed: bool, evidence: &Evidence) {
        let candidates = evidence.roster.first_rows().iter().copied().filter(|_| is_needed);
        let fresh = candidates
            .clone()
            .filter(|&node| node == me || now.since(evidence.heard(node)) < FRESH);
        let is_current = |hub| candidates.clone().any(|node| node == hub);
        if fresh.clone().nth(HUBS - 1).is_some() {
            self.0 = fresh.take(HUBS).collect();
        } else if self.0.len() < HUBS || !self.0.iter().copied().all(is_current) {
            self.0 = candidates.take(HUBS).collect();
        }
    }

    /// When most hubs were last reached, unless it has turned out that they no longer are.
    pub fn proof(&self, now: Time, me: NodeId, peers: &Table<Peer>) -> Option<Time> {
        let reach = |hub: &NodeId| match peers.get(hub) {
            _ if *hub == me => {
                Some(Reach { proof: now, is_filtered: false, is_mute: false, is_queued: false })
            }
            peer => peer?.reach(now),
        };
        let all = self.0.iter().filter_map(reach);
        // Behind a queue of this node's any knock may fail, and to knock at every peer would add to that queue.
        // A hub that answers probes promptly shows that there is none.
        let has_no_queue = all.clone().any(|it| it.is_filtered && !it.is_queued);
        let reached =
            all.filter(|it| !it.is_filtered && (!it.is_mute || it.is_queued && !has_no_queue));
        let mut proofs: Vec<_> = reached.map(|it| it.proof).collect();
        proofs.sort_unstable();
        proofs.into_iter().nth_back(HUBS / 2)
    }
}
