//! Questions put to the nodes of a cluster, on this machine and beyond.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use driftline_cluster::{Asked, ClusterDir, Member};
use driftline_core::{Duty, Id, ProcessId};
use driftline_node::Identity;
use driftline_node::control::{Client, ClientError, Info, ProcessInfo, Refusal, Request, Response};

use crate::output;
use crate::shown_id::ShownId;

pub const TIMEOUT: Duration = Duration::from_secs(5);
/// If a node on a process's trail is silent for longer, every node is asked.
const TRAIL_PATIENCE: Duration = Duration::from_millis(250);

pub struct Located {
    pub node: String,
    pub process: ProcessInfo,
}

/// The nodes with these names, or all of them.
pub fn members(dir: &ClusterDir, only: &[String]) -> Result<Vec<Member>> {
    let mut members = dir.members(TIMEOUT)?;
    members.retain(|member| only.is_empty() || only.contains(&member.name));
    match only.iter().find(|&name| !members.iter().any(|member| member.name == *name)) {
        Some(name) => Err(no_such_node(name)),
        None => Ok(members),
    }
}

/// The departed nodes that others know of. A node of this machine knows of none that left before it started.
#[derive(Default)]
pub struct Departures(Mutex<BTreeMap<String, Identity>>);

impl Departures {
    pub fn ask(&self, node: &mut Client) -> Result<(), ClientError> {
        let departed = node.departed(TIMEOUT)?.into_iter().map(|it| (it.name.clone(), it));
        self.0.lock().unwrap_or_else(PoisonError::into_inner).extend(departed);
        Ok(())
    }

    pub fn besides(self, known: &[String]) -> impl Iterator<Item = Identity> {
        let all = self.0.into_inner().unwrap_or_else(PoisonError::into_inner).into_values();
        all.filter(|node| known.iter().all(|it| !it.eq_ignore_ascii_case(&node.name)))
    }
}

pub fn no_such_node(name: &str) -> anyhow::Error {
    anyhow::anyhow!("there is no node `{name}` in the cluster; `driftline nodes` lists them")
}

pub fn names(members: &[Member]) -> Vec<String> {
    members.iter().map(|member| member.name.clone()).collect()
}

/// The answers that came, by node. The nodes that gave none are named in one warning.
pub fn answered<T>(asked: Vec<Asked<T>>) -> Vec<(String, T)> {
    let failures = || asked.iter().filter_map(|it| Some((&*it.name, it.answer.as_ref().err()?)));
    if let Some((_, error)) = failures().next() {
        let names = output::some_of(&failures().map(|it| it.0).collect::<Vec<_>>());
        output::warning(format_args!("leaving out {names}: {error}"));
    }
    asked.into_iter().filter_map(|it| Some((it.name, it.answer.ok()?))).collect()
}

/// Those that take new work.
pub fn open_nodes(dir: &ClusterDir) -> Result<Vec<String>> {
    let mut answers = answered(dir.visit(names(&members(dir, &[])?), |it| it.info(TIMEOUT)));
    answers.retain(|(_, info)| info.identity.duty == Duty::Open);
    if answers.is_empty() {
        bail!("every node is cordoned; `driftline uncordon` one");
    }
    Ok(answers.into_iter().map(|(name, _)| name).collect())
}

pub fn processes(dir: &ClusterDir) -> Result<Vec<Located>> {
    processes_on(dir, &[])
}

/// On the nodes with these names, or on all.
pub fn processes_on(dir: &ClusterDir, only: &[String]) -> Result<Vec<Located>> {
    let asked = dir.visit(names(&members(dir, only)?), |client| {
        Ok((client.info(TIMEOUT)?, client.processes(TIMEOUT)?))
    });
    let mut all = Vec::new();
    for (node, (info, processes)) in answered(asked) {
        check_is_unique(&info).unwrap_or_else(output::warning);
        all.extend(processes.into_iter().map(|process| Located { node: node.clone(), process }));
    }
    all.sort_by_key(|located| located.process.id);
    Ok(all)
}

