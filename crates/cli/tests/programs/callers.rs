//! What the caller of `run` or `sh` sees is what it would see of any other child.

use std::fs;
use std::os::unix::process::ExitStatusExt;

use rustix::process::Signal;

use super::builds::{bash, driftline_as_nobody};
use super::{Ended, Rig, as_nobody};

pub const RUNNERS: [&str; 3] =
    ["driftline run", "driftline run --buffered-writes", "driftline sh -c"];
pub const STRICT: [&str; 2] = [RUNNERS[0], RUNNERS[2]];

/// Each script has `$R` for the command that runs a line. It must print the same as with bash there.
#[track_caller]
pub fn assert_as_with_bash(rig: &Rig, runners: &[&str], scripts: &[&str]) {
    for script in scripts {
        let with = |runner| bash(rig, &format!("R='{runner}'\n{script}")).finish().expect(0, &[]);
        let theirs = with("bash -o pipefail -c");
        assert!(!theirs.is_empty(), "{script}");
        runners.iter().for_each(|it| assert_eq!(with(it), theirs, "{it}: {script}"));
    }
}

#[test]
fn run_dies_of_the_signal_that_has_ended_its_stages() {
    let rig = Rig::new();
    let plain = "{ echo up; exec sleep 600; } | cat";
    let failing = "{ echo up; exec sleep 600; } | { trap '' INT; cat; exit 1; }";
    let cases = [Signal::INT, Signal::TERM, Signal::HUP, Signal::QUIT].map(|it| (it, plain));
    for (signal, line) in cases.into_iter().chain([(Signal::INT, failing)]) {
        let mut job = rig.start("", line);
        assert_eq!(job.read_line(), "up");
        // Bash ignores `SIGQUIT`, so it must have given way to the program.
        rig.await_blocked("sleep 600", libc::SYS_clock_nanosleep);
        job.signal(signal);
        assert_eq!(job.child.wait().unwrap().signal(), Some(signal.as_raw()), "{line}");
    }
}

#[test]
fn but_not_of_one_that_they_have_handled() {
    let rig = Rig::new();
    let mut job = rig.start("", "trap 'exit 3' INT; echo up; while :; do sleep 0.1; done");
    assert_eq!(job.read_line(), "up");
    job.signal(Signal::INT);
    assert_eq!(job.child.wait().unwrap().code(), Some(3));
}

#[test]
fn each_opening_of_a_log_gets_its_own_bytes() {
    let rig = Rig::new();
    let scripts =
        [">log 2>>log", ">log 2>log", ">>log 2>log", ">>log 2>>log", ">log 2>&1", ">log 2<log"]
            .map(|it| {
                format!("rm -f log; {{ echo first; $R 'seq 101 104'; echo last; }} {it}; cat log")
            });
    assert_as_with_bash(&rig, &RUNNERS, &scripts.each_ref().map(String::as_str));
    assert!(fs::read_to_string(rig.path().join("log")).unwrap().contains("104"));
}

#[test]
fn a_descriptor_that_the_caller_has_closed_is_closed() {
    let scripts = [
        "$R 'seq 10' >&-; echo $?",
        "$R 'seq 10 | cat' >&-; echo $?",
        "$R 'seq 10 | cat >/dev/null' >&-; echo $?",
        "$R 'echo oh >&2' 2>&-; echo $?",
        "$R 'cat' <&-; echo $?",
        "$R 'echo one | cat' <&-; echo $?",
        "$R 'echo make' >&-; echo $?",
        "$R 'exit 7' <&- >&- 2>&-; echo $?",
    ];
    assert_as_with_bash(&Rig::new(), &RUNNERS, &scripts);
}

/// It takes a page at a time from a pipe that is nearly always full.
const SLOWLY: &str =
    "perl -e 'while (sysread STDIN, $_, 4096) { print; select undef, undef, undef, 0.002 }'";

#[test]
fn commands_that_share_a_pipe_do_not_tear_each_others_lines() {
    let script = format!(
        "for it in p q r s; do $R \"seq -f '$it %060g' 3000 | grep --line-buffered .\" 2>/dev/null & done | {SLOWLY} | sort | cksum"
    );
    assert_as_with_bash(&Rig::new(), &RUNNERS, &[&script]);
}

