//! A reading end in a message keeps its saved bytes for as long as anybody may yet read that message.

use crate::support::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

const MACHINES: usize = 5;

/// Sends the only reading end of a new pipe, which `fill` has written to and whose writer has closed.
fn pass_pipe(s: &mut Scenario, sender: End, fill: impl FnOnce(&mut Scenario, End)) {
    let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
        panic!("no pipe")
    };
    let [reader, writer] = [reader, writer].map(|it| End { descriptor: it.descriptor, ..sender });
    fill(s, writer);
    let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
    s.result(sending).unwrap();
    [reader, writer].into_iter().for_each(|end| s.close(end).unwrap());
    s.run(2 * SECOND);
}

fn pass_saved_bytes(s: &mut Scenario, sender: End) {
    pass_pipe(s, sender, |s, writer| s.write(writer, 24).unwrap());
}

pub fn receive(s: &mut Scenario, receiver: End) -> End {
    let receiving = s.start_read(receiver, 8);
    let result = s.result(receiving);
    let Ok(Reply::Data { passed, .. }) = result else { panic!("no message: {result:?}") };
    End { descriptor: passed[0].descriptor, ..receiver }
}

fn gets_saved_bytes(mut s: Scenario, reader: End) -> Result<(), String> {
    let got = s.drain(reader);
    if !got.starts_with("24 bytes") {
        return Err(got);
    }
    s.finish();
    Ok(())
}

/// The receiver's node is cut off, from the arbiter too, just before `frame` of its move arrives.
fn move_through_doubt(s: &mut Scenario, receiver: End, frame: &'static str) -> MoveOutcome {
    let moving = s.start_move(receiver.process, 2);
    s.stop_before(frames(frame));
    s.endure(Fault::Partition(vec![1]), LONG);
    s.release_all();
    s.run(PROMISED);
    s.outcome(moving)
}

/// Here the source can tell the passed end's node of its doubt.
#[test]
fn they_outlast_a_doubt_that_the_target_of_the_receivers_move_has_caused() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let (sender, receiver) = s.pipe(0, 1);
        pass_saved_bytes(&mut s, sender);
        s.start_move(receiver.process, 2);
        s.stop_before(frames("seal"));
        let cut = s.strike(Fault::Partition(vec![2]));
        s.endure(Fault::ArbiterDown, LONG);
        s.run(LONG);
        s.heal(cut);
        s.release_all();
        s.run(PROMISED);
        let reader = receive(&mut s, receiver);
        gets_saved_bytes(s, reader)
    });
}

#[test]
fn they_outlast_a_move_of_the_receiver_that_is_in_doubt_and_then_refused() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let (sender, receiver) = s.pipe(0, 1);
        pass_saved_bytes(&mut s, sender);
        assert!(matches!(move_through_doubt(&mut s, receiver, "seal"), MoveOutcome::Refused(_)));
        let reader = receive(&mut s, receiver);
        gets_saved_bytes(s, reader)
    });
}

#[test]
fn they_outlast_a_move_of_the_receiver_that_the_target_wins() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let (sender, receiver) = s.pipe(0, 1);
        pass_saved_bytes(&mut s, sender);
        move_through_doubt(&mut s, receiver, "prepared");
        assert_eq!(s.machine_of(receiver.process), 2);
        let reader = receive(&mut s, receiver);
        gets_saved_bytes(s, reader)
    });
}

#[test]
fn they_outlast_such_a_move_two_messages_deep() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let (sender, receiver) = s.pipe(0, 1);
        pass_pipe(&mut s, sender, pass_saved_bytes);
        move_through_doubt(&mut s, receiver, ["seal", "prepared"][seed as usize % 2]);
        let middle = receive(&mut s, receiver);
        let reader = receive(&mut s, middle);
        gets_saved_bytes(s, reader)
    });
}

/// The other sharers of the carrying stream close while the last one is cut off.
#[test]
fn they_are_kept_with_a_message_that_is_kept_for_a_straggler() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let carrier = s.shared_pipe();
        pass_saved_bytes(&mut s, carrier.writer);
        let cut = s.strike(isolation(s.machine_of(carrier.elsewhere.process), MACHINES));
        s.run(seed % 2 * LONG);
        [carrier.at_holder, carrier.at_standby].into_iter().for_each(|it| s.close(it).unwrap());
        s.run(LONG);
        s.heal(cut);
        s.run(PROMISED);
        let reader = receive(&mut s, carrier.elsewhere);
        gets_saved_bytes(s, reader)
    });
}

