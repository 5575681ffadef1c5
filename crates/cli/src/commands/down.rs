//! `driftline down`.

use anyhow::Result;
use driftline_cluster::ClusterDir;

use crate::output;

/// Stop the cluster that `driftline up` started
///
/// Returns once all its processes are gone. Its logs stay until the next `up`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline down
  driftline down --dir /tmp/second")]
pub struct Args {}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        dir.stop_supervisor()?;
        output::note(format_args!("stopped; the logs are in {}", dir.logs().display()));
        Ok(())
    }
}