#[test]
fn what_is_written_under_a_lock_comes_before_the_next_holders() {
    let script = format!(
        "seq 30000 >rows; for _ in 1 2 3 4; do $R 'flock lock cat rows' & done | {SLOWLY} | cksum"
    );
    assert_as_with_bash(&Rig::new(), &STRICT, &[&script]);
}

#[test]
fn descriptors_that_lead_to_one_file_keep_their_order() {
    let line = "$R 'for it in {1..300}; do echo $it; echo $it >&2; echo $it >&3; done'";
    let scripts =
        [format!("{line} 2>&1 3>&1 | cksum"), format!("{line} 2> >(cat) 3>&2 >/dev/null | cksum")];
    assert_as_with_bash(&Rig::new(), &STRICT, &scripts.each_ref().map(String::as_str));
}

/// The reader begins only when the line has ended, so that must not wait for it.
#[test]
fn a_write_that_finds_the_callers_pipe_full_can_be_given_up() {
    let rig = Rig::new();
    let fill = "import os, signal\nfor _ in range(640): os.write(1, bytes(100))\n";
    let timed = "signal.signal(14, lambda *_: os._exit(3)); signal.setitimer(0, 0.2); os.write(1, bytes(100))";
    let impatient =
        "os.set_blocking(1, False)\ntry: os.write(1, bytes(100))\nexcept BlockingIOError: exit(4)";
    rig.write("timed.py", &format!("{fill}{timed}"));
    rig.write("impatient.py", &format!("{fill}{impatient}"));
    let scripts = ["timed", "impatient"].map(|it| {
        format!(
            "rm -f go; mkfifo go; {{ $R 'python3 {it}.py'; echo $? >go; }} | {{ cat go; wc -c; }}"
        )
    });
    assert_as_with_bash(&rig, &STRICT, &scripts.each_ref().map(String::as_str));
}

#[test]
fn a_file_on_stdin_that_no_node_has_is_read_as_it_is_now() {
    let look =
        "head -c 4; : >began; cat go; stat -Lc %s /dev/stdin; perl -e 'seek STDIN, 0, 0; print <>'";
    let script = format!(
        "rm -f began go; mkfifo began go; echo old >log; exec 4>>log 5<>log <log; rm log
         $R \"{look}\" <&0 4>&- 5>&- & cat began; echo new >&5; echo more >&4; : >go; wait $!"
    );
    assert_as_with_bash(&Rig::new(), &STRICT, &[&script]);
}

#[test]
fn a_static_program_is_told_that_its_outputs_are_pipes() {
    let rig = Rig::new();
    let main = r#"#include <sys/stat.h>
        int main(void) { struct stat it; for (int i = 1; i < 4; i++) fstat(i, &it), printf("%d %ld\n", S_ISFIFO(it.st_mode), it.st_blksize); }"#;
    crate::signals::compile_with(&rig, "look", main, &["-static"]);
    assert_as_with_bash(&rig, &RUNNERS, &["$R ./look 3>&1"]);
}

#[test]
fn a_limit_on_the_size_of_files_cuts_no_write_short() {
    let rig = Rig::new();
    rig.write("once.py", "import os\nos.write(1, bytes(range(250)) * 400)\nos.writev(1, [b'a' * 5000, b'', b'b' * 20000, b'c'])");
    let scripts =
        ["ulimit -f 8; $R 'python3 once.py' | cksum", "$R 'ulimit -f 1; python3 once.py' | cksum"];
    assert_as_with_bash(&rig, &RUNNERS, &scripts);
}

#[test]
fn nor_does_it_end_a_program_that_appends_by_fopen() {
    let script = "ulimit -f 8; $R 'seq 20000 | tee -a /dev/stderr' 2>&1 >/dev/null | cksum";
    assert_as_with_bash(&Rig::new(), &STRICT, &[script]);
}

