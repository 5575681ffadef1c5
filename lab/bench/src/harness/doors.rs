//! Keeps four doors open for each listener, and tells the clients where they are.

use std::net::SocketAddr;

use driftline_node::control::Request;

use super::control::Asked;
use super::rig::Rig;
use super::world::World;
use crate::clients::Order;
use crate::random::Random;
use crate::site::Site;
use crate::workload::{GroupKind, Slot, instance_name};

const DOORS_PER_LISTENER: usize = 4;

pub struct Doors {
    random: Random,
    /// Each listener's doors are next to each other.
    doors: Vec<Door>,
}

struct Door {
    slot: Slot,
    /// Where it is open, or being opened.
    node: Option<u32>,
    open: bool,
}

impl Doors {
    pub fn new(world: &World, random: Random) -> Self {
        let listens = |slot: &Slot| world.workload.groups[slot.group].kind == GroupKind::Listener;
        let doors =
            |slot| [(); DOORS_PER_LISTENER].map(|()| Door { slot, node: None, open: false });
        Self { random, doors: world.slots().filter(listens).flat_map(doors).collect() }
    }

    /// Opens each missing door on a node of its listener's range that has none, if there is one.
    pub fn repair(&mut self, rig: &mut Rig, site: &Site) {
        for index in 0..self.doors.len() {
            let Door { slot, node: None, .. } = self.doors[index] else { continue };
            let siblings = &self.doors[index - index % DOORS_PER_LISTENER..][..DOORS_PER_LISTENER];
            let free = |node| siblings.iter().all(|door| door.node != Some(node));
            let range = rig.world.workload.range_of(rig.group(slot));
            let Some(node) = rig.world.random_node(range, &mut self.random, free) else { continue };
            let listen = SocketAddr::from((site.ip(node), 0));
            // Simulated processes give the core bare names, which are root's whoever runs the nodes.
            let name = format!("~0/{}", instance_name(rig.world.workload, slot));
            rig.control.ask(node, Asked::Door(index), Request::OpenInboundDoor { listen, name });
            self.doors[index].node = Some(node);
        }
    }

    pub fn opened(&mut self, rig: &Rig, index: usize, node: u32, address: SocketAddr) {
        self.doors[index].open = true;
        let (slot, place) = (self.doors[index].slot, index % DOORS_PER_LISTENER);
        rig.clients.order(Order::Door { slot, place, node, address });
    }

    /// Clients go on trying a dead door until another takes its place, as real ones would.
    pub fn node_died(&mut self, node: u32) {
        for door in self.doors.iter_mut().filter(|door| door.node == Some(node)) {
            (door.node, door.open) = (None, false);
        }
    }

    pub fn are_open(&self) -> bool {
        self.doors.iter().all(|door| door.open || door.node.is_none())
    }
}
