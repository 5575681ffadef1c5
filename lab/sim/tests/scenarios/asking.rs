//! References and seats ask the one node that they name, which answers however late, or is lost.

use driftline_sim::Impairment;

use crate::support::*;

/// Longer than anything that a node keeps only to save time.
const AGES: Micros = 90 * SECOND;

/// Sends `end` along `carrier`, and closes the sender's own.
fn pass(s: &mut Scenario, carrier: End, end: End) {
    let write = s.start_pass(carrier, 8, vec![end.descriptor]);
    s.result(write).unwrap();
    s.close(end).unwrap();
}

fn receive(s: &mut Scenario, reader: End) -> End {
    let read = s.start_read(reader, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("nothing came") };
    End { process: reader.process, descriptor: passed[0].descriptor }
}

/// A carrier from machine 0 to machine 1, in whose queue lies the writer of a pipe. Returns the
/// carrier's reader, and the pipe's, which is on machine 2.
fn writer_in_a_message(s: &mut Scenario) -> (End, End) {
    let (carrier, receiver) = s.pipe(0, 1);
    let Ok(Reply::Pair(reader, writer)) = s.call(carrier.process, Request::Pipe) else { panic!() };
    let [reader, writer] = [reader, writer].map(|it| End { descriptor: it.descriptor, ..carrier });
    let reader = s.hand_over(reader, 2);
    pass(s, carrier, writer);
    s.run(PROMPT);
    (receiver, reader)
}

#[track_caller]
fn assert_flows(s: &mut Scenario, writer: End, reader: End) {
    let write = s.start_write(writer, 24);
    s.within(SECOND, write).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
}

#[test]
fn an_attach_may_take_any_time() {
    for mover in [0, 1] {
        let mut s = lossless(3);
        let ends: [End; 2] = s.pipe(0, 1).into();
        s.hold(frames("attach"));
        s.start_move(ends[mover].process, 2);
        s.run(AGES);
        s.release_all();
        assert_flows(&mut s, ends[0], ends[1]);
        s.finish();
    }
}

#[test]
fn an_inbox_that_has_moved_asks_its_writers() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    s.hold(frames("moved"));
    assert_eq!(s.move_to(reader.process, 2), MoveOutcome::Completed);
    s.strike(Fault::PowerLoss(1));
    s.run(LONG);
    assert_flows(&mut s, writer, reader);
    s.finish();
}

#[test]
fn an_inbox_that_has_failed_over_asks_its_writers() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let loss = s.watch_for_loss(pipe.writer);
    s.strike(Fault::PowerLoss(0));
    s.assert_waits(LONG, loss);
    assert_flows(&mut s, pipe.writer, pipe.elsewhere);
    s.finish();
}

/// The writer would turn to the standby by itself, but only after over four seconds.
#[test]
fn a_writer_is_asked_over_before_it_has_lost_the_old_holder() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.strike(Fault::PowerLoss(0));
    let write = s.start_write(pipe.writer, 8);
    s.within(3 * SECOND, write).unwrap();
    s.finish();
}

/// The writer's old node answers "left for machine 2" only after the writer has moved on from there.
#[test]
fn a_late_answer_does_not_lead_a_seat_back() {
    let mut s = lossless(4);
    let (writer, reader) = s.pipe(0, 1);
    s.hold(frames("attach").from(2));
    s.start_move(writer.process, 2);
    s.stop_before(frames("left").from(0));
    s.release(frames("attach").from(2));
    s.run(PROMPT);
    assert_eq!(s.move_to(writer.process, 3), MoveOutcome::Completed);
    s.release_all();
    s.strike(Fault::PowerLoss(2));
    s.run(LONG);
    assert_flows(&mut s, writer, reader);
    s.finish();
}

#[test]
fn a_source_holds_a_question_about_a_reference_that_is_sealed() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    s.start_move(writer.process, 2);
    s.stop_before(frames("seal"));
    s.strike(Fault::BreakLink(0, 1));
    s.stop_on(Mark::QuestionHeld);
    s.run(PROMPT);
    s.release_all();
    assert_flows(&mut s, writer, reader);
    s.finish();
}

