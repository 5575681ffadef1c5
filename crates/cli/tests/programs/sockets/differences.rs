//! What a program sees of its sockets under a shell, it must also see after a move. The move may be refused.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};

use crate::shell::open_to_all as rig;
use crate::{Job, Rig, as_nobody};

pub(super) const CLIENT: &str = "/usr/bin/python3 client.py";
const PRELUDE: &str = "
import fcntl, os, select, socket, subprocess
it = socket.socket(socket.AF_UNIX)
it.connect('server.sock')
def pause() -> None:
    print('paused', flush=True)
    input()
";

fn start(rig: &Rig, program: &str) -> (Job, UnixStream) {
    start_with(rig, "", program)
}

pub(super) fn listen(rig: &Rig, name: &str) -> UnixListener {
    let listener = UnixListener::bind(rig.path().join(name)).unwrap();
    fs::set_permissions(rig.path().join(name), Permissions::from_mode(0o777)).unwrap();
    listener
}

/// Returns once the program has reached its first pause, with the server's end of its connection.
pub(super) fn start_with(rig: &Rig, flags: &str, program: &str) -> (Job, UnixStream) {
    let mut run = as_nobody(rig, &format!("run {flags}"));
    rig.write("client.py", &format!("{PRELUDE}{program}"));
    let listener = listen(rig, "server.sock");
    let mut job = Job::start(run.arg(CLIENT));
    assert_eq!(job.read_line(), "paused", "{}", job.last_words());
    (job, listener.accept().unwrap().0)
}

/// `program` waits in `call` for two bytes, and is moved when it has the first.
fn receives_both_bytes(program: &str, call: i64) {
    let rig = rig();
    let (mut job, mut server) = start(&rig, program);
    server.write_all(b"a").unwrap();
    job.feed(b"\n");
    rig.await_blocked(CLIENT, call);
    rig.run(&rig.move_command(CLIENT));
    server.write_all(b"b").ok();
    assert_eq!(job.finish().expect(0, &[]), "b'ab'\n", "the call was cut short");
}

#[test]
fn a_recvmsg_that_waits_for_all_gets_all() {
    let program = "pause(); print(it.recvmsg(2, 0, socket.MSG_WAITALL)[0])";
    receives_both_bytes(program, libc::SYS_recvmsg);
}

#[test]
fn a_read_waits_for_its_low_water_mark() {
    let program =
        "it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2); pause(); print(it.recv(2))";
    receives_both_bytes(program, libc::SYS_recvfrom);
}

#[test]
fn rare_options_and_flags_are_the_same_after_a_move() {
    const PROGRAM: &str = "
SO_SELECT_ERR_QUEUE = 45
it.setsockopt(socket.SOL_SOCKET, SO_SELECT_ERR_QUEUE, 1)
fcntl.fcntl(it, fcntl.F_SETFL, os.O_ASYNC)
pause()
is_async = fcntl.fcntl(it, fcntl.F_GETFL) & os.O_ASYNC != 0
print(it.getsockopt(socket.SOL_SOCKET, SO_SELECT_ERR_QUEUE), is_async)
";
    let rig = rig();
    let (mut job, _server) = start(&rig, PROGRAM);
    rig.run(&rig.move_command(CLIENT));
    job.feed(b"\n");
    assert_eq!(job.finish().expect(0, &[]), "1 True\n", "the move changed them");
}

#[test]
fn a_client_outlives_a_unix_server_that_answers_without_reading_all() {
    const PROGRAM: &str = "
it.send(b'question')
pause()
hangup = select.poll()
hangup.register(it, select.POLLRDHUP)
hangup.poll()
print(it.recv(9))
";
    let rig = rig();
    let (mut job, mut server) = start(&rig, PROGRAM);
    server.write_all(b"no").unwrap();
    drop(server);
    rig.run(&rig.move_command(CLIENT));
    // It may have been killed by now.
    job.child.stdin.as_mut().unwrap().write_all(b"\n").ok();
    let ended = job.finish();
    assert_ne!(ended.status, 125, "the client was killed: {}", ended.stderr);
    assert_eq!(ended.expect(0, &[]), "b'no'\n");
}

