//! Unix sockets inside a stage, and between stages.

use rustix::process::Signal;

use super::{cluster, holds};
use crate::shell::open_to_all as rig;
use crate::{Job, Rig, as_nobody};

/// Answers each line with its name and how many lines it has had, and crashes on an empty one.
const SERVER: &str = "
import itertools, os, socket, struct, sys, threading
listener, count = socket.socket(socket.AF_UNIX), itertools.count()
listener.bind('shared.sock'); os.chmod('shared.sock', 0o700); listener.listen()
def serve(connection):
    assert connection.getsockopt(1, socket.SO_PEERCRED, 12) == struct.pack('3I', 0, os.getuid(), os.getgid())
    for line in connection.makefile():
        if line == '\\n': connection.send(b'half'); os.abort()
        connection.send(f'{sys.argv[1]}{next(count)}\\n'.encode())
    connection.close()
def accept():
    while True: threading.Thread(target=serve, args=[listener.accept()[0]]).start()
threading.Thread(target=accept, daemon=True).start()
print('ready', flush=True); sys.stdin.read()
";
/// Sends each line of its input, on a new connection if that is `new`, and prints the answer.
const CLIENT: &str = "
import socket, sys
def connect():
    connection = socket.socket(socket.AF_UNIX); connection.connect('./shared.sock'); return connection
lasting = None
for line in sys.stdin:
    lasting = lasting or connect()
    connection, answer = connect() if line == 'new\\n' else lasting, b''
    assert connection.getpeername() == './shared.sock'
    try:
        connection.send(line.encode())
        while not answer.endswith(b'\\n'): answer += connection.recv(99) or b' clean\\n'
    except ConnectionResetError: answer += b' reset\\n'
    print(answer.decode(), end='', flush=True)
";
const PYTHON: &str = "/usr/bin/python3";

fn start(rig: &Rig, flags: &str, script: &str) -> Job {
    let mut run = as_nobody(rig, &format!("run --verbose {flags}"));
    rig.write("server.py", SERVER);
    rig.write("client.py", CLIENT);
    Job::start(run.arg(format!("{PYTHON} {script}")))
}

fn server(rig: &Rig, flags: &str, name: &str) -> Job {
    let mut job =
        start(rig, &format!("--listen-unix shared.sock {flags}"), &format!("server.py {name}"));
    assert_eq!(job.read_line(), "ready", "{}", job.last_words());
    job
}

fn client(rig: &Rig, flags: &str) -> Job {
    start(rig, &format!("--connect-unix shared.sock {flags}"), "client.py")
}

#[track_caller]
fn answer(client: &mut Job, line: &str) -> String {
    client.feed(format!("{line}\n").as_bytes());
    Some(client.read_line()).filter(|it| !it.is_empty()).unwrap_or_else(|| client.last_words())
}

#[test]
fn pythons_manager_counts_right_through_twenty_moves() {
    holds(&rig(), "manager", "unix");
}

#[test]
fn listeners_and_connections_in_tmpdir_keep_their_names_files_options_and_peers_pids() {
    holds(&rig(), "inside", "unix");
}

#[test]
fn a_socket_that_is_yet_to_be_used_moves_and_so_does_one_that_sends_to_a_log() {
    let rig = rig();
    holds(&rig, "unused", "tcp tcp6");
    holds(&rig, "messages", "unix");
}

#[test]
fn a_descriptor_from_a_server_resets_a_carried_connection_and_is_not_dropped_in_silence() {
    holds(&rig(), "descriptors", "unix");
}

#[test]
fn two_stages_talk_through_twenty_moves_each() {
    let rig = rig();
    let (server, mut client) = (server(&rig, "--churn 10", "a"), client(&rig, "--churn 10"));
    let mut count = 0;
    while [&server, &client].iter().any(|it| it.said(&["moved from"]).len() < 20) {
        assert_eq!(answer(&mut client, ["old", "new"][count % 2]), format!("a{count}"));
        count += 1;
        assert!(count < 200_000, "{}{}", server.last_words(), client.last_words());
    }
    [client, server].into_iter().for_each(|it| drop(it.finish().expect(0, &[])));
}