#[test]
fn a_target_holds_a_question_about_a_reference_that_is_prepared() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    s.start_move(writer.process, 2);
    s.stop_before(frames("commit"));
    s.stop_on(Mark::QuestionHeld);
    s.run(PROMPT);
    s.release_all();
    assert_flows(&mut s, writer, reader);
    s.finish();
}

/// The peer has learnt of the target, which can hear neither its source nor the arbiter.
#[test]
fn a_target_refuses_a_held_question_once_it_has_lost_its_source() {
    for mover in [0, 1] {
        let mut s = Scenario::new(3);
        let ends: [End; 2] = s.pipe(0, 1).into();
        let loss = s.watch_for_loss(ends[1 - mover]);
        s.strike(Fault::ArbiterDown);
        s.start_move(ends[mover].process, 2);
        s.stop_before(frames("commit"));
        s.run(600 * MS);
        s.strike(Fault::PowerLoss(mover));
        s.within(PROMISED, loss).unwrap();
    }
}

#[test]
fn a_holder_that_has_lost_its_standby_and_has_no_verdict_refuses() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(pipe.standby));
    let write = s.start_write(pipe.writer, 24);
    s.within(PROMISED, write).unwrap_err();
    s.finish();
}

/// Its ends give the stream up by themselves, so only its own node shows whether it has.
#[test]
fn a_holder_with_no_verdict_and_nothing_to_keep_gives_its_inbox_up() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(pipe.standby));
    s.run(2 * PROMISED);
    assert!(s.node(0).inboxes().is_empty(), "the holder still waits for a verdict");
    s.finish();
}

#[test]
fn a_source_says_where_a_writer_went_only_if_the_move_is_slow_to_settle() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 1);
    assert_eq!(s.move_to(writer.process, 2), MoveOutcome::Completed);
    s.run(SECOND);
    assert_eq!((s.delivered(frames("left")), s.node(0).usage().tombstones), (0, 0));

    // The seat must name the target before that is lost, or the reader would wait for two deadlines.
    let read = s.start_read(reader, 64);
    s.start_move(writer.process, 3);
    s.stop_before(frames("commit"));
    s.strike(Fault::PowerLoss(3));
    s.run(600 * MS);
    assert_eq!(s.delivered(frames("left")), 1);
    assert_eq!(s.within(PROMISED - 600 * MS, read), Err(CallError::WriterLost));
    s.run(SECOND);
    assert_eq!(s.node(2).usage().tombstones, 0);
    s.finish();
}

/// The writer hears nothing of its inbox's move, and then follows the tombstone.
#[test]
fn a_tombstone_stays_for_as_long_as_a_reference_may_name_its_node() {
    let mut s = lossless(4);
    let (writer, reader) = s.pipe(0, 1);
    s.start_move(reader.process, 2);
    s.stop_before(frames("moved"));
    s.hold(frames("ask"));
    s.run(AGES);
    assert_eq!(s.node(1).usage().tombstones, 1);
    let write = s.start_write(writer, 24);
    s.run(PROMPT);
    s.release_all();
    s.within(SECOND, write).unwrap();
    s.run(3 * SECOND);
    assert_eq!(s.node(1).usage().tombstones, 0);
    s.finish();
}

#[test]
fn a_reference_in_a_message_outlives_every_node_that_its_inbox_has_left() {
    let mut s = lossless(5);
    let (receiver, reader) = writer_in_a_message(&mut s);
    for (left, target) in [(2, 3), (3, 4)] {
        assert_eq!(s.move_to(reader.process, target), MoveOutcome::Completed);
        s.run(SECOND);
        s.strike(Fault::PowerLoss(left));
        s.run(LONG);
    }
    let writer = receive(&mut s, receiver);
    assert_flows(&mut s, writer, reader);
    s.finish();
}

#[test]
fn the_keeper_of_a_message_stays_until_the_inbox_has_heard_from_the_receiver() {
    let mut s = lossless(4);
    let (receiver, reader) = writer_in_a_message(&mut s);
    s.hold(frames("attach").from(3));
    s.hold(frames("left"));
    s.start_move(receiver.process, 3);
    s.until("it has moved", |s| s.machine_of(receiver.process) == 3);
    let writer = receive(&mut s, receiver);
    // The inbox asks the old keeper, which must still know where the reference went.
    s.release(frames("left"));
    s.strike(Fault::BreakLink(1, 2));
    s.run(AGES);
    s.release_all();
    assert_flows(&mut s, writer, reader);
    s.finish();
}

