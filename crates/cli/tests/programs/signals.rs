//! A move is invisible to a program's sleeps, signals and long calls, and no signal undoes its hold.

mod closed_waits;
mod repeated_waits;
mod transfers;

use std::fs;
use std::io::Read;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use super::{Job, MODES, Rig};
use crate::sandbox::eventually;

pub fn compile(rig: &Rig, name: &str, source: &str) {
    compile_with(rig, name, source, &[]);
}

pub fn compile_with(rig: &Rig, name: &str, source: &str, flags: &[&str]) {
    let headers = "errno fcntl linux/futex poll pthread signal stdio stdlib string sys/epoll \
                   sys/syscall sys/time time unistd";
    let headers: String = headers.split(' ').map(|it| format!("#include <{it}.h>\n")).collect();
    rig.write("source.c", &format!("#define _GNU_SOURCE\n{headers}{source}"));
    let mut cc = Command::new("cc");
    cc.args(["-w", "-pthread", "source.c", "-o", name]).args(flags).current_dir(rig.path());
    assert!(cc.status().unwrap().success());
}

/// A cluster whose CRIU is run by this script, in which `criu` is the real one. The script works in
/// the rig's directory.
pub fn around_criu(script: &str) -> Rig {
    Rig::without_twins(|sandbox| up_around_criu(sandbox, script))
}

pub fn up_around_criu(sandbox: &crate::sandbox::Sandbox, script: &str) -> Command {
    let head = "#!/bin/bash\nPATH=/usr/local/sbin:/usr/sbin:$PATH; cd \"${0%/*}\"";
    sandbox.write("criu.sh", &format!("{head}\n{script}\n"));
    // A file that this process has written could still be open in a child, and would not run.
    let mut install = Command::new("install");
    install.args(["criu.sh", "wrapper"]).current_dir(sandbox.path());
    assert!(install.status().unwrap().success());
    let mut up = sandbox.command("up --detach --nodes 3 --users everyone");
    up.env("DRIFTLINE_CRIU", sandbox.path().join("wrapper"));
    up
}

/// Each thread waits in its own way, for as many seconds as the argument says, and then says whether
/// the wait failed or was short.
const WAITS: &str = r#"
static int seconds;
static double now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}
static void *waits(void *way) {
    struct timespec time = {seconds};
    struct epoll_event event;
    sigset_t none = {0};
    int word = 0, poller = epoll_create1(0), is_whole;
    double began = now();
    switch ((long)way) {
    case 0: is_whole = sleep(seconds) == 0; break;
    case 1: is_whole = nanosleep(&time, 0) == 0; break;
    case 2: is_whole = poll(0, 0, seconds * 1000) == 0; break;
    case 3: is_whole = epoll_wait(poller, &event, 1, seconds * 1000) == 0; break;
    case 4: is_whole = sigtimedwait(&none, 0, &time) < 0 && errno == EAGAIN; break;
    case 5: is_whole = syscall(SYS_futex, &word, FUTEX_WAIT, 0, &time) < 0 && errno == ETIMEDOUT; break;
    case 6: is_whole = ppoll(0, 0, &time, 0) == 0; break;
    }
    if (!is_whole || now() - began < seconds) printf("way %ld ended early\n", (long)way);
}
int main(int count, char **arguments) {
    pthread_t threads[7];
    seconds = atoi(arguments[1]);
    for (long way = 0; way < 7; way++) pthread_create(&threads[way], 0, waits, (void *)way);
    for (long way = 0; way < 7; way++) pthread_join(threads[way], 0);
}
"#;

#[test]
fn waits_neither_end_early_nor_begin_anew_however_often_they_move() {
    let rig = Rig::new();
    compile(&rig, "waits", WAITS);
    let job = rig.start("--churn 20", "{ until read -t 0; do ./waits 2; done; }");
    job.await_moves(8);
    assert_eq!(job.finish().expect(0, &[]), "");
}

