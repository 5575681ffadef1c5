//! Scripted runs, on the same world and under the same checks as the random ones.
//!
//! A method that gives a result lets the world run until there is one. Those named `start_` do not.
//! Anything that breaks a rule, or never comes, panics. Set `DRIFTLINE_TRACE=1` to see what happened.
//!
//! ```
//! use driftline_sim::{Fault, Scenario, frames};
//!
//! // Saved bytes outlive their writer, even in the middle of their reader's move.
//! let mut s = Scenario::new(3);
//! let (writer, reader) = s.pipe(0, 1);
//! s.write(writer, 24).unwrap();
//! s.start_move(reader.process, 2);
//! s.stop_before(frames("commit"));
//! s.strike(Fault::Crash(0));
//! s.release_all();
//! assert_eq!(s.drain(reader), "24 bytes, WriterLost, end");
//! s.finish();
//! ```

use std::ops::Deref;

use driftline_core::{
    Account, CallError, CallId, Descriptor, Duty, Framing, Mark, MoveOutcome, MoveStep, ProcessId,
    Quota, Reply, Request,
};

use crate::failure::Checked;
use crate::finale;
use crate::time::{Micros, SECOND};
use crate::world::{Fault, FaultId, Frames, Machine, Notice, Setup, Trace, Treatment, World};

/// How long a script waits for anything.
const PATIENCE: Micros = 30 * SECOND;

/// Reads like its `World`.
pub struct Scenario {
    world: World,
    /// Everything that has happened, in order.
    pub log: Vec<Notice>,
}

/// A descriptor, and the process that has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    pub process: ProcessId,
    pub descriptor: Descriptor,
}

/// All frames of a kind, as `Frame::kind` names it.
pub fn frames(kind: &'static str) -> Frames {
    Frames { kind, from: None, to: None }
}

impl Deref for Scenario {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

/// Setting up.
impl Scenario {
    pub fn set_overlaps(&mut self, overlaps: &'static [driftline_core::Overlap]) {
        self.world.set_overlaps(overlaps);
    }

    pub fn new(machines: usize) -> Self {
        Self::with(Setup::plain(machines))
    }

    pub fn with(setup: Setup) -> Self {
        let wanted = std::env::var_os("DRIFTLINE_TRACE").is_some();
        let trace = if wanted { Trace::to(|line| println!("{line}")) } else { Trace::default() };
        Self { world: World::new(setup, trace), log: Vec::new() }
    }

    pub fn spawn(&mut self, on: Machine) -> ProcessId {
        self.world.start_process(on)
    }

    pub fn spawn_of(&mut self, account: Account, on: Machine) -> ProcessId {
        self.world.start_process_of(account, on)
    }

    pub fn set_quota(&mut self, on: Machine, quota: Quota) {
        self.world.set_quota(on, quota);
    }

    /// Returns the writing end and the reading end, each in a process of its own.
    #[track_caller]
    pub fn pipe(&mut self, writer_on: Machine, reader_on: Machine) -> (End, End) {
        let (reader, writer) = self.pair(Request::Pipe, reader_on, writer_on);
        (writer, reader)
    }

    #[track_caller]
    pub fn socket_pair(
        &mut self,
        framing: Framing,
        first_on: Machine,
        second_on: Machine,
    ) -> (End, End) {
        self.pair(Request::SocketPair(framing), first_on, second_on)
    }

    /// A new process makes a call that opens something, such as `Listen` or `OpenFifo`.
    #[track_caller]
    pub fn open(&mut self, on: Machine, request: Request) -> End {
        let process = self.spawn(on);
        let call = self.start(process, request);
        self.opened(process, call)
    }

    /// A new process inherits a duplicate.
    #[track_caller]
    pub fn share(&mut self, end: End, on: Machine) -> End {
        let call = self.start(end.process, Request::Duplicate(end.descriptor));
        let duplicate = self.opened(end.process, call);
        self.hand_over(duplicate, on)
    }

    #[track_caller]
    fn pair(&mut self, request: Request, first_on: Machine, second_on: Machine) -> (End, End) {
        let process = self.spawn(first_on);
        let reply = self.call(process, request);
        let Ok(Reply::Pair(first, second)) = reply else { panic!("no pair: {reply:?}") };
        let second = self.hand_over(End { process, descriptor: second.descriptor }, second_on);
        (End { process, descriptor: first.descriptor }, second)
    }

