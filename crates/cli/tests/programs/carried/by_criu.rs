//! A program that no twin takes goes by CRIU only if that keeps all of it, for root as for any other user.

use std::fs::{self, File};
use std::io::Write;

use crate::shell::open_to_all;
use crate::state::{COMMAND, start, start_by};
use crate::{Job, Rig, as_nobody};

/// The first line keeps twins away, so that nothing else need do so first.
const HEAD: &str = "
os.memfd_create('x'); import signal, threading
word = libc.mmap.restype = ctypes.c_long
def in_thread(work):
    begun, done = threading.Event(), threading.Event()
    def run(): check = work(); begun.set(); done.wait(); results.append(check())
    results, thread = [], threading.Thread(target=run); thread.start(); begun.wait()
    pause(); done.set(); thread.join(); assert results == [True], results
def ended(work):
    if not (pid := os.fork()): work()
    os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT); return pid
";

fn as_each_user(rig: &Rig, code: &str, act: impl Fn()) {
    for run in [rig.command("run"), as_nobody(rig, "run")] {
        let job = start_by(rig, run, &format!("{HEAD}{code}"));
        act();
        job.finish().expect(0, &[]);
    }
}

/// The code asserts what must hold after its pause.
fn is_carried(rig: &Rig, code: &str) {
    let once = || assert!(rig.ok(&rig.move_command(COMMAND)).contains("by CRIU"), "{code}");
    as_each_user(rig, code, || (0..3).for_each(|_| once()));
}

/// So it does here, since a refusal changes nothing.
fn is_refused(rig: &Rig, code: &str, reason: &str) {
    as_each_user(rig, code, || rig.fails(&rig.move_command(COMMAND), 1, &[reason]));
}

#[test]
fn a_child_that_has_ended_keeps_its_status_through_many_moves() {
    let code = "
children = [ended(lambda: (signal.signal(11, 0), libc.prctl(4, 0), os.kill(os.getpid(), it))) for it in (9, 11, 15)]
children.append(ended(lambda: os._exit(127))); pause()
assert [os.waitpid(it, 0)[1] for it in children] == [9, 11, 15, 127 << 8]";
    is_carried(&open_to_all(), code);
}

#[test]
fn so_it_does_by_twins_of_a_node_that_is_not_root() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let code = "
if not (pid := os.fork()): os.kill(os.getpid(), 15)
os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT); pause(); assert os.wait()[1] == 15";
    let job = start_by(&rig, as_nobody(&rig, "run --buffered-writes"), code);
    for _ in 0..3 {
        let moved = as_nobody(&rig, &rig.move_command(COMMAND)).output().unwrap();
        assert!(crate::text(&moved.stdout).contains("by a twin"), "{moved:?}");
    }
    job.finish().expect(0, &[]);
}

#[test]
fn a_status_that_criu_would_cut_short_keeps_the_parent_where_it_is() {
    let code = "ended(lambda: os._exit(128)); pause(); assert os.wait()[1] == 128 << 8";
    is_refused(&open_to_all(), code, "which has ended with exit status: 128");
}

#[test]
fn what_a_thread_has_apart_from_the_others_keeps_its_program_where_it_is() {
    let rig = open_to_all();
    for (work, reason) in [
        (
            "libc.unshare(0x200); os.chdir('/usr'); return lambda: os.getcwd() == '/usr'",
            "a directory of its own",
        ),
        (
            "libc.unshare(0x400); it = os.dup(0); return lambda: bool(os.fstat(it))",
            "with descriptors or",
        ),
        (
            "libc.syscall(222, 3, None, bytes(bytearray(8))); return lambda: True",
            "time of one of its threads",
        ),
        (
            "reader, writer = os.pipe()
    if not os.fork(): libc.prctl(1, 9); os.write(writer, b'x'); signal.pause()
    os.read(reader, 1); return lambda: True",
            "is to get signal 9 when thread",
        ),
    ] {
        is_refused(&rig, &format!("def work():\n    {work}\nin_thread(work)"), reason);
    }
}

#[test]
fn so_do_the_signals_events_and_options_that_criu_would_drop() {
    let rig = open_to_all();
    for (code, reason) in [
        (
            "signal.pthread_sigmask(0, [5]); signal.signal(5, signal.SIG_IGN); os.kill(os.getpid(), 5)
pause(); assert signal.sigpending() == {5}",
            "SIGTRAP waiting",
        ),
        ("fcntl.fcntl(os.open('/usr/lib', 0), fcntl.F_NOTIFY, fcntl.DN_CREATE); pause()", "F_NOTIFY"),
        (
            "poller, (reader, writer) = select.epoll(), os.pipe(); poller.register(reader); os.dup(reader)
os.close(reader); pause(); os.write(writer, b'x'); assert poller.poll(0)",
            "what was once descriptor",
        ),
        (
            "signal.pthread_sigmask(0, [14]); poller, it = select.epoll(), libc.signalfd(-1, struct.pack('Q120x', 1 << 13), 0)
if not os.fork(): poller.register(it); pause(); signal.setitimer(0, 0.01); os._exit(len(poller.poll(60)))
assert os.wait()[1] == 1 << 8",
            "shares an epoll that watches a signalfd",
        ),
        (
            "pair = socket.socketpair(); pair[0].setsockopt(1, 35, 1); pause(); assert pair[0].getsockopt(1, 35)",
            "option 35",
        ),
        (
            "assert libc.setitimer(2, struct.pack('4q', 1, 0, 0, 0), None) == 0; pause(); assert not signal.getitimer(2)[0]",
            "interval timer 2 turned off",
        ),
    ] {
        is_refused(&rig, code, reason);
    }
}

