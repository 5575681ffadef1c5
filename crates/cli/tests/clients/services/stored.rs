//! The services that an earlier release has left on a node's disk start in this one.
//!
//! The release with protocol 39 wrote the files in `format-1/`, and that with protocol 46 those in
//! `format-1-at-protocol-46/`. Never write them anew.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;

use super::*;

crate::tests! {
    a_stored_service_runs_and_a_stored_removal_is_known,
    so_it_is_with_those_of_protocol_46,
    stored_stderr_becomes_a_plain_file,
}

macro_rules! stored {
    ($path:literal) => {
        include_bytes!($path).as_slice()
    };
}

/// Restarts the node with these files in that part of its state directory.
fn restart_with(rig: &Rig, node: usize, part: &str, files: &[(&str, &[u8])]) -> std::path::PathBuf {
    rig.0.kill(node);
    let directory = ClusterDir::new(rig.0.dir()).state(&format!("n{node}")).join(part);
    DirBuilder::new().recursive(true).mode(0o700).create(&directory).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.join(name), bytes).unwrap());
    rig.0.restart(node).unwrap();
    directory
}

fn await_kept(rig: &Rig, workers: usize) {
    let is_whole = |it: &Value| it["ready"] == workers && it["doors"][0]["state"] == "open";
    let service = eventually("it runs", || list(rig).pop().filter(is_whole));
    assert_eq!((&service["name"], &service["desired"]), (&"kept".into(), &workers.into()));
    let answer = io::read_to_string(connect(([127, 0, 0, 1], 7000).into()).unwrap());
    assert_eq!(answer.unwrap(), "stored\n");
}

fn a_stored_service_runs_and_a_stored_removal_is_known() {
    let rig = start(3, ArbiterKind::Embedded);
    let kept = ("0.kept.msgpack", stored!("format-1/0.kept.msgpack"));
    let gone = ("0.gone.msgpack", stored!("format-1/0.gone.msgpack"));
    let directory = restart_with(&rig, 0, "services", &[kept, gone]);
    await_kept(&rig, 3);
    eventually("the register has the removal", || (!directory.join(gone.0).exists()).then_some(()));
    assert_eq!(list(&rig).len(), 1);

    ok(&rig, "service update kept -- echo updated");
    let answer = io::read_to_string(connect(([127, 0, 0, 1], 7000).into()).unwrap());
    assert_eq!(answer.unwrap(), "updated\n");
}

/// Disks from before the upgrade come back too, and undo nothing from before it or after.
fn so_it_is_with_those_of_protocol_46() {
    let rig = start(3, ArbiterKind::Embedded);
    let kept = ("0.kept.msgpack", stored!("format-1-at-protocol-46/0.kept.msgpack"));
    let gone = ("0.gone.msgpack", stored!("format-1-at-protocol-46/0.gone.msgpack"));
    let backup = ("0.gone.msgpack", stored!("format-1-at-protocol-46/0.gone.backup.msgpack"));
    let directory = restart_with(&rig, 0, "services", &[kept, gone]);
    await_kept(&rig, 2);
    let await_end = |(name, _), port: u16| {
        eventually("its copy goes", || {
            assert!(TcpStream::connect(("127.0.0.1", port)).is_err(), "it is back");
            (!directory.join::<&str>(name).exists()).then_some(())
        })
    };
    await_end(gone, 7002);
    ok(&rig, "service scale kept 1");
    restart_with(&rig, 0, "services", &[kept, backup]);
    await_end(backup, 7002);
    await_kept(&rig, 1);

    ok(&rig, "service remove kept");
    restart_with(&rig, 0, "services", &[kept]);
    await_end(kept, 7000);
    assert_eq!(list(&rig).len(), 0);
}

fn stored_stderr_becomes_a_plain_file() {
    let rig = start(2, ArbiterKind::Embedded);
    let rest = ("0.worker.msgpack", stored!("format-1-at-protocol-46/stderr.msgpack"));
    let plain = restart_with(&rig, 0, "stderr", &[rest]).join("0.worker.log");
    assert_eq!(fs::read_to_string(&plain).unwrap(), "last words\n");
    let log = ClusterDir::new(rig.0.dir()).logs().join("n0.log");
    eventually("the log says so", || {
        fs::read_to_string(&log).unwrap().find(plain.to_str().unwrap())
    });
}
