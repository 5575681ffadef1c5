//! Listeners: backlogs, desks and stations.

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
fn a_connection_finds_the_idle_worker_whichever_desk_it_tries_first() {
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
fn a_connection_keeps_trying_after_every_desk_has_failed_it() {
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

/// A node that is none of the listener's 32 desks is the usual case in a large cluster.
#[test]
fn a_worker_that_polls_seldom_gets_a_waiting_connection() {
    for (machine, pause) in (1..9).zip([SECOND, 3 * SECOND].into_iter().cycle()) {
        let mut s = Scenario::new(64);
        let worker = s.listen(machine, 8);
        let (_, connect) = s.start_connect(0);
        for _ in 0..2 {
            s.run(pause);
            let accept = s.start_timed(worker.process, Request::Accept(worker.descriptor), Some(0));
            _ = s.result(accept);
        }
        s.within(PROMPT, connect).unwrap();
    }
}

/// Overload may delay a refusal, but not for ever.
#[test]
fn a_connection_is_refused_after_a_desk_was_starved_for_a_minute() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let (_, connect) = s.start_connect(1);
    s.run(SECOND);
    s.endure(Fault::Starve(3, 600 * SECOND), 70 * SECOND);
    s.run(PROMISED);
    s.close(worker).unwrap();
    assert_eq!(s.within(PROMISED, connect), Err(CallError::ConnectionRefused));
}

#[test]
fn a_connection_is_not_lost_when_its_first_frames_overtake_its_grant() {
    let mut s = lossless(3);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.lose(frames("connection-answer"));
    let (client, connect) = s.start_connect(1);
    s.stop_after(frames("attach").from(1).to(0));
    s.run(PROMPT);
    s.release_and_reset();
    s.within(SECOND, connect).unwrap();
    let near = s.opened(client, connect);
    let write = s.start_write(near, 24);
    s.within(SECOND, write).unwrap();
    let far = s.opened(worker.process, accept);
    assert_eq!(s.read(far, 64), Ok(24));
    s.finish();
}

/// A restarted node is a new desk, and is asked too.
#[test]
fn a_refusal_does_not_wait_for_each_dead_desk_in_turn() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let (_, connect) = s.start_connect(1);
    s.run(PROMPT);
    let crash = s.strike(Fault::PowerLoss(3));
    let due = s.now() + PROMISED;
    s.close(worker).unwrap();
    s.run(3 * SECOND);
    // The question never reaches the new desk.
    s.strike(Fault::Cut { from: vec![1], to: vec![3], one_way: true, traffic: Traffic::Links });
    s.heal(crash);
    s.run(PROMPT);
    s.strike(Fault::PowerLoss(3));
    assert_eq!(s.within(due - s.now(), connect), Err(CallError::ConnectionRefused));
    s.finish();
}

/// The accept's claim is taken back from a silent node in the tick that thaws its process. The thaw
/// makes a new claim, and a close that was parked then cancels the accept.
#[test]
fn an_accept_that_is_cancelled_in_a_thaw_swallows_no_connection() {
    for delay in (0..2 * SECOND).step_by(50 * MS as usize) {
        let mut s = Scenario::new(6);
        let worker = s.listen(0, 8);
        let accept =
            s.start_timed(worker.process, Request::Accept(worker.descriptor), Some(60 * SECOND));
        s.start_connect(1);
        s.stop_after(frames("wake-sharer"));
        s.strike(Fault::PowerLoss(1));
        s.lose(frames("wake-sharer"));
        s.lose(frames(Frames::ANY).from(1));
        s.run(PROMPT);
        s.release_all();
        // Only a sharer that waits is told of the second connection.
        s.start(worker.process, Request::Wait(vec![(worker.descriptor, Interest::Readable)]));
        let (_, connect) = s.start_connect(2);
        s.run(delay);
        s.start_move(worker.process, 3);
        s.run(10 * MS);
        // A close is parked only behind a call that cannot move.
        let other = Request::Listen { name: "other".into(), framing: Framing::Bytes, backlog: 1 };
        s.start(worker.process, other);
        s.start_close(worker);
        let (accepted, connected) = (s.result(accept), s.result(connect));
        assert_eq!(accepted.is_ok(), connected.is_ok(), "after {delay} us: {accepted:?}");
        s.finish();
    }
}

