//! Writes that wait for a strained node to have time for them.
//!
//! A write costs other nodes more than its own. If every write that programs make were sent at once,
//! the queue would form on the links, and each step of a move or a handshake would wait behind all of
//! it. So it forms here, and the links stay short. Each `Class` has a queue of its own.
//!
//! Only a process's latest input is ever deferred. Whatever it does next takes the write along, so
//! the core still sees each process's inputs in order.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::call::{Call, Request};
use crate::driver::Input;
use crate::id::ProcessId;

/// A busy node serves these two by turns. A door has thousands of connections, and in one queue each
/// step of any other program would wait for all of them.
#[derive(Clone, Copy)]
pub enum Class {
    Program,
    Connection,
}

/// How many writes of each class are to be let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    None,
    /// On a turn that leaves no link waiting.
    Few,
    /// Each time that all links have been served, while they are behind.
    Share,
    /// The node is not strained, and defers no more.
    All,
}

const FEW: usize = 4;
/// Every writer on another node has a turn in each round of the links. With a fixed number for a round, one
/// here would wait for more rounds the more there are. So each round takes a part of them, and no fewer than so many.
const SHARES: usize = 4;
const SHARE_MIN: usize = 32;

pub struct Deferred<T> {
    /// By `Class`, how many more may go ahead before the next `allow`. A node whose links are idle would
    /// otherwise take a second turn for each write, and wait for a core again.
    room: [usize; 2],
    writes: FxHashMap<ProcessId, Call>,
    /// It may name processes whose writes have been taken along since.
    order: [VecDeque<(ProcessId, T)>; 2],
}

impl<T> Default for Deferred<T> {
    fn default() -> Self {
        Self { room: [usize::MAX; 2], writes: FxHashMap::default(), order: Default::default() }
    }
}

impl<T: Copy> Deferred<T> {
    pub fn is_empty(&self) -> bool {
        self.order.iter().all(VecDeque::is_empty)
    }

    /// By `Class`.
    pub fn waiting_since(&self) -> [Option<T>; 2] {
        self.order.each_ref().map(|order| order.front().map(|&(_, since)| since))
    }

    /// Appends the call to `inputs`, unless it is a write that is to wait.
    pub fn push(
        &mut self,
        now: impl FnOnce() -> T,
        process: ProcessId,
        class: Class,
        call: Call,
        inputs: &mut VecDeque<Input>,
    ) {
        let follows = self.release(process, inputs);
        // A timeout runs only from when the core has the call.
        let may_wait = matches!(call.request, Request::Write { .. }) && call.timeout.is_none();
        if may_wait && !follows {
            let Some(room) = self.room[class as usize].checked_sub(1) else {
                self.writes.insert(process, call);
                return self.order[class as usize].push_back((process, now()));
            };
            self.room[class as usize] = room;
        }
        inputs.push_back(Input::Call { process, call });
    }

    /// Call it before queueing any other input about the process. Says whether it had a write here.
    pub fn release(&mut self, process: ProcessId, inputs: &mut VecDeque<Input>) -> bool {
        if self.writes.is_empty() {
            return false;
        }
        let Some(call) = self.writes.remove(&process) else { return false };
        inputs.push_back(Input::Call { process, call });
        true
    }

    /// Releases the oldest of each class.
    pub fn allow(&mut self, release: Release, inputs: &mut VecDeque<Input>) {
        for class in 0..self.order.len() {
            let mut count = match release {
                Release::None => 0,
                Release::Few => FEW,
                Release::Share => SHARE_MIN.max(self.order[class].len() / SHARES),
                Release::All => usize::MAX,
            };
            while count > 0
                && let Some((process, _)) = self.order[class].pop_front()
            {
                count -= usize::from(self.release(process, inputs));
            }
            self.room[class] = count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::{CallId, Descriptor};
    use crate::id::{Id, NodeId};

    fn write() -> Request {
        let (data, pass) = Default::default();
        Request::Write { to: Descriptor(0), data, pass, chained: false }
    }

    /// The calls that go ahead if each class may release a few, by their places in `calls`.
    fn released(calls: impl IntoIterator<Item = (u64, Class, Request)>) -> Vec<u64> {
        let (mut deferred, mut inputs) = (Deferred::default(), VecDeque::new());
        deferred.allow(Release::None, &mut inputs);
        for (number, (serial, class, request)) in (0..).zip(calls) {
            let call = Call { id: CallId(number), request, timeout: None };
            deferred.push(
                || (),
                ProcessId(Id { birth: NodeId(1), serial }),
                class,
                call,
                &mut inputs,
            );
        }
        deferred.allow(Release::Few, &mut inputs);
        let number =
            |input| if let Input::Call { call, .. } = input { call.id.0 } else { panic!() };
        inputs.into_iter().map(number).collect()
    }

    #[test]
    fn a_write_waits_its_turn_but_never_behind_its_own_process() {
        let calls = [(1, write()), (2, write()), (3, write()), (2, Request::Exit), (4, write())];
        let calls = calls.into_iter().chain([(5, write()), (6, write())]);
        let calls = calls.map(|(serial, request)| (serial, Class::Program, request));
        assert_eq!(released(calls), [1, 3, 0, 2, 4, 5]);
    }

    #[test]
    fn a_program_does_not_wait_behind_a_doors_connections() {
        let crowd = (0..1_000).map(|serial| (serial, Class::Connection, write()));
        assert_eq!(released(crowd.chain([(1_000, Class::Program, write())])), [1_000, 0, 1, 2, 3]);
    }

    #[test]
    fn a_write_waits_for_no_more_rounds_among_many_writers_than_among_few() {
        let (mut deferred, mut inputs) = (Deferred::default(), VecDeque::new());
        deferred.allow(Release::None, &mut inputs);
        let (mut writers, mut released) = (0..2_000, 0);
        for _ in 0..SHARES {
            for serial in writers.clone() {
                let call = Call { id: CallId(serial), request: write(), timeout: None };
                let process = ProcessId(Id { birth: NodeId(1), serial });
                deferred.push(|| (), process, Class::Program, call, &mut inputs);
            }
            deferred.allow(Release::Share, &mut inputs);
            let count = inputs.drain(..).count() as u64;
            (writers, released) = (writers.end..writers.end + count, released + count);
        }
        assert_eq!(released, 2_000);
    }

    #[test]
    fn the_few_that_a_turn_allows_wait_for_no_other_turn() {
        let (mut deferred, mut inputs) = (Deferred::default(), VecDeque::new());
        deferred.allow(Release::Few, &mut inputs);
        for serial in 0..=FEW as u64 {
            let call = Call { id: CallId(serial), request: write(), timeout: None };
            let process = ProcessId(Id { birth: NodeId(1), serial });
            deferred.push(|| (), process, Class::Program, call, &mut inputs);
        }
        assert_eq!((inputs.len(), deferred.is_empty()), (FEW, false));
    }
}
