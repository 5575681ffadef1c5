//! `driftline move`.

pub mod batch;

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use driftline_cluster::ClusterDir;
use driftline_core::{Duty, MoveOutcome, ProcessId};
use driftline_node::control::{ClientError, Incoming, ProcessInfo, Request, Response};
use driftline_node::program::Way;
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::options::Format;
use crate::output;
use crate::shown_id::ShownId;
use crate::survey::{self, Located};

/// A move that meets a fault is settled by the arbiter, which may itself be recovering.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

/// Move a process to another node, with all its streams
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline move 9f3a60c1-12 --to n3
  driftline move 9f-12
  driftline move --batch moves.jsonl --json")]
pub struct Args {
    /// The process, as `driftline ps` shows it; fewer digits before the dash will do if they are unique
    #[arg(required_unless_present = "batch")]
    id: Option<String>,
    /// The node to move it to [default: any other]
    #[arg(long, value_name = "NODE")]
    to: Option<String>,
    /// Make many moves at once: a JSON object a line, with `id`, `to` and perhaps `from`. `-` is stdin
    #[arg(long, value_name = "FILE", conflicts_with_all = ["id", "to"])]
    batch: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
pub struct Moved {
    id: ShownId,
    from: String,
    pub to: String,
    pub took_us: u64,
    /// `twin` or `criu`, for an unmodified program.
    #[serde(skip_serializing_if = "Option::is_none")]
    way: Option<&'static str>,
    /// Why it needed CRIU.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fallback: Option<String>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        if let Some(file) = self.batch {
            return batch::run(dir, &file, &self.format);
        }
        let Located { node, process } = survey::find(dir, &self.id.unwrap_or_default())?;
        self.format.print(&relocate(dir, process.id, &node, self.to.as_deref())?)
    }
}

/// Moves `process` to the node named `to`, or to any other.
pub fn relocate(
    dir: &ClusterDir,
    process: ProcessId,
    from: &str,
    to: Option<&str>,
) -> Result<Moved> {
    let mut targets = survey::roster(dir, from)?;
    let listed = to.is_none().then(|| look_up(dir, process, from)).flatten();
    let allowed = listed.map(|it| it.nodes).unwrap_or_default();
    targets.retain(|node| {
        let is_fit = node.name != from && node.duty == Duty::Open && allowed.allows(&node.name);
        to.map_or(is_fit, |to| node.name == to)
    });
    let target = targets.choose(&mut rand::rng()).with_context(|| match to {
        Some(to) => format!("there is no node `{to}` in the cluster; `driftline nodes` lists them"),
        None if allowed.is_bound() => {
            format!("it may run on {allowed}, and no other of those is open")
        }
        None => "the cluster has no other open node to move to".into(),
    })?;
    let (id, to, began) = (ShownId(process.0), target.name.clone(), Instant::now());
    match ask_patiently(dir, from, Request::Move { process, target: target.id })? {
        Response::Moved(MoveOutcome::Completed) => {
            let took_us = began.elapsed().as_micros() as u64;
            let (way, fallback) = match look_up(dir, process, &to).and_then(|it| it.way) {
                Some(Way::Twin) => (Some("twin"), None),
                Some(Way::Criu(why)) => (Some("criu"), Some(why)),
                None => (None, None),
            };
            Ok(Moved { id, from: from.into(), to, took_us, way, fallback })
        }
        Response::Moved(MoveOutcome::Refused(why)) => bail!("{id} stays on {from}: {why}"),
        Response::Moved(MoveOutcome::Unconfirmed) => {
            bail!(
                "{id} left {from}, but {to} never confirmed it; `driftline ps` shows whether it runs"
            )
        }
        other => bail!("{from} answered the move with {other:?}; do versions match?"),
    }
}

fn ask_patiently(dir: &ClusterDir, node: &str, request: Request) -> Result<Response> {
    let mut client = dir.client(node)?;
    let asked = client.send(request);
    loop {
        match client.wait(TIMEOUT)? {
            Some(Incoming::Reply(id, reply)) if id == asked => {
                return Ok(reply.map_err(ClientError::from)?);
            }
            None if !is_still_at_work(dir, node) => {
                bail!("{node} did not answer within {TIMEOUT:?}")
            }
            _ => {}
        }
    }
}

/// For a source that has ended no move within `TIMEOUT`. A copy takes as long as its size and its link make it.
fn is_still_at_work(dir: &ClusterDir, node: &str) -> bool {
    let answers = dir.client(node).is_ok_and(|mut it| it.info(LISTING_TIMEOUT).is_ok());
    if answers {
        output::note(format_args!("a move from {node} is still under way"));
    }
    answers
}

impl fmt::Display for Moved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, from, to, took_us, way, fallback } = self;
        write!(f, "moved {id} from {from} to {to} in {:.1} ms", *took_us as f64 / 1e3)?;
        way.map_or(Ok(()), |_| write!(f, ", {}", fallback.clone().map_or(Way::Twin, Way::Criu)))
    }
}

/// `None` too if the process has gone again.
fn look_up(dir: &ClusterDir, process: ProcessId, node: &str) -> Option<ProcessInfo> {
    dir.client(node).ok()?.locate(process, LISTING_TIMEOUT).ok()
}
