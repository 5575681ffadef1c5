//! References inside messages that were lost, leaked or told the wrong ending.

use driftline_sim::Conditions;

use super::pipe_beside;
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
    s.hold(frames("feed").from(0));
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
