//! Each known failure, beside the nearest violation that its defect does not explain.

use driftline_history::*;

use crate::script::*;
use crate::sharing::shared;

/// The reader's node 1 has failed. `further` strikes 4 s later, and the writer is told 4.4 s after that.
fn told_late(s: &mut Script, further: impl FnOnce(&mut Script)) {
    let (writer, _) = s.pipe(0, 1);
    s.cluster(4);
    s.migrate(writer.process, 2);
    s.strike(isolate(1));
    let record = s.record();
    let (write, began) = (s.begin_write(writer, record, &[]), s.now);
    s.wait(4_000);
    further(s);
    s.now = began + 8_400 * MS;
    s.end(write, Err(Failure::Unknown));
}

#[test]
fn a_further_fault_but_not_one_that_is_over_at_once() {
    known("a_further_fault_puts_the_error_off", |s, is_known| {
        told_late(s, |s| s.suffer(Fault::Pause(Node(0)), if is_known { 2_000 } else { 1 }));
    });
}

#[test]
fn a_further_fault_but_not_on_a_node_that_was_out_of_reach_already() {
    known("a_further_fault_puts_the_error_off", |s, is_known| {
        told_late(s, |s| _ = s.crash(if is_known { 0 } else { 1 }));
    });
}

#[test]
fn a_starved_node_but_not_one_that_starved_when_the_error_was_late_already() {
    known("a_starved_node_tells_late", |s, is_known| {
        told_late(s, |s| {
            s.wait(if is_known { 0 } else { 3_000 });
            s.suffer(Fault::Overload(only(&[2])), 1_400);
        });
    });
}

#[test]
fn a_silence_from_before_but_not_one_that_healed_for_long_enough_to_be_probed() {
    known("a_stream_shares_the_silence_from_before_it_came", |s, is_known| {
        let (writer, _) = s.pipe(0, 1);
        s.suffer(isolate(5), 2_000);
        s.wait(if is_known { 10 } else { 2_000 });
        s.migrate(writer.process, 5);
        s.wait(400);
        s.try_write(writer, Some(Failure::Lost));
    });
}

#[test]
fn a_holder_that_is_half_cut_off_but_not_one_that_is_cut_off() {
    let (from, to) = (only(&[2]), Nodes::AllBut(vec![Node(2)]));
    let narrow = Fault::DataCut { from: from.clone(), to: to.clone(), one_way: false, passes: 32 };
    for half in [narrow, Fault::Flaky { from, to }] {
        known("a_half_cut_holder_is_not_replaced", |s, is_known| {
            let [writer, ..] = shared(s);
            s.strike(if is_known { half.clone() } else { isolate(2) });
            s.wait(4_400);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn a_move_that_waits_out_two_faults_but_not_those_of_bystanders() {
    known("a_move_or_an_opening_waits_out_one_fault_after_another", |s, is_known| {
        s.cluster(6);
        let process = s.process(0);
        let moving = s.ask(process, 1);
        moving.on_source(s, MoveStep::Begun { target: Node(1) });
        for node in if is_known { [0, 1] } else { [4, 5] } {
            s.suffer(Fault::Pause(Node(node)), 400);
        }
        s.wait(6_000);
        moving.on_source(s, MoveStep::Frozen { state: STATE });
        moving.on_source(s, MoveStep::Sealed { buffered: 0 });
        moving.on_target(s, MoveStep::Prepared);
        moving.on_source(s, MoveStep::Committed);
        moving.run(s, STATE);
        moving.end(s, MoveOutcome::Completed);
    });
}

#[test]
fn a_write_that_waits_among_a_dozen_writers_but_not_among_five() {
    known("writers_take_turns_a_round_trip_at_a_time", |s, is_known| {
        let [writer, reader, other] = shared(s);
        let rivals: Vec<_> =
            (0..if is_known { 11 } else { 4 }).map(|_| s.share(writer, 0)).collect();
        let record = s.record();
        let (write, read) = (s.begin_write(writer, record, &[]), s.begin_read(other));
        for &rival in rivals.iter().cycle().take(24) {
            let record = s.write(rival);
            s.read(reader, &[record]);
            s.wait(250);
        }
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
        s.end(read, data(&[record.whole()]));
    });
}
