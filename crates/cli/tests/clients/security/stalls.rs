//! Nothing that a user holds, and nothing outside the node, makes the node's loop wait.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::ptr::null_mut;
use std::sync::mpsc;

use driftline_cluster::ClusterDir;
use driftline_core::MoveOutcome;
use driftline_node::control::{Client, Incoming};
use rustix::process::{Pid, Signal, kill_process};

use super::*;

crate::tests! {
    a_child_that_has_its_parent_trace_it_is_not_taken_for_ended,
    a_move_that_waits_for_a_pipes_lock_holds_up_nobody_else,
    a_log_that_is_not_read_holds_up_nothing,
    a_reload_that_waits_for_a_file_holds_up_nothing,
    a_process_that_the_kernel_is_slow_to_describe_holds_up_nothing,
    sockets_that_linger_hold_up_nothing_where_the_kernel_cannot_refuse_them,
    sockets_that_linger_hold_up_no_tunnel,
}

/// The longest that another user's stream may stand still.
const STALL_MAX: Duration = Duration::from_secs(5);

fn state_of(pid: u32) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit(") ").next()?.chars().next()
}

/// Were the stop taken for its end, the node would wait for it once more with a lock held that its
/// loop needs. The user can make that second wait as long as they like, by winning a race.
fn a_child_that_has_its_parent_trace_it_is_not_taken_for_ended() {
    let rig = Rig::with(USERS);
    let (witness, bob) = (Witness::start(&rig), BOB.node(&rig, 0));
    let script = "import ctypes, signal\nctypes.CDLL(None).ptrace(0, 0, 0, 0)\n\
                  signal.raise_signal(signal.SIGUSR1)";
    let mut command = Command::new("/usr/bin/python3");
    let child = bob.spawn(command.args(["-c", script]).current_dir("/"), vec![], None).unwrap();
    let pid = || rig.look_for(|it| it.id == in_core(child))?.1.pid;
    let stopped = eventually("its stop", || pid().filter(|&pid| state_of(pid) == Some('t')));
    witness.goes_on();
    assert_eq!((pid(), state_of(stopped)), (Some(stopped), Some('t')));
    BOB.runs(&rig, &["kill", &child.to_string()]).unwrap();
    eventually("it is reaped", || state_of(stopped).is_none().then_some(()));
    assert!(witness.ends_whole() < STALL_MAX);
}

/// Returns once a thread sleeps in `splice`, which may outlast the test if the pipe is abandoned.
fn begin_splice(from: OwnedFd, to: OwnedFd) {
    let (tell, told) = mpsc::channel();
    thread::spawn(move || {
        tell.send(rustix::thread::gettid().as_raw_pid().unsigned_abs()).unwrap();
        // SAFETY: the call takes only numbers, and both descriptors are open.
        unsafe { libc::splice(from.as_raw_fd(), null_mut(), to.as_raw_fd(), null_mut(), 1, 0) }
    });
    let thread = told.recv().unwrap();
    let call = || fs::read_to_string(format!("/proc/self/task/{thread}/syscall")).unwrap();
    let is_splicing = || call().starts_with(&format!("{} ", libc::SYS_splice));
    eventually("the splice", || is_splicing().then_some(()));
}

/// Ends the splices, even if the test fails.
struct HangUp<'a>(&'a UnixStream);

impl Drop for HangUp<'_> {
    fn drop(&mut self) {
        self.0.shutdown(Shutdown::Both).ok();
    }
}

