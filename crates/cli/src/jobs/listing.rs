//! A look at all the caller's jobs. Each is asked as soon as a node lists it, so that the waits for silent nodes
//! and for silent jobs overlap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, OnceLock, mpsc};
use std::thread;

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_jobs::Answer;
use driftline_node::control::{Client, JobId};

use super::Jobs;
use super::census::own_job;
use crate::survey::{self, TIMEOUT};

/// Each takes a connection of the user's quota.
const ASKED_AT_ONCE: usize = 8;

/// For each job, its stages that cannot move, as sentences.
pub type Pins = BTreeMap<JobId, Vec<String>>;

/// A job that has given no answer has none.
pub fn list(dir: &ClusterDir) -> Result<(BTreeMap<JobId, Option<Answer>>, Pins)> {
    let nodes = survey::names(&survey::members(dir, &[])?);
    let (found, unasked) = mpsc::channel();
    let (unasked, shared_node) = (Mutex::new((unasked, BTreeSet::new())), OnceLock::new());
    let next = || {
        let (unasked, seen) = &mut *unasked.lock().ok()?;
        unasked.iter().find(|&id| seen.insert(id))
    };
    let look = |id| {
        let node = shared_node.get_or_init(|| Jobs::new(dir).join()).as_ref().ok().cloned();
        (id, node.and_then(|node| Jobs::new(dir).through(node).look(id)))
    };
    let (answered, mut jobs) = thread::scope(|scope| {
        let askers = [(); ASKED_AT_ONCE]
            .map(|()| scope.spawn(|| Vec::from_iter(std::iter::from_fn(next).map(look))));
        let asked = dir.visit(nodes, move |client| {
            let mut all = client.processes(TIMEOUT)?;
            all.iter().filter_map(own_job).for_each(|id| _ = found.send(id));
            all.retain(|it| it.pin.is_some());
            Ok(all)
        });
        let jobs = askers.into_iter().flat_map(|it| it.join().expect("no asker panics"));
        (survey::answered(asked), BTreeMap::from_iter(jobs))
    });
    let mut pins = Pins::new();
    for (node, it) in answered.iter().flat_map(|(node, all)| all.iter().map(move |it| (node, it))) {
        if let Some((id, pin)) = own_job(it).zip(it.pin.as_ref()) {
            pins.entry(id)
                .or_default()
                .push(format!("`{}` cannot leave {node}: {}", it.command, pin.reason));
        }
    }
    if let Some(Err(error)) = shared_node.get() {
        crate::output::warning(format_args!("no job could be asked: {error:#}"));
    }
    if jobs.values().any(Option::is_none) {
        // It may have been removed meanwhile. One look can miss a keeper that is moving.
        let nodes = Vec::from_iter(answered.into_iter().map(|it| it.0));
        let asked = [(); 2].map(|()| dir.visit(nodes.clone(), ids_on)).into_iter().flatten();
        let left = BTreeSet::from_iter(asked.flat_map(|it| it.answer).flatten());
        jobs.retain(|id, answer| answer.is_some() || left.contains(id));
    }
    jobs.retain(|_, answer| answer.as_ref().is_none_or(|it| it.tombstones == 0));
    Ok((jobs, pins))
}

fn ids_on(node: &mut Client) -> Result<Vec<JobId>, driftline_node::control::ClientError> {
    Ok(node.processes(TIMEOUT)?.iter().filter_map(own_job).collect())
}
