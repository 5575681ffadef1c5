//! Who is where: the nodes, the instances and their members, as the nodes last reported them.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use driftline_core::{NodeId, ProcessId};
use driftline_node::Identity;
use rustc_hash::FxHashMap;

use crate::faults::Scene;
use crate::random::Random;
use crate::workload::{Eligibility, NodeRange, Role, Slot, Workload};

/// How many random draws to try, where few processes may be eligible, before listing them all.
pub const DRAWS_MAX: usize = 32;
const ROLES: [Role; 3] = [Role::Source, Role::Relay, Role::Sink];

/// The harness's number for a simulated process, which it has before the process exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct InstanceId(usize);

pub struct World<'w> {
    pub workload: &'w Workload,
    /// `None` while the node is killed, or not yet ready.
    nodes: Vec<Option<Identity>>,
    residents: Vec<BTreeSet<MemberId>>,
    members: Vec<Member>,
    by_process: FxHashMap<ProcessId, MemberId>,
    instances: Vec<Instance>,
    /// By group and rank.
    current: Vec<Vec<Option<InstanceId>>>,
    /// The running members, by group and role.
    pools: Vec<[Vec<MemberId>; 3]>,
}

pub struct Member {
    pub instance: InstanceId,
    pub position: u32,
    pub role: Role,
    /// Known once it has run.
    pub process: Option<ProcessId>,
    pub life: Life,
    pub node: u32,
    pub previous_node: Option<u32>,
    pool_index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    Launching,
    Running,
    /// It exited, or is taken for dead. In that case it may yet turn up.
    Gone,
}

pub struct Instance {
    pub slot: Slot,
    /// By position. A listener's workers are replaced in place.
    pub members: Vec<MemberId>,
}

impl<'w> World<'w> {
    pub fn new(workload: &'w Workload) -> Self {
        Self {
            workload,
            nodes: vec![None; workload.nodes as usize],
            residents: vec![BTreeSet::new(); workload.nodes as usize],
            members: Vec::new(),
            by_process: FxHashMap::default(),
            instances: Vec::new(),
            current: workload.groups.iter().map(|it| vec![None; it.count as usize]).collect(),
            pools: vec![Default::default(); workload.groups.len()],
        }
    }

    pub fn node_id(&self, node: u32) -> Option<NodeId> {
        self.nodes[node as usize].as_ref().map(|identity| identity.id)
    }

    pub fn set_identity(&mut self, node: u32, identity: Option<Identity>) {
        self.nodes[node as usize] = identity;
    }

    /// The running members that are on `node`.
    pub fn residents(&self, node: u32) -> impl Iterator<Item = MemberId> {
        self.residents[node as usize].iter().copied()
    }

    pub fn member_of(&self, process: ProcessId) -> Option<MemberId> {
        self.by_process.get(&process).copied()
    }

    /// `None` if no member has this number.
    pub fn member_numbered(&self, number: u32) -> Option<MemberId> {
        ((number as usize) < self.members.len()).then_some(MemberId(number))
    }

    pub fn current(&self, slot: Slot) -> Option<InstanceId> {
        self.current[slot.group][slot.rank]
    }

    pub fn slot(&self, member: MemberId) -> Slot {
        self[self[member].instance].slot
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> + use<'w> {
        let groups = self.workload.groups.iter().enumerate();
        groups.flat_map(|(group, it)| (0..it.count as usize).map(move |rank| Slot { group, rank }))
    }

    /// Every running member.
    pub fn running(&self) -> impl Iterator<Item = MemberId> {
        self.pools.iter().flatten().flatten().copied()
    }

    pub fn running_count(&self) -> usize {
        self.pools.iter().flatten().map(Vec::len).sum()
    }

    /// The new instance is its slot's current one.
    pub fn add_instance(&mut self, slot: Slot) -> InstanceId {
        let id = InstanceId(self.instances.len());
        self.instances.push(Instance { slot, members: Vec::new() });
        self.current[slot.group][slot.rank] = Some(id);
        id
    }

    /// Adds a member at the next position, or in place of the one at `position`.
    pub fn add_member(&mut self, instance: InstanceId, position: u32, node: u32) -> MemberId {
        let id = MemberId(self.members.len() as u32);
        let Instance { slot, members } = &mut self.instances[instance.0];
        match members.get_mut(position as usize) {
            Some(predecessor) => *predecessor = id,
            None => members.push(id),
        }
        let role = self.workload.groups[slot.group].shape().role(position);
        let (process, life, previous_node) = (None, Life::Launching, None);
        let member =
            Member { instance, position, role, process, life, node, previous_node, pool_index: 0 };
        self.members.push(member);
        id
    }

