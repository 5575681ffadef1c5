//! A reader that has been given up still gets the bytes that were saved before, and then its error.

use driftline_sim::FaultId;

use crate::support::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

pub const MACHINES: usize = 5;
const FAULTS: [fn(Machine) -> Fault; 3] =
    [Fault::Pause, |it| isolation(it, MACHINES), |it| Fault::Partition(vec![it])];

/// A pipe with 24 saved bytes, a reader at its holder, and one on a node with no copy.
pub fn two_sharers(seed: u64) -> (Scenario, SharedPipe, Machine) {
    let mut s = with_seed(seed, MACHINES);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.run(SECOND);
    let away = s.machine_of(pipe.elsewhere.process);
    (s, pipe, away)
}

pub fn drains(mut s: Scenario, reader: End, expected: &str) -> Result<(), String> {
    let got = s.drain(reader);
    if got != expected {
        return Err(got);
    }
    s.finish();
    Ok(())
}

fn copy_and_close(s: &mut Scenario, end: End, to: Machine) -> End {
    let duplicate = s.share(end, to);
    _ = s.close(end);
    duplicate
}

#[test]
fn a_last_reader_moves_away_from_both_copies() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(1, 0);
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    s.write(writer, 24).unwrap();
    s.run(2 * SECOND);
    let target = s.other_than(&[0, 1, s.mirrors()[0]]);
    s.lose(frames("offer"));
    s.start_move(reader.process, target);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    s.endure(isolation(target, 4), LONG);
    s.release_and_reset();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The other sharer goes before the first is given up, after that, or once it is back.
#[test]
fn a_straggler_gets_what_a_sharer_has_left_that_closed_or_was_killed() {
    for fault in FAULTS {
        for goes_at in [SECOND, 6 * SECOND, 12 * SECOND] {
            holds_for_every_seed(|seed| {
                let (mut s, pipe, away) = two_sharers(seed);
                let fault = s.strike(fault(away));
                s.run(goes_at.min(LONG));
                let go = |s: &mut Scenario| match seed % 2 {
                    0 => _ = s.start_close(pipe.at_holder),
                    _ => _ = s.strike(Fault::Kill(pipe.at_holder.process)),
                };
                if goes_at < LONG {
                    go(&mut s);
                    s.run(LONG - goes_at);
                }
                s.heal(fault);
                s.run(goes_at.saturating_sub(LONG) + seed * 100 * MS);
                if goes_at >= LONG {
                    go(&mut s);
                }
                drains(s, pipe.elsewhere, "24 bytes, Lost")
            });
        }
    }
}

#[test]
fn a_straggler_gets_what_a_sharer_has_left_whose_node_died() {
    for fault in FAULTS {
        for dies_at in [0, 2 * SECOND, 4_500 * MS, 6 * SECOND] {
            holds_for_every_seed(|seed| {
                let (mut s, pipe, away) = two_sharers(seed);
                let is_unaware = fault(away) == Fault::Pause(away) && dies_at < 4 * SECOND;
                let fault = s.strike(fault(away));
                s.run(dies_at);
                s.strike(if seed % 2 == 0 { Fault::PowerLoss(0) } else { Fault::Crash(0) });
                s.run(2 * LONG - dies_at);
                s.heal(fault);
                // A node that the holder has not given up wakes, and asks after that for 250 ms. If the standby finds the
                // reader by then, that keeps its seat, and hears of the loss as any reader does.
                let (canvass, asking) = (frames("canvass").to(away), 250 * MS);
                let (before, wait) = (s.delivered(canvass), seed / 2 * 300 * MS);
                s.run(wait.min(asking));
                let is_kept = is_unaware && s.delivered(canvass) > before;
                s.run(wait.saturating_sub(asking));
                let expected = if is_kept { "24 bytes, WriterLost, end" } else { "24 bytes, Lost" };
                drains(s, pipe.elsewhere, expected).map_err(|it| format!("{dies_at}: {it}"))
            });
        }
    }
}

/// The grant is set aside when its reader is given up, and that reader has never seen it.
#[test]
fn a_read_that_waits_through_a_pause_gets_the_grant_that_went_missing() {
    holds_for_every_seed(|seed| {
        let (mut s, pipe, away) = two_sharers(seed);
        s.lose(frames("granted"));
        let read = s.start_read(pipe.elsewhere, 8);
        s.stop_after(frames("claim"));
        s.run(PROMPT);
        s.release_all();
        let pause = s.strike(Fault::Pause(away));
        s.close(pipe.at_holder).unwrap();
        s.run(LONG);
        s.heal(pause);
        assert_eq!(bytes(s.result(read)), 8);
        drains(s, pipe.elsewhere, "16 bytes, Lost")
    });
}

/// That grant is all that the straggler is owed, as the queue is empty and another reader is left.
#[test]
fn a_paused_read_gets_a_missing_grant_that_emptied_the_queue() {
    holds_for_every_seed(|seed| {
        let (mut s, pipe, away) = two_sharers(seed);
        s.lose(frames("granted"));
        let read = s.start_read(pipe.elsewhere, 24);
        s.stop_after(frames("claim"));
        s.run(PROMPT);
        s.release_all();
        s.endure(Fault::Pause(away), LONG);
        assert_eq!(bytes(s.result(read)), 24);
        drains(s, pipe.elsewhere, "0 bytes, Lost")
    });
}

