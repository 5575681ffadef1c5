//! Jobs as commands see them: finding a job's keepers, and asking them through drains and failures.

mod census;
mod listing;
mod outcome;
mod printer;
mod reminder;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use driftline_client::{Cause, Node, Stream};
use driftline_cluster::ClusterDir;
use driftline_jobs::{Answer, Handover, Query, name_of};
use driftline_node::control::{ClientError, JobId, Refusal, Request};
use rand::seq::SliceRandom;

use self::census::Census;
pub use self::listing::list;
pub use self::outcome::Outcome;
pub use self::printer::Printer;
use self::reminder::Reminder;
use crate::crew::{self, Found, LOOK_EVERY, Place, Places, Sockets};
use crate::output;
use crate::survey::{Located, TIMEOUT};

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

#[derive(Debug, thiserror::Error)]
#[error(
    "job {0} is out of reach; `driftline status` shows what is down, and the job goes on when that \
     is back"
)]
struct OutOfReach(JobId);

/// This command's process on a node, with a connection to one job at a time.
pub struct Jobs<'a> {
    dir: &'a ClusterDir,
    node: Option<Node>,
    /// From then on, a node that cannot be joined is taken to be restarting.
    has_joined: bool,
    /// Once the nodes of its machine have been drained.
    elsewhere: Arc<OnceLock<Places>>,
    has_gone_elsewhere: bool,
    keeper: Option<(JobId, Stream)>,
    named_within: Duration,
    reminder: Reminder,
}

impl<'a> Jobs<'a> {
    pub fn new(dir: &'a ClusterDir) -> Self {
        Self {
            dir,
            node: None,
            has_joined: false,
            elsewhere: Arc::default(),
            has_gone_elsewhere: false,
            keeper: None,
            named_within: NAMED_WITHIN,
            reminder: Reminder::start(),
        }
    }

    /// For a job that was just launched. No node lists its first keeper while that is being placed.
    pub fn expecting(dir: &'a ClusterDir, named_within: Duration) -> Self {
        Self { named_within, ..Self::new(dir) }
    }

    /// For a command that cannot leave `node`. If it waited for that node's drain, neither would end.
    pub fn through(self, node: Node) -> Self {
        Self { node: Some(node), ..self }
    }

    /// Asks, ever more seldom, until an answer is the one awaited.
    pub fn ask_until(
        &mut self,
        id: JobId,
        query: Query,
        mut is_awaited: impl FnMut(&Answer) -> bool,
    ) -> Result<Answer> {
        let (mut pause, mut in_doubt_since, mut was_stalled) = (POLL_MIN, None, false);
        loop {
            let answer = self.ask(id, query.clone())?;
            if is_awaited(&answer) {
                return Ok(answer);
            }
            if !std::mem::replace(&mut was_stalled, answer.is_stalled) && answer.is_stalled {
                output::warning(format_args!(
                    "job {id} waits for the arbiter or a node; `driftline status` shows what is down"
                ));
            }
            if answer.is_in_doubt {
                let nodes = self.forget_vanished_keepers(id, &answer, &Census::of(self.dir, id)?);
                let (since, has_warned) = in_doubt_since.get_or_insert((Instant::now(), false));
                let doubt = format!(
                    "job {id} may still be running: its former keeper on {nodes} is out of reach. It \
                     goes on or fails when that node is back, or after `driftline declare-dead --discard`"
                );
                ensure!(since.elapsed() < PATIENCE, doubt);
                if since.elapsed() > TIMEOUT / 2 && !std::mem::replace(has_warned, true) {
                    output::warning(doubt);
                }
            } else {
                in_doubt_since = None;
            }
            thread::sleep(pause);
            pause = POLL_MAX.min(2 * pause);
        }
    }

