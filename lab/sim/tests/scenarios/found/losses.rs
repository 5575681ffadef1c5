//! Saved bytes that went missing, and answers that were wrong.

use super::{fifo, pipe_beside};
use crate::support::*;
use crate::surviving_copy::{fifo_with_one_reader, holds_for_every_seed, with_seed};

const MINUTE: Micros = 60 * SECOND;

/// The holder still expects the reader at the target of the move that was refused.
#[test]
fn a_last_reader_finds_a_copy_on_its_target_just_after_a_move_elsewhere_was_refused() {
    let mut s = Scenario::new(5);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    let target = s.other_than(&[0, standby, s.machine_of(writer.process)]);
    s.set_duty(standby, Duty::Cordoned);
    assert!(matches!(s.move_to(reader.process, standby), MoveOutcome::Refused(_)));
    s.set_duty(standby, Duty::Open);
    s.start_move(reader.process, target);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    s.strike(isolation(target, 5));
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The holder counts on a standby beside its last reader, whose seed is lost in a pause of that node.
#[test]
fn a_holder_leaves_no_bytes_to_a_standby_that_never_got_its_seed() {
    for pause in [4_300 * MS, 4_600 * MS, LONG] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.at_standby).unwrap();
        let away = s.machine_of(pipe.elsewhere.process);
        s.lose(frames("seed").to(away));
        s.start_close(pipe.at_holder);
        s.stop_after(frames("mirror-ticket").from(away));
        s.strike(Fault::ArbiterDown);
        s.endure(Fault::Pause(away), pause);
        s.release_and_reset();
        s.run(PROMISED);
        assert_eq!(s.read(pipe.elsewhere, 64), Ok(24), "after a pause of {pause} us");
        s.finish();
    }
}

/// The standby has the seat of a reader that has left it for the holder's node, and knows no better.
#[test]
fn a_standby_that_drains_takes_no_bytes_from_a_holder_that_waits_for_the_arbiter() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let beside_standby = s.machine_of(pipe.elsewhere.process);
        s.close(pipe.elsewhere).unwrap();
        s.start_move(pipe.at_standby.process, 0);
        s.next("the arrival", |notice| *notice == Notice::Running(pipe.at_standby.process));
        s.set_duty(pipe.standby, Duty::Draining);
        s.strike(division(&[pipe.standby, beside_standby], 5));
        let read = s.start_read(pipe.at_holder, 64);
        s.endure(Fault::ArbiterCut(0), 6 * SECOND);
        match s.persist(PROMISED, pipe.at_holder, read) {
            Ok(_) => s.finish(),
            Err(error) => return Err(format!("{error:?}")),
        }
        Ok(())
    });
}

/// That holder cannot be told from a dead one, so the standby goes on. Its reader must not give up.
#[test]
fn a_reader_beside_a_holder_that_is_off_the_roster_gets_its_bytes_from_a_standby_that_drains() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.at_standby).unwrap();
        s.strike(Fault::Pause(s.machine_of(pipe.elsewhere.process)));
        s.set_duty(pipe.standby, Duty::Draining);
        let cut = s.strike(isolation(0, 5));
        let mut read = s.start_read(pipe.at_holder, 64);
        s.endure(Fault::ArbiterCut(0), 3 * LONG);
        assert!(s.marks().count(Mark::StandbyWon) > 0);
        s.run(seed % 2 * LONG);
        s.heal(cut);
        s.run(PROMISED);
        if let Err(CallError::CutOff | CallError::ArbiterUnavailable) = s.result(read) {
            read = s.start_read(pipe.at_holder, 64);
        }
        match s.result(read) {
            Ok(_) => s.finish(),
            Err(error) => return Err(format!("{error:?}")),
        }
        Ok(())
    });
}

/// The straggler has read from an earlier write by the time that the writer hears how the pipe ended.
#[test]
fn a_write_that_a_straggler_may_yet_read_gets_no_broken_pipe() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.close(pipe.at_standby).unwrap();
    s.write(pipe.writer, 24).unwrap();
    s.run(SECOND);
    s.endure(Fault::Pause(s.machine_of(pipe.elsewhere.process)), LONG);
    s.run(2 * SECOND);
    s.hold(frames("fed"));
    let write = s.start_write(pipe.writer, 16);
    s.stop_after(frames("write"));
    s.start_close(pipe.at_holder);
    let read = s.start_read(pipe.elsewhere, 8);
    s.stop_after(frames("claim"));
    s.lose(frames("receipt"));
    s.release(frames("fed"));
    s.strike(Fault::BreakLink(0, 1));
    assert_eq!(bytes(s.result(read)), 8);
    s.release_and_reset();
    assert_eq!(s.result(write).map(drop), Ok(()));
    assert_eq!(s.drain(pipe.elsewhere), "32 bytes, Lost");
    s.finish();
}