#[test]
fn the_grant_of_a_refused_read_rejoins_a_queue_that_it_emptied() {
    for by_straggler in [false, true] {
        let (mut s, pipe, cut) = refused_grant(24);
        s.heal(cut);
        s.run(PROMISED);
        let read = s.start_read(if by_straggler { pipe.elsewhere } else { pipe.at_holder }, 64);
        assert_eq!(bytes(s.within(PROMISED, read)), 24);
        s.finish();
    }
}

#[test]
fn the_last_grant_that_a_straggler_turns_out_to_have_had_is_not_recovered() {
    let (mut s, pipe, away) = two_sharers(0);
    s.lose(frames("confirm"));
    assert_eq!(s.read(pipe.elsewhere, 24), Ok(24));
    s.run(PROMPT);
    s.release_all();
    s.endure(Fault::Pause(away), LONG);
    s.run(PROMISED);
    let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert_eq!(recovered, Err(CallError::WouldBlock));
    s.finish();
}

#[test]
fn a_straggler_does_not_get_a_grant_that_another_reader_has_recovered() {
    let (mut s, pipe, away) = two_sharers(0);
    s.lose(frames("granted"));
    let read = s.start_read(pipe.elsewhere, 8);
    s.stop_after(frames("claim"));
    s.run(PROMPT);
    s.release_all();
    let pause = s.strike(Fault::Pause(away));
    s.run(LONG);
    let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert!(matches!(recovered, Ok(Reply::SetAside { maybe_delivered: true, .. })));
    s.heal(pause);
    assert_eq!(s.result(read), Err(CallError::Lost));
    assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
    s.finish();
}

#[test]
fn a_grant_that_a_straggler_turns_out_to_have_had_is_not_recovered() {
    let (mut s, pipe, away) = two_sharers(0);
    s.lose(frames("confirm"));
    assert_eq!(s.read(pipe.elsewhere, 8), Ok(8));
    s.run(PROMPT);
    s.release_all();
    s.endure(Fault::Pause(away), LONG);
    assert_eq!(s.read(pipe.elsewhere, 8), Ok(8));
    let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert_eq!(recovered, Err(CallError::WouldBlock));
    s.finish();
}

/// Guarantees 13 and 17. Nobody waits for the straggler, nor it for anybody. `Lost` is its last word.
#[test]
fn a_straggler_holds_up_no_error() {
    let (mut s, pipe, away) = two_sharers(0);
    let (loss, cut) = (s.watch_for_loss(pipe.writer), s.strike(isolation(away, MACHINES)));
    let own_loss = s.watch_for_loss(pipe.elsewhere);
    s.close(pipe.at_holder).unwrap();
    s.within(PROMISED, loss).unwrap();
    s.within(PROMPT * 5, own_loss).unwrap();
    let read = s.start_read(pipe.elsewhere, 64);
    assert_eq!(s.within(PROMPT * 4, read), Err(CallError::CutOff));
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.drain(pipe.elsewhere), "24 bytes, Lost");
    assert_eq!(s.read(pipe.elsewhere, 64), Err(CallError::Lost));
    assert!((0..MACHINES).all(|it| s.node(it).usage().buffered_bytes == 0));
    s.finish();
}

/// It costs nothing once the bytes that it was owed have been read.
#[test]
fn a_straggler_is_forgotten_when_another_has_read_its_bytes() {
    let (mut s, pipe, away) = two_sharers(0);
    s.strike(Fault::PowerLoss(away));
    s.run(LONG);
    s.write(pipe.writer, 8).unwrap();
    assert_eq!(s.holder().1.ends.len(), 3);
    assert_eq!(s.read(pipe.at_holder, 24), Ok(24));
    assert_eq!(s.holder().1.ends.len(), 2);
    s.finish();
}

#[test]
fn a_straggler_leaves_later_bytes_to_the_readers_that_are_left() {
    let (mut s, pipe, away) = two_sharers(0);
    s.endure(Fault::Pause(away), LONG);
    s.run(2 * PROMISED);
    s.write(pipe.writer, 8).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    assert_eq!(s.read(pipe.elsewhere, 64), Err(CallError::Lost));
    assert_eq!(s.read(pipe.at_holder, 64), Ok(8));
    s.finish();
}

/// Once no other reader is left, nobody else could get the later bytes.
#[test]
fn a_straggler_gets_later_bytes_too_if_the_last_reader_has_left_them() {
    let (mut s, pipe, away) = two_sharers(0);
    s.endure(Fault::Pause(away), LONG);
    s.run(2 * PROMISED);
    s.write(pipe.writer, 8).unwrap();
    s.close(pipe.at_holder).unwrap();
    drains(s, pipe.elsewhere, "32 bytes, Lost").unwrap();
}

