//! `--nodes`, `--cores`, `--memory` and `--report`, and Slurm's variables. `scripts/test-slurm` has a real Slurm.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::sandbox::{BINARY, eventually, text};
use crate::{Job, Rig, numbers};

/// Takes so many mebibytes, says so, and keeps them until its input ends.
fn hog(mebibytes: u32) -> String {
    format!(
        "python3 -c 'import sys; it = b\"x\" * ({mebibytes} << 20); print(1, flush=True); sys.stdin.read()'"
    )
}

/// As `sbatch --nodelist n[1-2] --mem 100` sets them, in Slurm 22.05.
fn in_slurm<'a>(command: &'a mut Command, job: &str) -> &'a mut Command {
    command.env("SLURM_JOB_ID", job).envs([
        ("SLURM_JOB_NODELIST", "n[1-2]"),
        ("SLURM_JOB_CPUS_PER_NODE", "1(x2)"),
        ("SLURM_MEM_PER_NODE", "100"),
    ])
}

/// Those on which `--verbose` says that anything has started or arrived.
fn nodes_used(job: &Job) -> BTreeSet<String> {
    let log = job.log.lock().unwrap();
    let node = |line: &str| {
        let after = line.split_once(" started on ").or(line.split_once(" to "))?.1;
        Some(after.split(',').next()?.to_owned())
    };
    log.iter().filter_map(|it| node(&it.1)).collect()
}

fn stages_in(rig: &Rig, file: &str) -> Vec<Value> {
    let report: Value = serde_json::from_slice(&fs::read(rig.path().join(file)).unwrap()).unwrap();
    report["stages"].as_array().unwrap().clone()
}

#[test]
fn starts_moves_and_drains_keep_to_the_nodes() {
    let rig = Rig::new();
    let mut job = rig.start("--nodes n[1-2],n4", "cat | tr a b | rev | tac");
    job.await_said(&["started on"], 4);
    assert_eq!(Vec::from_iter(nodes_used(&job)), ["n1", "n2", "n4"]);
    let order = rig.move_command("rev");
    rig.fails(&format!("{order} --to n3"), 1, &["it may run only on n1, n2, n4, and not on n3"]);
    (0..4).for_each(|_| drop(rig.ok(&order)));
    rig.ok("drain n1 n2 --timeout 60s");
    assert!(["cat", "tr", "rev", "tac"].iter().all(|it| rig.stage(it)["node"] == "n4"));
    rig.fails(&order, 1, &["no other of those is open"]);
    assert!(rig.ok("drain n4 --dry-run").contains("no other of those is open"));
    rig.fails("run --nodes n1,n2 true", 125, &["none of those is open"]);
    assert_eq!(Vec::from_iter(nodes_used(&job)), ["n1", "n2", "n4"]);
    job.feed(b"abc\n");
    assert_eq!(job.finish().expect(0, &[]), "cbb\n");
}

/// The roster lists a node for a while after its death. One stage is sure to be sent there.
#[test]
fn a_stage_whose_chosen_node_has_just_died_starts_on_another_of_its_list() {
    let rig = Rig::new();
    let mut run = rig.command("run --verbose --nodes n1,n2");
    run.env("DRIFTLINE_SOCKET", "cluster/sockets/n0.clients").arg("echo whole | cat");
    rig.signal_node("n1", Signal::KILL);
    let job = Job::start(&mut run);
    job.await_said(&["started on n2"], 2);
    assert_eq!(job.finish().expect(0, &[]), "whole\n");
}

