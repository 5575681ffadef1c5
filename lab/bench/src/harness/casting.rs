//! Turns a group into briefs for its processes, and deals them over its nodes.

use std::ops::Range;
use std::path::PathBuf;

use driftline_faults::Cluster;
use driftline_history::Records;

use super::world::{MemberId, World};
use crate::BenchError;
use crate::archive::Archive;
use crate::process::{Arrivals, Brief, Pace, Part, Real};
use crate::random::Random;
use crate::workload::{Role, Shape, Workload, instance_name};

const READ_BYTES: u32 = 65_536;

pub struct Casting {
    random: Random,
    records: Records,
    /// For each group, the nodes that have not been dealt to in this round.
    decks: Vec<Vec<u32>>,
    /// `None` on other machines, which start no real processes.
    binary_and_dir: Option<(PathBuf, PathBuf)>,
    /// For the records of real sources. One is used again only if an instance has failed.
    makers: std::iter::Cycle<Range<u32>>,
}

impl Casting {
    pub fn new(
        workload: &Workload,
        (random, records): (Random, Records),
        cluster: Option<&Cluster>,
        archive: &Archive,
    ) -> Result<Self, BenchError> {
        let real = workload.groups.iter().filter(|group| group.is_real());
        let sources = real.map(|group| group.count * group.shape().sources()).sum();
        Ok(Self {
            random,
            records,
            decks: vec![Vec::new(); workload.groups.len()],
            binary_and_dir: cluster.map(|it| (it.binary().to_owned(), it.dir().to_owned())),
            makers: archive.reserve(sources)?.cycle(),
        })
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
            real: group.is_real().then(|| self.real(world, member)).flatten().map(Box::new),
        }
    }

    fn real(&mut self, world: &World, member: MemberId) -> Option<Real> {
        let (binary, cluster_dir) = self.binary_and_dir.clone()?;
        let slot = world.slot(member);
        let group = &world.workload.groups[slot.group];
        let rate = group.instance_rates()[slot.rank] / f64::from(group.shape().sources());
        let maker = if world[member].role == Role::Source { self.makers.next()? } else { 0 };
        Some(Real { binary, cluster_dir, rate, maker })
    }
}
