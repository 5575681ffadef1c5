//! A shared stream that has lost one copy and can get no verdict: limit C.
//!
//! It keeps its saved bytes, says that it waits, and goes on as soon as it may.

use crate::support::*;
use crate::surviving_copy::{fifo, fifo_with_one_reader, with_seed};

const MINUTE: Micros = 60 * SECOND;

/// A shared pipe with 24 saved bytes, five seconds after one of its copies has died with no arbiter.
fn stalled(holder_dies: bool) -> (Scenario, SharedPipe, driftline_sim::FaultId) {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(if holder_dies { 0 } else { pipe.standby }));
    s.run(PROMISED);
    (s, pipe, outage)
}

#[test]
fn saved_bytes_outlast_an_outage_of_the_arbiter_in_which_one_copy_dies() {
    for holder_dies in [false, true] {
        let (mut s, pipe, outage) = stalled(holder_dies);
        s.run(20 * MINUTE);
        s.heal(outage);
        s.run(PROMISED);
        s.write(pipe.writer, 8).unwrap();
        assert_eq!(s.read(pipe.elsewhere, 64), Ok(32));
        s.finish();
    }
}

#[test]
fn a_stream_that_waits_for_a_verdict_says_so_within_five_seconds() {
    for holder_dies in [false, true] {
        let (mut s, pipe, _) = stalled(holder_dies);
        let (read, write) = (s.start_read(pipe.elsewhere, 64), s.start_write(pipe.writer, 8));
        for call in [read, write] {
            assert_eq!(s.within(PROMPT, call), Err(CallError::ArbiterUnavailable));
        }
        let references = s.node(s.machine_of(pipe.elsewhere.process)).references();
        assert_eq!(references[0].blocked, Some(Blockage::NoVerdict));
        s.finish();
    }
}

/// Its claim may have been granted, so to refuse it could lose those bytes.
#[test]
fn a_read_that_cannot_be_taken_back_gets_its_bytes_after_the_verdict() {
    for holder_dies in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let outage = s.strike(Fault::ArbiterDown);
        s.strike(Fault::PowerLoss(if holder_dies { 0 } else { pipe.standby }));
        let read = s.start_read(pipe.elsewhere, 64);
        s.assert_waits(MINUTE, read);
        s.heal(outage);
        assert_eq!(bytes(s.within(PROMISED, read)), 24);
        s.finish();
    }
}

#[test]
fn copies_that_meet_again_need_no_verdict() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.strike(Fault::ArbiterDown);
    s.endure(isolation(pipe.standby, 5), 20 * SECOND);
    s.run(PROMISED);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

/// The standby has no reader, so it drops its copy while it is cut off, and can say so only later.
#[test]
fn a_standby_that_has_given_up_yields_when_it_is_back() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.run(SECOND);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    s.strike(Fault::ArbiterDown);
    s.endure(isolation(standby, 5), 20 * SECOND);
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
    s.finish();
}

#[test]
fn a_fifo_whose_readers_are_with_its_holder_needs_no_verdict() {
    for fault in [Fault::ArbiterDown, Fault::ArbiterForgets] {
        let mut s = Scenario::new(5);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        s.strike(Fault::PowerLoss(standby));
        s.strike(fault);
        let write = s.start_write(writer, 24);
        s.within(PROMISED, write).unwrap();
        assert_eq!(s.read(reader, 64), Ok(48));
        s.finish();
    }
}

#[test]
fn a_holder_whose_standby_has_lost_the_election_does_not_wait_for_the_arbiter() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    // In a brief cut the holder bids and wins, and is cut from the arbiter before it has heard so.
    let mute = s.strike(Fault::ArbiterMute);
    let cut = s.strike(isolation(pipe.standby, 5));
    s.stop_when_asked_by(0);
    s.run(10 * MS);
    s.strike(Fault::ArbiterCut(0));
    s.heal(mute);
    s.hold(all_frames(0, pipe.standby));
    s.heal(cut);
    s.stop_on(Mark::StandbyLost);
    s.release_all();
    let read = s.start_read(pipe.at_holder, 64);
    assert_eq!(bytes(s.within(PROMISED, read)), 24);
    s.finish();
}

#[test]
fn a_winner_needs_no_second_verdict_once_the_old_holder_is_back() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let pause = s.strike(Fault::Pause(0));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::ArbiterDown);
    s.heal(pause);
    let read = s.start_read(pipe.at_holder, 64);
    assert_eq!(bytes(s.within(PROMISED, read)), 24);
    s.finish();
}

#[test]
fn an_opening_of_a_fifo_that_waits_for_a_verdict_is_refused_whole() {
    let mut s = Scenario::new(5);
    let (writer, _, standby) = fifo_with_one_reader(&mut s);
    let away = s.other_than(&[0, standby]);
    let reader = s.open(away, fifo(Direction::Read));
    s.write(writer, 24).unwrap();
    s.run(SECOND);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    let cut = s.strike(Fault::ArbiterCut(0));
    s.strike(Fault::PowerLoss(standby));
    s.run(PROMISED);
    let late = s.spawn(away);
    let opening = s.start(late, fifo(Direction::Write));
    assert_eq!(s.within(PROMISED, opening), Err(CallError::ArbiterUnavailable));
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The holder has no reader and gives up while it is cut off. No verdict will ever come.
#[test]
fn a_holder_that_has_given_up_leaves_the_inbox_to_its_standby_when_it_is_back() {
    let mut s = Scenario::new(5);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    s.start_move(reader.process, standby);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    s.strike(Fault::ArbiterForgets);
    s.endure(Fault::Partition(vec![0]), LONG);
    s.run(PROMISED);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The other copy may have gone on and granted the bytes, so they cannot be read. But they are not
/// offered to `recover` either.
#[test]
#[should_panic(expected = "the saved bytes are gone")]
fn saved_bytes_can_be_recovered_when_the_verdict_is_forgotten_and_the_other_copy_is_dead() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.strike(Fault::ArbiterForgets);
    s.endure(Fault::PowerLoss(pipe.standby), LONG);
    s.run(LONG);
    let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert!(matches!(recovered, Ok(Reply::SetAside { .. })), "the saved bytes are gone");
}

/// The holder wakes to find its last reader's node lost, and so has dropped its own copy.
#[test]
fn a_standby_that_waits_with_a_reader_takes_no_empty_ledger_from_a_holder_that_is_back() {
    for seed in 0..10 {
        let mut s = with_seed(seed, 5);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        s.start_move(reader.process, standby);
        s.stop_after(frames("commit"));
        s.stop_after(frames("attach"));
        s.strike(Fault::ArbiterDown);
        s.endure(Fault::Pause(0), LONG);
        s.run(PROMISED);
        assert_eq!(s.read(reader, 64), Ok(24), "seed {seed}");
        s.finish();
    }
}

/// The wait is only for the sake of saved bytes.
#[test]
fn a_stream_with_no_saved_bytes_does_not_wait_for_a_verdict() {
    for holder_dies in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        let read = s.start_read(pipe.elsewhere, 64);
        s.run(PROMPT);
        s.strike(Fault::ArbiterDown);
        s.strike(Fault::PowerLoss(if holder_dies { 0 } else { pipe.standby }));
        s.run(PROMISED);
        assert!(matches!(s.poll(read), Some(Err(_))));
        assert!(s.status(pipe.elsewhere).reading_lost);
        s.finish();
    }
}
