//! A fault must not harm a stream whose ends have left that node, or never needed it.

use super::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

fn cut_from_all(s: &Scenario, machine: Machine, one_way: bool, traffic: Traffic) -> Fault {
    let to = (0..s.machines()).filter(|&other| other != machine).collect();
    Fault::Cut { from: vec![machine], to, one_way, traffic }
}

#[test]
fn ends_find_each_other_though_the_node_that_both_have_left_passes_only_heartbeats() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 0);
    s.run(SECOND);
    s.lose(frames("attach").from(2).to(0));
    arrive(&mut s, writer.process, 2);
    arrive(&mut s, reader.process, 1);
    s.strike(cut_from_all(&s, 0, false, Traffic::Links));
    let write = s.start_write(writer, 24);
    s.within(2 * SECOND, write).unwrap();
    s.run(LONG);
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

#[test]
fn a_reader_finds_the_standby_though_the_swap_went_to_a_node_that_passes_only_heartbeats() {
    let mut s = Scenario::new(5);
    let (writer, first) = s.pipe(1, 0);
    s.write(writer, 24).unwrap();
    let second = s.share(first, 0);
    s.run(SECOND);
    let standby = s.mirrors()[0];
    assert_eq!(s.move_to(first.process, standby), MoveOutcome::Completed);
    // The second reader's attach comes too late for the ledger, whose seat names the old holder.
    let target = s.other_than(&[0, 1, standby]);
    s.lose(frames("handover"));
    arrive(&mut s, second.process, target);
    s.strike(cut_from_all(&s, standby, false, Traffic::Links));
    s.run(LONG);
    assert_eq!(s.read(second, 64), Ok(24));
    s.release_and_reset();
    s.finish();
}

#[test]
fn ends_that_reach_one_node_just_before_it_loses_their_source_are_kept() {
    let mut close_calls = 0;
    // The loss goes by the last heartbeat, and the arrival by when the arbiter is asked again.
    let outages = (3_000..4_400).step_by(20);
    for (outage, phase) in outages.flat_map(|it| [0, 170, 340].map(|phase| (it, phase))) {
        let mut s = Scenario::new(3);
        let (writer, reader) = s.pipe(0, 0);
        s.run(SECOND + phase * MS);
        s.lose(frames("commit"));
        for process in [writer.process, reader.process] {
            s.start_move(process, 1);
            s.stop_at(MoveStep::Prepared);
        }
        s.strike(Fault::PowerLoss(0));
        s.endure(Fault::ArbiterDown, outage * MS);
        let losses = |s: &Scenario| s.node(1).marks().count(Mark::PeerLost);
        s.until("both run", |s| s.node(1).processes().len() == 2);
        let (arrived, is_in_time) = (s.now(), losses(&s) == 0);
        s.until("the loss", |s| losses(s) > 0);
        if is_in_time {
            close_calls += u32::from(s.now() - arrived < 200 * MS);
            assert_eq!(s.write(writer, 24), Ok(()), "after an outage of {outage} ms");
        }
    }
    assert!(close_calls > 0);
}

#[test]
fn a_standby_that_nobody_hears_does_not_take_an_unread_fifo_from_a_slow_holder() {
    let mut s = Scenario::new(4);
    let writer = s.open(0, fifo(Direction::Write));
    s.run(2 * SECOND);
    let standby = s.mirrors()[0];
    s.strike(cut_from_all(&s, standby, true, Traffic::All));
    s.endure(Fault::Pause(0), 3_600 * MS);
    s.run(PROMISED);
    let reader = s.open(0, fifo(Direction::Read));
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_move_is_refused_if_its_target_has_lost_touch_with_a_peer_since_the_reservation() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 1);
    s.run(SECOND);
    let moving = s.start_move(writer.process, 3);
    s.lose(frames("state"));
    s.run(PROMPT);
    // The target reaches only the source, which reaches the reader through a fourth node.
    let (from, to) = (vec![3], vec![1, 2]);
    s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::All });
    s.strike(Fault::cut(0, 1));
    s.run(3 * SECOND);
    s.release_and_reset();
    let refusal = MoveRefusal::PeerUnreachable(s.node(1).id());
    assert_eq!(s.outcome(moving), MoveOutcome::Refused(refusal));
    s.run(LONG);
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn the_last_readers_of_a_shared_stream_do_not_move_out_of_their_writers_reach() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(1, 0);
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    // The target reaches only the source, which reaches the writer through a fourth node.
    let (from, to) = (vec![3], vec![1, 2]);
    s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::All });
    s.strike(Fault::cut(0, 1));
    s.run(LONG);
    s.write(writer, 24).unwrap();
    let refusal = MoveRefusal::PeerUnreachable(s.node(1).id());
    assert_eq!(s.move_to(reader.process, 3), MoveOutcome::Refused(refusal));
    s.run(LONG);
    s.write(writer, 8).unwrap();
    assert_eq!(s.read(reader, 64), Ok(32));
    s.finish();
}

