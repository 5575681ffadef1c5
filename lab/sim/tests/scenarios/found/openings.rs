//! Calls that start from a name, and connections that were refused or granted wrongly.

use driftline_sim::Conditions;

use super::fifo;
use crate::support::*;

#[test]
fn a_claim_that_its_station_has_given_up_is_not_granted() {
    let mut s = lossless(3);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    let (client, connect) = s.start_connect(1);
    s.stop_before(frames("connection-claim"));
    s.assert_waits(4_700 * MS, connect);
    s.release_all();
    let (near, far) = (s.opened(client, connect), s.opened(worker.process, accept));
    s.write(near, 24).unwrap();
    assert_eq!(s.read(far, 64), Ok(24));
    s.finish();
}

#[test]
fn a_sharer_that_keeps_changing_desks_is_not_taken_for_gone() {
    for seed in 0..8 {
        // The desks' answers to one round of seeks come in at different ticks.
        let conditions = Conditions { latency: MS..=40 * MS, ..Conditions::default() };
        let mut s = Scenario::with(Setup { seed, conditions, ..Setup::plain(8) });
        let worker = s.listen(0, 8);
        let (_, connect) = s.start_connect(0);
        for machine in (1..8).cycle().take(100) {
            s.assert_waits(PROMPT, connect);
            assert_eq!(s.move_to(worker.process, machine), MoveOutcome::Completed);
        }
        s.finish();
    }
}

#[test]
fn a_waiting_connection_does_not_hold_up_a_move_that_was_slow_to_find_quiet() {
    let mut s = lossless(3);
    s.listen(0, 8);
    let (writer, _) = s.pipe(1, 0);
    s.start(writer.process, Request::Connect { name: "web".into() });
    s.start(writer.process, Request::Duplicate(writer.descriptor));
    s.stop_before(frames("register"));
    let tag = s.start_move(writer.process, 2);
    s.run(SECOND);
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn the_countdown_of_a_parked_opening_runs_while_its_process_is_sealed() {
    let mut s = Scenario::new(4);
    s.open(0, Request::BindDatagram { name: "web".into() });
    let process = s.spawn(2);
    s.strike(Fault::PowerLoss(0));
    s.start_move(process, 3);
    s.stop_after(frames("ticket"));
    let connect = s.start(process, Request::Connect { name: "web".into() });
    s.stop_before(frames("prepared"));
    s.run(900 * MS);
    s.release_all();
    s.within(PROMISED - 900 * MS, connect).unwrap_err();
    s.finish();
}

#[test]
fn a_listener_that_closes_while_it_is_joined_gets_no_namesake() {
    let listen = || Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
    for (seed, lead) in (0..8).flat_map(|seed| (0..20).map(move |step| (seed, step * 100))) {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let (first, joiner, rival) = (s.listen(0, 8), s.spawn(1), s.spawn(2));
        let join = s.start(joiner, Request::JoinListener { name: "web".into() });
        s.close(first).unwrap();
        s.run(lead);
        let second = s.start(rival, listen());
        if let [Ok(Reply::Opened(joined)), Ok(Reply::Opened(made))] =
            [join, second].map(|call| s.result(call))
        {
            assert_eq!(joined.endpoint, made.endpoint);
        }
        s.finish();
    }
}

#[test]
fn a_process_that_keeps_moving_is_refused_in_time() {
    let mut s = Scenario::new(4);
    s.listen(0, 8);
    let (client, connect) = s.start_connect(1);
    s.run(PROMPT);
    s.strike(Fault::PowerLoss(0));
    let due = s.now() + PROMISED;
    for machine in [2, 3].into_iter().cycle() {
        if s.now() + 2 * PROMPT > due {
            break;
        }
        assert_eq!(s.move_to(client, machine), MoveOutcome::Completed);
        s.run(PROMPT);
    }
    assert_eq!(s.poll(connect), Some(&Err(CallError::ConnectionRefused)));
    s.finish();
}

#[test]
fn a_sharer_that_arrives_beside_dead_desks_serves_at_once() {
    let mut s = Scenario::new(8);
    let worker = s.listen(0, 8);
    s.start_accept(worker);
    (3..8).for_each(|machine| _ = s.strike(Fault::PowerLoss(machine)));
    assert_eq!(s.move_to(worker.process, 1), MoveOutcome::Completed);
    s.strike(Fault::PowerLoss(0));
    let (_, connect) = s.start_connect(2);
    s.within(3 * PROMPT, connect).unwrap();
    s.finish();
}

#[test]
fn connections_go_on_while_an_arbiter_that_forgot_holds_names_back() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let serve = |s: &mut Scenario| {
        s.start_accept(worker);
        let (_, connect) = s.start_connect(1);
        s.within(PROMPT, connect).unwrap();
    };
    serve(&mut s);
    let outage = s.strike(Fault::ArbiterDown);
    assert_eq!(s.move_to(worker.process, 2), MoveOutcome::Completed);
    s.run(2 * PROMISED);
    s.strike(Fault::ArbiterForgets);
    s.heal(outage);
    for _ in 0..40 {
        s.run(250 * MS);
        serve(&mut s);
    }
    s.finish();
}