/// It has no preloaded library, and its output goes to the file `out`.
fn run_bare_without_root(command: &str) -> Ended {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let run = format!("{} run --buffered-writes", driftline_as_nobody(&rig));
    bash(&rig, &format!("umask 0; {run} 'echo one; env -i {command}' >out")).finish()
}

#[test]
fn a_node_that_is_not_root_ends_any_program_that_follows_its_own_output() {
    run_bare_without_root("timeout 30 tail -f out").expect(125, &["out"]);
}

/// As over ssh. Only root can hear of each use of a file.
#[test]
fn a_brief_use_is_ordered_with_the_output_only_if_the_redirection_is_inside_the_line() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let run = format!("{} run --buffered-writes", driftline_as_nobody(&rig));
    let line = "{ echo one; env -i perl -e \"truncate q(out), 0\"; echo two; } >>out";
    assert_as_with_bash(&rig, &[&run], &[&format!("umask 0; rm -f out; $R '{line}'; cat out")]);
}

/// Expected to fail: the kernel gives FUSE no way to raise `SIGIO`.
#[test]
#[should_panic(expected = "driftline sh -c: ")]
fn a_recipes_stdin_can_signal_that_it_has_input() {
    let rig = Rig::new();
    rig.write("ask.py", "import fcntl, os\nfcntl.fcntl(0, fcntl.F_SETFL, os.O_ASYNC); print(fcntl.fcntl(0, fcntl.F_GETFL) & os.O_ASYNC)");
    assert_as_with_bash(&rig, &STRICT, &["$R 'python3 ask.py'"]);
}

#[test]
fn a_signal_lets_no_write_overtake_another() {
    let rig = Rig::new();
    let main = r#"static void tick(int _) {}
        int main(void) {
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(100, 100);
            for (int i = 0; i < 3000; i++) dprintf(i % 2 ? 1 : 3, "%d\n", i);
        }"#;
    crate::signals::compile(&rig, "turns", main);
    assert_as_with_bash(&rig, &STRICT, &["$R ./turns 3>&1 | cksum"]);
}

#[test]
fn a_write_fails_if_its_reader_leaves_without_it() {
    let scripts = [
        "head -c 100000 /dev/zero >file; $R 'cat file; echo $? >status' | head -c 1 >/dev/null; cat status",
        "for _ in {1..20}; do $R 'echo one' | head -n 1; echo ${PIPESTATUS[0]}; done",
    ];
    assert_as_with_bash(&Rig::new(), &STRICT, &scripts);
}

#[test]
fn a_program_has_only_its_own_children() {
    let rig = Rig::new();
    let driver = r#"my $server = `sleep 600 >/dev/null 2>&1 & echo \$!` + 0;
        fork or exit for 1 .. 3; my $ended = 0; alarm 30; $ended++ while wait != -1;
        kill 'TERM', $server; select undef, undef, undef, 0.01 while kill 0, $server; print "$ended\n""#;
    rig.write("driver.pl", driver);
    for line in ["perl driver.pl", "(sleep 0.1 &); exec perl driver.pl"] {
        assert_eq!(rig.start("", line).finish().expect(0, &[]), "3\n");
    }
}

/// Expected to fail: the kernel refuses that with `EINVAL`.
#[test]
#[should_panic(expected = "driftline run: ")]
fn a_program_can_make_a_pid_namespace() {
    assert_as_with_bash(&Rig::new(), &STRICT, &["$R 'unshare -pf true'; echo $?"]);
}

#[test]
fn a_line_can_append_to_a_file_that_it_has_finished_reading() {
    assert_as_with_bash(
        &Rig::new(),
        &STRICT,
        &["seq 9 >rows; $R 'exec 3<rows; wc -l <&3' >>rows; echo $?"],
    );
}

#[test]
fn a_recipes_shell_dies_only_if_the_recipe_has() {
    let rig = Rig::new();
    for line in ["exit 143", "kill $$", "kill -KILL $$", "kill -SEGV $$", "sh -c 'kill $$'; exit"] {
        let [ours, bash] =
            [rig.command("sh"), std::process::Command::new("bash")].map(|mut shell| {
                let status =
                    shell.args(["-c", line]).current_dir(rig.path()).output().unwrap().status;
                (status.code(), status.signal())
            });
        assert_eq!(ours, bash, "{line}");
    }
}

