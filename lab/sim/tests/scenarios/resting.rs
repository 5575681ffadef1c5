//! Shared streams cost no work at rest, and fail over only so many at a time.

use crate::support::*;

/// More than fail over at once.
const MANY: usize = 40;
const AT_ONCE: u64 = 8;

/// Empty pipes that are held on machine 0, with a standby and a second reader on 1. Returns their
/// writers, which are on 2, and those readers.
fn shared_pipes(count: usize) -> (Scenario, Vec<(End, End)>) {
    let limits = Limits { failovers: AT_ONCE as usize, ..Limits::default() };
    let mut s = Scenario::with(Setup { limits, zones: vec![0, 1, 0, 0], ..Setup::plain(4) });
    let process = s.spawn(0);
    let (mut writers, mut readers) = (Vec::new(), Vec::new());
    for _ in 0..count {
        let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else {
            panic!("no pipe")
        };
        let duplicate = s.start(process, Request::Duplicate(reader.descriptor));
        readers.push(s.opened(process, duplicate).descriptor);
        writers.push(writer.descriptor);
    }
    let [writer, reader] = [(writers, 2), (readers, 1)].map(|(give, machine)| {
        let Ok(Reply::Spawned(child)) = s.call(process, Request::Spawn { give }) else {
            panic!("no child")
        };
        assert_eq!(s.move_to(child, machine), MoveOutcome::Completed);
        child
    });
    s.run(2 * SECOND);
    let end = |process, at| End { process, descriptor: Descriptor(at as _) };
    (s, (0..count).map(|at| (end(writer, at), end(reader, at))).collect())
}

fn visits(s: &Scenario) -> u64 {
    s.marks().count(Mark::InboxTicked)
}

/// The most streams that one tick visits, in less time than it takes to give a node up.
fn most_visits_of_a_tick(s: &mut Scenario) -> u64 {
    let (limit, mut most) = (s.now() + 1_400 * MS, 0);
    while let before = visits(s)
        && s.step(limit)
    {
        most = most.max(visits(s) - before);
    }
    most
}

#[test]
fn no_tick_visits_a_shared_stream_at_rest() {
    let (mut s, pipes) = shared_pipes(50);
    let before = visits(&s);
    s.run(LONG);
    assert_eq!(visits(&s), before);
    s.write(pipes[0].0, 8).unwrap();
    assert_eq!(s.read(pipes[0].1, 8), Ok(8));
    s.run(LONG);
    assert!(visits(&s) - before <= 2, "{} visits for one write", visits(&s) - before);
    s.finish();
}

#[test]
fn a_fifo_at_rest_is_not_published() {
    let mut s = Scenario::new(4);
    s.open(0, Request::OpenFifo { name: "jobs".into(), end: Direction::Read });
    s.run(20 * SECOND);
    let before = s.delivered(frames("publish"));
    s.run(LONG);
    assert!(before > 0 && s.delivered(frames("publish")) == before);
    s.finish();
}

/// All their readers are at home, so a late copy can cost none of them a byte.
#[test]
fn idle_streams_fail_over_in_turn_and_one_that_a_call_waits_for_goes_first() {
    let (mut s, pipes) = shared_pipes(MANY);
    let (writer, reader) = pipes[MANY - 1];
    assert_eq!(s.move_to(reader.process, 0), MoveOutcome::Completed);
    s.run(2 * SECOND);
    let seeded = s.marks().count(Mark::StandbySeeded);
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(1));
    let write = s.start_write(writer, 8);
    assert_eq!(most_visits_of_a_tick(&mut s), AT_ONCE + 1);
    s.heal(outage);
    s.run(2 * SECOND);
    assert_eq!(s.poll(write).map(Result::is_ok), Some(true));
    assert_eq!(s.marks().count(Mark::StandbySeeded) - seeded, MANY as u64);
    s.finish();
}

/// All their readers die with the holder, so no call waits for a standby.
#[test]
fn idle_standbys_wake_in_turn_and_hold_up_no_error() {
    let (mut s, pipes) = shared_pipes(MANY);
    assert_eq!(s.move_to(pipes[0].1.process, 0), MoveOutcome::Completed);
    s.run(2 * SECOND);
    assert_eq!(s.node(1).usage().mirrors, MANY as u64);
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(0));
    let write = s.start_write(pipes[MANY - 1].0, 8);
    assert_eq!(most_visits_of_a_tick(&mut s), AT_ONCE);
    s.heal(outage);
    s.run(3_600 * MS);
    assert_eq!(s.poll(write).map(Result::is_ok), Some(false));
    assert_eq!(s.node(1).usage().mirrors, 0);
    s.finish();
}

/// The standbys hear of their holder's crash all at once.
#[test]
fn a_standby_whose_turn_comes_after_its_holders_loss_is_still_freed() {
    let (mut s, pipes) = shared_pipes(MANY);
    assert_eq!(s.move_to(pipes[0].1.process, 0), MoveOutcome::Completed);
    s.run(2 * SECOND);
    s.strike(Fault::Crash(0));
    assert_eq!(s.node(1).usage().mirrors, MANY as u64);
    assert!(most_visits_of_a_tick(&mut s) <= AT_ONCE);
    s.run(3_600 * MS);
    assert_eq!(s.node(1).usage().mirrors, 0);
    s.finish();
}

#[test]
fn standbys_that_have_slept_through_their_holders_loss_all_take_over() {
    let (mut s, pipes) = shared_pipes(MANY);
    let (writer, reader) = pipes[MANY - 1];
    assert_eq!(s.move_to(writer.process, 1), MoveOutcome::Completed);
    let pause = s.strike(Fault::Pause(1));
    s.strike(Fault::PowerLoss(0));
    s.run(LONG);
    s.heal(pause);
    s.run(2 * SECOND);
    assert_eq!(s.marks().count(Mark::HolderWon), MANY as u64);
    s.write(writer, 8).unwrap();
    assert_eq!(s.read(reader, 8), Ok(8));
    s.finish();
}

/// To wait for a turn would leave them with one copy meanwhile.
#[test]
fn streams_with_a_reader_elsewhere_wait_for_no_turn() {
    for (victim, written) in [(0, MANY), (1, MANY), (0, 0), (1, 0)] {
        let (mut s, pipes) = shared_pipes(MANY);
        for &(writer, _) in &pipes[..written] {
            s.write(writer, 8).unwrap();
        }
        s.run(LONG);
        let outage = s.strike(Fault::ArbiterDown);
        s.strike(Fault::PowerLoss(victim));
        assert_eq!(most_visits_of_a_tick(&mut s), MANY as u64);
        s.heal(outage);
        s.run(2 * SECOND);
        assert_eq!(s.marks().count(Mark::HolderWon), MANY as u64);
        s.finish();
    }
}
