//! `serve --port`: workers that listen for themselves. The worker is `server.py`.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use rustix::net;
use rustix::process::Signal;

use super::cluster;
use crate::shell::open_to_all as rig;
use crate::{Job, Rig, as_nobody, eventually};

const WORKER: &str = "/usr/bin/python3 server.py";

pub(super) struct Service(pub Job, pub String);

impl Service {
    pub fn start(rig: &Rig, flags: &str, worker: &str) -> Self {
        let mut serve = as_nobody(rig, &format!("serve --verbose {flags} -- {worker}"));
        rig.write("server.py", include_str!("server.py"));
        let mut job = Job::start(&mut serve);
        let address = job.read_line();
        assert!(!address.is_empty(), "{}", job.finish().stderr);
        Self(job, address)
    }

    pub fn of_one(rig: &Rig, manner: &str) -> Self {
        Self::start(
            rig,
            "--listen 127.0.0.1:0 --port 80 --workers 1",
            &format!("{WORKER} {manner}"),
        )
    }

    /// With buffered writes only where the nodes are not root, and so need those.
    fn on_any_node(rig: &Rig, worker: &str) -> Self {
        let is_root = crate::large::figure(&rig.list("nodes")[0]["pid"], "status", "Uid:") == 0;
        let manner = if is_root { "" } else { "--buffered-writes" };
        Self::start(rig, &format!("--listen 127.0.0.1:0 --port 80 --workers 1 {manner}"), worker)
    }

    fn forking(rig: &Rig) -> Self {
        Self::on_any_node(rig, &format!("{WORKER} forks"))
    }

    pub fn call(&self, order: &str) -> TcpStream {
        call(&self.1, order)
    }

    /// For an order that the worker confirms.
    fn begin(&self, order: &str) -> TcpStream {
        let mut socket = self.call(order);
        socket.read_exact(&mut [0; 6]).unwrap();
        socket
    }

    /// An answer that the server has closed, and its client has yet to read, must end cleanly after `trouble`.
    fn outlasts(self, rig: &Rig, trouble: impl FnOnce(&Self)) {
        let mut slow = self.call("fill");
        eventually("it has closed it", || rig.path().join("filled").exists());
        trouble(&self);
        let ending = io::copy(&mut slow, &mut io::sink());
        self.stop();
        ending.expect("a whole answer ends cleanly");
    }

    pub fn stop(self) {
        self.0.signal(Signal::TERM);
        self.0.finish().expect(0, &[]);
    }
}

fn without_root() -> Rig {
    Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"))
}

fn call(door: &str, order: &str) -> TcpStream {
    let mut socket = TcpStream::connect(door).unwrap();
    socket.write_all(format!("{order}\n").as_bytes()).unwrap();
    socket
}

pub(super) fn finish_echo(mut socket: TcpStream, text: &str) -> String {
    socket.write_all(text.as_bytes()).and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
    io::read_to_string(socket).unwrap()
}

pub(super) fn worker(rig: &Rig) -> serde_json::Value {
    let is_it = |it: &serde_json::Value| it["command"].as_str().unwrap().contains(WORKER);
    rig.list("ps").into_iter().find(|it| is_it(it) && it["pid"].is_u64()).unwrap()
}

pub(super) fn move_worker(rig: &Rig) {
    rig.ok(&format!("move {}", worker(rig)["id"].as_str().unwrap()));
}

#[test]
fn a_door_leads_to_the_listener_whose_address_is_most_like_its_own() {
    const PROGRAM: &str = "
import select, socket
listeners = [socket.create_server((it, 80)) for it in ('192.0.2.7', '127.0.0.1', '127.0.0.2')]
while True:
    for listener in select.select(listeners, [], [])[0]:
        with listener.accept()[0] as connection:
            connection.sendall(listener.getsockname()[0].encode())";
    let rig = rig();
    rig.write("several.py", PROGRAM);
    for (door, listener) in [("127.0.0.2", "127.0.0.2"), ("127.0.0.3", "127.0.0.1")] {
        let flags = format!("--listen {door}:0 --port 80 --workers 1");
        let service = Service::start(&rig, &flags, "/usr/bin/python3 several.py");
        let ask = || io::read_to_string(TcpStream::connect(&service.1).unwrap()).unwrap();
        // Once it answers, it has made all three.
        ask();
        assert_eq!(ask(), listener);
        service.stop();
    }
}

