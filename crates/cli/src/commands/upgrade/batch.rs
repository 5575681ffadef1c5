//! Which nodes may be out together, and their drain.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use driftline_core::Duty;
use driftline_node::control::{DrainReport, Request};
use driftline_node::program::Anchor;

use super::Upgrade;
use super::daemons::Daemon;
use crate::maintenance::{Stays, Subject};
use crate::output::some_of;

/// A write needs two nodes, so no batch leaves fewer open.
const OPEN_MIN: usize = 2;

pub struct Waiting {
    node: Daemon,
    services: BTreeSet<String>,
}

impl Upgrade<'_> {
    /// Changes nothing, so that what would stop the upgrade half way stops it now.
    pub(super) fn queue(&self, mut nodes: Vec<Daemon>) -> Result<Vec<Waiting>> {
        // Those that an interrupted upgrade was draining come first.
        nodes.sort_by_key(|it| !it.duty.is_leaving());
        let admit = |node: Daemon| {
            let name = &node.name;
            ensure!(
                !node.duty.is_leaving() || self.args.resume.is_some(),
                "{name} is being drained, and a restart would open it; `--skip` or uncordon it, or \
                 `--resume` the upgrade that was draining it"
            );
            let Subject { report, .. } =
                Subject::reach_all(self.dir, vec![name.clone()])?.remove(0);
            self.check_doors(name, &report)?;
            Ok(Waiting { node, services: report.service_doors })
        };
        nodes.into_iter().map(admit).collect()
    }

    /// Takes the next batch out of `waiting`, and returns its names once it is back.
    pub(super) fn roll_batch(&self, waiting: &mut Vec<Waiting>, at_once: usize) -> Result<String> {
        let nodes = self.await_whole()?.nodes;
        let open = nodes.iter().filter(|it| it.duty == Duty::Open).count();
        let names = choose(waiting, at_once, open)?;
        let batch = Vec::from_iter(nodes.iter().filter(|it| names.contains(&it.name)));
        let outcome = self
            .drain(&names)
            .and_then(|()| self.restart(&batch, self.args.restart_node.as_deref()));
        // A restart ends a cordon, and a node that was not restarted is to take work again.
        let restore = |node: &&Daemon| {
            let request =
                if node.duty == Duty::Cordoned { Request::Cordon } else { Request::Uncordon };
            Subject::reach_all(self.dir, vec![node.name.clone()])?[0].ask(request)
        };
        let restored = Vec::from_iter(batch.iter().map(restore));
        outcome.and(Result::<()>::from_iter(restored))?;
        Ok(some_of(&Vec::from_iter(names.iter().map(String::as_str))))
    }

    fn drain(&self, names: &[String]) -> Result<()> {
        let mut subjects = Subject::reach_all(self.dir, names.to_vec())?;
        Subject::drain_all(&mut subjects, false)?;
        let is_ready = |subject: &mut Subject| {
            subject.ask(Request::DrainReport)?;
            self.check_doors(&subject.name, &subject.report)?;
            let stragglers = subject.report.stragglers.iter();
            let stays = stragglers
                .filter(|it| !matches!(it.anchor, Some(Anchor::Door | Anchor::Connection)))
                .map(|it| format!("\n  stays: {}", Stays(it)));
            ensure!(
                subject.report.may_restart(),
                "{}{}",
                subject.progress(),
                String::from_iter(stays)
            );
            Ok(())
        };
        let timeout = humantime::format_duration(self.args.timeout);
        self.retry(|| {
            let mut waits = Vec::new();
            subjects.retain_mut(|it| {
                is_ready(it).map_err(|why| waits.push(format!("{why:#}"))).is_err()
            });
            ensure!(waits.is_empty(), waits.join("\n"));
            Ok(())
        })
        .with_context(|| format!("a drain did not end within {timeout}, and was called off"))
    }

    fn check_doors(&self, name: &str, report: &DrainReport) -> Result<()> {
        ensure!(
            report.other_doors == 0 || self.args.close_doors,
            "{name} has a door that is no service's, and a restart closes that; allow it with \
             --close-doors, or `--skip {name}`"
        );
        Ok(())
    }
}

/// No two of them have doors of one service. One more node than a write needs stays open, if there is one.
fn choose(waiting: &mut Vec<Waiting>, at_once: usize, mut open: usize) -> Result<Vec<String>> {
    let (mut names, mut services) = (Vec::new(), BTreeSet::new());
    waiting.retain(|it| {
        let left_open = open.saturating_sub((it.node.duty == Duty::Open).into());
        let fits = names.len() < at_once
            && left_open >= OPEN_MIN + usize::from(!names.is_empty())
            && services.is_disjoint(&it.services);
        if fits {
            open = left_open;
            names.push(it.node.name.clone());
            services.extend(it.services.clone());
        }
        !fits
    });
    if names.is_empty() {
        bail!(
            "a write needs two open nodes beside the one that restarts; start or uncordon another"
        );
    }
    Ok(names)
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
                started: std::time::UNIX_EPOCH,
                run: String::new(),
                newest_protocol: 0,
                duty: Duty::Open,
            },
            services: service.split_whitespace().map(String::from).collect(),
        };
        let (mut waiting, mut all) =
            (Vec::from_iter(doors.iter().enumerate().map(waiting)), vec![]);
        while !waiting.is_empty() {
            all.push(choose(&mut waiting, at_once, doors.len())?.concat());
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
    }
}
