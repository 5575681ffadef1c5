//! Moves of programs that are blocked, and moves that cannot be made.

use std::io::Read;
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::{fs, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::{Job, MODES, Rig, as_nobody, numbers};
use crate::sandbox::eventually;

#[test]
fn a_program_moves_while_it_is_blocked_in_read_or_write() {
    let rig = Rig::new();
    for flags in MODES {
        let mut job = rig.start(flags, "gzip -1 | { gunzip; exec seq 1000000; }");
        job.feed(b"first\n");
        for _ in 0..3 {
            rig.await_blocked("gzip -1", libc::SYS_read);
            rig.ok(&rig.move_command("gzip"));
        }
        job.child.stdin = None;
        for _ in 0..3 {
            rig.await_blocked("seq 1000000", libc::SYS_write);
            rig.ok(&rig.move_command("{ gunzip"));
        }
        assert!(job.finish().expect(0, &[]) == format!("first\n{}", numbers(1_000_000)));
    }
}

#[test]
fn a_move_never_cuts_a_long_write_short() {
    const WRITER: &str = "
import os
data = b''.join(b'%d\\n' % number for number in range(1, 1_000_001))
assert os.write(1, data) == len(data)
assert os.writev(1, [data[:1000], data[1000:5_000_000], data[5_000_000:]]) == len(data)
";
    let rig = Rig::new();
    rig.write("writer.py", WRITER);
    for flags in MODES {
        let mut job = rig.start(&format!("--churn 20 {flags}"), "python3 writer.py && cat");
        let expected = numbers(1_000_000).repeat(2);
        for part in expected.as_bytes().chunks(1_500_000) {
            let mut read = vec![0; part.len()];
            job.child.stdout.as_mut().unwrap().read_exact(&mut read).unwrap();
            assert!(read == part);
            job.await_moves(job.said(&["moved from"]).len() + 1);
        }
        assert_eq!(job.finish().expect(0, &[]), "");
    }
}

#[test]
fn a_move_cuts_no_call_short_inside_a_stage_either() {
    // Like GNU parallel and `dd`, it never looks at a count.
    const CARELESS: &str = "
import hashlib, os, select, socket, threading, time
data = os.urandom(3_000_000)
def until_input_ends(work):
    while not select.select([0], [], [], 0)[0]: work()
def sip(source):
    got = b''
    while len(got) < len(data): got += os.read(source, 65536); time.sleep(0.001)
    assert got == data
def trickle(to):
    for at in range(0, len(data), 100_000): to.sendall(data[at:][:100_000]); time.sleep(0.001)
def beside(other, work):
    thread = threading.Thread(target=other); thread.start()
    if work() != len(data): os._exit(3)
    thread.join()
def calls():
    (reader, writer), (a, b) = pipe, pair
    beside(lambda: sip(reader), lambda: os.write(writer, data))
    beside(lambda: sip(reader), lambda: os.writev(writer, [data[:7], data[7:999_999], data[999_999:]]))
    beside(lambda: sip(a.fileno()), lambda: b.send(data))
    beside(lambda: trickle(a), lambda: len(b.recv(len(data), socket.MSG_WAITALL)))
    assert len(os.read(random, 9_000_000)) == len(os.getrandom(9_000_000)) == 9_000_000
threading.excepthook = lambda _: os._exit(4)
pipe, pair, random = os.pipe(), socket.socketpair(), os.open('/dev/urandom', 0)
until_input_ends(calls)
";
    let rig = super::shell::open_to_all();
    rig.write("careless.py", CARELESS);
    let job = Job::start(as_nobody(&rig, "run -v --churn 20").arg("/usr/bin/python3 careless.py"));
    job.await_moves(30);
    job.finish().expect(0, &[]);
}

/// A restored thread must get the processor once before it is stopped again. With many threads on two busy
/// processors, some are still waiting for that when the node says that the program may go on.
#[test]
fn a_move_cuts_no_write_short_while_threads_wait_for_the_processor() {
    const WRITERS: &str = "
import os, sys, threading
def write(pipe):
    os.write(pipe, bytes(100_000))
    os._exit(3)
for _ in range(12): threading.Thread(target=write, args=[os.pipe()[1]], daemon=True).start()
sys.stdin.read()
os._exit(0)
";
    let (allowed, mut two) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)).take(2).for_each(|it| two.set(it));
    sched_setaffinity(None, &two).unwrap();
    let rig = Rig::new();
    rig.write("writers.py", WRITERS);
    let test = Arc::new(());
    for test in std::iter::repeat_n(Arc::downgrade(&test), 3) {
        thread::spawn(move || while test.strong_count() > 0 {});
    }
    let job = rig.start("--churn 20", "python3 writers.py");
    job.await_moves(25);
    job.finish().expect(0, &[]);
}

