//! What a move is to do with each socket of a held program, or why it cannot.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::event::PollFlags;
use rustix::net::sockopt::{socket_acceptconn, socket_domain, socket_protocol, socket_type};
use rustix::net::{AddressFamily, SocketType, getpeername, ipproto};

use super::description::Name;
use super::netlink::Diagnostics;
use super::options;
use crate::socket_calls::{number, option, readiness, state, tcp_info};
use crate::warden::holdings::{duplicate, field, known_as};
use crate::warden::trace::Thread;

/// A program's sockets, by their inodes, each with one process and descriptor that has it.
pub(in crate::warden) type Listing = BTreeMap<u64, (i32, i32)>;

pub(super) struct Found {
    pub inode: u64,
    pub holder: Thread,
    /// What CRIU calls it.
    pub name: String,
    pub socket: OwnedFd,
}

/// Tells one end of a TCP connection from all others: its network, its address, and its peer's.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ends(Vec<u8>, Name, Name);

impl Ends {
    pub fn of(socket: &OwnedFd) -> Option<Self> {
        let local @ Name::Ip(_) = Name::of(socket).canonical() else { return None };
        Some(Self(Self::network_of(socket), local, Name::of_peer(socket).canonical()))
    }

    pub fn network_of(socket: &OwnedFd) -> Vec<u8> {
        option(socket, libc::SOL_SOCKET, libc::SO_NETNS_COOKIE, 8).unwrap_or_default()
    }

    pub fn of_peer(socket: &OwnedFd) -> Option<Self> {
        Self::of(socket).map(|Self(network, local, peer)| Self(network, peer, local))
    }
}

/// Pairs without names are left to CRIU, which checks that both ends are in the stage.
#[derive(Default)]
pub(super) struct Survey {
    /// The connections that lead out of the stage.
    pub outward: Vec<Found>,
    /// The sockets that are bound to a server's port.
    pub at_port: Vec<Found>,
}

impl Survey {
    pub fn of(listing: &Listing, at_port: &BTreeSet<u64>) -> io::Result<Self> {
        let (mut survey, mut ends) = (Self::default(), BTreeSet::new());
        for (&inode, &(pid, number)) in listing {
            let (holder, socket) = (Thread(pid), duplicate(pid, number)?);
            let info = holder.text(&format!("fdinfo/{number}"));
            let list = match socket_domain(&socket)? {
                _ if at_port.contains(&inode) => Ok(&mut survey.at_port),
                AddressFamily::UNIX => match judge_unix(&socket, inode, &info, listing)? {
                    Ok(false) => continue,
                    verdict => verdict.map(|_| &mut survey.outward),
                },
                AddressFamily::INET | AddressFamily::INET6 => {
                    judge_ip(&socket, &mut ends)?.map(|()| &mut survey.outward)
                }
                _ => Err("has a socket to this machine's kernel, which cannot move".to_owned()),
            };
            let list =
                list.and_then(|list| judge_options(&socket).map(|()| list)).map_err(|why| {
                    io::Error::other(format!("`{}` {why}", holder.text("comm").trim_end()))
                })?;
            list.push(Found { inode, holder, name: known_as(&info, inode), socket });
        }
        Ok(survey)
    }
}

/// An error completes "it ...".
type Verdict<T = ()> = Result<T, String>;

fn judge_options(socket: &OwnedFd) -> Verdict {
    // SAFETY: the call takes two numbers.
    let has_owner = unsafe { libc::fcntl(socket.as_raw_fd(), libc::F_GETOWN) } != 0;
    let uncarried = options::uncarried(socket).or(has_owner.then_some("F_SETOWN"));
    uncarried.map_or(Ok(()), |it| Err(format!("uses {it} on a socket, which cannot move")))
}

/// `earlier` has the connections that have passed so far.
fn judge_ip(socket: &OwnedFd, earlier: &mut BTreeSet<Ends>) -> io::Result<Verdict> {
    let (local, peer, info) = (Name::of(socket), Name::of_peer(socket), tcp_info(socket));
    let was_connected = info.tcpi_bytes_acked > 0 || info.tcpi_bytes_received > 0;
    let why = match info.tcpi_state {
        _ if socket_protocol(socket)? != Some(ipproto::TCP) => "which is not for TCP",
        _ if socket_type(socket)? != SocketType::STREAM => "which is not for TCP",
        state::LISTEN => {
            "where callers look for it on this machine; a server moves under `serve --port`"
        }
        state::SYN_SENT | state::SYN_RECEIVED => "and can move once that has connected",
        state::CLOSED if !was_connected || peer == Name::None => {
            "and can move once it has connected or closed that"
        }
        _ if matches!(peer, Name::Ip(SocketAddr::V6(it)) if it.scope_id() != 0) => {
            "which is an address on one of this machine's links"
        }
        _ if Ends::of_peer(socket).is_some_and(|peer| earlier.contains(&peer)) => {
            "whose peer is in its own stage; a Unix socket in $TMPDIR would move"
        }
        _ => {
            earlier.extend(Ends::of(socket));
            return Ok(Ok(()));
        }
    };
    Ok(Err(format!("has a network socket at {local}, {why}")))
}

/// Says whether it leads out of the stage.
fn judge_unix(
    socket: &OwnedFd,
    inode: u64,
    info: &str,
    all: &Listing,
) -> io::Result<Verdict<bool>> {
    let (local, peer) = (Name::of(socket), Name::of_peer(socket));
    if (&local, &peer) == (&Name::None, &Name::None) {
        return judge_queue(socket, info).map(|it| it.map(|()| false));
    }
    let is_open_to_all = socket_type(socket)? == SocketType::DGRAM && local != Name::None;
    Ok(if socket_acceptconn(socket)? || getpeername(socket).is_err() || is_open_to_all {
        Err(format!(
            "listens on the Unix socket {local}, where callers look for it on this machine"
        ))
    } else if Diagnostics::open()?.peer(inode)?.is_some_and(|peer| all.contains_key(&peer)) {
        Err(format!("is connected to the Unix socket {peer} in its own stage, which cannot move"))
    } else if has_descriptors(info) {
        Err("has descriptors waiting in a socket; it can move once it has read them".to_owned())
    } else {
        Ok(true)
    })
}

fn has_descriptors(info: &str) -> bool {
    field(info, "scm_fds:").is_some_and(|count| count != "0")
}

/// Descriptors on their way escape every other check, and CRIU drops all that follows an empty message.
/// It peeks at the queue, which moves the place for peeking, and it restores an urgent byte as an ordinary one.
fn judge_queue(socket: &OwnedFd, info: &str) -> io::Result<Verdict> {
    let ready = readiness(socket) - PollFlags::OUT;
    let peeks = number(socket, libc::SOL_SOCKET, libc::SO_PEEK_OFF).is_ok_and(|it| it >= 0);
    let has_any = ready == PollFlags::IN || rustix::io::ioctl_fionread(socket)? > 0;
    let why = if peeks || ready.contains(PollFlags::PRI) {
        "has an urgent byte waiting in a pair of sockets, or has set SO_PEEK_OFF on one; it can move \
         once it has read that, or closed the socket"
    } else if ready.contains(PollFlags::ERR) {
        // CRIU would take the error as it peeks at the queue, and the program would then read a clean end.
        "has an error waiting in a pair of sockets; it can move once it has read that, or closed the \
         socket"
    } else if has_descriptors(info) || has_any && socket_type(socket)? != SocketType::STREAM {
        "has messages or descriptors waiting in a pair of sockets; it can move once it has read them"
    } else {
        return Ok(Ok(()));
    };
    Ok(Err(why.to_owned()))
}
