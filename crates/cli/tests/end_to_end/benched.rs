//! The report and the history of one run of `driftline bench`.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use serde_json::Value;

/// Reads like the report. The history goes with it, unless the test is failing: a run with real
/// faults cannot be had again.
pub struct Benched {
    pub report: Value,
    pub history: PathBuf,
}

impl Benched {
    /// For a run that is yet to be made.
    pub fn new() -> Self {
        let test = thread::current().name().unwrap_or_default().replace("::", "-");
        let name = format!("{test}-{}.history", std::process::id());
        Self { report: Value::Null, history: Path::new(env!("CARGO_TARGET_TMPDIR")).join(name) }
    }
}

impl Deref for Benched {
    type Target = Value;

    fn deref(&self) -> &Value {
        &self.report
    }
}

impl Drop for Benched {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("the run's history is kept: driftline check {}", self.history.display());
        } else {
            let _ = fs::remove_file(&self.history);
        }
    }
}
