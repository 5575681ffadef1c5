//! `driftline nodes`.

use anyhow::Result;
use driftline_cluster::ClusterDir;

use crate::options::Listing;
use crate::picture::nodes::{self, State};

/// List the cluster's nodes, with their load
///
/// CPU and MEMORY are those of the daemon and its programs. LOAD is the cores that are used or waited
/// for, divided by CORES. FREE is the memory that is left. A node that has died is listed for 15 minutes.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline nodes
  driftline nodes --state down,silent
  driftline nodes n2 --json | jq '.[0].pid'")]
pub struct Args {
    /// Only these
    #[arg(value_name = "NODE")]
    names: Vec<String>,
    /// Only those in one of these states
    #[arg(long, value_enum, value_delimiter = ',', value_name = "STATE,...")]
    state: Vec<State>,
    #[command(flatten)]
    listing: Listing,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let mut nodes = nodes::take(dir, &self.names)?;
        nodes.retain(|node| self.state.is_empty() || self.state.contains(&node.state));
        self.listing.print(&nodes)
    }
}
