//! What a move is to do with each socket of a held program, or why it cannot.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::event::PollFlags;
use rustix::net::sockopt::{socket_acceptconn, socket_domain, socket_protocol, socket_type};
use rustix::net::{AddressFamily, SocketType, getpeername, ipproto};

use super::datagrams::has_waiting;
use super::description::Name;
use super::netlink::Diagnostics;
use super::socket_calls::{Ends, number, readiness, state, tcp_info};
use super::{Sockets, options};
use crate::moving::holdings::{duplicate, field, known_as};
use driftline_twin::trace::Thread;

const F_GETSIG: i32 = 11;

/// A program's sockets, by their inodes, each with one process and descriptor that has it.
pub(crate) type Listing = BTreeMap<u64, (i32, i32)>;

pub(super) struct Found {
    pub inode: u64,
    pub holder: Thread,
    /// What CRIU calls it.
    pub name: String,
    pub socket: OwnedFd,
}

/// Pairs without names are left to CRIU, which checks that both ends are in the stage.
#[derive(Default)]
pub(super) struct Survey {
    /// The connections that lead out of the stage.
    pub outward: Vec<Found>,
    /// The sockets that are bound to a server's port.
    pub at_port: Vec<Found>,
    /// Those at the plan's Unix paths, with their places among those.
    pub declared: Vec<(usize, Bound)>,
    pub controls: Vec<Bound>,
    pub in_tmpdir: Vec<Bound>,
    /// The Unix connections that have both ends in the stage.
    pub pairs: Vec<[Found; 2]>,
    /// The TCP connections that have.
    pub loops: Vec<[Found; 2]>,
    pub unused: Vec<Found>,
    /// UDP sockets, and Unix ones for datagrams that have no name. `datagrams` judges them further.
    pub senders: Vec<Found>,
    /// Those whose peers have yet to be looked at.
    halves: BTreeMap<u64, Found>,
    tcp_ends: BTreeMap<Ends, u64>,
}

/// A Unix socket that has a path and no peer.
pub(super) struct Bound {
    pub found: Found,
    /// The inode of its file, if that is in `TMPDIR`.
    pub file: Option<u64>,
    /// `None` unless it listens.
    pub backlog: Option<u32>,
}

impl Survey {
    /// `scratch` is where the stage's own file system is mounted.
    pub fn of(listing: &Listing, known: &Sockets, scratch: &Path) -> io::Result<Self> {
        let mut survey = Self::default();
        for (&inode, &(pid, number)) in listing {
            let (holder, socket) = (Thread(pid), duplicate(pid, number)?);
            let (info, family) =
                (holder.text(&format!("fdinfo/{number}")), socket_domain(&socket)?);
            let is_nameless =
                (Name::of(&socket), Name::of_peer(&socket)) == (Name::None, Name::None);
            let has_reset =
                readiness(&socket).contains(PollFlags::ERR) && getpeername(&socket).is_ok();
            let found = Found { inode, holder, name: known_as(&info, inode), socket };
            let verdict = match family {
                AddressFamily::UNIX if is_nameless && is_lone_sender(&found.socket) => {
                    survey.senders.push(found);
                    Ok(())
                }
                AddressFamily::UNIX if is_nameless => judge_queue(&found.socket, &info)?,
                _ if let Err(why) = judge_options(&found.socket) => Err(why),
                // A reset comes behind a descriptor of the supervisor's, and is the truer reason.
                _ if has_descriptors(&info) && !has_reset => {
                    Err("has descriptors waiting in a socket; it can move once it has read them"
                        .into())
                }
                AddressFamily::UNIX if getpeername(&found.socket).is_ok() => {
                    survey.add_unix_connection(found, listing)?
                }
                AddressFamily::UNIX => survey.add_bound(found, known, scratch)?,
                AddressFamily::INET | AddressFamily::INET6 => survey.add_ip(found, known)?,
                _ => Err("has a socket to this machine's kernel, which cannot move".to_owned()),
            };
            verdict.map_err(|why| {
                io::Error::other(format!("`{}` {why}", holder.text("comm").trim_end()))
            })?;
        }
        Ok(survey)
    }

    fn add_ip(&mut self, found: Found, known: &Sockets) -> io::Result<Verdict> {
        let is_tcp = tcp_info(&found.socket).tcpi_state != 0
            && socket_protocol(&found.socket)? == Some(ipproto::TCP);
        let list = match Name::of(&found.socket) {
            _ if socket_type(&found.socket)? == SocketType::DGRAM
                && socket_protocol(&found.socket)? == Some(ipproto::UDP) =>
            {
                &mut self.senders
            }
            _ if known.port.as_ref().is_some_and(|it| it.has(&found.socket)) => &mut self.at_port,
            Name::Ip(it) if it.port() == 0 && it.ip().is_unspecified() && is_tcp => {
                &mut self.unused
            }
            _ if let Err(why) = judge_ip(&found.socket)? => return Ok(Err(why)),
            _ if let Some(inode) =
                Ends::of_peer(&found.socket).and_then(|it| self.tcp_ends.get(&it))
                && let Some(index) = self.outward.iter().position(|it| it.inode == *inode) =>
            {
                self.loops.push([self.outward.remove(index), found]);
                return Ok(Ok(()));
            }
            _ => {
                self.tcp_ends.extend(Ends::of(&found.socket).map(|it| (it, found.inode)));
                &mut self.outward
            }
        };
        list.push(found);
        Ok(Ok(()))
    }

