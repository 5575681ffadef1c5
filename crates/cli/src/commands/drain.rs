//! `driftline drain`, and `driftline leave`, which is a drain and then a stop.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use driftline_cluster::ClusterDir;
use driftline_core::Duty;
use driftline_node::control::service::Key;
use driftline_node::control::{ClientError, Request};
use driftline_node::program::Anchor;

use crate::forecast::try_every_move;
use crate::maintenance::{POLL, Stays, Subject};
use crate::options::Format;
use crate::survey::{self, TIMEOUT};
use crate::{output, services};

const PROGRESS_GAP: Duration = Duration::from_secs(1);
const DEADLINE_MAX: Duration = Duration::from_secs(366 * 24 * 3600);

/// Hand over all that a node has, so that it can be switched off and nothing be harmed
///
/// Its processes move to the open nodes, and so do its inboxes, mirrors, second copies, desks,
/// directory entries and names. What cannot move is named. Exits with 0 only once nothing is left.
/// The drain goes on if this command is interrupted or gives up; `driftline uncordon` ends it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline drain n3 --dry-run
  driftline drain n3 --timeout 90s
  driftline drain n3 --deadline 1h --grace 5m
  driftline drain n3 n7 --close-doors")]
pub struct Drain {
    /// Say what would move and what would stay. Each move is tried and then called off, which pauses
    /// its process for as long as a real one would
    // It finds what would hold a drain up, and moves nothing; nothing was measured. Off, since it
    // drains nothing. Turn it on ahead of planned maintenance. See
    // `journal/trust-between-users.md`.
    #[arg(long, conflicts_with = "deadline")]
    dry_run: bool,
    #[command(flatten)]
    plan: Plan,
}

/// Drain a node and then stop it, so that it leaves the cluster
///
/// A node that cannot be drained is not stopped.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline leave n3
  driftline leave n3 --close-doors --timeout 10m")]
pub struct Leave {
    #[command(flatten)]
    plan: Plan,
}

#[derive(clap::Args)]
struct Plan {
    /// As `driftline nodes` names them
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
    /// End the stages that have not been able to move by then. Their lines and jobs get the status 122
    #[arg(long, value_name = "TIME", value_parser = deadline)]
    deadline: Option<Duration>,
    /// How long before the deadline those stages are warned, by SIGTERM
    #[arg(long, default_value = "30s", value_name = "TIME", requires = "deadline", value_parser = humantime::parse_duration)]
    grace: Duration,
    /// How long to wait for the drain to end, after any deadline
    #[arg(long, default_value = "5m", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Close its doors for good, and wait for the TCP connections that are open at them
    // It lets a node that has doors finish its drain; nothing was measured. Off, since `uncordon`
    // cannot open a door again. Turn it on once outside clients have another address to go to. See
    // `journal/draining.md`.
    #[arg(long)]
    close_doors: bool,
    #[command(flatten)]
    format: Format,
}

impl Drain {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let mut subjects = Subject::reach_all(dir, self.plan.nodes.clone())?;
        if self.dry_run {
            subjects.iter_mut().try_for_each(|it| try_every_move(it, &self.plan.nodes))?;
            return self.plan.print(&subjects, forecast);
        }
        self.plan.carry_out(dir, &mut subjects, |_| Ok(()), "is drained, and can be switched off")
    }
}

impl Leave {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let mut subjects = Subject::reach_all(dir, self.plan.nodes.clone())?;
        self.plan.carry_out(dir, &mut subjects, stop, "has left the cluster")
    }
}

impl Plan {
    fn carry_out(
        &self,
        dir: &ClusterDir,
        subjects: &mut [Subject],
        afterwards: impl Fn(&mut Subject) -> Result<()>,
        ending: &str,
    ) -> Result<()> {
        let began = Instant::now();
        check_names(subjects)?;
        check_room(subjects)?;
        // First for all of them, or each would send processes to the others.
        for subject in subjects.iter_mut().filter(|it| it.report.duty == Duty::Open) {
            subject.ask(Request::CordonForDrain)?;
        }
        for subject in subjects.iter_mut() {
            subject.ask(Request::Drain { close_doors: self.close_doors })?;
            if let Some(time) = self.deadline {
                subject.ask(Request::DrainWithin { time, grace: self.grace })?;
            }
        }
        let failure = self.follow(dir, subjects, began)?;
        if failure.is_none() {
            check_names(subjects)?;
            // The others are reached through this machine's nodes.
            let here = dir.names();
            let (last, first): (Vec<_>, Vec<_>) =
                subjects.iter_mut().partition(|it| here.contains(&it.name));
            first.into_iter().chain(last).try_for_each(afterwards)?;
        }
        let took = began.elapsed().as_secs_f64();
        self.print(subjects, |subject| match failure {
            None => {
                let (name, moved) = (&subject.name, subject.report.moved);
                format!("{name} {ending}: {moved} processes moved, in {took:.1} s")
            }
            Some(_) => with_stragglers(subject.progress(), subject),
        })?;
        failure.map_or(Ok(()), |why| {
            Err(anyhow!("{why}; the drain goes on until `driftline uncordon`"))
        })
    }

