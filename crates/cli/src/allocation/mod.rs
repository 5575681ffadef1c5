//! The nodes, cores and memory that a line or a service may use. See `docs/schedulers.md`.
//!
//! Three sources each narrow the last: a Slurm job, the line within which this command runs, and its own flags.

mod hostlist;
mod slurm;

use std::env;

use anyhow::{Context, Error, Result, bail, ensure};
use driftline_cluster::ClusterDir;
use driftline_core::NodeId;
use driftline_node::allocation::{Allocation, Limits, NodeSet, Pool, names_of};
use driftline_stage::Plan;
use serde::{Deserialize, Serialize};

use crate::{output, survey, users};

/// Has a line's flags, for the commands of ours that it runs.
const VARIABLE: &str = "DRIFTLINE_ALLOCATION";
/// The kernel takes no smaller share.
const CORES: std::ops::RangeInclusive<f64> = 0.01..=65_536.0;
/// A shell alone needs about as much.
const MEMORY_BYTES_MIN: u64 = 4 << 20;

#[derive(clap::Args)]
#[group(id = "allocation")]
pub struct Flags {
    /// Start and move only on these nodes, as in `login,n[01-16]` [default: a Slurm job's, or all]
    #[arg(long, value_name = "LIST", value_parser = |it: &str| hostlist::expand(it).map(|_| it.to_owned()))]
    nodes: Option<String>,
    /// The cores that its programs may use together, on each node; 0.5 is half of one [default: a Slurm job's]
    #[arg(long, value_name = "N", value_parser = millicores)]
    cores: Option<u32>,
    /// The memory that its programs may have together, on each node, as in 4GiB [default: a Slurm job's]
    #[arg(long, value_name = "SIZE", value_parser = memory_bytes)]
    memory: Option<u64>,
}

/// What the flags of this command, and of the lines round it, add up to.
#[derive(Default, Serialize, Deserialize)]
struct Asked {
    nodes: Option<String>,
    pools: Vec<Pool>,
}

#[derive(Default)]
pub struct Grant {
    pub allocation: Allocation,
    /// The present runs of its nodes, unless all are allowed.
    runs: Option<Vec<NodeId>>,
    /// For `VARIABLE`, if the flags have changed that.
    handed_down: Option<String>,
    is_slurms: bool,
}

impl Flags {
    /// It asks the cluster nothing if there is no allocation.
    pub fn resolve(&self, dir: &ClusterDir, is_detached: bool) -> Result<Grant> {
        let inherited = env::var(VARIABLE).ok().map(|it| serde_json::from_str(&it)).transpose();
        let mut asked: Asked =
            inherited.with_context(|| format!("{VARIABLE} is malformed"))?.unwrap_or_default();
        let (mut grant, job) = (Grant::default(), slurm::Job::find(dir)?);
        let mut whose = String::new();
        if let Some(slurm::Job { id, nodes, pool }) = job {
            ensure!(
                !is_detached,
                "it would outlive Slurm's job {id}; leave --detach out, or unset {}",
                slurm::JOB_ID
            );
            grant.allocation = Allocation { nodes: NodeSet::of(nodes), pools: vec![pool] };
            (grant.is_slurms, whose) = (true, format!("Slurm's job {id}"));
        }
        for (list, its) in [(&asked.nodes, "the line round this command"), (&self.nodes, "--nodes")]
        {
            let Some(list) = list else { continue };
            let (names, outer) =
                (hostlist::expand(list).map_err(Error::msg)?, &grant.allocation.nodes);
            if let Some(name) = names.iter().find(|it| !outer.allows(it)) {
                bail!("{its} has {name}, but {whose} has only {outer}");
            }
            (grant.allocation.nodes, whose) = (NodeSet::of(names), its.to_owned());
        }
        if grant.allocation.nodes.is_bound() {
            grant.runs = Some(self.find_runs(dir, &grant.allocation.nodes, &whose)?);
        }
        let limits = Limits { millicores: self.cores, memory_bytes: self.memory };
        if limits != Limits::default() {
            asked.pools.push(Pool { key: rand::random(), limits, ..Pool::default() });
        }
        if limits != Limits::default() || self.nodes.is_some() {
            asked.nodes = self.nodes.clone().or(asked.nodes);
            grant.handed_down = Some(serde_json::to_string(&asked)?);
        }
        grant.allocation.pools.extend(asked.pools);
        ensure!(
            grant.allocation.pools.len() <= Allocation::POOLS_MAX,
            "at most {} lines with limits can run one within another",
            Allocation::POOLS_MAX
        );
        Ok(grant)
    }

    /// A name that the user has typed must be known. A scheduler may have nodes that run no daemon.
    fn find_runs(&self, dir: &ClusterDir, nodes: &NodeSet, whose: &str) -> Result<Vec<NodeId>> {
        let members = survey::members(dir, &[])?;
        let known =
            std::collections::BTreeSet::from_iter(members.iter().flat_map(|it| names_of(&it.name)));
        let unknown = Vec::from_iter(nodes.names().filter(|it| !known.contains(it)));
        if let (Some(name), Some(_)) = (unknown.first(), &self.nodes) {
            return Err(survey::no_such_node(name));
        }
        ensure!(
            unknown.len() < nodes.names().count(),
            "{whose} has {}, and no node of the cluster has such a name; `driftline nodes` lists them",
            output::some_of(&unknown)
        );
        let allowed = members.into_iter().filter(|it| !it.departed && nodes.allows(&it.name));
        Ok(allowed.filter_map(|it| Some(it.identity?.id)).collect())
    }
}

impl Grant {
    pub fn allows(&self, node: NodeId) -> bool {
        self.runs.as_ref().is_none_or(|it| it.contains(&node))
    }

    pub fn apply(&self, plan: &mut Plan) {
        plan.allocation = self.allocation.clone();
        plan.environment.extend(self.handed_down.iter().map(|it| (VARIABLE.into(), it.into())));
        // Otherwise a kill for want of memory would have no explanation.
        plan.is_metered |= self.allocation.limits_memory();
        if self.is_slurms {
            plan.is_tied = plan.port().is_none() && plan.input != driftline_stage::Input::Listener;
            // Slurm has chosen them for this machine. On any other they may be another job's.
            plan.attributes.forget_processors();
        }
    }
}

fn millicores(text: &str) -> Result<u32, String> {
    let cores = text.parse::<f64>().ok().filter(|it| CORES.contains(it));
    let range = || format!("it takes a number from {} to {}", CORES.start(), CORES.end());
    cores.map(|it| (it * 1e3).round() as u32).ok_or_else(range)
}

fn memory_bytes(text: &str) -> Result<u64, String> {
    let too_small = || format!("no program runs in less than {}", output::size(MEMORY_BYTES_MIN));
    Some(users::memory_limit(text)?.0).filter(|&it| it >= MEMORY_BYTES_MIN).ok_or_else(too_small)
}