#[test]
fn packets_in_a_pipe_are_not_joined_by_either_way() {
    let rig = open_to_all();
    for (written, read) in
        [("b'ab', b'cd'", "9) == b'ab'"), ("b'ab',", "1) + os.read(reader, 1) == b'a'")]
    {
        let code = format!(
            "reader, writer = os.pipe2(os.O_DIRECT)
for it in {written}: os.write(writer, it)
os.close(writer); pause(); assert os.read(reader, {read}"
        );
        is_refused(&rig, &code, "packets waiting in a pipe");
        let job = start(&rig, &code);
        rig.fails(&rig.move_command(COMMAND), 1, &["packets waiting in a pipe"]);
        job.finish().expect(0, &[]);
    }
}

#[test]
fn shared_memory_of_which_a_parent_has_replaced_a_part_moves_only_if_it_is_roots() {
    let rig = open_to_all();
    let code = "
memory, (reader, writer) = libc.mmap(None, 8192, 3, 0x21, -1, None), os.pipe(); ctypes.memset(memory, 7, 8192)
if not os.fork(): os.read(reader, 1); os._exit(ctypes.string_at(memory + 4096, 1)[0])
libc.mmap(word(memory + 4096), 4096, 3, 0x32, -1, None); pause(); os.write(writer, b'x'); assert os.wait()[1] == 7 << 8";
    let job = start_by(&rig, rig.command("run"), &format!("{HEAD}{code}"));
    rig.ok(&rig.move_command(COMMAND));
    job.finish().expect(0, &[]);
    let job = start(&rig, &format!("{HEAD}{code}"));
    rig.fails(&rig.move_command(COMMAND), 1, &["only a part of some shared memory"]);
    job.finish().expect(0, &[]);
}

#[test]
fn what_criu_does_keep_goes_by_it() {
    let rig = open_to_all();
    for code in [
        "it = os.pipe()[0]; fcntl.fcntl(it, fcntl.F_SETOWN, os.getpid()); pause()
assert fcntl.fcntl(it, fcntl.F_GETOWN) == os.getpid()",
        "pair = socket.socketpair(); pair[0].setsockopt(1, 18, 5); pause(); assert pair[0].getsockopt(1, 18) == 5",
        "it = os.memfd_create('notes', os.MFD_ALLOW_SEALING); os.write(it, b'ab'); fcntl.fcntl(it, fcntl.F_ADD_SEALS, 15)
pause(); assert (os.pread(it, 9, 0), fcntl.fcntl(it, fcntl.F_GET_SEALS)) == (b'ab', 15)",
        "it = os.open('/proc/self/status', 0); pause(); assert os.read(it, 999).split(b'Tgid:')[1].split()[0] == b'%d' % os.getpid()",
        "signal.pthread_sigmask(0, [14]); libc.syscall(222, 2, None, bytes(bytearray(8))); pause()
assert libc.syscall(223, 0, 0, struct.pack('4q', 0, 0, 0, 10**6), None) == 0
while not signal.sigpending(): pass",
        "signal.pthread_sigmask(0, range(1, 65)); signal.signal(10, signal.SIG_IGN); sent = {1, 10, 15, 17, 40}
for it in sent: os.kill(os.getpid(), it)
pause(); assert signal.sigpending() == sent",
    ] {
        is_carried(&rig, code);
    }
}

/// A time from now on the clock of the day, as the last timer has, may be a little late after each move.
#[test]
fn a_timerfd_keeps_its_deadline_and_its_ticks_by_either_way() {
    let rig = open_to_all();
    let code = "
def timer(clock, flags, start, period):
    it = libc.timerfd_create(clock, 0); start += flags * time.clock_gettime_ns(clock)
    libc.timerfd_settime(it, flags, struct.pack('4q', 0, period, *divmod(start, 10**9)), None); return it
def left(it): libc.timerfd_gettime(it, value := ctypes.create_string_buffer(32)); return struct.unpack('16x2q', value)
early = time.monotonic(); far = [timer(1, flags, 3600 * 10**9, 0) for flags in (0, 1)]
periodic = [timer(clock, flags, 10**7, 10**7) for clock, flags in [(1, 1), (1, 0), (0, 0)]]
late = time.monotonic(); pause()
for it in far:
    before = time.monotonic(); seconds, rest = left(it); due = seconds + rest / 1e9 - 3600
    assert early <= time.monotonic() + due and before + due <= late + 0.5
for it in periodic:
    [ticks] = struct.unpack('q', os.read(it, 8)); assert ticks <= (time.monotonic() - early) * 100, it
    least = (time.monotonic() - late) * 100; seconds, rest = left(it)
    ticks += struct.unpack('q', os.read(it, 8))[0]; assert ticks >= int(least) or it == periodic[-1], (it, ticks, least)";
    is_carried(&rig, code);
    crate::state::moves(&rig, code);
}

/// The program has the file as `it`, and so has this test.
fn start_with_removed(rig: &Rig, code: &str) -> (Job, File) {
    let path = rig.path().join("spool");
    let mut file = File::options().create(true).read(true).append(true).open(&path).unwrap();
    file.write_all(b"a").unwrap();
    std::os::unix::fs::chown(&path, Some(crate::NOBODY), Some(crate::NOBODY)).unwrap();
    let job = start(rig, code);
    fs::remove_file(path).unwrap();
    (job, file)
}

#[test]
fn a_removed_file_moves_only_once_no_other_process_has_it_open() {
    let rig = open_to_all();
    for code in [
        "it = open('spool', 'rb'); pause(); assert it.read() == b'ab'",
        "it = open('spool', 'r+b'); pause(); assert it.read() == b'ab'",
        "it, again = open('spool', 'r+b'), open('spool'); pause(); assert it.read() == b'ab'",
        "it = os.open('spool', os.O_RDWR); libc.mmap.restype = ctypes.c_long; page = libc.mmap(None, 2, 3, 1, it, None)
os.close(it); pause(); assert ctypes.string_at(page, 2) == b'ab'",
    ] {
        let (job, mut file) = start_with_removed(&rig, code);
        rig.fails(&rig.move_command(COMMAND), 1, &["/spool, which has been removed", "outside its stage"]);
        file.write_all(b"b").unwrap();
        drop(file);
        // A child that another test has just forked may still have it.
        crate::eventually("a move", || rig.command(&rig.move_command(COMMAND)).output().unwrap().status.success());
        job.finish().expect(0, &[]);
    }
}

#[test]
fn another_users_replaced_file_moves_if_it_is_only_mapped_and_is_named_if_it_is_open() {
    let rig = open_to_all();
    let start_on_replaced = |code| {
        rig.write("table", "old");
        let job = start(&rig, code);
        fs::remove_file(rig.path().join("table")).unwrap();
        job
    };
    let job = start_on_replaced("it = open('table'); pause(); assert it.read() == 'old'");
    rig.fails(
        &rig.move_command(COMMAND),
        1,
        &["`python3` has", "/table (deleted) open", "its owner"],
    );
    job.finish().expect(0, &[]);
    let job = start_on_replaced(
        "it = os.open('table', 0); libc.mmap.restype = ctypes.c_long; page = libc.mmap(None, 3, 1, 2, it, None)
os.close(it); pause(); assert ctypes.string_at(page, 3) == b'old'",
    );
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command(COMMAND))));
    job.finish().expect(0, &[]);
}

