//! Nodes' true load, and what `run` and `balance` make of it.
//!
//! The nodes share their cores, so whatever else the machine does weighs on all of them alike.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::sandbox::{eventually, text};
use crate::{Job, Rig};

const SPIN: &str = "while :; do :; done";

/// Three busy stages on n1, whose commands are processes of n0.
fn crowd(rig: &Rig) -> Vec<Job> {
    let others = ["n2", "n3", "n4", "n5"];
    others.iter().for_each(|node| drop(rig.ok(&format!("cordon {node}"))));
    eventually("n0 knows of the cordons", || (0..8).all(|_| starts_on(rig, "n1")));
    let jobs: Vec<_> = (0..3).map(|_| start(rig, SPIN)).collect();
    jobs.iter().for_each(|job| _ = job.await_said(&["started on n1"], 1));
    others.iter().for_each(|node| drop(rig.ok(&format!("uncordon {node}"))));
    eventually("n1 shows its demand", || number(&rig.list("nodes n1")[0]["programs_demand"]) > 2.5);
    jobs
}

fn start(rig: &Rig, line: &str) -> Job {
    let dir = driftline_cluster::ClusterDir::new(&rig.path().join("cluster"));
    let socket = driftline_local::socket_beside(&dir.socket("n0"));
    Job::start(rig.command("run --verbose").arg(line).env(driftline_local::SOCKET_VARIABLE, socket))
}

fn starts_on(rig: &Rig, node: &str) -> bool {
    let job = start(rig, "true");
    job.await_said(&["started on"], 1);
    let is_there = !job.said(&[&format!("started on {node}")]).is_empty();
    job.finish().expect(0, &[]);
    is_there
}

fn end(jobs: Vec<Job>) {
    jobs.iter().for_each(|job| job.signal(Signal::TERM));
    jobs.into_iter().for_each(|job| drop(job.finish()));
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

#[test]
fn a_busy_node_shows_its_load_and_is_passed_over() {
    let rig = Rig::new();
    let jobs = crowd(&rig);
    let busiest = &rig.json("top --sort cpu --count 1")["nodes"][0];
    assert_eq!(busiest["name"], "n1");
    assert!(number(&busiest["load"]) * number(&busiest["cores"]) > 2.0, "{busiest}");
    for field in ["programs_cpu", "programs_memory_bytes", "free_memory_bytes"] {
        assert!(number(&busiest[field]) > 0.0, "{busiest}");
    }
    // By chance it would get eight. It can still get one when no other node answers in time.
    let there = (0..40).filter(|_| starts_on(&rig, "n1")).count();
    assert!(there <= 3, "{there}");
    end(jobs);
}

#[test]
fn balance_spreads_busy_stages_over_the_open_living_nodes_and_rests() {
    let rig = Rig::new();
    let jobs = crowd(&rig);
    rig.ok("cordon n0");
    rig.ok("cordon n2");
    rig.signal_node("n3", Signal::KILL);
    let balancer = Job::start(&mut rig.command("balance --json"));
    eventually("each open node has one", || {
        let mut counts = BTreeMap::<_, u32>::new();
        for stage in rig.list("ps").iter().filter(|it| it["command"] == SPIN) {
            *counts.entry(stage["node"].as_str().unwrap().to_owned()).or_default() += 1;
        }
        counts == ["n1", "n4", "n5"].map(|node| (node.to_owned(), 1)).into()
    });
    // Longer than a stage must stay before its second move.
    thread::sleep(Duration::from_secs(7));
    balancer.signal(Signal::INT);
    let lines = text(&balancer.finish().stdout);
    let moves = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(moves.filter(|it| it["outcome"] == "completed").count(), 2, "{lines}");
    end(jobs);
}

#[test]
fn idle_workers_are_not_taken_for_load() {
    let rig = Rig::new();
    rig.ok("serve --detach --listen 127.0.0.1:0 --workers 24 -- cat");
    let jobs = crowd(&rig);
    let balancer = Job::start(&mut rig.command("balance"));
    eventually("a busy stage has left n1", || {
        rig.list("ps").iter().any(|it| it["command"] == SPIN && it["node"] != "n1")
    });
    balancer.signal(Signal::INT);
    balancer.finish();
    end(jobs);
}
