//! An operator declares a node dead: limit J.

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use driftline_client::Framing;
use driftline_node::control::Client;
use serde_json::Value;

use crate::rig::{PATIENCE, Rig, eventually};

crate::tests! {
    what_is_kept_for_a_dead_sharer_is_freed_when_its_node_is_declared_dead,
    a_drain_names_the_dead_nodes_that_it_waits_for_and_ends_when_they_are_declared_dead,
}

fn driftline(rig: &Rig, words: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftline"));
    command.arg("--dir").arg(rig.0.dir()).args(words).arg("--json").output().unwrap()
}

fn list(rig: &Rig, words: &[&str]) -> Vec<Value> {
    let output = driftline(rig, words);
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn what_is_kept_for_a_dead_sharer_is_freed_when_its_node_is_declared_dead() {
    let rig = Rig::start();
    let fifo = rig.shared_fifo("kept");
    let name = rig.0.node(fifo.third).name;
    for (word, reason) in [(&*name, "is on the roster"), ("nobody", "no node misses")] {
        let output = driftline(&rig, &["declare-dead", word]);
        let is_explained = String::from_utf8_lossy(&output.stderr).contains(reason);
        assert!(!output.status.success() && is_explained, "{output:?}");
    }

    rig.0.kill(fifo.third);
    let missed = eventually("the node is missed", || list(&rig, &["declare-dead"]).pop());
    assert_eq!(missed["node"], *name);
    drop(fifo);
    eventually("the processes end", || list(&rig, &["ps"]).is_empty().then_some(()));
    assert_eq!(list(&rig, &["streams"]).len(), 1);

    assert_eq!(list(&rig, &["declare-dead", &name])[0]["id"], missed["id"]);
    eventually("the stream is freed", || list(&rig, &["streams"]).is_empty().then_some(()));
    assert!(list(&rig, &["declare-dead"]).is_empty());
}

fn a_drain_names_the_dead_nodes_that_it_waits_for_and_ends_when_they_are_declared_dead() {
    let rig = Rig::start();
    let [(near, sender), (_far, _receiver)] = rig.connected(0, 1, Framing::Messages);
    let (reader, writer) = near.pipe().unwrap();
    writer.send(b"saved").unwrap();
    sender.send_with(b"the reader", &[reader.as_ref()]).unwrap();
    [reader, writer, sender].into_iter().for_each(|end| end.close().unwrap());
    near.exit().unwrap();
    let control = |node| Client::connect(&rig.0.node(node).socket).unwrap();
    let standby = control(0).info(PATIENCE).unwrap().identity.id;
    eventually("the pipe follows its reader", || {
        let held = control(1).inboxes(PATIENCE).unwrap();
        held.iter().any(|it| it.queued_bytes == 5 && it.mirrors == [standby]).then_some(())
    });
    rig.0.kill(1);

    let mut drain = Command::new(env!("CARGO_BIN_EXE_driftline"));
    let mut drain = rig.run(0, drain.args(["drain", "n0"]).stderr(Stdio::piped()));
    let mut progress = BufReader::new(drain.0.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().ends_with("`driftline declare-dead n1`")));
    list(&rig, &["declare-dead", "n1"]);
    assert!(drain.0.wait().unwrap().success());
}
