//! What a program holds is the same after a move, or the move is refused and says why.

use super::signals::around_criu;
use super::{Job, Rig, as_nobody};

/// The code runs up to `pause()`, which lasts until the end of its input.
const PRELUDE: &str = "
import ctypes, fcntl, mmap, os, select, socket, sqlite3, struct, subprocess, sys, time
libc, tmp = ctypes.CDLL(None), os.environ['TMPDIR']
def pause(): print('ready'); sys.stdin.read()
";
pub const COMMAND: &str = "/usr/bin/python3 -u case.py";

/// As an ordinary user, with a `TMPDIR` of the stage's own.
pub fn start(rig: &Rig, code: &str) -> Job {
    start_by(rig, as_nobody(rig, "run"), code)
}

pub fn start_by(rig: &Rig, mut run: std::process::Command, code: &str) -> Job {
    rig.write("case.py", &format!("{PRELUDE}{code}"));
    let mut job = Job::start(run.arg(COMMAND).env_remove("TMPDIR"));
    assert_eq!(job.read_line(), "ready", "{}", job.last_words());
    job
}

#[track_caller]
pub fn stays(rig: &Rig, code: &str, phrases: &[&str]) {
    let job = start(rig, &format!("{code}\npause()"));
    rig.fails(&rig.move_command(COMMAND), 1, phrases);
    job.finish().expect(0, &[]);
}

/// The code asserts what must hold after its pause.
#[track_caller]
pub fn moves(rig: &Rig, code: &str) {
    let job = start(rig, code);
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command(COMMAND))));
    job.finish().expect(0, &[]);
}

fn rig() -> Rig {
    super::shell::open_to_all()
}

#[test]
fn a_posix_lock_on_a_mapped_file_is_not_dropped() {
    let rig = rig();
    for directory in ["'.'", "tmp"] {
        let code = format!(
            "base = sqlite3.connect({directory} + '/db'); base.execute('pragma journal_mode=wal')\n\
             base.execute('create table t(a)')"
        );
        stays(&rig, &code, &["holds a lock on", "/db-shm and has that mapped"]);
    }
}

#[test]
fn a_listing_of_tmpdir_is_not_scrambled() {
    let code = "for name in range(3000): os.mkdir(f'{tmp}/{name}')\n\
                names = os.scandir(tmp); next(names)";
    stays(&rig(), code, &["has the directory", "/run/dl/", " open"]);
}

#[test]
fn files_in_tmpdir_keep_their_device_and_inode_numbers_and_odd_names() {
    let code = "
os.chdir(tmp); open('gone', 'w'); odd = open(b'\\xff', 'w'); os.makedirs('old/new'); os.remove('gone')
open('young', 'w'); os.rename('young', 'old/new/f'); os.link('old/new/f', 'link')
look = lambda: [(os.lstat(it).st_dev, os.lstat(it).st_ino) for it in ('.', b'\\xff', 'old/new', 'link')]
was = look(); pause(); assert look() == was and os.fstat(odd.fileno()).st_ino == was[1][1]";
    moves(&rig(), code);
}

#[test]
fn a_program_that_would_see_its_tmpdir_on_another_device_stays() {
    let code =
        "open(tmp + '/f', 'w'); cat = subprocess.Popen('/bin/cat', env={}, stdin=-1, stdout=-1)";
    stays(&rig(), code, &["`cat`", "another device number"]);
}

#[test]
fn what_criu_would_drop_keeps_a_program_where_it_is() {
    let rig = rig();
    let mapped = "file = os.open('f', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 4096)\n\
                  libc.mmap.restype = ctypes.c_void_p\n\
                  page = ctypes.c_void_p(libc.mmap(None, 4096, 3, 1, file, ctypes.c_long(0)))\n";
    let robust = "kind = ctypes.create_string_buffer(8); libc.pthread_mutexattr_setpshared(kind, 1)\n\
                  libc.pthread_mutexattr_setrobust(kind, 1); libc.pthread_mutex_init(page, kind)\n\
                  libc.pthread_mutex_lock(page)";
    let pair = "one, other = socket.socketpair(type=socket.SOCK_SEQPACKET)\n";
    for (code, said) in [
        (&*format!("{mapped}fcntl.flock(file, fcntl.LOCK_EX); os.close(file)"), "only by having"),
        (&format!("{mapped}{robust}"), "robust mutex in"),
        (&format!("{pair}one.send(b''); one.send(b'a')"), "messages or descriptors waiting"),
        ("one, other = socket.socketpair(); socket.send_fds(one, [b'x'], [0])", "or descriptors"),
        ("os.eventfd(3, os.EFD_SEMAPHORE)", "eventfd as a semaphore"),
        ("os.close(libc.mq_open(b'/jobs', os.O_CREAT, 0o600, None))", "message queue /jobs"),
        ("os.mkfifo(tmp + '/p'); os.open(tmp + '/p', os.O_NONBLOCK)", "which has not ended"),
        ("os.mkfifo(tmp + '/p'); os.link(tmp + '/p', tmp + '/q')", "FIFO with two names"),
        (
            "socket.socket(socket.AF_UNIX).bind(tmp + '/s'); os.link(tmp + '/s', tmp + '/t')",
            "is a socket or a FIFO with two names",
        ),
    ] {
        stays(&rig, code, &[said]);
    }
}

