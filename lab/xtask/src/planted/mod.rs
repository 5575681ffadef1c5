//! The proof that the tests can fail: bugs are planted in the product, and each must be caught.
//!
//! The bugs are edits to a copy of the source, so the product has no switch for any of them.

mod bug;
mod plot;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Result, bail, ensure};
use clap::Args;

use self::bug::Bug;
pub use self::plot::mirror;
use self::plot::{Plot, Sweep};

#[derive(Args)]
pub struct Planted {
    /// The bugs to plant, by name [default: all of lab/xtask/planted.toml]
    names: Vec<String>,
    /// How many seeds the random simulator gets to catch a bug that names no scenario.
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// Also let the random simulator try the bugs that name a scenario. It may miss those.
    // It shows which bugs the random runs would find by themselves; that gain was not measured.
    // Off, since each miss costs all of `--seeds`. Turn it on after a change to what the simulator
    // draws. See `journal/planted-bugs.md`.
    #[arg(long)]
    sweep_all: bool,
    /// How many copies of the workspace to work in.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    workers: u8,
    /// How many threads each worker's simulator uses.
    #[arg(long, default_value_t = 2)]
    jobs: usize,
}

/// How one bug fared.
struct Finding {
    /// The message with which its scenario failed.
    scenario: Option<String>,
    sweep: Option<Sweep>,
}

pub fn workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

impl Planted {
    /// Prints a table in Markdown, and fails unless every bug was caught.
    pub fn run(&self) -> Result<()> {
        let bugs = self.choose()?;
        let plots =
            (0..bugs.len().min(self.workers.into())).map(|it| Plot::prepare(&workspace(), it));
        let plots = plots.collect::<Result<Vec<_>>>()?;
        let findings = self.plant_all(&plots, &bugs);
        check_sound(&plots[0], &bugs)?;

        println!(
            "| bug | rule | scenario that fails | random seeds needed |\n| --- | --- | --- | --- |"
        );
        let mut escaped = Vec::new();
        for (bug, finding) in bugs.iter().zip(&findings) {
            finding.iter().for_each(|finding| println!("{}", self.row(bug, finding)));
            if !finding.as_ref().is_ok_and(|finding| finding.catches(bug)) {
                escaped.push(bug.name.as_str());
            }
        }
        ensure!(escaped.is_empty(), "not caught: {}", escaped.join(" "));
        println!("\nAll {} bugs were caught.", bugs.len());
        Ok(())
    }

    fn choose(&self) -> Result<Vec<Bug>> {
        let mut bugs = bug::table()?;
        for name in &self.names {
            ensure!(bugs.iter().any(|bug| bug.name == *name), "planted.toml has no bug `{name}`");
        }
        bugs.retain(|bug| self.names.is_empty() || self.names.contains(&bug.name));
        bugs.iter().try_for_each(|bug| bug.edit(&workspace()).map(drop))?;
        Ok(bugs)
    }

    fn plant_all(&self, plots: &[Plot], bugs: &[Bug]) -> Vec<Result<Finding>> {
        let next = AtomicUsize::new(0);
        let work = |plot: &Plot| {
            let turns = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            Vec::from_iter(turns.map_while(|at| Some((at, self.plant(plot, bugs.get(at)?)))))
        };
        let mut findings: Vec<_> = thread::scope(|scope| {
            let workers = Vec::from_iter(plots.iter().map(|plot| scope.spawn(|| work(plot))));
            workers.into_iter().flat_map(|worker| worker.join().expect("no panic")).collect()
        });
        findings.sort_by_key(|&(at, _)| at);
        findings.into_iter().map(|(_, finding)| finding).collect()
    }

    fn plant(&self, plot: &Plot, bug: &Bug) -> Result<Finding> {
        let finding = plot.with(bug, || {
            let scenario = bug
                .test
                .as_deref()
                .map_or(Ok(None), |test| plot.run_scenarios(&bug.suite, &[test]))?;
            let sweeps = self.sweep_all || bug.test.is_none();
            let sweep = sweeps.then(|| plot.sweep(bug.from, self.seeds, self.jobs)).transpose()?;
            Ok(Finding { scenario, sweep })
        });
        match &finding {
            Ok(Finding { scenario: Some(why), .. }) => eprintln!("{}: {why:.160}", bug.name),
            Ok(finding) => eprintln!("{}", self.row(bug, finding)),
            Err(error) => eprintln!("{error:#}"),
        }
        finding
    }

    fn row(&self, bug: &Bug, finding: &Finding) -> String {
        let scenario = match (&bug.test, &finding.scenario) {
            (None, _) => String::new(),
            (Some(test), Some(_)) => format!("`{test}`"),
            (Some(test), None) => format!("NONE: `{test}` passes"),
        };
        let seeds = match &finding.sweep {
            None => String::new(),
            Some(Sweep::Passed) => format!("missed in {}", self.seeds),
            Some(Sweep::Failed(seed, rule)) => format!("{} ({rule})", seed - bug.from + 1),
        };
        format!("| {} | {} | {scenario} | {seeds} |", bug.name, bug.rule.as_deref().unwrap_or(""))
    }
}

/// A scenario's failure proves nothing unless it passes without the bug.
fn check_sound(plot: &Plot, bugs: &[Bug]) -> Result<()> {
    let mut suites = BTreeMap::<_, BTreeSet<_>>::new();
    for (suite, test) in bugs.iter().filter_map(|bug| Some((&bug.suite, bug.test.as_deref()?))) {
        suites.entry(suite).or_default().insert(test);
    }
    for (suite, tests) in suites {
        if let Some(why) = plot.run_scenarios(suite, &Vec::from_iter(tests))? {
            bail!("a scenario fails with no bug planted: {why}");
        }
    }
    Ok(())
}

impl Finding {
    fn catches(&self, bug: &Bug) -> bool {
        match bug.test {
            Some(_) => self.scenario.is_some(),
            None => matches!(self.sweep, Some(Sweep::Failed(..))),
        }
    }
}