#[test]
fn a_move_ends_no_sleep_early_and_keeps_none_from_ending() {
    const SLEEPER: &str = r#"
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void ring(int signal) {}
int main(void) {
    printf("%d", sleep(1));
    printf(" %d", usleep(900000));
    printf(" %d", poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 900));
    signal(SIGALRM, ring); alarm(1);
    printf(" %d\n", poll(0, 0, -1));
}"#;
    let rig = Rig::new();
    rig.write("sleeper.c", SLEEPER);
    rig.start("", "cc sleeper.c -o sleeper").finish().expect(0, &[]);
    let mut job = rig.start("--churn 20", "./sleeper");
    assert_eq!(job.read_line(), "0 0 0 -1");
    assert!(job.finish().moves >= 2);
}

#[test]
fn a_timer_that_expires_during_a_move_rings_once() {
    // Its memory makes each dump last long enough for a timer to expire in it.
    const RINGER: &str = r#"
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static volatile int alarms, timers;
static char memory[16 << 20];
static void ring(int signal, siginfo_t *info, void *context) {
    if (signal == SIGALRM) alarms++; else timers += info->si_value.sival_int;
}
int main(void) {
    struct sigaction action = {.sa_sigaction = ring, .sa_flags = SA_SIGINFO};
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value = {1}};
    timer_t timer;
    sigaction(SIGALRM, &action, 0); sigaction(SIGRTMIN, &action, 0);
    timer_create(CLOCK_MONOTONIC, &event, &timer);
    memset(memory, 1, sizeof memory);
    for (int round = 1; round <= 60; round++) {
        ualarm(50000, 0);
        timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 50000000}}, 0);
        for (int naps = 0; naps < 200 && (alarms < round || timers < round); naps++) poll(0, 0, 5);
        if (alarms != round || timers != round) break;
    }
    printf("%d %d\n", alarms, timers);
}"#;
    let rig = Rig::new();
    rig.write("ringer.c", RINGER);
    rig.start("", "cc ringer.c -o ringer").finish().expect(0, &[]);
    let mut job = rig.start("--churn 20", "./ringer");
    assert_eq!(job.read_line(), "60 60");
    assert!(job.finish().moves >= 2);
}

#[test]
fn what_build_tools_hold_moves_with_an_ordinary_users_stage() {
    const HOLDER: &str = "
import mmap, multiprocessing, os, resource, sys
# As git writes its objects, as Erlang maps its code, and as valgrind hides its descriptors.
read_only = os.open('object', os.O_WRONLY | os.O_CREAT, 0o444)
memory = os.memfd_create('code'); os.ftruncate(memory, 8192)
views = [mmap.mmap(memory, 4096, offset=4096) for _ in range(2)]
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most)); os.dup2(read_only, most - 1)
with multiprocessing.Manager() as manager:
    shared = manager.list([1]); views[0][:3] = b'old'
    print('ready'); sys.stdin.read()
    shared.append(2); manager.dict(); views[0][3:6] = b'new'; os.write(most - 1, b'x')
    print(shared[:], views[1][:6], oct(os.stat('object').st_mode))
";
    let rig = super::shell::open_to_all();
    rig.write("holder.py", HOLDER);
    let mut run = as_nobody(&rig, "run");
    let mut job = Job::start(run.arg("/usr/bin/python3 -u holder.py").env_remove("TMPDIR"));
    assert_eq!(job.read_line(), "ready");
    (0..2).for_each(|_| _ = rig.ok(&rig.move_command("/usr/bin")));
    assert_eq!(job.finish().expect(0, &[]), "[1, 2] b'oldnew' 0o100444\n");
}

#[test]
fn a_program_that_has_closed_a_stream_moves() {
    let rig = Rig::new();
    let mut job = rig.start("", "exec cat 2>&-");
    job.feed(b"closed\n");
    assert_eq!(job.read_line(), "closed");
    rig.ok(&rig.move_command("exec cat"));
    job.finish().expect(0, &[]);
}

#[test]
fn a_stage_that_has_moved_outlives_its_old_node() {
    let rig = Rig::new();
    let mut job = rig.start("", "cat -u");
    job.feed(b"one\n");
    assert_eq!(job.read_line(), "one");
    let old = rig.stage("cat")["node"].clone();
    rig.move_to_empty_node("cat");
    eventually("the old copy is gone", || rig.calls("cat -u").len() == 1);
    rig.signal_node(old.as_str().unwrap(), rustix::process::Signal::KILL);
    job.feed(b"two\n");
    assert_eq!(job.finish().expect(0, &[]), "two\n");
}

