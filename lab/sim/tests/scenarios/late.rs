//! Things that once kept news of a loss past the five seconds.

use driftline_sim::Impairment;

use crate::support::*;

/// Times for a second mishap, up to the deadline. Where that falls depends on the last heartbeat.
fn moments() -> impl Iterator<Item = Micros> {
    (2_000..4_500).step_by(100).map(|millis| millis * MS)
}

/// A pipe from machine 0 to machine 1, whose ends have only just heard from each other.
fn fresh_pipe() -> (Scenario, [End; 2]) {
    let mut s = Scenario::new(4);
    let ends = s.pipe(0, 1).into();
    (s, ends)
}

#[test]
fn waking_to_a_queue_puts_off_no_loss() {
    let (mut s, [writer, reader]) = fresh_pipe();
    let read = s.start_read(reader, 64);
    s.start_move(writer.process, 2);
    s.stop_before(frames("commit"));
    s.strike(Fault::PowerLoss(2));
    let limit = s.now() + PROMISED;
    s.run(SECOND);
    s.endure(Fault::Pause(1), 2 * SECOND);
    s.run_busy(1, SECOND / 10);
    assert_eq!(s.within(limit - s.now(), read), Err(CallError::WriterLost));
}

#[test]
fn a_busy_node_does_not_count_on_the_node_that_a_lost_writer_had_left() {
    let (mut s, [writer, reader]) = fresh_pipe();
    let read = s.start_read(reader, 64);
    s.start_move(writer.process, 2);
    s.stop_before(frames("commit"));
    s.strike(Fault::PowerLoss(2));
    s.run(SECOND);
    s.run_busy(1, PROMISED - SECOND);
    assert_eq!(s.poll(read), Some(&Err(CallError::WriterLost)));
}

#[test]
fn a_move_that_stalls_does_not_keep_a_loss_from_its_process() {
    let (source, target) = (None, Some(2));
    for (frame, victim) in [("state", target), ("seal", target), ("commit", source)] {
        for (mover, moment) in moments().flat_map(|moment| [(0, moment), (1, moment)]) {
            let (mut s, ends) = fresh_pipe();
            let loss = s.watch_for_loss(ends[mover]);
            s.strike(Fault::PowerLoss(1 - mover));
            let limit = s.now() + PROMISED;
            s.run(moment);
            s.start_move(ends[mover].process, 2);
            s.hold(frames(frame));
            s.run(PROMPT / 2);
            // Until the dead peer is suspected, the target waits for it and the move is refused.
            let is_stalled = !s.can_act(ends[mover].process);
            assert!(is_stalled || !(2_100 * MS..3_300 * MS).contains(&moment), "{frame} {moment}");
            // A source that still has the process would take it along.
            s.strike(Fault::PowerLoss(victim.unwrap_or(if is_stalled { mover } else { 2 })));
            s.within(limit - s.now(), loss).unwrap();
        }
    }
}

#[test]
fn a_move_that_is_only_slow_is_not_called_off_for_a_loss() {
    let conditions =
        driftline_sim::Conditions { checkpoint: SECOND..=SECOND, ..Default::default() };
    let mut s = Scenario::with(Setup { conditions, ..Setup::plain(3) });
    let (writer, reader) = s.pipe(0, 1);
    let tag = s.start_move(reader.process, 2);
    s.run(PROMPT);
    s.strike(Fault::Kill(writer.process));
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
}

/// A sharer whose holder cannot confirm the loss is refused in its place.
#[track_caller]
pub fn hears_by(s: &mut Scenario, limit: Micros, loss: CallId) {
    let told = s.within(limit - s.now(), loss);
    assert!(matches!(told, Ok(_) | Err(CallError::CutOff)), "{told:?}");
}

#[test]
fn a_sharer_hears_of_a_lost_writer_though_the_holder_fails_just_before() {
    for moment in moments() {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        let losses = [pipe.at_standby, pipe.elsewhere].map(|end| s.watch_for_loss(end));
        s.strike(Fault::PowerLoss(1));
        let limit = s.now() + PROMISED;
        s.run(moment);
        s.strike(Fault::PowerLoss(0));
        losses.into_iter().for_each(|loss| hears_by(&mut s, limit, loss));
        s.finish();
    }
}

