//! A scratch copy of the workspace, in which one bug at a time is planted, built and looked for.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, bail, ensure};
use driftline_sim::{Trace, run_seed};

use super::bug::{Bug, Suite};

/// A bug can make a core loop for ever, and that is not a test noticing it.
const SECONDS_MAX: &str = "900";
const FIRST_BATCH: u64 = 64;

pub struct Plot {
    root: PathBuf,
}

/// What the random simulator made of the code.
pub enum Sweep {
    Passed,
    /// The lowest seed that fails only with the bug, and the rule that it breaks.
    Failed(u64, String),
}

impl Plot {
    /// The copy stays between runs, and what has not changed is not built again.
    pub fn prepare(workspace: &Path, number: usize) -> Result<Self> {
        let root = workspace.join(format!("target/planted/{number}"));
        fs::create_dir_all(&root)?;
        for name in ["Cargo.toml", "Cargo.lock", "crates", "lab", "examples", "python", "scripts"] {
            mirror(&workspace.join(name), &root.join(name))
                .with_context(|| format!("copying {name}"))?;
        }
        Ok(Self { root })
    }

    pub fn with<T>(&self, bug: &Bug, look: impl FnOnce() -> Result<T>) -> Result<T> {
        let (sound, buggy) = bug.edit(&self.root)?;
        fs::write(bug.path(&self.root), buggy)?;
        let found = look();
        fs::write(bug.path(&self.root), sound)?;
        found.with_context(|| bug.name.clone())
    }

    /// Returns why the first of these scenarios to fail did so.
    pub fn run_scenarios(&self, suite: &Suite, tests: &[&str]) -> Result<Option<String>> {
        let [package, target] = suite.arguments();
        let command = ["test", &package, &target];
        self.build(&[&command[..], &["--no-run"]].concat())?;
        let output = self.cargo(&[&command[..], &["--", "--exact"], tests].concat())?;
        let text = String::from_utf8_lossy(&output.stdout);
        if text.contains(&format!("test result: ok. {} passed", tests.len())) {
            return Ok(None);
        }
        // A panic of the product's own is no test noticing the bug.
        let is_a_tests = |line: &str| {
            let place = line.split_once("panicked at ").map(|it| it.1);
            place.is_some_and(|it| it.starts_with(&suite.sources()))
        };
        let errors = String::from_utf8_lossy(&output.stderr);
        let mut panic = text.lines().chain(errors.lines()).skip_while(|line| !is_a_tests(line));
        let Some(why) = panic.nth(1) else { bail!("no assertion of {tests:?} failed:\n{text}") };
        Ok(Some(why.to_owned()))
    }

    /// Runs seeds from 0 on, in batches that double, until one fails.
    pub fn sweep(&self, first: u64, seeds: u64, jobs: usize) -> Result<Sweep> {
        self.build(&["build", "--package", "xtask"])?;
        let mut from = 0;
        while from < seeds {
            let count = from.max(FIRST_BATCH).min(seeds - from);
            let options = format!(
                "--from {} --seeds {count} --jobs {jobs} --show {}",
                first + from,
                u16::MAX
            );
            let command = ["run", "--package", "xtask", "--", "sim"].into_iter();
            let output = self.cargo(&Vec::from_iter(command.chain(options.split(' '))))?;
            let text = String::from_utf8([output.stdout, output.stderr].concat())?;
            let failed = Vec::from_iter(text.lines().filter_map(failed_seed));
            ensure!(output.status.success() || !failed.is_empty(), "no seed is named:\n{text}");
            // This program has the core without the bug.
            let sound =
                |(seed, _): &(u64, &str)| run_seed(*seed, Trace::default()).failure.is_none();
            if let Some((seed, rule)) = failed.into_iter().find(sound) {
                return Ok(Sweep::Failed(seed, rule.to_owned()));
            }
            from += count;
        }
        Ok(Sweep::Passed)
    }

    fn build(&self, arguments: &[&str]) -> Result<()> {
        let output = self.cargo(arguments)?;
        ensure!(
            output.status.success(),
            "does not build:\n{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    fn cargo(&self, arguments: &[&str]) -> Result<Output> {
        Command::new("timeout")
            .args([SECONDS_MAX, "cargo", "--quiet"])
            .args(arguments)
            .current_dir(&self.root)
            .env("CARGO_TARGET_DIR", self.root.join("target"))
            .env("CARGO_PROFILE_DEV_DEBUG", "false")
            // A scenario takes far longer to optimize than to run.
            .env("CARGO_PROFILE_TEST_OPT_LEVEL", "0")
            .env("RUSTFLAGS", "--cap-lints allow")
            .env("RUST_BACKTRACE", "0")
            .output()
            .context("starting `timeout cargo`")
    }
}

/// Reads "seed 12: two copies: ..." or "seed 12: history: promise 5, ...".
fn failed_seed(line: &str) -> Option<(u64, &str)> {
    let (seed, failure) = line.strip_prefix("seed ")?.split_once(": ")?;
    let rule = failure.trim_start_matches("history: ").split([':', ',']).next()?;
    Some((seed.parse().ok()?, rule))
}

/// Makes `to` the same as `from`, touching only the files that differ.
pub fn mirror(from: &Path, to: &Path) -> std::io::Result<()> {
    if !from.is_dir() {
        let content = fs::read(from)?;
        return if fs::read(to).is_ok_and(|old| old == content) {
            Ok(())
        } else {
            fs::write(to, content)
        };
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        match (from.join(entry.file_name()).exists(), entry.path()) {
            (true, _) => {}
            (false, gone) if gone.is_dir() => fs::remove_dir_all(gone)?,
            (false, gone) => fs::remove_file(gone)?,
        }
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        mirror(&from.join(&name), &to.join(&name))
    })
}
