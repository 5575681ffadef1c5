//! All that a program can find out about one of its sockets, but for the bytes in it.

use std::net::{SocketAddr, SocketAddrV6};
use std::os::fd::OwnedFd;
use std::{fmt, io};

use bytes::Buf;
use rustix::fs::{OFlags, fchown, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;
use rustix::net::addr::SocketAddrArg;
use rustix::net::sockopt::socket_type;
use rustix::net::{SocketAddrAny, SocketAddrUnix, SocketType, getpeername, getsockname};
use serde::{Deserialize, Serialize};

use super::options::Options;
use super::socket_calls::option;
use crate::supervisor::user::User;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Description {
    kind: u32,
    pub local: Name,
    pub peer: Name,
    /// The process, the user and the group that `SO_PEERCRED` gives.
    pub credentials: [u32; 3],
    pub options: Options,
    flags: u32,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Name {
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
            flags: fcntl_getfl(socket)?.bits(),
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
        let flags = OFlags::from_bits_retain(self.flags) & (OFlags::NONBLOCK | OFlags::APPEND);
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
            Some(Self::parse(&name))
        };
        getpeername(socket).ok().flatten().map(Self::from).or_else(of_ended).unwrap_or(Self::None)
    }

    /// Reads a `sockaddr` as the kernel would. It may be a program's, with anything after its path.
    pub fn parse(bytes: &[u8]) -> Self {
        let Some((&family, mut rest)) = bytes.split_first_chunk() else { return Self::None };
        match (u16::from_ne_bytes(family).into(), rest) {
            (libc::AF_INET, _) if rest.len() >= 6 => {
                let port = rest.get_u16();
                Self::Ip((rest.get_u32().to_be_bytes(), port).into())
            }
            (libc::AF_INET6, _) if rest.len() >= 22 => {
                let (port, _flow, address) = (rest.get_u16(), rest.get_u32(), rest.get_u128());
                let scope = rest.try_get_u32_ne().unwrap_or(0);
                Self::Ip(SocketAddrV6::new(address.into(), port, 0, scope).into())
            }
            (libc::AF_UNIX, [0, name @ ..]) => Self::Abstract(name.to_vec()),
            (libc::AF_UNIX, [_, ..]) => {
                Self::Path(rest.iter().copied().take_while(|&byte| byte != 0).collect())
            }
            _ => Self::None,
        }
    }

    /// By which a user knows the connection.
    pub fn of_either(socket: &OwnedFd) -> Self {
        Some(Self::of_peer(socket))
            .filter(|it| *it != Self::None)
            .unwrap_or_else(|| Self::of(socket))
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
        let (start, size) = (address.as_ptr().cast(), address.addr_len() as usize);
        // SAFETY: that much of it is initialized.
        Self::parse(unsafe { std::slice::from_raw_parts(start, size) })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_programs_address_may_be_cut_short_or_have_rubbish_after_its_path() {
        let parse = |family: i32, rest: &[u8]| {
            Name::parse(&[&(family as u16).to_ne_bytes(), rest].concat()).to_string()
        };
        assert_eq!(parse(libc::AF_UNIX, b"redis.sock\0UUU"), "redis.sock");
        assert_eq!(parse(libc::AF_UNIX, b"redis.sock"), "redis.sock");
        assert_eq!(parse(libc::AF_INET, &[0, 80, 10, 0, 0, 1]), "10.0.0.1:80");
        assert_eq!(parse(libc::AF_INET6, &[0, 80, 10]), Name::None.to_string());
    }
}
