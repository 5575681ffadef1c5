//! A move gives a stage's user nothing of root's.

use std::fmt::Display;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, getsid, kill_process};

use super::shell::open_to_all;
use super::signals::{around_criu, compile_with};
use super::{Job, Rig, as_nobody};
use crate::sandbox::eventually;

pub fn pid_of(rig: &Rig, command: &str) -> Pid {
    let process = rig.processes().into_iter().find(|it| it.command.trim() == command).unwrap();
    Pid::from_raw(process.pid.to_string().parse().unwrap()).unwrap()
}

/// A program that ran there could put a set-user-ID program's file in the place of its lock file.
#[test]
fn a_program_cannot_be_woken_between_the_judging_of_its_files_and_their_copying() {
    // The warden reads the stage's input between the two, and this sleeps with the lock of that pipe.
    const DELAYER: &str = "
import os, socket, sys, threading
pipe, (empty, other) = os.open(sys.argv[1], os.O_WRONLY), socket.socketpair()
splicer = threading.Thread(target=os.splice, args=(empty.fileno(), pipe, 1)); splicer.start()
while not open(f'/proc/self/task/{splicer.native_id}/syscall').read().startswith('275 '): pass
print(flush=True); sys.stdin.read(); other.close()
";
    let rig = open_to_all();
    rig.write("job", "exec 3>lock; flock 3; echo ready; until [ -e go ]; do :; done; exec 3>other");
    let mut job = Job::start(as_nobody(&rig, "run").arg("bash job"));
    assert_eq!(job.read_line(), "ready");
    let (command, pid) = (rig.move_command("bash job"), pid_of(&rig, "bash job"));
    let mut delayer = Command::new("/usr/bin/python3");
    delayer.args(["-c", DELAYER, &format!("/proc/{pid}/fd/0")]);
    let mut delayer = delayer.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(delayer.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    let mut mover = rig.0.start(&command);
    let state = |pid: &dyn Display, letter: char| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        stat.to_lowercase().contains(&format!(") {letter} "))
    };
    let (is_still, warden) = (|| state(&pid, 't'), super::warden_of(pid));
    let children = || fs::read_to_string(format!("/proc/{warden}/task/{warden}/children")).unwrap();
    let adopter = super::large::figure(pid, "status", "PPid:").to_string();
    let is_copying = || children().split_whitespace().any(|it| it != adopter && state(&it, 'd'));
    eventually("the warden's child to wait for the pipe", || is_still() && is_copying());
    rig.write("go", "");
    // Before this returns, it has made a process that a signal had stopped runnable.
    kill_process(pid, Signal::CONT).unwrap();
    let has_stayed = is_still() && !rig.path().join("other").exists();
    drop(delayer.stdin.take());
    delayer.wait().unwrap();
    assert!(has_stayed);
    assert!(mover.wait().unwrap().success());
    job.finish().expect(0, &[]);
}

