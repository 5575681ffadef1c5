//! A pid is called dead only if that is known, and `kill 0` reaches a whole pipeline.

use std::process::{Command, Stdio};

use super::builds::{bash, driftline_as_nobody};
use super::callers::{STRICT, assert_as_with_bash};
use super::shell::open_to_all;
use super::signals::compile_with;
use super::{Job, Rig, as_nobody, state};
use crate::sandbox::eventually;

/// No kernel gives this one out, though only just.
const UNKNOWN: &str = "4194304";
/// Asks in the way of Go, by `pidfd_open` and then by `kill`.
const ASKER: &str = "int main(int count, char **words) { int pid = atoi(words[1]);
    return puts(syscall(434, pid, 0) < 0 && errno == ESRCH || kill(pid, 0) ? \"dead\" : \"alive\") < 0; }";

#[test]
fn a_line_finds_another_lines_process_alive_until_that_is_killed() {
    let script = r#"rm -f pid go; mkfifo -m 666 pid go
        $R 'sleep 600 & echo $! >pid; cat go; kill -9 $!; wait' 2>/dev/null &
        pid=$(cat pid); $R "kill -0 $pid; echo \$?"; : >go; wait
        if [ -e /proc/$pid ]; then echo 1; else $R "kill -0 $pid; echo \$?"; fi"#;
    let rig = open_to_all();
    let nobodys = format!("{} run", driftline_as_nobody(&rig));
    assert_as_with_bash(&rig, &[STRICT[0], STRICT[1], &nobodys], &[script]);
}

#[test]
fn so_it_does_after_both_have_moved() {
    for rig in [open_to_all as fn() -> Rig, Rig::by_criu] {
        let rig = rig();
        let mut holder = rig.start("", "echo $$; cat");
        let pid = holder.read_line();
        let asker = rig.start("", &format!("read; kill -0 {pid}"));
        rig.ok(&rig.move_command("echo"));
        rig.ok(&rig.move_command("read"));
        asker.finish().expect(0, &[]);
        holder.finish().expect(0, &[]);
    }
}

#[test]
fn no_signal_reaches_that_process_and_another_user_may_not_even_try() {
    let rig = open_to_all();
    let mut holder = rig.start("", "echo $$; cat");
    let pid = holder.read_line();
    rig.start("", &format!("kill -9 {pid}")).finish().expect(1, &["not permitted"]);
    let stranger = Job::start(as_nobody(&rig, "run").arg(format!("kill -0 {pid}")));
    stranger.finish().expect(1, &["not permitted"]);
    holder.finish().expect(0, &[]);
}

/// The second line skips the forks that would get it to the first one's pid.
#[test]
fn a_lines_own_ended_child_is_gone_though_another_line_has_its_pid() {
    let rig = Rig::new();
    let mut holder = rig.start("", "echo $$; cat");
    let pid = holder.read_line();
    let line =
        format!("echo $(({pid} - 1)) >/proc/sys/kernel/ns_last_pid; : & wait; echo $!; kill -0 $!");
    assert_eq!(rig.start("", &line).finish().expect(1, &["No such process"]).trim(), pid);
    holder.finish().expect(0, &[]);
}

/// Skips the forks that would get a line to this pid. The node looks at a line's pids when that asks about one.
fn skip_to(pid: &str) -> String {
    format!("echo $(({pid})) >/proc/sys/kernel/ns_last_pid; : & wait $!; kill -0 $! 2>/dev/null")
}

#[test]
fn a_line_finds_a_living_process_though_it_gave_that_pid_out_long_ago() {
    let rig = Rig::new();
    let line = format!("{}; sleep 600 & echo $!; cat; kill $!", skip_to("10000"));
    let mut holder = rig.start("", &line);
    let (pid, [low, high]) = (holder.read_line(), ["400", "20000"].map(skip_to));
    rig.start("", &format!("{low}; {high}; kill -0 {pid}")).finish().expect(0, &[]);
    holder.finish().expect(0, &[]);
}

#[test]
fn its_own_job_stays_ended_after_many_forks_and_a_move() {
    let rig = with_another_machine();
    let (near, far) = (skip_to("$job % 20000 + 400"), skip_to("$job % 20000 + 5000"));
    let line = format!(
        "sleep 600 & job=$!; {near}; kill $job; wait; {far}; echo ended; read; kill -0 $job"
    );
    let mut job = rig.start("", &line);
    assert_eq!(job.read_line(), "ended");
    rig.ok(&rig.move_command("sleep"));
    job.finish().expect(1, &["No such process"]);
}

/// Expected to fail: the warden has not seen so brief a child, and forgets its number. It may see a few of these.
#[test]
#[should_panic(expected = "an ended child lives")]
fn so_do_its_brief_children() {
    let rig = with_another_machine();
    let line = format!(
        "{}; for _ in {{1..200}}; do : & wait $!; all+=($!); done; {}
        for it in ${{all[@]}}; do kill -0 $it 2>/dev/null && echo $it; done; echo asked",
        skip_to("10000"),
        skip_to("20000")
    );
    let ended = rig.start("", &line).finish();
    assert!(ended.stdout.starts_with(b"asked"), "an ended child lives: {}", ended.stderr);
    ended.expect(0, &[]);
}

#[test]
fn any_program_finds_the_processes_of_other_lines_and_of_plain_shells() {
    let rig = Rig::new();
    compile_with(&rig, "asker", ASKER, &["-static"]);
    let of_line = r#"rm -f pid go; mkfifo pid go; $R 'echo $$ >pid; cat go' & $R "./asker $(cat pid)"; : >go; wait"#;
    let of_shell = r#"$R "./asker $$; kill -0 $$; echo \$?""#;
    let of_nobody = format!("$R './asker {UNKNOWN}; kill -0 {UNKNOWN}; echo $?'");
    assert_as_with_bash(&rig, &STRICT, &[of_line, of_shell, &of_nobody]);
}

#[test]
fn so_it_does_on_a_node_that_is_not_root() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let start = |line: &str| Job::start(as_nobody(&rig, "run --buffered-writes").arg(line));
    let mut holder = start("echo $$; cat");
    start(&format!("kill -0 {}", holder.read_line())).finish().expect(0, &[]);
    start(&format!("kill -0 {}", holder.child.id())).finish().expect(0, &[]);
    holder.finish().expect(0, &[]);
}

