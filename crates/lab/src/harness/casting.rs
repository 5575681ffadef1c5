//! Turns a group into briefs for its processes, and deals them over its nodes.

use driftline_history::Records;

use super::world::{MemberId, World};
use crate::process::{Arrivals, Brief, Pace, Part};
use crate::random::Random;
use crate::workload::{Role, Shape, instance_name};

const READ_BYTES: u32 = 65_536;

pub struct Casting {
    random: Random,
    records: Records,
    /// For each group, the nodes that have not been dealt to in this round.
    decks: Vec<Vec<u32>>,
}

impl Casting {
    pub fn new(random: Random, records: Records, groups: usize) -> Self {
        Self { random, records, decks: vec![Vec::new(); groups] }
    }

    /// `None` if every node of the group's range is killed.
    pub fn deal(&mut self, world: &World, group: usize) -> Option<u32> {
        let deck = &mut self.decks[group];
        let draw = |deck: &mut Vec<u32>| {
            std::iter::from_fn(|| deck.pop()).find(|&node| world.node_id(node).is_some())
        };
        draw(deck).or_else(|| {
            deck.extend(world.workload.range_of(&world.workload.groups[group]).nodes());
            self.random.shuffle(deck);
            draw(deck)
        })
    }

    pub fn brief(&mut self, world: &World, member: MemberId) -> Brief {
        let (slot, role) = (world.slot(member), world[member].role);
        let group = &world.workload.groups[slot.group];
        let part = match (group.shape(), role) {
            (Shape::Listener { .. }, _) => {
                Part::Worker { name: instance_name(world.workload, slot) }
            }
            (Shape::Rpc { .. }, Role::Source) => Part::Asker,
            (Shape::Rpc { sources }, _) => Part::Echo { sockets: sources },
            (_, Role::Source) => Part::Writer,
            (_, Role::Relay) => Part::Relay,
            (_, Role::Sink) => Part::Reader,
        };
        let read_max = match group.shape() {
            Shape::Shared { sinks: 2.., .. } => group.sizes[0].0,
            _ => READ_BYTES,
        };
        let mut random = self.random.fork();
        let pace = Pace::of(group, &mut random).filter(|_| role == Role::Sink);
        Brief {
            member: member.0,
            label: slot.label(world.workload),
            records: self.records,
            state_bytes: group.state_bytes,
            state_seed: random.number(),
            read_max,
            part,
            arrivals: (role == Role::Source).then(|| Box::new(Arrivals::of(group, random))),
            pace: pace.map(Box::new),
        }
    }
}
