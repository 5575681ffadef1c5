//! References inside messages that were lost, leaked or told the wrong ending.

use driftline_sim::Conditions;

use super::pipe_beside;
use driftline_sim::Impairment;

use crate::support::*;

/// Sends `end` along `carrier`, and closes the sender's own.
fn send(s: &mut Scenario, carrier: End, end: End) {
    let write = s.start_pass(carrier, 8, vec![end.descriptor]);
    s.result(write).unwrap();
    s.close(end).unwrap();
}

fn receive(s: &mut Scenario, reader: End) -> End {
    let read = s.start_read(reader, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("nothing came") };
    End { process: reader.process, descriptor: passed[0].descriptor }
}

#[test]
fn a_pipe_whose_only_reader_lies_in_its_own_queue_is_freed() {
    let mut s = lossless(2);
    let (beside, _) = s.pipe(0, 1);
    let (writer, reader) = pipe_beside(&mut s, beside);
    send(&mut s, writer, reader);
    s.run(2 * SECOND);
    assert_eq!(s.write(writer, 8), Err(CallError::BrokenPipe));
    s.finish();
}

#[test]
fn a_writer_that_was_in_a_message_when_its_reader_closed_gets_a_broken_pipe() {
    let mut s = lossless(2);
    let (carrier, receiver) = s.pipe(0, 1);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    send(&mut s, carrier, writer);
    s.close(reader).unwrap();
    s.run(PROMPT);
    let writer = receive(&mut s, receiver);
    assert_eq!(s.write(writer, 8), Err(CallError::BrokenPipe));
    s.finish();
}

#[test]
fn a_reference_that_comes_out_of_a_message_knows_where_its_inbox_has_gone() {
    let mut s = lossless(3);
    let (carrier, receiver) = s.pipe(0, 1);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    send(&mut s, carrier, writer);
    assert_eq!(s.move_to(reader.process, 2), MoveOutcome::Completed);
    s.run(40 * SECOND);
    let writer = receive(&mut s, receiver);
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_writer_that_went_to_a_lost_reader_is_lost_and_not_closed() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let (writer, reader) = pipe_beside(&mut s, pipe.writer);
    send(&mut s, pipe.writer, writer);
    let read = s.start_read(pipe.elsewhere, 8);
    s.result(read).unwrap();
    s.hold(frames("confirm"));
    s.hold(frames("attach"));
    s.strike(Fault::Partition(vec![s.machine_of(pipe.elsewhere.process)]));
    assert_eq!(s.drain(reader), "0 bytes, WriterLost, end");
    s.finish();
}

#[test]
fn a_message_that_the_standby_lacks_leaves_its_references_with_the_sender() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let (writer, _) = pipe_beside(&mut s, pipe.writer);
    s.hold(frames("log-append").from(0));
    s.start_pass(pipe.writer, 8, vec![writer.descriptor]);
    s.run(PROMPT);
    assert!(s.node(1).inboxes()[0].ends.iter().all(|end| end.node == s.node(1).id()));
    s.finish();
}

#[test]
fn a_descriptor_that_arrives_during_an_exit_is_closed() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    let (writer, reader) = pipe_beside(&mut s, pipe.writer);
    send(&mut s, pipe.writer, writer);
    s.start_read(pipe.elsewhere, 8);
    s.stop_before(frames("granted"));
    s.start_close(pipe.elsewhere);
    s.start(pipe.elsewhere.process, Request::Exit);
    s.release_all();
    assert_eq!(s.drain(reader), "0 bytes, end");
    s.finish();
}

#[test]
fn a_listener_that_arrives_during_an_exit_does_not_hold_it_up() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    let process = pipe.writer.process;
    let listen = s.start(
        process,
        Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 },
    );
    let listener = s.opened(process, listen);
    send(&mut s, pipe.writer, listener);
    s.start_read(pipe.elsewhere, 8);
    s.stop_before(frames("granted"));
    s.start_close(pipe.elsewhere);
    let exit = s.start(pipe.elsewhere.process, Request::Exit);
    s.release_all();
    s.within(PROMPT, exit).unwrap();
    s.finish();
}

#[test]
fn two_inboxes_that_carry_each_others_readers_stop_changing_places_and_are_freed() {
    let conditions = Conditions { latency: 5 * MS..=5 * MS, ..Conditions::default() };
    let mut s = Scenario::with(Setup { conditions, ..Setup::plain(2) });
    let (to_far, far) = s.pipe(0, 1);
    let (to_near, near) = pipe_beside(&mut s, to_far);
    send(&mut s, to_far, to_near);
    let to_near = receive(&mut s, far);
    s.start_pass(to_far, 8, vec![near.descriptor]);
    s.start_pass(to_near, 8, vec![far.descriptor]);
    s.run(SECOND);
    s.start_close(near);
    s.start_close(far);
    s.run(2 * PROMISED);
    assert_eq!(s.write(to_far, 8), Err(CallError::BrokenPipe));
    s.finish();
}

