//! A second fault, or a move, falls into the seconds between a first fault and its verdict.

use crate::support::*;

#[test]
fn a_reader_hears_of_a_lost_writer_though_the_standby_fails_just_before() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.at_holder, 8);
    s.strike(Fault::PowerLoss(1));
    s.run(3 * SECOND);
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(pipe.standby));
    assert!(s.within(2 * SECOND, read).is_err());
    s.finish();
}

#[test]
fn a_reader_hears_of_a_lost_writer_though_a_sharer_fails_with_a_grant() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.strike(Fault::PowerLoss(1));
    s.run(3 * SECOND);
    s.start_read(pipe.elsewhere, 64);
    s.stop_after(frames("claim"));
    s.strike(Fault::PowerLoss(s.machine_of(pipe.elsewhere.process)));
    let read = s.start_read(pipe.at_holder, 64);
    assert_eq!(s.within(2 * SECOND, read), Err(CallError::WriterLost));
    s.finish();
}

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

/// The holder wins its election against the dead standby, and dies before any other node hears of that.
#[test]
fn a_new_standby_outlives_the_old_one_and_the_holder() {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.pipe(1, 0);
    let sharer = s.share(reader, 0);
    s.write(writer, 24).unwrap();
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    let heir = s.other_than(&[0, 1, standby]);
    s.strike(Fault::PowerLoss(standby));
    for end in [reader, sharer] {
        s.start_move(end.process, heir);
    }
    s.hold(frames("dismiss"));
    s.hold(frames("handover"));
    s.stop_on(Mark::HolderWon);
    s.strike(Fault::PowerLoss(0));
    s.release_and_reset();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The standby has taken over and said so, and the old holder cannot have that confirmed.
#[test]
fn a_deposed_holder_does_not_wait_for_an_arbiter_that_is_down() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.at_holder, 8);
    s.strike(Fault::ArbiterCut(0));
    s.lose(Frames { to: Some(0), ..frames("ask") });
    s.endure(isolation(0, 5), 2 * SECOND);
    assert_eq!(s.within(PROMISED + SECOND, read), Err(CallError::Lost));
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

#[test]
fn a_read_ends_in_time_though_its_node_is_cut_off_while_the_writers_loss_is_due() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 8);
    s.strike(Fault::PowerLoss(1));
    s.run(4 * SECOND);
    s.strike(isolation(s.machine_of(pipe.elsewhere.process), 5));
    assert!(s.within(SECOND, read).is_err());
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

/// Heartbeats pass, so the node that is asked to be the mirror is lost again and again, but never suspected.
#[test]
fn a_write_that_finds_no_mirror_ends_once_its_reader_has_closed() {
    for closes_after in (0..5).map(|seconds| seconds * SECOND) {
        let mut s = Scenario::new(2);
        let (writer, reader) = s.pipe(0, 0);
        s.strike(Fault::Cut {
            from: vec![0],
            to: vec![1],
            one_way: false,
            traffic: Traffic::Links,
        });
        let write = s.start_write(writer, 8);
        s.read(reader, 8).unwrap();
        s.run(closes_after);
        s.close(reader).unwrap();
        s.within(PROMISED, write).unwrap_err();
        s.finish();
    }
}

/// Heartbeats pass, so a new session with the source would take a whole deadline to end.
#[test]
fn a_reader_that_wins_a_late_verdict_knows_that_its_source_was_lost() {
    let mut s = Scenario::new(3);
    let (_, reader) = s.pipe(0, 0);
    s.start_move(reader.process, 1);
    s.stop_after(frames("seal"));
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::ArbiterCut(0));
    s.strike(Fault::Cut { from: vec![1], to: vec![0, 2], one_way: false, traffic: Traffic::Links });
    s.run(6 * SECOND);
    s.heal(outage);
    s.stop_on(Mark::TargetWon);
    let read = s.start_read(reader, 8);
    assert_eq!(s.within(BRIEF, read), Err(CallError::WriterLost));
    s.finish();
}

