//! Starting a service on the nodes of this machine, and tying it to this command.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use driftline_client::{Cause, Error, Node};
use driftline_cluster::ClusterDir;
use driftline_local::socket_beside;
use driftline_node::control::service::{Definition, Desired, Key, Replica, Request};
use driftline_node::control::{self, Client, Incoming};
use driftline_service::{CONTROLLER_KIND, creation};

use super::standing::{Held, establish, exclude_others};
use super::{POLL, UNCHANGED, await_disks, listed_nodes, next_stamp, survey, tell};
use crate::survey::TIMEOUT;

const TIE_RETRY: Duration = Duration::from_millis(200);

/// A creation's error has this if the service may be on that node's disk.
#[derive(Debug, thiserror::Error)]
#[error("{home} went away as it made the service `{name}`")]
pub struct Interrupted {
    home: String,
    name: String,
}

/// The identifier for a service whose name nobody else can have thought of.
pub fn first_id() -> u64 {
    next_stamp(0)
}

/// Returns the new service's identifier. No other command takes the name until the rest is dropped.
pub fn reserve(dir: &ClusterDir, key: &Key) -> Result<(u64, Held)> {
    let held = exclude_others(dir, key).context(UNCHANGED)?;
    let earlier = establish(dir, key, None).context(UNCHANGED)?;
    if let Some(earlier) = earlier.as_ref().filter(|it| it.is_live()) {
        let place = earlier.current().next().map_or(", on nodes that do not answer", |_| "");
        bail!(
            "there is a service `{}` already{place}; remove it, or choose another name",
            key.name
        );
    }
    // Every node hears of the identifier just below, as of a removed service's. So the next one is greater
    // than this, though that machine's clock is behind and nobody hears of this service again.
    let below = next_stamp(earlier.map_or(0, |it| it.desired.id.saturating_add(1)));
    let floor = Desired { id: below, is_removed: true, version: below, workers: 0 };
    let told = tell(dir, listed_nodes(dir)?, key, floor)?;
    // A node runs one controller for each name.
    await_controllers_ends(dir, told, key, below);
    Ok((below.saturating_add(1), held))
}

/// Tells every node that the name is taken, so that it stays so while all its copies are out of reach.
pub fn publish(dir: &ClusterDir, key: &Key, desired: Desired) -> Result<()> {
    await_disks(dir, tell(dir, listed_nodes(dir)?, key, desired)?, key, desired)
}

pub fn create(dir: &ClusterDir, home: &str, definition: &Definition) -> Result<()> {
    let id = dir.client(home)?.info(TIMEOUT)?.identity.id;
    let node = Node::connect_at(socket_beside(&dir.socket(home)))?;
    let (answer, writer) = node.pipe()?;
    let title = format!("service {}", definition.name);
    let launch =
        node.launch(CONTROLLER_KIND, &title, &creation(definition), vec![writer.into()], id.0);
    let explain = |error: Error| match error.cause() {
        Cause::Disconnected => anyhow::Error::new(error)
            .context(Interrupted { home: home.to_owned(), name: definition.name.clone() }),
        _ => error.into(),
    };
    if let Some(refusal) = launch.and_then(|_| answer.receive(usize::MAX)).map_err(explain)? {
        bail!("{}", String::from_utf8_lossy(&refusal.data));
    }
    node.exit().map_err(explain)
}

/// From now on `home` removes the service when this command ends, also after a restart of that node.
/// With no home it is any node of this machine, which speaks for this command while the homes are off.
pub fn tie(dir: &ClusterDir, home: Option<&String>, key: &Key, desired: Desired) {
    let (dir, home) = (dir.clone(), home.cloned());
    let requests = [Request::Change(key.clone(), desired), Request::Tie(key.clone(), desired.id)];
    // Never through a tunnel, whose end would not mean that this command has gone.
    let connect = move || {
        let nodes = home.clone().map_or_else(|| dir.names(), |home| vec![home]);
        let mut client = nodes.iter().find_map(|it| Client::connect(&dir.socket(it)).ok())?;
        requests.iter().for_each(|it| _ = client.send(control::Request::Service(it.clone())));
        client.flush().ok().map(|()| client)
    };
    let mut client = connect();
    thread::spawn(move || {
        loop {
            // It waits however long the node is silent, since to hang up would end the service.
            match client.as_mut().map(|client| client.wait(TIMEOUT)) {
                Some(Ok(None | Some(Incoming::Reply(_, Ok(_))))) => {}
                _ => {
                    thread::sleep(TIE_RETRY);
                    client = connect();
                }
            }
        }
    });
}

/// Does what this command's end would, and waits until the nodes that answer have closed their doors.
pub fn untie(dir: &ClusterDir, nodes: Vec<String>, key: &Key, desired: Desired) -> Result<()> {
    let told = tell(dir, nodes, key, desired.removed())?;
    await_controllers_ends(dir, told, key, desired.id);
    Ok(())
}

/// Removes a service whose creation was interrupted. Its home hears of that from any node, when it is back.
pub fn retract(dir: &ClusterDir, key: &Key, desired: Desired) -> Result<()> {
    publish(dir, key, desired.removed())
}

fn await_controllers_ends(dir: &ClusterDir, nodes: Vec<String>, key: &Key, last_id: u64) {
    let runs = || {
        let service = survey(dir, nodes.clone(), Some(key)).unwrap_or_default().pop();
        let runs_still = |it: &Replica| it.desired.id <= last_id && it.is_running;
        service.is_some_and(|it| it.replicas.iter().any(|it| runs_still(&it.1)))
    };
    let began = Instant::now();
    while runs() && began.elapsed() < TIMEOUT {
        thread::sleep(POLL);
    }
}
