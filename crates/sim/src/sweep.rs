//! Many seeds at once, and what they add up to.

use std::fmt;
use std::ops::Range;

use driftline_core::{Mark, Marks};
use rayon::prelude::*;

use crate::failure::Failure;
use crate::random::{Outcome, run_seed};
use crate::world::Trace;

/// How many failures a summary spells out, unless a precision says otherwise, as in `{:.100}`.
const FAILURES_SHOWN: usize = 10;

#[derive(Default)]
pub struct Summary {
    /// How many seeds were calm, brief and harsh.
    pub seeds: [u64; 3],
    pub steps: u64,
    pub marks: Marks,
    /// In order of seed.
    pub failures: Vec<(u64, Failure)>,
}

/// Runs the seeds on the current thread pool. What `watch` returns is kept while that seed runs.
pub fn sweep<T>(seeds: Range<u64>, watch: impl Fn(u64) -> T + Sync) -> Summary {
    let each = seeds.into_par_iter().map(|seed| {
        let _watch = watch(seed);
        Summary::of(seed, run_seed(seed, Trace::default()))
    });
    each.reduce(Summary::default, Summary::plus)
}

pub fn replay_command(seed: u64) -> String {
    format!("cargo xtask sim --from {seed} --seeds 1 --trace")
}

impl Summary {
    pub fn of(seed: u64, outcome: Outcome) -> Self {
        let mut seeds = [0; 3];
        seeds[outcome.weather as usize] = 1;
        let failures = outcome.failure.map(|failure| (seed, failure)).into_iter().collect();
        Self { seeds, steps: outcome.steps, marks: outcome.marks, failures }
    }

    pub fn plus(mut self, later: Self) -> Self {
        self.seeds = std::array::from_fn(|weather| self.seeds[weather] + later.seeds[weather]);
        self.steps += later.steps;
        self.marks.add(&later.marks);
        self.failures.extend(later.failures);
        self
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for row in Mark::ALL.chunks(3) {
            row.iter().try_for_each(|&mark| {
                write!(f, "{:>11} {:<28}", self.marks.count(mark), mark.name())
            })?;
            writeln!(f)?;
        }
        for (seed, failure) in self.failures.iter().take(f.precision().unwrap_or(FAILURES_SHOWN)) {
            writeln!(f, "seed {seed}: {failure}\n    replay: {}", replay_command(*seed))?;
        }
        let ([calm, brief, harsh], failed) = (self.seeds, self.failures.len());
        let (all, steps) = (calm + brief + harsh, self.steps);
        write!(
            f,
            "{all} seeds ({calm} calm, {brief} brief, {harsh} harsh), {steps} steps: {failed} failed"
        )
    }
}
