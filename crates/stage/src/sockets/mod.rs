//! Saving a held program's sockets, and making them again. `hosted/sockets` says how they are carried.
//!
//! Nothing here knows how the program itself is moved. `save_sockets` gives plain data, and
//! `restore_sockets` one descriptor for each of its `names`, which the program is to have in place of that.

mod accounts;
mod backlog;
mod census;
mod closes;
mod contacts;
mod control;
mod crashes;
mod datagrams;
mod declared;
mod description;
mod factory;
mod far_unix;
mod inside;
mod local;
mod loops;
mod netlink;
mod options;
mod passed;
mod port;
mod private_root;
mod queue;
pub(crate) mod sender;
pub(crate) mod socket_calls;
mod survey;
mod swap;
mod unheard;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use driftline_codec::{New, Version};
use driftline_node::program::POSTPONED;
use driftline_node::users::Warrant;
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::sockopt::{
    set_socket_linger, socket_linger, socket_send_buffer_size, socket_type,
};
use rustix::net::{Shutdown, SocketType, shutdown};
use serde::{Deserialize, Serialize};

use self::backlog::Backlog;
use self::census::Watch;
use self::contacts::Contacts;
use self::control::Control;
use self::crashes::{Crashes, Failures};
use self::datagrams::Sender;
use self::declared::{Declared, SavedDeclared};
use self::description::Description;
pub(crate) use self::description::Name;
pub(crate) use self::factory::Factory;
use self::far_unix::FarUnix;
use self::inside::SavedInside;
use self::local::LocalServers;
use self::loops::Loop;
pub(crate) use self::netlink::{has_peer_closed, is_peer_blocked};
use self::port::{Port, SavedAtPort};
use self::queue::Queue;
use self::socket_calls::{
    Ends, check_has_not_failed, has_shut_reading, is_unix, readiness, unacknowledged_bytes,
};
pub(crate) use self::survey::Listing;
use self::survey::{Found, Survey};
use self::unheard::Unheard;
use crate::Plan;
use crate::protocol::leash::{
    FromWarden, MESSAGE_BYTES_MAX, RelayId, SocketNews, SocketOrder, Unanchored,
};
use crate::protocol::parcel;
use crate::supervisor::{Warden, cell, filter};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedSockets {
    /// By what CRIU calls them.
    connections: Vec<(String, Connection)>,
    loops: Vec<Loop>,
    senders: Vec<Sender>,
    port: Vec<SavedAtPort>,
    declared: Vec<SavedDeclared>,
    controls: Vec<Control>,
    inside: SavedInside,
    local: LocalServers,
}

/// One that leads out of the stage.
#[derive(Serialize, Deserialize)]
struct Connection {
    relay: RelayId,
    description: Description,
    unread: Queue,
    unsent: Queue,
    has_shut_reading: bool,
}

/// What the warden keeps of a program's sockets.
#[derive(Default)]
pub(crate) struct Sockets {
    /// For the dumps that are yet to begin.
    loans: std::collections::VecDeque<Loan>,
    /// The parcel of sockets that an anchor is to have if the program leaves.
    offered: Option<OwnedFd>,
    unix: BTreeMap<RelayId, FarUnix>,
    /// Those that the node has closed, and that have yet to be reset.
    lost_unix: Vec<FarUnix>,
    declared: Vec<Declared>,
    contacts: Contacts,
    local: LocalServers,
    unheard: Unheard,
    /// The program's listeners at the plan's Unix paths, with their places among those.
    served_paths: Vec<(usize, Watch)>,
    /// The TCP sockets that an anchor may be about to get, each with the `SO_LINGER` that the program gave it.
    lingers: Vec<(OwnedFd, Option<Duration>)>,
    /// While the program arrives: the sockets that are bound in its `TMPDIR`, by their files' inodes.
    in_tmpdir: BTreeMap<u64, OwnedFd>,
    /// Those that are to be bound once it runs here.
    controls: Vec<(Control, OwnedFd)>,
    port: Option<Port>,
    backlog: Backlog,
    /// Asks about the sockets that it was given as it arrived.
    of_stand_ins: Option<netlink::Diagnostics>,
    /// Once the program has connections that are carried.
    crashes: Option<Crashes>,
    /// It has come from another node.
    has_moved: bool,
    has_one_way_udp: bool,
}

