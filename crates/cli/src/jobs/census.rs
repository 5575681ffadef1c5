//! Which processes of a job there are, as the nodes list them.

use std::collections::BTreeSet;

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_node::control::{JobId, ProcessInfo};
use driftline_stage::jobs::Whereabouts;

use crate::survey::{self, Located, TIMEOUT};

#[derive(Default)]
pub struct Census {
    /// Its keepers and stages.
    pub processes: Vec<Located>,
    /// The names of the nodes that gave no answer.
    pub silent: Vec<String>,
    answered: Vec<String>,
}

impl Census {
    /// A node that has left the roster is asked too, since it may lack only the arbiter.
    pub fn of(dir: &ClusterDir, id: JobId) -> Result<Self> {
        Ok(Self::on(dir, id, survey::names(&survey::members(dir, &[])?)))
    }

    /// One look can miss a process that is moving. This one does not wait for the silent nodes.
    pub fn again(&self, dir: &ClusterDir, id: JobId) -> Self {
        let mut later = Self::on(dir, id, self.answered.clone());
        later.silent.extend_from_slice(&self.silent);
        later
    }

    /// Whether its node has answered, and no node lists it.
    pub fn lacks(&self, keeper: &Whereabouts) -> bool {
        self.answered.contains(&keeper.node.name)
            && self.processes.iter().all(|it| it.process.id != keeper.process)
    }

    fn on(dir: &ClusterDir, id: JobId, nodes: Vec<String>) -> Self {
        let mut census = Self::default();
        for asked in dir.visit(nodes, |client| client.processes(TIMEOUT)) {
            let Ok(all) = asked.answer else {
                census.silent.push(asked.name);
                continue;
            };
            let its = all.into_iter().filter(|it| own_job(it) == Some(id));
            census
                .processes
                .extend(its.map(|process| Located { node: asked.name.clone(), process }));
            census.answered.push(asked.name);
        }
        census
    }
}

/// Of the caller's own jobs.
pub fn ids(dir: &ClusterDir) -> Result<BTreeSet<JobId>> {
    Ok(survey::processes(dir)?.iter().filter_map(|it| own_job(&it.process)).collect())
}

fn own_job(process: &ProcessInfo) -> Option<JobId> {
    process.job.filter(|_| process.owner == Some(rustix::process::geteuid().as_raw()))
}
