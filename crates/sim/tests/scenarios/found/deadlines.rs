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
