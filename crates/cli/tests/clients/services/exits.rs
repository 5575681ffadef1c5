//! A worker's program has ended when its first process has, and its clients go on to the next.

use std::io::ErrorKind;
use std::{fs, thread};

use super::*;

crate::tests! {
    a_crashed_server_is_replaced_while_a_slow_client_takes_its_bytes,
    and_though_it_has_left_a_child_in_another_group,
    a_background_task_keeps_its_streams_and_not_the_worker,
    and_a_retirement_waits_for_it,
    a_server_that_has_closed_its_port_is_not_healthy,
    nor_is_a_command_that_cannot_start,
    but_one_that_a_client_has_crashed_is,
    clients_wait_through_the_exits_of_a_server_that_limits_its_requests,
    and_behind_its_successor_while_a_bystander_is_silent,
    a_server_that_exits_with_0_at_its_deadline_resets_half_an_answer,
    a_leader_without_followers_replaces_a_lost_worker,
    a_worker_that_was_given_up_retires_in_place_of_its_successor,
}

const SERVER: &str = "
import os, socket, subprocess, threading
def talk(client):
    with client:
        order = client.recv(99)
        if order == b'download':
            client.settimeout(2)
            try:
                while True: client.send(bytes(65536))
            except TimeoutError: open('full', 'w')
            client.settimeout(None)
            while True: client.send(bytes(65536))
        if order == b'detach': subprocess.Popen(['sleep', '1000'], start_new_session=True)
        if order == b'close': listener.shutdown(socket.SHUT_RDWR); listener.close()
        if order == b'crash': os.kill(os.getpid(), 9)
        client.sendall(order)
listener = socket.create_server(('', 8000))
try:
    while True: threading.Thread(target=talk, args=[listener.accept()[0]]).start()
except OSError: threading.Event().wait()
";

fn server(rig: &Rig) -> SocketAddr {
    serve_one(rig, "--port 8000", &["python3", "-c", SERVER])
}

/// Each worker's number and state.
fn workers(rig: &Rig) -> Vec<String> {
    let all = list(rig).pop().and_then(|it| it["workers"].as_array().cloned()).unwrap_or_default();
    all.iter().map(|it| format!("{} {}", it["number"], it["state"].as_str().unwrap())).collect()
}

#[track_caller]
fn await_workers(rig: &Rig, wanted: &[&str]) {
    eventually("those workers", || (workers(rig) == wanted).then_some(()));
}

