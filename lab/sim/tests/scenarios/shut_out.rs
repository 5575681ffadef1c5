//! A write that a bound on memory keeps out is refused if those who would free the bound wait for it, and only then.

use crate::quotas::{GREEDY, LARGE, SCALED, pipe_in, pipe_of};
use crate::support::*;

const OVER_QUOTA: CallError = CallError::QuotaDeadlock(SCALED.bytes);
const DUE: Micros = PROMISED + SECOND;

/// A pipe whose reading end stays in `reader`.
fn pipe_to(s: &mut Scenario, reader: ProcessId, from: Machine) -> (End, End) {
    let (writer, reader) = pipe_in(s, reader).unwrap();
    (s.hand_over(writer, from), reader)
}

/// Begins one large write after another, until one is kept out. Returns its writer, its waiting read, and the
/// earlier readers.
fn fill(s: &mut Scenario, pipes: &[(End, End)]) -> (End, CallId, Vec<End>) {
    for (at, &(writer, reader)) in pipes.iter().enumerate() {
        let read = s.start_read(reader, 8);
        let write = s.start_write(writer, LARGE);
        s.run(PROMPT);
        if s.poll(read).is_none() {
            s.cancel(writer.process, write);
            s.result(write).unwrap_err();
            return (writer, read, pipes[..at].iter().map(|it| it.1).collect());
        }
    }
    panic!("the bound has kept nothing out");
}

/// Repeats the write as the libraries do. Returns how it has ended, if it has.
fn insist(s: &mut Scenario, writer: End, span: Micros) -> Option<Result<(), CallError>> {
    let due = s.now() + span;
    let mut write = s.start_write(writer, LARGE);
    while s.now() < due {
        s.run(20 * MS);
        match s.poll(write).cloned() {
            Some(Err(CallError::Overloaded)) => write = s.start_write(writer, LARGE),
            Some(outcome) => return Some(outcome.map(drop)),
            None => {}
        }
    }
    None
}

/// The quota on `full` is the only small one.
fn merge(writers_on: Machine, full: Machine) -> (Scenario, (End, CallId, Vec<End>)) {
    let mut s = Scenario::new(3);
    s.set_quota(full, SCALED);
    let merger = s.spawn_of(GREEDY, 1);
    let pipes = Vec::from_iter((0..20).map(|_| pipe_to(&mut s, merger, writers_on)));
    let filled = fill(&mut s, &pipes);
    (s, filled)
}

#[test]
fn the_write_that_a_merge_waits_for_is_refused_at_either_quota_and_can_be_made_later() {
    for (writers_on, full) in [(0, 0), (0, 1), (1, 1)] {
        let (mut s, (writer, read, readers)) = merge(writers_on, full);
        assert_eq!(insist(&mut s, writer, DUE), Some(Err(OVER_QUOTA)));
        readers.into_iter().for_each(|it| assert_eq!(s.read(it, LARGE as u32), Ok(LARGE - 8)));
        assert_eq!(insist(&mut s, writer, PROMISED), Some(Ok(())));
        assert_eq!(bytes(s.result(read)), 8);
    }
}

/// The process with the unread bytes waits for a helper, which waits for the write.
#[test]
fn so_is_one_that_they_wait_for_through_another_process() {
    let mut s = Scenario::new(3);
    s.set_quota(0, SCALED);
    let holder = s.spawn_of(GREEDY, 0);
    let (answers, answered) = pipe_to(&mut s, holder, 0);
    let last = pipe_to(&mut s, answers.process, 0);
    let pipes = Vec::from_iter((0..20).map(|_| pipe_to(&mut s, holder, 0)));
    let (_, read, _) = fill(&mut s, &pipes);
    s.cancel(holder, read);
    s.start_read(last.1, 8);
    s.start_read(answered, 8);
    assert_eq!(insist(&mut s, last.0, DUE), Some(Err(OVER_QUOTA)));
}

#[test]
fn readers_that_only_pause_cause_no_error() {
    for (readers_on, full) in [(1, 0), (1, 1), (0, 0)] {
        let mut s = Scenario::new(3);
        s.set_quota(full, SCALED);
        let pipes = Vec::from_iter((0..20).map(|_| pipe_of(&mut s, GREEDY, 0, readers_on)));
        let (writer, ..) = fill(&mut s, &pipes);
        assert_eq!(insist(&mut s, writer, 4 * PROMISED), None);
    }
}

