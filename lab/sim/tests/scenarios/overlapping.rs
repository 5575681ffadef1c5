//! A second fault, or a move, falls into the seconds between a first fault and its verdict.

use driftline_core::ProcessId;
use driftline_sim::Impairment;

use crate::support::*;

/// The reader's target is not asked to reach the writer's, since the writer has yet to attach from there.
#[test]
fn an_end_does_not_inherit_the_silence_of_a_node_that_was_isolated() {
    let mut s = Scenario::new(4);
    s.pipe(2, 1);
    let (writer, reader) = s.pipe(3, 0);
    s.run(2 * SECOND);
    let cut_off = s.strike(isolation(2, 4));
    s.run(3_500 * MS);
    s.start_move(writer.process, 1);
    s.stop_after(frames("commit"));
    let paused = s.strike(Fault::Pause(1));
    s.heal(cut_off);
    let moving = s.start_move(reader.process, 2);
    s.run(BRIEF - PROMPT);
    s.heal(paused);
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    s.write(writer, 8).unwrap();
    s.finish();
}

/// The target has had witnesses all along, so nothing tells it that it was the one to be cut off.
#[test]
fn an_end_does_not_inherit_the_silence_of_a_partition() {
    let mut s = Scenario::new(6);
    s.pipe(3, 1);
    let (writer, _) = s.pipe(0, 1);
    s.run(2 * SECOND);
    let partition = s.strike(division(&[3, 4, 5], 6));
    s.run(2_800 * MS);
    // This has the source suspect the reader's node, so that its target is not asked to reach that.
    let bystander = s.spawn(0);
    s.start_move(bystander, 1);
    s.stop_after(frames("ready"));
    let paused = s.strike(Fault::Pause(1));
    s.run(7 * PROMPT);
    s.heal(partition);
    let moving = s.start_move(writer.process, 3);
    s.run(BRIEF - 7 * PROMPT);
    s.heal(paused);
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    s.write(writer, 8).unwrap();
    s.finish();
}

#[test]
fn a_node_that_was_drained_and_restarted_takes_processes_at_once() {
    let mut s = Scenario::new(4);
    let process = s.spawn(1);
    assert_eq!(s.move_to(process, 0), MoveOutcome::Completed);
    s.run(2 * SECOND);
    s.set_duty(1, Duty::Draining);
    assert!(s.drains_within(PROMISED, &[1]));
    s.endure(Fault::Crash(1), PROMPT);
    s.run(SECOND);
    let asked = s.now();
    assert_eq!(s.move_to(process, 1), MoveOutcome::Completed);
    assert!(s.now() - asked < SECOND);
    s.finish();
}

/// Nodes fail one after another, so there is never a moment at which none is silent.
#[test]
fn a_stall_that_is_over_holds_no_move_up_while_other_nodes_are_silent() {
    let mut s = Scenario::new(6);
    let (writer, _) = s.pipe(0, 1);
    let process = s.spawn(0);
    s.run(3 * SECOND);
    s.strike(Fault::PowerLoss(4));
    s.strike(Fault::PowerLoss(5));
    s.run(2 * SECOND);
    s.strike(Fault::Cut { from: vec![0], to: vec![1], one_way: false, traffic: Traffic::Links });
    let began = s.now();
    s.write(writer, 8).unwrap();
    assert!(s.now() - began >= SECOND, "the link did not stall for long enough");
    let flowing = s.now();
    assert_eq!(s.move_to(process, 1), MoveOutcome::Completed);
    assert!(s.now() - flowing < SECOND / 2);
    s.finish();
}

/// The new node lists the writer's, which it has never heard, and must not give it a new deadline.
/// It has no witness to tell it so, since the only other living node is draining.
#[test]
fn a_reader_that_moves_to_a_new_node_hears_of_a_loss_from_before_its_start() {
    let mut s = Scenario::new(3);
    let fifo = |end| Request::OpenFifo { name: "fifo".into(), end };
    let reader = s.open(1, fifo(Direction::Read));
    s.open(0, fifo(Direction::Write));
    s.set_duty(1, Duty::Draining);
    let restart = s.strike(Fault::PowerLoss(2));
    s.run(2 * SECOND);
    s.strike(Fault::PowerLoss(0));
    let read = s.start_read(reader, 8);
    s.run(SECOND);
    s.heal(restart);
    s.run(3 * PROMPT);
    s.start_move(reader.process, 2);
    assert_eq!(s.within(PROMISED - SECOND - 3 * PROMPT, read), Err(CallError::WriterLost));
    s.finish();
}

