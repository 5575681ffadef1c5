//! The leader's view of the other controllers: which nodes need one, and which can do without.

use std::collections::{BTreeMap, BTreeSet};

use driftline_core::{Descriptor, Duty, NodeId};
use driftline_node::Identity;
use driftline_node::users::{REASON_CHARS_MAX, visible};

use super::placement::Placement;
use super::protocol::ControllerReport;
use super::{DoorState, DoorStatus, Spec};

/// With three, one more machine can be lost while a lost copy is being replaced.
const COPIES: usize = 3;

/// By the leader's socket to each.
#[derive(Default)]
pub(super) struct Followers(BTreeMap<Descriptor, Follower>);

struct Follower {
    node: NodeId,
    /// None while it is being started.
    report: Option<ControllerReport>,
    is_released: bool,
}

impl Followers {
    pub fn on_recruited(&mut self, socket: Descriptor, node: NodeId) {
        self.0.insert(socket, Follower { node, report: None, is_released: false });
    }

    pub fn node_of(&self, socket: Descriptor) -> Option<NodeId> {
        self.0.get(&socket).map(|it| it.node)
    }

    /// Says whether it is the follower's first.
    pub fn on_report(&mut self, socket: Descriptor, spec: &Spec, report: ControllerReport) -> bool {
        let report = trimmed(report, spec);
        // A node has one controller, so what another has said of its doors is over.
        let earlier = self.0.values_mut().flat_map(|it| &mut it.report);
        earlier.filter(|it| it.name == report.name).for_each(|it| it.doors = Vec::new());
        let old = self.0.remove(&socket).and_then(|it| Some((it.report?, it.is_released)));
        let is_released =
            old.as_ref().is_some_and(|it| it.1 && it.0.is_leaving == report.is_leaving);
        self.0.insert(socket, Follower { node: report.node, report: Some(report), is_released });
        old.is_none()
    }

    /// Returns its node, unless it was told to go.
    pub fn on_ended(&mut self, socket: Descriptor) -> Option<NodeId> {
        self.0.remove(&socket).filter(|it| !it.is_released).map(|it| it.node)
    }

    pub fn sockets(&self) -> Vec<Descriptor> {
        self.0.keys().copied().collect()
    }

    /// Whether some other node has compared its copy with the leader's.
    pub fn has_second(&self) -> bool {
        self.reports().next().is_some()
    }

    /// The node that should get a controller next: each that the spec needs, and then enough others, in
    /// zones that have no copy if there are any. Copies that are all in one zone are never enough.
    pub fn next_recruit(
        &self,
        (spec, own): (&Spec, &ControllerReport),
        roster: &[Identity],
        placement: &mut Placement,
    ) -> Option<NodeId> {
        let has_one = |node| self.has_one(own, node);
        let lacking = || roster.iter().filter(|it| !has_one(it.id));
        let lacks_an_heir = spec.needs_an_heir(roster)
            && !roster.iter().any(|it| has_one(it.id) && spec.is_heir(&it.name));
        let with_doors =
            lacking().filter(|it| spec.needs(&it.name) || lacks_an_heir && spec.is_heir(&it.name));
        let staying =
            self.0.values().filter(|it| !it.is_released && it.report.as_ref().is_none_or(stays));
        let is_short = staying.count() + usize::from(stays(own)) < COPIES;
        placement.choose(with_doors, |_| ()).or_else(|| {
            let cannot_save =
                |node| self.reports().chain([own]).any(|it| it.node == node && it.cannot_save);
            let with_copies = roster.iter().filter(|it| has_one(it.id) && !cannot_save(it.id));
            let zones = BTreeSet::from_iter(with_copies.map(|it| &it.zone));
            let is_wanted =
                |it: &&Identity| is_short || (zones.len() == 1 && !zones.contains(&it.zone));
            placement.choose(lacking().filter(is_wanted), |it| zones.contains(&it.zone))
        })
    }

    /// Whether the service could spare a controller that is leaving. It waits for every open node that
    /// `admits` its user and has no saved copy, even one that is being avoided: a drained node may be switched off for good.
    pub fn has_enough(
        &self,
        own: &ControllerReport,
        roster: &[Identity],
        admits: impl Fn(NodeId) -> bool,
    ) -> bool {
        let admits = |node| admits(node) || self.safe_copies(own) == 0;
        let can_recruit = roster
            .iter()
            .any(|it| it.duty == Duty::Open && admits(it.id) && !self.has_one(own, it.id));
        let is_settling = |it: &Follower| {
            it.report.as_ref().is_none_or(|it| stays(it) && !self.has_saved(it, own))
        };
        let is_open = |node| roster.iter().any(|it| it.id == node && it.duty == Duty::Open);
        let has_failed =
            |it: &ControllerReport| it.cannot_save && !it.is_leaving && is_open(it.node);
        let is_waiting = can_recruit
            || self.reports().chain([own]).any(has_failed)
            || self.0.values().any(is_settling)
            || (stays(own) && !own.is_saved);
        self.safe_copies(own) >= COPIES || !is_waiting
    }