/// No timer frees the bytes. A restart of the straggler's node does.
#[test]
fn the_bytes_wait_until_the_stragglers_node_is_back_or_has_restarted() {
    for restarts in [false, true] {
        let (mut s, pipe, away) = two_sharers(0);
        let fault = s.strike(if restarts { Fault::PowerLoss(away) } else { Fault::Pause(away) });
        s.close(pipe.at_holder).unwrap();
        s.run(900 * SECOND);
        assert_eq!(s.holder().1.queued_bytes, 24);
        s.heal(fault);
        s.run(PROMISED);
        if !restarts {
            assert_eq!(s.drain(pipe.elsewhere), "24 bytes, Lost");
        }
        s.run(PROMISED);
        assert!((0..MACHINES).all(|it| s.node(it).usage().buffered_bytes == 0));
        s.finish();
    }
}

/// The end lies in an unread message on the node that is cut off.
#[test]
fn a_reading_end_in_a_message_outlasts_a_fault_of_its_node() {
    for fault in FAULTS {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, MACHINES);
            let (sender, receiver) = s.socket_pair(Framing::Messages, 0, 4);
            let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
                panic!("no pipe")
            };
            let writer = s.hand_over(End { descriptor: writer.descriptor, ..sender }, 1);
            s.write(writer, 24).unwrap();
            s.lose(frames("offer").to(4));
            let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
            s.result(sending).unwrap();
            let fault = s.strike(fault(4));
            s.close(End { descriptor: reader.descriptor, ..sender }).unwrap();
            s.run(LONG);
            s.release_all();
            s.heal(fault);
            s.run(seed * 200 * MS);
            let receiving = s.start_read(receiver, 8);
            let Ok(Reply::Data { passed, .. }) = s.result(receiving) else { panic!("no message") };
            drains(s, End { descriptor: passed[0].descriptor, ..receiver }, "24 bytes, Lost")
        });
    }
}

/// The message arrives, but its sender never hears so, and gives the end in it up.
#[test]
fn a_reading_end_outlasts_a_write_whose_outcome_is_unknown() {
    let mut s = Scenario::new(MACHINES);
    let (sender, receiver) = s.socket_pair(Framing::Messages, 0, 4);
    let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
        panic!("no pipe")
    };
    let writer = s.hand_over(End { descriptor: writer.descriptor, ..sender }, 1);
    s.write(writer, 24).unwrap();
    s.lose(frames("offer").to(4));
    let receiving = s.start_read(receiver, 8);
    let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
    s.start_close(End { descriptor: reader.descriptor, ..sender });
    let Ok(Reply::Data { passed, .. }) = s.result(receiving) else { panic!("no message") };
    s.endure(isolation(4, MACHINES), LONG);
    s.release_all();
    assert_eq!(s.result(sending), Err(CallError::Unknown));
    s.run(PROMISED);
    assert_eq!(s.drain(End { descriptor: passed[0].descriptor, ..receiver }), "24 bytes, Lost");
    s.finish();
}

/// Guarantee 3. The message is not dropped, so the end in it has not been closed.
#[test]
fn an_end_in_a_message_that_is_kept_for_a_straggler_does_not_close_cleanly() {
    let (mut s, pipe, away) = two_sharers(0);
    let Ok(Reply::Pair(peer, end)) = s.call(pipe.writer.process, Request::Pipe) else {
        panic!("no pipe")
    };
    let sending = s.start_pass(pipe.writer, 8, vec![end.descriptor]);
    s.result(sending).unwrap();
    s.close(End { descriptor: end.descriptor, ..pipe.writer }).unwrap();
    let pause = s.strike(Fault::Pause(away));
    s.run(LONG);
    s.close(pipe.at_holder).unwrap();
    assert_eq!(
        s.drain(End { descriptor: peer.descriptor, ..pipe.writer }),
        "0 bytes, WriterLost, end"
    );
    s.heal(pause);
    assert_eq!(s.drain(pipe.elsewhere), "32 bytes, Lost");
    s.finish();
}

/// The read waits at the standby for a verdict. The holder wakes, gives that reader up for the sake of
/// its own, and takes the standby back.
#[test]
fn a_read_that_waits_at_the_standby_goes_back_to_a_holder_that_has_given_it_up() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.strike(Fault::ArbiterDown);
        let pause = s.strike(Fault::Pause(0));
        let reader = if seed % 2 == 0 { pipe.at_standby } else { pipe.elsewhere };
        let read = s.start_read(reader, 64);
        s.run(LONG);
        s.heal(pause);
        s.persist(PROMISED, reader, read)
            .map(drop)
            .map_err(|error| format!("the read got {error:?}"))
    });
}

/// The standby dies while the last reader is out of reach, so the holder has the only copy.
#[test]
fn a_straggler_gets_its_bytes_though_the_standby_dies_during_its_fault() {
    for fault in FAULTS {
        for dies_at in [0, 2 * SECOND, 3_500 * MS, 4_300 * MS, 6 * SECOND] {
            holds_for_every_seed(|seed| {
                let (mut s, pipe, away) = two_sharers(seed);
                let fault = s.strike(fault(away));
                s.start_close(pipe.at_holder);
                s.run(dies_at);
                let standby = s.mirrors().into_iter().find(|&it| it != away).unwrap();
                s.strike([Fault::PowerLoss, Fault::Crash][seed as usize % 2](standby));
                s.run(2 * LONG - dies_at);
                s.heal(fault);
                s.run(seed / 2 * 300 * MS);
                drains(s, pipe.elsewhere, "24 bytes, Lost").map_err(|it| format!("{dies_at}: {it}"))
            });
        }
    }
}

