//! The design's rules, checked against a core's effects and views after every input.
//!
//! That a process has one owner and moves whole is checked in `processes`, and what readers get by
//! the history's checker.

use std::collections::BTreeMap;

use driftline_core::{
    CallError, CopyView, Effect, Frame, InboxId, Input, Interest, Limits, Node, Place, Reply,
    Request, Status, Usage,
};
use driftline_history::{RecordId, Records};

use super::env::{Env, HostId};
use super::faults::Fault;
use super::host::Host;
use super::recording::identify;
use super::setup::Setup;
use crate::failure::{Checked, ensure};
use crate::time::{MS, Micros, SECOND};

/// A node has this long to notice that the other copy is gone.
const NEGLECT_MAX: Micros = 5 * SECOND;
/// A core that runs gets an input at least this often. The rest of a longer gap was a pause.
const STEP_MAX: Micros = 250 * MS;

pub(super) struct Rules {
    limits: Limits,
    lossless: bool,
    records: Records,
    /// No fault has struck, and no frame has been tampered with.
    undisturbed: bool,
    /// A process has exited, and may have dropped a grant that then had to be set aside.
    exited: bool,
    /// Something has happened that may cost a write its second copy for a while.
    rebuilding: bool,
    /// What each host showed last. A dead one keeps what it had when it died.
    pictures: Vec<Picture>,
    /// The latest term of each inbox. In the middle of a swap no host shows it.
    terms: BTreeMap<InboxId, u32>,
    writes: BTreeMap<RecordId, Write>,
    /// Writes whose copies have changed, or that were saved, in this step.
    touched: Vec<RecordId>,
    /// The saved, unread writes that only one living node has, and for how long it has made no other copy.
    neglected: BTreeMap<RecordId, Micros>,
}

#[derive(Default)]
struct Picture {
    at: Micros,
    usage: Usage,
    /// With their terms.
    inboxes: Vec<(InboxId, u32)>,
    copies: Vec<(RecordId, InboxId, Place)>,
    /// How each copy begins: enough to see that nothing has changed, as is usual.
    glances: Vec<(Option<[u8; 8]>, Place)>,
}

/// A set of hosts, one bit each.
type Hosts = u128;
pub(super) const HOSTS_MAX: usize = Hosts::BITS as usize;

#[derive(Default, Debug)]
struct Write {
    inbox: Option<InboxId>,
    saved: bool,
    read: bool,
    /// It may go back into a private inbox, whose writer has dropped it. It then needs a while to be copied.
    lent: bool,
    held: Hosts,
    queued: Hosts,
    ever_held: Hosts,
    ever_queued: bool,
    /// It first reached its inbox after it was saved.
    late: bool,
}

impl Write {
    fn is_single(&self, living: Hosts) -> bool {
        self.saved && self.queued & living != 0 && (self.held & living).count_ones() < 2
    }
}

/// As much of an input as the rules care about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// A tick or a heartbeat that led to nothing but heartbeats.
    Quiet,
    Other,
}

impl Cause {
    pub fn of(input: &Input) -> Self {
        match input {
            Input::Frame { frame, .. } if is_heartbeat(frame) => Self::Quiet,
            Input::Tick | Input::Relaying(_) => Self::Quiet,
            _ => Self::Other,
        }
    }
}

impl Rules {
    pub fn new(setup: &Setup) -> Self {
        Self {
            limits: setup.limits,
            lossless: setup.lossless,
            records: Records::new(setup.seed),
            undisturbed: true,
            exited: false,
            rebuilding: false,
            pictures: Vec::new(),
            terms: BTreeMap::new(),
            writes: BTreeMap::new(),
            touched: Vec::new(),
            neglected: BTreeMap::new(),
        }
    }

    pub fn struck(&mut self, fault: &Fault) {
        self.undisturbed = false;
        self.touched.extend(self.writes.keys());
        // The copies of a dead node go on counting, so a crash needs no excuse.
        let harmless =
            matches!(fault, Fault::Crash(_) | Fault::PowerLoss(_) | Fault::BreakLink(..));
        self.rebuilding |= !harmless && !self.lossless;
    }

    pub fn called(&mut self, request: &Request) {
        self.exited |= *request == Request::Exit;
    }

    pub fn tampered(&mut self) {
        self.undisturbed = false;
        self.rebuilding |= !self.lossless;
    }

    pub fn judge_effects(&mut self, cause: Cause, effects: &[Effect]) -> Checked<Cause> {
        for effect in effects {
            match effect {
                Effect::Query { query, .. } if query.question().is_some() => {
                    ensure!(!self.undisturbed, "nothing central", "{query:?} without a fault");
                    self.rebuilding = true;
                }
                Effect::Complete { process, result, .. } if self.lossless => {
                    ensure!(
                        !(shows_loss(result) || shows_set_aside(result) && !self.exited),
                        "no error without a fault",
                        "{process} got {result:?}"
                    );
                }
                _ => {}
            }
        }
        let quiet = |it: &Effect| matches!(it, Effect::Send { frame, .. } if is_heartbeat(frame));
        Ok(if effects.iter().all(quiet) { cause } else { Cause::Other })
    }

