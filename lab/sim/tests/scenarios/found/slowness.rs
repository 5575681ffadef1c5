//! A fault strikes while a move or an opening waits for a node that is only slow.

use super::*;
use crate::surviving_copy::fifo_with_one_reader;

#[test]
fn a_stream_outlives_the_source_of_a_move_though_the_target_is_starved() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    s.run(2 * SECOND);
    s.start_move(reader.process, 2);
    s.stop_at(MoveStep::Prepared);
    s.strike(Fault::PowerLoss(0));
    s.endure(Fault::Starve(2, 60 * SECOND), 6 * SECOND);
    assert_eq!(s.write(writer, 24), Ok(()), "the stream was lost");
    s.finish();
}

/// Moves the process to machine 5, which is starved from the moment that it is prepared.
fn move_to_a_starved_target(s: &mut Scenario, process: ProcessId, fault: fn(Machine) -> Fault) {
    s.run(2 * SECOND);
    let source = s.machine_of(process);
    s.start_move(process, 5);
    s.stop_at(MoveStep::Prepared);
    s.strike(fault(source));
    s.endure(Fault::Starve(5, 60 * SECOND), 6 * SECOND);
}

#[test]
fn every_kind_of_end_is_awaited_from_a_starved_target() {
    /// Returns a writer, a reader, and the one of them that is to move.
    type SetUp = fn(&mut Scenario) -> (End, End, End);
    let ends: [SetUp; 4] = [
        |s| {
            let (writer, reader) = s.pipe(1, 0);
            (writer, reader, writer)
        },
        |s| {
            let pipe = s.shared_pipe();
            (pipe.writer, pipe.at_holder, pipe.writer)
        },
        |s| {
            let pipe = s.shared_pipe();
            (pipe.writer, pipe.elsewhere, pipe.elsewhere)
        },
        // The holder dies with the source, so it is the standby that must know of the target.
        |s| {
            let pipe = s.shared_pipe();
            let writer = s.hand_over(pipe.writer, 0);
            (writer, pipe.at_standby, writer)
        },
    ];
    for (kind, set_up) in ends.into_iter().enumerate() {
        for fault in [Fault::PowerLoss, Fault::Crash] {
            let mut s = Scenario::new(6);
            let (writer, reader, moving) = set_up(&mut s);
            move_to_a_starved_target(&mut s, moving.process, fault);
            assert_eq!(s.write(writer, 24), Ok(()), "kind {kind}");
            assert_eq!(s.read(reader, 64), Ok(24), "kind {kind}");
            assert!(!s.status(reader).shows_loss(), "kind {kind}");
            s.finish();
        }
    }
}

#[test]
fn a_target_that_dies_with_the_source_puts_no_error_off() {
    for moves_writer in [false, true] {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(0, 1);
        let (moving, staying) = if moves_writer { (writer, reader) } else { (reader, writer) };
        s.run(2 * SECOND);
        let (source, loss) = (s.machine_of(moving.process), s.watch_for_loss(staying));
        s.start_move(moving.process, 2);
        s.stop_before(frames("commit"));
        s.strike(Fault::PowerLoss(source));
        s.strike(Fault::PowerLoss(2));
        s.within(PROMISED, loss).unwrap();
        s.finish();
    }
}

/// The target says that it does not have the reader, which has resumed on a source that is cut off.
#[test]
fn a_reader_that_never_ran_on_its_target_still_gets_its_saved_bytes() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    let source = s.machine_of(pipe.elsewhere.process);
    let moving = s.start_move(pipe.elsewhere.process, 5);
    s.stop_at(MoveStep::Prepared);
    let cuts = [s.strike(isolation(source, 6)), s.strike(Fault::ArbiterCut(5))];
    s.run(SECOND);
    s.close(pipe.at_holder).unwrap();
    s.run(2_500 * MS);
    s.heal(cuts[1]);
    assert!(matches!(s.outcome(moving), MoveOutcome::Refused(_)));
    s.run(LONG);
    s.heal(cuts[0]);
    s.run(PROMISED);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

#[test]
fn a_stream_outlives_a_filter_on_the_source_of_a_move_though_its_peer_is_starved() {
    let mut s = Scenario::new(4);
    let (writer, _) = s.pipe(0, 1);
    s.run(2 * SECOND);
    s.start_move(writer.process, 2);
    s.stop_at(MoveStep::Prepared);
    let starvation = s.strike(Fault::Starve(1, 60 * SECOND));
    s.stop_at(MoveStep::Committed);
    s.strike(Fault::Cut { from: vec![1], to: vec![0], one_way: false, traffic: Traffic::Links });
    s.strike(Fault::Cut { from: vec![0], to: vec![2, 3], one_way: false, traffic: Traffic::Large });
    s.run(LONG);
    s.heal(starvation);
    assert_eq!(s.write(writer, 24), Ok(()), "the stream was lost");
    s.finish();
}

