//! `driftline status`.

use anyhow::{Result, ensure};
use driftline_cluster::ClusterDir;

use crate::options::Format;
use crate::picture::status;

/// Sum up the whole cluster, and say what needs attention
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline status
  until driftline status --check; do sleep 1; done")]
pub struct Args {
    /// Exit with 1 unless the cluster is healthy
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let (status, _) = status::take(dir)?;
        self.format.print(&status)?;
        ensure!(status.healthy || !self.check, "the cluster needs attention");
        Ok(())
    }
}