#[test]
fn their_connection_outlives_the_nodes_that_they_have_left_and_a_crash_resets_it() {
    let rig = cluster("--nodes 7");
    let (server, mut client) = (server(&rig, "", "a"), client(&rig, ""));
    let stages = ["server.py", "client.py"].map(|it| format!("{PYTHON} {it}"));
    stages.iter().for_each(|stage| rig.move_to_empty_node(stage));
    let left = stages.map(|stage| rig.stage(&stage)["node"].as_str().unwrap().to_owned());
    assert_eq!(answer(&mut client, "old"), "a0");
    left.iter().for_each(|node| drop(rig.ok(&format!("drain {node} --timeout 60s"))));
    left.iter().for_each(|node| rig.signal_node(node, Signal::KILL));
    assert_eq!([answer(&mut client, "old"), answer(&mut client, "new")], ["a1", "a2"]);
    assert_eq!(answer(&mut client, ""), "half reset");
    server.finish().expect(134, &[]);
    assert_eq!(answer(&mut client, "new"), " reset");
    client.finish().expect(0, &[]);
}

#[test]
fn servers_share_a_path_and_each_connection_goes_to_one() {
    let rig = rig();
    let (servers, mut client) = (["a", "b"].map(|name| server(&rig, "", name)), client(&rig, ""));
    let mut counts = [0, 0];
    while counts.iter().any(|&it| it < 5) {
        let said = answer(&mut client, "new");
        let count = &mut counts[usize::from(said.starts_with('b'))];
        assert!(said[1..] == count.to_string() && *count < 1000, "{said}");
        *count += 1;
    }
    client.finish().expect(0, &[]);
    servers.into_iter().for_each(|it| drop(it.finish().expect(0, &[])));
}

#[test]
fn an_epoll_and_a_child_that_had_a_socket_before_its_bind_or_connect_still_have_it() {
    const PROGRAM: &str = "
import os, select, socket, sys
it, poller, (reader, writer) = socket.socket(socket.AF_UNIX), select.epoll(), os.pipe()
poller.register(it, select.EPOLLIN)
if os.fork():
    it.connect('shared.sock') if sys.argv[1] == 'connects' else (it.bind('shared.sock'), it.listen())
    print('ready', flush=True); os.write(writer, b'x'); sys.exit(os.wait()[1] != 0)
os.read(reader, 1)
assert poller.poll(60)[0][1] & select.EPOLLIN
print(it.recv(5)) if sys.argv[1] == 'connects' else it.accept()[0].sendall(b'hello')
";
    let rig = rig();
    rig.write("early.py", PROGRAM);
    let mut server = start(&rig, "--listen-unix shared.sock", "early.py listens");
    assert_eq!(server.read_line(), "ready", "{}", server.last_words());
    let client = start(&rig, "--connect-unix shared.sock", "early.py connects");
    assert_eq!(client.finish().expect(0, &[]), "ready\nb'hello'\n");
    server.finish().expect(0, &[]);
}

#[test]
fn a_peers_crash_is_a_reset_also_after_a_receive_that_got_only_a_part() {
    const PROGRAM: &str = "
import select, socket
it, hangup = socket.socket(socket.AF_UNIX), select.poll()
it.connect('shared.sock'); it.send(b'\\n')
hangup.register(it, select.POLLRDHUP); hangup.poll()
assert it.recv(5, socket.MSG_WAITALL) == b'half'
try: it.recv(1)
except ConnectionResetError: print('reset')
";
    let rig = rig();
    let server = server(&rig, "", "a");
    rig.write("late.py", PROGRAM);
    let said = start(&rig, "--connect-unix shared.sock", "late.py").finish().expect(0, &[]);
    server.finish().expect(134, &[]);
    assert_eq!(said, "reset\n", "the crash passed for an end");
}

#[test]
fn the_termination_of_a_servers_child_resets_its_connection_and_no_other() {
    const PROGRAM: &str = "
import os, signal, socket
listener, (reader, writer) = socket.create_server('shared.sock', family=socket.AF_UNIX), os.pipe()
print('ready', flush=True)
for number in [signal.SIGTERM, 0, signal.SIGKILL, 0]:
    with listener.accept()[0] as it:
        if os.fork() == 0:
            os.read(reader, 1); it.recv(9); it.send(b'half'); os.kill(os.getpid(), number); os._exit(0)
    os.write(writer, b'x'); os.wait()
";
    let rig = rig();
    rig.write("forking.py", PROGRAM);
    let mut server = start(&rig, "--listen-unix shared.sock", "forking.py");
    assert_eq!(server.read_line(), "ready", "{}", server.last_words());
    for ending in ["half reset", "half clean"].repeat(2) {
        let mut client = client(&rig, "");
        assert_eq!(answer(&mut client, "old"), ending);
        client.finish().expect(0, &[]);
    }
    server.finish().expect(0, &[]);
}