#[test]
fn a_signal_that_comes_during_a_move_interrupts_the_call() {
    const SLEEPER: &str = "
import os, select, signal, threading, time
class Woken(Exception): pass
def wake(*_): raise Woken
signal.signal(signal.SIGUSR1, wake)
silent, _ = os.pipe()
for _ in range(8): threading.Thread(target=os.read, args=(silent, 1), daemon=True).start()
poller = select.poll()
for call in (lambda: os.read(silent, 1), lambda: time.sleep(600), lambda: poller.poll(600_000),
             lambda: select.epoll().poll(), lambda: os.write(os.pipe()[1], bytes(64 << 20))):
    try: print('waiting'); call()
    except Woken: pass
";
    // The signal comes once CRIU has read those that are pending.
    let rig = around_criu("criu \"$@\" || exit; [ $1 = restore ] || kill -USR1 $(cat pid)");
    rig.write("sleeper.py", SLEEPER);
    let command = "/usr/bin/python3 -u sleeper.py";
    let stage = format!("{{ echo $$ >pid; exec {command}; }}");
    let mut job = rig.start("", &stage);
    for call in [libc::SYS_read, libc::SYS_clock_nanosleep, 7, 232, libc::SYS_write] {
        assert_eq!(job.read_line(), "waiting");
        rig.await_blocked(command, call);
        rig.ok(&rig.move_command("{ echo"));
    }
    job.finish().expect(0, &[]);
}

#[test]
fn no_timers_signal_is_lost_or_doubled() {
    const TICKER: &str = r#"
static volatile int rings[2];
static void ring(int signal) { rings[signal == SIGUSR1]++; }
int main(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()};
    timer_t timer;
    memset(malloc(20 << 20), 1, 20 << 20);
    signal(SIGALRM, ring), signal(SIGUSR1, ring);
    timer_create(CLOCK_MONOTONIC, &event, &timer);
    for (int set = 1; poll(&(struct pollfd){0, POLLIN}, 1, 0) < 1; set++) {
        setitimer(ITIMER_REAL, &(struct itimerval){{0}, {0, 30000}}, 0);
        timer_settime(timer, 0, &(struct itimerspec){{0}, {0, 30000000}}, 0);
        for (int tries = 0; rings[0] < set || rings[1] < set; usleep(1000))
            if (++tries > 5000) return 3;
        if (rings[0] > set || rings[1] > set) return 4;
    }
}
"#;
    let rig = Rig::new();
    compile(&rig, "ticker", TICKER);
    let job = rig.start("--churn 20", "./ticker");
    job.await_moves(20);
    job.finish().expect(0, &[]);
}

#[test]
fn neither_a_program_nor_its_parent_sees_a_stop() {
    let rig = Rig::new();
    rig.write("job", "set -m; bash -c 'trap \"echo continued\" CONT; echo ready; cat'; echo $?");
    let mut job = rig.start("--churn 20", "bash job");
    assert_eq!(job.read_line(), "ready");
    job.await_moves(job.said(&["moved from"]).len() + 5);
    assert_eq!(job.finish().expect(0, &[]), "0\n");
}

/// One that its tracer lets go of shows as runnable until it has had a core to stop again on.
#[test]
fn a_process_that_was_stopped_stays_so_and_then_sleeps_on() {
    let rig = Rig::new();
    compile(&rig, "waits", WAITS);
    let script = "./waits 2 & until [ $(ls /proc/$!/task | wc -l) = 8 ]; do :; done; kill -STOP $!
        echo stopped; cat; until cut -d' ' -f3 /proc/$!/stat | tr t T | grep -v R; do :; done; kill -CONT $!; wait $!";
    rig.write("job", script);
    let mut job = rig.start("", "bash job");
    assert_eq!(job.read_line(), "stopped");
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command("bash job"))));
    assert_eq!(job.finish().expect(0, &[]), "T\n");
}

#[test]
fn sigcont_makes_neither_copy_run_during_a_move() {
    // CRIU is in the stage's pid namespace, so this reaches every process of the stage.
    let rig = around_criu(
        "criu \"$@\" || exit; was=$(wc -l <log); kill -CONT -1; sleep 0.2
         [ $(wc -l <log) = $was ] || touch ran-in-$1",
    );
    rig.write("job", "echo ready; until read -t 0; do echo $((++count)) >>log; done");
    rig.write("log", "");
    let mut job = rig.start("", "bash job");
    assert_eq!(job.read_line(), "ready");
    rig.ok(&rig.move_command("bash job"));
    job.finish().expect(0, &[]);
    assert!(["dump", "restore"].iter().all(|it| !rig.path().join(format!("ran-in-{it}")).exists()));
    let log = fs::read_to_string(rig.path().join("log")).unwrap();
    assert!(log == super::numbers(log.lines().count()));
}

