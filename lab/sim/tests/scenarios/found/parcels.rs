//! References inside messages that were lost, leaked or told the wrong ending.

use driftline_sim::Conditions;

use super::{fifo, pipe_beside, shared_at_home};
use crate::support::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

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

/// Writes 24 bytes to a new pipe, and sends its only writer along `dispatcher`. Returns its reader.
fn send_half_an_answer(s: &mut Scenario, dispatcher: End) -> End {
    let (writer, reader) = pipe_beside(s, dispatcher);
    s.write(writer, 24).unwrap();
    send(s, dispatcher, writer);
    s.run(SECOND);
    reader
}

/// Returns a FIFO's writer, its one reader, which is on machine 0, and the standby's machine.
fn fifo_with_one_reader(s: &mut Scenario) -> (End, End, Machine) {
    let reader = s.open(0, fifo(Direction::Read));
    s.run(PROMPT);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    let writer = s.open(s.other_than(&[0, standby]), fifo(Direction::Write));
    s.run(SECOND);
    (writer, reader, standby)
}

#[test]
fn a_writer_that_was_sent_to_a_process_that_is_killed_is_lost_and_not_closed() {
    let mut s = Scenario::new(3);
    let (dispatcher, worker) = s.pipe(0, 1);
    let reader = send_half_an_answer(&mut s, dispatcher);
    s.strike(Fault::Kill(worker.process));
    assert_eq!(s.drain(reader), "24 bytes, WriterLost, end");
    s.finish();
}

/// The message's inbox ends with its last reader, in the same step.
#[test]
fn so_is_one_whose_sender_has_closed_the_carrier() {
    let mut s = Scenario::new(3);
    let (dispatcher, worker) = s.pipe(0, 1);
    let reader = send_half_an_answer(&mut s, dispatcher);
    s.close(dispatcher).unwrap();
    s.run(2 * PROMISED);
    s.strike(Fault::Kill(worker.process));
    assert_eq!(s.drain(reader), "24 bytes, WriterLost, end");
    s.finish();
}

#[test]
fn a_writer_that_was_sent_to_a_node_that_crashes_is_lost_and_not_closed() {
    let mut s = Scenario::new(4);
    let (dispatcher, _, _) = fifo_with_one_reader(&mut s);
    let reader = send_half_an_answer(&mut s, dispatcher);
    s.strike(Fault::PowerLoss(0));
    assert_eq!(s.drain(reader), "24 bytes, WriterLost, end");
}

#[test]
fn an_end_in_a_message_outlives_the_old_holder_of_that_message() {
    let mut s = Scenario::new(5);
    let (carrier, first) = s.pipe(1, 0);
    let second = s.share(first, 0);
    let standby = s.mirrors()[0];
    let (writer, reader) = pipe_beside(&mut s, carrier);
    let elsewhere = s.other_than(&[0, 1, standby]);
    let reader = s.hand_over(reader, elsewhere);
    send(&mut s, carrier, writer);
    assert_eq!(s.move_to(first.process, standby), MoveOutcome::Completed);
    s.lose(frames("handover"));
    s.start_move(second.process, standby);
    s.stop_after(frames("left").from(0).to(elsewhere));
    s.strike(Fault::PowerLoss(0));
    s.release_all();
    let writer = receive(&mut s, first);
    assert_eq!(s.write(writer, 24), Ok(()));
    assert_eq!(s.read(reader, 64), Ok(24));
}

/// The holder's pause starts an election, and the standby's lets the holder hear the verdict first.
/// Each seed shifts the story among the nodes' ticks.
#[test]
fn a_passed_reader_outlives_a_needless_election() {
    for seed in 0..20 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(4) });
        s.run(seed * 37 * MS);
        let (sender, receiver, standby) = fifo_with_one_reader(&mut s);
        s.open(s.machine_of(sender.process), fifo(Direction::Read));
        let (writer, reader) = pipe_beside(&mut s, sender);
        s.write(writer, 24).unwrap();
        send(&mut s, sender, reader);
        s.run(2 * SECOND);

        let (pause, limit) = (s.strike(Fault::Pause(0)), s.now() + BRIEF);
        while s.log.last() != Some(&Notice::Proposed(standby)) && s.step(limit) {}
        s.heal(pause);
        s.endure(Fault::Pause(standby), BRIEF);
        s.run(PROMISED);
        let reader = receive(&mut s, receiver);
        assert_eq!(s.read(reader, 24), Ok(24), "with seed {seed}");
    }
}

