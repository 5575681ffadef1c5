//! The node of `run` itself is drained in the middle of a pipeline.

use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, io, thread};

use rustix::process::{Pid, Signal};
use serde_json::Value;

use super::{Job, MODES, Rig, numbers};
use crate::sandbox::eventually;

/// As on a machine that has only this node.
fn run_on_n0(rig: &Rig, pipeline: &str) -> Command {
    let mut command = rig.command("run --verbose");
    let socket = driftline_local::socket_beside(&rig.path().join("cluster/sockets/n0"));
    command.arg(pipeline).env(driftline_local::SOCKET_VARIABLE, socket);
    command
}

fn start_on_n0(rig: &Rig, pipeline: &str) -> Job {
    Job::start(&mut run_on_n0(rig, pipeline))
}

fn node_of(rig: &Rig, command: &str) -> String {
    rig.stage(command)["node"].as_str().unwrap().to_owned()
}

fn await_no_stand_in(rig: &Rig) {
    eventually("the streams are fetched", || {
        !rig.list("ps").iter().any(|it| it["command"].to_string().contains("stand-in"))
    });
}

/// In the rig's own network.
fn nft(rules: &str) {
    assert!(Command::new("nft").arg(rules).status().unwrap().success());
}

fn cut_from_arbiter(rig: &Rig, name: &str) {
    let ip = |it: &Value| it["address"].as_str().unwrap().split(':').next().unwrap().to_owned();
    let node = ip(rig.list("nodes").iter().find(|it| it["name"] == name).unwrap());
    let arbiter = ip(&rig.json("status")["arbiter"][0]);
    nft(&format!(
        "add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}; \
         add rule ip cut out ip saddr {node} ip daddr {arbiter} drop"
    ));
}

/// It takes no more, however little.
fn full_pipe() -> (io::PipeReader, io::PipeWriter, usize) {
    let (reader, mut writer) = io::pipe().unwrap();
    let size = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'.'; size]).unwrap();
    (reader, writer, size)
}

#[test]
fn run_changes_to_another_node_of_its_machine_with_its_pipes_full() {
    let each = |flags| {
        let rig = Rig::new();
        let (mut job, input) = (rig.start(flags, "cat -u | cat"), numbers(2_000_000));
        let (mut stdin, data) = (job.child.stdin.take().unwrap(), input.clone());
        thread::spawn(move || stdin.write_all(data.as_bytes()));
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
    thread::scope(|scope| MODES.map(|flags| _ = scope.spawn(move || each(flags))));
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
    fs::write(rig.path().join("stop"), "").unwrap();
    for job in jobs {
        let output = job.finish().expect(0, &[]);
        assert!(output == numbers(output.lines().count()), "a line is missing");
    }
}

#[test]
fn run_leaves_its_node_and_comes_back_though_nobody_reads_its_stderr() {
    let rig = Rig::new();
    let (mut reader, writer, size) = full_pipe();
    let mut run =
        run_on_n0(&rig, "head -n 1").stdin(Stdio::piped()).stderr(writer).spawn().unwrap();
    rig.stage("head");
    rig.ok("drain n0 --timeout 60s");
    rig.stage("stand-in");
    rig.ok("uncordon n0");
    await_no_stand_in(&rig);
    run.stdin = None;
    // What it has to say outlasts the stages.
    eventually("the stage ends", || rig.list("ps").is_empty());
    let mut said = String::new();
    reader.read_to_string(&mut said).unwrap();
    assert!(said[size..].contains("started on"), "{}", &said[size..]);
    assert!(run.wait().unwrap().success());
}

#[test]
fn an_interrupt_ends_run_though_nobody_reads_its_stderr() {
    let rig = Rig::new();
    let (_reader, writer, _) = full_pipe();
    let mut run = run_on_n0(&rig, "sleep 600").stdin(Stdio::null()).stderr(writer).spawn().unwrap();
    rig.stage("sleep");
    rig.ok("drain n0 --timeout 60s");
    rustix::process::kill_process(Pid::from_child(&run), Signal::INT).unwrap();
    eventually("it ends", || run.try_wait().unwrap().is_some());
    assert_eq!(run.wait().unwrap().code(), Some(130));
}

/// Four stages leave one node free.
#[test]
fn saved_writes_outlive_their_writers_node_while_run_waits_for_its_own() {
    const LAST: &str = "until [ -e go ]; do sleep 0.1; done; seq 100; touch saved; sleep 600";
    let rig = Rig::new();
    let job = start_on_n0(&rig, &format!("cat | cat | cat | {{ {LAST}; }}"));
    job.await_said(&["started on"], 4);
    for round in 0..5 {
        if round > 0 {
            rig.ok("uncordon n0");
            await_no_stand_in(&rig);
        }
        rig.ok("drain n0 --timeout 60s");
        let node = node_of(&rig, "stand-in");
        let there = rig.list("ps").into_iter().filter(|it| it["node"] == *node);
        assert_eq!(there.count(), 1, "the stand-in is beside a stage");
    }
    rig.write("go", "");
    eventually("the writes return", || rig.path().join("saved").exists());
    rig.signal_node(&node_of(&rig, "{ until"), Signal::KILL);
    rig.ok("uncordon n0");
    assert_eq!(job.finish().expect(125, &["stage 4", "was lost"]), numbers(100));
}

#[test]
fn run_waits_for_a_stand_in_whose_name_has_lapsed() {
    let rig = Rig::new();
    let mut job = start_on_n0(&rig, "cat");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    cut_from_arbiter(&rig, &node_of(&rig, "stand-in"));
    eventually("its lease ends", || rig.list("nodes").iter().any(|it| it["state"] == "adrift"));
    job.feed(b"one\n");
    rig.ok("uncordon n0");
    job.await_said(&["still trying"], 1);
    // For longer than it waits when it finds no stage.
    thread::sleep(Duration::from_secs(32));
    nft("delete table ip cut");
    assert_eq!(job.finish().expect(0, &[]), "one\n");
}

#[test]
fn an_interrupt_ends_the_stages_while_run_waits_for_the_arbiter() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    cut_from_arbiter(&rig, "n0");
    rig.ok("uncordon n0");
    job.await_said(&["still trying", "arbiter"], 1);
    job.signal(Signal::INT);
    job.finish().expect(130, &[]);
}

