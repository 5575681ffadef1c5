//! Listeners, names, and TCP clients outside the cluster.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::script::*;

pub const DOOR: u32 = 5;

/// Sharers on n1 and n2.
pub fn listener(s: &mut Script, name: &str) -> [End; 2] {
    let (process, id) = (s.process(1), ListenerId(s.number()));
    [1, 2].into_iter().for_each(|node| s.took(node, Role::Keeper(name.into())));
    let end = s.new_end(process, Endpoint::Listener(id));
    let request = Request::Listen { name: name.into(), messages: false };
    s.call(process, request, Ok(Reply::Opened(end.opened())));
    [end, s.share(end, 2)]
}

fn open(s: &mut Script, process: ProcessId, request: Request, endpoint: Endpoint) -> End {
    let end = s.new_end(process, endpoint);
    s.call(process, request, Ok(Reply::Opened(end.opened())));
    end
}

fn accept(s: &mut Script, sharer: End, endpoint: Endpoint) -> End {
    open(s, sharer.process, Request::Accept(sharer.descriptor), endpoint)
}

fn open_fifo(s: &mut Script, node: u32) {
    let (process, end) = (s.process(node), Direction::Read);
    let endpoint = Endpoint::Stream { reads: Some(StreamId(1)), writes: None };
    open(s, process, Request::OpenFifo { name: "fifo".into(), end }, endpoint);
    s.took(node, Role::Keeper("fifo".into()));
}

pub fn connect() -> Request {
    Request::Connect { name: "api".into() }
}

/// A TCP client, and the record that it sent.
pub fn dial(s: &mut Script) -> (End, Record) {
    let (process, [endpoint, _]) = (s.process(Node::OUTSIDE.0), s.socket());
    let client = open(s, process, Request::Dial { name: "api".into(), door: Node(DOOR) }, endpoint);
    (client, s.write(client))
}

pub fn serve(s: &mut Script, sharer: End, request: Record) -> End {
    let [endpoint, _] = s.socket();
    let worker = accept(s, sharer, endpoint);
    s.read(worker, &[request]);
    let echo = s.begin_write(worker, request, &[]);
    s.end(echo, Ok(Reply::Saved { redirects: 0 }));
    worker
}

#[test]
fn a_connection_is_accepted_twice_or_never_or_by_another_listener() {
    for broken in [AcceptedTwice, NeverAccepted, Misrouted] {
        planted(broken, |s, bug| {
            let ([one, other], [stranger, _]) = (listener(s, "api"), listener(s, "other"));
            let (caller, [near, far]) = (s.process(0), s.socket());
            open(s, caller, connect(), near);
            let acceptors = match broken {
                _ if !bug => vec![one],
                AcceptedTwice => vec![one, other],
                Misrouted => vec![stranger],
                _ => vec![],
            };
            for sharer in acceptors {
                accept(s, sharer, far);
            }
        });
    }
}

#[test]
fn a_connection_is_refused_while_a_sharer_lives() {
    planted(RefusalWithoutCause, |s, bug| {
        let [one, _] = listener(s, "api");
        if !bug {
            s.close(one);
        }
        s.crash(2);
        s.wait(1_000);
        let caller = s.process(0);
        s.call(caller, connect(), Err(Failure::ConnectionRefused));
    });
}

#[test]
fn a_new_process_is_refused_only_while_an_older_cut_is_in_force() {
    planted(RefusalWithoutCause, |s, bug| {
        listener(s, "api");
        s.wait(1_000);
        let cut_off = s.strike(isolate(0));
        s.wait(3_000);
        if bug {
            s.heal(cut_off);
        }
        s.wait(100);
        let caller = s.process(0);
        s.call(caller, connect(), Err(Failure::ConnectionRefused));
    });
}

#[test]
fn a_connection_waits_beside_an_idle_sharer() {
    for outside in [false, true] {
        planted(Hang, |s, bug| {
            let [one, _] = listener(s, "api");
            if outside {
                dial(s);
            } else {
                let caller = s.process(0);
                s.begin(caller, connect());
            }
            if bug {
                s.begin(one.process, Request::Accept(one.descriptor));
            }
            s.wait(6_000);
        });
    }
}