/// One more node has an address that is not of the loopback network, and takes no stage.
fn with_another_machine() -> Rig {
    let rig = Rig::new();
    add_machine(&rig, "far", "10.9.0.2");
    rig.ok("cordon far");
    rig
}

fn add_machine(rig: &Rig, name: &str, address: &str) {
    bash(rig, &format!("ip address add {address}/32 dev lo")).finish().expect(0, &[]);
    rig.ok(&format!("certs --out cluster/pki {name}"));
    let arbiter = rig.json("status")["arbiter"][0]["address"].as_str().unwrap().to_owned();
    let mut node: Command = rig.command(&format!(
        "node --name {name} --listen {address}:0 --arbiter {arbiter} --allow-root --shared-paths / \
         --cacert cluster/pki/ca.pem --cert cluster/pki/{name}.pem --key cluster/pki/{name}.key"
    ));
    let mut node = node.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    std::thread::spawn(move || node.wait());
    eventually("it joins", || {
        rig.list("nodes").iter().any(|it| it["name"] == name && it["state"] == "up")
    });
}

#[test]
fn a_pid_that_another_machine_may_have_lives_and_fails_the_line_unless_a_flag_says() {
    let rig = with_another_machine();
    compile_with(&rig, "asker", ASKER, &["-static"]);
    let named = format!("process {UNKNOWN}");
    for line in
        [format!("./asker {UNKNOWN}"), format!("kill -0 {UNKNOWN} && echo alive || echo dead")]
    {
        assert_eq!(
            rig.start("", &line).finish().expect(125, &[&named, "--unknown-pids"]),
            "alive\n"
        );
        for answer in ["alive", "dead"] {
            let ended = rig.start(&format!("--unknown-pids {answer}"), &line).finish();
            assert_eq!(ended.expect(0, &[]).trim(), answer);
        }
    }
    rig.start("", &format!("kill {UNKNOWN}")).finish().expect(125, &[&named, "not permitted"]);
    let wait = format!("while kill -0 {UNKNOWN}; do sleep 0.1; done");
    rig.start("", &wait).finish().expect(125, &["asking again"]);
    let known = "$R 'sleep 0.2 & while kill -0 $!; do sleep 0.05; done; kill -0 99999999; echo $?' 2>/dev/null";
    assert_as_with_bash(&rig, &STRICT, &[known]);
}

