//! A longer `give-up`: reports that are missing, late, false or stale, and losses that are early or late.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::script::*;

/// A pipe from node 0 to node 1, in a cluster that gives a node up after 30 s.
fn patient_pipe(s: &mut Script) -> (End, End) {
    s.cluster(4);
    s.note(What::GiveUp(30_000 * MS));
    s.pipe(0, 1)
}

fn silences(node: u32) -> [Fault; 3] {
    [Fault::Crash(Node(node)), Fault::Pause(Node(node)), isolate(node)]
}

fn status(s: &mut Script, end: End, is_reported: bool) {
    let reply = if is_reported { Reply::Unreachable } else { Reply::Status };
    s.call(end.process, Request::Status(end.descriptor), Ok(reply(Status::default())));
}

/// Waits for a loss or for `news`, and gets the news after so long.
fn hear(s: &mut Script, end: End, news: Interest, milliseconds: u64) {
    let interests = vec![(end.descriptor, Interest::Loss), (end.descriptor, news)];
    let wait = s.begin(end.process, Request::Wait(interests));
    s.wait(milliseconds);
    s.end(wait, Ok(Reply::Ready(vec![(end.descriptor, news)])));
}

/// Plays `story` at each end of the pipe, after each kind of silence has begun at the other.
fn at_either_end(broken: Broken, story: impl Fn(&mut Script, End, bool)) {
    for (silent, fault) in [0, 1].into_iter().flat_map(|it| silences(it).map(|fault| (it, fault))) {
        planted(broken, |s, bug| {
            let (writer, reader) = patient_pipe(s);
            s.strike(fault.clone());
            story(s, if silent == 0 { reader } else { writer }, bug);
        });
    }
}

#[test]
fn a_status_does_not_report_a_silent_peer() {
    at_either_end(LateError, |s, end, bug| {
        s.wait(5_100);
        status(s, end, !bug);
    });
}

#[test]
fn the_report_comes_late() {
    at_either_end(LateError, |s, end, bug| {
        hear(s, end, Interest::Unreachable, if bug { 5_100 } else { 4_900 });
    });
}

#[test]
fn the_report_ends_while_the_peer_is_still_silent() {
    at_either_end(LateError, |s, end, bug| {
        hear(s, end, Interest::Unreachable, 4_500);
        s.wait(10_000);
        status(s, end, !bug);
    });
}

#[test]
fn the_report_outlasts_the_healing() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, _) = patient_pipe(s);
        let cut = s.strike(isolate(1));
        hear(s, writer, Interest::Unreachable, 4_500);
        s.heal(cut);
        hear(s, writer, Interest::Reachable, if bug { 6_500 } else { 4_500 });
    });
}

#[test]
fn a_node_is_reported_for_a_brief_fault_or_for_one_elsewhere() {
    for (node, milliseconds) in [(1, 1_400), (2, 4_500)] {
        planted(ErrorWithoutCause, |s, bug| {
            let (writer, _) = patient_pipe(s);
            let (node, milliseconds) = if bug { (node, milliseconds) } else { (1, 4_500) };
            s.suffer(Fault::Pause(Node(node)), milliseconds);
            status(s, writer, true);
        });
    }
}

#[test]
fn overload_excuses_a_report_and_no_loss() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, _) = s.pipe(0, 1);
        s.suffer(Fault::Overload(only(&[1])), 20_000);
        status(s, writer, true);
        s.try_write(writer, bug.then_some(Failure::Lost));
    });
}

#[test]
fn a_stream_ends_for_a_fault_that_is_three_seconds_shorter_than_the_give_up() {
    for fault in [Fault::Pause(Node(1)), isolate(1)] {
        planted(ErrorWithoutCause, |s, bug| {
            let (writer, _) = patient_pipe(s);
            s.suffer(fault.clone(), if bug { 27_000 } else { 29_000 });
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn a_call_outlasts_the_give_up() {
    for fault in silences(1) {
        planted(LateError, |s, bug| {
            let (writer, _) = patient_pipe(s);
            s.strike(fault.clone());
            let record = s.record();
            let write = s.begin_write(writer, record, &[]);
            s.wait(if bug { 30_700 } else { 30_500 });
            s.end(write, Err(Failure::Unknown));
        });
    }
}

#[test]
fn a_write_waits_for_long_after_the_healing() {
    planted(Hang, |s, bug| {
        let (writer, reader) = patient_pipe(s);
        let (cut, read, record) = (s.strike(isolate(1)), s.begin_read(reader), s.record());
        let write = s.begin_write(writer, record, &[]);
        s.wait(12_000);
        s.heal(cut);
        s.wait(if bug { 5_100 } else { 4_900 });
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
        s.end(read, data(&[record.whole()]));
    });
}

#[test]
fn a_failover_waits_for_the_give_up() {
    planted(Hang, |s, bug| {
        let (writer, reader) = patient_pipe(s);
        let sharer = s.share(reader, 2);
        s.copies(reader, 1, 3);
        s.strike(Fault::Pause(Node(1)));
        let (read, record) = (s.begin_read(sharer), s.record());
        let write = s.begin_write(writer, record, &[]);
        s.wait(if bug { 12_000 } else { 3_000 });
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
        s.end(read, data(&[record.whole()]));
    });
}

#[test]
fn the_report_ends_two_seconds_before_the_give_up() {
    at_either_end(LateError, |s, end, bug| {
        hear(s, end, Interest::Unreachable, 4_500);
        s.wait(23_500);
        status(s, end, !bug);
    });
}

#[test]
fn a_write_waits_for_a_node_that_its_process_left_six_seconds_ago() {
    planted(Hang, |s, bug| {
        let (writer, reader) = patient_pipe(s);
        s.migrate(writer.process, 2);
        s.wait(6_000);
        let pause = s.strike(Fault::Pause(Node(if bug { 0 } else { 1 })));
        let (read, record) = (s.begin_read(reader), s.record());
        let write = s.begin_write(writer, record, &[]);
        s.wait(7_000);
        s.heal(pause);
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
        s.end(read, data(&[record.whole()]));
    });
}

#[test]
fn a_node_that_is_back_stays_reported_while_a_verdict_is_awaited() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.cluster(4);
        s.share(reader, 2);
        s.copies(reader, 1, 3);
        s.write(writer);
        s.strike(Fault::ArbiterOut(Nodes::All));
        s.suffer(Fault::Pause(Node(3)), 6_000);
        s.wait(if bug { 7_000 } else { 4_000 });
        status(s, reader, true);
    });
}