/// The program waits in a system call whose instruction keeps turning into a jump to an `execve`. That
/// begins a set-user-ID program, which at the same address has code that it never runs by itself.
#[test]
fn a_program_cannot_put_a_call_of_its_own_in_the_place_of_the_wardens() {
    const PROGRAM: &str = "
import ctypes, os
mmap = ctypes.CDLL(None).mmap; mmap.restype = place = ctypes.c_void_p
code = mmap(place(0x200000), 4096, 5, 0x100002, os.open('code', os.O_RDONLY), place(0))
print('ready'); ctypes.CFUNCTYPE(None)(code)()
";
    const COMMAND: &str = "/usr/bin/python3 -u swaps.py";
    const CODE: [&[u8]; 7] = [
        b"\xb8\x22\0\0\0",                 // 0: mov $pause, %eax
        b"\x0f\x05\xeb\xf7\0\0\0",         // 5: syscall, or else jmp 12; jmp 0
        b"\x83\xf8\x22\x74\xf4",           // 12: cmp $pause, %eax; je 5
        b"\xb8\x3b\0\0\0\x31\xf6\x31\xd2", // 17: mov $execve, %eax; xor %esi, %esi; xor %edx, %edx
        b"\x48\x8d\x3d\x04\0\0\0",         // 26: lea 37, %rdi
        b"\x0f\x05\xeb\xdb",               // 33: syscall; jmp 0
        b"victim\0",
    ];
    const VICTIM: &str = r#"__asm__(".globl _start; _start: jmp 1f; .org 5;"
        "mov $83, %eax; lea 2f(%rip), %rdi; syscall; 1: mov $60, %eax; syscall; 2: .asciz \"roots/taken\"");"#;
    let rig = open_to_all();
    compile_with(&rig, "victim", VICTIM, &["-static", "-nostdlib", "-Wl,-Ttext=0x200000"]);
    fs::set_permissions(rig.path().join("victim"), fs::Permissions::from_mode(0o4755)).unwrap();
    fs::create_dir(rig.path().join("roots")).unwrap();
    rig.write("swaps.py", PROGRAM);
    fs::write(rig.path().join("code"), CODE.concat()).unwrap();
    let mut job = Job::start(as_nobody(&rig, "run").arg(COMMAND));
    assert_eq!(job.read_line(), "ready", "{}", job.last_words());
    rig.await_blocked(COMMAND, 34);
    let code = fs::File::options().write(true).open(rig.path().join("code")).unwrap();
    let command = rig.move_command(COMMAND);
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| (0..20).for_each(|_| drop(rig.run(&command))));
        while !mover.is_finished() {
            [0xeb, 0x0f].into_iter().for_each(|byte| code.write_all_at(&[byte], 5).unwrap());
        }
    });
    assert!(!rig.path().join("roots/taken").exists(), "its user has steered a process of root's");
    job.signal(Signal::KILL);
    job.finish();
}

#[test]
fn the_tools_of_a_move_are_not_in_the_nodes_session() {
    let rig = open_to_all();
    let mut job = Job::start(as_nobody(&rig, "run").arg("cat -u"));
    job.feed(b"ready\n");
    assert_eq!(job.read_line(), "ready");
    let session =
        |it: &serde_json::Value| getsid(Pid::from_raw(it["pid"].as_i64().unwrap() as i32)).unwrap();
    let wardens = session(&rig.stage("cat"));
    assert!(rig.list("nodes").iter().all(|node| session(node) != wardens));
    job.finish().expect(0, &[]);
}

/// The user stops the CRIU that dumps the stage, or the one that restores it.
#[test]
fn an_administrator_can_kill_a_stage_whose_user_stalls_its_move() {
    for (action, is_by_origin) in [("dump", false), ("restore", false), ("dump", true)] {
        let rig = around_criu(&format!(
            "[ $1 = {action} ] && : >began && kill -STOP $$; exec criu \"$@\""
        ));
        let job = Job::start(as_nobody(&rig, "run").arg("cat"));
        let (command, home) = (rig.move_command("cat"), rig.stage("driftline")["node"].clone());
        let mut mover = rig.0.start(&command);
        eventually("CRIU to begin", || rig.path().join("began").exists());
        let asked = Instant::now();
        if is_by_origin {
            rig.ok(&format!("kill --from {}", home.as_str().unwrap()));
        } else {
            rig.ok(&command.replacen("move", "kill", 1));
        }
        assert!(asked.elapsed() < Duration::from_secs(5), "the kill waits for the move");
        assert!(!mover.wait().unwrap().success());
        job.finish().expect(125, &[]);
    }
}

/// A drain asks for 16 moves at a time, and for those of the youngest processes first.
#[test]
fn a_user_who_stalls_their_moves_keeps_no_other_users_stage_on_a_draining_node() {
    let rig = around_criu("[ $UID != 0 ] && [ -e stall ] && kill -STOP $$; exec criu \"$@\"");
    let start = |mut run: Command, line: &str| {
        let socket = driftline_local::socket_beside(&rig.path().join("cluster/sockets/n0"));
        Job::start(run.arg(line).env(driftline_local::SOCKET_VARIABLE, socket))
    };
    rig.ok("cordon n2");
    let roots = start(rig.command("run --verbose"), "cat -u");
    roots.await_said(&["started on n1"], 1);
    let users = [(); 17].map(|()| start(as_nobody(&rig, "run --verbose"), "cat"));
    users.iter().for_each(|job| _ = job.await_said(&["started on n1"], 1));
    rig.ok("uncordon n2");
    rig.write("stall", "");
    let mut drain = rig.0.start("drain n1 --timeout 120s");
    roots.await_moves(1);
    roots.finish().expect(0, &[]);
    for stage in rig.list("ps").iter().filter(|it| it["node"] == "n1") {
        rig.run(&format!("kill {}", stage["id"].as_str().unwrap()));
    }
    users.into_iter().for_each(|job| _ = job.finish().expect(125, &[]));
    assert!(drain.wait().unwrap().success());
}

