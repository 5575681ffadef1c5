//! The allocation of the Slurm job in which this command runs, from the variables that Slurm sets.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::{env, fs, iter};

use anyhow::{Context, Error, Result, ensure};
use driftline_cluster::ClusterDir;
use driftline_node::allocation::{Limits, Pool};

use super::hostlist;
use crate::survey::TIMEOUT;

pub const JOB_ID: &str = "SLURM_JOB_ID";

pub struct Job {
    pub id: String,
    pub nodes: Vec<String>,
    /// All the job's lines share it.
    pub pool: Pool,
}

impl Job {
    /// There is none outside a job, or if the job has started this cluster, which Slurm then confines by itself.
    pub fn find(dir: &ClusterDir) -> Result<Option<Self>> {
        let variable = |name: &str| env::var(name).ok().filter(|it| !it.is_empty());
        let Some(id) = variable(JOB_ID).filter(|id| !has_started_cluster(id, dir)) else {
            return Ok(None);
        };
        let unknown = format!(
            "cannot tell what Slurm has allocated to its job {id} (unset {JOB_ID} to do without)"
        );
        Self::read(id, variable).map(Some).context(unknown)
    }

    fn read(id: String, variable: impl Fn(&str) -> Option<String>) -> Result<Self> {
        let needed = |name| variable(name).with_context(|| format!("{name} is not set"));
        let nodes = hostlist::expand(&needed("SLURM_JOB_NODELIST")?).map_err(Error::msg);
        let nodes = nodes.context("SLURM_JOB_NODELIST is malformed")?;
        let cpus = counts(&needed("SLURM_JOB_CPUS_PER_NODE")?, nodes.len());
        let cpus = cpus.context("SLURM_JOB_CPUS_PER_NODE does not have a count for each node")?;
        // Zero asks for all of a node's memory.
        let mebibytes = |name| match variable(name).map(|it| it.parse::<u32>()).transpose() {
            Ok(size) => Ok(size.filter(|&it| it > 0).map(|it| u64::from(it) << 20)),
            Err(_) => Err(Error::msg(format!("{name} is no number of mebibytes"))),
        };
        let (per_node, per_cpu) =
            (mebibytes("SLURM_MEM_PER_NODE")?, mebibytes("SLURM_MEM_PER_CPU")?);
        ensure!(!cpus.contains(&0), "SLURM_JOB_CPUS_PER_NODE gives a node no CPU");
        let limits_of = |cpus: u16| Limits {
            millicores: Some(u32::from(cpus) * 1000),
            memory_bytes: per_node.or(per_cpu.map(|it| it.saturating_mul(cpus.into()))),
        };
        let others = iter::zip(&nodes, &cpus).filter(|it| *it.1 != cpus[0]);
        let exceptions = others.map(|(name, &count)| (name.clone(), limits_of(count))).collect();
        let mut key = DefaultHasher::new();
        (variable("SLURM_CLUSTER_NAME"), &id).hash(&mut key);
        Ok(Self {
            id,
            nodes,
            pool: Pool { key: key.finish(), limits: limits_of(cpus[0]), exceptions },
        })
    }
}

/// Reads `4(x2),1` as 4, 4 and 1.
fn counts(text: &str, nodes: usize) -> Option<Vec<u16>> {
    let mut counts = Vec::new();
    for run in text.split(',') {
        let repeated = run.strip_suffix(')').and_then(|it| it.split_once("(x"));
        let (count, times) = repeated.unwrap_or((run, "1"));
        let times = times.parse().ok().filter(|&it| it <= nodes - counts.len())?;
        counts.extend(iter::repeat_n(count.parse::<u16>().ok()?, times));
    }
    (counts.len() == nodes).then_some(counts)
}

fn has_started_cluster(id: &str, dir: &ClusterDir) -> bool {
    let pid = dir.names().iter().find_map(|it| Some(dir.client(it).ok()?.info(TIMEOUT).ok()?.pid));
    let environment = pid.and_then(|pid| fs::read(format!("/proc/{pid}/environ")).ok());
    let entry = format!("{JOB_ID}={id}");
    environment.is_some_and(|all| all.split(|&it| it == 0).any(|it| it == entry.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The CPUs and the mebibytes of each node.
    fn shares(variables: &str) -> Result<Vec<(u32, Option<u64>)>> {
        let variable = |name: &str| {
            let mut all = variables.split(' ').filter_map(|it| it.split_once('='));
            all.find(|it| name.strip_prefix("SLURM_") == Some(it.0)).map(|it| it.1.to_owned())
        };
        let Job { nodes, pool, .. } = Job::read("7".into(), variable)?;
        let limits = nodes.iter().map(|it| pool.exceptions.get(it).unwrap_or(&pool.limits));
        Ok(limits
            .map(|it| (it.millicores.unwrap() / 1000, it.memory_bytes.map(|it| it >> 20)))
            .collect())
    }

    /// `scripts/test-slurm` checks that Slurm sets these.
    #[test]
    fn each_node_has_its_own_share() {
        let uneven = "JOB_NODELIST=n[1-3] JOB_CPUS_PER_NODE=2,1(x2) MEM_PER_CPU=50";
        assert_eq!(shares(uneven).unwrap(), [(2, Some(100)), (1, Some(50)), (1, Some(50))]);
        let even = "JOB_NODELIST=n[1-2] JOB_CPUS_PER_NODE=1(x2) MEM_PER_NODE=100";
        assert_eq!(shares(even).unwrap(), [(1, Some(100)); 2]);
        assert_eq!(
            shares("JOB_NODELIST=n1 JOB_CPUS_PER_NODE=1 MEM_PER_NODE=0").unwrap(),
            [(1, None)]
        );
    }

    #[test]
    fn variables_that_do_not_fit_are_named() {
        for (variables, named) in [
            ("JOB_CPUS_PER_NODE=1", "NODELIST"),
            ("JOB_NODELIST=n[1 JOB_CPUS_PER_NODE=1", "NODELIST"),
            ("JOB_NODELIST=n[1-2] JOB_CPUS_PER_NODE=1", "CPUS_PER_NODE"),
            ("JOB_NODELIST=n1 JOB_CPUS_PER_NODE=1(x99999999999)", "CPUS_PER_NODE"),
            ("JOB_NODELIST=n1 JOB_CPUS_PER_NODE=0", "CPUS_PER_NODE"),
            ("JOB_NODELIST=n1 JOB_CPUS_PER_NODE=1 MEM_PER_NODE=1G", "MEM_PER_NODE"),
        ] {
            assert!(shares(variables).unwrap_err().to_string().contains(named), "{variables}");
        }
    }
}