/// CRIU gives up if that signal comes while its code runs in the program, and leaves that code there.
#[test]
fn sigcont_in_the_middle_of_a_dump_costs_only_that_move() {
    let rig = Rig::by_criu();
    let job = super::large::start_by(&rig, super::as_nobody(&rig, "run"));
    let mut halfway = super::large::Halfway::reach(&rig);
    kill_process(halfway.program, Signal::CONT).unwrap();
    kill_process(halfway.dumper, Signal::CONT).unwrap();
    halfway.mover.wait().unwrap();
    rig.ok(&rig.move_command("/usr/bin/python3"));
    super::large::is_whole(job);
}

/// In the restorer's place is what a `SIGCONT` makes of it: a tracer that waits for a stopped thread.
#[test]
fn a_restore_that_waits_for_ever_costs_only_that_move() {
    const STUCK: &str = r#"
#include <sys/ptrace.h>
int main(void) {
    if (!fork()) ptrace(PTRACE_TRACEME, 0, 0, 0), raise(SIGSTOP);
    for (;;) syscall(SYS_futex, &(int){0}, FUTEX_WAIT, 0, 0);
}
"#;
    let rig = around_criu("[ $1 = dump ] || exec ./stuck; exec criu \"$@\"");
    compile(&rig, "stuck", STUCK);
    let mut job = rig.start("", "cat");
    rig.fails(&rig.move_command("cat"), 1, &["SIGCONT while CRIU restored it"]);
    job.feed(b"alive");
    assert_eq!(job.finish().expect(0, &[]), "alive");
}

/// The wrapper sends what CRIU does if a `SIGCONT` comes just as it finds the process stopped.
#[test]
fn a_trap_that_criu_takes_for_a_stop_kills_neither_copy() {
    let rig = around_criu(
        "criu \"$@\" || exit; kill -TRAP $(cat pid); [ $1 = dump ] || ! rm refuse 2>/dev/null",
    );
    rig.write("refuse", "");
    let mut job = rig.start("", "{ echo $$ >pid; echo ready; exec cat; }");
    assert_eq!(job.read_line(), "ready");
    rig.fails(&rig.move_command("{ echo"), 1, &["CRIU failed"]);
    rig.ok(&rig.move_command("{ echo"));
    job.feed(b"alive");
    assert_eq!(job.finish().expect(0, &[]), "alive");
}

#[test]
fn a_handler_that_writes_in_the_middle_of_a_moved_write_loses_nothing() {
    const WRITER: &str = r#"
static char bytes[16 << 20];
static void say(int _) { write(1, "handler!", 8); }
int main(void) {
    signal(SIGUSR1, say);
    memset(bytes, 'x', sizeof bytes);
    for (long done = 0; done < sizeof bytes;) done += write(1, bytes + done, sizeof bytes - done);
}
"#;
    let rig = around_criu("[ $1 = restore ] || kill -USR1 $(cat pid); exec criu \"$@\"");
    compile(&rig, "writer", WRITER);
    for flags in MODES {
        let mut job = rig.start(flags, "{ echo $$ >pid; exec ./writer; }");
        let mut head = vec![0; 3 << 20];
        job.child.stdout.as_mut().unwrap().read_exact(&mut head).unwrap();
        rig.await_blocked("./writer", libc::SYS_write);
        rig.ok(&rig.move_command("{ echo"));
        let rest = job.finish().expect(0, &[]);
        assert_eq!((rest.replace('x', ""), rest.len()), ("handler!".to_owned(), (13 << 20) + 8));
    }
}

#[test]
fn a_long_write_to_a_pipe_inside_the_stage_is_not_cut_short() {
    let rig = Rig::new();
    let writer = "/usr/bin/python3 writer.py";
    rig.write("writer.py", "import os; os.writev(1, [bytes(100_000), bytes(900_000)])");
    let job = rig.start("", &format!("{{ {{ {writer} | {{ cat <&3; wc -c; }}; }} 3<&0; }}"));
    rig.await_blocked(writer, libc::SYS_writev);
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command("{"))));
    assert_eq!(job.finish().expect(0, &[]), "1000000\n");
}

