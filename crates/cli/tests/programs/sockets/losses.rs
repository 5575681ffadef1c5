//! The last row of the table of endings in `docs/sockets.md`. The two sides are `losses.py`.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::cluster;
use super::endings::{DECLARED, DOOR, SIDES, await_file, start_both};
use crate::{Rig, eventually};

const SCRIPT: &str = "/usr/bin/python3 -B losses.py";
const SERVER: usize = 0;
const CLIENT: usize = 1;
const ANCHOR: [&str; 2] = ["", "run"];
const RESETS: &str = "reset reset reset reset";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    NodeDies,
    /// The node on which the client has connected.
    AnchorDies,
}

/// Moves each stage to a node that has nothing else, before and after its last bytes.
fn seen(family: &str, hosts: [&str; 2], victim: usize, fault: Fault) -> String {
    let rig = cluster("--nodes 7");
    rig.write("endings.py", include_str!("endings.py"));
    rig.write("losses.py", include_str!("losses.py"));
    let jobs =
        start_both(&rig, hosts, family, |words| format!("{SCRIPT} {words} {}", SIDES[victim]));
    let command = |side: usize| format!("{SCRIPT} {}", SIDES[side]);
    await_file(&rig, "client.begun");
    (!hosts[CLIENT].is_empty()).then(|| isolate(&rig, &command(CLIENT)));
    rig.write("connect", "");
    await_file(&rig, "client.connected");
    let origin =
        (fault == Fault::AnchorDies).then(|| stage(&rig, &command(CLIENT))["node"].clone());
    for step in ["connected", "acted"] {
        SIDES.iter().for_each(|side| await_file(&rig, &format!("{side}.{step}")));
        (0..2).filter(|&it| !hosts[it].is_empty()).for_each(|it| isolate(&rig, &command(it)));
        rig.write("act", "");
    }
    match fault {
        Fault::Kill if hosts[victim].is_empty() => jobs[victim].signal(Signal::KILL),
        Fault::Kill => {
            let pid = stage(&rig, &command(victim))["pid"].as_i64().unwrap();
            kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
        }
        Fault::AnchorDies => rig.signal_node(origin.unwrap().as_str().unwrap(), Signal::KILL),
        Fault::NodeDies => {
            rig.signal_node(stage(&rig, &command(victim))["node"].as_str().unwrap(), Signal::KILL)
        }
    }
    rig.write("observe", "");
    await_file(&rig, &format!("{}.observed", SIDES[1 - victim]));
    (hosts == DOOR).then(|| jobs[SERVER].signal(Signal::TERM));
    rig.write("leave", "");
    jobs.into_iter().for_each(|it| drop(it.finish()));
    fs::read_to_string(rig.path().join(format!("{}.seen", SIDES[1 - victim]))).unwrap()
}

fn stage(rig: &Rig, command: &str) -> serde_json::Value {
    let mut found = None;
    eventually("it is listed", || {
        found = super::endings::stages(rig, command).pop();
        found.is_some()
    });
    found.unwrap()
}

fn isolate(rig: &Rig, command: &str) {
    let (processes, nodes) = (rig.list("ps"), rig.list("nodes"));
    let empty = nodes.iter().rfind(|node| processes.iter().all(|it| it["node"] != node["name"]));
    let (id, to) = (stage(rig, command)["id"].clone(), &empty.unwrap()["name"]);
    rig.ok(&format!("move {} --to {}", id.as_str().unwrap(), to.as_str().unwrap()));
}

fn each_is(expected: &str, family: &str, hosts: [&str; 2], victim: usize) {
    let of_anchor = (hosts == ANCHOR).then_some(Fault::AnchorDies);
    for fault in [Fault::Kill, Fault::NodeDies].into_iter().chain(of_anchor) {
        assert_eq!(seen(family, hosts, victim, fault), expected, "{fault:?}");
    }
}

#[test]
fn each_resets_a_tcp_server() {
    each_is(RESETS, "tcp", ANCHOR, CLIENT);
}

#[test]
fn each_is_to_a_unix_server_what_any_clients_death_is() {
    let plain = seen("unix", ["", ""], CLIENT, Fault::Kill);
    assert_eq!(plain, "end end reset reset");
    each_is(&plain, "unix", ANCHOR, CLIENT);
}

#[test]
fn the_loss_of_its_anchor_resets_a_client() {
    for family in ["tcp", "unix"] {
        assert_eq!(seen(family, ANCHOR, SERVER, Fault::AnchorDies), RESETS, "{family}");
    }
}

#[test]
fn each_resets_the_server_at_a_declared_path() {
    each_is(RESETS, "unix", DECLARED, CLIENT);
}

#[test]
fn each_resets_the_client_at_a_declared_path() {
    each_is(RESETS, "unix", DECLARED, SERVER);
}

#[test]
fn each_resets_the_client_at_a_door() {
    each_is(RESETS, "tcp", DOOR, SERVER);
}
