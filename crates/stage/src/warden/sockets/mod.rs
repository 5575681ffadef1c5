//! Saving a held program's sockets, and making them again. `hosted/sockets` says how they are carried.
//!
//! Nothing here knows how the program itself is moved. `save_sockets` gives plain data, and
//! `restore_sockets` one descriptor for each of its `names`, which the program is to have in place of that.

mod crashes;
mod description;
mod factory;
mod filter;
mod netlink;
mod options;
mod port;
mod queue;
mod survey;

use std::collections::BTreeMap;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::process::Command;
use std::{fs, io};

use driftline_node::program::POSTPONED;
use rustix::event::PollFlags;
use rustix::fs::fstat;
use rustix::io::Errno;
use rustix::net::{SendFlags, Shutdown, send, shutdown};
use serde::{Deserialize, Serialize};

use self::crashes::Crashes;
use self::description::{Description, Name};
pub(super) use self::factory::Factory;
pub(super) use self::filter::{is_installed as has_own_filter, is_sandboxed};
use self::port::{Port, SavedPort};
use self::queue::Queue;
pub(super) use self::survey::Listing;
use self::survey::{Ends, Found, Survey};
use super::holdings::duplicate;
use super::{Warden, cell};
use crate::leash::{FromWarden, RelayId, SocketNews, SocketOrder, Unanchored};
use crate::socket_calls::{readiness, set_number, state, tcp_info};
use crate::{Plan, parcel};

/// How many sockets the node is given at a time, with which to dial a server.
const BLANKS: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedSockets {
    /// By what CRIU calls them.
    connections: Vec<(String, Connection)>,
    port: SavedPort,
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
pub(super) struct Sockets {
    /// For the dumps that are yet to begin.
    loans: std::collections::VecDeque<Loan>,
    /// The parcel of sockets that an anchor is to have if the program leaves.
    offered: Option<OwnedFd>,
    /// The inode of each Unix stand-in, and its far end. If only the node had that, the program could take
    /// the node's death for a clean end.
    unix: BTreeMap<RelayId, (u64, OwnedFd)>,
    port: Option<Port>,
    calls: Option<filter::Listener>,
    /// Once the program has connections that are carried.
    crashes: Option<Crashes>,
}

/// See `SocketOrder::Lend`.
#[derive(Default)]
pub(super) struct Loan {
    attempt: u64,
    relays: Vec<RelayId>,
    parcel: Option<OwnedFd>,
    anchored: Vec<(u64, RelayId)>,
}

impl SavedSockets {
    pub fn names(&self) -> Vec<String> {
        let at_port = self.port.sockets.iter().map(|it| &it.0);
        self.connections.iter().map(|it| &it.0).chain(at_port).cloned().collect()
    }
}

impl Connection {
    fn new(relay: RelayId, socket: &OwnedFd, [unread, unsent]: [Queue; 2]) -> io::Result<Self> {
        let awaits_fin = [state::ESTABLISHED, state::FIN_WAIT_1, state::FIN_WAIT_2];
        let has_shut_reading = readiness(socket).contains(PollFlags::RDHUP)
            && awaits_fin.contains(&tcp_info(socket).tcpi_state);
        Ok(Self { relay, description: Description::of(socket)?, unread, unsent, has_shut_reading })
    }

    fn between(relay: RelayId, near: &OwnedFd, far: &OwnedFd) -> io::Result<Self> {
        if (readiness(near) | readiness(far)).contains(PollFlags::ERR) {
            return Err(io::Error::other("one of its connections has just failed; try again"));
        }
        Self::new(relay, near, [Queue::between(far, near)?, Queue::between(near, far)?])
    }
}

impl Sockets {
    pub fn new(plan: &Plan) -> Self {
        Self { port: plan.port().map(Port::new), ..Self::default() }
    }

    /// For the command that starts or restores the program, before anything else is added to it. `hear_from`
    /// must follow once it has been spawned and dropped.
    pub fn intercept(&self, command: &mut Command) -> io::Result<Option<filter::Promise>> {
        let calls = self.port.as_ref().map(|_| [libc::SYS_bind, libc::SYS_listen]);
        calls.map(|calls| filter::install_in(command, &calls)).transpose()
    }

    pub fn hear_from(&mut self, promise: Option<filter::Promise>) -> io::Result<()> {
        if let Some(promise) = promise {
            (self.calls, self.crashes) = (Some(promise.redeem()?), Some(Crashes::new()?));
        }
        Ok(())
    }

    /// Ready when there is work for `answer_call`.
    pub fn calls(&self) -> Option<BorrowedFd<'_>> {
        self.calls.as_ref().map(AsFd::as_fd)
    }

    /// Ready when there is work for `report_crashes`.
    pub fn exits(&mut self, cell: &cell::Cell) -> io::Result<Option<OwnedFd>> {
        self.crashes.iter_mut().try_for_each(|it| it.follow_new(cell))?;
        self.crashes.as_ref().map(|it| it.as_fd().try_clone_to_owned()).transpose()
    }

    pub fn take_loan(&mut self, attempt: u64) -> Option<Loan> {
        self.loans.pop_front_if(|loan| loan.attempt == attempt)
    }

    /// The program is about to go on here. A socket that it closes must then really close.
    pub fn withdraw_offer(&mut self) {
        self.offered.take().map(parcel::unpack);
    }
}

