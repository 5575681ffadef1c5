//! An opening by name waits for a keeper's answer or for its loss, and has no deadline of its own.

use driftline_sim::Conditions;

use crate::support::*;

fn fifo(end: Direction) -> Request {
    Request::OpenFifo { name: "jobs".into(), end }
}

fn listen() -> Request {
    Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 }
}

fn start_on(s: &mut Scenario, machine: Machine, request: Request) -> CallId {
    let process = s.spawn(machine);
    s.start(process, request)
}

#[test]
fn an_opening_outwaits_a_slow_keeper_that_is_suspected_for_a_moment() {
    let mut s = lossless(4);
    let socket = s.open(0, Request::BindDatagram { name: "web".into() });
    s.hold(all_frames(0, 1));
    let (sender, connect) = s.start_connect(1);
    s.assert_waits(PROMISED, connect);
    s.endure(Fault::Pause(0), BRIEF);
    s.release_all();
    let sender = s.opened(sender, connect);
    s.write(sender, 8).unwrap();
    assert_eq!(s.read(socket, 8), Ok(8));
    s.finish();
}

#[test]
fn an_opening_outwaits_a_keeper_that_is_slow_to_release_the_name() {
    let mut s = lossless(3);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let cut = s.strike(Fault::ArbiterCut(0));
    s.close(reader).unwrap();
    let open = start_on(&mut s, 1, fifo(Direction::Read));
    s.assert_waits(4_500 * MS, open);
    s.heal(cut);
    s.within(PROMISED, open).unwrap();
    s.finish();
}

#[test]
fn the_names_of_lost_keepers_are_free_before_their_leases_end() {
    let bind = Request::BindDatagram { name: "log".into() };
    for delay in [0, 2 * SECOND, PROMISED] {
        let mut s = Scenario::new(5);
        s.open(0, fifo(Direction::Read));
        s.run(SECOND);
        let standby = s.mirrors()[0];
        s.open(0, listen());
        s.open(standby, bind.clone());
        s.run(2 * SECOND);
        let limit = s.now() + PROMISED.max(delay + SECOND);
        [0, standby].into_iter().for_each(|machine| _ = s.strike(Fault::PowerLoss(machine)));
        s.run(delay);
        let survivor = s.other_than(&[0, standby]);
        let calls = [fifo(Direction::Read), listen(), bind.clone()];
        for call in calls.map(|request| start_on(&mut s, survivor, request)) {
            // The mesh may lose a node a moment before the arbiter misses it.
            let result = s.within(limit - s.now(), call);
            assert!(result.is_ok() || delay < PROMISED, "{result:?}");
        }
        s.finish();
    }
}

#[test]
fn a_keeper_that_is_only_cut_off_keeps_its_name() {
    let mut s = Scenario::new(3);
    s.listen(0, 8);
    s.strike(isolation(0, 3));
    for _ in 0..3 {
        let rival = start_on(&mut s, 1, listen());
        assert_eq!(s.within(PROMISED, rival), Err(CallError::NameInUse("web".into())));
    }
    s.finish();
}

#[test]
fn an_opening_whose_process_keeps_moving_waits_for_its_keeper_only_once() {
    let mut s = Scenario::new(4);
    s.open(0, Request::BindDatagram { name: "web".into() });
    s.run(2 * SECOND);
    s.strike(isolation(0, 4));
    let limit = s.now() + PROMISED;
    let (client, connect) = s.start_connect(1);
    for machine in [2, 3].into_iter().cycle() {
        if s.poll(connect).is_some() || s.now() > limit {
            break;
        }
        assert_eq!(s.move_to(client, machine), MoveOutcome::Completed);
    }
    assert_eq!(s.poll(connect), Some(&Err(CallError::ConnectionRefused)));
    assert!(s.now() <= limit);
    s.finish();
}

#[test]
fn a_node_that_starts_after_a_keeper_has_died_does_not_wait_for_it_anew() {
    let mut s = Scenario::new(4);
    s.open(0, Request::BindDatagram { name: "web".into() });
    s.run(2 * SECOND);
    s.strike(Fault::PowerLoss(0));
    s.endure(Fault::Crash(1), PROMISED);
    s.run(SECOND);
    let (_, connect) = s.start_connect(1);
    assert_eq!(s.within(SECOND, connect), Err(CallError::NoSuchName("web".into())));
    s.finish();
}

/// The first caller's wait for the keeper ends while a later caller's query is on its way.
#[test]
fn a_keeper_that_is_lost_during_a_query_is_still_reported() {
    let mut s = Scenario::new(5);
    s.open(0, Request::BindDatagram { name: "log".into() });
    s.run(2 * SECOND);
    let survivor = s.other_than(&[&[0][..], &s.mirrors()].concat());
    s.strike(Fault::PowerLoss(0));
    s.run(PROMISED + PROMPT);
    let mut calls = Vec::new();
    while calls.first().is_none_or(|&first| s.poll(first).is_none()) {
        calls.push(start_on(&mut s, survivor, Request::Connect { name: "log".into() }));
        s.run(MS);
    }
    for call in calls {
        assert_eq!(s.result(call), Err(CallError::NoSuchName("log".into())));
    }
    s.finish();
}

/// A joiner on the same node may keep and release the name before the listener hears that it has it.
#[test]
fn a_listener_has_its_name_however_late_the_answer_to_its_proposal() {
    let conditions =
        Conditions { hiccups: 0.3, hiccup: 20 * MS..=30 * MS, ..Conditions::default() };
    for seed in 0..100 {
        let mut s =
            Scenario::with(Setup { seed, conditions: conditions.clone(), ..Setup::plain(2) });
        let join = || Request::JoinListener { name: "web".into() };
        let (listening, joiner) = (start_on(&mut s, 0, listen()), s.spawn(0));
        s.run(2 * MS);
        _ = s.call(joiner, join());
        s.call(joiner, Request::Exit).unwrap();
        s.result(listening).unwrap();
        s.run(SECOND);
        s.open(1, join());
    }
}

#[test]
fn a_remembered_listener_that_has_gone_refuses_nothing_for_its_successor() {
    let mut s = Scenario::new(3);
    let old = s.listen(0, 8);
    s.start_accept(old);
    let (_, connect) = s.start_connect(1);
    s.result(connect).unwrap();
    s.close(old).unwrap();
    let new = s.listen(2, 8);
    s.start_accept(new);
    s.run(2 * SECOND);
    s.strike(Fault::ArbiterDown);
    let (_, connect) = s.start_connect(1);
    assert_eq!(s.within(PROMISED, connect), Err(CallError::ArbiterUnavailable));
    s.finish();
}