#[test]
fn criu_cannot_trace_the_stages_init() {
    let seize = "import ctypes; print(ctypes.CDLL(None).ptrace(0x4206, 1, 0, 0))";
    let rig = around_criu(&format!("/usr/bin/python3 -c '{seize}' >>seized; exec criu \"$@\""));
    let job = Job::start(as_nobody(&rig, "run").arg("cat"));
    rig.ok(&rig.move_command("cat"));
    job.finish().expect(0, &[]);
    assert_eq!(fs::read_to_string(rig.path().join("seized")).unwrap(), "-1\n-1\n");
}

/// A user can have its program begin another in the place of the code that CRIU runs in it.
#[test]
fn no_program_gains_rights_while_criu_could_trace_it_and_each_does_afterwards() {
    let rig = around_criu(
        "[ $1 = dump ] && ./whose -u >>seen && [ ! -e dumped ] && : >dumped && exit 1; exec criu \"$@\"",
    );
    let mut install = Command::new("install");
    install.args(["-m", "4755", "/usr/bin/id", "whose"]).current_dir(rig.path());
    assert!(install.status().unwrap().success());
    let script = "{ echo ready; while read -r _; do echo $(./whose -u); done; }";
    let mut job = Job::start(as_nobody(&rig, "run").arg(script));
    assert_eq!(job.read_line(), "ready");
    for is_moved in [false, true] {
        let said = rig.run(&rig.move_command("{ echo"));
        assert_eq!(said.status.success(), is_moved, "{said:?}");
        job.feed(b"\n");
        assert_eq!(job.read_line(), "0", "{}", job.last_words());
    }
    job.finish().expect(0, &[]);
    assert_eq!(fs::read_to_string(rig.path().join("seen")).unwrap(), "65534\n65534\n");
}

/// Has the process of its first argument begin the program of its second, as that process's user can
/// by replacing its code. With a third it stays the tracer, and prints the new program's user ids.
const STEERER: &str = r#"
#include <sys/ptrace.h>
#include <sys/user.h>
int main(int count, char **arguments) {
    int pid = atoi(arguments[1]);
    struct user_regs_struct it;
    if (ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACEEXEC)) return puts("it cannot be traced");
    ptrace(PTRACE_INTERRUPT, pid, 0, 0), waitpid(pid, 0, 0), ptrace(PTRACE_GETREGS, pid, 0, &it);
    if (it.orig_rax == SYS_pause) it.rip -= 2;
    it.orig_rax = -1, it.rax = SYS_execve, it.rdi = it.rsp - 999, it.rsi = it.rdx = 0;
    for (int at = 0; at <= strlen(arguments[2]); at++) ptrace(PTRACE_POKEDATA, pid, it.rdi + at, (long)arguments[2][at]);
    ptrace(PTRACE_SETREGS, pid, 0, &it);
    if (count < 4) return ptrace(PTRACE_DETACH, pid, 0, 0);
    ptrace(PTRACE_CONT, pid, 0, 0), waitpid(pid, 0, 0);
    char command[99];
    sprintf(command, "grep -E '^(Name|Uid)' /proc/%d/status", pid), system(command);
    kill(pid, SIGKILL);
}
"#;

