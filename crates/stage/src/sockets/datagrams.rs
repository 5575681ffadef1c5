//! Sockets for datagrams to which no answer can come, or is wanted. The target makes each again in its machine's network.
//!
//! A Unix socket without a name and a UDP socket without a port can get nothing. Nothing shows whether one with a port
//! awaits an answer, which would go to the old machine. So that moves only on its user's word, `Plan::one_way_udp`.

use std::ffi::{OsStr, OsString};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use rustix::event::PollFlags;
use rustix::fs::fstat;
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::sockopt::socket_domain;
use rustix::net::{
    AddressFamily, Shutdown, SocketAddrUnix, SocketFlags, SocketType, bind, connect, shutdown,
    socket_with,
};
use serde::{Deserialize, Serialize};

use super::contacts::{Address, SYSTEM_LOG};
use super::description::{Description, Name};
use super::inside::make_as_user;
use super::local::{NAME_SERVERS_PORT, machine};
use super::netlink::Diagnostics;
use super::options::DatagramOptions;
use super::private_root::{PrivateRoot, unix_socket};
use super::socket_calls::{cookie, is_unix, network_of, option, readiness};
use super::survey::Found;
use crate::supervisor::Warden;
use crate::supervisor::user::User;

const SIOCGSTAMP: libc::Ioctl = 0x8906;

#[derive(Serialize, Deserialize)]
pub(super) struct Sender {
    /// What CRIU calls it.
    pub name: String,
    description: Description,
    options: DatagramOptions,
    /// Only a Unix socket that is connected has one.
    server: Option<Server>,
    has_shut_reading: bool,
    has_shut_writing: bool,
}

#[derive(Serialize, Deserialize)]
enum Server {
    /// The next send is to fail, since only that makes a program connect again.
    Closed,
    /// Each machine has its own, as for a program that connects after a move.
    Log,
    /// The target must have this very socket. `path` is `None` for an abstract name.
    Same { machine: String, cookie: u64, path: Option<OsString> },
}

impl Warden {
    pub(super) fn save_sender(
        &self,
        Found { name, socket, holder, .. }: Found,
    ) -> io::Result<Sender> {
        let save = || {
            let (description, family) = (Description::of(&socket)?, socket_domain(&socket)?);
            let new = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
            if network_of(&socket) != network_of(&new) {
                return Err(io::Error::other("which is in a network of its own"));
            }
            let (is_unix, has_peer) =
                (family == AddressFamily::UNIX, description.peer != Name::None);
            let server = if is_unix {
                has_peer
                    .then(|| Server::of(&socket, &description.peer, holder.0, &self.user))
                    .transpose()?
            } else {
                check_udp(&socket, &description, self.sockets.has_one_way_udp).map(|()| None)?
            };
            Ok(Sender {
                options: DatagramOptions::of(&socket, &new)?,
                has_shut_reading: readiness(&socket).contains(PollFlags::RDHUP),
                has_shut_writing: (is_unix || has_peer) && has_shut_writing(&socket),
                name,
                description,
                server,
            })
        };
        save().map_err(|why| {
            let (program, to) = (holder.text("comm"), Name::of_peer(&socket));
            let place = match to {
                Name::None if is_unix(&socket) => "Unix socket for datagrams".to_owned(),
                Name::None => format!("network socket at {}", Name::of(&socket)),
                _ => format!("socket for datagrams to {to}"),
            };
            io::Error::other(format!("`{}` has a {place}, {why}", program.trim_end()))
        })
    }

    pub(super) fn restore_sender(&mut self, saved: &Sender) -> io::Result<OwnedFd> {
        let (like, server) = (&saved.description, &saved.server);
        let path = match server {
            Some(Server::Log) => Some(Path::new(SYSTEM_LOG)),
            Some(Server::Same { path, .. }) => path.as_deref().map(Path::new),
            _ => None,
        };
        let address = |socket: &OwnedFd| {
            saved.options.give(socket)?;
            Ok(match (path, &like.local) {
                _ if matches!(server, Some(Server::Closed)) => Ok(()),
                // The whole path may be too long for an address.
                (Some(path), _) => {
                    path.parent().map_or(Ok(()), env::set_current_dir)?;
                    connect(socket, &SocketAddrUnix::new(path.file_name().unwrap_or_default())?)
                }
                _ if like.peer != Name::None => connect(socket, &like.peer.address()?),
                (_, Name::Ip(it)) if it.port() != 0 => bind(socket, &SocketAddr::new(it.ip(), 0)),
                _ => Ok(()),
            }?)
        };
        let unreachable = |why: &dyn std::fmt::Display| {
            io::Error::other(format!(
                "it sends datagrams to {}, and on the target {why}",
                like.peer
            ))
        };
        let is_another = || unreachable(&"that would be another server");
        if matches!(server, Some(Server::Same { machine: its, .. }) if *its != machine()?) {
            return Err(is_another());
        }
        let socket = make_as_user(like, &self.user, address)
            .map_err(|error| unreachable(&format!("that fails: {error}")))?;
        match server {
            Some(Server::Closed) => PrivateRoot::new()?.enter(|| {
                let _server = unix_socket(SocketType::DGRAM, &like.peer)?;
                Ok(connect(&socket, &like.peer.address()?)?)
            })?,
            Some(Server::Same { cookie, .. }) => {
                let kernel = Diagnostics::open()?;
                let peer = kernel.peer(fstat(&socket)?.st_ino)?.ok_or_else(is_another)?;
                (kernel.cookie(peer)? == Some(*cookie)).then_some(()).ok_or_else(is_another)?;
                // It can still pass descriptors to that server.
                let named = || Address::Abstract(like.peer.to_string());
                self.sockets
                    .contacts
                    .servers
                    .insert(kernel.file(peer)?.map_or_else(named, Address::File));
            }
            Some(Server::Log) | None => {}
        }
        for (is_shut, side) in
            [(saved.has_shut_reading, Shutdown::Read), (saved.has_shut_writing, Shutdown::Write)]
        {
            // This fails, and takes effect, for a UDP socket without a peer.
            is_shut.then(|| shutdown(&socket, side));
        }
        self.sockets.unheard.on_carried(cookie(&socket)?);
        like.complete(&socket, &self.user).map(|()| socket)
    }
}

