//! Services as commands see them: what the arbiter's register says, with what each node's copy adds.

pub mod creation;
mod log;
mod stderr;
pub mod update;

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, bail};
use driftline_cluster::ClusterDir;
use driftline_node::control::service::{Desired, Key, Replica, Request, Response, Status};
use driftline_node::control::{self, Client, ClientError, Refusal};
use driftline_node::register;

pub use self::log::Log;
pub use self::stderr::Stderr;
use crate::survey;

pub const POLL: Duration = Duration::from_millis(50);
/// A service has started once what it runs is on so many disks.
pub const COPIES_MIN: usize = 2;
/// A node that is silent for longer is left out, since every service is on several.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A node may have to wait twice for the register, which takes 5 s at most.
const REGISTER_WITHIN: Duration = Duration::from_secs(12);
/// Longer than the arbiter's members take to begin a new generation.
const REGISTER_PATIENCE: Duration = Duration::from_secs(20);
const UNCHANGED: &str = "nothing was changed";

pub struct Service {
    pub key: Key,
    pub desired: Desired,
    /// By node, for those that have answered.
    pub replicas: Vec<(String, Replica)>,
}

/// The services, with what is not known of them.
pub struct Survey {
    pub services: Vec<Service>,
    /// The known nodes that have not answered.
    pub unheard: Vec<String>,
    /// Why the register has not. The services are then those whose copies it has confirmed before.
    pub doubt: Option<anyhow::Error>,
}

impl Service {
    pub fn leader(&self) -> Option<(&str, &Status)> {
        let leaders =
            self.current().filter_map(|(node, it)| Some((node.as_str(), it.status.as_ref()?)));
        // One that is cut off does not know that it has been replaced.
        leaders.max_by_key(|(_, status)| status.copies.len())
    }