/// A listener whose move to machine 1 has been committed, of which that machine has yet to hear.
fn moving_listener() -> (Scenario, End) {
    let mut s = Scenario::new(3);
    let listener = s.listen(0, 4);
    s.start_move(listener.process, 1);
    s.stop_after(frames("prepared"));
    (s, listener)
}

fn listen_as_a_rival(s: &mut Scenario) -> Result<(), CallError> {
    let rival = s.spawn(2);
    let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 4 };
    s.call(rival, listen).map(drop)
}

#[test]
fn a_listener_keeps_its_name_while_the_target_of_its_move_is_in_doubt() {
    let (mut s, _) = moving_listener();
    s.strike(isolation(0, 3));
    s.strike(Fault::ArbiterForgets);
    s.run(2 * LONG);
    assert_eq!(listen_as_a_rival(&mut s), Err(CallError::NameInUse("web".into())));
    s.finish();
}

/// As any listener does whose node is lost, it gives way to a rival and is told so.
#[test]
fn a_listener_whose_target_is_paused_loses_its_name_only_with_that_keeper() {
    let (mut s, listener) = moving_listener();
    let pause = s.strike(Fault::Pause(1));
    s.run(6 * SECOND);
    assert_eq!(listen_as_a_rival(&mut s), Err(CallError::NameInUse("web".into())));
    s.run(6 * SECOND);
    assert_eq!(listen_as_a_rival(&mut s), Ok(()));
    s.heal(pause);
    let accept = s.start_accept(listener);
    assert_eq!(s.within(PROMISED, accept), Err(CallError::Lost));
    s.finish();
}

/// Its handover is lost with the link, and the holder that sent it has no reader left to stay for.
#[test]
fn a_paused_reader_inherits_from_a_holder_that_had_swapped_with_it_beside_another_standby() {
    // The target shares the holder's zone, so the first standby is kept too.
    let (mut s, target) = (Scenario::with(Setup { zones: vec![0, 1, 0, 2], ..Setup::plain(4) }), 2);
    let (writer, reader) = s.pipe(1, 0);
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    s.write(writer, 24).unwrap();
    s.run(2 * SECOND);
    s.lose(frames("handover"));
    s.start_move(reader.process, target);
    s.stop_on(Mark::Swapped);
    s.strike(Fault::ArbiterForgets);
    s.endure(Fault::Pause(target), LONG);
    s.release_and_reset();
    s.run(PROMISED);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// A holder swaps with a node that is paused just then, as the arbiter forgets. It stays as a standby,
/// for a reader beside the other one. The successor and that standby each ask it after the inbox.
#[test]
fn no_standby_makes_a_salvage_while_a_swap_is_unanswered() {
    for (has_handover, pause) in [(false, 2 * LONG), (false, MINUTE), (true, MINUTE)] {
        let mut s = Scenario::with(Setup { zones: vec![0, 1, 0, 2, 3], ..Setup::plain(5) });
        let (writer, reader) = s.pipe(1, 0);
        let sharer = s.share(reader, 0);
        s.write(writer, 24).unwrap();
        s.run(2 * SECOND);
        s.start_move(reader.process, 2);
        s.start_move(sharer.process, 4);
        s.stop_on(Mark::Swapped);
        if has_handover {
            s.lose(all_frames(2, 0));
            s.lose(all_frames(2, 4));
            s.stop_after(frames("handover"));
        }
        s.strike(Fault::ArbiterForgets);
        let paused = s.strike(Fault::Pause(2));
        s.start_read(sharer, 8);
        s.run(pause);
        s.release_all();
        s.heal(paused);
        s.run(PROMISED);
        assert_eq!(s.read(reader, 64), Ok(24), "it has the handover: {has_handover}");
        let recovered = s.call(sharer.process, Request::Recover(sharer.descriptor));
        assert!(recovered.is_err(), "bytes that were read were recovered too");
        s.finish();
    }
}

/// One copy goes on alone and has every byte read. The other is back when the verdict is forgotten.
#[test]
fn a_copy_that_was_left_behind_offers_nothing_of_a_stream_that_was_read_to_its_end() {
    for holder_goes_on in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.close(pipe.elsewhere).unwrap();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.writer).unwrap();
        let (served, parted) = match holder_goes_on {
            true => (pipe.at_holder, pipe.at_standby),
            false => (pipe.at_standby, pipe.at_holder),
        };
        let cut = s.strike(Fault::Partition(vec![s.machine_of(parted.process)]));
        assert_eq!(s.drain(served), "24 bytes, end");
        s.close(served).unwrap();
        s.run(20 * MINUTE);
        s.strike(Fault::ArbiterForgets);
        s.heal(cut);
        s.run(2 * PROMISED);
        let recovered = s.call(parted.process, Request::Recover(parted.descriptor));
        assert_eq!(recovered, Err(CallError::Lost), "the holder goes on: {holder_goes_on}");
        s.finish();
    }
}

