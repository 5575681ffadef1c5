//! An operator's routines and slips break nothing.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::sandbox::Sandbox;

#[test]
fn a_size_without_a_unit_is_refused_in_a_string_too() {
    let sandbox = Sandbox::new();
    sandbox.ok("certs --out pki alpha");
    let settings = "[node]\nname = 'alpha'\nlisten = '127.0.0.1:7400'\narbiter = ['127.0.0.1:7401']\n\
                    cacert = 'pki/ca.pem'\ncert = 'pki/alpha.pem'\nkey = 'pki/alpha.key'\n";
    sandbox.write("good.toml", settings);
    sandbox.ok("config check good.toml");
    sandbox.write("bad.toml", &format!("{settings}quota-program-memory = '512'\n"));
    assert!(!sandbox.run("config check bad.toml").status.success(), "it was taken for bytes");
}

#[test]
fn a_run_whose_node_is_drained_outlives_the_rotation_of_that_nodes_certificate() {
    drain_a_run_and_rotate(|_| {});
}

/// Only its own node can renew its pass.
#[test]
#[should_panic(expected = "the pipeline was lost")]
fn known_issue_so_does_one_whose_node_is_off() {
    drain_a_run_and_rotate(|sandbox| sandbox.signal_node("n0", Signal::KILL));
}

fn drain_a_run_and_rotate(meanwhile: impl FnOnce(&Sandbox)) {
    let sandbox = Sandbox::with_cluster(4);
    let socket = driftline_local::socket_beside(&sandbox.path().join("cluster/sockets/n0"));
    let mut run = sandbox.command("run cat");
    run.env(driftline_local::SOCKET_VARIABLE, socket).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut run = run.spawn().unwrap();
    let mut stdin = run.stdin.take().unwrap();
    let mut lines = BufReader::new(run.stdout.take().unwrap()).lines();
    let mut echoes = || writeln!(stdin, "a line").is_ok() && lines.next().is_some();
    assert!(echoes());
    sandbox.ok("drain n0 --timeout 60s");
    meanwhile(&sandbox);
    let reload = |pid: Pid| kill_process(pid, Signal::HUP).unwrap();
    sandbox.ok("certs --out cluster/pki n0");
    sandbox.ok("certs --out cluster/pki --revoke-old n0");
    let is_node = |it: &crate::sandbox::Process| it.command.contains(" node --");
    sandbox.processes().into_iter().filter(is_node).for_each(|it| reload(it.pid));
    std::thread::sleep(Duration::from_secs(7));
    let has_echoed = echoes();
    run.kill().and_then(|()| run.wait()).unwrap();
    assert!(has_echoed, "the pipeline was lost");
}
