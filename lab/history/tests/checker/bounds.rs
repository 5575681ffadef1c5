//! Faults that did bear on a stream or a move, each beside the nearest one that did not.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::connections::{connect, listener};
use crate::script::*;
use crate::sharing::shared;

#[test]
fn a_stream_that_comes_late_into_a_long_cut_but_not_into_a_short_one_or_after_it() {
    for (is_shared, is_over) in [(false, false), (false, true), (true, false), (true, true)] {
        planted(ErrorWithoutCause, |s, bug| {
            let writer = if is_shared { shared(s)[0] } else { s.pipe(0, 1).0 };
            let fault = s.strike(isolate(5));
            s.wait(if bug && !is_over { 1_000 } else { 4_000 });
            if bug && is_over {
                s.heal(fault);
                s.wait(10);
            }
            s.migrate(writer.process, 5);
            s.wait(400);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn an_opening_that_comes_late_into_a_long_cut_but_not_into_a_short_one() {
    planted(RefusalWithoutCause, |s, bug| {
        s.cluster(4);
        let (caller, end) = (s.process(0), Direction::Read);
        let cut = s.strike(Fault::Cut { from: only(&[0, 1]), to: only(&[2, 3]), one_way: false });
        s.wait(if bug { 500 } else { 4_000 });
        s.took(2, Role::Keeper("fifo".into()));
        let opening = s.begin(caller, Request::OpenFifo { name: "fifo".into(), end });
        s.wait(400);
        s.end(opening, Err(Failure::Lost));
        s.heal(cut);
    });
}

#[test]
fn a_holder_fails_just_after_an_outage_in_which_the_arbiter_forgot() {
    for is_close in [false, true] {
        planted(ErrorWithoutCause, |s, bug| {
            let [writer, ..] = shared(s);
            s.suffer(Fault::ArbiterForgets, 0);
            s.wait(if is_close || !bug { 50 } else { 1_100 });
            let outage = s.strike(Fault::ArbiterOut(Nodes::All));
            s.wait(8_000);
            s.heal(outage);
            s.wait(if bug && is_close { 5_100 } else { 10 });
            s.crash(2);
            s.wait(4_400);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn an_exit_reports_on_the_close_of_a_duplicate_that_it_cancelled() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, _) = s.pipe(0, 1);
        let copying =
            (!bug).then(|| s.begin(writer.process, Request::Duplicate(writer.descriptor)));
        s.close(writer);
        let exit = s.begin(writer.process, Request::Exit);
        copying.into_iter().for_each(|call| s.end(call, Err(Failure::Cancelled)));
        s.strike(Fault::Pause(Node(1)));
        s.wait(4_400);
        s.end(exit, Err(Failure::Unknown));
    });
}

#[test]
fn a_connection_meets_the_claim_of_a_sharer_that_has_just_crashed() {
    for was_accepting in [false, true] {
        planted(RefusalWithoutCause, |s, bug| {
            let ([_, sharer], caller) = (listener(s, "api"), s.process(0));
            if was_accepting || !bug {
                s.begin(sharer.process, Request::Accept(sharer.descriptor));
            }
            s.crash(2);
            s.wait(if bug && was_accepting { 1_100 } else { 10 });
            let call = s.begin(caller, connect());
            s.wait(3_000);
            s.end(call, Err(Failure::Lost));
        });
    }
}

#[test]
fn a_datagram_socket_is_not_found_while_its_living_keeper_lacks_the_arbiter() {
    for has_crashed in [false, true] {
        planted(RefusalWithoutCause, |s, bug| {
            s.cluster(5);
            let (process, caller) = (s.process(0), s.process(1));
            let reads = Some(StreamId(s.number()));
            let socket = s.new_end(process, Endpoint::Stream { reads, writes: None });
            let bind = Request::BindDatagram { name: "api".into() };
            s.call(process, bind, Ok(Reply::Opened(socket.opened())));
            [0, 2].into_iter().for_each(|node| s.took(node, Role::Keeper("api".into())));
            s.wait(2_000);
            s.strike(Fault::ArbiterOut(only(&[if bug && has_crashed { 3 } else { 0 }])));
            s.crash(if bug && !has_crashed { 3 } else { 2 });
            s.wait(4_400);
            s.call(caller, connect(), Err(Failure::ConnectionRefused));
        });
    }
}

#[test]
fn a_reader_at_the_end_is_not_seen_to_outlive_a_fault() {
    planted(ErrorWithoutCause, |s, bug| {
        let [writer, reader, _] = shared(s);
        if !bug {
            s.close(writer);
            s.gets(reader, Ok(Reply::End));
        }
        s.suffer(isolate(1), 2_000);
        s.wait(60_000);
        s.status(reader, Status::default());
        s.call(reader.process, Request::Recover(reader.descriptor), Err(Failure::Lost));
    });
}

#[test]
fn a_move_is_refused_for_a_dead_caller_of_its_datagram_socket_but_not_of_another() {
    planted(RefusalWithoutCause, |s, bug| {
        s.cluster(5);
        let (process, caller) = (s.process(0), s.process(1));
        let reads = Some(StreamId(s.number()));
        let socket = s.new_end(process, Endpoint::Stream { reads, writes: None });
        let bind = Request::BindDatagram { name: "api".into() };
        s.call(process, bind, Ok(Reply::Opened(socket.opened())));
        s.begin(caller, if bug { Request::Connect { name: "other".into() } } else { connect() });
        s.crash(1);
        s.ask(process, 2).end(s, MoveOutcome::Refused(MoveRefusal::PeerUnreachable));
    });
}

#[test]
fn a_move_is_refused_for_the_dead_node_to_which_the_socket_that_it_calls_has_gone() {
    planted(RefusalWithoutCause, |s, bug| {
        s.cluster(5);
        let (process, caller) = (s.process(0), s.process(1));
        let reads = Some(StreamId(s.number()));
        let socket = s.new_end(process, Endpoint::Stream { reads, writes: None });
        let bind = Request::BindDatagram { name: "api".into() };
        s.call(process, bind, Ok(Reply::Opened(socket.opened())));
        let sharer = s.share(socket, 0);
        s.close(socket);
        let moving = s.seal(sharer.process, 3);
        moving.on_target(s, MoveStep::Prepared);
        moving.on_source(s, MoveStep::Committed);
        s.crash(if bug { 4 } else { 3 });
        s.begin(caller, connect());
        s.ask(caller, 2).end(s, MoveOutcome::Refused(MoveRefusal::PeerUnreachable));
    });
}

#[test]
fn a_move_is_called_off_for_a_peer_that_was_killed_but_not_for_a_stranger() {
    planted(RefusalWithoutCause, |s, bug| {
        let ((writer, reader), stranger) = (s.pipe(0, 1), s.process(0));
        let moving = s.ask(reader.process, 2);
        s.on(Node(0), What::Killed { process: if bug { stranger } else { writer.process } });
        s.wait(200);
        moving.end(s, MoveOutcome::Refused(MoveRefusal::NotQuiet));
    });
}