    /// The member runs on `node`, whatever was thought of it before.
    pub fn runs(&mut self, id: MemberId, process: ProcessId, node: u32) {
        let (life, was_on) = (self[id].life, self[id].node);
        if life == Life::Running {
            self.residents[was_on as usize].remove(&id);
        } else {
            self[id].pool_index = self.pool(id).len() as u32;
            self.pool(id).push(id);
        }
        if self[id].process.replace(process).is_some() && was_on != node {
            self[id].previous_node = Some(was_on);
        }
        (self[id].life, self[id].node) = (Life::Running, node);
        self.residents[node as usize].insert(id);
        self.by_process.insert(process, id);
    }

    pub fn gone(&mut self, id: MemberId) {
        if std::mem::replace(&mut self[id].life, Life::Gone) != Life::Running {
            return;
        }
        let (node, index) = (self[id].node, self[id].pool_index);
        self.residents[node as usize].remove(&id);
        self.pool(id).swap_remove(index as usize);
        if let Some(&shifted) = self.pool(id).get(index as usize) {
            self[shifted].pool_index = index;
        }
    }

    pub fn is_eligible(&self, id: MemberId, filter: Eligibility) -> bool {
        self[id].life == Life::Running
            && filter.admits_role(self[id].role)
            && filter.admits_node(self[id].node)
            && filter.admits_group(&self.workload.groups[self.slot(id).group].name)
    }

    pub fn all_eligible(&self, filter: Eligibility) -> Vec<MemberId> {
        let admitted = |&id: &MemberId| self.is_eligible(id, filter);
        match filter.on {
            Some(on) => on.nodes().flat_map(|node| self.residents(node)).filter(admitted).collect(),
            None => self.pools_for(filter).flatten().copied().collect(),
        }
    }

    pub fn one_eligible(&self, filter: Eligibility, random: &mut Random) -> Option<MemberId> {
        let pools: Vec<_> = self.pools_for(filter).map(|pool| (pool, pool.len() as f64)).collect();
        for _ in 0..DRAWS_MAX {
            let pool = random.choose_weighted(&pools)?;
            if let Some(id) = random.choose(pool).filter(|&id| filter.admits_node(self[id].node)) {
                return Some(id);
            }
        }
        random.choose(&self.all_eligible(filter))
    }

    /// A random running process at the other end of one of this one's streams.
    pub fn peer(&self, id: MemberId, random: &mut Random) -> Option<MemberId> {
        let Instance { slot, members } = &self[self[id].instance];
        let positions = self.workload.groups[slot.group].shape().peers(self[id].position);
        let peers = positions.into_iter().map(|position| members[position as usize]);
        random.choose(&peers.filter(|&peer| self[peer].life == Life::Running).collect::<Vec<_>>())
    }

    /// A random node of `range` that is not killed, and that `allowed` accepts.
    pub fn random_node(
        &self,
        range: NodeRange,
        random: &mut Random,
        allowed: impl Fn(u32) -> bool,
    ) -> Option<u32> {
        let usable = |&node: &u32| self.node_id(node).is_some() && allowed(node);
        let len = (range.last - range.first) as usize + 1;
        let draws = (0..DRAWS_MAX).filter_map(|_| Some(range.first + random.index(len)? as u32));
        let drawn = draws.into_iter().find(usable);
        drawn.or_else(|| random.choose(&range.nodes().filter(usable).collect::<Vec<_>>()))
    }

    fn pools_for(&self, filter: Eligibility) -> impl Iterator<Item = &Vec<MemberId>> {
        let groups = self.workload.groups.iter().zip(&self.pools);
        let pools = groups.filter(move |(group, _)| filter.admits_group(&group.name));
        let pools = pools.flat_map(|(_, pools)| ROLES.into_iter().zip(pools));
        pools.filter(move |&(role, _)| filter.admits_role(role)).map(|(_, pool)| pool)
    }

    fn pool(&mut self, id: MemberId) -> &mut Vec<MemberId> {
        let (group, role) = (self.slot(id).group, self[id].role);
        &mut self.pools[group][role as usize]
    }
}

impl Scene for World<'_> {
    fn witnesses(&self) -> Vec<u32> {
        let ids = driftline_node::witnesses(self.nodes.iter().flatten());
        let is_witness = |&node: &u32| self.node_id(node).is_some_and(|id| ids.contains(&id));
        (0..self.workload.nodes).filter(is_witness).collect()
    }

    fn hosts(&self, eligible: Eligibility, random: &mut Random) -> Vec<(u32, Option<u32>)> {
        let host =
            |id: MemberId| (self[id].node, self.peer(id, random).map(|peer| self[peer].node));
        self.all_eligible(eligible).into_iter().map(host).collect()
    }
}

impl Index<MemberId> for World<'_> {
    type Output = Member;

    fn index(&self, id: MemberId) -> &Member {
        &self.members[id.0 as usize]
    }
}

impl IndexMut<MemberId> for World<'_> {
    fn index_mut(&mut self, id: MemberId) -> &mut Member {
        &mut self.members[id.0 as usize]
    }
}

impl Index<InstanceId> for World<'_> {
    type Output = Instance;

    fn index(&self, id: InstanceId) -> &Instance {
        &self.instances[id.0]
    }
}