/// Strikes the writer's node, and then at each of `moments` what `second` gives. The sharers that it
/// names must hear of the writer within five seconds of the first fault.
fn sharers_hear_in_time(
    first: Fault,
    moments: impl Iterator<Item = Micros>,
    second: impl Fn(&SharedPipe, Machine) -> (Vec<Fault>, Vec<End>),
) {
    for (seed, moment) in (0..).zip(moments) {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(6) });
        let pipe = s.shared_pipe();
        let (faults, sharers) = second(&pipe, s.machine_of(pipe.elsewhere.process));
        let losses: Vec<_> = sharers.into_iter().map(|end| s.watch_for_loss(end)).collect();
        s.strike(first.clone());
        let limit = s.now() + PROMISED;
        s.run(moment);
        faults.into_iter().for_each(|fault| _ = s.strike(fault));
        s.run(limit - s.now());
        let is_told = |&loss: &CallId| s.poll(loss).is_some();
        assert!(losses.iter().all(is_told), "the loss came late after a fault at {moment}");
        s.finish();
    }
}

/// By then the holder suspects a node that has fallen silent.
fn forewarned_moments() -> impl Iterator<Item = Micros> {
    moments().filter(|&moment| moment >= 2_200 * MS)
}

#[test]
fn a_loss_does_not_wait_for_a_slow_failover() {
    let far = Impairment { delay: 100 * MS, loss_percent: 0, bytes_per_second: 0 };
    sharers_hear_in_time(Fault::PowerLoss(1), forewarned_moments(), |pipe, _| {
        let faults = vec![Fault::PowerLoss(0), Fault::Slow(pipe.standby, far)];
        (faults, vec![pipe.at_standby, pipe.elsewhere])
    });
}

#[test]
fn a_loss_does_not_wait_for_a_verdict_on_the_standby() {
    sharers_hear_in_time(Fault::PowerLoss(1), forewarned_moments(), |pipe, _| {
        let (from, to) = (vec![pipe.standby], (0..6).filter(|&it| it != pipe.standby).collect());
        let cut = Fault::Cut { from, to, one_way: false, traffic: Traffic::Links };
        (vec![cut], vec![pipe.at_holder, pipe.elsewhere])
    });
}

#[test]
fn a_sharer_that_is_cut_off_does_not_wait_anew() {
    sharers_hear_in_time(Fault::PowerLoss(1), forewarned_moments(), |pipe, elsewhere| {
        (vec![isolation(elsewhere, 6)], vec![pipe.elsewhere])
    });
}

/// An open defect, asserted to fail: the holder has yet to suspect the writer's node.
#[test]
#[should_panic(expected = "the loss came late")]
fn a_sharer_that_is_cut_off_before_the_warning_does_not_wait_anew() {
    sharers_hear_in_time(Fault::PowerLoss(1), [1_500 * MS].into_iter(), |pipe, elsewhere| {
        (vec![isolation(elsewhere, 6)], vec![pipe.elsewhere])
    });
}

/// A crash breaks the link, and so is suspected soon enough to leave no gap.
#[test]
fn a_writers_crash_is_reported_in_time_whenever_both_copies_and_the_arbiter_follow() {
    let moments = (0..4_500).step_by(100).map(|millis| millis * MS);
    sharers_hear_in_time(Fault::Crash(1), moments, |pipe, _| {
        let faults = vec![Fault::ArbiterDown, Fault::Crash(0), Fault::Crash(pipe.standby)];
        (faults, vec![pipe.elsewhere])
    });
}

#[test]
fn a_warning_travels_with_a_sharer_that_moves() {
    for moment in forewarned_moments() {
        let mut s = Scenario::new(6);
        let pipe = s.shared_pipe();
        let loss = s.watch_for_loss(pipe.elsewhere);
        let target = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
        s.strike(Fault::PowerLoss(1));
        let limit = s.now() + PROMISED;
        s.run(moment);
        s.start_move(pipe.elsewhere.process, target);
        s.next("the arrival", |notice| *notice == Notice::Running(pipe.elsewhere.process));
        s.strike(isolation(target, 6));
        hears_by(&mut s, limit, loss);
    }
}

