//! The choices of one `[[move]]` table: whom to move, and where to.

use super::world::{DRAWS_MAX, Life, MemberId, World};
use crate::random::Random;
use crate::workload::{Destination, MovePlan, Pick, Shape, Slot, Workload};

pub struct Picker<'w> {
    pub plan: &'w MovePlan,
    pub random: Random,
    /// For `by_load`: the eligible groups' slots, each with the sum of the loads up to its own.
    loads: Vec<(Slot, f64)>,
}

/// A process to move. With `pick = "both"`, each has the other as its partner.
#[derive(Clone, Copy, Debug)]
pub struct Picked {
    pub member: MemberId,
    pub partner: Option<MemberId>,
}

impl<'w> Picker<'w> {
    pub fn new(workload: &Workload, plan: &'w MovePlan, random: Random) -> Self {
        let (mut loads, mut total) = (Vec::new(), 0.0);
        for (index, group) in workload.groups.iter().enumerate() {
            if !plan.by_load || !plan.eligibility().admits_group(&group.name) {
                continue;
            }
            let exchanges = match group.shape() {
                Shape::Listener { exchanges, .. } => exchanges,
                _ => 1,
            };
            let rates = group.instance_rates().into_iter().enumerate();
            for (rank, rate) in rates.filter(|&(_, rate)| rate > 0.0) {
                total += rate * f64::from(group.burst) * f64::from(exchanges);
                loads.push((Slot { group: index, rank }, total));
            }
        }
        Self { plan, random, loads }
    }

    /// Empty if nothing is eligible.
    pub fn pick(&mut self, world: &World) -> Vec<Picked> {
        let filter = self.plan.eligibility();
        let mut members = match (self.plan.pick, self.plan.by_load) {
            (_, true) => self.eligible_by_load(world),
            (Pick::All, false) => world.all_eligible(filter),
            (_, false) => world.one_eligible(filter, &mut self.random).into_iter().collect(),
        };
        self.random.shuffle(&mut members);
        let alone = |&member| Picked { member, partner: None };
        match (self.plan.pick, members.first()) {
            (Pick::All, _) | (_, None) => members.iter().map(alone).collect(),
            (Pick::One, Some(member)) => vec![alone(member)],
            (Pick::Both, Some(&member)) => {
                let pair = |peer| [(member, peer), (peer, member)];
                let pairs = world.peer(member, &mut self.random).into_iter().flat_map(pair);
                pairs.map(|(member, peer)| Picked { member, partner: Some(peer) }).collect()
            }
        }
    }

    /// `None` if there is nowhere to go. The answer may be a killed node, or the present one.
    pub fn target(&mut self, world: &World, Picked { member, partner }: Picked) -> Option<u32> {
        let (here, filter) = (world[member].node, self.plan.eligibility());
        let range = match self.plan.to {
            Destination::Peer => {
                let partner = partner.filter(|&partner| world[partner].life == Life::Running);
                let peer = partner.or_else(|| world.peer(member, &mut self.random))?;
                return Some(world[peer].node);
            }
            Destination::Back
                if world[member].previous_node.and_then(|node| world.node_id(node)).is_some() =>
            {
                return world[member].previous_node;
            }
            Destination::Range(range) => range,
            Destination::Random | Destination::Back => {
                world.workload.range_of(&world.workload.groups[world.slot(member).group])
            }
        };
        let drained = |node| filter.on.is_some_and(|on| on.contains(node));
        world.random_node(range, &mut self.random, |node| node != here && !drained(node))
    }

    /// The eligible members of one instance, which is drawn by load among those that have any.
    fn eligible_by_load(&mut self, world: &World) -> Vec<MemberId> {
        let filter = self.plan.eligibility();
        let eligible = |slot: Slot| -> Vec<MemberId> {
            let members = world.current(slot).into_iter().flat_map(|id| &world[id].members);
            members.copied().filter(|&id| world.is_eligible(id, filter)).collect()
        };
        let Some(&(_, total)) = self.loads.last() else { return Vec::new() };
        for _ in 0..DRAWS_MAX {
            let point = self.random.fraction() * total;
            let index = self.loads.partition_point(|&(_, sum)| sum <= point);
            let members = eligible(self.loads[index.min(self.loads.len() - 1)].0);
            if !members.is_empty() {
                return members;
            }
        }
        let sums_before = std::iter::once(0.0).chain(self.loads.iter().map(|&(_, sum)| sum));
        let weights =
            self.loads.iter().zip(sums_before).map(|(&(slot, sum), before)| (slot, sum - before));
        let weights: Vec<_> = weights.filter(|&(slot, _)| !eligible(slot).is_empty()).collect();
        self.random.choose_weighted(&weights).map(eligible).unwrap_or_default()
    }
}
