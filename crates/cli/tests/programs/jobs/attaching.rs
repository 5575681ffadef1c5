//! What `attach` and `wait` vouch for: status 0 only for all the output, and no byte twice without a word.

use super::*;
use crate::builds::bash;

/// Its stdout is not read, so it stops amid what it was given.
fn stalled_reader(rig: &Rig, id: &str) -> Job {
    let mut reader = rig.follow("attach", id);
    assert_eq!(reader.read_line(), "1");
    reader
}

fn finished_job(rig: &Rig) -> String {
    let id = rig.detach("seq 500000");
    rig.job_when(&id, |job| job["unread_bytes"] == numbers(500_000).len());
    id
}

#[test]
fn a_job_that_loses_what_a_stage_has_left_writing_fails() {
    let rig = Rig::new();
    // The stage tells its client of its first process's exit after a second.
    let id = rig.detach(&format!("{AWAIT_GO}; {{ sleep 2; echo half; sleep 600; echo rest; }} &"));
    let (node, waiter) = (rig.set_stage_apart("until"), rig.follow("wait", &id));
    rig.write("go", "");
    rig.job_when(&id, |job| job["unread_bytes"] == 5);
    rig.signal_node(&node, Signal::KILL);
    let lost = format!("was lost on node {node}");
    assert_eq!(rig.follow("attach", &id).finish().expect(125, &[&lost]), "half\n");
    waiter.finish().expect(125, &[&lost]);
    assert_eq!(rig.job_when(&id, |_| true)["state"], "failed");
}

#[test]
fn a_job_ends_when_what_it_has_left_running_lets_go_of_its_output() {
    let rig = Rig::new();
    let line = format!("{{ sleep 2; echo late; exec >&- 2>&-; {AWAIT_GO}; }} & exit 3");
    let id = rig.detach(&line);
    rig.follow("wait", &id).finish().expect(3, &[]);
    assert_eq!(rig.job_when(&id, |_| true)["unread_bytes"], 5);
    rig.write("go", "");
}

#[test]
fn an_attach_that_is_ended_by_a_signal_leaves_exactly_the_rest() {
    let rig = Rig::new();
    for signal in [Signal::INT, Signal::TERM, Signal::HUP] {
        let id = finished_job(&rig);
        let mut reader = stalled_reader(&rig, &id);
        reader.signal(signal);
        assert_eq!(reader.child.wait().unwrap().signal(), Some(signal.as_raw()));
        let (first, rest) = (reader.finish(), rig.follow("attach", &id).finish());
        assert!(text(&first.stdout) + &rest.expect(0, &[]) == numbers(500_000)[2..]);
        assert!(!rest.stderr.contains("already"), "{}", rest.stderr);
    }
}

#[test]
fn an_attach_whose_write_fails_leaves_exactly_the_rest() {
    let rig = Rig::new();
    let (id, mut limited) = (finished_job(&rig), rig.command("attach"));
    let limit = Rlimit { current: Some(100_001), maximum: None };
    // SAFETY: it makes one system call.
    unsafe { limited.pre_exec(move || Ok(setrlimit(Resource::Fsize, limit)?)) };
    let first = rig.path().join("first");
    let ended = limited.arg(&id).stdout(File::create(&first).unwrap()).output().unwrap();
    assert!(!ended.status.success());
    assert_eq!(std::fs::read_to_string(first).unwrap(), numbers(500_000)[..100_001]);
    let rest = rig.follow("attach", &id).finish();
    assert!(rest.expect(0, &["the first 100001 bytes"]) == numbers(500_000)[100_001..]);
    assert!(!rest.stderr.contains("already"), "{}", rest.stderr);
}

#[test]
fn what_a_killed_attach_may_have_printed_is_named_whichever_keeper_gave_it() {
    let rig = Rig::new();
    let id = finished_job(&rig);
    let reader = stalled_reader(&rig, &id);
    reader.signal(Signal::KILL);
    reader.finish();
    for node in rig.copies(&id, "") {
        rig.signal_node(&node, Signal::KILL);
        rig.copies(&id, &node);
    }
    let doubt = "bytes 1 to 262144 of the job's stdout may have been printed already";
    assert!(rig.follow("attach", &id).finish().expect(0, &[doubt]) == numbers(500_000));
}

#[test]
fn a_closed_stdout_costs_neither_a_jobs_output_nor_its_id() {
    let rig = Rig::new();
    let id = rig.detach("echo kept");
    let closed = |command| bash(&rig, &format!("driftline {command} >&-")).finish();
    closed(format!("attach {id}")).expect(125, &["cannot write the output"]);
    assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]), "kept\n");
    closed("run --detach true".into()).expect(125, &["stdout is closed"]);
    assert_eq!(rig.list("jobs").len(), 1);
}

/// Like bash, `run` has returned by then. A job is the way to wait for such a writer.
#[test]
fn a_plain_run_has_bashs_status_if_what_a_stage_has_left_writing_is_lost() {
    let rig = Rig::new();
    let killed = "{ echo half; kill -9 $BASHPID; echo rest; } &";
    let theirs = std::process::Command::new("bash").args(["-c", killed]).output().unwrap();
    assert_eq!((theirs.status.code(), &theirs.stdout[..]), (Some(0), &b"half\n"[..]));

    let mut run = rig.start("", "{ sleep 2; echo half; sleep 600; echo rest; } &");
    assert_eq!(run.read_line(), "half");
    rig.kill_left_running("{ sleep");
    run.finish().expect(0, &["was lost"]);

    // The same, with files in place of pipes.
    let script = "driftline run '{ echo half; sleep 600; echo rest; } &' >out 2>errors";
    crate::builds::bash(&rig, script).finish().expect(0, &[]);
    let read = |name| std::fs::read_to_string(rig.path().join(name)).unwrap();
    eventually("it has written", || read("out") == "half\n");
    rig.kill_left_running("{ echo");
    eventually("the loss is told", || read("errors").contains("was lost"));
}
