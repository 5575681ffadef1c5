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

/// The loss of some hundred writers puts a holder in this world behind for seconds.
fn with_a_small_share() -> Scenario {
    limited(3, Limits { crowd_work: Limits::default().crowd_work / 100, ..Limits::default() })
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

#[test]
fn killed_writers_do_not_hold_up_the_others() {
    let mut s = Scenario::new(3);
    let process = s.spawn_of(USER, 0);
    let (writer, _reader) = pipe_in(&mut s, process);
    let (survivor, crowd) = (s.share(writer, 1), s.share(writer, 2));
    duplicates(&mut s, crowd, 1_500);
    s.run(2 * SECOND);
    s.strike(Fault::Kill(crowd.process));
    s.run(20 * MS);
    let write = s.start_write(survivor, 1);
    s.within(3 * PROMPT, write).unwrap();
}

/// The share serves 200 messages a second, and each of the writers asks once a second whether it is deadlocked.
#[test]
fn blocked_writers_do_not_fill_the_queue_with_their_questions() {
    const BYTES: usize = 32 << 10;
    let mut s = limited(3, Limits { crowd_work: 10 * ENDS as u64, ..Limits::default() });
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(&mut s, process);
    let crowd = s.hand_over(writer, 1);
    for descriptor in duplicates(&mut s, crowd, ENDS) {
        s.start_write(End { descriptor, ..crowd }, BYTES);
    }
    s.run(10 * LONG);
    let (mut left, due) = (ENDS * BYTES, s.now() + PROMISED);
    while left > 0 {
        left -= s.read(reader, 1 << 20).unwrap();
    }
    assert!(s.now() < due);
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
    let mut s = with_a_small_share();
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(&mut s, process);
    let crowd = s.hand_over(writer, 2);
    let writers: Vec<_> = (0..20).map(|_| s.share(crowd, 1)).collect();
    duplicates(&mut s, crowd, 600);
    s.run(LONG);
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

/// Each of 24 nodes makes as many more writers as its own quota allows, all at one time.
#[test]
fn ends_on_other_nodes_count_where_their_stream_is_held() {
    const REFUSED: Result<Reply, CallError> = Err(CallError::OverQuota(16));
    let mut s = limited(26, Limits { budget_bytes: 1 << 20, ..Limits::default() });
    (0..26).for_each(|machine| s.set_quota(machine, Quota { bytes: 64 << 20, references: 16 }));
    let [process, late] = [0, 25].map(|machine| s.spawn_of(USER, machine));
    let open = |end| Request::OpenFifo { name: "crowded".into(), end };
    let [reader, writer] = [Direction::Read, Direction::Write].map(|direction| {
        let call = s.start(process, open(direction));
        s.opened(process, call)
    });
    let (carrier, receiver) = pipe_in(&mut s, late);
    let passed = s.start(late, open(Direction::Write));
    let passed = s.opened(late, passed);
    let far: Vec<_> = (1..25).map(|machine| s.share(writer, machine)).collect();
    let calls: Vec<_> = (far.iter().flat_map(|end| [end; 12]))
        .map(|end| (end.process, s.start(end.process, Request::Duplicate(end.descriptor))))
        .collect();
    let (made, refused): (Vec<_>, Vec<_>) =
        calls.into_iter().partition(|&(_, call)| s.result(call).is_ok());
    assert_eq!(made.len() + far.len() + 3, 16 * 16);
    refused.iter().for_each(|&(_, call)| assert_eq!(s.result(call), REFUSED));

    // Every other way to a seat is refused whole too, and only to this account.
    assert_eq!(s.call(late, open(Direction::Write)), REFUSED);
    let pass = s.start_pass(carrier, 8, vec![passed.descriptor]);
    assert_eq!(s.result(pass), REFUSED);
    assert_eq!(s.call(process, Request::Pipe), REFUSED);
    let other = s.spawn_of(Account(2), 0);
    pipe_in(&mut s, other);
    let made: Vec<_> = made.into_iter().map(|(owner, call)| s.opened(owner, call)).collect();
    made.iter().for_each(|&end| s.write(end, 8).unwrap());
    assert_eq!(s.read(reader, 1 << 20), Ok(8 * made.len()));
    assert_eq!(writers_lost(&mut s, reader), 0);

    s.close(made[0]).unwrap();
    s.run(SECOND);
    let pass = s.start_pass(carrier, 8, vec![passed.descriptor]);
    s.result(pass).unwrap();
    assert_eq!(s.read(receiver, 64), Ok(8));
    s.finish();
}

/// Killed ends free their own node's quota at once, so that does not bound their last words.
#[test]
fn messages_that_wait_for_a_crowded_inbox_are_bounded_and_nothing_is_missed() {
    let mut s = with_a_small_share();
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(&mut s, process);
    let crowd = s.hand_over(writer, 2);
    let writers: Vec<_> = (0..20).map(|index| s.share(crowd, 1 + index % 2)).collect();
    let stillborn = [1, 2].map(|machine| s.share(crowd, machine));
    let far = s.share(reader, 1);
    duplicates(&mut s, crowd, 1_000);
    s.run(LONG);
    s.set_quota(0, Quota { bytes: 64 << 20, references: 16 });
    s.strike(Fault::Kill(crowd.process));
    s.run(20 * MS);
    for end in stillborn {
        (0..50).for_each(|_| _ = s.start(end.process, Request::Duplicate(end.descriptor)));
        s.strike(Fault::Kill(end.process));
    }
    let read = s.start_read(far, 8);
    let writes: Vec<_> = writers.iter().map(|&writer| s.start_write(writer, 8)).collect();
    let closes: Vec<_> =
        writers.iter().map(|it| s.start(it.process, Request::Close(it.descriptor))).collect();

    writes.into_iter().chain(closes).for_each(|call| drop(s.result(call).unwrap()));
    assert!(s.delivered(frames("dropped")) > 0, "every message was kept");
    assert_eq!(bytes(s.result(read)), 8);
    assert_eq!(s.read(reader, 1 << 10), Ok(8 * 19));
    s.run(PROMISED);
    assert_eq!(writers_lost(&mut s, reader), 1_103);
    s.finish();
}

/// The paused reader's node stands for one that is still reading the questions of other standbys.
#[test]
fn a_standby_asks_after_a_reader_again_only_once_its_node_has_read_the_last_question() {
    let mut s = Scenario::with(Setup { zones: vec![0, 1, 0], lossless: true, ..Setup::plain(3) });
    let (writer, reader) = s.pipe(0, 0);
    let far = s.share(reader, 2);
    s.write(writer, 8).unwrap();
    s.run(2 * SECOND);
    assert_eq!(s.mirrors(), [1]);
    // The standby would otherwise win at the first answer.
    let outage = s.strike(Fault::ArbiterDown);
    let [holder, busy] = [0, 2].map(|machine| s.strike(Fault::Pause(machine)));
    s.run(1_200 * MS);
    s.heal(busy);
    s.run(20 * MS);
    assert_eq!(s.delivered(frames("canvass")), 1, "questions piled up");
    s.run(250 * MS);
    assert!(s.delivered(frames("canvass")) > 1, "it has stopped asking");
    s.heal(holder);
    s.heal(outage);
    assert_eq!(s.read(far, 8), Ok(8));
    s.finish();
}

/// How long so many writers take to be made, to have their blocked writes read, and to be reported lost.
fn times_of_a_crowd(count: usize) -> [Micros; 3] {
    let mut s = with_a_small_share();
    let process = s.spawn_of(USER, 0);
    let (writer, reader) = pipe_in(&mut s, process);
    let (_survivor, crowd) = (s.share(writer, 1), s.hand_over(writer, 2));
    let began = s.now();
    let writers = duplicates(&mut s, crowd, count);
    let making = s.now() - began;

    let bytes = 4 << 10;
    writers.into_iter().for_each(|it| _ = s.start_write(End { descriptor: it, ..crowd }, bytes));
    s.run(2 * LONG);
    let (mut left, began) = (count * bytes, s.now());
    while left > 0 {
        left -= s.read(reader, 1 << 20).unwrap();
    }
    let reading = s.now() - began;

    let began = s.now();
    s.strike(Fault::Kill(crowd.process));
    while writers_lost(&mut s, reader) <= count {
        s.run(10 * MS);
    }
    [making, reading, s.now() - began]
}

/// Work that grew with the square would take four times as long.
#[test]
fn twice_the_writers_take_less_than_three_times_as_long() {
    let [some, many] = [800, 1600].map(times_of_a_crowd);
    assert!(some.iter().zip(many).all(|(some, many)| many < 3 * some), "{some:?} µs, and {many:?}");
}