/// See `SocketOrder::Lend`.
#[derive(Default)]
pub(crate) struct Loan {
    attempt: u64,
    relays: Vec<RelayId>,
    parcel: Option<OwnedFd>,
    anchored: Vec<(u64, RelayId)>,
}

impl SavedSockets {
    /// Whether one of them is made by a process that borrows the pid of one of the program's.
    pub fn needs_free_pids(&self) -> bool {
        self.inside.names().next().is_some()
    }

    pub fn names(&self) -> Vec<String> {
        let at_port = self.port.iter().map(|it| &it.name);
        self.connections
            .iter()
            .map(|it| &it.0)
            .chain(self.loops.iter().flat_map(|it| &it.0).map(|it| &it.name))
            .chain(self.senders.iter().map(|it| &it.name))
            .chain(at_port)
            .chain(self.declared.iter().map(|it| &it.name))
            .chain(self.controls.iter().map(|it| &it.name))
            .chain(self.inside.names())
            .cloned()
            .collect()
    }
}

/// By the inodes of Unix sockets.
pub(crate) fn peer_of(socket: u64) -> io::Result<Option<u64>> {
    netlink::Diagnostics::open()?.peer(socket)
}

/// The kernel takes a message of up to its sender's buffer.
fn may_pass_long_messages(socket: &OwnedFd) -> bool {
    let buffers =
        || socket_send_buffer_size(socket).into_iter().chain(netlink::peers_buffer_bytes(socket));
    socket_type(socket) == Ok(SocketType::SEQPACKET) && buffers().any(|it| it > MESSAGE_BYTES_MAX)
}

impl Connection {
    fn new(relay: RelayId, socket: &OwnedFd, [unread, unsent]: [Queue; 2]) -> io::Result<Self> {
        let has_shut_reading = has_shut_reading(socket);
        Ok(Self { relay, description: Description::of(socket)?, unread, unsent, has_shut_reading })
    }

    fn between(relay: RelayId, near: &OwnedFd, far: &OwnedFd) -> io::Result<Self> {
        [near, far].into_iter().try_for_each(check_has_not_failed)?;
        Self::new(relay, near, [Queue::between(far, near)?, Queue::between(near, far)?])
    }
}

impl Sockets {
    /// `may_filter` if the program could move with a filter that it does not need.
    pub fn new(plan: &Plan, may_filter: bool) -> Self {
        Self {
            port: plan.port().map(Port::new),
            declared: plan.unix_paths.iter().cloned().map(Declared::new).collect(),
            contacts: Contacts::new(may_filter),
            has_one_way_udp: plan.one_way_udp,
            ..Self::default()
        }
    }

    /// The calls that `answer_for_sockets` is to hear, and whether the program cannot do without that.
    pub fn rules(&self) -> (Vec<filter::Rule>, bool) {
        let calls = [libc::SYS_bind, libc::SYS_listen, libc::SYS_connect];
        let count = if self.declared.is_empty() { self.port.as_ref().map(|_| 2) } else { Some(3) };
        let needed = calls[..count.unwrap_or(0)].iter().map(|&call| (call, filter::When::Always));
        let of_exits = self.port.iter().flat_map(|_| crashes::rules());
        let shutdown = (libc::SYS_shutdown, filter::When::Always);
        let of_listeners = self.port.iter().map(|_| shutdown);
        let mut more = vec![shutdown];
        more.extend(
            local::RULES.into_iter().chain(unheard::rules()).filter(|_| self.port.is_none()),
        );
        (
            needed.chain(of_exits).chain(of_listeners).chain(self.contacts.rules(more)).collect(),
            count.is_some(),
        )
    }

