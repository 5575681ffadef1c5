//! A node that is faulty or full for good holds up no stream that can do without it.

use crate::support::*;

/// Enough for a backlog, so that its inbox is to have a third copy.
const BACKLOG: usize = 2 << 20;

fn fifo(s: &mut Scenario, on: Machine, end: Direction) -> End {
    s.open(on, Request::OpenFifo { name: "log".into(), end })
}

/// A FIFO with readers on the nodes of its two copies. Returns its writer, and the other machines.
fn shared_fifo(s: &mut Scenario) -> (End, Vec<Machine>) {
    fifo(s, 0, Direction::Read);
    s.run(SECOND);
    let standby = s.mirrors()[0];
    fifo(s, standby, Direction::Read);
    (fifo(s, standby, Direction::Write), (1..s.machines()).filter(|&it| it != standby).collect())
}

fn wrong_mtu(s: &Scenario, machine: Machine) -> Fault {
    let to = (0..s.machines()).filter(|&it| it != machine).collect();
    Fault::Cut { from: vec![machine], to, one_way: false, traffic: Traffic::Large }
}

#[test]
fn a_dead_node_and_a_backlog_stop_no_new_pipe() {
    for fault in [Fault::Crash, Fault::PowerLoss] {
        let mut s = Scenario::new(3);
        let (writer, others) = shared_fifo(&mut s);
        s.strike(fault(others[0]));
        s.run(3 * LONG);
        s.write(writer, BACKLOG).unwrap();
        let losses = s.marks().count(Mark::PeerLost);
        for _ in 0..20 {
            let (writer, _) = s.pipe(0, 0);
            let write = s.start_write(writer, 5);
            s.within(PROMPT, write).unwrap();
            s.run(700 * MS);
        }
        assert_eq!(s.marks().count(Mark::PeerLost), losses, "the dead node is still asked");
    }
}

#[test]
fn a_silent_node_that_is_asked_for_a_third_copy_stops_no_new_pipe() {
    let mut s = Scenario::new(3);
    let (writer, others) = shared_fifo(&mut s);
    s.hold(all_frames(0, others[0]));
    s.start_write(writer, BACKLOG);
    s.run(SECOND);
    let (writer, _) = s.pipe(0, 0);
    let write = s.start_write(writer, 5);
    s.within(SECOND, write).unwrap();
}

#[test]
fn a_backlog_waits_only_once_for_a_node_behind_a_wrong_mtu_and_has_its_third_copy_when_that_heals()
{
    for head_start in [0, SECOND, LONG] {
        let mut s = Scenario::new(3);
        let (writer, others) = shared_fifo(&mut s);
        let fault = s.strike(wrong_mtu(&s, others[0]));
        s.run(head_start);
        let write = s.start_write(writer, BACKLOG / 2 - 20_000);
        s.within(PROMISED, write).unwrap();
        s.run(PROMISED);
        for _ in 0..50 {
            let standby = s.machine_of(writer.process);
            let another = fifo(&mut s, standby, Direction::Write);
            let write = s.start_write(another, 5);
            s.within(PROMPT, write).unwrap();
            s.run(900 * MS);
        }
        s.heal(fault);
        s.run(PROMISED);
        assert_eq!(s.mirrors().len(), 2);
    }
}

#[test]
fn a_backlog_takes_its_third_copy_on_the_one_node_that_has_no_wrong_mtu() {
    for healthy in 0..3 {
        let mut s = Scenario::new(5);
        let (writer, mut faulty) = shared_fifo(&mut s);
        let healthy = faulty.remove(healthy);
        faulty.into_iter().for_each(|it| _ = s.strike(wrong_mtu(&s, it)));
        let write = s.start_write(writer, BACKLOG);
        s.within(PROMISED, write).unwrap();
        assert!(s.mirrors().contains(&healthy));
    }
}

