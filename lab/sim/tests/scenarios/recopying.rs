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

/// No backlog gets a third copy, so the budget alone must keep a new copy in time.
fn without_backlog(shared_bytes: u64) -> Scenario {
    limited(MACHINES, Limits { shared_bytes, backlog_percent: u64::MAX, ..Limits::default() })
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
    outlive_two_deaths(without_backlog(SHARED_BYTES), SLOW, true);
    outlive_two_deaths(scaled(), SLOW, false);
}

#[test]
fn so_it_does_on_a_link_of_half_the_speed() {
    let link = Impairment { bytes_per_second: SLOW.bytes_per_second / 2, ..SLOW };
    outlive_two_deaths(scaled(), link, false);
}

fn outlive_two_deaths(mut s: Scenario, link: Impairment, has_two_copies: bool) {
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
    s.strike(Fault::Slow(standby, link));
    s.strike(Fault::PowerLoss(0));
    let due = s.now() + PROMISED;
    s.stop_on(Mark::StandbyWon);
    assert!(!has_two_copies || s.node(standby).single_copies() > 0);
    s.run(due - s.now());
    assert_eq!(s.node(standby).single_copies(), 0, "some have one copy");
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
    let write = s.start_write(writer, 5 * WRITE);
    s.assert_waits(SECOND, write);
    s.write(small, 4 << 10).unwrap();
    s.write(other, WRITE).unwrap();
    assert_eq!(s.read(reader, 1 << 20), Ok(5 * WRITE));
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

/// Kills a node while all others are on the slow link.
fn assert_copied_in_time(s: &mut Scenario, dead: Machine) {
    s.run(2 * SECOND);
    let living = || (0..MACHINES).filter(|&it| it != dead);
    living().for_each(|it| _ = s.strike(Fault::Slow(it, SLOW)));
    s.strike(Fault::PowerLoss(dead));
    s.run(PROMISED);
    let single: u64 = living().map(|it| s.node(it).single_copies()).sum();
    assert_eq!(single, 0, "some streams still have one copy");
}

fn duplicate(s: &mut Scenario, end: End) -> Result<End, CallError> {
    match s.call(end.process, Request::Duplicate(end.descriptor))? {
        Reply::Opened(copy) => Ok(End { descriptor: copy.descriptor, ..end }),
        other => panic!("{other:?}"),
    }
}

#[test]
fn queues_that_were_full_before_they_were_shared_are_copied_in_time() {
    let mut s = scaled();
    let mut readers = Vec::from_iter((0..60).map(|_| {
        let (writer, reader) = s.pipe(0, 0);
        s.write(writer, WRITE).unwrap();
        reader
    }));
    let last = readers[59];
    readers.retain(|&reader| duplicate(&mut s, reader) != Err(CallError::Overloaded));
    assert!(readers.len() * WRITE > SHARED_BYTES as usize, "only {} were shared", readers.len());
    let standby = s.node(0).inboxes().into_iter().find(|it| it.shared).unwrap().mirrors[0];
    let away = (1..MACHINES).find(|&it| s.node(it).id() != standby).unwrap();
    let sharers = Vec::from_iter(readers.iter().map(|&reader| s.share(reader, away)));
    assert_eq!(s.read(last, 1 << 20), Ok(WRITE));
    duplicate(&mut s, last).unwrap();
    assert_copied_in_time(&mut s, 0);
    sharers.into_iter().for_each(|it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE)));
}

#[test]
fn a_write_that_would_share_too_many_full_queues_is_refused_whole() {
    let mut s = scaled();
    let process = s.spawn(0);
    let pipes = Vec::from_iter((0..61).map(|_| {
        let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!() };
        (End { process, descriptor: writer.descriptor }, reader.descriptor)
    }));
    pipes[1..].iter().for_each(|it| s.write(it.0, WRITE).unwrap());
    for (count, outcome) in [(60, Err(CallError::Overloaded)), (20, Ok(()))] {
        let pass = s.start_pass(pipes[0].0, 24, pipes[1..=count].iter().map(|it| it.1).collect());
        assert_eq!(s.result(pass).map(drop), outcome);
    }
}

