//! Many readers of one pipe, and references inside messages.

use crate::support::*;

/// The inbox has granted 24 bytes to the reader `elsewhere`, which will never hear of it.
fn grant_astray(s: &mut Scenario) -> (SharedPipe, CallId) {
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.lose(frames("granted").to(s.machine_of(pipe.elsewhere.process)));
    let read = s.start_read(pipe.elsewhere, 64);
    s.run(PROMPT);
    (pipe, read)
}

#[test]
fn a_wake_that_is_not_answered_passes_to_the_next_reader() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.start_read(pipe.elsewhere, 64);
    s.run(PROMPT);
    let read = s.start_read(pipe.at_standby, 64);
    s.run(PROMPT);
    s.strike(Fault::PowerLoss(s.machine_of(pipe.elsewhere.process)));
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(bytes(s.within(PROMPT, read)), 24);
    s.finish();
}

#[test]
fn a_blocked_reader_claims_again_when_it_attaches() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 64);
    s.run(PROMPT);
    assert_eq!(s.move_to(pipe.elsewhere.process, 1), MoveOutcome::Completed);
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(bytes(s.within(PROMPT, read)), 24);

    // The inbox also forgets who was waiting when their link breaks.
    let read = s.start_read(pipe.elsewhere, 64);
    s.run(PROMPT);
    s.strike(Fault::BreakLink(0, 1));
    s.write(pipe.writer, 16).unwrap();
    assert_eq!(bytes(s.within(PROMPT, read)), 16);
    s.finish();
}

#[test]
fn a_claim_that_was_turned_down_keeps_its_number() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 64);
    s.stop_after(frames("turned-down"));
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(bytes(s.within(PROMPT, read)), 24);
    s.finish();
}

#[test]
fn a_claim_repeated_after_a_failover_gets_the_same_bytes() {
    let mut s = Scenario::new(5);
    let (pipe, read) = grant_astray(&mut s);
    s.write(pipe.writer, 16).unwrap();
    s.strike(Fault::PowerLoss(0));
    s.release_all();
    assert_eq!(bytes(s.within(PROMISED, read)), 24);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(16));
    s.finish();
}

#[test]
fn a_second_reader_waits_until_the_standby_is_seeded() {
    let mut s = Scenario::new(3);
    let (_, reader) = s.pipe(1, 0);
    s.hold(frames("seed"));
    let duplicate = s.start(reader.process, Request::Duplicate(reader.descriptor));
    s.assert_waits(PROMPT, duplicate);
    s.release_all();
    s.within(PROMPT, duplicate).unwrap();
    s.finish();
}

#[test]
fn a_dropped_grant_rejoins_the_queue_if_it_was_the_last() {
    let mut s = Scenario::new(5);
    let (pipe, _) = grant_astray(&mut s);
    s.write(pipe.writer, 16).unwrap();
    s.call(pipe.elsewhere.process, Request::Exit).unwrap();
    assert_eq!(s.read(pipe.at_holder, 64), Ok(40));
    s.finish();
}

#[test]
fn a_dropped_grant_is_set_aside_if_a_later_one_was_made() {
    let mut s = Scenario::new(5);
    let (pipe, _) = grant_astray(&mut s);
    s.write(pipe.writer, 16).unwrap();
    assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
    s.call(pipe.elsewhere.process, Request::Exit).unwrap();
    s.close(pipe.writer).unwrap();
    assert_eq!(s.drain(pipe.at_holder), "0 bytes, Forfeited, end");
    assert_eq!(s.status(pipe.at_holder).set_aside, 1);
    let found = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert!(matches!(found, Ok(Reply::SetAside { maybe_delivered: false, .. })), "{found:?}");
    s.finish();
}

#[test]
fn the_end_is_clean_once_what_an_exit_set_aside_has_been_recovered() {
    let mut s = Scenario::new(5);
    let (pipe, _) = grant_astray(&mut s);
    s.write(pipe.writer, 16).unwrap();
    assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
    s.call(pipe.elsewhere.process, Request::Exit).unwrap();
    s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor)).unwrap();
    s.close(pipe.writer).unwrap();
    assert_eq!(s.drain(pipe.at_holder), "0 bytes, end");
    s.finish();
}

