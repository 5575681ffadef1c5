//! An operator declares a node dead: limit J.

use std::process::{Command, Output};

use serde_json::Value;

use crate::rig::{Rig, eventually};

crate::tests! {
    what_is_kept_for_a_dead_sharer_is_freed_when_its_node_is_declared_dead,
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

    let refusal = String::from_utf8(driftline(&rig, &["declare-dead", &name]).stderr).unwrap();
    assert!(refusal.contains("5 saved bytes wait") && refusal.contains("--discard"), "{refusal}");
    assert_eq!(list(&rig, &["streams"]).len(), 1);

    assert_eq!(list(&rig, &["declare-dead", "--discard", &name])[0]["id"], missed["id"]);
    eventually("the stream is freed", || list(&rig, &["streams"]).is_empty().then_some(()));
    assert!(list(&rig, &["declare-dead"]).is_empty());
}
