//! The simulations of the mesh without a core.

use anyhow::{Result, ensure};
use clap::Args;
use driftline_sim::{Trace, run_mesh_scale, run_mesh_seed};
use rayon::prelude::*;

use crate::print_line;

const FAILURES_SHOWN: usize = 20;

#[derive(Args)]
pub struct Seeds {
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first seed.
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
            run_mesh_scale(self.seed, self.nodes.into(), self.peers)?.to_string().trim_end(),
        );
        Ok(())
    }
}