#[test]
fn killing_a_child_harms_no_connection_that_it_never_had() {
    const PROGRAM: &str = "
child = subprocess.Popen(['sleep', '600'])
pause()
while select.select([], [it], [], 1)[1]:
    it.send(bytes(50_000), socket.MSG_DONTWAIT)
child.kill()
child.wait()
it.shutdown(socket.SHUT_WR)
print('sent', flush=True)
print(it.recv(9))
";
    let rig = rig();
    let (mut job, mut server) = start(&rig, PROGRAM);
    rig.ok(&rig.move_command(CLIENT));
    job.feed(b"\n");
    job.read_line();
    io::copy(&mut server, &mut io::sink()).unwrap();
    server.write_all(b"ok").ok();
    let ended = job.finish();
    assert_ne!(ended.status, 125, "the client was killed: {}", ended.stderr);
    assert_eq!(ended.expect(0, &[]), "b'ok'\n");
}

#[test]
fn each_crash_of_a_child_that_is_forked_for_one_connection_is_a_reset() {
    const SERVER: &str = "
import os, signal, socket
listener = socket.create_server(('127.0.0.1', 80))
while True:
    with listener.accept()[0] as it:
        if os.fork() == 0:
            it.send(b'half')
            os.kill(os.getpid(), signal.SIGSEGV)
    os.wait()
";
    let rig = rig();
    let flags = "serve --listen 127.0.0.1:0 --port 80 --workers 1 -- /usr/bin/python3 -c";
    let mut job = Job::start(as_nobody(&rig, flags).arg(SERVER));
    let door = job.read_line();
    for _ in 0..100 {
        let answer = io::read_to_string(TcpStream::connect(&door).unwrap());
        assert!(answer.is_err(), "a crash passed for a clean end");
    }
    job.signal(rustix::process::Signal::TERM);
    job.finish().expect(0, &[]);
}

#[test]
fn a_unix_server_is_reset_if_its_client_leaves_bytes_unread() {
    let rig = rig();
    for (is_sent_first, taken) in [(true, 0), (true, 6), (false, 5), (false, 6)] {
        let program = format!("pause(); select.select([it], [], []); it.recv({taken})");
        let (mut job, mut server) = start(&rig, &program);
        let (before, after) = b"unread".split_at(if is_sent_first { 6 } else { 0 });
        server.write_all(before).unwrap();
        rig.ok(&rig.move_command(CLIENT));
        server.write_all(after).unwrap();
        rig.ok(&rig.move_command(CLIENT));
        job.feed(b"\n");
        job.finish().expect(0, &[]);
        assert_eq!(io::read_to_string(server).is_err(), taken < 6, "{is_sent_first} {taken}");
        fs::remove_file(rig.path().join("server.sock")).unwrap();
    }
}

#[test]
fn a_unix_server_with_a_small_buffer_echoes_a_large_upload() {
    const PROGRAM: &str = "
import threading
pause()
threading.Thread(target=it.sendall, args=[bytes(8 << 20)]).start()
print(len(it.recv(8 << 20, socket.MSG_WAITALL)) >> 20)
";
    let rig = rig();
    let (mut job, server) = start(&rig, PROGRAM);
    rustix::net::sockopt::set_socket_send_buffer_size(&server, 4096).unwrap();
    rig.ok(&rig.move_command(CLIENT));
    job.feed(b"\n");
    assert_eq!(io::copy(&mut &server, &mut &server).expect("the echo is cut short"), 8 << 20);
    assert_eq!(job.finish().expect(0, &[]), "8\n");
}

#[test]
fn a_descriptor_that_was_passed_to_a_server_stays_shared_with_it() {
    stays_shared("");
}

#[test]
fn a_passed_descriptor_stays_shared_after_its_connection_has_closed() {
    stays_shared("it.close()");
}

/// The program passes an `eventfd` to its server, runs `then`, and is moved.
fn stays_shared(then: &str) {
    let program = format!(
        "
event = os.eventfd(1)
socket.send_fds(it, [b'x'], [event])
{then}
pause()
print(os.eventfd_read(event))
"
    );
    let rig = rig();
    let (mut job, server) = start(&rig, &program);
    let event = super::passing::receive_file(&server);
    rig.run(&rig.move_command(CLIENT));
    rustix::io::write(event, &1_u64.to_ne_bytes()).unwrap();
    job.feed(b"\n");
    assert_eq!(job.finish().expect(0, &[]), "2\n", "the move parted the two holders");
}