    /// Returns why it has stopped waiting, unless every node is drained.
    fn follow(
        &self,
        dir: &ClusterDir,
        subjects: &mut [Subject],
        began: Instant,
    ) -> Result<Option<String>> {
        let (mut said, mut next_word) = (BTreeSet::new(), began);
        loop {
            if subjects.iter().all(|subject| subject.report.is_done()) {
                let stranded = services::stranded_on(dir, &self.nodes)?;
                if stranded.is_empty() {
                    return Ok(None);
                }
                let line = |(node, key): (String, Key)| {
                    format!(
                        "{node}: waits for another node to save the service `{}`; see `driftline status`",
                        key.name
                    )
                };
                stranded
                    .into_iter()
                    .map(line)
                    .filter(|it| said.insert(it.clone()))
                    .for_each(output::note);
                thread::sleep(PROGRESS_GAP);
            }
            if let Some(why) = subjects.iter().find_map(hopeless) {
                return Ok(Some(why));
            }
            let timeout = self.timeout.saturating_add(self.deadline.unwrap_or_default());
            if began.elapsed() >= timeout {
                let timeout = humantime::format_duration(timeout);
                return Ok(Some(format!("not drained after {timeout}")));
            }
            if Instant::now() >= next_word {
                next_word = Instant::now() + PROGRESS_GAP;
                for subject in subjects.iter_mut().filter(|subject| !subject.report.is_done()) {
                    let is_slow = began.elapsed() >= PROGRESS_GAP;
                    let missed = if is_slow { subject.missed_nodes() } else { Vec::new() };
                    let stays = subject.report.stragglers.iter();
                    let stays =
                        stays.map(|it| format!("{}: waits for {}", subject.name, Stays(it)));
                    let lines = [subject.progress()].into_iter().chain(stays).chain(missed);
                    lines.filter(|line| said.insert(line.clone())).for_each(output::note);
                }
            }
            thread::sleep(POLL);
            for subject in subjects.iter_mut() {
                subject.ask(Request::DrainReport)?;
                if !subject.report.duty.is_leaving() {
                    bail!("the drain of {} was called off by someone else", subject.name);
                }
            }
        }
    }

    fn print(&self, subjects: &[Subject], text: impl Fn(&Subject) -> String) -> Result<()> {
        if self.format.json {
            let all = Vec::from_iter(subjects.iter().map(Subject::to_json));
            return output::line(serde_json::to_string_pretty(&all)?);
        }
        subjects.iter().map(text).try_for_each(output::line)
    }
}

fn deadline(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text)?;
    anyhow::ensure!(time <= DEADLINE_MAX, "a deadline is within a year");
    Ok(time)
}

/// The machine that is switched off next could be the other one.
fn check_names(subjects: &mut [Subject]) -> Result<()> {
    subjects.iter_mut().try_for_each(|it| survey::check_is_unique(&it.client.info(TIMEOUT)?))
}

fn check_room(subjects: &[Subject]) -> Result<()> {
    let is_open = |subject: &&Subject| subject.report.duty == Duty::Open;
    let first = &subjects[0];
    let others = subjects[1..].iter().filter(is_open).count() as u32;
    match first.report.targets.saturating_sub(others) {
        0 if subjects.iter().any(|subject| subject.report.left.processes > 0) => {
            bail!("no other node is open to take the processes; start or uncordon one first")
        }
        1 => output::warning("only one node stays open, and a write needs two to be saved"),
        _ => {}
    }
    Ok(())
}

/// All that can move has, and a door will not go by itself.
fn hopeless(subject: &Subject) -> Option<String> {
    let report = &subject.report;
    let has_door = report.stragglers.iter().any(|it| it.anchor == Some(Anchor::Door));
    (has_door && report.left.processes <= report.straggling && report.left.moves == 0)
        .then(|| format!("{} has a door; run this again with --close-doors", subject.name))
}

fn forecast(subject: &Subject) -> String {
    let (name, report) = (&subject.name, &subject.report);
    let movable = report.left.processes.saturating_sub(report.straggling);
    let text = format!(
        "{name} has {}\n  {movable} processes would move to the {} open nodes, and {} would stay",
        subject.holdings(),
        report.targets,
        report.straggling
    );
    with_stragglers(text, subject)
}

fn with_stragglers(mut text: String, subject: &Subject) -> String {
    let report = &subject.report;
    for straggler in &report.stragglers {
        text += &format!("\n  stays: {}", Stays(straggler));
    }
    match report.straggling.saturating_sub(report.stragglers.len() as u64) {
        0 => text,
        more => format!("{text}\n  and {more} more"),
    }
}

/// Returns once the daemon has closed its sockets.
fn stop(subject: &mut Subject) -> Result<()> {
    let stopped = subject.client.call(Request::Stop, TIMEOUT);
    match stopped.and_then(|_| subject.client.wait(TIMEOUT)) {
        Err(ClientError::Lost { .. }) => Ok(()),
        Err(error) => Err(error.into()),
        Ok(_) => bail!("{} is drained, but has not stopped", subject.name),
    }
}
