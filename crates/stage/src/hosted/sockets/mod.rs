//! The node's side of a program's own connections. `docs/sockets.md` says what users get.
//!
//! A program makes its connections itself, on the machine where it runs. When it leaves, an `anchor`
//! stays there with those sockets, and on each later node the program has a *stand-in* for each: a kernel
//! socket with the same addresses and options, whose *far end* the node has. A `relay` joins that to a
//! stream, which leads to the anchor. The warden saves and makes the sockets, and this carries their bytes.

mod allowance;
mod anchor;
mod delivery;
mod handover;
mod paths;
mod records;
mod relay;
mod server;
mod socket;
mod table;
mod unread;

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};

use driftline_codec::{New, Version};
use driftline_core::{CallError, CallId, Descriptor, Reply};
use driftline_node::program::{Context, POSTPONED};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use self::allowance::Allowance;
pub(crate) use self::allowance::Allowances;
use self::delivery::Complaint;
use self::handover::Handover;
use self::paths::ServedPath;
use self::relay::{Ending, Relay};
use self::server::Server;
use self::socket::Socket;
use self::table::Table;
use super::turn::{AGAIN, Turn};
use crate::protocol::leash::{Leash, RelayId, SocketNews, SocketOrder, ToWarden};
use crate::protocol::parcel;
use crate::{Plan, Report};

/// The kernel sends the rest of a closed connection well within this, even if it has to repeat a packet.
const EMPTYING_MAX: Duration = Duration::from_secs(1);

/// The least time between two looks at what a server has closed. An idle stage looks at each renewal of its lease.
const CENSUS_GAP: Duration = Duration::from_millis(50);
const SENT_IN_VAIN: &str = "its Unix server has not got all the bytes that its program has sent";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sockets {
    table: Table,
    server: Option<Server>,
    /// What the cluster calls each of the plan's Unix paths, and its listener if the program is to listen there.
    paths: Vec<(String, Option<ServedPath>)>,
    #[serde(skip)]
    allowance: Allowance,
    #[serde(skip)]
    handover: Option<Handover>,
    /// Those of moves that are off, whose calls have yet to complete.
    #[serde(skip)]
    undoing: Vec<Handover>,
    /// For how many dumps the warden has the far ends, which are left alone meanwhile.
    #[serde(skip)]
    loans: u32,
    /// The relays whose ends the warden has been asked to vouch for.
    #[serde(skip)]
    vouching: BTreeSet<RelayId>,
    /// And whether it was asked after a complaint had been suspected.
    #[serde(skip)]
    is_vouching_complaint: bool,
    /// The connections that a dump has found closed, and when.
    #[serde(skip)]
    emptying: Option<(Vec<RelayId>, Instant)>,
    #[serde(skip)]
    census_at: Option<Instant>,
    /// A server that accepts no more has closed its last connection.
    #[serde(skip)]
    is_idle: bool,
}

impl Sockets {
    /// `listener` is the one whose connections the program serves.
    pub fn new(listener: Option<Descriptor>) -> Self {
        Self { server: listener.map(Server::new), ..Self::default() }
    }

    /// Whether any process of the program may yet need the node for a new connection.
    pub fn has_paths(&self) -> bool {
        !self.paths.is_empty()
    }

    pub fn is_server(&self) -> bool {
        self.server.is_some()
    }

    pub fn is_accepting(&self) -> bool {
        self.server.as_ref().is_some_and(Server::is_accepting)
    }

    /// Whether it is unknown of some connection if the program has accepted it.
    pub fn has_loans(&self) -> bool {
        self.server.as_ref().is_some_and(Server::has_loans)
    }

    /// Leaves all further connections to the listener's other sharers.
    pub fn stop_accepting(&mut self) {
        self.server.iter_mut().for_each(|server| server.is_stopped = true);
    }

    /// A server is about to be told to end. It may then close half an answer just as it would a whole one.
    pub fn distrust_ends(&mut self) {
        if self.is_server() {
            self.table.relays.values_mut().for_each(Relay::distrust_end);
        }
    }

