//! One user's many ends of one stream cost its node work in proportion, and not by the square.

use crate::support::*;

const USER: Account = Account(1);
const ENDS: usize = 300;

fn duplicates(s: &mut Scenario, end: End, count: usize) -> Vec<Descriptor> {
    let calls: Vec<_> =
        (0..count).map(|_| s.start(end.process, Request::Duplicate(end.descriptor))).collect();
    calls.into_iter().map(|call| s.opened(end.process, call).descriptor).collect()
}

fn pipe_in(s: &mut Scenario, process: ProcessId) -> (End, End) {
    let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!("no pair") };
    let end = |opened: Opened| End { process, descriptor: opened.descriptor };
    (end(writer), end(reader))
}

/// A pipe that is held on machine 0, with many readers on 1 and many writers on 2.
fn crowded_pipe(s: &mut Scenario) -> (End, End) {
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(s, process);
    let (writer, far) = (s.hand_over(writer, 2), s.share(reader, 1));
    duplicates(s, writer, ENDS - 1);
    duplicates(s, far, ENDS - 1);
    s.run(2 * SECOND);
    (writer, far)
}

fn writers_lost(s: &mut Scenario, reader: End) -> usize {
    let status = s.call(reader.process, Request::Status(reader.descriptor));
    let Ok(Reply::Status(status)) = status else { panic!("{status:?}") };
    status.writers_lost as usize
}

#[test]
fn ends_that_lie_in_messages_do_not_report_again_what_has_not_changed() {
    let mut s = lossless(3);
    let process = s.spawn_of(USER, 0);
    let (_writer, reader) = pipe_in(&mut s, process);
    let far = s.share(reader, 1);
    let (carrier, _unread) = pipe_in(&mut s, far.process);
    let pass = s.start_pass(carrier, 1, vec![far.descriptor; 20]);
    s.result(pass).unwrap();
    s.run(3 * SECOND);
    let reports = s.delivered(frames("stored"));
    s.run(3 * SECOND);
    assert_eq!((reports, s.delivered(frames("stored"))), (20, 20));
}

#[test]
fn readers_are_told_once_of_all_the_writers_on_a_lost_node() {
    let mut s = Scenario::new(3);
    let (_, reader) = crowded_pipe(&mut s);
    s.strike(Fault::Crash(2));
    s.run(5 * SECOND);
    assert_eq!(writers_lost(&mut s, reader), ENDS);
    assert!(s.delivered(frames("notice")) <= ENDS, "{}", s.delivered(frames("notice")));
}

#[test]
fn a_crowded_inbox_takes_only_its_share_of_each_tick() {
    let mut s = Scenario::new(3);
    let (writer, reader) = crowded_pipe(&mut s);
    let (others_writer, others_reader) = s.pipe(2, 0);
    s.strike(Fault::Kill(writer.process));
    s.write(others_writer, 1).unwrap();
    assert_eq!(s.read(others_reader, 1), Ok(1));
    s.run(50 * MS);
    let told = s.delivered(frames("notice"));
    assert!((1..ENDS * ENDS / 3).contains(&told), "{told}");
    s.run(SECOND);
    assert_eq!(writers_lost(&mut s, reader), ENDS);
}

/// These losses are on the holder's own node, whose messages never wait.
#[test]
fn losses_in_quick_succession_are_announced_together() {
    let mut s = Scenario::new(3);
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(&mut s, process);
    let far = s.share(reader, 1);
    duplicates(&mut s, far, 50);
    let writers: Vec<_> = (0..20).map(|_| s.share(writer, 0)).collect();
    s.run(2 * SECOND);
    let before = s.delivered(frames("notice"));
    for writer in &writers {
        s.strike(Fault::Kill(writer.process));
        s.run(2 * MS);
    }
    s.run(200 * MS);
    assert_eq!(writers_lost(&mut s, far), writers.len());
    let told = s.delivered(frames("notice")) - before;
    assert!(told <= 3 * 51, "{told}");
}

/// No time passes in the simulator while a node serves its own references, as little does on a fast core.
#[test]
fn busy_sharers_on_the_holders_node_do_not_shut_the_others_out() {
    let mut s = Scenario::new(3);
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(&mut s, process);
    let far = s.share(writer, 1);
    duplicates(&mut s, far, 2000);
    s.run(2 * SECOND);
    for _ in 0..100 {
        let writes: Vec<_> = (0..100).map(|_| s.start_write(writer, 1)).collect();
        writes.into_iter().for_each(|write| drop(s.result(write).unwrap()));
        assert_eq!(s.read(reader, 100), Ok(100));
    }
    let write = s.start_write(far, 1);
    s.within(PROMPT, write).unwrap();
}

/// A killed writer frees its own node's quota, so that quota does not bound what it has sent.
#[test]
fn writes_that_wait_for_a_crowded_inbox_are_counted_and_bounded_and_none_is_lost() {
    const BYTES: usize = 200 << 10;
    let mut s = Scenario::new(3);
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(&mut s, process);
    let crowd = s.hand_over(writer, 2);
    let writers: Vec<_> = (0..20).map(|_| s.share(crowd, 1)).collect();
    duplicates(&mut s, crowd, 600);
    s.run(2 * SECOND);
    s.strike(Fault::Kill(crowd.process));
    s.run(20 * MS);
    let writes: Vec<_> = writers.iter().map(|&writer| s.start_write(writer, BYTES)).collect();
    s.run(100 * MS);
    assert!(writers_lost(&mut s, reader) < 300, "the holder is not behind");
    let held = s.usage(0).buffered_bytes;
    assert!((1 << 20..2 << 20).contains(&held), "{held}");

    let mut left = writers.len() * BYTES;
    while left > 0 {
        left -= s.read(reader, BYTES as u32).unwrap();
    }
    writes.into_iter().for_each(|write| drop(s.result(write).unwrap()));
    s.finish();
}

#[test]
#[should_panic(expected = "the holder's node counts nothing")]
fn ends_on_other_nodes_count_where_their_stream_is_held() {
    let mut s = Scenario::new(2);
    let process = s.spawn_of(USER, 0);
    let (writer, _reader) = pipe_in(&mut s, process);
    let far = s.hand_over(writer, 1);
    s.run(SECOND);
    let counted = |s: &Scenario| (s.usage(0).buffered_bytes, s.usage(0).references);
    let before = counted(&s);
    duplicates(&mut s, far, ENDS);
    s.run(SECOND);
    assert!(counted(&s) > before, "the holder's node counts nothing for {ENDS} seats");
}
