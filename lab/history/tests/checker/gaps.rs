//! Lost records, and clocks that differ, raise no false alarm and hide only what they must.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::connections::{dial, listener};
use crate::script::*;

/// `unrecorded` runs between node 0's last record and its crash.
fn lose_power(s: &mut Script, unrecorded: impl FnOnce(&mut Script)) {
    let (began, kept) = (s.now, s.events.len());
    s.note(What::Unrecorded { node: Node(0), until: began + 100_000_000 });
    unrecorded(s);
    let later = s.events.split_off(kept);
    s.events.extend(later.into_iter().filter(|event| event.node != Node(0)));
    s.wait(100);
    s.note(What::Struck { id: 0, fault: Fault::Crash(Node(0)), began });
}

#[test]
fn a_lost_write_is_read_and_a_recorded_one_is_still_owed() {
    planted(Gap, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let mut records = vec![s.write(writer), s.write(writer)];
        lose_power(s, |s| records.push(s.write(writer)));
        s.read(reader, &records[usize::from(bug)..]);
        s.gets(reader, Err(Failure::WriterLost));
    });
    planted(SavedButLost, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let record = s.write(writer);
        lose_power(s, |_| {});
        s.read(reader, &[record][usize::from(bug)..]);
        s.gets(reader, Err(Failure::WriterLost));
    });
}

#[test]
fn the_error_is_still_due_in_time() {
    planted(LateError, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        lose_power(s, |_| {});
        s.wait(if bug { 5_100 } else { 4_900 });
        s.end(read, Err(Failure::WriterLost));
    });
}

#[test]
fn a_lost_close_is_a_doubt_only_for_the_nodes_that_lost_records() {
    let script = |s: &mut Script, node| {
        let (writer, reader) = s.pipe(node, 1);
        lose_power(s, |s| {
            if node == 0 {
                s.close(writer)
            }
        });
        s.crash(2);
        s.gets(reader, Ok(Reply::End));
    };
    assert_eq!(passes(|s| script(s, 0)).doubts[0].broken, CrashLookedClean);
    fails(CrashLookedClean, |s| script(s, 2));
}

#[test]
fn a_lost_read_may_have_taken_shared_bytes_but_none_comes_twice() {
    planted(Duplicate, |s, bug| {
        let (writer, reader) = s.pipe(2, 1);
        let sharer = s.share(reader, 0);
        let records = [s.write(writer), s.write(writer)];
        lose_power(s, |s| s.read(sharer, &records[..1]));
        s.read(reader, &[records[1]; 2][usize::from(!bug)..]);
    });
}

#[test]
fn a_process_may_leave_or_arrive_off_the_record() {
    for (from, to) in [(0, 2), (2, 0)] {
        let report = passes(|s| {
            let (writer, reader) = s.pipe(from, 1);
            let mut record = None;
            lose_power(s, |s| {
                s.migrate(writer.process, to);
                record = Some(s.write(writer));
            });
            s.read(reader, record.as_slice());
            s.wait(6_000);
            if to != 0 {
                let record = s.write(writer);
                s.read(reader, &[record]);
            }
        });
        assert!(report.doubt_count > 0);
    }
}

#[test]
fn a_move_off_the_record_excuses_no_wrong_byte() {
    for broken in [Duplicate, Reordered, SavedButLost] {
        planted(broken, |s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            lose_power(s, |s| s.migrate(writer.process, 2));
            let [first, second] = [s.write(writer), s.write(writer)];
            s.close(writer);
            let read: &[Record] = match broken {
                Duplicate if bug => &[first, first, second],
                Reordered if bug => &[second, first],
                SavedButLost if bug => &[first],
                _ => &[first, second],
            };
            s.read(reader, read);
            s.gets(reader, Ok(Reply::End));
        });
    }
}

#[test]
fn clocks_that_differ_excuse_only_what_is_within_their_skew() {
    let skewed = |s: &mut Script| {
        s.note(What::Skew(2_000_000));
        s.pipe(0, 1)
    };
    planted(Misrouted, |s, bug| {
        let ((writer, reader), record) = (skewed(s), s.record());
        s.read(reader, &[record]);
        s.wait(if bug { 3 } else { 1 });
        let write = s.begin_write(writer, record, &[]);
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
    });
    planted(EarlyEnd, |s, bug| {
        let (writer, reader) = skewed(s);
        s.gets(reader, Ok(Reply::End));
        s.wait(if bug { 3 } else { 1 });
        s.close(writer);
    });
    for one_writer in [false, true] {
        planted(Reordered, |s, bug| {
            let (writer, reader) = skewed(s);
            let other = s.share(writer, 2);
            let first = s.write(writer);
            s.wait(if bug && !one_writer { 3 } else { 1 });
            let second = s.write(if bug && one_writer { writer } else { other });
            s.read(reader, &[second, first]);
        });
    }
}

/// The worker calls `accept` off the record and moves away. The answer comes after the crash.
#[test]
fn a_client_is_served_by_an_accept_whose_call_was_lost() {
    planted(Misrouted, |s, bug| {
        let [worker, _] = listener(s, "api");
        s.migrate(worker.process, 0);
        let mut accept = None;
        lose_power(s, |s| {
            accept = Some(s.begin(worker.process, Request::Accept(worker.descriptor)));
            s.migrate(worker.process, 3);
        });
        s.wait(200);
        let ((client, record), (other, _)) = (dial(s), dial(s));
        let [endpoint, _] = s.socket();
        let socket = s.new_end(worker.process, endpoint);
        s.end(accept.unwrap(), Ok(Reply::Opened(socket.opened())));
        s.read(socket, &[record]);
        let echo = s.begin_write(socket, record, &[]);
        s.end(echo, Ok(Reply::Saved { redirects: 0 }));
        s.read(if bug { other } else { client }, &[record]);
    });
}

/// It is owed an answer if it ran on a healthy node, or if it is asked long after the loss.
#[test]
fn a_move_is_asked_of_a_process_whose_every_record_was_lost() {
    for (node, wait) in [(1, 200), (0, 6_000)] {
        planted(Hang, |s, bug| {
            let (node, wait) = if bug { (node, wait) } else { (0, 200) };
            let process = s.process(node);
            lose_power(s, |s| s.poll(process, Request::Pipe));
            s.wait(wait);
            s.note(What::MoveAsked { process, tag: 1, target: Node(2), due: s.now });
            s.wait(10_000);
        });
    }
}
