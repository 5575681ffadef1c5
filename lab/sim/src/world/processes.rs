//! The truth about every process: where it runs, what it holds and what it waits for.
//!
//! It is kept from the cores' effects alone, and refuses any effect that would run a process twice,
//! lose it without a crash, or leave its saved state behind what it has been told.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftline_core::{
    Call, CallError, CallId, Descriptor, Direction, Endpoint, InboxId, MoveId, MoveOutcome, Opened,
    ProcessId, Reply, Request,
};

use super::env::HostId;
use crate::failure::{Checked, ensure};

#[derive(Default)]
pub(crate) struct Processes {
    pub all: BTreeMap<ProcessId, Process>,
    pub moves: BTreeMap<MoveId, Move>,
    /// Requests to move that have not ended, by tag.
    pub requests: BTreeMap<u64, MoveRequest>,
}

pub(crate) struct Process {
    /// Where it runs, or last ran.
    pub host: HostId,
    pub stage: Stage,
    pub descriptors: BTreeMap<Descriptor, Endpoint>,
    pub calls: BTreeMap<CallId, Call>,
    /// The stream of each write in progress, whose descriptor may since have been closed.
    pub writing: BTreeMap<CallId, InboxId>,
    /// The descriptors whose last read was a loan, and how many of its bytes may still be offered back.
    pub loans: BTreeMap<Descriptor, u32>,
    /// Sums up every call and completion so far. This is the state that moves.
    pub digest: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Running,
    /// Told to freeze. It may still make calls.
    Saving(MoveId),
    Saved(MoveId),
    Exited,
    Lost,
}

pub(crate) struct Move {
    pub process: ProcessId,
    pub source: HostId,
    pub target: HostId,
    pub state: Option<Bytes>,
    /// The source has destroyed its process.
    pub departed: bool,
    /// The target has a restored process that it has neither run nor discarded.
    pub image: bool,
    pub prepared: bool,
    /// The process was taken for lost with its source, while its state may have been on the way.
    pub is_mourned: bool,
    pub ran: bool,
    refused: bool,
}

pub(crate) struct MoveRequest {
    pub process: ProcessId,
    pub source: HostId,
    pub target: HostId,
    pub begun: Option<MoveId>,
}

impl Process {
    pub fn is_gone(&self) -> bool {
        matches!(self.stage, Stage::Exited | Stage::Lost)
    }

    pub fn is_exiting(&self) -> bool {
        self.calls.values().any(|call| call.request == Request::Exit)
    }

    /// Its descriptors, less those that it is just now giving away.
    pub fn usable(&self) -> impl Iterator<Item = (Descriptor, Endpoint)> {
        let all = self.descriptors.iter().map(|(&descriptor, &endpoint)| (descriptor, endpoint));
        all.filter(|(descriptor, _)| {
            let gives = |call: &Call| matches!(&call.request, Request::Spawn { give } if give.contains(descriptor));
            !self.calls.values().any(gives)
        })
    }

    /// How many reads or accepts are in progress on the descriptor.
    pub fn takers(&self, descriptor: Descriptor) -> usize {
        let takes = |call: &&Call| match call.request {
            Request::Read { from, .. }
            | Request::Borrow { from, .. }
            | Request::GiveBack { to: from, .. }
            | Request::Accept(from) => from == descriptor,
            _ => false,
        };
        self.calls.values().filter(takes).count()
    }

    /// Whether a write to the descriptor is in progress.
    pub fn is_writing(&self, descriptor: Descriptor) -> bool {
        self.calls
            .values()
            .any(|call| matches!(call.request, Request::Write { to, .. } if to == descriptor))
    }

    pub fn state(&self, padding: usize) -> Bytes {
        self.digest.to_le_bytes().into_iter().cycle().take(8 + padding).collect()
    }

