//! An operator declares a node dead: limit J.

use std::io::Read;
use std::process::{Command, Output};

use driftline_client::{Cause, Direction};
use driftline_cluster::ArbiterKind;
use driftline_faults::{Cut, Traffic};
use driftline_node::control::{Request, Response};
use serde_json::Value;

use crate::rig::{Rig, eventually};
use crate::services::start;

crate::tests! {
    a_program_that_ends_with_a_write_ahead_holds_up_no_drain,
    a_writer_whose_shutdown_was_cancelled_keeps_its_window_in_a_drain,
    what_is_kept_for_a_dead_sharer_is_freed_when_its_node_is_declared_dead,
    the_bytes_that_dead_nodes_held_are_not_called_none,
    a_drain_names_the_dead_node_for_which_it_may_wait,
    a_node_that_was_wrongly_declared_dead_keeps_its_later_bytes,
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

fn the_bytes_that_dead_nodes_held_are_not_called_none() {
    let rig = Rig::start();
    let fifo = rig.shared_fifo("kept");
    (0..3).filter(|&node| node != fifo.third).for_each(|node| rig.0.pause(node));
    let missed = eventually("a node is missed", || list(&rig, &["declare-dead"]).pop());
    let table = crate::services::ok(&rig, "declare-dead");
    assert!(table.contains("unknown") && !table.contains(" 0B"), "{table}");
    let refusal = driftline(&rig, &["declare-dead", missed["id"].as_str().unwrap()]);
    assert!(
        !refusal.status.success() && !String::from_utf8_lossy(&refusal.stderr).contains(" 0 saved")
    );
}

fn a_drain_names_the_dead_node_for_which_it_may_wait() {
    let rig = Rig::start();
    let fifo = rig.shared_fifo("kept");
    rig.0.kill(fifo.third);
    let missed = eventually("the node is missed", || list(&rig, &["declare-dead"]).pop());
    let node = missed["missed_by"][0].as_str().unwrap();
    let said = driftline(&rig, &["drain", node, "--timeout", "10s"]).stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains(&format!("declare-dead n{}", fifo.third)), "{said}");
}

fn a_node_that_was_wrongly_declared_dead_keeps_its_later_bytes() {
    let rig = start(5, ArbiterKind::Etcd);
    let knows = |count| {
        let size = |node| match rig.ask(node, Request::Info) {
            Response::Info(info) => info.roster_size,
            other => panic!("{other:?}"),
        };
        (0..4).all(|node| size(node) == count).then_some(())
    };
    rig.0.pause(4);
    eventually("its lease ends", || knows(4));
    let refusal = String::from_utf8(driftline(&rig, &["declare-dead", "n4"]).stderr).unwrap();
    assert!(refusal.contains("--discard"), "{refusal}");
    list(&rig, &["declare-dead", "--discard", "n4"]);
    rig.0.resume(4);
    eventually("it is back", || knows(5));

    let (near, far) = (rig.node(0), rig.node(4));
    let first = near.open_fifo("later", Direction::Read).unwrap();
    let writer = near.open_fifo("later", Direction::Write).unwrap();
    let second = eventually("it opens", || far.open_fifo("later", Direction::Read).ok());
    writer.send(b"saved").unwrap();
    let losses =
        || std::fs::read_to_string(rig.0.node(0).log).unwrap().matches("lost a node").count();
    let (cut, before) = (Cut::Apart { victims: vec![4], one_way: false }, losses());
    rig.0.cut(&cut, Traffic::All).unwrap();
    eventually("it is given up", || knows(4).filter(|()| losses() > before));
    drop((first, writer));
    rig.0.heal(&cut, Traffic::All).unwrap();
    let read = eventually("its read ends", || match second.receive(5) {
        Err(error) if matches!(error.cause(), Cause::CutOff | Cause::ArbiterUnavailable) => None,
        read => Some(read),
    });
    assert_eq!(&read.unwrap().unwrap().data[..], b"saved");
}

fn a_program_that_ends_with_a_write_ahead_holds_up_no_drain() {
    is_drained_behind_its_last_words(&crate::rig::role("leaver"));
}

/// The `program` fills its output's window with 300,000 zeros, writes "last words" ahead, and ends.
pub fn is_drained_behind_its_last_words(program: &Command) {
    let rig = Rig::start();
    let node = rig.node(0);
    let (mut reader, writer) = node.pipe().unwrap();
    node.spawn(program, vec![writer.into()], Some("n1")).unwrap();
    eventually("its last write waits", || {
        list(&rig, &["streams"]).into_iter().find(|it| it["outbox_bytes"] == 300_010)
    });
    let drain = driftline(&rig, &["drain", "n1", "--timeout", "10s"]);
    assert!(drain.status.success(), "the drain waits for the reader: {drain:?}");
    rig.0.kill(1);
    let mut read = Vec::new();
    reader.read_to_end(&mut read).unwrap();
    assert_eq!(&read[300_000..], b"last words");
}

#[tokio::main]
async fn a_writer_whose_shutdown_was_cancelled_keeps_its_window_in_a_drain() {
    use tokio::time::{Duration, timeout};
    let (rig, brief) = (Rig::start(), Duration::from_millis(200));
    let near = rig.node(0);
    let _reader = near.open_fifo("stalled", Direction::Read).unwrap();
    let node = driftline_client::asynchronous::Node::connect_at(rig.socket(1)).await.unwrap();
    let writer = node.open_fifo("stalled", Direction::Write).await.unwrap();
    writer.send(vec![0; 300_000]).await.unwrap();
    writer.write_ahead("more").await.unwrap();
    timeout(brief, writer.half_close(Direction::Write)).await.unwrap_err();
    driftline(&rig, &["drain", "n1", "--timeout", "3s"]);
    assert!(timeout(brief, writer.saved()).await.is_err(), "it has no window");
}
