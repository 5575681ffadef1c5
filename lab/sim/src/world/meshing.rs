//! Where each core meets its mesh.

use std::sync::Arc;

use driftline_core::{Frame, Input, Roster};
use driftline_mesh as mesh;

use super::World;
use super::env::{HostId, Machine};
use super::network::{Delivery, Payload};
use crate::failure::Checked;

impl World {
    /// The machine that relays the link that `machine` has open to `peer`, if that is a detour.
    pub fn relay(&self, machine: Machine, peer: Machine) -> Option<Machine> {
        let mut peers = self.network.mesh(self.tenants[machine]).peers();
        let status = peers.find(|status| status.peer.0 == self.node(peer).id().0)?;
        let mesh::Route::Via(relay) = status.route? else { return None };
        Some(self.env.hosts[self.env.host_of(driftline_core::NodeId(relay.0))?].machine)
    }

    /// Tells two cores this of each other, as if their meshes had.
    pub fn report_link(&mut self, a: Machine, b: Machine, event: mesh::PeerEvent) -> Checked {
        [(a, b), (b, a)].into_iter().try_for_each(|(machine, peer)| {
            let node = self.node(peer).id();
            self.feed(self.tenants[machine], Input::Peer { node, event })
        })
    }

    /// Gives a core one input, and then all that its mesh has for it.
    pub(super) fn feed(&mut self, host: HostId, input: Input) -> Checked {
        match &input {
            Input::Roster(roster) => self.network.set_roster(&mut self.env, host, members(roster)),
            Input::Superseded(node) => {
                let peer = self.host_of(*node)?;
                self.network.supersede(&mut self.env, host, peer);
            }
            _ => {}
        }
        self.feed_core(host, input)?;
        self.deliver(host)
    }

    pub(super) fn deliver(&mut self, host: HostId) -> Checked {
        while let Some((peer, delivery)) = self.network.poll(&mut self.env, host) {
            let node = self.env.hosts[peer].id;
            let input = match delivery {
                Delivery::Frame(frame) => Input::Frame { from: node, frame },
                Delivery::Event(event) => Input::Peer { node, event },
            };
            self.feed_core(host, input)?;
        }
        Ok(())
    }
}

impl Payload for Frame {
    fn kind(&self) -> &'static str {
        self.kind()
    }

    fn lane(&self) -> u64 {
        self.lane()
    }

    fn bytes(&self) -> usize {
        self.payload_bytes()
    }
}

pub(super) fn members(roster: &Roster) -> Arc<mesh::Roster> {
    Arc::new(mesh::Roster::new(roster.nodes().map(|node| mesh::Member {
        id: mesh::NodeId(node.0),
        zone: roster.zone(node).map_or(0, |zone| zone.0),
        draining: roster.duty(node).is_leaving(),
    })))
}