/// The node that has the queue, or the dormant standby of a holder that has died, is taken out.
#[test]
fn a_stragglers_bytes_outlive_the_drain_of_their_node() {
    for fault in FAULTS {
        for holder_dies in [false, true] {
            holds_for_every_seed(|seed| {
                let (mut s, pipe, away) = two_sharers(seed);
                let fault = s.strike(fault(away));
                let drained = if holder_dies { s.mirrors()[0] } else { 0 };
                match holder_dies {
                    true => _ = s.strike(Fault::PowerLoss(0)),
                    false => _ = s.start(pipe.at_holder.process, Request::Exit),
                }
                s.run(seed * 600 * MS);
                s.start(pipe.at_standby.process, Request::Exit);
                s.set_duty(drained, Duty::Draining);
                if !s.drains_within(60 * SECOND, &[drained]) {
                    return Err(format!("{holder_dies}: {:?}", s.node(drained).holdings()));
                }
                s.strike(Fault::PowerLoss(drained));
                s.run(LONG);
                s.heal(fault);
                s.run(PROMISED);
                drains(s, pipe.elsewhere, "24 bytes, Lost")
                    .map_err(|it| format!("{holder_dies}: {it}"))
            });
        }
    }
}

/// Guarantee 8. The holder that the draining standby has outbid was only paused, and has a reader too.
#[test]
fn a_drained_standby_and_a_waking_holder_deliver_each_byte_once() {
    holds_for_every_seed(|seed| {
        let (mut s, pipe, away) = two_sharers(seed);
        let standby = s.mirrors()[0];
        let pauses = [0, away].map(|it| s.strike(Fault::Pause(it)));
        s.run(LONG);
        assert!(s.drains_within(60 * SECOND, &[standby]));
        s.run(seed * 300 * MS);
        pauses.into_iter().for_each(|pause| s.heal(pause));
        s.run(PROMISED);
        let first = s.read(pipe.at_holder, 8).unwrap_or(0);
        drains(s, pipe.elsewhere, &format!("{} bytes, Lost", 24 - first))
    });
}

fn dormant_standby_without_a_verdict() -> (Scenario, Machine) {
    let (mut s, _, away) = two_sharers(0);
    let standby = s.mirrors()[0];
    s.strike(Fault::PowerLoss(away));
    s.strike(Fault::PowerLoss(0));
    s.run(LONG);
    s.endure(Fault::ArbiterForgets, 0);
    s.run(LONG);
    (s, standby)
}

/// The dormant copy may be the last, and without a verdict it can neither be served nor be handed on.
#[test]
#[should_panic(expected = "the drain waits for a dead node")]
fn a_dormant_standby_is_drained_though_its_verdict_is_forgotten() {
    let (mut s, standby) = dormant_standby_without_a_verdict();
    assert!(s.drains_within(60 * SECOND, &[standby]), "the drain waits for a dead node");
}

/// The message is for a receiver on machine 4, which holds the pipe. Machine 0 stands by.
fn reader_in_a_message() -> (Scenario, End) {
    let mut s = with_seed(0, MACHINES);
    let (sender, receiver) = s.socket_pair(Framing::Messages, 0, 4);
    let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
        panic!("no pipe")
    };
    s.write(End { descriptor: writer.descriptor, ..sender }, 24).unwrap();
    let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
    s.result(sending).unwrap();
    for end in [reader, writer] {
        s.close(End { descriptor: end.descriptor, ..sender }).unwrap();
    }
    s.run(3 * SECOND);
    (s, receiver)
}

fn standby_of_a_reader_that_died_in_a_message() -> (Scenario, Machine) {
    let (mut s, _) = reader_in_a_message();
    s.endure(Fault::Crash(4), 7 * SECOND);
    s.run(25 * SECOND);
    (s, 0)
}

#[test]
fn a_drain_keeps_the_bytes_of_a_reader_whose_message_had_just_left_a_node_that_is_back() {
    let (mut s, receiver) = reader_in_a_message();
    s.start_move(receiver.process, 2);
    s.stop_after(frames("commit"));
    let cut = s.strike(isolation(2, MACHINES));
    s.endure(Fault::Crash(4), 7 * SECOND);
    s.run(25 * SECOND);
    s.drains_within(60 * SECOND, &[0]);
    s.heal(cut);
    s.run(PROMISED);
    let reader = crate::passed_readers::receive(&mut s, receiver);
    assert_eq!(s.read(reader, 64), Ok(24));
}

/// A restart does not prove to the copy that a reader in a message had not left that node.
#[test]
#[should_panic(expected = "the drain waits for a dead reader")]
fn a_standby_is_drained_though_its_reader_died_in_a_message_on_a_node_that_is_back() {
    let (mut s, standby) = standby_of_a_reader_that_died_in_a_message();
    assert!(s.drains_within(60 * SECOND, &[standby]), "the drain waits for a dead reader");
}

