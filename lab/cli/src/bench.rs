//! `driftline bench`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use driftline::options::{Arbiter, Format, this_binary};
use driftline_bench::{BenchOptions, MachinesOptions, Scale, bench};

use crate::bench_credentials;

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
    /// List the slowest 1% of the writes as CSV, and say on stderr when the measured time begins
    #[arg(long, value_name = "FILE")]
    slowest: Option<PathBuf>,
    /// Also write the report as one web page, with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Hold each packet between nodes for this long, such as 2ms; needs what network faults need
    // It stands in for a real network: with 2 ms a datagram took 2.34 ms at the median. Off, since
    // it needs what network faults need. Turn it on to see what round trips cost. See
    // `journal/real-faults.md`.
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
    /// Multiply the rates only until this second of the measured time, to see a backlog clear
    #[arg(long, value_name = "SECONDS")]
    surge_until: Option<u32>,
    /// After an overload, give up on the backlog after this long [default: ten times the load's length]
    #[arg(long, value_name = "TIME")]
    drain_limit: Option<humantime::Duration>,
    /// Show no progress
    #[arg(long, short)]
    quiet: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    machines: Machines,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On other machines (docs/machines.md)")]
struct Machines {
    /// Run the nodes where `driftline machine` listens, each machine a zone
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = resolve)]
    #[arg(requires = "pki", conflicts_with_all = ["delay", "arbiter"])]
    machines: Vec<SocketAddr>,
    /// Holds ca.pem, bench.pem and bench.key, as on those machines
    #[arg(long, requires = "machines", value_name = "DIR")]
    pki: Option<PathBuf>,
    /// You will cut the power of this machine, counting from 0; the bench sees when
    #[arg(long, requires = "machines", value_name = "NUMBER")]
    power_cut: Vec<usize>,
    /// You will cut this machine off from the others, but not from the bench, and heal that
    #[arg(long, requires = "machines", value_name = "NUMBER")]
    partition: Vec<usize>,
}

impl Machines {
    fn options(self) -> Result<Option<MachinesOptions>> {
        let Self { machines: addresses, pki, power_cut: power_cuts, partition: partitions } = self;
        let credentials = pki.as_deref().map(bench_credentials).transpose()?;
        Ok(credentials.map(|credentials| MachinesOptions {
            addresses,
            credentials,
            power_cuts,
            partitions,
        }))
    }
}

fn resolve(machine: &str) -> io::Result<SocketAddr> {
    machine.to_socket_addrs()?.next().ok_or_else(|| io::Error::other("it has no address"))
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
            slowest: self.slowest,
            binary,
            delay: delay.into(),
            arbiter: arbiter.map(Into::into),
            scale: Scale {
                writes: write_rate,
                moves: move_rate,
                until_s: self.surge_until.map(f64::from),
            },
            drain_limit: self.drain_limit.map(Into::into),
            machines: self.machines.options()?,
            progress: !self.quiet,
        })?;
        self.format.print(&report)?;
        write_page(&report.html(&title))?;
        ensure!(report.violations == 0, "the run broke a promise, so its figures do not count");
        Ok(())
    }
}