    /// Has the warden vouch for the ends that wait behind a slow peer, before some process fails.
    pub fn find_closed(&self) -> Option<ToWarden> {
        let all = self.table.relays.iter();
        let behind = Vec::from_iter(all.filter_map(|(&id, it)| Some((id, it.hidden_ends()?))));
        let new = New::if_known_to(Version::spoken()).filter(|_| !behind.is_empty())?;
        Some(ToWarden::Sockets(SocketOrder::FindClosed(new, behind)))
    }

    /// The program is about to start, or to be restored.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        plan: &Plan,
        allowances: &Allowances,
    ) -> io::Result<()> {
        self.allowance = allowances.of(&cx.warrant());
        for declared in plan.unix_paths.iter().skip(self.paths.len()) {
            let name = cx.resolve(&declared.path).map_err(io::Error::other)?;
            self.paths.push((name, declared.listens.then(ServedPath::default)));
        }
        if self.table.relays.is_empty() && self.server.is_none() && self.paths.is_empty() {
            return Ok(());
        }
        for relay in self.table.wake_all() {
            relay.charge = Some(self.allowance.admit().map_err(io::Error::other)?);
            relay.account();
        }
        if self.allowance.is_far_exceeded() {
            return Err(io::Error::other(
                "its user's connections would hold more than the target's --quota-memory allows",
            ));
        }
        self.table.watch(cx)
    }

    pub fn has_connections(&self) -> bool {
        !self.table.relays.is_empty()
            || [Complaint::Suspected, Complaint::Due].contains(&self.table.complaint)
            || self.server.as_ref().is_some_and(Server::is_accepting)
            || self.paths.iter().flat_map(|it| &it.1).any(ServedPath::is_busy)
    }

    /// For a server that has been told to stop accepting.
    pub fn has_clients(&self) -> bool {
        self.has_connections() || !self.is_idle
    }

    /// Whether the program is to stay held, for a move that is about to be tried again.
    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    /// Whether the program may have a connection whose far end `lend` could not lend yet.
    pub fn is_dialling(&self) -> bool {
        self.server.as_ref().is_some_and(Server::is_dialling)
    }

    /// Lends the warden what it needs for the dump that follows. A failure refuses that move.
    pub fn lend(&mut self, leash: &Leash, attempt: u64) -> Result<(), String> {
        let outcome = self.handover.as_ref().map_or(Some(Ok(Vec::new())), Handover::outcome);
        let anchored = outcome.filter(|_| self.undoing.is_empty()).ok_or(POSTPONED)??;
        if self.table.relays.is_empty() {
            return Ok(());
        }
        let all = self.table.relays.iter();
        let (relays, ends): (_, Vec<_>) =
            all.filter_map(|(&id, relay)| Some((id, relay.socket.as_ref()?))).unzip();
        let order = ToWarden::Sockets(SocketOrder::Lend { attempt, relays, anchored });
        let lent = parcel::pack(&ends).and_then(|parcel| leash.send(&order, &[parcel.as_fd()]));
        lent.map(|()| self.loans += 1).map_err(|it| format!("its sockets cannot be saved: {it}"))
    }

    pub fn on_departed(&mut self) {
        self.handover.take().into_iter().for_each(Handover::on_departed);
    }

    pub fn on_stayed(&mut self) {
        self.undoing.extend(self.handover.take());
    }

    /// No process of the program is left.
    pub fn on_deserted(&mut self) {
        self.table.wake_all().for_each(Relay::on_deserted);
        self.server.iter_mut().for_each(|server| server.is_listening = false);
        self.served().for_each(|path| path.is_listening = false);
    }

    /// `dump` is the one that is wanted, and `status` that of the program's first process, if it has ended.
    pub fn hear(
        &mut self,
        (news, mut files): (SocketNews, Vec<OwnedFd>),
        dump: u64,
        status: Option<u8>,
    ) -> io::Result<()> {
        match news {
            SocketNews::Made(relays) => {
                for (id, end) in relays.into_iter().zip(parcel::unpack_last(files)?) {
                    self.table.join(id, Socket::new(end, None)?)?;
                }
            }
            SocketNews::Unanchored { attempt, sockets } if attempt == dump => {
                self.on_stayed();
                self.handover = Some(Handover::new(sockets, files.pop().ok_or(Errno::MFILE)?));
            }
            SocketNews::Saved { attempt, closed, copied } if attempt == dump => {
                self.handover.iter_mut().for_each(|it| it.copied.clone_from(&copied));
                self.emptying = Some((closed, Instant::now()));
            }
            SocketNews::Unanchored { .. } | SocketNews::Saved { .. } => {}
            SocketNews::Listening => self.server.as_mut().ok_or(Errno::INVAL)?.is_listening = true,
            SocketNews::Dialled { relay } => {
                self.server.as_mut().ok_or(Errno::INVAL)?.on_dialled(relay);
                self.table.wake(relay);
                self.table.join(relay, Socket::new(files.pop().ok_or(Errno::MFILE)?, None)?)?;
            }
            SocketNews::Fates(all) => {
                let server = self.server.as_mut().ok_or(Errno::INVAL)?;
                all.into_iter().for_each(|(id, fate)| server.on_fate(id, fate, &mut self.table));
            }
            SocketNews::Serving { path } => self.served_at(path)?.is_listening = true,
            SocketNews::Joined { path, relay } => {
                self.on_joined(path, relay, files.pop().ok_or(Errno::MFILE)?)?;
            }
            SocketNews::NotDialled { path, is_full } => {
                let served = self.served_at(path)?;
                served.is_listening &= is_full;
                served.on_dialled(is_full).map(|it| self.table.insert(Relay::turned_away(it)));
            }
            SocketNews::Crashed(held) => self.table.wake_all().for_each(|it| it.on_crash(&held)),
            SocketNews::Abandoned(all) => {
                self.table.wake_all().for_each(|it| it.on_abandoned(&all))
            }
            SocketNews::Failed { far_ends } => {
                self.table.wake_all().for_each(|it| it.on_failed(&far_ends))
            }
            SocketNews::Census { paths, is_at_port, is_idle } => {
                self.is_idle |= is_idle;
                self.server.iter_mut().for_each(|it| it.is_listening = is_at_port);
                for (path, (_, served)) in self.paths.iter_mut().enumerate() {
                    served.iter_mut().for_each(|it| it.is_listening &= paths.contains(&path));
                }
            }
            SocketNews::Returned => self.loans = self.loans.saturating_sub(1),
            SocketNews::Killed { peer } => {
                return Err(io::Error::other(format!(
                    "its connection to {peer} was lost, which a Unix socket that is shut down for \
                     writing cannot show"
                )));
            }
            SocketNews::Closed(_, all) if self.ending_after(status) == Ending::Clean => {
                all.into_iter().for_each(|id| {
                    self.table.wake(id).into_iter().for_each(Relay::on_closed_behind)
                });
            }
            SocketNews::Closed(..) => {}
            SocketNews::Vouched => {
                let ending = self.ending_after(status);
                if std::mem::take(&mut self.is_vouching_complaint) {
                    let has_failed = status.is_some_and(|it| it != 0);
                    self.table.complaint =
                        if has_failed { Complaint::Made } else { Complaint::Due };
                }
                for id in std::mem::take(&mut self.vouching) {
                    self.table.unproved.remove(&id);
                    self.table.wake(id).into_iter().for_each(|relay| relay.prove(ending));
                }
            }
        }
        Ok(())
    }

    /// Of a connection that the warden has vouched for, when the first process had this status.
    fn ending_after(&self, status: Option<u8>) -> Ending {
        let is_signal =
            |it| crate::fatal_signal(it).is_some() || i32::from(it) == 128 + libc::SIGPIPE;
        // A server's clients see no exit status.
        let has_failed = |it| it != 0 && self.is_server() || is_signal(it);
        if status.is_some_and(has_failed) { Ending::Reset } else { Ending::Clean }
    }

    /// Fails unless the warden has made a socket for each relay that needs one.
    pub fn check_restored(&self) -> io::Result<()> {
        match self.table.relays.values().any(Relay::lacks_socket) {
            true => Err(io::Error::other("one of its connections was not restored")),
            false => Ok(()),
        }
    }

    /// Whether the call makes a connection to a declared path.
    pub fn is_connect(&self, call: CallId) -> bool {
        self.table.is_connect(call)
    }

    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) {
        if let Some(server) = self.server.as_mut().filter(|it| it.awaits(call)) {
            return server.completed(result, &mut self.table);
        } else if let Some(path) = self.served().find(|it| it.awaits(call)) {
            return path.completed(result);
        }
        match self.handover.iter_mut().chain(&mut self.undoing).find(|it| it.awaits(call)) {
            Some(handover) => handover.completed(call, result),
            None => self.table.completed(call, result),
        }
    }

    pub fn pump(&mut self, turn: &mut Turn) -> io::Result<()> {
        if turn.frozen {
            return Ok(());
        }
        self.emptying = None;
        self.undoing.retain_mut(|it| !it.undo(turn.cx, &mut self.table));
        if let Some(handover) = &mut self.handover {
            handover.begin(turn.cx);
            handover.go_on(turn.cx, &mut self.table, &self.allowance);
        }
        if self.handover.is_some() || self.loans > 0 {
            return Ok(());
        }
        if turn.has_news {
            self.table.poll()?;
        }
        self.server
            .iter_mut()
            .try_for_each(|it| it.pump(turn, &mut self.table, &self.allowance))?;
        for (index, (name, served)) in self.paths.iter_mut().enumerate() {
            served.iter_mut().try_for_each(|it| it.pump(turn, index, name))?;
        }
        self.table.exchange();
        self.table.call(turn.cx);
        let order = |order| turn.leash.send(&ToWarden::Sockets(order), &[]);
        self.table.orders.drain(..).try_for_each(order)?;
        if self.table.complaint == Complaint::Due {
            self.table.complaint = Complaint::Made;
            turn.line.tell(Report::Loss(SENT_IN_VAIN.to_owned()));
        }
        let serves = self.is_server() || self.served().next().is_some();
        if serves && turn.has_news && self.census_at.is_none_or(|at| at.elapsed() > CENSUS_GAP) {
            self.census_at = Some(Instant::now());
            let is_stopped = self.server.as_ref().is_some_and(|it| it.is_stopped);
            order(SocketOrder::Census { of_connections: is_stopped && !self.has_connections() })?;
        }
        let is_suspected = self.table.complaint == Complaint::Suspected;
        let is_free = self.vouching.is_empty() && !self.is_vouching_complaint;
        if is_free && (is_suspected || !self.table.unproved.is_empty()) {
            self.is_vouching_complaint = is_suspected;
            self.vouching = std::mem::take(&mut self.table.unproved);
            order(SocketOrder::Vouch)?;
        }
        Ok(())
    }

    fn served(&mut self) -> impl Iterator<Item = &mut ServedPath> {
        self.paths.iter_mut().flat_map(|it| &mut it.1)
    }

    fn served_at(&mut self, path: usize) -> io::Result<&mut ServedPath> {
        Ok(self.paths.get_mut(path).and_then(|it| it.1.as_mut()).ok_or(Errno::INVAL)?)
    }

    fn on_joined(&mut self, path: usize, id: RelayId, end: OwnedFd) -> io::Result<()> {
        let mut relay = match self.paths.get_mut(path).ok_or(Errno::INVAL)? {
            (_, Some(served)) => Relay::plain(served.on_dialled(false).ok_or(Errno::INVAL)?),
            (name, None) => Relay::to_listener(name.clone()),
        };
        relay.charge = self.allowance.admit().inspect_err(|_| relay.on_lost()).ok();
        self.table.relays.insert(id, relay);
        self.table.wake(id);
        self.table.join(id, Socket::new(end, None)?)
    }

    /// Takes the rest out of the connections that the program has closed, which no dump can carry. Says once
    /// that is done, or has failed.
    pub fn settle(&mut self, cx: &mut Context) -> Option<Result<(), String>> {
        let Some((closed, since)) = &mut self.emptying else { return Some(Ok(())) };
        closed.retain(|&id| self.allowance.is_far_exceeded() || !self.table.empty(id));
        if closed.is_empty() {
            Some(Ok(()))
        } else if self.allowance.is_far_exceeded() {
            Some(Err("it has closed connections that have too much still to send".to_owned()))
        } else if since.elapsed() > EMPTYING_MAX {
            Some(Err(
                "it has passed a connection out of its stage, and can move once that has ended"
                    .into(),
            ))
        } else {
            cx.set_timer(AGAIN, *since + EMPTYING_MAX);
            None
        }
    }
}
