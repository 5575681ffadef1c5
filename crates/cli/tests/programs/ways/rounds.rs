//! Whatever a program does between the rounds in which it is copied to its twin, the twin has in the end.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, WaitId, WaitIdOptions, pidfd_open, waitid};

use crate::confinement::pid_of;
use crate::large::figure;
use crate::shell::open_to_all;
use crate::signals::{compile, compile_with};
use crate::{Job, Rig, as_nobody, eventually, state};

/// The program checks itself, until its input ends.
#[track_caller]
fn holds_under_moves(rig: &Rig, command: &str, moves: usize) {
    let job = Job::start(as_nobody(rig, "run -v --churn 50").arg(command));
    (1..=moves).for_each(|count| _ = job.await_said(&["by a twin"], count));
    job.finish().expect(0, &[]);
}

/// Each worker changes a page, a flag and the break, and ends. No thread that lives on makes such a call meanwhile.
const WORKERS: &str = r#"
#include <assert.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/wait.h>
enum { COUNT = 40, PAGE = 4096 };
static sem_t turns[COUNT], done;
static char *constant[COUNT], *wiped[COUNT], *end;
static int file;
static void *work(void *which) {
    long it = (long)which;
    while (sem_wait(&turns[it])) {}
    assert(syscall(SYS_brk, 0) == (long)end);
    end = (char *)sbrk(PAGE) + PAGE;
    *(constant[it] = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0)) = 7;
    *(wiped[it] = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 7;
    assert(!mprotect(constant[it], PAGE, PROT_READ) && !madvise(wiped[it], PAGE, MADV_WIPEONFORK));
    return sem_post(&done), NULL;
}
int main(void) {
    pthread_t threads[COUNT];
    int status;
    file = open("/usr/bin/env", O_RDONLY);
    while (!poll(&(struct pollfd){0, POLLIN}, 1, 0)) {
        for (long it = 0; it < COUNT; it++) pthread_create(&threads[it], 0, work, (void *)it);
        end = sbrk(0);
        for (int it = 0; it < COUNT; it++) usleep(15000), sem_post(&turns[it]), assert(!sem_wait(&done));
        for (int it = 0; it < COUNT; it++) pthread_join(threads[it], 0);
        if (!fork()) {
            for (int it = 0; it < COUNT; it++) assert(*constant[it] == 7 && *wiped[it] == 0);
            _exit(0);
        }
        assert(wait(&status) > 0 && status == 0);
        for (int it = 0; it < COUNT; it++) munmap(constant[it], PAGE), munmap(wiped[it], PAGE);
    }
}"#;

#[test]
fn the_calls_of_a_thread_that_has_ended_are_not_missed() {
    let rig = open_to_all();
    compile(&rig, "workers", WORKERS);
    holds_under_moves(&rig, "./workers", 20);
}

/// It begins anew once a page fault shows that it is being copied, and then keeps the rounds going by writes alone.
const SUCCESSOR: &str = r#"
#include <sys/resource.h>
static volatile char pages[2000][4096];
static long faults(void) {
    struct rusage usage;
    return getrusage(RUSAGE_SELF, &usage), usage.ru_minflt;
}
int main(int count, char **words) {
    while (!poll(&(struct pollfd){0, POLLIN}, 1, 1)) {
        long before = faults(), is_old = pages[0][0];
        for (int it = 0; it < 2000; it++) pages[it][0] = 1;
        if (count == 1 && !is_old) write(1, "\n", 1);
        if (count == 1 && is_old && faults() > before + 100) execl(words[0], words[0], "again", NULL);
    }
    puts("whole");
}"#;

/// Its read of the process's memory never ends, as the page that it is to fill never comes.
const READER: &str = r#"
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
int main(int count, char **words) {
    int faults = syscall(SYS_userfaultfd, 0), memory = open(words[1], O_RDONLY);
    char *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ioctl(faults, UFFDIO_API, &(struct uffdio_api){UFFD_API});
    ioctl(faults, UFFDIO_REGISTER, &(struct uffdio_register){{(long)page, 4096}, UFFDIO_REGISTER_MODE_MISSING});
    pread(memory, page, 1, strtol(words[2], 0, 16));
}"#;

