//! A node holds no more than its budget and the writes in progress, however its streams are flooded.

use crate::support::*;

/// A sixteenth of the real limits, with the least budget.
const WRITE_BYTES: usize = 256 << 10;
const LIMITS: Limits = Limits {
    crowd: 32,
    budget_bytes: 4 * WRITE_BYTES as u64,
    references_max: 1000,
    window_bytes: 16 << 10,
    inbox_bytes: 64 << 10,
};
const MACHINES: usize = 4;
const PIPES: usize = 24;

/// Pipes from one process on machine 0 to one on machine 1, which never reads.
fn hoard(s: &mut Scenario) -> (Vec<End>, ProcessId) {
    hoard_between(s, 0, 1)
}

fn hoard_between(s: &mut Scenario, from: Machine, to: Machine) -> (Vec<End>, ProcessId) {
    let flooder = s.spawn(from);
    let pipe = |_| match s.call(flooder, Request::Pipe) {
        Ok(Reply::Pair(reader, writer)) => (reader.descriptor, writer.descriptor),
        other => panic!("{other:?}"),
    };
    let (give, writers): (_, Vec<_>) = (0..PIPES).map(pipe).unzip();
    let Ok(Reply::Spawned(hoarder)) = s.call(flooder, Request::Spawn { give }) else { panic!() };
    assert_eq!(s.move_to(hoarder, to), MoveOutcome::Completed);
    (writers.into_iter().map(|descriptor| End { process: flooder, descriptor }).collect(), hoarder)
}

fn start_brief_write(s: &mut Scenario, end: End, len: usize) -> CallId {
    let (to, data) = (end.descriptor, s.payload(len));
    s.start_timed(
        end.process,
        Request::Write { to, data, pass: Vec::new(), chained: false },
        Some(20 * MS),
    )
}

#[track_caller]
fn assert_within_budget(s: &Scenario) {
    for machine in 0..MACHINES {
        let held = s.node(machine).usage().buffered_bytes;
        assert!(held <= LIMITS.budget_bytes + WRITE_BYTES as u64 + 4096, "{machine} holds {held}");
    }
}

/// On an empty node every inbox finds room for the writer that it had declined, and invites it.
/// Together they have invited far more than there is room for.
#[test]
fn inboxes_that_have_moved_to_an_empty_node_do_not_all_fill_the_same_room() {
    let mut s = limited(MACHINES, LIMITS);
    let (writers, hoarder) = hoard(&mut s);
    let _ballast = fill(&mut s, 2, 1, LIMITS.budget_bytes as usize - 4096);
    for &writer in &writers {
        let write = start_brief_write(&mut s, writer, 8192);
        assert_eq!(s.result(write), Err(CallError::TimedOut));
    }
    assert_eq!(s.move_to(hoarder, 3), MoveOutcome::Completed);
    for &writer in &writers {
        let write = start_brief_write(&mut s, writer, WRITE_BYTES);
        s.result(write).ok();
        assert_within_budget(&s);
    }
}

/// Leaves so many bytes unread, on both machines.
fn fill(s: &mut Scenario, from: Machine, to: Machine, bytes: usize) -> (End, End) {
    let (writer, reader) = s.pipe(from, to);
    s.write(writer, bytes).unwrap();
    (writer, reader)
}

/// The target reserves room for what the process holds when the move begins, and it writes on.
#[test]
fn a_process_that_has_outgrown_its_targets_room_stays() {
    let mut s = limited(MACHINES, LIMITS);
    let (writers, _) = hoard(&mut s);
    let _ballast = fill(&mut s, 2, 3, 3 * WRITE_BYTES);
    s.hold(frames("ticket"));
    let tag = s.start_move(writers[0].process, 3);
    s.run(10 * MS);
    writers[..3].iter().for_each(|&writer| s.write(writer, WRITE_BYTES).unwrap());
    s.release_all();
    let outcome = s.outcome(tag);
    assert_within_budget(&s);
    assert!(matches!(outcome, MoveOutcome::Refused(MoveRefusal::TargetFull { .. })), "{outcome:?}");
}

/// Each would fit the target alone, with all that it has written since its move began.
#[test]
fn processes_that_arrive_together_do_not_grow_into_the_same_room() {
    let mut s = limited(MACHINES, LIMITS);
    let hoards = [(0, 1), (1, 2), (2, 0)].map(|(from, to)| hoard_between(&mut s, from, to).0);
    s.hold(frames("ticket"));
    let tags = hoards.each_ref().map(|writers| s.start_move(writers[0].process, 3));
    s.run(10 * MS);
    for writers in &hoards {
        writers[..3].iter().for_each(|&writer| s.write(writer, WRITE_BYTES * 5 / 8).unwrap());
    }
    s.release_all();
    let outcomes = tags.map(|tag| s.outcome(tag));
    assert_within_budget(&s);
    let arrived = outcomes.iter().filter(|&outcome| *outcome == MoveOutcome::Completed);
    assert_eq!(arrived.count(), 2, "{outcomes:?}");
}

/// A reset has the target say "ready" twice. The source seals on the second, since its process has
/// shrunk again, and the target has meanwhile refused to enlarge.
#[test]
fn a_target_that_has_refused_lets_a_sealed_source_resume_without_the_arbiter() {
    let mut s = limited(MACHINES, LIMITS);
    let (writer, reader) = s.pipe(0, 1);
    let (full, _) = hoard_between(&mut s, 2, 3);
    full.iter().for_each(|&end| _ = s.start_write(end, WRITE_BYTES / 8));
    s.strike(Fault::ArbiterDown);
    s.start_taping();
    s.hold(frames("ticket"));
    let tag = s.start_move(writer.process, 3);
    s.run(10 * MS);
    s.write(writer, WRITE_BYTES).unwrap();
    s.release_all();
    s.stop_before(frames("refuse"));
    assert_eq!(s.read(reader, WRITE_BYTES as u32), Ok(WRITE_BYTES));
    s.run(10 * MS);
    s.replay(frames("ready").to(0));
    s.stop_after(frames("seal"));
    s.release_all();
    assert!(matches!(s.outcome(tag), MoveOutcome::Refused(_)));
}
