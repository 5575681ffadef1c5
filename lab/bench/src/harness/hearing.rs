//! Hands each thing that a node says to the part of the harness that it concerns.

use driftline_core::ProcessId;
use driftline_node::control::{Event, Refusal, Response};

use super::control::{Asked, Heard};
use super::post::Returned;
use super::world::{Life, MemberId};
use super::{Harness, Loss};
use crate::BenchError;
use crate::clients::Order;
use crate::clock::now;
use crate::process::{Mail, News, decode};
use crate::workload::Slot;

/// What has been heard of a real process that is starting.
#[derive(Clone, Copy)]
pub(super) enum Unmatched {
    Is(MemberId),
    StartedOn(u32),
}

impl Harness<'_> {
    pub(super) fn hear(&mut self, node: u32) -> Result<(), BenchError> {
        while let Some(heard) = self.rig.control.hear(node) {
            match heard {
                Heard::Reply(asked, result) => self.on_reply(node, asked, result)?,
                Heard::Event(event) => self.on_event(node, event)?,
                Heard::Lost { unanswered } => self.on_death(node, unanswered)?,
            }
        }
        Ok(())
    }

    fn on_reply(
        &mut self,
        node: u32,
        asked: Asked,
        result: Result<Response, Refusal>,
    ) -> Result<(), BenchError> {
        let rig = &mut self.rig;
        match (asked, result) {
            (Asked::Identity, Ok(Response::Info(info))) => {
                rig.world.set_identity(node, Some(info.identity));
                if rig.timeline.is_some() {
                    self.doors.repair(rig, self.site);
                }
            }
            (Asked::Marks, Ok(Response::Usage(usage))) => {
                self.vitals.note(rig, node, &usage);
                self.marks.answered(node, Some(*usage));
            }
            (Asked::Vitals, Ok(Response::Usage(usage))) => {
                self.vitals.answered(rig, node, Some(&usage))
            }
            (Asked::Door(index), Ok(Response::Door { address, .. })) => {
                self.doors.opened(rig, index, node, address);
            }
            (Asked::Mail(to, _), Ok(_)) => rig.post.answered(&rig.world, &mut rig.control, to),
            (Asked::Mail(to, mail), Err(refusal)) => self.on_returned_mail(node, to, mail, refusal),
            (Asked::Move { member, tag }, Ok(Response::Moved(outcome))) => {
                let lost = self.mover.ended(rig, (member, tag), Some(outcome));
                self.write_off(lost);
            }
            (Asked::Launcher(instance), Err(refusal)) => {
                let first = rig.world[instance].members[0];
                self.on_failed_launch(first, refusal.to_string());
            }
            (Asked::Worker(worker), Err(refusal)) => {
                self.on_failed_launch(worker, refusal.to_string())
            }
            (
                Asked::Subscription | Asked::History | Asked::Launcher(_) | Asked::Worker(_),
                Ok(_),
            ) => {}
            (asked, result) => {
                return Err(BenchError::Node {
                    node,
                    problem: format!("{asked:?} got {result:?}"),
                });
            }
        }
        Ok(())
    }

    fn on_event(&mut self, node: u32, event: Event) -> Result<(), BenchError> {
        match event {
            Event::Emitted { process, data } => {
                let news = decode(&data).map_err(|problem| BenchError::Node { node, problem })?;
                self.on_news(node, process, news);
            }
            Event::Arrived { process, .. } => {
                if let Some(member) = self.rig.world.member_of(process) {
                    self.on_running(node, member, process);
                    let lost = self.mover.arrived(&mut self.rig, member);
                    self.write_off(lost);
                }
            }
            Event::Exited(process) | Event::Killed(process) => {
                if let Some(member) = self.rig.world.member_of(process) {
                    self.population.gone(&mut self.rig, member);
                }
            }
            Event::Started(process) if self.rig.world.workload.has_real_processes() => {
                self.on_half_heard(process, Unmatched::StartedOn(node));
            }
            Event::Started(_) | Event::Placed { .. } => {}
            Event::Lost { peer } => {
                let peer = peer.strip_prefix('n').and_then(|number| number.parse().ok());
                self.rig.ledger.losses.push(Loss { at: now(), node, peer });
            }
            Event::Unreachable { .. } | Event::Reachable { .. } => {}
        }
        Ok(())
    }

    fn on_news(&mut self, node: u32, process: ProcessId, news: News) {
        let world = &self.rig.world;
        match news {
            News::Running { member } => {
                if let Some(member) = world.member_numbered(member) {
                    self.on_running(node, member, process);
                }
            }
            News::Spawned { member, child } => {
                if let Some(member) = world.member_numbered(member) {
                    self.on_half_heard(child, Unmatched::Is(member));
                }
            }
            News::LaunchFailed { member, reason } => {
                if let Some(member) = world.member_numbered(member) {
                    self.on_failed_launch(member, reason);
                }
            }
            News::Abandoned { label, writes } => {
                if let Some(slot) = Slot::of_label(label, world.workload) {
                    self.rig.ledger.abandoned.extend(writes.into_iter().map(|due| (slot, due)));
                }
            }
        }
    }

    fn on_half_heard(&mut self, process: ProcessId, heard: Unmatched) {
        match (self.unmatched.remove(&process), heard) {
            (Some(Unmatched::Is(member)), Unmatched::StartedOn(node))
            | (Some(Unmatched::StartedOn(node)), Unmatched::Is(member)) => {
                self.on_running(node, member, process)
            }
            _ => drop(self.unmatched.insert(process, heard)),
        }
    }

    fn on_running(&mut self, node: u32, member: MemberId, process: ProcessId) {
        let known = self.rig.world[member].life == Life::Running;
        self.rig.world.runs(member, process, node);
        if self.rig.timeline.is_none() {
            self.rig.ledger.last_starts.insert(node, now());
        }
        if known {
            self.rig.release_mail(member);
        } else {
            self.population.appeared(&mut self.rig, member);
        }
    }

    fn on_returned_mail(&mut self, by: u32, to: MemberId, mail: Mail, refusal: Refusal) {
        let went_to = match refusal {
            Refusal::NoSuchProcess { went_to, .. } => went_to,
            Refusal::Overloaded
            | Refusal::Draining
            | Refusal::Failed(_)
            | Refusal::Denied(_)
            | Refusal::AwaitsConnections => None,
        };
        let rig = &mut self.rig;
        rig.post.returned(&rig.world, &mut rig.control, Returned { to, mail, by, went_to });
        if rig.world[to].life == Life::Gone {
            rig.discard_mail(to);
        }
    }

    /// An overloaded node may refuse a launch, which is then repeated.
    fn on_failed_launch(&mut self, member: MemberId, reason: String) {
        self.last_refusal = Some(format!("{} was refused: {reason}", self.describe(member)));
        self.population.launch_failed(&mut self.rig, member);
    }

    fn on_death(&mut self, node: u32, unanswered: Vec<Asked>) -> Result<(), BenchError> {
        if self.rig.timeline.is_none() {
            let crashes = self.site.cluster().map(|it| it.crashed()).unwrap_or_default();
            let log = crashes.iter().map(|crash| format!(": {crash}")).collect::<String>();
            return Err(BenchError::Node {
                node,
                problem: format!("it died before the load began{log}"),
            });
        }
        self.rig.world.set_identity(node, None);
        let residents = self.rig.world.residents(node);
        let dead: Vec<_> =
            residents.filter(|&member| !self.mover.is_leaving(member, node)).collect();
        dead.into_iter().for_each(|member| self.population.gone(&mut self.rig, member));
        self.population.node_died(&mut self.rig, node);
        let mut lost = self.mover.node_died(&mut self.rig, node);
        for asked in unanswered {
            let rig = &mut self.rig;
            match asked {
                Asked::Move { member, tag } => {
                    lost.extend(self.mover.ended(rig, (member, tag), None))
                }
                // A probe may have been had, so it is not repeated. Other mail does no harm twice.
                Asked::Mail(to, Mail::Probe(_)) => {
                    rig.post.answered(&rig.world, &mut rig.control, to)
                }
                Asked::Mail(to, mail) => self.on_returned_mail(node, to, mail, Refusal::Overloaded),
                Asked::Marks => self.marks.answered(node, None),
                Asked::Vitals => self.vitals.answered(rig, node, None),
                _ => {}
            }
        }
        self.write_off(lost);
        self.marks.node_died(node);
        if self.site.cluster().is_none() {
            self.rig.clients.order(Order::Silent(node));
        }
        self.doors.node_died(node);
        self.doors.repair(&mut self.rig, self.site);
        Ok(())
    }
}