#[test]
fn churn_workers_jobs_and_inner_lines_keep_to_them_too() {
    let rig = Rig::new();
    let job = rig.start("--nodes n1,n2 --churn 20", "cat");
    job.await_moves(3);
    assert_eq!(Vec::from_iter(nodes_used(&job)), ["n1", "n2"]);
    assert_eq!(job.finish().stderr, "");

    let serve = "serve --verbose --listen 127.0.0.1:0 --workers 4 --churn 20 --nodes n3,n4 -- cat";
    let mut service = Job::start(&mut rig.command(serve));
    // Its workers can move before it has printed its address, and until then SIGTERM kills it.
    service.read_line();
    service.await_said(&["started on"], 4);
    service.await_said(&["moved from"], 3);
    assert_eq!(Vec::from_iter(nodes_used(&service)), ["n3", "n4"]);
    service.signal(Signal::TERM);
    service.finish().expect(0, &[]);

    let mut detach = rig.command("run --detach --nodes n5 true");
    let id = text(&detach.stdin(Stdio::null()).output().unwrap().stdout);
    rig.ok(&format!("wait --report=job.json {id}"));
    assert_eq!(stages_in(&rig, "job.json")[0]["node"], "n5");

    let inner = rig.start(
        "--nodes n2",
        &format!("{BINARY} run -v 'true | true'; {BINARY} run --nodes n3 true"),
    );
    inner.await_said(&["started on n2"], 3);
    inner.finish().expect(125, &["--nodes has n3, but the line round this command has only n2"]);
}

#[test]
fn stages_share_their_memory_on_each_node_through_moves() {
    let rig = Rig::new();
    // The second takes its memory once the first has.
    let both = format!("{} | {{ read -r; {}; }}", hog(60), hog(60));
    let mut apart = rig.start("--memory 100MiB --nodes n1,n2", &both);
    assert_eq!(apart.read_line(), "1");
    rig.fails(&rig.move_command("{ read"), 1, &["its limit on memory leaves"]);
    apart.finish().expect(0, &[]);

    let mut together = rig.start("--memory 100MiB --nodes n1", &both);
    together.read_line();
    together.finish().expect(137, &["it ran out of memory"]);

    let mut moved = rig.start("--memory 100MiB", &format!("echo; read -r; {}", hog(150)));
    moved.read_line();
    rig.ok(&rig.move_command("echo"));
    moved.feed(b"\n");
    moved.finish().expect(137, &["it ran out of memory"]);
}

#[test]
fn a_shell_that_goes_on_after_a_kill_for_memory_does_not_succeed() {
    let rig = Rig::new();
    let line = format!("echo \"got $({})\"", hog(150));
    let ended = rig.start("--memory 100MiB", &line).finish();
    assert_eq!(ended.expect(137, &["it ran out of memory"]), "got \n");
}

/// A busy machine only widens the gap that this needs.
#[test]
fn cores_are_limited() {
    let rig = Rig::new();
    let spin = "python3 -c 'from time import process_time as used\nend = used() + 0.3\nwhile used() < end: pass'";
    rig.start("--cores 0.2 --report=used.json", spin).finish().expect(0, &[]);
    let used = &stages_in(&rig, "used.json")[0];
    assert!(used["elapsed_us"].as_u64().unwrap() > 1_000_000, "{used}");
}

#[test]
fn a_report_adds_up_what_was_used_on_every_node() {
    let rig = Rig::new();
    // It takes its memory and its time before the move, and the kernel's count of that time is the oracle.
    let program = "import sys, time\nit = b'x' * (80 << 20)\ndel it\n\
                   while time.process_time() < 0.5: pass\n\
                   print(time.process_time(), flush=True)\nsys.stdout.write(sys.stdin.read())";
    rig.write("work.py", program);
    let mut job = rig.start("--report=used.json", "python3 work.py | cat");
    let first = job.read_line();
    rig.ok(&rig.move_command("python3"));
    let input = numbers(1000);
    job.feed(input.as_bytes());
    let ended = job.finish();
    assert_eq!((ended.expect(0, &[]), ended.stderr.as_str()), (input.clone(), ""));
    let stages = stages_in(&rig, "used.json");
    let figure = |stage: usize, name: &str| stages[stage][name].as_u64().unwrap() as usize;
    let (cpu_us, written) =
        ((first.parse::<f64>().unwrap() * 1e6) as usize, first.len() + 1 + input.len());
    assert!(figure(0, "cpu_us") >= cpu_us * 9 / 10, "{stages:?}");
    assert!(figure(0, "peak_memory_bytes") >= 80 << 20, "{stages:?}");
    assert!(figure(1, "peak_memory_bytes") < 80 << 20, "{stages:?}");
    assert!(figure(0, "frozen_us") > 0 && figure(1, "input_wait_us") > 0, "{stages:?}");
    let counts = |stage| ["read_bytes", "written_bytes", "moves"].map(|it| figure(stage, it));
    assert_eq!([counts(0), counts(1)], [[input.len(), written, 1], [written, written, 0]]);

    let ended = rig.start("--report", "echo out; exit 3").finish();
    assert_eq!(ended.expect(3, &["CPU-WAIT", "echo out; exit 3"]), "out\n");
}