/// The target has heard nothing of the peer during its own pause, so it would lose that within a second.
#[test]
fn a_move_to_a_node_that_has_just_woken_costs_no_stream_whose_peer_pauses_briefly() {
    for length in (3_000..4_200).step_by(100) {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(0, 0);
        s.run(2 * SECOND);
        let pause = s.strike(Fault::Pause(2));
        s.run(length * MS);
        let moving = s.start_move(writer.process, 2);
        assert_eq!(s.move_to(reader.process, 1), MoveOutcome::Completed);
        s.heal(pause);
        s.endure(Fault::Pause(1), BRIEF);
        s.outcome(moving);
        assert_eq!(s.write(writer, 24), Ok(()), "after a pause of {length} ms");
        s.finish();
    }
}

/// Only the frames of another stream show that the holder's large packets do not pass.
#[test]
fn an_idle_writer_outlives_a_wrong_mtu_at_the_holder_of_a_shared_pipe() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let (other, _) = s.pipe(0, 1);
    s.strike(cut_from_all(&s, 0, true, Traffic::Large));
    s.start_write(other, 4_096);
    s.run(LONG);
    assert_eq!(s.write(pipe.writer, 24), Ok(()));
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

#[test]
fn a_standby_keeps_its_reader_though_the_holder_that_it_lost_has_given_that_up() {
    for length in (3_500..6_000).step_by(100) {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(1, 0);
        s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
        s.write(writer, 24).unwrap();
        s.run(2 * SECOND);
        let standby = s.mirrors()[0];
        arrive(&mut s, reader.process, standby);
        s.stop_before(frames("fed"));
        let outage = s.strike(Fault::ArbiterDown);
        let cut = s.strike(isolation(0, 4));
        s.release_all();
        s.run(length * MS);
        s.heal(cut);
        s.run(2 * SECOND);
        s.heal(outage);
        s.run(PROMISED);
        assert_eq!(s.read(reader, 64), Ok(24), "after a cut of {length} ms");
        s.finish();
    }
}

#[test]
fn a_holder_that_was_outbid_frees_its_copy_though_the_inbox_has_come_back_by_other_nodes() {
    let mut s = Scenario::new(6);
    let (writer, first) = s.pipe(1, 0);
    s.write(writer, 24).unwrap();
    let second = s.share(first, 0);
    let standby = s.mirrors()[0];
    assert_eq!(s.move_to(second.process, standby), MoveOutcome::Completed);
    s.run(2 * SECOND);
    s.endure(Fault::Pause(0), 2 * SECOND);
    s.until("the old holder is outbid", |s| s.node(0).inboxes().is_empty());
    s.close(first).unwrap();
    s.call(second.process, Request::Duplicate(second.descriptor)).unwrap();
    // The writer falls behind, so that every node on the way keeps its tombstone.
    s.lose(frames("attach").from(1));
    let others: Vec<_> = (2..6).filter(|&it| it != standby).collect();
    for target in [others[0], others[1], standby, others[2], 0] {
        assert_eq!(s.move_to(second.process, target), MoveOutcome::Completed);
    }
    s.release_and_reset();
    s.finish();
}