fn a_crashed_server_is_replaced_while_a_slow_client_takes_its_bytes() {
    let rig = start(3, ArbiterKind::Embedded);
    let door = server(&rig);
    let mut slow = connect(door).unwrap();
    slow.write_all(b"download").unwrap();
    eventually("its buffers are full", || fs::metadata(rig.0.dir().join("full")).ok());
    assert_eq!(exchange(door, "crash"), Err(ErrorKind::ConnectionReset));
    eventually("its successor", || workers(&rig).into_iter().find(|it| it == "2 ready"));
    assert_eq!(exchange(door, "hello").unwrap(), "hello");
    let mut download = Vec::new();
    assert_eq!(slow.read_to_end(&mut download).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(download.len() > 1 << 20, "{}", download.len());
    await_workers(&rig, &["2 ready"]);
}

fn and_though_it_has_left_a_child_in_another_group() {
    let rig = start(3, ArbiterKind::Embedded);
    let door = server(&rig);
    assert_eq!(exchange(door, "detach").unwrap(), "detach");
    assert_eq!(exchange(door, "crash"), Err(ErrorKind::ConnectionReset));
    await_workers(&rig, &["2 ready"]);
    assert_eq!(exchange(door, "hello").unwrap(), "hello");
}

fn a_background_task_keeps_its_streams_and_not_the_worker() {
    const HOOK: &str = "read name; echo $name; exec 3<&0
(until [ -e go ]; do sleep 0.1; done; read later <&3; echo $name $later >&2) >/dev/null &";
    let rig = start(3, ArbiterKind::Embedded);
    for flags in ["", "--buffered-writes"] {
        let door = serve_one(&rig, flags, &["sh", "-c", HOOK]);
        let sockets = ["one\n", "two\n"].map(|name| {
            let mut socket = connect(door).unwrap();
            socket.write_all(name.as_bytes()).unwrap();
            assert_eq!(io::read_to_string(&socket).unwrap(), name);
            socket
        });
        sockets.iter().for_each(|mut it| it.write_all(b"later\n").unwrap());
        fs::write(rig.0.dir().join("go"), "").unwrap();
        let has_both = |log: &String| log.contains("one later\n") && log.contains("two later\n");
        eventually("their lines", || Some(ok(&rig, "service logs echo")).filter(has_both));
        let is_connection =
            |it: &driftline_node::control::ProcessInfo| it.command.starts_with("connection");
        eventually("both connections end", || {
            (!processes(&rig).any(|it| is_connection(&it))).then_some(())
        });
        fs::remove_file(rig.0.dir().join("go")).unwrap();
        ok(&rig, "service remove echo");
    }
}

fn and_a_retirement_waits_for_it() {
    const HOOK: &str = "read job; echo taken
(until [ -e go ]; do sleep 0.1; done; echo $job >stored) </dev/null >/dev/null &";
    let rig = start(3, ArbiterKind::Embedded);
    let (door, dir) = (serve_one(&rig, "", &["sh", "-c", HOOK]), rig.0.dir());
    assert_eq!(exchange(door, "job\n").unwrap(), "taken\n");
    ok(&rig, "service update echo -- cat");
    assert!(workers(&rig).contains(&"1 retiring".to_owned()), "{:?}", workers(&rig));
    fs::write(dir.join("go"), "").unwrap();
    eventually("its job", || fs::read(dir.join("stored")).ok().filter(|it| it == b"job\n"));
    eventually("it retires", || (workers(&rig).len() == 1).then_some(()));
}

fn a_server_that_has_closed_its_port_is_not_healthy() {
    let rig = start(3, ArbiterKind::Embedded);
    assert_eq!(exchange(server(&rig), "close").unwrap(), "close");
    eventually("the problem", || ok(&rig, "status --json").find("no worker known to be up"));
}

fn nor_is_a_command_that_cannot_start() {
    let rig = start(3, ArbiterKind::Embedded);
    let program = rig.0.dir().join("program");
    let install = || std::os::unix::fs::symlink("/bin/echo", &program).unwrap();
    install();
    let door = serve_one(&rig, "", &[program.to_str().unwrap(), "hello"]);
    assert_eq!(exchange(door, "").unwrap(), "hello\n");
    fs::remove_file(&program).unwrap();
    assert_eq!(exchange(door, ""), Err(ErrorKind::ConnectionReset));
    await_workers(&rig, &["2 ready"]);
    let status = ok(&rig, "status --json");
    assert!(status.contains("lately failed to start: ~0/echo"), "{status}");
    install();
    assert_eq!(exchange(door, "").unwrap(), "hello\n");
}

fn but_one_that_a_client_has_crashed_is() {
    let rig = start(3, ArbiterKind::Embedded);
    let door = serve_one(&rig, "", &["sh", "-c", "kill -KILL $$"]);
    assert_eq!(exchange(door, ""), Err(ErrorKind::ConnectionReset));
    await_workers(&rig, &["2 ready"]);
    let status = ok(&rig, "status --json");
    assert!(!status.contains("~0/echo"), "{status}");
}

/// The last of them waits for longer than a service may be without a worker.
fn clients_wait_through_the_exits_of_a_server_that_limits_its_requests() {
    const LIMITED: &str = "
import socket, time
listener = socket.create_server(('', 8000))
with listener.accept()[0] as client: time.sleep(1); client.sendall(client.recv(9))
";
    let rig = start(3, ArbiterKind::Embedded);
    let door = serve_one(&rig, "--port 8000", &["python3", "-c", LIMITED]);
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert_eq!(exchange(door, "hello").unwrap(), "hello"));
        }
    });
}

