//! Jobs as commands see them: finding a job's keepers, and asking them through drains and failures.

mod outcome;

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use driftline_client::{Cause, Node, Stream};
use driftline_cluster::ClusterDir;
use driftline_core::ProcessId;
use driftline_node::control::{JobId, ProcessInfo, Request};
use driftline_stage::jobs::{Answer, Query, name_of};
use rand::seq::SliceRandom;

pub use self::outcome::Outcome;
use crate::crew::{self, LOOK_EVERY, Sockets, control_beside};
use crate::output;
use crate::services::listed_nodes;
use crate::survey::{self, TIMEOUT};

const POLL_MIN: Duration = Duration::from_millis(5);
const POLL_MAX: Duration = Duration::from_millis(250);
/// A new job mostly has its name by then, so its start need not ask every node whether it exists.
const NAMED_WITHIN: Duration = Duration::from_millis(250);
/// Far longer than a dead keeper's node holds on to the job's name.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
#[error(
    "there is no job {0}; `driftline jobs` lists yours. If you have not removed it, it was lost \
     with both nodes that kept it, and must be run again"
)]
struct NoSuchJob(JobId);

/// This command's process on a node of its machine, with a connection to one job at a time.
pub struct Jobs<'a> {
    dir: &'a ClusterDir,
    node: Option<Node>,
    keeper: Option<(JobId, Stream)>,
    named_within: Duration,
}

impl<'a> Jobs<'a> {
    pub fn new(dir: &'a ClusterDir) -> Self {
        Self { dir, node: None, keeper: None, named_within: NAMED_WITHIN }
    }

    /// For a job that was just launched. No node lists its first keeper while that is being placed.
    pub fn expecting(dir: &'a ClusterDir, named_within: Duration) -> Self {
        Self { named_within, ..Self::new(dir) }
    }

    /// Asks, ever more seldom, until an answer is the one awaited.
    pub fn ask_until(
        &mut self,
        id: JobId,
        query: Query,
        mut is_awaited: impl FnMut(&Answer) -> bool,
    ) -> Result<Answer> {
        let mut pause = POLL_MIN;
        loop {
            let answer = self.ask(id, query)?;
            if is_awaited(&answer) {
                return Ok(answer);
            }
            thread::sleep(pause);
            pause = POLL_MAX.min(2 * pause);
        }
    }

    /// Waits while a lost keeper is being replaced.
    pub fn ask(&mut self, id: JobId, query: Query) -> Result<Answer> {
        let (mut waited, mut has_warned, mut was_missing) = (Duration::ZERO, false, false);
        loop {
            self.join()?;
            let began = Instant::now();
            let error = match self.ask_once(id, query) {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            // One look can miss a keeper that is moving.
            let is_missing = cause_of(&error) == Some(Cause::NoSuchName)
                && waited > self.named_within
                && processes_of(self.dir, id)?.is_empty();
            if std::mem::replace(&mut was_missing, is_missing) && is_missing {
                return Err(NoSuchJob(id).into());
            }
            if waited > PATIENCE {
                return Err(error.context(format!(
                    "job {id} is out of reach; `driftline status` shows what is down, and the job \
                     goes on when that is back"
                )));
            }
            if waited > TIMEOUT / 2 && !std::mem::replace(&mut has_warned, true) {
                output::warning(format_args!("job {id} does not answer; waiting for it"));
            }
            thread::sleep(waited.clamp(POLL_MIN, POLL_MAX));
            waited += began.elapsed();
        }
    }

    pub fn ask_once(&mut self, id: JobId, query: Query) -> Result<Answer> {
        let (node, kept) = (self.join()?, self.keeper.take().filter(|it| it.0 == id));
        let receive =
            |keeper: &Stream| keeper.receive(usize::MAX)?.context("its keeper has hung up");
        let connect = || {
            let mut keeper = node.connect_to(&name_of(id), Some(TIMEOUT))?;
            keeper.set_read_timeout(Some(TIMEOUT));
            receive(&keeper).map(|_term| (id, keeper))
        };
        let answer = kept.map_or_else(connect, Ok).and_then(|(_, keeper)| {
            keeper.send(&postcard::to_stdvec(&query)?)?;
            let answer = postcard::from_bytes(&receive(&keeper)?.data)?;
            self.keeper = Some((id, keeper));
            Ok(answer)
        });
        answer.inspect_err(|error| {
            _ = self.node.take_if(|_| cause_of(error) == Some(Cause::Disconnected))
        })
    }

    fn join(&mut self) -> Result<Node> {
        if let Some(node) = &self.node {
            return Ok(node.clone());
        }
        let mut names = self.dir.names();
        names.shuffle(&mut rand::rng());
        let (node, socket) = crew::join_open_node(&Sockets::new(self.dir, &names))?;
        let joined = self.node.insert(node.clone()).clone();
        // It leaves a node that is drained or silent, even while it is blocked on its own output.
        thread::spawn(move || {
            let duty = || anyhow::Ok(control_beside(&socket)?.info(TIMEOUT)?.identity.duty);
            thread::sleep(LOOK_EVERY);
            while duty().is_ok_and(|it| !it.is_leaving()) {
                thread::sleep(LOOK_EVERY);
            }
            node.disconnect();
        });
        Ok(joined)
    }
}

/// Kills its keepers and stages. A keeper replaces its peer faster than they can be found, so both are first told not to.
pub fn remove(jobs: &mut Jobs, id: JobId) -> Result<()> {
    let (dir, began, mut has_found, mut empty_rounds) = (jobs.dir, Instant::now(), false, 0);
    while began.elapsed() < PATIENCE
        && jobs.ask_once(id, Query::Condemn).is_ok_and(|it| !it.is_condemned)
    {
        thread::sleep(POLL_MIN);
    }
    // One round can miss a process that is moving.
    while empty_rounds < 2 {
        ensure!(
            began.elapsed() < PATIENCE,
            "job {id} has processes left; `driftline ps` shows them"
        );
        empty_rounds += 1;
        for (node, process) in processes_of(dir, id)? {
            (has_found, empty_rounds) = (true, 0);
            dir.client(&node)?.call(Request::Kill(process), TIMEOUT).ok();
        }
    }
    ensure!(has_found, NoSuchJob(id));
    Ok(())
}

/// Of the caller's own jobs.
pub fn ids(dir: &ClusterDir) -> Result<BTreeSet<JobId>> {
    Ok(survey::processes(dir)?.iter().filter_map(|it| own_job(&it.process)).collect())
}

/// Its keepers and stages on the nodes that answer, each after the name of its node.
fn processes_of(dir: &ClusterDir, id: JobId) -> Result<Vec<(String, ProcessId)>> {
    let mut all = Vec::new();
    for asked in dir.visit(listed_nodes(dir)?, |client| client.processes(TIMEOUT)) {
        let its = asked.answer.into_iter().flatten().filter(|it| own_job(it) == Some(id));
        all.extend(its.map(|it| (asked.name.clone(), it.id)));
    }
    Ok(all)
}

fn own_job(process: &ProcessInfo) -> Option<JobId> {
    process.job.filter(|_| process.owner == Some(rustix::process::geteuid().as_raw()))
}

fn cause_of(error: &anyhow::Error) -> Option<Cause> {
    error.downcast_ref().map(driftline_client::Error::cause)
}