/// Each reader takes the first few bytes of its write, and stalls.
#[test]
fn the_writes_for_waiting_readers_are_copied_in_time() {
    let mut s = scaled();
    let readers = Vec::from_iter((0..60).map(|number| fifo(&mut s, 0, number, Direction::Read)));
    s.run(SECOND);
    let away = s.other_than(&[0, s.mirrors()[0]]);
    for (number, reader) in readers.into_iter().enumerate() {
        s.start_read(reader, 64);
        let writer = fifo(&mut s, 0, number, Direction::Write);
        fifo(&mut s, away, number, Direction::Read);
        s.start_write(writer, WRITE);
    }
    assert_copied_in_time(&mut s, 0);
}

#[test]
fn queues_that_follow_their_readers_to_one_node_stay_within_its_budget() {
    let mut s = scaled();
    let readers = Vec::from_iter((0..60).map(|number| {
        let home = 1 + number % 4;
        let reader = fifo(&mut s, home, number, Direction::Read);
        let writer = fifo(&mut s, home, number, Direction::Write);
        s.start_write(writer, WRITE);
        s.run(PROMPT);
        assert_eq!(s.move_to(reader.process, 0), MoveOutcome::Completed);
        reader
    }));
    s.run(LONG);
    assert!(s.node(0).usage().buffered_bytes < SHARED_BYTES / 3 * 4);
    readers.into_iter().for_each(|it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE)));
    s.finish();
}

/// With the default budget, which is filled by FIFOs that nobody reads.
#[test]
fn stalled_fifos_stop_neither_a_pipeful_nor_a_fork_nor_the_largest_write() {
    let mut s = Scenario::new(MACHINES);
    let stalled = Vec::from_iter((0..34).map(|number| {
        fifo(&mut s, 0, number, Direction::Read);
        let writer = fifo(&mut s, 0, number, Direction::Write);
        s.start_write(writer, (1 << 20) - 64)
    }));
    s.assert_waits(SECOND, stalled[32]);
    let [reader, writer] = [Direction::Read, Direction::Write].map(|it| fifo(&mut s, 0, 99, it));
    s.write(writer, 64 << 10).unwrap();
    assert_eq!(s.read(reader, 1 << 20), Ok(64 << 10));

    let (full, forked) = s.pipe(0, 0);
    s.write(full, 1 << 20).unwrap();
    s.share(forked, 1);

    let read = s.start_read(reader, 64);
    s.write(writer, WRITE_BYTES_MAX).unwrap();
    assert_eq!(bytes(s.result(read)), 64);
}

#[test]
fn readers_that_stall_in_a_write_stop_no_other_reader() {
    stall_in_writes(None);
}

#[test]
fn nor_do_they_if_each_has_a_sharer_elsewhere() {
    stall_in_writes(Some(1));
}

/// The merge has begun three times what the slow link could copy in time.
#[test]
fn writes_beyond_the_budget_outlive_any_second_death_five_seconds_after_the_first() {
    for (first, second) in
        (0..4).flat_map(|a| (0..4).map(move |b| (a, b))).filter(|it| it.0 != it.1)
    {
        let mut s = scaled();
        let readers =
            Vec::from_iter((0..60).map(|number| fifo(&mut s, 0, number, Direction::Read)));
        s.run(SECOND);
        let away = (1..MACHINES).rfind(|it| !s.mirrors().contains(it)).unwrap();
        let sharers = Vec::from_iter(readers.into_iter().enumerate().map(|(number, reader)| {
            let sharer = fifo(&mut s, away, number, Direction::Read);
            let writer = fifo(&mut s, 0, number, Direction::Write);
            s.start_read(reader, 64);
            s.write(writer, WRITE).unwrap();
            sharer
        }));
        s.run(SECOND);
        (0..MACHINES).for_each(|it| _ = s.strike(Fault::Slow(it, SLOW)));
        for dead in [first, second] {
            s.strike(Fault::PowerLoss((0..MACHINES).filter(|&it| it != away).nth(dead).unwrap()));
            s.run(PROMISED);
        }
        s.run(4 * LONG);
        for sharer in sharers {
            assert_eq!(s.read(sharer, 1 << 20), Ok(WRITE - 64), "deaths {first} and {second}");
        }
    }
}

