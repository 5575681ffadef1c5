//! A node, or `run` itself, is killed in the middle of a pipeline.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};

use super::{Job, MODES, Rig, numbers};
use crate::sandbox::eventually;

/// Notes in a file how many of its writes have returned.
const COUNTER: &str = "
import os
returned = os.open('returned', os.O_WRONLY | os.O_CREAT)
for count in range(1, 10**9):
    os.write(1, b'%99d\\n' % count)
    os.pwrite(returned, b'%20d' % count, 0)
";

fn kill_and_expect_report(rig: &Rig, job: &Job, stage: &str, number: usize) {
    let node = rig.stage(stage)["node"].as_str().unwrap().to_owned();
    rig.signal_node(&node, Signal::KILL);
    let killed = Instant::now();
    let reported =
        job.await_said(&[&format!("stage {number} (`{stage}"), &format!("lost on node {node}")], 1);
    assert!(reported - killed < Duration::from_secs(5), "{:?}", reported - killed);
}

/// The stage that follows reads all along, or only once the loss has been reported.
fn every_returned_write_arrives(reader: &str, least: usize) {
    let rig = Rig::new();
    rig.write("counter.py", COUNTER);
    let mut job = rig.start("", &format!("python3 counter.py | {reader} | cat"));
    job.collect();
    let returned =
        || fs::read_to_string(rig.path().join("returned")).ok()?.trim().parse::<usize>().ok();
    eventually("it has written a lot", || returned() > Some(least));
    rig.move_to_empty_node("python3");
    kill_and_expect_report(&rig, &job, "python3", 1);
    rig.write("go", "");
    let ended = job.finish();
    let output = ended.expect(125, &[]);
    let (arrived, returned) = (output.lines().count(), returned().unwrap());
    assert!(arrived >= returned, "{arrived} of {returned}: {}", ended.stderr);
    assert!(output.lines().zip(1..).all(|(line, count)| line == format!("{count:99}")));
}

#[test]
fn every_returned_write_reaches_a_stage_that_keeps_reading() {
    every_returned_write_arrives("cat", 1_000);
}

#[test]
fn every_returned_write_reaches_a_stage_that_reads_late() {
    every_returned_write_arrives("{ until [ -e go ]; do sleep 0.1; done; cat; }", 3_500);
}

#[test]
fn a_lost_stage_fails_the_pipeline_though_the_others_succeed() {
    for flags in MODES {
        let rig = Rig::new();
        let mut job = rig.start(flags, "true | { echo up; sleep 600; } | { cat; echo survived; }");
        assert_eq!(job.read_line(), "up");
        kill_and_expect_report(&rig, &job, "{ echo up", 2);
        assert_eq!(job.finish().expect(125, &[]), "survived\n");
    }
}

#[test]
fn a_writer_whose_reader_is_lost_gets_a_broken_pipe() {
    let rig = Rig::new();
    let job = rig.start("", "yes | sleep 600");
    rig.await_blocked("yes", libc::SYS_write);
    kill_and_expect_report(&rig, &job, "sleep", 2);
    job.finish().expect(125, &["stage 1 (`yes`)", "its output failed"]);
}

#[test]
fn a_stage_dies_with_its_node_and_never_sees_a_false_end() {
    let rig = Rig::new();
    let job = rig.start("", "read -r line; : >acted");
    job.await_said(&["started on"], 1);
    eventually("it reads", || rig.processes().iter().any(|it| it.command.starts_with("/bin/bash")));
    kill_and_expect_report(&rig, &job, "read", 1);
    assert!(!rig.processes().iter().any(|it| it.command.starts_with("/bin/bash")));
    job.finish().expect(125, &[]);
    assert!(!rig.path().join("acted").exists());
}