fn a_move_that_waits_for_a_pipes_lock_holds_up_nobody_else() {
    const BYTES: usize = 16 << 20;
    let rig = Rig::with(USERS);
    let witness = Witness::start(&rig);
    ROOT.runs(&rig, &["cordon", "n2"]).unwrap();
    // The stop cuts a write short, so the program goes on with the rest.
    let script = format!("import os\nleft = {BYTES}\nwhile left: left -= os.write(1, bytes(left))");
    let line = format!("/usr/bin/python3 -c '{script}'");
    let mut run = BOB.command(&rig, &["run", "--buffered-writes", &line]);
    let mut run = rig.run(0, run.stdin(Stdio::null()));
    run.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let is_stage =
        |it: &ProcessInfo| it.command.starts_with("/usr/bin/python3") && it.pid.is_some();
    let (node, stage) = rig.look_for(is_stage).unwrap();
    let mut family = stage.pid.unwrap();
    let first_child = |pid| {
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
        children.split_whitespace().last().map(|it| it.parse().unwrap())
    };
    while let Some(child) = first_child(family) {
        family = child;
    }
    kill_process(Pid::from_raw(family as i32).unwrap(), Signal::STOP).unwrap();
    eventually("its stop", || (state_of(family) == Some('T')).then_some(()));

    // One splice sleeps with the lock if the pipe has bytes, and the other if it has room.
    let path = format!("/proc/{family}/fd/1");
    let (reader, writer) = (File::open(&path).unwrap(), File::create(&path).unwrap());
    let (mut socket, _idle) = UnixStream::pair().unwrap();
    socket.set_nonblocking(true).unwrap();
    while socket.write(&[0; 4096]).is_ok() {}
    socket.set_nonblocking(false).unwrap();
    let hang_up = HangUp(&socket);
    begin_splice(reader.into(), socket.try_clone().unwrap().into());
    begin_splice(socket.try_clone().unwrap().into(), writer.into());
    let mut mover = BOB.control(&rig, node);
    mover.send(Request::Move { process: stage.id, target: id_of(&rig, 1 - node) });
    mover.flush().unwrap();
    // The lock is held until the move has ended, or for longer than anyone else may be held up.
    let outcome = mover.wait(STALL_MAX + Duration::from_secs(1)).unwrap();
    drop(hang_up);
    let Some(Incoming::Reply(_, reply)) = outcome.or_else(|| mover.wait(PATIENCE).unwrap()) else {
        panic!("the move never ends")
    };
    assert_eq!(reply, Ok(Response::Moved(MoveOutcome::Completed)));
    // A move leaves a stopped program stopped.
    kill_process(Pid::from_child(&run.0), Signal::CONT).unwrap();
    assert!(witness.ends_whole() < STALL_MAX);
    assert_eq!(run.finish().len(), BYTES - 1);
}

fn a_log_that_is_not_read_holds_up_nothing() {
    let rig = Rig::with(USERS);
    let (pki, dir) =
        (ClusterDir::new(rig.0.dir()).pki(), ClusterDir::new(&rig.0.dir().join("own")));
    ROOT.runs(&rig, &["certs", "--out", pki.to_str().unwrap(), "own"]).unwrap();
    let (unread, mut log) = std::io::pipe().unwrap();
    log.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&log).unwrap()]).unwrap();
    let flags = format!("{USERS} --dir {}", dir.path().display());
    let _own = rig.run(0, by_hand(&rig, "own", &pki, &flags).stderr(log));
    eventually("it joins", || dir.client("own").ok()?.info(STALL_MAX).ok());

    // The node logs each start.
    let socket = driftline_local::socket_beside(&dir.socket("own"));
    let ann = ANN.does(|| Node::connect_at(&socket).unwrap());
    let relays = [(); 20].map(|()| Relay::start_on(&ann, &relay(&rig), None));
    relays.iter().for_each(Relay::passes_a_record);
    let lines = std::io::BufRead::lines(std::io::BufReader::new(unread));
    let starts = lines.map(Result::unwrap).filter(|line| line.contains("started a program"));
    assert_eq!(starts.take(relays.len()).count(), relays.len());
}

/// Reading it waits until the test has written to it, as reading from a slow server would.
fn make_fifo(path: &Path) {
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
}