#[test]
fn a_merge_beyond_the_budget_ends_in_any_cluster_and_leaves_no_third_copy() {
    for machines in [2, 3, MACHINES] {
        let mut s = limited(machines, Limits { shared_bytes: SHARED_BYTES, ..Limits::default() });
        let readers = Vec::from_iter((0..60).map(|number| {
            let [reader, writer] =
                [Direction::Read, Direction::Write].map(|it| fifo(&mut s, 0, number, it));
            fifo(&mut s, 1, number, Direction::Read);
            (0..2).for_each(|_| _ = s.start_write(writer, WRITE));
            reader
        }));
        for &reader in readers.iter().cycle().take(4 * readers.len()) {
            let read = s.start_read(reader, WRITE as u32 / 2);
            assert_eq!(bytes(s.within(PROMPT, read)), WRITE / 2);
        }
        s.run(SECOND);
        assert!(s.node(0).inboxes().iter().all(|it| it.mirrors.len() == 1));
        s.finish();
    }
}

#[test]
fn a_stream_takes_one_write_beyond_the_budget_and_only_for_a_reader_that_waits() {
    let mut s = without_backlog(SHARED_BYTES);
    let readers = Vec::from_iter((0..60).map(|number| {
        let [reader, writer] =
            [Direction::Read, Direction::Write].map(|it| fifo(&mut s, 0, number, it));
        fifo(&mut s, 1, number, Direction::Read);
        (0..8).for_each(|_| _ = s.start_write(writer, WRITE));
        reader
    }));
    let queued = |s: &mut Scenario| {
        s.run(PROMISED);
        s.node(0).inboxes().iter().map(|it| it.queued_bytes).sum::<u64>()
    };
    // The budget, and its reserve.
    let copied_in_time = SHARED_BYTES * 122 / 100;
    assert!(queued(&mut s) <= copied_in_time);
    readers.into_iter().for_each(|it| assert_eq!(s.read(it, 1024), Ok(1024)));
    assert!(queued(&mut s) > 2 * SHARED_BYTES);
    let (beyond, within): (Vec<_>, Vec<_>) =
        s.node(0).inboxes().into_iter().partition(|it| it.mirrors.len() == 2);
    assert!(beyond.iter().all(|it| it.queued_bytes <= WRITE as u64));
    let within: u64 = within.iter().map(|it| it.queued_bytes).sum();
    assert!(within <= copied_in_time, "{within} bytes have only two copies");
}

#[test]
fn a_third_copy_that_no_node_can_replace_holds_up_no_drain() {
    let mut s = limited(3, Limits { shared_bytes: SHARED_BYTES, ..Limits::default() });
    let readers = stall_in_writes_of(&mut s, Some(1));
    assert!(s.drains_within(LONG, &[2]), "left: {:?}", s.node(2).holdings());
    s.strike(Fault::PowerLoss(2));
    readers.into_iter().for_each(|it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE - 64)));
}

#[test]
fn a_merge_goes_on_while_the_only_third_node_is_cut_off_and_gets_its_copies_afterwards() {
    let mut s = limited(3, Limits { shared_bytes: SHARED_BYTES, ..Limits::default() });
    let cut = s.strike(isolation(2, 3));
    let began = s.now();
    let pipes = Vec::from_iter((0..60).map(|number| {
        let ends = [Direction::Read, Direction::Write].map(|it| fifo(&mut s, 0, number, it));
        fifo(&mut s, 1, number, Direction::Read);
        ends
    }));
    for [reader, writer] in pipes {
        s.start_write(writer, WRITE);
        let read = s.start_read(reader, 64);
        s.within(PROMISED, read).unwrap();
    }
    assert!(s.now() - began < LONG);
    s.heal(cut);
    s.run(LONG);
    assert!(s.node(0).inboxes().iter().filter(|it| it.mirrors.len() == 2).count() > 30);
}

fn stall_in_writes(sharers_on: Option<Machine>) {
    stall_in_writes_of(&mut scaled(), sharers_on);
}

fn stall_in_writes_of(s: &mut Scenario, sharers_on: Option<Machine>) -> Vec<End> {
    Vec::from_iter((0..60).map(|number| {
        let [reader, writer] = [Direction::Read, Direction::Write].map(|it| fifo(s, 0, number, it));
        if let Some(away) = sharers_on {
            fifo(s, away, number, Direction::Read);
        }
        let read = s.start_read(reader, 64);
        s.start_write(writer, WRITE);
        s.run(PROMPT);
        assert!(s.poll(read).is_some(), "a waiting reader got nothing");
        reader
    }))
}