#[test]
fn so_does_what_it_would_change_in_an_eventfd_an_epoll_or_a_pair_of_sockets() {
    let rig = rig();
    let pair = "one, other = socket.socketpair()\n";
    let fired = "poller = select.epoll(); poller.register(one, select.EPOLLOUT | select.EPOLLONESHOT)\n\
                 assert poller.poll(0)";
    // A kernel may be built without them for Unix sockets, and then no program can have one.
    let (one, _other) = std::os::unix::net::UnixStream::pair().unwrap();
    let sent = rustix::net::send(one, b"x", rustix::net::SendFlags::OOB);
    let has_urgent_bytes = sent != Err(rustix::io::Errno::OPNOTSUPP);
    for (code, said) in [
        ("os.eventfd_write(os.eventfd(0), 1 << 32)", "over 32 bits"),
        (fired, "one-shot entry"),
        ("one.send(b'x', socket.MSG_OOB)", "an urgent byte"),
        ("one.setsockopt(socket.SOL_SOCKET, 42, 0)", "SO_PEEK_OFF"),
    ] {
        if has_urgent_bytes || !code.contains("MSG_OOB") {
            stays(&rig, &format!("{pair}{code}"), &[said]);
        }
    }
    moves(
        &rig,
        "it = os.eventfd(0); os.eventfd_write(it, 2**32 - 1); pause(); assert os.eventfd_read(it) == 2**32 - 1",
    );
}

#[test]
fn shared_memory_without_a_file_moves_more_than_once_and_stays_shared() {
    let code = "
memory, (reader, writer) = mmap.mmap(-1, 1 << 20), os.pipe(); memory[500_000] = 7
if not os.fork(): os.read(reader, 1); memory[0] = memory[500_000] + memory[1]; os._exit(0)
pause(); memory[1] = 2; os.write(writer, b'x'); os.wait(); assert memory[0] == 9";
    moves(&rig(), code);
}

/// CRIU would carry only the pages that the program has written through the mapping.
#[test]
fn a_private_mapping_of_a_closed_memfd_without_a_name_keeps_a_program_where_it_is() {
    let code = "it = os.memfd_create(''); os.write(it, b'x' * 4096)\n\
                libc.mmap(None, 4096, 1, mmap.MAP_PRIVATE, it, ctypes.c_long(0)); os.close(it)";
    stays(&rig(), code, &["has /memfd: mapped"]);
}

#[test]
fn keys_and_seals_keep_a_program_where_it_is() {
    let rig = rig();
    let key = |ring| {
        format!("is_had = libc.syscall(248, b'user', b'x', b'y', ctypes.c_long(1), {ring}) > 0")
    };
    let seal = "libc.mmap.restype = word = ctypes.c_void_p; page = word(libc.mmap(None, 4096, 3, 34, -1, None))\n\
                is_had = libc.syscall(462, page, word(4096), None) == 0";
    for (code, said) in [(&*key(-2), "keyring"), (&key(-3), "keyring"), (seal, "mseal")] {
        let mut job =
            start(&rig, &format!("{code}\nprint('ready'); print(is_had); sys.stdin.read()"));
        // Not every kernel has these, and then there is nothing to lose.
        match job.read_line().as_str() {
            "True" => rig.fails(&rig.move_command(COMMAND), 1, &[said]),
            _ => drop(rig.ok(&rig.move_command(COMMAND))),
        }
        job.finish().expect(0, &[]);
    }
}

#[test]
fn what_each_thread_has_asked_of_the_kernel_for_itself_is_kept() {
    let code = "
import threading
call = lambda *arguments: libc.syscall(*[ctypes.c_long(it) if type(it) is int else it for it in arguments + (0,) * 5][:7])
def look():
    policy, page = ctypes.create_string_buffer(4), mmap.mmap(-1, 4096)
    call(239, policy); is_locked = call(26, ctypes.addressof(ctypes.c_char.from_buffer(page)), 1, 2)
    return (os.sched_getaffinity(0), policy.raw, call(252, 1), call(135, 0xffffffff), is_locked,
            [call(157, it) for it in (30, 34, 66)])
def work():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))]); call(238, 3, struct.pack('Q', 1), 64)
    call(251, 1, 0, 3 << 13); call(135, 0x40000); call(157, 29, 123456); call(157, 33, 1, 1)
    call(157, 65, 1); assert call(151, 2) == 0
    looks.append(look()); step.wait(); step.wait(); looks.append(look())
looks, step = [], threading.Barrier(2); thread = threading.Thread(target=work); thread.start()
step.wait(); was = look(); pause(); step.wait(); thread.join()
assert looks[0] == looks[1] != was == look(), (looks, was, look())";
    moves(&rig(), code);
}

