//! Limit C on links that are far slower than `shared-budget` assumes.

use driftline_sim::Impairment;

use crate::support::*;

const MACHINES: usize = 6;
const WRITE: usize = 8 << 10;
/// A hundredth of the default, which suits a link of 125,000 bytes a second.
const SHARED_BYTES: u64 = Limits::SHARED_BYTES_DEFAULT / 100;
/// So many writes fill half of that.
const STREAMS: usize = 20;

fn fifo(s: &mut Scenario, on: Machine, number: usize, end: Direction) -> End {
    s.open(on, Request::OpenFifo { name: format!("f{number}"), end })
}

fn scaled(machines: usize) -> Scenario {
    limited(machines, Limits { shared_bytes: SHARED_BYTES, ..Limits::default() })
}

/// The calls that can leave a saved byte to a reader away from its holder.
#[derive(Clone, Copy, Debug)]
enum Exposure {
    Write,
    Opening,
    Move,
    Pass,
}

/// Returns the readers of a backlog on machine 0, which are all on a machine without a copy.
/// No time passes after the last call.
fn backlog(s: &mut Scenario, by: Exposure) -> Vec<End> {
    let at_home = Vec::from_iter((0..STREAMS).map(|it| fifo(s, 0, it, Direction::Read)));
    s.run(SECOND);
    let away = least_wanted();
    Vec::from_iter(at_home.into_iter().enumerate().map(|(number, reader)| {
        let writer = fifo(s, 0, number, Direction::Write);
        let early = matches!(by, Exposure::Write).then(|| fifo(s, away, number, Direction::Read));
        s.write(writer, WRITE).unwrap();
        match by {
            Exposure::Write => early.unwrap(),
            Exposure::Opening => fifo(s, away, number, Direction::Read),
            Exposure::Pass => s.share(reader, away),
            Exposure::Move => {
                let mover = fifo(s, 0, number, Direction::Read);
                assert_eq!(s.move_to(mover.process, away), MoveOutcome::Completed);
                mover
            }
        }
    }))
}

/// A machine that machine 0 takes for neither of its first two standbys.
fn least_wanted() -> Machine {
    let mut s = scaled(MACHINES);
    let reader = fifo(&mut s, 0, 0, Direction::Read);
    s.run(SECOND);
    let first = s.mirrors()[0];
    s.strike(Fault::PowerLoss(first));
    s.run(LONG);
    let second = s.mirrors()[0];
    s.close(reader).unwrap();
    s.other_than(&[0, first, second])
}

/// Every link slows down to a part of the assumed speed, and then two machines lose power.
fn delivered(by: Exposure, slowdown: u64, gap: Micros, deaths: [usize; 2]) -> usize {
    let mut s = scaled(MACHINES);
    let readers = backlog(&mut s, by);
    let away = s.machine_of(readers[0].process);
    let link = Impairment { delay: 0, loss_percent: 0, bytes_per_second: 125_000 / slowdown };
    let slow = Vec::from_iter((0..MACHINES).map(|it| s.strike(Fault::Slow(it, link))));
    for (death, span) in deaths.into_iter().zip([gap, PROMISED]) {
        s.strike(Fault::PowerLoss((0..MACHINES).filter(|&it| it != away).nth(death).unwrap()));
        s.run(span);
    }
    slow.into_iter().for_each(|it| s.heal(it));
    s.run(LONG);
    readers.into_iter().filter(|&it| s.read(it, 1 << 20) == Ok(WRITE)).count()
}

/// The holder's machine and each other but the readers', in either order.
fn pairs() -> impl Iterator<Item = [usize; 2]> {
    (1..MACHINES - 1).flat_map(|other| [[0, other], [other, 0]])
}

#[test]
fn a_backlog_outlives_any_two_deaths_on_slow_links() {
    for by in [Exposure::Write, Exposure::Opening, Exposure::Move, Exposure::Pass] {
        for deaths in pairs() {
            for (slowdown, gap) in [(10, PROMISED), (50, 0)] {
                let delivered = delivered(by, slowdown, gap, deaths);
                assert_eq!(delivered, STREAMS, "{by:?}, deaths {deaths:?}, {gap} µs apart");
            }
        }
    }
}

#[test]
fn a_write_to_a_backlog_waits_for_its_third_copy_or_its_reader() {
    let mut s = scaled(MACHINES);
    let sharers = backlog(&mut s, Exposure::Write);
    let away = s.machine_of(sharers[0].process);
    let [[reader, read], [_, unread]] = [STREAMS, STREAMS + 1].map(|number| {
        let ends = [Direction::Read, Direction::Write].map(|it| fifo(&mut s, 0, number, it));
        fifo(&mut s, away, number, Direction::Read);
        ends
    });
    s.run(SECOND);
    s.hold(frames("offer"));
    let [read, unread] = [read, unread].map(|it| s.start_write(it, 24));
    s.assert_waits(PROMPT, read);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.within(PROMPT, read).unwrap();
    s.assert_waits(PROMPT, unread);
    s.release_all();
    s.within(PROMPT, unread).unwrap();
    s.finish();
}

