//! `bench` does what the workload says, and reports what happened. Nothing here depends on speed.

use std::collections::BTreeMap;

use driftline_history::{Event, MoveStep, Node, ProcessId, Reply, What, read_files};
use serde_json::Value;

use crate::benched::{Benched, Turn, assert_every_move_completes};
use crate::sandbox::{BINARY, Sandbox};

fn count(report: &Value, path: &str) -> u64 {
    report.pointer(path).and_then(Value::as_u64).unwrap_or_else(|| panic!("{path} in {report}"))
}

/// For each process, in the order in which they started: its first node, then each move's target.
fn itineraries(groups_and_moves: &str) -> Vec<Vec<u32>> {
    let sandbox = Sandbox::new();
    let workload = format!("nodes = 6\nwarmup_s = 0.5\nduration_s = 4\n{groups_and_moves}");
    let _run = sandbox.bench(&workload, "");
    let mut places: BTreeMap<ProcessId, usize> = BTreeMap::new();
    let mut itineraries: Vec<Vec<u32>> = Vec::new();
    let follow = |event: Event| {
        let Node(node) = event.node;
        match event.what {
            What::Label { process, .. } => {
                places.insert(process, itineraries.len());
                itineraries.push(vec![node]);
            }
            What::MoveStep { process, step: MoveStep::Running { .. }, .. } => {
                places.get(&process).into_iter().for_each(|&place| itineraries[place].push(node));
            }
            _ => {}
        }
    };
    read_files(&[sandbox.path().join("history")], follow).unwrap();
    itineraries
}

#[test]
fn every_group_kind_runs_and_every_promised_key_is_reported() {
    let report = Sandbox::new().bench(include_str!("../../../../workloads/smoke.toml"), "");
    let keys = "nodes streams_open writes/offered writes/saved moves/requested moves/completed \
        connections/offered connections/served cost/memory_bytes_peak cost/harness/memory_bytes_peak";
    for key in keys.split_whitespace() {
        assert!(count(&report, &format!("/{key}")) > 0, "{key}");
    }
    let zeros = "writes/failed moves/refused moves/lost connections/failed faults/injected \
        faults/hit_a_move faults/error_delay/count";
    for key in zeros.split_whitespace() {
        assert_eq!(count(&report, &format!("/{key}")), 0, "{key}");
    }
    let spreads = "writes/wait writes/wait_meeting_move writes/wait_probes moves/due_to_running \
        moves/frozen connections/first_reply groups/pipes/end_to_end groups/logs/end_to_end \
        groups/queue/end_to_end groups/services/end_to_end groups/slow/end_to_end \
        groups/front-door/end_to_end";
    for key in spreads.split_whitespace() {
        let spread =
            ["p50", "p99", "p999", "max"].map(|at| count(&report, &format!("/{key}/{at}")));
        assert!(spread[0] > 0 && spread.is_sorted(), "{key}: {spread:?}");
    }
    let others = "location/redirects_per_write_p999 location/redirects_per_write_max \
        location/directory_lookups connections/busiest_node_share cost/cpu_s cost/cores \
        cost/harness/cpu_s cost/harness/cores";
    for key in others.split_whitespace() {
        assert!(report.pointer(&format!("/{key}")).is_some_and(Value::is_number), "{key}");
    }
    assert_eq!(report["streams_open"], 70);
    assert_eq!(count(&report, "/moves/completed") + count(&report, "/moves/skipped"), 200);
    // The slow group's writes are counted, but its waits are not, and its sink keeps its limit.
    let slow = count(&report, "/groups/slow/writes/offered");
    assert_eq!(count(&report, "/writes/wait/count") + slow, count(&report, "/writes/offered"));
    assert!(report["groups"]["slow"]["bytes_s"].as_f64().unwrap() < 200_000.0);
}