#[test]
fn a_fifo_follows_its_reader_though_a_writer_is_behind_a_wrong_mtu() {
    let mut s =
        limited(5, Limits { give_up: std::time::Duration::from_secs(60), ..Limits::default() });
    let first = fifo(&mut s, 0, Direction::Read);
    s.run(SECOND);
    let standby = s.mirrors()[0];
    fifo(&mut s, standby, Direction::Read);
    let near = s.other_than(&[0, standby]);
    let far = s.other_than(&[0, standby, near]);
    let [healthy, faulty] = [near, far].map(|it| fifo(&mut s, it, Direction::Write));
    s.strike(wrong_mtu(&s, far));
    s.start_write(faulty, 4096);
    s.run(LONG);
    s.close(first).unwrap();
    let write = s.start_write(healthy, 1);
    s.within(SECOND, write).unwrap();
}

const USER: Account = Account(1);
const QUOTA: Quota = Quota { bytes: 8 << 20, references: 16 };

fn pipe_of_user(s: &mut Scenario, writer_on: Machine, reader_on: Machine) -> (End, End) {
    let process = s.spawn_of(USER, writer_on);
    let (writer, reader) = crate::quotas::pipe_in(s, process).unwrap();
    (writer, s.hand_over(reader, reader_on))
}

#[test]
fn what_lies_unread_on_a_mirrors_node_stops_no_write_elsewhere() {
    for is_shared in [false, true] {
        let mut s = Scenario::new(5);
        (0..5).for_each(|it| s.set_quota(it, QUOTA));
        let (writer, reader) = pipe_of_user(&mut s, 0, 0);
        if is_shared {
            s.share(reader, 0);
        }
        s.write(writer, 1).unwrap();
        let full = s.mirrors()[0];
        for feeder in (1..5).filter(|&it| it != full) {
            let (feed, stalled) = pipe_of_user(&mut s, feeder, full);
            s.start_read(stalled, 1);
            s.write(feed, 3 << 19).unwrap();
        }
        for _ in 0..10 {
            let write = s.start_write(writer, 4096);
            s.within(SECOND, write).unwrap();
        }
    }
}

#[test]
fn ends_that_are_passed_beyond_the_quota_stop_only_the_passing_of_more() {
    let mut s = Scenario::new(3);
    s.set_quota(0, QUOTA);
    let (carrier, receiver) = pipe_of_user(&mut s, 1, 0);
    let (writer, reader) = pipe_of_user(&mut s, 2, 0);
    let (passed, _) = crate::quotas::pipe_in(&mut s, carrier.process).unwrap();
    let taken = (0..100).take_while(|_| {
        s.start_read(receiver, 1);
        let pass = s.start_pass(carrier, 1, vec![passed.descriptor]);
        s.run(PROMPT);
        s.poll(pass).is_some()
    });
    assert_eq!(taken.count() as u64, 2 * QUOTA.references);
    let write = s.start_write(writer, 8);
    s.within(PROMPT, write).unwrap();
    assert_eq!(s.read(reader, 8), Ok(8));
}

#[test]
fn a_new_copy_does_not_wait_for_a_readers_slow_link() {
    for (channels, speed) in
        [false, true].into_iter().flat_map(|it| [20, 50, 90].map(|kb| (it, kb)))
    {
        outlives_two_deaths_beside_a_slow_reader(channels, speed * 1000);
    }
}

fn outlives_two_deaths_beside_a_slow_reader(channels: bool, bytes_per_second: u64) {
    const SAVED: usize = 500_000;
    let mut setup = Setup::plain(6);
    setup.conditions.channels = channels;
    let mut s = Scenario::with(setup);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, SAVED).unwrap();
    s.close(pipe.writer).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.run(LONG);
    assert_eq!(s.mirrors(), [pipe.standby]);
    let link = driftline_sim::Impairment { delay: 0, loss_percent: 0, bytes_per_second };
    let slow = s.strike(Fault::Slow(s.machine_of(pipe.elsewhere.process), link));
    for dead in [pipe.standby, 0] {
        s.strike(Fault::PowerLoss(dead));
        s.run(PROMISED);
    }
    s.heal(slow);
    s.run(LONG);
    assert_eq!(
        s.drain(pipe.elsewhere),
        format!("{SAVED} bytes, end"),
        "{channels} {bytes_per_second}"
    );
}
