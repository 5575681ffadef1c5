//! Second copies that were dropped too soon, or made too late.

use super::{pipe_beside, shared_at_home};
use crate::support::*;

#[test]
fn a_writer_that_joins_its_reader_settles_only_once_the_mirror_has_its_writes() {
    let mut s = Scenario::new(4);
    let (local, reader) = s.pipe(0, 0);
    s.write(local, 8).unwrap();
    let remote = s.share(local, s.other_than(&[0, s.mirrors()[0]]));
    s.hold(frames("feed"));
    s.write(remote, 24).unwrap();
    let tag = s.start_move(remote.process, 0);
    s.run(PROMPT);
    assert_eq!(s.node(s.other_than(&[0, s.mirrors()[0]])).copies().len(), 1);
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    assert_eq!(s.read(reader, 64), Ok(32));
    s.finish();
}

#[test]
fn an_outbox_keeps_a_write_whose_reading_a_failover_could_undo() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.hold(frames("feed"));
    s.start_read(pipe.at_holder, 64);
    s.run(PROMPT);
    assert!(s.node(1).copies().iter().any(|copy| copy.place == Place::Outbox));
    s.finish();
}

#[test]
fn one_lost_sign_does_not_cost_an_inbox_its_mirror() {
    let mut s = lossless(2);
    let (writer, _) = s.pipe(0, 0);
    s.write(writer, 24).unwrap();
    s.run(3 * SECOND);
    let signs =
        Fault::Cut { from: vec![1], to: vec![0], one_way: true, traffic: Traffic::Datagrams };
    s.endure(signs, SECOND);
    s.run(PROMISED);
    assert_eq!(s.marks().count(Mark::MirrorReplaced), 0);
    s.finish();
}

#[test]
fn a_node_that_was_slow_to_answer_is_still_a_better_mirror_than_none() {
    let mut s = lossless(2);
    let (writer, _) = s.pipe(0, 0);
    let pause = s.strike(Fault::Pause(1));
    let write = s.start_write(writer, 24);
    s.run(600 * MS);
    s.heal(pause);
    s.within(500 * MS, write).unwrap();
    s.finish();
}

#[test]
fn a_mirror_whose_holder_never_learnt_of_its_demotion_goes_in_the_end() {
    let mut s = Scenario::new(3);
    let (_, _, second) = shared_at_home(&mut s);
    let (from, to) = (s.mirrors(), vec![0]);
    s.strike(Fault::ArbiterDown);
    s.hold(frames("fed"));
    s.start_close(second);
    s.run(PROMPT);
    s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::Links });
    s.run(LONG);
    s.finish();
}

#[test]
fn a_roster_that_the_arbiter_lost_leaves_every_node_a_possible_mirror() {
    for survivor in 1..6 {
        let mut s = Scenario::new(6);
        let (writer, _) = s.pipe(0, 0);
        (1..6).for_each(|machine| _ = s.strike(Fault::ArbiterCut(machine)));
        s.strike(Fault::ArbiterForgets);
        s.run(LONG);
        for machine in (1..6).filter(|&machine| machine != survivor) {
            s.strike(Fault::PowerLoss(machine));
        }
        let write = s.start_write(writer, 24);
        s.within(PROMISED, write).unwrap();
    }
}

#[test]
fn a_write_that_is_dropped_unread_before_it_has_a_second_copy_is_refused() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(0, 0);
    let write = s.start_write(writer, 24);
    s.close(reader).unwrap();
    assert_eq!(s.result(write), Err(CallError::BrokenPipe));
    s.finish();
}

#[test]
fn a_mirror_is_sought_nearby_when_the_whole_other_zone_is_lost() {
    let zones = [0, 0].into_iter().chain([1; 14]).collect();
    let mut s = Scenario::with(Setup { zones, ..Setup::plain(16) });
    let (writer, _) = s.pipe(0, 0);
    (2..16).for_each(|machine| _ = s.strike(Fault::PowerLoss(machine)));
    let write = s.start_write(writer, 24);
    s.within(2 * SECOND, write).unwrap();
    s.finish();
}

#[test]
fn a_standby_that_asks_the_old_holder_during_a_swap_starts_no_election() {
    let mut s = Scenario::with(Setup { zones: vec![0, 0, 1], ..Setup::plain(3) });
    let reader = s.open(0, super::fifo(Direction::Read));
    s.run(SECOND);
    s.start_move(reader.process, 1);
    s.stop_before(frames("handover"));
    s.set_duty(2, Duty::Draining);
    s.stop_after(frames("mirror-idle").from(2));
    s.run(3 * PROMPT);
    assert!(!s.log.contains(&Notice::Proposed(2)));
    s.finish();
}

/// Both have been passed over, and the one that was so longer ago still has its offer and cannot answer.
#[test]
fn a_node_whose_offer_a_reset_has_lost_is_asked_again() {
    for (a, b) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
        let mut s = Scenario::new(3);
        let (writer, _) = s.pipe(0, 0);
        s.lose(frames("offer"));
        let write = s.start_write(writer, 8);
        s.run(SECOND);
        s.release_all();
        s.break_link(a, b);
        s.within(SECOND, write).expect("saved");
        s.release_and_reset();
        s.finish();
    }
}

#[test]
fn a_search_for_a_mirror_does_not_wait_for_nodes_that_have_long_been_silent() {
    for survivor in 1..6 {
        let mut s = Scenario::new(6);
        let (writer, _) = s.pipe(0, 0);
        (1..6).filter(|&it| it != survivor).for_each(|it| _ = s.strike(Fault::PowerLoss(it)));
        s.run(3 * SECOND);
        let write = s.start_write(writer, 8);
        s.within(3 * PROMPT, write).unwrap();
        s.finish();
    }
}

#[test]
fn a_node_whose_roster_lists_only_the_dead_puts_its_mirror_on_a_node_that_it_hears() {
    let mut s = Scenario::new(2);
    s.strike(Fault::ArbiterCut(0));
    s.endure(Fault::PowerLoss(1), PROMPT);
    s.run(PROMISED);
    let beside = End { process: s.spawn(1), descriptor: Descriptor(0) };
    let (writer, _) = pipe_beside(&mut s, beside);
    s.write(writer, 8).unwrap();
    assert_eq!(s.move_to(writer.process, 0), MoveOutcome::Completed);
    s.finish();
}

/// The loser keeps its copy for the second round, and the winner gives it another. Both have the same
/// questions, and a verdict names only their node.
#[test]
fn a_node_with_two_copies_does_not_take_over_twice() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let (reader, second) = (pipe.elsewhere, s.machine_of(pipe.elsewhere.process));
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    // The holder's reader leaves, so the holder seeds a second standby on another reader's node.
    s.start_close(pipe.at_holder);
    s.stop_after(frames("seed").to(second));
    s.strike(Fault::PowerLoss(0));
    let cut = s.strike(Fault::ArbiterCut(second));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::ArbiterCut(pipe.standby));
    s.hold(frames("seed").to(second));
    s.heal(cut);
    s.stop_on(Mark::StandbyLost);
    s.release_all();
    s.stop_after(frames("seed").to(second));
    s.strike(Fault::PowerLoss(pipe.standby));
    assert_eq!(s.read(reader, 64), Ok(24));
    assert_eq!(s.move_to(reader.process, 1), MoveOutcome::Completed);
    s.run(LONG);
    s.close(pipe.writer).unwrap();
    assert_eq!(s.drain(reader), "0 bytes, end");
    s.finish();
}