#[test]
fn a_station_that_was_fading_signs_in_afresh_for_a_new_sharer() {
    for delay in (0..12).map(|step| 3 * SECOND + step * 100 * MS) {
        let mut s = Scenario::new(3);
        let (first, join) = (s.listen(0, 8), Request::JoinListener { name: "web".into() });
        s.run(600 * MS);
        s.lose(frames("name-kept"));
        assert_eq!(s.move_to(first.process, 1), MoveOutcome::Completed);
        s.run(delay);
        s.open(0, join);
        s.close(first).unwrap();
        let (_, connect) = s.start_connect(2);
        s.assert_waits(SECOND, connect);
        s.release_all();
        s.finish();
    }
}

#[test]
fn a_name_that_another_has_is_in_use_though_one_answer_was_lost() {
    let listen = || Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
    // Either the other had it first, or it joins what the unanswered try made, which is no other's.
    for joins in [false, true] {
        let mut s = Scenario::new(3);
        let (late, other) = (s.spawn(1), s.spawn(2));
        if !joins {
            s.listen(0, 8);
        }
        let mute = s.strike(Fault::ArbiterMute);
        let call = s.start(late, listen());
        s.run(PROMPT);
        s.heal(mute);
        if joins {
            let joined = s.call(other, Request::JoinListener { name: "web".into() });
            assert_eq!(s.result(call), joined);
        } else {
            assert_eq!(s.result(call), Err(CallError::NameInUse("web".into())));
        }
        s.finish();
    }
}

#[test]
fn a_listen_whose_answer_was_lost_makes_one_listener() {
    let mut s = Scenario::new(3);
    let late = s.spawn(1);
    let mute = s.strike(Fault::ArbiterMute);
    let listen = Request::Listen { name: "web".into(), framing: Framing::Messages, backlog: 8 };
    let call = s.start(late, listen);
    s.run(PROMPT);
    s.heal(mute);
    let other = s.spawn(2);
    let joined = s.call(other, Request::JoinListener { name: "web".into() });
    s.call(other, Request::Exit).unwrap();
    assert_eq!(s.result(call), joined);
    s.finish();
}

#[test]
fn a_process_that_keeps_moving_is_not_refused_by_a_listener_that_had_the_name_before() {
    let mut s = Scenario::new(4);
    let old = s.listen(0, 8);
    for machine in [1, 2] {
        s.start_accept(old);
        let (_, connect) = s.start_connect(machine);
        s.result(connect).unwrap();
    }
    s.close(old).unwrap();
    s.run(PROMPT);
    let new = s.listen(3, 8);
    s.start_accept(new);
    let (client, connect) = s.start_connect(1);
    for machine in [2, 1].into_iter().cycle().take(32) {
        s.run(PROMPT);
        assert_eq!(s.move_to(client, machine), MoveOutcome::Completed);
    }
    s.within(SECOND, connect).unwrap();
    s.finish();
}

