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