#[test]
fn a_new_connection_is_reset_in_time_while_the_arbiter_is_down() {
    let rig = cluster("--nodes 3 --arbiter etcd");
    let mut client = client(&rig, "");
    rig.await_blocked(&format!("{PYTHON} client.py"), libc::SYS_read);
    for etcd in
        rig.processes().iter().filter(|it| it.command.split(' ').next().unwrap().ends_with("etcd"))
    {
        rustix::process::kill_process(etcd.pid, Signal::STOP).unwrap();
    }
    let began = std::time::Instant::now();
    assert_eq!(answer(&mut client, "old"), " reset");
    assert!(began.elapsed().as_secs_f64() < 5.0, "{:?}", began.elapsed());
    client.finish().expect(0, &[]);
    for process in rig.processes() {
        rustix::process::kill_process(process.pid, Signal::KILL).ok();
    }
}

#[test]
fn another_user_does_not_reach_a_declared_path() {
    let rig = rig();
    let server = server(&rig, "", "a");
    let mut run = as_nobody(&rig, "run --connect-unix shared.sock");
    std::os::unix::process::CommandExt::uid(&mut run, 1);
    let mut stranger = Job::start(run.arg(format!("{PYTHON} client.py")));
    assert_eq!(answer(&mut stranger, "old"), " reset");
    [stranger, server].into_iter().for_each(|it| drop(it.finish().expect(0, &[])));
}

#[test]
fn a_set_user_id_program_is_not_led_to_a_path_that_its_caller_has_declared() {
    let rig = rig();
    rig.start("", "install -o 1 -m 4755 /usr/bin/python3 others").finish().expect(0, &[]);
    let code = "-c 'import socket; print(socket.socket(1).connect_ex(\"/run/no-such.sock\"))'";
    let mut run = as_nobody(&rig, "run --connect-unix /run/no-such.sock");
    let ended = Job::start(run.arg(format!("./others {code}; {PYTHON} {code}"))).finish();
    assert_eq!(ended.expect(0, &[]), format!("{}\n0\n", libc::ENOENT));
}

#[test]
fn a_move_grants_no_option_that_the_user_may_not_set_on_the_machine() {
    holds(&rig(), "marked", "tcp");
}

#[test]
fn a_file_that_a_server_has_too_or_a_socket_for_datagrams_keeps_a_program_where_it_is() {
    holds(&rig(), "shares", "unix");
}

/// Expected to fail: only a door can recall a connection, since a caller at a path keeps no copy of what it has sent.
#[test]
#[should_panic(expected = "it waits for the busy server")]
fn a_connection_at_a_declared_path_goes_from_a_busy_server_to_a_free_one() {
    const BUSY: &str = "
import select, socket, sys
listener = socket.create_server('shared.sock', family=socket.AF_UNIX); print('ready', flush=True)
select.select([listener], [], []); print('called', flush=True); sys.stdin.read()
";
    const CALLER: &str = "
import select, socket
it = socket.socket(socket.AF_UNIX); it.connect('shared.sock'); input()
print('served' if select.select([it], [], [], 2)[0] else 'waiting')
";
    const FREE: &str = "
import socket, sys, threading
listener = socket.create_server('shared.sock', family=socket.AF_UNIX); print('ready', flush=True)
threading.Thread(target=lambda: listener.accept()[0].send(b'x'), daemon=True).start(); sys.stdin.read()
";
    let rig = rig();
    for (name, text) in [("busy.py", BUSY), ("caller.py", CALLER), ("free.py", FREE)] {
        rig.write(name, text);
    }
    let mut busy = start(&rig, "--listen-unix shared.sock", "busy.py");
    assert_eq!(busy.read_line(), "ready");
    let mut caller = start(&rig, "--connect-unix shared.sock", "caller.py");
    assert_eq!(busy.read_line(), "called");
    let mut free = start(&rig, "--listen-unix shared.sock", "free.py");
    assert_eq!(free.read_line(), "ready");
    let said = answer(&mut caller, "");
    [caller, busy, free].into_iter().for_each(|it| drop(it.finish()));
    assert_eq!(said, "served", "it waits for the busy server");
}

#[test]
fn bytes_for_a_path_where_nobody_listens_fail_the_line() {
    const SENDER: &str = "
import socket
with socket.socket(socket.AF_UNIX) as it: it.connect('shared.sock'); it.sendall(b'job')";
    let rig = rig();
    rig.write("sender.py", SENDER);
    let job = start(&rig, "--connect-unix shared.sock", "sender.py");
    job.finish().expect(125, &["has not got all the bytes"]);
}
