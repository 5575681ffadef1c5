//! A client's bytes are read, or it is reset.

use std::fs;
use std::io::ErrorKind;
use std::net::Shutdown;

use rustix::net::sockopt::set_socket_linger;

use super::*;

crate::tests! {
    a_program_that_leaves_an_upload_unread_resets_its_client,
    so_does_one_that_closes_its_output_first,
    one_that_closes_its_output_and_reads_on_gives_the_end,
    a_request_that_is_reset_while_it_waits_is_still_served,
    a_servers_urgent_byte_is_a_reset,
    a_close_with_bytes_unread_resets_a_stage_at_a_declared_path,
}

/// Its first byte says how many more it reads.
const READER: &str = "
import os
for _ in range(int(os.read(0, 1))): os.read(0, 1)
os.write(1, b'ok')
";

fn a_program_that_leaves_an_upload_unread_resets_its_client() {
    let rig = start(3, ArbiterKind::Embedded);
    for flags in ["", "--buffered-writes"] {
        let door = serve_one(&rig, flags, &["python3", "-c", READER]);
        for is_half_closed in [false, true] {
            let upload = |request: &[u8]| {
                let mut socket = connect(door)?;
                socket.write_all(request)?;
                is_half_closed.then(|| socket.shutdown(Shutdown::Write));
                io::read_to_string(socket)
            };
            assert_eq!(upload(b"3abc").unwrap(), "ok");
            assert_eq!(upload(b"2abc").unwrap_err().kind(), ErrorKind::ConnectionReset, "{flags}");
        }
        ok(&rig, "service remove echo");
    }
}

fn so_does_one_that_closes_its_output_first() {
    let rig = start(3, ArbiterKind::Embedded);
    for flags in ["", "--buffered-writes"] {
        let door = serve_one(&rig, flags, &["sh", "-c", "read line; exec >&-; sleep 1"]);
        for is_half_closed in [false, true] {
            let mut socket = connect(door).unwrap();
            socket.write_all(b"read\nunread\n").unwrap();
            is_half_closed.then(|| socket.shutdown(Shutdown::Write));
            let end = io::read_to_string(socket).map_err(|it| it.kind());
            assert_eq!(end, Err(ErrorKind::ConnectionReset), "{flags} {is_half_closed}");
        }
        ok(&rig, "service remove echo");
    }
}

fn one_that_closes_its_output_and_reads_on_gives_the_end() {
    let rig = start(3, ArbiterKind::Embedded);
    for flags in ["", "--buffered-writes"] {
        let line = format!("read line; exec >&-; sleep 0.5; exec cat >rest{flags}");
        let door = serve_one(&rig, flags, &["sh", "-c", &line]);
        let mut socket = connect(door).unwrap();
        socket.write_all(b"first\nsecond\n").unwrap();
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
        socket.write_all(b"third\n").unwrap();
        let rest = || fs::read_to_string(rig.0.dir().join(format!("rest{flags}"))).ok();
        eventually("it reads the rest", || rest().filter(|it| it == "second\nthird\n"));
        drop(socket);
        ok(&rig, "service remove echo");
    }
}

/// A client's kernel does that by itself, to a probe that comes a minute after its close.
fn a_request_that_is_reset_while_it_waits_is_still_served() {
    const SERVER: &str = "
import os, socket, time
while os.path.exists('busy'): time.sleep(0.05)
listener = socket.create_server(('', 8000))
while True:
    with listener.accept()[0] as client, open('jobs', 'ab') as jobs: jobs.write(client.recv(9))
";
    let rig = start(3, ArbiterKind::Embedded);
    let (door, dir) = (serve_one(&rig, "--port 8000", &["python3", "-c", SERVER]), rig.0.dir());
    ok(&rig, "service scale echo 0");
    eventually("it ends", || list(&rig)[0]["workers"].get(0).is_none().then_some(()));
    fs::write(dir.join("busy"), "").unwrap();
    ok(&rig, "service scale echo 1");
    eventually("another starts", || list(&rig)[0]["workers"].get(0).map(drop));
    let mut socket = connect(door).unwrap();
    socket.write_all(b"job").unwrap();
    eventually("it waits", || processes(&rig).find(|it| it.command.starts_with("connection")));
    set_socket_linger(&socket, Some(Duration::ZERO)).unwrap();
    drop(socket);
    fs::remove_file(dir.join("busy")).unwrap();
    eventually("it is served", || fs::read(dir.join("jobs")).ok().filter(|it| it == b"job"));
}

fn a_servers_urgent_byte_is_a_reset() {
    const SERVER: &str = "
import socket
listener = socket.create_server(('', 8000))
while True:
    with listener.accept()[0] as client:
        if client.recv(1) == b'?': client.send(b'a!', socket.MSG_OOB)
";
    let rig = start(3, ArbiterKind::Embedded);
    let door = serve_one(&rig, "--port 8000", &["python3", "-c", SERVER]);
    let (mut socket, mut answer) = (connect(door).unwrap(), Vec::new());
    socket.write_all(b"?").unwrap();
    assert_eq!(socket.read_to_end(&mut answer).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_eq!(answer, b"a");
}

fn a_close_with_bytes_unread_resets_a_stage_at_a_declared_path() {
    const CLIENT: &str = "
import socket, sys
it = socket.socket(socket.AF_UNIX); it.connect(sys.argv[1]); it.sendall(b'ab')
try: print(it.recv(1))
except ConnectionResetError: print('reset')";
    let rig = start(3, ArbiterKind::Embedded);
    let (dir, node) = (rig.0.dir(), rig.node(0));
    let path = dir.join("library.sock").display().to_string();
    fs::write(dir.join("client.py"), CLIENT).unwrap();
    let listener = node.listen(&path, driftline_client::Framing::Bytes, 8).unwrap();
    for (bytes, seen) in [(1, "reset\n"), (2, "b''\n")] {
        let mut run = driftline(&rig, &format!("run --connect-unix {path}"));
        let run = rig.run(0, run.arg(format!("python3 client.py {path}")).current_dir(dir));
        let mut connection = listener.accept().unwrap();
        connection.read_exact(&mut vec![0; bytes]).unwrap();
        connection.close().unwrap();
        assert_eq!(run.finish(), seen);
    }
}
