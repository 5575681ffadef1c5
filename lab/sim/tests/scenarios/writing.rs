//! Numbered writes, credit and refusals.

use crate::support::*;

/// Its inbox takes one write at a time.
fn narrow_pipe() -> (Scenario, End, End) {
    let mut s = limited(3, Limits { inbox_bytes: 8, ..Limits::default() });
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    (s, writer, reader)
}

#[test]
fn a_close_does_not_overtake_a_declined_write() {
    let (mut s, writer, reader) = narrow_pipe();
    s.start_write(writer, 16);
    let close = s.start_close(writer);
    s.assert_waits(PROMPT, close);
    assert_eq!(s.drain(reader), "40 bytes, end");
    s.finish();
}

#[test]
fn a_write_that_times_out_takes_those_behind_it_along() {
    let (mut s, writer, reader) = narrow_pipe();
    let write = s.write_request(writer, 16);
    let first = s.start_timed(writer.process, write, Some(PROMPT));
    let second = s.start_write(writer, 32);
    assert_eq!(s.result(first), Err(CallError::TimedOut));
    assert_eq!(s.within(0, second), Err(CallError::EarlierRefused));
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

#[test]
fn a_write_made_before_a_refusal_was_heard_is_refused_too() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    // A process that is being saved may still make calls, and hears of none until it runs again.
    s.start_move(writer.process, 2);
    s.stop_after(frames("ticket"));
    let [first, second] = [WRITE_BYTES_MAX + 1, 16].map(|len| s.start_write(writer, len));
    assert!(matches!(s.result(first), Err(CallError::TooLarge { .. })));
    assert_eq!(s.result(second), Err(CallError::EarlierRefused));
    s.write(writer, 24).unwrap();
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

/// `a | b | c`: what waits for `b` has used up the budget of the node that it shares with `c`.
#[test]
fn a_full_node_still_feeds_a_blocked_reader() {
    let mut s = limited(3, Limits { budget_bytes: 4096, ..Limits::default() });
    let (a, b_in) = s.pipe(0, 1);
    let (b_out, c) = s.pipe(1, 1);
    s.write(a, 4000).unwrap();
    let read = s.start_read(c, 1024);
    let write = s.start_write(b_out, 1024);
    assert_eq!(bytes(s.within(PROMPT, read)), 1024);
    s.within(PROMPT, write).unwrap();
    assert_eq!(s.read(b_in, 4000), Ok(4000));
    s.finish();
}

#[test]
fn a_write_whose_receipt_was_lost_is_not_appended_twice() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    let write = s.start_write(writer, 24);
    s.stop_before(frames("receipt"));
    s.strike(Fault::BreakLink(0, 1));
    s.release_all();
    s.start_close(writer);
    s.result(write).unwrap();
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

#[test]
fn a_write_in_flight_to_a_node_that_dies_is_unknown_and_the_next_is_refused() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    let write = s.start_write(writer, 24);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.lose(frames("receipt"));
    s.strike(Fault::PowerLoss(1));
    assert_eq!(s.within(PROMISED, write), Err(CallError::Unknown));
    assert_eq!(s.write(writer, 24), Err(CallError::Lost));
    s.finish();
}

#[test]
fn saved_bytes_outlive_their_writer_and_get_a_new_second_copy() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    s.strike(Fault::PowerLoss(0));
    s.run(PROMISED + SECOND);
    assert_eq!(s.mirrors(), [2]);
    assert_eq!(s.drain(reader), "24 bytes, WriterLost, end");
    s.finish();
}

#[test]
fn a_write_to_the_same_node_waits_for_a_mirror() {
    let mut s = Scenario::new(3);
    let (writer, _) = s.pipe(0, 0);
    s.hold(frames("seed"));
    let write = s.start_write(writer, 24);
    s.assert_waits(PROMPT, write);
    s.release_all();
    s.within(PROMPT, write).unwrap();
    s.finish();
}

#[test]
fn each_of_many_writers_is_told_once_that_the_reader_has_gone() {
    const WRITERS: usize = 40;
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    (1..WRITERS).for_each(|_| _ = s.share(writer, 1));
    let before = s.delivered(frames("receipt"));
    s.close(reader).unwrap();
    s.run(PROMPT);
    assert_eq!(s.delivered(frames("receipt")) - before, WRITERS);
    s.finish();
}

#[test]
fn listings_count_only_the_bytes_that_were_written() {
    let mut s = Scenario::new(2);
    let (writer, _) = s.pipe(0, 1);
    (0..10).for_each(|_| s.write(writer, 8).unwrap());
    assert_eq!(s.holder().1.queued_bytes, 80);
    assert_eq!(s.node(0).references()[0].outbox_bytes, 80);
}

/// The reader may have it already, so it can be neither refused nor sent again under another number.
#[test]
fn a_write_that_has_been_sent_outlasts_its_timeout() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    s.hold(frames("receipt"));
    let request = s.write_request(writer, 24);
    let write = s.start_timed(writer.process, request, Some(PROMPT));
    assert_eq!(s.read(reader, 64), Ok(24));
    s.assert_waits(2 * PROMPT, write);
    s.release_all();
    s.result(write).unwrap();
    s.finish();
}