/// The sharer's node loses the writer's, since one was away and then the other. The holder never does.
#[test]
fn a_sharer_that_was_away_does_not_report_a_writer_lost_that_goes_on() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 8);
    s.run(SECOND);
    let away = s.strike(Fault::Pause(s.machine_of(pipe.elsewhere.process)));
    s.run(1_800 * MS);
    let pause = s.strike(Fault::Pause(1));
    s.run(SECOND);
    s.heal(away);
    s.run(1_900 * MS);
    s.heal(pause);
    s.write(pipe.writer, 8).unwrap();
    assert_eq!(bytes(s.result(read)), 8);
    s.close(pipe.writer).unwrap();
    assert_eq!(s.drain(pipe.elsewhere), "0 bytes, end");
    s.finish();
}

/// No node fails. The two are only slow to hear each other, and the holder never hears its verdict.
#[test]
fn a_holder_that_has_won_needs_only_its_standbys_word_for_it() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let faults = [Fault::ArbiterMute, Fault::ArbiterCut(pipe.standby)].map(|it| s.strike(it));
    s.silence(0, pipe.standby);
    s.run(4 * SECOND);
    s.strike(Fault::ArbiterCut(0));
    faults.into_iter().for_each(|fault| s.heal(fault));
    s.stop_on(Mark::StandbyLost);
    s.run(PROMPT);
    s.release_and_reset();
    s.run(2 * PROMISED);
    s.write(pipe.writer, 8).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 8), Ok(8));
    s.finish();
}

/// Heartbeats pass, so a new session with the writer's node would take a whole deadline to end.
#[test]
fn a_reader_that_stays_by_a_late_verdict_knows_what_was_lost_meanwhile() {
    let mut s = Scenario::new(3);
    let (_, reader) = s.pipe(1, 0);
    s.start_move(reader.process, 1);
    s.stop_at(MoveStep::Sealed { buffered: 0 });
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::ArbiterCut(1));
    s.strike(Fault::Cut { from: vec![0], to: vec![1, 2], one_way: false, traffic: Traffic::Links });
    s.run(7 * SECOND);
    s.heal(outage);
    s.stop_on(Mark::SourceWon);
    let read = s.start_read(reader, 8);
    assert_eq!(s.within(BRIEF, read), Err(CallError::WriterLost));
    s.finish();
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

/// The holder is cut off and loses one reader, and then the other closes. Its successor has both the
/// first reader and the write, so the writer must not be told that the write was refused.
#[test]
fn a_cut_off_holder_refuses_no_write_that_its_standby_may_deliver() {
    // The second reader is in the holder's zone, so that the standby is on a third node.
    let mut s = Scenario::with(Setup { zones: vec![0, 1, 0, 1], ..Setup::plain(4) });
    let (writer, reader) = s.pipe(0, 0);
    s.share(reader, 2);
    s.run(2 * SECOND);
    let paused = s.strike(Fault::Pause(2));
    s.run(2_500 * MS);
    let write = s.start_write(writer, 8);
    s.stop_after(frames("log-append"));
    s.strike(isolation(0, 4));
    s.heal(paused);
    s.run(2 * SECOND);
    s.start_close(reader);
    assert_eq!(s.result(write), Err(CallError::Unknown));
    s.finish();
}

/// Both have hung up, so the standby has not taken over and the writer has not closed elsewhere.
#[test]
fn a_writers_crash_is_reported_though_the_standby_has_crashed_and_the_arbiter_is_down() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    s.share(pipe.writer, 0);
    let loss = s.watch_for_loss(pipe.at_holder);
    s.run(SECOND);
    s.strike(Fault::Crash(1));
    s.run(2 * SECOND);
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::Crash(pipe.standby));
    s.within(PROMISED - 2 * SECOND, loss).unwrap();
    s.finish();
}