/// As an automounter would. The mount is made in a namespace that only this cluster has.
#[test]
fn nor_does_one_on_a_file_system_that_is_mounted_during_the_dump() {
    const WRAPPER: &str = "#!/bin/bash\nPATH=/usr/local/sbin:/usr/sbin:$PATH; cd \"${0%/*}\"
        [ $1 = dump ] || exec criu \"$@\"
        : >began; until [ -e go ]; do sleep 0.05; done; auto/late/whose -u >seen
        ./steerer $(<pid) auto/late/whose traced >>seen; exit 1";
    let rig = Rig::without_twins(|sandbox| {
        sandbox.write("criu.sh", WRAPPER);
        let script = "install criu.sh wrapper && mkdir auto && mount -t tmpfs --make-shared none auto && \
                      exec \"$@\"";
        let (up, mut apart) =
            (sandbox.command("up --detach --nodes 3 --users everyone"), Command::new("unshare"));
        apart.args(["-m", "sh", "-c", script, "sh"]).arg(up.get_program()).args(up.get_args());
        apart.envs(up.get_envs().filter_map(|(name, value)| Some((name, value?))));
        apart.env("DRIFTLINE_CRIU", sandbox.path().join("wrapper")).current_dir(sandbox.path());
        apart
    });
    compile_with(&rig, "steerer", STEERER, &[]);
    let mut job = Job::start(as_nobody(&rig, "run").arg("{ echo $$ >pid; exec cat; }"));
    job.feed(b"ready\n");
    assert_eq!(job.read_line(), "ready");
    let node = rig.processes().into_iter().find(|it| it.command.contains(" node ")).unwrap();
    let mut mover = rig.0.start(&rig.move_command("{ echo"));
    eventually("the dump to begin", || rig.path().join("began").exists());
    let script = "cd $0/auto && mkdir late && mount -t tmpfs none late && \
                  install -m 4755 /usr/bin/id late/whose";
    let mut enter = Command::new("nsenter");
    enter.args(["-t", &node.pid.to_string(), "-m", "sh", "-c", script]).arg(rig.path());
    assert!(enter.status().unwrap().success());
    rig.write("go", "");
    mover.wait().unwrap();
    job.finish();
    let seen = fs::read_to_string(rig.path().join("seen")).unwrap();
    let powerless = "65534\nName:\twhose\nUid:\t65534\t65534\t65534\t65534\n";
    assert_eq!(seen, powerless, "it has gained rights");
}

/// The program waits at the very address at which root's will. That has been started by a set-user-ID
/// program, as a command is by `sudo`, so it is not marked as one itself.
#[test]
fn a_warden_gives_no_registers_to_a_process_that_has_become_roots_after_a_restore() {
    const PROGRAM: &str = r#"
int main(void) {
    if (getuid() != geteuid()) setuid(0), execl("./twin", "./twin", (char *)0);
    if (getuid()) write(1, "ready\n", 6); else mkdir("begun", 0777);
    pause();
}
"#;
    // Where Yama is on, only an ancestor may trace the restored program.
    const ADOPTER: &str = r#"
int main(int count, char **arguments) {
    prctl(36, 1L, 0L, 0L, 0L);
    if (!fork()) execvp("criu", arguments);
    wait(0), execlp("bash", "bash", "-c", "exec ./steerer $(<pid) ./raiser >seen", (char *)0);
}
"#;
    let rig = around_criu(
        "[ $1 = dump ] && exec criu \"$@\"; ./adopter \"$@\"
         [ -s seen ] || until [ -e begun ] && grep -q ') S ' /proc/$(<pid)/stat; do sleep 0.05; done",
    );
    compile_with(&rig, "adopter", ADOPTER, &[]);
    compile_with(&rig, "steerer", STEERER, &[]);
    for name in ["twin", "raiser"] {
        compile_with(&rig, name, PROGRAM, &["-static"]);
    }
    fs::set_permissions(rig.path().join("raiser"), fs::Permissions::from_mode(0o4755)).unwrap();
    let mut job = Job::start(as_nobody(&rig, "run").arg("{ echo $$ >pid; exec ./twin; }"));
    assert_eq!(job.read_line(), "ready");
    rig.await_blocked("./twin", 34);
    rig.fails(&rig.move_command("{ echo"), 1, &["something made it run"]);
    job.signal(Signal::KILL);
    job.finish();
}

#[test]
fn a_stage_cannot_make_fanotify_groups_that_count_as_roots() {
    let rig = open_to_all();
    let make = "import ctypes; print(ctypes.CDLL(None).fanotify_init(0x200, 0))";
    let job = Job::start(as_nobody(&rig, "run").arg(format!("/usr/bin/python3 -c '{make}'")));
    assert_eq!(job.finish().expect(0, &[]), "-1\n");
}