#[test]
fn the_node_of_a_last_copy_is_drained_once_the_nodes_that_it_misses_are_declared_dead() {
    for stage in [dormant_standby_without_a_verdict, standby_of_a_reader_that_died_in_a_message] {
        let (mut s, standby) = stage();
        assert!(!s.drains_within(15 * SECOND, &[standby]));
        s.declare_the_dead();
        assert!(s.drains_within(10 * SECOND, &[standby]), "{:?}", s.node(standby).holdings());
        s.finish();
    }
}

/// Everybody else has closed in good order. Both copies are handed on, and the bytes are kept.
#[test]
fn a_straggler_of_a_broken_pipe_holds_up_no_drain() {
    for fault in [Fault::PowerLoss, Fault::Pause] {
        let (mut s, pipe, away) = two_sharers(0);
        s.close(pipe.writer).unwrap();
        let struck = s.strike(fault(away));
        s.run(LONG);
        s.close(pipe.at_holder).unwrap();
        s.run(2 * SECOND);
        for machine in [0, s.mirrors()[0]] {
            assert!(s.drains_within(30 * SECOND, &[machine]), "the drain waits for a straggler");
        }
        assert_eq!((s.holder().1.queued_bytes, s.mirrors().len()), (24, 1));
        s.heal(struck);
        s.run(PROMISED);
        if matches!(fault(away), Fault::Pause(_)) {
            assert_eq!(s.drain(pipe.elsewhere), "24 bytes, Lost");
        }
        s.finish();
    }
}

/// The queue has had no time to follow. Each read must end within 5 s, and none may cost it the bytes.
#[test]
fn a_last_reader_that_reads_during_a_cut_gets_its_bytes_afterwards() {
    for cut in &FAULTS[1..] {
        holds_for_every_seed(|seed| {
            let (mut s, pipe, away) = two_sharers(seed);
            match seed % 2 {
                0 => _ = s.start_close(pipe.at_holder),
                _ => _ = s.strike(Fault::Kill(pipe.at_holder.process)),
            }
            let cut = s.strike(cut(away));
            for limit in [PROMISED, SECOND, SECOND] {
                let read = s.start_read(pipe.elsewhere, 64);
                assert_eq!(s.within(limit, read), Err(CallError::CutOff));
                assert_eq!(s.status(pipe.elsewhere).writers_lost, 1);
            }
            s.heal(cut);
            s.run(PROMISED);
            drains(s, pipe.elsewhere, "24 bytes, Lost")
        });
    }
}

/// Guarantee 13. To be told that it would have to wait would show the reader nothing wrong.
#[test]
fn each_poll_of_a_reader_that_is_cut_off_is_refused() {
    let (mut s, pipe, away) = two_sharers(0);
    s.strike(isolation(away, MACHINES));
    s.run(LONG);
    let read = Request::Read { from: pipe.elsewhere.descriptor, max: 8 };
    let polls = [(); 2].map(|()| s.start_timed(pipe.elsewhere.process, read.clone(), Some(0)));
    assert_eq!(polls.map(|it| s.within(SECOND, it)), [(); 2].map(|()| Err(CallError::CutOff)));
}

/// Limit C. Neither copy has died.
#[test]
fn a_reader_that_reads_while_both_copies_are_paused_gets_its_bytes_afterwards() {
    holds_for_every_seed(|seed| {
        let (mut s, pipe, _) = two_sharers(seed);
        let pauses = [0, s.mirrors()[0]].map(|it| s.strike(Fault::Pause(it)));
        let read = s.start_read(pipe.elsewhere, 64);
        assert_eq!(s.within(PROMISED, read), Err(CallError::CutOff));
        pauses.into_iter().for_each(|pause| s.heal(pause));
        s.close(pipe.at_holder).unwrap();
        s.run(PROMISED);
        drains(s, pipe.elsewhere, "24 bytes, Lost")
    });
}

/// Guarantee 13. One copy is dead and stays off. The other has gone on, and has nothing left for it.
#[test]
fn a_straggler_is_lost_for_good_once_a_holder_has_no_seat_for_it() {
    for holder_dies in [false, true] {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, MACHINES);
            let pipe = s.shared_pipe();
            s.write(pipe.writer, 24).unwrap();
            let (dead, survivor) = match holder_dies {
                true => (0, pipe.at_standby),
                false => (pipe.standby, pipe.at_holder),
            };
            let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), MACHINES));
            s.strike(Fault::PowerLoss(dead));
            s.run(LONG);
            assert_eq!(s.read(survivor, 64), Ok(24));
            s.heal(cut);
            s.run(PROMISED);
            drains(s, pipe.elsewhere, "0 bytes, Lost")
        });
    }
}

/// The holder has granted `max` bytes to a read that a cut then refuses.
fn refused_grant(max: u32) -> (Scenario, SharedPipe, FaultId) {
    let (mut s, pipe, _) = two_sharers(0);
    let cut = refuse_grant(&mut s, pipe.elsewhere, max);
    (s, pipe, cut)
}

fn refuse_grant(s: &mut Scenario, reader: End, max: u32) -> FaultId {
    let away = s.machine_of(reader.process);
    s.lose(frames("granted"));
    let read = s.start_read(reader, max);
    s.stop_after(frames("claim"));
    s.run(PROMPT);
    s.release_all();
    let cut = s.strike(isolation(away, MACHINES));
    assert_eq!(s.within(PROMISED, read), Err(CallError::CutOff));
    s.run(SECOND);
    cut
}