#[test]
fn a_loss_of_long_ago_does_not_cost_a_new_stream() {
    let mut s = Scenario::new(4);
    s.pipe(0, 1);
    s.endure(Fault::Partition(vec![1]), LONG);
    s.run(16 * 60 * SECOND);
    s.endure(Fault::ArbiterCut(1), 12 * SECOND);
    s.run(60 * SECOND);
    // A pipe's writer comes to machine 0 in a message, and its reader is on machine 1.
    let (sender, receiver) = s.socket_pair(Framing::Messages, 2, 3);
    assert_eq!(s.move_to(receiver.process, 0), MoveOutcome::Completed);
    let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else { panic!() };
    let reader = s.hand_over(End { descriptor: reader.descriptor, ..sender }, 1);
    let pass = s.start_pass(sender, 8, vec![writer.descriptor]);
    s.result(pass).unwrap();
    s.close(End { descriptor: writer.descriptor, ..sender }).unwrap();
    let read = s.start_read(receiver, 64);
    let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!() };
    let writer = End { descriptor: passed[0].descriptor, ..receiver };
    assert_eq!(s.write(writer, 24), Ok(()));
    assert_eq!(s.read(reader, 64), Ok(24));
}

#[test]
fn a_link_that_has_carried_frames_does_not_inherit_the_wait_for_its_dial() {
    let mut s = Scenario::new(3);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.run(SECOND);
    let cut = s.strike(isolation(1, 3));
    let (client, connect) = s.start_connect(1);
    s.run(3_700 * MS);
    s.heal(cut);
    let (near, far) = (s.opened(client, connect), s.opened(worker.process, accept));
    s.write(near, 24).unwrap();
    let cut = s.strike(isolation(1, 3));
    let write = s.start_write(near, 24);
    s.run(SECOND);
    s.heal(cut);
    s.within(PROMISED, write).unwrap();
    assert_eq!(s.read(far, 64), Ok(48));
}

/// Every packet stands in a queue for a time that varies, and large ones are dropped for a while. A
/// write of that size holds up the move's frame behind it.
#[test]
fn a_move_across_a_full_queue_is_only_delayed() {
    moves_across_a_full_queue(12, |_, _, outcome| assert_eq!(outcome, MoveOutcome::Completed));
}

/// Its target is then unreachable, and the process does not wait for that.
#[test]
fn one_that_is_held_up_beyond_the_deadline_completes_or_is_refused_whole() {
    moves_across_a_full_queue(24, |s, process, outcome| {
        if outcome != MoveOutcome::Completed {
            assert_eq!(outcome, MoveOutcome::Refused(MoveRefusal::TargetSilent));
            s.run(PROMISED);
            assert_eq!(s.move_to(process, 1), MoveOutcome::Completed);
        }
    });
}

fn moves_across_a_full_queue(
    quarter_seconds: usize,
    check: fn(&mut Scenario, ProcessId, MoveOutcome),
) {
    for (cause, frame) in [(None, "reserve"), (Some("ticket"), "state"), (Some("ready"), "seal")] {
        let mut s = Scenario::new(3);
        let (process, (writer, _)) = (s.spawn(0), s.pipe(0, 1));
        s.run(2 * SECOND);
        let earlier = s.delivered(frames(frame));
        let moving = cause.map(|cause| {
            let moving = s.start_move(process, 1);
            s.stop_before(frames(cause));
            moving
        });
        let traffic = Traffic::Large;
        let overflow =
            s.strike(Fault::Cut { from: vec![0], to: vec![1, 2], one_way: false, traffic });
        s.start_write(writer, 4_000);
        s.run(10 * MS);
        s.release_all();
        let moving = moving.unwrap_or_else(|| s.start_move(process, 1));
        for delay in [180, 250, 210, 240].into_iter().cycle().take(quarter_seconds) {
            let queue = Impairment { delay: delay * MS, ..Impairment::default() };
            s.endure(Fault::Slow(0, queue), 250 * MS);
        }
        assert_eq!(s.delivered(frames(frame)), earlier, "{frame}");
        s.heal(overflow);
        let outcome = s.outcome(moving);
        check(&mut s, process, outcome);
        assert!(!s.status(writer).shows_loss(), "{frame}");
    }
}

/// The held frame stands for two that a lossy network has dropped in a row.
#[test]
fn a_broken_pipe_does_not_make_a_move_impatient() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    let moving = s.start_move(writer.process, 2);
    s.stop_before(frames("state"));
    s.hold(all_frames(2, 0));
    s.close(reader).unwrap();
    s.run(800 * MS);
    s.release_all();
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    assert_eq!(s.write(writer, 8), Err(CallError::BrokenPipe));
    s.finish();
}