#[test]
fn the_seed_decides_the_arrivals_and_replacement_loses_none() {
    let workload = r#"
        nodes = 3
        warmup_s = 0.5
        duration_s = 2
        [[group]]
        name = "lasting"
        kind = "shared"
        sources = 3
        rate = 1000
        sizes = [[64, 1]]
        [[group]]
        name = "fleeting"
        kind = "pipeline"
        count = 5
        rate = 1000
        life_s = 0.2
        sizes = [[64, 1]]
    "#;
    let offered = |seed| {
        let report = Sandbox::new().bench(workload, &format!("--seed {seed}"));
        let offered = |group| count(&report, &format!("/groups/{group}/writes/saved"));
        for group in ["lasting", "fleeting"] {
            assert!((1_800..2_200).contains(&offered(group)), "{group}: {}", offered(group));
        }
        offered("lasting")
    };
    assert_eq!(offered(1), offered(1));
    assert_ne!(offered(1), offered(2));
}

/// The sinks' moves send probes to a source that is frozen for much of the time.
#[test]
fn each_probe_arrives_exactly_once_at_a_source_that_keeps_moving() {
    let workload = r#"
        nodes = 4
        warmup_s = 0.5
        duration_s = 5
        group = [{ name = "a", kind = "shared", sinks = 4, sizes = [[64, 1]], state_bytes = 500000 }]
        move = [{ role = "source", hops = 200 }, { role = "sink", rate = 100, until_s = 1, probe = true }]
    "#;
    let report = Sandbox::new().bench(workload, "");
    assert_eq!(count(&report, "/writes/wait_probes/count"), 100);
    assert_eq!(count(&report, "/writes/saved"), 100);
}

#[test]
fn all_with_on_drains_those_nodes() {
    let itineraries = itineraries(
        r#"group = [{ name = "a", kind = "pipeline", count = 6, stages = 3, rate = 60 }]
        move = [{ pick = "all", on = [0, 1], over_s = 0.5 }]"#,
    );
    for node in 0..6 {
        assert_eq!(itineraries.iter().filter(|nodes| nodes[0] == node).count(), 3, "dealt evenly");
    }
    for nodes in itineraries {
        assert_eq!(nodes.len(), if nodes[0] < 2 { 2 } else { 1 }, "{nodes:?}");
        assert!(nodes[nodes.len() - 1] >= 2, "{nodes:?}");
    }
}

#[test]
fn hops_queue_in_order_and_back_returns() {
    let mut itineraries = itineraries(
        r#"group = [{ name = "a", kind = "pipeline", stages = 3, rate = 100 }]
        move = [{ role = "relay", to = "back", hops = 4 }]"#,
    );
    itineraries.retain(|nodes| nodes.len() > 1);
    let [nodes] = &itineraries[..] else { panic!("{itineraries:?}") };
    assert_eq!(nodes[..], [nodes[0], nodes[1], nodes[0], nodes[1], nodes[0]]);
}

#[test]
fn both_to_peer_swaps() {
    let itineraries = itineraries(
        r#"group = [{ name = "a", kind = "rpc", rate = 100 }]
        move = [{ pick = "both", to = "peer" }]"#,
    );
    let (one, other) = (itineraries[0][0], itineraries[1][0]);
    assert_eq!(itineraries, [[one, other], [other, one]]);
}

#[test]
fn by_load_passes_over_idle_instances_and_a_range_bounds_the_targets() {
    let itineraries = itineraries(
        r#"group = [
            { name = "idle", kind = "pipeline", count = 20, on = [0, 1], together = true },
            { name = "busy", kind = "pipeline", on = [2, 3], rate = 50 },
        ]
        move = [{ by_load = true, to = [4, 5], rate = 10, until_s = 1 }]"#,
    );
    let moved: Vec<_> = itineraries.iter().filter(|nodes| nodes.len() > 1).collect();
    assert_eq!(moved.iter().map(|nodes| nodes.len() - 1).sum::<usize>(), 10);
    for nodes in moved {
        assert!(nodes[0] >= 2 && nodes[1..].iter().all(|&node| node >= 4), "{nodes:?}");
    }
}

