//! Under a long `give-up`, real work outlasts a pause or a partition, and the wait is reported.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::builds::bash;
use super::{Job, Rig};
use crate::sandbox::eventually;

/// Longer than a node's lease at the arbiter, too.
const OUTAGE: Duration = Duration::from_secs(12);
/// It runs until the file `go` exists, and notes in `count` how far it has come.
const SOURCE: &str =
    "{ n=0; until [ -e go ]; do echo $((++n)); echo $n >count; sleep 0.01; done; }";
const CHECK: &str = "awk '$1 != NR { exit 1 } END { print NR }'";

#[derive(Clone, Copy)]
enum Fault {
    Pause,
    Partition,
}

fn patient_rig() -> Rig {
    Rig::with(|sandbox| sandbox.command("up --detach --nodes 8 --give-up 30s"))
}

fn nft(rules: &str) {
    assert!(Command::new("nft").arg(rules).status().unwrap().success());
}

/// Strikes the node for `OUTAGE`, and for as long as `meanwhile` takes.
fn outage(rig: &Rig, name: &str, fault: Fault, meanwhile: impl FnOnce()) {
    let node = rig.list("nodes").into_iter().find(|node| node["name"] == name).unwrap();
    let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    let ip = node["address"].as_str().unwrap().split(':').next().unwrap();
    match fault {
        Fault::Pause => kill_process(pid, Signal::STOP).unwrap(),
        Fault::Partition => nft(&format!(
            "add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}; \
             add rule ip cut out ip saddr {ip} drop; add rule ip cut out ip daddr {ip} drop"
        )),
    }
    let began = Instant::now();
    meanwhile();
    thread::sleep(OUTAGE.saturating_sub(began.elapsed()));
    match fault {
        Fault::Pause => kill_process(pid, Signal::CONT).unwrap(),
        Fault::Partition => nft("delete table ip cut"),
    }
}

/// Returns the name of a node that has this stage and no other process.
fn set_apart(rig: &Rig, stage: &str) -> String {
    rig.move_to_empty_node(stage);
    rig.stage(stage)["node"].as_str().unwrap().to_owned()
}

fn count(rig: &Rig) -> String {
    fs::read_to_string(rig.path().join("count")).unwrap()
}

fn a_pipeline_outlasts(fault: Fault) {
    let rig = patient_rig();
    let mut events = Job::start(&mut rig.command("events --json"));
    let run = rig.start("", &format!("{SOURCE} | cat | {CHECK}"));
    let node = set_apart(&rig, "cat");
    let mut await_event = |event: &str| loop {
        let line: Value = serde_json::from_str(&events.read_line()).unwrap();
        assert_ne!(line["event"], "lost");
        if line["event"] == event && line["peer"] == *node {
            break;
        }
    };
    outage(&rig, &node, fault, || {
        run.await_said(&[&format!("stage 2 (`cat`) waits: node {node} does not answer")], 1);
        await_event("unreachable");
        thread::scope(|scope| {
            scope
                .spawn(|| assert!(rig.list("streams").iter().any(|it| it["unreachable"] == *node)));
            let status: Value = serde_json::from_slice(&rig.run("status --json").stdout).unwrap();
            assert!(status["unreachable"].as_array().unwrap().contains(&node.clone().into()));
        });
    });
    run.await_said(&["stage 2 (`cat`) goes on"], 1);
    await_event("reachable");
    rig.write("go", "");
    assert_eq!(run.finish().expect(0, &[]), count(&rig));
    events.signal(Signal::KILL);
}

#[test]
fn a_pipeline_outlasts_a_pause() {
    a_pipeline_outlasts(Fault::Pause);
}

#[test]
fn a_pipeline_outlasts_a_partition() {
    a_pipeline_outlasts(Fault::Partition);
}

#[test]
fn a_killed_daemon_still_fails_its_line() {
    let rig = patient_rig();
    let run = rig.start("", "sleep 600 | cat");
    rig.signal_node(&set_apart(&rig, "sleep"), Signal::KILL);
    let killed = Instant::now();
    assert!(run.await_said(&["was lost"], 1) - killed < Duration::from_secs(5));
    run.finish().expect(125, &[]);
}

#[test]
fn a_job_outlasts_a_partition_and_a_pause() {
    let rig = patient_rig();
    let run = rig.command("run --detach").arg(format!("{SOURCE} | {CHECK}")).output().unwrap();
    let id = crate::sandbox::text(&run.stdout).trim().to_owned();
    let (attached, node) =
        (Job::start(&mut rig.command(&format!("attach {id}"))), set_apart(&rig, "awk"));
    outage(&rig, &node, Fault::Partition, || _ = attached.await_said(&["waits for"], 1));
    eventually("it runs", || rig.list("jobs").iter().any(|it| it["state"] == "running"));
    let keeper = rig.list("jobs")[0]["copies"][0].as_str().unwrap().to_owned();
    outage(&rig, &keeper, Fault::Pause, || {});
    rig.write("go", "");
    assert_eq!(attached.finish().expect(0, &[]), count(&rig));
}

#[test]
fn a_recipe_that_is_cut_off_is_held_and_then_finishes_its_target() {
    let rig = patient_rig();
    rig.write("Makefile", &format!("out:\n\t@{} >out", SOURCE.replace('$', "$$")));
    let make = bash(&rig, "make SHELL=driftline");
    let node = set_apart(&rig, "{ n=0");
    outage(&rig, &node, Fault::Partition, || {
        make.await_said(&["does not answer"], 1);
        eventually("the recipe is held", || {
            let before = count(&rig);
            thread::sleep(Duration::from_secs(1));
            before == count(&rig)
        });
    });
    rig.write("go", "");
    make.finish().expect(0, &[]);
    assert_eq!(bash(&rig, &format!("{CHECK} out")).finish().expect(0, &[]), count(&rig));
}

#[test]
fn a_doors_connection_outlasts_a_partition_and_a_pause() {
    let rig = patient_rig();
    let mut serve = Job::start(&mut rig.command("serve --listen 127.0.0.1:0 --workers 1 -- cat"));
    let mut client = BufReader::new(TcpStream::connect(serve.read_line()).unwrap());
    let expect_echo = |client: &mut BufReader<TcpStream>| {
        let mut line = String::new();
        client.read_line(&mut line).unwrap();
        assert_eq!(line, "hello\n");
    };
    client.get_mut().write_all(b"hello\n").unwrap();
    expect_echo(&mut client);
    let node = set_apart(&rig, "cat");
    for fault in [Fault::Partition, Fault::Pause] {
        outage(&rig, &node, fault, || client.get_mut().write_all(b"hello\n").unwrap());
        expect_echo(&mut client);
    }
    drop(client);
    serve.signal(Signal::TERM);
    serve.finish();
}
