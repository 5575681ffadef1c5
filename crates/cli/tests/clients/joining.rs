//! A cluster has one `give-up`, in whatever order its nodes reach the arbiter.

use std::process::Stdio;

use driftline_cluster::ClusterDir;
use driftline_node::control::Request;
use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{NODES, PATIENCE, Rig, Running, eventually};
use crate::security::by_hand;
use crate::services::ok;

crate::tests! {
    a_node_with_another_give_up_is_refused,
    so_is_one_that_is_the_first_at_a_restarted_arbiter,
}

fn a_node_with_another_give_up_is_refused() {
    let rig = Rig::on_etcd("");
    let (mut node, _) = dissenter(&rig);
    assert_refused(&rig, rig.run(0, &mut node));
}

fn so_is_one_that_is_the_first_at_a_restarted_arbiter() {
    let rig = Rig::on_etcd("");
    let (mut node, dir) = dissenter(&rig);
    let signal_all = |signal| {
        for (_, pid) in rig.0.daemon_pids() {
            kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        }
    };
    signal_all(Signal::STOP);
    rig.0.kill_arbiter();
    rig.0.restart_arbiter().unwrap();
    let node = rig.run(0, &mut node);
    eventually("it joins", || dir.client("far").ok()?.info(PATIENCE).ok());
    signal_all(Signal::CONT);
    assert_refused(&rig, node);
}

fn dissenter(rig: &Rig) -> (std::process::Command, ClusterDir) {
    let (pki, dir) = (ClusterDir::new(rig.0.dir()).pki(), rig.0.dir().join("far"));
    ok(rig, &format!("certs --out {} far", pki.display()));
    let flags = format!("--give-up 30s --dir {0} --state-dir {0}/state", dir.display());
    let mut node = by_hand(rig, "far", &pki, &flags);
    node.stderr(Stdio::piped());
    (node, ClusterDir::new(&dir))
}

#[track_caller]
fn assert_refused(rig: &Rig, mut node: Running) {
    let status = eventually("it stops", || node.0.try_wait().unwrap());
    let said = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
    assert!(!status.success() && said.contains("a cluster can have only one value"), "{said}");
    (0..NODES).for_each(|other| _ = rig.ask(other, Request::Info));
}