/// The writer's node is in no roster that the newcomer has seen, so no witness knows its age.
#[test]
fn an_inbox_that_is_swapped_to_a_new_node_keeps_the_age_of_a_silence() {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.pipe(1, 0);
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    let target = s.other_than(&[0, 1, s.mirrors()[0]]);
    let off = s.strike(Fault::Crash(target));
    s.run(3 * PROMISED);
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    let read = s.start_read(reader, 64);
    s.strike(Fault::Crash(1));
    let limit = s.now() + PROMISED;
    s.strike(Fault::ArbiterForgets);
    s.run(SECOND / 2);
    s.heal(off);
    s.run(SECOND / 2);
    s.start_move(reader.process, target);
    s.until("the swap", |s| !s.node(target).inboxes().is_empty());
    assert_eq!(s.within(limit - s.now(), read), Err(CallError::WriterLost));
    s.finish();
}

/// The inbox follows its reader, and the stuck write would start a new clock with each holder.
#[test]
fn swaps_do_not_put_off_the_loss_of_a_writer_whose_frames_are_stuck() {
    let mut s = Scenario::new(6);
    let (writer, reader) = s.pipe(1, 0);
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    s.run(2 * SECOND);
    let read = s.start_read(reader, 4_000);
    let (from, to) = (vec![1], vec![0, 2, 3, 4, 5]);
    s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
    let (write, limit) = (s.start_write(writer, 4_000), s.now() + PROMISED);
    for target in [2, 3] {
        s.run(2 * SECOND);
        s.start_move(reader.process, target);
    }
    s.within(limit - s.now(), write).unwrap_err();
    assert_eq!(s.within(limit - s.now(), read), Err(CallError::WriterLost));
    s.finish();
}

#[test]
fn a_warning_that_was_taken_back_loses_no_writer() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.endure(Fault::Pause(1), 3 * SECOND);
    s.run(SECOND);
    s.endure(Fault::Partition(vec![0]), LONG);
    // A sharer shows a lost writer for as long as it is only cut off.
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_holder, 64), Err(CallError::Lost));
    assert_eq!(s.status(pipe.at_holder).writers_lost, 0);
}

/// Neither fault loses anything, but between them one sharer never hears from the writer's node.
fn pause_the_writer_and_then_cut_a_sharer_off() -> (Scenario, SharedPipe) {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let pause = s.strike(Fault::Pause(1));
    s.run(3 * SECOND);
    let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), 6));
    s.heal(pause);
    s.run(2_500 * MS);
    s.heal(cut);
    s.run(LONG);
    (s, pipe)
}

#[test]
fn a_loss_that_only_a_sharer_has_counted_does_not_spoil_a_clean_end() {
    for moves in [false, true] {
        let (mut s, pipe) = pause_the_writer_and_then_cut_a_sharer_off();
        if moves {
            assert_eq!(s.move_to(pipe.elsewhere.process, 1), MoveOutcome::Completed);
        }
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.writer).unwrap();
        assert_eq!(s.drain(pipe.elsewhere), "24 bytes, end");
        assert_eq!(s.status(pipe.elsewhere).writers_lost, 0);
        s.finish();
    }
}

/// The sharer has counted the writer lost during its cut, and the holder corrects that.
#[test]
fn a_sharers_status_shows_no_loss_of_a_writer_that_goes_on() {
    let (mut s, pipe) = pause_the_writer_and_then_cut_a_sharer_off();
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(s.status(pipe.elsewhere).writers_lost, 0, "a living writer shows as lost");
    s.finish();
}

/// The sharer sees just what it would if the writer had died. So it is refused in time, and tries again.
#[test]
fn a_sharers_wait_for_a_loss_outlasts_a_writer_that_goes_on() {
    wait_outlasts_a_writer_that_goes_on(Interest::Loss);
}

/// That is the wait by which a stage reports a loss to `run`.
#[test]
fn a_sharers_wait_for_a_confirmed_loss_outlasts_a_writer_that_goes_on() {
    wait_outlasts_a_writer_that_goes_on(Interest::ConfirmedLoss);
}

fn wait_outlasts_a_writer_that_goes_on(interest: Interest) {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let End { process, descriptor } = pipe.elsewhere;
    let wait = Request::Wait(vec![(descriptor, interest)]);
    let mut loss = s.start(process, wait.clone());
    let pause = s.strike(Fault::Pause(1));
    s.run(3 * SECOND);
    let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), 6));
    s.heal(pause);
    s.run(2_500 * MS);
    assert_eq!(s.call(process, Request::Status(descriptor)), Err(CallError::CutOff));
    s.heal(cut);
    if interest == Interest::Loss {
        assert_eq!(s.poll(loss), Some(&Err(CallError::CutOff)));
        s.run(PROMISED);
        loss = s.start(process, wait);
    }
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(s.poll(loss), None, "the wait has returned for a living writer");
    s.strike(Fault::PowerLoss(1));
    s.within(PROMISED, loss).unwrap();
}