/// Each pipe's one message passes the reader of the next. The tenth from the end carries its own
/// reader besides, and so is a cycle that the chain leads to.
#[test]
fn a_long_chain_of_passed_pipes_is_no_cycle() {
    const PARTS: usize = 80;
    let mut s = Scenario::new(3);
    let (mut writer, mut reader) = s.pipe(0, 1);
    for part in 0..PARTS {
        let (next_writer, next_reader) = pipe_beside(&mut s, writer);
        let mut pass = |carrier| {
            let write = s.start_pass(carrier, 8, vec![next_reader.descriptor]);
            s.result(write).expect("saved");
        };
        pass(writer);
        if part == PARTS - 10 {
            pass(next_writer);
        }
        s.close(next_reader).unwrap();
        s.close(writer).unwrap();
        writer = next_writer;
    }
    s.run(90 * SECOND);
    for _ in 0..=PARTS {
        reader = receive(&mut s, reader);
    }
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The first pipe of a chain is read and sent to its far end, as fast as news of a depth travels.
#[test]
fn a_chain_whose_pipes_are_used_again_is_no_cycle() {
    for count in [36, 40, 50, 70] {
        let mut s = lossless(2);
        let (beside, _) = s.pipe(0, 1);
        let pipes: Vec<_> = (0..count).map(|_| pipe_beside(&mut s, beside)).collect();
        for at in 1..count {
            send(&mut s, pipes[at - 1].0, pipes[at].1);
        }
        let (mut first, start) = (pipes[0].1, s.now());
        for turn in 0..600 {
            s.run(start + (turn as u64 + 1) * SECOND - s.now());
            let next = receive(&mut s, first);
            let last = pipes[(turn + count - 1) % count].0;
            let write = s.start_pass(last, 8, vec![first.descriptor]);
            assert!(s.result(write).is_ok(), "a chain of {count} was freed in turn {turn}");
            s.close(first).unwrap();
            first = next;
        }
    }
}

#[test]
fn a_cycle_that_a_fifos_name_leads_to_is_kept() {
    let mut s = lossless(2);
    let named_reader = s.open(0, fifo(Direction::Read));
    let opening = s.start(named_reader.process, fifo(Direction::Write));
    let Ok(Reply::Opened(opened)) = s.result(opening) else { panic!("it did not open") };
    let named_writer = End { descriptor: opened.descriptor, ..named_reader };
    let (writer, reader) = pipe_beside(&mut s, named_reader);
    send(&mut s, writer, named_reader);
    send(&mut s, named_writer, reader);
    s.run(60 * SECOND);
    assert!(s.write(writer, 8).is_ok());
    let opener = s.open(1, fifo(Direction::Read));
    let read = s.start(opener.process, Request::Read { from: opener.descriptor, max: 64 });
    let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("the message is gone") };
    assert!(
        s.read(End { descriptor: passed[0].descriptor, ..opener }, 64).is_ok_and(|bytes| bytes > 0)
    );
    s.finish();
}

#[test]
fn a_long_cycle_is_freed() {
    const PIPES: usize = 40;
    let mut s = lossless(2);
    let (beside, _) = s.pipe(0, 1);
    let pipes: Vec<_> = (0..PIPES).map(|_| pipe_beside(&mut s, beside)).collect();
    for (at, &(_, reader)) in pipes.iter().enumerate() {
        send(&mut s, pipes[(at + 1) % PIPES].0, reader);
    }
    s.run(300 * SECOND);
    assert_eq!(s.write(pipes[0].0, 8), Err(CallError::BrokenPipe));
    s.finish();
}

/// Every pipe carries the reader of every pipe, so a way round can always avoid one given inbox.
#[test]
fn a_tangle_of_cycles_is_freed() {
    for count in [2, 3, 4, 7, 12] {
        let mut s = lossless(2);
        let (beside, _) = s.pipe(0, 1);
        let pipes: Vec<_> = (0..count).map(|_| pipe_beside(&mut s, beside)).collect();
        for &(writer, _) in &pipes {
            let write = s.start_pass(writer, 8, pipes.iter().map(|it| it.1.descriptor).collect());
            s.result(write).expect("saved");
        }
        pipes.iter().for_each(|&(_, reader)| s.close(reader).unwrap());
        s.run(SECOND * 4 * count);
        assert_eq!(s.write(pipes[0].0, 8), Err(CallError::BrokenPipe), "{count} pipes");
        s.finish();
    }
}

