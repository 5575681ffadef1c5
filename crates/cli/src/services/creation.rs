//! Starting a service on the nodes of this machine, and tying it to this command.

use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use driftline_client::{Cause, Error, Node};
use driftline_cluster::ClusterDir;
use driftline_local::socket_beside;
use driftline_node::control::service::{Definition, Desired, Key, Request};
use driftline_node::control::{self, Client, Incoming};
use driftline_service::{CONTROLLER_KIND, creation, joining};

use super::{ask, await_controllers, call_register, now, replicas};
use crate::survey::TIMEOUT;

const TIE_RETRY: Duration = Duration::from_millis(200);

/// A creation's error has this if the register may have the service.
#[derive(Debug, thiserror::Error)]
#[error("{home} went away as it made the service `{name}`")]
pub struct Interrupted {
    home: String,
    name: String,
}

/// Returns the new service's identifier, if the name is free for now.
pub fn prepare(dir: &ClusterDir, key: &Key, homes: &[String]) -> Result<u64> {
    if let Some((_, earlier)) = call_register(dir, Request::Registered(Some(key.clone())))?.pop() {
        let seen = replicas(dir, super::listed_nodes(dir)?, key)?;
        let has_copy = seen.iter().any(|(_, it)| it.has_copy && it.desired.id == earlier.id);
        let place = if has_copy { "" } else { ", on nodes that do not answer" };
        bail!(
            "there is a service `{}` already{place}; remove it, or choose another name",
            key.name
        );
    }
    // A node runs one controller for each name.
    await_controllers(dir, homes.to_vec(), key, |_| true);
    Ok(now())
}

/// The first home gives it its name in the register.
pub fn create(dir: &ClusterDir, home: &str, definition: &Definition, is_first: bool) -> Result<()> {
    let arguments = if is_first { creation(definition) } else { joining(definition) };
    let id = dir.client(home)?.info(TIMEOUT)?.identity.id;
    let node = Node::connect_at(socket_beside(&dir.socket(home)))?;
    let (answer, writer) = node.pipe()?;
    let title = format!("service {}", definition.name);
    let launch = node.launch(CONTROLLER_KIND, &title, &arguments, vec![writer.into()], id.0);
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
pub fn tie(dir: &ClusterDir, home: Option<&String>, key: &Key, id: u64) {
    let (dir, home) = (dir.clone(), home.cloned());
    let tie = control::Request::Service(Request::Tie(key.clone(), id));
    // Never through a tunnel, whose end would not mean that this command has gone.
    let connect = move || {
        let nodes = home.clone().map_or_else(|| dir.names(), |home| vec![home]);
        let mut client = nodes.iter().find_map(|it| Client::connect(&dir.socket(it)).ok())?;
        client.send(tie.clone());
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
pub fn untie(dir: &ClusterDir, nodes: Vec<String>, key: &Key, id: u64) {
    dir.visit(nodes.clone(), |it| ask(it, Request::Untie(key.clone(), id)));
    await_controllers(dir, nodes, key, |it| it.id == id);
}

/// Removes a service that did not get ready, and that would outlive this command.
pub fn retract(dir: &ClusterDir, key: &Key, desired: Desired) -> Result<()> {
    call_register(dir, Request::Change(key.clone(), desired.removed())).map(drop)
}