#[test]
fn a_clients_connection_is_served_twice() {
    planted(AcceptedTwice, |s, bug| {
        let [one, other] = listener(s, "api");
        let (client, request) = dial(s);
        let worker = serve(s, one, request);
        if bug {
            let [endpoint, _] = s.socket();
            let second = accept(s, other, endpoint);
            s.read(second, &[request]);
        }
        s.migrate(worker.process, 3);
        s.read(client, &[request]);
        s.close(client);
        s.gets(worker, Ok(Reply::End));
        s.close(worker);
    });
}

#[test]
fn a_client_gets_another_clients_reply() {
    planted(Misrouted, |s, bug| {
        let [sharer, _] = listener(s, "api");
        let [(client, mine), (_, theirs)] = [dial(s), dial(s)];
        serve(s, sharer, mine);
        serve(s, sharer, theirs);
        s.read(client, &[if bug { theirs } else { mine }]);
    });
}

#[test]
fn a_client_is_reset_only_if_its_door_or_its_worker_fails() {
    for victim in [DOOR, 1] {
        planted(ErrorWithoutCause, |s, bug| {
            let [sharer, _] = listener(s, "api");
            let (client, request) = dial(s);
            serve(s, sharer, request);
            s.crash(if bug { 2 } else { victim });
            s.read(client, &[request]);
            s.gets(client, Err(Failure::Lost));
        });
    }
}

#[test]
fn a_dead_door_looks_like_a_clean_close() {
    planted(CrashLookedClean, |s, bug| {
        let [sharer, _] = listener(s, "api");
        let (client, request) = dial(s);
        serve(s, sharer, request);
        s.read(client, &[request]);
        s.crash(DOOR);
        s.gets(client, if bug { Ok(Reply::End) } else { Err(Failure::Lost) });
    });
}

#[test]
fn a_client_is_not_told_that_its_worker_died() {
    planted(LateError, |s, bug| {
        let [sharer, _] = listener(s, "api");
        let (client, request) = dial(s);
        serve(s, sharer, request);
        s.read(client, &[request]);
        let read = s.begin_read(client);
        s.crash(1);
        s.wait(if bug { 5_100 } else { 4_900 });
        s.end(read, Err(Failure::Lost));
    });
}

#[test]
fn a_named_pipes_next_writer_does_not_excuse_a_read_that_outwaited_the_loss_of_the_last() {
    for second_reader in [false, true] {
        planted(LateError, |s, bug| {
            let stream = Some(StreamId(1));
            let open_on = |s: &mut Script, node, end, reads, writes| {
                let (process, request) =
                    (s.process(node), Request::OpenFifo { name: "fifo".into(), end });
                open(s, process, request, Endpoint::Stream { reads, writes })
            };
            let reader = open_on(s, 0, Direction::Read, stream, None);
            open_on(s, 1, Direction::Write, None, stream);
            s.crash(1);
            let early = bug.then(|| s.begin_read(reader));
            s.wait(60_000);
            if second_reader {
                open_on(s, 3, Direction::Read, stream, None);
            }
            let writer = open_on(s, 2, Direction::Write, None, stream);
            let read = early.unwrap_or_else(|| s.begin_read(reader));
            let record = s.write(writer);
            s.end(read, data(&[record.whole()]));
        });
    }
}

#[test]
fn a_named_pipe_waits_for_its_first_writer() {
    planted(EarlyEnd, |s, bug| {
        let ([reader, writer], stream) = ([s.process(0), s.process(1)], Some(StreamId(1)));
        let fifo = |end| Request::OpenFifo { name: "fifo".into(), end };
        let reader = open(
            s,
            reader,
            fifo(Direction::Read),
            Endpoint::Stream { reads: stream, writes: None },
        );
        let read = s.begin_read(reader);
        s.wait(60_000);
        if !bug {
            let endpoint = Endpoint::Stream { reads: None, writes: stream };
            let writer = open(s, writer, fifo(Direction::Write), endpoint);
            s.close(writer);
        }
        s.end(read, Ok(Reply::End));
    });
}

#[test]
fn a_datagram_socket_never_ends() {
    planted(EarlyEnd, |s, bug| {
        let ([reader, writer], stream) = ([s.process(0), s.process(1)], Some(StreamId(1)));
        let bind = Request::BindDatagram { name: "api".into() };
        let reader = open(s, reader, bind, Endpoint::Stream { reads: stream, writes: None });
        let writer = open(s, writer, connect(), Endpoint::Stream { reads: None, writes: stream });
        let record = s.write(writer);
        s.close(writer);
        s.read(reader, &[record]);
        let read = s.begin_read(reader);
        s.wait(60_000);
        if bug {
            s.end(read, Ok(Reply::End));
        }
    });
}

