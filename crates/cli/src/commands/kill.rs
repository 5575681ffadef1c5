//! `driftline kill`.

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_node::control::Request;

use super::r#move::TIMEOUT;
use crate::survey::{Located, find};

/// Kill a process, so that the other ends of its streams see a loss
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline kill 9f3a60c1-12")]
pub struct Args {
    /// The process, as `driftline ps` shows it
    id: String,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let Located { node, process } = find(dir, &self.id)?;
        dir.client(&node)?.call(Request::Kill(process.id), TIMEOUT)?;
        Ok(())
    }
}