    pub fn call(&mut self, call: &Call) {
        self.note(call.id.0);
        self.calls.insert(call.id, call.clone());
        if let Request::Close(of) | Request::Shutdown(of, Direction::Read) = call.request {
            self.loans.remove(&of);
        }
        match call.request {
            Request::Write { to, .. } => {
                if let Some(&Endpoint::Stream { writes: Some(inbox), .. }) =
                    self.descriptors.get(&to)
                {
                    self.writing.insert(call.id, inbox);
                }
            }
            Request::Close(descriptor) => _ = self.descriptors.remove(&descriptor),
            Request::Shutdown(descriptor, direction) => {
                if let Some(Endpoint::Stream { reads, writes }) =
                    self.descriptors.get_mut(&descriptor)
                {
                    *if direction == Direction::Read { reads } else { writes } = None;
                }
            }
            _ => {}
        }
    }

    fn follow_loan(&mut self, request: &Request, result: &Result<Reply, CallError>) {
        let (Request::Read { from, .. }
        | Request::Borrow { from, .. }
        | Request::GiveBack { to: from, .. }) = *request
        else {
            return;
        };
        let is_open =
            matches!(self.descriptors.get(&from), Some(Endpoint::Stream { reads: Some(_), .. }));
        match (request, result) {
            (Request::Borrow { .. }, Ok(Reply::Data { chunks, .. })) if is_open => {
                self.loans.insert(from, chunks.iter().map(|chunk| chunk.len() as u32).sum());
            }
            (Request::GiveBack { .. }, Err(_)) => {
                _ = self.loans.entry(from).and_modify(|it| *it = 0)
            }
            _ => _ = self.loans.remove(&from),
        }
    }

