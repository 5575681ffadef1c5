//! Cordons and drains: the daemon's part in them, and what must hold of a node that is drained.

use std::collections::BTreeSet;

use driftline_core::{Duty, Input, NodeId};

use super::World;
use super::env::{HostId, Machine};
use crate::failure::{Checked, ensure};

impl World {
    /// The machine must be up.
    pub fn set_duty(&mut self, machine: Machine, duty: Duty) -> Checked {
        if self.node(machine).duty() == duty {
            return Ok(());
        }
        self.feed(self.tenants[machine], Input::Duty(duty))
    }

    /// Does as an operator who declares each node dead that has died, and that some other still misses.
    pub fn declare_the_dead(&mut self) -> Checked {
        let up = Vec::from_iter((0..self.machines()).filter(|&machine| self.is_up(machine)));
        let missed = BTreeSet::from_iter(up.iter().flat_map(|&it| self.node(it).missed_nodes()));
        for node in Vec::from_iter(self.dead_nodes().filter(|node| missed.contains(node))) {
            up.iter().try_for_each(|&it| self.feed(self.tenants[it], Input::DeclaredDead(node)))?;
        }
        Ok(())
    }

    /// Limit J. A restart frees what was kept for a node, unless a reader may have left it unrecorded:
    /// in a message, or because its holder had died too. Nor does it end the reviews of a trail that leads there.
    pub(crate) fn may_need_an_operator(&self) -> bool {
        let has_reviews =
            (0..self.machines()).any(|it| self.node(it).trails() > self.setup.limits.trails);
        self.dead_nodes().count() + usize::from(self.has_passed_ends || has_reviews) >= 2
    }

    fn dead_nodes(&self) -> impl Iterator<Item = NodeId> {
        let dead = (0..self.hosts.len()).filter(|&host| !self.env.is_alive(host));
        dead.map(|host| self.env.hosts[host].id)
    }

    pub fn is_open(&self, machine: Machine) -> bool {
        self.is_alive(machine) && self.node(machine).duty() == Duty::Open
    }

    /// Asks for a move of each process on the machine that is not moving already.
    pub fn evacuate(&mut self, machine: Machine) -> Checked {
        let targets: Vec<_> = (0..self.machines()).filter(|&it| self.is_open(it)).collect();
        let here = |&id: &_| self.machine_of(id) == machine && self.can_act(id);
        let idle = |id: &_| self.moving().all(|moving| moving != *id);
        let processes: Vec<_> = self.living().map(|(id, _)| id).filter(here).filter(idle).collect();
        for process in processes {
            if let Some(&target) = self.env.rng.choice(&targets) {
                self.ask_move(process, target)?;
            }
        }
        Ok(())
    }

    pub(super) fn announce(&mut self, host: HostId, duty: Duty) -> Checked {
        let machine = self.env.hosts[host].machine;
        self.arbiter.announce(host, duty);
        self.recording.duty(self.env.now, machine, duty);
        let living =
            || (0..self.machines()).filter(|&it| duty == Duty::Drained && self.is_alive(it));
        let mut pairs = living().flat_map(|a| living().map(move |b| (a, b)));
        let relayed =
            pairs.find(|&(a, b)| [self.relay(a, b), self.relay(b, a)] == [Some(machine); 2]);
        ensure!(relayed.is_none(), "drained", "machine {machine} relays between {relayed:?}");
        Ok(())
    }

    /// A drained node has no part in anything, whatever has come since.
    pub(super) fn check_drained(&self, host: HostId) -> Checked {
        let core = &self.hosts[host].core;
        if core.duty() != Duty::Drained {
            return Ok(());
        }
        let usage = core.usage();
        let held = usage.processes + usage.references + usage.inboxes + usage.mirrors + usage.names;
        ensure!(held + usage.buffered_bytes == 0, "drained", "node {} has {usage:?}", core.id());
        Ok(())
    }
}