/// The only other reader lies in the pipe's own queue, so it is collected. Nobody closed anything.
#[test]
fn a_cycle_that_a_lost_reader_leaves_behind_is_no_clean_close() {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!("no pipe") };
    let [reader, writer] = [reader, writer].map(|it| End { process, descriptor: it.descriptor });
    let passing = s.start_pass(writer, 8, vec![reader.descriptor]);
    s.result(passing).expect("saved");
    let reader = s.hand_over(reader, 1);
    s.strike(Fault::Kill(reader.process));
    s.stop_on(Mark::CycleCollected);
    s.run(SECOND);
    assert_eq!(s.write(writer, 8), Err(CallError::Lost));
    s.finish();
}

/// The carrier, on the move's target, still names the inbox's old node. That has no word of the writer.
#[test]
fn a_passed_writer_finds_an_inbox_that_its_sender_brings_along() {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let mut pipe = || {
        let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!() };
        [reader, writer].map(|it| End { process, descriptor: it.descriptor })
    };
    let ([reader, writer], [taker, carrier]) = (pipe(), pipe());
    s.hand_over(taker, 1);
    s.run(PROMPT);
    // The sender keeps its reference until the receipt, and the carrier's attach is under way.
    s.lose(frames("attach"));
    s.lose(frames("receipt"));
    s.start_pass(carrier, 8, vec![writer.descriptor]);
    s.run(PROMPT);
    s.close(writer).expect("closed");
    s.start_move(process, 1);
    s.run(SECOND);
    s.release_and_reset();
    let read = s.start_read(reader, 8);
    s.assert_waits(SECOND, read);
    s.finish();
}

/// Whichever inbox is collected first drops the last reader of the next, and so on round the cycle.
#[test]
fn nor_is_a_cycle_of_several_inboxes() {
    for length in 2..=5 {
        let mut s = Scenario::new(3);
        let process = s.spawn(0);
        let pipe = |_| {
            let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!() };
            [reader, writer].map(|it| End { process, descriptor: it.descriptor })
        };
        let pipes: Vec<_> = (0..length).map(pipe).collect();
        for (at, &[reader, _]) in pipes.iter().enumerate() {
            let passing = s.start_pass(pipes[(at + 1) % length][1], 8, vec![reader.descriptor]);
            s.result(passing).expect("saved");
        }
        let [lost, writer] = pipes[0];
        let lost = s.hand_over(lost, 1);
        pipes[1..].iter().for_each(|&[reader, _]| s.close(reader).expect("closed"));
        s.strike(Fault::Kill(lost.process));
        s.stop_on(Mark::CycleCollected);
        s.run(SECOND);
        assert_eq!(s.write(writer, 8), Err(CallError::Lost), "in a cycle of {length}");
        s.finish();
    }
}

#[test]
fn a_passed_end_is_sought_where_it_was_read_though_the_reader_confirms_from_elsewhere() {
    let mut s = lossless(6);
    let pipe = s.shared_pipe();
    let Ok(Reply::Pair(read, write)) = s.call(pipe.writer.process, Request::Pipe) else { panic!() };
    let read = s.hand_over(End { descriptor: read.descriptor, ..pipe.writer }, 0);
    let pass = s.start_pass(pipe.writer, 8, vec![write.descriptor]);
    s.result(pass).unwrap();
    let machine = s.machine_of(pipe.elsewhere.process);
    let take = s.start_read(pipe.elsewhere, 8);
    s.stop_after(frames("claim"));
    s.hold(all_frames(machine, 0));
    let Ok(Reply::Data { passed, .. }) = s.result(take) else { panic!("no message") };
    s.hand_over(pipe.elsewhere, s.other_than(&[0, 1, pipe.standby, machine]));
    s.run(PROMPT);
    s.release_all();
    s.write(End { descriptor: passed[0].descriptor, ..pipe.elsewhere }, 8).unwrap();
    assert_eq!(s.read(read, 8), Ok(8));
    s.finish();
}

/// The sender closes what it could not pass, and only then does the carrier take it up, on the same node.
#[test]
fn an_end_that_two_keepers_on_one_node_both_give_up_leaves_no_seat() {
    for delay in (0..20).map(|step| step * 50 * MS) {
        let mut s = Scenario::new(3);
        let slow = Impairment { delay: 200 * MS, loss_percent: 0, bytes_per_second: 0 };
        s.strike(Fault::Slow(0, slow));
        let process = s.spawn(0);
        let pair = s.call(process, Request::SocketPair(Framing::Bytes));
        let Ok(Reply::Pair(one, other)) = pair else { panic!("no pair") };
        let [one, other] = [one, other].map(|it| End { process, descriptor: it.descriptor });
        s.run(delay);
        s.start_pass(other, 8, vec![one.descriptor]);
        s.start_pass(other, 8, vec![other.descriptor]);
        s.start_close(one);
        s.run(LONG);
        s.finish();
    }
}

