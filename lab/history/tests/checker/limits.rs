//! What each accepted limit excuses, and no more. And what a cut with a way round does not.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::connections::{DOOR, dial, listener, serve};
use crate::script::*;
use crate::sharing::shared;

fn data_cut(passes: u32) -> Fault {
    Fault::DataCut { from: only(&[0]), to: only(&[1]), one_way: false, passes }
}

fn pairwise_cuts() -> [Fault; 3] {
    [cut(0, 1), Fault::Cut { from: only(&[1]), to: only(&[0]), one_way: true }, data_cut(0)]
}

#[test]
fn a_cut_with_a_way_round_is_no_reason_for_an_error() {
    let without_third_node: [fn(&mut Script); 3] =
        [|s| _ = s.crash(2), |s| _ = s.strike(cut(2, 1)), |s| _ = s.strike(Fault::Pause(Node(2)))];
    for (fault, bar) in pairwise_cuts().into_iter().zip(without_third_node) {
        planted(ErrorWithoutCause, |s, bug| {
            s.cluster(3);
            let (writer, _) = s.pipe(0, 1);
            if !bug {
                bar(s);
            }
            s.suffer(fault.clone(), 4_400);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn a_cut_with_a_way_round_is_owed_progress_and_no_error() {
    for fault in pairwise_cuts() {
        planted(Hang, |s, bug| {
            s.cluster(3);
            let (writer, reader) = s.pipe(0, 1);
            let (read, record) = (s.begin_read(reader), s.record());
            s.strike(fault.clone());
            s.wait(60_000);
            let write = s.begin_write(writer, record, &[]);
            s.wait(if bug { 7_600 } else { 2_000 });
            s.end(write, Ok(Reply::Saved { redirects: 0 }));
            s.end(read, data(&[record.whole()]));
        });
    }
}

#[test]
fn an_error_is_owed_once_the_way_round_is_gone() {
    planted(LateError, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        s.strike(cut(0, 1));
        s.wait(60_000);
        s.crash(2);
        s.wait(if bug { 5_100 } else { 4_900 });
        s.end(read, Err(Failure::WriterLost));
    });
}

#[test]
fn an_error_on_time_needs_no_limit() {
    let report = passes(|s| {
        let [_, reader, _] = shared(s);
        let read = s.begin_read(reader);
        s.crash(0);
        s.suffer(Fault::Pause(Node(1)), 1_000);
        s.crash(2);
        s.wait(3_400);
        s.end(read, Err(Failure::WriterLost));
    });
    assert!(report.excused_by_limit.is_empty());
}

#[test]
fn a_process_that_was_not_running() {
    excused('A', |s| {
        let (_, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        s.suffer(Fault::Pause(Node(1)), 8_000);
        s.end(read, Err(Failure::WriterLost));
    });
}

/// The node reaches neither the others nor the arbiter.
fn partition(s: &mut Script, node: u32) {
    s.strike(isolate(node));
    s.strike(Fault::ArbiterOut(only(&[node])));
}

#[test]
fn a_move_in_doubt() {
    let history = |s: &mut Script, parting: fn(&mut Script)| {
        let (writer, reader) = s.pipe(0, 1);
        s.seal(reader.process, 2);
        s.strike(Fault::ArbiterOut(Nodes::All));
        parting(s);
        s.wait(4_000);
        s.try_write(writer, Some(Failure::Unknown));
    };
    excused('B', |s| history(s, |s| _ = s.crash(2)));
    fails(ErrorWithoutCause, |s| history(s, |s| _ = s.strike(cut(1, 2))));
    fails(ErrorWithoutCause, |s| history(s, |s| s.suffer(Fault::Pause(Node(2)), 1)));
}

#[test]
fn a_move_is_not_in_doubt_while_a_node_that_has_the_process_has_the_arbiter() {
    for (partitioned, prepared) in [(2, false), (2, true), (1, true)] {
        planted(Hang, |s, bug| {
            s.cluster(4);
            let process = s.process(1);
            let moving = s.seal(process, 2);
            if prepared {
                moving.on_target(s, MoveStep::Prepared);
            }
            partition(s, partitioned);
            if !bug {
                s.strike(Fault::ArbiterOut(Nodes::All));
            }
            s.wait(60_000);
        });
    }
}

#[test]
fn a_copy_that_is_partitioned_alone_is_no_reason_to_lack_a_verdict() {
    for (partitioned, other) in [(2, 3), (3, 2)] {
        planted(ErrorWithoutCause, |s, bug| {
            let [writer, ..] = shared(s);
            partition(s, partitioned);
            if !bug {
                s.strike(Fault::ArbiterOut(only(&[other])));
            }
            s.wait(4_400);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn a_standby_that_blinks_after_its_holders_crash_has_not_failed() {
    planted(ErrorWithoutCause, |s, bug| {
        let [writer, ..] = shared(s);
        s.crash(2);
        s.wait(2_000);
        s.suffer(Fault::Pause(Node(3)), if bug { 1_400 } else { 1_600 });
        s.try_write(writer, Some(Failure::Lost));
    });
}

#[test]
fn a_shared_stream_without_a_copy_or_a_verdict() {
    for second in [Fault::Crash(Node(3)), Fault::ArbiterOut(only(&[3])), Fault::ArbiterForgets] {
        excused('C', |s| {
            let [writer, ..] = shared(s);
            s.crash(2);
            s.strike(second);
            s.wait(4_400);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn a_holder_that_fails_while_a_loss_is_due() {
    let history = |s: &mut Script, victim, wait| {
        let [_, reader, _] = shared(s);
        let read = s.begin_read(reader);
        s.crash(0);
        s.wait(4_000);
        s.crash(victim);
        s.wait(wait);
        s.end(read, Err(Failure::WriterLost));
    };
    known("a_loss_waits_for_a_holder_that_fails", |s| history(s, 2, 4_900));
    fails_anew(LateError, |s| history(s, 2, 5_100));
    fails(LateError, |s| history(s, 3, 1_100));
}

#[test]
fn a_path_that_passes_only_heartbeats() {
    let history = |s: &mut Script, passes, wait| {
        let ((writer, _), record) = (s.pipe(0, 1), s.record());
        s.strike(data_cut(passes));
        s.wait(60_000);
        let write = s.begin_write(writer, record, &[]);
        s.wait(wait);
        s.end(write, Err(Failure::Unknown));
    };
    for passes in [0, RECORD_BYTES - 1] {
        fails_anew(LateError, |s| history(s, passes, 4_900));
        fails_anew(LateError, |s| history(s, passes, 5_100));
    }
}

/// The holder has another node on its side, so only the arbiter can keep it from going on.
#[test]
fn a_holder_may_win_across_a_wrong_mtu_but_not_across_a_filter() {
    let history = |s: &mut Script, passes| {
        s.cluster(6);
        s.note(What::ArbiterMember(Node(4)));
        let (_, first) = s.pipe(0, 1);
        let second = s.share(first, 2);
        s.copies(second, 2, 3);
        let read = s.begin_read(first);
        let (from, to) = (only(&[0, 2, 5]), only(&[1, 3, 4]));
        s.strike(Fault::DataCut { from, to, one_way: false, passes });
        s.wait(4_400);
        s.end(read, Err(Failure::CutOff));
    };
    passes(|s| history(s, 1_000));
    for too_small in [0, 1, 999] {
        fails(ErrorWithoutCause, |s| history(s, too_small));
    }
}

#[test]
fn a_door_that_dies() {
    excused('F', |s| {
        let [sharer, _] = listener(s, "api");
        let (client, request) = dial(s);
        serve(s, sharer, request);
        s.crash(DOOR);
        s.gets(client, Err(Failure::Lost));
    });
}

#[test]
fn a_fault_of_a_node_before_the_process_came_there_excuses_nothing() {
    for fault in [isolate(2), Fault::Pause(Node(2))] {
        fails(ErrorWithoutCause, |s| {
            let (writer, _) = s.pipe(0, 1);
            s.suffer(fault.clone(), 4_300);
            s.migrate(writer.process, 2);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}
