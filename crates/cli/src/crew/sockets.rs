//! The nodes of this machine through which a command can be a process.

use std::env;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use driftline_client::{Cause, Node};
use driftline_cluster::{ClusterDir, ClusterError};
use driftline_local::{SOCKET_SUFFIX, SOCKET_VARIABLE, socket_beside};
use driftline_node::control::Client;

use crate::survey::TIMEOUT;

/// How often a command asks whether its node is being drained.
pub const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Their sockets for clients, in order of preference.
pub struct Sockets {
    dir: PathBuf,
    all: Vec<PathBuf>,
}

pub enum Found {
    Joined(Node, PathBuf),
    /// This node, like any other that answers, is being drained or has been, and takes no client.
    Leaving(String),
}

impl Sockets {
    /// The one that the environment names, or else those of `names`.
    pub fn new(dir: &ClusterDir, names: &[String]) -> Self {
        let all = match env::var_os(SOCKET_VARIABLE) {
            Some(socket) => vec![socket.into()],
            None => names.iter().map(|name| socket_beside(&dir.socket(name))).collect(),
        };
        Self { dir: dir.path().into(), all }
    }

    /// Joins the first that answers. If a node is there and turns us away, its reason is the error.
    pub fn join(&self) -> Result<Found> {
        let mut found = Err(ClusterError::NotRunning(self.dir.clone()).into());
        for socket in &self.all {
            let error = match Node::connect_at(socket) {
                Ok(node) => {
                    node.close_on_drop();
                    return check_protocol(socket).map(|()| Found::Joined(node, socket.clone()));
                }
                Err(error) => error,
            };
            if error.cause() == Cause::TimedOut {
                found = Err(error.into());
            } else if let Some(name) = name_if_leaving(socket) {
                found = Ok(Found::Leaving(name));
            } else if self.is_named() || UnixStream::connect(socket).is_ok() {
                found = Err(error.into());
            }
        }
        found
    }

    pub fn all(&self) -> &[PathBuf] {
        &self.all
    }

    fn is_named(&self) -> bool {
        env::var_os(SOCKET_VARIABLE).is_some()
    }
}

/// A node takes clients of any release. But what commands say to its stages and keepers is part of its protocol.
fn check_protocol(socket: &Path) -> Result<()> {
    match control_beside(socket).map(|mut it| it.info(TIMEOUT)) {
        Ok(Err(error)) if error.is_mismatch() => Err(ClusterError::Mismatch(error).into()),
        _ => Ok(()),
    }
}

/// Asks through the node's control socket, whose clients are not processes.
pub fn name_if_leaving(socket: &Path) -> Option<String> {
    let identity = control_beside(socket).ok()?.info(TIMEOUT).ok()?.identity;
    identity.duty.is_leaving().then_some(identity.name)
}

/// A control client of the node that has this socket for clients.
pub fn control_beside(socket: &Path) -> Result<Client> {
    let control = socket.as_os_str().as_bytes().strip_suffix(SOCKET_SUFFIX.as_bytes());
    let control = control.context("no control socket is known beside the node's other")?;
    Ok(Client::connect(std::ffi::OsStr::from_bytes(control).as_ref())?)
}