#[test]
fn a_loss_is_in_time_for_a_process_that_was_in_doubt_while_its_peer_moved_and_died() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 1);
    s.run(2 * SECOND);
    let loss = s.watch_for_loss(writer);
    s.start_move(writer.process, 2);
    s.stop_before(frames("commit").to(2));
    s.start_move(reader.process, 0);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    let limit = s.now() + PROMISED;
    s.strike(Fault::PowerLoss(0));
    s.run(SECOND);
    s.strike(Fault::PowerLoss(1));
    s.within(limit - s.now(), loss).unwrap();
    s.finish();
}

#[test]
fn an_opening_outwaits_a_slow_keeper_that_is_suspected_for_a_moment() {
    for wait in (2_500..=5_000).step_by(500).map(|millis| millis * MS) {
        let mut s = lossless(4);
        let socket = s.open(0, Request::BindDatagram { name: "web".into() });
        s.hold(all_frames(0, 1));
        let (sender, connect) = s.start_connect(1);
        s.assert_waits(wait, connect);
        s.endure(Fault::Pause(0), BRIEF);
        s.release_all();
        let sender = s.opened(sender, connect);
        s.write(sender, 8).unwrap();
        assert_eq!(s.read(socket, 8), Ok(8));
        s.finish();
    }
}

#[test]
fn an_opening_ends_in_time_when_its_slow_keeper_dies() {
    for wait in (0..=6).map(|seconds| seconds * SECOND) {
        let mut s = Scenario::new(4);
        s.open(0, Request::BindDatagram { name: "web".into() });
        s.hold(all_frames(0, 1));
        let (_, connect) = s.start_connect(1);
        s.assert_waits(wait, connect);
        s.strike(Fault::PowerLoss(0));
        s.within(PROMISED, connect).unwrap_err();
    }
}

#[test]
fn a_standby_that_is_cut_off_leaves_an_unread_fifo_to_its_starved_holder() {
    let mut s = Scenario::new(3);
    let writer = s.open(0, fifo(Direction::Write));
    s.run(SECOND);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    s.open(standby, fifo(Direction::Write));
    s.run(2 * SECOND);
    s.strike(isolation(standby, 3));
    s.endure(Fault::Starve(0, 60 * SECOND), 6 * SECOND);
    s.run(PROMISED);
    assert!(!s.status(writer).shows_loss());
    s.finish();
}

/// TCP has backed off by the healing, and the two nodes have been out of step.
#[test]
fn a_move_that_a_wrong_mtu_held_up_ends_soon_after_the_healing() {
    for (source, target) in [(0, 1), (1, 0)] {
        for wait in (0..=4).map(|seconds| seconds * SECOND) {
            let mut s = Scenario::new(4);
            let ((writer, _), (bystander, _)) = (s.pipe(source, 2), s.pipe(0, 1));
            s.run(2 * SECOND);
            let (from, to, traffic) = (vec![0], vec![1, 2, 3], Traffic::Large);
            let fault = s.strike(Fault::Cut { from, to, one_way: false, traffic });
            s.start_write(bystander, 4_000);
            s.run(6 * SECOND);
            s.start_write(writer, 4_000);
            let moving = s.start_move(writer.process, target);
            s.run(wait);
            s.heal(fault);
            let healed = s.now();
            s.outcome(moving);
            assert_eq!(s.move_to(bystander.process, 1), MoveOutcome::Completed);
            assert!(s.now() - healed < PROMISED, "from {source}, after {wait} us");
        }
    }
}

/// The desks are slow to hear that the old listener has closed, so it seems to be there for seconds.
#[test]
fn a_connection_that_has_waited_for_a_closed_listener_finds_the_next_of_that_name() {
    for moves in [false, true] {
        let mut s = lossless(4);
        let old = s.listen(0, 8);
        s.start_accept(old);
        let (_, connect) = s.start_connect(1);
        s.result(connect).unwrap();
        s.run(SECOND);
        (1..4).for_each(|desk| s.hold(all_frames(0, desk)));
        s.close(old).unwrap();
        s.run(SECOND);
        let new = s.listen(2, 8);
        s.start_accept(new);
        s.run(2 * SECOND);
        let (client, connect) = s.start_connect(1);
        s.assert_waits(4 * SECOND, connect);
        if moves {
            assert_eq!(s.move_to(client, 3), MoveOutcome::Completed);
        }
        s.release_all();
        s.opened(client, connect);
        s.finish();
    }
}

#[test]
fn a_starved_standby_takes_an_unread_fifo_over_for_its_own_writer() {
    for burst in [SECOND, 2 * SECOND, 3 * SECOND, 60 * SECOND] {
        let mut s = Scenario::new(3);
        s.open(0, fifo(Direction::Write));
        s.run(SECOND);
        let [standby] = s.mirrors()[..] else { panic!("not one standby") };
        let writer = s.open(standby, fifo(Direction::Write));

        s.run(2 * SECOND);
        s.strike(Fault::PowerLoss(0));
        s.endure(Fault::Starve(standby, burst), 2 * LONG);
        s.run(PROMISED);
        assert!(!s.status(writer).shows_loss(), "with bursts {burst} us apart");
        s.finish();
    }
}

