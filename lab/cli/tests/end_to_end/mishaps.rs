//! Bad files get an error that says what to do, and a run that is interrupted leaves nothing behind.

use crate::sandbox::{Sandbox, leaves_nothing};

/// Once it is under way, a node and the etcd member beside it stand still.
const PAUSED_WORKLOAD: &str = r#"
    nodes = 4
    warmup_s = 0
    duration_s = 600
    group = [{ name = "pipes", kind = "pipeline", count = 4, rate = 100 }]
    fault = [{ kind = "pause", on = [0, 0] }]
"#;

#[test]
fn malformed_files() {
    let sandbox = Sandbox::new();
    sandbox
        .write("typo.toml", "nodes = 2\nduration_s = 1\n[[group]]\nname = 'a'\nknid = 'pipeline'");
    sandbox.write(
        "range.toml",
        "nodes = 2\nduration_s = 1\ngroup = [{name = 'a', kind = 'pipeline', on = [0, 7]}]",
    );
    sandbox.fails("bench typo.toml", 1, &["line 5", "knid", "FORMAT.md"]);
    sandbox.fails("bench range.toml", 1, &["`on`"]);
    sandbox.fails("bench missing.toml", 1, &["missing.toml", "No such file"]);
    sandbox.fails("check typo.toml", 1, &["not a history", "--history"]);
}

#[test]
fn bench_with_a_paused_etcd() {
    leaves_nothing("bench paused.toml", &[("paused.toml", PAUSED_WORKLOAD)], |sandbox| {
        sandbox.processes().iter().any(|process| process.is_etcd() && process.stopped)
    });
}