#[test]
fn a_new_holder_on_a_restarted_node_does_not_count_a_silence_anew() {
    let mut s = Scenario::new(8);
    let (_, reader) = s.pipe(1, 0);
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    s.run(2 * SECOND);
    let (read, limit) = (s.start_read(reader, 8), s.now() + PROMISED);
    s.endure(Fault::Crash(1), 3 * SECOND);
    s.run(PROMPT);
    let moving = s.start_move(reader.process, 1);
    assert_eq!(s.within(limit - s.now(), read), Err(CallError::WriterLost));
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn a_move_of_the_reader_does_not_put_off_the_error_of_a_write_that_cannot_cross() {
    for moment in (100..4_400).step_by(200).map(|millis| millis * MS) {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(0, 1);
        s.write(writer, 8).unwrap();
        let traffic = Traffic::Large;
        s.strike(Fault::Cut { from: vec![0], to: vec![1, 2, 3], one_way: true, traffic });
        let (write, limit) = (s.start_write(writer, 4_000), s.now() + PROMISED);
        s.run(moment);
        s.start_move(reader.process, 2);
        s.within(limit - s.now(), write).unwrap_err();
        s.finish();
    }
}

/// Both have hung up, so the standby has not taken over and the writer has not closed elsewhere.
#[test]
fn a_writers_crash_is_reported_though_the_standby_has_crashed_and_the_arbiter_is_down() {
    for moment in (1_000..4_400).step_by(100).map(|millis| millis * MS) {
        let mut s = Scenario::new(6);
        let pipe = s.shared_pipe();
        s.share(pipe.writer, 0);
        let loss = s.watch_for_loss(pipe.at_holder);
        s.run(SECOND);
        s.strike(Fault::Crash(1));
        s.run(moment);
        s.strike(Fault::ArbiterDown);
        s.strike(Fault::Crash(pipe.standby));
        let limit = s.now() + PROMISED - moment;
        crate::late::hears_by(&mut s, limit, loss);
        // A forewarned sharer would count the loss by itself, but not every sharer is forewarned.
        s.run(100 * MS);
        assert!(s.delivered(frames("notice")) > 0, "the holder has not said so");
        s.finish();
    }
}

/// Round trips are long and vary, so the mesh takes every path for congested once it has probed it.
fn jittery(seed: u64) -> Scenario {
    let mut setup = Setup { seed, ..Setup::plain(6) };
    setup.conditions.latency = 200 * MS..=240 * MS;
    Scenario::with(setup)
}

fn all_but(machine: Machine, machines: usize, one_way: bool, traffic: Traffic) -> Fault {
    let to = (0..machines).filter(|&other| other != machine).collect();
    Fault::Cut { from: vec![machine], to, one_way, traffic }
}

#[test]
fn congestion_does_not_put_off_the_error_of_a_crash_or_a_cut() {
    let deaf = all_but(1, 6, true, Traffic::All);
    for fault in [Fault::Crash(1), Fault::PowerLoss(1), Fault::Pause(1), isolation(1, 6), deaf] {
        for (seed, is_shared) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
            let mut s = jittery(seed);
            let (writer, reader) = s.pipe(1, 0);
            let reader = if is_shared { s.share(reader, 2) } else { reader };
            s.run(4 * SECOND);
            let write = s.start_write(writer, 8);
            s.endure(all_but(0, 6, false, Traffic::Links), 1_400 * MS);
            s.result(write).unwrap();
            s.read(reader, 8).unwrap();
            s.strike(fault.clone());
            let read = s.start_read(reader, 8);
            assert_eq!(s.within(PROMISED, read), Err(CallError::WriterLost), "{fault:?}");
        }
    }
}

#[test]
fn a_filter_on_a_long_and_jittery_path_is_reported_in_time() {
    let mut s = jittery(0);
    let (writer, _) = s.pipe(1, 0);
    s.run(4 * SECOND);
    s.strike(all_but(1, 6, false, Traffic::Links));
    let write = s.start_write(writer, 8);
    s.run(PROMISED);
    assert!(s.poll(write).is_some(), "the loss came late");
}

/// The holder takes both nodes for crashed, while they go on without it.
#[test]
fn two_resets_and_a_partition_end_no_read_before_its_saved_bytes() {
    for gap in [0, MS, 3 * MS, 50 * MS] {
        let mut s = Scenario::new(6);
        let pipe = s.shared_pipe();
        s.share(pipe.writer, 0);
        let loss = s.watch_for_loss(pipe.at_holder);
        s.strike(Fault::BreakLink(0, 1));
        s.strike(Fault::BreakLink(0, pipe.standby));
        s.run(gap);
        s.strike(Fault::Partition(vec![0]));
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.writer).unwrap();
        s.within(PROMISED, loss).unwrap();
        assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
        s.finish();
    }
}