#[test]
fn a_removed_directory_keeps_a_program_with_its_parent() {
    let rig = open_to_all();
    for parent in ["'.'", "tmp"] {
        for hold in ["os.chdir(path)", "os.open(path, 0)"] {
            let code = format!(
                "os.mkdir(path := os.path.abspath({parent}) + '/gone'); {hold}; os.rmdir(path)"
            );
            crate::state::stays(&rig, &code, &["/gone", "`..` would lead elsewhere"]);
        }
    }
}

#[test]
fn a_move_ends_no_removed_fifo() {
    let rig = open_to_all();
    let start = "os.mkfifo(fifo := tmp + '/f'); poll = select.poll(); poll.register(os.open(fifo, os.O_NONBLOCK))";
    crate::state::stays(&rig, &format!("{start}; os.remove(fifo)"), &["which has not ended"]);
    for writer in ["os.open(fifo, 1)", "os.close(os.open(fifo, 1))"] {
        let rest = "os.remove(fifo); was = poll.poll(0); pause(); assert poll.poll(0) == was";
        crate::state::moves(&rig, &format!("{start}; {writer}; {rest}"));
    }
}

#[test]
fn a_pair_for_datagrams_stays_until_it_has_been_told_that_its_other_end_is_closed() {
    let rig = open_to_all();
    let pair = "one, other = socket.socketpair(type=socket.SOCK_DGRAM)";
    crate::state::moves(&rig, &format!("{pair}; pause(); one.send(b'x')"));
    crate::state::stays(&rig, &format!("{pair}; other.close()"), &["has had a peer"]);
    let told = "other.close(); assert libc.send(one.fileno(), b'x', 1, 0) < 0";
    crate::state::moves(&rig, &format!("{pair}; {told}; pause()"));
}
