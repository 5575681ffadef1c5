//! `driftline join`.

use anyhow::Result;
use clap::value_parser;
use driftline_cluster::ClusterDir;
use serde::Serialize;

use crate::options::Format;
use crate::output::Row;

/// Add a node to the cluster that `driftline up` started, or start a stopped one again
///
/// Returns once the node is in the cluster. A real machine joins by running `driftline node`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline join
  driftline join --nodes 8
  driftline leave n2 && driftline join n2")]
pub struct Args {
    /// Nodes that have left or were killed [default: a new one]
    #[arg(value_name = "NODE")]
    names: Vec<String>,
    /// How many new nodes
    #[arg(long, short, default_value_t = 1, value_name = "N", conflicts_with = "names", value_parser = value_parser!(u16).range(1..))]
    nodes: u16,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Joined {
    name: String,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let wanted = match &self.names[..] {
            [] => vec![None; self.nodes.into()],
            names => names.iter().map(|name| Some(name.as_str())).collect(),
        };
        let join = |name| Ok(Joined { name: dir.ask_for_node(name)? });
        self.format.list(&wanted.into_iter().map(join).collect::<Result<Vec<_>>>()?)
    }
}

impl Row for Joined {
    const COLUMNS: &[&str] = &["JOINED"];

    fn cells(&self) -> Vec<String> {
        vec![self.name.clone()]
    }
}