#[test]
fn a_holder_that_wakes_refuses_nothing_for_an_outage_of_the_arbiter_that_is_over() {
    let mut s = Scenario::new(3);
    let (writer, first, second) = shared_at_home(&mut s);
    let standby = s.mirrors()[0];
    assert_eq!(s.move_to(second.process, standby), MoveOutcome::Completed);
    s.write(writer, 24).unwrap();
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(standby));
    s.run(3 * SECOND);
    let pause = s.strike(Fault::Pause(0));
    s.run(SECOND);
    s.heal(outage);
    s.run(LONG);
    s.heal(pause);
    s.until("the loss", |s| s.node(0).marks().count(Mark::PeerLost) > 0);
    assert_eq!(s.read(first, 64), Ok(24));
    s.finish();
}

#[test]
fn a_write_whose_reader_has_closed_ends_though_the_only_other_node_passes_just_heartbeats() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(0, 0);
    s.strike(cut_from_all(&s, 0, false, Traffic::Links));
    let write = s.start_write(writer, 24);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.run(PROMISED);
    s.close(reader).unwrap();
    assert!(s.within(PROMISED, write).is_err());
    s.finish();
}

#[test]
fn a_lost_standby_that_is_seeded_after_a_reset_misses_no_command() {
    let mut s = Scenario::new(2);
    let (writer, first, second) = shared_at_home(&mut s);
    assert_eq!(s.move_to(second.process, 1), MoveOutcome::Completed);
    s.write(writer, 24).unwrap();
    s.strike(Fault::ArbiterDown);
    s.endure(isolation(0, 2), LONG);
    // No frame shows the holder that its standby is back, so only the reset has it seeded.
    s.hold(all_frames(1, 0));
    s.run(2 * SECOND);
    let resets = s.node(0).marks().count(Mark::LinkReset);
    s.strike(Fault::BreakLink(0, 1));
    s.until("the reset", |s| s.node(0).marks().count(Mark::LinkReset) > resets);
    s.start_close(writer);
    s.release_all();
    s.run(2 * SECOND);
    assert_eq!(s.read(first, 64), Ok(24));
    s.finish();
}

#[test]
fn a_mirror_behind_a_filter_is_replaced_before_its_node_is_lost() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 0);
    s.write(writer, 24).unwrap();
    s.run(4 * SECOND);
    s.strike(cut_from_all(&s, s.mirrors()[0], false, Traffic::Links));
    let write = s.start_write(writer, 24);
    s.within(3 * SECOND, write).unwrap();
    assert_eq!(s.read(reader, 64), Ok(48));
    s.finish();
}

