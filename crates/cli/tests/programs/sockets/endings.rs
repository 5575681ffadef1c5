//! The table of endings in `docs/sockets.md`, cell by cell against the plain kernel. The two sides are `endings.py`.

use std::fs;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use rustix::net::{
    AddressFamily, SendFlags, SocketAddrUnix, SocketType, accept, bind, listen, socket,
};
use rustix::process::Signal;

use super::cluster;
use super::differences::{CLIENT, start_with};
use crate::shell::open_to_all as rig;
use crate::signals::around_criu;
use crate::{Job, Rig, as_nobody, eventually, text};

const SCRIPT: &str = "/usr/bin/python3 endings.py";
pub(super) const SIDES: [&str; 2] = ["server", "client"];
pub(super) const DECLARED: [&str; 2] =
    ["run --listen-unix end.sock", "run --connect-unix end.sock"];
pub(super) const DOOR: [&str; 2] = ["serve --listen 127.0.0.1:0 --port 7000 --workers 1 --", ""];
/// A move of a socket that has an error waiting is refused.
const REFUSALS: [&str; 2] = ["has an error waiting", "has just failed"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Moves {
    Never,
    Before,
    During,
    After,
}

pub(super) fn await_file(rig: &Rig, name: &str) {
    eventually(name, || rig.path().join(name).exists());
}

pub(super) fn stages(rig: &Rig, script: &str) -> Vec<serde_json::Value> {
    let is_side = |it: &serde_json::Value| {
        let command = it["command"].as_str().unwrap();
        let is_caller = ["run ", "serve "].iter().any(|it| command.contains(it));
        command.contains(script) && !is_caller && it["pid"].is_u64()
    };
    rig.list("ps").into_iter().filter(is_side).collect()
}

/// `hosts` has the command of `driftline` for each side, or nothing for one outside the cluster. `line` makes a side's
/// command of its first three arguments.
pub(super) fn start_both(
    rig: &Rig,
    hosts: [&str; 2],
    family: &str,
    line: impl Fn(String) -> String,
) -> [Job; 2] {
    let start = |side: usize, address: &str| {
        let line = line(format!("{} {family} {address}", SIDES[side]));
        match hosts[side] {
            "" => Job::start(Command::new("env").args(line.split(' ')).current_dir(rig.path())),
            host if host.starts_with("run") => Job::start(as_nobody(rig, host).arg(line)),
            host => Job::start(as_nobody(rig, host).args(line.split(' '))),
        }
    };
    let address = if family == "unix" { "end.sock" } else { "127.0.0.1:7000" };
    let mut server = start(0, address);
    let door = if hosts == DOOR { server.read_line() } else { address.to_owned() };
    await_file(rig, "server.listening");
    [server, start(1, &door)]
}

fn seen(rig: &Rig, family: &str, hosts: [&str; 2], moves: Moves) -> [String; 2] {
    let exists = |name: &str| await_file(rig, name);
    let move_all = || {
        let all = stages(rig, SCRIPT);
        assert!(!all.is_empty());
        for stage in all {
            let output = rig.run(&format!("move {}", stage["id"].as_str().unwrap()));
            let why = text(&output.stderr);
            let is_excused = moves != Moves::Before && REFUSALS.iter().any(|it| why.contains(it));
            assert!(output.status.success() || is_excused, "{why}");
        }
    };
    let is_served = hosts == DOOR;
    let [server, client] = start_both(rig, hosts, family, |words| format!("{SCRIPT} {words}"));
    let reach = |step: &str| SIDES.iter().for_each(|side| exists(&format!("{side}.{step}")));
    reach("connected");
    [Moves::Before, Moves::During].contains(&moves).then(move_all);
    rig.write("act", "");
    (moves == Moves::During).then(move_all);
    reach("acted");
    (moves == Moves::After).then(move_all);
    rig.write("observe", "");
    reach("observed");
    is_served.then(|| server.signal(Signal::TERM));
    let mut jobs = vec![client, server];
    jobs.pop_if(|_| is_served).map(|it| it.finish().expect(0, &[]));
    rig.write("leave", "");
    jobs.into_iter().for_each(|it| drop(it.finish().expect(0, &[])));
    let seen =
        SIDES.map(|side| fs::read_to_string(rig.path().join(format!("{side}.seen"))).unwrap());
    let is_step = |name: &str| {
        ["act", "observe", "leave", "end.sock"].contains(&name)
            || SIDES.iter().any(|it| name.starts_with(it))
    };
    let files = fs::read_dir(rig.path()).unwrap().map(Result::unwrap);
    files
        .filter(|it| is_step(&it.file_name().to_string_lossy()))
        .for_each(|it| fs::remove_file(it.path()).unwrap());
    seen
}

fn are_the_kernels(family: &str, hosts: [&str; 2]) {
    let rig = rig();
    rig.write("endings.py", include_str!("endings.py"));
    let plain = seen(&rig, family, ["", ""], Moves::Never);
    assert!(plain.iter().all(|it| it.contains("close_unread True: last reset")), "{plain:?}");
    for moves in [Moves::Before, Moves::During, Moves::After] {
        assert_eq!(seen(&rig, family, hosts, moves), plain, "{moves:?}");
    }
}

#[test]
fn each_is_the_kernels_through_an_anchor_for_tcp() {
    are_the_kernels("tcp", ["", "run"]);
}

#[test]
fn each_is_the_kernels_through_an_anchor_for_a_unix_server() {
    are_the_kernels("unix", ["", "run"]);
}

#[test]
fn each_is_the_kernels_at_a_declared_path() {
    are_the_kernels("unix", DECLARED);
}

#[test]
fn each_is_the_kernels_through_a_door() {
    are_the_kernels("tcp", DOOR);
}

const IN_VAIN: &str = "has not got all the bytes";

#[test]
fn a_send_that_a_unix_server_has_refused_never_ends_in_success() {
    let rig = rig();
    for how in [Shutdown::Read, Shutdown::Both] {
        let (mut job, server) = start_with(&rig, "", "pause(); it.send(b'record')");
        rig.ok(&rig.move_command(CLIENT));
        server.shutdown(how).unwrap();
        job.feed(b"\n");
        let ended = job.finish();
        let is_told = [IN_VAIN, "BrokenPipeError"].iter().any(|it| ended.stderr.contains(it));
        assert!(ended.status != 0 && is_told, "{how:?}: {}", ended.stderr);
        fs::remove_file(rig.path().join("server.sock")).unwrap();
    }
}

/// Its bytes are saved, and wait for a server that is slow to read.
#[test]
fn nor_does_an_upload_that_its_anchors_death_cuts_short_after_the_program_has_exited() {
    let rig = cluster("--nodes 5");
    let program = "
pause()
other = socket.socket(socket.AF_UNIX); other.connect('slow.sock'); it.close()
pause()
other.sendall(bytes(400_000)); other.close(); print('sent', flush=True)";
    let (mut job, first) = start_with(&rig, "", program);
    let listener = super::differences::listen(&rig, "slow.sock");
    rig.move_to_empty_node(CLIENT);
    job.feed(b"\n");
    assert_eq!(job.read_line(), "paused");
    io::read_to_string(first).unwrap();
    let left = rig.stage(CLIENT)["node"].as_str().unwrap().to_owned();
    rig.move_to_empty_node(CLIENT);
    job.feed(b"\n");
    assert_eq!(job.read_line(), "sent");
    eventually("all is saved", || {
        rig.list("streams").iter().all(|it| it["outbox_bytes"] == 0 || it["queued_bytes"] != 0)
    });
    rig.signal_node(&left, Signal::KILL);
    job.finish().expect(125, &[IN_VAIN]);
    assert!(io::read_to_string(listener.accept().unwrap().0).unwrap().len() < 400_000);
}

#[test]
fn a_unix_server_reads_a_clean_end_if_both_had_shut_down_before_the_move() {
    let rig = rig();
    let program = "it.shutdown(socket.SHUT_WR); pause(); print(it.makefile().read())";
    let (mut job, mut server) = start_with(&rig, "", program);
    server.write_all(b"answer").and_then(|()| server.shutdown(Shutdown::Write)).unwrap();
    rig.ok(&rig.move_command(CLIENT));
    job.feed(b"\n");
    assert_eq!(job.finish().expect(0, &[]), "answer\n");
    eventually("the anchor has gone", || rig.list("ps").is_empty());
    assert_eq!(server.read(&mut [0]).unwrap(), 0);
}

/// The stream is sure to have something unread when this client stops reading. In the test above, that is a race.
#[test]
fn a_unix_clients_shutdown_resets_neither_side_though_bytes_are_on_their_way_to_it() {
    let rig = rig();
    let program = "pause(); it.shutdown(socket.SHUT_RDWR); pause()
print(len(it.makefile('rb').read()) > 0)";
    let (mut job, mut server) = start_with(&rig, "", program);
    rig.ok(&rig.move_command(CLIENT));
    eventually("bytes wait in the stream", || {
        server.write_all(&[0; 32 << 10]).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        rig.list("streams").iter().any(|it| it["queued_bytes"].as_u64() > Some(32 << 10))
    });
    job.feed(b"\n");
    assert_eq!(job.read_line(), "paused");
    assert_eq!(server.read(&mut [0]).unwrap(), 0);
    // Nothing shows that no reset is on its way.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(server.read(&mut [0]).unwrap(), 0);
    job.feed(b"\n");
    assert_eq!(job.finish().expect(0, &[]), "True\n");
}

#[test]
fn a_tcp_server_is_reset_if_the_node_dies_before_its_anchor_has_the_connection() {
    let rig = around_criu(
        "[ $1 = restore ] && { touch restoring; until [ -e killed ]; do sleep 0.05; done; }\nexec criu \"$@\"",
    );
    let listener = std::net::TcpListener::bind("127.0.0.1:7000").unwrap();
    let program =
        "pause(); other = socket.create_connection(('127.0.0.1', 7000)); it.close(); pause()";
    let (mut job, _unused) = start_with(&rig, "", program);
    job.feed(b"\n");
    assert_eq!(job.read_line(), "paused");
    let source = rig.stage(CLIENT)["node"].as_str().unwrap().to_owned();
    let mover = Job::start(&mut rig.command(&rig.move_command(CLIENT)));
    eventually("it is being restored", || rig.path().join("restoring").exists());
    rig.signal_node(&source, Signal::KILL);
    rig.write("killed", "");
    let ending = io::read_to_string(listener.accept().unwrap().0).map_err(|it| it.kind());
    assert_eq!(ending, Err(io::ErrorKind::ConnectionReset));
    [mover, job].into_iter().for_each(|it| drop(it.finish()));
}

/// Only bytes of the server's own that lie unread can reset it. Its client is told, which goes beyond the kernel.
#[test]
fn a_unix_server_reads_the_loss_of_its_clients_anchor_as_it_reads_any_clients_death() {
    let rig = cluster("--nodes 5");
    let program = "it.send(b'half'); pause()
try: it.recv(1)
except ConnectionResetError: print('reset')";
    let (mut job, mut server) = start_with(&rig, "", program);
    let left = rig.stage(CLIENT)["node"].as_str().unwrap().to_owned();
    rig.move_to_empty_node(CLIENT);
    rig.signal_node(&left, Signal::KILL);
    let seen = |server: &mut UnixStream| io::read_to_string(server).map_err(|it| it.kind());
    let after_the_loss = seen(&mut server);
    job.feed(
        b"
",
    );
    assert_eq!(
        job.finish().expect(0, &[]),
        "reset
"
    );

    fs::remove_file(rig.path().join("server.sock")).unwrap();
    let listener = super::differences::listen(&rig, "server.sock");
    let mut plain = Job::start(Command::new("env").args(CLIENT.split(' ')).current_dir(rig.path()));
    assert_eq!(plain.read_line(), "paused");
    plain.signal(Signal::KILL);
    assert_eq!(after_the_loss, seen(&mut listener.accept().unwrap().0));
    assert_eq!(after_the_loss.unwrap(), "half");
}

/// The supervisor does not hear of the program's half-close, which therefore gets no seal.
fn loses_its_anchor_unsealed() -> crate::Ended {
    const PROGRAM: &str = "
import socket
print(flush=True); input()
it = socket.socket(socket.AF_UNIX); it.connect('server.sock')
print(flush=True); input()
it.shutdown(socket.SHUT_WR)
try: print(it.recv(1))
except ConnectionResetError: print('reset')
";
    let rig = super::cluster_with_unheard_sockets();
    rig.write("client.py", PROGRAM);
    let (listener, mut job) =
        (super::differences::listen(&rig, "server.sock"), rig.start("", CLIENT));
    let [_, origin] = [(); 2].map(|()| {
        job.read_line();
        let node = rig.stage(CLIENT)["node"].as_str().unwrap().to_owned();
        rig.move_to_empty_node(CLIENT);
        job.feed(b"\n");
        node
    });
    let server = listener.accept().unwrap().0;
    assert_eq!(io::read_to_string(&server).unwrap(), "");
    rig.signal_node(&origin, Signal::KILL);
    job.finish()
}

#[test]
fn a_program_that_could_only_read_a_lost_unix_peer_as_a_clean_end_is_killed() {
    let said =
        loses_its_anchor_unsealed().expect(125, &["its connection to", "/server.sock was lost"]);
    assert_eq!(said, "");
}

/// Expected to fail: nothing can reset a Unix stream that was shut down without a seal.
#[test]
#[should_panic(expected = "it was killed")]
fn such_a_program_gets_a_reset_and_lives() {
    assert_eq!(loses_its_anchor_unsealed().status, 0, "it was killed");
}

/// Compares with the kernel what each side sees of a close that follows any shutdowns.
fn late_closes_are_the_kernels_at_a_declared_path(moves: Moves) {
    let rig = rig();
    rig.write("endings.py", include_str!("late_closes.py"));
    let plain = seen(&rig, "unix", ["", ""], Moves::Never);
    assert!(plain.iter().all(|it| it.contains("WR WR unread: reset")), "{plain:?}");
    assert_eq!(seen(&rig, "unix", DECLARED, moves), plain);
}

#[test]
fn a_close_with_bytes_unread_resets_a_declared_connection_after_any_shutdowns() {
    late_closes_are_the_kernels_at_a_declared_path(Moves::Never);
}

#[test]
fn so_it_does_if_both_sides_move_in_between() {
    late_closes_are_the_kernels_at_a_declared_path(Moves::Before);
}

/// With `unread` bytes in its socket, a moved client shuts it down in these ways.
fn a_unix_servers_sends_come_to_fail(unread: usize, ways: &str) {
    let rig = rig();
    let program = format!(
        "pause(); it.recv({unread}, socket.MSG_PEEK | socket.MSG_WAITALL)
for way in {ways}: it.shutdown(way); pause()
print(len(it.makefile('rb').read()))"
    );
    let (mut job, mut server) = start_with(&rig, "", &program);
    rig.ok(&rig.move_command(CLIENT));
    server.write_all(&vec![0; unread]).unwrap();
    for way in ways.split(',') {
        // So that the kernel has all of them, and the anchor has heard of the last shutdown.
        std::thread::sleep(Duration::from_millis(500));
        job.feed(b"\n");
        assert_eq!(job.read_line(), "paused", "{way}");
    }
    // An empty one shows the refusal, and cannot bring it about.
    eventually("a send fails", || rustix::net::send(&server, &[], SendFlags::NOSIGNAL).is_err());
    job.feed(b"\n");
    assert_eq!(job.finish().expect(0, &[]), format!("{unread}\n"));
}

#[test]
fn a_unix_server_cannot_send_after_its_clients_two_shutdowns() {
    a_unix_servers_sends_come_to_fail(1_000, "[socket.SHUT_WR, socket.SHUT_RD]");
}

#[test]
fn nor_after_a_shutdown_for_reading_over_many_unread_bytes() {
    a_unix_servers_sends_come_to_fail(100_000, "[socket.SHUT_RD]");
}

#[test]
fn nor_can_it_send_a_message_after_that() {
    let (rig, path) = (rig(), "messages.sock");
    let listener = socket(AddressFamily::UNIX, SocketType::SEQPACKET, None).unwrap();
    bind(&listener, &SocketAddrUnix::new(rig.path().join(path)).unwrap()).unwrap();
    fs::set_permissions(rig.path().join(path), fs::Permissions::from_mode(0o777)).unwrap();
    listen(&listener, 1).unwrap();
    let program = format!(
        "it = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); it.connect('{path}'); pause()
it.shutdown(socket.SHUT_RD); pause()"
    );
    let (mut job, _unused) = start_with(&rig, "", &program);
    let server = accept(&listener).unwrap();
    rig.ok(&rig.move_command(CLIENT));
    job.feed(b"\n");
    assert_eq!(job.read_line(), "paused");
    eventually("a send would fail", || {
        // SAFETY: the kernel checks the address, so nothing is sent.
        unsafe { libc::send(server.as_raw_fd(), std::ptr::null(), 1, libc::MSG_NOSIGNAL) };
        io::Error::last_os_error().kind() == io::ErrorKind::BrokenPipe
    });
    job.feed(b"\n");
    job.finish().expect(0, &[]);
}
