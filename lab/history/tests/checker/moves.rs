//! Moves: one place, whole state, and only the right crash kills.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::script::*;

#[test]
fn a_process_runs_on_both_nodes() {
    planted(RanTwice, |s, bug| {
        let process = s.process(0);
        let moving = s.seal(process, 1);
        moving.on_target(s, MoveStep::Prepared);
        moving.run(s, STATE);
        moving.on_source(s, if bug { MoveStep::Thawed } else { MoveStep::Departed });
    });
}

#[test]
fn a_process_acts_where_it_was_or_while_frozen_or_after_its_crash() {
    let wrongs: [fn(&mut Script, ProcessId); 3] = [
        |s, process| {
            s.migrate(process, 2);
            *s.place(process) = Node(0);
        },
        |s, process| _ = s.seal(process, 2),
        |s, _| s.suffer(Fault::Crash(Node(0)), 1),
    ];
    for wrong in wrongs {
        planted(RanTwice, |s, bug| {
            let (writer, _) = s.pipe(0, 1);
            if bug {
                wrong(s, writer.process);
            }
            s.write(writer);
        });
    }
}

#[test]
fn the_state_changes_on_the_way() {
    planted(StateChanged, |s, bug| {
        let process = s.process(0);
        s.seal(process, 1).run(s, STATE + u64::from(bug));
    });
}

#[test]
fn the_source_lets_go_too_early() {
    planted(ProcessLost, |s, bug| {
        let process = s.process(0);
        let moving = s.seal(process, 1);
        if !bug {
            moving.on_target(s, MoveStep::Prepared);
        }
        s.crash(1);
        moving.on_source(s, MoveStep::Departed);
    });
}

#[test]
fn the_sources_crash_kills_a_process_that_the_target_held() {
    planted(ProcessLost, |s, bug| {
        let process = s.process(0);
        let moving = s.seal(process, 1);
        moving.on_target(s, MoveStep::Prepared);
        if !bug {
            moving.on_source(s, MoveStep::Asked);
        }
        s.crash(0);
        moving.on_target(s, MoveStep::Discarded);
    });
}

#[test]
fn a_peer_is_told_of_a_loss_though_the_process_survived_its_source() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let moving = s.seal(writer.process, 2);
        if bug {
            moving.on_target(s, MoveStep::Prepared);
        }
        s.crash(0);
        s.wait(2_000);
        if bug {
            moving.run(s, STATE);
        }
        s.gets(reader, Err(Failure::WriterLost));
    });
}

#[test]
fn a_move_stays_in_doubt_only_while_the_arbiter_is_out() {
    planted(Hang, |s, bug| {
        let process = s.process(0);
        let moving = s.seal(process, 1);
        moving.on_target(s, MoveStep::Prepared);
        s.crash(0);
        s.suffer(Fault::ArbiterOut(Nodes::All), if bug { 1_000 } else { 9_000 });
        s.wait(if bug { 8_000 } else { 0 });
        moving.run(s, STATE);
    });
}

#[test]
fn the_outcome_is_misreported() {
    for runs in [false, true] {
        planted(WrongMoveOutcome, |s, bug| {
            let process = s.process(0);
            let moving = s.seal(process, 1);
            s.suffer(cut(0, 1), 100);
            if runs {
                moving.run(s, STATE)
            } else {
                moving.on_source(s, MoveStep::Thawed)
            }
            let refused = MoveOutcome::Refused(MoveRefusal::TargetSilent);
            moving.end(s, if runs != bug { MoveOutcome::Completed } else { refused });
        });
    }
}

#[test]
fn a_move_is_refused_for_a_fault_that_does_not_concern_it() {
    use MoveRefusal::*;
    for (refusal, fault) in [
        (TargetSilent, cut(0, 2)),
        (PeerUnreachable, cut(1, 2)),
        (TargetFull, Fault::Overload(only(&[2]))),
        (Cordoned, Fault::Cordon(Node(2))),
        (TargetSilent, Fault::Drained(Node(2))),
    ] {
        planted(RefusalWithoutCause, |s, bug| {
            let (writer, _) = s.pipe(0, 1);
            s.strike(if bug { isolate(3) } else { fault.clone() });
            s.ask(writer.process, 2).end(s, MoveOutcome::Refused(refusal));
        });
    }
}

#[test]
fn a_drained_node_excuses_nothing_that_a_crashed_one_would() {
    planted(RefusalWithoutCause, |s, bug| {
        s.cluster(3);
        let (writer, _) = s.pipe(0, 1);
        s.strike(Fault::Cordon(Node(1)));
        s.strike(if bug { Fault::Drained(Node(1)) } else { Fault::Crash(Node(1)) });
        s.ask(writer.process, 2).end(s, MoveOutcome::Refused(MoveRefusal::NotQuiet));
    });
}

#[test]
fn a_move_is_never_answered() {
    planted(Hang, |s, bug| {
        let process = s.process(0);
        s.ask(process, 1);
        s.crash(if bug { 1 } else { 0 });
        s.wait(20_000);
    });
}

#[test]
fn a_process_outlives_its_target_only_until_it_is_sealed() {
    planted(SavedWithoutCopy, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let moving = s.ask(reader.process, 2);
        moving.on_source(s, MoveStep::Begun { target: Node(2) });
        moving.on_source(s, MoveStep::Frozen { state: STATE });
        s.strike(Fault::ArbiterOut(Nodes::All));
        let crash = s.crash(2);
        s.heal(crash);
        if !bug {
            s.write(writer);
        }
        moving.on_source(s, MoveStep::Sealed { buffered: 0 });
        if bug {
            s.write(writer);
        }
        moving.on_source(s, MoveStep::Committed);
        moving.end(s, MoveOutcome::Unconfirmed);
    });
}

#[test]
fn a_copy_stands_sealed_until_its_own_node_dies_only_if_the_verdict_may_be_forgotten() {
    planted(Hang, |s, bug| {
        let process = s.process(0);
        let moving = s.seal(process, 1);
        moving.on_target(s, MoveStep::Prepared);
        s.crash(0);
        if !bug {
            s.suffer(Fault::ArbiterOut(Nodes::All), 0);
        }
        s.wait(8_000);
        s.crash(1);
    });
}

#[test]
fn a_move_that_a_cut_has_held_up_ends_in_time_after_the_healing() {
    planted(Hang, |s, bug| {
        let process = s.process(0);
        let cut = s.strike(isolate(1));
        s.wait(8_000);
        let moving = s.ask(process, 1);
        moving.on_source(s, MoveStep::Begun { target: Node(1) });
        s.wait(3_000);
        s.heal(cut);
        s.wait(if bug { 5_500 } else { 3_000 });
        moving.on_source(s, MoveStep::Frozen { state: STATE });
        moving.on_source(s, MoveStep::Sealed { buffered: 0 });
        moving.on_target(s, MoveStep::Prepared);
        moving.on_source(s, MoveStep::Committed);
        moving.run(s, STATE);
        moving.end(s, MoveOutcome::Completed);
    });
}
