//! However a command that runs a cluster ends, it leaves no process and no temporary file.

use std::fs;

use rustix::process::{Pid, Signal};

use crate::sandbox::{Process, Sandbox, eventually};

/// Once it is under way, a node and the etcd member beside it stand still.
const PAUSED_WORKLOAD: &str = r#"
    nodes = 4
    warmup_s = 0
    duration_s = 600
    group = [{ name = "pipes", kind = "pipeline", count = 4, rate = 100 }]
    fault = [{ kind = "pause", on = [0, 0] }]
"#;

/// Signals the command's process group, as a terminal does, once `under_way` holds.
fn leaves_nothing(arguments: &str, under_way: impl Fn(&Sandbox) -> bool) {
    for signal in [Signal::INT, Signal::KILL] {
        let sandbox = Sandbox::new();
        sandbox.write("paused.toml", PAUSED_WORKLOAD);
        let mut child = sandbox.start(arguments);
        eventually("it is under way", || under_way(&sandbox));
        rustix::process::kill_process_group(Pid::from_child(&child), signal).unwrap();
        child.wait().unwrap();

        eventually("its processes are gone", || sandbox.processes().is_empty());
        let names = fs::read_dir(sandbox.path()).unwrap().map(|entry| entry.unwrap().file_name());
        let left: Vec<_> =
            names.filter(|name| name != "paused.toml" && name != "cluster").collect();
        assert!(left.is_empty(), "{signal:?} left {left:?}");
    }
}

fn is_etcd(process: &Process) -> bool {
    process.command.split(' ').next().is_some_and(|program| program.ends_with("etcd"))
}

#[test]
fn up_with_a_paused_node() {
    leaves_nothing("up --nodes 4 --arbiter etcd", |sandbox| {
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
    leaves_nothing("demo --duration 10m", |sandbox| {
        sandbox.processes().iter().any(|process| process.command.contains("--name n5"))
    });
}

#[test]
fn bench_with_a_paused_etcd() {
    leaves_nothing("bench paused.toml", |sandbox| {
        sandbox.processes().iter().any(|process| is_etcd(process) && process.stopped)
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
