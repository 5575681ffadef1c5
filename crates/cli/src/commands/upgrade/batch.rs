//! Which nodes may be out together, and their drain.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftline_codec::{New, Release, Version};
use driftline_core::Duty;
use driftline_node::control::{DrainReport, Request, RestartStep};

use super::Upgrade;
use super::daemons::Daemon;
use super::journal::Journal;
use crate::maintenance::{Stays, Subject};
use crate::output::{self, some_of};

/// A write needs two nodes, so no batch leaves fewer open.
const OPEN_MIN: usize = 2;
const TOO_FEW: &str =
    "a write needs two open nodes beside the one that restarts; start or uncordon another";
/// The journal has a batch's names, and is one record of the register.
const NAMES_BYTES_MAX: usize = driftline_node::register::VALUE_BYTES_MAX / 2;

pub struct Waiting {
    node: Daemon,
    services: BTreeSet<String>,
    /// Its drain did not end in a batch with others.
    goes_alone: bool,
}

#[derive(Debug)]
struct CalledOff(Duration);

impl fmt::Display for CalledOff {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let timeout = humantime::format_duration(self.0);
        write!(f, "a drain did not end within {timeout}, and was called off")
    }
}

impl Upgrade<'_> {
    /// Changes nothing, so that what would stop the upgrade half way stops it now.
    pub(super) fn queue(&self, mut nodes: Vec<Daemon>, journal: &Journal) -> Result<Vec<Waiting>> {
        // Those that an interrupted upgrade was draining come first.
        nodes.sort_by_key(|it| !it.duty.is_leaving());
        let admit = |node: Daemon| {
            let name = &node.name;
            let Subject { report, .. } = self.reach(name)?;
            check_is_not_drained(name, &report, journal)?;
            self.check_doors(name, &report)?;
            check_callers(&node, &report)?;
            let services = report.doors.into_iter().flatten().collect();
            Ok(Waiting { node, services, goes_alone: false })
        };
        let waiting: Vec<_> = nodes.into_iter().map(admit).collect::<Result<_>>()?;
        let open = self.await_whole()?.nodes.iter().filter(|it| it.duty == Duty::Open).count();
        let takes_an_open_node = waiting.iter().any(|it| it.node.duty == Duty::Open);
        let comes_back = waiting.iter().filter(|it| it.node.duty.is_leaving()).count();
        ensure!(!takes_an_open_node || open + comes_back > OPEN_MIN, TOO_FEW);
        Ok(waiting)
    }

    /// Takes the next batch out of `waiting`, and returns its names once it is back. If the batch itself may have
    /// held a drain up, it puts them back, and that node will go alone.
    pub(super) fn roll_batch(
        &self,
        waiting: &mut Vec<Waiting>,
        at_once: usize,
        journal: &mut Journal,
    ) -> Result<Option<String>> {
        let nodes = self.await_whole()?.nodes;
        let open = nodes.iter().filter(|it| it.duty == Duty::Open).count();
        let mut chosen = choose(waiting, at_once, open)?;
        let names = Vec::from_iter(chosen.iter().map(|it| it.node.name.clone()));
        for name in &names {
            check_is_not_drained(name, &self.reach(name)?.report, journal)?;
        }
        self.check_is_ours(journal)?;
        journal.batch.retain(|name| waiting.iter().any(|it| it.node.name == *name));
        journal.batch.extend(names.clone());
        self.save(Some(journal))?;
        let batch = Vec::from_iter(nodes.iter().filter(|it| names.contains(&it.name)));
        // A node may have died and come back during the drain, which has then drained its new run.
        let outcome =
            self.drain(&names, journal).and_then(|()| self.await_whole()).and_then(|now| {
                self.drain(&names, journal)?;
                self.check_is_ours(journal)?;
                let batch = Vec::from_iter(now.nodes.iter().filter(|it| names.contains(&it.name)));
                self.restart(&batch, self.args.restart_node.as_deref())
            });
        if outcome.is_err() && self.check_is_ours(journal).is_ok() {
            let is_held_up = |it: &&mut Waiting| {
                self.reach(&it.node.name)
                    .is_ok_and(|it| it.report.duty.is_leaving() && !it.report.may_restart())
            };
            let held_up = Vec::from_iter(chosen.iter_mut().filter(is_held_up));
            // A node that was not restarted is to take work again. One that cannot be asked is down.
            for node in batch {
                let older = match node.duty {
                    Duty::Open => Request::Uncordon,
                    _ => Request::CordonForDrain,
                };
                let request = for_restart(RestartStep::CallOff, older);
                let is_due = |it: &Subject| {
                    matches!(request, Request::ForRestart(..)) || it.report.duty.is_leaving()
                };
                self.reach(&node.name).ok().filter(is_due).map(|mut it| it.ask(request));
            }
            // Their work may be allowed, or have room, only on the batch's other nodes.
            let is_called_off = outcome.as_ref().is_err_and(|it| it.is::<CalledOff>());
            if is_called_off && names.len() > 1 && !held_up.is_empty() {
                let those = some_of(&Vec::from_iter(held_up.iter().map(|it| &*it.node.name)));
                output::note(format_args!("not drained in this batch, and to go alone: {those}"));
                held_up.into_iter().for_each(|it| it.goes_alone = true);
                waiting.splice(..0, chosen);
                return Ok(None);
            }
        }
        outcome.map(|()| Some(some_of(&Vec::from_iter(names.iter().map(String::as_str)))))
    }

    /// Until all of them are ready for SIGTERM at once.
    fn drain(&self, names: &[String], journal: &Journal) -> Result<()> {
        let attempt = || {
            let mut subjects = Subject::reach_all(self.dir, names.to_vec())?;
            // A command that has taken over may have restarted them, so this error is final.
            if subjects.iter().any(|it| !it.report.duty.is_leaving())
                && let Err(error) = self.check_is_ours(journal)
            {
                return Ok(Err(error));
            }
            if let Some(error) = subjects
                .iter()
                .find_map(|it| check_is_not_drained(&it.name, &it.report, journal).err())
            {
                return Ok(Err(error));
            }
            // First for all of them, or each would send processes to the others.
            for subject in subjects.iter_mut().filter(|it| it.report.duty == Duty::Open) {
                subject.ask(for_restart(RestartStep::Cordon, Request::CordonForDrain))?;
            }
            let mut waits = Vec::new();
            for subject in &mut subjects {
                if !subject.report.duty.is_leaving() {
                    subject.ask(for_restart(
                        RestartStep::Drain,
                        Request::Drain { close_doors: false },
                    ))?;
                }
                self.check_doors(&subject.name, &subject.report)?;
                if !subject.report.may_restart() {
                    let stays = subject.report.stragglers.iter().filter(|it| !it.is_at_a_door());
                    waits.push(subject.progress());
                    waits.extend(stays.map(|it| format!("  stays: {}", Stays(it))));
                    waits.extend(subject.missed_nodes());
                }
            }
            ensure!(waits.is_empty(), waits.join("\n"));
            Ok(Ok(()))
        };
        self.retry(attempt).context(CalledOff(self.args.timeout))?
    }

    fn reach(&self, name: &str) -> Result<Subject> {
        Ok(Subject::reach_all(self.dir, vec![name.to_owned()])?.remove(0))
    }

    fn check_doors(&self, name: &str, report: &DrainReport) -> Result<()> {
        ensure!(
            report.doors.iter().all(Option::is_some) || self.args.close_doors,
            "{name} has a door that is no service's, and a restart closes that; allow it with \
             --close-doors, or `--skip {name}`"
        );
        Ok(())
    }
}

