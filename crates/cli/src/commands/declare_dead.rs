//! `driftline declare-dead`.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use driftline_cluster::{ClusterDir, Member};
use driftline_core::NodeId;
use driftline_node::control::{Request, Response};
use serde::Serialize;

use crate::options::Format;
use crate::output::{self, Row};
use crate::survey::{self, TIMEOUT};

/// Stop waiting for a node that has died, and free what is kept for its processes
///
/// Nobody can tell a dead node from one that is cut off. So saved bytes are kept for its sharers, and
/// the sharers of streams that it held go on looking for them. This ends both, and cannot be undone: if
/// the node is only cut off, or handed a stream on to one that is, saved bytes are lost.
///
/// With no node, it lists those that are missed and changes nothing.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline declare-dead
  driftline declare-dead n3")]
pub struct DeclareDead {
    /// By name, for each of its runs that has ended, or by the id of one run
    #[arg(value_name = "NODE")]
    nodes: Vec<String>,
    #[command(flatten)]
    format: Format,
}

/// A run of a node that has left the roster.
#[derive(Default, Serialize)]
struct Missed {
    node: Option<String>,
    id: String,
    missed_by: Vec<String>,
}

impl DeclareDead {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let members = survey::members(dir, &[])?;
        let (departed, listed): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|it| it.departed || it.identity.is_none());
        let mut missed = missed_runs(dir, &listed)?;
        for word in &self.nodes {
            let is_named = |it: &Member| it.name == *word;
            if missed.values().any(|run| run.answers_to(word)) {
                continue;
            } else if listed.iter().any(is_named) {
                bail!(
                    "{word} is on the roster, and no earlier run of it is missed; if it has just died, try again once its lease has run out"
                );
            } else if !departed.iter().any(is_named) {
                bail!(
                    "no node misses one called `{word}`; `driftline declare-dead` lists those that are missed"
                );
            }
        }
        if !self.nodes.is_empty() {
            missed.retain(|_, run| self.nodes.iter().any(|word| run.answers_to(word)));
            let named = departed.iter().filter(|it| self.nodes.contains(&it.name));
            let last_runs = named.filter_map(|it| Some(it.identity.as_ref()?.id));
            let unmissed = last_runs.filter(|id| !missed.contains_key(id));
            declare(dir, &listed, missed.keys().copied().chain(unmissed).collect())?;
        }
        self.format.list(&Vec::from_iter(missed.into_values()))
    }
}

fn missed_runs(dir: &ClusterDir, listed: &[Member]) -> Result<BTreeMap<NodeId, Missed>> {
    let mut missed = BTreeMap::<NodeId, Missed>::new();
    let asked = dir.visit(survey::names(listed), |client| client.call(Request::Missed, TIMEOUT));
    for (asker, response) in survey::answered(asked) {
        let Response::Missed(runs) = response else {
            bail!("{asker} answered with {response:?}; do versions match?");
        };
        for (id, name) in runs {
            let run = missed.entry(id).or_default();
            (run.id, run.node) = (id.to_string(), name.or(run.node.take()));
            run.missed_by.push(asker.clone());
        }
    }
    // A node whose roster is out of date can miss a run that lives.
    for identity in listed.iter().filter_map(|member| member.identity.as_ref()) {
        missed.remove(&identity.id);
    }
    Ok(missed)
}

fn declare(dir: &ClusterDir, listed: &[Member], runs: Vec<NodeId>) -> Result<()> {
    let request = Request::DeclareDead(runs);
    let asked = dir.visit(survey::names(listed), |client| client.call(request.clone(), TIMEOUT));
    if survey::answered(asked).len() < listed.len() {
        bail!("some nodes were not told; run this again when they answer");
    }
    Ok(())
}

impl Missed {
    fn answers_to(&self, word: &str) -> bool {
        self.id == word || self.node.as_deref() == Some(word)
    }
}

impl Row for Missed {
    const COLUMNS: &[&str] = &["NODE", "ID", "MISSED BY"];

    fn cells(&self) -> Vec<String> {
        let missed_by = Vec::from_iter(self.missed_by.iter().map(String::as_str));
        vec![self.node.clone().unwrap_or("-".into()), self.id.clone(), output::some_of(&missed_by)]
    }
}
