//! The sockets from `socketpair` that have no end outside the stage. All other sockets are the warden's.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::event::PollFlags;
use rustix::net::sockopt::{
    set_socket_recv_buffer_size, set_socket_send_buffer_size, socket_recv_buffer_size,
    socket_send_buffer_size, socket_type,
};
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, Shutdown, SocketAddrAny, SocketFlags, SocketType,
    getpeername, getsockname, recv, send, shutdown, socketpair,
};
use serde::{Deserialize, Serialize};

use super::descriptors::F_GETSIG;
use super::{number, readiness, refusal, require};
use crate::procfs::duplicate;
use crate::puppets::Puppets;
use crate::script::Script;
use crate::trace::Thread;
use crate::{Original, Site, args};

/// The options that differ between any two sockets, are carried, or change something when they are read.
const UNCOMPARED: [i32; 9] = [
    libc::SO_ERROR,
    libc::SO_SNDBUF,
    libc::SO_RCVBUF,
    libc::SO_PEERCRED,
    libc::SO_PEERGROUPS,
    libc::SO_PEERPIDFD,
    libc::SO_MEMINFO,
    libc::SO_COOKIE,
    libc::SO_BUF_LOCK,
];
/// Well above the highest that Linux has.
const OPTIONS_MAX: i32 = 127;
const F_SETSIG: i32 = 10;
const F_SETOWN_EX: i32 = 15;
const F_GETOWN_EX: i32 = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Pair {
    /// The process that `SO_PEERCRED` names, unless that has ended.
    maker: Thread,
    kind: u32,
    /// Only one, if the other has been closed.
    ends: Vec<End>,
}

#[derive(Serialize, Deserialize)]
struct End {
    name: String,
    unread: Vec<u8>,
    gets_no_more: bool,
    /// For sending and for receiving.
    buffer_bytes: [usize; 2],
    /// Whom it signals, as a `struct f_owner_ex`, and with what.
    owner: [i32; 2],
    signal: i32,
}

/// A socket that the warden does not provide.
pub(super) struct Found {
    pub holder: (Thread, i32),
    pub inode: u64,
    pub name: String,
    /// Its `fdinfo`.
    pub info: String,
}

impl Pair {
    pub fn read_all(original: &impl Original, mut sockets: Vec<Found>) -> io::Result<Vec<Self>> {
        let mut pairs = Vec::new();
        while let Some(found) = sockets.pop() {
            let (process, (end, socket)) = (found.holder.0, End::read(&found)?);
            let mut ends = vec![end];
            if let Some(peer) = original.peer_of(found.inode)? {
                let other = sockets.iter().position(|it| it.inode == peer);
                let other = other
                    .ok_or_else(|| refusal(process, "has a socket that leads out of the stage"))?;
                ends.push(End::read(&sockets.swap_remove(other))?.0);
            }
            let credentials = option(&socket, libc::SO_PEERCRED).unwrap_or_default();
            let maker = Some(Thread(credentials[0])).filter(|it| it.mask().is_some());
            let kind = socket_type(&socket)?.as_raw();
            pairs.push(Self { maker: maker.unwrap_or(process), kind, ends });
        }
        Ok(pairs)
    }

    /// Returns each end with its name. The maker's own descriptors go when it is given its table.
    pub fn make(&self, twin: &Puppets, site: &mut dyn Site) -> io::Result<Vec<(String, OwnedFd)>> {
        let mut script = Script::default();
        let numbers = script.room(8);
        script.call(libc::SYS_socketpair, args![libc::AF_UNIX, self.kind, 0, numbers]);
        // The kernel sends each signal with the rights of whoever has set the owner.
        for (end, at) in self.ends.iter().zip([0, 4]) {
            let socket = numbers.at(at).load();
            let owner = script.bytes(end.owner.map(i32::to_ne_bytes).as_flattened());
            script.call(libc::SYS_fcntl, args![socket, F_SETOWN_EX, owner]);
            script.call(libc::SYS_fcntl, args![socket, F_SETSIG, end.signal]);
        }
        let [both] = twin.run(self.maker, &script, site)?.words(numbers);
        let [one, other] = [both, both >> 32].map(|it| duplicate(self.maker.0, it as i32));
        let sockets = [one?, other?];
        for (end, socket) in self.ends.iter().zip(&sockets) {
            if buffer_bytes(socket)? != end.buffer_bytes {
                // The kernel doubles what it is given.
                set_socket_send_buffer_size(socket, end.buffer_bytes[0] / 2)?;
                set_socket_recv_buffer_size(socket, end.buffer_bytes[1] / 2)?;
            }
        }
        for ((end, socket), peer) in self.ends.iter().zip(&sockets).zip(sockets.iter().rev()) {
            let fits = buffer_bytes(socket)? == end.buffer_bytes
                && (end.unread.is_empty()
                    || send(peer, &end.unread, SendFlags::DONTWAIT) == Ok(end.unread.len()));
            require(fits, self.maker, "has a pair of sockets that is too large for the target")?;
            if end.gets_no_more {
                shutdown(socket, Shutdown::Read)?;
            }
        }
        Ok(self.ends.iter().map(|it| it.name.clone()).zip(sockets).collect())
    }
}

