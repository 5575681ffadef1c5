//! Workloads with real faults, on etcd.

use std::collections::BTreeSet;
use std::process::Command;

use driftline_history::{Failure, Fault, Node, Reply, Request, What, read_files};
use serde_json::Value;

use crate::sandbox::{Sandbox, text};

const SECOND: u64 = 1_000_000_000;

/// Reads the history by itself, so that it does not rest on the checker.
#[test]
fn a_dead_writers_reader_gets_every_saved_byte_then_the_loss_then_the_end() {
    let sandbox = Sandbox::new();
    let workload = r#"
        nodes = 6
        warmup_s = 1
        duration_s = 8
        group = [{ name = "slow", kind = "pipeline", on = [4, 5], bulk = true, read_bytes_s = 150000 }]
        fault = [{ kind = "kill", victim = "host", role = "source", at_s = 1 }]
    "#;
    let _run = sandbox.bench(workload, "");
    sandbox.ok("check history");
    let mut events = Vec::new();
    read_files(&[sandbox.path().join("history")], |event| events.push(event)).unwrap();

    let crash = events.iter().find_map(|event| match event.what {
        What::Struck { fault: Fault::Crash(node), began, .. } => Some((node, began)),
        _ => None,
    });
    let (victim, killed): (Node, _) = crash.unwrap();
    // The pipeline is replaced once it is lost, so only its first writer and reader count.
    let (mut writer, mut reader, mut reads) = (None, None, BTreeSet::new());
    let (mut saved, mut read, mut read_by_then, mut endings) = (0, 0, 0, Vec::new());
    for event in &events {
        match &event.what {
            What::Call { process, call, request: Request::Read { .. }, .. }
                if reader.get_or_insert(process) == &process =>
            {
                reads.insert(call);
            }
            What::Return { process, result: Ok(Reply::Saved { .. }), .. }
                if writer.get_or_insert(process) == &process =>
            {
                assert_eq!(event.node, victim);
                saved += 4096;
            }
            What::Return { process, call, result }
                if reader == Some(process) && reads.contains(call) =>
            {
                match result {
                    Ok(Reply::Data { len, .. }) if endings.is_empty() => {
                        read += u64::from(*len);
                        read_by_then = if event.at < killed { read } else { read_by_then };
                    }
                    ending => {
                        assert!(event.at - killed < 5 * SECOND, "{event}");
                        endings.push(ending.clone());
                    }
                }
            }
            _ => {}
        }
    }
    assert!(read_by_then < saved, "the kill must find saved bytes unread");
    // The write in flight may have been delivered too.
    assert!(read == saved || read == saved + 4096, "{saved} were saved, and {read} read");
    assert_eq!(endings, [Err(Failure::LostWriter), Ok(Reply::End)]);
}

/// A run in which the faults never came, or broke nothing, would prove nothing.
fn assert_struck(report: &Value, injected: u64) {
    let faults = &report["faults"];
    assert_eq!(faults["injected"], injected, "{faults}");
    assert!(faults["error_delay"]["count"].as_u64().unwrap() > 0, "{faults}");
    assert!(faults["error_delay"]["max"].as_f64().unwrap() <= 5e6, "{faults}");
}

#[test]
fn crashes_during_handoffs() {
    assert_struck(&Sandbox::new().bench(include_str!("workloads/handoff-crashes.toml"), ""), 8);
}

/// The delay makes every move outlast the time within which its kill comes.
#[test]
fn crashes_during_handoffs_on_a_slow_network() {
    let report =
        Sandbox::new().bench(include_str!("workloads/handoff-crashes.toml"), "--delay 5ms");
    assert_struck(&report, 8);
    assert!(report["faults"]["hit_a_move"].as_u64().unwrap() > 0);
    assert!(report["writes"]["wait"]["p50"].as_f64().unwrap() >= 5e3);
}

#[test]
fn crashes_that_take_the_arbiters_memory_too() {
    let workload = include_str!("workloads/arbiter-crashes.toml");
    let report = Sandbox::new().bench(workload, "--delay 3ms");
    assert!(report["faults"]["hit_a_move"].as_u64().unwrap() >= 2, "{}", report["faults"]);
}

#[test]
fn partitions_and_pauses() {
    assert_struck(&Sandbox::new().bench(include_str!("workloads/partitions.toml"), ""), 9);
}

#[test]
fn without_the_privilege_for_a_fault_nothing_runs() {
    let sandbox = Sandbox::new();
    sandbox.write("workload.toml", include_str!("workloads/partitions.toml"));
    // A user who is unknown in its own namespace has no privilege, and can make no further one.
    let mut command = Command::new("unshare");
    command.args(["--user", crate::sandbox::BINARY, "bench"]);
    let output = command.arg(sandbox.path().join("workload.toml")).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(text(&output.stderr).contains("run as root"), "{}", text(&output.stderr));
}