pub fn check_is_unique(node: &Info) -> Result<()> {
    let (name, own) = (&node.identity.name, node.identity.address);
    node.namesake.map_or(Ok(()), |other| {
        bail!(
            "two daemons have the name {name}, and this reaches the one at {own}, not that at \
             {other}; stop one of them"
        )
    })
}

/// The one process that answers to `id`.
pub fn find(dir: &ClusterDir, id: &str) -> Result<Located> {
    let mut found = if ShownId::is_whole(id) {
        let members = members(dir, &[])?;
        match follow_trail(dir, &members, id) {
            Some(found) => vec![found],
            None => first_to_have(dir, names(&members), id)?,
        }
    } else {
        processes(dir)?
    };
    found.retain(|located| ShownId(located.process.id.0).answers_to(id));
    found.dedup_by_key(|located| located.process.id);
    match found.len() {
        1 => Ok(found.remove(0)),
        0 => bail!("there is no process `{id}`; `driftline ps` lists those that you may manage"),
        many => {
            bail!("`{id}` could be any of {many} processes; give the id as `driftline ps` shows it")
        }
    }
}

/// Kills the one process that answers to `id`, and follows it if it moves meanwhile.
pub fn kill(dir: &ClusterDir, id: &str, timeout: Duration) -> Result<Located> {
    // One look misses a process whose new node was asked before the move, and its old node after.
    let look = |id: &str| find(dir, id).or_else(|_| find(dir, id));
    let (began, Located { mut node, process }) = (Instant::now(), look(id)?);
    loop {
        let went_to = match dir.client(&node)?.call(Request::Kill(process.id), timeout) {
            Err(ClientError::Refused(Refusal::NoSuchProcess { went_to, .. }))
                if began.elapsed() < timeout =>
            {
                went_to
            }
            answer => return Ok(answer.map(|_| Located { node, process })?),
        };
        node = match roster(dir, &node)?.into_iter().find(|it| Some(it.id) == went_to) {
            Some(target) => target.name,
            None => look(&ShownId(process.id.0).to_string())?.node,
        };
    }
}

/// Asks the node that made the id, and then each node to which the last one sent the process.
///
/// Only a node's word that it has the process counts. `None` proves nothing.
fn follow_trail(dir: &ClusterDir, members: &[Member], id: &str) -> Option<Located> {
    let known = members.iter().filter_map(|it| Some((it.identity.as_ref()?.id, &it.name)));
    let mut unasked = BTreeMap::from_iter(known);
    let serial = id.split_once('-')?.1.parse().ok()?;
    let mut possible = unasked.keys().map(|&birth| Id { birth, serial });
    let process = ProcessId(possible.find(|&it| ShownId(it).answers_to(id))?);
    let mut next = process.0.birth;
    loop {
        let node = unasked.remove(&next)?;
        match dir.client(node).ok()?.locate(process, TRAIL_PATIENCE) {
            Ok(process) => return Some(Located { node: node.clone(), process }),
            Err(ClientError::Refused(Refusal::NoSuchProcess { went_to, .. })) => next = went_to?,
            Err(_) => return None,
        }
    }
}

/// As `processes`, but once one of these nodes has the one with this id, no other is waited for.
fn first_to_have(dir: &ClusterDir, nodes: Vec<String>, id: &str) -> Result<Vec<Located>> {
    let (sender, news) = mpsc::channel();
    let (dir, id) = (dir.clone(), id.to_owned());
    thread::spawn(move || {
        let asked = dir.visit(nodes, |client| {
            let mut all = client.processes(TIMEOUT)?.into_iter();
            if let Some(process) = all.find(|it| ShownId(it.id.0).answers_to(&id)) {
                let node = client.info(TIMEOUT)?.identity.name;
                sender.send(Ok(Located { node, process })).ok();
            }
            Ok(())
        });
        sender.send(Err(asked)).ok();
    });
    Ok(Vec::from_iter(news.recv()?.map_err(answered)))
}

/// The cluster as `node` sees it.
pub fn roster(dir: &ClusterDir, node: &str) -> Result<Vec<Identity>> {
    match dir.client(node)?.call(Request::Roster, TIMEOUT)? {
        Response::Roster(roster) => Ok(roster),
        other => bail!("{node} sent {other:?} for its roster; do versions match?"),
    }
}
