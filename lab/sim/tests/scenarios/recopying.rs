//! Limit C: after a crash, every shared stream has two copies again within five seconds.

use driftline_sim::Impairment;

use crate::support::*;

const MACHINES: usize = 5;
const WRITE: usize = 16 << 10;
/// A hundredth of the defaults, and of 100 Mbit/s.
const SHARED_BYTES: u64 = Limits::SHARED_BYTES_DEFAULT / 100;
const SLOW: Impairment = Impairment { delay: 0, loss_percent: 0, bytes_per_second: 125_000 };

fn fifo(s: &mut Scenario, on: Machine, number: usize, end: Direction) -> End {
    s.open(on, Request::OpenFifo { name: format!("f{number}"), end })
}

fn scaled() -> Scenario {
    limited(MACHINES, Limits { shared_bytes: SHARED_BYTES, ..Limits::default() })
}

#[test]
fn a_standby_that_takes_over_sends_its_queue_only_to_a_reader() {
    for away in 1..MACHINES {
        let mut s = Scenario::new(MACHINES);
        fifo(&mut s, 0, 0, Direction::Read);
        let writer = fifo(&mut s, 0, 0, Direction::Write);
        s.write(writer, 24).unwrap();
        let reader = fifo(&mut s, away, 0, Direction::Read);
        s.run(2 * SECOND);
        let before = s.delivered(frames("seed"));
        s.strike(Fault::PowerLoss(0));
        s.run(PROMISED);
        assert_eq!((s.holder().0, s.delivered(frames("seed")) - before), (away, 1));
        assert_eq!(s.read(reader, 64), Ok(24));
        s.finish();
    }
}

/// The writers offer three times what the slow link could copy in time.
#[test]
fn a_full_backlog_outlives_a_second_death_five_seconds_after_the_first() {
    let mut s = scaled();
    (0..120).for_each(|number| _ = fifo(&mut s, 0, number, Direction::Read));
    s.run(SECOND);
    let standby = s.mirrors()[0];
    let away = s.other_than(&[0, standby]);
    let streams = Vec::from_iter((0..120).map(|number| {
        let writer = fifo(&mut s, 0, number, Direction::Write);
        (s.start_write(writer, WRITE), fifo(&mut s, away, number, Direction::Read))
    }));
    s.run(2 * SECOND);
    let saved = Vec::from_iter(streams.iter().filter(|it| s.poll(it.0).is_some()));
    assert!(
        saved.len() * WRITE > SHARED_BYTES as usize * 9 / 10,
        "only {} were saved",
        saved.len()
    );
    s.strike(Fault::Slow(standby, SLOW));
    s.strike(Fault::PowerLoss(0));
    let due = s.now() + PROMISED;
    s.stop_on(Mark::StandbyWon);
    assert!(s.node(standby).single_copies() > 0);
    s.run(due - s.now());
    assert_eq!(s.node(standby).single_copies(), 0);
    s.strike(Fault::PowerLoss(standby));
    s.run(LONG);
    saved.iter().for_each(|&&(_, reader)| assert_eq!(s.read(reader, 1 << 20), Ok(WRITE)));
    s.finish();
}

#[test]
fn a_full_backlog_stops_neither_a_small_write_nor_a_reader_that_waits_nor_another_user() {
    let mut s = scaled();
    let mut pipe = |user| {
        let process = s.spawn_of(Account(user), 0);
        let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!() };
        s.call(process, Request::Duplicate(reader.descriptor)).unwrap();
        [writer, reader].map(|end| End { process, descriptor: end.descriptor })
    };
    let ([hog, _], [small, _], [writer, reader], [other, _]) = (pipe(1), pipe(1), pipe(1), pipe(2));
    s.write(hog, SHARED_BYTES as usize / 32 * 24).unwrap();
    let write = s.start_write(writer, WRITE);
    s.assert_waits(SECOND, write);
    s.write(small, 4 << 10).unwrap();
    s.write(other, WRITE).unwrap();
    assert_eq!(s.read(reader, 1 << 20), Ok(WRITE));
    s.finish();
}

/// The last reader is at home, but the standby has died before it could agree to stand down.
#[test]
fn a_holder_that_waits_for_a_verdict_makes_a_copy_though_its_stream_is_no_longer_shared() {
    let mut s = Scenario::new(MACHINES);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(pipe.standby));
    s.start_close(pipe.elsewhere);
    s.run(PROMISED);
    assert_eq!(s.node(0).single_copies(), 0);
    s.finish();
}

/// An open defect, asserted to fail: nothing bounds the bytes that were taken before a pipe was shared.
#[test]
#[should_panic(expected = "still have one copy")]
fn queues_that_were_full_before_they_were_shared_are_copied_in_time() {
    let mut s = scaled();
    let readers = Vec::from_iter((0..60).map(|_| {
        let (writer, reader) = s.pipe(0, 0);
        s.write(writer, WRITE).unwrap();
        reader
    }));
    readers.iter().for_each(|&reader| _ = s.share(reader, 0));
    let standby = s.mirrors()[0];
    let away = s.other_than(&[0, standby]);
    readers.iter().for_each(|&reader| _ = s.share(reader, away));
    s.run(2 * SECOND);
    s.strike(Fault::Slow(standby, SLOW));
    s.strike(Fault::PowerLoss(0));
    s.run(PROMISED);
    assert_eq!(s.node(standby).single_copies(), 0, "some streams still have one copy");
}