/// They come while the service has no worker, and the last is served long after the 4 s for which it may have none.
fn and_behind_its_successor_while_a_bystander_is_silent() {
    const SLOW: &str = "
import socket, time
time.sleep(0.5)
listener = socket.create_server(('', 8000), backlog=1)
while True:
    with listener.accept()[0] as client:
        order = client.recv(9)
        if order == b'quit': break
        time.sleep(0.3); client.sendall(order)
";
    let plan = Plan::new(4, env!("CARGO_BIN_EXE_driftline").into());
    let plan = Plan { give_up: Duration::from_secs(600), ..plan };
    let rig = Rig(Cluster::start_in(Some(Network::enter(Duration::ZERO).unwrap()), plan).unwrap());
    let machine = super::partitions::Machine::with(&rig, &[0, 1, 2]);
    let mut serve = machine
        .command("serve --name echo -d --workers 1 --nodes n1 --listen n0=127.0.0.1:0 --port 8000");
    let door = rig.run(0, serve.args(["--", "python3", "-c", SLOW])).finish();
    let door = door.trim().parse().unwrap();
    let _idle = rig.connected(0, 3, driftline_client::Framing::Bytes);
    rig.0.pause(3);
    eventually("the suspicion", || ok(&rig, "status --json").find("unreachable, so"));
    assert_eq!(exchange(door, "quit").unwrap(), "");
    thread::scope(|scope| {
        for _ in 0..30 {
            scope.spawn(|| assert_eq!(exchange(door, "hello").unwrap(), "hello"));
        }
    });
}

fn a_server_that_exits_with_0_at_its_deadline_resets_half_an_answer() {
    const GRACEFUL: &str = "
import signal, socket, sys
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
listener = socket.create_server(('', 8000))
while True:
    with listener.accept()[0] as client: client.sendall(b'half'); client.recv(1)
";
    let rig = start(3, ArbiterKind::Embedded);
    let mut socket = connect(serve_one(&rig, "--port 8000", &["python3", "-c", GRACEFUL])).unwrap();
    socket.read_exact(&mut [0; 4]).unwrap();
    let mut update = driftline(&rig, "service update echo --port 8000 --grace 1s -- python3 -c");
    rig.run(0, update.arg(GRACEFUL)).finish();
    assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

/// The third node is cordoned, and so gets no copy.
fn a_leader_without_followers_replaces_a_lost_worker() {
    let rig = start(3, ArbiterKind::Embedded);
    ok(&rig, "cordon n2");
    let door = serve(&rig, &[0], 1)[0];
    move_all(&rig, "cat", 0, 1);
    assert_eq!(list(&rig)[0]["copies"].as_array().unwrap().len(), 2);
    rig.0.kill(1);
    await_workers(&rig, &["2 ready"]);
    serves(door);
    ok(&rig, "service scale echo 2");
    await_workers(&rig, &["2 ready", "3 ready"]);
}

fn a_worker_that_was_given_up_retires_in_place_of_its_successor() {
    let rig = start(5, ArbiterKind::Embedded);
    let door = serve(&rig, &[0], 1)[0];
    let service = settled(&rig, 1, 1);
    let apart = (1..5).find(|&it| it != index(&service["leader"])).unwrap();
    let home = index(&service["workers"][0]["node"]);
    (home != apart).then(|| move_all(&rig, "cat", home, apart));
    rig.0.pause(apart);
    await_workers(&rig, &["2 ready"]);
    let socket = connect(door).unwrap();
    echo(&socket, b"before").unwrap();
    rig.0.resume(apart);
    let log = || {
        String::from_utf8(driftline(&rig, "service logs echo --verbose").output().ok()?.stderr).ok()
    };
    eventually("it retires", || log()?.find("worker 1 (`cat`) has retired"));
    await_workers(&rig, &["2 ready"]);
    echo(&socket, b"after").unwrap();
}
