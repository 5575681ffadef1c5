//! What must not happen to an operator who has set no option against it.

use std::fs;

use super::Rig;
use super::builds::bash;

#[test]
fn run_starts_no_stage_on_its_own_node_while_that_is_cordoned() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 3"));
    rig.ok("cordon n0");
    let run =
        "DRIFTLINE_SOCKET=cluster/sockets/n0.clients driftline run -v 'echo a | cat | cat' 2>&1";
    let said = bash(&rig, run).finish().expect(0, &[]);
    assert_eq!(said.matches(" started on ").count(), 3, "{said}");
    assert!(!said.contains("started on n0"), "{said}");
}

#[test]
fn the_log_names_a_program_and_not_its_secrets() {
    let rig = Rig::new();
    bash(&rig, "driftline run 'TOKEN=hunter2 echo a | grep -v hunter2'").finish().expect(0, &[]);
    let logs = fs::read_dir(rig.path().join("cluster/logs")).unwrap();
    let logs = String::from_iter(logs.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()));
    assert!(logs.contains("command=\"grep\"") && !logs.contains("hunter2"), "{logs}");
}

#[test]
fn down_names_the_jobs_that_it_discards_and_asks_at_a_terminal() {
    let rig = Rig::new();
    let id = bash(&rig, "driftline run --detach 'sleep 600'").finish().expect(0, &[]);
    let asked = bash(&rig, "echo n | script -qec 'driftline down' /dev/null").finish();
    let said = asked.expect(1, &[]);
    assert!(said.contains(id.trim()) && said.contains("was not stopped"), "{said}");
    bash(&rig, "driftline down </dev/null").finish().expect(0, &["discards", id.trim()]);
    rig.ok("up --detach --nodes 2");
}
