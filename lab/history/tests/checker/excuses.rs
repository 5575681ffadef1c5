//! A fault elsewhere excuses nothing, however many there are, and no fault excuses for ever.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::connections::{connect, listener};
use crate::script::*;
use crate::sharing::shared;

#[test]
fn a_shared_pipe_does_not_fail_over_while_bystanders_crash() {
    planted(ErrorWithoutCause, |s, bug| {
        let [writer, ..] = shared(s);
        s.crash(2);
        s.crash(if bug { 7 } else { 3 });
        s.wait(4_400);
        s.try_write(writer, Some(Failure::Lost));
    });
}

#[test]
fn saved_records_vanish_after_a_sharers_crash_and_a_blink_elsewhere() {
    for later in [4_400, 600_000] {
        for (blinks, milliseconds) in [(7, 1), (7, 4_000), (3, 1)] {
            fails(ErrorWithoutCause, |s| {
                let [writer, survivor, _] = shared(s);
                (0..1_000).for_each(|_| _ = s.write(writer));
                s.crash(2);
                s.suffer(Fault::Pause(Node(blinks)), milliseconds);
                s.wait(later);
                s.gets(survivor, Err(Failure::Lost));
            });
        }
    }
}

#[test]
fn faults_that_a_reader_was_seen_to_outlive_excuse_nothing() {
    planted(ErrorWithoutCause, |s, bug| {
        let [writer, survivor, _] = shared(s);
        // A sharer that has been given up still gets what was saved before, but nothing later.
        let record = s.write(writer);
        s.suffer(isolate(1), 2_000);
        s.wait(600_000);
        s.read(survivor, &[record]);
        if bug {
            let later = s.write(writer);
            s.read(survivor, &[later]);
        }
        s.gets(survivor, Err(Failure::Lost));
    });
    planted(ErrorWithoutCause, |s, bug| {
        let [_, survivor, _] = shared(s);
        let read = s.begin_read(survivor);
        s.suffer(isolate(1), 2_000);
        s.wait(if bug { 12_000 } else { 2_400 });
        s.end(read, Err(Failure::Lost));
    });
}

