//! Many seeds at once, and what they add up to.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use driftline_core::{Mark, Marks};
use rayon::prelude::*;

use crate::failure::Failure;
use crate::pinned;
use crate::random::{Outcome, run_seed};
use crate::world::{Tally, Trace};

/// How many failures a summary spells out, unless a precision says otherwise, as in `{:.100}`.
const FAILURES_SHOWN: usize = 10;

#[derive(Default)]
pub struct Summary {
    /// How many seeds were calm, brief, slow and harsh.
    pub seeds: [u64; 4],
    pub steps: u64,
    pub marks: Marks,
    pub tally: Tally,
    /// The seeds that showed each known failure.
    pub known_in: BTreeMap<&'static str, Vec<u64>>,
    /// In order of seed. One that showed only known failures has not failed.
    pub failures: Vec<(u64, Failure)>,
    /// The pinned seeds that have failed as they are expected to.
    pub expected: Vec<u64>,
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
        let mut seeds = [0; 4];
        seeds[outcome.weather as usize] = 1;
        let is_expected = outcome.failure.as_ref().is_some_and(|it| pinned::is_expected(seed, it));
        let failures =
            Vec::from_iter(outcome.failure.filter(|_| !is_expected).map(|it| (seed, it)));
        let expected = Vec::from_iter(is_expected.then_some(seed));
        let known_in = outcome.tally.known.keys().map(|&name| (name, vec![seed])).collect();
        let Outcome { steps, marks, tally, .. } = outcome;
        Self { seeds, steps, marks, tally, known_in, failures, expected }
    }

    pub fn plus(mut self, later: Self) -> Self {
        self.seeds = std::array::from_fn(|weather| self.seeds[weather] + later.seeds[weather]);
        self.steps += later.steps;
        self.marks.add(&later.marks);
        self.tally.add(later.tally);
        for (name, seeds) in later.known_in {
            self.known_in.entry(name).or_default().extend(seeds);
        }
        self.failures.extend(later.failures);
        self.expected.extend(later.expected);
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
        let shown = f.precision().unwrap_or(FAILURES_SHOWN);
        for (seed, failure) in self.failures.iter().take(shown) {
            writeln!(f, "seed {seed}: {failure}\n    replay: {}", replay_command(*seed))?;
        }
        writeln!(f, "excused by limit: {:?}", self.tally.excused)?;
        for (name, count) in &self.tally.known {
            let seeds = &self.known_in[name];
            let (all, first) = (seeds.len(), &seeds[..shown.min(seeds.len())]);
            writeln!(
                f,
                "the known failure `{name}`: {count} violations in {all} seeds, first {first:?}"
            )?;
        }
        if !self.expected.is_empty() {
            writeln!(f, "pinned seeds that failed as expected: {:?}", self.expected)?;
        }
        let known: u64 = self.tally.known.values().sum();
        let ([calm, brief, slow, harsh], failed) = (self.seeds, self.failures.len());
        let (all, steps) = (calm + brief + slow + harsh, self.steps);
        write!(
            f,
            "{all} seeds ({calm} calm, {brief} brief, {slow} slow, {harsh} harsh), {steps} steps, \
             {known} violations that are known failures: {failed} failed"
        )
    }
}