#[test]
fn they_are_kept_with_a_message_that_was_on_its_way_to_a_refused_read() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let carrier = s.shared_pipe();
        pass_saved_bytes(&mut s, carrier.writer);
        let read = s.start_read(carrier.elsewhere, 8);
        s.stop_after(frames("claim"));
        let cut = s.strike(isolation(s.machine_of(carrier.elsewhere.process), MACHINES));
        assert_eq!(s.within(PROMISED, read), Err(CallError::CutOff));
        if seed % 2 == 1 {
            s.write(carrier.writer, 8).unwrap();
            assert_eq!(s.read(carrier.at_holder, 8), Ok(8));
        }
        s.run(SECOND);
        s.heal(cut);
        s.run(PROMISED);
        let reader = receive(&mut s, carrier.elsewhere);
        gets_saved_bytes(s, reader)
    });
}

#[test]
fn they_are_kept_for_a_receiver_that_is_cut_off_before_it_has_confirmed_the_message() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let carrier = s.shared_pipe();
        pass_saved_bytes(&mut s, carrier.writer);
        let away = s.machine_of(carrier.elsewhere.process);
        ["attach", "confirm"].into_iter().for_each(|kind| s.lose(frames(kind).from(away)));
        let reader = receive(&mut s, carrier.elsewhere);
        let cut = s.strike(isolation(away, MACHINES));
        s.run(LONG);
        if seed % 2 == 1 {
            let End { process, descriptor } = carrier.at_holder;
            s.call(process, Request::Recover(descriptor)).unwrap();
        }
        s.release_all();
        s.heal(cut);
        s.run(PROMISED);
        gets_saved_bytes(s, reader)
    });
}

/// The message leaves its node in a cut, with no word to the copies of the stream whose end is in it.
#[test]
fn they_outlast_the_restart_of_a_node_that_their_message_has_left_in_a_cut() {
    for is_at_holder in [false, true] {
        let mut s = Scenario::new(MACHINES);
        let (sender, receiver) = s.pipe(is_at_holder.into(), 1);
        if !is_at_holder {
            s.lose(frames("offer").to(1));
        }
        pass_saved_bytes(&mut s, sender);
        let has_copy = |it: &Machine| *it == 1 || s.usage(*it).buffered_bytes > 0;
        let target = s.other_than(&Vec::from_iter((0..MACHINES).filter(has_copy)));
        s.close(sender).unwrap();
        let cut = s.strike(division(&[1, target], MACHINES));
        // A holder would make a new copy on its own side, if it had the time.
        s.run(if is_at_holder { 0 } else { LONG });
        s.start_move(receiver.process, target);
        s.next("the arrival", |notice| *notice == Notice::Running(receiver.process));
        s.endure(Fault::PowerLoss(1), LONG);
        s.run(LONG);
        s.release_and_reset();
        s.heal(cut);
        s.run(PROMISED);
        let reader = receive(&mut s, receiver);
        assert_eq!(gets_saved_bytes(s, reader), Ok(()), "{is_at_holder}");
    }
}

/// Who moves after the end has got its seat, and before its message arrives.
#[derive(Clone, Copy, Debug)]
enum Mover {
    Nobody,
    Sender,
    Receiver,
}

/// The receiver's node can hear but not send, so it gets the message and cannot say so.
fn passed_to_a_mute_node(
    seed: u64,
    mover: Mover,
    befall: fn(&mut Scenario, End, CallId),
) -> Result<(), String> {
    let mut s = with_seed(seed, MACHINES);
    let (sender, receiver) = s.pipe(0, 1);
    let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
        panic!("no pipe")
    };
    let [reader, writer] = [reader, writer].map(|it| End { descriptor: it.descriptor, ..sender });
    s.write(writer, 24).unwrap();
    if seed % 2 == 1 {
        s.share(reader, 0);
    }
    s.lose(frames("write"));
    let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
    s.run(PROMPT);
    match mover {
        Mover::Nobody => {}
        Mover::Sender => assert_eq!(s.move_to(sender.process, 2), MoveOutcome::Completed),
        Mover::Receiver => assert_eq!(s.move_to(receiver.process, 2), MoveOutcome::Completed),
    }
    s.run(seed % 3 * SECOND);
    let mute = s.machine_of(receiver.process);
    s.release_and_reset();
    s.stop_before(frames("write").to(mute));
    let to = Vec::from_iter((0..MACHINES).filter(|&it| it != mute));
    let cut = s.strike(Fault::Cut { from: vec![mute], to, one_way: true, traffic: Traffic::All });
    s.release_all();
    let passed = receive(&mut s, receiver);
    befall(&mut s, sender, sending);
    s.run(LONG);
    s.heal(cut);
    s.run(PROMISED);
    gets_saved_bytes(s, passed).map_err(|got| format!("{mover:?}: {got}"))
}

