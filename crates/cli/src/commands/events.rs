//! `driftline events`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_core::{NodeId, ProcessId};
use driftline_node::Identity;
use driftline_node::control::{ClientError, Event, Incoming, Request, Response};
use serde::Serialize;

use crate::options::Format;
use crate::output;
use crate::shown_id::ShownId;
use crate::survey::{self, TIMEOUT};
use crate::switchboard::{Heard, Switchboard};

/// How often the roster is read, and nodes that have been lost are dialled again.
const ROSTER_PERIOD: Duration = Duration::from_millis(500);

/// Print what happens in the cluster, a line an event, until interrupted
///
/// Processes are `started`, `moved`, `exited` and `killed`. Nodes have `joined` and `left`, are
/// `adrift`, and change their `duty`. A node finds a peer `unreachable`, and then `reachable` or `lost`.
/// Between `watching` and `lost_touch`, no event of a node's processes is missed.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline events
  driftline events n1 n2
  driftline events --json | jq -c 'select(.event == \"moved\")'")]
pub struct Args {
    /// Only the events of these nodes [default: all, also those that join later]
    #[arg(value_name = "NODE")]
    nodes: Vec<String>,
    #[command(flatten)]
    format: Format,
}

#[derive(Default, Serialize)]
struct Line {
    /// When it was heard here.
    time: String,
    event: &'static str,
    node: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<ShownId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    duty: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    peer: Option<String>,
}

struct Feed<'a> {
    only: Vec<String>,
    board: Switchboard<'a>,
    roster: BTreeMap<NodeId, Identity>,
    watched: BTreeSet<String>,
    /// Those whose refusal has been reported.
    denying: BTreeSet<String>,
    /// Those that the roster has dropped while they were watched, by name. They stay in `roster` while they answer.
    dropped: BTreeMap<String, Dropped>,
}

struct Dropped {
    heard: Instant,
    has_answered: bool,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        survey::members(dir, &self.nodes)?;
        let mut feed = Feed {
            only: self.nodes,
            board: Switchboard::lasting(dir)?,
            roster: roster(dir)?,
            watched: BTreeSet::new(),
            denying: BTreeSet::new(),
            dropped: BTreeMap::new(),
        };
        let print = |line: Line| match self.format.json {
            true => output::line_if_read(serde_json::to_string(&line)?),
            false => output::line_if_read(line.text()),
        };
        loop {
            feed.subscribe();
            let deadline = Instant::now() + ROSTER_PERIOD;
            while let Some(heard) = feed.board.next(deadline)? {
                if !feed.on_heard(heard)?.map_or(Ok(true), print)? {
                    return Ok(());
                }
            }
            // The nodes of this machine may only be restarting.
            for line in roster(dir).map(|roster| feed.on_roster(roster)).unwrap_or_default() {
                if !print(line)? {
                    return Ok(());
                }
            }
        }
    }
}