fn start_reader(rig: &Rig, pid: Pid) -> Child {
    compile(rig, "reader", READER);
    let process = format!("/proc/{pid}");
    let maps = fs::read_to_string(format!("{process}/maps")).unwrap();
    let mut reader = Command::new(rig.path().join("reader"));
    reader.arg(format!("{process}/mem")).arg(maps.split_once('-').unwrap().0);
    let reader = reader.stdin(Stdio::null()).spawn().unwrap();
    let (call, wanted) = (format!("/proc/{}/syscall", reader.id()), libc::SYS_pread64);
    eventually("the read to begin", || {
        fs::read_to_string(&call).unwrap().starts_with(&format!("{wanted} "))
    });
    reader
}

#[test]
fn a_program_that_begins_during_a_move_has_all_its_pages_though_the_old_ones_are_being_read() {
    let rig = open_to_all();
    compile(&rig, "successor", SUCCESSOR);
    let mut job = rig.start("", "./successor");
    job.read_line();
    let mut reader = start_reader(&rig, pid_of(&rig, "./successor"));
    let moved = rig.command(&rig.move_command("./successor")).output().unwrap();
    reader.kill().and_then(|()| reader.wait()).unwrap();
    assert!(crate::text(&moved.stdout).contains("by a twin"), "{moved:?}");
    assert_eq!(job.finish().expect(0, &[]), "whole\n");
}

/// The file is written through a mapping, as a linker does, and then run, and then written again.
#[test]
fn no_other_copy_of_a_program_keeps_a_file_busy_that_it_has_let_go_of() {
    const BUILD: &str = "
import mmap, os, select, subprocess, time
code = open('/bin/sleep', 'rb').read()
while not select.select([0], [], [], 0)[0]:
    with open(os.open('program', os.O_RDWR | os.O_CREAT, 0o755), 'r+b') as file:
        file.truncate(len(code))
        with mmap.mmap(file.fileno(), 0) as mapped: mapped[:] = code; time.sleep(0.02)
    subprocess.run(['./program', '0.02'], check=True)
";
    let rig = open_to_all();
    rig.write("build.py", BUILD);
    holds_under_moves(&rig, "/usr/bin/python3 build.py", 30);
}