    pub fn on_filter(
        &mut self,
        is_installed: bool,
        cell: &cell::Cell,
        warrant: &Warrant,
    ) -> io::Result<()> {
        if self.port.is_some() || !self.declared.is_empty() {
            is_installed.then_some(()).ok_or(Errno::MFILE)?;
            self.watch_crashes(cell, warrant)?;
        } else if !is_installed {
            self.contacts = Contacts::new(false);
        }
        Ok(())
    }

    /// Before the program starts, or while it is restored.
    fn watch_crashes(&mut self, cell: &cell::Cell, warrant: &Warrant) -> io::Result<()> {
        // A server's other processes count as its first does.
        let failures = match self.port {
            Some(_) => Failures::Statuses,
            None if self.declared.iter().any(Declared::listens) => Failures::Signals,
            None => Failures::Crashes,
        };
        if self.crashes.is_none() {
            self.crashes.insert(Crashes::new(cell, warrant, failures)?).is_arriving =
                self.has_moved;
        }
        Ok(())
    }

    /// Ready when there is work for `report_crashes`.
    pub fn exits(&mut self, cell: &cell::Cell) -> io::Result<Option<OwnedFd>> {
        self.crashes.iter_mut().try_for_each(|it| it.follow_new(cell))?;
        self.crashes.as_ref().map(|it| it.as_fd().try_clone_to_owned()).transpose()
    }

    /// Until `look_at_backlog` has work.
    pub fn until_look(&self) -> Option<Duration> {
        self.backlog.until_look()
    }

    pub fn take_loan(&mut self, attempt: u64) -> Option<Loan> {
        self.loans.pop_front_if(|loan| loan.attempt == attempt)
    }

    /// See `SavedInside::bind`. Says whether it has made the file.
    pub fn bind_in_tmpdir(
        &mut self,
        saved: &SavedSockets,
        inode: u64,
        path: &Path,
    ) -> io::Result<bool> {
        Ok(saved.inside.bind(inode, path)?.map(|it| self.in_tmpdir.insert(inode, it)).is_some())
    }

    /// If the node dies before its anchor has the socket, the server must not read a clean end either.
    fn reset_on_close(&mut self, socket: OwnedFd) -> io::Result<()> {
        let linger = socket_linger(&socket)?;
        set_socket_linger(&socket, Some(Duration::ZERO))?;
        self.lingers.push((socket, linger));
        Ok(())
    }

    fn restore_lingers(&mut self) -> io::Result<()> {
        Ok(self
            .lingers
            .drain(..)
            .try_for_each(|(socket, linger)| set_socket_linger(socket, linger))?)
    }

    /// A socket that the program closes must really close.
    fn withdraw_offer(&mut self) {
        self.offered.take().map(parcel::unpack);
    }
}