    /// The copies, without those of other services of the name.
    pub fn current(&self) -> impl Iterator<Item = &(String, Replica)> {
        self.replicas.iter().filter(|(_, it)| it.has_copy && it.desired.id == self.desired.id)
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

pub fn survey_all(dir: &ClusterDir, only: Option<&Key>) -> Result<Survey> {
    survey_without(dir, only, &BTreeSet::new())
}

/// The `bare` nodes have just said that they have no service, and are not asked.
pub fn survey_without(
    dir: &ClusterDir,
    only: Option<&Key>,
    bare: &BTreeSet<&str>,
) -> Result<Survey> {
    let (departed, mut listed): (Vec<_>, Vec<_>) =
        survey::members(dir, &[])?.into_iter().partition(|member| member.departed);
    listed.retain(|member| !bare.contains(&*member.name));
    let (mut replicas, mut unheard) = gather(dir, survey::names(&listed), only)?;
    let here = Vec::from_iter(dir.names().into_iter().filter(|it| !unheard.contains(it)));
    unheard.extend(survey::names(&departed));
    let (registered, doubt) =
        match ask_register(dir, here.first(), Request::Registered(only.cloned())) {
            Ok(mut registered) => {
                let (listed, mut doubt) = (BTreeMap::from_iter(registered.clone()), None);
                for (key, copies) in replicas.iter().filter(|it| !listed.contains_key(it.0)) {
                    match put_back(dir, key, copies) {
                        Ok(desired) => registered.extend(desired.map(|it| (key.clone(), it))),
                        Err(error) => doubt = Some(error),
                    }
                }
                registered.sort_by(|a, b| a.0.cmp(&b.0));
                (registered, doubt)
            }
            Err(error) => {
                let confirmed = |(key, all): (&Key, &Vec<(String, Replica)>)| {
                    let desired = all.iter().filter(|it| it.1.is_confirmed).map(|it| it.1.desired);
                    Some((key.clone(), desired.max().filter(|it| !it.is_removed)?))
                };
                (replicas.iter().filter_map(confirmed).collect(), Some(error))
            }
        };
    let service = |(key, desired)| Service {
        replicas: replicas.remove(&key).unwrap_or_default(),
        key,
        desired,
    };
    Ok(Survey { services: registered.into_iter().map(service).collect(), unheard, doubt })
}

/// A register that was lost lacks a service until a node with a copy has put it back. Such a node judges
/// its copy before it answers, so only its word that there is none counts.
fn put_back(dir: &ClusterDir, key: &Key, copies: &[(String, Replica)]) -> Result<Option<Desired>> {
    let living = copies.iter().filter(|(_, it)| it.has_copy && !it.desired.is_removed);
    let holders = Vec::from_iter(living.map(|it| it.0.clone()));
    if holders.is_empty() {
        return Ok(None);
    }
    let request = Request::Registered(Some(key.clone()));
    Ok(call_register_through(dir, || Ok(holders.clone()), request)?.pop().map(|it| it.1))
}

pub fn find(dir: &ClusterDir, key: &Key) -> Result<Service> {
    let Survey { mut services, doubt, .. } = survey_all(dir, Some(key))?;
    let unknown =
        |it: anyhow::Error| it.context(format!("cannot tell whether `{}` exists", key.name));
    services.pop().ok_or_else(|| doubt.map_or_else(|| anyhow!(missing(key)), unknown))
}

pub fn scale(dir: &ClusterDir, key: &Key, workers: u32) -> Result<()> {
    // The clock is only to outrank what an earlier release has stored, on a node that is still off.
    change(dir, key, |it| Desired {
        workers,
        version: now().max(it.version.saturating_add(1)),
        ..it
    })
}

pub fn remove(dir: &ClusterDir, key: &Key) -> Result<()> {
    change(dir, key, Desired::removed)
}

/// Makes the request of the register through this machine's nodes in turn, until it has an answer.
pub fn call_register(dir: &ClusterDir, request: Request) -> Result<Vec<(Key, Desired)>> {
    call_register_through(dir, || Ok(dir.live_here(ANSWER_WITHIN)?), request)
}

fn call_register_through(
    dir: &ClusterDir,
    nodes: impl Fn() -> Result<Vec<String>>,
    request: Request,
) -> Result<Vec<(Key, Desired)>> {
    let (began, mut may_have_changed) = (Instant::now(), false);
    for turn in 0.. {
        let live = nodes();
        let was_sent = live.is_ok();
        let answer =
            live.and_then(|it| ask_register(dir, it.get(turn % it.len()), request.clone()));
        let Err(error) = answer else { return answer };
        let is_final = match (error.downcast_ref(), error.downcast_ref()) {
            (Some(register::Error::Full(_) | register::Error::TooLarge), _) => true,
            (Some(register::Error::Unavailable | register::Error::Closed(_)), _) => false,
            (_, Some(ClientError::Refused(why))) => *why != Refusal::Overloaded,
            _ => {
                may_have_changed |= was_sent && !matches!(request, Request::Registered(_));
                !was_sent
            }
        };
        if is_final || began.elapsed() > REGISTER_PATIENCE {
            let doubt = "the change may have taken effect, or may yet";
            return Err(error.context(if may_have_changed { doubt } else { UNCHANGED }));
        }
        thread::sleep(4 * POLL);
    }
    unreachable!("its patience ends first")
}

fn ask_register(
    dir: &ClusterDir,
    node: Option<&String>,
    request: Request,
) -> Result<Vec<(Key, Desired)>> {
    let node = node.context("no node of this machine answers")?;
    let asked = dir.visit(vec![node.clone()], |client| {
        match client.call(control::Request::Service(request.clone()), REGISTER_WITHIN)? {
            control::Response::Service(Response::Registered(answer)) => Ok(answer),
            _ => Err(client.unexpected()),
        }
    });
    Ok(asked.into_iter().next().context("no node was asked")?.answer??)
}

fn change(dir: &ClusterDir, key: &Key, change: impl FnOnce(Desired) -> Desired) -> Result<()> {
    let registered = match call_register(dir, Request::Registered(Some(key.clone())))?.pop() {
        Some((_, desired)) => Some(desired),
        None => put_back(dir, key, &replicas(dir, listed_nodes(dir)?, key)?)?,
    };
    let desired = change(registered.with_context(|| missing(key))?);
    if key.owner != rustix::process::geteuid().as_raw() {
        check_may_change_anothers(dir).context(UNCHANGED)?;
    }
    call_register(dir, Request::Change(key.clone(), desired))?;
    let is_behind = |it: Desired| it.id == desired.id && (it < desired || desired.is_removed);
    await_controllers(dir, listed_nodes(dir).unwrap_or_default(), key, is_behind);
    Ok(())
}

/// An administrator of this machine may be none elsewhere.
fn check_may_change_anothers(dir: &ClusterDir) -> Result<()> {
    let probe = |it: &mut Client| it.call(control::Request::DrainReport, ANSWER_WITHIN);
    let asked = dir.visit(listed_nodes(dir)?, probe);
    let takers = asked.iter().filter(|it| it.answer.is_ok()).count();
    let denier =
        asked.iter().find(|it| matches!(it.answer, Err(ClientError::Refused(Refusal::Denied(_)))));
    match denier.filter(|_| takers < COPIES_MIN) {
        Some(node) => bail!(
            "you are no administrator on {}; to change another user's service takes the \
             administrator's key in ~/.config/driftline, as SECURITY.md says",
            node.name
        ),
        None => Ok(()),
    }
}

/// Gives the nodes that answer a moment to hear from the register, so that what follows this command finds it done.
fn await_controllers(
    dir: &ClusterDir,
    mut nodes: Vec<String>,
    key: &Key,
    is_behind: impl Fn(Desired) -> bool,
) {
    let began = Instant::now();
    while !nodes.is_empty() && began.elapsed() < survey::TIMEOUT {
        let behind = replicas(dir, nodes, key).unwrap_or_default().into_iter();
        nodes = behind
            .filter(|(_, it)| it.is_running && is_behind(it.desired))
            .map(|it| it.0)
            .collect();
        thread::sleep(if nodes.is_empty() { Duration::ZERO } else { POLL / 5 });
    }
}

fn missing(key: &Key) -> String {
    format!("there is no service `{}`; `driftline service list` lists them", key.name)
}

/// In nanoseconds, where earlier releases had microseconds.
fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

fn ask(client: &mut Client, request: Request) -> Result<Response, ClientError> {
    match client.call(control::Request::Service(request), ANSWER_WITHIN)? {
        control::Response::Service(response) => Ok(response),
        _ => Err(client.unexpected()),
    }
}

/// The nodes that may be up.
fn listed_nodes(dir: &ClusterDir) -> Result<Vec<String>> {
    let mut members = survey::members(dir, &[])?;
    members.retain(|member| !member.departed);
    Ok(survey::names(&members))
}

/// What those of these nodes that answer have of the name.
fn replicas(dir: &ClusterDir, nodes: Vec<String>, key: &Key) -> Result<Vec<(String, Replica)>> {
    Ok(gather(dir, nodes, Some(key))?.0.remove(key).unwrap_or_default())
}

type Replicas = BTreeMap<Key, Vec<(String, Replica)>>;

/// Each service of which these nodes have a copy that nothing runs, with its node, unless a node that stays has saved
/// one. A node's own drain waits only for the copies that run.
pub fn stranded_on(dir: &ClusterDir, nodes: &[String]) -> Result<Vec<(String, Key)>> {
    let (theirs, unheard) = gather(dir, nodes.to_vec(), None)?;
    anyhow::ensure!(
        unheard.is_empty(),
        "{} has not said which services it has",
        unheard.join(", ")
    );
    let theirs = Vec::from_iter(theirs.into_values().flatten().filter(|it| it.1.has_copy));
    if theirs.is_empty() {
        return Ok(Vec::new());
    }
    let mut staying = survey::members(dir, &[])?;
    staying.retain(|it| it.identity.as_ref().is_some_and(|it| !it.duty.is_leaving()));
    let (all, _) = gather(dir, survey::names(&staying), None)?;
    let is_kept = |copy: &Replica| {
        let mut others =
            all.get(&copy.key).into_iter().flatten().filter(|it| !nodes.contains(&it.0));
        // A cordoned node hears of an update, and does not get its command.
        let is_whole = |it: &Replica| !it.command.is_empty() || copy.command.is_empty();
        others
            .any(|(_, it)| it.has_copy && it.is_saved && it.desired >= copy.desired && is_whole(it))
    };
    Ok(theirs.into_iter().filter(|it| !is_kept(&it.1)).map(|(node, it)| (node, it.key)).collect())
}

/// With the nodes that have not answered. It fails if none has.
fn gather(
    dir: &ClusterDir,
    nodes: Vec<String>,
    only: Option<&Key>,
) -> Result<(Replicas, Vec<String>)> {
    let list = |client: &mut Client| match ask(client, Request::List(only.cloned()))? {
        Response::Replicas(replicas) => Ok(replicas),
        _ => Err(client.unexpected()),
    };
    let (mut all, mut failure, mut unheard, count) =
        (Replicas::new(), None, Vec::new(), nodes.len());
    for asked in dir.visit(nodes, list) {
        unheard.extend(asked.answer.is_err().then(|| asked.name.clone()));
        for replica in asked.answer.map_err(|it| _ = failure.get_or_insert(it)).unwrap_or_default()
        {
            all.entry(replica.key.clone()).or_default().push((asked.name.clone(), replica));
        }
    }
    match failure {
        Some(error) if unheard.len() == count => Err(error.into()),
        _ => Ok((all, unheard)),
    }
}