/// Each reader takes the first few bytes of its write, and stalls. No node takes a third copy.
#[test]
fn small_writes_for_waiting_readers_stay_within_the_reserve() {
    let shared_bytes = 32 << 10;
    let mut s = without_backlog(shared_bytes);
    let writers = Vec::from_iter((0..60).map(|number| {
        let reader = fifo(&mut s, 0, number, Direction::Read);
        s.start_read(reader, 8);
        fifo(&mut s, 2, number, Direction::Read);
        fifo(&mut s, 1, number, Direction::Write)
    }));
    s.lose(frames("offer"));
    let streams = Vec::from_iter(writers.into_iter().map(|writer| s.start_write(writer, 1 << 10)));
    s.run(SECOND);
    let saved = streams.into_iter().filter(|&write| s.poll(write).is_some()).count() as u64;
    assert!(
        (shared_bytes / 2..=shared_bytes / 100 * 122).contains(&(saved << 10)),
        "{saved} were saved"
    );
    s.release_and_reset();
    s.finish();
}

/// The node that the holder would ask first is full of its own queues.
#[test]
fn a_full_node_takes_a_stream_without_a_standby_only_if_no_other_has_room() {
    for (machines, full) in [(MACHINES, 0), (MACHINES, 1), (MACHINES, 2), (3, 0)] {
        let mut s = limited(machines, Limits { shared_bytes: SHARED_BYTES, ..Limits::default() });
        let [reader, writer] = [Direction::Read, Direction::Write].map(|it| fifo(&mut s, 0, 0, it));
        s.write(writer, 4 * WRITE).unwrap();
        let standby = s.mirrors()[0];
        let full = (1..machines).filter(|&it| it != standby).nth(full).unwrap();
        let [stalled, hog] =
            [Direction::Read, Direction::Write].map(|it| fifo(&mut s, full, 1, it));
        s.start_read(stalled, 8);
        s.write(hog, SHARED_BYTES as usize / 80 * 88).unwrap();
        s.strike(Fault::PowerLoss(standby));
        s.run(2 * SECOND);
        let mirrors = s.node(0).inboxes().remove(0).mirrors;
        assert_eq!((mirrors.len(), s.node(0).single_copies()), (1, 0));
        assert_eq!(mirrors[0] == s.node(full).id(), machines == 3);
        assert_eq!(s.read(reader, 1 << 20), Ok(4 * WRITE));
        s.finish();
    }
}

fn try_fifo(
    s: &mut Scenario,
    process: ProcessId,
    number: usize,
    end: Direction,
) -> Result<End, CallError> {
    match s.call(process, Request::OpenFifo { name: format!("f{number}"), end })? {
        Reply::Opened(opened) => Ok(End { process, descriptor: opened.descriptor }),
        other => panic!("{other:?}"),
    }
}

/// One process on machine 0 takes the first bytes of a write from each of 60 FIFOs: three times the budget.
fn begin_merge(s: &mut Scenario) -> Vec<End> {
    let [merger, feeder] = [0, 1].map(|on| s.spawn_of(Account::UNLIMITED, on));
    Vec::from_iter((0..60).map(|number| {
        let writer = try_fifo(s, feeder, number, Direction::Write).unwrap();
        let reader = try_fifo(s, merger, number, Direction::Read).unwrap();
        s.start_write(writer, WRITE);
        assert_eq!(s.read(reader, 64), Ok(64));
        reader
    }))
}

#[test]
fn readers_elsewhere_join_only_as_many_queues_as_can_be_copied_in_time() {
    let mut s = scaled();
    let merged = begin_merge(&mut s);
    let away = s.other_than(&[0, s.mirrors()[0]]);
    let joiner = s.spawn(away);
    let mut joined = Vec::new();
    for (number, &reader) in merged.iter().enumerate() {
        match try_fifo(&mut s, joiner, number, Direction::Read) {
            Ok(sharer) => joined.push(sharer),
            Err(error) => {
                assert_eq!(error, CallError::TooMuchShared);
                assert_eq!(s.read(reader, 1 << 20), Ok(WRITE - 64));
                try_fifo(&mut s, joiner, number, Direction::Read).unwrap();
            }
        }
    }
    assert!(joined.len() * WRITE > SHARED_BYTES as usize, "only {} joined", joined.len());
    assert_copied_in_time(&mut s, 0);
    joined.into_iter().for_each(|it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE - 64)));
}