fn no_request_fails_through_twenty_moves(rig: &Rig, flags: &str) {
    let flags = format!("--listen 127.0.0.1:0 --port 80 --workers 2 --churn 10 {flags}");
    let (service, is_over) = (Service::start(rig, &flags, WORKER), AtomicBool::new(false));
    thread::scope(|scope| {
        for client in 0..4 {
            let (service, is_over) = (&service, &is_over);
            scope.spawn(move || {
                let mut lasting = service.call("echo");
                for request in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                    let text = format!("{client} {request}\n").repeat(request % 2000 + 1);
                    assert!(finish_echo(service.call("echo"), &text) == text);
                    let mut back = vec![0; text.len()];
                    lasting.write_all(text.as_bytes()).unwrap();
                    lasting.read_exact(&mut back).unwrap();
                    assert!(back == text.as_bytes());
                }
            });
        }
        let moved = scope.spawn(|| service.0.await_said(&["moved from"], 20)).join();
        is_over.store(true, Ordering::Relaxed);
        moved.unwrap();
    });
    service.stop();
}

#[test]
fn servers_answer_every_request_while_they_move() {
    no_request_fails_through_twenty_moves(&rig(), "");
}

#[test]
fn they_also_do_on_nodes_that_are_not_root() {
    no_request_fails_through_twenty_moves(&without_root(), "--buffered-writes");
}

#[test]
fn a_server_sees_its_clients_address_keeps_its_options_and_reaches_its_machines_servers() {
    let rig = rig();
    let flags = "--listen 127.0.0.9:0 --listen [::1]:0 --port 80 --workers 1";
    let mut service = Service::start(&rig, flags, &format!("{WORKER} dual"));
    let doors = [(service.1.clone(), "::ffff:127.0.0.1"), (service.0.read_line(), "::1")];
    let backend = TcpListener::bind("127.0.0.1:80").expect("the worker has not taken the port");
    for (door, client) in [&doors[0], &doors[1], &doors[0]] {
        let socket = call(door, "describe");
        let port = socket.local_addr().unwrap().port();
        assert_eq!(io::read_to_string(socket).unwrap(), format!("{client} {port} 80 63"));
        let socket = call(door, "fetch 80");
        backend.accept().unwrap().0.write_all(b"fetched").unwrap();
        assert_eq!(io::read_to_string(socket).unwrap(), "fetched");
        move_worker(&rig);
    }
    service.stop();
}

#[test]
fn a_servers_control_socket_is_bound_again_where_it_goes() {
    let rig = rig();
    let service = Service::of_one(&rig, "control");
    assert_eq!(finish_echo(service.call("echo"), "up"), "up");
    (0..2).for_each(|_| move_worker(&rig));
    assert_eq!(finish_echo(service.call("echo"), "on"), "on");
    let mut control = UnixStream::connect(rig.path().join("control.sock")).unwrap();
    control.write_all(b"here").and_then(|()| control.shutdown(Shutdown::Write)).unwrap();
    assert_eq!(io::read_to_string(control).unwrap(), "here");
    service.stop();
}

#[test]
fn connections_that_it_has_yet_to_accept_move_with_it_and_are_served_once() {
    let rig = rig();
    let service = Service::of_one(&rig, "");
    let stall = service.begin("stall");
    let silent = TcpStream::connect(&service.1).unwrap();
    let waiting = Vec::from_iter((0..40).map(|it| service.call(&format!("echo\n{it}"))));
    (0..3).for_each(|_| move_worker(&rig));
    drop(stall);
    for (number, socket) in waiting.into_iter().enumerate() {
        assert_eq!(finish_echo(socket, "more"), format!("{number}\nmore"));
    }
    assert_eq!(finish_echo(silent, "echo\nlate"), "late");
    service.stop();
}

#[test]
fn a_crash_of_a_server_or_of_its_child_is_a_reset_after_what_it_wrote() {
    let rig = rig();
    for manner in ["alone", "master"] {
        let service = Service::of_one(&rig, manner);
        assert_eq!(finish_echo(service.call("echo"), "whole"), "whole");
        let mut answer = Vec::new();
        let ending = service.call("crash 700000").read_to_end(&mut answer);
        assert_eq!(ending.map_err(|it| it.kind()), Err(ErrorKind::ConnectionReset), "{manner}");
        assert_eq!(answer.len(), 700_000);
        service.stop();
    }
}

