//! Moves of programs that are blocked, and moves that cannot be made.

use std::io::Read;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal};
use serde_json::Value;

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
fn a_program_that_has_closed_its_standard_streams_moves() {
    let rig = Rig::new();
    rig.write("job", "exec <&- >&- 2>&-; touch closed; until [ -e go ]; do sleep 0.1; done");
    for flags in MODES {
        let job = rig.start(flags, "exec bash job");
        eventually("them to be closed", || fs::remove_file(rig.path().join("closed")).is_ok());
        (0..2).for_each(|_| drop(rig.ok(&rig.move_command("exec"))));
        rig.write("go", "");
        job.finish().expect(0, &[]);
        fs::remove_file(rig.path().join("go")).unwrap();
    }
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
    refused(&python("s = create_server((\"127.0.0.1\", 0))"), &["network socket at 127.0.0.1"]);
    refused(&python("s = socket(type=SOCK_DGRAM); s.bind((\"\", 0))"), &["network socket at"]);
    let listens = python("s = socket(AF_UNIX); s.bind(\"door\"); s.listen()");
    refused(&listens, &["listens on the Unix socket door"]);
    let hidden = python("s = socket(AF_UNIX, SOCK_DGRAM); s.bind(\"\\0ear\")");
    refused(&hidden, &["listens on the Unix socket @ear"]);
    refused("mkfifo tokens; cat 3<>tokens", &["has the FIFO", "/tokens open"]);
    let writes =
        python("import fcntl; f = open(\"records\", \"w\"); fcntl.lockf(f, fcntl.LOCK_EX)");
    refused(&writes, &["holds a lock on", "/records,"]);
    refused("exec 3>twice 4<twice; flock 3; cat", &["holds a lock on", "open twice"]);
    refused(&python("import ctypes; ctypes.CDLL(None).inotify_init()"), &["uses inotify"]);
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
    let rig = Rig::without_twins(|sandbox| {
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
fn without_criu_or_twins_pipelines_run_and_moves_are_refused() {
    let rig = Rig::without_twins(|sandbox| {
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
    rig.kill_left_running("(setsid");
}

/// A `splice` that waits for a socket sleeps with the lock of its pipe.
#[test]
fn a_pipe_that_stays_locked_refuses_the_move_and_the_program_goes_on() {
    const COMMAND: &str = "/usr/bin/python3 -u waits.py";
    let rig = Rig::new();
    rig.write(
        "waits.py",
        "import os, sys, time\nprint('ready')\nwhile not os.path.exists('go'): time.sleep(0.05)\n\
         print('on'); sys.stdin.read()",
    );
    let mut job = rig.start("", COMMAND);
    assert_eq!(job.read_line(), "ready");
    let program = rig.processes().into_iter().find(|it| it.command.trim() == COMMAND).unwrap();
    let script = format!(
        "import os, socket; empty, other = socket.socketpair(); \
         os.splice(empty.fileno(), os.open('/proc/{}/fd/0', os.O_WRONLY), 1)",
        program.pid
    );
    let mut python = std::process::Command::new("/usr/bin/python3");
    let locker = Job::start(python.args(["-c", &script]).current_dir(rig.path()));
    rig.await_blocked(&format!("/usr/bin/python3 -c {script}"), libc::SYS_splice);
    (0..2).for_each(|_| rig.fails(&rig.move_command(COMMAND), 1, &["pipes stays locked"]));
    rig.write("go", "");
    assert_eq!(job.read_line(), "on");
    locker.signal(rustix::process::Signal::KILL);
    locker.finish();
    crate::sandbox::eventually("a move", || rig.run(&rig.move_command(COMMAND)).status.success());
    job.finish().expect(0, &[]);
}

/// Each call is another thread's, so none is taken for a repeat of the one that a move has met. The timer's
/// signal comes while the program is frozen.
#[test]
fn a_sendfile_is_told_of_every_byte_that_it_has_sent() {
    const COPIER: &str = r#"
#include <sys/sendfile.h>
static long part, result;
static int file;
static sigset_t all, none;
static void handles(int _) {}
static void *sends(void *_) {
    pthread_sigmask(SIG_SETMASK, &none, 0), result = sendfile(1, file, 0, part);
    if (result < 0 && errno != EINTR) exit(1);
    return 0;
}
int main(int count, char **arguments) {
    struct timeval every = {0, atoi(arguments[2])};
    sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, &none);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handles}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){every, every}, 0);
    file = open("numbers", O_RDONLY), part = atoi(arguments[1]);
    for (pthread_t thread; pthread_create(&thread, 0, sends, 0), pthread_join(thread, 0), result;) {}
}
"#;
    let (rig, all) = (Rig::new(), super::numbers(1_500_000));
    super::signals::compile(&rig, "copier", COPIER);
    rig.write("numbers", &all);
    for arguments in ["9999999 0", "9999999 20000", "60000 20000"] {
        let mut job = rig.start("", &format!("exec ./copier {arguments}"));
        let mut got = Vec::new();
        for _ in 0..4 {
            let mut part = vec![0; 1 << 20];
            std::io::Read::read_exact(job.child.stdout.as_mut().unwrap(), &mut part).unwrap();
            got.extend(part);
            (0..2).for_each(|_| drop(rig.ok(&rig.move_command("exec"))));
        }
        got.extend(job.finish().expect(0, &[]).bytes());
        assert!(got == all.as_bytes(), "{arguments}: {} bytes for {}", got.len(), all.len());
    }
}

/// Given a short id, `kill` waits for every node, so a paused one holds it between its look and its blow.
#[test]
fn kill_follows_a_stage_that_moves() {
    let rig = Rig::new();
    let job = rig.start("", "sleep 600");
    job.await_said(&["started on"], 1);
    let (id, all) = (rig.stage("sleep")["id"].as_str().unwrap().to_owned(), rig.list("ps"));
    let is_empty = |node: &Value| all.iter().all(|it| it["node"] != node["name"]);
    let empty: Vec<_> = rig.list("nodes").into_iter().rev().filter(is_empty).collect();
    let paused = Pid::from_raw(empty[0]["pid"].as_i64().unwrap() as i32).unwrap();
    rustix::process::kill_process(paused, Signal::STOP).unwrap();
    let short = format!("{}-{}", &id[..7], id.split_once('-').unwrap().1);
    let mut kill = rig.command(&format!("kill {short}")).spawn().unwrap();
    thread::sleep(Duration::from_millis(500));
    // On a busy machine the kill can come first.
    rig.run(&format!("move {id} --to {}", empty[1]["name"].as_str().unwrap()));
    rustix::process::kill_process(paused, Signal::CONT).unwrap();
    assert!(kill.wait().unwrap().success());
    job.finish().expect(125, &["was lost"]);
}

/// One that is starved in the middle of that would hold up every start and move on its machine.
#[test]
fn a_daemon_does_not_keep_reading_the_table_of_mounts() {
    use rustix::fs::inotify::{CreateFlags, WatchFlags, add_watch, init};
    let rig = Rig::new();
    let pid = &rig.list("nodes")[0]["pid"];
    let [was_read, has_looked] = ["mountinfo", "cgroup"].map(|name| {
        let events = init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
        let file = std::fs::File::open(format!("/proc/{pid}/{name}")).unwrap();
        add_watch(&events, format!("/proc/{pid}/{name}"), WatchFlags::OPEN).unwrap();
        // The kernel would give the name another inode once it had forgotten this one.
        move || file.metadata().is_ok() && rustix::io::read(&events, &mut [0; 256]).is_ok()
    });
    (0..2).for_each(|_| crate::eventually("it looks at its cgroup", &has_looked));
    assert!(!was_read());
}
