//! What every part of the harness works with: the world, the ways to reach it, and the time.

use driftline_history::Nanos;

use super::control::Control;
use super::post::Post;
use super::world::{InstanceId, Life, MemberId, World};
use super::{Ledger, mover};
use crate::clients::{Clients, Order};
use crate::clock::{Agenda, Timeline};
use crate::faults::Faults;
use crate::process::{Due, Mail, Recording};
use crate::random::Random;
use crate::workload::{Group, GroupKind, Role, Slot};

pub struct Rig<'w> {
    pub world: World<'w>,
    pub control: Control,
    pub post: Post,
    pub agenda: Agenda<Alarm>,
    pub clients: Clients,
    pub faults: Faults<'w>,
    pub history: Recording,
    pub ledger: Ledger,
    /// Set once every group is open.
    pub timeline: Option<Timeline>,
    /// The load has stopped, so nothing is replaced any more.
    pub draining: bool,
}

pub enum Alarm {
    ExpireInstance(InstanceId),
    ExpireWorker(MemberId),
    /// Tries again what could not be launched or opened.
    Repair,
    Mover(mover::Alarm),
}

impl<'w> Rig<'w> {
    pub fn group(&self, slot: Slot) -> &'w Group {
        &self.world.workload.groups[slot.group]
    }

    pub fn mail(&mut self, to: MemberId, mail: Mail) {
        self.post.send(&self.world, &mut self.control, to, mail);
    }

    pub fn release_mail(&mut self, to: MemberId) {
        self.post.release(&self.world, &mut self.control, to);
    }

    /// Gives up on the mail for a member that is gone. Its probes are failed writes.
    pub fn discard_mail(&mut self, to: MemberId) {
        for mail in self.post.undeliverable(to) {
            if let Mail::Probe(at) = mail {
                self.ledger.abandoned.push((self.world.slot(to), Due { at, probe: true }));
            }
        }
    }

    /// The instance's sources that are running, or are about to.
    pub fn sources(&self, instance: InstanceId) -> Vec<MemberId> {
        let members = self.world[instance].members.iter().copied();
        let sources = members.take_while(|&id| self.world[id].role == Role::Source);
        sources.filter(|&id| self.world[id].life != Life::Gone).collect()
    }

    /// Adds one arrival to the member's slot: at the member, if that is a source there.
    pub fn probe(&mut self, moved: MemberId, due: Nanos, random: &mut Random) {
        let slot = self.world.slot(moved);
        if self.group(slot).bulk || self.draining {
            return;
        }
        if self.group(slot).kind == GroupKind::Listener {
            return self.clients.order(Order::Probe { slot, due });
        }
        let sources = self.world.current(slot).map(|it| self.sources(it)).unwrap_or_default();
        match if sources.contains(&moved) { Some(moved) } else { random.choose(&sources) } {
            Some(source) => self.mail(source, Mail::Probe(due)),
            None => self.ledger.abandoned.push((slot, Due { at: due, probe: true })),
        }
    }
}
