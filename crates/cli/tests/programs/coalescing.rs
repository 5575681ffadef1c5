//! The joining of stdio's blocks into large writes, against the same program on a kernel pipe.

use std::io::Read;
use std::process::Command;

use rustix::process::Signal;

use crate::{Ended, Job, Rig, numbers};

/// `burst` prints fast, and leaves some blocks held. `report` says how many writes the process has made.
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
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <ucontext.h>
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
static void confine(void) {
    struct { short code; char yes, no; int value; } code[] = {{32}, {21, 2, 0, SYS_setitimer}, {21, 1, 0, SYS_statx},
        {6, 0, 0, 0x7fff0000}, {6, 0, 0, 1u << 31}};
    assert(!prctl(PR_SET_SECCOMP, 2L, (&(struct { short count; void *code; }){5, code})));
}
static void blocks(void) { static char block[4096]; for (int i = 0; i < 100; i++) fwrite(block, 1, 4096, stdout); }
static void tell_bytes_written(void) {
    long count;
    fscanf(fopen("/proc/self/io", "r"), "rchar: %*d wchar: %ld", &count), dprintf(2, "%ld\n", count);
}
static void vanish(void) { tell_bytes_written(), _exit(0); }
static void browse(void) { for (int i = 0; i < 9; i++) blocks(), close(open("case.c", O_RDONLY)); }
static inline void browse_in_coroutine(int stack_bytes) {
    ucontext_t caller, it;
    char *stack = mmap(0, 2 << 20, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (1 << 20);
    browse(), mprotect(stack, stack_bytes, PROT_READ | PROT_WRITE), getcontext(&it);
    it.uc_stack = (stack_t){stack, 0, stack_bytes}, it.uc_link = &caller;
    makecontext(&it, browse, 0), swapcontext(&caller, &it);
}
static inline void call_on_small_stack(void (*work)(void)) {
    char *stack = mmap(0, 2 << 20, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (1 << 20);
    mprotect(stack, 2048, PROT_READ | PROT_WRITE), work(), browse();
    __asm__ volatile("xchg %%rbx, %%rsp; call *%%rax; mov %%rbx, %%rsp" : "+a"(work), "+b"(*(char *[]){stack + 2048})
        : : "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "memory");
}
static void ask_id(void) { raw(SYS_getpid, 0, 0, 0); }
static void flush_and_browse(void) { fflush(0), browse(); }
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
    assert_built_as_under_bash("cc", cases);
}

fn assert_built_as_under_bash(compiler: &str, cases: &[&str]) {
    let rig = Rig::new();
    build(&rig, compiler, cases);
    for (index, case) in cases.iter().enumerate() {
        assert_same_output(&rig, &format!("./case {index}"), case);
    }
}

fn assert_same_output(rig: &Rig, command: &str, case: &str) {
    let line = format!("ulimit -c 0; exec 2>/dev/null; {command} 2>&1; echo $?");
    let ours = rig.start("", &line).finish().expect(0, &[]);
    let theirs = under_bash(rig, &line).expect(0, &[]);
    let same = ours.bytes().zip(theirs.bytes()).take_while(|(one, two)| one == two).count();
    assert!(ours == theirs, "`{case}` differs at {same} of {} and {}", ours.len(), theirs.len());
    assert!(ours.len() > 10_000, "`{case}` has not run: {ours}");
}

fn writes(ended: Ended) -> usize {
    ended.expect(0, &[]);
    ended.stderr.lines().last().unwrap().parse().unwrap()
}

#[test]
fn a_fast_producer_makes_few_writes_unless_that_is_turned_off_or_its_library_is_unknown() {
    let rig = Rig::new();
    let cases = ["lines(2000000), report()", "wide(), report()"];
    let count = |line: &str| writes(rig.start("", line).finish());
    build(&rig, "cc", &cases);
    let [blocks, pieces] = ["./case 0", "./case 1"].map(|line| writes(under_bash(&rig, line)));
    assert!(count("./case 0") < blocks / 8);
    assert!(count("./case 1") < pieces / 100);
    assert!(count("DRIFTLINE_COALESCE=0 ./case 0") >= blocks / 2);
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

/// `vanish` says how much has been written, so what is still held shows.
#[test]
fn a_programs_own_flushes_and_buffers_are_obeyed() {
    assert_as_under_bash(&[
        "burst(), fflush(stdout), vanish()",
        "burst(), fflush(0), vanish()",
        "for (int i = 0; i < 20; i++) blocks(); fflush(stdout), vanish()",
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
        "lines(1000000), *(volatile int *)0 = 0",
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
        "burst(), burst(), assert(!unshare(CLONE_THREAD)), burst()",
        "burst(), confine(), burst()",
        r#"if (!words[2]) confine(), execl("./case", "case", words[1], "on", NULL); burst()"#,
    ]);
}

#[test]
fn a_coroutine_with_a_small_stack_prints() {
    assert_as_under_bash(&["browse_in_coroutine(8192)"]);
}

#[test]
fn so_does_one_whose_stack_has_no_room_for_a_signal() {
    assert_as_under_bash(&["browse_in_coroutine(1024)"; 5]);
}

#[test]
fn a_coroutine_within_the_first_stack_leaves_its_neighbour_alone() {
    let case = r#"char room[16384] = {0}; ucontext_t caller, it; int changed = 0;
        browse(), getcontext(&it), it.uc_stack = (stack_t){room + 14336, 0, 2048}, it.uc_link = &caller;
        makecontext(&it, browse, 0), swapcontext(&caller, &it);
        for (int i = 0; i < 14336; i++) changed += room[i] != 0;
        printf("%d", changed)"#;
    assert_as_under_bash(&[case]);
}

#[test]
fn a_program_that_switches_stacks_by_its_own_code_prints() {
    assert_as_under_bash(&["call_on_small_stack(browse)", "call_on_small_stack(flush_and_browse)"]);
}

/// Expected to fail: nothing shows the switch before the kernel puts a caught call's signal on the new stack.
#[test]
#[should_panic(expected = "differs at")]
fn such_a_program_makes_a_call_on_a_small_stack_before_it_prints_there() {
    assert_as_under_bash(&["call_on_small_stack(ask_id)"; 5]);
}

#[test]
fn a_program_keeps_its_own_signal_stack() {
    let case = |flags| {
        format!(
            r#"stack_t it = {{malloc(16384), {flags}, 16384}};
               sigaltstack(&it, 0), browse(), sigaltstack(0, &it), printf("%d %zu", it.ss_flags, it.ss_size)"#
        )
    };
    // The second is `SS_AUTODISARM`.
    assert_as_under_bash(&[&case("0"), &case("1u << 31")]);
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
fn held_bytes_move_with_their_program() {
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
    assert_as_under_bash(&["signal(SIGINT, leave), burst(), mark(0)"]);
}

#[test]
fn so_do_wide_streams_static_programs_and_python() {
    assert_built_as_under_bash("cc -static", &["burst(), mark(0)"]);
    assert_as_under_bash(&[
        "wide(), mark(0)",
        r#"unsetenv("PYTHONUNBUFFERED"), execlp("python3", "python3", "-c",
           "import os\nfor i in range(30000): print(i); i % 999 or os.write(2, b'oh')", NULL)"#,
    ]);
}

#[test]
fn nothing_that_bypasses_the_c_librarys_functions_overtakes_output() {
    assert_as_under_bash(&[
        r#"for (int i = 0; i < 3; i++) burst(), raw(SYS_write, 2, (long)"oh\n", 3)"#,
        "burst(), raw(SYS_exit_group, 0, 0, 0)",
        "burst(), raw(SYS_kill, getpid(), SIGKILL, 0)",
        "burst(); if (raw(SYS_fork, 0, 0, 0)) wait(0); burst()",
        r#"burst(); __asm__ volatile("int $0x80" :: "a"(1), "b"(7))"#,
        "void *volatile it = malloc(9); burst(), free(it), free(it)",
        "volatile int *it = mmap(0, 4, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0); \
         if (!fork()) { while (!*it); mark(0), *it = 0, _exit(0); } \
         burst(), *it = 1; while (*it)",
    ]);
}

#[test]
fn no_lock_is_given_up_while_output_is_held() {
    assert_as_under_bash(&[
        r#"int file = open("case.c", O_RDONLY); flock(file, LOCK_EX), blocks(), close(file), vanish()"#,
    ]);
}

#[test]
fn no_raw_write_overtakes_output_while_its_program_moves() {
    let rig = Rig::new();
    let program = r#"char line[4097]; long i = 0;
        while (access("stop", F_OK)) {
            for (int j = 0; j < 150; j++) printf("%-4095ld\n", ++i), raw(SYS_getpid, 0, 0, 0);
            printf(" "), __fpurge(stdout), raw(SYS_write, 1, (long)line, sprintf(line, "%ld\n", ++i));
        }"#;
    // A stage that has a socket which it has not used moves by CRIU.
    build(&rig, "cc", &[program, &format!("socket(2, 1, 0); {program}")]);
    for case in ["./case 0", "./case 1"] {
        let job = rig.start("--churn 10", &format!("{case} | awk '$1 != NR {{ exit 1 }}'"));
        job.await_said(&[case, ") moved from "], 5);
        rig.write("stop", "");
        job.finish().expect(0, &[]);
        std::fs::remove_file(rig.path().join("stop")).unwrap();
    }
}

/// Expected to fail: what is held dies with its program, and a shared offset shows how far that had come.
/// The timer may write it before the kill, so there are many tries.
#[test]
#[should_panic(expected = "differs at")]
fn a_killed_program_has_written_as_much_for_its_input_as_on_a_pipe() {
    let case = r#"int file = open("case.c", O_RDONLY);
        if (!fork()) { while (!lseek(file, 0, SEEK_CUR)) usleep(100); kill(getppid(), SIGKILL), _exit(0); }
        blocks(), read(file, &file, 1); for (;;)"#;
    assert_as_under_bash(&[case; 50]);
}

/// `count` gives a figure of `/proc/self/io`, and so shows what is still held.
const PYTHON_PRELUDE: &str = r#"
import os, signal, subprocess, sys, threading
def burst():
    for i in range(200000): print(i)
def blocks():
    for i in range(100): sys.stdout.buffer.write(b"x" * 5000)
def count(name): return open("/proc/self/io").read().split(name)[1].split()[1].encode()
def vanish(): os.write(2, count("wchar")), os._exit(0)
"#;

#[test]
fn pythons_output_keeps_its_order_and_its_flushes_and_own_writes_are_not_held() {
    let rig = Rig::new();
    for case in [
        "burst(), print('oh', file=sys.stderr), burst(), os.write(1, b'oh'), blocks(), burst()",
        "burst(), subprocess.run(['echo', 'child']), burst(), os.fork() and os.wait(), burst()",
        "burst(); it = threading.Thread(target=os.write, args=(2, b'oh')); it.start(), it.join(), burst()",
        "burst(), os._exit(3)",
        "burst(), os.abort()",
        "burst(), signal.raise_signal(signal.SIGINT)",
        "burst(), sys.stdout.flush(), vanish()",
        "blocks(), sys.stdout.flush(), vanish()",
        "blocks(), sys.stdout.close(), vanish()",
        "burst(), [os.write(1, b'x' * 8000) for _ in range(99)], vanish()",
        "burst(), [sys.stdout.buffer.raw.write(b'x' * 8000) for _ in range(99)], vanish()",
    ] {
        rig.write("case.py", &format!("{PYTHON_PRELUDE}{case}"));
        assert_same_output(&rig, "python3 -E case.py", case);
    }
    rig.write("case.py", &format!("{PYTHON_PRELUDE}blocks(), vanish()"));
    assert_same_output(&rig, "python3 -u case.py", "unbuffered");
}

#[test]
fn python_and_sort_make_few_writes() {
    let rig = Rig::new();
    rig.write("case.py", "for i in range(2000000): print(i)");
    rig.write("rows", &numbers(2_000_000));
    for command in ["python3 -E case.py", "sort rows"] {
        // The figures of a child that has ended count as its parent's.
        let line = format!("{command}; sed -n 's/syscw: //p' /proc/$$/io >&2; :");
        let (ours, theirs) = (rig.start("", &line).finish(), under_bash(&rig, &line));
        assert!(ours.expect(0, &[]) == theirs.expect(0, &[]));
        assert!(writes(ours) < writes(theirs) / 2, "{command}");
    }
}

#[test]
fn sorts_messages_and_children_keep_their_place() {
    let rig = Rig::new();
    rig.write("rows", &numbers(300_000));
    rig.write("squeeze", "#!/bin/sh\ncat; [ -z \"$1\" ]");
    for command in [
        "sort -S 1M -T . --compress-program gzip rows",
        "chmod +x squeeze; sort -S 9M -T . --compress-program ./squeeze rows",
    ] {
        assert_same_output(&rig, command, command);
    }
}

#[test]
fn python_moves_and_hears_of_an_interrupt_and_of_a_reader_that_leaves() {
    let rig = Rig::new();
    rig.write("case.py", "import itertools\nfor i in itertools.count(1): print(i)");
    rig.start("", "python3 -E case.py | head -c 3000000").finish().expect(1, &["BrokenPipeError"]);
    let check = r#"awk '$1 != NR { print "wrong"; exit }'"#;
    let job =
        rig.start("--churn 10", &format!("env --default-signal python3 -E case.py | {check}"));
    job.await_said(&["case.py", ") moved from "], 5);
    job.signal(Signal::INT);
    assert_eq!(job.finish().expect(130, &["KeyboardInterrupt"]), "");
}

/// Expected to fail: Python has been told that the held bytes were taken, so they must go before it acts.
#[test]
#[should_panic(expected = "has not acted")]
fn python_acts_on_an_interrupt_while_its_reader_stalls() {
    let rig = Rig::new();
    let program = "import os\ntry:\n  while True: print('y' * 99)\nexcept KeyboardInterrupt: os.mkdir('acted')";
    rig.write("case.py", program);
    let reader = "{ head -c 3000000 >/dev/null; touch stalled; sleep 2; test -d acted; echo $?; }";
    let interrupt = "until [ -e stalled ]; do sleep 0.1; done; sleep 1; kill -INT $!; wait";
    let line = format!("{{ env --default-signal python3 -E case.py & {interrupt}; }} | {reader}");
    assert_eq!(rig.start("", &line).finish().expect(0, &[]), "0\n", "it has not acted");
}

/// Expected to fail: a tracer hears of each caught call as a signal, and gdb stops at those.
#[test]
#[should_panic(expected = "differs at")]
fn a_debugger_that_attaches_late_sees_no_signal() {
    let case = r#"int ready[2], go[2], status, child; pipe(ready), pipe(go);
        if (!(child = fork())) burst(), write(ready[1], "", 1), read(go[0], go, 1), _exit(0);
        const long seize = 0x4206;
        read(ready[0], ready, 1), syscall(SYS_ptrace, seize, child, 0L, 0L), write(go[1], "", 1);
        wait(&status), printf("%d", status)"#;
    assert_as_under_bash(&[case; 5]);
}
