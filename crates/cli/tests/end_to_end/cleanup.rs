//! However a command that runs a cluster ends, it leaves no process and no temporary file.

use rustix::process::Signal;

use crate::sandbox::{Process, Sandbox, eventually, leaves_nothing};

#[test]
fn up_with_a_paused_node() {
    leaves_nothing("up --nodes 4 --arbiter etcd", &[], |sandbox| {
        let listed = sandbox.run("nodes");
        let ready = crate::sandbox::text(&listed.stdout).matches(" up ").count() == 4;
        if ready {
            assert!(sandbox.processes().iter().any(Process::is_etcd));
            sandbox.signal_node("n3", Signal::STOP);
        }
        ready
    });
}

#[test]
fn demo() {
    leaves_nothing("demo --duration 10m", &[], |sandbox| {
        sandbox.processes().iter().any(|process| process.command.contains("--name n5"))
    });
}

#[test]
fn down_returns_when_all_is_gone() {
    let sandbox = Sandbox::with_cluster(3);
    sandbox.signal_node("n1", Signal::STOP);
    sandbox.ok("down");
    assert!(!sandbox.processes().iter().any(|process| process.command.contains(" node ")));
    sandbox.fails("nodes", 1, &["no cluster is running", "driftline up"]);
}

#[test]
fn the_directory_of_a_killed_cluster_is_used_again() {
    let sandbox = Sandbox::with_cluster(5);
    let supervisor =
        sandbox.processes().into_iter().find(|process| process.command.contains(" up "));
    rustix::process::kill_process(supervisor.unwrap().pid, Signal::KILL).unwrap();
    eventually("its processes are gone", || sandbox.processes().is_empty());
    sandbox.fails("ps", 1, &["no cluster is running"]);
    sandbox.fails("down", 1, &["no cluster is running"]);

    sandbox.ok("up --detach --nodes 2");
    assert_eq!(sandbox.list("nodes").len(), 2);
}
