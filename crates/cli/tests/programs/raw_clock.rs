//! `CLOCK_MONOTONIC_RAW` in a move between machines.
//!
//! One kernel has one raw clock. So the source's warden and the program are given a vDSO whose raw clock is an hour
//! ahead, as on a machine that NTP has long been slowing down. Later wardens are shown another boot id.

use std::process::Command;

use driftline_twin::{Thread, vdso};

use super::confinement::pid_of;
use super::large::figure;
use super::signals::compile_with;
use super::{Job, Rig, as_nobody};
use crate::sandbox::{Sandbox, eventually, text};

const LEAD: i64 = 3_600_000_000_000;

/// After its first line of input it reads the clock without rest. After its second it also does so by the system
/// call, which the pretence does not reach, and in a child.
const READER: &str = r#"
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static long last;
static void check(int is_direct) {
    struct timespec time;
    if (is_direct ? syscall(SYS_clock_gettime, CLOCK_MONOTONIC_RAW, &time) : clock_gettime(CLOCK_MONOTONIC_RAW, &time)) exit(2);
    long now = time.tv_sec * 1000000000 + time.tv_nsec;
    if (last && (now < last || now > last + 600000000000)) fprintf(stderr, "it jumped by %ld ns\n", now - last), exit(1);
    last = now;
}
static void read_until_told(int is_direct) {
    char line;
    write(1, "reading\n", 8);
    while (!poll(&(struct pollfd){0, POLLIN}, 1, 0))
        for (int turn = 0; turn < 100000; turn++) check(is_direct && turn % 1000 == 0);
    read(0, &line, 1);
}
int main() {
    char line;
    int status;
    read(0, &line, 1);
    read_until_told(0);
    read_until_told(1);
    if (!fork()) check(0), check(1), exit(0);
    return wait(&status) < 0 || status;
}
"#;

fn up_with_own_mounts(sandbox: &Sandbox) -> Command {
    let (up, mut command) =
        (sandbox.command("up --detach --nodes 3 --users everyone"), Command::new("unshare"));
    command.arg("--mount").arg(up.get_program()).args(up.get_args()).current_dir(sandbox.path());
    command.envs(up.get_envs().map(|(name, value)| (name, value.unwrap())));
    command
}

fn pretend_another_machine(rig: &Rig) {
    let program = pid_of(rig, "./reader");
    let warden = figure(program, "status", "PPid:") as i32;
    for process in [program.as_raw_pid(), warden].map(Thread) {
        assert!(process.seize() && process.interrupt() && process.await_stop().is_some());
        vdso::set_raw_shift(process, LEAD).unwrap();
        assert!(process.detach(0));
    }
    let node = rig.processes().into_iter().find(|it| it.command.contains(" node ")).unwrap();
    rig.write("boot_id", &warden.to_string());
    // A user namespace may mount a `/proc` only where one is wholly visible.
    let script = "mount -t proc proc /mnt && mount --bind $0 /proc/sys/kernel/random/boot_id";
    let mut mount = Command::new("nsenter");
    mount.args(["--mount", "--target", &node.pid.to_string(), "sh", "-c", script]);
    mount.arg(rig.path().join("boot_id"));
    assert!(mount.status().unwrap().success());
}

/// The first move goes by CRIU in any case, since the source's vDSO is not the target's.
fn expect_no_jump(rig: &Rig, way: &str) {
    for flags in [&["-static"][..], &[]] {
        compile_with(rig, "reader", READER, flags);
        let mut job = Job::start(as_nobody(rig, "run -v").arg("./reader"));
        rig.await_blocked("./reader", libc::SYS_read);
        pretend_another_machine(rig);
        let command = rig.move_command("./reader");
        for _ in 0..2 {
            job.feed(b"\n");
            assert_eq!(job.read_line(), "reading", "{}", job.last_words());
            // On a busy machine the thread may get too few turns to be caught outside the vDSO.
            eventually("a move", || {
                let moved = rig.command(&command).output().unwrap();
                let why = text(&moved.stderr);
                assert!(
                    moved.status.success() || why.contains("reading a clock"),
                    "{why}{}",
                    job.last_words()
                );
                moved.status.success()
            });
        }
        job.await_said(&[way], 1);
        job.finish().expect(0, &[]);
    }
}

#[test]
fn it_does_not_jump_however_it_is_read() {
    expect_no_jump(&Rig::with(up_with_own_mounts), "by a twin");
}

#[test]
fn nor_in_a_move_by_criu() {
    expect_no_jump(&Rig::without_twins(up_with_own_mounts), "DRIFTLINE_NO_TWIN");
}

#[test]
fn a_move_waits_for_a_handler_that_has_interrupted_a_reading() {
    const PROGRAM: &str = r#"
#define _GNU_SOURCE
#include <signal.h>
#include <sys/auxv.h>
#include <time.h>
#include <unistd.h>
static volatile int was_caught;
static char line, stack[1 << 16];
static void wait_for_line(int signal) { write(1, "caught\n", 7), read(0, &line, 1); }
static void handle(int signal, siginfo_t *info, void *context) {
    if (((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] - getauxval(AT_SYSINFO_EHDR) < 8192 && !was_caught++)
        ualarm(0, 0), raise(SIGUSR1);
}
int main() {
    read(0, &line, 1);
    sigaltstack(&(stack_t){stack, 0, sizeof stack}, 0);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = wait_for_line, .sa_flags = SA_ONSTACK}, 0);
    sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, 0);
    ualarm(1000, 1000);
    while (!was_caught) clock_gettime(CLOCK_MONOTONIC_RAW, &(struct timespec){0});
    write(1, "returned\n", 9), read(0, &line, 1);
}
"#;
    let rig = Rig::with(up_with_own_mounts);
    compile_with(&rig, "reader", PROGRAM, &["-static"]);
    let mut job = rig.start("", "./reader");
    rig.await_blocked("./reader", libc::SYS_read);
    pretend_another_machine(&rig);
    job.feed(b"\n");
    assert_eq!(job.read_line(), "caught");
    rig.fails(&rig.move_command("./reader"), 1, &["reading a clock"]);
    job.feed(b"\n");
    assert_eq!(job.read_line(), "returned");
    rig.ok(&rig.move_command("./reader"));
    job.finish().expect(0, &[]);
}