#[test]
fn so_is_that_of_a_child_which_has_lived_for_one_connection() {
    let rig = rig();
    let service = Service::of_one(&rig, "forks");
    for _ in 0..20 {
        let ending = service.call("crash 100").read_to_end(&mut Vec::new());
        assert_eq!(ending.map_err(|it| it.kind()), Err(ErrorKind::ConnectionReset));
        assert_eq!(finish_echo(service.call("echo"), "whole"), "whole");
    }
    service.stop();
}

#[test]
fn so_is_its_failure_also_on_a_node_that_is_not_root() {
    let by_root: &[&str] = &["exit 1", "return 2", "signal 6"];
    for (start, ends) in [(rig as fn() -> Rig, by_root), (without_root, &["exit 1", "signal 11"])] {
        let rig = start();
        let service = Service::forking(&rig);
        for end in ends.iter().cycle().take(20) {
            let (mut socket, mut answer) = (service.call(&format!("end {end}")), Vec::new());
            let ending = socket.read_to_end(&mut answer).map_err(|it| it.kind());
            assert_eq!(
                (&answer[..], ending),
                (&b"half"[..], Err(ErrorKind::ConnectionReset)),
                "{end}"
            );
            assert_eq!(io::read_to_string(service.call("end exit 0")).unwrap(), "half");
            assert_eq!(io::read_to_string(service.call("helpers")).unwrap(), "whole");
        }
        service.stop();
    }
}

#[test]
fn no_signal_keeps_a_failing_child_from_exiting_or_its_connection_from_being_reset() {
    const SERVER: &str = r#"
#include <netinet/in.h>
static void tick(int signal) {}
int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0), told[2];
    struct sockaddr_in address = {AF_INET, htons(80)};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 9) || pipe(told)) return 1;
    for (char byte;; wait(0)) {
        int client = accept(listener, 0, 0);
        if (!fork()) {
            read(told[0], &byte, 1);
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(100, 100);
            exit(3);
        }
        close(client), write(told[1], "x", 1);
    }
}
"#;
    resets_each_connection(rig(), SERVER, &[], 300);
    resets_each_connection(without_root(), SERVER, &[], 300);
}

fn resets_each_connection(rig: Rig, server: &str, linking: &[&str], rounds: usize) {
    crate::signals::compile_with(&rig, "failing", server, linking);
    let service = Service::on_any_node(&rig, "./failing");
    for round in 0..rounds {
        let ending = TcpStream::connect(&service.1).and_then(io::read_to_string);
        assert_eq!(ending.map_err(|it| it.kind()), Err(ErrorKind::ConnectionReset), "{round}");
    }
    service.stop();
}

#[test]
fn so_it_is_if_the_child_is_faster_than_its_parent() {
    const SERVER: &str = r#"
#include <netinet/in.h>
#include <sched.h>
int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(80)};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 9)) return 1;
    for (int round = 0;; round++, wait(0)) {
        int client = accept(listener, 0, 0);
        if (!fork()) exit(round % 2 ? raise(SIGKILL) : 3);
        for (clock_t began = clock(); clock() - began < CLOCKS_PER_SEC / 250;) sched_yield();
        close(client);
    }
}
"#;
    resets_each_connection(rig(), SERVER, &[], 40);
    resets_each_connection(rig(), SERVER, &["-static"], 40);
}

/// What clients read if the child that serves each is ended by a signal that is no crash.
fn after_terminations(address: &str) -> [Result<String, ErrorKind>; 4] {
    [libc::SIGTERM, libc::SIGHUP, libc::SIGALRM, libc::SIGPIPE].map(|signal| {
        io::read_to_string(call(address, &format!("end signal {signal}"))).map_err(|it| it.kind())
    })
}

#[test]
fn so_is_the_termination_of_such_a_child() {
    let rig = rig();
    let service = Service::forking(&rig);
    let answers = after_terminations(&service.1);
    service.stop();
    assert!(answers.iter().all(Result::is_err), "it passed for a clean end: {answers:?}");
}

