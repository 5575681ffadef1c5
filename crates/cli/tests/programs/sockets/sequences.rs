//! Sockets that the target makes again. Seeded calls give what they give without Driftline.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixDatagram;
use std::process::Command;

use crate::shell::open_to_all;
use crate::state::{COMMAND, moves, start_by, stays};
use crate::{Job, Rig, as_nobody};

const SEQUENCE: &str = "/usr/bin/python3 sequences.py";

fn plain(rig: &Rig, line: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", line]).current_dir(rig.path());
    shell
}

/// All that the program prints, which includes what its servers have got.
fn transcript(rig: &Rig, command: &mut Command, mut on_move: impl FnMut()) -> Vec<String> {
    let mut servers = Job::start(&mut plain(rig, &format!("{SEQUENCE} serve 0")));
    assert_eq!(servers.read_line(), "ready", "{}", servers.last_words());
    let (mut job, mut lines) = (Job::start(command), Vec::new());
    loop {
        let line = job.read_line();
        match line.strip_prefix('?') {
            Some("move") => {
                on_move();
                job.feed(b"on\n");
            }
            Some(order) => {
                servers.feed(format!("{order}\n").as_bytes());
                job.feed((servers.read_line() + "\n").as_bytes());
            }
            None if line.is_empty() => break,
            None => lines.push(line),
        }
    }
    servers.feed(b"end\n");
    for it in [job, servers] {
        it.finish().expect(0, &[]);
    }
    lines
}

/// Seeds count from `SEQUENCE_SEED`. The first one's moves are left to a twin, and the second's go by CRIU.
fn compare_with_the_kernel(kind: &str, flags: &str) {
    let first: usize = std::env::var("SEQUENCE_SEED").map_or(0, |it| it.parse().unwrap());
    let up = |sandbox: &crate::sandbox::Sandbox| {
        sandbox.command("up --detach --nodes 3 --users everyone")
    };
    for seed in [first, first + 1] {
        let rig = if seed == first { Rig::with(up) } else { Rig::without_twins(up) };
        let mut run = as_nobody(&rig, &format!("run {flags}"));
        rig.write("sequences.py", include_str!("sequences.py"));
        let line = format!("{SEQUENCE} {kind} {seed}");
        let wanted = transcript(&rig, &mut plain(&rig, &line), || ());
        let mut said = String::new();
        let got = transcript(&rig, run.arg(&line), || said += &rig.ok(&rig.move_command(SEQUENCE)));
        let differing = wanted.iter().zip(&got).position(|(one, other)| one != other);
        let around =
            |lines: &[String]| differing.map(|at| lines[at.saturating_sub(20)..=at].join("\n"));
        assert_eq!(around(&got), around(&wanted), "seed {seed}");
        assert_eq!(got.len(), wanted.len());
        assert!(said.contains(if seed == first { "by a twin" } else { "by CRIU" }), "{said}");
    }
}

#[test]
fn a_unix_client_for_datagrams_is_the_kernels_through_moves_and_restarts_of_its_server() {
    compare_with_the_kernel("unix", "");
}

#[test]
fn so_is_a_udp_socket_that_only_sends() {
    compare_with_the_kernel("udp", "--one-way-udp");
}

#[test]
fn so_is_a_tcp_connection_with_both_ends_in_the_stage() {
    compare_with_the_kernel("loops", "");
}

#[test]
fn what_such_a_connection_has_received_outlasts_its_senders_close() {
    const PROGRAM: &str = "
with socket.create_server(('127.0.0.1', 0)) as listener:
    sender = socket.create_connection(listener.getsockname()); receiver = listener.accept()[0]
# It grows the buffer, as much traffic does.
for mark in 1 << 20, 1: receiver.setsockopt(1, socket.SO_RCVLOWAT, mark)
sender.sendall(bytes(600_000)); receiver.send(b'!')
receiver.recv(600_000, socket.MSG_PEEK | socket.MSG_WAITALL)
pause()
sender.close()
assert len(receiver.recv(600_000, socket.MSG_WAITALL)) == 600_000";
    moves(&open_to_all(), PROGRAM);
}

