//! The node on which this command is a process.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use driftline_client::{Node, Stream};
use driftline_core::Duty;
use driftline_node::control::Info;
use driftline_node::users::AT_THE_QUOTA;

use super::failover::{self, Current};
use super::portable::{Portable, Streams};
use super::sockets::{Found, Sockets, control_beside};
use crate::output;
use crate::survey::TIMEOUT;

const RETRY: Duration = Duration::from_millis(200);
/// The guarantees let nothing wait in silence for longer.
const SILENT_WAIT_MAX: Duration = Duration::from_secs(4);
/// Long enough for a daemon to be upgraded and restarted.
const PATIENCE: Duration = Duration::from_secs(600);

pub struct Home {
    pub node: Node,
    /// Whether `node` is on this machine.
    pub is_local: bool,
    pub streams: Arc<Streams>,
    /// Of the node that the command began on.
    first_name: String,
    socket: PathBuf,
    sockets: Sockets,
    /// From the thread that watches for drains, once there is one.
    changes: Option<mpsc::Receiver<Current>>,
}

impl Home {
    pub fn join(sockets: Sockets, may_queue: bool) -> Result<Self> {
        let (node, socket) =
            if may_queue { await_place(&sockets) } else { join_open_node(&sockets) }?;
        let first_name = node.name().to_owned();
        Ok(Self {
            node,
            first_name,
            is_local: true,
            streams: Arc::default(),
            socket,
            sockets,
            changes: None,
        })
    }

    /// A cordoned node still takes clients, such as this command, but no stages.
    pub fn takes_new_work(&self) -> Result<bool> {
        Ok(self.info()?.identity.duty == Duty::Open)
    }

    pub fn info(&self) -> Result<Info> {
        Ok(control_beside(&self.socket)?.info(TIMEOUT)?)
    }

    pub fn make_portable(&self, stream: Stream) -> Portable {
        self.streams.add(&self.node, stream)
    }

    /// Brings `node` up to date. From the first call on, the streams leave a node that is drained.
    pub fn follow_drains(&mut self) {
        let changes = self.changes.get_or_insert_with(|| {
            let (node, socket, streams) =
                (self.node.clone(), self.socket.clone(), self.streams.clone());
            let (local, (current, changes)) = (self.sockets.all().to_vec(), mpsc::channel());
            thread::spawn(move || failover::watch(node, socket, local, &streams, &current));
            changes
        });
        if let Some(current) = changes.try_iter().last() {
            Current { node: self.node, is_local: self.is_local } = current;
        }
    }

    /// A process on a node of this machine. It waits for one as `join` does, while `may_wait` says so.
    pub fn local_node(&self, may_wait: impl Fn() -> bool) -> Result<Node> {
        if self.is_local {
            return Ok(self.node.clone());
        }
        await_open_node(&self.sockets, &self.first_name, may_wait).map(|(node, _)| node)
    }
}

/// Waits while the only nodes of this machine are being drained.
pub fn join_open_node(sockets: &Sockets) -> Result<(Node, PathBuf)> {
    match sockets.join()? {
        Found::Joined(node, socket) => Ok((node, socket)),
        Found::Leaving(name) => await_open_node(sockets, &name, || true),
    }
}

/// As `join_open_node`, but it waits until the user's quota has room for this command and for one stage,
/// which is born on this node. It holds neither place meanwhile, or waiting commands could take them all.
fn await_place(sockets: &Sockets) -> Result<(Node, PathBuf)> {
    let mut tell_at = Some(Instant::now() + SILENT_WAIT_MAX);
    loop {
        let reserve = |(node, socket): (Node, _)| match node.reserve() {
            Ok(()) => Ok((node, socket)),
            Err(error) => node.exit().and(Err(error)).map_err(Into::into),
        };
        match join_open_node(sockets).and_then(reserve) {
            Err(error) if error.to_string().contains(AT_THE_QUOTA) => {
                if tell_at.take_if(|at| Instant::now() >= *at).is_some() {
                    output::note(format_args!("driftline: waiting for a place: {error}"));
                }
                // Commands that tried in step would keep taking each other's second place.
                thread::sleep(RETRY.mul_f64(rand::random_range(0.5..1.5)));
            }
            joined => return joined,
        }
    }
}

fn await_open_node(
    sockets: &Sockets,
    drained: &str,
    may_wait: impl Fn() -> bool,
) -> Result<(Node, PathBuf)> {
    let deadline = Instant::now() + PATIENCE;
    output::note(format_args!(
        "driftline: node {drained} is being drained; waiting until it is restarted or uncordoned"
    ));
    while Instant::now() < deadline {
        ensure!(may_wait(), "interrupted while waiting for node {drained}");
        thread::sleep(RETRY);
        if let Ok(Found::Joined(node, socket)) = sockets.join() {
            return Ok((node, socket));
        }
    }
    bail!("node {drained} has not come back in {}", humantime::format_duration(PATIENCE))
}
