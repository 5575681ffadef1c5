//! The node of `run` itself is drained in the middle of a pipeline.

use rustix::process::Signal;
use serde_json::Value;

use super::{Job, MODES, Rig, numbers};
use crate::sandbox::eventually;

/// As on a machine that has only this node.
fn start_on_n0(rig: &Rig, pipeline: &str) -> Job {
    let mut command = rig.command("run --verbose");
    let socket = driftline_local::socket_beside(&rig.path().join("cluster/sockets/n0"));
    Job::start(command.arg(pipeline).env(driftline_local::SOCKET_VARIABLE, socket))
}

#[test]
fn run_changes_to_another_node_of_its_machine_with_its_pipes_full() {
    let each = |flags| {
        let rig = Rig::new();
        let (mut job, input) = (rig.start(flags, "cat -u | cat"), numbers(2_000_000));
        let (mut stdin, data) = (job.child.stdin.take().unwrap(), input.clone());
        std::thread::spawn(move || std::io::Write::write_all(&mut stdin, data.as_bytes()));
        rig.await_blocked("cat -u", libc::SYS_write);
        for round in 0..2 {
            let home = rig.stage("driftline")["node"].as_str().unwrap().to_owned();
            rig.ok(&format!("drain {home} --timeout 60s"));
            rig.signal_node(&home, Signal::KILL);
            assert_eq!(job.read_line(), (round + 1).to_string());
        }
        let ended = job.finish();
        assert!(ended.expect(0, &[]) == input[4..] && ended.stderr.is_empty(), "{}", ended.stderr);
    };
    std::thread::scope(|scope| MODES.map(|flags| _ = scope.spawn(move || each(flags))));
}

#[test]
fn run_waits_for_the_only_node_of_its_machine_and_so_does_a_new_one() {
    let rig = Rig::new();
    let mut job = start_on_n0(&rig, "head -n 2 | { cat; exit 3; }");
    job.await_said(&["started on"], 2);
    rig.ok("drain n0 --timeout 60s");
    let late = start_on_n0(&rig, "echo late");
    for waiting in [&job, &late] {
        waiting.await_said(&["n0 is being drained"], 1);
    }
    job.feed(b"one\ntwo\n");
    rig.ok("uncordon n0");
    assert_eq!(job.finish().expect(3, &[]), "one\ntwo\n");
    assert_eq!(late.finish().expect(0, &[]), "late\n");
}

#[test]
fn an_interrupt_ends_the_stages_while_run_waits_for_its_node() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    job.await_said(&["n0 is being drained"], 1);
    job.signal(Signal::INT);
    job.finish().expect(130, &[]);
    rig.await_idle();
}

#[test]
fn the_loss_of_the_stand_in_is_reported_and_ends_the_stages() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    rig.signal_node(rig.stage("stand-in")["node"].as_str().unwrap(), Signal::KILL);
    rig.ok("uncordon n0");
    job.finish().expect(125, &["lost after the drain of n0"]);
}

/// A line is at risk only if it comes just as `run` leaves, while a read is waiting for it.
#[test]
fn no_line_of_a_sparse_output_is_lost_while_run_leaves_its_node() {
    const COUNT: &str = r#"perl -e 'until (-e "stop") {
        syswrite(STDOUT, ++$n . "\n") or die; select(undef, undef, undef, rand(0.02)) }'"#;
    let rig = Rig::new();
    let mut jobs = Vec::from_iter((0..24).map(|_| start_on_n0(&rig, COUNT)));
    for job in &mut jobs {
        job.collect();
        job.await_said(&["started on"], 1);
    }
    for _ in 0..12 {
        rig.ok("drain n0 --timeout 60s");
        rig.ok("uncordon n0");
        eventually("all are back", || {
            let is_home = |it: &&Value| it["command"].as_str().unwrap().starts_with("driftline");
            let processes = rig.list("ps");
            processes.iter().filter(is_home).count() == jobs.len()
                && !processes.iter().any(|it| it["command"].to_string().contains("stand-in"))
        });
    }
    std::fs::write(rig.path().join("stop"), "").unwrap();
    for job in jobs {
        let output = job.finish().expect(0, &[]);
        assert!(output == numbers(output.lines().count()), "a line is missing");
    }
}
