//! Errors that came after the five seconds.

use crate::support::*;

/// The new node has never heard of the dead one, so its deadline for that would start with the move.
#[test]
fn a_move_to_a_node_that_has_just_started_does_not_put_an_error_off() {
    for mover in [0, 1] {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(mover, 1 - mover);
        let end = [writer, reader][mover];
        let loss = s.watch_for_loss(end);
        s.run(2 * SECOND);
        let limit = s.now() + PROMISED;
        s.endure(Fault::Crash(1), 2 * SECOND);
        s.run(SECOND);
        s.start_move(end.process, 1);
        s.within(limit - s.now(), loss).unwrap();
        s.finish();
    }
}

#[test]
fn a_move_whose_target_dies_at_the_commit_ends_in_time() {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let tag = s.start_move(process, 1);
    s.stop_at(MoveStep::Committed);
    s.strike(Fault::Crash(1));
    let limit = s.now() + PROMISED;
    assert_eq!(s.outcome(tag), MoveOutcome::Unconfirmed);
    assert!(s.now() <= limit);
    s.finish();
}

/// The target's own deadline for the peer runs from the second cut.
#[test]
fn a_move_from_one_cut_into_a_later_one_does_not_put_an_error_off() {
    for mover in [0, 1] {
        let mut s = Scenario::new(3);
        let end = <[End; 2]>::from(s.pipe(mover, 1 - mover))[mover];
        let loss = s.watch_for_loss(end);
        s.run(2 * SECOND);
        let limit = s.now() + PROMISED;
        s.strike(Fault::cut(0, 1));
        let no_way_round = s.strike(Fault::cut(0, 2));
        s.run(2 * SECOND);
        s.strike(Fault::cut(1, 2));
        s.heal(no_way_round);
        s.run(SECOND);
        assert_eq!(s.move_to(end.process, 2), MoveOutcome::Completed);
        s.within(limit.saturating_sub(s.now()), loss).unwrap();
        assert!(s.now() <= limit);
        s.finish();
    }
}

/// The target's clock for stuck frames starts only with its attach.
#[test]
fn a_move_behind_the_same_filter_does_not_put_an_error_off() {
    let mut setup = Setup::plain(3);
    setup.conditions.checkpoint = SECOND..=SECOND;
    let mut s = Scenario::with(setup);
    let (writer, _) = s.pipe(0, 1);
    s.run(4 * SECOND);
    s.start_move(writer.process, 2);
    s.stop_before(frames("ticket"));
    let limit = s.now() + PROMISED;
    s.strike(Fault::Cut { from: vec![1], to: vec![0, 2], one_way: false, traffic: Traffic::Links });
    let write = s.start_write(writer, 24);
    s.release_all();
    s.stop_at(MoveStep::Committed);
    assert_eq!(s.within(limit - s.now(), write), Err(CallError::Unknown));
    s.finish();
}

/// The target has a clock of its own for the peer's silence, which may run out later than the source's.
#[test]
fn a_writer_that_moves_during_a_cut_is_told_as_soon_as_one_that_stays() {
    for shift in 0..8 {
        let mut setup = Setup::plain(3);
        setup.conditions.checkpoint = 300 * MS..=300 * MS;
        let mut s = Scenario::with(setup);
        let [(mover, _), (stayer, _)] = [(); 2].map(|()| s.pipe(0, 1));
        s.run(4 * SECOND + shift * 100 * MS);
        s.start_move(mover.process, 2);
        s.stop_before(frames("ticket"));
        s.strike(isolation(1, 3));
        let [moved, stayed] = [mover, stayer].map(|writer| s.start_write(writer, 24));
        s.release_all();
        s.stop_at(MoveStep::Committed);
        assert_eq!(s.within(PROMISED, stayed), Err(CallError::Unknown));
        assert_eq!(s.within(PROMPT, moved), Err(CallError::Unknown));
        s.finish();
    }
}