/// Its loan is set aside when it is given up. By reading on or closing, it says that it has used all of that.
#[test]
fn a_loan_that_a_straggler_has_used_is_not_recovered_too() {
    for closes in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.close(pipe.at_standby).unwrap();
        s.write(pipe.writer, 24).unwrap();
        let End { process, descriptor } = pipe.elsewhere;
        assert_eq!(bytes(s.call(process, Request::Borrow { from: descriptor, max: 8 })), 8);
        s.run(SECOND);
        s.endure(Fault::Pause(s.machine_of(process)), LONG);
        s.run(2 * SECOND);
        match closes {
            true => s.close(pipe.elsewhere).unwrap(),
            false => assert_eq!(s.read(pipe.elsewhere, 8), Ok(8)),
        }
        let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
        assert_eq!(recovered, Err(CallError::WouldBlock), "it closes: {closes}");
    }
}

/// Kills the pipe's standby as the arbiter forgets. The holder makes a salvage once that node has restarted.
fn about_to_be_salvaged(s: &mut Scenario, pipe: &SharedPipe) -> driftline_sim::FaultId {
    s.strike(Fault::ArbiterForgets);
    s.strike(Fault::Crash(pipe.standby))
}

#[track_caller]
fn assert_recovers(mut s: Scenario, reader: End) {
    let recovered = s.call(reader.process, Request::Recover(reader.descriptor));
    let Ok(Reply::SetAside { chunks, .. }) = recovered else { panic!("got {recovered:?}") };
    assert_eq!(chunks.concat().len(), 24);
    s.finish();
}

#[test]
fn a_duplicate_recovers_what_its_sponsor_could_have() {
    for is_early in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let End { process, descriptor } = pipe.elsewhere;
        let crash = about_to_be_salvaged(&mut s, &pipe);
        let early = is_early.then(|| s.start(process, Request::Duplicate(descriptor)));
        s.run(SECOND);
        s.heal(crash);
        s.run(LONG);
        let call = early.unwrap_or_else(|| s.start(process, Request::Duplicate(descriptor)));
        let duplicate = s.opened(process, call);
        for reader in [pipe.at_holder, pipe.elsewhere] {
            _ = s.close(reader);
        }
        assert_recovers(s, duplicate);
    }
}

/// It is passed before the salvage is made or afterwards, and is taken out at once or much later.
#[test]
fn a_passed_end_recovers_what_its_sender_could_have() {
    for (is_early, lies_for) in [(true, 0), (true, LONG), (false, 0), (false, LONG)] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let (carrier, receiver) = pipe_beside(&mut s, pipe.elsewhere);
        let receiver = s.hand_over(receiver, 1);
        let pass = |s: &mut Scenario| {
            let call = s.start_pass(carrier, 8, vec![pipe.elsewhere.descriptor]);
            s.result(call).unwrap();
            s.start_close(pipe.elsewhere);
        };
        if is_early {
            pass(&mut s);
        }
        let crash = about_to_be_salvaged(&mut s, &pipe);
        s.run(SECOND);
        s.heal(crash);
        s.run(LONG);
        if !is_early {
            pass(&mut s);
        }
        s.run(lies_for);
        let read = s.start_read(receiver, 8);
        let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("no message") };
        assert_recovers(s, End { descriptor: passed[0].descriptor, ..receiver });
    }
}