#[test]
fn both_copies_fail_but_a_new_one_was_made_in_between_or_should_have_been() {
    for renewed in [false, true] {
        planted(ErrorWithoutCause, |s, bug| {
            let [writer, reader, _] = shared(s);
            s.crash(3);
            s.wait(1_000);
            if bug && renewed {
                s.took(4, Role::Standby(reader.stream()));
            }
            s.wait(if bug && !renewed { 4_100 } else { 2_000 });
            s.crash(2);
            s.wait(4_400);
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn a_dead_sharers_read_takes_more_than_one_message() {
    planted(Gap, |s, bug| {
        let (writer, survivor) = s.socket_pair(true, 0, 1);
        let victim = s.share(survivor, 2);
        let records = [(); 3].map(|()| s.write(writer));
        s.begin_read(victim);
        s.crash(2);
        s.read(survivor, &records[if bug { 2 } else { 1 }..]);
    });
}

type MakePipe = fn(&mut Script) -> (End, End);

/// With two readers, two writers, or both ends on one node.
fn pipes() -> [MakePipe; 3] {
    [
        |s| {
            let [writer, reader, _] = shared(s);
            (writer, reader)
        },
        |s| {
            let (writer, reader) = s.pipe(0, 1);
            (s.share(writer, 2), reader)
        },
        |s| {
            let (writer, reader) = s.pipe(0, 0);
            s.took(1, Role::Mirror(reader.stream()));
            (writer, reader)
        },
    ]
}

#[test]
fn a_read_waits_beside_a_saved_write_while_bystanders_crash() {
    for (pipe, arrives) in pipes().into_iter().flat_map(|pipe| [(pipe, false), (pipe, true)]) {
        planted(Hang, |s, bug| {
            let (writer, reader) = pipe(s);
            let (read, record) = (s.begin_read(reader), s.write(writer));
            s.crash_bystanders(if bug { 600 } else { 4 });
            if arrives {
                s.end(read, data(&[record.whole()]));
            }
        });
    }
}

#[test]
fn a_reader_that_polls_is_turned_away_from_a_saved_write() {
    for (pipe, gap) in pipes().into_iter().flat_map(|pipe| [(pipe, 100), (pipe, 60_000)]) {
        planted(Hang, |s, bug| {
            let (writer, reader) = pipe(s);
            let record = s.write(writer);
            for _ in 0..60 {
                s.wait(gap);
                if bug {
                    s.poll(reader.process, Request::Read { from: reader.descriptor, max: 8 });
                }
            }
            s.read(reader, &[record]);
        });
    }
}

#[test]
fn a_writer_that_polls_is_turned_away_from_a_waiting_reader() {
    planted(Hang, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        if bug {
            s.begin_read(reader);
        }
        for _ in 0..60 {
            let (to, record) = (writer.descriptor, s.record());
            s.poll(writer.process, Request::Write { to, record, pass: vec![], due: 0, tag: 0 });
            s.wait(100);
        }
    });
}

#[test]
fn a_sharer_that_polls_is_given_no_caller() {
    planted(Hang, |s, bug| {
        let ([sharer, _], caller) = (listener(s, "api"), s.process(0));
        s.begin(caller, connect());
        for _ in 0..if bug { 60 } else { 40 } {
            s.poll(sharer.process, Request::Accept(sharer.descriptor));
            s.wait(100);
        }
    });
}

#[test]
fn a_sharer_hears_of_its_writers_death_late_while_others_fail() {
    let others: [fn(&mut Script); 3] = [
        |s| s.crash_bystanders(4),
        |s| s.suffer(Fault::Pause(Node(4)), 4_000),
        |s| s.suffer(Fault::Flaky { from: only(&[7]), to: only(&[8]) }, 4_000),
    ];
    for (other, rounds) in others.into_iter().flat_map(|other| [(other, 2), (other, 148)]) {
        planted(LateError, |s, bug| {
            let [_, reader, _] = shared(s);
            s.share(reader, 4);
            let read = s.begin_read(reader);
            s.crash(0);
            (0..if bug { rounds } else { 1 }).for_each(|_| other(s));
            s.end(read, Err(Failure::WriterLost));
        });
    }
}

#[test]
fn a_sharer_is_not_told_though_its_side_of_a_partition_has_another() {
    planted(LateError, |s, bug| {
        let [_, reader, _] = shared(s);
        s.share(reader, 4);
        let read = s.begin_read(reader);
        let side = vec![Node(1), Node(4)];
        s.strike(Fault::Cut {
            from: Nodes::Only(side.clone()),
            to: Nodes::AllBut(side),
            one_way: false,
        });
        s.wait(if bug { 5_100 } else { 4_900 });
        s.end(read, Err(Failure::Lost));
    });
}

#[test]
fn a_move_between_two_healthy_nodes_is_slow() {
    planted(Hang, |s, bug| {
        let (writer, _) = s.pipe(0, 1);
        let moving = s.ask(writer.process, 2);
        s.crash_bystanders(if bug { 60 } else { 4 });
        moving.on_source(s, MoveStep::Begun { target: Node(2) });
        moving.on_source(s, MoveStep::Frozen { state: STATE });
        moving.run(s, STATE);
        moving.end(s, MoveOutcome::Completed);
    });
}

#[test]
fn a_move_is_refused_for_dead_copies_that_its_process_does_not_await() {
    // A writer is owed nothing, and a reader whose stream has a holder can tell that of its move.
    for is_writer in [false, true] {
        planted(RefusalWithoutCause, |s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            s.copies(reader, 2, 3);
            s.share(reader, 5);
            s.crash(2);
            match bug && !is_writer {
                true => s.took(3, Role::Holder(reader.stream())),
                false => _ = s.crash(3),
            }
            s.wait(20_000);
            let process = if bug && is_writer { writer.process } else { reader.process };
            s.ask(process, 4).end(s, MoveOutcome::Refused(MoveRefusal::PeerUnreachable));
        });
    }
}

#[test]
fn a_move_is_refused_for_a_stream_that_its_process_had_closed_before_the_wait_for_a_verdict() {
    planted(RefusalWithoutCause, |s, bug| {
        let [writer, _, other] = shared(s);
        let reader = s.share(other, 5);
        s.write(writer);
        if bug {
            s.close(reader);
        }
        s.wait(10_000);
        s.crash(3);
        s.strike(Fault::ArbiterOut(Nodes::All));
        s.wait(6_000);
        if !bug {
            s.close(reader);
        }
        s.wait(20_000);
        s.ask(reader.process, 4).end(s, MoveOutcome::Refused(MoveRefusal::NotQuiet));
    });
}

#[test]
fn a_move_is_refused_or_left_unconfirmed_for_a_bystanders_crash() {
    use MoveOutcome::{Refused, Unconfirmed};
    for (outcome, broken, victim) in [
        (Refused(MoveRefusal::NotQuiet), RefusalWithoutCause, 3),
        (Refused(MoveRefusal::PeerUnreachable), RefusalWithoutCause, 3),
        (Unconfirmed, ErrorWithoutCause, 4),
    ] {
        planted(broken, |s, bug| {
            let [writer, ..] = shared(s);
            s.crash(if bug { 7 } else { victim });
            s.ask(writer.process, 4).end(s, outcome);
        });
    }
}

#[test]
fn a_sound_call_fails_as_invalid_or_busy() {
    for failure in [Failure::Invalid, Failure::Busy] {
        fails(RefusalWithoutCause, |s| {
            let (writer, _) = s.pipe(0, 1);
            s.try_write(writer, Some(failure));
        });
    }
    planted(RefusalWithoutCause, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        let request = Request::Read { from: reader.descriptor, max: u32::from(bug) };
        s.call(reader.process, request, Err(Failure::Invalid));
    });
    planted(RefusalWithoutCause, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        if !bug {
            s.begin_read(reader);
        }
        s.call(
            reader.process,
            Request::Spawn { give: vec![reader.descriptor] },
            Err(Failure::Busy),
        );
    });
}

