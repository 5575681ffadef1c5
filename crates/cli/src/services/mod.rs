//! Services as commands see them: every node's copy put together, and changes made to all of them.

pub mod creation;
mod log;
mod standing;

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use driftline_cluster::ClusterDir;
use driftline_node::control::service::{Desired, Key, Replica, Request, Response, Status};
use driftline_node::control::{self, Client, ClientError, Refusal};

pub use self::log::Log;
use self::standing::{establish, next_version};
use crate::survey;

pub const POLL: Duration = Duration::from_millis(50);
/// A change counts once it is on so many disks.
pub const COPIES_MIN: usize = 2;
/// A node that is silent for longer is left out, since every service is on several.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const SAVE_PATIENCE: Duration = Duration::from_secs(20);
const UNCHANGED: &str = "nothing was changed";

/// All that the nodes which answered know of one name.
pub struct Service {
    pub key: Key,
    pub desired: Desired,
    /// By node. Some may be behind.
    pub replicas: Vec<(String, Replica)>,
    /// Every node of the cluster has answered.
    is_whole: bool,
}

impl Service {
    pub fn leader(&self) -> Option<(&str, &Status)> {
        let leaders =
            self.current().filter_map(|(node, it)| Some((node.as_str(), it.status.as_ref()?)));
        // One that is cut off does not know that it has been replaced.
        leaders.max_by_key(|(_, status)| status.copies.len())
    }

    /// The copies, without those of earlier services of the name.
    pub fn current(&self) -> impl Iterator<Item = &(String, Replica)> {
        self.replicas.iter().filter(|(_, it)| it.has_copy && it.desired.id == self.desired.id)
    }

    /// Also with no copy in sight: one may be on a machine that has been off for so long that nobody misses it.
    pub fn is_live(&self) -> bool {
        !self.desired.is_removed
    }

    /// Also one that has been removed, while its leader has yet to hear of that, or a node that is being told.
    pub fn is_shown(&self) -> bool {
        let any = |holds: fn(&Replica) -> bool| self.replicas.iter().any(|it| holds(&it.1));
        self.is_live()
            || any(|it| it.has_copy && it.status.is_some())
            || (any(|it| it.is_telling) && any(|it| !it.desired.is_removed))
    }
}

/// `NAME` is the caller's own, and `~UID/NAME` another user's.
pub fn key_of(text: &str) -> Result<Key, String> {
    let theirs = text.strip_prefix('~').and_then(|it| it.split_once('/'));
    let (owner, name) = match theirs {
        Some((uid, name)) => (uid.parse().map_err(|_| "write another user's as ~UID/NAME")?, name),
        None => (rustix::process::geteuid().as_raw(), text),
    };
    driftline_node::control::service::check_name(name)?;
    Ok(Key { owner, name: name.to_owned() })
}

/// Later than `last`, whatever the clock says.
fn next_stamp(last: u64) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    now.max(last.saturating_add(1))
}

pub fn ask(client: &mut Client, request: Request) -> Result<Response, ClientError> {
    match client.call(control::Request::Service(request), ANSWER_WITHIN)? {
        control::Response::Service(response) => Ok(response),
        _ => Err(client.unexpected()),
    }
}

/// The nodes that may be up.
pub fn listed_nodes(dir: &ClusterDir) -> Result<Vec<String>> {
    let mut members = survey::members(dir, &[])?;
    members.retain(|member| !member.departed);
    Ok(survey::names(&members))
}

/// As `survey`, of the whole cluster. Also names the known nodes that have not answered.
pub fn survey_all(dir: &ClusterDir, only: Option<&Key>) -> Result<(Vec<Service>, Vec<String>)> {
    let (departed, listed): (Vec<_>, Vec<_>) =
        survey::members(dir, &[])?.into_iter().partition(|member| member.departed);
    let (mut services, mut unheard) = gather(dir, survey::names(&listed), only)?;
    unheard.extend(survey::names(&departed));
    services.iter_mut().for_each(|it| it.is_whole = unheard.is_empty());
    Ok((services, unheard))
}

/// Services that have been removed are listed too. Nodes that do not answer are left out.
pub fn survey(dir: &ClusterDir, nodes: Vec<String>, only: Option<&Key>) -> Result<Vec<Service>> {
    Ok(gather(dir, nodes, only)?.0)
}

fn gather(
    dir: &ClusterDir,
    nodes: Vec<String>,
    only: Option<&Key>,
) -> Result<(Vec<Service>, Vec<String>)> {
    let list = |client: &mut Client| match ask(client, Request::List(only.cloned()))? {
        Response::Replicas(replicas) => Ok(replicas),
        _ => Err(client.unexpected()),
    };
    let (mut all, mut failure, mut has_answer) = (BTreeMap::<_, Service>::new(), None, false);
    let mut unheard = Vec::new();
    for asked in dir.visit(nodes, list) {
        unheard.extend(asked.answer.is_err().then(|| asked.name.clone()));
        has_answer |= asked.answer.is_ok();
        for replica in asked.answer.map_err(|it| _ = failure.get_or_insert(it)).unwrap_or_default()
        {
            let (key, desired) = (replica.key.clone(), replica.desired);
            let new =
                || Service { key: key.clone(), desired, replicas: Vec::new(), is_whole: false };
            let service = all.entry(key.clone()).or_insert_with(new);
            service.desired = service.desired.max(desired);
            service.replicas.push((asked.name.clone(), replica));
        }
    }
    match failure {
        Some(error) if !has_answer => Err(error.into()),
        _ => Ok((all.into_values().collect(), unheard)),
    }
}

