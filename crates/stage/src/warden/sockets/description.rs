//! All that a program can find out about one of its sockets, but for the bytes in it.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::{fmt, io};

use rustix::fs::{OFlags, fchown, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;
use rustix::net::addr::SocketAddrArg;
use rustix::net::sockopt::socket_type;
use rustix::net::{SocketAddrAny, SocketAddrUnix, SocketType, getpeername, getsockname};
use serde::{Deserialize, Serialize};

use super::options::Options;
use crate::socket_calls::option;
use crate::warden::user::User;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Description {
    kind: u32,
    pub local: Name,
    pub peer: Name,
    /// The process, the user and the group that `SO_PEERCRED` gives.
    pub credentials: [u32; 3],
    pub options: Options,
    is_nonblocking: bool,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Name {
    None,
    Ip(SocketAddr),
    Path(Vec<u8>),
    Abstract(Vec<u8>),
}

impl Description {
    pub fn of(socket: &OwnedFd) -> io::Result<Self> {
        let credentials = option(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, 12)?;
        let credentials = credentials.as_chunks().0.try_into().unwrap_or([[0; 4]; 3]);
        Ok(Self {
            kind: socket_type(socket)?.as_raw(),
            local: Name::of(socket),
            peer: Name::of_peer(socket),
            credentials: credentials.map(u32::from_ne_bytes),
            options: Options::of(socket),
            is_nonblocking: fcntl_getfl(socket)?.contains(OFlags::NONBLOCK),
        })
    }

    pub fn bound_to(self, local: Name) -> Self {
        Self { local, ..self }
    }

    pub fn kind(&self) -> SocketType {
        SocketType::from_raw(self.kind)
    }

    /// For a socket that has its addresses and its bytes.
    pub fn complete(&self, socket: &OwnedFd, user: &User) -> io::Result<()> {
        self.options.give(socket)?;
        fchown(socket, user.ids().0, user.ids().1)?;
        let flags = if self.is_nonblocking { OFlags::NONBLOCK } else { OFlags::empty() };
        Ok(fcntl_setfl(socket, flags)?)
    }
}

impl Name {
    pub fn of(socket: &OwnedFd) -> Self {
        getsockname(socket).map_or(Self::None, Self::from)
    }

    /// Also of a TCP connection that has ended.
    pub fn of_peer(socket: &OwnedFd) -> Self {
        let of_ended = || {
            let size = getsockname(socket).ok()?.addr_len();
            let name = option(socket, libc::SOL_SOCKET, libc::SO_PEERNAME, size as usize).ok()?;
            // SAFETY: the kernel has written an address of that length, which is read as bytes.
            Some(unsafe { SocketAddrAny::read(name.as_ptr().cast(), name.len() as u32) })
        };
        getpeername(socket).ok().flatten().or_else(of_ended).map_or(Self::None, Self::from)
    }

    /// An IPv4 address as such, even if an IPv6 socket has it.
    pub fn canonical(&self) -> Self {
        match self {
            Self::Ip(it) => Self::Ip(SocketAddr::new(it.ip().to_canonical(), it.port())),
            other => other.clone(),
        }
    }

    pub fn is_v6(&self) -> bool {
        matches!(self, Self::Ip(SocketAddr::V6(_)))
    }

    pub fn address(&self) -> io::Result<SocketAddrAny> {
        Ok(match self {
            Self::None => return Err(Errno::INVAL.into()),
            Self::Ip(address) => address.as_any(),
            Self::Path(path) => SocketAddrUnix::new(&path[..])?.as_any(),
            Self::Abstract(name) => SocketAddrUnix::new_abstract_name(name)?.as_any(),
        })
    }
}

impl From<SocketAddrAny> for Name {
    fn from(address: SocketAddrAny) -> Self {
        if let Ok(address) = SocketAddr::try_from(address.clone()) {
            return Self::Ip(address);
        }
        let Ok(address) = SocketAddrUnix::try_from(address) else { return Self::None };
        match (address.abstract_name(), address.path_bytes()) {
            (Some(name @ [_, ..]), _) => Self::Abstract(name.to_vec()),
            (_, Some(path @ [_, ..])) => Self::Path(path.to_vec()),
            _ => Self::None,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::None => write!(f, "a socket without a name"),
            Self::Ip(address) => write!(f, "{address}"),
            Self::Path(path) => write!(f, "{}", String::from_utf8_lossy(path)),
            Self::Abstract(name) => write!(f, "@{}", String::from_utf8_lossy(name)),
        }
    }
}