    fn add_unix_connection(&mut self, found: Found, listing: &Listing) -> io::Result<Verdict> {
        let names = [Name::of(&found.socket), Name::of_peer(&found.socket)];
        let is_datagram = socket_type(&found.socket)? == SocketType::DGRAM;
        if is_datagram && names[0] != Name::None {
            return Ok(Err(listens_here(&names[0])));
        } else if is_datagram {
            self.senders.push(found);
            return Ok(Ok(()));
        } else if readiness(&found.socket).contains(PollFlags::ERR) {
            return Ok(Err(
                "has an error waiting in a Unix socket; it can move once it has read that".into(),
            ));
        }
        match Diagnostics::open()?.peer(found.inode)?.filter(|it| listing.contains_key(it)) {
            None => self.outward.push(found),
            Some(_) if names.iter().any(|it| matches!(it, Name::Abstract(_))) => {
                let name = Name::of_either(&found.socket);
                return Ok(Err(format!(
                    "is connected to its own stage at {name}, which cannot move"
                )));
            }
            Some(peer) => match self.halves.remove(&peer) {
                Some(other) => self.pairs.push([found, other]),
                None => _ = self.halves.insert(found.inode, found),
            },
        }
        Ok(Ok(()))
    }

    fn add_bound(&mut self, found: Found, known: &Sockets, scratch: &Path) -> io::Result<Verdict> {
        let (name, kernel) = (Name::of(&found.socket), Diagnostics::open()?);
        let (Name::Path(path), false) = (&name, socket_type(&found.socket)? == SocketType::DGRAM)
        else {
            return Ok(Err(listens_here(&name)));
        };
        let (listens, ours) = (socket_acceptconn(&found.socket)?, scratch.metadata()?.dev());
        let file = kernel.file(found.inode)?.filter(|it| it.0 == ours).map(|it| it.1);
        let is_called = listens && readiness(&found.socket).contains(PollFlags::IN);
        let declared = known.declared.iter().position(|it| it.has(&found.socket));
        let bound =
            Bound { file, backlog: kernel.backlog(found.inode)?.filter(|_| listens), found };
        if let Some(index) = declared {
            self.declared.push((index, bound));
        } else if file.is_some() || path.starts_with(scratch.as_os_str().as_encoded_bytes()) {
            self.in_tmpdir.push(bound);
        } else if listens && known.port.is_some() {
            self.controls.push(bound);
        } else {
            return Ok(Err(listens_here(&name)));
        }
        let why = || format!("has yet to accept a caller at {name}, and can move once it has");
        Ok(if is_called { Err(why()) } else { Ok(()) })
    }
}

/// For a Unix socket without a name. Any other has a peer from `socketpair`, or something that `judge_queue` must see.
fn is_lone_sender(socket: &OwnedFd) -> bool {
    socket_type(socket) == Ok(SocketType::DGRAM)
        && getpeername(socket).is_err()
        && !has_waiting(socket)
        && judge_options(socket).is_ok()
}

fn listens_here(name: &Name) -> String {
    format!(
        "listens on the Unix socket {name}, where callers look for it on this machine; a stream moves in \
         the private $TMPDIR of `--tmp=own`, or with `--listen-unix`"
    )
}

/// An error completes "it ...".
type Verdict<T = ()> = Result<T, String>;

fn judge_options(socket: &OwnedFd) -> Verdict {
    // SAFETY: the call takes two numbers.
    let ask = |what| unsafe { libc::fcntl(socket.as_raw_fd(), what) };
    let signals = ask(libc::F_GETOWN) | ask(F_GETSIG) | ask(libc::F_GETFL) & libc::O_ASYNC != 0;
    let uncarried =
        options::uncarried(socket).or(signals.then_some("F_SETOWN, F_SETSIG or O_ASYNC"));
    uncarried.map_or(Ok(()), |it| Err(format!("uses {it} on a socket, which cannot move")))
}

fn judge_ip(socket: &OwnedFd) -> io::Result<Verdict> {
    let (local, peer, info) = (Name::of(socket), Name::of_peer(socket), tcp_info(socket));
    let was_connected = info.tcpi_bytes_acked > 0 || info.tcpi_bytes_received > 0;
    let why = match info.tcpi_state {
        _ if socket_protocol(socket)? != Some(ipproto::TCP) => {
            "which is neither for TCP nor for UDP"
        }
        _ if socket_type(socket)? != SocketType::STREAM => "which is neither for TCP nor for UDP",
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
        _ if local == peer => "which is its own peer",
        _ => return Ok(Ok(())),
    };
    Ok(Err(format!("has a network socket at {local}, {why}")))
}

pub(super) fn has_descriptors(info: &str) -> bool {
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
