//! Making sockets that have addresses which are not this machine's to give.
//!
//! A socket stays in the network in which it was made, whoever holds it. So the stand-ins are made in
//! empty networks where every address is local, and which lead nowhere, while the program keeps its
//! machine's. This runs in the process that waits outside the stage, since the warden could not come back
//! from such a network, and since a server outside the stage has no process id that the program can see.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;
use std::{fs, io};

use driftline_codec::New;
use driftline_node::users::Warrant;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::fs::{Gid, Uid};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::sockopt::{set_socket_linger, set_socket_reuseaddr};
use rustix::net::{
    AddressFamily, SocketFlags, SocketType, accept_with, bind, connect, listen, socket_with,
};
use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, set_thread_res_gid, unshare_unsafe};
use serde::{Deserialize, Serialize};

use super::accounts::Accountant;
use super::crashes::Failures;
use super::description::{Description, Name};
use super::netlink::{Diagnostics, Routing};
use super::private_root::{PrivateRoot, unix_socket};
use crate::protocol::leash::Leash;
use crate::protocol::parcel;
use crate::supervisor::maker::Account;

const FLAGS: SocketFlags = SocketFlags::NONBLOCK.union(SocketFlags::CLOEXEC);
/// With larger packets, a program that has chosen a small buffer would wait for timers.
const PACKET_BYTES: u32 = 4096;
const LOOPBACK_PACKET_BYTES: u32 = 65_536;
/// For what takes the kernel microseconds, unless it has to repeat a packet.
const PATIENCE: Timespec = Timespec { tv_sec: 2, tv_nsec: 0 };
const SETTINGS: [(&str, &str); 6] = [
    // No packet is ever late, so no port need rest.
    ("ipv4/tcp_max_tw_buckets", "0"),
    ("ipv4/tcp_slow_start_after_idle", "0"),
    ("ipv4/tcp_no_metrics_save", "1"),
    // A socket that the program has closed keeps its last bytes for as long as their reader takes.
    ("ipv4/tcp_orphan_retries", "255"),
    // What is in these buffers is copied at each move.
    ("ipv4/tcp_rmem", "4096 262144 262144"),
    ("ipv4/tcp_wmem", "4096 131072 131072"),
];

/// The warden's way to that process.
pub(crate) struct Factory(pub Leash);

#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// For each, a socket like that and then its far end.
    StandIns(Vec<Description>),
    /// For each, two TCP sockets like those, of which the first has called the second.
    Loops(Vec<[Description; 2]>),
    /// Brings a socket and a `PrivateRoot`, and connects the one in the other unless the backlog is full.
    Dial { name: Name, credentials: [u32; 3] },
    /// Brings a Unix socket, connects it to a server with that name, and returns the server's end.
    Answer { name: Name, credentials: [u32; 3] },
    /// New TCP sockets, all in one network. They are reset when they are closed. No `StandIns` or `Loops` may follow.
    Blanks { is_v6: bool, count: usize },
    /// One socket, which asks about the others of that network.
    Diagnostics,
    /// Brings files to be kept open, in place of the last ones. It gets no answer.
    Keep,
    /// Brings the files of an `Accountant`. It gets no answer.
    Account(Failures),
    /// As `Diagnostics`, for the network of the last `StandIns`.
    DiagnosticsOfStandIns(New<51>),
}

impl Factory {
    pub(super) fn make(
        &self,
        warrant: &Warrant,
        order: &Order,
        files: &[BorrowedFd],
    ) -> io::Result<Vec<OwnedFd>> {
        self.give(warrant, order, files)?;
        let (result, files) = self.0.await_message::<Result<(), String>>()?;
        result.map_err(io::Error::other).and_then(|()| parcel::unpack_last(files))
    }

    pub fn keep(&self, warrant: &Warrant, files: &[BorrowedFd]) -> io::Result<()> {
        self.give(warrant, &Order::Keep, files)
    }

    pub(super) fn give(
        &self,
        warrant: &Warrant,
        order: &Order,
        files: &[BorrowedFd],
    ) -> io::Result<()> {
        self.0.send_now(&(warrant, order), files)
    }