#[test]
fn a_slurm_jobs_lines_share_its_allocation_and_end_with_it() {
    let rig = Rig::new();
    let start = |id, flags: &str, line: &str| {
        Job::start(in_slurm(rig.command(&format!("run --verbose {flags}")).arg(line), id))
    };
    let wide = start("7", "", "cat | cat | cat | cat");
    wide.await_said(&["started on"], 4);
    assert_eq!(Vec::from_iter(nodes_used(&wide)), ["n1", "n2"]);
    wide.finish().expect(0, &[]);

    for (second_id, statuses) in [("8", [0, 0]), ("7", [0, 137])] {
        let lines = ["7", second_id].map(|id| {
            let mut line = start(id, "--nodes n1", &hog(60));
            line.read_line();
            line
        });
        let mut ended = lines.map(|it| it.finish().status);
        ended.sort_unstable();
        assert_eq!(ended, statuses);
    }
    start("7", "--nodes n3", "true").finish().expect(125, &["Slurm's job 7 has only n1, n2"]);
    start("7", "--memory 1GiB", &hog(150)).finish().expect(137, &["out of memory"]);
    let detached = Job::start(in_slurm(&mut rig.command("run --detach true"), "7"));
    detached.finish().expect(125, &["it would outlive Slurm's job 7"]);

    // Slurm ends a job by killing its processes, and the line has left one of those behind.
    let mut run = rig.command("run");
    in_slurm(run.arg("setsid sleep 1000 </dev/null >/dev/null 2>&1 &"), "7");
    let run =
        run.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let group = rustix::process::Pid::from_child(&run);
    assert!(run.wait_with_output().unwrap().status.success());
    eventually("it lives on", || rig.calls("sleep 1000").len() == 1);
    rustix::process::kill_process_group(group, Signal::KILL).unwrap();
    rig.await_idle();
}

#[test]
fn a_cluster_that_a_slurm_job_has_started_is_its_own() {
    let rig = Rig::with(|sandbox| {
        let mut up = sandbox.command("up --detach --nodes 2");
        up.env("SLURM_JOB_ID", "7");
        up
    });
    let start = |id| {
        let mut run = rig.command("run true");
        Job::start(in_slurm(&mut run, id).env("SLURM_JOB_NODELIST", "host[1-2]")).finish()
    };
    start("7").expect(0, &[]);
    start("8").expect(125, &["Slurm's job 8 has host1, host2, and no node of the cluster"]);
}

#[test]
fn bad_flags_start_nothing() {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 2"));
    for (flag, phrase) in [
        ("--nodes=", "a name is missing"),
        ("--nodes=n[1-", "has no `]`"),
        ("--nodes=n[3-1]", "no rising range"),
        ("--nodes=n1,n9", "there is no node `n9`"),
        ("--cores=0", "from 0.01"),
        ("--cores=NaN", "from 0.01"),
        ("--memory=512", "needs a unit"),
        ("--memory=0", "no program runs in less"),
        ("--memory=lots", "--memory"),
        ("--report=missing/file", "report"),
    ] {
        for command in [
            format!("run {flag} >ran"),
            format!("exec {flag} -- touch ran"),
            format!("sh {flag} -c >ran"),
            format!("serve {flag} --listen 127.0.0.1:0 -- touch ran"),
        ] {
            let output = rig.run(&command);
            let said = text(&output.stderr);
            assert!(!output.status.success() && said.contains(phrase), "{command}: {said}");
        }
    }
    assert!(!rig.path().join("ran").exists() && rig.list("service list").is_empty());
}
