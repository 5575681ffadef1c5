//! What a shell's user expects of `run`: its surroundings, signals, and errors.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use super::{Job, MODES, NOBODY, Rig, as_nobody};
use crate::sandbox::{Sandbox, eventually, text};

#[test]
fn stages_have_the_callers_directory_environment_and_stderr() {
    let rig = Rig::new();
    fs::create_dir(rig.path().join("here")).unwrap();
    let mut command = rig.command("run");
    command.arg("echo $COLOUR ${TMPDIR%/*} | { cat; pwd; echo oh >&2; }");
    command.env("COLOUR", "sea green").env_remove("TMPDIR").current_dir(rig.path().join("here"));
    let ended = Job::start(&mut command).finish();
    assert_eq!(ended.expect(0, &[]), format!("sea green /run/dl\n{}/here\n", rig.path().display()));
    assert_eq!(ended.stderr, "oh");
}

/// What `run` and bash make of a line: its output and its status.
fn by_run_and_by_bash(rig: &Rig, line: &str, variable: (&str, &str)) -> [(String, i32); 2] {
    let mut bash = Command::new("bash");
    bash.args(["-o", "pipefail", "-c"]).current_dir(rig.path());
    [rig.command("run"), bash].map(|mut command| {
        let ended = Job::start(command.arg(line).env(variable.0, variable.1)).finish();
        (text(&ended.stdout), ended.status)
    })
}

#[test]
fn a_line_means_what_it_does_to_bash() {
    let rig = Rig::new();
    fs::create_dir(rig.path().join("sub")).unwrap();
    rig.write("greeting", "echo hello");
    for (line, variable) in [
        ("cat <<'END' | (\ntouch ran\nEND\nwc -l )", ("A", "")),
        ("sh -c 'echo out; echo err >&2' >file |& wc -l", ("A", "")),
        ("# None is good.\n! echo a | grep b", ("A", "")),
        ("setsid sh -c 'exit 3' | cat", ("A", "")),
        ("cd sub && ls | wc -l", ("CDPATH", ".")),
        ("true | wc -l", ("BASH_ENV", "./greeting")),
    ] {
        let [ours, theirs] = by_run_and_by_bash(&rig, line, variable);
        assert_eq!(ours, theirs, "{line}");
    }
    assert!(!rig.path().join("ran").exists());
}

#[test]
fn a_stage_can_start_a_session_of_its_own() {
    let rig = Rig::new();
    rig.write("detach.py", "import os; os.setsid()");
    let [ours, theirs] = by_run_and_by_bash(&rig, "python3 detach.py | cat", ("A", ""));
    assert_eq!(theirs.1, 0);
    assert_eq!(ours, theirs, "a stage can start a session");
}

#[test]
fn each_stage_has_a_node_of_its_own() {
    let rig = Rig::new();
    let job = rig.start("", "cat | tac | rev");
    job.await_said(&["started on"], 3);
    let nodes = ["cat", "tac", "rev"].map(|stage| rig.stage(stage)["node"].to_string());
    assert_eq!(std::collections::BTreeSet::from(nodes).len(), 3);
    job.finish().expect(0, &[]);
}

pub fn open_to_all() -> Rig {
    Rig::with(|sandbox| sandbox.command("up --detach --nodes 3 --users everyone"))
}

#[test]
fn stages_run_as_the_caller_and_gain_nothing_by_moving() {
    let rig = open_to_all();
    let mut command = as_nobody(&rig, "run --verbose --churn 20");
    let stage = "id -u; cat /dev/stdin; id -G >/dev/stdout; \
                 grep -cE '^Cap(Inh|Prm|Eff|Amb):.0+$' /proc/$$/status; cat /etc/shadow";
    let job = Job::start(command.arg(stage));
    job.await_moves(2);
    assert_eq!(job.finish().expect(1, &["Permission denied"]), format!("{NOBODY}\n{NOBODY}\n4\n"));
}

#[test]
fn a_move_reopens_files_with_the_users_rights() {
    let rig = open_to_all();
    rig.write("secret", "");
    let job = Job::start(as_nobody(&rig, "run").arg("cat 3<secret"));
    rig.await_blocked("cat", libc::SYS_read);
    // The mode stays as it was, since CRIU would notice that.
    assert!(Command::new("chmod").arg("700").arg(rig.path()).status().unwrap().success());
    std::os::unix::fs::chown(rig.path(), Some(0), Some(0)).unwrap();
    super::moves::stays(&rig, job, "cat", &["CRIU failed"]);
}

