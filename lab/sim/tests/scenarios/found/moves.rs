//! Moves that were misreported, or that lost a process or its peers, or put off an error.

use super::pipe_beside;
use crate::support::*;

#[test]
fn two_deadlines_in_a_row_do_not_leave_a_move_unconfirmed() {
    let mut s = Scenario::new(4);
    let (writer, _) = s.pipe(0, 1);
    let (passed, _) = pipe_beside(&mut s, writer);
    s.strike(Fault::PowerLoss(1));
    // When this write fails, nobody is left to speak for the seat of what it passes.
    s.start_pass(writer, 24, vec![passed.descriptor]);
    s.run(2_700 * MS);
    assert_eq!(s.move_to(writer.process, 2), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn a_source_that_wakes_does_not_seal_for_a_target_that_died_meanwhile() {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let tag = s.start_move(process, 1);
    s.stop_after(frames("state"));
    let pause = s.strike(Fault::Pause(0));
    s.run(PROMPT);
    s.strike(Fault::Crash(1));
    // So no verdict could bring a sealed process back.
    s.strike(Fault::ArbiterDown);
    s.run(LONG);
    s.heal(pause);
    assert!(matches!(s.outcome(tag), MoveOutcome::Refused(_)));
    s.finish();
}

#[test]
fn a_greeting_that_sat_out_a_pause_does_not_put_off_a_countdown() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 0);
    let read = s.start_read(reader, 64);
    // Both at once, so that their targets are strangers.
    s.start_move(writer.process, 1);
    s.start_move(reader.process, 2);
    s.stop_before(all_frames(1, 2));
    let pause = s.strike(Fault::Pause(2));
    s.release_all();
    s.run(PROMPT);
    s.strike(Fault::PowerLoss(1));
    s.run(2 * SECOND);
    s.heal(pause);
    assert_eq!(s.within(3 * SECOND, read), Err(CallError::WriterLost));
}

#[test]
fn a_writer_that_missed_the_push_counts_down_from_when_the_inbox_left() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    s.lose(frames("moved"));
    s.start_move(reader.process, 2);
    s.stop_after(frames("commit"));
    s.strike(Fault::PowerLoss(2));
    s.run(3 * SECOND);
    let write = s.start_write(writer, 24);
    s.within(2 * SECOND, write).unwrap_err();
}

#[test]
fn ends_that_have_both_moved_meet_though_their_old_node_and_most_others_fail() {
    for targets in [[1, 2], [3, 4], [5, 6], [2, 7]] {
        let mut s = lossless(8);
        let (writer, reader) = s.pipe(0, 0);
        ["attach", "moved", "redirect"].into_iter().for_each(|kind| s.lose(frames(kind)));
        for (end, target) in [writer, reader].into_iter().zip(targets) {
            s.start_move(end.process, target);
            s.stop_after(frames("commit"));
        }
        for machine in (0..8).filter(|machine| !targets.contains(machine)) {
            s.strike(Fault::PowerLoss(machine));
        }
        s.release_all();
        s.write(writer, 24).unwrap();
        s.finish();
    }
}

#[test]
fn a_sign_that_sat_out_a_pause_does_not_put_off_the_countdown_of_what_arrives() {
    let mut s = Scenario::new(3);
    let (writer, _) = s.pipe(0, 1);
    s.strike(Fault::PowerLoss(1));
    let due = s.now() + PROMISED;
    let write = s.start_write(writer, 24);
    s.run(2_700 * MS);
    let pause = s.strike(Fault::Pause(2));
    s.start_move(writer.process, 2);
    let (from, to) = (vec![0], vec![2]);
    s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Datagrams });
    s.run(1_200 * MS);
    s.heal(pause);
    s.within(due - s.now(), write).unwrap_err();
    s.finish();
}

#[test]
fn a_target_is_not_drained_while_only_it_can_end_its_sources_doubt() {
    // The partition takes the source out of the roster.
    for fault in [isolation(0, 4), Fault::Partition(vec![0])] {
        let mut s = Scenario::new(4);
        let process = s.spawn(0);
        let tag = s.start_move(process, 1);
        s.stop_at(MoveStep::Sealed { buffered: 0 });
        s.lose(frames("seal"));
        let cut = s.strike(fault);
        s.strike(Fault::ArbiterForgets);
        s.run(LONG);
        s.set_duty(1, Duty::Draining);
        s.run(2 * LONG);
        assert_eq!(s.node(1).duty(), Duty::Draining);
        s.heal(cut);
        assert!(matches!(s.outcome(tag), MoveOutcome::Refused(_)));
        s.until("it is drained", |s| s.node(1).duty() == Duty::Drained);
    }
}

/// Neither end's cargo knows where the other went, so only the directory can bring them together.
#[test]
fn ends_that_leave_one_node_at_once_meet_though_it_dies() {
    // Among so many nodes, few keep a part of the directory, and so the holder is not asked itself.
    for reader_to in 2..6 {
        let mut s = lossless(48);
        let (writer, reader) = s.pipe(0, 0);
        s.hold(frames("prepared"));
        s.start_move(writer.process, 1);
        s.start_move(reader.process, reader_to);
        s.stop_at(MoveStep::Prepared);
        s.stop_at(MoveStep::Prepared);
        s.strike(Fault::PowerLoss(0));
        s.release_all();
        s.write(writer, 24).unwrap();
        assert_eq!(s.read(reader, 64), Ok(24));
    }
}

#[test]
fn ends_that_leave_one_node_at_once_meet_though_no_other_node_is_in_reach() {
    for (reader_to, reader_first) in (2..6).flat_map(|to| [(to, false), (to, true)]) {
        let mut s = lossless(48);
        let (writer, reader) = s.pipe(0, 0);
        s.hold(frames("prepared"));
        let mut moves = [(writer.process, 1), (reader.process, reader_to)];
        moves.rotate_left(reader_first.into());
        moves.into_iter().for_each(|(process, to)| _ = s.start_move(process, to));
        s.stop_at(MoveStep::Prepared);
        s.stop_at(MoveStep::Prepared);
        s.strike(Fault::PowerLoss(0));
        s.strike(division(&[1, reader_to], 48));
        s.release_all();
        s.write(writer, 24).unwrap();
        assert_eq!(s.read(reader, 64), Ok(24));
    }
}
