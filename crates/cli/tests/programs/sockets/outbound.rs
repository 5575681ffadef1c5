//! TCP connections that a program makes itself.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use super::*;

/// Prints what comes of connecting to each address that it is given.
const DIAL: &str = "
import errno, socket, sys
for address in sys.argv[1:]:
    host, port = address.rsplit(':', 1)
    try:
        with socket.create_connection((host, port)) as it: print(it.getpeername()[0])
    except OSError as error: print(errno.errorcode[error.errno])
";

#[test]
fn every_byte_and_every_ending_of_a_connection_outlasts_moves_and_refusals() {
    let rig = fickle_rig();
    let _server = Server::answering(&rig, "127.0.0.1:7000");
    let mut caller =
        moving(&rig, "--carry-sockets", &format!("{CONVERSATIONS} call 127.0.0.1:7000"));
    caller.collect();
    await_more_moves(&caller, MOVES);
    assert_each_answered_once(finish_calls(caller), || read(&rig, "answers"));
}

#[test]
fn connections_within_a_stage_move_whether_accepted_or_not() {
    let rig = rig();
    let stage = format!(
        "{{ {CONVERSATIONS} answer 127.0.0.1:7000 >answers & until grep -qs listening answers; do sleep 0.1; done; \
         {CONVERSATIONS} call 127.0.0.1:7000 && sleep 1 && kill $!; }}"
    );
    let mut caller = moving(&rig, "--carry-sockets", &stage);
    caller.collect();
    eventually("it listens", || read(&rig, "answers").contains("conversation"));
    await_more_moves(&caller, MOVES);
    assert_each_answered_once(finish_calls(caller), || read(&rig, "answers"));
}

#[test]
fn connect_gives_what_it_would_give_the_user_on_the_doors_machine() {
    let rig = rig();
    rig.write("dial.py", DIAL);
    let setup = "ip address add 10.9.0.1/32 dev lo && ip address add fd09::1/128 dev lo nodad && \
                 nft 'table inet t { chain c { type filter hook output priority 0; \
                 tcp dport 7001 meta skuid 65534 reject with tcp reset; }; }'";
    outside(&rig, setup).finish().expect(0, &[]);
    let _listeners = ["[::]:7000", "[::]:7001"].map(|it| TcpListener::bind(it).unwrap());
    let dial = |flags: &str, addresses: &str| {
        let job = staying(&rig, flags, &format!("/usr/bin/python3 dial.py {addresses}"));
        job.finish().expect(0, &[]).replace('\n', " ")
    };
    let taken = "10.9.0.1:7000 fd09::1:7000 127.0.0.1:7000";
    assert_eq!(dial("--carry-sockets", taken), "10.9.0.1 fd09::1 127.0.0.1 ");
    let refused = "10.9.0.1:9 fd09::1:9 127.0.0.1:9 10.9.0.1:7001";
    assert_eq!(dial("--carry-sockets", refused), "ECONNREFUSED ".repeat(4));
    assert_eq!(dial("--carry-sockets", "10.8.0.1:9 fd08::1:9"), "ENETUNREACH ".repeat(2));

    rig.ok("door for/everyone/out --allow 10.9.0.1:7001");
    let listed = dial("--door ~0/for/everyone/out", "10.9.0.1:7001 10.9.0.1:7000");
    assert_eq!(listed, "10.9.0.1 EHOSTUNREACH ");
    rig.ok("door private --allow 10.9.0.1");
    assert_eq!(dial("--door ~0/private", "10.9.0.1:7000"), "ENETUNREACH ");
}

#[test]
fn a_datagram_reaches_the_machines_resolver_and_is_answered() {
    let rig = rig();
    let resolver = UdpSocket::bind("127.0.0.53:53").unwrap();
    let job = staying(
        &rig,
        "--carry-sockets",
        "exec 3<>/dev/udp/127.0.0.53/53; echo who >&3; head -c 3 <&3",
    );
    let mut question = [0; 16];
    resolver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let (size, asker) = resolver.recv_from(&mut question).unwrap();
    assert_eq!(&question[..size], b"who\n");
    resolver.send_to(b"you", asker).unwrap();
    assert_eq!(job.finish().expect(0, &[]), "you");
}

#[test]
fn what_a_program_wrote_before_it_exited_reaches_a_server_that_reads_late() {
    let rig = rig();
    let listener = TcpListener::bind("127.0.0.1:7000").unwrap();
    // What it leaves in the background has the socket too.
    let stage = "exec 3<>/dev/tcp/127.0.0.1/7000; sleep 600 >/dev/null 2>&1 & seq 100000 >&3";
    let job = staying(&rig, "--carry-sockets", stage);
    let (mut connection, mut found) = (listener.accept().unwrap().0, String::new());
    std::thread::sleep(Duration::from_secs(1));
    connection.read_to_string(&mut found).unwrap();
    assert!(found == super::super::numbers(100_000), "{} bytes came", found.len());
    job.finish().expect(0, &[]);
}