#[test]
fn it_does_not_wait_in_a_cluster_that_has_no_third_node_in_reach() {
    for machines in [2, 3, MACHINES] {
        let mut s = scaled(machines);
        let writers = Vec::from_iter((0..STREAMS).map(|number| {
            fifo(&mut s, 0, number, Direction::Read);
            fifo(&mut s, 1, number, Direction::Read);
            fifo(&mut s, 0, number, Direction::Write)
        }));
        s.run(SECOND);
        let standby = s.mirrors()[0];
        for dead in (2..machines).filter(|&it| it != standby) {
            s.strike(Fault::PowerLoss(dead));
        }
        let due = s.now() + PROMISED;
        writers.into_iter().for_each(|it| s.write(it, WRITE).unwrap());
        assert!(s.now() < due);
    }
}

#[test]
fn the_third_copies_go_once_the_backlog_is_read() {
    let mut s = scaled(MACHINES);
    let readers = backlog(&mut s, Exposure::Write);
    let standbys =
        |s: &Scenario, count| s.node(0).inboxes().iter().all(|it| it.mirrors.len() == count);
    s.run(2 * SECOND);
    assert!(standbys(&s, 2));
    readers.into_iter().for_each(|it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE)));
    s.run(2 * SECOND);
    assert!(standbys(&s, 1));
    s.finish();
}

/// What work queues cost that have the peak's shape: one source, sixteen sinks, ten writes of 512 bytes a second.
/// With `stalled`, each queue's holder also has that many bytes in a FIFO that nobody reads.
/// Returns the frames for each write, its longest wait, and the number of third copies.
fn cost_of_queues(backlog_percent: u64, stalled: usize) -> (u64, Micros, u64) {
    const QUEUES: usize = 6;
    const ROUNDS: usize = 100;
    let mut s = limited(32, Limits { backlog_percent, ..Limits::default() });
    let mut queues = Vec::from_iter((0..QUEUES).map(|home| {
        for number in (1..=stalled >> 19).map(|it| it * QUEUES + home) {
            fifo(&mut s, home, number, Direction::Read);
            fifo(&mut s, 31, number, Direction::Read);
            let writer = fifo(&mut s, home, number, Direction::Write);
            s.write(writer, 1 << 19).unwrap();
        }
        let sinks =
            Vec::from_iter((0..16).map(|it| fifo(&mut s, home + it, home, Direction::Read)));
        let reads = Vec::from_iter(sinks.into_iter().map(|it| (it, s.start_read(it, 512))));
        (fifo(&mut s, 30 - home, home, Direction::Write), reads)
    }));
    s.run(3 * LONG);
    let frames = |s: &Scenario| s.counts().iter().map(|it| it.frames).sum::<u64>();
    let (before, made) = (frames(&s), s.marks().count(Mark::ThirdCopyMade));
    let mut waits = Vec::new();
    for turn in 0..ROUNDS * QUEUES {
        let ((source, reads), began) = (&mut queues[turn % QUEUES], s.now());
        s.write(*source, 512).unwrap();
        waits.push(s.now() - began);
        s.run((100 * MS / QUEUES as Micros).saturating_sub(s.now() - began));
        for (sink, read) in reads.iter_mut() {
            if s.poll(*read).is_some() {
                *read = s.start_read(*sink, 512);
            }
        }
    }
    waits.sort_unstable();
    let made = s.marks().count(Mark::ThirdCopyMade) - made;
    ((frames(&s) - before) / waits.len() as u64, waits[waits.len() - 1], made)
}

#[test]
fn queues_that_are_read_at_once_pay_only_on_a_node_with_a_backlog() {
    let [never, usual, beside_backlog] =
        [(u64::MAX, 0), (3, 0), (3, 2 << 20)].map(|it| cost_of_queues(it.0, it.1));
    assert_eq!(usual, never);
    assert!(beside_backlog.0 < 2 * usual.0 && beside_backlog.1 < 3 * usual.1, "{beside_backlog:?}");
}

#[test]
fn its_writers_outlive_the_death_of_the_copy_that_has_just_been_elected() {
    for delay in [0, MS, 10 * MS, 100 * MS, SECOND, 2 * SECOND] {
        let mut s = scaled(MACHINES);
        let readers = backlog(&mut s, Exposure::Write);
        let taken = [vec![0, s.machine_of(readers[0].process)], s.mirrors()].concat();
        let away = s.other_than(&taken);
        let writers =
            Vec::from_iter((0..STREAMS).map(|it| fifo(&mut s, away, it, Direction::Write)));
        s.run(SECOND);
        s.strike(Fault::PowerLoss(0));
        let heir = |s: &Scenario| (1..MACHINES).find(|&it| !s.node(it).inboxes().is_empty());
        s.until("a copy takes over", |s| heir(s).is_some());
        let heir = heir(&s).unwrap();
        s.run(delay);
        s.strike(Fault::PowerLoss(heir));
        s.run(LONG);
        for (reader, writer) in readers.into_iter().zip(writers) {
            assert_eq!(s.read(reader, 1 << 20), Ok(WRITE));
            assert_eq!(s.write(writer, 1), Ok(()), "it died {delay} µs after it took over");
        }
    }
}