/// The warden must now and then look at a child in the very moment in which that begins to exit.
#[test]
fn on_a_node_that_is_not_root_none_of_many_crashes_ends_its_answer_cleanly() {
    let rig = without_root();
    let service = Service::forking(&rig);
    let is_clean = |_: &u32| io::read_to_string(call(&service.1, "end signal 11")).is_ok();
    let clean: usize = std::thread::scope(|scope| {
        let clients = [(); 6].map(|()| scope.spawn(|| (0..250).filter(is_clean).count()));
        clients.into_iter().map(|it| it.join().unwrap()).sum()
    });
    service.stop();
    assert_eq!(clean, 0);
}

/// Nothing tells such a node the child from a helper that has none of the server's connections.
#[test]
fn on_a_node_that_is_not_root_its_termination_ends_the_connection_as_the_kernel_does() {
    let rig = without_root();
    let service = Service::forking(&rig);
    let answers = after_terminations(&service.1);
    service.stop();
    let mut plain = std::process::Command::new("env");
    let plain = Job::start(plain.args(WORKER.split(' ')).arg("forks").current_dir(rig.path()));
    eventually("it listens", || TcpStream::connect("127.0.0.1:80").is_ok());
    let kernels = after_terminations("127.0.0.1:80");
    plain.signal(Signal::KILL);
    assert_eq!(answers, kernels);
    assert_eq!(kernels[0].as_deref(), Ok("half"));
}

#[test]
fn so_is_that_of_a_child_whose_first_thread_has_ended() {
    const SERVER: &str = r#"
#include <netinet/in.h>
#include <pthread.h>
static pthread_t first;
static int told[2];
static void *fail(void *round) {
    pthread_join(first, 0), read(told[0], &first, 1);
    exit((long)round % 2 ? raise(SIGTERM) : 3);
}
int main(void) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(80)};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 9) || pipe(told)) return 1;
    for (long round = 0;; round++, wait(0)) {
        int client = accept(listener, 0, 0);
        pthread_t second;
        if (!fork()) first = pthread_self(), pthread_create(&second, 0, fail, (void *)round), pthread_exit(0);
        close(client), write(told[1], "x", 1);
    }
}
"#;
    resets_each_connection(rig(), SERVER, &["-static"], 40);
}

#[test]
fn each_of_many_children_at_once_ends_only_its_own_connection() {
    const SERVER: &str = r#"
#include <netinet/in.h>
int main(void) {
    int listener = socket(AF_INET6, SOCK_STREAM, 0), gate[2];
    struct sockaddr_in6 address = {AF_INET6, htons(80)};
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 9)) return 1;
    for (signal(SIGCHLD, SIG_IGN); !pipe(gate);) {
        int client = accept(listener, 0, 0);
        char end;
        if (!fork()) {
            close(gate[1]), read(gate[0], &end, 1), read(client, &end, 1), write(client, "answer", 6);
            if (end < 0) close(client);
            exit(end > 1 ? raise(end) : end);
        }
        close(client), close(gate[0]), close(gate[1]);
    }
}
"#;
    let rig = rig();
    crate::signals::compile_with(&rig, "forking", SERVER, &["-fsigned-char"]);
    let service = Service::on_any_node(&rig, "./forking");
    thread::scope(|scope| {
        for end in [0, 0, -1, 1, libc::SIGKILL, libc::SIGTERM] {
            let door = &service.1;
            scope.spawn(move || {
                for round in 0..100 {
                    let (mut socket, mut answer) = (TcpStream::connect(door).unwrap(), Vec::new());
                    socket.write_all(&[end as u8]).unwrap();
                    let is_clean = socket.read_to_end(&mut answer).is_ok();
                    assert_eq!(
                        (&answer[..], is_clean),
                        (&b"answer"[..], end <= 0),
                        "{end} {round}"
                    );
                }
            });
        }
    });
    service.stop();
}

#[test]
fn a_server_moves_with_a_failed_child_and_one_that_cannot_start_says_so() {
    let rig = rig();
    let service = Service::of_one(&rig, "zombie");
    assert_eq!(finish_echo(service.call("echo"), "up"), "up");
    (0..2).for_each(|_| move_worker(&rig));
    assert_eq!(finish_echo(service.call("echo"), "on"), "on");
    service.stop();
    rig.write("script", "#!/no/such/interpreter\n");
    fs::set_permissions(rig.path().join("script"), PermissionsExt::from_mode(0o755)).unwrap();
    let serve = "serve --listen 127.0.0.1:0 --port 80 --workers 1 -- ./script";
    let ended = Job::start(&mut as_nobody(&rig, serve)).finish();
    assert!(ended.status != 0 && ended.stderr.contains("No such file"), "{}", ended.stderr);
}