/// No two living callers have one pid, and the tests of `cell` show that no two pids give one `$$`.
#[test]
fn the_pid_of_a_line_follows_from_its_callers() {
    let each = "echo $it >/proc/sys/kernel/ns_last_pid; driftline run \"echo \\$\\$\"";
    let script = format!("unshare -pf --mount-proc sh -c 'for it in 500 501 500; do {each}; done'");
    let pids = super::builds::bash(&Rig::new(), &script).finish().expect(0, &[]);
    assert!(matches!(Vec::from_iter(pids.lines())[..], [a, b, c] if a == c && a != b), "{pids}");
}

/// As on two hosts, each stage counts its pids by itself. The second line skips the forks that would get it there.
#[test]
fn a_later_process_can_get_the_pid_of_another_line() {
    let rig = Rig::new();
    let mut first = rig.start("", "echo $$; cat");
    let pid = first.read_line();
    let line = format!("echo $(({pid} - 1)) >/proc/sys/kernel/ns_last_pid; (echo $BASHPID); :");
    let other = rig.start("", &line).finish().expect(0, &[]);
    first.finish();
    assert_eq!(other.trim(), pid);
}

#[test]
fn run_exits_if_its_line_has_handled_an_interrupt_and_exited_with_130() {
    let rig = Rig::new();
    let mut job = rig.start("", "trap 'exit 130' INT; echo up; while :; do sleep 0.1; done");
    assert_eq!(job.read_line(), "up");
    job.signal(Signal::INT);
    assert_eq!(job.child.wait().unwrap().code(), Some(130), "it has died");
}

#[test]
fn a_long_write_that_a_signal_ends_counts_only_what_is_in_the_callers_pipe() {
    let rig = Rig::new();
    rig.write("long.py", "import os, signal\nsignal.signal(14, lambda *_: 0); signal.setitimer(0, 0.2, 0.2)\nos._exit(os.write(1, bytes(100_000)) // 1000)");
    let script = "rm -f go; mkfifo go; $R 'python3 long.py; echo $? >go' | { cat go; wc -c; }";
    assert_as_with_bash(&rig, &STRICT, &[script]);
}

#[test]
fn a_stage_moves_with_an_orphan_in_a_session_of_its_own() {
    let rig = Rig::new();
    let orphans = "(sleep 600 & echo $! >pids; sleep 600 & echo $! >>pids)";
    let look = r#"look() { for it in $(cat pids); do cut -d" " -f1,4-6 /proc/$it/stat; done; }"#;
    let wait = r#"was=$(look); echo up; cat -u; [ "$was" = "$(look)" ] && kill $(cat pids)"#;
    // The leader of the session lives, or has ended as a daemon's does.
    for line in [
        format!("setsid sh -c '{orphans}; {look}; {wait}'; exit"),
        format!("setsid sh -c '{orphans}; {look}; {wait}'"),
        format!("setsid sh -c '{orphans}'; {look}; {wait}"),
    ] {
        let mut job = rig.start("", &line);
        assert_eq!(job.read_line(), "up");
        rig.await_blocked("cat -u", libc::SYS_read);
        (0..3).for_each(|_| drop(rig.ok(&rig.move_command("setsid"))));
        job.finish().expect(0, &[]);
        rig.await_idle();
    }
}

#[test]
fn a_program_gets_the_error_of_a_full_disk() {
    assert_as_with_bash(&Rig::new(), &STRICT, &["$R 'echo one >&2; echo $?' 2>/dev/full; echo $?"]);
}

#[test]
fn its_write_there_does_not_succeed() {
    let script = "touch kept; $R '/bin/echo one && rm kept' >/dev/full || ls kept";
    assert_as_with_bash(&Rig::new(), &STRICT, &[script]);
}