#[test]
fn a_starved_standby_replaces_a_holder_with_a_wrong_mtu() {
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(5) });
        let pipe = s.shared_pipe();
        s.strike(Fault::Starve(pipe.standby, 2 * SECOND));
        s.strike(all_but(0, 5, false, Traffic::Large));
        assert_eq!(
            s.write(pipe.writer, 4_000),
            Ok(()),
            "an end lost a stream that had a healthy copy"
        );
        assert_eq!(s.read(pipe.elsewhere, 4_000), Ok(4_000));
        s.finish();
    }
}

/// Another stream blocks the link to a writer, while the small frames for the standby still pass.
#[test]
fn a_fifo_without_readers_leaves_a_holder_with_a_wrong_mtu() {
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(5) });
        let fifo = |end| Request::OpenFifo { name: "jobs".into(), end };
        s.open(0, fifo(Direction::Write));
        s.run(SECOND);
        let away = s.other_than(&[0, s.mirrors()[0]]);
        let writer = s.open(away, fifo(Direction::Write));
        let (bystander, _) = s.pipe(away, 0);
        s.run(SECOND);
        s.strike(all_but(0, 5, false, Traffic::Large));
        s.start_write(bystander, 4_000);
        s.run(LONG);
        assert_eq!(s.status(writer), Status::default(), "seed {seed}");
        let reader = s.open(away, fifo(Direction::Read));
        s.write(writer, 24).unwrap();
        assert_eq!(s.read(reader, 64), Ok(24));
        s.finish();
    }
}

/// With three nodes the word is stuck behind a large ping, and goes with its link when the fault heals.
#[test]
fn a_holder_that_has_given_way_says_so_again_after_a_reset() {
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let fifo = |end| Request::OpenFifo { name: "jobs".into(), end };
        s.open(0, fifo(Direction::Write));
        s.run(SECOND);
        let away = s.other_than(&[0, s.mirrors()[0]]);
        let writer = s.open(away, fifo(Direction::Write));
        let (bystander, _) = s.pipe(away, 0);
        s.run(SECOND + seed * 80 * MS);
        let fault = s.strike(all_but(0, 3, false, Traffic::Large));
        s.start_write(bystander, 4_000);
        s.until("the holder gives way", |s| s.node(0).inboxes().iter().all(|it| it.name.is_none()));
        s.heal(fault);
        s.run(PROMISED);
        assert_eq!(s.status(writer), Status::default(), "seed {seed}");
        s.finish();
    }
}

/// Three nodes, so that the starved standby is all that the holder can compare the writer's with.
#[test]
fn a_holder_does_not_give_way_for_the_wrong_mtu_of_another_node() {
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let (writer, reader) = s.pipe(1, 0);
        s.share(reader, 2);
        s.run(2 * SECOND);
        let standby = s.mirrors()[0];
        s.strike(Fault::Starve(standby, 2 * SECOND));
        s.strike(all_but(1, 3, false, Traffic::Large));
        let write = s.start_write(writer, 4_000);
        s.run(4 * SECOND);
        assert_eq!((standby, s.holder().0), (2, 0));
        s.result(write).unwrap_err();
    }
}

/// An open defect, asserted to fail: the holder keeps its saved bytes, and so outbids the slow standby.
#[test]
#[should_panic(expected = "an end lost a stream that had a healthy copy")]
fn a_starved_standby_replaces_a_holder_with_a_wrong_mtu_and_saved_bytes() {
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(5) });
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 8).unwrap();
        s.strike(Fault::Starve(pipe.standby, 2 * SECOND));
        s.strike(all_but(0, 5, false, Traffic::Large));
        let result = s.write(pipe.writer, 4_000);
        assert_eq!(result, Ok(()), "an end lost a stream that had a healthy copy");
    }
}

/// The inbox swaps to the faulty node, and the standby that the writer knows of never hears from there.
#[test]
fn a_reader_that_moves_as_another_sharer_gets_a_wrong_mtu_keeps_its_writer() {
    let mut s = Scenario::with(Setup { zones: vec![0, 1, 2, 3, 0, 1, 2, 3], ..Setup::plain(8) });
    let (writer, reader) = s.pipe(2, 0);
    s.share(reader, 1);
    s.run(2 * SECOND);
    let (bystander, _) = s.pipe(1, 2);
    let moving = s.start_move(reader.process, 2);
    s.strike(all_but(1, 8, true, Traffic::Large));
    // Another stream's frame blocks the link from the faulty node to the writer's.
    s.start_write(bystander, 4_000);
    s.run(100 * MS);
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    assert_eq!(s.write(writer, 8), Ok(()), "an end lost a stream that had a healthy copy");
}