    fn note(&mut self, word: u64) {
        self.digest = (self.digest.rotate_left(5) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    fn open(&mut self, opened: &Opened) -> Checked {
        let fresh = self.descriptors.insert(opened.descriptor, opened.endpoint).is_none();
        ensure!(fresh, "descriptors", "{:?} was given out twice", opened.descriptor);
        Ok(())
    }
}

impl Processes {
    pub fn start(&mut self, id: ProcessId, host: HostId, endpoints: Vec<Endpoint>) {
        let descriptors = (0..).map(Descriptor).zip(endpoints).collect();
        let digest = id.0.birth.0 << 32 | id.0.serial;
        let process = Process {
            host,
            stage: Stage::Running,
            descriptors,
            calls: BTreeMap::new(),
            writing: BTreeMap::new(),
            loans: BTreeMap::new(),
            digest,
        };
        self.all.insert(id, process);
    }

    /// Returns the call that this completes.
    pub fn complete(
        &mut self,
        host: HostId,
        id: ProcessId,
        call: CallId,
        result: &Result<Reply, CallError>,
    ) -> Checked<Call> {
        let process = self.get(id)?;
        let (stage, here) = (process.stage, process.host == host);
        ensure!(
            here && stage == Stage::Running,
            "one owner",
            "{id} got a completion while {stage:?}"
        );
        let made = process.calls.remove(&call);
        ensure!(let Some(made) = made, "once", "{call:?} of {id} completed, but is not in progress");
        process.note(!call.0);
        process.writing.remove(&call);
        process.follow_loan(&made.request, result);
        match (&made.request, result) {
            (Request::Exit, _) => {
                ensure!(
                    process.calls.is_empty(),
                    "once",
                    "{id} exited with {:?} unanswered",
                    process.calls
                );
                process.stage = Stage::Exited;
            }
            (Request::Spawn { give }, Ok(Reply::Spawned(child))) => {
                let given =
                    give.iter().filter_map(|given| process.descriptors.remove(given)).collect();
                self.start(*child, host, given);
            }
            (_, Ok(Reply::Opened(opened))) => process.open(opened)?,
            (_, Ok(Reply::Pair(first, second))) => process.open(first).and(process.open(second))?,
            (_, Ok(Reply::Data { passed, .. })) => {
                passed.iter().try_for_each(|new| process.open(new))?
            }
            _ => {}
        }
        Ok(made)
    }

    pub fn begin(&mut self, id: MoveId, process: ProcessId, source: HostId, target: HostId) {
        let asked = |request: &&mut MoveRequest| {
            (request.process, request.source, request.target, request.begun)
                == (process, source, target, None)
        };
        if let Some(request) = self.requests.values_mut().find(asked) {
            request.begun = Some(id);
        }
        let (departed, image, prepared, ran, refused) = Default::default();
        let begun = Move {
            process,
            source,
            target,
            state: None,
            departed,
            image,
            prepared,
            ran,
            refused,
            is_mourned: false,
        };
        self.moves.insert(id, begun);
    }

    pub fn freeze(&mut self, host: HostId, id: MoveId) -> Checked {
        let (_, process) = self.of_move(id)?;
        let stage = std::mem::replace(&mut process.stage, Stage::Saving(id));
        ensure!(
            process.host == host && stage == Stage::Running,
            "one owner",
            "{id} froze a process {stage:?}"
        );
        Ok(())
    }

    pub fn thaw(&mut self, host: HostId, id: MoveId) -> Checked {
        let (attempt, process) = self.of_move(id)?;
        let stage = std::mem::replace(&mut process.stage, Stage::Running);
        let frozen = stage == Stage::Saving(id) || stage == Stage::Saved(id);
        let kept = attempt.source == host && !attempt.departed && !attempt.ran;
        ensure!(
            frozen && kept,
            "one owner",
            "{id} thawed a process that had left, or was {stage:?}"
        );
        Ok(())
    }

    pub fn restore(&mut self, host: HostId, id: MoveId, state: &Bytes) -> Checked {
        let (attempt, process) = self.of_move(id)?;
        let intact = attempt.state.as_ref() == Some(state) && attempt.target == host;
        ensure!(
            intact && !attempt.ran,
            "whole or nothing",
            "{id} restored the wrong state, or twice"
        );
        attempt.image = true;
        if std::mem::take(&mut attempt.is_mourned) {
            process.stage = Stage::Saved(id);
        }
        Ok(())
    }

    pub fn run(&mut self, host: HostId, id: MoveId) -> Checked {
        let (attempt, process) = self.of_move(id)?;
        let stage = std::mem::replace(&mut process.stage, Stage::Running);
        ensure!(stage == Stage::Saved(id), "one owner", "{id} ran a process that is {stage:?}");
        ensure!(!attempt.refused, "whole or nothing", "{id} ran after it was refused");
        let current =
            attempt.state.as_ref().is_some_and(|state| *state == process.state(state.len() - 8));
        let restored = attempt.image && attempt.target == host;
        ensure!(
            restored && current,
            "whole or nothing",
            "{id} ran without the process's latest state"
        );
        (attempt.ran, attempt.image, process.host) = (true, false, host);
        Ok(())
    }

    pub fn end_request(
        &mut self,
        host: HostId,
        tag: u64,
        outcome: &MoveOutcome,
    ) -> Checked<MoveRequest> {
        let request = self.requests.remove(&tag).filter(|request| request.source == host);
        ensure!(let Some(request) = request, "once", "the request to move tagged {tag} ended twice");
        let attempt = request.begun.and_then(|id| self.moves.get_mut(&id));
        let (ran, departed) = attempt.as_ref().map_or((false, false), |it| (it.ran, it.departed));
        let truthful = match outcome {
            MoveOutcome::Completed => ran && departed,
            MoveOutcome::Unconfirmed => departed,
            MoveOutcome::Refused(_) => !ran && !departed,
        };
        ensure!(
            truthful,
            "whole or nothing",
            "a move ended {outcome:?}: ran {ran}, departed {departed}"
        );
        if let Some(attempt) = attempt {
            attempt.refused = matches!(outcome, MoveOutcome::Refused(_));
        }
        Ok(request)
    }

    /// Whether some living host still has the process, running or ready to.
    pub fn survives(&self, process: &Process, alive: impl Fn(HostId) -> bool) -> bool {
        let Stage::Saved(id) = process.stage else { return alive(process.host) };
        let attempt = &self.moves[&id];
        alive(attempt.source) && !attempt.departed || alive(attempt.target) && attempt.image
    }

    pub fn get(&mut self, id: ProcessId) -> Checked<&mut Process> {
        ensure!(let Some(process) = self.all.get_mut(&id), "one owner", "there never was a process {id}");
        Ok(process)
    }

    pub fn of_move(&mut self, id: MoveId) -> Checked<(&mut Move, &mut Process)> {
        ensure!(let Some(attempt) = self.moves.get_mut(&id), "one owner", "the move {id} never began");
        let process = self.all.get_mut(&attempt.process).expect("processes are never forgotten");
        Ok((attempt, process))
    }
}
