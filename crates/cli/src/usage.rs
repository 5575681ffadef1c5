//! `--report`: what each stage of a line or a job has used.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use driftline_stage::Exit;
use serde::Serialize;

use crate::output::{self, Row, or_dash, size};

#[derive(clap::Args)]
#[group(id = "usage")]
pub struct Flag {
    /// At the end, give each stage's CPU, peak memory, bytes, waits and moves: on stderr, or added to FILE as a line of JSON
    #[arg(long, value_name = "FILE", num_args = 0..=1, require_equals = true)]
    report: Option<Option<PathBuf>>,
}

pub enum Destination {
    Stderr,
    File(File),
}

/// A stage that runs still, or was lost, has no figures.
#[derive(Clone, Serialize)]
pub struct StageUsage {
    command: String,
    /// Its last.
    node: Option<String>,
    status: Option<u8>,
    elapsed_us: Option<u64>,
    cpu_us: Option<u64>,
    peak_memory_bytes: Option<u64>,
    read_bytes: Option<u64>,
    written_bytes: Option<u64>,
    cpu_wait_us: Option<u64>,
    input_wait_us: Option<u64>,
    output_wait_us: Option<u64>,
    moves: Option<u32>,
    frozen_us: Option<u64>,
}

impl Flag {
    /// Before anything runs, so that a bad path costs no work.
    pub fn open(&self) -> Result<Option<Destination>> {
        let Some(Some(path)) = &self.report else {
            return Ok(self.report.as_ref().map(|_| Destination::Stderr));
        };
        let file = OpenOptions::new().append(true).create(true).open(path);
        let file =
            file.with_context(|| format!("cannot write the report to {}", path.display()))?;
        Ok(Some(Destination::File(file)))
    }
}

impl Destination {
    /// A failure does not change the line's status.
    pub fn write(&self, stages: &[StageUsage]) {
        let Self::File(file) = self else { return output::note(output::table(stages)) };
        // In one call, since the recipes of a build share the file.
        let line = serde_json::json!({ "stages": stages }).to_string() + "\n";
        if let Err(error) = { file }.write_all(line.as_bytes()) {
            output::warning(format_args!("cannot write the report: {error}"));
        }
    }
}

impl StageUsage {
    pub fn new(command: &str, node: Option<&str>, exit: Option<&Exit>) -> Self {
        let usage = exit.and_then(|it| it.usage.as_deref());
        let us = |time: Option<Duration>| time.map(|it| it.as_micros() as u64);
        Self {
            command: command.to_owned(),
            node: node.map(String::from),
            status: exit.map(|it| it.status),
            elapsed_us: us(usage.map(|it| it.elapsed)),
            cpu_us: us(usage.and_then(|it| it.charges.cpu)),
            peak_memory_bytes: usage.and_then(|it| it.charges.peak_memory_bytes),
            read_bytes: usage.map(|it| it.read_bytes),
            written_bytes: usage.map(|it| it.written_bytes),
            cpu_wait_us: us(usage.and_then(|it| it.charges.cpu_wait)),
            input_wait_us: us(usage.map(|it| it.input_wait)),
            output_wait_us: us(usage.map(|it| it.output_wait)),
            moves: usage.map(|it| it.moves),
            frozen_us: us(usage.map(|it| it.frozen)),
        }
    }

    pub fn of_job(job: &driftline_jobs::Answer) -> Vec<Self> {
        let stages = job.description.stages.iter().zip(&job.stages);
        stages.map(|(title, it)| Self::new(title, it.node.as_deref(), it.exit.as_ref())).collect()
    }
}

/// What to tell the user, if the kernel has killed a part of the stage for want of memory.
pub fn memory_kills(exit: &Exit) -> Option<String> {
    let kills = exit.usage.as_ref()?.charges.memory_kills;
    (kills > 0)
        .then(|| format!("it ran out of memory, and the kernel killed {kills} of its processes"))
}

impl Row for StageUsage {
    const COLUMNS: &[&str] = &[
        "NODE", "STATUS", "TIME", "CPU", "MEMORY", "READ", "WRITTEN", "CPU-WAIT", "IN-WAIT",
        "OUT-WAIT", "MOVES", "FROZEN", "COMMAND",
    ];

    fn cells(&self) -> Vec<String> {
        let time = |us: Option<u64>| or_dash(us.map(|it| format!("{:.2}s", it as f64 / 1e6)));
        let bytes = |bytes: Option<u64>| or_dash(bytes.map(size));
        vec![
            or_dash(self.node.as_ref()),
            or_dash(self.status),
            time(self.elapsed_us),
            time(self.cpu_us),
            bytes(self.peak_memory_bytes),
            bytes(self.read_bytes),
            bytes(self.written_bytes),
            time(self.cpu_wait_us),
            time(self.input_wait_us),
            time(self.output_wait_us),
            or_dash(self.moves),
            time(self.frozen_us),
            self.command.clone(),
        ]
    }
}