#[test]
fn an_idle_listener_refuses_a_caller_after_two_crashes() {
    planted(RefusalWithoutCause, |s, bug| {
        let ([sharer, _], caller) = (listener(s, "api"), s.process(0));
        let Endpoint::Listener(id) = sharer.endpoint else { panic!("no listener") };
        [3, 4].into_iter().for_each(|node| s.took(node, Role::Matchmaker(id)));
        s.begin(sharer.process, Request::Accept(sharer.descriptor));
        s.crash(3);
        s.crash(if bug { 7 } else { 4 });
        s.call(caller, connect(), Err(Failure::ConnectionRefused));
    });
}

#[test]
fn a_name_is_in_use_long_after_its_listener_closed() {
    planted(RefusalWithoutCause, |s, bug| {
        listener(s, "api").into_iter().for_each(|sharer| s.close(sharer));
        s.crash_bystanders(if bug { 8 } else { 0 });
        let (process, name) = (s.process(0), "api".into());
        s.call(process, Request::Listen { name, messages: false }, Err(Failure::NameInUse));
    });
}

/// Each slows one node down for 9 s.
fn strains() -> [fn(&mut Script, u32); 3] {
    [
        |s, node| s.suffer(Fault::Overload(only(&[node])), 9_000),
        |s, node| s.suffer(Fault::Slow { from: only(&[node]), to: Nodes::All }, 9_000),
        |s, node| {
            for _ in 0..9 {
                let since = s.now;
                s.wait(1_000);
                s.note(What::Overloaded { node: Node(node), since });
            }
        },
    ]
}