#[test]
fn nor_does_a_merge_that_has_another_call_or_reads_on_slowly() {
    let (mut s, (writer, _, readers)) = merge(0, 0);
    s.start(readers[0].process, Request::Wait(vec![(readers[0].descriptor, Interest::Loss)]));
    assert_eq!(insist(&mut s, writer, 4 * PROMISED), None);

    let (mut s, (writer, _, readers)) = merge(0, 0);
    for _ in 0..10 {
        readers.iter().for_each(|&it| assert_eq!(s.read(it, 8), Ok(8)));
        assert_eq!(insist(&mut s, writer, 2 * SECOND), None);
    }
}

#[test]
fn nor_does_a_reader_whose_other_threads_pause() {
    let (mut s, (writer, _, readers)) = merge(0, 1);
    for (&reader, thread) in readers.iter().zip(1..) {
        s.switch_to_thread(reader.process, thread);
        assert_eq!(s.read(reader, 8), Ok(8));
    }
    assert_eq!(insist(&mut s, writer, 2 * PROMISED), None);
    readers.into_iter().for_each(|it| assert_eq!(s.read(it, LARGE as u32), Ok(LARGE - 16)));
}

#[test]
fn nor_do_sharers_elsewhere_that_pause_at_the_shared_budget() {
    let mut s = limited(4, Limits { shared_bytes: 8 * LARGE as u64, ..Limits::default() });
    let merger = s.spawn_of(GREEDY, 0);
    let pipes = Vec::from_iter((0..12).map(|_| pipe_to(&mut s, merger, 2)));
    let sharers = Vec::from_iter(pipes.iter().map(|it| s.share(it.1, 1)));
    s.lose(frames("offer")); // Or a third copy would let the write in.
    let (writer, read, begun) = fill(&mut s, &pipes);
    assert_eq!(insist(&mut s, writer, 4 * PROMISED), None);
    for &sharer in &sharers[..begun.len()] {
        assert_eq!(s.read(sharer, LARGE as u32), Ok(LARGE - 8));
    }
    assert_eq!(bytes(s.within(PROMISED, read)), 8);
}

#[test]
fn a_write_passes_through_a_full_quota_only_to_a_read_that_still_waits() {
    for (timeout, outcome) in [(None, Some(Ok(()))), (Some(0), None), (Some(MS), None)] {
        let mut s = Scenario::new(3);
        s.set_quota(0, SCALED);
        let pipes = Vec::from_iter((0..20).map(|_| pipe_of(&mut s, GREEDY, 0, 0)));
        fill(&mut s, &pipes);
        let (writer, End { process, descriptor: from }) = pipes[19];
        s.start_timed(process, Request::Read { from, max: LARGE as u32 }, timeout);
        s.run(PROMPT);
        assert_eq!(insist(&mut s, writer, SECOND), outcome);
    }
}

/// An open defect, asserted to fail: the threads that have been handed the streams have yet to read them.
#[test]
#[should_panic(expected = "QuotaDeadlock")]
fn threads_that_pause_before_their_first_read_cause_no_error() {
    let (mut s, (writer, ..)) = merge(0, 1);
    assert_eq!(insist(&mut s, writer, 2 * PROMISED), None);
}

#[test]
fn a_small_write_is_refused_while_what_killed_borrowers_have_left_fills_the_quota() {
    let mut s = Scenario::new(3);
    s.set_quota(0, SCALED);
    let (writer, reader) = pipe_of(&mut s, GREEDY, 0, 0);
    let writer = s.hand_over(writer, 1);
    for size in [LARGE, LARGE / 8, LARGE / 64, 100] {
        loop {
            let End { process, descriptor } = s.share(reader, 2);
            s.start(process, Request::Borrow { from: descriptor, max: size as u32 });
            let write = s.start_write(writer, size);
            let outcome = s.within(DUE, write);
            s.run(PROMPT);
            s.strike(Fault::Kill(process));
            if let Err(error) = outcome {
                assert_eq!(error, OVER_QUOTA);
                break;
            }
        }
    }
    let recovery = s.call(reader.process, Request::Recover(reader.descriptor));
    assert!(matches!(recovery, Ok(Reply::SetAside { .. })));
    s.start_read(reader, 100);
    s.write(writer, 100).unwrap();
}