/// Expected to fail: nothing keeps the two apart once the stand-in has been placed.
#[test]
#[should_panic(expected = "the saved writes are delivered")]
fn saved_writes_outlive_a_writer_that_has_moved_beside_the_stand_in() {
    const STAGE: &str = "until [ -e go ]; do sleep 0.1; done; seq 100; touch saved; sleep 600";
    let rig = Rig::new();
    let job = start_on_n0(&rig, &format!("{{ {STAGE}; }}"));
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    let node = node_of(&rig, "stand-in");
    rig.ok(&format!("{} --to {node}", rig.move_command("{ until")));
    rig.write("go", "");
    eventually("the writes return", || rig.path().join("saved").exists());
    rig.signal_node(&node, Signal::KILL);
    rig.ok("uncordon n0");
    assert!(job.finish().expect(125, &["lost"]) == numbers(100), "the saved writes are delivered");
}

/// Expected to fail: only a node of its own machine could carry the signal.
#[test]
#[should_panic(expected = "the stage has ended")]
fn an_interrupt_ends_the_stages_though_the_node_of_run_is_stopped() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    job.await_said(&["n0 is being drained"], 1);
    rig.signal_node("n0", Signal::KILL);
    // The other nodes stand for other machines.
    let (sockets, hidden) = (rig.path().join("cluster/sockets"), rig.path().join("hidden"));
    fs::rename(&sockets, &hidden).unwrap();
    job.signal(Signal::INT);
    let ended = job.finish();
    fs::rename(&hidden, &sockets).unwrap();
    ended.expect(130, &[]);
    thread::sleep(Duration::from_secs(2));
    assert!(rig.calls("sleep 600").is_empty(), "the stage has ended");
}

/// Expected to fail: the stand-in has the stage's line, and only a process could ask for it.
#[test]
#[should_panic(expected = "the loss is reported")]
fn a_lost_stage_is_reported_while_run_waits_for_its_node() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    rig.signal_node(&node_of(&rig, "sleep"), Signal::KILL);
    thread::sleep(Duration::from_secs(6));
    assert!(!job.said(&["was lost"]).is_empty(), "the loss is reported");
}

/// Expected to fail: the signal goes to the stage, whose write cannot be saved and cannot be taken back.
#[test]
#[should_panic(expected = "it heeds the signal")]
fn a_signal_ends_run_on_a_node_that_reaches_no_other() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 2"));
    rig.signal_node("n1", Signal::KILL);
    let mut job = start_on_n0(&rig, "echo one");
    assert_eq!(job.read_line(), "one");
    job.signal(Signal::TERM);
    thread::sleep(Duration::from_secs(6));
    assert!(job.child.try_wait().unwrap().is_some(), "it heeds the signal");
}