#[test]
fn a_move_by_criu_takes_neither_a_zombie_nor_its_own_helpers_for_a_crash() {
    let rig = Rig::by_criu();
    let service = Service::of_one(&rig, "zombie");
    service.outlasts(&rig, |_| (0..2).for_each(|_| move_worker(&rig)));
}

#[test]
fn a_helper_that_fails_or_is_terminated_resets_no_answer_that_is_still_on_its_way() {
    let rig = rig();
    let service = Service::of_one(&rig, "forks");
    service.outlasts(&rig, |service| {
        assert_eq!(io::read_to_string(service.call("helpers")).unwrap(), "whole")
    });
}

fn spares_an_answer_at_anothers_crash(rig: &Rig) {
    Service::forking(rig)
        .outlasts(rig, |service| assert!(io::read_to_string(service.call("crash 100")).is_err()));
}

#[test]
fn nor_does_the_crash_of_another_connections_child() {
    spares_an_answer_at_anothers_crash(&rig());
}

/// Nothing shows when the node has looked for closed connections, which it does twice a second.
fn crash_later(service: &Service) {
    thread::sleep(Duration::from_secs(3));
    assert!(io::read_to_string(service.call("crash 100")).is_err());
}

#[test]
fn nor_does_a_later_crash_on_a_node_that_is_not_root() {
    let rig = without_root();
    Service::forking(&rig).outlasts(&rig, crash_later);
}

#[test]
fn nor_does_a_later_crash_of_the_first_process_here_or_after_a_move() {
    let rig = rig();
    Service::of_one(&rig, "").outlasts(&rig, crash_later);
    fs::remove_dir(rig.path().join("filled")).unwrap();
    let service = Service::of_one(&rig, "");
    let mut slow = service.call("moved");
    slow.read_exact(&mut [0; 6]).unwrap();
    move_worker(&rig);
    slow.write_all(b"x").unwrap();
    eventually("it has closed it", || rig.path().join("filled").exists());
    crash_later(&service);
    io::copy(&mut slow, &mut io::sink()).expect("a whole answer ends cleanly");
    service.stop();
}

/// Expected to fail: nothing tells such a node whether a connection was closed just before a crash, or by it.
#[test]
#[should_panic(expected = "a whole answer ends cleanly")]
fn nor_does_that_crash_on_a_node_that_is_not_root() {
    let rig = without_root();
    let service = Service::forking(&rig);
    // One answer is spared if the node happens to look for closed connections just between the two.
    let ending = (0..5).try_for_each(|_| {
        let mut slow = service.call("fill and crash");
        eventually("it has closed it", || fs::remove_dir(rig.path().join("filled")).is_ok());
        // The server takes this only after that child's death.
        assert_eq!(finish_echo(service.call("echo"), "on"), "on");
        io::copy(&mut slow, &mut io::sink()).map(drop)
    });
    service.stop();
    ending.expect("a whole answer ends cleanly");
}

/// Expected to fail: nothing tells it from a child that was to write the answer.
#[test]
#[should_panic(expected = "a whole answer ends cleanly")]
fn nor_does_the_failure_of_a_task_that_has_only_inherited_the_connection() {
    let rig = rig();
    let service = Service::of_one(&rig, "");
    let answer = io::read_to_string(service.call("background"));
    service.stop();
    answer.expect("a whole answer ends cleanly");
}

/// The parent of a `vfork` cannot close its copy before the child has exited, so it must not be waited for.
#[test]
fn a_failed_exec_holds_no_server_up() {
    let rig = rig();
    let (service, began) = (Service::of_one(&rig, ""), std::time::Instant::now());
    for _ in 0..10 {
        assert_eq!(io::read_to_string(service.call("missing")).unwrap(), "whole");
    }
    assert!(began.elapsed() < Duration::from_secs(20), "each has waited for the warden's patience");
    service.stop();
}

