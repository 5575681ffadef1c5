//! What the links tell operators, and a drain, of themselves.

use driftline_core::{NodeId, Relaying};

use super::{Carrier, Link, Links, orders};
use crate::control::{Detour, LinkUsage};
use crate::peers::{Peers, from_mesh};

impl Links {
    pub fn relaying(&self) -> Relaying {
        let heartbeats = self.liveness.with(|mesh, now| mesh.may_be_needed(now));
        Relaying { links: self.relay.link_count() as u64, heartbeats }
    }

    pub fn usage(&self, peers: &Peers) -> LinkUsage {
        let name =
            |node: NodeId| peers.find(node).map_or_else(|| node.to_string(), |it| it.name.clone());
        let statuses: Vec<_> = self.liveness.with(|mesh, _| mesh.peers().collect());
        let detour = |status: &driftline_mesh::PeerStatus| {
            let relay = status.route.and_then(orders::relay_of)?;
            Some(Detour { to: name(from_mesh(status.peer)), through: name(relay) })
        };
        LinkUsage {
            open: self.links.values().filter(|link| link.is_open()).count() as u64,
            queued_bytes: self.links.values().map(|link| link.queue.bytes() as u64).sum(),
            resets: self.resets,
            rejected: self.pending.rejected,
            suspected: self.suspected.iter().copied().map(name).collect(),
            detours: statuses.iter().filter_map(detour).collect(),
            relayed: self.relay.link_count() as u64,
            losses: self.losses,
            datagrams_sent: self.liveness.datagrams_sent(),
        }
    }
}

impl Link {
    fn is_open(&self) -> bool {
        match &self.carrier {
            Carrier::None => false,
            Carrier::Channel(sealed) => sealed.chain.is_some(),
            Carrier::Connection(_) => true,
        }
    }
}
