//! The simulations of the mesh without a core.

use anyhow::{Result, ensure};
use clap::Args;
use driftline_sim::{
    MS, Trace, run_mesh_scale_in, run_mesh_seed, run_narrow_network, run_slow_readers,
    run_slow_zone, run_zone_loss,
};
use rayon::prelude::*;

use crate::print_line;

const FAILURES_SHOWN: usize = 20;

#[derive(Args)]
pub struct Seeds {
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first seed. Those from 1000000000 on have 48 to 130 nodes, of which one has 40 peers.
    #[arg(long, default_value_t = 0, value_name = "SEED")]
    from: u64,
    /// Print every fault, frame and event. Best with one seed.
    #[arg(long)]
    trace: bool,
}

#[derive(Args)]
pub struct Scale {
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u16).range(30..))]
    nodes: u16,
    /// How many others each node watches.
    #[arg(long, default_value_t = 400)]
    peers: usize,
    /// One of them loses power.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(2..=30))]
    zones: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Seeds {
    pub fn run(&self) -> Result<()> {
        let trace = || if self.trace { Trace::to(print_line) } else { Trace::default() };
        let failures: Vec<_> = (self.from..self.from.saturating_add(self.seeds))
            .into_par_iter()
            .filter_map(|seed| Some((seed, run_mesh_seed(seed, trace()).err()?)))
            .collect();
        for (seed, failure) in failures.iter().take(FAILURES_SHOWN) {
            print_line(&format!("seed {seed}: {failure}"));
        }
        ensure!(failures.is_empty(), "{} of {} seeds failed", failures.len(), self.seeds);
        print_line(&format!("{} seeds passed", self.seeds));
        Ok(())
    }
}

impl Scale {
    pub fn run(&self) -> Result<()> {
        print_line(
            run_mesh_scale_in(self.zones, self.seed, self.nodes.into(), self.peers)?
                .to_string()
                .trim_end(),
        );
        Ok(())
    }
}

/// Fails if a living node is lost, except on the narrow networks, where a few still are.
pub fn overload() -> Result<()> {
    for (delay, loss_percent) in [(700, 10), (1_200, 20)] {
        let report = run_slow_readers(delay * MS, loss_percent)?;
        print_line(&format!("readers behind {delay} ms and {loss_percent}% loss: {report:?}"));
        ensure!(report.false_losses == 0, "a living node was given up");
    }
    for (machines, share) in [(9, 40), (16, 40), (16, 60), (32, 40)] {
        let runs = (200..206).into_par_iter().map(|seed| run_narrow_network(machines, share, seed));
        let losses = runs.collect::<Result<Vec<_>, _>>()?;
        print_line(&format!("{machines} nodes with {share} packets a second each lost {losses:?}"));
    }
    let report = run_zone_loss(1, 8, 480, 100)?;
    print_line(&format!("480 loaded nodes that lose a zone of eight: {report:?}"));
    ensure!(report.false_losses == 0, "a living node was given up");
    ensure!(report.last_true_loss <= 5_000 * MS, "a dead node was given up late");
    let report = run_slow_zone(1, 320, 4, 60)?;
    print_line(&format!("320 nodes, of which a zone takes few packets for 10 s: {report:?}"));
    ensure!(report.losses == 0, "a living node was given up");
    ensure!(report.waiting == 0, "the zone was held down");
    Ok(())
}