    /// A new process inherits the descriptor itself.
    #[track_caller]
    pub fn hand_over(&mut self, end: End, on: Machine) -> End {
        let reply = self.call(end.process, Request::Spawn { give: vec![end.descriptor] });
        let Ok(Reply::Spawned(process)) = reply else { panic!("no child: {reply:?}") };
        if self.machine_of(process) != on {
            assert_eq!(self.move_to(process, on), MoveOutcome::Completed);
        }
        End { process, descriptor: Descriptor(0) }
    }
}

/// Calls and moves.
impl Scenario {
    /// Makes a call, as soon as the process can act.
    #[track_caller]
    pub fn start(&mut self, process: ProcessId, request: Request) -> CallId {
        self.start_timed(process, request, None)
    }

    #[track_caller]
    pub fn start_timed(
        &mut self,
        process: ProcessId,
        request: Request,
        timeout: Option<Micros>,
    ) -> CallId {
        self.until("the process can act", |s| s.can_act(process));
        self.act(|world| world.call(process, request, timeout))
    }

    /// Bytes for a write that the script puts together itself.
    pub fn payload(&mut self, len: usize) -> bytes::Bytes {
        self.world.payload(len)
    }

    /// `len` is at least 8, and a multiple of 8 if the stream has several readers.
    #[track_caller]
    pub fn start_write(&mut self, end: End, len: usize) -> CallId {
        self.start_pass(end, len, vec![])
    }

    #[track_caller]
    pub fn start_pass(&mut self, end: End, len: usize, pass: Vec<Descriptor>) -> CallId {
        let (data, chained) =
            (self.world.payload(len), self.process(end.process).is_writing(end.descriptor));
        self.start(end.process, Request::Write { to: end.descriptor, data, pass, chained })
    }

    #[track_caller]
    pub fn start_read(&mut self, end: End, max: u32) -> CallId {
        self.start(end.process, Request::Read { from: end.descriptor, max })
    }

    #[track_caller]
    pub fn cancel(&mut self, process: ProcessId, call: CallId) {
        self.act(|world| world.cancel(process, call));
    }

    /// See `Node::record_untaken`. It is told to the node of `process`.
    pub fn record_untaken(
        &mut self,
        process: ProcessId,
        account: Account,
        before: u64,
        after: u64,
    ) {
        self.world.record_untaken(process, account, before, after);
    }

    /// The process's next calls are this thread's.
    pub fn switch_to_thread(&mut self, process: ProcessId, thread: u32) {
        self.act(|world| world.note_thread(process, thread));
    }

    pub fn announce_close(&mut self, end: End) {
        self.act(|world| world.note_closing(end.process, end.descriptor));
    }

    /// The call's result, if it has one yet.
    pub fn poll(&self, id: CallId) -> Option<&Result<Reply, CallError>> {
        self.log.iter().rev().find_map(|notice| match notice {
            Notice::Completed { call, result, .. } if call.id == id => Some(result),
            _ => None,
        })
    }

    #[track_caller]
    pub fn result(&mut self, call: CallId) -> Result<Reply, CallError> {
        self.wait("the call completes", |s| s.poll(call).cloned())
    }

    /// What a call of this process opened.
    #[track_caller]
    pub fn opened(&mut self, process: ProcessId, call: CallId) -> End {
        let reply = self.result(call);
        let Ok(Reply::Opened(opened)) = reply else { panic!("nothing was opened: {reply:?}") };
        End { process, descriptor: opened.descriptor }
    }

    #[track_caller]
    pub fn call(&mut self, process: ProcessId, request: Request) -> Result<Reply, CallError> {
        let call = self.start(process, request);
        self.result(call)
    }

    #[track_caller]
    pub fn write(&mut self, end: End, len: usize) -> Result<(), CallError> {
        let call = self.start_write(end, len);
        self.result(call).map(drop)
    }

