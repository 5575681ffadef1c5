//! Workers that listen on a TCP port themselves.

use std::io::Read;
use std::net::TcpStream;

use super::*;

/// With its doors' addresses.
fn serve(rig: &Rig, flags: &str, line: &str) -> (Job, Vec<String>) {
    let mut command = as_nobody(rig, &format!("serve --verbose --port 80 {flags} -- bash -c"));
    let mut job = Job::start(command.arg(line).env("MALLOC_ARENA_MAX", "1"));
    let addresses = flags.matches("--listen").map(|_| job.read_line()).collect();
    (job, addresses)
}

#[test]
fn each_connection_reaches_one_worker_once_whether_moves_succeed_or_not() {
    let rig = fickle_rig();
    let worker = format!("exec {CONVERSATIONS} answer 0.0.0.0:80 >>answers");
    let (server, doors) = serve(&rig, "--listen 127.0.0.1:0 --workers 2 --churn 20", &worker);
    let mut caller = outside(&rig, &format!("{CONVERSATIONS} call {}", doors[0]));
    caller.collect();
    await_more_moves(&server, MOVES);
    assert_each_answered_once(finish_calls(caller), || read(&rig, "answers"));
    server.signal(Signal::TERM);
    assert_no_complaint(&server.finish().stderr);
}

#[test]
fn a_worker_sees_its_true_client_wherever_it_listens() {
    let rig = rig();
    let setup = "ip address add 10.9.0.1/32 dev lo && ip address add fd09::1/128 dev lo nodad";
    outside(&rig, setup).finish().expect(0, &[]);
    let dual = r#"("::", 80), family=AF_INET6, dualstack_ipv6=True"#;
    for (address, shown) in [
        (r#"("127.0.0.1", 80)"#, ["10.9.0.1", "192.0.2.1"]),
        (dual, ["::ffff:10.9.0.1", "fd09::1"]),
    ] {
        // It starts slowly, and no connection may be taken for it meanwhile.
        let worker = format!(
            "sleep 0.5; exec /usr/bin/python3 -c 'from socket import *\ns = create_server({address})\n\
             while True: c, a = s.accept(); c.send(f\"{{a[0]}} {{a[1]}}\".encode()); c.close()'"
        );
        let (server, doors) =
            serve(&rig, "--listen 10.9.0.1:0 --listen [fd09::1]:0 --workers 1", &worker);
        for (door, shown) in doors.iter().zip(shown) {
            let (mut connection, mut told) = (TcpStream::connect(door).unwrap(), String::new());
            connection.read_to_string(&mut told).unwrap();
            assert_eq!(told, format!("{shown} {}", connection.local_addr().unwrap().port()));
        }
        server.signal(Signal::TERM);
        server.finish().expect(0, &[]);
    }
}
