//! Every process, and where it runs.

use anyhow::Result;
use driftline_cluster::ClusterDir;
use serde::Serialize;

use super::Activity;
use crate::output::{self, Row};
use crate::shown_id::ShownId;
use crate::survey::{self, Located};

#[derive(Serialize)]
pub struct Process {
    pub id: ShownId,
    node: String,
    state: &'static str,
    moves: u32,
    /// A uid.
    owner: Option<u32>,
    /// The nodes that started it or sent it on.
    pub came_through: Vec<String>,
    /// On its node's machine. An unmodified program is a descendant of this one.
    pid: Option<u32>,
    #[serde(flatten)]
    pub activity: Activity,
    /// The job of which it is a stage or a keeper.
    job: Option<String>,
    command: String,
    /// Why it cannot move, if its node knows.
    pinned: Option<String>,
}

/// Those on the nodes with these names, or on all.
pub fn take(dir: &ClusterDir, only: &[String]) -> Result<Vec<Process>> {
    Ok(survey::processes_on(dir, only)?.into_iter().map(Process::from).collect())
}

impl From<Located> for Process {
    fn from(Located { node, process }: Located) -> Self {
        Self {
            id: ShownId(process.id.0),
            node,
            state: if process.frozen { "moving" } else { "running" },
            moves: process.moves,
            owner: process.owner,
            came_through: process.came_through,
            pid: process.pid,
            activity: process.load.into(),
            job: process.job.map(|it| it.to_string()),
            command: process.command,
            pinned: process.pin.map(|it| it.reason),
        }
    }
}

impl Row for Process {
    const COLUMNS: &[&str] =
        &["ID", "NODE", "STATE", "MOVES", "CPU", "MEMORY", "WRITE/S", "READ/S", "JOB", "COMMAND"];

    fn cells(&self) -> Vec<String> {
        let Self { id, node, state, moves, activity, job, command, pinned, .. } = self;
        let command =
            pinned.iter().fold(command.clone(), |it, why| format!("{it}  # cannot move: {why}"));
        let first = [id.to_string(), node.clone(), (*state).into(), moves.to_string()];
        first
            .into_iter()
            .chain(activity.cells())
            .chain([output::or_dash(job.as_ref()), command])
            .collect()
    }
}
