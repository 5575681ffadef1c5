//! Under a longer `give-up`, a silent node is reported within 5 s, and nothing ends before it is given up.

use std::time::Duration;

use crate::support::*;

const GIVE_UP: Micros = 30 * SECOND;
/// As long as a switch may take to restart.
const OUTAGE: Micros = 12 * SECOND;

fn limits() -> Limits {
    Limits { give_up: Duration::from_micros(GIVE_UP), ..Limits::default() }
}

/// Any report of a loss fails it.
fn patient(machines: usize) -> Scenario {
    Scenario::with(Setup { limits: limits(), lossless: true, ..Setup::plain(machines) })
}

fn await_news(s: &mut Scenario, end: End, news: Interest) -> CallId {
    s.start(end.process, Request::Wait(vec![(end.descriptor, news)]))
}

#[track_caller]
fn assert_reports(s: &mut Scenario, end: End, machine: Option<Machine>) {
    let unreachable = machine.map(|machine| s.node(machine).id());
    assert_eq!(s.status(end), Status { unreachable, ..Status::default() });
}

#[test]
fn every_pipe_outlasts_a_partition_and_reports_it_at_both_ends() {
    let mut s = patient(6);
    let pairs = Vec::from_iter((0..6).flat_map(|a| (0..6).map(move |b| (a, b))));
    let pipes = Vec::from_iter(pairs.iter().map(|&(from, to)| s.pipe(from, to)));
    pipes.iter().for_each(|&(writer, _)| s.write(writer, 104).unwrap());
    let cut = s.strike(Fault::Partition(vec![0, 1, 2]));
    let writes = Vec::from_iter(pipes.iter().map(|&(writer, _)| s.start_write(writer, 96)));
    s.run(PROMISED);
    for (&(from, to), &(writer, reader)) in pairs.iter().zip(&pipes) {
        let is_parted = (from < 3) != (to < 3);
        assert_reports(&mut s, writer, is_parted.then_some(to));
        assert_reports(&mut s, reader, is_parted.then_some(from));
    }
    s.run(OUTAGE - PROMISED);
    s.heal(cut);
    s.run(PROMISED);
    for (&(writer, reader), write) in pipes.iter().zip(writes) {
        assert!(matches!(s.poll(write), Some(Ok(_))));
        [writer, reader].into_iter().for_each(|end| assert_reports(&mut s, end, None));
        s.close(writer).unwrap();
        assert_eq!(s.drain(reader), "200 bytes, end");
    }
    s.finish();
}

#[test]
fn waits_end_when_a_node_falls_silent_and_when_it_answers_again() {
    let mut s = patient(4);
    let (near, _) = s.socket_pair(Framing::Bytes, 0, 1);
    let silent = await_news(&mut s, near, Interest::Unreachable);
    let pause = s.strike(Fault::Pause(1));
    s.assert_waits(3 * SECOND, silent);
    s.within(2 * SECOND, silent).unwrap();
    let back = await_news(&mut s, near, Interest::Reachable);
    s.assert_waits(OUTAGE, back);
    s.heal(pause);
    s.within(PROMISED, back).unwrap();
    assert_reports(&mut s, near, None);
    s.finish();
}

#[test]
fn a_node_that_stays_silent_is_lost_at_the_give_up_and_that_ends_the_report() {
    let mut s = limited(4, limits());
    let ((writer, _), (_, reader)) = (s.pipe(0, 1), s.pipe(1, 0));
    s.strike(Fault::PowerLoss(1));
    let write = s.start_write(writer, 8);
    s.run(PROMISED);
    let waits = [writer, reader].map(|end| await_news(&mut s, end, Interest::Reachable));
    s.assert_waits(GIVE_UP - PROMISED - 3 * SECOND, write);
    assert_eq!(s.within(4 * SECOND, write), Err(CallError::Unknown));
    waits.into_iter().for_each(|wait| _ = s.within(SECOND, wait).unwrap());
    assert_eq!(s.status(writer), Status { writing_lost: true, ..Status::default() });
    assert_eq!(s.status(reader), Status { writers_lost: 1, ..Status::default() });
    s.finish();
}