    /// How many bytes came: none at the end of the stream. The history's checker verifies them.
    #[track_caller]
    pub fn read(&mut self, end: End, max: u32) -> Result<usize, CallError> {
        let call = self.start_read(end, max);
        self.result(call).map(|reply| match reply {
            Reply::Data { chunks, .. } => chunks.iter().map(|chunk| chunk.len()).sum(),
            _ => 0,
        })
    }

    #[track_caller]
    pub fn close(&mut self, end: End) -> Result<(), CallError> {
        self.call(end.process, Request::Close(end.descriptor)).map(drop)
    }

    /// Reads until nothing more can come, and tells of it: "24 bytes, WriterLost, end", or "0 bytes, Lost".
    #[track_caller]
    pub fn drain(&mut self, end: End) -> String {
        let (mut bytes, mut ending) = (0, String::new());
        loop {
            match self.read(end, 1 << 20) {
                Ok(0) => return format!("{bytes} bytes, {ending}end"),
                Ok(len) => bytes += len,
                Err(CallError::WriterLost) => ending += "WriterLost, ",
                Err(CallError::Skipped) => ending += "Skipped, ",
                Err(CallError::Forfeited) => ending += "Forfeited, ",
                Err(error) => return format!("{bytes} bytes, {ending}{error:?}"),
            }
        }
    }

    /// Returns the move's tag.
    #[track_caller]
    pub fn start_move(&mut self, process: ProcessId, to: Machine) -> u64 {
        self.act(|world| world.ask_move(process, to))
    }

    #[track_caller]
    pub fn outcome(&mut self, of: u64) -> MoveOutcome {
        self.wait("the move ends", |s| {
            s.log.iter().rev().find_map(|notice| match notice {
                Notice::MoveEnded { tag, outcome, .. } if *tag == of => Some(outcome.clone()),
                _ => None,
            })
        })
    }

    #[track_caller]
    pub fn move_to(&mut self, process: ProcessId, to: Machine) -> MoveOutcome {
        let tag = self.start_move(process, to);
        self.outcome(tag)
    }
}

/// Maintenance.
impl Scenario {
    #[track_caller]
    pub fn set_duty(&mut self, machine: Machine, duty: Duty) {
        self.act(|world| world.set_duty(machine, duty));
    }

    /// Does as an operator who declares every node dead that has died.
    #[track_caller]
    pub fn declare_the_dead(&mut self) {
        self.act(World::declare_the_dead);
    }

    /// Moves processes away as the daemon would, until the machines are drained or `span` is over.
    #[track_caller]
    pub fn drains_within(&mut self, span: Micros, machines: &[Machine]) -> bool {
        let limit = self.now() + span;
        let is_drained = |s: &Self| machines.iter().all(|&it| s.node(it).duty() == Duty::Drained);
        machines.iter().for_each(|&machine| self.set_duty(machine, Duty::Draining));
        while !is_drained(self) && self.now() < limit {
            machines.iter().for_each(|&machine| self.act(|world| world.evacuate(machine)));
            let round = self.now() + SECOND / 10;
            while !is_drained(self) && self.step(round) {}
        }
        is_drained(self)
    }
}

/// Faults, and the passing of time.
impl Scenario {
    #[track_caller]
    pub fn strike(&mut self, fault: Fault) -> FaultId {
        self.act(|world| world.strike(fault))
    }

    pub fn heal(&mut self, fault: FaultId) {
        self.world.heal(fault);
    }

    /// From now on these frames do not arrive, and nor does what is behind them on their link.
    pub fn hold(&mut self, frames: Frames) {
        self.world.filter(frames, Treatment::Hold);
    }

    /// Tells the machine's mesh that its links have overrun a queue.
    pub fn report_overrun(&mut self, machine: Machine) {
        self.world.report_overrun(machine);
    }

    /// From now on these frames vanish, though their link stays open.
    pub fn lose(&mut self, frames: Frames) {
        self.world.filter(frames, Treatment::Drop);
    }

    /// Ends the holding or losing of exactly these frames.
    pub fn release(&mut self, frames: Frames) {
        self.world.unfilter(|filtered| *filtered == frames);
    }

    pub fn release_all(&mut self) {
        self.world.unfilter(|_| true);
    }

    /// As `release_all`, and resets the links that have lost frames. Only that has them sent again.
    pub fn release_and_reset(&mut self) {
        self.world.end_tampering();
    }