    pub fn completed(
        &mut self,
        request: &Request,
        result: &Result<Reply, CallError>,
        read: &[RecordId],
    ) {
        read.iter().for_each(|&record| self.writes.entry(record).or_default().read = true);
        if let Request::Borrow { .. } | Request::BorrowBytes { .. } = request {
            read.iter().for_each(|&record| self.writes.entry(record).or_default().lent = true);
        }
        if let (Request::Write { data, .. }, Ok(_)) = (request, result)
            && let Some(record) = identify(self.records, data)
        {
            self.writes.entry(record).or_default().saved = true;
            self.touched.push(record);
        }
    }

    pub fn judge_state(&mut self, env: &Env, host: HostId, driver: &Host, cause: Cause) -> Checked {
        self.pictures.resize_with(env.hosts.len(), Picture::default);
        let core = &driver.core;
        self.check_neglect(env, host, core)?;
        let usage = core.usage();
        if std::mem::replace(&mut self.pictures[host].usage, usage) == usage
            && cause == Cause::Quiet
        {
            return Ok(());
        }
        self.check_bounds(core, usage)?;
        self.check_one_holder(env, host, core)?;
        self.count_copies(host, core);
        let living = living(env);
        for &record in self.touched.iter().filter(|it| self.writes[it].is_single(living)) {
            self.neglected.entry(record).or_default();
        }
        let result = self.touched.iter().try_for_each(|record| {
            let write = &self.writes[record];
            // One that has left its queue has been read or dropped, and needs no copy any more.
            let alone = write.queued != 0 && write.ever_held.count_ones() < 2;
            let early = write.late || alone && !self.is_only_with_deposed(write);
            ensure!(
                !(write.saved && early),
                "two copies",
                "{record:?} was saved too soon: {write:x?}"
            );
            let alone = write.saved && write.queued & living != 0 && write.held.count_ones() < 2;
            // A loan that has gone back is judged at its holder's steps.
            let is_minded = || write.inbox.is_some_and(|inbox| core.is_making_a_copy(inbox));
            let is_going_back = write.lent && (write.queued >> host & 1 == 0 || is_minded());
            ensure!(
                !alone || self.rebuilding || is_going_back,
                "two copies",
                "{record:?} is on one node only: {write:x?}"
            );
            Ok(())
        });
        self.touched.clear();
        result
    }

    /// Whatever has struck, each saved and unread write has two living copies, or its holder is making
    /// the second. A standby that is left alone can make none until it has taken over.
    fn check_neglect(&mut self, env: &Env, host: HostId, core: &Node) -> Checked {
        let step =
            (env.now - std::mem::replace(&mut self.pictures[host].at, env.now)).min(STEP_MAX);
        if self.neglected.is_empty() {
            return Ok(());
        }
        let (living, mut neglected) = (living(env), std::mem::take(&mut self.neglected));
        neglected.retain(|record, _| self.writes[record].is_single(living));
        for (record, time) in &mut neglected {
            let write = &self.writes[record];
            if write.queued >> host & 1 == 1 {
                let is_minded = write.inbox.is_some_and(|inbox| core.is_making_a_copy(inbox));
                *time =
                    if is_minded || self.is_only_with_deposed(write) { 0 } else { *time + step };
                ensure!(
                    *time <= NEGLECT_MAX,
                    "two copies",
                    "nobody is making a second copy of {record:?}: {write:x?}"
                );
            }
        }
        self.neglected = neglected;
        Ok(())
    }

    /// Whether the write is queued only at holders that have been succeeded, and do not know it yet.
    fn is_only_with_deposed(&self, write: &Write) -> bool {
        let term = |picture: &Picture| {
            picture.inboxes.iter().find(|(id, _)| Some(*id) == write.inbox).map(|&(_, term)| term)
        };
        let latest = write.inbox.and_then(|inbox| self.terms.get(&inbox).copied());
        let mut holders =
            self.pictures.iter().enumerate().filter(|&(host, _)| write.queued >> host & 1 == 1);
        holders.all(|(_, picture)| term(picture) < latest)
    }

    /// The saved and unread writes that only one of the living hosts that `count` has, and whether no other living one has.
    pub fn lone_writes(&self, env: &Env, counts: impl Fn(HostId) -> bool) -> Vec<(RecordId, bool)> {
        let counted: Hosts = (0..env.hosts.len()).filter(|&it| counts(it)).map(|it| 1 << it).sum();
        let (living, hosts) = (living(env), living(env) & counted);
        let is_lone = |it: &Write| {
            it.saved && !it.read && it.queued != 0 && (it.held & hosts).count_ones() == 1
        };
        let lone = self.writes.iter().filter(|(_, write)| is_lone(write));
        lone.map(|(&record, write)| (record, (write.held & living).count_ones() == 1)).collect()
    }