    /// Until the warden has ended.
    pub fn serve(warden: &Leash, kept: &mut Vec<OwnedFd>) -> io::Result<()> {
        let (mut has_joined, mut has_network) = (false, false);
        let mut networks = Vec::from_iter(Diagnostics::open());
        let (news, mut accountant) =
            (epoll::create(epoll::CreateFlags::CLOEXEC)?, None::<Accountant>);
        let watch = |file: BorrowedFd| {
            epoll::add(&news, file, epoll::EventData::new_u64(0), epoll::EventFlags::IN)
        };
        watch(warden.as_fd())?;
        loop {
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&news, PollFlags::IN)], None))?;
            accountant.take_if(|it| it.serve(&networks).is_err());
            let Some(((warrant, order), files)) = warden.receive::<(Warrant, Order)>()? else {
                continue;
            };
            if let Order::Keep = order {
                *kept = files;
                continue;
            } else if let Order::Account(failures) = order {
                watch(accountant.insert(Accountant::new(files, failures)?).device.as_fd())?;
                continue;
            }
            // The sockets' buffers then count as the program's memory.
            let made = once(&mut has_joined, || warrant.join_cgroup()).and_then(|()| match order {
                Order::StandIns(wanted) => stand_ins(&wanted, &mut networks),
                Order::Loops(wanted) => loops(&wanted, &mut networks),
                Order::Dial { name, credentials } => dial_within(files, &name, credentials),
                Order::Answer { name, credentials } => answer(files, &name, credentials),
                Order::Blanks { is_v6, count } => {
                    once(&mut has_network, || enter_new_network(&mut networks))
                        .and_then(|()| (0..count).map(|_| blank(is_v6)).collect())
                }
                Order::Diagnostics => once(&mut has_network, || enter_new_network(&mut networks))
                    .and_then(|()| Ok(vec![Diagnostics::open()?.into()])),
                Order::DiagnosticsOfStandIns(_) => Diagnostics::open().map(|it| vec![it.into()]),
                Order::Keep | Order::Account(_) => unreachable!("it makes nothing"),
            });
            let parcel = made.and_then(|sockets| parcel::pack(&sockets));
            let result = parcel.as_ref().map(drop).map_err(io::Error::to_string);
            warden.send_now(&result, &Vec::from_iter(parcel.iter().map(AsFd::as_fd)))?;
        }
    }
}

fn once(is_done: &mut bool, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    if *is_done { Ok(()) } else { work().map(|()| *is_done = true) }
}

fn blank(is_v6: bool) -> io::Result<OwnedFd> {
    let family = if is_v6 { AddressFamily::INET6 } else { AddressFamily::INET };
    let socket = socket_with(family, SocketType::STREAM, FLAGS, None)?;
    set_socket_reuseaddr(&socket, true)?;
    set_socket_linger(&socket, Some(Duration::ZERO))?;
    Ok(socket)
}

fn stand_ins(wanted: &[Description], networks: &mut Vec<Diagnostics>) -> io::Result<Vec<OwnedFd>> {
    let mut names = wanted.iter().flat_map(|it| [&it.local, &it.peer]);
    if names.any(|it| matches!(it, Name::Ip(_) | Name::Abstract(_))) {
        enter_new_network(networks)?;
    }
    let mut sockets = Vec::new();
    for like in wanted {
        let pair = || match like.local {
            Name::Ip(_) => tcp_pair(like, None),
            _ => PrivateRoot::new()?.enter(|| as_peer(like.credentials, || unix_pair(like))),
        };
        sockets.extend(where_free(pair, || enter_new_network(networks))?);
    }
    Ok(sockets)
}

fn loops(wanted: &[[Description; 2]], networks: &mut Vec<Diagnostics>) -> io::Result<Vec<OwnedFd>> {
    // A program may count on the room that the machine's own loopback gives it.
    let mut enter = || enter_network(networks, &[], LOOPBACK_PACKET_BYTES);
    enter()?;
    let mut sockets = Vec::new();
    for [caller, called] in wanted {
        sockets.extend(where_free(|| tcp_pair(caller, Some(called)), &mut enter)?);
    }
    Ok(sockets)
}

/// Connections that were made on two machines can have the same addresses.
fn where_free(
    pair: impl Fn() -> io::Result<[OwnedFd; 2]>,
    enter_another: impl FnOnce() -> io::Result<()>,
) -> io::Result<[OwnedFd; 2]> {
    let taken = [io::ErrorKind::AddrInUse, io::ErrorKind::AddrNotAvailable];
    match pair() {
        Err(error) if taken.contains(&error.kind()) => enter_another().and_then(|()| pair()),
        made => made,
    }
}

fn dial_within(files: Vec<OwnedFd>, name: &Name, caller: [u32; 3]) -> io::Result<Vec<OwnedFd>> {
    let [socket, root]: [OwnedFd; 2] = files.try_into().map_err(|_| Errno::MFILE)?;
    match PrivateRoot(root).enter(|| as_peer(caller, || dial(&socket, name))) {
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
        _ => Ok(Vec::new()),
    }
}