/// Expected to fail: the preloaded library needs room too.
#[test]
#[should_panic(expected = "driftline run: ")]
fn a_program_loads_under_the_least_address_space_that_bash_needs() {
    let least = "for it in {1000..9000..16}; do (ulimit -v $it; exec /bin/echo ok) 2>&1 | xargs | grep -qx ok && break; done; echo $it";
    assert_as_with_bash(&Rig::new(), &STRICT, &[&format!("$R '{least}'")]);
}

#[test]
fn its_caller_may_ignore_sigchld() {
    assert_as_with_bash(
        &Rig::new(),
        &STRICT,
        &["env --ignore-signal=CHLD $R 'echo one | cat'; echo $?"],
    );
}

/// Its arguments are the command that runs a line.
const ODD_CALLER: &str = r#"
import os, pty, socket, subprocess, sys, tty
start = lambda line, to: subprocess.Popen([*sys.argv[1:], line], stdin=subprocess.DEVNULL, stdout=to)
terminal = pty.openpty()
tty.setraw(terminal[1])
for ours, theirs in [terminal, [it.detach() for it in socket.socketpair()]]:
    writers = [start(f"""perl -e 'syswrite STDOUT, "{it}" x 6000 . $/ for 1 .. 500'""", theirs) for it in "abc"]
    lines = open(ours, "rb").read(3 * 500 * 6001).splitlines()
    print(len(set(lines)), [it.wait() for it in writers])
ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
print(start("dd if=/dev/zero bs=9000 count=1", theirs).wait(), len(ours.recv(99999)))
ours, theirs = socket.socketpair()
print(start("for it in {1..100}; do echo $it; done", theirs).wait(60))
"#;

#[test]
fn a_socket_or_a_terminal_gets_each_write_whole() {
    let rig = Rig::new();
    rig.write("caller.py", ODD_CALLER);
    assert_as_with_bash(&rig, &STRICT, &["python3 caller.py $R"]);
}

#[test]
fn a_signal_ends_a_program_whose_terminal_has_stalled() {
    let rig = Rig::new();
    let caller = "import os, pty, subprocess, sys
ours, theirs = pty.openpty()
line = 'trap : TERM; dd if=/dev/zero bs=500000 count=1; echo ended >&2'
run = subprocess.Popen([*sys.argv[1:], line], stdout=theirs, stderr=subprocess.PIPE, start_new_session=True)
os.read(ours, 1); os.killpg(run.pid, 15)
print(b'ended\\n' in run.stderr); run.kill()";
    rig.write("caller.py", caller);
    assert_as_with_bash(&rig, &STRICT[..1], &["timeout 60 python3 caller.py $R"]);
}

#[test]
fn a_line_finds_that_the_pid_of_another_lives() {
    let script = r#"rm -f pid go; mkfifo pid go; $R 'echo $$ >pid; cat go; : first' &
        $R "grep -c 'firs[t]' /proc/$(cat pid)/cmdline"; echo $?; : >go; wait"#;
    assert_as_with_bash(&Rig::new(), &STRICT, &[script]);
}

#[test]
fn the_link_of_a_stream_leads_to_no_directory() {
    assert_as_with_bash(&Rig::new(), &STRICT, &["$R 'test -d $(realpath /dev/stderr)'; echo $?"]);
}

#[test]
fn the_c_librarys_own_signals_are_ignored_only_if_the_caller_ignores_them() {
    let rig = Rig::new();
    let setter = r#"#include <stdlib.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int main(int count, char **words) {
            long action[4] = {atoi(words[1])};
            for (int it = 32; it < 34; it++) syscall(SYS_rt_sigaction, it, action, 0L, 8L);
            return execvp(words[2], words + 2);
        }"#;
    rig.write("with.c", setter);
    let script =
        "cc -o with with.c; for it in 0 1; do ./with $it $R 'grep SigIgn /proc/self/status'; done";
    assert_as_with_bash(&rig, &RUNNERS, &[script]);
}

/// The first stage aborts the pipeline, which has a session of its own.
fn abort_a_pipeline(abort: &str) {
    let rig = Rig::new();
    rig.write("abort", "kill 0");
    let line = format!(
        "{{ echo one; cat began; {abort}; }} | {{ read; : >began; cat; sleep 1; echo went on; }}"
    );
    let script = format!("rm -f began; mkfifo began; setsid -w $R '{line}' | cat; echo ended");
    assert_as_with_bash(&rig, &STRICT, &[&script]);
}