#[test]
fn a_connector_does_not_leave_before_its_sharer_has_heard_of_the_grant() {
    let mut s = Scenario::new(3);
    let worker = s.listen(0, 8);
    s.start_accept(worker);
    let (client, connect) = s.start_connect(1);
    s.stop_after(frames("connection-claim"));
    s.hold(frames("connection-answer"));
    let tag = s.start_move(client, 2);
    s.run(3 * SECOND);
    // Were machine 1 to fail now, the connector would be lost to a fault that it had left behind.
    assert_eq!(s.machine_of(client), 1);
    s.release_all();
    assert_eq!(s.outcome(tag), MoveOutcome::Completed);
    let socket = s.opened(client, connect);
    s.write(socket, 24).unwrap();
    s.finish();
}

#[test]
fn a_desk_that_missed_a_sharers_leaving_does_not_hide_the_names_next_listener() {
    let mut s = Scenario::new(3);
    let old = s.listen(0, 8);
    s.start_accept(old);
    let (_, connect) = s.start_connect(1);
    s.result(connect).unwrap();
    s.hold(frames("sign-out"));
    s.hold(frames("wake-sharer"));
    s.close(old).unwrap();
    s.run(PROMPT);
    let new = s.listen(1, 8);
    s.start_accept(new);
    let (_, connect) = s.start_connect(1);
    s.run(PROMPT);
    s.release_all();
    s.within(PROMISED - PROMPT, connect).unwrap();
    s.finish();
}

#[test]
fn a_name_has_a_keeper_all_through_a_swap_however_slow_the_arbiter() {
    let mut s = Scenario::new(4);
    let socket = s.open(0, Request::BindDatagram { name: "web".into() });
    let second = s.share(socket, 0);
    let target = s.other_than(&[0, s.mirrors()[0]]);
    s.strike(Fault::ArbiterCut(target));
    assert_eq!(s.move_to(socket.process, target), MoveOutcome::Completed);
    s.close(second).unwrap();
    s.run(PROMPT / 2);
    s.open(0, Request::Connect { name: "web".into() });
    s.finish();
}

#[test]
fn a_writer_whose_opening_never_returned_is_no_loss() {
    let mut s = Scenario::new(3);
    let reader = s.open(0, fifo(Direction::Read));
    let opener = s.spawn(1);
    s.start(opener, fifo(Direction::Write));
    s.stop_before(frames("attached"));
    s.strike(Fault::Kill(opener));
    s.release_all();
    let read = s.start_read(reader, 64);
    s.assert_waits(LONG, read);
    assert_eq!(s.status(reader), Status::default());
    s.finish();
}

#[test]
fn a_fifo_that_ended_with_an_opening_that_was_closed_stays_ended() {
    let mut s = Scenario::new(3);
    let reader = s.open(0, fifo(Direction::Read));
    let opener = s.spawn(1);
    s.lose(frames("attached"));
    s.lose(frames("receipt"));
    s.start(opener, fifo(Direction::Write));
    s.run(PROMPT);
    s.start(opener, Request::Exit);
    assert_eq!(s.drain(reader), "0 bytes, end");
    s.run(LONG);
    s.release_all();
    let late = s.share(reader, 0);
    assert_eq!(s.drain(late), "0 bytes, end");
    s.finish();
}

#[test]
fn a_lead_that_outlives_its_connector_holds_an_accept_up_no_longer_than_a_fresh_one() {
    for delay in (1..6).map(|step| step * PROMPT) {
        let mut s = Scenario::new(4);
        let worker = s.listen(0, 8);
        s.start_connect(1);
        s.run(SECOND);
        s.strike(Fault::PowerLoss(1));
        s.run(delay);
        s.start_accept(worker);
        let (_, connect) = s.start_connect(2);
        s.within(4_700 * MS - delay, connect).unwrap();
    }
}

