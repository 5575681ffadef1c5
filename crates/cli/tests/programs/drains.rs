//! The node of `run` itself is drained in the middle of a pipeline.

use std::io::{BufRead, Read, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;
use std::{fs, io, thread};

use rustix::process::{Pid, Signal};
use serde_json::Value;

use super::{Job, MODES, Rig, numbers};
use crate::sandbox::{eventually, text};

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

/// The node of each process that a `run` is.
fn nodes_of_run(rig: &Rig) -> Vec<String> {
    let is_run = |it: &Value| it["command"].as_str().unwrap().starts_with("driftline");
    let runs = rig.list("ps").into_iter().filter(is_run);
    runs.map(|it| it["node"].as_str().unwrap().to_owned()).collect()
}

fn await_home(rig: &Rig, runs: usize) {
    eventually("all are back", || nodes_of_run(rig) == vec!["n0"; runs]);
}

/// Returns the two nodes that `run` is on afterwards.
fn drain_and_stop_n0(rig: &Rig) -> [String; 2] {
    rig.ok("drain n0 --timeout 60s");
    let nodes = nodes_of_run(rig).try_into().unwrap();
    rig.signal_node("n0", Signal::KILL);
    nodes
}

/// For a node that is to be paused, and will then no longer tell it.
fn pid_of(rig: &Rig, name: &str) -> Pid {
    let node = rig.list("nodes").into_iter().find(|it| it["name"] == name).unwrap();
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

fn address_of(rig: &Rig, name: &str) -> String {
    ip(rig.list("nodes").iter().find(|it| it["name"] == name).unwrap())
}

fn ip(member: &Value) -> String {
    member["address"].as_str().unwrap().split(':').next().unwrap().to_owned()
}

/// Has numbered lines flow in and out at full speed during `faults`, and checks every byte.
fn assert_flows_through(rig: &Rig, faults: impl FnOnce()) {
    let mut job = start_on_n0(rig, "cat");
    job.await_said(&["started on"], 1);
    // The stage has to live, so `run` is kept from its node.
    rig.ok(&format!("cordon {}", node_of(rig, "cat")));
    let (stdin, stdout) = (job.child.stdin.take().unwrap(), job.child.stdout.take().unwrap());
    let (stop, is_stopped) = mpsc::channel::<()>();
    let feeder = thread::spawn(move || {
        let mut stdin = io::BufWriter::new(stdin);
        let numbers = (0..).take_while(|_| is_stopped.try_recv() == Err(TryRecvError::Empty));
        numbers.map_while(|number: usize| writeln!(stdin, "{number}").ok()).count()
    });
    let checker = thread::spawn(move || {
        let lines = io::BufReader::new(stdout).lines().enumerate();
        lines.map(|(number, line)| assert_eq!(line.unwrap(), number.to_string())).count()
    });
    faults();
    drop(stop);
    job.finish().expect(0, &[]);
    assert_eq!(checker.join().unwrap(), feeder.join().unwrap());
}

/// In the rig's own network.
fn nft(rules: &str) {
    assert!(Command::new("nft").arg(rules).status().unwrap().success());
}

fn cut(from: &str, to: &str) {
    nft(&format!(
        "add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}; \
         add rule ip cut out ip saddr {from} ip daddr {to} drop"
    ));
}

fn cut_from_arbiter(rig: &Rig, name: &str) {
    cut(&address_of(rig, name), &ip(&rig.json("status")["arbiter"][0]));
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
fn run_goes_on_without_the_only_node_of_its_machine_and_a_new_one_waits() {
    let rig = Rig::new();
    let mut job = start_on_n0(&rig, "head -n 2 | { cat; exit 3; }");
    job.await_said(&["started on"], 2);
    rig.ok("drain n0 --timeout 60s");
    let late = start_on_n0(&rig, "echo late");
    for waiting in [&job, &late] {
        waiting.await_said(&["n0 is being drained"], 1);
    }
    job.feed(b"one\ntwo\n");
    assert_eq!(job.finish().expect(3, &[]), "one\ntwo\n");
    rig.ok("uncordon n0");
    assert_eq!(late.finish().expect(0, &[]), "late\n");
}

#[test]
fn an_interrupt_ends_the_stages_while_the_node_of_run_is_drained() {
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
fn no_byte_is_lost_or_repeated_when_either_node_that_run_has_gone_to_is_killed() {
    for which in 0..2 {
        let rig = Rig::new();
        assert_flows_through(&rig, || {
            rig.signal_node(&drain_and_stop_n0(&rig)[which], Signal::KILL)
        });
    }
}

#[test]
fn run_replaces_a_node_that_is_drained_paused_or_cut_off_while_its_own_is_stopped() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 8"));
    assert_flows_through(&rig, || {
        let [mut older, mut newer] = drain_and_stop_n0(&rig);
        let drain = |node: &str| _ = rig.ok(&format!("drain {node} --timeout 60s"));
        let pause = |node: &str| rig.signal_node(node, Signal::STOP);
        let cut_off = |node: &str| cut(&address_of(&rig, node), "0.0.0.0/0");
        for fault in [&drain as &dyn Fn(&str), &pause, &cut_off] {
            let pid = pid_of(&rig, &older);
            fault(&older);
            let mut recruit = None;
            eventually("a third node takes its place", || {
                recruit = nodes_of_run(&rig).into_iter().find(|it| *it != older && *it != newer);
                recruit.is_some()
            });
            rustix::process::kill_process(pid, Signal::KILL).unwrap();
            // Limit C of the guarantees allows so long for a new second copy.
            thread::sleep(Duration::from_secs(5));
            (older, newer) = (newer, recruit.unwrap());
        }
    });
}

#[test]
fn the_loss_of_both_nodes_that_run_has_gone_to_is_reported_and_ends_the_stages() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    let pids = drain_and_stop_n0(&rig).map(|node| pid_of(&rig, &node));
    for signal in [Signal::STOP, Signal::KILL] {
        pids.iter().for_each(|&pid| rustix::process::kill_process(pid, signal).unwrap());
    }
    job.finish().expect(125, &["stage 1", "was lost"]);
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
        await_home(&rig, jobs.len());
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
    assert_eq!(nodes_of_run(&rig).len(), 2);
    rig.ok("uncordon n0");
    await_home(&rig, 1);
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
    assert_eq!(
        std::os::unix::process::ExitStatusExt::signal(&run.wait().unwrap()),
        Some(libc::SIGINT)
    );
}

/// Four stages leave one node free, so `run` has to go beside one of them.
#[test]
fn saved_writes_outlive_their_writers_node_while_that_of_run_is_drained() {
    const LAST: &str = "until [ -e go ]; do sleep 0.1; done; seq 100; touch saved; sleep 600";
    let rig = Rig::new();
    let job = start_on_n0(&rig, &format!("cat | cat | cat | {{ {LAST}; }}"));
    job.await_said(&["started on"], 4);
    for round in 0..5 {
        if round > 0 {
            rig.ok("uncordon n0");
            await_home(&rig, 1);
        }
        rig.ok("drain n0 --timeout 60s");
    }
    rig.write("go", "");
    eventually("the writes return", || rig.path().join("saved").exists());
    rig.signal_node(&node_of(&rig, "{ until"), Signal::KILL);
    rig.ok("uncordon n0");
    assert_eq!(job.finish().expect(125, &["stage 4", "was lost"]), numbers(100));
}

#[test]
fn run_needs_no_name_on_the_nodes_that_it_has_gone_to() {
    let rig = Rig::new();
    let mut job = start_on_n0(&rig, "cat");
    job.await_said(&["started on"], 1);
    // `nodes` shows the roster as the first living node has it, so that one must stay in touch.
    rig.ok("cordon n1");
    drain_and_stop_n0(&rig).iter().for_each(|node| cut_from_arbiter(&rig, node));
    eventually("their leases end", || {
        rig.list("nodes").iter().filter(|it| it["state"] == "adrift").count() == 2
    });
    job.feed(b"one\n");
    assert_eq!(job.finish().expect(0, &[]), "one\n");
}

#[test]
fn an_interrupt_ends_the_stages_while_the_node_of_run_is_back_without_the_arbiter() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    cut_from_arbiter(&rig, "n0");
    rig.ok("uncordon n0");
    eventually("it tries to come back", || nodes_of_run(&rig).contains(&"n0".into()));
    job.signal(Signal::INT);
    job.finish().expect(130, &[]);
}

#[test]
fn saved_writes_outlive_a_writer_that_has_moved_beside_run() {
    const STAGE: &str = "until [ -e go ]; do sleep 0.1; done; \
        seq 100; until [ -e more ]; do sleep 0.1; done; echo 101; sleep 600";
    for which in 0..2 {
        let rig = Rig::new();
        // Nothing is read before the crash, so the lines are still in the stream. Only buffered writes
        // get ahead of the caller's pipe.
        let (mut reader, writer, size) = full_pipe();
        let pipeline = format!("{{ {STAGE}; }}");
        let mut run = run_on_n0(&rig, &pipeline);
        run.arg("--buffered-writes");
        let child = run.stdin(Stdio::null()).stdout(writer).stderr(Stdio::piped()).spawn().unwrap();
        drop(run);
        rig.stage("{ until");
        let node = &drain_and_stop_n0(&rig)[which];
        if node_of(&rig, "{ until") != *node {
            rig.ok(&format!("{} --to {node}", rig.move_command("{ until")));
        }
        // A stage sends its next bytes only once the last are saved.
        for (file, lines) in [("go", 100), ("more", 101)] {
            rig.write(file, "");
            let has_them = |it: &Value| it["queued_bytes"] == numbers(lines).len();
            eventually("the lines are sent", || rig.list("streams").iter().any(has_them));
        }
        rig.signal_node(node, Signal::KILL);
        let mut output = String::new();
        reader.read_to_string(&mut output).unwrap();
        let ended = child.wait_with_output().unwrap();
        assert!(
            [100, 101].map(numbers).contains(&output[size..].to_owned()),
            "{}",
            text(&ended.stderr)
        );
        assert!(ended.status.code() == Some(125) && text(&ended.stderr).contains("lost"));
    }
}

#[test]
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

#[test]
fn a_lost_stage_is_reported_while_the_node_of_run_is_drained() {
    let rig = Rig::new();
    let job = start_on_n0(&rig, "sleep 600");
    job.await_said(&["started on"], 1);
    rig.ok("drain n0 --timeout 60s");
    rig.signal_node(&node_of(&rig, "sleep"), Signal::KILL);
    thread::sleep(Duration::from_secs(6));
    assert!(!job.said(&["was lost"]).is_empty(), "the loss is reported");
}

#[test]
fn a_signal_ends_run_on_a_node_that_reaches_no_other() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 2"));
    rig.signal_node("n1", Signal::KILL);
    let mut job = start_on_n0(&rig, "echo one");
    assert_eq!(job.read_line(), "one");
    job.signal(Signal::TERM);
    thread::sleep(Duration::from_secs(6));
    assert!(job.child.try_wait().unwrap().is_some(), "it heeds the signal");
    job.finish().expect(143, &["node n0 saves no write"]);
}