#[test]
fn the_end_of_the_stream_waits_until_every_grant_is_confirmed_or_reported() {
    let mut s = Scenario::new(5);
    let (pipe, _) = grant_astray(&mut s);
    s.close(pipe.writer).unwrap();
    s.strike(Fault::PowerLoss(s.machine_of(pipe.elsewhere.process)));
    assert_eq!(s.drain(pipe.at_holder), "0 bytes, Skipped, end");
    assert_eq!(s.status(pipe.at_holder).set_aside, 1);
    let found = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert!(matches!(found, Ok(Reply::SetAside { maybe_delivered: true, .. })), "{found:?}");
    s.finish();
}

#[test]
fn two_sharers_that_leave_at_once_do_not_take_the_inbox_along() {
    let mut s = lossless(5);
    let (writer, slow) = s.pipe(1, 0);
    let quick = s.share(slow, 0);
    let far = s.other_than(&[0, 1, s.mirrors()[0]]);
    s.write(writer, 24).unwrap();
    s.start_move(slow.process, far);
    s.stop_before(frames("prepared").from(far));
    s.start_move(quick.process, 1);
    s.run(PROMPT);
    let read = s.start_read(quick, 64);
    assert_eq!(bytes(s.within(PROMPT, read)), 24);
    s.release_all();
    s.write(writer, 16).unwrap();
    assert_eq!(s.read(slow, 64), Ok(16));
    assert!([1, far].contains(&s.holder().0));
    s.finish();
}

#[test]
fn no_write_is_saved_while_no_reader_is_on_the_inboxs_node() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.close(pipe.at_standby).unwrap();
    s.hold(frames("offer"));
    s.close(pipe.at_holder).unwrap();
    let write = s.start_write(pipe.writer, 24);
    s.assert_waits(PROMPT, write);
    s.release_all();
    s.within(PROMPT, write).unwrap();
    assert_eq!(s.holder().0, s.machine_of(pipe.elsewhere.process));
    s.finish();
}

/// Returns a pipe's reader, and the socket in whose inbox its only writer waits.
fn writer_in_a_message(s: &mut Scenario) -> (End, End) {
    let (sender, receiver) = s.socket_pair(Framing::Messages, 0, 1);
    let made = s.call(sender.process, Request::Pipe);
    let Ok(Reply::Pair(reader, writer)) = made else { panic!("no pipe: {made:?}") };
    let pass = s.start_pass(sender, 8, vec![writer.descriptor]);
    s.result(pass).unwrap();
    s.close(End { descriptor: writer.descriptor, ..sender }).unwrap();
    (End { descriptor: reader.descriptor, ..sender }, receiver)
}

#[test]
fn a_reference_in_a_message_closes_when_the_message_is_dropped() {
    let mut s = Scenario::new(3);
    let (reader, receiver) = writer_in_a_message(&mut s);
    let read = s.start_read(reader, 64);
    s.assert_waits(LONG, read);
    s.close(receiver).unwrap();
    assert_eq!(s.within(PROMPT, read), Ok(Reply::End));
    s.finish();
}

#[test]
fn a_reference_in_a_message_moves_with_the_inbox_that_carries_it() {
    let mut s = Scenario::new(3);
    let (reader, receiver) = writer_in_a_message(&mut s);
    assert_eq!(s.move_to(receiver.process, 2), MoveOutcome::Completed);
    s.strike(Fault::PowerLoss(1));
    s.run(LONG);
    let read = s.start_read(receiver, 64);
    let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("no message") };
    let writer = End { descriptor: passed[0].descriptor, ..receiver };
    s.write(writer, 24).unwrap();
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

/// The holder must follow its readers before it can save again, and need not wait for a loss to do so.
#[test]
fn a_dead_writer_does_not_keep_a_holder_from_following_its_readers() {
    let mut s = Scenario::new(7);
    let pipe = s.shared_pipe();
    let used = [0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)];
    let doomed_on = s.other_than(&used);
    s.share(pipe.writer, doomed_on);
    s.run(2 * SECOND);
    s.strike(Fault::Crash(doomed_on));
    s.run(SECOND);
    assert_eq!(s.move_to(pipe.at_holder.process, 1), MoveOutcome::Completed);
    let write = s.start_write(pipe.writer, 8);
    s.within(SECOND, write).expect("saved");
    s.finish();
}
