//! `driftline check`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{fmt, io};

use anyhow::{Result, ensure};
use driftline::options::Format;
use driftline_history::{FileError, Subject, check_files, dump, trace};
use serde::Serialize;

/// Check a recorded history against the promises
///
/// Exits 1, and shows the evidence, if one was broken.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline bench workloads/smoke.toml --history run.history
  driftline check run.history
  driftline check run.history --dump | less
  driftline check run.history --trace s1f-42")]
pub struct Args {
    /// The file that `driftline bench --history` wrote, or those that a failed run kept
    #[arg(required = true)]
    history: Vec<PathBuf>,
    /// Print the events instead, one a line
    #[arg(long, conflicts_with = "json")]
    dump: bool,
    /// Print only the events that concern these streams or processes [default: those of the findings]
    #[arg(long, num_args = 0.., value_name = "NAME", conflicts_with_all = ["json", "dump"])]
    trace: Option<Vec<Subject>>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Findings {
    events: u64,
    writes: usize,
    moves: usize,
    violations: u64,
    violations_by_promise: BTreeMap<u8, u64>,
    /// They count like any other.
    violations_by_known_failure: BTreeMap<&'static str, u64>,
    excused_by_limit: BTreeMap<char, u64>,
    /// The earliest few of each kind.
    evidence: Vec<String>,
    /// What lost records could explain, and the earliest few of each kind.
    doubts: u64,
    doubted: Vec<String>,
    /// The error that came longest after its fault.
    latest_error: Option<String>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        if self.dump || self.trace.is_some() {
            return match self.print_events(&mut io::BufWriter::new(io::stdout())) {
                Err(FileError::Io { source, .. }) if source.kind() == io::ErrorKind::BrokenPipe => {
                    Ok(())
                }
                other => Ok(other?),
            };
        }
        let report = check_files(&self.history)?;
        self.format.print(&Findings {
            events: report.events,
            writes: report.writes.len(),
            moves: report.moves.len(),
            violations: report.violation_count,
            violations_by_promise: report.by_promise.clone(),
            violations_by_known_failure: report.by_known_failure.clone(),
            excused_by_limit: report.excused_by_limit.clone(),
            evidence: report.violations.iter().map(ToString::to_string).collect(),
            doubts: report.doubt_count,
            doubted: report.doubts.iter().map(ToString::to_string).collect(),
            latest_error: report.errors.iter().max_by_key(|it| it.delay).map(ToString::to_string),
        })?;
        ensure!(report.violation_count == 0, "the history breaks a promise");
        Ok(())
    }

    fn print_events(&self, out: &mut impl io::Write) -> Result<(), FileError> {
        let titled: Vec<_> = match self.trace.as_deref() {
            None => return dump(&self.history, out),
            Some([]) => {
                let report = check_files(&self.history)?;
                let found = report.violations.iter().chain(&report.doubts).map(ToString::to_string);
                found.filter_map(|it| Some((Subject::first_in(&it)?, it))).collect()
            }
            Some(subjects) => subjects.iter().map(|&it| (it, it.to_string())).collect(),
        };
        trace(&self.history, &titled, out)
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            events, writes, moves, violations, evidence, doubts, doubted, latest_error, ..
        } = self;
        if *doubts > 0 {
            writeln!(
                f,
                "{doubts} findings are not judged, since lost records could explain them:"
            )?;
            doubted.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
        }
        latest_error.iter().try_for_each(|error| writeln!(f, "the latest error: {error}"))?;
        evidence.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        for (limit, count) in &self.excused_by_limit {
            writeln!(f, "excused by limit {limit}: {count}")?;
        }
        for (promise, count) in &self.violations_by_promise {
            writeln!(f, "violations of promise {promise}: {count}")?;
        }
        for (name, count) in &self.violations_by_known_failure {
            writeln!(f, "violations that are the known failure `{name}`: {count}")?;
        }
        write!(f, "{events} events, {writes} writes, {moves} moves: {violations} violations")
    }
}
