//! Open bugs of the operator's tools. Each test is expected to fail.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::sandbox::{Sandbox, eventually};

fn copy(sandbox: &Sandbox, from: &str, to: &str) {
    let mut cp = Command::new("cp");
    assert!(cp.args(["-aT", from, to]).current_dir(sandbox.path()).status().unwrap().success());
}

#[test]
#[should_panic(expected = "it was taken for bytes")]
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
#[should_panic(expected = "the service is back")]
fn a_restored_disk_does_not_bring_back_what_kill_from_has_ended() {
    let sandbox = Sandbox::with_cluster(3);
    sandbox.ok("serve --name planted --detach --listen n2=127.0.0.1:0 --workers 1 -- cat");
    let file = sandbox.path().join("cluster/state/n0/services/0.planted.msgpack");
    eventually("it has three copies", || sandbox.list("service list")[0]["copies"][2].is_string());
    copy(&sandbox, "cluster/state/n0", "backup");
    sandbox.signal_node("n2", Signal::KILL);
    eventually("it is deleted", || {
        sandbox.run("kill --from n2").status.success() && !file.exists()
    });

    sandbox.signal_node("n0", Signal::KILL);
    copy(&sandbox, "backup", "cluster/state/n0");
    eventually("n0 starts", || sandbox.run("join n0").status.success());
    let has_copy = |it: &serde_json::Value| it["copies"][0].is_string();
    assert!(!sandbox.list("service list").iter().any(has_copy), "the service is back");
}

#[test]
#[should_panic(expected = "the pipeline was lost")]
fn a_run_whose_node_is_drained_outlives_the_rotation_of_that_nodes_certificate() {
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
