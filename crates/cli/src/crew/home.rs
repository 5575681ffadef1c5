//! The node on which this command is a process, and leaving it when it is drained.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use driftline_client::{Cause, Node, Stream};
use driftline_cluster::ClusterDir;
use driftline_core::NodeId;
use driftline_stage::stand_in;
use rand::seq::SliceRandom;

use super::Member;
use super::portable::{Receipt, Streams};
use super::sockets::{self, Found, Sockets};
use crate::shown_id::ShownId;
use crate::{output, survey};

pub const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(200);
/// A stand-in that has no name, and of whose members none is to be found, counts as dead after this.
const MISSING_FOR_MAX: Duration = Duration::from_secs(30);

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
            Found::Leaving(name) => {
                await_open_node(&sockets, &name, Instant::now() + stand_in::PATIENCE, |time| {
                    thread::sleep(time);
                    Ok(())
                })?
            }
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
    /// `pause` fails. After a failure the streams are gone, and with them the stages.
    pub(super) fn leave_if_drained(
        &mut self,
        members: &[Member],
        pause: impl FnMut(Duration) -> Result<()>,
    ) -> Result<()> {
        if !self.time_left().is_zero() {
            return Ok(());
        }
        // If they cannot be handed over now, the drain waits for the next look.
        if let Some(name) = sockets::name_if_leaving(&self.socket)
            && let Some(target) = self.place_for_stand_in(members)
            && let Ok(receipt) = self.streams.hand_over(&self.node, target)
        {
            let stand_in = self.reach_stand_in(&name, &receipt, members, pause)?;
            self.streams.fetch(stand_in, &receipt).with_context(|| lost_after(&name))?;
        }
        self.next_look = Instant::now() + LOOK_EVERY;
        Ok(())
    }

    /// The stand-in is the members' reader, so what one has written would be lost with a node that
    /// had both. If every node has a member, the last one, which writes the output, is kept apart.
    fn place_for_stand_in(&self, members: &[Member]) -> Option<NodeId> {
        let mut others: Vec<_> = self.node.nodes().ok()?.into_iter().skip(1).map(NodeId).collect();
        others.shuffle(&mut rand::rng());
        let last_on = |node| members.iter().rposition(|it| it.line.is_some() && it.node == node);
        others.into_iter().min_by_key(|&node| last_on(node))
    }

    /// Joins an open node, and connects to the stand-in from there.
    fn reach_stand_in(
        &mut self,
        drained: &str,
        receipt: &Receipt,
        members: &[Member],
        mut pause: impl FnMut(Duration) -> Result<()>,
    ) -> Result<Stream> {
        let deadline = Instant::now() + stand_in::PATIENCE;
        let (mut has_warned, mut failing_since, mut missing_since) = (false, None, None);
        loop {
            // Anew for each try, since this node too may be drained or restarted meanwhile.
            (self.node, self.socket) = match self.sockets.join() {
                Ok(Found::Joined(node, socket)) => (node, socket),
                _ => await_open_node(&self.sockets, drained, deadline, &mut pause)
                    .inspect_err(|_| self.abandon(receipt))?,
            };
            let error = match self.node.connect_to(&receipt.name, None) {
                Ok(stand_in) => return Ok(stand_in),
                Err(error) => error,
            };
            self.node.exit().ok();
            // A name lapses while its node is out of touch with the arbiter, and later comes back.
            if !matches!(error.cause(), Cause::NoSuchName | Cause::ConnectionRefused) {
                missing_since = None;
            } else if missing_since.get_or_insert_with(Instant::now).elapsed() > MISSING_FOR_MAX {
                if !self.finds_any(receipt, members) {
                    return Err(error).context(lost_after(drained));
                }
                missing_since = None;
            }
            if Instant::now() > deadline {
                return Err(error).context(lost_after(drained));
            }
            if failing_since.get_or_insert_with(Instant::now).elapsed() > LOOK_EVERY
                && !std::mem::replace(&mut has_warned, true)
            {
                output::warning(format_args!(
                    "the stages are out of reach since the drain of {drained}; still trying: {error}"
                ));
            }
            pause(RETRY).inspect_err(|_| self.abandon(receipt))?;
        }
    }

    /// Whether any node has the stand-in, or a member, which would have died with that.
    fn finds_any(&self, receipt: &Receipt, members: &[Member]) -> bool {
        let ours = members.iter().map(|it| it.process).chain([receipt.stand_in]);
        let ours: Vec<_> = ours.map(|id| id.to_string()).collect();
        let Ok(dir) = self.dir() else { return false };
        let nodes = survey::names(&survey::members(&dir, &[]).unwrap_or_default());
        let asked = dir.visit(nodes, |client| client.processes(survey::TIMEOUT));
        let mut found = asked.into_iter().flat_map(|it| it.answer).flatten();
        found.any(|it| ours.iter().any(|id| ShownId(it.id.0).answers_to(id)))
    }

    /// Kills the stand-in. A drained node takes no client, but still passes control requests on.
    fn abandon(&self, receipt: &Receipt) {
        let kill = |dir| survey::kill(&dir, &receipt.stand_in.to_string(), survey::TIMEOUT);
        if let Err(error) = self.dir().and_then(kill) {
            let patience = humantime::format_duration(stand_in::PATIENCE);
            output::warning(format_args!("the stages may run on for up to {patience}: {error}"));
        }
    }

    fn dir(&self) -> Result<ClusterDir> {
        Ok(ClusterDir::new(self.socket.ancestors().nth(2).context("it has no directory")?))
    }
}

fn lost_after(drained: &str) -> String {
    format!("the stages were lost after the drain of {drained}")
}

fn await_open_node(
    sockets: &Sockets,
    drained: &str,
    deadline: Instant,
    mut pause: impl FnMut(Duration) -> Result<()>,
) -> Result<(Node, PathBuf)> {
    output::note(format_args!(
        "driftline: node {drained} is being drained; waiting until it is restarted or uncordoned"
    ));
    while Instant::now() < deadline {
        pause(RETRY)?;
        if let Ok(Found::Joined(node, socket)) = sockets.join() {
            return Ok((node, socket));
        }
    }
    bail!("node {drained} has not come back in {}", humantime::format_duration(stand_in::PATIENCE))
}
