//! Putting the doors' connections into the backlog of a worker's listeners, and taking out those that it does not accept.
//!
//! A listener's last close resets what waits there, and that looks just like the reset of a connection that the
//! program has served. So the supervisor keeps a copy of each listener, and empties it before it lets go. Since this
//! one thread dials, looks and empties, each connection is known to be either accepted or withdrawn.

pub(super) mod misled;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};
use std::{fs, io};

use driftline_service::door::offer::Peers;
use rustix::event::PollFlags;
use rustix::fs::fstat;
use rustix::io::Errno;
use rustix::net::sockopt::{ipv6_v6only, set_socket_linger};
use rustix::net::{SocketFlags, acceptfrom_with, bind, listen};

use self::misled::Vigil;
use super::census::Watch;
use super::description::Name;
use super::factory::{self, Order};
use super::netlink::Diagnostics;
use super::socket_calls::{readiness, state, tcp_info};
use crate::moving::holdings::duplicate;
use crate::protocol::leash::{Fate, FromWarden, RelayId, SocketNews};
use crate::supervisor::Warden;
use crate::supervisor::cell::{self, Cell};
use crate::supervisor::filter::Call;

/// A program that leaves a connection in its backlog for this long counts as busy.
const OVERDUE_AFTER: Duration = Duration::from_millis(10);
/// The kernel does not announce an `accept`, so a connection is looked at, ever more rarely.
const LOOK_GAP_MIN: Duration = Duration::from_micros(500);
const LOOK_GAP_MAX: Duration = Duration::from_millis(50);
/// The node bounds what it borrows, so the length that the program asks for means nothing.
const LENGTH: i32 = 4096;
/// How many sockets to dial with are made at a time.
const BLANKS: usize = 16;
/// What the program sees in place of an address that its socket could not have. No machine has these.
const UNKNOWN_V4: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const UNKNOWN_V6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1);

#[derive(Default)]
pub(super) struct Backlog {
    listeners: Vec<Listener>,
    waiting: Vec<Waiting>,
    /// Sockets of the port's network, for IPv4 and IPv6.
    blanks: [Vec<OwnedFd>; 2],
    /// Of that network.
    pub kernel: Option<Diagnostics>,
    /// What the node has yet to be told.
    fates: Vec<(RelayId, Fate)>,
    pub vigil: Vigil,
}

struct Listener {
    address: SocketAddr,
    /// It is for IPv6, and takes IPv4 too.
    is_dual: bool,
    inode: u64,
    watch: Watch,
    /// `None` while none of the program's processes is seen to have it.
    copy: Option<OwnedFd>,
    /// The process and the descriptor at which it was last seen.
    holder: (i32, i32),
}

/// A connection that has been dialled, and that the program is not known to have accepted.
struct Waiting {
    relay: RelayId,
    /// The program's address, and then the client's.
    ends: [SocketAddr; 2],
    /// When it was dialled or, if it was deferred, first seen in the backlog.
    since: Instant,
    look_at: Instant,
    told: Option<Fate>,
}

impl Listener {
    fn takes(&self, is_v6: bool) -> bool {
        self.is_dual || self.address.is_ipv6() == is_v6
    }

    /// Says whether the program has it. One that has been shut down for good does not count.
    fn find(&mut self, cell: &Cell) -> io::Result<bool> {
        let name = format!("socket:[{}]", self.inode);
        let is_it = |&(pid, number): &(i32, i32)| {
            fs::read_link(format!("/proc/{pid}/fd/{number}")).is_ok_and(|it| it == *name)
        };
        if !is_it(&self.holder) {
            let descriptors = |pid| {
                let numbers = fs::read_dir(format!("/proc/{pid}/fd")).into_iter();
                numbers.flat_map(cell::numbers).map(move |number| (pid, number))
            };
            let Some(holder) = cell.processes()?.flat_map(descriptors).find(is_it) else {
                return Ok(false);
            };
            self.holder = holder;
        }
        if self.copy.is_none() {
            let copy = duplicate(self.holder.0, self.holder.1).ok();
            self.copy = copy.filter(|it| fstat(it).is_ok_and(|it| it.st_ino == self.inode));
        }
        Ok(self.copy.as_ref().is_some_and(|it| tcp_info(it).tcpi_state == state::LISTEN))
    }
}

