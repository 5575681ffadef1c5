//! The node on which this command is a process, and leaving it when it is drained.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use driftline_client::Node;
use driftline_cluster::ClusterDir;
use driftline_node::control::Request;
use driftline_stage::stand_in;

use super::portable::{Receipt, Streams};
use super::sockets::{self, Found, Sockets};
use crate::{output, survey};

pub const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(200);

pub struct Home {
    pub node: Node,
    pub streams: Arc<Streams>,
    socket: PathBuf,
    sockets: Sockets,
    next_look: Instant,
}

impl Home {
    /// Waits while the only nodes of this machine are being drained.
    pub fn join(sockets: Sockets) -> Result<Self> {
        let (node, socket) = match sockets.join()? {
            Found::Joined(node, socket) => (node, socket),
            Found::Leaving(name) => await_open_node(&sockets, &name, || Ok(()))?,
        };
        let next_look = Instant::now() + LOOK_EVERY;
        Ok(Self { node, streams: Arc::default(), socket, sockets, next_look })
    }

    /// Becomes a new process, on another node of this machine.
    pub fn rejoin(&mut self) -> Result<()> {
        match self.sockets.join()? {
            Found::Joined(node, socket) => (self.node, self.socket) = (node, socket),
            Found::Leaving(name) => bail!("node {name} is being drained"),
        }
        self.streams = Arc::default();
        Ok(())
    }

    /// Goes on as a process that it has on another node already, and which shares its streams.
    pub fn hand_to(&mut self, node: Node, socket: PathBuf) {
        (self.node, self.socket) = (node, socket);
        self.streams.turn_to_spares();
    }

    /// Until `leave_if_drained` has something to do.
    pub fn time_left(&self) -> Duration {
        self.next_look.saturating_duration_since(Instant::now())
    }

    /// Takes the streams to a node of this machine that is open, and waits until there is one, or until
    /// `check` fails. After a failure the streams are gone, and with them the stages.
    pub fn leave_if_drained(&mut self, check: impl FnMut() -> Result<()>) -> Result<()> {
        if !self.time_left().is_zero() {
            return Ok(());
        }
        // If they cannot be handed over now, the drain waits for the next look.
        if let Some(name) = sockets::name_if_leaving(&self.socket)
            && let Ok(receipt) = self.streams.hand_over(&self.node)
        {
            (self.node, self.socket) = match self.sockets.join() {
                Ok(Found::Joined(node, socket)) => (node, socket),
                _ => await_open_node(&self.sockets, &name, check)
                    .inspect_err(|_| self.abandon(&receipt))?,
            };
            let fetched = self.streams.fetch(&self.node, &receipt);
            fetched.with_context(|| format!("the stages were lost after the drain of {name}"))?;
        }
        self.next_look = Instant::now() + LOOK_EVERY;
        Ok(())
    }

    /// Kills the stand-in. A drained node takes no client, but still passes control requests on.
    fn abandon(&self, receipt: &Receipt) {
        let kill = || -> Result<()> {
            let dir =
                ClusterDir::new(self.socket.ancestors().nth(2).context("it has no directory")?);
            let found = survey::find(&dir, &receipt.stand_in.to_string())?;
            dir.client(&found.node)?.call(Request::Kill(found.process.id), survey::TIMEOUT)?;
            Ok(())
        };
        if let Err(error) = kill() {
            let patience = humantime::format_duration(stand_in::PATIENCE);
            output::warning(format_args!("the stages may run on for up to {patience}: {error}"));
        }
    }
}

fn await_open_node(
    sockets: &Sockets,
    drained: &str,
    mut check: impl FnMut() -> Result<()>,
) -> Result<(Node, PathBuf)> {
    output::note(format_args!(
        "driftline: node {drained} is being drained; waiting until it is restarted or uncordoned"
    ));
    let began = Instant::now();
    while began.elapsed() < stand_in::PATIENCE {
        thread::sleep(RETRY);
        check()?;
        if let Ok(Found::Joined(node, socket)) = sockets.join() {
            return Ok((node, socket));
        }
    }
    bail!("node {drained} has not come back in {}", humantime::format_duration(stand_in::PATIENCE))
}