/// The standby that takes over suspects nobody at first, though the writer is dead.
#[test]
fn a_new_holder_does_not_take_back_the_loss_of_a_dead_writer() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let loss = s.watch_for_loss(pipe.elsewhere);
    s.strike(Fault::PowerLoss(1));
    s.run(3_900 * MS);
    s.strike(Fault::PowerLoss(0));
    let limit = s.now() + PROMISED - 3_900 * MS;
    hears_by(&mut s, limit, loss);
    let End { process, descriptor } = pipe.elsewhere;
    for _ in 0..LONG / PROMPT {
        if s.call(process, Request::Status(descriptor)) != Err(CallError::CutOff) {
            assert_eq!(s.status(pipe.elsewhere).writers_lost, 1);
        }
        s.run(PROMPT);
    }
    assert_eq!(s.status(pipe.elsewhere).writers_lost, 1);
    s.finish();
}

#[test]
fn a_sharer_that_has_just_moved_hears_of_a_lost_writer_in_time() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let loss = s.watch_for_loss(pipe.elsewhere);
    s.strike(Fault::PowerLoss(1));
    let limit = s.now() + PROMISED;
    s.run(3 * SECOND);
    let target = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
    assert_eq!(s.move_to(pipe.elsewhere.process, target), MoveOutcome::Completed);
    s.strike(Fault::cut(0, target));
    hears_by(&mut s, limit, loss);
    s.finish();
}

#[test]
fn a_writer_that_is_back_in_time_is_not_reported_lost() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let loss = s.watch_for_loss(pipe.elsewhere);
    let pause = s.strike(Fault::Pause(1));
    s.run(3 * SECOND);
    s.heal(pause);
    s.assert_waits(LONG, loss);
    s.write(pipe.writer, 24).unwrap();
    s.finish();
}

#[test]
fn a_writer_that_a_sharer_has_reported_lost_is_lost() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let loss = s.watch_for_loss(pipe.elsewhere);
    let pause = s.strike(Fault::Pause(1));
    s.within(PROMISED, loss).unwrap();
    s.heal(pause);
    s.run(PROMPT);
    assert_eq!(s.write(pipe.writer, 24), Err(CallError::Lost));
    s.finish();
}

#[test]
fn a_descriptor_whose_message_may_have_arrived_is_lost_with_the_receiver() {
    let (mut s, [carrier, _]) = fresh_pipe();
    let Ok(Reply::Pair(reader, writer)) = s.call(carrier.process, Request::Pipe) else { panic!() };
    let [reader, writer] = [reader, writer].map(|it| End { descriptor: it.descriptor, ..carrier });
    s.start_pass(carrier, 8, vec![writer.descriptor]);
    s.stop_before(frames("write"));
    s.strike(Fault::PowerLoss(1));
    s.close(writer).unwrap();
    let read = s.start_read(reader, 64);
    assert_eq!(s.within(PROMISED, read), Err(CallError::WriterLost));
}

#[test]
fn a_caller_that_its_worker_cannot_reach_keeps_no_other_waiting() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.run(PROMPT);
    s.start_connect(1);
    s.stop_before(frames("connection-claim"));
    s.strike(isolation(1, 4));
    s.release_all();
    let (_, connect) = s.start_connect(2);
    s.within(3 * SECOND, connect).unwrap();
    s.result(accept).unwrap();
    s.finish();
}

