//! A node comes back with its `state-dir` from a backup.

use std::process::Command;

use rustix::process::Signal;

use crate::sandbox::{Sandbox, eventually};

fn copy(sandbox: &Sandbox, from: &str, to: &str) {
    let mut cp = Command::new("cp");
    assert!(cp.args(["-aT", from, to]).current_dir(sandbox.path()).status().unwrap().success());
}

/// Leaves `n0` stopped, with a disk from before `kill --from` ended a service.
fn restore_a_planted_service() -> Sandbox {
    let sandbox = Sandbox::with_cluster(3);
    sandbox
        .ok("serve --name planted --detach --listen n2=127.0.0.1:0 --workers 1 -- echo mischief");
    eventually("it has three copies", || sandbox.list("service list")[0]["copies"][2].is_string());
    eventually("it is saved", || is_on_the_disk_of_n0(&sandbox));
    copy(&sandbox, "cluster/state/n0", "backup");
    sandbox.signal_node("n2", Signal::KILL);
    eventually("it is deleted", || {
        sandbox.run("kill --from n2").status.success() && !has_a_copy(&sandbox)
    });

    sandbox.signal_node("n0", Signal::KILL);
    copy(&sandbox, "backup", "cluster/state/n0");
    sandbox
}

fn has_a_copy(sandbox: &Sandbox) -> bool {
    sandbox.list("service list").iter().any(|it| it["copies"][0].is_string())
}

fn is_on_the_disk_of_n0(sandbox: &Sandbox) -> bool {
    let file = std::fs::read(sandbox.path().join("cluster/state/n0/services/0.planted.msgpack"));
    file.is_ok_and(|it| String::from_utf8_lossy(&it).contains("mischief"))
}

#[test]
fn a_restored_disk_learns_what_kill_from_has_ended() {
    let sandbox = restore_a_planted_service();
    eventually("n0 starts", || sandbox.run("join n0").status.success());
    eventually("it has gone", || {
        !is_on_the_disk_of_n0(&sandbox)
            && sandbox.list("service list").is_empty()
            && sandbox.list("ps").is_empty()
    });
}

/// The only other node that has carried the command out is silent.
#[test]
fn nor_does_that_run_until_then() {
    let sandbox = restore_a_planted_service();
    sandbox.signal_node("n1", Signal::STOP);
    eventually("n0 starts", || sandbox.run("join n0").status.success());
    assert!(!has_a_copy(&sandbox), "the service is back");
    eventually("its copy has gone", || {
        assert!(sandbox.list("ps").is_empty(), "it runs");
        !is_on_the_disk_of_n0(&sandbox)
    });
}
