//! A node that an operator cordons or drains, and how its report is shown.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use driftline_cluster::ClusterDir;
use driftline_core::{Duty, Holdings};
use driftline_node::control::{
    Client, ClientError, DrainReport, MissedRun, Refusal, Request, Response, Straggler,
};
use serde_json::{Value, json};

use crate::shown_id::ShownId;
use crate::survey::TIMEOUT;

pub const POLL: Duration = Duration::from_millis(100);

pub struct Subject {
    pub name: String,
    /// The answer to the latest request.
    pub report: DrainReport,
    pub client: Client,
}

/// A process that stays, in one line.
pub struct Stays<'a>(pub &'a Straggler);

impl Subject {
    /// Changes nothing, so that one wrong name leaves every node as it was.
    pub fn reach_all(dir: &ClusterDir, mut names: Vec<String>) -> Result<Vec<Self>> {
        names.sort();
        names.dedup();
        let reach = |name: String| {
            let absent = |why| anyhow!("{why}\n`driftline nodes` lists the nodes that are up");
            let mut client = dir.client(&name).map_err(absent)?;
            Ok(Self { report: call(&mut client, &name, Request::DrainReport)?, name, client })
        };
        names.into_iter().map(reach).collect()
    }

    pub fn ask(&mut self, request: Request) -> Result<()> {
        self.report = call(&mut self.client, &self.name, request)?;
        Ok(())
    }

    /// Such as "3 processes, 1 mirror".
    pub fn holdings(&self) -> String {
        let counted = |(count, one, many)| match count {
            0 => None,
            1 => Some(format!("1 {one}")),
            _ => Some(format!("{count} {many}")),
        };
        let parts: Vec<_> = counts(&self.report.left).into_iter().filter_map(counted).collect();
        if parts.is_empty() { "nothing".into() } else { parts.join(", ") }
    }

    /// What its drain is waiting for now.
    pub fn progress(&self) -> String {
        let DrainReport { duty, announced, moved, left, .. } = &self.report;
        let waits = if !announced || (left.unannounced && *duty == Duty::Draining) {
            ", and the arbiter has yet to tell the others"
        } else if counts(left).iter().any(|&(count, ..)| count > 0) {
            ""
        } else if left.relaying.heartbeats {
            ", until the other nodes are known to reach each other without it"
        } else {
            ", until the other ends know where its streams went"
        };
        format!("{}: {moved} moved; left: {}{waits}", self.name, self.holdings())
    }

    /// A line for each node off the roster on whose account it keeps something.
    pub fn missed_nodes(&mut self) -> Vec<String> {
        let Ok(Response::Missed(runs)) = self.client.call(Request::Missed, TIMEOUT) else {
            return Vec::new();
        };
        let line = |run: MissedRun| {
            let (name, missed) = (&self.name, run.name.unwrap_or(run.id.to_string()));
            format!(
                "{name}: may be waiting for {missed}, which is off the roster; bring that back, or \
                 if it is dead run `driftline declare-dead {missed}`"
            )
        };
        runs.into_iter().map(line).collect()
    }

    pub fn to_json(&self) -> Value {
        let DrainReport { duty, moved, left, straggling, stragglers, .. } = &self.report;
        let left = counts(left).map(|(count, _, many)| (many.replace(' ', "_"), count.into()));
        let stays = |it: &Straggler| json!({ "id": ShownId(it.process.0), "command": it.command, "reason": it.reason });
        json!({
            "node": self.name,
            "duty": duty.name(),
            "drained": self.report.is_done(),
            "moved": moved,
            "left": Value::Object(left.into_iter().collect()),
            "staying": straggling,
            "stays": Vec::from_iter(stragglers.iter().map(stays)),
        })
    }
}

impl fmt::Display for Stays<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Straggler { process, command, reason, .. } = self.0;
        write!(f, "{} (`{command}`): {reason}", ShownId(process.0))
    }
}

fn counts(left: &Holdings) -> [(u64, &'static str, &'static str); 9] {
    [
        (left.processes, "process", "processes"),
        (left.moves, "move", "moves"),
        (left.inboxes, "inbox", "inboxes"),
        (left.references, "loose end", "loose ends"),
        (left.mirrors, "mirror", "mirrors"),
        (left.desks, "desk", "desks"),
        (left.directory_entries, "directory entry", "directory entries"),
        (left.names, "name", "names"),
        (left.relaying.links, "relayed link", "relayed links"),
    ]
}

fn call(client: &mut Client, name: &str, request: Request) -> Result<DrainReport> {
    let answer = loop {
        match client.call(request.clone(), TIMEOUT) {
            Err(ClientError::Refused(Refusal::AwaitsConnections)) => std::thread::sleep(POLL),
            answer => break answer,
        }
    };
    match answer.with_context(|| format!("cannot ask {name}"))? {
        Response::Drain(report) => Ok(report),
        other => bail!("{name} answered with {other:?}; do versions match?"),
    }
}