#[test]
fn the_kernels_other_records_of_a_process_are_kept_too() {
    let rig = rig();
    let code = "import resource; len(b'x' * (100 << 20)); pipe = os.pipe()[0]\n\
                look = lambda: (resource.getrusage(0).ru_maxrss > 90_000, os.fstat(pipe).st_ino)\n\
                was = look(); pause(); print(look() == was)";
    let job = start(&rig, code);
    rig.ok(&rig.move_command(COMMAND));
    assert_eq!(job.finish().expect(0, &[]), "True\n", "the kernel's records of it have changed");
}

#[test]
fn faults_switches_and_peaks_of_children_go_on_too_and_are_counted_once() {
    let code = "
import resource
big = [sys.executable, '-c', 'import sys; len(b\"x\" * (60 << 20)); print(flush=True); sys.stdin.read()']
subprocess.run(big, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
child = subprocess.Popen(big, stdin=-1, stdout=-1); child.stdout.readline()
one, other = socket.socketpair(); numbers = lambda: [os.fstat(it)[1:3] for it in (0, one.fileno())]
for _ in range(20_000): page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE); page[0] = 1
for _ in range(2_000): time.sleep(1e-4)
was, own, reaped = numbers(), resource.getrusage(0), resource.getrusage(-1); pause()
now = resource.getrusage(0); assert numbers() == was and resource.getrusage(-1)[2:] == reaped[2:]
assert 0 <= now.ru_minflt - own.ru_minflt < 10_000 and 0 <= now.ru_nvcsw - own.ru_nvcsw < 1_900, (own, now)
child.stdin.close(); its = os.wait4(child.pid, 0)[2]; assert its.ru_maxrss > 60_000
assert 0 <= resource.getrusage(-1).ru_minflt - reaped.ru_minflt - its.ru_minflt < 100";
    moves(&rig(), code);
}

/// Some events have been reported before the pause, some wait through it, and one comes meanwhile.
const EDGES: &str = "
import signal
poller, EDGE = select.epoll(), select.EPOLLET | select.EPOLLIN
def watch(number, events=EDGE): poller.register(number, events); return number
def filled(): reader, writer = os.pipe(); os.write(writer, b'x'); return reader, writer
take = lambda: sorted(number for number, _ in poller.poll(0))
(spent, writer), pair = filled(), socket.socketpair()
told = [watch(spent), watch(os.eventfd(1)), watch(pair[0].fileno(), EDGE | select.EPOLLOUT),
        watch(1, EDGE | select.EPOLLOUT), watch(os.eventfd(1), EDGE | select.EPOLLONESHOT)]
assert take() == sorted(told)
signal.pthread_sigmask(signal.SIG_BLOCK, [1]); os.kill(os.getpid(), 1)
level, timer = watch(filled()[0], select.EPOLLIN), watch(libc.timerfd_create(1, 0))
due = [level, timer, watch(filled()[0]), watch(filled()[0], EDGE | select.EPOLLONESHOT),
       watch(libc.signalfd(-1, struct.pack('Q120x', 1), 0))]
libc.timerfd_settime(timer, 0, struct.pack('4q', 0, 0, 0, 100_000_000), None)
pause(); select.select([timer], [], [])
got = take(); assert set(due) <= set(got) <= set(due + told * may_repeat), got
assert take() == [level]; os.write(writer, b'y'); assert take() == sorted([spent, level])";

#[test]
fn an_edge_triggered_epoll_may_repeat_an_event_once_and_loses_none() {
    moves(&rig(), &format!("may_repeat = True{EDGES}"));
}

#[test]
fn nor_does_it_lose_one_to_a_move_that_is_refused() {
    let rig = rig();
    // Where the kernel does not say what kind an `eventfd` is, the warden tries it out, which is an event.
    let is_tried =
        "may_repeat = 'semaphore' not in open(f'/proc/self/fdinfo/{os.eventfd(0)}').read()";
    let job = start(&rig, &format!("{is_tried}{EDGES}"));
    let pid = super::confinement::pid_of(&rig, COMMAND);
    rustix::process::setpriority_process(Some(pid), -5).expect("this test needs CAP_SYS_NICE");
    (0..2).for_each(|_| rig.fails(&rig.move_command(COMMAND), 1, &["has a priority"]));
    job.finish().expect(0, &[]);
}

const INHERITED_EPOLL: &str = "
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [1]); poller, (reader, writer) = select.epoll(), os.pipe()
poller.register(os.eventfd(1), select.EPOLLET | select.EPOLLIN); assert poller.poll(0)
poller.register(it := libc.signalfd(-1, struct.pack('Q120x', 1), 0), select.EPOLLIN)
if not os.fork(): os.close(writer); os.read(reader, 1); os._exit(0)
os.kill(os.getpid(), 1); pause(); assert it in dict(poller.poll(0)); os.close(writer); os.wait()";

/// Whether a `signalfd` is ready depends on who asks, so nobody but the program may take its event.
#[test]
fn nor_that_of_a_signalfd_in_an_epoll_that_a_child_has_inherited() {
    moves(&rig(), INHERITED_EPOLL);
    moves(&Rig::by_criu(), INHERITED_EPOLL);
}

