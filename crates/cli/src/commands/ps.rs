//! `driftline ps`.

use anyhow::Result;
use driftline_cluster::ClusterDir;

use crate::options::Listing;
use crate::picture::processes;

/// List the processes, with their load and where each runs
///
/// CPU is the average since someone last asked, or else since the process came to its node.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline ps
  driftline ps --node n2 --json | jq -r '.[].id'")]
pub struct Args {
    /// Only those on these nodes; no other node is asked
    #[arg(long, value_delimiter = ',', value_name = "NODE,...")]
    node: Vec<String>,
    /// Only the programs and doors that this node started on others, or sent on
    #[arg(long, value_name = "NODE")]
    from: Option<String>,
    #[command(flatten)]
    listing: Listing,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let mut all = processes::take(dir, &self.node)?;
        if let Some(node) = &self.from {
            all.retain(|it| it.came_through.iter().any(|it| it.eq_ignore_ascii_case(node)));
        }
        self.listing.print(&all)
    }
}