#[test]
fn a_draining_nodes_own_desk_wakes_its_sharer_while_no_other_desk_is_in_reach() {
    let mut s = Scenario::new(3);
    let listener = s.listen(0, 4);
    s.strike(isolation(0, 3));
    s.set_duty(0, Duty::Draining);
    s.run(LONG);
    s.start_accept(listener);
    let (_, connect) = s.start_connect(0);
    s.within(PROMISED, connect).unwrap();
    s.finish();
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

#[test]
fn a_connect_ends_though_the_only_listener_is_in_a_move_whose_verdict_is_forgotten() {
    let mut s = Scenario::new(3);
    let listener = s.listen(0, 8);
    s.start_accept(listener);
    s.start_move(listener.process, 2);
    s.stop_at(MoveStep::Prepared);
    s.lose(frames("prepared"));
    s.strike(Fault::PowerLoss(2));
    s.strike(Fault::ArbiterForgets);
    s.run(LONG);
    let (_, connect) = s.start_connect(0);
    s.within(PROMISED, connect).ok();
}

/// A draining node is no desk, and the silence has made it pass over all the others for mirrors.
#[test]
fn a_listener_on_a_draining_node_is_found_just_after_a_brief_silence() {
    for healed_for in [0, 100, 300, 600] {
        let mut s = Scenario::new(3);
        let (writer, _reader) = s.pipe(1, 1);
        s.set_duty(1, driftline_core::Duty::Draining);
        s.run(5 * SECOND);
        let cut = s.strike(Fault::Cut {
            from: vec![1],
            to: vec![0, 2],
            one_way: false,
            traffic: Traffic::All,
        });
        s.start_write(writer, 24);
        s.run(SECOND);
        s.heal(cut);
        s.run(healed_for * MS);
        let worker = s.listen(1, 8);
        let accept = s.start_accept(worker);
        let (_, connect) = s.start_connect(2);
        assert_eq!(s.result(connect).err(), None, "{healed_for} ms after the healing");
        s.opened(worker.process, accept);
        s.finish();
    }
}

#[test]
fn a_listener_is_readable_only_while_a_connection_waits() {
    for (callers, delay) in [(1, 0), (1, SECOND), (3, 0), (3, 60 * MS)] {
        let mut s = Scenario::new(5);
        let worker = s.listen(0, 8);
        let readable = Request::Wait(vec![(worker.descriptor, Interest::Readable)]);
        let mut wait = s.start(worker.process, readable.clone());
        for round in 0..10 {
            (0..callers).for_each(|it| _ = s.start_connect((round + it / 2) % 5));
            for _ in 0..callers {
                s.within(PROMPT, wait).unwrap();
                s.run(delay);
                let accept = s.start_accept(worker);
                s.within(PROMPT, accept).unwrap();
                wait = s.start(worker.process, readable.clone());
            }
            s.assert_waits(SECOND, wait);
        }
        let wakes = s.delivered(frames("wake-sharer"));
        s.run(LONG);
        assert_eq!(s.delivered(frames("wake-sharer")), wakes);
    }
}

#[test]
fn a_waiting_connection_moves_to_a_node_whose_backlog_is_full() {
    let mut s = lossless(4);
    let worker = s.listen(0, 1);
    let [moving, staying, surplus] = [1, 2, 2].map(|on| {
        let connect = s.start_connect(on);
        s.run(PROMPT);
        connect
    });
    assert_eq!(s.result(surplus.1), Err(CallError::BacklogFull));
    assert_eq!(s.move_to(moving.0, 2), MoveOutcome::Completed);
    for (client, connect) in [staying, moving] {
        s.start_accept(worker);
        s.opened(client, connect);
    }
    s.finish();
}

#[test]
fn a_first_poll_finds_an_old_connection_unless_its_caller_has_gone() {
    let mut s = Scenario::new(5);
    let worker = s.listen(0, 8);
    let readable = Request::Wait(vec![(worker.descriptor, Interest::Readable)]);
    let (caller, _) = s.start_connect(2);
    for is_waiting in [true, false] {
        s.run(SECOND);
        let poll = s.start_timed(worker.process, readable.clone(), Some(0));
        assert_eq!(s.result(poll).is_ok(), is_waiting);
        if is_waiting {
            s.call(caller, Request::Exit).unwrap();
        }
    }
}

#[test]
fn a_node_that_always_has_a_queue_does_not_starve_the_connections_of_another() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 64);
    let serve_one = |s: &mut Scenario| {
        s.start_connect(1);
        let accept = s.start_accept(worker);
        s.opened(worker.process, accept);
        s.run(50 * MS);
    };
    (0..8).for_each(|_| _ = s.start_connect(1));
    (0..10).for_each(|_| serve_one(&mut s));
    let (_, connect) = s.start_connect(2);
    (0..16).for_each(|_| serve_one(&mut s));
    assert!(s.poll(connect).is_some_and(Result::is_ok), "later connections have all gone first");
}
