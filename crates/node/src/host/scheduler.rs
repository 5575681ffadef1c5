//! The one queue in which programs' new work waits: sockets that are ready, and writes.
//!
//! A write costs other nodes more than its own. If every write that programs make were sent at once,
//! the queue would form on the links, and each step of a move or a handshake would wait behind all of
//! it. So on a strained node it forms here. Frozen processes go first. Then each `Party` has a turn, and
//! within it each process, since one has at most a socket and a write here.
//!
//! Only a process's latest input is ever deferred. Whatever it does next takes the write along, so
//! the core still sees each process's inputs in order.

use std::collections::VecDeque;
use std::time::Instant;

use driftline_core::{Call, Input, ProcessId, Request};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Class;

/// One user's programs, or the connections of that user's doors.
pub(super) type Party = (u32, Class);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    Socket(usize),
    /// The write may have been taken along since.
    Write(ProcessId),
}

type Line = VecDeque<(Work, Instant)>;

#[derive(Default)]
pub(crate) struct Scheduler {
    pub defers_writes: bool,
    writes: FxHashMap<ProcessId, Call>,
    sockets: FxHashSet<usize>,
    /// The sockets of processes that are frozen for a move.
    urgent: Vec<usize>,
    /// In the order of their turns. None is empty.
    lines: VecDeque<(Party, Line)>,
    /// The last line to empty, so that a node with one party allocates nothing.
    spare: Line,
}

impl Scheduler {
    pub fn len(&self) -> usize {
        self.lines.iter().map(|(_, line)| line.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.urgent.is_empty()
    }

    pub fn waiting_since(&self, class: Class) -> Option<Instant> {
        let lines = self.lines.iter().filter(|((_, it), _)| *it == class);
        lines.map(|(_, line)| line[0].1).min()
    }

    pub(super) fn push_socket(&mut self, watch: usize, party: Party) {
        if self.sockets.insert(watch) {
            self.enqueue(party, Work::Socket(watch));
        }
    }

    pub(super) fn push_urgent(&mut self, watch: usize) {
        self.urgent.push(watch);
    }

    /// Appends the call to `inputs`, unless it is a write that is to wait.
    pub(super) fn push_call(
        &mut self,
        process: ProcessId,
        party: Party,
        call: Call,
        inputs: &mut VecDeque<Input>,
    ) {
        let follows = self.release(process, inputs);
        // A timeout runs only from when the core has the call.
        let may_wait = matches!(call.request, Request::Write { .. }) && call.timeout.is_none();
        if self.defers_writes && may_wait && !follows {
            self.writes.insert(process, call);
            self.enqueue(party, Work::Write(process));
        } else {
            inputs.push_back(Input::Call { process, call });
        }
    }

    /// Call it before queueing any other input about the process. Says whether it had a write here.
    pub(super) fn release(&mut self, process: ProcessId, inputs: &mut VecDeque<Input>) -> bool {
        let Some(call) = self.writes.remove(&process) else { return false };
        inputs.push_back(Input::Call { process, call });
        true
    }

    pub(super) fn pop_urgent(&mut self) -> Option<usize> {
        self.urgent.pop()
    }

    pub(super) fn pop(&mut self) -> Option<Work> {
        let (party, mut line) = self.lines.pop_front()?;
        let (work, _) = line.pop_front()?;
        if line.is_empty() {
            self.spare = line;
        } else {
            self.lines.push_back((party, line));
        }
        if let Work::Socket(watch) = work {
            self.sockets.remove(&watch);
        }
        Some(work)
    }

    fn enqueue(&mut self, party: Party, work: Work) {
        let place = self.lines.iter().position(|(it, _)| *it == party).unwrap_or_else(|| {
            self.lines.push_back((party, std::mem::take(&mut self.spare)));
            self.lines.len() - 1
        });
        self.lines[place].1.push_back((work, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::{CallId, Descriptor, Id, NodeId};

    use super::*;

    const PROGRAMS: Party = (1, Class::Program);

    fn write() -> Request {
        let (data, pass) = Default::default();
        Request::Write { to: Descriptor(0), data, pass, chained: false }
    }

    /// The order in which a strained node lets the calls go ahead, by their places in `calls`.
    fn released(calls: impl IntoIterator<Item = (u64, Party, Request)>) -> Vec<u64> {
        let mut scheduler = Scheduler { defers_writes: true, ..Scheduler::default() };
        let mut inputs = VecDeque::new();
        for (number, (serial, party, request)) in (0..).zip(calls) {
            let call = Call { id: CallId(number), request, timeout: None };
            let process = ProcessId(Id { birth: NodeId(1), serial });
            scheduler.push_call(process, party, call, &mut inputs);
        }
        while let Some(Work::Write(process)) = scheduler.pop() {
            scheduler.release(process, &mut inputs);
        }
        let number =
            |input| if let Input::Call { call, .. } = input { call.id.0 } else { panic!() };
        inputs.into_iter().map(number).collect()
    }

    #[test]
    fn a_write_waits_its_turn_but_never_behind_its_own_process() {
        let calls = [(1, write()), (2, write()), (3, write()), (2, Request::Exit), (4, write())];
        let calls = calls.map(|(serial, request)| (serial, PROGRAMS, request));
        assert_eq!(released(calls), [1, 3, 0, 2, 4]);
    }

    #[test]
    fn a_program_waits_neither_behind_a_doors_connections_nor_behind_another_users_programs() {
        for crowd in [(1, Class::Connection), (2, Class::Program)] {
            let crowd = (0..1_000).map(|serial| (serial, crowd, write()));
            let order = released(crowd.chain([1_000, 1_001].map(|it| (it, PROGRAMS, write()))));
            assert_eq!((&order[..5], order.len()), (&[0, 1_000, 1, 1_001, 2][..], 1_002));
        }
    }

    #[test]
    fn a_socket_has_one_place_however_often_it_is_ready() {
        let mut scheduler = Scheduler::default();
        [7, 8, 7].into_iter().for_each(|watch| scheduler.push_socket(watch, PROGRAMS));
        assert_eq!(scheduler.pop(), Some(Work::Socket(7)));
        scheduler.push_socket(7, PROGRAMS);
        let rest = Vec::from_iter(std::iter::from_fn(|| scheduler.pop()));
        assert_eq!(rest, [8, 7].map(Work::Socket));
    }
}