fn answer(files: Vec<OwnedFd>, name: &Name, server: [u32; 3]) -> io::Result<Vec<OwnedFd>> {
    let [caller]: [OwnedFd; 1] = files.try_into().map_err(|_| Errno::MFILE)?;
    let accept = || join(&caller, unix_socket(SocketType::STREAM, name)?, name);
    Ok(vec![PrivateRoot::new()?.enter(|| as_peer(server, accept))?])
}

fn enter_new_network(networks: &mut Vec<Diagnostics>) -> io::Result<()> {
    enter_network(networks, &SETTINGS, PACKET_BYTES)
}

fn enter_network(
    networks: &mut Vec<Diagnostics>,
    settings: &[(&str, &str)],
    packet_bytes: u32,
) -> io::Result<()> {
    let set = |name, value| fs::write(format!("/proc/sys/net/{name}"), value);
    // SAFETY: this flag leaves the table of descriptors alone.
    let unshare = || unsafe { unshare_unsafe(UnshareFlags::NEWNET) };
    let mut enter = || {
        unshare()?;
        // The `Accountant` lists a network's connections, which is slow in the table that all of the machine's
        // share. A network has its own only if it is made from one with this setting.
        if geteuid().is_root() && set("ipv4/tcp_child_ehash_entries", "4096").is_ok() {
            unshare()?;
        }
        settings.iter().try_for_each(|&(name, value)| set(name, value))?;
        networks.extend(Diagnostics::open());
        let routing = Routing::open()?;
        routing.bring_up_loopback(packet_bytes)?;
        if set("ipv6/ip_nonlocal_bind", "1").is_ok() {
            routing.own_all(libc::AF_INET6).ok();
        }
        routing.own_all(libc::AF_INET)
    };
    enter().map_err(|it| io::Error::other(format!("cannot make a network namespace: {it}")))
}

fn tcp_pair(like: &Description, peer: Option<&Description>) -> io::Result<[OwnedFd; 2]> {
    let bound = |name: &Name, prepare: &dyn Fn(&OwnedFd) -> io::Result<()>| {
        let socket = blank(name.is_v6())?;
        prepare(&socket)?;
        bind(&socket, &name.address()?)?;
        io::Result::Ok(socket)
    };
    let near = bound(&like.local, &|it| like.options.give_early(it))?;
    let listener = match peer {
        Some(peer) => bound(&peer.local, &|it| peer.options.give_early(it))?,
        None => bound(&like.peer.canonical(), &|_| Ok(()))?,
    };
    let far = join(&near, listener, &like.peer)?;
    Ok([near, far])
}

/// The caller must be where both names are free.
fn unix_pair(like: &Description) -> io::Result<[OwnedFd; 2]> {
    let [near, far] = [&like.local, &like.peer].map(|name| unix_socket(like.kind(), name));
    let (mut near, mut far) = (near?, far?);
    if like.peer == Name::None {
        near = join(&far, near, &like.local)?;
    } else {
        far = join(&near, far, &like.peer)?;
    }
    like.options.give_early(&near).map(|()| [near, far])
}

/// Returns the end that `listener` has accepted.
fn join(caller: &OwnedFd, listener: OwnedFd, name: &Name) -> io::Result<OwnedFd> {
    listen(&listener, 1)?;
    dial(caller, name)?;
    await_ready(&listener, PollFlags::IN);
    Ok(accept_with(&listener, FLAGS)?)
}

/// The call is left unfinished, though the socket is connected. So if the program was stopped in a `connect`
/// of its own, and makes that again, it is told of success and not that it is connected already.
pub(super) fn dial(caller: &OwnedFd, name: &Name) -> io::Result<()> {
    match connect(caller, &name.address()?) {
        Err(Errno::INPROGRESS) => await_ready(caller, PollFlags::OUT),
        connected => connected?,
    }
    Ok(rustix::net::getpeername(caller).map(drop)?)
}

fn await_ready(socket: &OwnedFd, ready: PollFlags) {
    retry_on_intr(|| poll(&mut [PollFd::new(socket, ready)], Some(&PATIENCE))).ok();
}

/// Runs `work` with the user and the group that the socket's peer has. Only root can have another's.
fn as_peer<T>([_, uid, gid]: [u32; 3], work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let ours = getegid();
    if !geteuid().is_root() || [uid, gid].contains(&u32::MAX) {
        return work();
    }
    set_thread_res_gid(ours, Gid::from_raw(gid), ours)?;
    let result = Account::of(Uid::from_raw(uid)).and_then(|_account| work());
    set_thread_res_gid(ours, ours, ours)?;
    result
}