impl Warden {
    /// The program must be held. It is left as it was, whatever comes of the move.
    pub(super) fn save_sockets(
        &mut self,
        attempt: u64,
        listing: &Listing,
        loan: Loan,
    ) -> io::Result<SavedSockets> {
        let mut saved = SavedSockets::default();
        if listing.is_empty() && loan.parcel.is_none() {
            return Ok(saved);
        }
        let at_port = self.sockets.port.as_ref().map(|it| it.inodes.clone()).unwrap_or_default();
        let found = Survey::of(listing, &at_port)?;
        let ends = loan.parcel.map_or(Ok(Vec::new()), parcel::unpack)?;
        let mut far_ends: BTreeMap<_, _> = loan.relays.into_iter().zip(ends).collect();
        let by_ends: BTreeMap<_, _> =
            far_ends.iter().filter_map(|(&id, far)| Some((Ends::of_peer(far)?, id))).collect();
        let by_inode: BTreeMap<_, _> =
            self.sockets.unix.iter().map(|(&id, it)| (it.0, id)).collect();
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
        }
        saved.port = self.save_port(found.at_port, &mut far_ends, &by_ends)?;
        let closed = far_ends.into_keys().collect();
        self.tell(&FromWarden::Sockets(SocketNews::Saved { attempt, closed, copied }))?;
        Ok(saved)
    }

    /// Gives the node its ends, and returns the program's.
    pub(super) fn restore_sockets(&mut self, saved: &SavedSockets) -> io::Result<Vec<OwnedFd>> {
        let mut restore = || {
            let mut sockets = self.make_stand_ins(&saved.connections)?;
            sockets.extend(self.restore_port(&saved.port)?);
            io::Result::Ok(sockets)
        };
        restore()
            .map_err(|error| io::Error::other(format!("its sockets cannot be made again: {error}")))
    }

    pub(super) fn answer_call(&mut self) {
        let Some(calls) = self.sockets.calls.take() else { return };
        let ready = readiness(&calls);
        if let Some(call) = ready.contains(PollFlags::IN).then(|| calls.receive()).flatten() {
            calls.answer(&call, self.answer_for_port(&call, &calls));
        }
        self.sockets.calls = Some(calls).filter(|_| !ready.contains(PollFlags::HUP));
    }

    pub(super) fn report_crashes(&mut self) -> io::Result<()> {
        match self.sockets.crashes.as_mut().map_or(Ok(false), |it| it.look(&self.cell))? {
            true => self.tell(&FromWarden::Sockets(SocketNews::Crashed)),
            false => Ok(()),
        }
    }

    /// For an order that cannot wait, or else gives it back.
    pub(super) fn hear_of_sockets(
        &mut self,
        order: SocketOrder,
        mut files: Vec<OwnedFd>,
    ) -> Option<SocketOrder> {
        let SocketOrder::Lend { attempt, relays, anchored } = order else { return Some(order) };
        self.sockets.loans.push_back(Loan { attempt, relays, parcel: files.pop(), anchored });
        None
    }

    pub(super) fn obey_for_sockets(&mut self, order: SocketOrder) -> io::Result<()> {
        match order {
            SocketOrder::Close { relay, is_reset } => match self.sockets.unix.remove(&relay) {
                Some((inode, far)) if is_reset => self.reset_unix(inode, far),
                _ => Ok(()),
            },
            SocketOrder::Vouch => {
                self.await_exit_in_progress()?;
                self.report_crashes()?;
                self.tell(&FromWarden::Sockets(SocketNews::Vouched))
            }
            SocketOrder::Blanks { is_v6 } => {
                let blanks = self.make_sockets(&factory::Order::Blanks { is_v6, count: BLANKS })?;
                let news = FromWarden::Sockets(SocketNews::Blanks { is_v6 });
                self.leash.send_now(&news, &[parcel::pack(&blanks)?.as_fd()])
            }
            SocketOrder::Lend { .. } => Ok(()),
        }
    }

    /// Asks the node for an anchor.
    fn offer(&mut self, attempt: u64, own: &[Found]) -> io::Result<()> {
        let first = own.first().ok_or_else(|| io::Error::other("its sockets have just changed"))?;
        let peer = Some(Name::of_peer(&first.socket)).filter(|it| *it != Name::None);
        let (peer, holder) = (peer.unwrap_or(Name::of(&first.socket)), first.holder.text("comm"));
        let summary = match own.len() - 1 {
            0 => format!("connection of `{}` to {peer}", holder.trim_end()),
            more => format!("connection of `{}` to {peer}, and {more} more", holder.trim_end()),
        };
        let sockets = Unanchored { inodes: own.iter().map(|it| it.inode).collect(), summary };
        self.sockets.withdraw_offer();
        let parcel = parcel::pack(&Vec::from_iter(own.iter().map(|it| &it.socket)))?;
        let news = FromWarden::Sockets(SocketNews::Unanchored { attempt, sockets });
        self.leash.send_now(&news, &[(*self.sockets.offered.insert(parcel)).as_fd()])
    }

    fn make_stand_ins(&mut self, all: &[(String, Connection)]) -> io::Result<Vec<OwnedFd>> {
        if all.is_empty() {
            return Ok(Vec::new());
        }
        self.sockets.crashes = Some(Crashes::new()?);
        let wanted = all.iter().map(|(_, it)| it.description.clone()).collect();
        let mut made = self.make_sockets(&factory::Order::StandIns(wanted))?.into_iter();
        let (mut nears, mut fars) = (Vec::new(), Vec::new());
        for (_, connection) in all {
            let (near, far) = made.next().zip(made.next()).ok_or(Errno::MFILE)?;
            connection.unread.refill(&far)?;
            connection.unsent.refill(&near)?;
            if connection.has_shut_reading {
                shutdown(&near, Shutdown::Read)?;
            }
            connection.description.complete(&near, &self.user)?;
            if Ends::of(&near).is_none() {
                // A descriptor cannot be carried. Since Linux 6.16 the program's call can fail for that.
                set_number(&far, libc::SOL_SOCKET, options::SO_PASSRIGHTS, 0).ok();
                let kept = (fstat(&near)?.st_ino, far.try_clone()?);
                self.sockets.unix.insert(connection.relay, kept);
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
        self.cell.factory()?.make(&self.user.warrant, order)
    }

    /// A Unix socket is reset if its peer is closed with bytes unread, so one is sent from the program's end.
    /// If that has been shut down, the program could only read a clean end, and so it must not go on.
    fn reset_unix(&mut self, inode: u64, far: OwnedFd) -> io::Result<()> {
        let Some(near) = self.find_socket(inode)? else { return Ok(()) };
        let sent = send(&near, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        if sent == Err(Errno::PIPE) && !readiness(&near).contains(PollFlags::RDHUP) {
            self.cell.kill_all();
            let peer = Name::of_peer(&near).to_string();
            self.tell(&FromWarden::Sockets(SocketNews::Killed { peer }))?;
        }
        drop(far);
        Ok(())
    }

    fn find_socket(&self, inode: u64) -> io::Result<Option<OwnedFd>> {
        let name = format!("socket:[{inode}]");
        let find = |pid| {
            let is_it = |number: &i32| {
                fs::read_link(format!("/proc/{pid}/fd/{number}")).is_ok_and(|it| it == *name)
            };
            let numbers = cell::numbers(fs::read_dir(format!("/proc/{pid}/fd")).ok()?);
            let mut sockets = numbers.filter(is_it).flat_map(|number| duplicate(pid, number));
            sockets.find(|it| fstat(it).is_ok_and(|it| it.st_ino == inode))
        };
        Ok(self.cell.processes()?.find_map(find))
    }
}
