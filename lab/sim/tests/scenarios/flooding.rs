//! A node holds no more than its budget and the writes in progress, however its streams are flooded.

use crate::support::*;

/// A sixteenth of the real limits, with the least budget.
const WRITE_BYTES: usize = 256 << 10;
const LIMITS: Limits = Limits {
    backlog_percent: 3,
    shared_bytes: Limits::SHARED_BYTES_DEFAULT,
    shared_streams: Limits::SHARED_STREAMS_DEFAULT,
    budget_bytes: 4 * WRITE_BYTES as u64,
    references_max: 1000,
    window_bytes: 16 << 10,
    window_growth: 16,
    inbox_bytes: 64 << 10,
    trails: 1 << 10,
    failovers: 512,
    crowd_seats: 256,
    crowd_work: 1_000_000,
    give_up: Limits::GIVE_UP_DEFAULT,
};
const MACHINES: usize = 4;
const PIPES: usize = 24;

/// Pipes from one process on machine 0 to one on machine 1, which never reads.
fn hoard(s: &mut Scenario) -> (Vec<End>, ProcessId) {
    let flooder = s.spawn(0);
    let pipe = |_| match s.call(flooder, Request::Pipe) {
        Ok(Reply::Pair(reader, writer)) => (reader.descriptor, writer.descriptor),
        other => panic!("{other:?}"),
    };
    let (give, writers): (_, Vec<_>) = (0..PIPES).map(pipe).unzip();
    let Ok(Reply::Spawned(hoarder)) = s.call(flooder, Request::Spawn { give }) else { panic!() };
    assert_eq!(s.move_to(hoarder, 1), MoveOutcome::Completed);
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