#[test]
fn a_connection_that_was_called_off_is_accepted() {
    planted(RefusedButDelivered, |s, bug| {
        let ([sharer, _], caller, [_, far]) = (listener(s, "api"), s.process(0), s.socket());
        let call = s.begin(caller, connect());
        if bug {
            s.cancel(call);
            s.end(call, Err(Failure::Cancelled));
        }
        s.crash(0);
        accept(s, sharer, far);
    });
}

#[test]
fn a_name_leads_to_a_dead_node_for_longer_only_if_the_arbiter_was_out() {
    planted(RefusalWithoutCause, |s, bug| {
        open_fifo(s, 1);
        let crash = s.crash(1);
        s.heal(crash);
        s.wait(if bug { 16_000 } else { 4_000 });
        s.suffer(Fault::ArbiterOut(Nodes::All), 20_000);
        s.wait(6_000);
        let (caller, end) = (s.process(0), Direction::Read);
        s.call(caller, Request::OpenFifo { name: "fifo".into(), end }, Err(Failure::Lost));
    });
}

#[test]
fn a_name_gets_a_second_listener_only_if_it_has_lapsed() {
    planted(Misrouted, |s, bug| {
        listener(s, "api");
        s.suffer(Fault::ArbiterOut(only(if bug { &[3] } else { &[1, 2] })), 20_000);
        listener(s, "api");
    });
}

#[test]
fn a_listener_that_has_lost_its_name_is_told_in_time() {
    planted(Hang, |s, bug| {
        let [old, _] = listener(s, "api");
        let accept = s.begin(old.process, Request::Accept(old.descriptor));
        s.suffer(Fault::ArbiterOut(only(&[1, 2])), 20_000);
        let (rival, endpoint) = (s.process(3), Endpoint::Listener(ListenerId(s.number())));
        open(s, rival, Request::Listen { name: "api".into(), messages: false }, endpoint);
        s.wait(if bug { 5_100 } else { 4_900 });
        s.end(accept, Err(Failure::Lost));
    });
}

#[test]
fn a_listener_is_lost_only_to_a_namesake() {
    planted(ErrorWithoutCause, |s, bug| {
        let [old, _] = listener(s, "api");
        s.suffer(Fault::ArbiterOut(only(&[1, 2])), 20_000);
        listener(s, if bug { "other" } else { "api" });
        s.call(old.process, Request::Accept(old.descriptor), Err(Failure::Lost));
    });
}

#[test]
fn a_rival_that_found_the_name_in_use_explains_no_refusal() {
    planted(RefusalWithoutCause, |s, bug| {
        listener(s, "api");
        s.suffer(Fault::ArbiterOut(only(&[1, 2])), 20_000);
        let (rival, caller) = (s.process(3), s.process(0));
        s.wait(6_000);
        let listen = Request::Listen { name: "api".into(), messages: false };
        s.call(rival, listen, Err(Failure::NameInUse));
        if bug {
            s.call(caller, connect(), Err(Failure::ConnectionRefused));
        }
    });
}

#[test]
fn a_connection_is_refused_beside_a_namesake_only_if_a_listener_closes() {
    planted(RefusalWithoutCause, |s, bug| {
        let (namesake, caller) = (displace_a_listener(s), s.process(0));
        s.wait(6_000);
        let call = s.begin(caller, connect());
        namesake.into_iter().filter(|_| !bug).for_each(|sharer| s.close(sharer));
        s.end(call, Err(Failure::ConnectionRefused));
    });
}

/// Returns the sharers of the listener that has taken its name.
fn displace_a_listener(s: &mut Script) -> [End; 2] {
    let old = listener(s, "api");
    s.suffer(Fault::ArbiterOut(only(&[1, 2])), 20_000);
    let new = listener(s, "api");
    for sharer in old {
        s.call(sharer.process, Request::Accept(sharer.descriptor), Err(Failure::Lost));
    }
    new
}

