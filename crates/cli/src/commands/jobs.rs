//! `driftline jobs`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use driftline_cluster::ClusterDir;
use driftline_jobs::{Answer, Query, StageSummary};
use driftline_node::control::JobId;
use serde::Serialize;

use crate::jobs::{self, Jobs, Outcome};
use crate::options::Listing;
use crate::output::{self, Row};
use crate::survey;
use crate::usage::StageUsage;

/// List your jobs, which `run --detach` has started; or cancel or remove some
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline jobs
  driftline jobs cancel 9f3a60c1d2e4
  driftline jobs remove 9f3a60c1d2e4")]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    listing: Listing,
}

#[derive(clap::Subcommand)]
enum Action {
    /// End jobs' stages with SIGTERM, and then SIGKILL. Their output and status stay
    Cancel {
        #[arg(required = true, value_name = "JOB")]
        ids: Vec<JobId>,
        /// How long the stages have before SIGKILL
        #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
        grace: Duration,
    },
    /// Forget jobs that have ended, and whose output has been read
    #[command(visible_alias = "rm")]
    Remove {
        #[arg(required = true, value_name = "JOB")]
        ids: Vec<JobId>,
        /// Kill what still runs, and discard unread output
        #[arg(short, long)]
        force: bool,
    },
}

/// Of a job that gives no answer, only the id and the state are known.
#[derive(Default, Serialize)]
struct Shown {
    id: String,
    state: &'static str,
    status: Option<u8>,
    started: Option<String>,
    unread_bytes: Option<u64>,
    /// The nodes that keep its output and its status.
    copies: Vec<String>,
    command: String,
    errors: Vec<String>,
    /// Why stages cannot move.
    pinned: Vec<String>,
    stages: Vec<StageUsage>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let mut jobs = Jobs::new(dir);
        match self.action {
            Some(Action::Cancel { ids, grace }) => {
                ids.into_iter().try_for_each(|id| cancel(&mut jobs, id, grace))
            }
            Some(Action::Remove { ids, force }) => ids.into_iter().try_for_each(|id| {
                if !force {
                    check_is_spent(&mut jobs, id)?;
                }
                jobs.remove(id, force)
            }),
            None => {
                let (all, mut pins) = jobs::list(dir)?;
                let show = |job: (JobId, _)| Shown {
                    pinned: pins.remove(&job.0).unwrap_or_default(),
                    ..Shown::new(job)
                };
                let mut all = Vec::from_iter(all.into_iter().map(show));
                all.sort_by(|one, other| one.started.cmp(&other.started));
                self.listing.print(&all)
            }
        }
    }
}

fn cancel(jobs: &mut Jobs, id: JobId, grace: Duration) -> Result<()> {
    let began = Instant::now();
    let has_ended = |job: &Answer| job.stages.iter().all(|it| it.has_ended);
    jobs.ask_until(id, Query::Terminate, |job| has_ended(job) || began.elapsed() >= grace)?;
    let is_late = || began.elapsed() >= grace.saturating_add(survey::TIMEOUT);
    let job =
        jobs.ask_until(id, Query::Kill, |job| has_ended(job) || is_late() && !job.is_in_doubt)?;
    ensure!(
        job.stages.iter().all(StageSummary::is_done),
        "job {id} has had SIGKILL, but its last writes wait for a reader; `driftline attach {id}` \
         takes its output, and `driftline jobs remove --force {id}` discards that"
    );
    jobs.kill_leftovers(&job, || began.elapsed() >= grace)
}

fn check_is_spent(jobs: &mut Jobs, id: JobId) -> Result<()> {
    // The outputs end a moment after the last exit, unless something is left running.
    let began = Instant::now();
    let job = jobs.ask_until(id, Query::Status, |job| {
        let is_settled = job.outputs.iter().all(|it| it.has_ended || it.unread > 0);
        !job.is_in_doubt && (!job.has_exited() || is_settled || began.elapsed() > survey::TIMEOUT)
    })?;
    ensure!(
        job.has_exited(),
        "job {id} is running; `driftline jobs cancel {id}` ends it, and so does --force"
    );
    ensure!(
        job.outputs.iter().all(|it| it.unread == 0 && it.has_ended),
        "job {id} has unread output; `driftline attach {id}` prints it, and --force discards it"
    );
    Ok(())
}

impl Shown {
    fn new((id, answer): (JobId, Option<Answer>)) -> Self {
        let id = id.to_string();
        let Some(job) = answer else { return Self { id, state: "unreachable", ..Self::default() } };
        let outcome = Outcome::of(&job);
        Self {
            id,
            state: match &outcome {
                None if job.is_in_doubt => "unreachable",
                None if job.is_stalled => "stalled",
                None if job.is_full => "blocked",
                None => "running",
                Some(outcome) if outcome.errors.is_empty() => "exited",
                Some(_) => "failed",
            },
            status: outcome.as_ref().map(|it| it.status),
            started: Some(humantime::format_rfc3339_seconds(job.description.started).to_string()),
            unread_bytes: Some(job.outputs.iter().map(|it| it.unread).sum()),
            pinned: Vec::new(),
            stages: StageUsage::of_job(&job),
            copies: job.copies,
            command: job.description.stages.join(" | "),
            errors: outcome.iter().flat_map(|it| &it.errors).map(ToString::to_string).collect(),
        }
    }
}

impl Row for Shown {
    const COLUMNS: &[&str] = &["ID", "STATE", "STATUS", "STARTED", "UNREAD", "COPIES", "COMMAND"];

    fn cells(&self) -> Vec<String> {
        vec![
            self.id.clone(),
            self.state.into(),
            output::or_dash(self.status),
            output::or_dash(self.started.as_ref()),
            output::or_dash(self.unread_bytes.map(output::size)),
            self.copies.join(","),
            self.pinned.iter().fold(self.command.clone(), |all, it| format!("{all}  # {it}")),
        ]
    }
}