impl Warden {
    /// The program must be held. It is left as it was, whatever comes of the move.
    pub(crate) fn save_sockets(
        &mut self,
        attempt: u64,
        listing: &Listing,
        loan: Loan,
    ) -> io::Result<SavedSockets> {
        self.sockets.restore_lingers()?;
        self.report_accounts()?;
        let mut saved = SavedSockets { local: self.save_local_servers()?, ..Default::default() };
        if listing.is_empty() && loan.parcel.is_none() && self.sockets.unix.is_empty() {
            return Ok(saved);
        }
        self.reset_lost_unix()?;
        let scratch = self.scratch.as_ref().ok_or(Errno::INVAL)?.path();
        let found = Survey::of(listing, &self.sockets, scratch)?;
        saved.senders =
            found.senders.into_iter().map(|it| self.save_sender(it)).collect::<io::Result<_>>()?;
        saved.loops = found.loops.into_iter().map(Loop::of).collect::<io::Result<_>>()?;
        let ends = loan.parcel.map_or(Ok(Vec::new()), parcel::unpack)?;
        let mut far_ends: BTreeMap<_, _> = loan.relays.into_iter().zip(ends).collect();
        let by_ends: BTreeMap<_, _> =
            far_ends.iter().filter_map(|(&id, far)| Some((Ends::of_peer(far)?, id))).collect();
        let mut by_inode = BTreeMap::new();
        // The node may not have had them all when it made the loan.
        for (&id, far) in &self.sockets.unix {
            far_ends.insert(id, far.end.try_clone()?);
            by_inode.extend(far.near().map(|inode| (inode, id)));
        }
        let mut own = Vec::new();
        for it in found.outward {
            let relay = Ends::of(&it.socket).and_then(|ends| by_ends.get(&ends));
            match relay.or(by_inode.get(&it.inode)).and_then(|id| far_ends.remove_entry(id)) {
                Some((id, far)) => {
                    saved.connections.push((it.name, Connection::between(id, &it.socket, &far)?));
                }
                None => own.push(it),
            }
        }
        if !own.iter().map(|it| it.inode).eq(loan.anchored.iter().map(|it| it.0)) {
            return Err(self.offer(attempt, &own).err().unwrap_or(io::Error::other(POSTPONED)));
        }
        let mut copied = Vec::new();
        for (it, (_, relay)) in own.into_iter().zip(loan.anchored) {
            let connection = Connection::new(relay, &it.socket, Queue::around(&it.socket)?)?;
            copied.push(connection.unread.bytes.len());
            saved.connections.push((it.name, connection));
            if !is_unix(&it.socket) {
                self.sockets.reset_on_close(it.socket)?;
            }
        }
        saved.declared =
            found.declared.into_iter().map(SavedDeclared::of).collect::<io::Result<_>>()?;
        saved.controls = found
            .controls
            .into_iter()
            .map(|it| Control::of(it, &self.user))
            .collect::<io::Result<_>>()?;
        saved.inside = SavedInside::of(found.in_tmpdir, found.pairs, found.unused)?;
        saved.port = self.save_port(found.at_port)?;
        let closed = far_ends.into_keys().collect();
        self.tell(&FromWarden::Sockets(SocketNews::Saved { attempt, closed, copied }))?;
        Ok(saved)
    }

    /// Gives the node its ends, and returns the program's.
    pub(crate) fn restore_sockets(&mut self, saved: &SavedSockets) -> io::Result<Vec<OwnedFd>> {
        self.adopt_local_servers(&saved.local)?;
        self.sockets.has_moved = true;
        self.sockets.crashes.iter_mut().for_each(|it| it.is_arriving = true);
        let mut restore = || {
            let mut sockets = self.make_stand_ins(&saved.connections)?;
            sockets.extend(self.restore_loops(&saved.loops)?);
            for sender in &saved.senders {
                sockets.push(self.restore_sender(sender)?);
            }
            for at_port in &saved.port {
                sockets.push(self.restore_at_port(at_port)?);
            }
            for declared in &saved.declared {
                sockets.push(self.restore_declared(declared)?);
            }
            for control in &saved.controls {
                let (socket, path) = (control.make(&self.user)?, control.path()?);
                self.writes.iter_mut().for_each(|it| it.overlook(&path));
                self.sockets.controls.push((control.clone(), socket.try_clone()?));
                sockets.push(socket);
            }
            let in_tmpdir = std::mem::take(&mut self.sockets.in_tmpdir);
            sockets.extend(saved.inside.restore(in_tmpdir, &self.user)?);
            io::Result::Ok(sockets)
        };
        restore()
            .map_err(|error| io::Error::other(format!("its sockets cannot be made again: {error}")))
    }

    /// The program is about to go on here, after a dump or an arrival.
    pub(crate) fn resume_sockets(&mut self) -> io::Result<()> {
        self.sockets.crashes.iter_mut().try_for_each(|it| it.resume(&self.cell))?;
        self.sockets.restore_lingers()?;
        self.sockets.withdraw_offer();
        self.sockets.controls.drain(..).try_for_each(|(it, socket)| it.bind(&socket, &self.user))
    }

