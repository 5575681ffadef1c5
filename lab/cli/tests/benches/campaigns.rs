//! Short forms of the campaigns in `workloads/faults`.

use serde_json::Value;

use crate::benched::Benched;
use crate::sandbox::Sandbox;

fn mixed(duration_s: u32, faults: &[&str]) -> Benched {
    let (load, faults) = (include_str!("workloads/mixed.toml"), faults.join(", "));
    Sandbox::new().bench(&format!("{load}duration_s = {duration_s}\nfault = [{faults}]"), "")
}

#[track_caller]
fn number(report: &Value, pointer: &str) -> u64 {
    let value = report.pointer(pointer);
    value.and_then(Value::as_u64).unwrap_or_else(|| panic!("{pointer} is {value:?}"))
}

#[track_caller]
fn assert_zero(report: &Value, pointers: &[&str]) {
    pointers.iter().for_each(|pointer| assert_eq!(number(report, pointer), 0, "{pointer}"));
}

#[test]
fn kills_between_seal_and_settled() {
    let workload = r#"
        nodes = 12
        warmup_s = 1
        duration_s = 24
        group = [{ name = "slow", kind = "pipeline", count = 20, stages = 3, bulk = true, read_bytes_s = 150000 }]
        move = [{ rate = 20 }]
        fault = [
            { kind = "kill", victim = "move_source", on = [2, 11], within_ms = 110, rate = 0.7, for_s = 1 },
            { kind = "kill", victim = "move_target", on = [2, 11], within_ms = 110, rate = 0.7, at_s = 0.7, for_s = 1 },
        ]
    "#;
    let report = Sandbox::new().bench(workload, "--delay 10ms");
    for side in ["sources", "targets"] {
        let kills = number(&report, &format!("/faults/kills/sealed_with_bytes/{side}"));
        assert!(kills > 0, "{}", report["faults"]);
    }
}

#[test]
fn brief_pauses_and_cuts_cause_no_error() {
    let faults = [
        r#"{ kind = "pause", victim = "move_source", at_s = 1, for_s = 1.4 }"#,
        r#"{ kind = "isolate", victim = "move_target", at_s = 6, for_s = 1.4 }"#,
        r#"{ kind = "partition", count = 5, at_s = 11, for_s = 1.4 }"#,
    ];
    let report = mixed(17, &faults);
    assert_eq!(number(&report, "/faults/injected"), 3);
    assert_zero(&report, &["/writes/failed", "/connections/failed", "/moves/lost"]);
}

#[test]
fn streams_flow_and_processes_move_without_the_arbiter() {
    let report = mixed(22, &[r#"{ kind = "arbiter", at_s = 1, for_s = 16 }"#]);
    let mut samples = report["trend"].as_array().unwrap().iter();
    assert!(samples.any(|sample| sample["verdicts"].is_null()), "the arbiter always answered");
    assert_zero(&report, &["/writes/failed", "/connections/failed", "/moves/refused"]);
    assert!(number(&report, "/writes/wait/max") < 8_000_000, "a write waited for the arbiter");
}

/// The checker does the judging: to it, the crashes of one zone excuse no more than one crash does.
#[test]
fn shared_pipes_outlive_a_zone() {
    let report = mixed(12, &[r#"{ kind = "kill", victim = "zone", at_s = 2, for_s = 6 }"#]);
    assert_eq!(number(&report, "/faults/injected"), 3);
    assert!(number(&report, "/faults/error_delay/count") > 0);
}

#[test]
fn service_is_back_within_five_seconds_of_healing() {
    let report = mixed(18, &[r#"{ kind = "partition", count = 5, at_s = 1, for_s = 7 }"#]);
    assert!(number(&report, "/writes/failed") > 0, "the partition broke nothing");
    assert_eq!(number(&report, "/faults/recovery/count"), 1);
    assert!(number(&report, "/faults/recovery/max") <= 5_000_000, "{}", report["faults"]);
}

/// A leak lifts even the lowest of the late samples above the highest of the early ones. Noise does not,
/// however large it is. Verdicts last too long for this; the arbiter's own tests see them go.
#[test]
fn nothing_piles_up() {
    let kills = r#"{ kind = "kill", victim = "move_source", on = [8, 11], rate = 0.1, for_s = 2 }"#;
    let report = mixed(80, &[kills]);
    // There are only about this many tombstones and mirrors, and a busy machine keeps each for longer.
    let slack = 20;
    let keys = ["memory_bytes", "descriptors", "tombstones", "references", "inboxes", "mirrors"];
    let leaks = keys.into_iter().filter_map(|key| {
        let sample = |index| number(&report, &format!("/trend/{index}/{key}"));
        let (early, late) = ((1..5).map(sample).max()?, (12..16).map(sample).min()?);
        // On an idle machine, a tombstone is gone so soon that half of the samples find none.
        assert!((0..16).map(sample).any(|count| count > 0), "nothing counts {key}");
        (late > early * 5 / 4 + slack).then(|| format!("{key} grew from {early} to {late}"))
    });
    assert_eq!(leaks.collect::<Vec<_>>(), [""; 0]);
}
