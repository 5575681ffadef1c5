//! Clients that are malformed, greedy or stalled. Each test has an honest one beside them.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use driftline_client::{Cause, DATA_BYTES_MAX, Framing, Node};
use driftline_local::{Kind, VERSION};
use driftline_node::Config;
use driftline_node::control::Client;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::rig::{PATIENCE, Rig, cause, eventually, pattern};

crate::tests! {
    malformed_clients_are_told_why_and_dropped,
    writes_that_nobody_reads_are_bounded,
    replies_that_nobody_takes_are_bounded,
    frames_that_never_end_are_bounded,
    descriptors_are_bounded,
    passed_descriptors_are_bounded,
    clients_are_bounded,
    a_node_that_is_out_of_descriptors_says_so,
}

pub fn frame(kind: Kind, numbers: &[u64], data: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    driftline_local::head(kind, numbers, data.len(), &mut frame);
    [&frame, data].concat()
}

pub fn hello() -> Vec<u8> {
    frame(Kind::Hello, &[VERSION, 0, 0], b"/\0hostile\0")
}

fn greeted(rig: &Rig) -> UnixStream {
    let mut socket = UnixStream::connect(rig.socket(0)).unwrap();
    socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    socket.write_all(&hello()).unwrap();
    socket
}

/// The node serves an honest client's largest write, and has stayed within twice its budget.
fn is_unharmed(rig: &Rig) {
    let [(_, near), (_, far)] = rig.connected(0, 1, Framing::Messages);
    let all = pattern(DATA_BYTES_MAX);
    for (to, from) in [(&near, &far), (&far, &near)] {
        std::thread::scope(|scope| {
            scope.spawn(|| to.send(&all).unwrap());
            assert!(from.receive(1).unwrap().unwrap().data == all);
        });
    }
    let peak = rig.peak_bytes(0);
    assert!(peak < 2 * Config::BUDGET_BYTES_DEFAULT, "{peak} bytes");
}

fn malformed_clients_are_told_why_and_dropped() {
    let rig = Rig::start();
    let after_hello = |bytes: &[u8]| [&hello(), bytes].concat();
    for (bytes, phrase) in [
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "unknown kind"),
        (frame(Kind::Hello, &[VERSION + 1], b""), "version"),
        (frame(Kind::Hello, &[VERSION, 1, u64::MAX], b"/\0x\0"), "command"),
        (frame(Kind::Pipe, &[], b""), "out of place"),
        (after_hello(&hello()), "out of place"),
        (after_hello(&frame(Kind::Restored, &[], b"")), "out of place"),
        (after_hello(&frame(Kind::Shutdown, &[0, 2], b"")), "wrong contents"),
        (after_hello(&[255, 255, 255, 255, Kind::State as u8, 0, 0, 0]), "the limit is"),
    ] {
        let (mut socket, mut heard) = (UnixStream::connect(rig.socket(0)).unwrap(), Vec::new());
        socket.write_all(&bytes).unwrap();
        socket.read_to_end(&mut heard).unwrap();
        assert!(String::from_utf8_lossy(&heard).contains(phrase), "{phrase}: {heard:?}");
    }
    assert!(rig.look_for(|_| true).is_none());
    is_unharmed(&rig);
}

/// The core takes one write for each stream, however full it is. This offers 1 GiB of those.
fn writes_that_nobody_reads_are_bounded() {
    let rig = Rig::start();
    let (mut socket, data) = (greeted(&rig), vec![1; DATA_BYTES_MAX]);
    socket.set_write_timeout(None).unwrap();
    for pipe in 0..256 {
        socket.write_all(&frame(Kind::Pipe, &[], b"")).unwrap();
        socket.write_all(&frame(Kind::Write, &[2 * pipe + 1, u64::MAX, 0], &data)).unwrap();
    }
    is_unharmed(&rig);
}

