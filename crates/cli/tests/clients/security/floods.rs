//! Bob sends valid input as fast as a node takes it, at each place that takes any.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use driftline_codec::PROTOCOL_VERSION;
use driftline_local::Kind;

use super::*;
use crate::hostile::{frame, hello};

crate::tests! {
    the_version_is_said_only_once,
    a_pipeline_outlasts_floods_of_valid_input_and_the_log_names_their_user,
    a_state_that_no_move_waits_for_takes_no_memory,
    frames_that_fill_a_node_show_in_its_status,
}

const THREADS: usize = 3;

fn version() -> [u8; 4] {
    (0xd71f << 16 | PROTOCOL_VERSION).to_le_bytes()
}

fn request(number: u64, request: Request) -> Vec<u8> {
    let body = driftline_codec::encode(&(number, request)).unwrap();
    [&(body.len() as u32).to_le_bytes(), &body[..]].concat()
}

/// Words that complete no request would otherwise be read for as long as they came.
fn the_version_is_said_only_once() {
    let rig = Rig::with(USERS);
    let mut socket = BOB.does(|| UnixStream::connect(rig.0.node(1).socket)).unwrap();
    let words = version().repeat(1 << 16);
    assert!((0..64).any(|_| socket.write_all(&words).is_err()), "the node read 16 MiB of them");
    let is_it = |line: &&str| line.contains("dropped a control client");
    let line =
        eventually("its complaint", || log_of(&rig, 1).lines().find(is_it).map(String::from));
    assert_says(line, "user=61002");
}

/// Sends `opening` and then `body` without end, throwing the replies away. If the node hangs up, or
/// there is no body, it connects again.
fn flood(path: &Path, opening: &[u8], body: &[u8], over: &AtomicBool) {
    let body = body.repeat((64 << 10) / body.len().max(1));
    while !over.load(Ordering::Relaxed) {
        let Ok(mut socket) = UnixStream::connect(path) else { continue };
        if socket.write_all(opening).is_err() || body.is_empty() {
            continue;
        }
        let mut replies = socket.try_clone().unwrap();
        thread::scope(|scope| {
            scope.spawn(move || while replies.read(&mut [0; 1 << 16]).is_ok_and(|it| it > 0) {});
            while !over.load(Ordering::Relaxed) && socket.write_all(&body).is_ok() {}
            socket.shutdown(std::net::Shutdown::Both).ok();
        });
    }
}

fn a_pipeline_outlasts_floods_of_valid_input_and_the_log_names_their_user() {
    let users: Vec<_> = (63_000..63_007).map(|uid| User { uid, group: BOB.group }).collect();
    let listed: Vec<_> = users.iter().map(|user| user.uid.to_string()).collect();
    let rig = Rig::with(&format!("{USERS} --users {}", listed.join(",")));
    let witness = Witness::start(&rig);
    let (control, clients) = (rig.0.node(1).socket, rig.socket(1));
    let tunnel = request(u64::MAX, Request::Reach("n1".into()));
    let floods = [
        (&control, version().to_vec(), version().to_vec(), "control"),
        (&control, version().to_vec(), request(0, Request::Usage), "control requests"),
        (&rig.0.node(2).socket, tunnel, request(0, Request::Roster), "control requests"),
        // A greeting counts as a call.
        (&clients, hello(), Vec::new(), "calls"),
        (&clients, hello(), frame(Kind::Cancel, &[7], b""), "calls"),
        (&clients, hello(), frame(Kind::NotSaved, &[7], b"no"), "calls"),
        (&clients, hello(), frame(Kind::Nodes, &[], b""), "calls"),
    ];
    for (user, (path, opening, body, source)) in users.iter().zip(floods) {
        let over = AtomicBool::new(false);
        thread::scope(|scope| {
            let _end = End(&over);
            for _ in 0..THREADS {
                scope.spawn(|| user.does(|| flood(path, &opening, &body, &over)));
            }
            let is_it = |line: &str| {
                line.contains(&format!("user={}", user.uid))
                    && line.contains("keeps this node busy")
            };
            let line = eventually(source, || {
                witness.goes_on();
                log_of(&rig, 1).lines().find(|line| is_it(line)).map(String::from)
            });
            assert_says(line, source);
            ANN.runs(&rig, &["ps"]).unwrap();
        });
    }
    eprintln!("the slowest record under floods took {:?}", witness.ends_whole());
}

fn a_state_that_no_move_waits_for_takes_no_memory() {
    const STATE_BYTES: usize = 60 << 20;
    let rig = Rig::with(USERS);
    let state = frame(Kind::State, &[1], &vec![1; STATE_BYTES]);
    let park = |index: usize| {
        let mut socket = BOB.does(|| UnixStream::connect(rig.socket(0))).unwrap();
        socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        let is_new = |it: &ProcessInfo| it.command == "a new client";
        let id = eventually("the client", || rig.look_for(is_new)).1.id;
        thread::scope(|scope| {
            scope.spawn(|| rig.refuses(id, "no save and restore"));
            eventually("its freeze", || rig.look_for(|it| it.frozen));
            socket.write_all(&hello()).unwrap();
        });
        // One of them finishes its frame, which is late but no offence.
        let sent = socket.write_all(&state[..state.len() - usize::from(index > 0)]);
        assert!(sent.is_ok() || index > 0);
        socket
    };
    let sockets: Vec<_> = (0..8).map(park).collect();
    let peak = rig.peak_bytes(0);
    assert!(peak < STATE_BYTES as u64, "n0 held {peak} bytes");
    let mut first = &sockets[0];
    first.write_all(&frame(Kind::Pipe, &[], b"")).unwrap();
    let has_a_pipe = || ROOT.control(&rig, 0).usage(PATIENCE).unwrap().core.inboxes == 1;
    eventually("it is still served", || has_a_pipe().then_some(()));
}

fn frames_that_fill_a_node_show_in_its_status() {
    let rig = Rig::with("--budget 16MiB");
    let write = frame(Kind::Write, &[0, u64::MAX, 0], &vec![1; 1 << 20]);
    let begin = |_| {
        let mut socket = UnixStream::connect(rig.socket(0)).unwrap();
        socket.write_all(&[&hello(), &write[..99]].concat()).unwrap();
        socket
    };
    let _sockets: Vec<_> = (0..7).map(begin).collect();
    let mut last = UnixStream::connect(rig.socket(0)).unwrap();
    last.write_all(
        &[&hello(), &frame(Kind::Write, &[0, u64::MAX, 0], &vec![1; 900_000])[..99]].concat(),
    )
    .unwrap();
    let status = || ROOT.command(&rig, &["status"]).output().unwrap().stdout;
    let says = || String::from_utf8(status()).unwrap().contains("room for clients: n0");
    eventually("the problem", || says().then_some(()));
}
