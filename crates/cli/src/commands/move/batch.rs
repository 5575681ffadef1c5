//! `driftline move --batch`: many moves at once, each of which succeeds or fails by itself.
//!
//! All are asked for at the start. Each node paces those that leave it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Instant;
use std::{fmt, fs, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftline_cluster::ClusterDir;
use driftline_core::{MoveOutcome, ProcessId};
use driftline_node::control::{Incoming, Refusal, Request, RequestId, Response};
use serde::{Deserialize, Serialize};

use super::{TIMEOUT, is_still_at_work};
use crate::options::Format;
use crate::shown_id::ShownId;
use crate::switchboard::Switchboard;
use crate::{output, survey};

const BYTE_ORDER_MARK: char = '\u{feff}';

/// One line of the input.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wish {
    id: String,
    to: String,
    /// The process moves only if it is still there. With this on every line, none is looked for.
    from: Option<String>,
}

/// One line of the output.
#[derive(Serialize)]
pub struct Ended {
    pub id: ShownId,
    pub from: Option<String>,
    pub to: String,
    pub outcome: Outcome,
    pub reason: Option<String>,
    /// Since it was asked for.
    pub took_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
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
    let mut wishes = read(file)?;
    let members = survey::members(dir, &[])?;
    let known = BTreeSet::from_iter(survey::names(&members));
    let members = members.into_iter().filter(|member| !member.departed);
    let nodes: BTreeMap<_, _> = members.filter_map(|it| Some((it.name, it.identity?.id))).collect();
    if wishes.iter().any(|(_, wish)| wish.from.is_none()) {
        let located = survey::processes(dir)?.into_iter();
        let places: BTreeMap<_, _> = located.map(|it| (it.process.id, it.node)).collect();
        for (process, wish) in &mut wishes {
            wish.from = wish.from.take().or_else(|| places.get(process).cloned());
        }
    }

    let (count, mut board) = (wishes.len(), Switchboard::new(dir)?);
    let mut tally = Tally { format, began: Instant::now(), failed: 0 };
    let mut open = BTreeMap::<String, BTreeMap<RequestId, _>>::new();
    for (process, wish) in wishes {
        let mut ask = || {
            let from = wish.from.clone().context("there is no such process")?;
            ensure!(known.contains(&from), "there is no node `{from}`");
            let target = *nodes.get(&wish.to).ok_or_else(|| anyhow!("there is no such node"))?;
            anyhow::Ok((board.send(&from, Request::Move { process, target })?, from))
        };
        match ask() {
            Ok((asked, from)) => drop(open.entry(from).or_default().insert(asked, (process, wish))),
            Err(why) => tally.end((process, wish), Outcome::Refused, Some(why.to_string()))?,
        }
    }
    follow(dir, &mut board, open, &mut tally)?;
    match tally.failed {
        0 => Ok(()),
        failed => bail!("{failed} of {count} moves did not complete"),
    }
}

/// Nothing moves unless every line is sound.
fn read(file: &Path) -> Result<Vec<(ProcessId, Wish)>> {
    let text = if file == Path::new("-") {
        io::read_to_string(io::stdin())
    } else {
        fs::read_to_string(file)
    };
    let text = text.with_context(|| format!("cannot read {}", file.display()))?;
    let parse = |line| {
        let wish: Wish = serde_json::from_str(line)?;
        anyhow::Ok((wish.id.parse()?, wish))
    };
    let lines = text
        .trim_start_matches(BYTE_ORDER_MARK)
        .lines()
        .zip(1..)
        .filter(|(line, _)| !line.trim().is_empty());
    let form = r#"{"id": "9f3a60c1d2e4b587-12", "to": "n3"}"#;
    lines
        .map(|(line, number)| {
            parse(line).with_context(|| format!("line {number} is not like {form}"))
        })
        .collect()
}

fn follow(
    dir: &ClusterDir,
    board: &mut Switchboard,
    mut open: BTreeMap<String, BTreeMap<RequestId, (ProcessId, Wish)>>,
    tally: &mut Tally,
) -> Result<()> {
    while !open.is_empty() {
        let Some((node, heard)) = board.next(Instant::now() + TIMEOUT)? else {
            if open.keys().any(|node| board.is_connected(node) && is_still_at_work(dir, node)) {
                continue;
            }
            break;
        };
        let Some(asked) = open.get_mut(&node) else { continue };
        match heard {
            Ok(Incoming::Reply(request, result)) => {
                let (outcome, reason) = Outcome::of(result);
                asked.remove(&request).map_or(Ok(()), |wish| tally.end(wish, outcome, reason))?;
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
        (process, Wish { from, to, .. }): (ProcessId, Wish),
        outcome: Outcome,
        reason: Option<String>,
    ) -> Result<()> {
        self.failed += usize::from(outcome != Outcome::Completed);
        let (id, took_us) = (ShownId(process.0), self.began.elapsed().as_micros() as u64);
        Ended { id, from, to, outcome, reason, took_us }.print(self.format)
    }

    fn give_up(
        &mut self,
        mut wishes: impl Iterator<Item = (ProcessId, Wish)>,
        why: impl ToString,
    ) -> Result<()> {
        wishes.try_for_each(|wish| self.end(wish, Outcome::Unknown, Some(why.to_string())))
    }
}

impl Outcome {
    /// What the reply to a move means, with the reason if it did not complete.
    pub fn of(result: Result<Response, Refusal>) -> (Self, Option<String>) {
        match result {
            Ok(Response::Moved(MoveOutcome::Completed)) => (Self::Completed, None),
            Ok(Response::Moved(MoveOutcome::Refused(why))) => {
                (Self::Refused, Some(why.to_string()))
            }
            Ok(_) => (Self::Unconfirmed, Some("the target never confirmed it".into())),
            Err(why) => (Self::Refused, Some(why.to_string())),
        }
    }
}

impl Ended {
    pub fn print(&self, format: &Format) -> Result<()> {
        if format.json { output::line(serde_json::to_string(self)?) } else { output::line(self) }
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