#[test]
fn a_kill_of_the_process_group_ends_every_stage() {
    abort_a_pipeline("kill 0");
}

#[test]
fn so_does_one_in_a_script() {
    abort_a_pipeline("sh abort");
}

#[test]
fn an_ordinary_user_can_copy_a_file_with_its_mode_to_stdout() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 3 --users everyone"));
    let script = format!("{} run 'cp -p /etc/passwd /dev/stdout | cat'", driftline_as_nobody(&rig));
    bash(&rig, &script).finish().expect(0, &[]);
}

/// Expected to fail: the kernel refuses that flag for a FUSE file.
#[test]
#[should_panic(expected = "Operation not supported")]
fn a_write_can_ask_not_to_wait() {
    let line = r#"python3 -c 'import os; os.pwritev(1, [b"one"], -1, os.RWF_NOWAIT)' | cat"#;
    Rig::new().start("", line).finish().expect(0, &[]);
}

/// Its arguments are the command that runs a line, which it gives to a shell with job control at a terminal.
const TYPIST: &str = r#"
import os, pty, sys, time
pid, terminal = pty.fork()
if not pid: os.execvp("bash", ["bash", "--norc", "-i"])
def keys(text): os.write(terminal, text.encode())
def run(line, rest=""): keys(f"{' '.join(sys.argv[1:])} '{line}' {rest}\n")
def take(name):
    while not os.path.exists(name): time.sleep(0.02)
    print(name, open(name).read()); os.remove(name)
"#;

fn types(runners: &[&str], script: &str) {
    let rig = Rig::new();
    rig.write("typist.py", &format!("{TYPIST}{script}"));
    assert_as_with_bash(&rig, runners, &["timeout 60 python3 typist.py $R"]);
}

#[test]
fn a_line_in_the_background_goes_on_while_commands_are_typed() {
    let script = r#"
run(": >up; until rm go 2>/dev/null; do sleep 0.05; done", "&"); take("up")
keys("sleep 0.5\n: >go; wait $!; echo $? >new; mv new status\n"); take("status")"#;
    types(&RUNNERS, script);
}

#[test]
fn what_is_typed_ahead_is_left_to_the_shell() {
    types(&STRICT, r#"run(": >up; sleep 0.5"); take("up"); keys(": >typed\n"); take("typed")"#);
}

#[test]
fn a_terminal_can_be_read_again_after_ctrl_d() {
    let script = r#"
run(": >up; cat >new; echo then >>new; cat >>new; mv new both"); take("up")
keys("one\n\4two\n\4"); take("both")"#;
    types(&STRICT, script);
}

#[test]
fn a_fifo_that_has_never_had_a_writer_is_an_empty_input() {
    let rig = Rig::new();
    let caller = "import os, subprocess, sys
os.mkfifo('idle'); fifo = os.open('idle', os.O_RDONLY | os.O_NONBLOCK); os.set_blocking(fifo, True)
subprocess.run([*sys.argv[1:], 'wc -c'], stdin=fifo, timeout=60); os.remove('idle')";
    rig.write("caller.py", caller);
    assert_as_with_bash(&rig, &RUNNERS, &["python3 caller.py $R"]);
}

#[test]
fn a_directory_on_stdin_fails_no_line_that_does_not_read_it() {
    assert_as_with_bash(&Rig::new(), &STRICT, &["$R 'sleep 0.2; echo hi' </; echo $?"]);
}

/// The inner command asks the kernel itself what its output is, and would never call back a write to a regular file.
#[test]
fn a_signal_ends_a_blocked_writer_of_a_command_that_is_inside_a_line() {
    let script = r#"rm -f ended; timeout 60 $R "$R 'timeout 1 cat /dev/zero; : >ended' |
        { until [ -e ended ]; do sleep 0.1; done; cat >/dev/null; }"; echo $?"#;
    assert_as_with_bash(&Rig::new(), &STRICT[..1], &[script]);
}