#[test]
fn overload_excuses_a_wait_or_a_refusal_only_on_a_node_involved_and_never_a_loss() {
    for strain in strains() {
        planted(Hang, |s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            let (read, record) = (s.begin_read(reader), s.write(writer));
            strain(s, if bug { 2 } else { 1 });
            s.end(read, data(&[record.whole()]));
        });
        for (node, later) in [(2, 0), (0, 5_100)] {
            planted(RefusalWithoutCause, |s, bug| {
                let (writer, _) = s.pipe(0, 1);
                strain(s, if bug { node } else { 0 });
                s.wait(if bug { later } else { 0 });
                s.try_write(writer, Some(Failure::Overloaded));
            });
        }
        fails(ErrorWithoutCause, |s| {
            let [writer, ..] = shared(s);
            (0..4).for_each(|node| strain(s, node));
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

/// The writer's process sends it in a message to a process on n3, and closes it. Returns the receiver.
fn send(s: &mut Script, writer: End, prepare: impl FnOnce(&mut Script, End)) -> (End, Record) {
    let [near, far] = s.socket();
    let (ours, theirs) = (s.new_end(writer.process, near), s.new_end(writer.process, far));
    let pair = Reply::Pair(ours.opened(), theirs.opened());
    s.call(writer.process, Request::SocketPair { messages: true }, Ok(pair));
    let receiver = s.hand_to(theirs, 3);
    prepare(s, receiver);
    let record = s.record();
    let sending = s.begin_write(ours, record, &[writer]);
    s.end(sending, Ok(Reply::Saved { redirects: 0 }));
    s.close(writer);
    (receiver, record)
}

fn receive_lost(s: &mut Script, writer: End, (receiver, record): (End, Record)) {
    s.wait(1_000);
    let passed = s.new_end(receiver.process, writer.endpoint);
    let (len, pieces) = (record.len, vec![record.whole()]);
    s.gets(receiver, Ok(Reply::Data { len, pieces, passed: vec![passed.opened()] }));
    s.try_write(passed, Some(Failure::Lost));
}

#[test]
fn the_crash_of_a_sender_long_ago_does_not_excuse_the_loss_of_a_passed_end() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, _reader) = s.pipe(0, 1);
        let message = send(s, writer, |_, _| ());
        s.wait(if bug { 60_000 } else { 1_000 });
        s.crash(0);
        receive_lost(s, writer, message);
    });
}

#[test]
fn the_crash_of_one_sharer_of_its_stream_does_not_excuse_the_loss_of_a_passed_end() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        if bug {
            s.copies(reader, 2, 4);
            s.share(reader, 2);
        }
        let message = send(s, writer, |_, _| ());
        s.wait(60_000);
        s.crash(1);
        receive_lost(s, writer, message);
    });
}

/// One that dies in a read may have been granted the message.
#[test]
fn the_crash_of_an_idle_sharer_does_not_excuse_the_loss_of_an_end_in_a_message_for_it() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        send(s, writer, |s, receiver| {
            s.copies(receiver, 3, 4);
            let sharer = s.share(receiver, 2);
            if !bug {
                s.begin_read(sharer);
            }
        });
        s.wait(if bug { 60_000 } else { 1 });
        s.crash(2);
        s.wait(4_400);
        s.gets(reader, Err(Failure::WriterLost));
    });
}

/// A listener comes out of a message lost only if a reader of that message was given up.
#[test]
fn a_fault_of_a_sole_receiver_does_not_excuse_the_loss_of_a_passed_listener() {
    planted(ErrorWithoutCause, |s, bug| {
        let [sharer, _] = listener(s, "api");
        let [near, far] = s.socket();
        let (ours, theirs) = (s.new_end(sharer.process, near), s.new_end(sharer.process, far));
        let pair = Reply::Pair(ours.opened(), theirs.opened());
        s.call(sharer.process, Request::SocketPair { messages: true }, Ok(pair));
        let receiver = s.hand_to(theirs, 3);
        let record = s.record();
        let sending = s.begin_write(ours, record, &[sharer]);
        s.end(sending, Ok(Reply::Saved { redirects: 0 }));
        s.suffer(isolate(3), 2_000);
        let passed = s.new_end(receiver.process, sharer.endpoint);
        s.gets(
            receiver,
            Ok(Reply::Data {
                len: record.len,
                pieces: vec![record.whole()],
                passed: vec![passed.opened()],
            }),
        );
        if bug {
            s.call(passed.process, Request::Accept(passed.descriptor), Err(Failure::Lost));
        }
    });
}

#[test]
fn a_duplicate_lacks_a_second_node_though_its_own_is_not_cut_off() {
    let refused = |s: &mut Script, end: End| {
        s.call(end.process, Request::Duplicate(end.descriptor), Err(Failure::NoSecondNode))
    };
    planted(RefusalWithoutCause, |s, bug| {
        s.cluster(4);
        let (_, reader) = s.pipe(1, 1);
        s.strike(isolate(if bug { 2 } else { 1 }));
        s.wait(20_000);
        refused(s, reader);
    });
    planted(RefusalWithoutCause, |s, bug| {
        s.cluster(4);
        let (_, reader) = s.pipe(1, 1);
        s.suffer(isolate(1), 20_000);
        s.wait(if bug { 5_100 } else { 4_900 });
        refused(s, reader);
    });
}
