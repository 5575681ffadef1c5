//! Where each core meets its mesh: the two have their own words for the same things.

use std::sync::Arc;

use driftline_core::{Frame, Input, PeerEvent, Roster};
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

    /// Gives a core one input, and then all that its mesh has for it.
    pub(super) fn feed(&mut self, host: HostId, input: Input) -> Checked {
        match &input {
            Input::Roster(roster) => self.network.set_roster(&mut self.env, host, members(roster)),
            Input::Superseded(node) | Input::DeclaredDead(node) => {
                let peer = self.host_of(*node)?;
                self.network.supersede(&mut self.env, host, peer);
            }
            _ => {}
        }
        self.feed_core(host, input)?;
        self.deliver(host)
    }

    /// A turn of the host's main loop.
    pub(super) fn deliver(&mut self, host: HostId) -> Checked {
        self.deliver_from_links(host)?;
        self.admit(host).into_iter().try_for_each(|input| {
            self.feed_core(host, input)?;
            self.deliver_from_links(host)
        })
    }

    fn deliver_from_links(&mut self, host: HostId) -> Checked {
        while let Some((peer, delivery)) = self.network.poll(&mut self.env, host) {
            let node = self.env.hosts[peer].id;
            let input = match delivery {
                Delivery::Frame(frame) => Input::Frame { from: node, frame },
                Delivery::Event(event) => Input::Peer { node, event: peer_event(event) },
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

    fn is_urgent(&self) -> bool {
        self.is_urgent()
    }

    fn expects_answer(&self) -> bool {
        self.expects_answer()
    }
}

pub(super) fn members(roster: &Roster) -> Arc<mesh::Roster> {
    Arc::new(mesh::Roster::new(roster.nodes().map(|node| mesh::Member {
        id: mesh::NodeId(node.0),
        zone: roster.zone(node).map_or(0, |zone| zone.0),
        draining: roster.duty(node).is_leaving(),
    })))
}

fn peer_event(event: mesh::PeerEvent) -> PeerEvent {
    match event {
        mesh::PeerEvent::Suspected => PeerEvent::Suspected,
        mesh::PeerEvent::Cleared => PeerEvent::Cleared,
        mesh::PeerEvent::OutOfStep => PeerEvent::OutOfStep,
        mesh::PeerEvent::InStep => PeerEvent::InStep,
        mesh::PeerEvent::Congested => PeerEvent::Congested,
        mesh::PeerEvent::Uncongested => PeerEvent::Uncongested,
        mesh::PeerEvent::Behind => PeerEvent::Behind,
        mesh::PeerEvent::CaughtUp => PeerEvent::CaughtUp,
        mesh::PeerEvent::Blocked => PeerEvent::Blocked,
        mesh::PeerEvent::Unblocked => PeerEvent::Unblocked,
        mesh::PeerEvent::Unreachable => PeerEvent::Unreachable,
        mesh::PeerEvent::Reachable => PeerEvent::Reachable,
        mesh::PeerEvent::Reset => PeerEvent::Reset,
        mesh::PeerEvent::Lost => PeerEvent::Lost,
    }
}