    /// `None` if the kernel is to make the call as usual.
    pub(crate) fn answer_for_sockets(
        &mut self,
        call: &filter::Call,
        on: &filter::Listener,
    ) -> Option<io::Result<()>> {
        // While the program is being dumped or restored, it is CRIU that calls.
        let is_programs = self.root.is_some() && !self.threads.has_parked();
        if call.number == libc::SYS_shutdown {
            self.seal_before_shutdown(call);
            return self.shut_listener(call);
        } else if let Some(datagram) = local::as_connect(call) {
            (call.number == libc::SYS_sendto).then(|| self.sockets.unheard.on_addressed(call));
            is_programs.then(|| self.note_datagram(&datagram));
            return (call.number == libc::SYS_close).then_some(Ok(()));
        } else if crashes::rules().any(|it| it.0 == call.number) {
            is_programs.then(|| self.note_process(call));
            return (call.number == libc::SYS_close).then_some(Ok(()));
        }
        let is_ours = call.number != libc::SYS_socket
            && self.user.confined_ids().is_none_or(|ids| call.has_only(ids));
        let answer = || self.answer_for_port(call, on).or_else(|| self.answer_for_paths(call));
        let answer = is_ours.then(answer).flatten();
        is_programs.then(|| self.note_contact(call, answer.is_some()));
        // A worker may be started on any node, so it cannot count on one machine's servers.
        if is_programs && self.sockets.port.is_none() && answer.is_none() {
            match call.number {
                libc::SYS_socket => self.sockets.unheard.on_made(call),
                libc::SYS_connect => {
                    self.sockets.unheard.on_addressed(call).then(|| self.note_datagram(call));
                    self.note_local_server(call);
                }
                _ => {}
            }
        }
        answer
    }

    /// For an order that cannot wait, or else gives it back.
    pub(crate) fn hear_of_sockets(
        &mut self,
        order: SocketOrder,
        mut files: Vec<OwnedFd>,
    ) -> io::Result<Option<SocketOrder>> {
        match order {
            SocketOrder::Lend { attempt, relays, anchored } => {
                self.sockets.loans.push_back(Loan {
                    attempt,
                    relays,
                    parcel: files.pop(),
                    anchored,
                });
            }
            SocketOrder::DialPort { relay, peers } => self.dial_port(relay, peers)?,
            SocketOrder::Recall { relay } => self.recall(relay)?,
            later => return Ok(Some(later)),
        }
        Ok(None)
    }

    pub(crate) fn obey_for_sockets(&mut self, order: SocketOrder) -> io::Result<()> {
        match order {
            SocketOrder::Close { relay, is_reset } => self.close_unix(relay, is_reset),
            SocketOrder::Refuse { relay } => self.refuse_unix(relay),
            SocketOrder::Census { of_connections } => self.take_census(of_connections),
            SocketOrder::Dial { path } => self.dial_path(path),
            SocketOrder::Vouch => self.vouch_for_sockets(SocketNews::Vouched),
            SocketOrder::FindClosed(new, behind) => self.vouch_for_closes(new, behind),
            SocketOrder::Lend { .. }
            | SocketOrder::DialPort { .. }
            | SocketOrder::Recall { .. } => Ok(()),
        }
    }

    fn vouch_for_sockets(&mut self, word: SocketNews) -> io::Result<()> {
        self.await_exit_in_progress()?;
        self.report_crashes()?;
        self.vouch(FromWarden::Sockets(word))
    }

