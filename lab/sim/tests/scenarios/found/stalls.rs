//! Calls and moves that waited too long, and things that were never freed.

use driftline_sim::Conditions;

use super::{fifo, pipe_beside};
use crate::support::*;

#[test]
fn a_sender_whose_close_is_overtaken_by_the_carrier_is_freed() {
    let mut s = Scenario::new(3);
    let (carrier, first) = s.pipe(0, 1);
    let second = s.share(first, 1);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    s.share(reader, 0);
    let [to_carrier, to_passed] = [1, 0].map(|machine| frames("log-ack").to(machine));
    s.hold(to_carrier);
    let write = s.start_pass(carrier, 8, vec![writer.descriptor]);
    s.run(PROMPT);
    s.hold(to_passed);
    s.start_close(first);
    s.start_close(second);
    assert_eq!(s.result(write), Err(CallError::BrokenPipe));
    s.release(to_carrier);
    s.run(PROMPT);
    s.finish();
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

/// A FIFO on machine 0, with a standby, and another that was never told that it lost its
/// election. Returns the writer, the reader and the stale standby's machine.
fn with_a_stale_standby(s: &mut Scenario) -> (End, End, Machine) {
    let reader = s.open(0, fifo(Direction::Read));
    let writer = s.open(0, fifo(Direction::Write));
    s.run(SECOND);
    s.lose(frames("dismiss"));
    let [stale] = s.mirrors()[..] else { panic!("not one standby") };
    s.hold(all_frames(stale, 0));
    s.stop_on(Mark::HolderWon);
    s.run(PROMPT);
    s.release_all();
    s.run(SECOND);
    (writer, reader, stale)
}

#[test]
fn a_stale_standby_beside_the_holder_does_not_keep_the_name_of_a_fifo_that_has_ended() {
    let mut s = Scenario::new(3);
    let (writer, reader, stale) = with_a_stale_standby(&mut s);
    // In a later term, nothing else makes the stale standby ask.
    let cut = s.strike(Fault::ArbiterCut(0));
    s.hold(all_frames(0, s.other_than(&[0, stale])));
    s.stop_on(Mark::StandbyWon);
    s.heal(cut);
    s.release_all();
    s.run(LONG);
    assert_eq!(s.move_to(reader.process, stale), MoveOutcome::Completed);
    s.run(SECOND);
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "0 bytes, end");
    let opening = s.start(writer.process, fifo(Direction::Read));
    s.within(PROMISED, opening).unwrap();
    s.finish();
}

#[test]
fn a_deposed_holder_and_a_stale_standby_do_not_redirect_in_a_circle() {
    let mut s = Scenario::new(2);
    let (writer, ..) = with_a_stale_standby(&mut s);
    let cut = s.strike(Fault::ArbiterCut(0));
    s.lose(all_frames(0, 1));
    // The live standby wins its own question, and never hears of the common one.
    s.stop_on(Mark::StandbyLost);
    s.run(MS);
    s.strike(Fault::ArbiterCut(1));
    s.heal(cut);
    s.stop_on(Mark::HolderDeposed);
    s.release_and_reset();
    // The history has no fault for the lost frames, so it is not checked.
    assert_eq!(s.write(writer, 8), Err(CallError::Unknown));
    s.run(PROMISED);
    assert_eq!([0, 1].map(|it| s.node(it).usage().tombstones), [0, 0]);
}

#[test]
fn a_standby_that_asks_the_old_holder_during_a_swap_starts_no_election() {
    let mut s = Scenario::with(Setup { zones: vec![0, 0, 1], ..Setup::plain(3) });
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    s.start_move(reader.process, 1);
    s.stop_before(frames("handover"));
    s.set_duty(2, Duty::Draining);
    s.stop_after(frames("mirror-idle").from(2));
    s.run(3 * PROMPT);
    assert!(!s.log.contains(&Notice::Proposed(2)));
    s.finish();
}

#[test]
fn a_reader_that_a_failover_puts_back_into_a_message_is_freed_though_it_has_moved_on() {
    let mut s = Scenario::new(3);
    let beside = End { process: s.spawn(0), descriptor: Descriptor(0) };
    let (writer, first) = pipe_beside(&mut s, beside);
    let second = s.share(first, 0);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    assert_eq!(s.move_to(second.process, standby), MoveOutcome::Completed);
    let write = s.start_pass(writer, 8, vec![first.descriptor]);
    s.result(write).unwrap();
    s.run(PROMPT);
    s.lose(frames("confirm"));
    s.read(second, 8).unwrap();
    let down = s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(0));
    s.release_all();
    s.lose(frames("publish"));
    s.lose(frames("found"));
    s.run(2_500 * MS);
    s.start_move(second.process, s.other_than(&[0, standby]));
    s.run(SECOND / 2);
    s.start_close(second);
    s.heal(down);
    s.run(PROMISED);
    s.finish();
}

#[test]
fn a_draining_nodes_own_matchmaker_wakes_its_sharer_while_no_other_matchmaker_is_in_reach() {
    let mut s = Scenario::new(3);
    let listener = s.listen(0, 4);
    s.strike(isolation(0, 3));
    s.set_duty(0, Duty::Draining);
    s.run(LONG);
    s.start_accept(listener);
    let (_, connect) = s.start_connect(0);
    s.within(PROMISED, connect).unwrap();
    s.finish();
}

#[test]
fn an_opening_that_reaches_only_the_standby_of_a_healthy_holder_fails() {
    let mut s = Scenario::new(4);
    s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    let relay = s.other_than(&[0, standby]);
    let own = s.other_than(&[0, standby, relay]);
    for (a, b) in [(own, 0), (own, standby), (relay, 0)] {
        s.strike(Fault::cut(a, b));
    }
    let process = s.spawn(own);
    let opening = s.start(process, fifo(Direction::Write));
    assert_eq!(s.within(PROMISED, opening), Err(CallError::Lost));
    s.finish();
}

#[test]
fn a_connection_does_not_wait_for_a_second_matchmaker_though_the_first_has_left_the_roster() {
    let conditions = Conditions { lease: 3 * SECOND, ..Conditions::default() };
    let mut s = Scenario::with(Setup { conditions, ..Setup::plain(6) });
    let listener = s.listen(0, 4);
    s.run(SECOND);
    let empty: Vec<_> = (0..6).filter(|&it| s.node(it).holdings().matchmakers == 0).collect();
    s.strike(Fault::PowerLoss(empty[0]));
    let (_, connect) = s.start_connect(empty[1]);
    s.run(2 * SECOND);
    s.strike(Fault::PowerLoss(empty[2]));
    s.run(PROMPT);
    s.close(listener).unwrap();
    assert!(s.within(3 * SECOND, connect).is_err());
    s.finish();
}

#[test]
fn the_tombstone_of_a_beaten_standby_goes_though_the_winner_has_a_standby_of_that_term() {
    let mut s = Scenario::new(3);
    let (_, reader, stale) = with_a_stale_standby(&mut s);
    let other = s.other_than(&[0, stale]);
    assert_eq!(s.move_to(reader.process, other), MoveOutcome::Completed);
    s.run(SECOND);
    assert_eq!(s.mirrors(), [0]);
    s.until("the stale standby has gone", |s| s.node(stale).usage().mirrors == 0);
    s.run(3 * SECOND);
    assert_eq!(s.node(stale).usage().tombstones, 0);
    s.finish();
}
