//! What stdio has written by each point in a program, against the same program on a kernel pipe.

use std::io::Read;
use std::process::Command;

use rustix::process::Signal;

use crate::{Ended, Job, Rig, numbers};

/// `burst` prints fast. `report` says how many writes the process has made.
const PRELUDE: &str = r#"
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <locale.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <wchar.h>
static void lines(int count) { for (int i = 1; i <= count; i++) printf("%d\n", i); }
static void burst(void) { lines(100000); }
static void wide(void) { setlocale(LC_ALL, "C.UTF-8"); for (int i = 0; i < 50000; i++) wprintf(L"%d \u20ac\n", i); }
static void mark(int _) { write(1, "mark\n", 5); }
static void leave(int _) { mark(0), _exit(3); }
static void *help(void *_) { mark(0), burst(); return 0; }
static int dive(int depth) { volatile char room[999] = {1}; return dive(depth + 1) + room[0]; }
static long raw(long call, long one, long two, long three) {
    __asm__ volatile("syscall" : "+a"(call) : "D"(one), "S"(two), "d"(three) : "rcx", "r11", "memory");
    return call;
}
static void vanish(void) { raw(SYS_exit_group, 0, 0, 0); }
static void confine(void) {
    struct { short code; char yes, no; int value; } code[] = {{32}, {21, 2, 0, SYS_setitimer}, {21, 1, 0, SYS_statx},
        {6, 0, 0, 0x7fff0000}, {6, 0, 0, 1u << 31}};
    assert(!prctl(PR_SET_SECCOMP, 2L, (&(struct { short count; void *code; }){5, code})));
}
static void report(void) {
    int count;
    fflush(stdout), fscanf(fopen("/proc/self/io", "r"), "rchar: %*d wchar: %*d syscr: %*d syscw: %d", &count);
    fprintf(stderr, "%d", count);
}
"#;

/// Builds `./case`, which takes the index of the statements to run.
fn build(rig: &Rig, compiler: &str, cases: &[&str]) {
    let arms = cases.iter().enumerate().map(|(at, it)| format!("case {at}: {{ {it}; }} break;\n"));
    let arms = String::from_iter(arms);
    let main = format!("int main(int _, char **words) {{ switch (atoi(words[1])) {{ {arms} }} }}");
    rig.write("case.c", &format!("{PRELUDE}{main}"));
    under_bash(rig, &format!("{compiler} -w -pthread -o case case.c")).expect(0, &[]);
}

fn under_bash(rig: &Rig, line: &str) -> Ended {
    Job::start(Command::new("bash").args(["-c", line]).current_dir(rig.path())).finish()
}

fn assert_as_under_bash(cases: &[&str]) {
    let rig = Rig::new();
    build(&rig, "cc", cases);
    for (index, case) in cases.iter().enumerate() {
        let line = format!("ulimit -c 0; exec 2>/dev/null; ./case {index} 2>&1; echo $?");
        let ours = rig.start("", &line).finish().expect(0, &[]);
        let theirs = under_bash(&rig, &line).expect(0, &[]);
        let same = ours.bytes().zip(theirs.bytes()).take_while(|(one, two)| one == two).count();
        assert!(
            ours == theirs,
            "`{case}` differs at {same} of {} and {}",
            ours.len(),
            theirs.len()
        );
        assert!(ours.len() > 10_000, "`{case}` has not run: {ours}");
    }
}

fn writes(ended: Ended) -> usize {
    ended.expect(0, &[]);
    ended.stderr.lines().last().unwrap().parse().unwrap()
}

#[test]
fn only_the_pieces_of_a_wide_stream_are_joined() {
    let rig = Rig::new();
    let cases = ["burst(), report()", "wide(), report()"];
    let count = |line: &str| writes(rig.start("", line).finish());
    build(&rig, "cc", &cases);
    let [blocks, pieces] =
        ["./case 0; :", "./case 1; :"].map(|line| writes(under_bash(&rig, line)));
    assert_eq!(count("./case 0; :"), blocks);
    assert!(count("./case 1; :") < pieces / 100);
    build(&rig, "musl-gcc", &["burst(), report()"]);
    assert_eq!(count("./case 0; :"), writes(under_bash(&rig, "./case 0; :")));
}

