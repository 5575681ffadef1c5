//! However a bench ends, it leaves no process and no temporary file.

use crate::benched::Turn;
use crate::sandbox::{is_etcd, leaves_nothing};

/// Once it is under way, a node and the etcd member beside it stand still.
const PAUSED_WORKLOAD: &str = r#"
    nodes = 4
    warmup_s = 0
    duration_s = 600
    group = [{ name = "pipes", kind = "pipeline", count = 4, rate = 100 }]
    fault = [{ kind = "pause", on = [0, 0] }]
"#;

#[test]
fn bench_with_a_paused_etcd() {
    let _turn = Turn::await_free_cores();
    leaves_nothing("bench workload.toml", PAUSED_WORKLOAD, |sandbox| {
        sandbox.processes().iter().any(|process| is_etcd(process) && process.stopped)
    });
}