/// A client that has gone and a later one have the same address and port, as behind a balancer.
#[test]
fn a_move_gives_no_clients_bytes_to_an_earlier_connection() {
    let rig = rig();
    let service = Service::of_one(&rig, "one_core");
    let call_from_the_same_port = |order: &str| {
        let socket = net::socket(net::AddressFamily::INET, net::SocketType::STREAM, None).unwrap();
        net::sockopt::set_socket_reuseaddr(&socket, true).unwrap();
        net::sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).unwrap();
        net::bind(&socket, &SocketAddr::from(([127, 0, 0, 7], 2000))).unwrap();
        net::connect(&socket, &service.1.parse::<SocketAddr>().unwrap()).unwrap();
        let mut socket = TcpStream::from(socket);
        socket.write_all(order.as_bytes()).and_then(|()| socket.read_exact(&mut [0; 6])).unwrap();
        socket
    };
    for round in 0..3 {
        drop(call_from_the_same_port("keep\n"));
        eventually("the first has ended", || fs::remove_dir(rig.path().join("kept")).is_ok());
        let later = call_from_the_same_port("echo\nhello\n");
        move_worker(&rig);
        assert_eq!(finish_echo(later, "secret"), "secret", "round {round}");
    }
    service.stop();
}

#[test]
fn silent_connections_at_a_second_listener_move_too() {
    let rig = rig();
    let flags = "--listen 127.0.0.1:0 --listen [::1]:0 --port 80 --workers 1";
    let mut service = Service::start(&rig, flags, &format!("{WORKER} second"));
    let (door, stall) = (service.0.read_line(), service.begin("stall"));
    // Its server takes them one at a time, so they must keep their order. Each has its place before the next comes.
    let is_connection =
        |it: &serde_json::Value| it["command"].as_str().unwrap().starts_with("connection");
    let waiting = Vec::from_iter((0..4).map(|earlier| {
        let socket = TcpStream::connect(&door).unwrap();
        eventually("it waits", || {
            rig.list("ps").into_iter().filter(is_connection).count() == earlier + 2
        });
        eventually("the first is announced", || rig.path().join("called").exists());
        socket
    }));
    (0..2).for_each(|_| move_worker(&rig));
    rig.write("accept", "");
    for socket in waiting {
        assert_eq!(finish_echo(socket, "echo\nlate"), "late");
    }
    drop(stall);
    service.stop();
}