#[test]
fn a_daemon_that_is_killed_is_lost_within_five_seconds_all_the_same() {
    let mut s = limited(4, limits());
    let (writer, _) = s.pipe(0, 1);
    s.strike(Fault::Crash(1));
    let write = s.start_write(writer, 8);
    assert_eq!(s.within(PROMISED, write), Err(CallError::Unknown));
    s.finish();
}

#[test]
fn a_sharer_hears_of_a_silent_writer_from_its_holder() {
    let mut s = patient(5);
    let pipe = s.shared_pipe();
    let cut = s.strike(isolation(1, 5));
    s.run(PROMISED);
    for reader in [pipe.at_holder, pipe.at_standby, pipe.elsewhere] {
        assert_reports(&mut s, reader, Some(1));
    }
    s.heal(cut);
    s.run(PROMISED);
    assert_reports(&mut s, pipe.elsewhere, None);
    s.finish();
}

#[test]
fn a_shared_stream_fails_over_as_soon_as_ever_and_its_old_holders_reader_reads_on() {
    let mut s = patient(5);
    let pipe = s.shared_pipe();
    let pause = s.strike(Fault::Pause(0));
    let (write, read) = (s.start_write(pipe.writer, 8), s.start_read(pipe.elsewhere, 64));
    s.within(PROMISED, write).unwrap();
    assert_eq!(bytes(s.within(PROMPT, read)), 8);
    s.run(OUTAGE);
    s.heal(pause);
    s.run(PROMISED);
    s.write(pipe.writer, 16).unwrap();
    assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
    s.finish();
}

/// By default the write would fail as unknown, and the empty stream would end.
#[test]
fn a_shared_stream_with_no_verdict_reports_its_standby_and_waits() {
    let mut s = patient(5);
    let pipe = s.shared_pipe();
    let faults = [Fault::ArbiterDown, Fault::Pause(pipe.standby)].map(|fault| s.strike(fault));
    let (write, read) = (s.start_write(pipe.writer, 8), s.start_read(pipe.elsewhere, 64));
    s.run(PROMISED);
    for end in [pipe.writer, pipe.at_holder, pipe.elsewhere] {
        assert_reports(&mut s, end, Some(pipe.standby));
    }
    s.assert_waits(OUTAGE, write);
    s.heal(faults[1]);
    s.within(PROMISED, write).unwrap();
    assert_eq!(bytes(s.within(PROMISED, read)), 8);
    s.finish();
}

/// With no heir and no arbiter it cannot confirm its win, but the old holder may yet yield.
#[test]
fn a_standby_whose_win_is_provisional_waits_for_the_old_holder() {
    let mut s = patient(4);
    let pipe = s.shared_pipe();
    let mut faults = vec![s.strike(Fault::Pause(0))];
    let read = s.start_read(pipe.at_standby, 64);
    s.stop_on(Mark::StandbyWon);
    faults.extend([Fault::ArbiterDown, isolation(pipe.standby, 4)].map(|fault| s.strike(fault)));
    s.assert_waits(OUTAGE, read);
    faults.into_iter().for_each(|fault| s.heal(fault));
    s.run(PROMISED);
    s.write(pipe.writer, 8).unwrap();
    assert_eq!(bytes(s.within(PROMISED, read)), 8);
    s.finish();
}

#[test]
fn a_write_that_has_run_out_of_time_on_an_isolated_node_does_not_end_its_stream() {
    let mut s = patient(3);
    let (writer, reader) = s.pipe(0, 0);
    let cut = s.strike(isolation(0, 3));
    let request = s.write_request(writer, 8);
    let write = s.start_timed(writer.process, request, Some(SECOND));
    s.assert_waits(OUTAGE, write);
    s.heal(cut);
    s.within(PROMISED, write).unwrap();
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "8 bytes, end");
    s.finish();
}

#[test]
fn an_opening_waits_for_its_silent_keeper() {
    let mut s = patient(4);
    let reader = s.open(0, Request::BindDatagram { name: "log".into() });
    let cut = s.strike(isolation(0, 4));
    let sender = s.spawn(1);
    let opening = s.start(sender, Request::Connect { name: "log".into() });
    s.assert_waits(OUTAGE, opening);
    s.heal(cut);
    let writer = s.opened(sender, opening);
    s.write(writer, 8).unwrap();
    assert_eq!(s.read(reader, 64), Ok(8));
    s.finish();
}

