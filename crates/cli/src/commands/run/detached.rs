//! Handing a pipeline over to the keepers of a job, in place of supervising it.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use driftline_client::{Endpoint, Node, Stream};
use driftline_cluster::ClusterDir;
use driftline_core::{MoveOutcome, NodeId};
use driftline_jobs::{self as jobs, Answer, Description, Query};
use driftline_node::control::{JobId, Request, Response};
use driftline_stage::{Input, Plan, View};

use super::stdin_file::LentFile;
use crate::crew::{self, Crew};
use crate::jobs::Jobs;
use crate::{output, survey};

const PLACED_WITHIN: Duration = Duration::from_secs(20);

pub struct NewJob<'a> {
    dir: &'a ClusterDir,
    node: Node,
    id: JobId,
    callers_nodes: Vec<NodeId>,
    /// What its keepers are to be given.
    ends: Vec<Endpoint>,
    pub stdout: Stream,
    pub stderr: Stream,
    stages: Vec<(String, Plan, Vec<Endpoint>, NodeId)>,
}

impl<'a> NewJob<'a> {
    pub fn new(dir: &'a ClusterDir, crew: &mut Crew) -> Result<Self> {
        let (node, local) = (crew.node().clone(), dir.names());
        ensure!(!crew::CLOSED.contains(&1), "stdout is closed, so nobody would get the job's id");
        let roster = survey::roster(dir, node.name())?;
        ensure!(roster.len() > 1, "a job is kept on two nodes, but this cluster has only one");
        let mut own = Vec::from_iter(roster.iter().filter(|it| local.contains(&it.name)));
        own.sort_by_key(|it| it.name == node.name());
        let callers_nodes = Vec::from_iter(own.iter().map(|it| it.id));
        crew.avoid(callers_nodes.clone());
        let ((output, stdout), (errors, stderr)) = (node.pipe()?, node.pipe()?);
        let (id, ends) = (JobId::from_random(rand::random()), vec![output.into(), errors.into()]);
        Ok(Self { dir, node, id, callers_nodes, ends, stdout, stderr, stages: Vec::new() })
    }

    /// Nobody will be there to feed it. A stage that asks for the bytes of a pipe fails its job.
    pub fn stdin(&self, file: Option<LentFile>, plan: &mut Plan) -> Result<(Stream, Input)> {
        let is_pipe = file.is_none() && !io::stdin().is_terminal();
        ensure!(
            !is_pipe || !plan.buffered,
            "a job cannot have a pipe on stdin; give it a file, or `</dev/null`"
        );
        file.map_or(Ok(()), |file| file.hand_over(plan))?;
        let (reader, writer) = self.node.pipe()?;
        writer.close()?;
        Ok((reader, if is_pipe { Input::OnDemand } else { Input::Own }))
    }

    /// As [`Crew::launch`], but it waits for `start`.
    pub fn add(
        &mut self,
        title: String,
        plan: Plan,
        mut streams: Vec<Endpoint>,
        place: NodeId,
    ) -> Result<()> {
        self.ends.push(crew::add_socket(&self.node, &mut streams)?.into());
        self.stages.push((title, Plan { job: Some(self.id), ..plan }, streams, place));
        Ok(())
    }

    /// Prints its id once it needs nothing more of this command's node.
    pub fn start(self, feeds_a_fifo: bool) -> Result<()> {
        let Self { dir, node, id, callers_nodes, ends, stdout, stderr, stages } = self;
        stdout.close().and(stderr.close())?;
        let titles = stages.iter().map(|it| it.0.clone()).collect();
        let description = Description {
            id,
            stages: titles,
            started: SystemTime::now(),
            feeds_a_fifo,
            callers_nodes,
            callers_kernel: View::this_kernel()?,
        };
        let (mut jobs, place) =
            (Jobs::expecting(dir, PLACED_WITHIN), stages.last().expect("a pipeline has a stage").3);
        node.launch(jobs::KIND, &format!("job {id}"), &jobs::creation(description), ends, place.0)?;
        let launch = || {
            let (began, is_safe) = (Instant::now(), |job: &Answer| job.copies.len() > 1);
            let mut from_home = Jobs::expecting(dir, PLACED_WITHIN).through(node.clone());
            let job = from_home.ask_until(id, Query::Status, |it| {
                is_safe(it) || began.elapsed() > PLACED_WITHIN
            })?;
            ensure!(
                is_safe(&job),
                "no second node takes a copy of the job; `driftline nodes` shows which are open"
            );
            for (title, plan, streams, place) in stages {
                crew::launch_stage(&node, &title, &plan, streams, place)?;
            }
            drop(from_home);
            node.exit()?;
            let have_started =
                |job: &Answer| job.stages.iter().all(|it| it.has_begun || it.has_ended);
            let job = jobs.ask_until(id, Query::Status, have_started)?;
            if let Some(index) = job.stages.iter().position(|it| it.node.is_none()) {
                bail!("stage {} was lost as it started; run the job again", index + 1);
            }
            if job.stages.iter().any(|it| it.node.as_deref() == Some(node.name())) {
                // The job runs, so its id must be printed whatever becomes of this.
                send_stages_away(dir, node.name(), &job).unwrap_or_else(output::warning);
            }
            output::line(id)
        };
        launch().inspect_err(|_| {
            node.disconnect();
            Jobs::new(dir).remove(id, true).ok();
        })
    }
}

/// A stage starts on its caller's node if the chosen one has just died, or refuses it. The keepers' nodes live.
fn send_stages_away(dir: &ClusterDir, home: &str, job: &Answer) -> Result<()> {
    let (mut nodes, mut client) = (survey::roster(dir, home)?, dir.client(home)?);
    nodes.retain(|it| it.name != home);
    nodes.sort_by_key(|it| !job.copies.contains(&it.name));
    let all = client.processes(survey::TIMEOUT)?.into_iter();
    let id = job.description.id;
    for stage in all.filter(|it| it.job == Some(id) && it.command != format!("job {id}")) {
        let Some(target) = nodes.iter().find(|it| stage.nodes.allows(&it.name)) else { continue };
        let answer =
            client.call(Request::Move { process: stage.id, target: target.id }, PLACED_WITHIN);
        if let Ok(Response::Moved(MoveOutcome::Refused(why))) = answer {
            output::warning(format_args!(
                "`{}` stays on this machine, and would be lost with it: {why}",
                stage.command
            ));
        }
    }
    Ok(())
}