/// Ways to look for the process whose pid is in the file `pid`. Each succeeds only if it finds that.
const LOOKUPS: [&str; 11] = [
    "test -d /proc/$(<pid)",
    "test -r /proc/$(<pid)/stat",
    "grep -q sleep /proc/$(<pid)/cmdline",
    "grep -qx Tgid:.$(<pid) /proc/$(<pid)/status",
    "readlink -f /proc/$(<pid)/exe | grep -q sleep",
    "ls /proc/$(<pid)/task",
    "(p=$(<pid); cd /proc; cat ./$p/comm)",
    "ps -o pid=,comm= -p $(<pid) | grep -w $(<pid).sleep",
    "ps $(<pid)",
    "pgrep -F pid",
    "/usr/bin/python3 -c \"import os; os.stat(\\\"$(<pid)\\\", dir_fd=os.open(\\\"/proc\\\", 0))\"",
];

/// A script that runs the line while `holder` has a `sleep`, whose pid is in the file `pid`.
fn beside_a_sleeper(holder: &str, line: &str) -> String {
    format!(
        r#"rm -f began go; mkfifo began go
        {holder} 'sleep 600 & until grep -q ^sleep /proc/$!/comm; do :; done
            echo $! >pid; : >began; cat go; kill $!' &
        cat began; $R '{line}'; : >go; wait"#
    )
}

#[test]
fn proc_and_ps_show_the_process_of_another_line_or_a_plain_shell_and_no_other() {
    let rig = Rig::new();
    let all = LOOKUPS.map(|it| format!("{{ {it}; }} >/dev/null 2>&1; echo $?;")).concat();
    let script = |holder| beside_a_sleeper(holder, &all);
    let of_nobody = format!("echo {UNKNOWN} >pid; $R '{all}'");
    assert_as_with_bash(&rig, &STRICT, &[&script("$R"), &script("bash -c"), &of_nobody]);
}

#[test]
fn a_line_that_looks_there_for_a_pid_of_another_machine_ends_before_it_can_act() {
    let rig = with_another_machine();
    rig.write("pid", UNKNOWN);
    for lookup in LOOKUPS {
        let line = format!("{{ {lookup}; }} >/dev/null 2>&1 || echo stale");
        let named = format!("process {UNKNOWN}");
        assert_eq!(rig.start("", &line).finish().expect(125, &[&named, "--unknown-pids"]), "");
        assert_eq!(rig.start("--unknown-pids dead", &line).finish().expect(0, &[]), "stale\n");
    }
    let ordinary =
        "sleep 0 & wait; ps -p $!; test -d /proc/$!; ps aux --width 4194304; ps -u 4194304
        top -bn1; pgrep -f 4194304; ls -l /proc/[0-9]*/; test -e 4194304; true";
    rig.start("", ordinary).finish().expect(0, &[]);
}

/// Only a stage that has moved has the server with pid 4, and only a masked one has both.
#[test]
fn a_line_may_look_for_the_servers_that_it_has_listed_on_another_node() {
    let line = "test -e /proc/4; test -e /proc/5; ps -p 4,5; true";
    with_another_machine().start("", line).finish().expect(0, &[]);
}

/// `start-stop-daemon` takes a process whose program it cannot find for a stranger's.
#[test]
fn so_does_one_that_may_not_read_what_it_wants_of_a_living_process() {
    let rig = open_to_all();
    let pid = std::process::id();
    let line = format!("test -d /proc/{pid} && echo alive; readlink /proc/{pid}/exe || echo stale");
    let ended = Job::start(as_nobody(&rig, "run").arg(line)).finish();
    assert_eq!(ended.expect(125, &[&format!("process {pid}")]), "alive\n");
}

