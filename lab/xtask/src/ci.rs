//! `cargo xtask ci`: the checks that need no root. `scripts/test` runs all the others too.

use std::path::PathBuf;
use std::process::{Command, Output};
use std::thread;
use std::time::Instant;

use anyhow::{Result, bail};
use serde::Deserialize;

use crate::planted::workspace;

/// The tests of the two binaries make network namespaces, mount FUSE and run CRIU.
const TESTS: &str =
    "test --workspace --exclude driftline --exclude driftline-lab --locked --no-fail-fast";
const LINTS: [&str; 3] = [
    "fmt --all --check",
    "clippy --workspace --all-targets --locked -- -D warnings",
    "doc --workspace --no-deps --locked",
];
const SEEDS: &str = "10000";

/// What `cargo --message-format json` says of each thing that it has built.
#[derive(Deserialize)]
struct Artifact {
    executable: PathBuf,
    manifest_path: PathBuf,
    profile: Profile,
}

#[derive(Deserialize)]
struct Profile {
    test: bool,
}

pub fn run() -> Result<()> {
    let xtask = std::env::current_exe()?;
    // Cargo does one build at a time in a directory, so the lints have one of their own.
    let lints_dir = xtask.with_file_name("lints");
    let lint = |words| passes(words, cargo(words).env("CARGO_TARGET_DIR", &lints_dir));
    let outcomes = thread::scope(|scope| {
        let seeds = scope.spawn(|| {
            passes("the simulator", Command::new(&xtask).args(["sim", "--seeds", SEEDS]))
        });
        let lints = scope.spawn(|| LINTS.map(lint));
        [run_tests(), lints.join().unwrap_or_default().into(), vec![seeds.join().unwrap_or(false)]]
    });
    match outcomes.concat().iter().filter(|&&has_passed| !has_passed).count() {
        0 => Ok(()),
        failures => bail!("{failures} of the checks failed"),
    }
}

/// Cargo would run one binary of tests after another, and most of them spend their time waiting.
fn run_tests() -> Vec<bool> {
    let mut build = cargo(&format!("{TESTS} --no-run --message-format json-render-diagnostics"));
    let Some(built) = output_of("building the tests", &mut build) else { return vec![false] };
    let artifacts = built.lines().filter_map(|line| serde_json::from_str::<Artifact>(line).ok());
    let binaries: Vec<_> = artifacts.filter(|it| it.profile.test).collect();
    assert!(!binaries.is_empty(), "cargo has named no binary of tests");
    let run = |Artifact { executable, manifest_path, .. }: Artifact| {
        let title = executable.file_name().unwrap_or_default().display().to_string();
        passes(&title, Command::new(executable).current_dir(manifest_path.with_file_name("")))
    };
    thread::scope(|scope| {
        let runs: Vec<_> = binaries.into_iter().map(|it| scope.spawn(move || run(it))).collect();
        let examples =
            passes("the examples in the documentation", &mut cargo(&format!("{TESTS} --doc")));
        runs.into_iter().map(|run| run.join().unwrap_or(false)).chain([examples]).collect()
    })
}

fn cargo(words: &str) -> Command {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(workspace()).args(words.split(' ')).env("RUSTDOCFLAGS", "-D warnings");
    cargo
}

fn passes(title: &str, command: &mut Command) -> bool {
    output_of(title, command).is_some()
}

/// Returns the command's stdout if it succeeds, and otherwise shows all that it said.
fn output_of(title: &str, command: &mut Command) -> Option<String> {
    let began = Instant::now();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let outcome = match command.output() {
        Ok(Output { status, stdout, .. }) if status.success() => Ok(text(&stdout)),
        Ok(Output { stdout, stderr, .. }) => {
            // Cargo's messages in JSON are for programs. It has rendered them on stderr too.
            let stdout = text(&stdout);
            let for_people =
                stdout.split_inclusive('\n').filter(|it| !it.starts_with("{\"reason\""));
            Err(text(&stderr) + &for_people.collect::<String>())
        }
        Err(error) => Err(format!("{error}\n")),
    };
    let (trouble, verdict) =
        outcome.as_ref().map_or_else(|said| (&said[..], "FAILED"), |_| ("", "ok"));
    eprintln!("{trouble}{verdict:6} {:4.0?}  {title}", began.elapsed());
    outcome.ok()
}