#[test]
fn workers_expire_singly_without_failing_a_connection() {
    let workload = r#"
        nodes = 4
        warmup_s = 0.5
        duration_s = 3
        [[group]]
        name = "door"
        kind = "listener"
        count = 2
        rate = 100
        exchanges = 3
        think_ms = 50
        life_s = 0.3
    "#;
    let report = Sandbox::new().bench(workload, "");
    assert!(count(&report, "/connections/offered") > 200);
    assert_eq!(count(&report, "/connections/failed"), 0);
}

#[test]
fn bulk_is_reported_in_halves() {
    let workload = r#"
        nodes = 4
        warmup_s = 0.5
        duration_s = 4
        group = [{ name = "a", kind = "pipeline", count = 2, bulk = true, read_bytes_s = 5000000 }]
        move = [{ at_s = 2, rate = 5 }]
    "#;
    let sandbox = Sandbox::new();
    let halves = &sandbox.bench(workload, "")["groups"]["a"]["halves"];
    for key in [
        "without_moves/bytes_s/1",
        "with_moves/bytes_s/1",
        "kernel_pipes_bytes_s",
        "plain_tcp_bytes_s",
    ] {
        assert!(halves.pointer(&format!("/{key}")).and_then(Value::as_f64) > Some(0.0), "{key}");
    }
    let _turn = Turn::await_free_cores();
    let text = sandbox.ok("bench workload.toml");
    for phrase in ["wait, meeting a move", "without moves", "no promise was broken"] {
        assert!(text.contains(phrase), "{text}");
    }
}

/// The groups keep to their own nodes, so it is known which of them the kill can touch.
#[test]
fn waits_are_split_by_what_a_fault_touched_and_plotted() {
    let workload = r#"
        nodes = 9
        warmup_s = 0.5
        duration_s = 8
        group = [
            { name = "far", kind = "pipeline", stages = 3, on = [0, 2], rate = 100 },
            { name = "queue", kind = "shared", sinks = 4, on = [4, 8], rate = 100, count = 5 },
            { name = "chain", kind = "pipeline", stages = 5, on = [4, 8], rate = 100, count = 5 },
        ]
        move = [{ groups = ["far"], rate = 10 }]
        fault = [{ kind = "kill", on = [8, 8], at_s = 1 }]
    "#;
    let sandbox = Sandbox::new();
    let report = sandbox.bench(workload, "--html run.html");
    let of_faults = |path: &str| count(&report, &format!("/faults/{path}"));
    let touched = ["failover", "touched"]
        .map(|it| of_faults(&format!("{it}/wait/count")) + of_faults(&format!("{it}/undelivered")));
    let untouched = of_faults("untouched/wait/count");
    assert_eq!(untouched + touched[0] + touched[1], count(&report, "/writes/wait/count"));
    assert!(untouched > count(&report, "/groups/far/writes/offered"));
    assert!(touched[0] > 0 && of_faults("touched/undelivered") > 0, "{}", report["faults"]);
    assert!(report["writes"]["wait"]["max"].is_null() && of_faults("untouched/wait/max") > 0);

    let page = std::fs::read_to_string(sandbox.path().join("run.html")).unwrap();
    assert_eq!(page.matches("<svg").count(), 2);
    for phrase in ["no promise was broken", "a fault is in force", "kill n8", "moves/s"] {
        assert!(page.contains(phrase), "{phrase}");
    }
    sandbox.write("first.json", &report.to_string());
    sandbox.write("second.json", &report.to_string());
    assert!(sandbox.ok("plot first.json second.json").contains("second"));
    assert!(page.contains(&sandbox.ok("plot first.json --timeline")[..200]));
    sandbox.fails("plot workload.toml", 1, &["is not what `driftline bench --json` prints"]);
}

