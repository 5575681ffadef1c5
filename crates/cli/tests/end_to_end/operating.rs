//! A cluster from `up`, used as an operator would use it.

use std::time::{Duration, Instant};

use driftline::sample::{Tally, tally};
use driftline_cluster::ClusterDir;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::sandbox::{Sandbox, eventually, text};

const ERROR_DELAY_MAX: Duration = Duration::from_secs(5);

fn id(object: &Value) -> &str {
    object["id"].as_str().unwrap()
}

fn read_by(sandbox: &Sandbox, sink: &Value, node: &str) -> Tally {
    let mut client = ClusterDir::new(&sandbox.path().join("cluster")).client(node).unwrap();
    tally(&mut client, id(sink).parse().unwrap()).unwrap()
}

#[test]
fn listings_follow_a_move() {
    let sandbox = Sandbox::with_cluster(5);
    let nodes = sandbox.list("nodes");
    assert_eq!(
        nodes.iter().map(|it| &it["name"]).collect::<Vec<_>>(),
        ["n0", "n1", "n2", "n3", "n4"]
    );
    assert_eq!(
        nodes.iter().map(|it| &it["zone"]).collect::<Vec<_>>(),
        ["z0", "z1", "z2", "z3", "z0"]
    );

    let stages = sandbox.list("spawn --on n0,n1");
    let listed = sandbox.ok("ps");
    let short_id = listed.lines().last().unwrap().split(' ').next().unwrap();
    assert_ne!(short_id, id(&stages[1]));
    assert_eq!(sandbox.json(&format!("move {short_id} --to n4"))["id"], stages[1]["id"]);

    let sink = &sandbox.list("ps")[1];
    assert_eq!(json!([sink["id"], sink["node"], sink["moves"]]), json!([stages[1]["id"], "n4", 1]));
    let [stream] = &sandbox.list("streams")[..] else { panic!("there is one pipe") };
    assert_eq!(stream["holder"], "n4");
    assert_eq!(
        stream["writers"],
        json!([{ "process": stages[0]["id"], "node": "n0", "attached": true }])
    );
    assert_eq!(
        stream["readers"],
        json!([{ "process": stages[1]["id"], "node": "n4", "attached": true }])
    );
}

#[test]
fn killing_the_nodes_that_stages_left_disturbs_nothing() {
    let sandbox = Sandbox::with_cluster(6);
    let stages = sandbox.list("spawn --on n0,n1,n2 --rate 500");
    for (position, stage) in stages.iter().enumerate() {
        sandbox.ok(&format!("move {} --to n{}", id(stage), position + 3));
        sandbox.signal_node(&format!("n{position}"), Signal::KILL);
    }
    // Whatever was harmed has said so by now, and has exited.
    std::thread::sleep(ERROR_DELAY_MAX + Duration::from_secs(1));
    let before = read_by(&sandbox, &stages[2], "n5");
    eventually("more is read", || {
        read_by(&sandbox, &stages[2], "n5").records > before.records + 500
    });
    assert_eq!(read_by(&sandbox, &stages[2], "n5").wrong, 0);
    assert_eq!(sandbox.list("ps").len(), 3);
    assert_eq!(sandbox.list("nodes").iter().filter(|node| node["state"] == "down").count(), 3);
}

#[test]
fn a_pipeline_whose_node_is_killed_ends_in_time() {
    let sandbox = Sandbox::with_cluster(3);
    sandbox.ok("spawn --on n0,n1,n2");
    sandbox.signal_node("n1", Signal::KILL);
    let killed = Instant::now();
    eventually("both neighbours exit", || {
        let asked = killed.elapsed();
        let gone = sandbox.list("ps").is_empty();
        assert!(gone || asked < ERROR_DELAY_MAX, "they still ran after {asked:?}");
        gone
    });
}

#[test]
fn a_closed_stdout_is_no_error() {
    let sandbox = Sandbox::with_cluster(2);
    for arguments in ["nodes", "ps --json", "demo"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = sandbox.command(arguments).stdout(writer).output().unwrap();
        assert_eq!((output.status.code(), text(&output.stderr)), (Some(0), String::new()));
    }
}

#[test]
fn the_demo_verifies_its_output() {
    let sandbox = Sandbox::new();
    let shown = sandbox.ok("demo --duration 2s");
    assert!(shown.contains("Verified:") && !shown.contains('\x1b'), "{shown}");
    assert!(sandbox.processes().is_empty());
}

/// Linux shares the cores out by session, and each stage has one.
#[test]
fn each_node_weighs_as_much_as_a_stage_with_the_scheduler() {
    let sandbox = Sandbox::with_cluster(3);
    for node in sandbox.list("nodes") {
        let pid = rustix::process::Pid::from_raw(node["pid"].as_i64().unwrap() as i32);
        assert_eq!(rustix::process::getsid(pid).ok(), pid);
    }
}