impl Backlog {
    pub fn is_listening(&self) -> bool {
        !self.listeners.is_empty()
    }

    pub fn until_look(&self) -> Option<Duration> {
        let next = self.waiting.iter().map(|it| it.look_at).chain(self.vigil.look_at).min()?;
        Some(next.saturating_duration_since(Instant::now()))
    }

    /// Has one of the program's sockets listen.
    pub fn listen(&mut self, socket: &OwnedFd) -> io::Result<()> {
        listen(socket, LENGTH)?;
        let Name::Ip(address) = Name::of(socket).canonical() else {
            return Err(Errno::INVAL.into());
        };
        let is_dual = address.ip().is_unspecified() && ipv6_v6only(socket) == Ok(false);
        let (inode, watch) = (fstat(socket)?.st_ino, Watch::new(socket)?);
        let listener = Listener {
            address,
            is_dual,
            inode,
            watch,
            copy: Some(socket.try_clone()?),
            holder: (0, 0),
        };
        match self.listeners.iter_mut().find(|it| it.inode == inode) {
            Some(known) => *known = listener,
            None => self.listeners.push(listener),
        }
        Ok(())
    }

    /// Lets go of the listeners that the program has closed, and withdraws what waited there.
    fn release_closed(&mut self, cell: &Cell) -> io::Result<()> {
        let mut has_missed = false;
        for index in 0..self.listeners.len() {
            if !self.listeners[index].find(cell)? {
                has_missed = true;
                let copy = self.listeners[index].copy.take();
                copy.map_or(Ok(()), |it| self.empty(&it))?;
            }
        }
        // Only the kernel knows for sure, since a descriptor may be on its way between two processes.
        self.listeners.retain(|it| !has_missed || it.watch.is_open());
        if self.is_listening() { Ok(()) } else { self.withdraw_deferred() }
    }

    fn empty_all(&mut self) -> io::Result<()> {
        let copies = self.listeners.iter().flat_map(|it| &it.copy).map(OwnedFd::try_clone);
        Vec::from_iter(copies).into_iter().try_for_each(|it| self.empty(&it?))
    }

    fn empty(&mut self, listener: &OwnedFd) -> io::Result<()> {
        while readiness(listener) == PollFlags::IN {
            let (socket, client) = match accept_at_once(listener) {
                Err(Errno::AGAIN | Errno::INTR | Errno::CONNABORTED) => continue,
                Err(Errno::INVAL) => break,
                accepted => accepted?,
            };
            set_socket_linger(&socket, Some(Duration::ZERO))?;
            self.vigil.on_withdrawn(listener);
            let program = Name::of(&socket).canonical();
            let is_it =
                |it: &mut Waiting| Name::Ip(it.ends[0]) == program && Some(it.ends[1]) == client;
            let withdrawn = self.waiting.extract_if(.., is_it);
            self.fates.extend(withdrawn.map(|it| (it.relay, Fate::Withdrawn)));
        }
        Ok(())
    }

    /// No backlog has these. The program must be unable to accept until the node has closed them.
    fn withdraw_deferred(&mut self) -> io::Result<()> {
        self.look(|_| true)?;
        let deferred = self.waiting.extract_if(.., |it| it.told == Some(Fate::Deferred));
        self.fates.extend(deferred.map(|it| (it.relay, Fate::Withdrawn)));
        Ok(())
    }

    fn look(&mut self, is_due: impl Fn(&Waiting) -> bool) -> io::Result<()> {
        let (Some(kernel), now) = (&self.kernel, Instant::now()) else { return Ok(()) };
        for it in self.waiting.iter_mut().filter(|it| is_due(it)) {
            // A connection gets its inode when it is accepted, and loses that only when it is closed.
            let unowned = kernel.tcp_socket(it.ends)?.filter(|it| it.inode == 0);
            let fate = match unowned.map(|it| it.state) {
                Some(state::SYN_RECEIVED) => Some(Fate::Deferred),
                Some(state::ESTABLISHED | state::CLOSE_WAIT) => {
                    if it.told == Some(Fate::Deferred) {
                        it.since = now;
                    }
                    (now - it.since >= OVERDUE_AFTER).then_some(Fate::Overdue)
                }
                _ => {
                    self.vigil.on_accepted(it.since);
                    Some(Fate::Accepted)
                }
            };
            if std::mem::replace(&mut it.told, fate) != fate {
                self.fates.extend(fate.map(|fate| (it.relay, fate)));
            }
            let gap = ((now - it.since) / 2).clamp(LOOK_GAP_MIN, LOOK_GAP_MAX);
            it.look_at =
                (now + gap).min(if fate.is_none() { it.since + OVERDUE_AFTER } else { now + gap });
        }
        self.waiting.retain(|it| it.told != Some(Fate::Accepted));
        Ok(())
    }

