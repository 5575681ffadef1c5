//! Which processes of a job there are, as the nodes list them.

use anyhow::{Result, ensure};
use driftline_cluster::ClusterDir;
use driftline_core::Duty;
use driftline_jobs::{Answer, Whereabouts};
use driftline_node::control::{Client, ClientError, JobId, ProcessInfo, Refusal};

use crate::survey::{self, Departures, Located, TIMEOUT};

#[derive(Default)]
pub struct Census {
    /// Its keepers and stages.
    pub processes: Vec<Located>,
    /// The names of the nodes that gave no answer.
    pub silent: Vec<String>,
    answered: Vec<String>,
    /// Those of this machine that do not admit this user. They turn it away unheard, where others list what it has there.
    denying: Vec<String>,
    /// These had no process left when they were last heard of.
    drained: Vec<String>,
}

impl Census {
    /// A node that has left the roster is asked too, since it may lack only the arbiter.
    pub fn of(dir: &ClusterDir, id: JobId) -> Result<Self> {
        let members = survey::members(dir, &[])?;
        let (names, departures) = (survey::names(&members), Departures::default());
        let mut census = Self::on(dir, id, names.clone(), Some(&departures));
        census.silent.extend(departures.besides(&names).map(|it| it.name));
        let nodes = members.into_iter().filter_map(|it| it.identity);
        census.drained.extend(nodes.filter(|it| it.duty == Duty::Drained).map(|it| it.name));
        Ok(census)
    }

    /// One look can miss a process that is moving. This one does not wait for the silent nodes.
    pub fn again(&self, dir: &ClusterDir, id: JobId) -> Self {
        let mut later = Self::on(dir, id, self.answered.clone(), None);
        later.silent.extend_from_slice(&self.silent);
        later.drained.clone_from(&self.drained);
        later
    }

    /// Whether its node has answered, and no node lists it.
    pub fn lacks(&self, keeper: &Whereabouts) -> bool {
        self.answered.contains(&keeper.node.name)
            && !self.denying.contains(&keeper.node.name)
            && self.processes.iter().all(|it| it.process.id != keeper.process)
    }

    /// Whether the node says that it has no stage of the job. One that has left work running never moves.
    pub fn finds_no_stage_on(dir: &ClusterDir, id: JobId, node: &str) -> bool {
        let Self { processes, silent, denying, .. } = Self::on(dir, id, vec![node.into()], None);
        silent.is_empty() && denying.is_empty() && processes.iter().all(|it| it.process.is_keeper())
    }

    /// Whether no keeper can be on a node that was silent, if this is the job's last answer.
    pub fn covers(&self, job: Option<&Answer>) -> bool {
        let is_covered = |job: &Answer| {
            let replaced = job.replaced.iter().map(|it| &it.node.name);
            let current = job.copies.iter().filter(|_| job.tombstones < 2);
            replaced.chain(current).all(|it| self.answered.contains(it))
        };
        self.silent.is_empty() || job.is_some_and(is_covered)
    }

    /// Nothing tells such work later that its job has ended.
    pub fn check_sees_what_lingers(&self, job: &Answer) -> Result<()> {
        let id = job.description.id;
        for node in job.stages.iter().filter(|it| it.lingers).flat_map(|it| &it.node) {
            ensure!(
                !self.denying.contains(node),
                "what job {id} has left running may go on, since {node} no longer admits you; an \
                 administrator's `driftline kill` ends it"
            );
            ensure!(
                self.answered.contains(node) || self.drained.contains(node),
                "what job {id} has left running may go on, since {node} does not answer; give this \
                 command again if that node comes back, or is declared dead"
            );
        }
        Ok(())
    }

    fn on(
        dir: &ClusterDir,
        id: JobId,
        nodes: Vec<String>,
        departures: Option<&Departures>,
    ) -> Self {
        let mut census = Self::default();
        let ask = |client: &mut Client| {
            departures.map_or(Ok(()), |it| it.ask(client))?;
            client.processes(TIMEOUT)
        };
        for asked in dir.visit_without_key(nodes, ask) {
            let all = match asked.answer {
                Ok(all) => all,
                Err(ClientError::Refused(Refusal::Denied(_))) => {
                    census.denying.extend(dir.names().into_iter().filter(|it| *it == asked.name));
                    Vec::new()
                }
                Err(_) => {
                    census.silent.push(asked.name);
                    continue;
                }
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

pub fn own_job(process: &ProcessInfo) -> Option<JobId> {
    process.job.filter(|_| process.owner == Some(rustix::process::geteuid().as_raw()))
}