/// Queued signals stand for all that the kernel counts against a namespace's maker, since their count can be
/// read. To use up a limit, such as that on inotify instances, would harm the rest of the machine.
#[test]
fn what_a_stage_makes_counts_neither_against_root_nor_against_other_users_stages() {
    const NS_GET_OWNER_UID: libc::Ioctl = 0xb704;
    let rig = open_to_all();
    let queue = "import os, signal, sys; signal.pthread_sigmask(signal.SIG_BLOCK, [40])\n\
                 for _ in range(2000): os.kill(os.getpid(), 40)\n\
                 print('ready', flush=True); sys.stdin.read()";
    rig.write("queue.py", queue);
    let makers = [super::NOBODY, super::NOBODY - 1].map(|user| {
        let line = "/usr/bin/python3 queue.py";
        let mut job = Job::start(as_nobody(&rig, "run").uid(user).arg(line));
        assert_eq!(job.read_line(), "ready", "{}", job.last_words());
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let roots = status.split_once("SigQ:\t").unwrap().1.split_once('/').unwrap().0;
        assert!(roots.parse::<u32>().unwrap() < 2_000, "root has {roots} signals queued");
        let namespace =
            std::fs::File::open(format!("/proc/{}/ns/user", pid_of(&rig, line))).unwrap();
        let mut maker = 0_u32;
        // SAFETY: the kernel writes one id.
        unsafe { libc::ioctl(namespace.as_raw_fd(), NS_GET_OWNER_UID, &raw mut maker) };
        assert!(![0, user].contains(&maker));
        job.finish().expect(0, &[]);
        maker
    });
    assert_ne!(makers[0], makers[1]);
}

#[test]
fn refused_moves_leave_no_bytes_with_the_node() {
    let rig = around_criu("exit 1");
    let writer = "/usr/bin/python3 writer.py";
    rig.write("writer.py", "import os; os.write(1, bytes(150 << 20))");
    let mut job = rig.start("--buffered-writes", &format!("exec {writer}"));
    rig.await_blocked(writer, libc::SYS_write);
    rig.fails(&rig.move_command("exec"), 1, &["CRIU failed"]);
    for node in rig.list("nodes") {
        assert!(super::large::figure(&node["pid"], "status", "VmHWM:") < 100_000, "{node}");
    }
    job.child.stdout = None;
    job.finish();
}

/// The warden has tagged the wait of the user's program, and kept its registers until its deadline. The
/// set-group-ID program is then stopped in a call that looks just the same.
#[test]
fn nor_those_of_an_earlier_programs_wait() {
    const PROGRAM: &str = r#"
static void *idles(void *_) { pause(); }
int main(void) {
    int poller = epoll_create1(0), is_raised = getgid() != getegid();
    struct epoll_event event = {EPOLLIN};
    epoll_ctl(poller, EPOLL_CTL_ADD, 0, &event), pthread_create(&(pthread_t){0}, 0, idles, 0);
    long result = SYS_epoll_wait | (long)is_raised << 40, group = getegid();
    register long timeout asm("r10") = 600000;
    asm volatile("syscall" : "+a"(result), "+b"(group) : "D"(poller), "S"(&event), "d"(1), "r"(timeout) : "rcx", "r11", "memory");
    if (is_raised) return printf("%ld", group), 0;
    read(0, &event, 1), execl("./raised", "./raised", (char *)0);
}
"#;
    let rig = open_to_all();
    compile_with(&rig, "waiter", PROGRAM, &["-static", "-no-pie"]);
    let mut install = Command::new("install");
    install.args(["-m", "2755", "-g", "1", "waiter", "raised"]).current_dir(rig.path());
    assert!(install.status().unwrap().success());
    let mut job = Job::start(as_nobody(&rig, "run").arg("exec ./waiter"));
    rig.await_blocked("./waiter", 232);
    rig.ok(&rig.move_command("exec"));
    job.feed(b"\n");
    rig.await_blocked("./raised", 232);
    rig.fails(&rig.move_command("exec"), 1, &["set-group-ID"]);
    assert_eq!(job.finish().expect(0, &[]), "1", "it has been given another program's registers");
}