    /// Breaks the link, and the first machine notices. After `Fault::BreakLink` alone, it is chance whether either does.
    pub fn break_link(&mut self, a: Machine, b: Machine) {
        self.strike(Fault::BreakLink(a, b));
        self.world.notice_broken_link(a, b);
    }

    /// Keeps every frame from now on, for `replay`.
    pub fn start_taping(&mut self) {
        self.world.start_taping();
    }

    /// Delivers the first of these frames once more.
    #[track_caller]
    pub fn replay(&mut self, frames: Frames) {
        self.act(|world| world.replay(frames));
    }

    /// Holds these frames, and runs until one of them would have arrived.
    #[track_caller]
    pub fn stop_before(&mut self, frames: Frames) {
        self.hold(frames);
        self.until(frames.kind, |s| s.holds(frames));
    }

    /// Runs until a node has handled one of these frames.
    #[track_caller]
    pub fn stop_after(&mut self, frames: Frames) {
        self.next(frames.kind, |notice| {
            matches!(*notice, Notice::Delivered { kind, from, to } if frames.matches(kind, from, to))
        });
    }

    /// How many of these frames have been handled so far.
    pub fn delivered(&self, frames: Frames) -> usize {
        let counts = |notice: &&Notice| matches!(**notice, Notice::Delivered { kind, from, to } if frames.matches(kind, from, to));
        self.log.iter().filter(counts).count()
    }

    /// Runs until a move takes a step of this kind, whatever its details.
    #[track_caller]
    pub fn stop_at(&mut self, wanted: MoveStep) {
        let kind = std::mem::discriminant;
        self.next(
            "the step",
            |notice| matches!(notice, Notice::MoveStep { step, .. } if kind(step) == kind(&wanted)),
        );
    }

    /// Runs until some node takes this path once more.
    #[track_caller]
    pub fn stop_on(&mut self, mark: Mark) {
        let before = self.marks().count(mark);
        self.until(mark.name(), |s| s.marks().count(mark) > before);
    }

    /// Runs until something new that is `wanted` happens.
    #[track_caller]
    pub fn next(&mut self, what: &str, wanted: impl Fn(&Notice) -> bool) -> Notice {
        let seen = self.log.len();
        self.wait(what, |s| s.log[seen..].iter().find(|notice| wanted(notice)).cloned())
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        self.wait(what, |s| holds(s).then_some(()));
    }

    /// Lets one thing happen, unless nothing does until `limit`. For trying a fault at every step.
    #[track_caller]
    pub fn step(&mut self, limit: Micros) -> bool {
        self.act(|world| world.step(limit))
    }

    #[track_caller]
    pub fn run(&mut self, span: Micros) {
        let until = self.now() + span;
        while self.step(until) {}
    }

    /// Heals everything, requires progress, checks the history, and requires that all is freed.
    #[track_caller]
    pub fn finish(mut self) {
        self.wind_down();
        assert!(self.tally().known.is_empty(), "a known failure showed: {:?}", self.tally().known);
    }

    /// As `finish`, for a run that must show this known failure.
    #[track_caller]
    pub fn finish_with_known_failure(mut self, name: &str) {
        self.wind_down();
        let shown = self.tally().known.contains_key(name);
        assert!(shown, "`{name}` did not show; if it is cured, take it off the list");
    }

    #[track_caller]
    fn wind_down(&mut self) {
        self.act(finale::settle);
        self.act(finale::wind_down);
    }

    #[track_caller]
    fn wait<T>(&mut self, what: &str, found: impl Fn(&Self) -> Option<T>) -> T {
        let limit = self.now() + PATIENCE;
        loop {
            if let Some(found) = found(self) {
                return found;
            }
            assert!(self.step(limit), "waited in vain: {what}");
        }
    }

    #[track_caller]
    fn act<T>(&mut self, action: impl FnOnce(&mut World) -> Checked<T>) -> T {
        let result = action(&mut self.world);
        self.log.extend(std::iter::from_fn(|| self.world.next_notice()));
        match result {
            Ok(value) => value,
            Err(failure) => panic!("at {} us: {failure}", self.now()),
        }
    }
}