/// The worker has turned to another caller by the time that the first is back.
#[test]
fn a_caller_whose_claim_was_taken_back_gets_the_next_accept() {
    for (frame, breaks) in
        ["connection-claim", "connection-answer"].map(|it| [(it, false), (it, true)]).concat()
    {
        let mut s = lossless(4);
        let worker = s.listen(0, 8);
        let accept = s.start_accept(worker);
        s.run(PROMPT);
        let (caller, first) = s.start_connect(1);
        s.stop_before(frames(frame));
        let pause = s.strike(Fault::Pause(1));
        s.hold(frames("connection-answer").from(1));
        s.release(frames(frame));
        let (_, second) = s.start_connect(2);
        s.within(3 * SECOND, second).unwrap();
        s.result(accept).unwrap();
        s.heal(pause);
        if breaks {
            s.strike(Fault::BreakLink(0, 1));
        }
        s.release_all();
        s.assert_waits(SECOND, first);
        let accept = s.start_accept(worker);
        let (near, far) = (s.opened(caller, first), s.opened(worker.process, accept));
        s.write(near, 24).unwrap();
        assert_eq!(s.read(far, 64), Ok(24));
        s.finish();
    }
}

#[test]
fn a_caller_that_its_worker_reaches_only_by_a_detour_keeps_no_other_waiting() {
    let mut s = lossless(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.run(PROMPT);
    s.strike(Fault::cut(0, 1));
    let (_, first) = s.start_connect(1);
    s.run(PROMPT);
    let (_, second) = s.start_connect(2);
    let limit = s.now() + 3 * SECOND;
    s.within(3 * SECOND, accept).unwrap();
    let again = s.start_accept(worker);
    [first, second, again]
        .into_iter()
        .for_each(|call| _ = s.within(limit - s.now(), call).unwrap());
    s.finish();
}

#[test]
fn a_caller_that_moves_beyond_the_arbiters_reach_keeps_its_listener() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let (caller, connect) = s.start_connect(1);
    s.run(PROMPT);
    s.strike(Fault::Partition(vec![0, 1, 2]));
    assert_eq!(s.move_to(caller, 2), MoveOutcome::Completed);
    s.start_accept(worker);
    s.within(2 * SECOND, connect).unwrap();
    s.finish();
}

/// The second move waits for the first to settle, which it does at the very moment of the loss.
#[test]
fn a_move_that_has_waited_freezes_nothing_for_a_target_that_has_died() {
    let (mut s, [_, reader]) = fresh_pipe();
    let read = s.start_read(reader, 64);
    s.strike(Fault::PowerLoss(0));
    s.run(3 * SECOND);
    s.start_move(reader.process, 2);
    s.until("it has moved", |s| s.machine_of(reader.process) == 2);
    s.start_move(reader.process, 3);
    s.run(SECOND);
    s.strike(Fault::PowerLoss(3));
    assert_eq!(s.within(SECOND, read), Err(CallError::WriterLost));
    s.run(PROMPT);
    assert!(s.can_act(reader.process));
}

/// From seed 90220469. The worker takes its claim back, and a cut keeps that word from the caller.
#[test]
fn a_caller_gets_no_socket_that_nobody_has_accepted() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.run(PROMPT);
    let (_, connect) = s.start_connect(1);
    s.stop_before(frames("connection-answer"));
    s.strike(isolation(1, 4));
    assert_eq!(s.within(PROMISED, connect), Err(CallError::Unknown));
    s.release_all();
    s.assert_waits(SECOND, accept);
    s.finish();
}

#[test]
fn it_gets_one_whose_worker_has_saved_a_greeting_and_died_before_its_answer() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.hold(frames("attach").from(1));
    let (caller, connect) = s.start_connect(1);
    let far = s.opened(worker.process, accept);
    let greeting = s.start_write(far, 24);
    s.run(10 * MS);
    s.hold(frames("attached").from(0));
    s.release(frames("attach").from(1));
    s.result(greeting).unwrap();
    assert!(s.poll(connect).is_none());
    s.strike(Fault::PowerLoss(0));
    let near = s.opened(caller, connect);
    assert_eq!(s.drain(near), "24 bytes, WriterLost, end");
}

#[test]
fn a_moved_writer_hears_of_its_moved_readers_death_though_the_old_node_dies_too() {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    let loss = vec![(writer.descriptor, driftline_core::Interest::Loss)];
    let watch = s.start(writer.process, Request::Wait(loss));
    s.start_move(reader.process, 2);
    s.stop_at(MoveStep::Committed);
    s.strike(Fault::PowerLoss(2));
    s.start_move(writer.process, 3);
    s.run(3 * SECOND);
    s.strike(Fault::PowerLoss(1));
    s.run(2 * SECOND);
    assert!(s.poll(watch).is_some(), "the loss came late");
}