/// Once it has been seen, it ends as soon as it finds itself moved. Only the old copy has the page tables for its zeroes
/// to give back.
#[test]
fn nor_the_file_of_a_first_process_that_has_ended() {
    const PROGRAM: &str = r#"
#include <sys/mman.h>
int main(void) {
    char first[99] = "", now[99] = "";
    char *zeroes = mmap(0, 4L << 30, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    do {
        madvise(zeroes, 4L << 30, MADV_NOHUGEPAGE), madvise(zeroes, 4L << 30, MADV_POPULATE_READ);
        readlink("/proc/self/ns/pid", first, 98);
        do usleep(100), readlink("/proc/self/ns/pid", now, 98);
        while (!strcmp(first, now));
    } while (access("seen", F_OK));
}"#;
    let rig = open_to_all();
    compile(&rig, "program", PROGRAM);
    for _ in 0..3 {
        let (program, copies) = (rig.path().join("program"), Mutex::new(BTreeMap::new()));
        thread::scope(|scope| {
            let run = scope.spawn(|| {
                rig.ok("run --churn 50 ./program");
                let copies = copies.lock().unwrap();
                assert!(!copies.is_empty() && copies.values().all(has_ended), "{copies:?}");
                assert!(can_write_program(&rig));
            });
            while !run.is_finished() {
                let found = runners_of(&program);
                let is_seen = !found.is_empty();
                copies.lock().unwrap().extend(found);
                if is_seen {
                    rig.write("seen", "");
                }
                thread::sleep(Duration::from_millis(10));
            }
        });
        fs::remove_file(rig.path().join("seen")).unwrap();
    }
}

/// No node has a part in this. It is why no sandbox reads the processes of another.
#[test]
fn whoever_reads_a_plain_process_in_proc_keeps_its_file_busy_past_its_end() {
    let rig = open_to_all();
    compile(&rig, "program", "int main(void) { write(1, \"x\", 1), getchar(); }");
    let mut program = Command::new(rig.path().join("program"));
    let mut program = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    program.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let mut reader = start_reader(&rig, Pid::from_child(&program));
    program.wait().unwrap();
    let is_busy = !can_write_program(&rig);
    reader.kill().and_then(|()| reader.wait()).unwrap();
    assert!(is_busy);
}

#[test]
fn a_child_whose_file_may_be_written_is_read_only_while_it_cannot_end() {
    is_read_only_in_stops(24 << 20);
}

/// Expected to fail: that would take too many stops.
#[test]
#[should_panic(expected = "were read while it was free")]
fn so_is_a_large_one() {
    is_read_only_in_stops(128 << 20);
}

/// The child only waits, so each of its stops shows in its count of sleeps.
fn is_read_only_in_stops(size: usize) {
    const OTHER_BYTES_MAX: i64 = 12 << 20;
    let rig = open_to_all();
    let main = format!("memset(malloc({size}), 1, {size}), write(1, \"\\n\", 1), getchar();");
    compile(&rig, "program", &format!("int main(void) {{ {main} }}"));
    let mut job = rig.start("", "./program; exit");
    job.read_line();
    let child = pid_of(&rig, "./program");
    let warden = crate::warden_of(figure(child, "status", "PPid:"));
    let number = |pid, file, name| {
        let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
        let line = text.lines().find_map(|it| it.strip_prefix(name))?;
        line.trim().parse::<i64>().ok().filter(|_| !text.contains("State:\tt"))
    };
    let sleeps = || number(child, "status", "voluntary_ctxt_switches:");
    let read_while_free = || {
        let (before, first) = (sleeps()?, number(warden, "io", "rchar:")?);
        thread::sleep(Duration::from_millis(1));
        Some(number(warden, "io", "rchar:")? - first).filter(|_| sleeps() == Some(before))
    };
    super::slow_down_network();
    let (mut mover, mut bytes) = (rig.0.start(&rig.move_command("./program")), 0);
    while mover.try_wait().unwrap().is_none() && bytes < OTHER_BYTES_MAX {
        bytes += read_while_free().unwrap_or(0);
    }
    super::speed_up_network();
    assert!(mover.wait().unwrap().success());
    job.await_said(&["by a twin"], 1);
    job.finish().expect(0, &[]);
    assert!(bytes < OTHER_BYTES_MAX, "{bytes} bytes were read while it was free");
}

/// A pidfd for each process that runs this file.
fn runners_of(program: &Path) -> BTreeMap<i32, OwnedFd> {
    let open = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        entry.path().join("exe").read_link().ok().filter(|it| it == program)?;
        Some((pid, pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?))
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(open).collect()
}

fn has_ended(process: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

/// Opening it for writing here could keep it busy in a child that another test has just forked.
fn can_write_program(rig: &Rig) -> bool {
    let mut write = Command::new("dd");
    write.args(["if=/dev/null", "of=program", "conv=notrunc"]);
    write.current_dir(rig.path()).output().unwrap().status.success()
}

/// The old copy's namespace cannot end until this test has reaped a child that it has put there.
/// So the new copy waits for as long as it ever does, which is a second.
#[test]
fn the_wait_for_the_old_copy_is_reported_as_part_of_the_freeze() {
    let rig = open_to_all();
    let job = rig.start("", "sh -c 'exec 3>file; exec cat -u'");
    rig.await_blocked("cat -u", libc::SYS_read);
    let namespace = File::open(format!("/proc/{}/ns/pid", pid_of(&rig, "cat -u"))).unwrap();
    let spawn = move || {
        rustix::thread::move_into_link_name_space(namespace.as_fd(), None).unwrap();
        Command::new("true").spawn().unwrap()
    };
    let mut child = thread::spawn(spawn).join().unwrap();
    let unreaped = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    waitid(WaitId::Pid(Pid::from_child(&child)), unreaped).unwrap();
    rig.ok(&rig.move_command("sh -c"));
    job.await_moves(1);
    child.wait().unwrap();
    let said = job.last_words();
    job.finish().expect(0, &[]);
    let frozen = said.split_once("frozen for ").and_then(|it| it.1.split_once(" ms")).unwrap().0;
    assert!(frozen.parse::<f64>().unwrap() >= 1000.0, "{said}");
}

/// To close the witness takes 0.1 s. The process outside the old stage does so once it has reaped the stage's init,
/// which it cannot while this test traces that.
#[test]
fn the_closing_of_the_witness_is_no_part_of_that_wait() {
    let rig = open_to_all();
    let job = rig.start("", "sh -c 'exec 3>file; exec cat -u'");
    rig.await_blocked("cat -u", libc::SYS_read);
    let is_init = |pid: &i32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.lines().any(|it| it.starts_with("NSpid:") && it.ends_with("\t1"))
    };
    let init =
        rig.processes().iter().map(|it| it.pid.to_string().parse().unwrap()).find(is_init).unwrap();
    // SAFETY: the call takes only numbers.
    assert_eq!(unsafe { libc::ptrace(libc::PTRACE_SEIZE, init, 0_usize, 0_usize) }, 0);
    let said = rig.ok(&rig.move_command("sh -c"));
    let init = || WaitId::Pid(Pid::from_raw(init).unwrap());
    waitid(init(), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    let tables =
        rig.processes().into_iter().flat_map(|it| fs::read_dir(format!("/proc/{}/fd", it.pid)));
    let mut files = tables.flatten().flatten().flat_map(|it| it.path().read_link());
    let is_open = files.any(|it| it.ends_with("anon_inode:[perf_event]"));
    waitid(init(), WaitIdOptions::EXITED).unwrap();
    job.finish().expect(0, &[]);
    let can_witness = fs::exists("/sys/bus/event_source/devices/tracepoint").unwrap();
    assert!(is_open || !can_witness, "{said}");
}

/// Some moves find a thread between reading the machine's clock and adding its own offset.
#[test]
fn a_clock_that_is_being_read_as_the_program_stops_does_not_go_back() {
    const READERS: &str = r#"
#include <assert.h>
static void *reads(void *_) {
    for (struct timespec last = {0}, now;; last = now) {
        clock_gettime(CLOCK_MONOTONIC, &now);
        assert(now.tv_sec > last.tv_sec || now.tv_sec == last.tv_sec && now.tv_nsec >= last.tv_nsec);
    }
}
int main(void) {
    pthread_t thread;
    for (int it = 0; it < 2; it++) pthread_create(&thread, 0, reads, 0);
    getchar();
}"#;
    let rig = open_to_all();
    compile(&rig, "readers", READERS);
    holds_under_moves(&rig, "./readers", 60);
}

/// Each move once lost the time that a message takes, so a wait until a time of day looked short.
#[test]
fn the_monotonic_clock_keeps_step_with_the_time_of_day() {
    const CODE: &str = "
lead = lambda: max(time.monotonic_ns() - time.time_ns() for _ in range(1000))
was = lead(); pause(); assert abs(lead() - was) < 50_000, lead() - was";
    for rig in [open_to_all, Rig::by_criu] {
        let rig = rig();
        let job = state::start(&rig, CODE);
        (0..10).for_each(|_| drop(rig.ok(&rig.move_command(state::COMMAND))));
        job.finish().expect(0, &[]);
    }
}

/// In the end the program waits with that handler's old frame above its stack pointer.
#[test]
fn a_move_waits_for_a_handler_that_has_interrupted_the_reading_of_a_clock() {
    expect_wait_for_handler(0, libc::SIGCHLD, &[]);
    expect_wait_for_handler(libc::SA_ONSTACK | libc::SA_NODEFER, libc::SIGCHLD, &[]);
}

const WITHOUT_TABLES: &[&str] = &["-fno-asynchronous-unwind-tables"];

#[test]
fn so_it_does_if_the_programs_calls_cannot_be_followed() {
    expect_wait_for_handler(0, libc::SIGCHLD, WITHOUT_TABLES);
    expect_wait_for_handler(libc::SA_ONSTACK | libc::SA_NODEFER, libc::SIGCHLD, WITHOUT_TABLES);
}

#[test]
fn so_it_does_for_a_handler_that_runs_only_once() {
    expect_wait_for_handler(libc::SA_RESETHAND, libc::SIGCHLD, &[]);
    expect_wait_for_handler(libc::SA_RESETHAND, libc::SIGCHLD, WITHOUT_TABLES);
}

#[test]
fn it_does_not_wait_for_one_that_has_returned_and_whose_signal_is_blocked() {
    expect_wait_for_handler(0, libc::SIGALRM, &[]);
    expect_wait_for_handler(libc::SA_NODEFER, libc::SIGALRM, &["-O2", "-no-pie"]);
}

/// Expected to fail: with that signal blocked, the old frame looks like that of a handler which runs.
#[test]
#[should_panic(expected = "it stays")]
fn nor_does_it_if_the_programs_calls_cannot_be_followed() {
    expect_wait_for_handler(0, libc::SIGALRM, WITHOUT_TABLES);
}

fn expect_wait_for_handler(flags: i32, blocked_later: i32, options: &[&str]) {
    const PROGRAM: &str = r#"
#include <sys/auxv.h>
static volatile int was_caught;
static struct sigaction action;
static void handle(int signal, siginfo_t *info, void *context) {
    if (((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] - getauxval(AT_SYSINFO_EHDR) < 8192 && !was_caught++)
        write(1, "caught\n", 7), getchar();
    else sigaction(SIGALRM, &action, 0), ualarm(1000, 0);
}
int main(int count, char **words) {
    sigaltstack(&(stack_t){malloc(1 << 16), 0, 1 << 16}, 0);
    action = (struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO | atoi(words[1])};
    sigaction(SIGALRM, &action, 0);
    for (ualarm(1000, 0); !was_caught;) clock_gettime(CLOCK_MONOTONIC_COARSE, &(struct timespec){0});
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(long){1L << (atoi(words[2]) - 1)}, 0, 8);
    *(volatile char *)__builtin_alloca(1 << 16) = 0, write(1, "back\n", 5), getchar();
}"#;
    let rig = open_to_all();
    // The loader's first lookup of a function would overwrite the frame.
    compile_with(&rig, "reader", PROGRAM, &[&["-Wl,-z,now"], options].concat());
    let mut job = rig.start("", &format!("./reader {flags} {blocked_later}"));
    assert_eq!(job.read_line(), "caught");
    rig.fails(&rig.move_command("./reader"), 1, &["reading a clock"]);
    job.feed(b"x");
    assert_eq!(job.read_line(), "back");
    let moved = rig.run(&rig.move_command("./reader"));
    job.finish().expect(0, &[]);
    assert!(moved.status.success(), "it stays: {moved:?}");
}

/// It changes pages of a private mapping and drops them again, by `madvise` or by cutting the file short.
const ROLLBACKS: &str = r#"
#include <assert.h>
#include <sys/mman.h>
enum { COUNT = 256, PAGE = 4096 };
static long changed[COUNT], turn;
int main(void) {
    int file = open("pages", O_RDWR | O_CREAT | O_TRUNC, 0600);
    assert(!ftruncate(file, COUNT * PAGE));
    long (*map)[PAGE / sizeof(long)] = mmap(0, COUNT * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
    for (; !poll(&(struct pollfd){0, POLLIN}, 1, 0); usleep(100)) {
        int at = rand() % COUNT;
        if (changed[at]) assert(map[at][0] == changed[at]), madvise(map[at], PAGE, MADV_DONTNEED), changed[at] = 0;
        else if (rand() % 2) map[at][0] = changed[at] = ++turn;
        else ++turn, assert(pwrite(file, &turn, sizeof turn, at * PAGE) > 0 && map[at][0] == turn);
        if (rand() % 200) continue;
        assert(!ftruncate(file, at * PAGE) && !ftruncate(file, COUNT * PAGE));
        while (at < COUNT) changed[at++] = 0;
    }
}"#;

#[test]
fn a_page_of_a_private_mapping_that_is_dropped_meanwhile_shows_the_file_again() {
    let rig = open_to_all();
    compile(&rig, "rollbacks", ROLLBACKS);
    holds_under_moves(&rig, "./rollbacks", 20);
}