/// The move is refused with these words, and the program goes on where it was.
#[track_caller]
pub fn stays(rig: &Rig, mut job: Job, stage: &str, phrases: &[&str]) {
    job.feed(b"before\n");
    assert_eq!(job.read_line(), "before");
    let node = rig.stage(stage)["node"].clone();
    rig.fails(&rig.move_command(stage), 1, phrases);
    assert_eq!(rig.stage(stage)["node"], node);
    job.feed(b"after\n");
    assert_eq!(job.finish().expect(0, &[]), "after\n");
}

#[test]
fn a_stage_with_a_tie_to_the_outside_stays_and_says_which() {
    let rig = Rig::new();
    let refused =
        |stage: &str, phrases: &[&str]| stays(&rig, rig.start("", stage), &stage[..3], phrases);
    let python = |code: &str| {
        format!("python3 -uc 'from socket import *; {code}; print(input()); print(input())'")
    };
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = server.local_addr().unwrap();
    let connected = format!("cat 3<>/dev/tcp/127.0.0.1/{}", address.port());
    refused(&connected, &["could not be saved", &format!("network connection to {address}")]);
    refused(&python("s = create_server((\"127.0.0.1\", 0))"), &["network socket at 127.0.0.1"]);
    refused(&python("s = socket(type=SOCK_DGRAM); s.bind((\"\", 0))"), &["network socket at"]);
    let listens = python("s = socket(AF_UNIX); s.bind(\"door\"); s.listen()");
    refused(&listens, &["listens on the Unix socket door"]);
    let awaited = "import os; n = os.environ[\"TMPDIR\"] + \"/s\"; s = socket(AF_UNIX); s.bind(n); \
                   s.listen(); c = socket(AF_UNIX); c.connect(n); c.close()";
    let job = Job::start(rig.command("run").arg(python(awaited)).env_remove("TMPDIR"));
    stays(&rig, job, "pyt", &["has yet to accept a caller"]);
    let hidden = python("s = socket(AF_UNIX, SOCK_DGRAM); s.bind(\"\\0ear\")");
    refused(&hidden, &["listens on the Unix socket @ear"]);
    let _outside = UnixListener::bind(rig.path().join("outside")).unwrap();
    let calls = python("s = socket(AF_UNIX); s.connect(\"outside\")");
    refused(&calls, &["is connected to the Unix socket", "/outside"]);
    refused("mkfifo tokens; cat 3<>tokens", &["has the FIFO", "/tokens open"]);
    let writes =
        python("import fcntl; f = open(\"records\", \"w\"); fcntl.lockf(f, fcntl.LOCK_EX)");
    refused(&writes, &["holds a lock on", "/records,"]);
    refused("exec 3>twice 4<twice; flock 3; cat", &["holds a lock on", "open twice"]);
    refused(&python("import ctypes; ctypes.CDLL(None).inotify_init()"), &["uses inotify"]);
    let unmaps = "import ctypes; m = [l for l in open(\"/proc/self/maps\") if \"[vdso]\" in l][0]; \
                  a, b = (int(n, 16) for n in m.split()[0].split(\"-\")); \
                  ctypes.CDLL(None).munmap(ctypes.c_void_p(a), b - a); import os; \
                  [os.write(1, os.read(0, 99)) for _ in \"ab\"]; os._exit(0)";
    refused(&python(unmaps), &["as valgrind does"]);
    refused("ipcmk --queue >/dev/null; cat", &["System V IPC"]);
    let mut job = rig.start("", "cat <&0 &");
    job.feed(b"orphaned\n");
    assert_eq!(job.read_line(), "orphaned");
    eventually("its shell to end", || {
        rig.processes().iter().filter(|it| it.command.contains("bash")).count() == 0
    });
    stays(&rig, job, "cat", &["could not be saved", "parent has ended"]);
}

#[test]
fn orphans_threads_and_semaphores_move_with_an_ordinary_users_stage() {
    const FAMILY: &str = "
import multiprocessing, sys, threading
go = threading.Event()
with multiprocessing.Pool(8) as pool:
    for _ in range(100): threading.Thread(target=go.wait).start()
    print('ready'); sys.stdin.read(); go.set()
    print(sum(pool.map(abs, range(1000))))
";
    let rig = super::shell::open_to_all();
    rig.write("family.py", FAMILY);
    let stage = "(sleep 600 >/dev/null 2>&1 & echo $! >a); (setsid sleep 600 >/dev/null 2>&1 & echo $! >b); \
                 /usr/bin/python3 -u family.py; kill $(cat a b)";
    let mut job = Job::start(as_nobody(&rig, "run -v --churn 20").arg(format!("{{ {stage}; }}")));
    assert_eq!(job.read_line(), "ready");
    job.await_moves(job.said(&["moved from"]).len() + 3);
    assert_eq!(job.finish().expect(0, &[]), "499500\n");
}

