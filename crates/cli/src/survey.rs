//! Questions put to every node on this machine.

use std::time::Duration;

use anyhow::{Result, bail};
use driftline_cluster::{Asked, ClusterDir};
use driftline_node::Identity;
use driftline_node::control::{ProcessInfo, Request, Response};

use crate::output;

pub const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Located {
    pub node: String,
    pub process: ProcessInfo,
}

/// The answers that came, by node. The nodes that gave none are named in a warning.
pub fn ask(dir: &ClusterDir, request: &Request) -> Result<Vec<(String, Response)>> {
    let mut answers = Vec::new();
    for Asked { name, answer } in dir.ask_all(request, TIMEOUT)? {
        match answer {
            Ok(response) => answers.push((name, response)),
            Err(error) => output::warning(format_args!("leaving out {name}: {error}")),
        }
    }
    Ok(answers)
}

pub fn processes(dir: &ClusterDir) -> Result<Vec<Located>> {
    let mut all = Vec::new();
    for (node, response) in ask(dir, &Request::Processes)? {
        if let Response::Processes(processes) = response {
            all.extend(
                processes.into_iter().map(|process| Located { node: node.clone(), process }),
            );
        }
    }
    all.sort_by_key(|located| located.process.id);
    Ok(all)
}

/// The cluster as `node` sees it.
pub fn roster(dir: &ClusterDir, node: &str) -> Result<Vec<Identity>> {
    match dir.client(node)?.call(Request::Roster, TIMEOUT)? {
        Response::Roster(roster) => Ok(roster),
        other => bail!("{node} sent {other:?} for its roster; do versions match?"),
    }
}