#[test]
fn the_end_of_its_service_is_a_reset() {
    let rig = rig();
    let service = Service::of_one(&rig, "");
    let mut socket = service.begin("stall");
    service.stop();
    assert_eq!(socket.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn a_slow_server_that_writes_still_reads_a_whole_upload_after_its_door_has_died() {
    let rig = cluster("--nodes 5");
    let flags = "--listen n4=127.0.0.1:0 --listen n0=127.0.0.1:0 --port 80 --workers 1";
    let service = Service::start(&rig, flags, WORKER);
    if worker(&rig)["node"] == "n4" {
        move_worker(&rig);
    }
    let read = || worker(&rig)["read_bytes"].as_u64().unwrap();
    let (mut socket, before) = (service.begin("count"), read());
    socket.write_all(&[0; 450_000]).unwrap();
    eventually("all is saved", || {
        let read = read() - before;
        let queued = rig.list("streams").into_iter().map(|it| it["queued_bytes"].as_u64().unwrap());
        read + queued.sum::<u64>() >= 450_000
    });
    rig.signal_node("n4", Signal::KILL);
    rig.write("killed", "");
    let counted = || fs::read_link(rig.path().join("counted"));
    eventually("it has counted", || counted().is_ok());
    assert_eq!(counted().unwrap(), *"450000 reset");
    service.stop();
}

#[test]
fn a_worker_that_is_no_longer_wanted_reads_an_upload_whose_answer_it_has_ended() {
    let rig = rig();
    let service =
        Service::start(&rig, "--name sink --listen 127.0.0.1:0 --port 80 --workers 1", WORKER);
    assert_eq!(finish_echo(service.call("sink"), "upload"), "");
    assert!(as_nobody(&rig, "service scale sink 0").status().unwrap().success());
    rig.write("scaled", "");
    let counted = || fs::read_link(rig.path().join("counted"));
    eventually("it has counted", || counted().is_ok());
    assert_eq!(counted().unwrap(), *"6");
    service.stop();
}

#[test]
fn a_worker_that_has_closed_its_listener_is_given_no_connection() {
    let rig = rig();
    let service = Service::start(&rig, "--listen 127.0.0.1:0 --port 80 --workers 2", WORKER);
    let mut last = service.call("close");
    // Its node looks whenever it has work, and these are answered only after the close.
    for _ in 0..10 {
        last.write_all(b"x").and_then(|()| last.read_exact(&mut [0])).unwrap();
        thread::sleep(Duration::from_millis(100));
    }
    (0..30).for_each(|_| assert_eq!(finish_echo(service.call("echo"), "served"), "served"));
    service.stop();
}

const EARLY: &str = "
import os, select, socket, sys
made, poller = socket.socket(), select.epoll()
copy = socket.socket(fileno=os.dup(made.fileno()))
poller.register(copy, select.EPOLLIN)
reader, writer = os.pipe()
is_child = 'forks' in sys.argv and os.fork() == 0
if is_child: os.read(reader, 1)
else: made.bind(('127.0.0.1', 80)); made.listen(); os.write(writer, b'x')
if 'forks' in sys.argv and not is_child: os.wait(); made.accept()[0].close()
while poller.poll(): copy.accept()[0].sendall(b'hello')
";

fn greeting_of_early(manner: &str) -> String {
    let rig = rig();
    rig.write("early.py", EARLY);
    let flags = "--listen 127.0.0.1:0 --port 80 --workers 1";
    let service = Service::start(&rig, flags, &format!("/usr/bin/python3 early.py {manner}"));
    let socket = TcpStream::connect(&service.1).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let greeting = io::read_to_string(socket).unwrap_or_default();
    service.stop();
    greeting
}

#[test]
fn an_epoll_and_a_duplicate_that_a_socket_had_before_its_bind_are_the_listeners() {
    assert_eq!(greeting_of_early(""), "hello");
}

/// Expected to fail: only the process that binds the port gets the private socket.
#[test]
#[should_panic(expected = "the child cannot accept")]
fn so_is_a_childs_copy() {
    assert_eq!(greeting_of_early("forks"), "hello", "the child cannot accept");
}

#[test]
fn a_move_leaves_the_path_of_a_control_socket_to_the_server_that_has_it() {
    let rig = rig();
    let service = Service::of_one(&rig, "control");
    assert_eq!(finish_echo(service.call("echo"), "up"), "up");
    let path = rig.path().join("control.sock");
    let newer = fs::remove_file(&path).and_then(|()| UnixListener::bind(&path)).unwrap();
    std::os::unix::fs::chown(&path, Some(65534), None).unwrap();
    move_worker(&rig);
    assert_eq!(finish_echo(service.call("echo"), "on"), "on");
    let _client = UnixStream::connect(&path).unwrap();
    newer.set_nonblocking(true).and_then(|()| newer.accept()).unwrap();
    service.stop();
}

#[test]
fn a_closed_answer_waits_for_its_client_longer_than_the_kernel_would_keep_it() {
    let rig = rig();
    let service = Service::of_one(&rig, "");
    let mut slow = service.call("hasty");
    eventually("it has closed it", || rig.path().join("filled").exists());
    thread::sleep(Duration::from_secs(5));
    io::copy(&mut slow, &mut io::sink()).expect("a whole answer ends cleanly");
    service.stop();
}

/// That is less than the third of its buffer after which the kernel wakes a door.
#[test]
fn a_server_can_write_again_once_its_client_has_taken_a_megabyte() {
    let rig = rig();
    let service = Service::of_one(&rig, "");
    let mut slow = service.call("top up");
    net::sockopt::set_socket_recv_buffer_size(&slow, 64 << 10).unwrap();
    eventually("all is full", || rig.path().join("filled").exists());
    slow.read_exact(&mut vec![0; 1_000_000]).unwrap();
    eventually("it has room", || rig.path().join("writable").exists());
    drop(slow);
    service.stop();
}

/// Expected to fail: the node takes a socket's bytes a chunk at a time, and its window is shut in between.
#[test]
#[should_panic(expected = "its client never pauses")]
fn a_user_timeout_spares_a_server_whose_client_reads_steadily() {
    let rig = rig();
    let service = Service::of_one(&rig, "");
    let mut slow = service.call("impatient");
    let steadily = (0..80).try_for_each(|_| {
        thread::sleep(Duration::from_millis(125));
        slow.read_exact(&mut [0; 8 << 10])
    });
    let ending = steadily.and_then(|()| io::copy(&mut slow, &mut io::sink()));
    service.stop();
    assert_eq!(ending.ok(), Some(20_000_000 - 80 * (8 << 10)), "its client never pauses");
}
