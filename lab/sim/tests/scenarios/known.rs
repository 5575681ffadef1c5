//! Scenarios for each entry of the list of known failures, asserted to fail in just that way.
//!
//! When one of these stops failing, its defect is cured: take the entry off the list, and turn the
//! scenario into one that must pass.

use driftline_history::{Broken, KNOWN_FAILURES};
use driftline_sim::Conditions;

use crate::support::*;

type Story = fn() -> Scenario;

const SCENARIOS: &[(&str, Story)] = &[
    ("a_further_fault_puts_the_error_off", a_sharer_is_cut_off_before_it_is_forewarned),
    (
        "a_further_fault_puts_the_error_off",
        saved_bytes_wait_for_a_verdict_and_the_error_behind_them,
    ),
    ("a_further_fault_puts_the_error_off", the_node_that_knows_where_the_reader_went_fails_too),
    ("a_further_fault_puts_the_error_off", a_sharer_was_away_when_the_writer_failed),
    ("a_starved_node_tells_late", a_starved_node_tells_late),
    ("a_stream_shares_the_silence_from_before_it_came", a_call_comes_between_two_cuts),
    ("a_move_or_an_opening_waits_out_one_fault_after_another", two_matchmakers_fall_silent_in_turn),
    ("a_move_begins_only_when_a_peer_is_lost", a_move_follows_one_whose_peer_has_died),
    ("writers_take_turns_a_round_trip_at_a_time", sixty_writers_share_room_for_one_write),
    ("a_target_that_gave_way_and_then_won_waits_for_its_source", a_yield_is_lost_in_a_cut),
    ("a_half_cut_holder_is_not_replaced", a_holder_passes_only_small_packets),
    ("a_standby_that_lost_to_a_dying_one_lets_go", the_winner_of_two_standbys_crashes),
    ("a_drained_target_leaves_its_move_unconfirmed", a_target_is_drained_before_it_has_reported),
];

#[test]
fn each_known_failure_still_fails() {
    let listed: Vec<_> = KNOWN_FAILURES.iter().map(|known| known.name).collect();
    let mut shown = Vec::from_iter(SCENARIOS.iter().map(|&(name, _)| name));
    shown.dedup();
    assert_eq!(listed, shown);
    for &(name, scenario) in SCENARIOS {
        scenario().finish_with_known_failure(name);
    }
}

/// A defect that misdelivers bytes, or loses them silently, is to be cured and never listed.
#[test]
fn no_known_failure_harms_a_byte() {
    use Broken::*;
    let tolerable = [LateError, Hang, ErrorWithoutCause, RefusalWithoutCause, NeverAccepted];
    for known in KNOWN_FAILURES {
        assert!(known.breaks.iter().all(|broken| tolerable.contains(broken)), "{}", known.name);
    }
}

fn a_sharer_is_cut_off_before_it_is_forewarned() -> Scenario {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let loss = s.watch_for_loss(pipe.elsewhere);
    s.strike(Fault::PowerLoss(1));
    s.run(1_300 * MS);
    s.strike(isolation(s.machine_of(pipe.elsewhere.process), 6));
    s.within(PROMISED, loss).unwrap();
    s
}

fn saved_bytes_wait_for_a_verdict_and_the_error_behind_them() -> Scenario {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.strike(Fault::PowerLoss(1));
    s.run(3 * SECOND);
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(pipe.standby));
    _ = s.read(pipe.at_holder, 64);
    s
}

/// The writer's node stands still while the reader moves, and so has only the old node to ask.
fn the_node_that_knows_where_the_reader_went_fails_too() -> Scenario {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 8).unwrap();
    s.start_move(reader.process, 2);
    s.stop_after(frames("seal"));
    s.hold(all_frames(1, 0));
    s.hold(all_frames(2, 0));
    s.stop_after(frames("commit"));
    s.strike(Fault::PowerLoss(2));
    let write = s.start_write(writer, 8);
    s.run(1_200 * MS);
    s.strike(Fault::PowerLoss(1));
    s.within(PROMISED, write).unwrap_err();
    s
}

fn a_starved_node_tells_late() -> Scenario {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 8);
    s.strike(Fault::PowerLoss(1));
    s.run(3 * SECOND);
    for end in [pipe.at_holder, pipe.elsewhere] {
        s.strike(Fault::Starve(s.machine_of(end.process), 4 * SECOND));
    }
    s.within(2 * PROMISED, read).unwrap_err();
    s
}

/// The holder's five seconds run from the writer's fault, but the sharer's from its own.
fn a_sharer_was_away_when_the_writer_failed() -> Scenario {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let read = s.start_read(pipe.elsewhere, 8);
    s.run(SECOND);
    let away = s.strike(Fault::Pause(s.machine_of(pipe.elsewhere.process)));
    s.run(BRIEF);
    s.strike(Fault::PowerLoss(1));
    s.run(SECOND);
    s.heal(away);
    s.within(PROMISED - SECOND, read).unwrap_err();
    s
}

