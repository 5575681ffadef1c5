//! `driftline spawn`.

use std::collections::hash_map::{Entry, HashMap};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::value_parser;
use driftline_cluster::ClusterDir;
use driftline_core::ProcessId;
use rand::seq::SliceRandom;
use serde::Serialize;

use crate::options::Format;
use crate::output::Row;
use crate::sample::{PipelinePlan, spawn_pipeline};
use crate::shown_id::ShownId;
use crate::survey;

/// Start a simulated pipeline, to watch and to move
///
/// A source writes records, relays pass them on, and each stage verifies every byte. It
/// runs until the cluster stops or one of its stages is lost.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline spawn
  driftline spawn --on n0,n1,n2 --rate 5000 --size 64KiB")]
pub struct Args {
    /// How many processes
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = value_parser!(u16).range(2..))]
    stages: u16,
    /// The node of each stage, from source to sink [default: spread at random]
    #[arg(long, value_delimiter = ',', value_name = "NODE,...", conflicts_with = "stages")]
    on: Vec<String>,
    /// Records a second
    #[arg(long, default_value_t = 100, value_name = "N")]
    rate: u32,
    /// Of each record, which is one write
    #[arg(long, default_value = "4KiB", value_parser = size)]
    size: u32,
    /// What each process carries when it moves
    #[arg(long, default_value = "64KiB", value_name = "SIZE", value_parser = size)]
    state: u32,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Stage {
    id: ShownId,
    node: String,
    role: &'static str,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let mut nodes = self.on;
        if nodes.is_empty() {
            nodes = survey::open_nodes(dir)?;
            nodes.shuffle(&mut rand::rng());
            nodes = nodes.into_iter().cycle().take(self.stages.into()).collect();
        }
        let plan =
            PipelinePlan { rate: self.rate, record_bytes: self.size, state_bytes: self.state };
        let ids = start(dir, &nodes, plan)?;
        let stage = |(position, (id, node)): (usize, (&ProcessId, String))| Stage {
            id: ShownId(id.0),
            node,
            role: match position {
                0 => "source",
                _ if position + 1 < ids.len() => "relay",
                _ => "sink",
            },
        };
        self.format.list(&ids.iter().zip(nodes).enumerate().map(stage).collect::<Vec<_>>())
    }
}

/// Starts a pipeline with a stage on each of `nodes`.
pub fn start(dir: &ClusterDir, nodes: &[String], plan: PipelinePlan) -> Result<Vec<ProcessId>> {
    survey::members(dir, &[])?;
    let (mut ids, mut clients) = (HashMap::new(), Vec::new());
    for name in nodes {
        let Entry::Vacant(entry) = ids.entry(name) else { continue };
        let reached =
            dir.client(name).and_then(|mut client| Ok((client.info(survey::TIMEOUT)?, client)));
        let (info, client) = reached
            .with_context(|| format!("no node `{name}` is up; `driftline nodes` lists them"))?;
        entry.insert(info.identity.id);
        clients.push(client);
    }
    let places: Vec<_> = nodes.iter().map(|name| ids[name]).collect();
    Ok(spawn_pipeline(&places, clients, plan)?)
}

fn size(text: &str) -> Result<u32, String> {
    text.parse::<ByteSize>()?.as_u64().try_into().map_err(|_| "that is too large".into())
}

impl Row for Stage {
    const COLUMNS: &[&str] = &["ID", "NODE", "ROLE"];

    fn cells(&self) -> Vec<String> {
        vec![self.id.to_string(), self.node.clone(), self.role.into()]
    }
}
