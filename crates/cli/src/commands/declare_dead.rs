//! `driftline declare-dead`.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use driftline_cluster::{Asked, ClusterDir, Member};
use driftline_core::{Direction, EndView, NodeId};
use driftline_node::control::{Client, Info, MissedRun, Request, Response};
use serde::Serialize;

use crate::options::Format;
use crate::output::{self, Row};
use crate::survey::{self, Departures, TIMEOUT};

/// Stop waiting for a node that has died, and free what is kept for its processes
///
/// Nobody can tell a dead node from one that is cut off. So saved bytes are kept for its sharers, and
/// the sharers of streams that it held go on looking for them. This ends both, and cannot be undone: if
/// the node is only cut off, or handed a stream on to one that is, saved bytes are lost. So a node
/// that is missed needs --discard, unless it has restarted and every other node answers.
///
/// With no node, it lists those that are missed and changes nothing.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline declare-dead
  driftline declare-dead n3
  driftline declare-dead n3 --discard")]
pub struct DeclareDead {
    /// By name, for each of its runs that has ended, or by the id of one run
    #[arg(value_name = "NODE")]
    nodes: Vec<String>,
    /// Give up what is kept for it, on your word that it is dead
    #[arg(long, requires = "nodes")]
    discard: bool,
    #[command(flatten)]
    format: Format,
}

/// A run of a node that has left the roster.
#[derive(Default, Serialize)]
struct Missed {
    node: Option<String>,
    id: String,
    missed_by: Vec<String>,
    /// In the streams that the other nodes hold, and that it was reading. What it held itself is unknown.
    unread_bytes: u64,
    /// A later run has its address.
    has_restarted: bool,
}

impl DeclareDead {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let members = survey::members(dir, &[])?;
        let (known, departures) = (survey::names(&members), Departures::default());
        let (departed, listed): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|it| it.departed || it.identity.is_none());
        let (mut missed, are_all_heard) = missed_runs(dir, &listed, &departures)?;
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
            let is_proved = are_all_heard
                && departed.is_empty()
                && departures.besides(&known).next().is_none()
                && missed.values().all(|it| it.has_restarted);
            missed.retain(|_, run| self.nodes.iter().any(|word| run.answers_to(word)));
            let named = departed.iter().filter(|it| self.nodes.contains(&it.name));
            let last_runs = named.filter_map(|it| Some(it.identity.as_ref()?.id));
            let unmissed = last_runs.filter(|id| !missed.contains_key(id));
            let runs = Vec::from_iter(missed.keys().copied().chain(unmissed));
            check_none_answers(dir, &departed, &runs)?;
            if !self.discard && !is_proved {
                check_nothing_is_at_stake(&missed, are_all_heard)?;
                ensure!(
                    runs.is_empty(),
                    "no stream waits for it, but it may only be cut off, with a copy of a job; if you \
                     know that it is dead, add --discard"
                );
            }
            declare(dir, &listed, runs)?;
        }
        self.format.list(&Vec::from_iter(missed.into_values()))
    }
}

/// Also says whether every listed node has answered.
fn missed_runs(
    dir: &ClusterDir,
    listed: &[Member],
    departures: &Departures,
) -> Result<(BTreeMap<NodeId, Missed>, bool)> {
    let mut missed = BTreeMap::<NodeId, Missed>::new();
    let ask = |client: &mut Client| {
        departures.ask(client)?;
        Ok((client.call(Request::Missed, TIMEOUT)?, client.inboxes(TIMEOUT)?))
    };
    let answers = survey::answered(dir.visit(survey::names(listed), ask));
    let (are_all_heard, mut streams) = (answers.len() == listed.len(), Vec::new());
    for (asker, (response, inboxes)) in answers {
        streams.extend(inboxes.into_iter().filter(|it| it.queued_bytes > 0));
        let Response::Missed(runs) = response else {
            bail!("{asker} answered with {response:?}; do versions match?");
        };
        for MissedRun { id, name, is_superseded } in runs {
            let run = missed.entry(id).or_default();
            (run.id, run.node) = (id.to_string(), name.or(run.node.take()));
            run.missed_by.push(asker.clone());
            run.has_restarted |= is_superseded;
        }
    }
    // A node whose roster is out of date can miss a run that lives.
    for identity in listed.iter().filter_map(|member| member.identity.as_ref()) {
        missed.remove(&identity.id);
    }
    for (&id, run) in &mut missed {
        let is_its_reader = |it: &EndView| (it.node, it.direction) == (id, Direction::Read);
        let its = streams.iter().filter(|it| it.ends.iter().any(is_its_reader));
        run.unread_bytes = its.map(|it| it.queued_bytes).sum();
    }
    Ok((missed, are_all_heard))
}

fn check_none_answers(dir: &ClusterDir, departed: &[Member], runs: &[NodeId]) -> Result<()> {
    let named =
        departed.iter().filter(|it| it.identity.as_ref().is_some_and(|it| runs.contains(&it.id)));
    let asked = dir.visit(named.map(|it| it.name.clone()).collect(), |it| it.info(TIMEOUT));
    let lives =
        |it: &Asked<Info>| it.answer.as_ref().is_ok_and(|it| runs.contains(&it.identity.id));
    match asked.iter().find(|it| lives(it)) {
        Some(Asked { name, .. }) => {
            bail!("{name} is alive: it answers, though it is off the roster")
        }
        None => Ok(()),
    }
}

fn check_nothing_is_at_stake(missed: &BTreeMap<NodeId, Missed>, are_all_heard: bool) -> Result<()> {
    const REMEDY: &str = "if you know that it is dead, --discard gives them up for good";
    ensure!(are_all_heard, "the nodes that gave no answer may keep saved bytes for it; {REMEDY}");
    let Some(run) = missed.values().max_by_key(|it| it.unread_bytes) else { return Ok(()) };
    let at_stake = match run.unread_bytes {
        0 => "Nobody knows how many saved bytes are in the streams that it held".to_owned(),
        bytes => {
            format!("{bytes} saved bytes wait for its readers, and any in the streams that it held")
        }
    };
    bail!(
        "{} may only be cut off, or have handed a stream on to a node that is. {at_stake}; {REMEDY}",
        run.node.as_ref().unwrap_or(&run.id),
    )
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
    const COLUMNS: &[&str] = &["NODE", "ID", "UNREAD", "MISSED BY"];

    fn cells(&self) -> Vec<String> {
        let missed_by = Vec::from_iter(self.missed_by.iter().map(String::as_str));
        vec![
            self.node.clone().unwrap_or("-".into()),
            self.id.clone(),
            match self.unread_bytes {
                0 => "unknown".into(),
                bytes => format!("{} or more", output::size(bytes)),
            },
            output::some_of(&missed_by),
        ]
    }
}