#[test]
fn a_parent_death_signal_is_not_set_off() {
    let rig = Rig::new();
    let job = rig.start("--churn 20", "exec setpriv --pdeathsig TERM cat");
    job.await_moves(3);
    job.finish().expect(0, &[]);
}

#[test]
fn a_thousand_threads_that_wait_to_read_move_and_can_be_stopped() {
    const READERS: &str = r#"
static void *reads(void *_) { return (void *)read(0, &(char){0}, 1); }
int main(void) {
    pthread_t threads[1000];
    pthread_attr_t small;
    long sum = 0, got;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 1 << 16);
    for (int i = 0; i < 1000; i++) pthread_create(&threads[i], &small, reads, 0);
    write(1, "ready\n", 6);
    for (int i = 0; i < 1000; i++) pthread_join(threads[i], (void **)&got), sum += got;
    printf("%ld\n", sum);
}
"#;
    let rig = Rig::new();
    compile(&rig, "readers", READERS);
    let mut job = Job::start(rig.command("sh -c").arg("./readers"));
    assert_eq!(job.read_line(), "ready");
    let program = rig.processes().into_iter().find(|it| it.command.trim() == "./readers").unwrap();
    let pid = Pid::from_raw(program.pid.to_string().parse().unwrap()).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    eventually("every thread to stop", || {
        fs::read_dir(format!("/proc/{}/task", program.pid)).unwrap().all(|thread| {
            fs::read_to_string(thread.unwrap().path().join("stat")).unwrap().contains(") T ")
        })
    });
    kill_process(pid, Signal::CONT).unwrap();
    rig.ok(&rig.move_command("./readers"));
    job.feed(&[0; 1000]);
    assert_eq!(job.finish().expect(0, &[]), "1000\n");
}

#[test]
fn a_thread_that_begins_another_program_as_a_move_begins_does_not_hang_its_stage() {
    const EXECER: &str = r#"
static void *idles(void *_) { for (;;) sleep(600); }
static void *execs(void *_) {
    char status[4096] = "";
    int first = open("/proc/self/status", O_RDONLY);
    write(1, "ready\n", 6);
    do pread(first, status, sizeof status - 1, 0); while (strstr(status, "TracerPid:\t0"));
    execl("/bin/cat", "cat", (char *)0);
}
int main(void) {
    pthread_t thread;
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 1 << 16);
    for (int i = 0; i < 1000; i++) pthread_create(&thread, &small, idles, 0);
    pthread_create(&thread, 0, execs, 0);
    idles(0);
}
"#;
    let rig = Rig::new();
    compile(&rig, "execer", EXECER);
    let mut job = rig.start("", "exec ./execer");
    assert_eq!(job.read_line(), "ready");
    let mut mover = rig.0.start(&rig.move_command("exec"));
    eventually("the move to end", || mover.try_wait().unwrap().is_some());
    assert!(mover.wait().unwrap().success());
    job.feed(b"alive");
    assert_eq!(job.finish().expect(0, &[]), "alive");
}

/// The thread takes over the first thread's id, which may be held already.
#[test]
fn a_program_whose_last_thread_keeps_beginning_it_anew_moves_unharmed() {
    const EXECER: &str = r#"
static void *idles(void *_) { for (;;) sleep(600); }
static void *execs(void *_) {
    if (poll(&(struct pollfd){0, POLLIN}, 1, 0) > 0) exit(0);
    execl("./execer", "./execer", (char *)0);
}
int main(void) {
    pthread_t thread;
    for (int i = 0; i < 8; i++) pthread_create(&thread, 0, i < 7 ? idles : execs, 0);
    idles(0);
}
"#;
    let rig = Rig::new();
    compile(&rig, "execer", EXECER);
    let job = rig.start("--churn 20", "./execer");
    job.await_moves(30);
    job.finish().expect(0, &[]);
}

