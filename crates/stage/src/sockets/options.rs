//! The options of a socket, which the one that takes its place is given too.

use std::io;
use std::os::fd::OwnedFd;

use libc::*;
use serde::{Deserialize, Serialize};

use super::socket_calls::{number, option, set_number, set_option};

pub(super) const SO_PASSRIGHTS: i32 = 83;
const SO_BUF_LOCK: i32 = 72;
/// It gives the port of a UDP socket.
const IP_PROTOCOL: i32 = 52;
const TCP_TX_DELAY: i32 = 37;
const VALUE_BYTES_MAX: usize = 40;

/// In the order in which they are set. `IP_TOS` changes `SO_PRIORITY`.
const CARRIED: [(i32, &[i32]); 4] = [
    (
        SOL_IP,
        &[
            IP_TOS,
            IP_TTL,
            IP_MTU_DISCOVER,
            IP_RECVERR,
            IP_FREEBIND,
            IP_BIND_ADDRESS_NO_PORT,
            IP_MINTTL,
            IP_PKTINFO,
            IP_RECVTTL,
            IP_RECVTOS,
        ],
    ),
    (
        SOL_IPV6,
        &[IPV6_TCLASS, IPV6_UNICAST_HOPS, IPV6_MTU_DISCOVER, IPV6_RECVERR, IPV6_MINHOPCOUNT],
    ),
    (
        SOL_TCP,
        &[
            TCP_NODELAY,
            TCP_CORK,
            TCP_KEEPIDLE,
            TCP_KEEPINTVL,
            TCP_KEEPCNT,
            TCP_SYNCNT,
            TCP_LINGER2,
            TCP_DEFER_ACCEPT,
            TCP_USER_TIMEOUT,
            TCP_NOTSENT_LOWAT,
            TCP_CONGESTION,
            TCP_THIN_LINEAR_TIMEOUTS,
            TCP_INQ,
            TCP_SAVE_SYN,
            TCP_TX_DELAY,
            TCP_FASTOPEN,
        ],
    ),
    (
        SOL_SOCKET,
        &[
            SO_REUSEADDR,
            SO_REUSEPORT,
            SO_KEEPALIVE,
            SO_OOBINLINE,
            SO_LINGER,
            SO_RCVLOWAT,
            SO_RCVTIMEO,
            SO_SNDTIMEO,
            SO_PRIORITY,
            SO_MARK,
            SO_DONTROUTE,
            SO_BROADCAST,
            SO_TIMESTAMP,
            SO_TIMESTAMPNS,
            SO_PASSCRED,
            SO_PASSSEC,
            SO_PASSPIDFD,
            SO_PASSRIGHTS,
            SO_MAX_PACING_RATE,
            SO_BUSY_POLL,
            SO_NO_CHECK,
            SO_SELECT_ERR_QUEUE,
            SO_RXQ_OVFL,
        ],
    ),
];

/// Each has state in the kernel, or means something on one machine only. With its usual value.
const UNCARRIED: [(i32, &str, i32); 4] = [
    (SO_PEEK_OFF, "SO_PEEK_OFF", -1),
    (SO_ZEROCOPY, "SO_ZEROCOPY", 0),
    (SO_TIMESTAMPING, "SO_TIMESTAMPING", 0),
    (SO_BINDTOIFINDEX, "SO_BINDTODEVICE", 0),
];

/// A TCP socket shows values for some of these that it cannot be given.
const CARRIED_FOR_DATAGRAMS: [(i32, &[i32]); 3] = [
    (SOL_IP, &[IP_MULTICAST_TTL, IP_MULTICAST_LOOP, IP_MULTICAST_ALL]),
    (
        SOL_IPV6,
        &[
            IPV6_MULTICAST_HOPS,
            IPV6_MULTICAST_LOOP,
            IPV6_MULTICAST_ALL,
            IPV6_RECVPKTINFO,
            IPV6_DONTFRAG,
        ],
    ),
    (SOL_UDP, &[UDP_CORK, UDP_SEGMENT, UDP_GRO]),
];
/// The highest that is compared at each level. Above those for IP are the packet filter's.
const COMPARED: [(i32, i32); 4] = [(SOL_SOCKET, 127), (SOL_IP, 63), (SOL_IPV6, 78), (SOL_UDP, 127)];
/// These differ between any two sockets, follow from those that are carried, or change something when they are read.
const UNCOMPARED: [(i32, &[i32]); 3] = [
    (
        SOL_SOCKET,
        &[
            SO_ERROR,
            SO_SNDBUF,
            SO_RCVBUF,
            SO_BUF_LOCK,
            SO_PEERCRED,
            SO_PEERGROUPS,
            SO_PEERPIDFD,
            SO_MEMINFO,
            SO_COOKIE,
            SO_INCOMING_CPU,
            SO_RCVTIMEO_NEW,
            SO_SNDTIMEO_NEW,
        ],
    ),
    (SOL_IP, &[IP_PROTOCOL]),
    (SOL_IPV6, &[IPV6_V6ONLY]),
];

/// What a socket for datagrams has besides its `Options`, each with its level and its name.
#[derive(Serialize, Deserialize)]
pub(super) struct DatagramOptions(Vec<(i32, i32, Vec<u8>)>);

