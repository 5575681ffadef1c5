//! No length of doubt, and no agreement that is cut short, costs a process that some node still has.

use driftline_sim::Stage;

use crate::support::*;

/// Longer than the arbiter keeps a verdict.
const AGES: Micros = 15 * 60 * SECOND;

/// The target never gets the seal, so only the source has the process and its bytes.
#[test]
fn a_sealed_reader_outlives_a_long_pause_or_partition_of_its_source() {
    for fault in [Fault::Pause(0), Fault::Partition(vec![0])] {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(1, 0);
        s.write(writer, 24).unwrap();
        s.start_move(reader.process, 2);
        s.stop_before(frames("seal"));
        let struck = s.strike(fault);
        s.run(LONG);
        s.release_all();
        s.run(AGES);
        s.heal(struck);
        s.run(PROMISED);
        assert_eq!(s.stage(reader.process), Stage::Running);
        assert_eq!(s.read(reader, 64), Ok(24));
        s.finish();
    }
}

#[test]
fn a_prepared_process_outlives_its_source_and_a_long_outage_of_the_arbiter() {
    let mut s = Scenario::new(3);
    let process = s.spawn(1);
    let outage = s.strike(Fault::ArbiterDown);
    s.start_move(process, 2);
    s.stop_at(MoveStep::Prepared);
    s.strike(Fault::PowerLoss(1));
    s.run(AGES);
    s.heal(outage);
    s.run(PROMISED);
    assert_eq!((s.stage(process), s.machine_of(process)), (Stage::Running, 2));
    s.finish();
}

#[test]
fn a_target_that_is_paused_for_long_still_gets_its_commit() {
    let mut s = Scenario::new(3);
    let process = s.spawn(1);
    s.start_move(process, 2);
    s.stop_before(frames("commit"));
    let partition = s.strike(Fault::Partition(vec![2]));
    s.run(LONG);
    s.release_all();
    s.run(AGES);
    s.heal(partition);
    s.run(PROMISED);
    assert_eq!((s.stage(process), s.machine_of(process)), (Stage::Running, 2));
    s.finish();
}

/// The target on machine 2 hears its source's doubt, and its answer is held. With `cut` it has asked too.
fn answer_a_doubt_unheard(s: &mut Scenario, cut: bool) -> ProcessId {
    let process = s.spawn(1);
    s.start_move(process, 2);
    s.stop_at(MoveStep::Prepared);
    s.hold(all_frames(2, 1));
    if cut {
        s.endure(isolation(1, 4), 2 * SECOND);
    }
    s.stop_after(frames("doubt"));
    s.run(SECOND);
    process
}

#[test]
fn a_prepared_process_outlives_a_source_that_dies_while_the_two_come_to_terms() {
    for cut in [false, true] {
        let mut s = Scenario::new(4);
        let outage = s.strike(Fault::ArbiterDown);
        let process = answer_a_doubt_unheard(&mut s, cut);
        s.strike(Fault::PowerLoss(1));
        s.release_all();
        s.run(2 * SECOND);
        s.heal(outage);
        s.run(PROMISED);
        assert_eq!((s.stage(process), s.machine_of(process)), (Stage::Running, 2));
        s.finish();
    }
}

#[test]
fn a_source_is_not_drained_while_an_absent_target_may_need_its_commit() {
    let mut s = Scenario::new(4);
    let faults = [Fault::ArbiterMute, Fault::ArbiterCut(1)].map(|fault| s.strike(fault));
    let process = answer_a_doubt_unheard(&mut s, true);
    let partition = s.strike(Fault::Partition(vec![2]));
    s.release_all();
    faults.into_iter().for_each(|fault| s.heal(fault));
    assert!(!s.drains_within(30 * SECOND, &[1]));
    s.run(AGES);
    s.heal(partition);
    s.run(PROMISED);
    assert_eq!(s.stage(process), Stage::Running);
    assert!(s.drains_within(2 * PROMISED, &[1]));
}

#[test]
fn a_drain_that_waits_for_a_dead_target_ends_when_that_restarts() {
    let mut s = Scenario::new(4);
    let process = s.spawn(1);
    s.start_move(process, 2);
    s.stop_at(MoveStep::Committed);
    let crash = s.strike(Fault::PowerLoss(2));
    assert!(!s.drains_within(30 * SECOND, &[1]));
    s.heal(crash);
    assert!(s.drains_within(PROMISED, &[1]));
}