/// CRIU would have the parent add the entry.
#[test]
fn such_an_epoll_goes_on_waiting_for_the_signals_of_a_child_that_has_added_the_entry() {
    let code = "
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [1]); poller, it = select.epoll(), libc.signalfd(-1, struct.pack('Q120x', 1), 0)
if os.fork(): sys.exit(os.wait()[1] != 0)
poller.register(it, select.EPOLLIN); pause(); assert not poller.poll(0); os.kill(os.getpid(), 1); assert poller.poll(0)";
    moves(&rig(), code);
    let rig = Rig::by_criu();
    let job = start(&rig, code);
    rig.fails(&rig.move_command(COMMAND), 1, &["watches a signalfd"]);
    job.finish().expect(0, &[]);
}

/// Its user could not ask for that priority, and a target raises none on another node's word.
#[test]
fn a_priority_that_an_administrator_has_raised_is_kept() {
    let rig = rig();
    let job = start(&rig, "pause(); print(os.nice(0))");
    let pid = super::confinement::pid_of(&rig, COMMAND);
    rustix::process::setpriority_process(Some(pid), -5).expect("this test needs CAP_SYS_NICE");
    rig.fails(&rig.move_command(COMMAND), 1, &["has a priority", "`renice`"]);
    assert_eq!(job.finish().expect(0, &[]), "-5\n", "it has lost the priority that it was given");
    moves(&rig, "was = os.nice(3); pause(); assert os.nice(0) == was");
}

#[test]
fn a_standard_stream_keeps_the_size_that_it_was_given() {
    let rig = rig();
    for size in [4096, 1 << 20] {
        let resize = format!("fcntl.fcntl(0, fcntl.F_SETPIPE_SZ, {size}); pause()");
        moves(&rig, &format!("{resize}; assert fcntl.fcntl(0, fcntl.F_GETPIPE_SZ) == {size}"));
    }
}

#[test]
fn a_file_made_with_o_tmpfile_can_still_be_given_a_name() {
    let code = "
import tempfile
files = {it: os.open(it, os.O_TMPFILE | os.O_WRONLY, 0o640) for it in ('.', tmp)}
for file in files.values(): os.write(file, b'before ')
empty, mapped = tempfile.TemporaryFile(), tempfile.TemporaryFile(buffering=0)
mapped.write(b'abc'); page = mmap.mmap(mapped.fileno(), 3); fcntl.flock(mapped, fcntl.LOCK_EX)
pause()
page[:1] = b'x'; assert os.pread(mapped.fileno(), 9, 0) == b'xbc' and empty.read() == b''
for directory, file in files.items():
    os.write(file, b'after'); path = directory + '/named'
    assert libc.linkat(-100, b'/proc/self/fd/%d' % file, -100, path.encode(), 0x400) == 0
    assert open(path).read() == 'before after' and os.stat(path).st_mode & 0o777 == 0o640";
    moves(&rig(), code);
}

/// This one forbids only the making of regular files.
const SANDBOX: &str = "
def confine():
    rules = libc.syscall(444, struct.pack('Q', 1 << 8), ctypes.c_long(8), 0)
    assert libc.syscall(446, rules, 0) == 0; os.close(rules)
";

#[test]
fn a_program_with_a_landlock_sandbox_stays_though_only_one_thread_has_it() {
    let rig = rig();
    stays(&rig, &format!("{SANDBOX}libc.prctl(38, 1, 0, 0, 0); confine()"), &["Landlock"]);
    let threaded = "import threading; done = threading.Event()\n\
                    def work(): libc.prctl(38, 1, 0, 0, 0); confine(); done.set(); time.sleep(600)\n\
                    threading.Thread(target=work, daemon=True).start(); done.wait()";
    stays(&rig, &format!("{SANDBOX}{threaded}"), &["Landlock"]);
}

#[test]
fn a_program_with_no_new_privs_and_no_sandbox_moves_and_keeps_that_flag() {
    moves(&rig(), "libc.prctl(38, 1, 0, 0, 0); pause(); assert libc.prctl(39, 0, 0, 0, 0) == 1");
}

#[test]
fn roots_programs_move_with_fewer_rights_and_stay_with_a_sandbox() {
    let rig = Rig::new();
    // The filter kills the program if it calls `get_robust_list`.
    let filter = "code = ctypes.create_string_buffer(struct.pack('HBBI' * 4, \
                  32, 0, 0, 0,  21, 0, 1, 274,  6, 0, 0, 1 << 31,  6, 0, 0, 0x7fff0000))\n\
                  assert libc.prctl(22, 2, struct.pack('HP', 4, ctypes.addressof(code))) == 0";
    let no_capabilities = "assert libc.capset(struct.pack('Ii', 0x20080522, 0), bytes(24)) == 0";
    for change in [filter, no_capabilities] {
        for (first, is_moved) in [("", true), ("confine()", false)] {
            rig.write("case.py", &format!("{PRELUDE}{SANDBOX}{first}\n{change}\npause()"));
            let mut job = rig.start("", COMMAND);
            assert_eq!(job.read_line(), "ready", "{}", job.last_words());
            if change == filter {
                rig.fails(&rig.move_command(COMMAND), 1, &["seccomp sandbox"]);
            } else if is_moved {
                rig.ok(&rig.move_command(COMMAND));
            } else {
                rig.fails(&rig.move_command(COMMAND), 1, &["Landlock"]);
            }
            job.finish().expect(0, &[]);
        }
    }
}