/// Each of many threads is a chance for the warden to be slow between two readings of a clock.
#[test]
fn the_time_that_a_warden_takes_is_not_counted_as_slept() {
    const SLEEPERS: &str = r#"
static long now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec * 1000000000 + it.tv_nsec;
}
static void *sleeps(void *index) {
    long length = 300000 + 1000 * (long)index, began = now();
    if (usleep(length) || now() - began < 1000 * length) write(1, "early\n", 6);
}
int main(void) {
    pthread_t threads[200];
    for (long i = 0; i < 200; i++) pthread_create(&threads[i], 0, sleeps, (void *)i);
    write(1, "ready\n", 6);
    for (int i = 0; i < 200; i++) pthread_join(threads[i], 0);
}
"#;
    let rig = Rig::new();
    compile(&rig, "sleepers", SLEEPERS);
    let mut job = rig.start("", "{ while read; do ./sleepers; done; }");
    let command = rig.move_command("{ while");
    for _ in 0..5 {
        job.feed(b"\n");
        assert_eq!(job.read_line(), "ready");
        rig.ok(&command);
    }
    assert_eq!(job.finish().expect(0, &[]), "");
}

/// Starts the program, moves it once its first thread sleeps in this call, and returns its new pid
/// once it is back in the call.
fn move_in_call(rig: &Rig, source: &str, call: i64) -> (Job, Pid) {
    compile(rig, "waiter", source);
    let job = rig.start("", "exec ./waiter");
    rig.await_blocked("./waiter", call);
    rig.ok(&rig.move_command("exec"));
    rig.await_blocked("./waiter", call);
    (job, super::confinement::pid_of(rig, "./waiter"))
}

#[test]
fn a_signal_that_only_a_moved_wait_lets_in_runs_its_handler() {
    const WAITER: &str = r#"
static volatile int rings;
static void ring(int _) { rings++; }
int main(void) {
    sigset_t none = {0}, one = {0}, after;
    sigaddset(&one, SIGUSR1), sigprocmask(SIG_BLOCK, &one, 0), signal(SIGUSR1, ring);
    int result = epoll_pwait(epoll_create1(0), &(struct epoll_event){0}, 1, 600000, &none);
    sigprocmask(SIG_BLOCK, 0, &after);
    printf("%d %d %d", result, rings, sigismember(&after, SIGUSR1));
}
"#;
    let rig = Rig::new();
    let (job, pid) = move_in_call(&rig, WAITER, libc::SYS_epoll_pwait);
    kill_process(pid, Signal::USR1).unwrap();
    assert_eq!(job.finish().expect(0, &[]), "-1 1 1");
}

/// The first thread waits in the way that replaces `FIRST_WAIT`. The other begins its wait after the move.
const TWO_WAITERS: &str = r#"
static void *waits(void *_) {
    int poller = epoll_create1(0);
    struct epoll_event event = {EPOLLIN};
    epoll_ctl(poller, EPOLL_CTL_ADD, 0, &event);
    printf("%d", epoll_wait(poller, &event, 1, 600000));
    exit(0);
}
static void *starts(void *_) {
    while (access("go", F_OK)) usleep(1000);
    pthread_create(&(pthread_t){0}, 0, waits, 0);
}
int main(void) {
    static char bytes[1 << 20];
    int ends[2];
    pipe(ends), pthread_create(&(pthread_t){0}, 0, starts, 0);
    FIRST_WAIT;
    puts("the first wait has ended");
}
"#;