/// A node of protocol 50 has only an operator's requests.
fn for_restart(step: RestartStep, older: Request) -> Request {
    New::if_known_to(Version::spoken()).map_or(older, |new| Request::ForRestart(new, step))
}

/// A node of protocol 50 does not know whose drain it has, so one that this upgrade has not begun counts as an operator's.
fn check_is_not_drained(name: &str, report: &DrainReport, journal: &Journal) -> Result<()> {
    let is_anothers = report.duty.is_leaving() && !journal.batch.iter().any(|it| it == name);
    ensure!(
        !report.is_operators && !is_anothers,
        "{name} is being drained, and a restart would open it; `--skip` or uncordon it"
    );
    Ok(())
}

/// A release turns away a `serve` that is two protocols behind, and its service would be removed.
fn check_callers(node: &Daemon, report: &DrainReport) -> Result<()> {
    let services = Vec::from_iter(report.older_callers.iter().map(String::as_str));
    ensure!(
        services.is_empty() || node.release.protocol >= Release::ours().protocol,
        "the `driftline serve` of {} on {} is from before the last upgrade, and this one would end \
         its service; start it again first",
        some_of(&services),
        node.name
    );
    Ok(())
}

/// No two of them have doors of one service. One more node than a write needs stays open, if there is one.
fn choose(waiting: &mut Vec<Waiting>, mut at_once: usize, mut open: usize) -> Result<Vec<Waiting>> {
    let (mut names, mut services) = (Vec::new(), BTreeSet::new());
    let chosen = waiting.extract_if(.., |it| {
        let left_open = open.saturating_sub((it.node.duty == Duty::Open).into());
        at_once = if it.goes_alone && names.is_empty() { 1 } else { at_once };
        let fits = names.len() < if it.goes_alone { 1 } else { at_once }
            && names.iter().map(|it: &String| it.len() + 3).sum::<usize>() < NAMES_BYTES_MAX
            && left_open >= OPEN_MIN + usize::from(!names.is_empty())
            && services.is_disjoint(&it.services);
        if fits {
            open = left_open;
            names.push(it.node.name.clone());
            services.extend(it.services.clone());
        }
        fits
    });
    let chosen = Vec::from_iter(chosen);
    ensure!(!chosen.is_empty(), TOO_FEW);
    Ok(chosen)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node has the door of a service, or of none.
    fn batches(doors: &[&str], at_once: usize) -> Result<Vec<String>> {
        let waiting = |(number, service): (usize, &&str)| Waiting {
            node: Daemon {
                name: number.to_string(),
                arguments: Default::default(),
                started: None,
                run: String::new(),
                release: Default::default(),
                duty: Duty::Open,
            },
            services: service.split_whitespace().map(String::from).collect(),
            goes_alone: *service == "alone",
        };
        let (mut waiting, mut all) =
            (Vec::from_iter(doors.iter().enumerate().map(waiting)), vec![]);
        while !waiting.is_empty() {
            let chosen = choose(&mut waiting, at_once, doors.len())?;
            all.push(chosen.into_iter().map(|it| it.node.name).collect());
        }
        Ok(all)
    }

    #[test]
    fn a_batch_leaves_enough_nodes_open_and_each_service_its_other_doors() {
        assert_eq!(batches(&[""; 7], 3).unwrap(), ["012", "345", "6"]);
        assert_eq!(batches(&[""; 5], 5).unwrap(), ["01", "23", "4"]);
        assert_eq!(batches(&[""; 3], 5).unwrap(), ["0", "1", "2"]);
        assert!(batches(&[""; 2], 1).is_err());
        assert_eq!(batches(&["a", "a b", "b", "", "", ""], 3).unwrap(), ["023", "145"]);
        assert_eq!(batches(&["", "alone", "", "", "", ""], 3).unwrap(), ["023", "1", "45"]);
    }
}
