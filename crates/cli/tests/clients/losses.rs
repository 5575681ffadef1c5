//! Clients and nodes that die.

use std::io::{ErrorKind, Read};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use driftline_client::{Cause, Direction, Framing, Interest, Stream};
use driftline_cluster::Plan;
use driftline_faults::Cluster;
use driftline_local::DATA_BYTES_MAX;
use driftline_node::control::Request;

use crate::rig::{Rig, cause, pattern, role};

crate::tests! {
    a_killed_client_is_lost_after_its_saved_bytes,
    a_panic_or_an_abort_loses_one_stream,
    a_program_that_cannot_start_is_lost,
    a_dead_node_fails_every_call,
    a_killed_process_gets_an_error,
    a_dead_peer_makes_writes_unknown_and_then_refused,
    a_step_that_fails_loses_what_it_held,
    paused_senders_cost_a_healthy_one_nothing_but_time,
}

#[track_caller]
fn is_cut_short_after(mut stream: &Stream, saved: &[u8]) {
    let mut read = Vec::new();
    let error = stream.read_to_end(&mut read).unwrap_err();
    assert_eq!((error.kind(), &read[..]), (ErrorKind::ConnectionReset, saved));
    assert_eq!(cause(Err::<(), _>(error)), Cause::WriterLost);
    assert!(stream.receive(1).unwrap().is_none());
    assert_eq!(stream.status().unwrap().writers_lost, 1);
}

fn a_killed_client_is_lost_after_its_saved_bytes() {
    let rig = Rig::start();
    let node = rig.node(0);
    let from = node.open_fifo("last words", Direction::Read).unwrap();
    let mut writer = rig.run(1, &mut role("lingerer"));
    writer.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    drop(writer);
    assert_eq!(node.wait(&[(from.as_ref(), Interest::Loss)], None).unwrap(), [0]);
    is_cut_short_after(&from, b"saved");
}

fn a_panic_or_an_abort_loses_one_stream() {
    let rig = Rig::start();
    let node = rig.node(0);
    let (from, to) = node.pipe().unwrap();
    let writer = thread::spawn(move || {
        to.send(b"half").unwrap();
        std::panic::resume_unwind(Box::new(()));
    });
    assert!(writer.join().is_err());
    is_cut_short_after(&from, b"half");

    let (from, to) = node.pipe().unwrap();
    let all = pattern(3 << 20);
    all.chunks(1 << 20).for_each(|chunk| to.write_ahead(chunk.to_vec()).unwrap());
    to.abort();
    is_cut_short_after(&from, &all[..1 << 20]);
}

fn a_program_that_cannot_start_is_lost() {
    let rig = Rig::start();
    let node = rig.node(0);
    for program in ["/no/such/program", "true"] {
        let (from, to) = node.pipe().unwrap();
        node.spawn(&Command::new(program), vec![to.into()], Some("n1")).unwrap();
        is_cut_short_after(&from, b"");
    }
    let log = std::fs::read_to_string(rig.0.node(1).log).unwrap();
    assert!(log.contains("cannot run /no/such/program"), "{log}");
}

fn a_dead_node_fails_every_call() {
    let rig = Rig::start();
    let node = rig.node(0);
    let (from, to) = node.pipe().unwrap();
    let listener = node.listen("idle", Framing::Bytes, 1).unwrap();
    let unread = node.open_fifo("unread", Direction::Write).unwrap();
    unread.write_ahead("in flight").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(cause(from.receive(1)), Cause::Disconnected));
        scope.spawn(|| assert_eq!(cause(listener.accept()), Cause::Disconnected));
        scope.spawn(|| assert_eq!(cause(unread.saved()), Cause::Unknown));
        rig.0.kill(0);
    });
    assert_eq!(cause(to.send(b"refused")), Cause::Disconnected);
}

fn a_killed_process_gets_an_error() {
    let rig = Rig::start();
    let [(node, near), (_, far)] = rig.connected(0, 1, Framing::Bytes);
    rig.ask(0, Request::Kill(node.process().to_string().parse().unwrap()));
    assert_eq!(cause(near.receive(1)), Cause::Disconnected);
    is_cut_short_after(&far, b"");
}

fn a_dead_peer_makes_writes_unknown_and_then_refused() {
    let rig = Rig::start();
    let [(_, near), _far] = rig.connected(0, 1, Framing::Bytes);
    near.send(b"saved").unwrap();
    rig.0.pause(1);
    assert_eq!(cause(near.send(b"in doubt")), Cause::Unknown);
    assert_eq!(cause(near.send(b"refused")), Cause::Lost);
    assert!(near.status().unwrap().writing_lost);
}

fn a_step_that_fails_loses_what_it_held() {
    let rig = Rig::start();
    let node = rig.node(0);
    let _listener = node.listen("service", Framing::Bytes, 1).unwrap();
    let _server = rig.run(1, role("server").stderr(Stdio::null()));
    node.open_fifo("go", Direction::Write).unwrap().send(b"!").unwrap();
    let connection = node.connect_to("service", None).unwrap();
    connection.half_close(Direction::Write).unwrap();
    is_cut_short_after(&connection, b">");
}

/// They stop halfway through huge frames, with all of the receiver's room. The healthy node's second
/// attach waits behind its own huge write, and has a deadline.
fn paused_senders_cost_a_healthy_one_nothing_but_time() {
    let rig = Rig(Cluster::start(Plan::new(5, env!("CARGO_BIN_EXE_driftline").into())).unwrap());
    let huge = &pattern(DATA_BYTES_MAX);
    let (receiver, healthy) = (rig.node(0), rig.node(4));
    let inbox = receiver.bind_datagram("inbox").unwrap();
    let first = healthy.connect_to("inbox", None).unwrap();
    let floods = [1, 2, 3].repeat(10).into_iter();
    let floods: Vec<_> = floods.map(|from| rig.connected(from, 0, Framing::Messages)).collect();
    let second = thread::scope(|scope| {
        for [(_, near), (_, far)] in &floods {
            scope.spawn(|| while near.send(huge).is_ok() {});
            scope.spawn(|| while far.receive(1).is_ok_and(|message| message.is_some()) {});
        }
        thread::sleep(Duration::from_secs(1));
        (1..=3).for_each(|node| rig.0.pause(node));
        thread::sleep(Duration::from_millis(100));
        first.write_ahead(huge.clone()).unwrap();
        let second = healthy.connect_to("inbox", None);
        (1..=3).for_each(|node| rig.0.kill(node));
        second
    });
    assert!(inbox.receive(1).unwrap().unwrap().data == *huge);
    second.unwrap().send(b"me too").unwrap();
    assert_eq!(inbox.receive(1).unwrap().unwrap().data, &b"me too"[..]);
}
