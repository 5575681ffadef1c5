//! What `bench` says and keeps of a run that is slow, or that goes wrong.

use std::fs;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::benched::Turn;
use crate::sandbox::{Sandbox, eventually};

#[test]
fn a_slow_link_delays_writes_and_the_page_names_what_its_totals_leave_out() {
    let workload = r#"
        nodes = 2
        warmup_s = 1
        duration_s = 3
        group = [
            { name = "prompt", kind = "pipeline", count = 10, rate = 20, sizes = [[64, 1]] },
            { name = "dawdling", kind = "pipeline", rate = 1, read_bytes_s = 100000 },
        ]
        fault = [{ kind = "slow", round_trip_ms = 100, at_s = -1 }]
    "#;
    let sandbox = Sandbox::new();
    let report = sandbox.bench(workload, "--arbiter embedded --html run.html");
    assert!(report["writes"]["wait"]["p50"].as_u64() >= Some(50_000), "{}", report["writes"]);
    assert_eq!(report["writes"]["failed"], 0);
    assert!(report["cost"]["tcp_segments_s"].as_u64() > Some(0));
    let page = fs::read_to_string(sandbox.path().join("run.html")).unwrap();
    let headlines = page.split("<h2>").next().unwrap();
    assert!(headlines.contains("leave out") && headlines.contains("dawdling"), "{headlines}");
}

#[test]
fn a_run_that_breaks_a_promise_is_reported_and_keeps_its_history_and_logs() {
    // The pause only shows that the load is under way.
    let workload = r#"
        nodes = 4
        warmup_s = 0
        duration_s = 12
        group = [{ name = "pipes", kind = "pipeline", count = 8, on = [1, 3], rate = 100 }]
        fault = [{ kind = "pause", on = [0, 0], for_s = 3 }]
    "#;
    let sandbox = Sandbox::new();
    sandbox.write("workload.toml", workload);
    let _turn = Turn::await_free_cores();
    let mut command = sandbox.command("bench workload.toml --json --arbiter embedded");
    let run = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    eventually("a node is paused", || sandbox.processes().iter().any(|process| process.stopped));
    let victim = sandbox.processes().into_iter().find(|it| it.command.contains("--name n3 "));
    rustix::process::kill_process(victim.unwrap().pid, Signal::KILL).unwrap();

    let output = run.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let by_promise = report["violations_by_promise"].as_object().unwrap();
    assert_eq!(by_promise["0"], 1, "the node died by itself");
    assert!(by_promise.contains_key("15"), "no fault explains its peers' errors: {by_promise:?}");
    assert_eq!(report["violations"], by_promise.values().filter_map(Value::as_u64).sum::<u64>());

    let kept = std::path::Path::new(report["kept"].as_str().unwrap());
    assert!(kept.join("logs/n3.log").exists());
    let files = fs::read_dir(kept.join("history")).unwrap().map(|entry| entry.unwrap().path());
    let checked = driftline_history::check_files(&files.collect::<Vec<_>>()).unwrap();
    assert_eq!(by_promise["15"], checked.by_promise[&15]);
}

#[test]
fn clients_queue_when_the_harness_is_out_of_descriptors() {
    let workload = r#"
        nodes = 4
        warmup_s = 0
        duration_s = 2
        group = [{ name = "door", kind = "listener", sinks = 4, rate = 300, exchanges = 2, think_ms = 1500 }]
    "#;
    let sandbox = Sandbox::new();
    sandbox.write("workload.toml", workload);
    let _turn = Turn::await_free_cores();
    let mut command = std::process::Command::new("sh");
    command.args(["-c", r#"ulimit -n 300 && exec "$0" bench workload.toml --json"#]);
    command.arg(crate::sandbox::BINARY).current_dir(sandbox.path());
    let output = command.env("TMPDIR", sandbox.path()).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violations"], 0, "{}", report["evidence"]);
    assert_eq!(report["connections"]["failed"], 0);
    assert!(report["connections"]["served"].as_u64() > Some(500));
}

#[test]
fn the_slowest_writes_are_listed_with_their_nodes_and_the_phases_follow_each_other() {
    let workload = r#"
        nodes = 3
        warmup_s = 0
        duration_s = 2
        group = [{ name = "a, b", kind = "pipeline", count = 8, on = [1, 2], rate = 200 }]
    "#;
    let sandbox = Sandbox::new();
    let report = sandbox.bench(workload, "--slowest slowest.csv");
    let listed = fs::read_to_string(sandbox.path().join("slowest.csv")).unwrap();
    let wait_us = |row: &str| {
        let fields = row.strip_prefix("\"a, b\",").unwrap().split(',');
        let fields = Vec::from_iter(fields.map(|it| it.parse::<u64>().unwrap()));
        let [_, writer, reader, due, called, read, _] = fields[..] else { panic!("{row}") };
        assert!([writer, reader].iter().all(|node| (1..=2).contains(node)), "{row}");
        assert!(due <= read && called <= read, "{row}");
        (read - due).div_ceil(1_000)
    };
    let waits = Vec::from_iter(listed.lines().skip(1).map(wait_us));
    let writes = &report["writes"];
    assert!(waits.contains(&writes["wait"]["p99"].as_u64().unwrap()), "{listed}{writes}");
    assert_eq!(waits.iter().max().copied(), writes["wait"]["max"].as_u64());

    let times = ["opening", "measured", "draining"].map(|phase| {
        ["from_s", "half_s", "nine_tenths_s", "last_s"]
            .map(|key| report["phases"][phase][key].as_f64().unwrap())
    });
    assert!(times.is_sorted_by_key(|it| it[0]), "{times:?}");
    assert!(times.iter().all(|it| it[1] > 0.0 && it[1..].is_sorted()), "{times:?}");
}
