//! `driftline move --batch`: many moves at once, each of which succeeds or fails by itself.
//!
//! All are asked for at the start. Each node paces those that leave it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;
use std::{fmt, fs, io};

use anyhow::{Context, Result, anyhow, bail};
use driftline_api::control::{Incoming, Request, RequestId, Response};
use driftline_cluster::ClusterDir;
use driftline_core::{MoveOutcome, ProcessId};
use serde::{Deserialize, Serialize};

use super::TIMEOUT;
use crate::node_connections::NodeConnections;
use crate::options::Format;
use crate::shown_id::ShownId;
use crate::{output, survey};

/// One line of the input.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MoveOrder {
    id: String,
    to: String,
    /// The process moves only if it is still there. With this on every line, none is looked for.
    from: Option<String>,
}

/// One line of the output.
#[derive(Serialize)]
struct Ended {
    id: ShownId,
    from: Option<String>,
    to: String,
    outcome: Outcome,
    reason: Option<String>,
    /// Since the batch began.
    took_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    Completed,
    /// Nothing moved.
    Refused,
    /// It has left, and runs on the target if that lives.
    Unconfirmed,
    /// Its source stopped answering.
    Unknown,
}

struct Tally<'a> {
    format: &'a Format,
    began: Instant,
    failed: usize,
}

pub fn run(dir: &ClusterDir, file: &Path, format: &Format) -> Result<()> {
    let mut orders = read(file)?;
    let members = survey::members(dir, &[])?.into_iter().filter(|member| !member.departed);
    let nodes: BTreeMap<_, _> = members.filter_map(|it| Some((it.name, it.identity?.id))).collect();
    if orders.iter().any(|(_, order)| order.from.is_none()) {
        let located = survey::processes(dir)?.into_iter();
        let places: BTreeMap<_, _> = located.map(|it| (it.process.id, it.node)).collect();
        for (process, order) in &mut orders {
            order.from = order.from.take().or_else(|| places.get(process).cloned());
        }
    }

    let (count, mut connections) = (orders.len(), NodeConnections::new(dir)?);
    let mut tally = Tally { format, began: Instant::now(), failed: 0 };
    let mut open = BTreeMap::<String, BTreeMap<RequestId, _>>::new();
    for (process, order) in orders {
        let mut ask = || {
            let from = order.from.clone().context("there is no such process")?;
            let target = *nodes.get(&order.to).ok_or_else(|| anyhow!("there is no such node"))?;
            anyhow::Ok((connections.send(&from, Request::Move { process, target })?, from))
        };
        match ask() {
            Ok((asked, from)) => {
                drop(open.entry(from).or_default().insert(asked, (process, order)))
            }
            Err(why) => tally.end((process, order), Outcome::Refused, Some(why.to_string()))?,
        }
    }
    follow(&mut connections, open, &mut tally)?;
    match tally.failed {
        0 => Ok(()),
        failed => bail!("{failed} of {count} moves did not complete"),
    }
}

/// Nothing moves unless every line is sound.
fn read(file: &Path) -> Result<Vec<(ProcessId, MoveOrder)>> {
    let text = if file == Path::new("-") {
        io::read_to_string(io::stdin())
    } else {
        fs::read_to_string(file)
    };
    let text = text.with_context(|| format!("cannot read {}", file.display()))?;
    let parse = |line| {
        let order: MoveOrder = serde_json::from_str(line)?;
        anyhow::Ok((order.id.parse()?, order))
    };
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
    let form = r#"{"id": "9f3a60c1d2e4b587-12", "to": "n3"}"#;
    lines
        .map(|(line, number)| {
            parse(line).with_context(|| format!("line {number} is not like {form}"))
        })
        .collect()
}

fn follow(
    connections: &mut NodeConnections,
    mut open: BTreeMap<String, BTreeMap<RequestId, (ProcessId, MoveOrder)>>,
    tally: &mut Tally,
) -> Result<()> {
    while !open.is_empty() {
        let Some((node, heard)) = connections.next(Instant::now() + TIMEOUT)? else { break };
        let Some(asked) = open.get_mut(&node) else { continue };
        match heard {
            Ok(Incoming::Reply(request, result)) => {
                let (outcome, reason) = match result {
                    Ok(Response::Moved(MoveOutcome::Completed)) => (Outcome::Completed, None),
                    Ok(Response::Moved(MoveOutcome::Refused(why))) => {
                        (Outcome::Refused, Some(why.to_string()))
                    }
                    Ok(_) => (Outcome::Unconfirmed, Some("the target never confirmed it".into())),
                    Err(why) => (Outcome::Refused, Some(why.to_string())),
                };
                asked.remove(&request).map_or(Ok(()), |order| tally.end(order, outcome, reason))?;
            }
            Ok(Incoming::Event(_)) => {}
            Err(error) => tally.give_up(std::mem::take(asked).into_values(), error)?,
        }
        if asked.is_empty() {
            open.remove(&node);
        }
    }
    tally.give_up(open.into_values().flat_map(BTreeMap::into_values), "its node did not answer")
}

impl Tally<'_> {
    fn end(
        &mut self,
        (process, MoveOrder { from, to, .. }): (ProcessId, MoveOrder),
        outcome: Outcome,
        reason: Option<String>,
    ) -> Result<()> {
        self.failed += usize::from(outcome != Outcome::Completed);
        let (id, took_us) = (ShownId(process.0), self.began.elapsed().as_micros() as u64);
        let ended = Ended { id, from, to, outcome, reason, took_us };
        if self.format.json {
            output::line(serde_json::to_string(&ended)?)
        } else {
            output::line(ended)
        }
    }

    fn give_up(
        &mut self,
        mut orders: impl Iterator<Item = (ProcessId, MoveOrder)>,
        why: impl ToString,
    ) -> Result<()> {
        orders.try_for_each(|order| self.end(order, Outcome::Unknown, Some(why.to_string())))
    }
}

impl fmt::Display for Ended {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, to, outcome, .. } = self;
        let (from, reason) = (self.from.as_deref(), self.reason.as_deref().unwrap_or_default());
        match outcome {
            Outcome::Completed => write!(f, "moved {id} from {} to {to}", from.unwrap_or_default()),
            Outcome::Refused => write!(f, "did not move {id} to {to}: {reason}"),
            Outcome::Unconfirmed | Outcome::Unknown => {
                write!(f, "may have moved {id} to {to}: {reason}")
            }
        }
    }
}