/// It asks as the preloaded library does, for a plain process and for another line's.
#[test]
fn the_directory_of_a_process_leads_nowhere_else_and_a_sandbox_gets_none() {
    let rig = open_to_all();
    let source = r#"int main(int count, char **words) {
        if (count > 2 && (chroot(words[2]) || chdir("/"))) return 1;
        int way = syscall(3, 0xd21f71c0, 0, atoi(words[1]));
        if (way <= 0 || faccessat(way, "status", 0, 0)) return puts("nothing") < 0;
        return puts(faccessat(way, "../../etc/passwd", 0, 0) ? "the process" : "all files") < 0; }"#;
    compile_with(&rig, "climber", source, &["-static"]);
    let mut holder = Job::start(as_nobody(&rig, "run").arg("echo $$; cat"));
    for pid in [holder.read_line(), holder.child.id().to_string()] {
        let line = format!("./climber {pid}; unshare -Ur ./climber {pid} /usr");
        let ended = Job::start(as_nobody(&rig, "run").arg(line)).finish();
        assert_eq!(ended.expect(0, &[]), "the process\nnothing\n");
    }
    holder.finish().expect(0, &[]);
}

/// Looks in the way of Go. It says whether the path exists, what kind of file it is, and how its text begins.
const GOS_FINDER: &str = r#"#include <sys/stat.h>
int main(int count, char **words) {
    struct stat found = {0}; char text[6] = "";
    long exists = syscall(SYS_faccessat, -100L, words[1], F_OK);
    syscall(SYS_newfstatat, -100L, words[1], &found, 0);
    read(syscall(SYS_openat, -100L, words[1], O_RDONLY | O_CLOEXEC), text, 5);
    return printf("%ld %o %s\n", exists, found.st_mode, text) < 0; }"#;

#[test]
fn a_program_of_go_finds_the_process_of_another_line_or_a_plain_shell_in_proc_and_no_other() {
    let rig = Rig::new();
    compile_with(&rig, "finder", GOS_FINDER, &["-static"]);
    let all = ["", "/cmdline", "/comm", "/status"]
        .map(|it| format!("./finder /proc/$(<pid){it};"))
        .concat();
    let of_nobody = format!("echo {UNKNOWN} >pid; $R '{all} ./finder /proc/self/comm'");
    let [of_line, of_shell] = ["$R", "bash -c"].map(|holder| beside_a_sleeper(holder, &all));
    assert_as_with_bash(&rig, &STRICT, &[&of_line, &of_shell, &of_nobody]);
}

#[test]
fn it_ends_before_it_can_act_where_nothing_true_can_be_shown() {
    let rig = with_another_machine();
    compile_with(&rig, "finder", GOS_FINDER, &["-static"]);
    let (elsewhere, private) = (
        format!("./finder /proc/{UNKNOWN}"),
        format!("./finder /proc/{}/maps", std::process::id()),
    );
    assert_eq!(rig.start("", &elsewhere).finish().expect(125, &["--unknown-pids"]), "");
    assert_eq!(rig.start("--unknown-pids dead", &elsewhere).finish().expect(0, &[]), "-1 0 \n");
    assert_eq!(rig.start("", &private).finish().expect(125, &["lives outside"]), "");
}