/// Its filter kills the program if it calls `readlinkat`.
const FORBID_NOTES: &str = "
code = ctypes.create_string_buffer(struct.pack('HBBI' * 4,
    32, 0, 0, 0,  21, 0, 1, 267,  6, 0, 0, 1 << 31,  6, 0, 0, 0x7fff0000))
assert libc.prctl(22, 2, struct.pack('HP', 4, ctypes.addressof(code))) == 0
";

#[test]
fn neither_the_preloaded_library_nor_a_refused_move_makes_a_call_that_a_moved_programs_sandbox_forbids()
 {
    let rig = Rig::new();
    let code = format!(
        "print('ready'); input(){FORBID_NOTES}pause(); time.process_time(); os.times(); os.stat(tmp)"
    );
    let mut job = start_by(&rig, rig.command("run"), &code);
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command(COMMAND))));
    job.feed(b"\n");
    assert_eq!(job.read_line(), "ready");
    rig.fails(&rig.move_command(COMMAND), 1, &["seccomp sandbox"]);
    job.finish().expect(0, &[]);
}

/// The sandbox allows the very calls that the program makes, and the times must still be the old ones.
#[test]
fn a_sandbox_that_allows_only_the_programs_own_calls_changes_none_of_its_times() {
    const PROGRAM: &str = r#"
#include <linux/filter.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/times.h>
#define ALLOW(call) {21, 0, 1, SYS_##call}, {6, 0, 0, 0x7fff0000}
static void confine(void) {
    struct sock_filter code[] = {{32}, ALLOW(read), ALLOW(write), ALLOW(exit_group), ALLOW(clock_gettime),
        ALLOW(times), ALLOW(newfstatat), ALLOW(wait4), {6, 0, 0, 1u << 31}};
    if (prctl(22, 2L, &(struct sock_fprog){sizeof code / 8, code})) exit(9);
}
static long used(clockid_t clock) {
    struct timespec it;
    return clock_gettime(clock, &it), it.tv_sec * 1000 + it.tv_nsec / 1000000;
}
int main(int is_early, char **_) {
    struct stat was, now;
    struct tms ticks;
    siginfo_t ended;
    int child = fork();
    while (used(CLOCK_THREAD_CPUTIME_ID) < 300) {}
    if (!child) _exit(0);
    waitid(0, 0, &ended, 4 | 0x1000000);
    chdir(getenv("TMPDIR")), creat("f", 0600), stat("f", &was);
    if (--is_early) confine();
    write(1, "ready\n", 6), read(0, &(char){0}, 1);
    if (!is_early) confine();
    waitpid(child, 0, 0), stat("f", &now), times(&ticks);
    if (memcmp(&was.st_ctim, &now.st_ctim, sizeof now.st_ctim)) _exit(1);
    if (used(CLOCK_PROCESS_CPUTIME_ID) < 300 || used(CLOCK_THREAD_CPUTIME_ID) < 300) _exit(2);
    _exit(ticks.tms_utime + ticks.tms_stime < 27 ? 3 : ticks.tms_cutime + ticks.tms_cstime < 27 ? 4 : 0);
}
"#;
    let rig = Rig::new();
    super::signals::compile(&rig, "program", PROGRAM);
    for command in ["./program", "./program early"] {
        let mut job = Job::start(rig.command("run").arg(command).env_remove("TMPDIR"));
        assert_eq!(job.read_line(), "ready");
        if command.ends_with("early") {
            rig.fails(&rig.move_command(command), 1, &["seccomp sandbox"]);
        } else {
            (0..2).for_each(|_| drop(rig.ok(&rig.move_command(command))));
        }
        job.finish().expect(0, &[]);
    }
}

#[test]
fn a_child_that_is_forked_after_a_move_begins_with_no_processor_time() {
    let code = "
while time.process_time() < 0.5: pass
pause()
if not os.fork(): os._exit(max(time.process_time(), time.thread_time(), sum(os.times()[:4])) > 0.4)
assert os.wait()[1] == 0";
    moves(&rig(), code);
}

#[test]
fn a_limit_on_processor_time_does_not_begin_anew() {
    let code = "import resource; resource.setrlimit(resource.RLIMIT_CPU, (600, 600))";
    stays(&rig(), code, &["limit on its processor time", "ulimit -t"]);
}

#[test]
fn a_program_with_more_files_than_can_keep_their_times_stays() {
    let code = "for name in range(1 << 16): os.mknod(f'{tmp}/{name}')";
    stays(&rig(), code, &["too many files in its $TMPDIR"]);
}

