//! `driftline down`.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use driftline_cluster::ClusterDir;

use crate::{output, survey};

/// Stop the cluster that `driftline up` started
///
/// Returns once all its processes are gone. Its logs stay until the next `up`. Its jobs end
/// with it, and their unread output is lost, so it names them, and at a terminal it asks first.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline down
  driftline down --dir /tmp/second")]
pub struct Args {
    /// Do not ask before jobs are discarded
    #[arg(short, long)]
    yes: bool,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let jobs = jobs_in(dir);
        if !jobs.is_empty() {
            let ids = output::some_of(&Vec::from_iter(jobs.iter().map(String::as_str)));
            output::warning(format_args!("this discards the jobs {ids}, with any unread output"));
            ensure!(self.yes || is_confirmed()?, "the cluster was not stopped");
        }
        dir.stop_supervisor()?;
        output::note(format_args!("stopped; the logs are in {}", dir.logs().display()));
        Ok(())
    }
}

/// Those of all users. A cluster that does not answer must still be stopped.
fn jobs_in(dir: &ClusterDir) -> BTreeSet<String> {
    let listings = dir.visit(dir.names(), |node| node.processes(survey::TIMEOUT));
    let processes = listings.into_iter().flat_map(|it| it.answer).flatten();
    processes.filter_map(|it| it.job).map(|job| job.to_string()).collect()
}

/// A script has nobody to ask.
fn is_confirmed() -> Result<bool> {
    if !(io::stdin().is_terminal() && io::stderr().is_terminal()) {
        return Ok(true);
    }
    output::note("Stop the cluster all the same? [y/N]");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim(), "y" | "Y" | "yes"))
}