/// Each is told of the same free bytes, and has filled its inbox since it reserved.
#[test]
fn several_arrivals_do_not_take_the_same_free_bytes() {
    const BUDGET: u64 = 64 << 10;
    let mut s = limited(6, Limits { budget_bytes: BUDGET, ..Limits::default() });
    let pipes: Vec<_> = (1..6).map(|machine| s.pipe(machine % 5 + 1, machine)).collect();
    s.hold(frames("ticket").from(0));
    let tags: Vec<_> = pipes.iter().map(|(_, reader)| s.start_move(reader.process, 0)).collect();
    s.run(PROMPT);
    pipes.iter().for_each(|&(writer, _)| s.write(writer, 24 << 10).unwrap());
    s.hold(frames("seal"));
    s.release(frames("ticket").from(0));
    s.run(PROMPT);
    s.release_all();
    let outcomes: Vec<_> = tags.into_iter().map(|tag| s.outcome(tag)).collect();
    assert!(s.usage(0).buffered_bytes <= BUDGET, "{:?}", s.usage(0));
    let is_full = |it: &&_| matches!(it, MoveOutcome::Refused(MoveRefusal::TargetFull { .. }));
    assert_eq!(outcomes.iter().filter(is_full).count(), 3, "{outcomes:?}");
    pipes.iter().for_each(|&(_, reader)| assert_eq!(s.read(reader, 1 << 20), Ok(24 << 10)));
}

#[test]
fn only_one_saved_state_at_a_time_may_pass_the_budget() {
    let conditions = driftline_sim::Conditions { checkpoint: MS..=MS, ..Default::default() };
    let limits = Limits { budget_bytes: 4, ..Limits::default() };
    let mut s = Scenario::with(Setup { conditions, limits, ..Setup::plain(3) });
    s.hold(frames("state"));
    let tags = [1, 2].map(|machine| {
        let process = s.spawn(machine);
        s.start_move(process, 0)
    });
    s.run(PROMPT);
    s.release_all();
    let outcomes = tags.map(|tag| s.outcome(tag));
    assert_eq!(outcomes.iter().filter(|it| **it == MoveOutcome::Completed).count(), 1);
}

/// The writer's old node has the second copy until the reader's node has a mirror. Before that the
/// reader is sealed for a target that then has no room for it.
#[test]
fn a_move_keeps_its_second_copy_while_the_inbox_is_sealed_for_a_target_that_may_refuse() {
    let mut s = limited(4, Limits { budget_bytes: 64 << 10, ..Limits::default() });
    let (writer, reader) = s.pipe(1, 0);
    let (filler, _) = s.pipe(3, 2);
    let second = s.start_move(reader.process, 2);
    s.stop_before(frames("ticket").from(2));
    s.write(writer, 24 << 10).unwrap();
    s.lose(frames("offer").from(0));
    let first = s.start_move(writer.process, 0);
    s.run(PROMPT);
    s.release(frames("ticket").from(2));
    s.stop_before(frames("seal"));
    s.write(filler, 48 << 10).unwrap();
    s.run(3 * PROMPT);
    s.release(frames("seal"));
    assert!(matches!(s.outcome(second), MoveOutcome::Refused(MoveRefusal::TargetFull { .. })));
    assert!(s.usage(1).buffered_bytes >= 24 << 10, "the second copy is gone");
    s.release_and_reset();
    assert_eq!(s.outcome(first), MoveOutcome::Completed);
    assert_eq!(s.read(reader, 1 << 20), Ok(24 << 10));
}

/// The source cannot know who has the process, so its answer has to wait for the healing.
#[test]
fn a_source_that_is_cut_off_waits_if_the_verdict_is_forgotten_before_it_can_ask() {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let moving = s.start_move(process, 1);
    s.stop_before(frames("prepared"));
    let faults = [isolation(0, 3), Fault::ArbiterCut(0)].map(|it| s.strike(it));
    s.run(PROMISED);
    s.release_all();
    assert_eq!(s.machine_of(process), 1);
    s.strike(Fault::ArbiterForgets);
    s.run(SECOND);
    s.heal(faults[1]);
    s.run(3 * LONG);
    s.heal(faults[0]);
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    s.finish();
}
