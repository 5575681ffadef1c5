//! Under `--kill-on-loss` no later stage sees the end of an input that was cut short.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use super::{Job, MODES, Rig, numbers};
use crate::sandbox::{eventually, text};

const LINES: usize = 3_000;
/// It also tells if the end has come to a pipe inside it.
const PUBLISHER: &str = "{ cat | { cat >/dev/null; : >inner; }; : >published; }";
const KILLED: &str = "killed before it could see the end of its input";

fn has(rig: &Rig, file: &str) -> bool {
    rig.path().join(file).exists()
}

fn await_file(rig: &Rig, file: &str) {
    eventually(file, || has(rig, file));
}

/// Says whether any stage has seen an end, and starts afresh.
fn has_published(rig: &Rig) -> bool {
    let remove = |it: &str| fs::remove_file(rig.path().join(it)).is_ok();
    remove("written");
    ["ended", "inner", "published"].map(remove).contains(&true)
}

fn kill_node_of(rig: &Rig, stage: &str) {
    rig.move_to_empty_node(stage);
    rig.signal_node(rig.stage(stage)["node"].as_str().unwrap(), Signal::KILL);
}

/// The reader begins only once its input has failed, and it has moved. It notes each line before it reads the
/// next, so all but the last are sure to be noted.
#[test]
fn a_later_stage_reads_every_saved_byte_and_is_then_killed() {
    let rig = Rig::new();
    let job = rig.start(
        "--kill-on-loss",
        &format!(
            "{{ seq {LINES}; echo last; : >written; sleep 600; }} \
             | {{ until [ -e go ]; do sleep 0.1; done; while read -r it; do echo $it >>seen; done; : >ended; }} \
             | {PUBLISHER}"
        ),
    );
    await_file(&rig, "written");
    kill_node_of(&rig, "{ seq");
    job.await_said(&["stage 2", "its input failed"], 1);
    let (mover, to) = (rig.move_command("{ until"), rig.stage("{ cat")["node"].clone());
    rig.ok(&format!("{mover} --to {}", to.as_str().unwrap()));
    rig.write("go", "");
    let ended = job.finish();
    ended.expect(125, &["was lost on node"]);
    assert_eq!(ended.stderr.matches(KILLED).count(), 2, "{}", ended.stderr);
    assert!(fs::read_to_string(rig.path().join("seen")).unwrap().starts_with(&numbers(LINES)));
    assert!(!has_published(&rig));
}

/// The stage that is lost has written nothing, is in the middle of its output, or has only to close that.
#[test]
fn no_later_stage_sees_an_end_wherever_the_loss_comes() {
    let rig = Rig::new();
    for flags in MODES.map(|it| format!("--kill-on-loss {it}")) {
        for (first, victim) in [
            ("{ : >written; sleep 600; }", "{ : >written"),
            ("{ : >written; yes; }", "{ : >written"),
            ("{ : >written; yes; }", "tr"),
            ("{ seq 9; : >written; sleep 600; }", "{ seq"),
        ] {
            let job = rig.start(&flags, &format!("{first} | tr y n | {PUBLISHER}"));
            await_file(&rig, "written");
            job.await_said(&["started on"], 3);
            rig.ok(&format!("kill {}", rig.stage(victim)["id"].as_str().unwrap()));
            job.finish().expect(125, &["stage 3", KILLED]);
            assert!(!has_published(&rig), "{flags}: {victim} of {first}");
        }
    }
}

#[test]
fn nor_does_one_of_a_job() {
    let rig = Rig::new();
    let mut detach = rig.command("run --detach --kill-on-loss");
    detach.arg(format!("{{ seq 9; : >written; sleep 600; }} | {PUBLISHER}")).stdin(Stdio::null());
    let id = text(&detach.output().unwrap().stdout);
    await_file(&rig, "written");
    kill_node_of(&rig, "{ seq");
    rig.fails(&format!("wait {id}"), 125, &["stage 1"]);
    assert!(!has_published(&rig));
}

#[test]
fn nor_does_one_that_reads_a_fifo() {
    let rig = Rig::new();
    for (mode, fifo) in MODES.into_iter().zip(["strict", "buffered"]) {
        let reader = rig.start(&format!("--kill-on-loss {mode} --stdin-fifo {fifo}"), PUBLISHER);
        let writer =
            rig.start(&format!("--stdout-fifo {fifo}"), "{ seq 9; : >written; sleep 600; }");
        await_file(&rig, "written");
        rig.ok(&format!("kill {}", rig.stage("{ seq")["id"].as_str().unwrap()));
        writer.finish().expect(125, &[]);
        reader.finish().expect(125, &[KILLED]);
        assert!(!has_published(&rig), "{fifo}");
    }
}

#[test]
fn nor_does_one_after_a_stage_that_a_drain_ends() {
    let rig = Rig::new();
    let line = format!("{{ seq 9; : >written; sleep 600; }} | {PUBLISHER}");
    let job = rig.start("--kill-on-loss --no-moves", &line);
    await_file(&rig, "written");
    let node = rig.stage("{ seq")["node"].clone();
    rig.ok(&format!("drain {} --deadline 0s", node.as_str().unwrap()));
    job.finish().expect(122, &[KILLED]);
    assert!(!has_published(&rig));
}

