//! `driftline bench`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use driftline_lab::{BenchOptions, Scale, bench};

use crate::options::{Arbiter, Format, this_binary};

/// Run a workload on a cluster of its own, check every byte, and report
///
/// Exits 1 if a promise was broken. workloads/FORMAT.md describes the files.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline bench workloads/smoke.toml
  driftline bench workloads/pipelines.toml --seed 7 --json | jq .writes.wait_meeting_move
  driftline bench workloads/partitions.toml --history run.history --html run.html")]
pub struct Args {
    workload: PathBuf,
    /// Drives every random choice, and the data
    #[arg(long, default_value_t = 1, value_name = "N")]
    seed: u64,
    /// Keep the record of every call, move and fault, for `driftline check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Also write the report as one web page, with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Hold each packet between nodes for this long, such as 2ms; needs what network faults need
    #[arg(long, default_value = "0s", value_name = "TIME")]
    delay: humantime::Duration,
    /// What settles moves in doubt [default: etcd if the workload has faults, else embedded]
    #[arg(long, value_enum)]
    arbiter: Option<Arbiter>,
    /// Multiply every group's rate of arrivals; bulk groups have none
    #[arg(long, default_value_t = 1.0, value_name = "TIMES")]
    write_rate: f64,
    /// Multiply the rate of every repeated move; 0 leaves out all moves, as a control
    #[arg(long, default_value_t = 1.0, value_name = "TIMES")]
    move_rate: f64,
    /// Show no progress
    #[arg(long, short)]
    quiet: bool,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Self { workload, seed, history, delay, arbiter, write_rate, move_rate, .. } = self;
        let title = workload.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let write_page = |page: &str| {
            let Some(path) = &self.html else { return Ok(()) };
            fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))
        };
        // A bad path should show now, and not after the run.
        write_page("")?;
        let binary = this_binary()?;
        let report = bench(BenchOptions {
            workload,
            seed,
            history,
            binary,
            delay: delay.into(),
            arbiter: arbiter.map(Into::into),
            scale: Scale { writes: write_rate, moves: move_rate },
            progress: !self.quiet,
        })?;
        self.format.print(&report)?;
        write_page(&report.html(&title))?;
        ensure!(report.violations == 0, "the run broke a promise, so its figures do not count");
        Ok(())
    }
}