fn a_reload_that_waits_for_a_file_holds_up_nothing() {
    let rig = Rig::with(USERS);
    let (witness, path) = (Witness::start(&rig), ClusterDir::new(rig.0.dir()).pki().join("n0.key"));
    let key = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    make_fifo(&path);
    kill_process(Pid::from_raw(rig.0.node(0).pid.unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    let mut slow = File::create(&path).unwrap();
    assert!(witness.ends_whole() < STALL_MAX);
    slow.write_all(&key).unwrap();
    drop(slow);
    eventually("the reload", || log_of(&rig, 0).contains("reloaded the settings").then_some(()));
}

/// Older kernels hold a reader of `/proc/PID/stat` up for as long as that process is in `exec`.
fn a_process_that_the_kernel_is_slow_to_describe_holds_up_nothing() {
    // A mount over a file in `/proc` keeps stages from mounting their own, so no other test may see it.
    // SAFETY: this gives only the thread, and what it starts, mounts of their own.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }.unwrap();
    let rig = Rig::with(USERS);
    let (witness, bob) = (Witness::start(&rig), BOB.node(&rig, 0));
    let relay = Relay::start_on(&bob, &relay(&rig), None);
    let child = in_core(relay.id);
    let pid = eventually("the child", || rig.look_for(|it| it.id == child)?.1.pid);
    let (fifo, stat) = (rig.0.dir().join("slow"), format!("/proc/{pid}/stat"));
    make_fifo(&fifo);
    rustix::mount::mount_bind(&fifo, &*stat).unwrap();
    let (_, described) = rig.look_for(|it| it.id == child).unwrap();
    assert_eq!(described.load.cost, None);
    assert!(witness.ends_whole() < STALL_MAX);
    rustix::mount::unmount(&*stat, rustix::mount::UnmountFlags::DETACH).unwrap();
}

/// As before Linux 6.16, for this thread and all that it starts.
fn lose_the_option_to_refuse_descriptors() {
    const SO_PASSRIGHTS: u32 = 83;
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let load = |offset: usize| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset as u32, 0);
    let unless = |value, skip| step(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, value, skip);
    let mut steps = [
        load(std::mem::offset_of!(libc::seccomp_data, nr)),
        unless(libc::SYS_setsockopt as u32, 3),
        load(std::mem::offset_of!(libc::seccomp_data, args) + 2 * size_of::<u64>()),
        unless(SO_PASSRIGHTS, 1),
        step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOPROTOOPT as u32, 0),
        step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the kernel copies the filter, whose steps outlive the call.
    let set = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &filter) };
    assert_eq!(set, 0);
}

fn sockets_that_linger_hold_up_nothing_where_the_kernel_cannot_refuse_them() {
    lose_the_option_to_refuse_descriptors();
    let rig = Rig::with(USERS);
    let witness = Witness::start(&rig);
    // The node must be the last to hold them, so it is stopped while they are passed.
    let pass = "import socket, struct, sys
server = socket.create_server(('127.0.0.1', 0))
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
for path in sys.argv[1:]:
    inner, envelope = socket.socketpair()
    for _ in range(10):
        with socket.create_connection(server.getsockname()) as lingerer:
            lingerer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 60))
            lingerer.send(bytes(1 << 20), socket.MSG_DONTWAIT)
            socket.send_fds(inner, [b'x'], [lingerer.fileno()])
    node = socket.socket(socket.AF_UNIX)
    node.connect(path)
    os.kill(pid, signal.SIGSTOP)
    while open(f'/proc/{pid}/stat').read().split()[2] != 'T': pass
    socket.send_fds(node, [b'x'], [envelope.fileno()])
    envelope.close()
    os.kill(pid, signal.SIGCONT)
    node.shutdown(socket.SHUT_WR)
    while node.recv(4096): pass";
    let script = format!("import os, signal\npid = {}\n{pass}", rig.0.node(0).pid.unwrap());
    let mut python = Command::new("python3");
    python.args(["-c", &script]).arg(rig.socket(0)).arg(rig.0.node(0).socket);
    rig.run(0, &mut python).finish();
    assert!(witness.ends_whole() < STALL_MAX);
}

fn sockets_that_linger_hold_up_no_tunnel() {
    lose_the_option_to_refuse_descriptors();
    let rig = Rig::with(USERS);
    let node = rig.0.node(0);
    let [mut ann, bob] = [ANN, BOB].map(|user| {
        let mut client = user.does(|| Client::connect_through(&node.socket, "n1").unwrap());
        client.info(PATIENCE).unwrap();
        client
    });
    // Not made here, where a child of another test could inherit it and be the one to wait.
    let pass = "server = socket.create_server(('127.0.0.1', 0))
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
with socket.create_connection(server.getsockname()) as lingerer:
    lingerer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 60))
    lingerer.send(bytes(1 << 20), socket.MSG_DONTWAIT)
    os.kill(pid, signal.SIGSTOP)
    while open(f'/proc/{pid}/stat').read().split()[2] != 'T': pass
    socket.send_fds(socket.socket(fileno=2), [b'x'], [lingerer.fileno()])
os.kill(pid, signal.SIGCONT)
print(flush=True)
signal.pause()";
    let script = format!("import os, signal, socket, struct\npid = {}\n{pass}", node.pid.unwrap());
    let mut python = Command::new("python3");
    python.args(["-c", &script]).stderr(bob.as_fd().try_clone_to_owned().unwrap());
    let mut python = rig.run(0, &mut python);
    python.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    (0..3).for_each(|_| drop(ann.info(STALL_MAX).unwrap()));
}