    /// The addresses that the program is to see: its own, and then the client's. `None` if it does not listen.
    fn route(&self, peers: Peers) -> Option<[SocketAddr; 2]> {
        let is_v6 = peers.client.ip().to_canonical().is_ipv6();
        let misfit = |it: &&Listener| (!it.takes(is_v6), unlikeness(it.address, peers.door));
        let to = self.listeners.iter().min_by_key(misfit)?;
        let is_v6 = if to.takes(is_v6) { is_v6 } else { !is_v6 };
        let bound = Some(to.address.ip()).filter(|it| !it.is_unspecified());
        let program = SocketAddr::new(bound.unwrap_or(shown(peers.door, is_v6)), to.address.port());
        Some([program, SocketAddr::new(shown(peers.client, is_v6), peers.client.port())])
    }
}

impl Warden {
    /// The port's network has every address, so this dials from the client's.
    pub(super) fn dial_port(&mut self, relay: RelayId, peers: Peers) -> io::Result<()> {
        self.sockets.backlog.release_closed(&self.cell)?;
        let Some([program, client]) = self.sockets.backlog.route(peers) else {
            self.sockets.backlog.fates.push((relay, Fate::Withdrawn));
            return self.take_census(false);
        };
        self.note_patience()?;
        // An earlier connection with these addresses must not be mistaken for this one.
        self.sockets.backlog.look(|it| it.ends == [program, client])?;
        let mut from = |client: SocketAddr| {
            let far = self.blank(client.is_ipv6())?;
            bind(&far, &client)?;
            // The program may have reset it already.
            let is_answered = |_: &_| tcp_info(&far).tcpi_bytes_acked > 0;
            match factory::dial(&far, &Name::Ip(program)) {
                Err(error) if !is_answered(&error) => Err(error),
                _ => Ok(far),
            }
        };
        // Two doors can have clients with the same address and port.
        let far = from(client).or_else(|_| from(SocketAddr::new(client.ip(), 0)));
        match far.map(|far| (Name::of(&far), far)) {
            Ok((Name::Ip(client), far)) => {
                let (ends, since) = ([program, client], Instant::now());
                let look_at = since + LOOK_GAP_MIN;
                let waiting = Waiting { relay, ends, since, look_at, told: None };
                self.sockets.backlog.waiting.push(waiting);
                let news = FromWarden::Sockets(SocketNews::Dialled { relay });
                self.leash.send_now(&news, &[far.as_fd()])?;
            }
            _ => self.sockets.backlog.fates.push((relay, Fate::Undialled)),
        }
        self.tell_fates()
    }

    /// Only the oldest connection can be taken out of a backlog, so all are withdrawn with this one.
    pub(super) fn recall(&mut self, relay: RelayId) -> io::Result<()> {
        let backlog = &mut self.sockets.backlog;
        backlog.look(|it| it.relay == relay)?;
        if backlog.waiting.iter().any(|it| it.relay == relay) {
            backlog.empty_all()?;
        }
        self.tell_fates()
    }

    pub(crate) fn look_at_backlog(&mut self) -> io::Result<()> {
        if self.sockets.backlog.until_look() != Some(Duration::ZERO) {
            return Ok(());
        }
        let now = Instant::now();
        self.sockets.backlog.look(|it| it.look_at <= now)?;
        self.wake_misled()?;
        if self.sockets.backlog.waiting.is_empty() {
            self.tell_fates()
        } else {
            self.release_listeners()
        }
    }

    pub(super) fn release_listeners(&mut self) -> io::Result<()> {
        self.sockets.backlog.release_closed(&self.cell)?;
        self.tell_fates()
    }

