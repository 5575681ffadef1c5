//! A thread that waits on a descriptor which another has closed must not be given the next file with that number.

use std::io::Write;
use std::net::TcpListener;

use crate::Rig;
use crate::builds::bash;
use crate::shell::open_to_all;
use crate::state::{COMMAND, start, stays};

const WAITER: &str = "
import os, socket, threading, time
def wait_in(call):
    thread = threading.Thread(target=call, daemon=True); thread.start()
    while open(f'/proc/self/task/{thread.native_id}/syscall').read().split()[0] not in ('0', '45', '288'): time.sleep(0.01)
    return thread
";
const REPLACED_PIPE: &str = "
old, new = os.pipe(), os.pipe(); waiter = wait_in(lambda: print(os.read(old[0], 3).decode()))
os.dup(old[0]); os.dup2(new[0], old[0]); pause(); os.write(old[1], b'old'); os.write(new[1], b'new'); waiter.join()
";

/// Also returns the start of a client, with a `waiter` on its `old` connection.
fn serve() -> (Rig, TcpListener, String) {
    let (rig, listener) = (open_to_all(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port();
    let client = format!(
        "{WAITER}connect = lambda: socket.create_connection(('127.0.0.1', {port}))\n\
         old = connect(); waiter = wait_in(lambda: old.recv(9))\n"
    );
    (rig, listener, client)
}

#[test]
fn its_program_stays() {
    let (rig, _listener, client) = serve();
    for steps in [
        "time.sleep(1); old.close(); new = connect()",
        "old.close(); new = open('/dev/null')",
        "old.close()",
        "listener = socket.create_server(('', 0)); wait_in(listener.accept); listener.close()",
    ] {
        stays(&rig, &format!("{client}{steps}"), &["which another has closed"]);
    }
}

#[test]
fn it_moves_while_that_is_open_and_once_the_wait_has_ended() {
    let (rig, listener, client) = serve();
    let steps = "old.shutdown(2); waiter.join(); old.close(); new = connect()
waiter = wait_in(lambda: print(new.recv(2, socket.MSG_WAITALL).decode())); time.sleep(1); pause(); waiter.join()";
    let job = start(&rig, &format!("{client}{steps}"));
    let mut server = listener.incoming().nth(1).unwrap().unwrap();
    for byte in [b"a", b"b"] {
        rig.ok(&rig.move_command(COMMAND));
        server.write_all(byte).unwrap();
    }
    assert_eq!(job.finish().expect(0, &[]), "ab\n");
}

/// As after a stop, in the next test: the wait looks just like one on the new pipe.
#[test]
fn a_move_gives_a_wait_the_pipe_that_has_replaced_its_own() {
    let rig = open_to_all();
    let job = start(&rig, &format!("{WAITER}{REPLACED_PIPE}"));
    rig.ok(&rig.move_command(COMMAND));
    assert_eq!(job.finish().expect(0, &[]), "new\n");
}

#[test]
fn a_plain_stop_gives_it_the_new_pipe_too() {
    let rig = open_to_all();
    let stop = "pause = lambda: os.system('kill -STOP $PPID; \
        while grep -L stopped /proc/$PPID/task/*/status | grep -q .; do :; done; kill -CONT $PPID')";
    rig.write("case.py", &format!("{WAITER}{stop}{REPLACED_PIPE}"));
    assert_eq!(bash(&rig, COMMAND).finish().expect(0, &[]), "new\n");
}