/// The reader has turned to the standby beside it, and moves on just as the holder comes back. The
/// standby never takes over, and so is no use to it on its target.
#[test]
fn a_reader_that_moves_while_it_waits_at_a_standby_goes_back_to_the_holder() {
    let at_once = (0..20).filter(|millis| read_that_moves_on_as_the_holder_wakes(millis * MS));
    assert!(at_once.count() > 0, "the reader was always cut off");
}

/// Returns whether the first read got the bytes. By the phase of the heartbeats, the pause may outlast the
/// holder's own deadline. It then gives the standby's node up, and the reader has to ask again.
fn read_that_moves_on_as_the_holder_wakes(phase: u64) -> bool {
    let mut s = Scenario::new(5);
    s.run(phase);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    let target = s.other_than(&[0, standby, s.machine_of(writer.process)]);
    // A second reader keeps the queue where it is, while the first has its destination recorded.
    s.share(reader, 0);
    s.strike(Fault::ArbiterDown);
    s.start_move(reader.process, standby);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    s.hold(frames("ticket").from(target));
    s.start_move(reader.process, target);
    s.stop_after(frames("destined"));
    let pause = s.strike(Fault::Pause(0));
    let read = s.start_read(reader, 64);
    s.stop_after(frames("attach").to(standby));
    s.release_all();
    s.stop_before(frames("commit").to(target));
    s.heal(pause);
    s.run(PROMPT);
    s.release_all();
    let result = s.result(read);
    let is_cut_off = result == Err(CallError::CutOff);
    if is_cut_off {
        s.run(PROMISED);
        assert_eq!(s.read(reader, 64), Ok(24));
    } else {
        assert_eq!(bytes(result), 24);
    }
    s.finish();
    !is_cut_off
}

/// The old holder sends that word to the new one, which has yet to get the handover and sends it back.
#[test]
fn word_that_a_writer_has_left_waits_for_a_handover() {
    let mut s = Scenario::new(4);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    let target = s.other_than(&[0, standby, s.machine_of(writer.process)]);
    s.lose(frames("handover"));
    s.lose(frames("moved"));
    s.lose(frames("attach").from(target));
    s.start_move(reader.process, standby);
    s.stop_on(Mark::Swapped);
    s.start_move(writer.process, target);
    s.run(SECOND);
    let asked = s.delivered(frames("left"));
    assert!((1..10).contains(&asked), "it was sent {asked} times");
    s.release_and_reset();
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The old holder has not heard that one of its standbys has won, nor that the other has yielded.
#[test]
fn an_opening_is_not_sent_to_a_standby_that_has_lost() {
    let mut s = Scenario::with(Setup { zones: vec![0, 1, 0, 2], ..Setup::plain(4) });
    let (writer, reader, loser) = fifo_with_one_reader(&mut s);
    s.start_move(reader.process, 2);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    s.lose(frames("mirror-yield").to(0));
    s.lose(frames("mirror-gone").to(0));
    s.endure(Fault::Partition(vec![0]), LONG);
    s.run(2 * SECOND);
    // It becomes the winner's standby, and so the keeper to which the name leads.
    [loser, s.machine_of(writer.process)].into_iter().for_each(|it| s.set_duty(it, Duty::Draining));
    s.run(2 * SECOND);
    assert_eq!(s.mirrors(), [0]);
    let second = s.open(loser, fifo(Direction::Write));
    s.write(second, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// Neither node that it knows has the inbox any more, and the one that does has yet to ask after it.
#[test]
fn a_straggler_that_reads_as_soon_as_it_is_back_finds_an_inbox_that_has_moved_on() {
    for is_paused in [false, true] {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, 6);
            let pipe = s.shared_pipe();
            s.write(pipe.writer, 24).unwrap();
            s.close(pipe.at_standby).unwrap();
            s.run(SECOND);
            let (away, standby) = (s.machine_of(pipe.elsewhere.process), s.mirrors()[0]);
            let target = s.other_than(&[0, 1, away, standby]);
            let fault =
                s.strike(if is_paused { Fault::Pause(away) } else { Fault::Partition(vec![away]) });
            s.run(LONG);
            assert_eq!(s.move_to(pipe.at_holder.process, target), MoveOutcome::Completed);
            assert!(s.drains_within(2 * LONG, &[0, standby]));
            s.close(pipe.at_holder).unwrap();
            s.run(LONG + seed * 50 * MS);
            s.heal(fault);
            let mut got = s.read(pipe.elsewhere, 64);
            while got == Err(CallError::CutOff) {
                got = s.read(pipe.elsewhere, 64);
            }
            s.finish();
            (got == Ok(24)).then_some(()).ok_or(format!("paused: {is_paused}, {got:?}"))
        });
    }
}