#[test]
fn a_grant_dies_only_with_the_node_that_made_the_connection() {
    planted(NeverAccepted, |s, bug| {
        let ([sharer, _], caller, [near, _]) = (listener(s, "api"), s.process(0), s.socket());
        s.begin(sharer.process, Request::Accept(sharer.descriptor));
        let socket = open(s, caller, connect(), near);
        s.migrate(caller, 3);
        s.crash(if bug { 4 } else { 0 });
        s.close(socket);
        s.wait(6_000);
    });
}

#[test]
fn a_datagram_socket_loses_its_name_only_to_an_outage_of_its_keeper() {
    planted(RefusalWithoutCause, |s, bug| {
        let ([reader, caller], reads) = ([s.process(0), s.process(1)], Some(StreamId(1)));
        let bind = Request::BindDatagram { name: "api".into() };
        let reader = open(s, reader, bind, Endpoint::Stream { reads, writes: None });
        s.share(reader, 0);
        s.took(if bug { 0 } else { 2 }, Role::Keeper("api".into()));
        s.suffer(Fault::ArbiterOut(only(&[2, 3])), 11_000);
        s.call(caller, connect(), Err(Failure::NoSuchName));
    });
}

#[test]
fn a_sharer_whose_source_died_in_its_move_is_out_of_service_only_without_the_arbiter() {
    planted(RefusalWithoutCause, |s, bug| {
        let ([sharer, other], caller) = (listener(s, "api"), s.process(0));
        s.close(other);
        s.wait(6_000);
        let source = s.place(sharer.process).0;
        let moving = s.seal(sharer.process, 3);
        moving.on_target(s, MoveStep::Prepared);
        s.crash(source);
        if !bug {
            s.strike(Fault::ArbiterOut(only(&[3])));
        }
        s.call(caller, connect(), Err(Failure::ConnectionRefused));
    });
}

#[test]
fn a_bystanders_crash_leaves_an_open_fifos_name_alone() {
    planted(RefusalWithoutCause, |s, bug| {
        open_fifo(s, 1);
        s.crash(if bug { 2 } else { 1 });
        let (caller, end) = (s.process(0), Direction::Write);
        s.call(caller, Request::OpenFifo { name: "fifo".into(), end }, Err(Failure::Lost));
    });
}

#[test]
fn only_a_keepers_crash_holds_the_name_of_a_fifo_that_its_reader_closed() {
    planted(RefusalWithoutCause, |s, bug| {
        let (process, name, end) = (s.process(1), "fifo", Direction::Read);
        let endpoint = Endpoint::Stream { reads: Some(StreamId(1)), writes: None };
        let reader = open(s, process, Request::OpenFifo { name: name.into(), end }, endpoint);
        s.took(if bug { 3 } else { 2 }, Role::Keeper(name.into()));
        s.crash(2);
        s.close(reader);
        let caller = s.process(0);
        s.call(caller, Request::OpenFifo { name: name.into(), end }, Err(Failure::Lost));
    });
}

#[test]
fn a_connection_waits_beside_an_idle_sharer_on_its_own_side_of_a_partition() {
    planted(Hang, |s, bug| {
        let [sharer, _] = listener(s, "api");
        s.strike(Fault::Cut { from: only(&[0, 1]), to: only(&[2, 3]), one_way: false });
        let caller = s.process(if bug { 0 } else { 3 });
        s.begin(sharer.process, Request::Accept(sharer.descriptor));
        s.begin(caller, connect());
        s.wait(7_600);
    });
}

/// A FIFO ends only for a reader that looks between two writers.
#[test]
fn a_reader_that_looks_before_the_next_writer_comes_is_told_of_the_last() {
    planted(LateError, |s, bug| {
        let stream = Some(StreamId(1));
        let fifo = |s: &mut Script, node, end| {
            let (reads, writes) =
                if end == Direction::Read { (stream, None) } else { (None, stream) };
            let (process, request) =
                (s.process(node), Request::OpenFifo { name: "fifo".into(), end });
            open(s, process, request, Endpoint::Stream { reads, writes })
        };
        let reader = fifo(s, 0, Direction::Read);
        fifo(s, 1, Direction::Write);
        s.suffer(isolate(1), 8_000);
        s.wait(1_000);
        let early = bug.then(|| s.begin_read(reader));
        s.wait(2_000);
        let next = fifo(s, 2, Direction::Write);
        let record = s.write(next);
        let read = early.unwrap_or_else(|| s.begin_read(reader));
        s.end(read, data(&[record.whole()]));
    });
}