/// The holder hears the opener and can tell it nothing, so it knows that no process has had that end.
#[test]
fn a_writer_whose_opening_was_never_answered_is_no_loss_to_a_fifo() {
    let mut s = Scenario::new(3);
    s.lose(frames("offer"));
    let reader = s.open(0, fifo(Direction::Read));
    let read = s.start_read(reader, 64);
    let opener = s.spawn(1);
    s.start(opener, fifo(Direction::Write));
    s.stop_after(frames("attach").from(1));
    s.strike(Fault::PowerLoss(1));
    s.assert_waits(LONG, read);
    assert_eq!(s.status(reader), Status::default());
    s.release_and_reset();
    let writer = s.open(2, fifo(Direction::Write));
    s.write(writer, 24).unwrap();
    assert_eq!(bytes(s.result(read)), 24);
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "0 bytes, end");
    s.finish();
}

/// Guarantee 3. A process has had that end, so its readers must not go on waiting for a first writer.
#[test]
fn a_writer_whose_opening_was_answered_is_a_loss_though_it_never_wrote() {
    let mut s = Scenario::new(3);
    let reader = s.open(0, fifo(Direction::Read));
    s.open(1, fifo(Direction::Write));
    s.strike(Fault::PowerLoss(1));
    let read = s.start_read(reader, 64);
    assert_eq!(s.within(PROMISED, read), Err(CallError::WriterLost));
    s.finish();
}

/// The node that it left while it was opening still remembers the keeper that it had tried.
#[test]
fn an_end_that_moves_back_does_not_return_to_its_first_guess() {
    let mut s = Scenario::new(5);
    let (writer, _, keeper) = crate::surviving_copy::fifo_with_one_reader(&mut s);
    let first = s.other_than(&[0, keeper, s.machine_of(writer.process)]);
    let second = s.other_than(&[0, keeper, first, s.machine_of(writer.process)]);
    s.strike(Fault::PowerLoss(keeper));
    let process = s.spawn(first);
    let opening = s.start(process, super::fifo(Direction::Write));
    s.run(PROMPT);
    s.start_move(process, second);
    let end = s.opened(process, opening);
    super::arrive(&mut s, process, first);
    let named = s.node(first).references().into_iter().find(|it| it.process == Some(process));
    assert_eq!(named.map(|it| it.holder), Some(s.node(0).id()));
    s.write(end, 24).unwrap();
    s.finish();
}

/// From seeds 13401001971 and 13401002911. The name leads to a dead node, and a side of the move dies too.
#[test]
fn the_countdown_of_an_opening_runs_while_its_move_is_in_doubt() {
    for (victim, is_parked) in [(3, false), (3, true), (2, true)] {
        let mut s = Scenario::new(5);
        s.open(0, Request::BindDatagram { name: "web".into() });
        let process = s.spawn(2);
        s.strike(Fault::PowerLoss(0));
        let connect = |s: &mut Scenario| s.start(process, Request::Connect { name: "web".into() });
        let (asked, early) = (s.now(), (!is_parked).then(|| connect(&mut s)));
        s.start_move(process, 3);
        s.stop_after(frames("ticket"));
        let connecting = early.unwrap_or_else(|| connect(&mut s));
        s.stop_before(frames("prepared"));
        s.strike(Fault::PowerLoss(victim));
        let result = s.within(asked + PROMISED - s.now(), connecting);
        assert_eq!(result, Err(CallError::ConnectionRefused));
        s.finish();
    }
}

/// From seeds 12013494 and 13031511. The word of the ending waits for no standby, and the answer does.
#[test]
fn an_opening_makes_a_new_fifo_if_the_last_reader_dies_as_it_confirms_its_seat() {
    let mut s = Scenario::new(5);
    let [reader, first] = [Direction::Read, Direction::Write].map(|end| s.open(0, fifo(end)));
    s.run(SECOND);
    // A straggler has the standby outlast the ending.
    let away = s.other_than(&[0, 1, s.mirrors()[0]]);
    s.share(reader, away);
    s.write(first, 8).unwrap();
    s.strike(isolation(away, 5));
    s.run(LONG);
    let writer = s.spawn(1);
    let opening = s.start(writer, fifo(Direction::Write));
    s.stop_after(frames("attached").to(1));
    s.stop_before(frames("attach").from(1));
    s.strike(Fault::Kill(reader.process));
    s.run(PROMPT);
    s.release_all();
    s.opened(writer, opening);
    s.finish();
}