/// Nothing crosses in the moment between the cuts, so to the mesh they are one.
fn a_call_comes_between_two_cuts() -> Scenario {
    let mut s = Scenario::new(2);
    s.listen(1, 8);
    s.run(SECOND);
    s.endure(isolation(0, 2), 4 * SECOND);
    s.run(MS / 10);
    let cut = s.strike(isolation(0, 2));
    let (_, connect) = s.start_connect(0);
    assert_eq!(s.within(SECOND, connect), Err(CallError::ConnectionRefused));
    s.heal(cut);
    s
}

fn two_matchmakers_fall_silent_in_turn() -> Scenario {
    let mut s = Scenario::new(6);
    let listener = s.listen(0, 4);
    s.run(SECOND);
    let empty: Vec<_> = (0..6).filter(|&it| s.node(it).holdings().matchmakers == 0).collect();
    let pause = s.strike(Fault::Pause(empty[0]));
    let (caller, connect) = s.start_connect(empty[1]);
    // It finds the name and no sharer, so it has to hear from every matchmaker that nobody is there.
    s.run(MS);
    s.close(listener).unwrap();
    s.run(PROMPT);
    let (asked, tag) = (s.now(), s.start_move(caller, empty[3]));
    s.run(1_400 * MS);
    s.strike(Fault::PowerLoss(empty[2]));
    s.run(2 * SECOND);
    s.heal(pause);
    s.result(connect).unwrap_err();
    s.outcome(tag);
    assert!(s.now() - asked > PROMISED);
    s
}

fn a_yield_is_lost_in_a_cut() -> Scenario {
    let mut s = Scenario::new(2);
    let process = s.spawn(0);
    let outages = [0, 1].map(|it| s.strike(Fault::ArbiterCut(it)));
    s.lose(frames("prepared"));
    s.lose(frames("yield"));
    s.start_move(process, 1);
    s.stop_at(MoveStep::Prepared);
    s.endure(Fault::cut(0, 1), 2 * SECOND);
    s.stop_on(Mark::TargetYielded);
    s.strike(Fault::cut(0, 1));
    s.release_all();
    for outage in outages.into_iter().rev() {
        s.heal(outage);
        s.run(2 * SECOND);
    }
    s.run(LONG);
    s
}

/// A reader and the standby are in the writer's reach all the time.
fn a_holder_passes_only_small_packets() -> Scenario {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.strike(Fault::Cut {
        from: vec![0],
        to: vec![1, 2, 3, 4],
        one_way: false,
        traffic: Traffic::Large,
    });
    let write = s.start_write(pipe.writer, 8_000);
    s.within(PROMISED, write).unwrap_err();
    s
}

fn far_apart(machines: usize, latency: Micros) -> Setup {
    let conditions = Conditions { latency: latency..=latency, ..Conditions::default() };
    Setup { conditions, ..Setup::plain(machines) }
}

fn a_move_follows_one_whose_peer_has_died() -> Scenario {
    let mut s = Scenario::with(far_apart(4, 230 * MS));
    let (writer, _) = s.pipe(0, 3);
    s.start_move(writer.process, 1);
    s.stop_at(MoveStep::Committed);
    s.run(100 * MS);
    s.strike(Fault::PowerLoss(3));
    s.until("it has moved", |s| s.machine_of(writer.process) == 1);
    assert_eq!(s.move_to(writer.process, 0), MoveOutcome::Completed);
    s
}

fn sixty_writers_share_room_for_one_write() -> Scenario {
    let limits = Limits { inbox_bytes: 8, ..Limits::default() };
    let mut s = Scenario::with(Setup { limits, ..far_apart(3, 50 * MS) });
    let (writer, reader) = s.pipe(1, 0);
    let ends: Vec<_> = (0..60).map(|_| (s.share(writer, 1), s.share(reader, 2))).collect();
    let reads: Vec<_> = ends.iter().map(|&(_, reader)| s.start_read(reader, 8)).collect();
    ends.iter().for_each(|&(writer, _)| _ = s.start_write(writer, 8));
    reads.into_iter().for_each(|read| assert_eq!(bytes(s.result(read)), 8));
    s
}

/// The second standby's seed is under way when the holder dies, so it is the stream's new copy.
fn the_winner_of_two_standbys_crashes() -> Scenario {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    s.set_duty(pipe.standby, Duty::Draining);
    s.stop_before(frames("snapshot"));
    s.strike(Fault::PowerLoss(0));
    s.run(MS);
    s.release_all();
    let others = (1..6).filter(|&machine| machine != pipe.standby);
    let cuts: Vec<_> = others.map(|machine| s.strike(Fault::ArbiterCut(machine))).collect();
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::PowerLoss(pipe.standby));
    cuts.into_iter().for_each(|cut| s.heal(cut));
    assert_eq!(s.write(pipe.writer, 8), Err(CallError::Unknown));
    s
}

fn a_target_is_drained_before_it_has_reported() -> Scenario {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let tag = s.start_move(process, 1);
    s.stop_before(frames("settled").from(1));
    assert_eq!(s.move_to(process, 2), MoveOutcome::Completed);
    assert!(s.drains_within(2 * PROMISED, &[1]));
    s.strike(Fault::Crash(1));
    s.release_and_reset();
    assert_eq!(s.outcome(tag), MoveOutcome::Unconfirmed);
    s
}