#[test]
fn a_large_tangle_is_freed_too() {
    const PIPES: usize = 100;
    let mut s = lossless(2);
    let (beside, _) = s.pipe(0, 1);
    let pipes: Vec<_> = (0..PIPES).map(|_| pipe_beside(&mut s, beside)).collect();
    for (at, &(writer, _)) in pipes.iter().enumerate() {
        let readers = [0, 1, 2, 7].map(|ahead| pipes[(at + ahead) % PIPES].1.descriptor);
        let write = s.start_pass(writer, 8, readers.into());
        s.result(write).expect("saved");
    }
    pipes.iter().for_each(|&(_, reader)| s.close(reader).unwrap());
    s.run(900 * SECOND);
    assert_eq!(s.write(pipes[0].0, 8), Err(CallError::BrokenPipe), "the tangle is freed");
}

/// The holder tells a later keeper that the writer is gone, and has to hold that answer for its standby.
#[test]
fn an_inbox_is_freed_though_a_passed_writer_was_closed_by_an_earlier_keeper() {
    let mut s = lossless(6);
    let (carrier, first, second) = shared_at_home(&mut s);
    let standby = s.mirrors()[0];
    // The passed end's pipe comes to be held on machine 0 too, with its standby elsewhere.
    let (writer, reader) = pipe_beside(&mut s, carrier);
    let other = s.other_than(&[0, standby]);
    let third = s.hand_over(reader, other);
    let fourth = s.share(third, other);
    for end in [third, fourth] {
        assert_eq!(s.move_to(end.process, 0), MoveOutcome::Completed);
    }
    s.run(SECOND);
    s.hold(frames("fed").from(standby));
    s.start_pass(carrier, 8, vec![writer.descriptor]);
    s.run(PROMPT);
    s.hold(frames("fed").to(0));
    s.start_close(first);
    s.start_close(second);
    s.run(PROMPT);
    s.release_all();
    (1..6).filter(|&it| it != standby).for_each(|it| s.hold(frames("fed").from(it)));
    s.run(600 * MS);
    s.release_all();
    s.finish();
}

#[test]
fn a_sender_whose_close_is_overtaken_by_the_carrier_is_freed() {
    let mut s = Scenario::new(3);
    let (carrier, first) = s.pipe(0, 1);
    let second = s.share(first, 1);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    s.share(reader, 0);
    let [to_carrier, to_passed] = [1, 0].map(|machine| frames("fed").to(machine));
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
    s.lose(frames("confirm").from(machine));
    let Ok(Reply::Data { passed, .. }) = s.result(take) else { panic!("no message") };
    s.hand_over(pipe.elsewhere, s.other_than(&[0, 1, pipe.standby, machine]));
    s.run(PROMPT);
    s.release_all();
    s.write(End { descriptor: passed[0].descriptor, ..pipe.elsewhere }, 8).unwrap();
    assert_eq!(s.read(read, 8), Ok(8));
    s.finish();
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

/// As above, but that holder has left too by the time that it is asked.
#[test]
fn a_passed_end_is_found_though_its_carrier_moved_on_twice_after_it_was_read() {
    let mut s = lossless(5);
    let (carrier, taker) = s.pipe(0, 1);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    let reader = s.hand_over(reader, 2);
    s.hold(all_frames(1, 2));
    s.hold(frames("ask").from(2).to(3));
    s.lose(frames("receipt").from(1));
    let pass = s.start_pass(carrier, 8, vec![writer.descriptor]);
    let take = s.start_read(taker, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(take) else { panic!("no message") };
    let moved = s.hand_over(taker, 3);
    s.result(pass).unwrap();
    s.hand_over(moved, 4);
    s.run(PROMPT);
    s.release(frames("ask").from(2).to(3));
    s.run(PROMPT);
    s.release_and_reset();
    s.write(End { descriptor: passed[0].descriptor, ..taker }, 8).unwrap();
    assert_eq!(s.read(reader, 8), Ok(8));
    s.finish();
}

/// The only reading end has been on the holder's node all along, first in a message and then in a process.
#[test]
fn a_reader_that_lay_in_a_message_beside_its_holder_needs_no_verdict() {
    let mut s = Scenario::new(5);
    let (carrier, receiver) = s.pipe(1, 0);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    s.write(writer, 24).unwrap();
    send(&mut s, carrier, reader);
    s.close(writer).unwrap();
    s.run(SECOND);
    assert_eq!(s.node(0).inboxes().len(), 2, "both streams are held beside the receiver");
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::Partition(vec![1]));
    let reader = receive(&mut s, receiver);
    let read = s.start_read(reader, 64);
    s.run(PROMISED);
    let got = s.poll(read).cloned().map(|it| it.map(drop));
    assert_eq!(got, Some(Ok(())), "the read waits for a verdict");
}

/// A pipe with 24 saved bytes is held on machine 0, where its only reading end lies in a message.
/// Returns the reader of that message, and the machine of the pipe's standby.
fn lodger(seed: u64) -> (Scenario, End, Machine) {
    let mut s = with_seed(seed, 5);
    let (carrier, receiver) = s.pipe(1, 0);
    let (writer, reader) = pipe_beside(&mut s, carrier);
    s.write(writer, 24).unwrap();
    send(&mut s, carrier, reader);
    s.close(writer).unwrap();
    s.run(SECOND);
    let shared = s.node(0).inboxes().into_iter().find(|it| it.shared).expect("it has followed");
    let standby = (0..5).find(|&it| shared.mirrors == [s.node(it).id()]).expect("one standby");
    (s, receiver, standby)
}

/// The end is taken out before the holder misses its standby, or after that.
#[test]
fn a_reader_in_a_message_beside_its_holder_needs_no_verdict_whenever_it_is_taken_out() {
    holds_for_every_seed(|seed| {
        let (mut s, receiver, standby) = lodger(seed);
        s.strike(Fault::ArbiterDown);
        s.strike(Fault::Partition(vec![if seed % 2 == 0 { 0 } else { standby }]));
        s.run(seed * 400 * MS);
        let reader = receive(&mut s, receiver);
        let read = s.start_read(reader, 64);
        let got = s.within(PROMISED.saturating_sub(seed * 400 * MS).max(PROMPT), read);
        got.map(drop).map_err(|error| format!("{error:?}"))
    });
}

#[test]
fn a_duplicate_in_a_message_beside_the_holder_keeps_no_reader_waiting() {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.pipe(0, 0);
    let (carrier, _unread) = pipe_beside(&mut s, reader);
    s.write(writer, 24).unwrap();
    let passing = s.start_pass(carrier, 8, vec![reader.descriptor]);
    s.result(passing).unwrap();
    s.run(SECOND);
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::Partition(vec![0]));
    let read = s.start_read(reader, 64);
    assert_eq!(bytes(s.within(PROMISED, read)), 24);
}