/// A heartbeat gets through and starts the mesh's deadline anew, but no frame does.
#[test]
#[should_panic(expected = "did not end within")]
fn a_cut_that_heals_for_an_instant_does_not_put_an_error_off() {
    let gaps = |length| (10..=100).step_by(10).map(move |gap| (length, gap));
    for (length, gap) in (1_500..2_000).step_by(50).flat_map(gaps) {
        let mut s = Scenario::new(2);
        let (writer, _reader) = s.pipe(0, 1);
        s.run(SECOND);
        let (due, cut) = (s.now() + PROMISED, s.strike(Fault::cut(0, 1)));
        let write = s.start_write(writer, 8);
        s.run(length * MS);
        s.heal(cut);
        s.run(gap * MS);
        s.strike(Fault::cut(0, 1));
        _ = s.within(due - s.now(), write);
    }
}

/// The answers that waited out the pause must not pass for a long round trip.
#[test]
fn a_filter_that_follows_a_pause_does_not_put_an_error_off() {
    let mut s = Scenario::new(2);
    let (writer, _reader) = s.pipe(1, 0);
    s.run(SECOND);
    let (due, pause) = (s.now() + PROMISED, s.strike(Fault::Pause(0)));
    let write = s.start_write(writer, 8);
    s.run(3_100 * MS);
    s.strike(Fault::Cut { from: vec![1], to: vec![0], one_way: false, traffic: Traffic::Links });
    s.run(500 * MS);
    s.heal(pause);
    assert_eq!(s.within(due - s.now(), write), Err(CallError::Unknown));
}

/// The inbox and its writer leave one node at once. The seat names that node, whose fault comes later.
#[test]
#[should_panic(expected = "did not end within")]
fn a_loss_is_in_time_though_the_writers_new_address_was_lost() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 0);
    s.run(SECOND);
    s.lose(frames("prepared").from(2));
    s.start_move(writer.process, 2);
    s.stop_at(MoveStep::Prepared);
    super::arrive(&mut s, reader.process, 1);
    let due = s.now() + PROMISED;
    s.strike(Fault::Partition(vec![0, 1]));
    let read = s.start_read(reader, 8);
    s.run(2 * SECOND);
    s.strike(Fault::Partition(vec![0]));
    assert_eq!(s.within(due - s.now(), read), Err(CallError::WriterLost));
}

/// The peer is lost while the writer is sealed, and the mesh then starts a new session with it.
#[test]
fn a_writer_that_resumes_does_not_wait_anew_for_a_peer_that_was_lost_meanwhile() {
    for target in [2, 1] {
        let mut s = Scenario::new(3);
        let (writer, _reader) = s.pipe(0, 1);
        s.run(2 * SECOND);
        s.start_move(writer.process, target);
        s.stop_before(frames("seal"));
        let (from, to) = (vec![0], vec![1, 2]);
        s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
        s.endure(Fault::ArbiterDown, PROMISED);
        s.until("the writer resumes", |s| s.can_act(writer.process));
        let write = s.start_write(writer, 4_000);
        s.within(500 * MS, write).unwrap_err();
    }
}

/// No node would be the heir of a holder whose only reader is its own, so it must not wait for one.
#[test]
fn a_reader_that_wakes_beside_a_deposed_holder_is_told_at_once() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.close(pipe.elsewhere).unwrap();
    let read = s.start_read(pipe.at_holder, 8);
    s.run(PROMPT);
    let pause = s.strike(Fault::Pause(0));
    s.run(LONG);
    s.close(pipe.at_standby).unwrap();
    s.run(LONG);
    s.heal(pause);
    s.run(200 * MS);
    assert!(s.node(0).inboxes().is_empty(), "it has waited for an heir");
    s.within(300 * MS, read).unwrap_err();
    s.finish();
}

/// The writer's attach to the target is stuck behind its write, and that link's clock has only just started.
#[test]
fn a_writer_behind_a_wrong_mtu_is_told_in_time_though_its_reader_moves() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    s.run(2 * SECOND);
    s.start_move(reader.process, 2);
    s.stop_before(frames("seal"));
    let due = s.now() + PROMISED;
    s.strike(Fault::Cut { from: vec![0], to: vec![1, 2], one_way: true, traffic: Traffic::Large });
    s.hold(frames("attach").from(0));
    let write = s.start_write(writer, 4_000);
    let starvation = s.strike(Fault::Starve(2, 60 * SECOND));
    s.release(frames("seal"));
    s.run(2_500 * MS);
    s.heal(starvation);
    assert_eq!(s.within(due - s.now(), write), Err(CallError::Unknown));
}
