//! However a command that runs a cluster ends, it leaves no process and no temporary file.

use rustix::process::Signal;

use crate::sandbox::{Sandbox, eventually, is_etcd, leaves_nothing};

#[test]
fn up_with_a_paused_node() {
    leaves_nothing("up --nodes 4 --arbiter etcd", "", |sandbox| {
        let listed = sandbox.run("nodes");
        let ready = crate::sandbox::text(&listed.stdout).matches(" up ").count() == 4;
        if ready {
            assert!(sandbox.processes().iter().any(is_etcd));
            sandbox.signal_node("n3", Signal::STOP);
        }
        ready
    });
}

#[test]
fn demo() {
    leaves_nothing("demo --duration 10m", "", |sandbox| {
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

#[test]
fn down_ends_the_programs_that_the_nodes_have_started() {
    spawn_a_sleeper_and_go_down(|_| {});
}

#[test]
fn down_ends_those_of_a_node_that_has_crashed_too() {
    spawn_a_sleeper_and_go_down(|sandbox| sandbox.signal_node("n1", Signal::KILL));
}

fn spawn_a_sleeper_and_go_down(meanwhile: impl FnOnce(&Sandbox)) {
    const SPAWNER: &str = "
import driftline, sys
child = 'subprocess.Popen([sys.executable, \"-c\", \"import time; time.sleep(600)\"], env={})'
sleeper = f'import driftline, subprocess, sys, time; {child}; node = driftline.connect(); open(\"up\", \"w\"); time.sleep(600)'
driftline.connect(name='n0').spawn([sys.executable, '-Bc', sleeper], on='n1')
";
    let sandbox = Sandbox::new();
    sandbox.ok("up --detach --nodes 2");
    let mut python = std::process::Command::new("python3");
    python.envs(sandbox.command("").get_envs().filter_map(|(name, value)| Some((name, value?))));
    python.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/../../python"));
    assert!(python.args(["-Bc", SPAWNER]).current_dir(sandbox.path()).status().unwrap().success());
    let is_running = || sandbox.processes().iter().any(|it| it.command.contains("time.sleep"));
    eventually("it runs", || sandbox.path().join("up").exists());
    meanwhile(&sandbox);
    assert!(is_running());
    sandbox.ok("down");
    assert!(!is_running());
}