/// Expected to fail: the kernel tells nobody of a lookup that fails in `/proc`.
#[test]
#[should_panic(expected = "driftline run: ")]
fn a_static_program_finds_a_plain_process_in_proc() {
    let rig = Rig::new();
    let source = "int main(int count, char **words) { return access(words[1], 0) != 0; }";
    compile_with(&rig, "finder", source, &["-static"]);
    assert_as_with_bash(&rig, &STRICT[..1], &[r#"$R "./finder /proc/$$"; echo $?"#]);
}

/// It has heard of all the others at once as it joined, and of none since.
#[test]
fn so_it_is_on_the_node_that_has_joined_last() {
    let rig = with_another_machine();
    let job = rig.start("", &format!("read; kill -0 {UNKNOWN}"));
    let command = rig.move_command("read");
    add_machine(&rig, "last", "10.9.0.3");
    rig.ok(&format!("{command} --to last"));
    job.finish().expect(125, &["on last", "--unknown-pids"]);
}

/// With the preloaded library it does not even look.
#[test]
fn a_jvm_may_ask_about_its_stale_files() {
    let rig = with_another_machine();
    let line = format!(
        "mkdir -pm 755 /tmp/hsperfdata_root; head -c 32768 /dev/zero >/tmp/hsperfdata_root/{UNKNOWN}
         java -version && env -i java -version; status=$?; rm -f /tmp/hsperfdata_root/{UNKNOWN}; exit $status"
    );
    rig.start("", &line).finish().expect(0, &[]);
}

/// Each of the others would act on the end of its stream. `$LINE` has the pipeline.
const ABORTED: &str = r#"
    rm -f began? acted*; mkfifo -m 666 began1 began2 began3
    export LINE="{ : >began1; yes; : >acted1; } | { cat began? >/dev/null; echo half; $ABORT; } |
        { : >began3; cat; : >acted3; } | { : >began2; cat; : >acted4; }"
    "#;

fn expect_all_stages_to_die(rig: &Rig, abort: &str, runs: &[&str]) {
    for run in ["bash -c \"$LINE\""].iter().chain(runs) {
        let script = format!(
            "ABORT='{abort}'{ABORTED}setsid -w {run} 2>&1 >/dev/null | cat >&2; echo acted*"
        );
        assert_eq!(bash(rig, &script).finish().expect(0, &[]), "acted*\n", "{run}: {abort}");
    }
}

#[test]
fn a_kill_of_the_process_group_ends_every_stage_before_any_sees_a_stream_end() {
    let rig = Rig::new();
    compile_with(&rig, "abort", "int main() { kill(0, SIGKILL); }", &["-static"]);
    compile_with(&rig, "by_number", "int main() { killpg(getpgrp(), SIGHUP); }", &[]);
    let runs = [
        r#"driftline run "$LINE""#,
        r#"driftline run --buffered-writes --churn 20 "$LINE""#,
        r#"driftline attach $(driftline run --detach "$LINE" </dev/null)"#,
    ];
    for abort in ["kill 0", "./abort", "./by_number"] {
        expect_all_stages_to_die(&rig, abort, &runs);
    }
}

#[test]
fn so_it_does_without_namespaces() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let run = format!("{} run --buffered-writes --no-moves \"$LINE\"", driftline_as_nobody(&rig));
    expect_all_stages_to_die(&rig, "kill 0", &[&run]);
}

/// The reader blocks the signal, so the kernel counts each one.
#[test]
fn each_stage_has_had_such_a_signal_once_when_the_call_returns() {
    let rig = Rig::new();
    let start = "import os, signal, sys; signal.pthread_sigmask(signal.SIG_BLOCK, [40])";
    rig.write(
        "sender.py",
        &format!(
            "{start}; open('began').read()\nfor _ in range(20): os.kill(0, 40); print(flush=True)"
        ),
    );
    let count = "count = 0\nwhile signal.sigtimedwait([40], 0): count += 1\nprint(count)";
    rig.write(
        "counter.py",
        &format!("{start}; open('began', 'w').close(); sys.stdin.read()\n{count}"),
    );
    let script = "rm -f began; mkfifo began; trap '' 40
        setsid -w $R '/usr/bin/python3 sender.py | /usr/bin/python3 counter.py'";
    assert_as_with_bash(&rig, &["driftline run", "driftline run --churn 20"], &[script]);
}

#[test]
fn a_group_of_a_stages_own_is_spared_that() {
    let script = "setsid -w $R 'timeout 0.1 sleep 600 | { cat; echo went on; }'; echo $?";
    assert_as_with_bash(&Rig::new(), &["driftline run"], &[script]);
}

/// It would lose the node's filter, and with that its `kill 0` and its answers about pids. One thread's is enough.
#[test]
fn a_stage_stays_while_it_has_a_sandbox_and_finds_other_processes() {
    let rig = Rig::new();
    let code = format!(
        "allow = ctypes.create_string_buffer(struct.pack('HBBI', 6, 0, 0, 0x7fff0000))
def confined():
    assert libc.prctl(22, 2, struct.pack('HP', 1, ctypes.addressof(allow))) == 0
    pause(); os.kill({}, 0); print('alive')",
        std::process::id()
    );
    let stays = |job: Job| {
        rig.fails(&rig.move_command(state::COMMAND), 1, &["seccomp sandbox"]);
        assert_eq!(job.finish().expect(0, &[]), "alive\n");
    };
    for call in ["confined()", "import threading; threading.Thread(target=confined).start()"] {
        stays(state::start_by(&rig, rig.command("run"), &format!("{code}\n{call}")));
        let mut job = rig.start("", &format!("{} | cat", state::COMMAND));
        assert_eq!(job.read_line(), "ready");
        stays(job);
    }
}