/// The warden is stopped, so that a thread that it traces is still stopped when the second signal comes.
#[test]
fn an_ignored_signal_interrupts_no_other_thread_after_a_move() {
    for (wait, call) in [
        ("sleep(600)", libc::SYS_clock_nanosleep),
        ("sigtimedwait(&(sigset_t){0}, 0, &(struct timespec){600})", libc::SYS_rt_sigtimedwait),
        ("write(ends[1], bytes, sizeof bytes)", libc::SYS_write),
    ] {
        let rig = Rig::new();
        compile(&rig, "waiter", &TWO_WAITERS.replace("FIRST_WAIT", wait));
        let job = rig.start("", "exec ./waiter");
        rig.await_blocked("./waiter", call);
        rig.ok(&rig.move_command("exec"));
        let is_back = |it: &String| {
            [call, libc::SYS_restart_syscall].iter().any(|call| it.starts_with(&format!("{call} ")))
        };
        eventually(
            "the first thread to wait on",
            || matches!(&rig.calls("./waiter")[..], [it] if is_back(it)),
        );
        let pid = super::confinement::pid_of(&rig, "./waiter");
        let threads = |file: &str| -> Vec<_> {
            let all = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            all.filter_map(|it| fs::read_to_string(it.path().join(file)).ok()).collect()
        };
        let is_waiting = || threads("wchan").iter().any(|it| it.contains("poll"));
        rig.write("go", "");
        eventually("the other thread to wait", || is_waiting() && threads("stat").len() == 2);
        let warden = super::warden_of(pid);
        let is_in = |pid: Pid, state: &str| {
            fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(state)
        };
        let paused = super::Paused::new(warden);
        let is_traced = super::large::figure(pid, "status", "TracerPid:") != 0;
        kill_process(pid, Signal::WINCH).unwrap();
        eventually("the first thread to stop", || !is_traced || is_in(pid, ") t "));
        kill_process(pid, Signal::URG).unwrap();
        eventually("the other thread to wake", || !is_traced || !is_waiting());
        drop(paused);
        assert_eq!(job.finish().expect(0, &[]), "1", "an ignored signal ended a wait");
    }
}

/// Each of the other waits has a new thread, and the first thread's are of each kind in turn. All the while
/// a child sends the process signals that it ignores.
#[test]
fn no_wait_of_any_thread_notices_a_hail_of_ignored_signals_while_it_moves() {
    const MAIN: &str = r#"
static void *repeats(void *way) {
    for (pthread_t thread;; pthread_join(thread, 0)) pthread_create(&thread, 0, waits, way);
}
static void hails(int parent) {
    close(1), close(2);
    for (; getppid() == parent; usleep(1000)) kill(parent, SIGURG), kill(parent, SIGWINCH);
    _exit(0);
}
static void *busies(void *_) {
    for (int poller = epoll_create1(0);;)
        if (epoll_wait(poller, &(struct epoll_event){0}, 1, 1)) puts("a short wait was interrupted");
}
int main(void) {
    pthread_t thread;
    seconds = 1;
    pthread_create(&thread, 0, busies, 0);
    for (long way = 0; way < 7; way++) pthread_create(&thread, 0, repeats, (void *)way);
    // Not before: `pthread_create` blocks signals, and the kernel drops none that the first thread blocks.
    if (!fork()) hails(getppid());
    for (long way = 2; poll(&(struct pollfd){0, POLLIN}, 1, 0) < 1; way++) waits((void *)(way % 7)), puts("");
}
"#;
    let rig = Rig::new();
    compile(&rig, "hail", &format!("{}{MAIN}", WAITS.split("int main").next().unwrap()));
    let job = rig.start("--churn 20", "./hail");
    job.await_moves(15);
    assert_eq!(job.finish().expect(0, &[]).trim(), "");
}

#[test]
fn a_first_threads_sleep_keeps_its_deadline_through_moves_and_leaves_no_thread_traced() {
    const SLEEPER: &str = r#"
static void *idles(void *_) { pause(); }
int main(void) {
    pthread_create(&(pthread_t){0}, 0, idles, 0);
    poll(0, 0, 1500), write(1, "woken\n", 6), poll(&(struct pollfd){0, POLLIN}, 1, 600000);
}
"#;
    let rig = Rig::new();
    compile(&rig, "sleeper", SLEEPER);
    let mut job = rig.start("", "exec ./sleeper");
    let command = rig.move_command("exec");
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| job.read_line());
        for moves in (0..).take_while(|_| !reader.is_finished()) {
            assert!(moves < 200, "its wait began anew with each move");
            rig.ok(&command);
        }
    });
    eventually("a move to find it in its second wait", || {
        rig.ok(&command);
        rig.calls("./sleeper").iter().any(|it| it.starts_with("219 "))
    });
    await_untraced(&rig, "./sleeper");
    job.finish().expect(0, &[]);
}