impl End {
    fn read(found: &Found) -> io::Result<(Self, OwnedFd)> {
        let process = found.holder.0;
        let socket = duplicate(process.0, found.holder.1)?;
        let (kind, ready) = (socket_type(&socket)?, readiness(&socket)?);
        let is_nameless = |it: SocketAddrAny| {
            it.address_family() == AddressFamily::UNIX
                && it.addr_len() as usize == size_of::<libc::sa_family_t>()
        };
        let is_paired = getsockname(&socket).is_ok_and(is_nameless)
            && getpeername(&socket).is_ok_and(|it| it.is_some_and(is_nameless))
            && kind != SocketType::DGRAM;
        require(is_paired, process, "has a Unix socket that is unused or for datagrams")?;
        let (new, _peer) = socketpair(AddressFamily::UNIX, kind, SocketFlags::CLOEXEC, None)?;
        let mut compared = (1..=OPTIONS_MAX).filter(|it| !UNCOMPARED.contains(it));
        if let Some(it) = compared.find(|&it| option(&socket, it) != option(&new, it)) {
            return Err(refusal(process, format!("has set option {it} on a pair of sockets")));
        }
        let mut unread = vec![0; rustix::io::ioctl_fionread(&socket)? as usize];
        let (count, peek) = (unread.len(), RecvFlags::PEEK | RecvFlags::DONTWAIT);
        let gets_no_more = ready.contains(PollFlags::RDHUP);
        let has_only_bytes = number(&found.info, "scm_fds:", 10)? == 0
            && !ready.intersects(PollFlags::ERR | PollFlags::PRI)
            && match count {
                0 => gets_no_more || !ready.contains(PollFlags::IN),
                _ => kind == SocketType::STREAM && recv(&socket, &mut unread[..], peek)?.0 == count,
            };
        require(has_only_bytes, process, "has more than bytes waiting in a pair of sockets")?;
        let (name, buffer_bytes) = (found.name.clone(), buffer_bytes(&socket)?);
        let (owner, signal) = owner_and_signal(&socket)?;
        Ok((Self { name, unread, gets_no_more, buffer_bytes, owner, signal }, socket))
    }
}

fn owner_and_signal(socket: &OwnedFd) -> io::Result<([i32; 2], i32)> {
    let (socket, mut owner) = (socket.as_raw_fd(), [0; 2]);
    // SAFETY: the first call writes two integers, and the second takes only numbers.
    match unsafe {
        [libc::fcntl(socket, F_GETOWN_EX, &raw mut owner), libc::fcntl(socket, F_GETSIG)]
    } {
        [0, signal @ (0..)] => Ok((owner, signal)),
        _ => Err(io::Error::last_os_error()),
    }
}

fn buffer_bytes(socket: &OwnedFd) -> io::Result<[usize; 2]> {
    Ok([socket_send_buffer_size(socket)?, socket_recv_buffer_size(socket)?])
}

/// The start of a socket's option, if the kernel has that.
fn option(socket: &OwnedFd, which: i32) -> Option<[i32; 32]> {
    // The size of a filter is counted in steps, of eight bytes each.
    let (mut value, mut size) = ([0; 32], 16);
    let into = value.as_mut_ptr().cast();
    // SAFETY: there is room for that many bytes or steps.
    let result =
        unsafe { libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, which, into, &mut size) };
    (result == 0).then_some(value)
}