#[test]
fn readers_leave_by_no_move_or_message_with_more_than_can_be_copied_in_time() {
    let mut s = cramped(Limits { shared_bytes: SHARED_BYTES, ..Limits::default() });
    let merged = begin_merge(&mut s);
    let merger = merged[0].process;
    assert_eq!(s.move_to(merger, 2), MoveOutcome::Refused(MoveRefusal::TooMuchShared));
    let Ok(Reply::Pair(_, post)) = s.call(merger, Request::Pipe) else { panic!() };
    let post = End { process: merger, descriptor: post.descriptor };
    let pass = s.start_pass(post, 24, merged.iter().map(|it| it.descriptor).collect());
    assert_eq!(s.result(pass), Err(CallError::Overloaded));

    let (early, late) = merged.split_at(45);
    early.iter().for_each(|&it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE - 64)));
    assert_eq!(s.move_to(merger, 2), MoveOutcome::Completed);
    late.iter().for_each(|&it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE - 64)));
    s.finish();
}

/// Only one other node is left, so all the seeds share one link.
#[test]
fn queues_that_are_read_only_at_home_hold_up_the_new_copy_of_no_other() {
    let mut s = limited(3, Limits { shared_bytes: SHARED_BYTES, ..Limits::default() });
    begin_merge(&mut s);
    let sharers = Vec::from_iter((60..75).map(|number| {
        let writer = fifo(&mut s, 1, number, Direction::Write);
        let reader = fifo(&mut s, 0, number, Direction::Read);
        s.start_write(writer, WRITE);
        assert_eq!(s.read(reader, 64), Ok(64));
        fifo(&mut s, 2, number, Direction::Read)
    }));
    s.run(2 * SECOND);
    let standby = s.node(0).inboxes().pop().unwrap().mirrors[0];
    let standby = (1..MACHINES).find(|&it| s.node(it).id() == standby).unwrap();
    assert_ne!(standby, 2);
    s.strike(Fault::Slow(0, SLOW));
    let outage = s.strike(Fault::PowerLoss(standby));
    s.run(PROMISED);
    s.strike(Fault::PowerLoss(0));
    // A copy that reaches no other node serves no read.
    s.heal(outage);
    s.run(LONG);
    sharers.into_iter().for_each(|it| assert_eq!(s.read(it, 1 << 20), Ok(WRITE - 64)));
}

const PLACES: usize = 16;

fn few_places() -> Limits {
    Limits { shared_streams: PLACES as u64, failovers: 1, ..Limits::default() }
}

/// With few references the record counts the nodes as overloaded, so that a move may be refused for want of room.
fn cramped(limits: Limits) -> Scenario {
    limited(MACHINES, Limits { references_max: 1_000, ..limits })
}

/// Fills machine 0's places with empty FIFOs, and returns their readers on another machine.
fn take_all_places(s: &mut Scenario) -> Vec<End> {
    (0..3 * PLACES).for_each(|number| _ = fifo(s, 0, number, Direction::Read));
    s.run(SECOND);
    let away = s.other_than(&[0, s.mirrors()[0]]);
    Vec::from_iter((0..PLACES).map(|number| fifo(s, away, number, Direction::Read)))
}