    /// The program is held, and has these `listeners`.
    pub(super) fn withdraw_all(&mut self, listeners: &[OwnedFd]) -> io::Result<()> {
        let backlog = &mut self.sockets.backlog;
        backlog.release_closed(&self.cell)?;
        listeners.iter().try_for_each(|it| backlog.empty(it))?;
        backlog.withdraw_deferred()?;
        self.tell_fates()
    }

    /// A listener's `shutdown` resets its backlog, copy or not. The supervisor makes the call, or it could dial
    /// again before the kernel has. `None` for any other socket.
    pub(super) fn shut_listener(&mut self, call: &Call) -> Option<io::Result<()>> {
        let port = self.sockets.port.as_ref()?;
        let how = Some(call.arguments[1] as i32)
            .filter(|it| [libc::SHUT_RD, libc::SHUT_RDWR].contains(it));
        let socket = how.and_then(|_| call.socket()).filter(|it| port.has(it))?;
        let mut shut = || {
            self.sockets.backlog.empty(&socket)?;
            let result = rustix::net::shutdown(&socket, rustix::net::Shutdown::Both);
            self.release_listeners().and(result.map_err(Into::into))
        };
        Some(shut())
    }

    /// A new TCP socket in the port's network.
    pub(super) fn blank(&mut self, is_v6: bool) -> io::Result<OwnedFd> {
        if self.sockets.backlog.kernel.is_none() {
            let kernel = self.make_sockets(&Order::Diagnostics)?.pop().ok_or(Errno::MFILE)?;
            self.sockets.backlog.kernel = Some(kernel.into());
        }
        if self.sockets.backlog.blanks[usize::from(is_v6)].is_empty() {
            let blanks = self.make_sockets(&Order::Blanks { is_v6, count: BLANKS })?;
            self.sockets.backlog.blanks[usize::from(is_v6)] = blanks;
        }
        Ok(self.sockets.backlog.blanks[usize::from(is_v6)].pop().ok_or(Errno::MFILE)?)
    }

    fn tell_fates(&mut self) -> io::Result<()> {
        let fates = std::mem::take(&mut self.sockets.backlog.fates);
        let tell = |it: &[_]| self.tell(&FromWarden::Sockets(SocketNews::Fates(it.to_vec())));
        fates.chunks(BLANKS * BLANKS).try_for_each(tell)
    }
}

/// With the client's address. The listener's flags are the program's, and if that takes the connection first, the
/// call may wait for another. Only a signal can end that wait.
fn accept_at_once(listener: &OwnedFd) -> Result<(OwnedFd, Option<SocketAddr>), Errno> {
    extern "C" fn interrupt(_: i32) {}
    let ring_every = |microseconds| {
        let gap = libc::timeval { tv_sec: 0, tv_usec: microseconds };
        let timer = libc::itimerval { it_interval: gap, it_value: gap };
        // SAFETY: the call reads the structure.
        unsafe { libc::setitimer(libc::ITIMER_REAL, &timer, std::ptr::null_mut()) };
    };
    // SAFETY: the structure is plain numbers, without `SA_RESTART`, and its handler does nothing.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = interrupt as *const () as usize;
        libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut());
    }
    ring_every(1000);
    let accepted = acceptfrom_with(listener, SocketFlags::CLOEXEC);
    ring_every(0);
    let (socket, client) = accepted?;
    let client = client.and_then(|it| SocketAddr::try_from(it).ok());
    Ok((socket, client.map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()))))
}

/// The kernel's order, in which the very address beats a wildcard. Beyond that, a listener for the machine's own
/// callers is the last choice for a door that others reach.
fn unlikeness(listener: SocketAddr, door: SocketAddr) -> [bool; 3] {
    let [listener, door] = [listener, door].map(|it| it.ip().to_canonical());
    [listener != door, !listener.is_unspecified(), listener.is_loopback() != door.is_loopback()]
}

fn shown(address: SocketAddr, is_v6: bool) -> IpAddr {
    match (address.ip().to_canonical(), is_v6) {
        (IpAddr::V4(it), false) => it.into(),
        (IpAddr::V6(it), true) if !it.is_unicast_link_local() => it.into(),
        (_, false) => UNKNOWN_V4.into(),
        (_, true) => UNKNOWN_V6.into(),
    }
}