#[test]
fn a_standby_that_has_missed_its_dismissal_keeps_the_name_until_its_holder_is_counted() {
    let mut s = Scenario::new(3);
    s.strike(Fault::ArbiterCut(1));
    s.strike(Fault::ArbiterCut(2));
    let reader = s.open(0, fifo(Direction::Read));
    assert_eq!(s.move_to(reader.process, 1), MoveOutcome::Completed);
    s.run(PROMPT);
    s.lose(frames("dismiss"));
    s.lose(frames("pong").from(0));
    s.until("the standby is dropped", |s| !s.mirrors().contains(&0));
    s.lose(frames("offer").to(0));
    s.strike(Fault::BreakLink(0, 1));
    s.stop_after(frames("vacant").to(0));
    s.run(SECOND);
    s.release_and_reset();
    let writer = s.open(0, fifo(Direction::Write));
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_move_outlasts_a_brief_suspicion_of_a_peer() {
    let mut s = Scenario::new(3);
    let (writer, _) = s.pipe(0, 1);
    s.run(SECOND);
    let moving = s.start_move(writer.process, 2);
    s.stop_before(frames("ready"));
    // Only the target has something to send to the peer's node, and so to notice its silence.
    let (pause, other) = (s.strike(Fault::Pause(1)), s.spawn(2));
    s.start_move(other, 1);
    s.stop_on(Mark::PeerSuspected);
    s.release_all();
    s.run(PROMPT);
    s.heal(pause);
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn a_reader_gets_its_bytes_though_its_source_pauses_before_the_commit_with_no_arbiter() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(1, 0);
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    s.write(writer, 24).unwrap();
    s.run(2 * SECOND);
    s.start_move(reader.process, 2);
    s.stop_at(MoveStep::Prepared);
    let outage = s.strike(Fault::ArbiterDown);
    s.endure(Fault::Pause(0), 6 * SECOND);
    s.run(2 * SECOND);
    s.heal(outage);
    s.run(PROMISED);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_stream_outlives_a_filter_on_the_source_of_a_move_though_its_holder_is_slow_to_answer() {
    let mut s = Scenario::new(4);
    let (writer, _) = s.pipe(0, 1);
    s.run(2 * SECOND);
    s.hold(frames("attached").to(2));
    arrive(&mut s, writer.process, 2);
    s.run(PROMPT);
    s.strike(Fault::Cut { from: vec![1], to: vec![0], one_way: false, traffic: Traffic::Links });
    let wrong_mtu =
        |a, b| Fault::Cut { from: vec![a], to: vec![b], one_way: false, traffic: Traffic::Large };
    s.strike(wrong_mtu(0, 3));
    // The target is never a way round, and is not cut off from either for long enough to be lost.
    s.endure(wrong_mtu(0, 2), 2 * SECOND);
    let second = s.strike(wrong_mtu(1, 2));
    s.stop_after(frames("peer-lost"));
    s.heal(second);
    s.run(SECOND);
    s.release_all();
    assert_eq!(s.write(writer, 24), Ok(()));
    s.finish();
}

#[test]
fn a_way_round_is_found_while_an_arbiter_that_has_forgotten_its_roster_is_down() {
    let mut s = Scenario::new(3);
    let (writer, _) = s.pipe(0, 2);
    s.run(2 * SECOND);
    s.strike(Fault::ArbiterCut(1));
    s.strike(Fault::ArbiterForgets);
    s.run(SECOND);
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::cut_one_way(0, 2));
    assert_eq!(s.write(writer, 24), Ok(()), "the stream was lost");
    s.finish();
}

/// The holder must not outbid the standby for the sake of a reader that may turn out to be there.
#[test]
fn a_reader_in_doubt_gets_its_bytes_at_the_standby_though_its_source_dies_during_a_cut() {
    for dies_at in (0..4_000).step_by(100) {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(1, 0);
        s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
        s.write(writer, 24).unwrap();
        s.run(2 * SECOND);
        let standby = s.mirrors()[0];
        s.start_move(reader.process, standby);
        s.stop_at(MoveStep::Prepared);
        s.strike(isolation(standby, 4));
        s.run(dies_at * MS);
        if s.node(0).marks().count(Mark::SourceAsked) > 0 {
            return assert!(dies_at > 0);
        }
        s.strike(Fault::Crash(0));
        assert_eq!(s.read(reader, 64), Ok(24), "after a death at {dies_at} ms");
    }
}

/// The message would have gone to the node that dies, but waits in its sender's outbox for another.
#[test]
fn a_holder_outbids_a_dead_standby_though_its_only_reader_was_once_bound_for_that() {
    let mut s = Scenario::new(4);
    let (sender, receiver) = s.socket_pair(Framing::Messages, 0, 2);
    let (writer, reader) = pipe_beside(&mut s, sender);
    let writer = s.hand_over(writer, 1);
    s.write(writer, 24).unwrap();
    s.lose(frames("write").from(0));
    s.start_pass(sender, 8, vec![reader.descriptor]);
    s.close(reader).unwrap();
    s.run(SECOND);
    assert_eq!(s.move_to(receiver.process, 3), MoveOutcome::Completed);
    s.strike(Fault::PowerLoss(2));
    let write = s.start_write(writer, 24);
    s.within(PROMISED, write).unwrap();
    s.release_and_reset();
    s.finish();
}

/// The reader has turned to the standby, whose term never comes, and moves on as the holder asks for it.
#[test]
fn a_holder_learns_of_a_reader_that_has_left_in_search_of_a_later_term() {
    for wakes_after in (0..300).step_by(50) {
        let mut s = Scenario::new(4);
        let (_, reader) = s.pipe(1, 0);
        s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
        s.run(2 * SECOND);
        let standby = s.mirrors()[0];
        s.lose(frames("attach").to(0));
        arrive(&mut s, reader.process, standby);
        let pause = s.strike(Fault::Pause(0));
        s.strike(Fault::ArbiterForgets);
        s.release_all();
        s.run(4 * SECOND);
        let target = s.other_than(&[0, 1, standby]);
        let outcome = s.move_to(reader.process, target);
        assert!(matches!(outcome, MoveOutcome::Refused(MoveRefusal::PeerUnreachable(_))));
        s.run(wakes_after * MS);
        s.heal(pause);
        arrive(&mut s, reader.process, target);
        s.finish();
    }
}

#[test]
fn a_write_whose_reader_has_closed_ends_though_many_other_nodes_pass_just_heartbeats() {
    for machines in [3, 6, 12, 30] {
        let mut s = Scenario::new(machines);
        let (writer, reader) = s.pipe(0, 0);
        s.strike(cut_from_all(&s, 0, false, Traffic::Links));
        let write = s.start_write(writer, 24);
        assert_eq!(s.read(reader, 64), Ok(24));
        s.run(PROMISED);
        s.close(reader).unwrap();
        assert!(s.within(PROMISED, write).is_err());
        s.finish();
    }
}

/// Its mirror is lost, and the node that is asked next has had no time to answer.
#[test]
fn a_write_that_has_been_read_is_saved_by_a_mirror_that_was_only_just_asked() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(0, 0);
    s.write(writer, 24).unwrap();
    let outage = s.strike(Fault::PowerLoss(1));
    let write = s.start_write(writer, 24);
    assert_eq!(s.read(reader, 64), Ok(48));
    s.close(reader).unwrap();
    s.run(4_200 * MS);
    s.heal(outage);
    s.hold(all_frames(1, 0));
    s.stop_on(Mark::PeerLost);
    s.run(10 * MS);
    s.release_all();
    s.within(PROMPT, write).unwrap();
    s.finish();
}