/// The holder is dead. The reader waits at a standby, which loses to another that is out of its reach.
#[test]
fn a_reader_whose_standby_has_lost_remembers_the_winner() {
    let mut s = Scenario::with(Setup { zones: vec![0, 1, 0, 2], ..Setup::plain(4) });
    let (writer, reader, winner) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    s.start_move(reader.process, 2);
    s.stop_after(frames("attach").from(2));
    s.stop_after(frames("feed").to(winner));
    let outage = s.strike(Fault::ArbiterCut(2));
    let cut = s.strike(isolation(winner, 4));
    let death = s.strike(Fault::PowerLoss(0));
    let read = s.start_read(reader, 64);
    s.run(LONG);
    s.heal(death);
    s.run(2 * SECOND);
    s.heal(outage);
    assert_eq!(s.persist(2 * PROMISED, reader, read), Err(CallError::CutOff));
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// A pipe with 24 bytes, of which 8 have been granted to the reader elsewhere. They have not arrived.
fn pipe_with_a_lost_grant() -> (Scenario, SharedPipe) {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.lose(frames("granted"));
    s.start_read(pipe.elsewhere, 8);
    s.stop_after(frames("claim"));
    s.run(PROMPT);
    (s, pipe)
}

/// It is closed while the read waits, or once that has been refused.
#[test]
fn a_read_that_is_closed_during_a_cut_leaves_its_bytes_to_the_other_readers() {
    for (before, after) in [(0, LONG), (LONG, 0), (LONG, LONG), (0, 20 * MINUTE)] {
        let (mut s, pipe) = pipe_with_a_lost_grant();
        let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), 5));
        s.run(before);
        s.start_close(pipe.elsewhere);
        s.run(after);
        s.heal(cut);
        s.release_and_reset();
        s.run(PROMISED);
        assert_eq!(s.read(pipe.at_holder, 64), Ok(24), "closed after {before} us, for {after}");
        s.finish();
    }
}

#[test]
fn a_read_whose_process_ends_leaves_its_bytes_to_the_other_readers() {
    for (is_killed, is_cut) in [(false, true), (true, true), (true, false)] {
        let (mut s, pipe) = pipe_with_a_lost_grant();
        let process = pipe.elsewhere.process;
        let cut = is_cut.then(|| s.strike(isolation(s.machine_of(process), 5)));
        match is_killed {
            true => _ = s.strike(Fault::Kill(process)),
            false => _ = s.start(process, Request::Exit),
        }
        s.run(LONG);
        cut.into_iter().for_each(|cut| s.heal(cut));
        s.release_and_reset();
        s.run(PROMISED);
        assert_eq!(s.read(pipe.at_holder, 64), Ok(24), "killed: {is_killed}, cut off: {is_cut}");
        s.finish();
    }
}

/// They would come out of order, so only `Recover` gives them.
#[test]
fn the_bytes_of_a_closed_read_do_not_rejoin_the_queue_behind_later_ones() {
    let (mut s, pipe) = pipe_with_a_lost_grant();
    let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), 5));
    s.start_close(pipe.elsewhere);
    s.run(LONG);
    s.release_and_reset();
    assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(8));
    let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    let Ok(Reply::SetAside { chunks, .. }) = recovered else { panic!("got {recovered:?}") };
    assert_eq!(chunks.concat().len(), 8);
    s.finish();
}

/// The writer waits at the standby on its own node, and the handover arrives after all.
#[test]
fn ends_that_wait_at_their_own_standby_follow_it_to_the_holder_that_it_finds() {
    let mut s = Scenario::with(Setup { zones: vec![0, 1, 0, 2], ..Setup::plain(4) });
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    assert_eq!(s.move_to(writer.process, standby), MoveOutcome::Completed);
    s.write(writer, 24).unwrap();
    // A reader that has yet to attach attracts no swap, but the old holder keeps its copy for it.
    let second = s.share(reader, 0);
    s.lose(frames("attach").from(standby));
    super::arrive(&mut s, second.process, standby);
    s.run(SECOND);
    s.lose(frames("handover"));
    s.lose(frames("moved"));
    s.start_move(reader.process, 2);
    s.stop_on(Mark::Swapped);
    s.strike(Fault::ArbiterDown);
    let partition = s.strike(Fault::Partition(vec![0]));
    s.run(LONG);
    s.release_all();
    s.heal(partition);
    s.run(PROMPT);
    s.strike(Fault::BreakLink(0, 2));
    s.run(PROMISED);
    assert_eq!(s.write(writer, 8), Ok(()));
    assert_eq!(s.read(reader, 64), Ok(32));
    s.finish();
}

