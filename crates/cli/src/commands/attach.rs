//! `driftline attach` and `driftline wait`.

use std::io;

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_jobs::{Answer, Query, StageSummary};
use driftline_node::control::JobId;
use signal_hook::consts::SIGPIPE;

use super::run;
use crate::jobs::{Jobs, Outcome, Printer};
use crate::output;
use crate::usage::{self, Destination, StageUsage};

/// Print a job's unread output until the job ends, and exit with its status
///
/// What has been printed is no longer kept, so a later `attach` goes on where this one has stopped. The
/// job goes on if this command is interrupted. The status is 125 if the job is unknown or was lost.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline attach 9f3a60c1d2e4 > sorted")]
pub struct Attach {
    /// As `run --detach` has printed it
    job: JobId,
    #[command(flatten)]
    report: usage::Flag,
}

/// Wait until a job has ended, and exit with its status
///
/// The job's output stays for `attach`. The status is 125 if the job is unknown or was lost.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline wait 9f3a60c1d2e4 && echo done")]
pub struct Wait {
    /// As `run --detach` has printed it
    job: JobId,
    #[command(flatten)]
    report: usage::Flag,
}

impl Attach {
    pub fn run(self, dir: &ClusterDir) -> ! {
        run::exit(self.copy_output(&mut Jobs::new(dir)))
    }

    fn copy_output(&self, jobs: &mut Jobs) -> Result<Option<u8>> {
        let report = self.report.open()?;
        let offsets = jobs.ask(self.job, Query::Status)?.outputs.map(|it| it.offset);
        if offsets[0] > 0 {
            output::warning(format_args!(
                "an earlier `attach` has had the first {} bytes",
                offsets[0]
            ));
        }
        let mut printer = Printer::new(offsets)?;
        let has_bytes = |answer: &Answer| answer.outputs.iter().any(|it| it.unread > 0);
        let is_over = |answer: &Answer| {
            answer.outputs.iter().all(|it| it.has_ended)
                && answer.stages.iter().all(StageSummary::is_done)
        };
        let error = loop {
            let is_awaited =
                |it: &Answer| has_bytes(it) || is_over(it) || printer.signal().is_some();
            let answer = jobs.ask_until(self.job, Query::Read(printer.reading), is_awaited)?;
            match printer.print(&answer.outputs) {
                Err(error) => break error,
                Ok(()) if has_bytes(&answer) => {}
                Ok(()) => return Ok(conclude(&answer, report)),
            }
        };
        // If this fails, the next `attach` says which bytes may come again.
        jobs.ask(self.job, Query::Stop(printer.reading)).ok();
        printer.signal().into_iter().for_each(run::die_of);
        match error.downcast_ref::<io::Error>() {
            Some(it) if it.kind() == io::ErrorKind::BrokenPipe => Ok(Some(128 + SIGPIPE as u8)),
            _ => Err(error),
        }
    }
}

impl Wait {
    pub fn run(self, dir: &ClusterDir) -> ! {
        run::exit(self.wait(dir))
    }

    fn wait(self, dir: &ClusterDir) -> Result<Option<u8>> {
        let (job, mut has_warned, report) = (self.job, false, self.report.open()?);
        let answer = Jobs::new(dir).ask_until(job, Query::Status, |answer| {
            if answer.is_full && !answer.has_exited() && !std::mem::replace(&mut has_warned, true) {
                output::warning(format_args!(
                    "your jobs' unread output has reached its quota, so this one's writes wait; \
                     `driftline attach {job}` lets it go on"
                ));
            }
            answer.has_exited()
        });
        Ok(conclude(&answer?, report))
    }
}

fn conclude(job: &Answer, report: Option<Destination>) -> Option<u8> {
    report.iter().for_each(|it| it.write(&StageUsage::of_job(job)));
    Outcome::of(job).map(Outcome::report)
}
