//! Listeners: backlogs, matchmakers and acceptors.

use crate::support::*;

#[test]
fn connect_returns_only_once_accepted() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let (client, connect) = s.start_connect(1);
    s.assert_waits(PROMPT, connect);
    let accept = s.start_accept(worker);
    let (near, far) = (s.opened(client, connect), s.opened(worker.process, accept));
    s.write(near, 24).unwrap();
    assert_eq!(s.read(far, 64), Ok(24));
    s.finish();
}

#[test]
fn a_connection_granted_to_a_moving_worker_reaches_it() {
    let mut s = lossless(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    let (client, connect) = s.start_connect(1);
    s.stop_before(frames("connection-answer"));
    let tag = s.start_move(worker.process, 2);
    s.run(PROMPT);
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    let (near, far) = (s.opened(client, connect), s.opened(worker.process, accept));
    s.write(near, 24).unwrap();
    assert_eq!(s.read(far, 64), Ok(24));
    s.finish();
}

#[test]
fn a_claim_repeated_on_a_new_link_gets_the_same_connection() {
    let mut s = lossless(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    let (client, connect) = s.start_connect(1);
    s.stop_before(frames("connection-answer"));
    s.strike(Fault::BreakLink(0, 1));
    s.release_all();
    let (near, far) = (s.opened(client, connect), s.opened(worker.process, accept));
    s.write(near, 24).unwrap();
    assert_eq!(s.read(far, 64), Ok(24));
    s.finish();
}

#[test]
fn a_connection_waits_for_a_busy_worker_and_is_refused_once_that_is_gone() {
    let mut s = Scenario::new(4);
    s.listen(0, 8);
    let (_, connect) = s.start_connect(1);
    s.assert_waits(20 * SECOND, connect);
    s.strike(Fault::PowerLoss(0));
    assert_eq!(s.within(PROMISED, connect), Err(CallError::ConnectionRefused));
    s.finish();
}

#[test]
fn a_connection_finds_the_idle_worker_whichever_matchmaker_it_tries_first() {
    let mut s = Scenario::new(8);
    let worker = s.listen(0, 8);
    for machine in 1..8 {
        s.start_accept(worker);
        let (_, connect) = s.start_connect(machine);
        s.within(PROMPT, connect).unwrap();
    }
    s.finish();
}

#[test]
fn a_connection_keeps_trying_after_every_matchmaker_has_failed_it() {
    let mut s = Scenario::new(8);
    let worker = s.listen(0, 8);
    s.start_accept(worker);
    s.run(PROMPT);
    s.lose(frames("seek"));
    s.lose(frames("wake-sharer"));
    let (_, connect) = s.start_connect(1);
    s.assert_waits(SECOND, connect);
    s.release_and_reset();
    s.within(SECOND, connect).unwrap();
    s.finish();
}

#[test]
fn a_connection_whose_accept_has_given_way_waits_for_the_next() {
    let mut s = lossless(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    let (client, first) = s.start_connect(1);
    s.stop_before(frames("connection-answer").from(1));
    let pause = s.strike(Fault::Pause(1));
    let (_, second) = s.start_connect(2);
    s.within(BRIEF, second).unwrap();
    s.result(accept).unwrap();
    s.heal(pause);
    s.release_all();
    s.assert_waits(SECOND, first);
    let again = s.start_accept(worker);
    let (near, far) = (s.opened(client, first), s.opened(worker.process, again));
    s.write(near, 24).unwrap();
    assert_eq!(s.read(far, 64), Ok(24));
    s.finish();
}

#[test]
fn an_offer_that_is_repeated_on_a_new_link_is_accepted_once() {
    let mut s = lossless(2);
    let worker = s.listen(0, 8);
    let accepts = [s.start_accept(worker), s.start_accept(worker)];
    let (client, connect) = s.start_connect(1);
    s.stop_before(frames("connection-verdict"));
    s.strike(Fault::BreakLink(0, 1));
    s.release_all();
    let (near, far) = (s.opened(client, connect), s.opened(worker.process, accepts[0]));
    s.write(near, 24).unwrap();
    assert_eq!(s.read(far, 64), Ok(24));
    s.assert_waits(SECOND, accepts[1]);
    s.finish();
}

#[test]
fn a_connection_on_an_isolated_node_is_refused_in_time_whenever_it_comes() {
    for delay in (0..24).map(|step| step * 250 * MS) {
        let mut s = Scenario::new(8);
        let worker = s.listen(1, 8);
        s.start_accept(worker);
        let (_, first) = s.start_connect(0);
        s.result(first).unwrap();
        s.run(2 * SECOND);
        s.strike(Fault::Partition(vec![0]));
        s.run(delay);
        let (_, connect) = s.start_connect(0);
        s.within(PROMISED, connect).unwrap_err();
    }
}

/// The sharer stays frozen until the healing, on the very node that the connection comes from.
#[test]
fn a_connection_does_not_wait_for_a_sharer_whose_move_is_in_doubt() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    s.start_accept(worker);
    let (_, first) = s.start_connect(0);
    s.result(first).unwrap();
    let accept = s.start_accept(worker);
    s.start_move(worker.process, 1);
    s.stop_at(MoveStep::Sealed { buffered: 0 });
    let partition = s.strike(Fault::Partition(vec![0]));
    let (_, connect) = s.start_connect(0);
    assert_eq!(s.within(PROMISED, connect), Err(CallError::ConnectionRefused));
    s.heal(partition);
    s.run(PROMISED);
    let (_, connect) = s.start_connect(2);
    s.within(SECOND, connect).unwrap();
    s.result(accept).unwrap();
    s.finish();
}

/// The node can send and not receive, so it hears neither the arbiter nor a matchmaker nor a worker.
#[test]
fn a_caller_on_a_deaf_node_is_refused_in_time_whenever_it_comes() {
    for (is_remembered, after) in
        (0..24).flat_map(|at| [false, true].map(|it| (it, at * SECOND / 2)))
    {
        let mut s = Scenario::new(8);
        let worker = s.listen(0, 8);
        if is_remembered {
            let accept = s.start_accept(worker);
            let (client, connect) = s.start_connect(1);
            s.opened(client, connect);
            s.opened(worker.process, accept);
        }
        let (from, to) = (vec![0, 2, 3, 4, 5, 6, 7], vec![1]);
        let early = (after == 0).then(|| s.start_connect(1).1);
        s.run(PROMPT);
        s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
        s.strike(Fault::ArbiterCut(1));
        s.run(after);
        let connect = early.unwrap_or_else(|| s.start_connect(1).1);
        s.within(PROMISED, connect).unwrap_err();
        s.finish();
    }
}