#[test]
fn by_default_a_udp_socket_moves_only_until_it_has_a_port() {
    let rig = open_to_all();
    let make = "it = socket.socket(type=2); it.setsockopt(1, socket.SO_BROADCAST, 1)";
    let check = "assert it.getsockname()[1] == 0 and it.getsockopt(1, socket.SO_BROADCAST)";
    moves(&rig, &format!("{make}; pause(); {check}"));
    stays(&rig, &format!("{make}; it.sendto(b'x', ('127.0.0.1', 7000))"), &["--one-way-udp"]);
}

#[test]
fn a_udp_socket_that_is_seen_to_do_more_than_send_stays() {
    let rig = open_to_all();
    let echo = "it.bind(('', 0)); it.sendto(b'x', ('127.0.0.1', it.getsockname()[1]))";
    for (code, why) in [
        ("it.bind(('', 7000))", "where senders look for it"),
        ("it.bind(('127.0.0.1', 0))", "where senders look for it"),
        ("it.bind(('127.0.0.2', 0)); it.connect(('127.0.0.1', 7000))", "bound to an address"),
        (echo, "has got datagrams"),
        (&format!("{echo}; it.recv(1)"), "has got datagrams"),
        ("it.connect(('127.0.0.1', 53))", "looked that name up"),
        ("it.sendto(b'x', socket.MSG_MORE, ('127.0.0.1', 7000))", "its last datagram has left"),
        (
            "it.setsockopt(0, socket.IP_ADD_MEMBERSHIP, bytes([239, 1, 1, 1, 127, 0, 0, 1]))",
            "a group",
        ),
        ("it.setsockopt(0, socket.IP_RECVOPTS, 1)", "option 6 at level 0"),
    ] {
        let code = format!("it = socket.socket(type=2); {code}; pause()");
        let job = start_by(&rig, as_nobody(&rig, "run --one-way-udp"), &code);
        rig.fails(&rig.move_command(COMMAND), 1, &[why]);
        job.finish().expect(0, &[]);
    }
}

#[test]
fn a_unix_client_stays_once_another_server_has_taken_its_servers_path() {
    let rig = open_to_all();
    let path = rig.path().join("log.sock");
    let first = UnixDatagram::bind(&path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
    let code = "it = socket.socket(1, 2); it.connect('log.sock'); pause(); it.send(b'x')";
    let job = start_by(&rig, as_nobody(&rig, "run"), code);
    fs::remove_file(&path).unwrap();
    let _second = UnixDatagram::bind(&path).unwrap();
    rig.fails(
        &rig.move_command(COMMAND),
        1,
        &["log.sock, whose server this node cannot find again"],
    );
    job.finish().expect(0, &[]);
    assert_eq!(first.recv(&mut [0; 2]).unwrap(), 1);
}

#[test]
fn so_does_one_whose_server_had_an_abstract_name_and_has_closed() {
    let code = r"server, it = socket.socket(1, 2), socket.socket(1, 2)
server.bind('\0log'); it.connect('\0log'); server.close()";
    stays(&open_to_all(), code, &["@log, whose server has closed"]);
}

#[test]
fn a_tcp_socket_that_is_its_own_peer_stays() {
    let code = "it = socket.socket(); it.bind(('127.0.0.1', 0)); it.connect(it.getsockname())";
    stays(&open_to_all(), code, &["which is its own peer"]);
}

#[test]
fn a_connection_whose_messages_may_be_too_long_to_carry_stays() {
    use rustix::net::{AddressFamily, SocketAddrUnix, SocketType, bind, listen, socket};
    let rig = open_to_all();
    let (path, server) = (
        rig.path().join("large.sock"),
        socket(AddressFamily::UNIX, SocketType::SEQPACKET, None).unwrap(),
    );
    bind(&server, &SocketAddrUnix::new(&path).unwrap()).and_then(|()| listen(&server, 1)).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o666)).unwrap();
    let code = "it = socket.socket(1, 5); it.setsockopt(1, socket.SO_SNDBUF, 1 << 20); it.connect('large.sock'); pause()";
    let job = start_by(&rig, as_nobody(&rig, "run"), code);
    let _accepted = rustix::net::accept(&server).unwrap();
    rig.fails(&rig.move_command(COMMAND), 1, &["messages of over 256 KiB"]);
    job.finish().expect(0, &[]);
}