/// Leaving the faults out of a real run's history makes a great many violations of every group.
#[test]
fn a_history_checked_in_shards_gets_the_verdict_that_it_gets_whole() {
    let kill = r#"fault = [{ kind = "kill", on = [8, 11], count = 2, at_s = 1 }]"#;
    let sandbox = Sandbox::new();
    let load = include_str!("workloads/mixed.toml");
    let run = sandbox.bench(&format!("{load}duration_s = 7\n{kill}"), "");
    let (real, forged) = ([run.history.clone()], [sandbox.path().join("forged")]);
    let mut events = Vec::new();
    read_files(&real, |event| events.push(event)).unwrap();
    events.retain(|event| !matches!(event.what, What::Struck { .. } | What::Healed { .. }));
    driftline_history::write_events(&events, &forged[0]).unwrap();
    for (paths, is_clean) in [(real, true), (forged, false)] {
        let [whole, divided] = [1, 7].map(|shards| {
            let report = driftline_history::check_in_shards(&paths, shards).unwrap();
            let last_hops = report.writes.iter().filter(|write| write.last_hop).count();
            let facts = [report.writes.len(), last_hops, report.moves.len(), report.errors.len()];
            (report.by_promise, report.excused_by_limit, facts)
        });
        assert_eq!(whole, divided);
        assert_eq!(whole.0.is_empty(), is_clean);
    }
}

#[test]
fn real_processes_carry_a_workload_and_move() {
    assert_every_move_completes(20, 4, run_real_processes);
}

fn run_real_processes(seconds: u64) -> Benched {
    let load = r#"
        nodes = 4
        warmup_s = 0.5
        group = [
            { name = "chain", kind = "pipeline", program = "rust", count = 3, stages = 3, rate = 200 },
            { name = "queue", kind = "shared", program = "rust", sources = 2, sinks = 2, rate = 100 },
        ]
        move = [{ rate = 10, until_s = 2 }]
    "#;
    let workload = format!("duration_s = {seconds}\n{load}");
    let sandbox = Sandbox::new();
    let mut pids = std::collections::BTreeSet::new();
    let report = std::thread::scope(|scope| {
        let named = std::thread::Builder::new().name("real-processes".to_owned());
        let run = named.spawn_scoped(scope, || sandbox.bench(&workload, "")).unwrap();
        while !run.is_finished() {
            let real =
                sandbox.processes().into_iter().filter(|it| it.command.contains("bench-process"));
            pids.extend(real.map(|process| process.pid.as_raw_pid()));
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        run.join().unwrap()
    });
    if count(&report, "/moves/skipped") == 0 {
        assert!(pids.len() > 13, "each move starts another process: {pids:?}");
        assert!(count(&report, "/writes/wait_meeting_move/count") > 0);
    }
    assert!(count(&report, "/writes/wait/max") > 0, "every write was read");
    // The report leaves out what a slow relay passes on after the load has stopped.
    let mut saved = 0;
    read_files(std::slice::from_ref(&report.history), |event| {
        saved +=
            u64::from(matches!(event.what, What::Return { result: Ok(Reply::Saved { .. }), .. }));
    })
    .unwrap();
    let per_second = saved as f64 / (seconds as f64 + 0.5);
    assert!((425.0..575.0).contains(&per_second), "{saved} writes: {}", report["writes"]);
    report
}

/// A real source stops by its own clock. With each of its waits prolonged, the harness hears of that
/// before it has seen that the load is over.
#[test]
fn a_late_harness_replaces_no_source_that_has_stopped_with_the_load() {
    let workload = r#"
        nodes = 2
        warmup_s = 0
        duration_s = 1
        group = [{ name = "pipe", kind = "pipeline", program = "rust", rate = 10 }]
    "#;
    let (sandbox, _turn) = (Sandbox::new(), Turn::await_free_cores());
    sandbox.write("workload.toml", workload);
    let mut late = std::process::Command::new("strace");
    late.args("-o calls -e inject=/epoll_p?wait:delay_enter=200000".split(' '));
    late.arg(BINARY).args("bench workload.toml --quiet --history history".split(' '));
    let output = late.current_dir(sandbox.path()).env("TMPDIR", sandbox.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let mut started = 0;
    let note = |event: Event| started += u32::from(matches!(event.what, What::Label { .. }));
    read_files(&[sandbox.path().join("history")], note).unwrap();
    assert_eq!(started, 2, "one source and one sink");
}