/// A recipe's input is a FUSE file. The program would have only a moment to act, so each way of
/// dying is tried several times.
#[test]
fn nor_does_a_recipe_when_its_caller_or_its_node_is_killed() {
    for round in 0..12 {
        let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 3"));
        rig.write("recipe", "read -r line; : >acted");
        let job = Job::start(rig.command("sh --verbose -c").arg("exec bash recipe"));
        rig.await_blocked("bash recipe", libc::SYS_read);
        if round % 2 == 0 {
            job.signal(Signal::KILL);
        } else {
            rig.signal_node(rig.stage("exec bash")["node"].as_str().unwrap(), Signal::KILL);
        }
        eventually("the recipe is gone", || rig.calls("bash recipe").is_empty());
        assert!(!rig.path().join("acted").exists(), "in round {round}");
        job.signal(Signal::KILL);
        job.finish();
    }
}

/// The warden is stopped, so that the recipe has all the time that it needs.
#[test]
fn nor_does_it_on_a_node_that_may_not_make_namespaces() {
    let rig = Rig::with(|sandbox| {
        let up = sandbox.command("up --detach --nodes 3");
        let script = "echo 0 >/proc/sys/user/max_pid_namespaces && exec \"$@\"";
        let mut confined = Command::new("unshare");
        confined.args(["-Urm", "sh", "-c", script, "sh"]).arg(up.get_program()).args(up.get_args());
        confined.envs(up.get_envs().filter_map(|(name, value)| Some((name, value?))));
        confined.current_dir(sandbox.path());
        confined
    });
    rig.write("recipe", "read -r line; : >acted");
    let job = Job::start(rig.command("sh --verbose -c").arg("exec bash recipe"));
    rig.await_blocked("bash recipe", libc::SYS_read);
    let stage = rig.stage("exec bash");
    let warden = Pid::from_raw(stage["pid"].as_i64().unwrap() as i32).unwrap();
    let paused = super::Paused::new(warden);
    rig.signal_node(stage["node"].as_str().unwrap(), Signal::KILL);
    eventually("the recipe is gone", || rig.calls("bash recipe").is_empty());
    drop(paused);
    job.signal(Signal::KILL);
    job.finish();
    assert!(!rig.path().join("acted").exists(), "the recipe has not acted");
}

#[test]
fn the_stages_die_with_run_or_with_its_node() {
    let rig = Rig::new();
    let job = rig.start("", "yes | sleep 600");
    rig.await_blocked("yes", libc::SYS_write);
    job.signal(Signal::KILL);
    job.finish();
    rig.await_idle();

    let job = rig.start("", "yes | sleep 600");
    rig.await_blocked("yes", libc::SYS_write);
    let home = rig.stage("driftline")["node"].as_str().unwrap().to_owned();
    rig.signal_node(&home, Signal::KILL);
    job.finish().expect(125, &["stage 2", &format!("own node, {home}")]);
}

#[test]
fn a_node_that_dies_amid_moves_never_makes_a_stage_act_twice() {
    let round = |round: usize| {
        let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 4"));
        let flags = format!("--churn 100 {}", MODES[round % 2]);
        let mut job =
            rig.start(&flags, "while echo $((++n)) >>acts; do echo $n; sleep 0.002; done | cat");
        job.collect();
        job.await_moves(5 + round);
        let home = rig.stage("driftline")["node"].clone();
        let victim = rig.list("nodes").into_iter().filter(|it| it["name"] != home).nth(round % 3);
        rig.signal_node(victim.unwrap()["name"].as_str().unwrap(), Signal::KILL);
        // By then a loss has ended the pipeline, or there was none.
        std::thread::sleep(Duration::from_secs(7));
        job.signal(Signal::TERM);
        let ended = job.finish();
        let output = ended.expect(if ended.stderr.contains("lost") { 125 } else { 143 }, &[]);
        for text in [output, fs::read_to_string(rig.path().join("acts")).unwrap()] {
            assert!(text == numbers(text.lines().count()), "{}", ended.stderr);
        }
    };
    std::thread::scope(|scope| (0..6).for_each(|index| _ = scope.spawn(move || round(index))));
}