    pub fn is_deposed(&self, inbox: &driftline_core::InboxView) -> bool {
        self.terms.get(&inbox.id).is_some_and(|&latest| latest > inbox.term)
    }

    /// Every second copy has been rebuilt, and every reference is attached or has failed.
    pub fn check_settled(&self, env: &Env, hosts: &[Host]) -> Checked {
        let living = living(env);
        for (record, write) in &self.writes {
            let alone =
                write.saved && write.queued & living != 0 && (write.held & living).count_ones() < 2;
            ensure!(!alone, "two copies", "{record:?} never got its second copy back: {write:x?}");
        }
        for (_, driver) in hosts.iter().enumerate().filter(|&(host, _)| env.is_alive(host)) {
            for reference in driver.core.references() {
                ensure!(
                    reference.attached || reference.failed,
                    "progress",
                    "{reference:?} never attached"
                );
            }
        }
        Ok(())
    }

    fn check_bounds(&self, core: &Node, usage: Usage) -> Checked {
        let (node, Limits { budget_bytes, .. }) = (core.id(), self.limits);
        let bytes_max = 2 * budget_bytes + driftline_core::WRITE_BYTES_MAX as u64;
        ensure!(usage.buffered_bytes <= bytes_max, "bounded", "node {node} has {usage:?}");
        Ok(())
    }

    /// A deposed holder may not know it yet, but it is of an earlier term and has no mirror left.
    fn check_one_holder(&mut self, env: &Env, host: HostId, core: &Node) -> Checked {
        let held: Vec<_> = core.inboxes().iter().map(|inbox| (inbox.id, inbox.term)).collect();
        for inbox in held.iter().filter(|inbox| !self.pictures[host].inboxes.contains(inbox)) {
            let holds = |&other: &HostId| {
                env.is_alive(other) && self.pictures[other].inboxes.contains(inbox)
            };
            let rival = (0..self.pictures.len()).find(holds).map(|other| env.hosts[other].id);
            ensure!(
                rival.is_none(),
                "one owner",
                "{} and {rival:?} both hold {inbox:?}",
                core.id()
            );
        }
        for &(inbox, term) in &held {
            self.terms
                .entry(inbox)
                .and_modify(|latest| *latest = term.max(*latest))
                .or_insert(term);
        }
        self.pictures[host].inboxes = held;
        Ok(())
    }

    fn count_copies(&mut self, host: HostId, core: &Node) {
        let copies = core.copies();
        let glances = copies.iter().map(|copy| (copy.data.first_chunk().copied(), copy.place));
        let picture = &mut self.pictures[host];
        if glances.clone().eq(picture.glances.iter().copied()) {
            return;
        }
        picture.glances = glances.collect();
        let named =
            |copy: &CopyView| Some((identify(self.records, copy.data)?, copy.inbox, copy.place));
        let before =
            std::mem::replace(&mut picture.copies, copies.iter().filter_map(named).collect());
        let (after, bit) = (&picture.copies, 1 << host);
        for &(record, ..) in &before {
            let write = self.writes.entry(record).or_default();
            (write.held, write.queued) = (write.held & !bit, write.queued & !bit);
            self.touched.push(record);
        }
        for &(record, inbox, place) in after {
            let write = self.writes.entry(record).or_default();
            write.inbox = Some(inbox);
            (write.held, write.ever_held) = (write.held | bit, write.ever_held | bit);
            if let Place::Inbox | Place::Grant = place {
                write.late |= write.saved && !write.read && !write.ever_queued;
                write.ever_queued = true;
                write.queued |= if place == Place::Inbox { bit } else { 0 };
                self.touched.push(record);
            }
        }
    }
}

fn is_heartbeat(frame: &Frame) -> bool {
    matches!(frame.kind(), "ping" | "pong")
}

fn living(env: &Env) -> Hosts {
    (0..env.hosts.len()).filter(|&host| env.is_alive(host)).map(|host| 1 << host).sum()
}

fn shows_loss(result: &Result<Reply, CallError>) -> bool {
    match result {
        Ok(Reply::Status(status)) => Status { set_aside: 0, ..*status }.shows_loss(),
        Ok(_) => false,
        Err(error) => matches!(
            error,
            CallError::Lost | CallError::Unknown | CallError::WriterLost | CallError::CutOff
        ),
    }
}

fn shows_set_aside(result: &Result<Reply, CallError>) -> bool {
    match result {
        Ok(Reply::Status(status)) => status.set_aside > 0,
        Ok(Reply::Ready(ready)) => ready.iter().any(|&(_, interest)| interest == Interest::Loss),
        _ => matches!(
            result,
            Ok(Reply::SetAside { .. }) | Err(CallError::Skipped | CallError::Forfeited)
        ),
    }
}