pub fn find(dir: &ClusterDir, key: &Key) -> Result<Service> {
    survey_all(dir, Some(key))?.0.pop().filter(Service::is_shown).with_context(|| missing(key))
}

pub fn scale(dir: &ClusterDir, key: &Key, workers: u32) -> Result<()> {
    let service = establish(dir, key, None).context(UNCHANGED)?.filter(Service::is_live);
    let service = service.with_context(|| missing(key))?;
    let version = next_version(dir, &service).context(UNCHANGED)?;
    change(dir, &service, Desired { workers, version, ..service.desired })
}

pub fn remove(dir: &ClusterDir, key: &Key) -> Result<()> {
    let service = establish(dir, key, None).context(UNCHANGED)?.filter(Service::is_shown);
    let service = service.with_context(|| missing(key))?;
    let version = next_stamp(service.desired.version);
    change(dir, &service, Desired { version, ..service.desired.removed() })
}

fn missing(key: &Key) -> String {
    format!("there is no service `{}`; `driftline service list` lists them", key.name)
}

/// Returns the nodes that have taken it.
fn tell(dir: &ClusterDir, nodes: Vec<String>, key: &Key, desired: Desired) -> Result<Vec<String>> {
    let told = dir.visit(nodes, |client| ask(client, Request::Change(key.clone(), desired)));
    let (told, failed): (Vec<_>, Vec<_>) = told.into_iter().partition(|it| it.answer.is_ok());
    if let (true, Some(failed)) = (told.is_empty(), failed.into_iter().next()) {
        failed.answer?;
    }
    Ok(told.into_iter().map(|it| it.name).collect())
}

/// Every node is told, so that those which were down or cut off can learn of it from any other.
fn change(dir: &ClusterDir, service: &Service, desired: Desired) -> Result<()> {
    let key = &service.key;
    if key.owner != rustix::process::geteuid().as_raw() {
        check_may_change_anothers(dir, service).context(UNCHANGED)?;
    }
    await_disks(dir, tell(dir, listed_nodes(dir)?, key, desired)?, key, desired)?;
    establish(dir, key, Some(desired)).context("the change is saved, but may take effect late")?;
    Ok(())
}

/// An administrator of this machine may be none elsewhere. A change that only its nodes took would fail, and yet spread later.
fn check_may_change_anothers(dir: &ClusterDir, service: &Service) -> Result<()> {
    let probe = |it: &mut Client| ask(it, Request::Update(service.key.clone(), Desired::NOTHING));
    let asked = dir.visit(listed_nodes(dir)?, probe);
    let takers = asked.iter().filter(|it| it.answer.is_ok()).count();
    let denier =
        asked.iter().find(|it| matches!(it.answer, Err(ClientError::Refused(Refusal::Denied(_)))));
    match denier.filter(|_| takers < COPIES_MIN || service.leader().is_none()) {
        Some(node) => bail!(
            "you are no administrator on {}; to change another user's service takes the \
             administrator's key in ~/.config/driftline, as SECURITY.md says",
            node.name
        ),
        None => Ok(()),
    }
}

/// Returns once it is on the disks of all of these nodes that answer, or of enough of them.
fn await_disks(
    dir: &ClusterDir,
    mut nodes: Vec<String>,
    key: &Key,
    desired: Desired,
) -> Result<()> {
    let began = Instant::now();
    loop {
        let replicas = survey(dir, nodes.clone(), Some(key))
            .unwrap_or_default()
            .pop()
            .map(|it| it.replicas)
            .unwrap_or_default();
        let saved = replicas.iter().filter(|(_, it)| it.is_saved && it.desired >= desired).count();
        let is_busy = |it: &Replica| {
            (it.desired.is_removed && it.is_running) || !(it.is_saved || it.problem.is_some())
        };
        let is_late = began.elapsed() > SAVE_PATIENCE;
        if saved >= COPIES_MIN && (is_late || !replicas.iter().any(|(_, it)| is_busy(it))) {
            return Ok(());
        }
        if is_late {
            let problem = replicas
                .iter()
                .find_map(|(node, it)| Some(format!("; {node}: {}", it.problem.as_ref()?)));
            bail!(
                "the change is on {saved} disks, and could be lost with a machine{}",
                problem.unwrap_or_default()
            );
        }
        // The leader makes further copies on nodes that did not answer.
        nodes.extend(replicas.into_iter().filter_map(|(_, it)| it.status).flat_map(|it| it.copies));
        nodes.sort();
        nodes.dedup();
        thread::sleep(POLL);
    }
}