fn holds_whoever_moves(befall_sender: fn(&mut Scenario, End, CallId)) {
    for mover in [Mover::Nobody, Mover::Sender, Mover::Receiver] {
        holds_for_every_seed(|seed| passed_to_a_mute_node(seed, mover, befall_sender));
    }
}

#[test]
fn they_are_kept_for_a_receiver_whose_message_has_failed_as_unknown() {
    holds_whoever_moves(|s, _, sending| assert_eq!(s.result(sending), Err(CallError::Unknown)));
}

#[test]
fn they_are_kept_for_a_receiver_whose_sender_is_killed_before_its_receipt() {
    holds_whoever_moves(|s, sender, _| _ = s.strike(Fault::Kill(sender.process)));
}

#[test]
fn they_are_kept_for_a_receiver_whose_senders_node_restarts_before_its_receipt() {
    holds_whoever_moves(|s, sender, _| s.endure(Fault::Crash(s.machine_of(sender.process)), LONG));
}

/// The carrying stream has taken the message, but waits for a verdict before it may keep the end in it.
#[test]
fn they_are_kept_with_a_message_that_fails_as_unknown_in_a_wait_for_a_verdict() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let carrier = s.shared_pipe();
        s.write(carrier.writer, 8).unwrap();
        let outage = s.strike(Fault::ArbiterDown);
        s.strike(Fault::PowerLoss(carrier.standby));
        let sender = carrier.writer;
        let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
            panic!("no pipe")
        };
        s.write(End { descriptor: writer.descriptor, ..sender }, 24).unwrap();
        let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
        assert_eq!(s.result(sending), Err(CallError::Unknown));
        s.run(LONG);
        s.heal(outage);
        s.run(PROMISED);
        assert_eq!(s.read(carrier.elsewhere, 8), Ok(8));
        let reader = receive(&mut s, carrier.elsewhere);
        gets_saved_bytes(s, reader)
    });
}

/// A later write is for the sender, which is then the only reader, and whose close waives it.
#[test]
fn an_end_that_was_given_up_in_its_message_gets_only_the_bytes_that_were_saved_before() {
    for is_saved_before in [true, false] {
        let mut s = Scenario::new(MACHINES);
        let (sender, receiver) = s.pipe(0, 1);
        let Ok(Reply::Pair(own, writer)) = s.call(sender.process, Request::Pipe) else {
            panic!("no pipe")
        };
        let [own, writer] = [own, writer].map(|it| End { descriptor: it.descriptor, ..sender });
        let sending = s.start_pass(sender, 8, vec![own.descriptor]);
        s.result(sending).unwrap();
        s.run(2 * SECOND);
        if is_saved_before {
            s.write(writer, 24).unwrap();
        }
        s.endure(isolation(1, MACHINES), LONG);
        s.run(4 * PROMISED);
        if !is_saved_before {
            s.write(writer, 24).unwrap();
        }
        s.close(own).unwrap();
        let reader = receive(&mut s, receiver);
        assert_eq!(
            s.drain(reader),
            if is_saved_before { "24 bytes, Lost" } else { "0 bytes, Lost" }
        );
        s.finish();
    }
}

#[test]
fn a_poll_of_an_empty_pipe_awaits_its_holder_once_and_briefly() {
    for (is_silent, first) in [(false, 20 * MS), (true, 400 * MS)] {
        let mut s = Scenario::new(5);
        let End { process, descriptor } = s.shared_pipe().elsewhere;
        is_silent.then(|| s.strike(Fault::Pause(0)));
        for limit in [first, MS] {
            let wait = Request::Wait(vec![(descriptor, Interest::Readable)]);
            let poll = s.start_timed(process, wait, Some(0));
            assert_eq!(s.within(limit, poll), Err(CallError::WouldBlock));
        }
    }
}

#[test]
fn a_poll_finds_the_bytes_of_an_end_that_has_only_just_been_passed() {
    let mut s = Scenario::new(MACHINES);
    let (sender, receiver) = s.pipe(0, 1);
    let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else { panic!() };
    s.write(End { descriptor: writer.descriptor, ..sender }, 24).unwrap();
    s.start_pass(sender, 8, vec![reader.descriptor]);
    let reader = receive(&mut s, receiver);
    let wait = Request::Wait(vec![(reader.descriptor, Interest::Readable)]);
    let poll = s.start_timed(reader.process, wait, Some(0));
    assert!(s.result(poll).is_ok(), "it is called empty");
}
