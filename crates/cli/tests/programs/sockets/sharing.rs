//! Workers under `--port` share their connections as processes share one listener of the kernel's. The server is
//! `sharing.c`, and each case that the kernel can stage runs against that first.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;

use super::servers::Service;
use crate::shell::open_to_all;
use crate::{Job, Rig, as_nobody};

const WAYS: [&str; 5] = ["blocking", "poll", "edge", "exclusive", "deferred"];

struct Clients<'a> {
    rig: &'a Rig,
    address: &'a str,
    sent: Vec<String>,
}

struct Request(TcpStream, String);

impl<'a> Clients<'a> {
    fn new(rig: &'a Rig, address: &'a str) -> Self {
        rig.write("served", "");
        fs::set_permissions(rig.path().join("served"), PermissionsExt::from_mode(0o666)).unwrap();
        Self { rig, address, sent: Vec::new() }
    }

    fn send(&mut self, letter: char) -> Request {
        self.send_on(TcpStream::connect(self.address).unwrap(), letter)
    }

    fn send_on(&mut self, mut socket: TcpStream, letter: char) -> Request {
        let text = format!("{letter}{:03}", self.sent.len());
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.write_all(text.as_bytes()).unwrap();
        self.sent.push(text.clone());
        Request(socket, text)
    }

    fn send_many(&mut self, count: usize) -> Vec<Request> {
        (0..count).map(|_| self.send('q')).collect()
    }

    fn check_each_was_served_once(mut self) {
        let log = fs::read_to_string(self.rig.path().join("served")).unwrap();
        let mut served = Vec::from_iter(log.lines());
        served.sort();
        self.sent.sort();
        assert_eq!(served, self.sent);
    }
}

impl Request {
    /// Returns the connection. A process that was asked to hold it stays busy until it is dropped.
    fn answered(self) -> TcpStream {
        let (Self(mut socket, text), mut answer) = (self, [0; 4]);
        socket.read_exact(&mut answer).unwrap_or_else(|it| panic!("{text} got no answer: {it}"));
        assert_eq!(answer, text.as_bytes());
        socket
    }
}

/// The server is static, as a Go program is, so that nothing depends on the preloaded library.
fn rig() -> Rig {
    let rig = open_to_all();
    crate::signals::compile_with(&rig, "sharing", include_str!("sharing.c"), &["-static"]);
    rig
}

fn under_port(rig: &Rig, way: &str, [workers, processes]: [usize; 2], case: impl Fn(&mut Clients)) {
    println!("{workers} workers of {processes} processes, {way}");
    let flags = format!("--name shared --listen 127.0.0.1:0 --port 80 --workers {workers}");
    let service = Service::start(rig, &flags, &format!("./sharing {way} {processes}"));
    let mut clients = Clients::new(rig, &service.1);
    case(&mut clients);
    clients.check_each_was_served_once();
    service.stop();
}

fn as_on_one_listener(rig: &Rig, way: &str, shape: [usize; 2], case: impl Fn(&mut Clients)) {
    println!("the kernel, {way}");
    let mut server = Command::new(rig.path().join("sharing"));
    server.args([way, &(shape[0] * shape[1]).to_string(), "0"]).current_dir(rig.path());
    let mut server = Job::start(&mut server);
    let address = server.read_line();
    let mut clients = Clients::new(rig, &address);
    case(&mut clients);
    clients.check_each_was_served_once();
    server.signal(Signal::KILL);
    under_port(rig, way, shape, case);
}

#[test]
fn no_connection_waits_for_a_busy_process_while_another_is_free() {
    let rig = rig();
    let shapes = WAYS.map(|way| (way, [3, 1])).into_iter().chain([("blocking", [2, 2])]);
    for (way, shape) in shapes.chain([("edge", [2, 2])]) {
        as_on_one_listener(&rig, way, shape, |clients| {
            let hold = |_| clients.send('h').answered();
            let _busy = Vec::from_iter((1..shape[0] * shape[1]).map(hold));
            (0..10).for_each(|_| drop(clients.send('q').answered()));
            clients.send_many(40).into_iter().for_each(|it| drop(it.answered()));
        });
    }
}