#[test]
fn a_lock_is_never_free_while_its_holder_moves_on_one_machine() {
    const HOLDER: &str = "
import fcntl, select, sys
mutex, records = open('mutex', 'w'), open('records', 'w+')
fcntl.flock(mutex, fcntl.LOCK_EX); fcntl.lockf(records, fcntl.LOCK_SH)
print('held')
# No earlier copy of this program may still have a lock that it has given up.
while not select.select([sys.stdin], [], [], 0)[0]:
    with open('own', 'w') as own: fcntl.flock(own, fcntl.LOCK_EX | fcntl.LOCK_NB); sum(range(100_000))
";
    let rig = super::shell::open_to_all();
    rig.write("holder.py", HOLDER);
    let mut job =
        Job::start(as_nobody(&rig, "run -v --churn 20").arg("/usr/bin/python3 -u holder.py"));
    assert_eq!(job.read_line(), "held");
    let open = |name| fs::File::options().write(true).open(rig.path().join(name)).unwrap();
    let (mutex, records, began) = (open("mutex"), open("records"), std::time::Instant::now());
    let moves = job.said(&["moved from"]).len() + 10;
    let take = rustix::fs::FlockOperation::NonBlockingLockExclusive;
    while job.said(&["moved from"]).len() < moves {
        assert!(rustix::fs::flock(&mutex, take).is_err(), "{}", job.last_words());
        assert!(rustix::fs::fcntl_lock(&records, take).is_err(), "{}", job.last_words());
        assert!(began.elapsed().as_secs() < 60, "{}", job.last_words());
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
    job.finish().expect(0, &[]);
}

#[test]
fn a_failed_dump_leaves_the_stage_running() {
    let rig = Rig::new();
    // CRIU cannot carry a file that has lost the name by which it was opened and still has another.
    let stage = "echo >first; ln first second; exec 3<first; rm first; cat";
    let job = rig.start("", stage);
    stays(&rig, job, "echo", &["CRIU failed"]);
}

#[test]
fn a_failed_restore_leaves_the_stage_running() {
    // The real CRIU, on a target whose copy of a file differs from the source's.
    let rig = Rig::with(|sandbox| {
        let script = "#!/bin/sh\n[ $1 = restore ] && echo more >>\"${0%/*}/held\"\nPATH=/usr/local/sbin:/usr/sbin exec criu \"$@\"\n";
        sandbox.write("criu.sh", script);
        let mut install = std::process::Command::new("install");
        assert!(
            install
                .args(["criu.sh", "criu"])
                .current_dir(sandbox.path())
                .status()
                .unwrap()
                .success()
        );
        let mut up = sandbox.command("up --detach --nodes 3");
        up.env("DRIFTLINE_CRIU", sandbox.path().join("criu"));
        up
    });
    rig.write("held", "");
    for flags in MODES {
        stays(&rig, rig.start(flags, "cat 3<held"), "cat", &["could not be restored", "bad size"]);
    }
    assert_eq!(fs::read_to_string(rig.path().join("held")).unwrap(), "more\nmore\n");
}

#[test]
fn without_criu_pipelines_run_and_moves_are_refused() {
    let rig = Rig::with(|sandbox| {
        let mut up = sandbox.command("up --detach --nodes 3");
        up.env("DRIFTLINE_CRIU", "/nowhere/criu");
        up
    });
    let job = rig.start("--churn 20", "cat");
    job.await_said(&["stage 1 (`cat`) stays on", "no CRIU at /nowhere/criu"], 1);
    job.finish().expect(0, &[]);
    stays(&rig, rig.start("", "cat"), "cat", &["no CRIU"]);
}

#[test]
fn without_root_only_buffered_writes_run_and_they_move() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let strict = Job::start(as_nobody(&rig, "run").arg("touch ran")).finish();
    strict.expect(125, &["need FUSE", "--buffered-writes"]);
    assert!(!rig.path().join("ran").exists());
    let pipeline = "cat | (setsid sleep 600 >/dev/null 2>&1 & grep --line-buffered .)";
    let mut job = Job::start(as_nobody(&rig, "run --buffered-writes -v --churn 20").arg(pipeline));
    job.feed(b"before\n");
    job.await_said(&["(`cat`) moved from"], 3);
    job.feed(b"after\n");
    assert_eq!(job.finish().expect(0, &[]), "before\nafter\n");
}