#[test]
fn a_program_keeps_its_session_and_its_group_and_may_start_either_at_any_time() {
    let rig = rig();
    let look =
        "look = lambda: (os.getsid(0), os.getpgrp()); was = look(); pause(); assert look() == was";
    moves(&rig, &format!("{look}; os.setsid()"));
    moves(&rig, &format!("os.setsid(); {look}"));
    moves(&rig, &format!("os.setpgid(0, 0); {look}"));
    let child = "child = subprocess.Popen(['sleep', '600'], stdout=-3, stderr=-3)";
    moves(&rig, &format!("os.setsid(); {child}; {look}; assert os.getsid(child.pid) == was[0]"));
    rig.kill_left_running(COMMAND);
    let is_left = "assert os.getpgid(child.pid) == old";
    moves(&rig, &format!("{child}; old = os.getpgrp(); os.setpgid(0, 0); {look}; {is_left}"));
    rig.kill_left_running(COMMAND);
    stays(&rig, &format!("{child}; os.setsid()"), &["`sleep`", "new session"]);
    rig.kill_left_running(COMMAND);
}

#[test]
fn roots_own_mounts_do_not_vanish() {
    let rig = Rig::new();
    let job = rig.start("", "mkdir point; mount -t tmpfs none point; cat");
    super::moves::stays(&rig, job, "mkdir", &["has mounted something on", "/point,"]);
}

#[test]
fn a_timerfd_that_has_expired_rings_again_only_if_it_is_periodic() {
    let code = "
spent, periodic = libc.timerfd_create(1, 0), libc.timerfd_create(1, 0)
libc.timerfd_settime(spent, 1, struct.pack('4q', 0, 0, 1, 0), None); os.read(spent, 8)
libc.timerfd_settime(periodic, 0, struct.pack('4q', 0, 10**7, 0, 1), None); select.select([periodic], [], [])
pause(); os.read(periodic, 8)
assert select.select([spent, periodic], [], [], 30)[0] == [periodic]";
    moves(&rig(), code);
}

#[test]
fn a_file_that_is_replaced_during_a_move_is_not_taken_for_the_old_one() {
    let rig = around_criu("[ $1 = restore ] && echo new >next && mv next data; exec criu \"$@\"");
    let job = start(
        &rig,
        "print('old', file=open('data', 'w')); f = open('data'); pause(); print(f.read())",
    );
    rig.fails(&rig.move_command(COMMAND), 1, &["/data (inode", "would not be the same"]);
    assert_eq!(job.finish().expect(0, &[]), "old\n\n");
}

/// A target that died in the restore would leave behind whatever had a name at that moment.
#[test]
fn a_deleted_file_never_has_a_name_in_its_old_directory_during_a_move() {
    let code = "
os.mkdir('d'); file = open('d/secret', 'w+'); file.write('kept'); file.flush(); os.remove('d/secret')
os.utime('d', (1, 1)); pause(); file.seek(0)
assert file.read() == 'kept' and os.stat('d').st_mtime == 1";
    moves(&rig(), code);
}

#[test]
fn a_program_outlives_a_criu_that_is_killed_while_it_reads_memory() {
    let rig = Rig::by_criu();
    let job = super::large::start(&rig);
    let mut halfway = super::large::Halfway::reach(&rig);
    rustix::process::kill_process(halfway.dumper, rustix::process::Signal::KILL).unwrap();
    assert!(!halfway.mover.wait().unwrap().success());
    super::large::is_whole(job);
}

/// Each dump is killed one request of `ptrace` later than the last, until one gets through. The program
/// then looks at all that CRIU or the warden has touched.
#[test]
fn a_program_outlives_a_criu_that_is_killed_at_any_moment() {
    const KILLER: &str = r#"
#include <dlfcn.h>
long ptrace(int request, int pid, void *address, void *data) {
    static int count;
    long (*real)(int, int, void *, void *) = dlsym(RTLD_NEXT, "ptrace");
    long result = real(request, pid, address, data);
    if (++count == atoi(getenv("LAST"))) raise(SIGKILL);
    return result;
}
"#;
    const PROGRAM: &str = r#"
#include <sys/mman.h>
static volatile int is_over;
static void look(char *into) {
    struct sigaction action;
    stack_t stack;
    char line[999];
    sigaction(SIGTRAP, 0, &action), sigaltstack(0, &stack);
    into += sprintf(into, "%p %d %p\n", action.sa_handler, stack.ss_flags, stack.ss_sp);
    for (int number = 0; number < 64; number++) *into++ = fcntl(number, F_GETFD) < 0 ? '-' : '+';
    extern unsigned char _init[];
    for (int at = 0; at < 64; at++) into += sprintf(into, "%02x", _init[at]);
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps))
        if (strstr(line, " ---p ") || strstr(line, "CRIU")) into += sprintf(into, "\n%.30s", line);
    fclose(maps);
}
static void *waits(void *_) {
    double kept = 1.5;
    __asm__ volatile("movsd %0, %%xmm7; 1: mov $24, %%eax; syscall; cmpl $0, %1; je 1b; movsd %%xmm7, %0"
                     : "+m"(kept) : "m"(is_over) : "rax", "rcx", "r11", "xmm7");
    if (kept != 1.5) puts("a register has changed");
}
int main(void) {
    static char before[9999], after[9999];
    pthread_t other;
    signal(SIGTRAP, SIG_IGN);
    char *hidden = mmap(0, 4096, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *hidden = 1, mprotect(hidden, 4096, PROT_NONE);
    pthread_create(&other, 0, waits, 0);
    look(before);
    puts("ready"), fflush(stdout), getchar();
    look(after);
    is_over = 1, pthread_join(other, 0);
    if (strcmp(before, after)) printf("%s\nhas become\n%s", before, after);
}
"#;
    let rig = around_criu(
        "[ $1 = dump ] && export LD_PRELOAD=$PWD/killer LAST=$(<last); exec criu \"$@\"",
    );
    super::signals::compile_with(&rig, "killer", KILLER, &["-shared", "-fPIC"]);
    super::signals::compile(&rig, "program", PROGRAM);
    let mut job = Job::start(as_nobody(&rig, "run").arg("./program"));
    assert_eq!(job.read_line(), "ready");
    let command = rig.move_command("./program");
    let moved_at = (1..).find(|last| {
        rig.write("last", &last.to_string());
        let said = rig.run(&command);
        let why = crate::sandbox::text(&said.stderr);
        assert!(
            said.status.success() || why.contains("CRIU failed"),
            "at {last}: {why}{}",
            job.last_words()
        );
        said.status.success()
    });
    assert!(moved_at > Some(50), "{moved_at:?}");
    assert_eq!(job.finish().expect(0, &[]), "", "the program died with CRIU");
}