#[test]
fn signals_reach_every_stage_even_one_that_is_blocked_writing() {
    let rig = Rig::new();
    for flags in MODES {
        for (signal, status) in [(Signal::INT, 130), (Signal::TERM, 143)] {
            let job = rig.start(flags, "yes | sleep 600");
            rig.await_blocked("yes", libc::SYS_write);
            job.signal(signal);
            job.finish().expect(status, &[]);
        }
        let mut job = rig.start(
            flags,
            "trap 'echo caught; exit 9' USR1; echo ready; while :; do sleep 0.1; done",
        );
        assert_eq!(job.read_line(), "ready");
        job.signal(Signal::USR1);
        assert_eq!(job.finish().expect(9, &[]), "caught\n");
    }
}

#[test]
fn a_stopped_pipeline_stays_stopped_through_a_move_and_then_goes_on() {
    let rig = Rig::new();
    let job = rig.start("", "seq 1000000 | cat");
    rig.await_blocked("seq 1000000", libc::SYS_write);
    job.signal(Signal::TSTP);
    let is_stopped =
        || rig.processes().iter().any(|it| it.command.trim() == "seq 1000000" && it.stopped);
    eventually("it stops", is_stopped);
    rig.ok(&rig.move_command("seq"));
    assert!((0..5).all(|_| is_stopped()));
    job.signal(Signal::CONT);
    assert!(job.finish().expect(0, &[]) == super::numbers(1_000_000));
}

#[test]
fn the_last_stage_gets_sigpipe_when_the_caller_stops_reading() {
    let rig = Rig::new();
    for flags in MODES {
        let mut job = rig.start(flags, "yes");
        assert_eq!(job.read_line(), "y");
        job.child.stdout = None;
        job.finish().expect(141, &[]);
    }
}

#[test]
fn bad_input_gets_a_shells_message_and_status() {
    let rig = Rig::new();
    rig.write("plain", "");
    for (pipeline, status, phrase) in [
        ("true | no-such-program | cat", 127, "no-such-program: command not found"),
        ("./plain | cat", 126, "Permission denied"),
        ("touch ran | | cat", 2, "syntax error"),
        ("touch ran | grep 'x", 2, "unexpected EOF"),
        ("touch ran; true | | cat", 2, "syntax error"),
        ("cd nowhere && touch ran | touch ran", 1, "No such file or directory"),
        ("true | cat >nowhere/file", 1, "No such file or directory"),
    ] {
        assert_eq!(rig.start("", pipeline).finish().expect(status, &[phrase]), "");
    }
    assert!(!rig.path().join("ran").exists());

    let mut command = std::process::Command::new("sh");
    command
        .args(["-c", "mkdir gone; cd gone; rmdir ../gone; exec \"$0\" --dir ../cluster run true"]);
    command.arg(rig.command("").get_program()).current_dir(rig.path());
    Job::start(&mut command).finish().expect(125, &["directory", "No such file"]);

    rig.fails("run", 2, &["<PIPELINE>"]);
    rig.fails("run --churn 0 true", 2, &["--churn"]);
    rig.fails("serve --listen 127.0.0.1:0 -- no-such-program", 127, &["command not found"]);
    rig.fails("serve --listen 192.0.2.1:80 -- cat", 1, &["cannot listen on 192.0.2.1:80"]);
}

#[test]
fn a_cluster_that_is_down_is_said_to_be() {
    let sandbox = Sandbox::new();
    sandbox.fails("run true", 125, &["driftline up"]);
    sandbox.fails("serve --listen 127.0.0.1:0 -- cat", 1, &["driftline up"]);
}

#[test]
fn the_user_is_told_once_of_stages_that_wait_mostly_for_small_writes() {
    let rig = Rig::new();
    let job = rig.start("", "dd if=/dev/zero bs=7 | dd bs=7 | cat >/dev/null");
    job.await_said(&["waiting for small writes", "for each 7 bytes", "--buffered-writes"], 1);
    // Long enough for each stage to report again.
    std::thread::sleep(std::time::Duration::from_secs(3));
    job.signal(Signal::TERM);
    assert_eq!(job.finish().stderr.matches("small writes").count(), 1);
}