/// The target was the last to keep the name, and cannot release it.
#[test]
fn a_socket_can_be_reached_while_the_target_of_a_refused_move_keeps_its_name() {
    let mut s = Scenario::new(4);
    let reader = s.open(0, Request::BindDatagram { name: "log".into() });
    s.run(SECOND);
    s.lose(frames("prepared"));
    let of = s.start_move(reader.process, 1);
    s.stop_at(MoveStep::Prepared);
    s.run(10 * MS);
    s.silence(0, 1);
    s.strike(Fault::ArbiterCut(1));
    assert!(matches!(s.outcome(of), MoveOutcome::Refused(_)));
    s.run(PROMPT);
    let writer = s.open(3, Request::Connect { name: "log".into() });
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.release_and_reset();
    s.finish();
}

/// The holder swaps with the standby on machine 1 as the `cut` begins. The standby on machine 2 has not
/// heard of that swap when the cut ends, after `meanwhile`.
fn read_once_after_a_missed_swap(cut: Fault, meanwhile: impl Fn(&mut Scenario)) {
    holds_for_every_seed(|seed| {
        let mut s = Scenario::with(Setup { seed, zones: vec![0, 1, 0, 2, 1], ..Setup::plain(5) });
        let (writer, mover) = s.pipe(3, 0);
        let sharer = s.share(mover, 1);
        s.write(writer, 24).unwrap();
        s.run(2 * SECOND);
        s.start_move(mover.process, 2);
        s.stop_on(Mark::Swapped);
        let cut = s.strike(cut.clone());
        meanwhile(&mut s);
        s.heal(cut);
        s.run(2 * PROMISED);
        let read = s.read(sharer, 64);
        if s.call(mover.process, Request::Recover(mover.descriptor)).is_ok() {
            return Err(format!("a salvage was made, and the sharer read {read:?}"));
        }
        assert_eq!(read, Ok(24));
        s.finish();
        Ok(())
    });
}

fn without_verdicts(s: &mut Scenario) {
    s.strike(Fault::ArbiterForgets);
    s.run(3 * LONG);
}

#[test]
fn a_standby_that_missed_a_swap_makes_no_salvage_of_a_living_stream() {
    read_once_after_a_missed_swap(isolation(2, 5), without_verdicts);
}

#[test]
fn a_handover_that_a_long_cut_has_held_up_goes_before_any_salvage() {
    read_once_after_a_missed_swap(division(&[0, 3], 5), without_verdicts);
}

/// The only node that the standby can ask has given its copy up, and sends it on to the new holder.
#[test]
fn a_standby_that_missed_a_swap_makes_no_salvage_though_the_old_holder_has_no_copy() {
    read_once_after_a_missed_swap(Fault::Partition(vec![2]), |s| {
        s.run(2 * LONG);
        s.set_duty(0, Duty::Draining);
        s.run(MINUTE);
        s.strike(Fault::ArbiterForgets);
        s.run(SECOND);
    });
}

/// The target hears the holder, and is not heard. No other copy learns that the reader has gone there.
#[test]
fn the_silent_target_of_the_last_readers_move_keeps_its_copy() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 4);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        let target = s.other_than(&[0, standby, s.machine_of(writer.process)]);
        s.write(writer, 24).unwrap();
        s.lose(frames("prepared"));
        s.start_move(reader.process, target);
        s.stop_at(MoveStep::Prepared);
        let (from, to) = (vec![target], (0..4).filter(|&it| it != target).collect());
        let cut = s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
        s.run(800 * MS);
        s.strike(Fault::PowerLoss(0));
        s.run(LONG);
        s.release_all();
        s.heal(cut);
        s.run(PROMISED);
        match s.read(reader, 64) {
            Ok(24) => s.finish(),
            got => return Err(format!("{got:?}")),
        }
        Ok(())
    });
}
