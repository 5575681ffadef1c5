//! What the daemon logs of the cluster's life. Whatever can come in floods is summed up, or is for debugging.

use driftline_core::{Mark, NodeId, PeerEvent};
use tracing::{info, warn};

use super::Daemon;
use crate::control::Event;

const NAMES_SHOWN: usize = 8;

impl Daemon {
    pub(super) fn log_departures(&mut self, left: &[NodeId]) {
        if !left.is_empty() {
            let name = |&node| Some(self.peers.find(node)?.name.clone());
            let names: Vec<_> = left.iter().take(NAMES_SHOWN).filter_map(name).collect();
            info!(count = left.len(), nodes = names.join(","), "nodes have left the roster");
        }
    }

    /// To subscribers. The links log a loss themselves, with its evidence.
    pub(super) fn announce_verdict(&mut self, node: NodeId, verdict: PeerEvent) {
        let name = || self.peers.find(node).map_or_else(|| node.to_string(), |it| it.name.clone());
        let event = match verdict {
            PeerEvent::Unreachable => {
                warn!(peer = name(), "a node does not answer; the streams that depend on it wait");
                Event::Unreachable { peer: name() }
            }
            PeerEvent::Reachable => {
                info!(peer = name(), "a node answers again");
                Event::Reachable { peer: name() }
            }
            PeerEvent::Lost => Event::Lost { peer: name() },
            _ => return,
        };
        self.host.announce(event);
    }

    pub(super) fn log_losses(&mut self) {
        let marks = self.core.marks();
        let losses = marks.count(Mark::ReferenceLost) + marks.count(Mark::SeatLost);
        let ends = losses - std::mem::replace(&mut self.losses_told, losses);
        if ends > 0 {
            warn!(ends, "streams have lost ends; `driftline status` shows which nodes are gone");
        }
    }
}