#[test]
fn a_programs_processor_time_goes_on_from_where_it_was() {
    let rig = rig();
    let code = "while time.process_time() < 0.5: pass\npause(); print(time.process_time() >= 0.5)";
    let job = start(&rig, code);
    rig.ok(&rig.move_command(COMMAND));
    assert_eq!(job.finish().expect(0, &[]), "True\n", "its processor time went back");
}

#[test]
fn the_time_of_threads_and_children_goes_on_too_and_is_counted_once() {
    let code = "
import resource
burn = 'import sys, time\\nwhile time.process_time() < 0.3: pass\\nprint(flush=True); sys.stdin.read()'
subprocess.run([sys.executable, '-c', burn], input=b'', stdout=-3)
child = subprocess.Popen([sys.executable, '-c', burn], stdin=-1, stdout=-1); child.stdout.readline()
while time.thread_time() < 0.3: pass
libc.clock.restype = ctypes.c_long
usage = lambda whose: sum(resource.getrusage(whose)[:2])
look = lambda: [time.thread_time(), libc.clock() / 1e6, usage(0), usage(1), usage(-1), sum(os.times()[:4])]
was = look(); pause(); now = look()
assert all(old <= new < old + 0.25 for old, new in zip(was, now)), (was, now)
child.stdin.close(); assert sum(os.wait4(child.pid, 0)[2][:2]) >= 0.29
assert usage(-1) >= was[4] + 0.29, (was, look())";
    moves(&rig(), code);
}

/// Each wait is measured in processor time, so no load can make it look late.
#[test]
fn deadlines_in_processor_time_are_met_after_a_move() {
    const PROGRAM: &str = r#"
static const clockid_t PROCESS = CLOCK_PROCESS_CPUTIME_ID;
static volatile int rings, asleep;
static void ring(int _) { rings++; }
static double now(clockid_t clock) {
    struct timespec it;
    clock_gettime(clock, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}
static struct timespec at(double time) { return (struct timespec){time, (time - (long)time) * 1e9}; }
static void *sleeps(void *flags) {
    double start = now(PROCESS);
    struct timespec time = at(flags ? start + 1 : 1);
    sigset_t all;
    sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, 0);
    asleep = gettid();
    if (clock_nanosleep(PROCESS, (long)flags, &time, 0) || now(PROCESS) < start + 1) puts("a sleep is short");
}
static pthread_t start_sleeper(long flags) {
    pthread_t thread;
    char path[99];
    asleep = 0, pthread_create(&thread, 0, sleeps, (void *)flags);
    for (int call = 0; call != SYS_clock_nanosleep; usleep(1000)) {
        sprintf(path, "/proc/self/task/%d/syscall", asleep);
        FILE *file = fopen(path, "r");
        if (file) fscanf(file, "%d", &call), fclose(file);
    }
    return thread;
}
static void expect_end(pthread_t sleeper, double limit) {
    while (now(PROCESS) < limit) {}
    struct timespec patience = at(now(CLOCK_REALTIME) + 15);
    if (pthread_timedjoin_np(sleeper, 0, &patience)) puts("a sleep is long");
}
static void times_out(clockid_t clock, double wait) {
    timer_t timer;
    double deadline = now(clock) + wait;
    rings = 0, timer_create(clock, 0, &timer);
    timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value = at(deadline)}, 0);
    while (!rings && now(clock) < deadline + 0.4) {}
    if (!rings || now(clock) < deadline) printf("clock %d is wrong after %g s\n", clock, wait);
    timer_delete(timer);
}
int main(void) {
    signal(SIGALRM, ring);
    pthread_t relative = start_sleeper(0), absolute = start_sleeper(TIMER_ABSTIME);
    double start = now(PROCESS);
    while (now(PROCESS) < start + 0.7) {}
    puts("ready"), fflush(stdout), getchar();
    times_out(PROCESS, 0.05), times_out(CLOCK_THREAD_CPUTIME_ID, 0.05), times_out(PROCESS, -0.01);
    expect_end(relative, start + 1.4), expect_end(absolute, 0);
    struct timespec past = at(now(PROCESS) - 0.01);
    alarm(15);
    if (clock_nanosleep(PROCESS, TIMER_ABSTIME, &past, 0)) puts("it slept until the past");
}
"#;
    let rig = rig();
    super::signals::compile(&rig, "program", PROGRAM);
    let mut job = rig.start("", "./program");
    assert_eq!(job.read_line(), "ready");
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command("./program"))));
    assert_eq!(job.finish().expect(0, &[]), "");
}