/// The only standby that the writer knows of has become the holder, and keeps its saved bytes. Frames stick
/// on the way to the writer, or else on the way from it.
#[test]
fn a_writer_outlives_a_swap_to_a_node_that_has_just_got_a_wrong_mtu() {
    for (from, to) in [(1, 2), (2, 1)] {
        let mut s =
            Scenario::with(Setup { zones: vec![0, 1, 2, 3, 0, 1, 2, 3], ..Setup::plain(8) });
        let (writer, reader) = s.pipe(2, 0);
        s.share(reader, 1);
        let other = s.share(reader, 4);
        s.run(2 * SECOND);
        s.write(writer, 8).unwrap();
        let (bystander, _) = s.pipe(from, to);
        s.start(reader.process, Request::Close(reader.descriptor));
        s.strike(all_but(1, 8, false, Traffic::Large));
        s.start_write(bystander, 4_000);
        s.run(100 * MS);
        assert_eq!(s.holder().0, 1);
        assert_eq!(s.write(writer, 8), Ok(()), "an end lost a stream that had a healthy copy");
        assert_eq!(s.read(other, 8), Ok(8));
    }
}

/// The holder can still send, so it could tell its standby that the ends which it no longer hears are lost.
#[test]
fn idle_ends_outlive_a_holder_with_saved_bytes_that_receives_only_small_packets() {
    for seed in 0..8 {
        let zones = vec![0, 1, 2, 3, 0, 1, 2, 3];
        let mut s = Scenario::with(Setup { seed, zones, ..Setup::plain(8) });
        let (writer, reader) = s.pipe(2, 0);
        let other = s.share(reader, 4);
        s.write(writer, 8).unwrap();
        s.run(4 * SECOND + seed * 110 * MS);
        let from = Vec::from_iter(1..8);
        s.strike(Fault::Cut { from, to: vec![0], one_way: true, traffic: Traffic::Large });
        s.run(PROMISED + SECOND);
        assert_eq!(s.write(writer, 8), Ok(()), "an end lost a stream that had a healthy copy");
        assert_eq!(s.read(other, 8), Ok(8));
        s.finish();
    }
}

/// The holder gives way to one standby just as the other bids, and that one wins.
#[test]
fn a_holder_that_gives_way_dismisses_no_standby_that_may_have_won() {
    for seed in 0..8 {
        let zones = vec![0, 1, 2, 3, 0, 1, 2, 3];
        let mut s = Scenario::with(Setup { seed, zones, ..Setup::plain(8) });
        let (writer, reader) = s.pipe(2, 0);
        s.share(reader, 1);
        s.share(reader, 4);
        s.run(2 * SECOND + seed * 40 * MS);
        let [_, (bystander, _)] = [s.pipe(1, 2), s.pipe(2, 1)];
        s.start_move(reader.process, 2);
        let from = vec![0, 2, 3, 4, 5, 6, 7];
        s.strike(Fault::Cut { from, to: vec![1], one_way: true, traffic: Traffic::Large });
        s.start_write(bystander, 4_000);
        s.run(100 * MS);
        assert_eq!(s.write(writer, 8), Ok(()), "an end lost a stream that had a healthy copy");
    }
}

/// An open defect, asserted to fail: only the main loop can end a call.
#[test]
#[should_panic(expected = "the loss came late")]
fn a_starved_node_reports_a_loss_in_time() {
    for seed in 0..20 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let (_, reader) = s.pipe(1, 0);
        let read = s.start_read(reader, 8);
        s.run(2 * SECOND);
        s.strike(Fault::PowerLoss(1));
        s.strike(Fault::Starve(0, 9 * SECOND));
        s.run(PROMISED);
        assert!(s.poll(read).is_some(), "the loss came late");
    }
}

/// Heartbeats pass, so a new session with the reader's node would take a whole deadline to end.
#[test]
fn a_writer_is_not_sent_after_its_reader_to_a_node_that_was_just_lost() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 0);
    s.start_move(reader.process, 1);
    s.stop_after(frames("seal"));
    let write = s.start_write(writer, 8);
    let paused = s.strike(Fault::Pause(0));
    s.strike(Fault::Cut { from: vec![0], to: vec![1, 2], one_way: false, traffic: Traffic::Links });
    s.run(8 * SECOND);
    s.heal(paused);
    s.within(5 * PROMPT, write).unwrap_err();
    s.finish();
}