impl DatagramOptions {
    /// Fails if the socket differs from a `new` one in any option that is not carried.
    pub fn of(socket: &OwnedFd, new: &OwnedFd) -> io::Result<Self> {
        let mut changed = Vec::new();
        let all =
            COMPARED.into_iter().flat_map(|(level, last)| (1..=last).map(move |it| (level, it)));
        let is_in = |lists: &[(i32, &[i32])], (level, name)| {
            lists.iter().any(|it| it.0 == level && it.1.contains(&name))
        };
        for it @ (level, name) in all.filter(|&it| !is_in(&UNCOMPARED, it) && !is_in(&CARRIED, it))
        {
            // The size of a filter is counted in steps, but `uncarried` has made sure that there is none.
            let value = |socket| option(socket, level, name, VALUE_BYTES_MAX);
            match (value(socket), value(new)) {
                (Ok(its), Ok(usual)) if its != usual && is_in(&CARRIED_FOR_DATAGRAMS, it) => {
                    changed.push((level, name, its));
                }
                (Ok(its), Ok(usual)) if its != usual => {
                    return Err(io::Error::other(format!(
                        "whose option {name} at level {level} cannot move"
                    )));
                }
                _ => {}
            }
        }
        Ok(Self(changed))
    }

    pub fn give(&self, socket: &OwnedFd) -> io::Result<()> {
        self.0.iter().try_for_each(|(level, name, value)| set_option(socket, *level, *name, value))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Options {
    /// One for each of `CARRIED`, if the socket has that.
    values: Vec<Option<Vec<u8>>>,
    /// For sending, and for receiving. The kernel tunes those that the program has not chosen.
    buffer_bytes: [Option<i32>; 2],
    is_v6_only: bool,
}

impl Options {
    pub fn of(socket: &OwnedFd) -> Self {
        let value = |(level, name)| option(socket, level, name, VALUE_BYTES_MAX).ok();
        let chosen = number(socket, SOL_SOCKET, SO_BUF_LOCK).unwrap_or(0);
        let size =
            |(bit, name)| number(socket, SOL_SOCKET, name).ok().filter(|_| chosen & bit != 0);
        Self {
            values: carried().map(value).collect(),
            buffer_bytes: [(1, SO_SNDBUF), (2, SO_RCVBUF)].map(size),
            is_v6_only: number(socket, SOL_IPV6, IPV6_V6ONLY).is_ok_and(|it| it != 0),
        }
    }

    /// Those that must be set before the socket has an address.
    pub fn give_early(&self, socket: &OwnedFd) -> io::Result<()> {
        if self.is_v6_only {
            set_number(socket, SOL_IPV6, IPV6_V6ONLY, 1)?;
        }
        for (name, bytes) in [SO_SNDBUF, SO_RCVBUF].into_iter().zip(self.buffer_bytes) {
            // The kernel doubles it.
            bytes.map_or(Ok(()), |bytes| set_number(socket, SOL_SOCKET, name, bytes / 2))?;
        }
        Ok(())
    }

    pub fn give(&self, socket: &OwnedFd) -> io::Result<()> {
        for ((level, name), value) in carried().zip(&self.values) {
            if let Some(value) = value
                && option(socket, level, name, VALUE_BYTES_MAX).is_ok_and(|it| it != *value)
            {
                set_option(socket, level, name, value)?;
            }
        }
        Ok(())
    }
}

/// The name of something that is set on the socket, and that no other socket can be given.
pub(super) fn uncarried(socket: &OwnedFd) -> Option<&'static str> {
    let is_set =
        |&&(name, _, usual): &&_| number(socket, SOL_SOCKET, name).is_ok_and(|it| it != usual);
    let has = |level, name, size| option(socket, level, name, size).is_ok_and(|it| !it.is_empty());
    (UNCARRIED.iter().find(is_set).map(|it| it.1))
        .or(has(SOL_TCP, TCP_ULP, VALUE_BYTES_MAX).then_some("TLS in the kernel"))
        .or(has(SOL_SOCKET, SO_GET_FILTER, 0).then_some("a packet filter"))
}

/// Runs `work` while the socket can hold `bytes` that are yet to be sent.
pub(super) fn with_room_for<T>(socket: &OwnedFd, bytes: usize, work: impl FnOnce() -> T) -> T {
    with_buffer(socket, [SO_SNDBUF, SO_SNDBUFFORCE], bytes, work)
}

/// Runs `work` while the TCP socket can hold `bytes` that it has received.
pub(super) fn with_room_to_receive<T>(
    socket: &OwnedFd,
    bytes: usize,
    work: impl FnOnce() -> T,
) -> T {
    // This grows a buffer that the kernel tunes, as traffic has grown the old one, and takes no privilege.
    for mark in [bytes as i32, 1] {
        set_number(socket, SOL_SOCKET, SO_RCVLOWAT, mark).ok();
    }
    match number(socket, SOL_SOCKET, SO_RCVBUF) {
        Ok(size) if size as usize >= 2 * bytes => work(),
        _ => with_buffer(socket, [SO_RCVBUF, SO_RCVBUFFORCE], bytes, work),
    }
}

/// Only root can pass the machine's limit, with the second of the `names`.
fn with_buffer<T>(socket: &OwnedFd, names: [i32; 2], bytes: usize, work: impl FnOnce() -> T) -> T {
    let [size, chosen] = [names[0], SO_BUF_LOCK].map(|it| number(socket, SOL_SOCKET, it));
    let resize = |bytes| names.map(|it| set_number(socket, SOL_SOCKET, it, bytes).ok());
    resize(bytes.clamp(64 << 10, 1 << 28) as i32);
    let result = work();
    size.map(|size| resize(size / 2)).ok();
    chosen.and_then(|chosen| set_number(socket, SOL_SOCKET, SO_BUF_LOCK, chosen)).ok();
    result
}

fn carried() -> impl Iterator<Item = (i32, i32)> {
    CARRIED.into_iter().flat_map(|(level, names)| names.iter().map(move |&name| (level, name)))
}