/// The holder hears nobody, and so bids late. The standby is later still.
#[test]
#[should_panic(expected = "the stream was lost")]
fn a_starved_standby_outbids_a_holder_that_reaches_only_the_arbiter() {
    let mut s = Scenario::new(3);
    s.open(0, fifo(Direction::Write));
    s.run(SECOND);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    let writer = s.open(standby, fifo(Direction::Write));
    s.run(2 * SECOND);
    s.strike(isolation(0, 3));
    s.endure(Fault::Starve(standby, 60 * SECOND), 6 * SECOND);
    s.run(PROMISED);
    assert!(!s.status(writer).shows_loss(), "the stream was lost");
}

/// Only other streams have large frames, so the two copies agree until the mesh parts them. Both would bid then.
#[test]
fn a_standby_with_a_wrong_mtu_does_not_outbid_a_healthy_holder() {
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(5) });
        let pipe = s.shared_pipe();
        let others = Vec::from_iter((0..5).filter(|&machine| machine != pipe.standby));
        let bystanders = Vec::from_iter(others[1..].iter().map(|&to| s.pipe(pipe.standby, to).0));
        s.run(seed * 170 * MS);
        let (from, to, traffic) = (vec![pipe.standby], others, Traffic::Large);
        s.strike(Fault::Cut { from, to, one_way: true, traffic });
        bystanders.into_iter().for_each(|writer| _ = s.start_write(writer, 4_000));
        s.start_read(pipe.at_standby, 8);
        s.run(LONG);
        assert_eq!(s.write(pipe.writer, 4_000), Ok(()), "the faulty node has won");
    }
}

/// Both copies were given up while its move was in doubt. When it resumes, it must not ask the old holder's node anew.
#[test]
fn a_reader_that_resumes_after_its_stream_has_ended_is_told_at_once() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.at_standby, 8);
    s.start_move(pipe.at_standby.process, 0);
    s.stop_before(frames("prepared"));
    s.lose(frames("prepared"));
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::ArbiterCut(0));
    s.hold(all_frames(pipe.standby, 0));
    s.hold(all_frames(0, pipe.standby));
    s.endure(isolation(0, 5), 8 * SECOND);
    s.run(SECOND);
    let (from, to) = (vec![pipe.standby], vec![0, 1, 2, 4]);
    s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::Links });
    s.run(SECOND);
    s.heal(outage);
    s.run(SECOND);
    assert!(s.poll(read).is_some(), "the loss came late");
}

/// The holder has given it a seat, and cannot know that it never heard so.
#[test]
fn an_opening_that_fails_is_no_lost_writer() {
    let mut s = Scenario::new(4);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    let away = s.other_than(&[0, standby, s.machine_of(writer.process)]);
    let process = s.spawn(away);
    let opening = s.start(process, fifo(Direction::Write));
    s.stop_before(frames("attached").to(away));
    s.endure(isolation(away, 4), LONG);
    s.result(opening).unwrap_err();
    assert_eq!(s.status(reader).writers_lost, 0, "a writer that never opened was lost");
}

/// The standby has the seat, and never hears from its node.
#[test]
fn nor_is_it_one_to_a_standby_that_takes_over() {
    let mut s = Scenario::new(5);
    let (writer, first, standby) = fifo_with_one_reader(&mut s);
    let reader = s.open(standby, fifo(Direction::Read));
    let away = s.other_than(&[0, standby, s.machine_of(writer.process)]);
    let process = s.spawn(away);
    let opening = s.start(process, fifo(Direction::Write));
    s.stop_before(frames("attached").to(away));
    s.strike(Fault::PowerLoss(s.machine_of(first.process)));
    s.endure(isolation(away, 5), 2 * LONG);
    assert_ne!(s.result(opening).unwrap_err(), CallError::Unknown);
    s.close(writer).unwrap();
    assert_eq!(s.status(reader).writers_lost, 0);
    s.finish();
}

#[test]
fn an_opening_that_readers_may_count_as_a_lost_writer_fails_as_unknown() {
    let mut s = Scenario::new(4);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    let away = s.other_than(&[0, standby, s.machine_of(writer.process)]);
    let process = s.spawn(away);
    let opening = s.start(process, fifo(Direction::Write));
    s.stop_after(frames("attached").to(away));
    s.stop_before(frames("attached").to(away));
    s.strike(isolation(away, 4));
    assert_eq!(s.within(PROMISED, opening), Err(CallError::Unknown));
    s.run(SECOND);
    assert_eq!(s.status(reader).writers_lost, 1);
    s.finish();
}