#[test]
fn output_keeps_its_order_against_children() {
    assert_as_under_bash(&[
        r#"burst(), system("echo child"), burst(), system("echo child"), burst()"#,
        "burst(); if (fork()) wait(0); burst()",
        r#"burst(); if (!vfork()) execlp("echo", "echo", "a", "b", "c", "d", "e", "f", NULL); wait(0)"#,
        r#"burst(), execlp("echo", "echo", "next", NULL)"#,
        r#"burst(), posix_spawnp(0, "echo", 0, 0, (char *[]){"echo", "child", 0}, environ), wait(0)"#,
        r#"FILE *to = popen("cat", "w"); burst(), fputs("child\n", to), pclose(to), burst()"#,
        "int it[2]; pipe(it); if (!fork()) close(it[1]), read(it[0], it, 1), leave(0); \
         burst(), close(it[1]), raw(SYS_poll, 0, 0, 100), wait(0)",
    ]);
}

#[test]
fn and_against_other_descriptors() {
    assert_as_under_bash(&[
        "burst(), mark(0), burst()",
        r#"burst(), fputs("oh\n", stderr), burst(), errno = 2, perror("oh"), burst(), dprintf(2, "%f\n", 1.5)"#,
        r#"burst(), fputws(L"oh\n", stderr)"#,
        r#"FILE *other = fopen("/dev/stdout", "w"); burst(), fputs("oh\n", other), fclose(other), burst()"#,
        r#"burst(), syscall(SYS_write, 2, "oh\n", 3)"#,
        r#"int null = open("/dev/null", O_WRONLY); burst(), dup2(null, 1), burst()"#,
        r#"burst(), close(1), open("/dev/null", O_WRONLY), burst()"#,
        r#"burst(), freopen("/dev/null", "w", stdout), burst()"#,
        "for (int i = 0; i < 100 * 4096; i++) putchar('x'); fclose(stdout), vanish()",
        "for (int i = 0; i < 100 * 4096; i++) putchar('x')",
        "static char large[1 << 20]; burst(), fwrite(large, 1, sizeof large, stdout), burst()",
    ]);
}

/// `vanish` ends the program without the C library's knowing.
#[test]
fn a_programs_own_flushes_and_buffers_are_obeyed() {
    assert_as_under_bash(&[
        "burst(), fflush(stdout), vanish()",
        "burst(), fflush(0), vanish()",
        "static char block[4096]; for (int i = 0; i < 100; i++) fwrite(block, 1, 4096, stdout); fflush(0), vanish()",
        "wide(), fflush(stdout), vanish()",
        "wide()",
        "setlinebuf(stdout), lines(3000), vanish()",
        r#"setlinebuf(stdout); for (int i = 0; i < 500; i++) fputws(L"more than sixteen bytes\n", stdout); vanish()"#,
        "static char block[5000]; setbuf(stdout, 0); for (int i = 0; i < 99; i++) fwrite(block, 1, 5000, stdout); vanish()",
        "static char own[5000]; setvbuf(stdout, own, _IOFBF, sizeof own), burst(), vanish()",
        r#"if (!words[2]) execlp("stdbuf", "stdbuf", "-o6000", "./case", words[1], "on", NULL); burst(), vanish()"#,
    ]);
}

#[test]
fn a_crash_loses_no_more_than_on_a_pipe() {
    assert_as_under_bash(&[
        "burst(), abort()",
        "burst(), assert(!words)",
        "burst(), *(volatile int *)0 = 0",
        "burst(), dive(0)",
        "burst(), __builtin_trap()",
        r#"burst(); __asm__("int3")"#,
        "volatile int zero = 0; burst(), zero = 7 / zero",
        "burst(), _exit(4)",
        "burst(), kill(getpid(), SIGKILL)",
        "burst(), raise(SIGTERM)",
        "signal(SIGSEGV, leave), burst(), *(volatile int *)0 = 0",
        "sigset_t all; sigfillset(&all), burst(), sigprocmask(SIG_BLOCK, &all, 0), lines(3000), __builtin_trap()",
    ]);
}

#[test]
fn handlers_threads_and_sandboxes_notice_nothing() {
    assert_as_under_bash(&[
        r#"struct sigaction it; stack_t stack; struct itimerval timer;
           burst(), sigaction(SIGSEGV, 0, &it), burst(), sigaltstack(0, &stack), burst(), getitimer(ITIMER_PROF, &timer);
           printf("%p %d %ld", it.sa_handler, stack.ss_flags, timer.it_value.tv_usec)"#,
        "burst(), signal(SIGALRM, leave), ualarm(50000, 0); for (;;)",
        "burst(), signal(SIGPROF, leave), setitimer(ITIMER_PROF, &(struct itimerval){{0}, {0, 50000}}, 0); for (;;)",
        "burst(), signal(SIGALRM, srand), ualarm(5000, 5000), burst(), burst()",
        "pthread_t it; burst(), pthread_create(&it, 0, help, 0), pthread_join(it, 0), burst()",
        "burst(), confine(), burst()",
        r#"if (!words[2]) confine(), execl("./case", "case", words[1], "on", NULL); burst()"#,
    ]);
}

