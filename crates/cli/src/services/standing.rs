//! What is true of a service's name, though some nodes are silent.
//!
//! Silence is not absence. A command may act on what it has heard if every node has answered. Otherwise
//! it needs the arbiter's word, through this machine, that no leader is among the
//! silent. A later leader then asks the nodes which the command has told.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use driftline_client::{Cause, Error, Framing, Listener, Node};
use driftline_cluster::ClusterDir;
use driftline_local::socket_beside;
use driftline_node::control::service::leader_name_of;
use driftline_node::control::service::{self, Desired, Key};
use driftline_node::control::{Request, Response};

use super::{ANSWER_WITHIN, POLL, Service, next_stamp, survey_all, tell};

/// Longer than the names of a dead node last, and than a new arbiter holds free ones back.
const PATIENCE: Duration = Duration::from_secs(20);

const BLIND: &str = "this machine cannot tell what the rest of the cluster runs";

/// A name at the arbiter, which is free again when this is dropped.
pub struct Held {
    node: Node,
    _listener: Listener,
}

impl Drop for Held {
    fn drop(&mut self) {
        self.node.exit().ok();
    }
}

/// What the cluster knows of the name, once that is sure. Any leader has `at_least` this.
pub fn establish(
    dir: &ClusterDir,
    key: &Key,
    at_least: Option<Desired>,
) -> Result<Option<Service>> {
    let began = Instant::now();
    loop {
        let (mut services, unheard) = survey_all(dir, Some(key))?;
        let service = services.pop();
        let replicas = || service.iter().flat_map(|it| &it.replicas);
        let behind = replicas().filter(|(_, it)| Some(it.desired) < at_least);
        let behind = Vec::from_iter(behind.map(|it| it.0.clone()));
        if let Some(change) = at_least.filter(|_| !behind.is_empty()) {
            // These did not answer when they were first told.
            tell(dir, behind, key, change).ok();
        } else if unheard.is_empty()
            || !has_leader(dir, key)?
            || replicas().any(|(_, it)| it.status.is_some())
        {
            return Ok(service);
        }
        if began.elapsed() > PATIENCE {
            bail!("the node that leads the service `{}` does not answer", key.name);
        }
        thread::sleep(POLL);
    }
}

/// The version for a scaling. It comes from the arbiter, since nodes that nobody misses may have a later one than is known.
pub fn next_version(dir: &ClusterDir, service: &Service) -> Result<u64> {
    let stamp =
        |here: &String| match dir.client(here).ok()?.call(Request::Arbiter, 2 * ANSWER_WITHIN) {
            Ok(Response::Arbiter(members)) => members.iter().filter_map(|it| it.stamp).max(),
            _ => None,
        };
    let (here, answered) = (dir.names(), service.replicas.iter().map(|it| &it.0));
    let stamp = answered
        .filter(|it| here.contains(it))
        .take(1)
        .chain(&here)
        .take(if service.is_whole { 1 } else { 3 })
        .find_map(stamp);
    let last = service.desired.version;
    let version = stamp.map(|it| it.max(last.saturating_add(1)));
    let version = version.or(service.is_whole.then(|| next_stamp(last)));
    version.context("some nodes do not answer, and nor does the arbiter")
}

/// Keeps other commands from making a service of this name meanwhile.
pub fn exclude_others(dir: &ClusterDir, key: &Key) -> Result<Held> {
    let (name, began) = (format!("{}/new", leader_name_of(key)), Instant::now());
    loop {
        match hold(dir, &name) {
            Ok(Some(held)) => return Ok(held),
            Ok(None) if began.elapsed() > PATIENCE => {
                bail!("another command is making a service `{}`", key.name)
            }
            Err(error) if began.elapsed() > PATIENCE => return Err(error),
            _ => thread::sleep(POLL),
        }
    }
}

fn has_leader(dir: &ClusterDir, key: &Key) -> Result<bool> {
    let (began, mut failure) = (Instant::now(), anyhow!("no node of this machine answers"));
    let nodes = dir.live_here(ANSWER_WITHIN)?;
    for here in nodes.iter().cycle().take_while(|_| began.elapsed() < 2 * ANSWER_WITHIN) {
        let request = Request::HasLeader(key.clone());
        match dir.client(here).and_then(|mut it| it.call(request, ANSWER_WITHIN)) {
            Ok(Response::Service(service::Response::HasLeader(it))) => return Ok(it),
            Ok(other) => bail!("{here} answered with {other:?}; do versions match?"),
            Err(error) => failure = error.into(),
        }
        thread::sleep(POLL);
    }
    Err(failure.context(BLIND))
}

/// None if the name is in use. The arbiter gives a name only to a node that is in its roster.
fn hold(dir: &ClusterDir, name: &str) -> Result<Option<Held>> {
    let mut failure = anyhow!("no node of this machine answers");
    for here in dir.live_here(ANSWER_WITHIN)? {
        let listen =
            |node: Node| Ok(Held { _listener: node.listen(name, Framing::Messages, 1)?, node });
        match Node::connect_at(socket_beside(&dir.socket(&here))).and_then(listen) {
            Ok(held) => return Ok(Some(held)),
            Err(error) if Error::cause(&error) == Cause::NameInUse => return Ok(None),
            Err(error) => failure = error.into(),
        }
    }
    Err(failure.context(BLIND))
}