/// Guarantee 1. The message leaves with its reader, and the holder dies at every step of that move.
#[test]
fn a_pinned_standby_takes_over_for_a_reader_that_has_left_in_its_message() {
    holds_for_every_seed(|steps| {
        let (mut s, receiver, standby) = lodger(0);
        let target = s.other_than(&[0, 1, standby]);
        s.start_move(receiver.process, target);
        s.next("the arrival", |notice| *notice == Notice::Running(receiver.process));
        (0..steps).for_each(|_| _ = s.step(Micros::MAX));
        s.strike(Fault::PowerLoss(0));
        let reader = receive(&mut s, receiver);
        let got = s.drain(reader);
        (got == "24 bytes, end").then(|| s.finish()).ok_or(got)
    });
}

/// Guarantee 8. The standby is dropped unheard. Then the reader comes to its very node, in its message
/// or out of it, and the holder is slow to answer.
#[test]
fn a_standby_that_was_dropped_beside_a_message_does_not_take_over() {
    for is_taken_first in [false, true] {
        let (mut s, receiver, standby) = lodger(0);
        for kind in ["dismiss", "vacant", "feed", "offer"] {
            s.lose(frames(kind).from(0).to(standby));
        }
        s.silence(0, standby);
        let outage = s.strike(Fault::ArbiterDown);
        let taken = is_taken_first.then(|| receive(&mut s, receiver));
        s.run(PROMISED);
        s.heal(outage);
        // With a sharer elsewhere the ledger is not pinned, so the reader is given no permit.
        let sharer = taken.map(|reader| s.share(reader, s.other_than(&[0, 1, standby])));
        s.lose(frames("attach").from(standby));
        s.start_move(receiver.process, standby);
        s.next("the arrival", |notice| *notice == Notice::Running(receiver.process));
        s.run(PROMISED);
        let has_taken_over = s.node(standby).inboxes().iter().any(|inbox| inbox.term > 0);
        assert!(!has_taken_over, "two nodes hold the inbox");
        s.release_and_reset();
        let reader = sharer.unwrap_or_else(|| receive(&mut s, receiver));
        assert_eq!(s.read(reader, 64), Ok(24));
    }
}