#[test]
fn a_connection_goes_to_the_sharer_that_answers() {
    for silent in 0..2 {
        let mut s = patient(5);
        let first = s.listen(0, 8);
        let sharers = [first, s.share(first, 1)];
        let accepts = sharers.map(|sharer| s.start_accept(sharer));
        s.run(SECOND);
        s.strike(Fault::Pause(silent));
        let (_, connect) = s.start_connect(2);
        s.within(PROMISED, connect).unwrap();
        s.within(PROMPT, accepts[1 - silent]).unwrap();
        s.finish();
    }
}

#[test]
fn a_move_whose_target_falls_silent_after_the_commit_ends_unconfirmed_and_loses_nothing() {
    let mut s = patient(4);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 8).unwrap();
    let tag = s.start_move(reader.process, 2);
    s.stop_at(MoveStep::Committed);
    let (began, pause) = (s.now(), s.strike(Fault::Pause(2)));
    assert_eq!(s.outcome(tag), MoveOutcome::Unconfirmed);
    assert!(s.now() - began <= PROMISED);
    s.run(OUTAGE - PROMISED);
    s.heal(pause);
    s.run(PROMISED);
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "8 bytes, end");
    s.finish();
}

#[test]
fn a_move_does_not_wait_for_a_peer_that_falls_silent_before_it_has_settled() {
    let mut s = patient(4);
    let (writer, _) = s.pipe(0, 1);
    let tag = s.start_move(writer.process, 2);
    s.stop_at(MoveStep::Committed);
    let began = s.now();
    s.strike(Fault::Pause(1));
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    assert!(s.now() - began <= PROMISED);
    s.finish();
}

#[test]
fn a_move_in_doubt_tells_no_peer_of_a_loss() {
    let mut s = patient(4);
    let (writer, reader) = s.pipe(0, 1);
    s.start_move(reader.process, 2);
    s.stop_at(MoveStep::Prepared);
    let faults = [Fault::ArbiterDown, isolation(2, 4)].map(|fault| s.strike(fault));
    let write = s.start_write(writer, 8);
    s.run(PROMISED);
    assert_reports(&mut s, writer, Some(2));
    s.assert_waits(OUTAGE, write);
    s.heal(faults[1]);
    s.within(PROMISED, write).unwrap();
    let back = await_news(&mut s, writer, Interest::Reachable);
    s.within(PROMISED, back).unwrap();
    s.finish();
}

#[test]
fn a_reader_hears_that_its_writer_waits_for_a_target_that_never_answered() {
    for source in [0, 1] {
        let mut s = patient(4);
        let (writer, reader) = s.pipe(source, 1);
        let tag = s.start_move(writer.process, 2);
        s.stop_at(MoveStep::Sealed { buffered: 0 });
        let faults = [Fault::ArbiterDown, isolation(2, 4)].map(|fault| s.strike(fault));
        s.run(PROMISED);
        assert_reports(&mut s, reader, Some(2));
        s.run(OUTAGE - PROMISED);
        s.heal(faults[0]);
        assert_ne!(s.outcome(tag), MoveOutcome::Completed);
        s.run(SECOND);
        assert_reports(&mut s, reader, None);
        s.write(writer, 8).unwrap();
        s.heal(faults[1]);
        s.finish();
    }
}

#[test]
fn a_silent_writers_unread_bytes_get_one_new_copy_however_often_it_falls_silent() {
    let mut s = patient(4);
    let (writer, _) = s.pipe(1, 0);
    s.write(writer, 1_000).unwrap();
    assert_eq!(s.mirrors(), []);
    for _ in 0..3 {
        let pause = s.strike(Fault::Pause(1));
        s.run(PROMISED);
        assert_eq!(s.mirrors().len(), 1);
        s.heal(pause);
        s.run(2 * PROMISED);
    }
    assert_eq!(s.delivered(frames("seed")), 1);
    s.run(GIVE_UP);
    assert_eq!(s.mirrors(), []);
    s.finish();
}