#[test]
fn a_node_without_a_place_lets_no_further_stream_be_read_on_two_nodes() {
    let mut s = cramped(few_places());
    let sharers = take_all_places(&mut s);
    let (here, away) = (s.spawn(0), sharers[0].process);
    let refused = Some(CallError::TooMuchShared);
    assert_eq!(try_fifo(&mut s, away, PLACES, Direction::Read).err(), refused);
    assert_eq!(try_fifo(&mut s, here, 99, Direction::Write).err(), refused);
    try_fifo(&mut s, away, PLACES, Direction::Write).unwrap();
    let second = try_fifo(&mut s, here, PLACES, Direction::Read).unwrap();
    assert_eq!(s.move_to(second.process, 1), MoveOutcome::Refused(MoveRefusal::TooMuchShared));

    // The refusal has left the name free, and a stream that moves with its only reader needs no place.
    let standby = s.mirrors()[0];
    let sole = fifo(&mut s, 0, 99, Direction::Read);
    assert_eq!(s.move_to(sole.process, standby), MoveOutcome::Completed);
    let writer = fifo(&mut s, 0, 99, Direction::Write);
    s.write(writer, 24).unwrap();

    s.close(sharers[1]).unwrap();
    s.run(PROMPT);
    assert_eq!(s.move_to(second.process, 1), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn a_process_takes_no_more_streams_along_than_could_fail_over_in_time() {
    let mut s = cramped(few_places());
    let process = s.spawn(0);
    let open = |number| try_fifo(&mut s, process, number, Direction::Read).unwrap();
    let readers = Vec::from_iter((0..=PLACES * 5 / 4).map(open));
    s.run(SECOND);
    assert_eq!(s.move_to(process, 1), MoveOutcome::Refused(MoveRefusal::TooMuchShared));
    s.close(readers[0]).unwrap();
    s.run(PROMPT);
    assert_eq!(s.move_to(process, 1), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn one_user_leaves_places_for_the_others() {
    let mut s = limited(MACHINES, few_places());
    let [greedy, modest] = [1, 2].map(|user| s.spawn_of(Account(user), 0));
    let opened = (0..PLACES).filter(|&it| try_fifo(&mut s, greedy, it, Direction::Write).is_ok());
    assert_eq!(opened.count(), PLACES * 3 / 4);
    try_fifo(&mut s, modest, 99, Direction::Write).unwrap();
}

#[test]
fn empty_streams_outlive_a_second_death_five_seconds_after_the_first() {
    let mut s = limited(MACHINES, few_places());
    let sharers = take_all_places(&mut s);
    let (standby, away) = (s.mirrors()[0], s.machine_of(sharers[0].process));
    let writers = Vec::from_iter((0..PLACES).map(|it| fifo(&mut s, away, it, Direction::Write)));
    s.run(LONG);
    s.strike(Fault::Slow(standby, Impairment { delay: 50 * MS, ..SLOW }));
    s.strike(Fault::PowerLoss(0));
    s.run(PROMISED);
    s.strike(Fault::PowerLoss(standby));
    s.run(LONG);
    for (writer, reader) in writers.into_iter().zip(sharers) {
        s.write(writer, 24).unwrap();
        assert_eq!(s.read(reader, 64), Ok(24));
    }
    s.finish();
}

/// An open defect, asserted to fail: all of a process's streams are exposed at once in its move.
#[test]
#[should_panic(expected = "TooMuchShared")]
fn the_only_reader_of_more_fifos_than_there_are_places_moves() {
    let mut s = cramped(few_places());
    let process = s.spawn(0);
    (0..2 * PLACES).for_each(|it| _ = try_fifo(&mut s, process, it, Direction::Read).unwrap());
    s.run(SECOND);
    assert_eq!(s.move_to(process, 1), MoveOutcome::Completed);
}

/// Three machines hold as much of one user's as they may. Two of them fail, and the others get all of it.
#[test]
fn a_user_whose_copies_have_passed_the_budget_in_a_failover_holds_up_no_other() {
    let mut s = limited(
        4,
        Limits { shared_bytes: SHARED_BYTES, backlog_percent: u64::MAX, ..Limits::default() },
    );
    let open = |s: &mut Scenario, process, name: String| {
        [Direction::Read, Direction::Write].map(|end| {
            let call = s.start(process, Request::OpenFifo { name: name.clone(), end });
            s.opened(process, call)
        })
    };
    for machine in [0, 1, 3] {
        let greedy = s.spawn_of(Account(1), machine);
        for number in 0..20 {
            let [reader, writer] = open(&mut s, greedy, format!("f{machine}-{number}"));
            s.share(reader, 2);
            s.start_write(writer, WRITE);
        }
    }
    s.run(SECOND);
    for machine in [3, 1] {
        s.strike(Fault::PowerLoss(machine));
        s.run(LONG);
    }
    assert!(s.usage(2).buffered_bytes > SHARED_BYTES * 11 / 10, "{:?}", s.usage(2));
    let modest = s.spawn_of(Account(2), 2);
    let [_, writer] = open(&mut s, modest, "modest".into());
    let write = s.start_write(writer, 100);
    s.within(PROMISED, write).unwrap();
}