/// None of these programs ends, so the bytes come without that or never.
#[test]
fn every_full_block_is_out_while_the_program_waits_or_computes() {
    let rig = Rig::new();
    let cases = [
        "burst(); for (;;)",
        "burst(), sleep(999)",
        "burst(), getchar()",
        "burst(), read(0, words, 1)",
        "burst(), poll(0, 0, -1)",
        "burst(), select(0, 0, 0, 0, 0)",
        "burst(), clock_nanosleep(CLOCK_MONOTONIC, 0, &(struct timespec){999}, 0)",
        r#"mkfifo("fifo", 0600), burst(), fopen("fifo", "r")"#,
        r#"burst(), fflush(stdout); for (int i = 0; i < 3; i++) raw(SYS_poll, 0, 0, 20), printf("%4096d", i);
           raw(SYS_pause, 0, 0, 0)"#,
    ];
    build(&rig, "cc", &cases);
    let burst = numbers(100_000);
    for (index, case) in cases.iter().enumerate() {
        let is_slow = index == cases.len() - 1;
        let expected = match is_slow {
            true => format!("{burst}{:4096}{:4096}", 0, 1),
            false => burst[..burst.len() / 4096 * 4096].into(),
        };
        let mut job = rig.start("", &format!("timeout -s KILL 60 ./case {index}"));
        let mut bytes = vec![0; expected.len()];
        job.child.stdout.as_mut().unwrap().read_exact(&mut bytes).expect(case);
        assert!(bytes == expected.as_bytes(), "{case}");
        job.signal(Signal::TERM);
        job.finish();
    }
}

#[test]
fn a_reader_that_leaves_is_noticed_and_one_that_stalls_keeps_no_signal_out() {
    let rig = Rig::new();
    let ignoring =
        r#"signal(SIGPIPE, SIG_IGN); while (puts("y") >= 0); return ferror(stdout) ? errno : 0"#;
    build(&rig, "cc", &["for (;;) burst()", ignoring]);
    rig.start("", "./case 0 | head -c 3000000").finish().expect(141, &[]);
    rig.start("", "./case 1 | head -c 3000000").finish().expect(libc::EPIPE, &[]);
    let job = rig.start("", "./case 0 | sleep 999");
    rig.await_blocked("./case 0", libc::SYS_write);
    job.signal(Signal::TERM);
    job.finish();
}

#[test]
fn buffered_bytes_move_with_their_program() {
    let rig = Rig::new();
    let program = r#"for (long i = 1; i % 4096 || access("stop", F_OK); i++) printf("%ld\n", i)"#;
    build(&rig, "cc", &[program]);
    let check = r#"awk '$1 != NR { exit 1 } END { print NR % 4096 }'"#;
    let job = rig.start("--churn 10", &format!("./case 0 | cut -f1 | rev | rev | {check}"));
    for stage in ["`./case 0`", "`cut -f1`", "`rev`"] {
        job.await_said(&[stage, ") moved from "], 2);
    }
    rig.write("stop", "");
    assert_eq!(job.finish().expect(0, &[]), "4095\n");
}

#[test]
fn a_program_that_catches_signals_cuts_its_blocks_as_on_a_pipe() {
    assert_as_under_bash(&["signal(SIGINT, leave), burst(), mark(0)", "wide(), mark(0)"]);
}

#[test]
fn a_kill_or_a_raw_call_finds_no_block_held_back() {
    assert_as_under_bash(&[
        "burst(), vanish()",
        "burst(), raw(SYS_kill, getpid(), SIGKILL, 0)",
        r#"burst(), raw(SYS_write, 1, (long)"raw\n", 4), burst()"#,
    ]);
}

#[test]
fn python_holds_no_more_than_for_a_pipe() {
    let rig = Rig::new();
    let line = "env -u PYTHONUNBUFFERED python3 -c 'import os\nfor it in range(9999): print(it)\nos._exit(0)'";
    let [ours, theirs] =
        [rig.start("", line).finish(), under_bash(&rig, line)].map(|it| it.expect(0, &[]).len());
    assert_eq!(ours, theirs);
}