/// The next read asks for less, and may be made on another node.
#[test]
fn the_grant_of_a_refused_read_rejoins_the_queue() {
    for moves in [false, true] {
        let (mut s, pipe, cut) = refused_grant(16);
        s.close(pipe.at_holder).unwrap();
        if moves {
            s.lose(frames("retract").from(s.machine_of(pipe.elsewhere.process)));
        }
        s.heal(cut);
        s.run(PROMISED);
        if moves {
            assert_eq!(s.move_to(pipe.elsewhere.process, 1), MoveOutcome::Completed);
        }
        assert_eq!(s.read(pipe.elsewhere, 8), Ok(8));
        s.release_all();
        drains(s, pipe.elsewhere, "16 bytes, Lost").unwrap();
    }
}

/// Guarantees 1 and 8. Another sharer has read on meanwhile, so only the straggler can have the bytes in order.
#[test]
fn the_grant_of_a_refused_read_does_not_go_back_behind_later_bytes() {
    let (mut s, pipe, cut) = refused_grant(8);
    assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(8));
    assert_eq!(s.drain(pipe.elsewhere), "8 bytes, Lost");
    s.close(pipe.writer).unwrap();
    drains(s, pipe.at_holder, "0 bytes, end").unwrap();
}

/// Eight bytes are kept for the straggler, the next eight have been read, and sixteen are left.
fn duplicate_beside_an_overtaken_grant(before_the_cut: bool) -> (Scenario, End, End) {
    let (mut s, pipe, away) = two_sharers(0);
    s.write(pipe.writer, 8).unwrap();
    let early = before_the_cut.then(|| s.share(pipe.elsewhere, away));
    s.run(SECOND);
    let cut = refuse_grant(&mut s, pipe.elsewhere, 8);
    assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
    s.heal(cut);
    s.run(PROMISED);
    let duplicate = early.unwrap_or_else(|| s.share(pipe.elsewhere, away));
    (s, pipe.elsewhere, duplicate)
}

fn read_in_turn(before_the_cut: bool) {
    let (mut s, original, duplicate) = duplicate_beside_an_overtaken_grant(before_the_cut);
    let lengths = [duplicate, original].map(|end| s.read(end, 64).unwrap());
    assert_ne!(lengths, [16, 8], "the later bytes came first");
    assert_eq!(lengths, [8, 16]);
    s.finish();
}

#[test]
fn a_straggler_and_its_duplicate_read_in_the_streams_order() {
    read_in_turn(false);
}

/// To the holder, this duplicate is a sharer like any other.
#[test]
fn a_straggler_and_an_older_duplicate_read_in_the_streams_order() {
    read_in_turn(true);
}

/// The holder has yet to ask after the original when the duplicate reads.
#[test]
fn a_duplicate_that_is_back_first_waits_for_its_originals_retraction() {
    holds_for_every_seed(|seed| {
        let (mut s, pipe, away) = two_sharers(seed);
        s.write(pipe.writer, 8).unwrap();
        let duplicate = s.share(pipe.elsewhere, away);
        s.run(SECOND);
        let cut = refuse_grant(&mut s, pipe.elsewhere, 8);
        assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
        // The holder does not ask after a node that has left the roster.
        s.strike(Fault::ArbiterCut(away));
        s.run(4 * LONG);
        s.heal(cut);
        assert_eq!(s.read(duplicate, 64), Ok(8), "the later bytes came first");
        drains(s, pipe.elsewhere, "16 bytes, Lost")
    });
}

/// The queue is empty, so the neighbour is owed only a grant that is still in doubt.
#[test]
fn a_neighbour_gets_the_grant_of_a_straggler_that_has_closed_in_the_cut() {
    let (mut s, pipe, away) = two_sharers(0);
    let neighbour = s.share(pipe.elsewhere, away);
    s.run(SECOND);
    let cut = refuse_grant(&mut s, pipe.elsewhere, 8);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
    s.close(pipe.elsewhere).unwrap();
    s.heal(cut);
    s.run(PROMISED);
    drains(s, neighbour, "8 bytes, Lost").unwrap();
}

/// Half of the kept bytes are refused once more, and so are set aside later than the rest.
#[test]
fn a_duplicate_reads_the_parts_of_a_kept_grant_in_order() {
    let (mut s, pipe, cut) = refused_grant(16);
    assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
    s.heal(cut);
    s.run(PROMISED);
    let duplicate = s.share(pipe.elsewhere, s.machine_of(pipe.elsewhere.process));
    s.run(SECOND);
    let cut = refuse_grant(&mut s, pipe.elsewhere, 8);
    s.heal(cut);
    s.run(PROMISED);
    drains(s, duplicate, "16 bytes, Lost").unwrap();
}

#[test]
fn a_stragglers_duplicate_gets_the_kept_bytes_once_the_original_has_closed() {
    let (mut s, original, duplicate) = duplicate_beside_an_overtaken_grant(false);
    s.close(original).unwrap();
    let got = s.drain(duplicate);
    assert_ne!(got, "16 bytes, Lost", "the kept bytes never came");
    assert_eq!(got, "24 bytes, Lost");
    s.finish();
}