    /// Asks the node for an anchor.
    fn offer(&mut self, attempt: u64, own: &[Found]) -> io::Result<()> {
        let first = own.first().ok_or_else(|| io::Error::other("its sockets have just changed"))?;
        let (peer, holder) = (Name::of_either(&first.socket), first.holder.text("comm"));
        let summary = match own.len() - 1 {
            0 => format!("connection of `{}` to {peer}", holder.trim_end()),
            more => format!("connection of `{}` to {peer}, and {more} more", holder.trim_end()),
        };
        // Its stand-in would be over before it began, and could not show the reset of the server's close.
        let may_yet_be_reset = |socket| {
            readiness(socket).contains(PollFlags::HUP)
                && unacknowledged_bytes(socket).is_ok_and(|it| it > 1)
        };
        if own.iter().any(|it| is_unix(&it.socket) && may_yet_be_reset(&it.socket)) {
            return Err(io::Error::other(
                "it has a connection that is shut down both ways, to a Unix server that has yet to read \
                 its last bytes; it can move once either has closed that",
            ));
        }
        if own.iter().any(|it| may_pass_long_messages(&it.socket)) {
            return Err(io::Error::other(format!(
                "it has a connection whose buffers allow messages of over {} KiB, which cannot be carried",
                MESSAGE_BYTES_MAX >> 10
            )));
        }
        let are_unix = own.iter().map(|it| is_unix(&it.socket)).collect();
        let is_to_a_node = |it: &Found| matches!(Name::of_peer(&it.socket), Name::Path(path) if path.ends_with(driftline_local::SOCKET_SUFFIX.as_bytes()));
        let are_to_nodes = own.iter().map(is_to_a_node).collect();
        let sockets = Unanchored {
            are_unix,
            are_to_nodes,
            inodes: own.iter().map(|it| it.inode).collect(),
            summary,
        };
        self.sockets.withdraw_offer();
        let parcel = parcel::pack(&Vec::from_iter(own.iter().map(|it| &it.socket)))?;
        let news = FromWarden::Sockets(SocketNews::Unanchored { attempt, sockets });
        self.leash.send_now(&news, &[(*self.sockets.offered.insert(parcel)).as_fd()])
    }

    fn make_stand_ins(&mut self, all: &[(String, Connection)]) -> io::Result<Vec<OwnedFd>> {
        if all.is_empty() {
            return Ok(Vec::new());
        }
        self.sockets.watch_crashes(&self.cell, &self.user.warrant)?;
        let wanted = all.iter().map(|(_, it)| it.description.clone()).collect();
        let mut made = self.make_sockets(&factory::Order::StandIns(wanted))?.into_iter();
        if let Some(new) = New::if_known_to(Version::spoken()) {
            let kernel = self.make_sockets(&factory::Order::DiagnosticsOfStandIns(new));
            self.sockets.of_stand_ins = kernel.ok().and_then(|mut it| it.pop()).map(Into::into);
        }
        let (mut nears, mut fars) = (Vec::new(), Vec::new());
        for (_, connection) in all {
            let (near, far) = made.next().zip(made.next()).ok_or(Errno::MFILE)?;
            connection.unread.refill(&far)?;
            connection
                .unsent
                .refill_and(&near, || _ = is_unix(&near).then(|| far_unix::seal(&near, &far)))?;
            if connection.has_shut_reading {
                // This fails, and takes effect, if both sides have ended the connection.
                shutdown(&near, Shutdown::Read).ok();
            }
            connection.description.complete(&near, &self.user)?;
            if is_unix(&near) {
                self.sockets.unix.insert(connection.relay, FarUnix::new(&far, Some(&near))?);
            }
            nears.push(near);
            fars.push((connection.relay, far));
        }
        self.give_far_ends(fars).map(|()| nears)
    }

    fn give_far_ends(&self, ends: Vec<(RelayId, OwnedFd)>) -> io::Result<()> {
        let (relays, ends): (_, Vec<_>) = ends.into_iter().unzip();
        let news = FromWarden::Sockets(SocketNews::Made(relays));
        self.leash.send_now(&news, &[parcel::pack(&ends)?.as_fd()])
    }

    fn make_sockets(&self, order: &factory::Order) -> io::Result<Vec<OwnedFd>> {
        self.cell.factory()?.make(&self.user.warrant, order, &[])
    }
}