#[test]
fn the_processor_time_that_the_kernel_itself_reports_begins_anew() {
    let rig = rig();
    let code = "while time.process_time() < 0.5: pass\npause(); now = (ctypes.c_long * 2)()\n\
                libc.syscall(228, 2, now); print(now[0] + now[1] / 1e9 < 0.5 <= time.process_time())";
    let job = start(&rig, code);
    rig.ok(&rig.move_command(COMMAND));
    assert_eq!(job.finish().expect(0, &[]), "True\n");
}

#[test]
fn every_kind_of_file_in_tmpdir_keeps_its_times_until_it_is_changed() {
    let code = "
import tempfile
os.chdir(tmp); os.mkdir('d'); open('d/f', 'w'); os.symlink('d', 'l'); os.mkfifo('p')
linkable, gone = tempfile.TemporaryFile(), open('gone', 'w'); os.remove('gone')
look = lambda: (subprocess.check_output('stat -c %w%z . d d/f l p', shell=True),
                [os.fstat(it.fileno()).st_ctime_ns for it in (linkable, gone)], os.stat('d/f').st_ctime_ns)
was = look(); pause(); assert look() == was, (was, look())
os.chmod('d/f', 0o600); assert look()[2] > was[2]";
    moves(&rig(), code);
}

#[test]
fn a_file_in_tmpdir_keeps_the_time_of_its_last_change() {
    let rig = rig();
    let code = "open(tmp + '/f', 'w'); look = lambda: os.stat(tmp + '/f').st_ctime_ns\n\
                was = look(); pause(); print(look() == was)";
    let job = start(&rig, code);
    rig.ok(&rig.move_command(COMMAND));
    assert_eq!(job.finish().expect(0, &[]), "True\n", "the time of its last change is the move's");
}

#[test]
fn a_lock_that_a_child_took_and_only_a_mapping_holds_is_kept() {
    let code = "
file = os.open('f', os.O_RDWR | os.O_CREAT); os.ftruncate(file, 4096)
subprocess.run(['flock', str(file)], pass_fds=[file], check=True)
libc.mmap(None, 4096, 3, 1, file, ctypes.c_long(0)); os.close(file)
pause(); print(subprocess.run(['flock', '--wait', '5', 'f', 'true']).returncode)";
    let rig = rig();
    let job = start(&rig, code);
    rig.fails(&rig.move_command(COMMAND), 1, &["/f only by having it mapped"]);
    assert_eq!(job.finish().expect(0, &[]), "1\n", "its lock is gone");
}

#[test]
fn another_programs_lock_on_a_mapped_file_keeps_no_stage_from_moving() {
    let rig = rig();
    rig.write("f", "data");
    let data = std::fs::File::open(rig.path().join("f")).unwrap();
    data.lock().unwrap();
    // A lock of this kind names no process.
    let locker = "import fcntl, struct, sys; file = open('/etc/passwd')\n\
                  fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack('hhqqi4x', fcntl.F_RDLCK, 0, 0, 0, 0))\n\
                  print('locked', flush=True); sys.stdin.read()";
    let mut locker = Job::start(std::process::Command::new("python3").args(["-c", locker]));
    assert_eq!(locker.read_line(), "locked", "{}", locker.last_words());
    let code = "for name in 'f', '/etc/passwd':\n    \
                file = os.open(name, 0); libc.mmap(None, 4096, 1, 1, file, ctypes.c_long(0)); os.close(file)\n\
                pause()";
    moves(&rig, code);
    locker.finish().expect(0, &[]);
}

#[test]
fn a_landlock_sandbox_that_root_made_without_no_new_privs_is_kept() {
    let code = "
rules = libc.syscall(444, struct.pack('Q', 1 << 8), ctypes.c_long(8), 0)
assert libc.syscall(446, rules, 0) == 0; os.close(rules)
pause(); print(libc.creat(b'made', 0o600))";
    let rig = Rig::new();
    rig.write("case.py", &format!("{PRELUDE}{code}"));
    let mut job = rig.start("", COMMAND);
    assert_eq!(job.read_line(), "ready", "{}", job.last_words());
    rig.run(&rig.move_command(COMMAND));
    assert_eq!(job.finish().expect(0, &[]), "-1\n", "its sandbox is gone");
}