/// It asks for 1 GiB, which an honest client supplies, and never reads its socket.
fn replies_that_nobody_takes_are_bounded() {
    let rig = Rig::start();
    let (mut socket, data) = (greeted(&rig), vec![1; 1 << 20]);
    socket.write_all(&frame(Kind::OpenFifo, &[0], b"flood")).unwrap();
    let to = rig.node(1).open_fifo("flood", driftline_client::Direction::Write).unwrap();
    to.send(b"it is open").unwrap();
    socket.write_all(&frame(Kind::Read, &[0, u64::MAX, 1 << 20], b"").repeat(1024)).unwrap();
    assert!((0..1024).any(|_| to.send(&data).is_err()));
    eventually("its end", || rig.look_for(|it| it.command == "hostile").is_none().then_some(()));
    is_unharmed(&rig);
}

fn frames_that_never_end_are_bounded() {
    let rig = Rig::start();
    let whole = frame(Kind::Write, &[0, 0, 0], &vec![1; DATA_BYTES_MAX]);
    let stall = |mut socket: UnixStream| {
        socket.write_all(&whole[..whole.len() - 1]).ok();
        socket
    };
    let _sockets: Vec<_> = std::thread::scope(|scope| {
        let stalling: Vec<_> = (0..160).map(|_| scope.spawn(|| stall(greeted(&rig)))).collect();
        stalling.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    is_unharmed(&rig);
}

fn descriptors_are_bounded() {
    let rig = Rig::start();
    let node = rig.node(0);
    let mut pipes: Vec<_> = std::iter::from_fn(|| node.pipe().ok()).take(40_000).collect();
    assert_eq!(cause(node.pipe()), Cause::TooManyDescriptors);
    is_unharmed(&rig);
    let (from, to) = pipes.pop().unwrap();
    from.close().unwrap();
    to.abort();
    node.pipe().unwrap();
}

/// A listener's descriptor takes no reference, so the node's own limit would never stop this.
fn passed_descriptors_are_bounded() {
    let rig = Rig::start();
    let [(node, near), (_, far)] = rig.connected(0, 1, Framing::Messages);
    let listener = node.listen("passed", Framing::Bytes, 1).unwrap();
    let mut kept = Vec::new();
    let refusal = (0..200).find_map(|_| {
        near.send_with(b"!", &[listener.as_ref(); 250]).unwrap();
        far.receive(1).map(|message| kept.push(message)).err()
    });
    assert_eq!(refusal.map(|error| error.cause()), Some(Cause::TooManyDescriptors));
}

fn clients_are_bounded() {
    let rig = Rig::start();
    let connect = || Node::connect_at(rig.socket(0));
    let mut nodes: Vec<_> = std::iter::from_fn(|| connect().ok()).take(1024).collect();
    let refusal = connect().err().unwrap().to_string();
    assert!(refusal.contains("clients already"), "{refusal}");
    nodes.pop().unwrap().exit().unwrap();
    is_unharmed(&rig);
}

fn a_node_that_is_out_of_descriptors_says_so() {
    let rig = Rig::start();
    let _linked = rig.connected(0, 1, Framing::Bytes);
    let pid = rig.0.node(0).pid.unwrap();
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let limit = |current| {
        prlimit(Pid::from_raw(pid as i32), Resource::Nofile, Rlimit { current, maximum }).unwrap()
    };
    limit(Some(open + 8));
    // The node may free a descriptor of its own at any time, so each kind of caller fills it up anew.
    let (mut clients, mut controls) = (Vec::new(), Vec::new());
    let refusal = loop {
        match Node::connect_at(rig.socket(0)) {
            Ok(client) => clients.push(client),
            Err(error) => break error.to_string(),
        }
    };
    assert!(refusal.contains("out of file descriptors"), "{refusal}");
    let refusal = loop {
        let mut control = Client::connect(&rig.0.node(0).socket).unwrap();
        match control.info(PATIENCE) {
            Ok(_) => controls.push(control),
            Err(error) => break error.to_string(),
        }
    };
    assert!(refusal.contains("out of file descriptors"), "{refusal}");
    limit(maximum);
    rig.node(0).pipe().unwrap();
}