/// Guarantee 1. The other sharer has been given the end meanwhile, and has closed.
#[test]
fn the_grant_of_a_refused_read_outlasts_the_other_sharers() {
    let (mut s, pipe, cut) = refused_grant(24);
    s.close(pipe.writer).unwrap();
    assert_eq!(s.drain(pipe.at_holder), "0 bytes, Skipped, end");
    s.close(pipe.at_holder).unwrap();
    s.heal(cut);
    s.run(PROMISED);
    drains(s, pipe.elsewhere, "24 bytes, Lost").unwrap();
}

/// Guarantee 6. If the straggler closes without reading again, no sharer gets those bytes.
#[test]
fn no_clean_end_comes_while_a_refused_reads_grant_is_in_doubt() {
    let (mut s, pipe, _) = refused_grant(24);
    s.close(pipe.writer).unwrap();
    assert_eq!(s.drain(pipe.at_holder), "0 bytes, Skipped, end");
    s.finish();
}

/// A node that hears nothing closes its links, and so seems to have crashed. Its reader keeps trying.
#[test]
fn the_grant_of_a_refused_read_is_kept_for_a_sharer_whose_node_has_hung_up() {
    holds_for_every_seed(|seed| {
        let (mut s, pipe, away) = two_sharers(seed);
        s.lose(frames("granted"));
        let mut read = s.start_read(pipe.elsewhere, 8);
        s.run(PROMPT);
        s.release_all();
        assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
        s.strike(Fault::BreakLink(0, away));
        let from = (0..MACHINES).filter(|&it| it != away).collect();
        let cut =
            s.strike(Fault::Cut { from, to: vec![away], one_way: true, traffic: Traffic::All });
        for _ in 0..5 {
            assert_eq!(s.within(PROMISED, read), Err(CallError::CutOff));
            read = s.start_read(pipe.elsewhere, 8);
        }
        assert_eq!(s.result(read), Err(CallError::CutOff));
        s.heal(cut);
        s.run(PROMISED);
        drains(s, pipe.elsewhere, "8 bytes, Lost")
    });
}

/// The first part is refused once more, and the holder dies before the rest is read.
#[test]
fn an_overtaken_grant_is_read_in_parts_and_in_order() {
    for borrows in [false, true] {
        let (mut s, pipe, cut) = refused_grant(16);
        let reader = pipe.elsewhere;
        assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
        s.heal(cut);
        s.run(PROMISED);
        s.lose(frames("granted"));
        let (from, max) = (reader.descriptor, 8);
        let request =
            if borrows { Request::Borrow { from, max } } else { Request::Read { from, max } };
        let read = s.start(reader.process, request.clone());
        s.run(PROMPT);
        s.release_all();
        let cut = s.strike(isolation(s.machine_of(reader.process), MACHINES));
        assert_eq!(s.within(PROMISED, read), Err(CallError::CutOff));
        s.run(SECOND);
        s.heal(cut);
        s.run(PROMISED);
        assert_eq!(bytes(s.call(reader.process, request)), 8);
        s.strike(Fault::PowerLoss(0));
        s.run(LONG);
        drains(s, reader, "8 bytes, Lost").unwrap();
    }
}

#[test]
fn a_stragglers_duplicate_gets_its_bytes() {
    let (mut s, pipe, away) = two_sharers(0);
    let pause = s.strike(Fault::Pause(away));
    s.close(pipe.at_holder).unwrap();
    s.run(LONG);
    s.heal(pause);
    s.run(PROMISED);
    let duplicate = s.share(pipe.elsewhere, away);
    s.close(pipe.elsewhere).unwrap();
    assert_eq!(s.read(duplicate, 64), Ok(24), "the saved bytes are gone");
    s.finish();
}

/// The other sharer has closed, or its node has died and left only a dormant standby.
#[test]
fn a_straggler_hands_its_bytes_on_to_a_process_on_any_node() {
    for fault in FAULTS {
        for (to, holder_dies) in (1..MACHINES).flat_map(|to| [(to, false), (to, true)]) {
            holds_for_every_seed(|seed| {
                let (mut s, pipe, away) = two_sharers(seed);
                let fault = s.strike(fault(away));
                s.run(LONG);
                match holder_dies {
                    true => _ = s.strike(Fault::Crash(0)),
                    false => s.close(pipe.at_holder).unwrap(),
                }
                s.run(LONG);
                s.heal(fault);
                s.run(seed * 300 * MS);
                let heir = copy_and_close(&mut s, pipe.elsewhere, to);
                drains(s, heir, "24 bytes, Lost")
            });
        }
    }
}