#[test]
fn a_node_is_not_drained_while_a_seat_still_names_it() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    s.hold(frames("attach").from(2));
    s.hold(frames("left"));
    s.start_move(writer.process, 2);
    s.until("it has moved", |s| s.machine_of(writer.process) == 2);
    assert!(!s.drains_within(LONG, &[0]));
    s.release_all();
    assert!(s.drains_within(PROMISED, &[0]));
    s.strike(Fault::PowerLoss(0));
    s.run(LONG);
    assert_flows(&mut s, writer, reader);
    s.finish();
}

#[test]
fn an_opening_that_no_node_can_answer_for_ends_at_its_own_deadline() {
    let mut s = Scenario::new(3);
    s.open(0, Request::BindDatagram { name: "web".into() });
    // The arbiter goes on naming the keeper, which nobody else can reach.
    s.strike(isolation(0, 3));
    let (_, connect) = s.start_connect(1);
    s.within(PROMISED, connect).unwrap_err();
    s.finish();
}

#[test]
fn a_connection_is_refused_once_every_sharer_that_was_named_is_lost_and_no_sooner() {
    let mut s = Scenario::new(5);
    let first = s.listen(0, 8);
    s.share(first, 1);
    let (_, connect) = s.start_connect(2);
    s.run(SECOND);
    s.strike(Fault::PowerLoss(0));
    s.assert_waits(LONG, connect);
    s.strike(Fault::PowerLoss(1));
    assert_eq!(s.within(PROMISED, connect), Err(CallError::ConnectionRefused));
    s.finish();
}

#[test]
fn a_large_write_and_a_move_share_a_slow_link() {
    for (mover, loss_percent) in [(0, 0), (1, 0), (0, 5), (1, 5)] {
        let mut s = lossless(3);
        let ends: [End; 2] = s.pipe(0, 1).into();
        let slow = Impairment { delay: 0, loss_percent, bytes_per_second: 125_000 };
        (0..3).for_each(|machine| _ = s.strike(Fault::Slow(machine, slow)));
        let write = s.start_write(ends[0], WRITE_BYTES_MAX);
        s.run(500 * MS);
        let tag = s.start_move(ends[mover].process, 2);
        s.run(3 * 60 * SECOND);
        assert_eq!(s.outcome(tag), MoveOutcome::Completed);
        s.result(write).unwrap();
        s.close(ends[0]).unwrap();
        assert_eq!(s.drain(ends[1]), format!("{WRITE_BYTES_MAX} bytes, end"));
        s.finish();
    }
}

#[test]
fn starved_nodes_lose_no_stream() {
    for seed in 0..20 {
        let mut s = Scenario::with(Setup { seed, lossless: true, ..Setup::plain(5) });
        let pipe = s.shared_pipe();
        (0..5).for_each(|machine| _ = s.strike(Fault::Starve(machine, 2 * SECOND)));
        for _ in 0..5 {
            s.write(pipe.writer, 24).unwrap();
            assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
        }
        s.finish();
    }
}

/// The writer loses the node that the inbox has left, and tries a standby that was dismissed long
/// ago. The true holder's question reaches it just then.
#[test]
fn a_question_is_answered_though_its_reference_has_gone_to_a_former_standby() {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.pipe(1, 0);
    let second = s.share(reader, 2);
    s.run(SECOND);
    let target = s.other_than(&[0, 1, s.mirrors()[0]]);
    ["standby", "moved", "found"].into_iter().for_each(|kind| s.lose(frames(kind).to(1)));
    ["ask", "evicted"].into_iter().for_each(|kind| s.hold(frames(kind).to(1)));
    s.close(second).unwrap();
    s.run(2 * SECOND);
    s.start_move(reader.process, target);
    s.run(SECOND);
    let read = s.start_read(reader, 64);
    s.strike(Fault::PowerLoss(0));
    s.stop_after(frames("attach").from(1));
    s.release(frames("ask").to(1));
    s.run(PROMPT);
    s.release_all();
    assert_eq!(s.within(PROMISED, read), Err(CallError::WriterLost));
    assert!(s.write(writer, 24).is_err());
}
