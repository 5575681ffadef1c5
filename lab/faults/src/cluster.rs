//! A running cluster, with the means to harm its network and to starve its nodes.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use driftline_cluster::{Block, Plan};

use crate::error::FaultError;
use crate::lock;
use crate::network::{Cut, Impairment, Network, QUEUEING_USUAL, Traffic, Wiring};
use crate::starvation::Starvation;

/// It dereferences to the plain cluster, which kills, pauses and restarts nodes.
pub struct Cluster {
    // The nodes end before their network does.
    nodes: driftline_cluster::Cluster,
    wiring: Option<Wiring>,
}

impl Cluster {
    /// On the machine's own network, where no packet can be dropped.
    pub fn start(plan: Plan) -> Result<Self, FaultError> {
        Self::start_in(None, plan)
    }

    /// The `network` is needed only to drop or delay packets.
    pub fn start_in(network: Option<Network>, plan: Plan) -> Result<Self, FaultError> {
        let block = Block::claim(plan.port)?;
        let wiring = network.map(|network| network.furnish(&block)).transpose()?;
        Ok(Self { nodes: driftline_cluster::Cluster::start_on(block, plan)?, wiring })
    }

    /// In force, all at once, when this returns.
    pub fn cut(&self, cut: &Cut, traffic: Traffic) -> Result<(), FaultError> {
        lock(&self.wiring()?.filter).cut(cut, traffic, self.block())
    }

    pub fn heal(&self, cut: &Cut, traffic: Traffic) -> Result<(), FaultError> {
        lock(&self.wiring()?.filter).heal(cut, traffic, self.block())
    }

    /// Replaces the impairment of the node's link. It needs `Network::impairable`.
    pub fn impair(&self, node: usize, impairment: Impairment) -> Result<(), FaultError> {
        self.impair_together(&[node], impairment, QUEUEING_USUAL)
    }

    /// Puts the nodes behind one link, whose queues hold what it carries in `queueing_max`.
    pub fn impair_together(
        &self,
        nodes: &[usize],
        impairment: Impairment,
        queueing_max: Duration,
    ) -> Result<(), FaultError> {
        let addresses: Vec<_> = nodes.iter().map(|&node| self.block().node(node)).collect();
        self.wiring()?.impair(&addresses, impairment, queueing_max)
    }

    /// Confines the nodes' daemons to one core, together with so many `rivals` that never rest.
    pub fn starve(&self, nodes: &[usize], rivals: u32) -> Result<Starvation, FaultError> {
        Starvation::begin(nodes.iter().filter_map(|&node| self.node(node).pid).collect(), rivals)
    }

    fn wiring(&self) -> Result<&Wiring, FaultError> {
        self.wiring.as_ref().ok_or(FaultError::NoNetwork)
    }
}

impl Deref for Cluster {
    type Target = driftline_cluster::Cluster;

    fn deref(&self) -> &Self::Target {
        &self.nodes
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.nodes
    }
}