/// As in Node or under Python's `asyncio`. A thread that is traced makes its calls a hundred times more slowly.
#[test]
fn a_first_threads_long_epoll_wait_leaves_the_working_threads_untraced() {
    const WORKER: &str = r#"
static void *works(void *_) { for (;;) usleep(1000); }
int main(void) {
    int poller = epoll_create1(0);
    struct epoll_event event = {EPOLLIN};
    epoll_ctl(poller, EPOLL_CTL_ADD, 0, &event), pthread_create(&(pthread_t){0}, 0, works, 0);
    printf("%d", epoll_wait(poller, &event, 1, 600000));
}
"#;
    let rig = Rig::new();
    compile(&rig, "worker", WORKER);
    let job = rig.start("", "exec ./worker");
    for _ in 0..2 {
        rig.await_blocked("./worker", 232);
        rig.ok(&rig.move_command("exec"));
        await_untraced(&rig, "./worker");
    }
    assert_eq!(job.finish().expect(0, &[]), "1");
}

/// It is moved until it ends, so a wait that began anew each time never would. Then the program ends a wait
/// that was moved, and the next, which looks just the same, must not inherit its deadline.
#[test]
fn a_first_threads_long_epoll_wait_keeps_its_deadline_and_lends_it_to_no_other() {
    const MAIN: &str = r#"
static int bell[2];
static void *rings(void *_) {
    for (char byte; read(0, &byte, 1) == 1;) write(bell[1], &byte, 1);
    exit(0);
}
int main(void) {
    int poller = epoll_create1(0);
    struct epoll_event event = {EPOLLIN};
    pipe(bell), epoll_ctl(poller, EPOLL_CTL_ADD, bell[0], &event);
    pthread_create(&(pthread_t){0}, 0, rings, 0);
    for (;;) {
        double began = now();
        int count = syscall(SYS_epoll_wait, poller, &event, 1L, 3000L, 0L, 0L);
        if (count == 1) read(bell[0], &event, 1), dprintf(1, "rung\n");
        else dprintf(1, count || now() - began < 3 ? "early\n" : "whole\n");
    }
}
"#;
    let rig = Rig::new();
    compile(&rig, "waiter", &format!("{}{MAIN}", WAITS.split("int main").next().unwrap()));
    let mut job = rig.start("", "exec ./waiter");
    let command = rig.move_command("exec");
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| job.read_line());
        for moves in (0..).take_while(|_| !reader.is_finished()) {
            assert!(moves < 400, "its wait began anew with each move");
            rig.ok(&command);
        }
        assert_eq!(reader.join().unwrap(), "whole");
    });
    rig.ok(&command);
    job.feed(b"\n");
    let mut lines = std::iter::repeat_with(|| job.read_line());
    assert_eq!(lines.find(|it| it != "whole").unwrap(), "rung");
    assert_eq!(lines.next().unwrap(), "whole");
    assert!(!job.finish().expect(0, &[]).contains("early"));
}

/// The timeout is lengthened in the program's memory during the dump, when the deadline has been worked out.
/// So the call that begins anew would last for years, unless the warden ends it.
#[test]
fn a_first_threads_long_wait_ends_at_the_deadline_that_it_had_before_it_moved() {
    const WAITER: &str = r#"
#include <sys/mman.h>
static void *idles(void *_) { pause(); }
int main(void) {
    struct timespec *timeout = mmap(0, 16, PROT_READ, MAP_SHARED, open("timeout", O_RDONLY), 0);
    pthread_create(&(pthread_t){0}, 0, idles, 0);
    while (sigtimedwait(&(sigset_t){0}, 0, timeout) < 0 && errno == EAGAIN)
        if (timeout->tv_sec != 3) return dprintf(1, "timed out"), getchar(), 0;
}
"#;
    let rig = around_criu("printf long 1<>timeout; exec criu \"$@\"");
    compile(&rig, "waiter", WAITER);
    fs::write(rig.path().join("timeout"), 3_u128.to_le_bytes()).unwrap();
    let job = rig.start("", "exec ./waiter");
    rig.await_blocked("./waiter", libc::SYS_rt_sigtimedwait);
    rig.ok(&rig.move_command("exec"));
    assert_eq!(job.finish().expect(0, &[]), "timed out");
}

fn await_untraced(rig: &Rig, command: &str) {
    let pid = super::confinement::pid_of(rig, command);
    eventually("each thread to be let go", || {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        threads.all(|it| {
            fs::read_to_string(it.path().join("status")).unwrap().contains("TracerPid:\t0")
        })
    });
}