    /// Waits while a lost keeper is being replaced.
    pub fn ask(&mut self, id: JobId, query: Query) -> Result<Answer> {
        if !self.has_joined {
            self.join()?;
        }
        let (mut waited, overdue_after) = (Duration::ZERO, self.named_within.max(TIMEOUT / 2));
        let _waiting = self.reminder.set(id, overdue_after);
        loop {
            let began = Instant::now();
            let error = match self.ask_once(id, &query) {
                Ok(answer) if answer.tombstones > 0 => return Err(NoSuchJob(id).into()),
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if cause_of(&error) == Some(Cause::NoSuchName) && waited > self.named_within {
                self.check_exists(id)?;
            }
            if waited > PATIENCE {
                return Err(error.context(OutOfReach(id)));
            }
            thread::sleep(waited.clamp(POLL_MIN, POLL_MAX));
            waited += began.elapsed();
        }
    }

    /// For a listing, which does not wait.
    fn look(&mut self, id: JobId) -> Option<Answer> {
        let mut answer = self.ask_once(id, &Query::Status).ok();
        if let Some(job @ Answer { is_in_doubt: true, .. }) = &answer {
            self.forget_vanished_keepers(id, job, &Census::of(self.dir, id).ok()?);
        }
        if self.node.is_none() || answer.as_ref().is_some_and(|it| it.is_in_doubt) {
            answer = self.ask_once(id, &Query::Status).ok();
        }
        answer
    }

    /// Returns once no keeper can revive the job. With `force`, one that gives no answer is killed, if
    /// every node can be searched for it.
    pub fn remove(&mut self, id: JobId, force: bool) -> Result<()> {
        let (began, dir) = (Instant::now(), self.dir);
        // This comes first, since the keepers can exit before their answer to the removal has gone out.
        let mut last_answer = self.ask_once(id, &Query::Status).ok();
        match &last_answer {
            None => self.check_exists(id)?,
            Some(job) if !force && job.stages.iter().any(|it| it.lingers) => Census::of(dir, id)?
                .check_sees_what_lingers(job)
                .context("nothing was removed, as --force was not given")?,
            Some(_) => {}
        }
        let (mut census, mut is_accepted, mut empty_rounds) = (None::<Census>, false, 0);
        let mut is_settled = false;
        while empty_rounds < 2 {
            ensure!(began.elapsed() < PATIENCE, OutOfReach(id));
            if !is_settled && let Ok(answer) = self.ask_once(id, &Query::Remove) {
                (last_answer, is_accepted) = (Some(answer), true);
            }
            let seen = census.map_or_else(|| Census::of(dir, id), |it| Ok(it.again(dir, id)))?;
            let (keepers, mut doomed): (Vec<_>, Vec<_>) =
                seen.processes.iter().partition(|it| it.process.is_keeper());
            let stays = last_answer.as_ref().is_some_and(|job| {
                job.tombstones == 2 && !self.forget_vanished_keepers(id, job, &seen).is_empty()
            });
            if force && !is_accepted && seen.silent.is_empty() && began.elapsed() > TIMEOUT {
                doomed.extend(&keepers);
            } else if !is_accepted && !keepers.is_empty() {
                doomed.clear();
            }
            for it in &doomed {
                dir.client(&it.node)?.call(Request::Kill(it.process.id), TIMEOUT).ok();
            }
            is_settled = stays || keepers.is_empty() && seen.covers(last_answer.as_ref());
            empty_rounds = if is_settled && doomed.is_empty() { empty_rounds + 1 } else { 0 };
            if !is_settled {
                thread::sleep((began.elapsed() / 4).clamp(POLL_MIN, POLL_MAX));
            }
            // A node that was silent may be back, with a keeper.
            census = Some(seen).filter(|it| is_settled || !it.processes.is_empty());
        }
        census.zip(last_answer).map_or(Ok(()), |(census, job)| census.check_sees_what_lingers(&job))
    }

    /// Waits for stages that have ended for the keepers but still have processes, and kills them once that is due.
    pub fn kill_leftovers(&mut self, job: &Answer, is_due: impl Fn() -> bool) -> Result<()> {
        let id = job.description.id;
        let mut census = Census::of(self.dir, id)?;
        let is_stage = |it: &&Located| !it.process.is_keeper();
        while census.processes.iter().any(|it| is_stage(&it)) && !is_due() {
            thread::sleep(POLL_MAX);
            census = census.again(self.dir, id);
        }
        for it in census.processes.iter().filter(is_stage) {
            match self.dir.client(&it.node)?.call(Request::Kill(it.process.id), TIMEOUT) {
                Ok(_) | Err(ClientError::Refused(Refusal::NoSuchProcess { .. })) => {}
                Err(error) => {
                    return Err(error).context(format!("job {id} may still run on {}", it.node));
                }
            }
        }
        census.processes.iter().for_each(|it| self.report_kill(it));
        census.check_sees_what_lingers(job)
    }

    /// If that was the last work which a job of this user's had left on its node, the keepers are told. They would
    /// otherwise take it to go on, should that node fall silent.
    pub fn report_kill(&mut self, Located { node, process }: &Located) {
        let Some(id) = census::own_job(process).filter(|_| !process.is_keeper()) else { return };
        let stages = self.ask_once(id, &Query::Status).map(|it| it.stages).unwrap_or_default();
        for (index, stage) in stages.iter().enumerate() {
            if stage.lingers
                && stage.node.as_ref() == Some(node)
                && Census::finds_no_stage_on(self.dir, id, node)
            {
                self.ask_once(id, &Query::StoppedLingering(index)).ok();
            }
        }
    }

    fn check_exists(&self, id: JobId) -> Result<()> {
        let census = Census::of(self.dir, id)?;
        if !census.processes.is_empty() || !census.again(self.dir, id).processes.is_empty() {
            return Ok(());
        }
        ensure!(!census.silent.is_empty(), NoSuchJob(id));
        let silent = output::some_of(&Vec::from_iter(census.silent.iter().map(String::as_str)));
        bail!(
            "{}, unless it is on a node that is only paused or cut off: no answer came from {silent}",
            NoSuchJob(id)
        )
    }

    /// A replaced keeper that was killed cannot say so itself. Returns the nodes of the others, as text.
    fn forget_vanished_keepers(&mut self, id: JobId, job: &Answer, census: &Census) -> String {
        let mut nodes = Vec::new();
        for keeper in &job.replaced {
            if census.lacks(keeper) && census.again(self.dir, id).lacks(keeper) {
                self.ask_once(id, &Query::HandOver(Handover::empty(keeper.process))).ok();
            } else {
                nodes.push(&*keeper.node.name);
            }
        }
        nodes.join(", ")
    }

    fn ask_once(&mut self, id: JobId, query: &Query) -> Result<Answer> {
        let (node, kept) = (self.join()?, self.keeper.take().filter(|it| it.0 == id));
        let receive =
            |keeper: &Stream| keeper.receive(usize::MAX)?.context("its keeper has hung up");
        let connect = || {
            let began = Instant::now();
            let mut keeper = node.connect_to(&name_of(id), Some(TIMEOUT))?;
            keeper.set_read_timeout(Some(TIMEOUT.saturating_sub(began.elapsed()).max(POLL_MAX)));
            receive(&keeper)?;
            keeper.set_read_timeout(Some(TIMEOUT));
            anyhow::Ok((id, keeper))
        };
        let answer = kept.map_or_else(connect, Ok).and_then(|(_, keeper)| {
            keeper.send(&driftline_codec::encode(query)?)?;
            let answer = driftline_codec::decode(&receive(&keeper)?.data)?;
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
        // A paused node takes a connection, and never welcomes it.
        let answers =
            |name: &String| self.dir.client(name).is_ok_and(|mut it| it.info(TIMEOUT).is_ok());
        let first = names.iter().position(answers).unwrap_or(0);
        names.rotate_left(first);
        let sockets = Sockets::new(self.dir, &names);
        let (node, place) = self.join_anywhere(&sockets)?;
        self.has_joined = true;
        let elsewhere = self.elsewhere.clone();
        let joined = self.node.insert(node.clone()).clone();
        // It leaves a node that is drained or silent, even while it is blocked on its own output.
        thread::spawn(move || {
            thread::sleep(LOOK_EVERY);
            while let Ok(duty) = place.duty_within(TIMEOUT) {
                if duty.is_leaving() {
                    // Its drain waits for this process, but the node may be gone by the next call.
                    learn_places(&elsewhere, sockets.all());
                    break;
                }
                thread::sleep(LOOK_EVERY);
            }
            node.disconnect();
        });
        Ok(joined)
    }

    /// Other machines' nodes stand in for drained ones, also once those have stopped.
    fn join_anywhere(&mut self, sockets: &Sockets) -> Result<(Node, Place)> {
        let here = |(node, socket): (Node, _)| (node.clone(), Place::local(&node, socket));
        match sockets.join() {
            Ok(Found::Joined(node, socket)) => return Ok(here((node, socket))),
            Ok(Found::Leaving(name)) => {
                if !std::mem::replace(&mut self.has_gone_elsewhere, true) {
                    output::note(format_args!(
                        "driftline: node {name} is being drained; trying other machines' nodes"
                    ));
                }
                learn_places(&self.elsewhere, sockets.all());
            }
            Err(error) if self.elsewhere.get().is_none() => return Err(error),
            _ => {}
        }
        let far = self.elsewhere.get().and_then(Places::join_any);
        far.map_or_else(|| crew::join_open_node(sockets).map(here), Ok)
    }
}

fn learn_places(places: &OnceLock<Places>, sockets: &[PathBuf]) {
    if places.get().is_none()
        && let Some(learnt) = sockets.iter().find_map(|it| Places::learn(it, sockets.to_vec()).ok())
    {
        places.set(learnt).ok();
    }
}

fn cause_of(error: &anyhow::Error) -> Option<Cause> {
    error.downcast_ref().map(driftline_client::Error::cause)
}