    /// A follower that can go now: one whose node is leaving, or a copy too many.
    pub fn next_release(
        &mut self,
        spec: &Spec,
        own: &ControllerReport,
        has_enough: bool,
    ) -> Option<Descriptor> {
        let has_spare = self.safe_copies(own) > COPIES;
        let staying = self.reports().chain([own]).filter(|it| stays(it));
        let staying = Vec::from_iter(staying.map(|it| (it.node, it.zone.clone())));
        let zones_without = |node| {
            let others = staying.iter().filter(|it| Some(it.0) != node);
            BTreeSet::from_iter(others.map(|it| &it.1)).len().min(2)
        };
        let can_go = |it: &ControllerReport| match it.is_leaving {
            true => has_enough,
            false => {
                has_spare
                    && !spec.needs(&it.name)
                    && it.doors.is_empty()
                    && zones_without(Some(it.node)) == zones_without(None)
            }
        };
        let mut kept = self.0.iter_mut().filter(|(_, it)| !it.is_released);
        let (&socket, follower) = kept.find(|(_, it)| it.report.as_ref().is_some_and(can_go))?;
        follower.is_released = true;
        Some(socket)
    }

    pub fn copies(&self, own: &ControllerReport) -> Vec<String> {
        let saved = self.reports().chain([own]).filter(|it| self.has_saved(it, own));
        saved.map(|it| it.name.clone()).collect()
    }

    pub fn doors(&self, spec: &Spec, own: &ControllerReport) -> Vec<DoorStatus> {
        let absent = |it: &super::DoorSpec| DoorStatus {
            node: it.node.clone(),
            address: it.listen,
            state: DoorState::Absent,
        };
        let mut doors: Vec<_> = spec.doors.iter().map(absent).collect();
        for report in self.reports().chain([own]) {
            for (index, address, state) in report.doors.iter().cloned() {
                // A door's own node fails to open a port that another home has taken over.
                if let Some(door) = doors.get_mut(index).filter(|it| it.state != DoorState::Open) {
                    *door = DoorStatus { node: report.name.clone(), address, state };
                }
            }
        }
        doors
    }

    fn has_one(&self, own: &ControllerReport, node: NodeId) -> bool {
        node == own.node || self.0.values().any(|it| it.node == node)
    }

    pub fn reports(&self) -> impl Iterator<Item = &ControllerReport> {
        self.0
            .values()
            .filter(|it| !it.is_released || it.report.as_ref().is_some_and(|it| it.is_leaving))
            .flat_map(|it| &it.report)
    }

    fn safe_copies(&self, own: &ControllerReport) -> usize {
        self.reports().chain([own]).filter(|it| stays(it) && self.has_saved(it, own)).count()
    }

    /// A copy without the current edition counts only if no other has that either.
    fn has_saved(&self, report: &ControllerReport, own: &ControllerReport) -> bool {
        let has_current = |it: &ControllerReport| holds(it, own.desired.editions.current);
        report.is_saved
            && report.desired == own.desired
            && (has_current(report) || !self.reports().chain([own]).any(has_current))
    }

    /// Whether an edition is on two disks at least, and on that of every copy that can get it.
    pub fn have_saved_edition(&self, own: &ControllerReport, number: u64) -> bool {
        let has_it = |it: &&ControllerReport| it.is_saved && holds(it, number);
        let all = || self.reports().chain([own]);
        all().filter(has_it).count() >= 2 && all().filter(|it| stays(it)).all(|it| has_it(&it))
    }
}

/// Any client of the service's user can send one, and no quota counts what is kept of it.
fn trimmed(report: ControllerReport, spec: &Spec) -> ControllerReport {
    let short = |text: &str| visible(text, REASON_CHARS_MAX);
    let name = short(&report.name);
    let has_doors = spec.needs(&name) || spec.is_heir(&name);
    let doors = report.doors.into_iter().take(if has_doors { spec.doors.len() } else { 0 });
    let mut kept = Vec::new();
    for (index, address, state) in doors {
        kept.push(match state {
            DoorState::Failed(why) => (index, address, DoorState::Failed(short(&why))),
            state => (index, address, state),
        });
    }
    let lacks = report.desired.editions.wanted().filter(|it| report.lacks.contains(it)).collect();
    ControllerReport { name, zone: short(&report.zone), doors: kept, lacks, ..report }
}

fn stays(report: &ControllerReport) -> bool {
    !report.is_leaving && !report.cannot_save && !report.is_stranded()
}

fn holds(report: &ControllerReport, edition: u64) -> bool {
    report.desired.editions.wanted().any(|it| it == edition) && !report.lacks.contains(&edition)
}