/// The signal comes during the dump. The call's own mask keeps it waiting until the call has returned.
#[test]
fn a_signal_that_only_a_wait_blocks_does_not_end_it() {
    const WAITER: &str = r#"
static void handles(int _) { write(1, "handled ", 8); }
static void *idles(void *_) { pause(); }
int main(int count, char **arguments) {
    int poller = epoll_create1(0);
    struct epoll_event event = {EPOLLIN};
    sigset_t all, none;
    signal(SIGUSR1, handles), sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, &none);
    epoll_ctl(poller, EPOLL_CTL_ADD, 0, &event), pthread_create(&(pthread_t){0}, 0, idles, 0);
    pthread_sigmask(SIG_SETMASK, &none, 0);
    FILE *file = fopen("pid", "w");
    fprintf(file, "%d", getpid()), fclose(file);
    printf("%d", epoll_pwait(poller, &event, 1, atoi(arguments[1]), &all));
}
"#;
    let rig = around_criu("[ $1 = dump ] && kill -USR1 $(<pid); exec criu \"$@\"");
    compile(&rig, "waiter", WAITER);
    for command in ["./waiter 600000", "./waiter -1"] {
        let job = rig.start("", &format!("exec {command}"));
        rig.await_blocked(command, libc::SYS_epoll_pwait);
        (0..2).for_each(|_| drop(rig.ok(&rig.move_command("exec"))));
        assert_eq!(job.finish().expect(0, &[]), "handled 1", "{command}");
    }
}

/// A thread that is traced stops twice in each call, and each stop counts as a switch.
#[test]
#[should_panic(expected = "the working thread stops at its calls")]
fn a_first_threads_blocked_write_leaves_the_working_threads_untraced() {
    const WORKER: &str = r#"
#include <sys/resource.h>
static void *works(void *_) {
    struct rusage before, after;
    getchar(), getrusage(RUSAGE_THREAD, &before);
    for (int call = 0; call < 1000; call++) getppid();
    getrusage(RUSAGE_THREAD, &after), printf("%ld", after.ru_nvcsw - before.ru_nvcsw), exit(0);
}
int main(void) {
    static char bytes[1 << 20];
    int ends[2];
    pipe(ends), pthread_create(&(pthread_t){0}, 0, works, 0), write(ends[1], bytes, sizeof bytes);
}
"#;
    let rig = Rig::new();
    compile(&rig, "worker", WORKER);
    let job = rig.start("", "exec ./worker");
    rig.await_blocked("./worker", libc::SYS_write);
    rig.ok(&rig.move_command("exec"));
    rig.await_blocked("./worker", libc::SYS_write);
    let switches: u32 = job.finish().expect(0, &[]).parse().unwrap();
    assert!(switches < 1000, "the working thread stops at its calls");
}

/// One signal comes during the dump, and the other while the call still waits for its reader.
#[test]
fn a_moved_sendfile_lets_handlers_run_while_its_reader_stalls() {
    const SENDER: &str = r#"
#include <sys/sendfile.h>
static void handles(int signal) { if (signal == SIGUSR2) creat("handled", 0600); }
int main(void) {
    signal(SIGUSR1, handles), signal(SIGUSR2, handles);
    FILE *file = fopen("pid", "w");
    fprintf(file, "%d", getpid()), fclose(file);
    for (int numbers = open("numbers", O_RDONLY); sendfile(1, numbers, 0, 1 << 30) > 0;) {}
}
"#;
    let rig = around_criu("[ $1 = dump ] && kill -USR1 $(<pid); exec criu \"$@\"");
    compile(&rig, "sender", SENDER);
    rig.write("numbers", &super::numbers(2_000_000));
    let job = rig.start("", "exec ./sender");
    rig.await_blocked("./sender", libc::SYS_sendfile);
    let is_handled = (0..3).all(|_| {
        std::fs::remove_file(rig.path().join("handled")).ok();
        rig.ok(&rig.move_command("exec"));
        rig.await_blocked("./sender", libc::SYS_sendfile);
        job.signal(rustix::process::Signal::USR2);
        (0..30).any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            rig.path().join("handled").exists()
        })
    });
    assert!(job.finish().expect(0, &[]) == super::numbers(2_000_000), "its output is wrong");
    assert!(is_handled, "the handlers are blocked");
}