impl Server {
    /// `name` is the one that it has bound, which may count from another directory than its caller's.
    fn of(socket: &OwnedFd, name: &Name, holder: i32, user: &User) -> io::Result<Self> {
        let (kernel, unknown) =
            (Diagnostics::open()?, || io::Error::other("whose server this node cannot find again"));
        if has_waiting(socket) {
            return Err(io::Error::other(
                "in which something waits; it can move once it has read that",
            ));
        }
        let Some(peer) = kernel.peer(fstat(socket)?.st_ino)? else {
            // A closed server's abstract name could only be imitated in the machine's own network.
            let why = "whose server has closed; it can move once a send has told it so";
            return matches!(name, Name::Path(_))
                .then_some(Self::Closed)
                .ok_or(io::Error::other(why));
        };
        let (cookie, file) = (kernel.cookie(peer)?.ok_or_else(unknown)?, kernel.file(peer)?);
        let is_its = |path: &Path| {
            user.with_file_rights(|| path.metadata())
                .is_ok_and(|it| Some((it.dev(), it.ino())) == file)
        };
        let path = match name {
            Name::Path(_) if is_its(SYSTEM_LOG.as_ref()) => return Ok(Self::Log),
            Name::Path(path) => {
                let directory: PathBuf = fs::read_link(format!("/proc/{holder}/cwd"))?;
                let path = Some(directory.join(OsStr::from_bytes(path))).filter(|it| is_its(it));
                Some(path.ok_or_else(unknown)?.into())
            }
            _ => None,
        };
        Ok(Self::Same { machine: machine()?, cookie, path })
    }
}

fn check_udp(socket: &OwnedFd, like: &Description, is_one_way: bool) -> io::Result<()> {
    let Name::Ip(local) = like.local else { return Err(Errno::INVAL.into()) };
    let peer = if let Name::Ip(it) = like.peer { Some(it) } else { None };
    let memory = option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, 32)?;
    let uses = |what: i32| memory.as_chunks::<4>().0[what as usize] != [0; 4];
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")?;
    let bounds = Vec::from_iter(range.split_whitespace().flat_map(str::parse::<u16>));
    let is_chosen = local.port() != 0
        && !matches!(bounds[..], [low, high] if (low..=high).contains(&local.port()));
    let why = if is_chosen || peer.is_none() && !local.ip().is_unspecified() {
        "where senders look for it on this machine"
    } else if uses(libc::SK_MEMINFO_OPTMEM) {
        "which has joined a group, or has other state in this machine's kernel"
    } else if local.port() == 0 && !uses(libc::SK_MEMINFO_RMEM_ALLOC) {
        return Ok(());
    } else if peer.is_some_and(|it| it.port() == NAME_SERVERS_PORT) {
        "and can move once it has looked that name up"
    } else if !is_one_way {
        "to which an answer may be on its way; it moves with `--one-way-udp` if it only sends, as to statsd"
    } else if has_received(socket) {
        "which has got datagrams, and would miss later ones"
    } else if matches!(peer, Some(SocketAddr::V6(it)) if it.scope_id() != 0) {
        "which is an address on one of this machine's links"
    } else if peer.is_some_and(|it| source_towards(it, like).ok() != Some(local.ip())) {
        "and is bound to an address of this machine, by which its server may know it"
    } else if uses(libc::SK_MEMINFO_WMEM_ALLOC) {
        "and can move once its last datagram has left the machine"
    } else {
        return Ok(());
    };
    Err(io::Error::other(why))
}

/// The address that the kernel gives a socket which is not bound. Nothing else shows whether the program has chosen one.
fn source_towards(peer: SocketAddr, like: &Description) -> io::Result<IpAddr> {
    let family = if peer.is_ipv6() { AddressFamily::INET6 } else { AddressFamily::INET };
    let probe = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    like.options.give(&probe)?;
    connect(&probe, &peer)?;
    Ok(UdpSocket::from(probe).local_addr()?.ip())
}

/// A datagram or an error. A socket that is shut down for reading always looks readable.
pub(super) fn has_waiting(socket: &OwnedFd) -> bool {
    let ready = readiness(socket);
    ready.contains(PollFlags::ERR)
        || ready & (PollFlags::IN | PollFlags::RDHUP) == PollFlags::IN
        || ioctl_fionread(socket) != Ok(0)
}

/// The kernel has a time for the last datagram that was read, if there has been one.
fn has_received(socket: &OwnedFd) -> bool {
    let mut time = [0_i64; 2];
    readiness(socket) & (PollFlags::IN | PollFlags::RDHUP) == PollFlags::IN
        // SAFETY: the kernel writes one `timeval`.
        || unsafe { libc::ioctl(socket.as_raw_fd(), SIOCGSTAMP, &raw mut time) } == 0
}

/// A send of a byte that cannot be read fails in any case, but for a shutdown first. The error of an earlier
/// datagram comes before both, and is an answer like any other.
fn has_shut_writing(socket: &OwnedFd) -> bool {
    let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
    // SAFETY: the kernel checks the address.
    let send = || unsafe { libc::send(socket.as_raw_fd(), std::ptr::null(), 1, flags) };
    (0..2).any(|_| send() < 0 && io::Error::last_os_error().kind() == io::ErrorKind::BrokenPipe)
}
