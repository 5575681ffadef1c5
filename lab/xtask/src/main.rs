//! `cargo xtask`: commands for those who work on Driftline.

mod mesh;
mod planted;
mod protocol;
mod transport;
mod watchdog;

use std::io::Write;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Args, Parser};
use driftline_sim::{CrowdPlan, SECOND, Summary, Trace, run_crowd, run_seed, sweep};

/// How many seeds run between two reports of progress.
const BATCH: u64 = 50_000;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Command {
    /// Runs the deterministic simulator, and prints how often each rare path ran.
    Sim(Sim),
    /// Simulates a large cluster under load, and prints what its busiest node receives.
    Crowd(Crowd),
    /// Runs the meshes alone under random faults, and checks their contract.
    Mesh(mesh::Seeds),
    /// Counts the packets of a large cluster's meshes, when it is calm and when it loses a zone.
    MeshScale(mesh::Scale),
    /// Overloads the meshes in several ways, and counts the living nodes that are given up.
    MeshOverload,
    /// Runs the transports alone on full, lossy and long networks, and prints what gets through.
    Transport(transport::Shapes),
    /// Plants bugs in a copy of the core, one at a time, and requires the tests to catch each.
    Planted(planted::Planted),
    /// Records the formats that travel between nodes, and raises the version if they have changed.
    Protocol(protocol::Protocol),
    /// Makes up the source of a release with the next protocol, for `scripts/build-next-release`.
    NextRelease(protocol::NextRelease),
}

#[derive(Args)]
struct Sim {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first seed. Those from 1000000000 on are vigils, which aim at the five seconds. Those
    /// from 2000000000 on add slow links, starved nodes and cuts of large packets. Those from
    /// 3000000000 on are sieges, which aim at the copies of shared streams.
    /// Those from 4000000000 on have faults of more than ten minutes, and an arbiter that restarts.
    /// Those from 5000000000 on are of all these kinds in turn, with sharers that borrow.
    /// So are those from 9000000000 on, in which all exposed bytes have a third copy.
    /// Every eighth has links of TCP, and the rest channels of datagrams. Add 10000000000 to any
    /// seed for channels, 20000000000 for TCP, or 30000000000 for a `give-up` of 8 to 30 s.
    /// Those from 40000000000 on have faults that last, and rations that are shrunk at random.
    #[arg(long, default_value_t = 0, value_name = "SEED")]
    from: u64,
    /// How many threads to use [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// How many failures to spell out.
    #[arg(long, default_value_t = 10)]
    show: u16,
    /// Print every input and effect of every node.
    #[arg(long)]
    trace: bool,
}

#[derive(Args)]
struct Crowd {
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u16).range(129..))]
    nodes: u16,
    /// How many pipes there are for each node.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    pipes: u16,
    /// For how long to measure, in simulated seconds.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Sim(sim) => sim.run(),
        Command::Crowd(crowd) => crowd.run(),
        Command::Mesh(seeds) => exit_code(seeds.run()),
        Command::MeshScale(scale) => exit_code(scale.run()),
        Command::MeshOverload => exit_code(mesh::overload()),
        Command::Transport(shapes) => {
            shapes.run();
            ExitCode::SUCCESS
        }
        Command::Planted(planted) => exit_code(planted.run()),
        Command::Protocol(protocol) => exit_code(protocol.run()),
        Command::NextRelease(next) => exit_code(next.run()),
    }
}

fn exit_code(result: anyhow::Result<()>) -> ExitCode {
    result
        .inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

impl Crowd {
    fn run(&self) -> ExitCode {
        let (nodes, pipes_per_node) = (self.nodes.into(), self.pipes.into());
        let measured = u64::from(self.seconds) * SECOND;
        match run_crowd(CrowdPlan { seed: self.seed, nodes, pipes_per_node, measured }) {
            Ok(report) => {
                print_line(report.to_string().trim_end());
                ExitCode::SUCCESS
            }
            Err(failure) => {
                eprintln!("error: {failure}");
                ExitCode::FAILURE
            }
        }
    }
}

impl Sim {
    fn run(&self) -> ExitCode {
        let began = Instant::now();
        let summary = if self.trace { self.trace_each() } else { self.sweep() };
        let (shown, seconds) = (usize::from(self.show), began.elapsed().as_secs_f64());
        print_line(&format!("{summary:.shown$}, in {seconds:.1} s"));
        if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }

    fn end(&self) -> u64 {
        self.from.saturating_add(self.seeds)
    }

    fn trace_each(&self) -> Summary {
        let each = (self.from..self.end())
            .map(|seed| Summary::of(seed, run_seed(seed, Trace::to(print_line))));
        each.fold(Summary::default(), Summary::plus)
    }

    fn sweep(&self) -> Summary {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(self.jobs.unwrap_or(0));
        pool.build_global().expect("threads can be started");
        watchdog::start();
        let mut summary = Summary::default();
        for first in (self.from..self.end()).step_by(BATCH as usize) {
            if first > self.from {
                eprintln!(
                    "{} of {} seeds, {} failed",
                    first - self.from,
                    self.seeds,
                    summary.failures.len()
                );
            }
            summary = summary
                .plus(sweep(first..self.end().min(first.saturating_add(BATCH)), watchdog::watch));
        }
        summary
    }
}

/// Stops quietly once nobody reads any more, as under `head`.
fn print_line(line: &str) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(1);
    }
}
