//! `bench` on machines that it did not start, whose clocks disagree, with faults from outside.

mod room;

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;

use self::room::Room;
use crate::benched::{Benched, assert_every_move_completes};
use crate::sandbox::text;

const WORKLOAD: &str = r#"
    nodes = 12
    warmup_s = 1
    group = [
        { name = "pipes", kind = "pipeline", count = 40, stages = 3, rate = 400, life_s = 2 },
        { name = "queues", kind = "shared", count = 6, sources = 3, sinks = 3, rate = 200 },
        { name = "services", kind = "rpc", count = 4, sources = 3, rate = 100 },
        { name = "door", kind = "listener", sinks = 8, rate = 40, exchanges = 3, think_ms = 50 },
    ]
    move = [{ rate = 100, probe = true }]
"#;

/// Calls `meddle` as the measured time begins, and returns a run with no violation but known failures.
fn run(room: &mut Room, seconds: u32, flags: &str, meddle: impl FnOnce(&mut Room)) -> Benched {
    room.sandbox.write("workload.toml", &format!("duration_s = {seconds}\n{WORKLOAD}"));
    let mut run = Benched::new();
    let flags = format!("--pki pki --json --history '{}' {flags}", run.history.display());
    let mut bench =
        room.bench(&flags).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut notes, mut said) = (BufReader::new(bench.stderr.take().unwrap()), String::new());
    while !said.contains("measuring") {
        assert_ne!(notes.read_line(&mut said).unwrap(), 0, "{said}");
    }
    meddle(room);
    let output = bench.wait_with_output().unwrap();
    notes.read_to_string(&mut said).unwrap();
    run.report = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{said}"));
    let said = format!("{said}{:#}\n{:#}", run["evidence"], run["machines"]);
    run.assert_only_known_failures(output.status, &said);
    run
}

fn number(report: &Value, path: &str) -> f64 {
    report.pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("{path} in {report}"))
}

fn pause(seconds: u64) {
    sleep(Duration::from_secs(seconds));
}

#[test]
fn clocks_that_are_hours_apart_are_corrected_within_the_reported_error() {
    let mut room = Room::new(4);
    for _ in 0..2 {
        let report = run(&mut room, 4, "", |_| {});
        let error_s = number(&report, "/machines/clock_error/max") / 1e6;
        for machine in 0..4 {
            let offset_s = number(&report, &format!("/machines/each/{machine}/offset_s"));
            let off_by = offset_s + 3_600.0 * f64::from(machine + 1);
            assert!(off_by.abs() <= error_s, "{off_by} s, with an error of {error_s} s");
        }
        assert_eq!(report["machines"]["mtu"], 1_500);
        for zero in ["/doubts", "/writes/failed", "/moves/lost", "/connections/failed"] {
            assert_eq!(number(&report, zero), 0.0, "{zero}");
        }
        let figures = "writes/wait_meeting_move/max machines/round_trip/p50 cost/cores \
            cost/memory_bytes_peak connections/served moves/completed";
        for key in figures.split_whitespace() {
            assert!(number(&report, &format!("/{key}")) > 0.0, "{key}");
        }
    }
}

#[test]
fn a_machine_loses_its_power_and_its_records_and_another_is_cut_off() {
    let report = run(&mut Room::new(4), 28, "--power-cut 1 --partition 3", |room| {
        room.cut_power(1);
        room.wipe_disk(1);
        pause(6);
        room.restore_power(1);
        pause(8);
        room.partition(3);
        pause(6);
        room.heal(3);
    });
    assert_eq!(report["faults"]["injected"], 2);
    assert!(number(&report, "/machines/unrecorded") > 0.0);
    let errors = number(&report, "/faults/error_delay/count");
    assert!(errors > 20.0 && number(&report, "/doubts") < errors, "{:#}", report["doubted"]);
}

#[test]
fn records_that_outlive_their_machine_leave_nothing_in_doubt() {
    let report = run(&mut Room::new(4), 14, "--power-cut 3", |room| {
        room.cut_power(3);
        pause(6);
        room.restore_power(3);
    });
    assert_eq!((&report["doubts"], &report["machines"]["unrecorded"]), (&0.into(), &0.into()));
    assert!(number(&report, "/faults/error_delay/count") > 10.0);
}

/// The machines run as root, and each node is sent twice the 128 processes that a user may have.
#[test]
fn no_quota_refuses_the_moves_of_a_bench() {
    let room = Room::new(2);
    let load = r#"
        nodes = 2
        warmup_s = 0
        group = [{ name = "pipes", kind = "pipeline", count = 256, stages = 2 }]
        move = [{ pick = "all" }]
    "#;
    assert_every_move_completes(512, 2, |seconds| {
        room.sandbox.write("workload.toml", &format!("duration_s = {seconds}\n{load}"));
        let mut run = Benched::new();
        let flags = format!("--pki pki --json --history '{}'", run.history.display());
        let output = room.bench(&flags).output().unwrap();
        run.report = serde_json::from_slice(&output.stdout)
            .unwrap_or_else(|_| panic!("{}", text(&output.stderr)));
        run
    });
}

#[test]
fn a_stranger_is_turned_away_and_a_fault_that_never_comes_fails_the_run() {
    let room = Room::new(2);
    room.sandbox.ok("certs --out other bench");
    room.sandbox.write("workload.toml", &format!("duration_s = 1\n{WORKLOAD}"));
    let cases = [
        ("--pki other", "certificate"),
        ("--pki pki --partition 2", "there is no machine 2"),
        ("--pki pki --partition 1", "machine 1 was never cut off"),
    ];
    for (flags, phrase) in cases {
        let output = room.bench(flags).output().unwrap();
        let said = text(&output.stdout) + &text(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(phrase), "{flags}: {said}");
    }
}