/// The sender misses its receipt, gets it from the carrier's next holder, and names that as its successor.
#[test]
fn a_passed_end_is_found_though_its_carrier_moved_on_after_it_was_read() {
    let mut s = lossless(5);
    let (carrier, taker) = s.pipe(0, 1);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    let reader = s.hand_over(reader, 2);
    s.hold(all_frames(1, 2));
    s.lose(frames("receipt").from(1));
    let pass = s.start_pass(carrier, 8, vec![writer.descriptor]);
    let take = s.start_read(taker, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(take) else { panic!("no message") };
    s.hand_over(taker, 3);
    s.result(pass).unwrap();
    s.run(PROMPT);
    s.release_and_reset();
    s.write(End { descriptor: passed[0].descriptor, ..taker }, 8).unwrap();
    assert_eq!(s.read(reader, 8), Ok(8));
    s.finish();
}

/// The swap's last word is late, so the carrier's standby wins the inbox while it is asked for the end.
#[test]
fn a_standby_that_takes_a_carrier_over_answers_for_the_ends_in_it() {
    let mut s = lossless(5);
    let (carrier, first) = s.pipe(0, 1);
    let second = s.share(first, 1);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    let reader = s.hand_over(reader, 4);
    send(&mut s, carrier, writer);
    assert_eq!(s.move_to(second.process, 2), MoveOutcome::Completed);
    s.run(SECOND);
    s.lose(frames("handover"));
    s.close(first).unwrap();
    s.run(PROMPT);
    s.endure(isolation(1, 5), BRIEF);
    s.run(SECOND);
    s.release_and_reset();
    assert_eq!(s.marks().count(Mark::StandbyWon), 1);
    let take = s.start_read(second, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(take) else { panic!("no message") };
    s.write(End { descriptor: passed[0].descriptor, ..second }, 8).unwrap();
    assert_eq!(s.read(reader, 8), Ok(8));
    s.finish();
}

/// The old holder knows only who beat it, and that standby has since lost to the other.
#[test]
fn a_passed_end_is_found_though_a_deposed_carrier_names_the_wrong_heir() {
    let mut s = lossless(5);
    let (carrier, taker) = s.pipe(0, 0);
    s.share(taker, 0);
    let [loser] = s.mirrors()[..] else { panic!("not one standby") };
    let (writer, reader) = pipe_beside(&mut s, carrier);
    let reader = s.hand_over(reader, loser);
    send(&mut s, carrier, writer);
    s.hold(frames("log-ack"));
    s.set_duty(loser, Duty::Draining);
    s.stop_after(frames("snapshot"));
    let heir = (1..5).find(|&it| it != loser && s.node(it).usage().mirrors > 0).unwrap();
    let [at_holder, at_loser] = [0, loser].map(|it| s.strike(Fault::ArbiterCut(it)));
    for (from, to) in [(0, loser), (0, heir), (heir, 0), (heir, loser)] {
        s.hold(all_frames(from, to));
    }
    s.stop_on(Mark::StandbyWon);
    s.heal(at_loser);
    s.stop_on(Mark::StandbyLost);
    s.release(all_frames(0, loser));
    s.heal(at_holder);
    s.stop_on(Mark::HolderDeposed);
    s.run(PROMPT);
    s.release_all();
    s.set_duty(loser, Duty::Open);
    let take = s.start_read(taker, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(take) else { panic!("no message") };
    s.write(End { descriptor: passed[0].descriptor, ..taker }, 8).unwrap();
    assert_eq!(s.read(reader, 8), Ok(8));
    s.finish();
}

/// The successor never had the message, so it asks after the reader that was to travel in it.
#[test]
fn a_deposed_holder_collects_no_cycle_that_only_its_own_ledger_shows() {
    let mut s = lossless(4);
    let process = s.spawn(0);
    let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!() };
    let [reader, writer] = [reader, writer].map(|it| End { process, descriptor: it.descriptor });
    let other = s.share(writer, 1);
    s.start_pass(writer, 8, vec![reader.descriptor]);
    s.stop_after(frames("log-ack"));
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    s.hold(all_frames(0, standby));
    s.hold(all_frames(0, 1));
    s.strike(Fault::ArbiterCut(0));
    s.start_close(reader);
    s.stop_on(Mark::StandbyWon);
    assert_eq!(s.marks().count(Mark::CycleCollected), 0);
    s.run(PROMPT);
    s.release(all_frames(0, standby));
    s.run(2 * SECOND);
    s.release_all();
    s.stop_on(Mark::CycleCollected);
    s.run(PROMPT);
    assert_eq!(s.write(other, 8), Err(CallError::BrokenPipe));
    s.finish();
}
