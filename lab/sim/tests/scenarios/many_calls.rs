//! A process with many calls in progress, whose waits are found by an index.

use crate::support::*;

#[test]
fn a_close_a_shutdown_or_a_forfeit_ends_the_wait_on_its_descriptor() {
    let shutdown = |it| Request::Shutdown(it, Direction::Read);
    for ending in [Request::Close as fn(_) -> _, shutdown, Request::Forfeit] {
        let mut s = Scenario::new(2);
        let process = s.spawn(0);
        let readers = [(); 12].map(|()| crate::quotas::pipe_in(&mut s, process).unwrap().1);
        let waits = readers
            .map(|it| s.start(process, Request::Wait(vec![(it.descriptor, Interest::Readable)])));
        s.run(PROMPT);
        s.call(process, ending(readers[0].descriptor)).unwrap();
        s.run(PROMPT);
        assert!(s.poll(waits[0]).is_some() && s.poll(waits[1]).is_none());
    }
}

#[test]
fn duplicates_and_openings_that_are_made_at_once_cost_work_in_proportion() {
    let open = |end| Request::OpenFifo { name: "log".into(), end };
    for (count, opens) in [(20, false), (200, false), (20, true), (200, true)] {
        let mut s = Scenario::new(3);
        s.open(1, open(Direction::Read));
        let End { process, descriptor } = s.open(0, open(Direction::Write));
        let request = if opens { open(Direction::Write) } else { Request::Duplicate(descriptor) };
        let before = s.marks().count(Mark::WaitStirred);
        let calls = Vec::from_iter((0..count).map(|_| s.start(process, request.clone())));
        calls.into_iter().for_each(|call| _ = s.opened(process, call));
        let looks = s.marks().count(Mark::WaitStirred) - before;
        assert!(looks <= 5 * count, "{looks} looks at {count} calls");
    }
}

#[test]
fn a_move_does_not_look_over_all_its_ends_after_the_input_that_each_brings() {
    const FIFOS: usize = 200;
    let mut s = Scenario::new(4);
    let [reader, writer] = [0, 1].map(|machine| s.spawn(machine));
    for number in 0..FIFOS {
        let [_, to] =
            [(reader, Direction::Read), (writer, Direction::Write)].map(|(process, end)| {
                let call =
                    s.start(process, Request::OpenFifo { name: format!("log-{number}"), end });
                s.opened(process, call)
            });
        s.write(to, 100).unwrap();
    }
    for target in [2, 3] {
        let before = s.marks().count(Mark::DepartureLookedOver);
        assert_eq!(s.move_to(reader, target), MoveOutcome::Completed);
        let looks = s.marks().count(Mark::DepartureLookedOver) - before;
        assert!(looks < 50, "{looks} looks at {FIFOS} ends");
    }
}

#[test]
fn writers_that_have_closed_give_their_places_in_the_quota_back() {
    let mut s = Scenario::new(3);
    (0..3).for_each(|machine| s.set_quota(machine, Quota { bytes: 64 << 20, references: 16 }));
    let [collector, logger] = [1, 0].map(|machine| s.spawn_of(Account(1), machine));
    let call = s.start(collector, Request::BindDatagram { name: "log".into() });
    let log = s.opened(collector, call);
    for _ in 0..60 {
        let call = s.start(logger, Request::Connect { name: "log".into() });
        let end = s.opened(logger, call);
        s.write(end, 10).unwrap();
        s.close(end).unwrap();
        s.run(300 * MS);
    }
    (0..60).for_each(|_| assert_eq!(s.read(log, 10), Ok(10)));
    s.finish();
}

/// Fails unless 800 readers of a FIFO all hear within 5 s that its only writer is lost.
fn a_crowd_loses_its_writer(crowd_work: u64) {
    let mut s = limited(4, Limits { crowd_work, ..Limits::default() });
    let open = |s: &mut Scenario, process, end| {
        let call = s.start(process, Request::OpenFifo { name: "work".into(), end });
        s.opened(process, call)
    };
    let [first, near, far, writer] = [0, 1, 2, 3].map(|machine| s.spawn_of(Account(1), machine));
    open(&mut s, first, Direction::Read);
    open(&mut s, writer, Direction::Write);
    let ends =
        Vec::from_iter((0..800).map(|it| open(&mut s, [near, far][it % 2], Direction::Read)));
    let reads = Vec::from_iter(ends.into_iter().map(|end| s.start_read(end, 8)));
    s.run(10 * SECOND);
    s.strike(isolation(3, 4));
    s.run(5 * SECOND);
    let late = reads.iter().filter(|&&it| s.poll(it) != Some(&Err(CallError::WriterLost))).count();
    assert!(late == 0, "{late} readers hear of the loss late");
}

#[test]
fn hundreds_of_readers_hear_of_a_loss_in_time() {
    a_crowd_loses_its_writer(Limits::default().crowd_work);
}

/// With a hundredth of the share, these stand for at least 8,000 readers.
#[test]
fn and_so_do_thousands() {
    a_crowd_loses_its_writer(Limits::default().crowd_work / 100);
}