#[test]
fn a_straggler_passes_its_bytes_on_in_a_message() {
    for fault in FAULTS {
        holds_for_every_seed(|seed| {
            let (mut s, pipe, away) = two_sharers(seed);
            let fault = s.strike(fault(away));
            s.close(pipe.at_holder).unwrap();
            s.run(LONG);
            s.heal(fault);
            s.run(PROMISED);
            let request = Request::SocketPair(Framing::Messages);
            let Ok(Reply::Pair(sender, receiver)) = s.call(pipe.elsewhere.process, request) else {
                panic!("no pair")
            };
            let [sender, receiver] =
                [sender, receiver].map(|it| End { descriptor: it.descriptor, ..pipe.elsewhere });
            let receiver = s.hand_over(receiver, seed as usize % MACHINES);
            s.start_pass(sender, 8, vec![pipe.elsewhere.descriptor]);
            s.start_close(pipe.elsewhere);
            s.run(seed / 5 * 2 * SECOND);
            let receiving = s.start_read(receiver, 8);
            let Ok(Reply::Data { passed, .. }) = s.result(receiving) else { panic!("no message") };
            drains(s, End { descriptor: passed[0].descriptor, ..receiver }, "24 bytes, Lost")
        });
    }
}

/// The pause begins at every step of the duplicate's seating.
#[test]
fn a_duplicate_that_was_asked_for_just_before_a_pause_gets_the_bytes() {
    holds_for_every_seed(|steps| {
        let (mut s, pipe, away) = two_sharers(0);
        let call = s.start(pipe.elsewhere.process, Request::Duplicate(pipe.elsewhere.descriptor));
        (0..steps).for_each(|_| _ = s.step(Micros::MAX));
        let pause = s.strike(Fault::Pause(away));
        s.close(pipe.at_holder).unwrap();
        s.run(LONG);
        s.heal(pause);
        let duplicate = s.opened(pipe.elsewhere.process, call);
        s.close(pipe.elsewhere).unwrap();
        drains(s, duplicate, "24 bytes, Lost")
    });
}

/// The holder has seated the first duplicate, which was given up in the cut before it heard so.
#[test]
fn a_duplicate_that_is_lost_in_a_cut_leaves_its_original_the_bytes() {
    let (mut s, pipe, away) = two_sharers(0);
    let call = s.start(pipe.elsewhere.process, Request::Duplicate(pipe.elsewhere.descriptor));
    s.stop_after(frames("register"));
    let cut = s.strike(isolation(away, MACHINES));
    _ = s.within(PROMISED, call);
    s.close(pipe.at_holder).unwrap();
    s.run(LONG);
    s.heal(cut);
    s.run(PROMISED);
    let second = copy_and_close(&mut s, pipe.elsewhere, away);
    assert_eq!(drains(s, second, "24 bytes, Lost"), Ok(()));
}

/// Only a holder can seat a duplicate, and the call cannot wait for the cut to heal.
#[test]
fn a_duplicate_is_refused_during_a_cut_and_gets_the_bytes_afterwards() {
    let (mut s, pipe, away) = two_sharers(0);
    let cut = s.strike(isolation(away, MACHINES));
    s.close(pipe.at_holder).unwrap();
    for limit in [PROMISED, SECOND] {
        let call = s.start(pipe.elsewhere.process, Request::Duplicate(pipe.elsewhere.descriptor));
        assert_eq!(s.within(limit, call), Err(CallError::CutOff));
    }
    s.run(LONG);
    s.heal(cut);
    s.run(PROMISED);
    let duplicate = copy_and_close(&mut s, pipe.elsewhere, away);
    assert_eq!(s.read(duplicate, 64), Ok(24), "the saved bytes are gone");
    s.finish();
}

/// The message itself could be saved, as its stream is on the straggler's side of the cut.
#[test]
fn a_write_that_passes_a_reading_end_is_refused_whole_during_a_cut() {
    let (mut s, pipe, away) = two_sharers(0);
    let Ok(Reply::Pair(receiver, sender)) = s.call(pipe.elsewhere.process, Request::Pipe) else {
        panic!("no pipe")
    };
    let [sender, receiver] =
        [sender, receiver].map(|it| End { descriptor: it.descriptor, ..pipe.elsewhere });
    let neighbour = s.other_than(&[0, 1, away, pipe.standby]);
    let receiver = s.hand_over(receiver, neighbour);
    let cut = s.strike(division(&[away, neighbour], MACHINES));
    s.close(pipe.at_holder).unwrap();
    let sending = s.start_pass(sender, 8, vec![pipe.elsewhere.descriptor]);
    assert_eq!(s.within(PROMISED, sending), Err(CallError::CutOff));
    s.heal(cut);
    s.run(PROMISED);
    let sending = s.start_pass(sender, 16, vec![pipe.elsewhere.descriptor]);
    s.result(sending).unwrap();
    s.close(pipe.elsewhere).unwrap();
    let receiving = s.start_read(receiver, 64);
    let Ok(Reply::Data { chunks, passed, .. }) = s.result(receiving) else { panic!("no message") };
    assert_eq!(chunks.concat().len(), 16);
    drains(s, End { descriptor: passed[0].descriptor, ..receiver }, "24 bytes, Lost").unwrap();
}

/// The writer is slow to attach, and meanwhile a new sharer goes to a node that dies.
#[test]
fn a_straggler_does_not_keep_a_move_from_ending() {
    let mut s = Scenario::new(MACHINES);
    let (writer, reader) = s.pipe(1, 0);
    s.write(writer, 24).unwrap();
    s.hold(frames("attach").from(1));
    let moving = s.start_move(reader.process, 2);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    s.share(reader, 3);
    s.strike(Fault::PowerLoss(3));
    s.run(LONG);
    s.release_all();
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}