#[test]
fn a_read_that_has_waited_through_a_pause_of_its_deposed_holder_ends_within_half_a_second() {
    let mut s = Scenario::new(4);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.at_holder, 64);
    s.run(PROMPT);
    s.endure(Fault::Pause(0), LONG);
    assert_eq!(s.within(500 * MS, read), Err(CallError::Lost));
    s.finish();
}

/// Both ends are on the winner's node, and the stream is empty.
#[test]
fn a_standby_that_has_just_won_outlasts_a_brief_cut_from_the_arbiter_too() {
    for is_cut in [false, true] {
        let mut s = Scenario::new(3);
        let (_writer, reader) = s.pipe(2, 2);
        assert_eq!(s.move_to(reader.process, 0), MoveOutcome::Completed);
        s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
        s.run(SECOND);
        s.lose(frames("handover"));
        s.start_move(reader.process, 2);
        s.stop_on(Mark::Swapped);
        let (from, to) = (vec![0], vec![1, 2]);
        let filter = s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::Links });
        s.stop_on(Mark::StandbyWon);
        s.heal(filter);
        s.release_all();
        if is_cut {
            s.endure(Fault::Partition(vec![2]), BRIEF);
        }
        s.run(PROMISED);
        let fault = if is_cut { "a brief cut" } else { "the filter" };
        assert!(!s.status(reader).shows_loss(), "{fault} lost the stream");
    }
}

/// The same, if the win has come late. The time for the error counts from the filter, which has healed.
#[test]
#[should_panic(expected = "a brief cut lost the stream")]
fn a_standby_that_has_won_late_outlasts_a_brief_cut() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 3);
        let (writer, reader) = s.pipe(2, 0);
        s.share(reader, 2);
        s.run(2 * SECOND);
        let (from, to) = (vec![0], vec![1, 2]);
        let filter = s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::Links });
        s.endure(Fault::ArbiterCut(2), 2_500 * MS);
        s.stop_on(Mark::StandbyWon);
        s.heal(filter);
        s.endure(Fault::Partition(vec![2]), BRIEF);
        s.run(PROMISED);
        match s.status(writer).shows_loss() {
            true => Err("a brief cut lost the stream".into()),
            false => Ok(()),
        }
    });
}