#[test]
fn such_copies_take_turns_by_the_shared_budget() {
    let mut s = limited(4, Limits { shared_bytes: 1 << 20, ..limits() });
    for _ in 0..8 {
        let (writer, _) = s.pipe(1, 0);
        s.write(writer, 64 << 10).unwrap();
    }
    s.strike(Fault::Pause(1));
    let copied =
        |s: &Scenario| s.node(0).inboxes().iter().filter(|it| !it.mirrors.is_empty()).count();
    s.hold(frames("seed"));
    s.run(OUTAGE);
    assert_eq!(copied(&s), 1);
    s.release_all();
    s.run(PROMISED);
    assert_eq!(copied(&s), 8);
    s.finish();
}

/// The target has missed the writer's node for 1.6 s when the reader comes, and that time counts.
#[test]
#[should_panic(expected = "lost before its own give-up")]
fn an_end_that_moves_to_a_node_which_misses_its_peer_has_the_whole_give_up() {
    let mut s = limited(4, limits());
    let (writer, reader) = s.pipe(0, 1);
    s.pipe(0, 2);
    let (from, to) = (vec![2], vec![0, 1, 3]);
    s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::Large });
    s.run(1_600 * MS);
    let moved = s.now();
    assert_eq!(s.move_to(reader.process, 2), MoveOutcome::Completed);
    s.run(moved + GIVE_UP - SECOND - s.now());
    assert!(!s.status(writer).writing_lost, "the stream was lost before its own give-up");
}

/// The holder's answer to the close waits for its standby.
#[test]
fn a_move_with_a_close_in_progress_does_not_wait_for_a_silent_standby() {
    let mut s = limited(5, limits());
    let SharedPipe { elsewhere: closing, standby, .. } = s.shared_pipe();
    let target = s.other_than(&[0, 1, standby, s.machine_of(closing.process)]);
    let moving = s.start_move(closing.process, target);
    s.stop_before(frames("commit"));
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(standby));
    let began = s.now();
    s.release_all();
    s.start_close(closing);
    s.outcome(moving);
    assert!(s.now() - began <= PROMISED, "the move took {} us", s.now() - began);
}

/// The arbiter names that keeper until its lease has run out, and the new node has never heard of it.
#[test]
#[should_panic(expected = "did not end within")]
fn an_opening_does_not_wait_the_whole_give_up_for_a_keeper_that_has_restarted() {
    let mut s = limited(2, limits());
    s.open(1, Request::OpenFifo { name: "fifo".into(), end: Direction::Read });
    s.run(SECOND);
    let faults = [Fault::PowerLoss(1), Fault::ArbiterDown].map(|it| s.strike(it));
    s.run(GIVE_UP + SECOND);
    faults.into_iter().for_each(|it| s.heal(it));
    s.until("the restart", |s| s.is_up(1));
    let process = s.spawn(1);
    let call = s.start(process, Request::OpenFifo { name: "fifo".into(), end: Direction::Write });
    _ = s.within(PROMISED, call);
}

#[test]
#[should_panic(expected = "the report has lapsed")]
fn a_report_stands_if_a_pause_ends_while_a_wrong_mtu_goes_on() {
    let mut s = limited(5, limits());
    let (writer, _) = s.pipe(1, 0);
    s.run(SECOND);
    let pause = s.strike(Fault::Pause(0));
    s.start_write(writer, 8);
    s.run(3_100 * MS);
    let (from, to) = (vec![0], vec![1, 2, 3, 4]);
    s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
    s.run(1_450 * MS);
    s.heal(pause);
    s.run(450 * MS);
    for _ in 0..50 {
        assert!(s.status(writer).unreachable.is_some(), "the report has lapsed");
        s.run(100 * MS);
    }
}

/// An open defect, asserted to fail: a write that has been sent cannot be taken back until its reader's node answers.
#[test]
#[should_panic(expected = "it outlasts its timeout")]
fn a_write_to_a_silent_node_ends_within_five_seconds_of_its_timeout() {
    let mut s = patient(3);
    let (writer, _) = s.pipe(0, 1);
    s.strike(Fault::Pause(1));
    let request = s.write_request(writer, 8);
    let write = s.start_timed(writer.process, request, Some(SECOND));
    s.run(OUTAGE);
    assert!(s.poll(write).is_some(), "it outlasts its timeout");
}