impl Feed<'_> {
    fn is_wanted(&self, node: &String) -> bool {
        self.only.is_empty() || self.only.contains(node)
    }

    /// One that cannot be reached is tried again, for as long as it is in the roster.
    fn subscribe(&mut self) {
        for Identity { name, .. } in self.roster.values() {
            if self.is_wanted(name) && !self.board.is_connected(name) {
                self.board.send(name, Request::Subscribe).ok();
            }
        }
    }

    fn on_heard(&mut self, (node, heard): Heard) -> Result<Option<Line>> {
        let of = |event, process: ProcessId| Line {
            id: Some(ShownId(process.0)),
            ..Line::new(event, &node)
        };
        let about = |event, peer| Some(Line { peer: Some(peer), ..Line::new(event, &node) });
        Ok(match heard {
            Ok(Incoming::Reply(_, Ok(Response::Info(_)))) => {
                let answered = Dropped { heard: Instant::now(), has_answered: true };
                let before = self.dropped.get_mut(&node).map(|it| std::mem::replace(it, answered));
                before.filter(|it| !it.has_answered).map(|_| Line::new("adrift", &node))
            }
            Ok(Incoming::Reply(_, result)) => {
                result?;
                self.watched.insert(node.clone());
                Some(Line::new("watching", &node))
            }
            Ok(Incoming::Event(Event::Started(process))) => Some(of("started", process)),
            Ok(Incoming::Event(Event::Arrived { process, from })) => {
                let from = self.roster.get(&from).map(|source| source.name.clone());
                Some(Line { from, ..of("moved", process) })
            }
            Ok(Incoming::Event(Event::Exited(process))) => Some(of("exited", process)),
            Ok(Incoming::Event(Event::Killed(process))) => Some(of("killed", process)),
            Ok(Incoming::Event(Event::Unreachable { peer })) => about("unreachable", peer),
            Ok(Incoming::Event(Event::Reachable { peer })) => about("reachable", peer),
            Ok(Incoming::Event(Event::Lost { peer })) => about("lost", peer),
            Ok(Incoming::Event(Event::Emitted { .. } | Event::Placed { .. })) => None,
            Err(error) => {
                if matches!(error, ClientError::Refused(_)) && self.denying.insert(node.clone()) {
                    output::warning(format_args!("cannot watch {node}: {error}"));
                }
                self.watched.remove(&node).then(|| Line::new("lost_touch", &node))
            }
        })
    }

    fn on_roster(&mut self, roster: BTreeMap<NodeId, Identity>) -> Vec<Line> {
        let mut before = std::mem::replace(&mut self.roster, roster);
        let (mut lines, mut dropped) = (Vec::new(), std::mem::take(&mut self.dropped));
        let all_gone = before.values().filter(|node| !self.roster.contains_key(&node.id));
        for gone in Vec::from_iter(all_gone) {
            // It may lack only the arbiter, and then its processes go on.
            let new = Dropped { heard: Instant::now(), has_answered: false };
            let state = dropped.remove(&gone.name).unwrap_or(new);
            if (self.watched.contains(&gone.name) || state.has_answered)
                && state.heard.elapsed() < TIMEOUT
                && self.roster.values().all(|it| it.name != gone.name)
            {
                // If its tunnel has ended, `subscribe` dials it again.
                if self.board.is_connected(&gone.name) {
                    self.board.send(&gone.name, Request::Info).ok();
                }
                self.roster.insert(gone.id, gone.clone());
                self.dropped.insert(gone.name.clone(), state);
                continue;
            }
            // A machine that has lost its power closes no connection.
            self.board.hang_up(&gone.name);
            let was_watched = self.watched.remove(&gone.name);
            lines.extend(was_watched.then(|| Line::new("lost_touch", &gone.name)));
            lines.push(Line::new("left", &gone.name));
        }
        before.retain(|_, it| !dropped.get(&it.name).is_some_and(|it| it.has_answered));
        for node in self.roster.values() {
            let event = match before.get(&node.id) {
                None => "joined",
                Some(known) if known.duty != node.duty => "duty",
                Some(_) => continue,
            };
            lines.push(Line { duty: Some(node.duty.name()), ..Line::new(event, &node.name) });
        }
        lines.retain(|line| self.is_wanted(&line.node));
        lines
    }
}

impl Line {
    fn new(event: &'static str, node: &str) -> Self {
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        Self { time, event, node: node.to_owned(), ..Self::default() }
    }

    fn text(&self) -> String {
        let Self { time, event, node, id, from, duty, peer } = self;
        let details = [
            id.map(|id| id.to_string()),
            from.as_ref().map(|from| format!("from {from}")),
            duty.map(str::to_owned),
            peer.clone(),
        ];
        let details: Vec<_> = details.into_iter().flatten().collect();
        format!("{time}  {node:<6} {event:<10} {}", details.join(" ")).trim_end().to_owned()
    }
}

fn roster(dir: &ClusterDir) -> Result<BTreeMap<NodeId, Identity>> {
    let listed = dir.members(TIMEOUT)?.into_iter().filter(|member| !member.departed);
    Ok(listed.filter_map(|member| member.identity).map(|node| (node.id, node)).collect())
}
