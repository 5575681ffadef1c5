//! `driftline ps`.

use anyhow::Result;
use driftline_cluster::ClusterDir;
use serde::Serialize;

use crate::options::Format;
use crate::output::Row;
use crate::shown_id::ShownId;
use crate::survey::{self, Located};

/// List the processes, and where each runs
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline ps
  driftline ps --json | jq -r '.[] | select(.node == \"n2\") | .id'")]
pub struct Args {
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Process {
    id: ShownId,
    node: String,
    state: &'static str,
    moves: u32,
    /// A uid. Processes that run inside a node have none.
    owner: Option<u32>,
    command: String,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let row = |Located { node, process }| Process {
            id: ShownId(process.id.0),
            node,
            state: if process.frozen { "moving" } else { "running" },
            moves: process.moves,
            owner: process.owner,
            command: process.command,
        };
        self.format.list(&survey::processes(dir)?.into_iter().map(row).collect::<Vec<_>>())
    }
}

impl Row for Process {
    const COLUMNS: &[&str] = &["ID", "NODE", "STATE", "MOVES", "COMMAND"];

    fn cells(&self) -> Vec<String> {
        let Self { id, node, state, moves, command, .. } = self;
        vec![id.to_string(), node.clone(), (*state).into(), moves.to_string(), command.clone()]
    }
}