#[test]
fn the_loss_of_either_node_resets_the_connection_after_its_saved_bytes() {
    for kills_door in [true, false] {
        let rig = furnish(Rig::with(|it| it.command("up --detach --nodes 4 --users everyone")));
        let listener = TcpListener::bind("127.0.0.1:7000").unwrap();
        rig.ok("door for/everyone/out --allow 127.0.0.1 --on n3");
        rig.ok("cordon n3");
        let mut command = as_nobody(&rig, "run --verbose --door ~0/for/everyone/out");
        let home = driftline_api::local::socket_beside(&rig.path().join("cluster/sockets/n0"));
        command
            .arg("cat <>/dev/tcp/127.0.0.1/7000")
            .env(driftline_api::local::SOCKET_VARIABLE, home);
        let mut job = Job::start(&mut command);
        let mut connection = listener.accept().unwrap().0;
        connection.write_all(b"saved\n").unwrap();
        assert_eq!(job.read_line(), "saved");
        let stage = rig.stage("cat")["node"].as_str().unwrap().to_owned();
        rig.signal_node(if kills_door { "n3" } else { &stage }, Signal::KILL);
        let killed = Instant::now();
        assert_eq!(connection.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
        if kills_door {
            let told = job.await_said(&["Connection reset by peer"], 1);
            assert!(told - killed < Duration::from_secs(5), "{:?}", told - killed);
        }
        job.finish().expect(if kills_door { 1 } else { 125 }, &[]);
    }
}

#[test]
fn packets_that_the_kernel_drops_are_sent_again() {
    let rig = rig();
    let _server = Server::answering(&rig, "127.0.0.1:7000");
    let call = format!("{CONVERSATIONS} call 127.0.0.1:7000");
    let mut caller = staying(&rig, "--carry-sockets", &call);
    caller.collect();
    eventually("it calls", || read(&rig, "answers").contains("conversation"));
    let program = rig.processes().into_iter().find(|it| it.command.trim() == call).unwrap();
    // The next test is for a reset that is lost.
    let drops = ["prerouting", "postrouting"].map(|hook| {
        format!("chain {hook} {{ type filter hook {hook} priority 0; tcp flags & rst == 0 numgen random mod 50 0 drop; }};")
    });
    let filter =
        format!("nsenter --net -t {} nft 'table ip t {{ {} }}'", program.pid, drops.concat());
    outside(&rig, &filter).finish().expect(0, &[]);
    let before = read(&rig, "answers").lines().count();
    eventually("it goes on", || read(&rig, "answers").lines().count() > before + 50);
    assert_each_answered_once(finish_calls(caller), || read(&rig, "answers"));
}

#[test]
fn a_reset_that_finds_the_devices_queue_full_still_reaches_the_server() {
    const FLOOD: &str = "
import os, socket, struct, time
connection, flood = socket.create_connection(('127.0.0.1', 7000)), socket.socket(type=socket.SOCK_DGRAM)
print(connection.recv(2).decode(), flush=True)
while not os.path.exists('paused'): time.sleep(0.001)
for _ in range(20_000): flood.sendto(b'', ('127.0.0.1', 9))
connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
connection.close()
open('closed', 'w').close()
input()
";
    let rig = rig();
    rig.write("flood.py", FLOOD);
    let listener = TcpListener::bind("127.0.0.1:7000").unwrap();
    let mut job = staying(&rig, "--carry-sockets", "/usr/bin/python3 flood.py");
    let mut connection = listener.accept().unwrap().0;
    connection.write_all(b"hi").unwrap();
    assert_eq!(job.read_line(), "hi");
    let name = rig.stage("/usr/bin/python3")["node"].clone();
    let node = rig.list("nodes").into_iter().find(|it| it["name"] == name).unwrap();
    let node = rustix::process::Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    // By now its kernel has acknowledged the greeting, and the node has no cause to send another packet.
    std::thread::sleep(Duration::from_millis(500));
    rustix::process::kill_process(node, Signal::STOP).unwrap();
    rig.write("paused", "");
    eventually("it has closed", || rig.path().join("closed").exists());
    rustix::process::kill_process(node, Signal::CONT).unwrap();
    connection.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    assert_eq!(connection.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    job.finish();
}