#[test]
fn without_a_loss_the_result_is_bashs() {
    let rig = Rig::new();
    for line in [
        "seq 50000 | sort -r | { cat >tmp && mv tmp final; cksum <final; }",
        "yes | head -n 3 | wc -l",
        "true | cat | wc -c",
        "{ seq 3; exit 7; } | tac",
        "{ seq 3; exit 137; } | tac",
    ] {
        let mut bash = Command::new("bash");
        bash.args(["-o", "pipefail", "-c", line]).current_dir(rig.path());
        let expected = bash.output().unwrap();
        for mode in MODES {
            let ended = rig.start(&format!("--kill-on-loss {mode}"), line).finish();
            let printed = ended.expect(expected.status.code().unwrap(), &[]);
            assert_eq!((printed, ended.stderr), (text(&expected.stdout), String::new()), "{line}");
        }
    }
}

fn nft(rules: &str) {
    assert!(Command::new("nft").arg(rules).status().unwrap().success());
}

/// For half a second the last stage's node hears only the first stage's, so its signal comes after the end of its input.
#[test]
fn nor_does_one_of_a_line_that_is_interrupted_or_a_job_that_is_cancelled() {
    let rig = Rig::new();
    let line = "{ trap ': >written; exit' INT TERM; : >set; while :; do sleep 0.05; done; } | { : >began; cat >/dev/null; : >published; }";
    for is_job in [false, true] {
        let id =
            is_job.then(|| text(&rig.command("run --detach").arg(line).output().unwrap().stdout));
        let running = id.is_none().then(|| rig.start("", line));
        let [first, last] = [("set", "{ trap"), ("began", "{ : >began")].map(|(file, stage)| {
            await_file(&rig, file);
            fs::remove_file(rig.path().join(file)).unwrap();
            rig.move_to_empty_node(stage);
            let name = rig.stage(stage)["node"].clone();
            let node = rig.list("nodes").into_iter().find(|it| it["name"] == name).unwrap();
            node["address"].as_str().unwrap().split_once(':').unwrap().0.to_owned()
        });
        // The last stage's node is about to lose the arbiter, through which a command finds its job.
        let name = rig.stage("{ trap")["node"].as_str().unwrap().to_owned();
        let beside_first = format!("cluster/sockets/{name}.clients");
        nft(&format!(
            "add table ip late; add chain ip late in {{ type filter hook input priority 0; }};
            add rule ip late in ip daddr {last} ip saddr != {first} drop"
        ));
        running.iter().for_each(|it| it.signal(Signal::INT));
        let cancel = id.map(|id| {
            let mut cancel = rig.command(&format!("jobs cancel {id}"));
            Job::start(cancel.env("DRIFTLINE_SOCKET", &beside_first))
        });
        await_file(&rig, "written");
        std::thread::sleep(std::time::Duration::from_millis(500));
        nft("delete table ip late");
        running.into_iter().chain(cancel).for_each(|it| drop(it.finish()));
        assert!(!has_published(&rig), "as a job: {is_job}");
    }
}

/// The command's first process, which hears its signals, stands still as its input ends.
#[test]
fn nor_does_the_first_stage_if_the_same_interrupt_has_ended_its_callers_pipe() {
    let rig = Rig::new();
    let mut job = rig.start("", "{ : >began; cat >/dev/null; : >published; }");
    await_file(&rig, "began");
    job.signal(Signal::STOP);
    let stat = format!("/proc/{}/stat", job.child.id());
    eventually("it has stopped", || fs::read_to_string(&stat).unwrap().contains(") T "));
    job.signal(Signal::INT);
    job.child.stdin = None;
    std::thread::sleep(std::time::Duration::from_millis(500));
    job.signal(Signal::CONT);
    assert_eq!(job.finish().status, 130);
    assert!(!has_published(&rig));
}

#[test]
fn a_signal_for_a_whole_line_passes_over_a_process_that_has_become_another_user() {
    let rig = crate::shell::open_to_all();
    let source = r#"void say(int signal) { write(2, "signalled\n", 10); }
        int main() { setresuid(0, 0, 0), signal(10, say), signal(2, 0), dprintf(2, "as %d\n", getuid()); for (;;) pause(); }"#;
    rig.write("other.c", source);
    let mut command = crate::as_nobody(&rig, "run");
    let make = Command::new("sh")
        .args(["-c", "cc -w -o other other.c && chmod 4755 other"])
        .current_dir(rig.path())
        .status();
    assert!(make.unwrap().success());
    let line = "{ trap 'echo heard >&2' USR1; ./other & read -r _; kill -USR1 0; echo sent >&2; until wait; do :; done; } | { trap '' USR1; cat; }";
    let mut job = Job::start(command.arg(line));
    job.await_said(&["as 0"], 1);
    job.feed(b"\n");
    job.await_said(&["sent"], 1);
    job.signal(Signal::USR1);
    job.await_said(&["heard"], 2);
    // As Ctrl-C at a terminal does, this ends it too.
    job.signal(Signal::INT);
    assert_eq!(job.finish().stderr, "as 0\nheard\nsent\nheard");
}