#[test]
fn the_first_process_that_is_free_again_serves_all_that_have_waited() {
    let rig = rig();
    as_on_one_listener(&rig, "blocking", [3, 1], |clients| {
        let mut busy = Vec::from_iter((0..3).map(|_| clients.send('h').answered()));
        let waiting = clients.send_many(40);
        busy.pop();
        waiting.into_iter().for_each(|it| drop(it.answered()));
    });
}

/// Has a server call a blocking `accept` for connections that `poll` has announced, and that another has served.
fn mislead(clients: &mut Clients, letter: char) -> TcpStream {
    let [busy, mut told] = ['h', letter].map(|letter| clients.send(letter).answered());
    let waiting = clients.send_many(20);
    told.read_exact(&mut [0]).unwrap();
    drop(busy);
    waiting.into_iter().for_each(|it| drop(it.answered()));
    told.write_all(b".").unwrap();
    told
}

/// Such a server would hang on a listener that it shared, but it has one of its own.
#[test]
fn a_blocking_accept_after_poll_returns_though_the_connection_has_gone_to_another_worker() {
    under_port(&rig(), "select", [2, 1], |clients| {
        let mut word = [0];
        mislead(clients, 'p').read_exact(&mut word).expect("the server still waits in `accept`");
        assert_eq!(&word, b"!");
    });
}

/// Expected to fail: nothing tells that process from one that never polls, and that expects no empty connection.
#[test]
#[should_panic(expected = "the server still waits in `accept`")]
fn so_it_does_in_a_process_that_has_no_client() {
    under_port(&rig(), "select", [2, 1], |clients| {
        mislead(clients, 't').read_to_end(&mut Vec::new()).unwrap();
        thread::sleep(Duration::from_secs(2));
        let log = fs::read_to_string(clients.rig.path().join("served")).unwrap();
        assert!(log.ends_with("tick\n"), "the server still waits in `accept`");
        clients.sent.push("tick".to_owned());
    });
}

/// The process acts on the letter once a connection waits in its backlog. Another client is still silent by then.
fn outlast(letter: char) -> impl Fn(&mut Clients) {
    move |clients| {
        (0..5).for_each(|_| drop(clients.send('q').answered()));
        clients.send(letter).answered();
        let silent = TcpStream::connect(clients.address).unwrap();
        let waiting = clients.send_many(30);
        thread::scope(|scope| {
            let late = clients.send_on(silent, 'q');
            waiting.into_iter().chain([late]).for_each(|it| drop(scope.spawn(|| it.answered())));
        });
    }
}

#[test]
fn connections_outlast_a_worker_that_exits_or_is_killed_without_accepting_them() {
    let rig = rig();
    for (way, letter) in [("blocking", 'e'), ("edge", 'k')] {
        as_on_one_listener(&rig, way, [1, 1], outlast(letter));
    }
}

/// As with a limit on each worker's requests. A server that keeps failing is replaced ever more slowly.
#[test]
fn a_worker_that_has_served_and_exits_with_0_is_replaced_at_once() {
    as_on_one_listener(&rig(), "blocking", [1, 1], |clients| {
        (0..10).for_each(|_| drop(clients.send('x').answered()));
    });
}

#[test]
fn connections_outlast_a_listener_that_is_closed_or_shut_down() {
    let rig = rig();
    for (way, letter) in [("blocking", 'c'), ("poll", 's')] {
        under_port(&rig, way, [1, 1], outlast(letter));
    }
}

#[test]
fn a_busy_worker_that_is_scaled_down_keeps_no_connection_from_the_one_that_stays() {
    let rig = rig();
    under_port(&rig, "blocking", [2, 1], |clients| {
        let busy = [(); 2].map(|()| clients.send('h').answered());
        let waiting = clients.send_many(20);
        assert!(as_nobody(&rig, "service scale shared 1").status().unwrap().success());
        drop(busy);
        waiting.into_iter().for_each(|it| drop(it.answered()));
    });
}
