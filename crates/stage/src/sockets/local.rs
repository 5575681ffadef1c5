//! The servers that a program has called at addresses which mean another server on each machine.
//!
//! Those are `localhost`, abstract names and Unix paths. The program may call again at any time, and count on what
//! it has stored there. So it moves only to nodes where they mean the same.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::fstat;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::sockopt::{set_socket_linger, socket_type};
use rustix::net::{AddressFamily, SocketFlags, SocketType, connect, socket_with};
use serde::{Deserialize, Serialize};

use super::contacts::is_of_the_library;
use super::crashes::sockets_of;
use super::description::Name;
use super::socket_calls::{network_of, set_number};
use crate::long_lists::read_whole;
use crate::supervisor::Warden;
use crate::supervisor::filter::{Call, Rule, When};
use crate::supervisor::preload::layout::DATAGRAM_DESCRIPTOR;

/// The preloaded library announces its program's datagrams, and keeps their `sendto` from being reported.
pub(super) const RULES: [Rule; 4] = [
    (libc::SYS_connect, When::Always),
    (libc::SYS_close, When::Is(0, DATAGRAM_DESCRIPTOR)),
    (libc::SYS_sendto, When::Is(5, size_of::<libc::sockaddr_in>() as u32)),
    (libc::SYS_sendto, When::Is(5, size_of::<libc::sockaddr_in6>() as u32)),
];
/// The kernel refuses a call to a vacant port of its own at once.
const REFUSAL_PATIENCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
/// If sockets come and go too fast for so many, any port may have a server.
const TABLE_READINGS_MAX: usize = 16;
/// The C library's, for any program.
pub(super) const NAME_SERVERS_PORT: u16 = 53;
/// It asks this server, which gives it a file, and so is none of those that `contacts` overlooks.
const NAME_CACHE: &str = "/run/nscd";

/// It moves with the program.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LocalServers {
    /// The id of the kernel's boot.
    machine: String,
    /// A network, and what the program has done in it that ties it there.
    network: Option<(u64, String)>,
    /// The local addresses to which it has sent datagrams that no other program took, by their ports. Later ones are
    /// not announced, so each move looks for a server again. Each comes with whether the program had the port itself.
    unanswered: BTreeMap<u16, (String, bool)>,
    /// The directories that have Unix sockets which were called, each with the first, and with its device and inode.
    /// A socket's own would change when its server restarts.
    directories: BTreeMap<OsString, (String, Option<(u64, u64)>)>,
}

impl Warden {
    /// The thread waits in a `connect` that the kernel is to make.
    pub(super) fn note_local_server(&mut self, call: &Call) -> Option<()> {
        let (name, known) = (call.address()?.canonical(), &self.sockets.local);
        let directory = match &name {
            Name::Path(_) => {
                let path = self.user.with_file_rights(|| call.path()?.canonicalize().ok())?;
                let is_harmless = is_of_the_library(&call.path()?)
                    || path.starts_with(NAME_CACHE)
                    || self.scratch.iter().any(|it| it.has(&path));
                let directory = path.parent().filter(|_| !is_harmless)?.as_os_str();
                Some((!known.directories.contains_key(directory)).then(|| directory.to_owned())?)
            }
            Name::Ip(it) if !is_local(*it) => return None,
            Name::None => return None,
            Name::Ip(_) | Name::Abstract(_) if known.network.is_some() => return None,
            Name::Ip(_) | Name::Abstract(_) => None,
        };
        let (socket, network) = (call.socket()?, own_network().ok()?);
        let is_own = || self.is_own_server(&socket, &name);
        let is_stream = socket_type(&socket) == Ok(SocketType::STREAM);
        // Its own server may begin to listen just before the probe.
        let is_forwarded = |it| {
            is_stream && self.user.with_file_rights(|| is_answered(it)) == Ok(true) && !is_own()
        };
        let is_vacant = || matches!(name, Name::Ip(it) if servers_ports(is_stream, &self.own_sockets()).all(|port| port != it.port()) && !is_forwarded(it));
        if directory.is_none() && network_of(&socket) != network || is_own() || is_vacant() {
            return None;
        }
        let known = &mut self.sockets.local;
        match directory {
            Some(directory) => _ = known.directories.insert(directory, (name.to_string(), None)),
            None => known.network = Some((network, has_called(&name))),
        }
        Some(())
    }

    /// For the `as_connect` of a datagram.
    pub(super) fn note_datagram(&mut self, call: &Call) -> Option<()> {
        let name = call.address()?.canonical();
        if let Name::Ip(address) = name {
            let is_new = !self.sockets.local.unanswered.contains_key(&address.port());
            let socket = (is_local(address) && is_new).then(|| call.socket())??;
            (network_of(&socket) == own_network().ok()?).then_some(())?;
            let is_own = self.is_own_server(&socket, &name);
            self.sockets.local.unanswered.insert(address.port(), (name.to_string(), is_own));
        }
        self.note_local_server(call)
    }

    pub(super) fn save_local_servers(&mut self) -> io::Result<LocalServers> {
        if self.sockets.local.network.is_none() {
            self.sockets.local.network = Some(own_network()?).zip(self.tie_by_datagrams());
        }
        let mut saved = LocalServers { machine: machine()?, ..self.sockets.local.clone() };
        saved.directories.iter_mut().for_each(|(path, it)| it.1 = self.identify(path.as_ref()));
        Ok(saved)
    }

    /// Fails unless each address leads to the same server here.
    pub(super) fn adopt_local_servers(&mut self, saved: &LocalServers) -> io::Result<()> {
        let (is_elsewhere, network) = (saved.machine != machine()?, own_network()?);
        let by_network = saved.network.iter().filter(|it| is_elsewhere || it.0 != network);
        let by_path = (saved.directories.iter())
            .filter(|(path, it)| is_elsewhere || self.identify(path.as_ref()) != it.1);
        let mut ties =
            by_network.map(|it| it.1.clone()).chain(by_path.map(|it| has_called(&it.1.0)));
        if let Some(tie) = ties.next() {
            return Err(io::Error::other(format!(
                "{tie}, which on the target would be another; it moves if it calls an address that \
                 means the same everywhere"
            )));
        }
        self.sockets.local = saved.clone();
        Ok(())
    }

    /// Why the datagrams that no server was seen to take may have reached one all the same.
    fn tie_by_datagrams(&self) -> Option<String> {
        if let Some(program) = self.sockets.unheard.maker() {
            return Some(format!(
                "`{program}` has had a socket for datagrams that it never connected, and is out of \
                 the preloaded library's reach, so it may have called its machine's own server"
            ));
        }
        let unanswered = Some(&self.sockets.local.unanswered).filter(|it| !it.is_empty())?;
        let served = servers_ports(false, &self.own_sockets()).find_map(|it| unanswered.get(&it));
        served.map(|it| has_called(&it.0)).or_else(|| {
            let is_vacant = |it: &(&u16, &(_, bool))| *it.0 != NAME_SERVERS_PORT && !it.1.1;
            let (_, (name, _)) = unanswered.iter().find(is_vacant).filter(|_| may_forward())?;
            Some(format!(
                "it has sent datagrams to {name}, which the packet filter may lead to its machine's \
                 own server"
            ))
        })
    }

    fn is_own_server(&self, caller: &OwnedFd, name: &Name) -> bool {
        let mut all = self.cell.processes().into_iter().flatten().flat_map(sockets_of);
        all.any(|it| serves(&it, caller, name))
    }

    /// By their inodes.
    fn own_sockets(&self) -> BTreeSet<u64> {
        let all = self.cell.processes().into_iter().flatten().flat_map(sockets_of);
        all.filter_map(|it| Some(fstat(it).ok()?.st_ino)).collect()
    }

    fn identify(&self, directory: &Path) -> Option<(u64, u64)> {
        self.user.with_file_rights(|| directory.metadata().ok()).map(|it| (it.dev(), it.ino()))
    }
}

/// The `connect` that would name the same server, if the call sends or announces a datagram.
pub(super) fn as_connect(call: &Call) -> Option<Call> {
    let [first, second, third, fourth, fifth, sixth] = call.arguments;
    let mut connect = call.clone();
    connect.arguments[..3].copy_from_slice(&match call.number {
        libc::SYS_sendto => [first, fifth, sixth],
        libc::SYS_close if first as u32 == DATAGRAM_DESCRIPTOR => [fourth, second, third],
        _ => return None,
    });
    Some(connect)
}

fn has_called(name: impl std::fmt::Display) -> String {
    format!("it has called its machine's own server at {name}")
}

/// The packet filter forwards a port only where it tracks connections, as it then does that of a datagram to ourselves.
/// To probe the port itself would give its server a datagram that the program never sent.
fn may_forward() -> bool {
    let tracks = || {
        let probe = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        probe.send_to(&[], probe.local_addr()?)?;
        fs::read_to_string("/proc/sys/net/netfilter/nf_conntrack_count")
    };
    tracks().is_ok_and(|count| count.trim() != "0")
}

fn is_local(address: SocketAddr) -> bool {
    address.ip().is_loopback() || address.ip().is_unspecified()
}

/// Where any socket but the program's `own` waits for such callers. Clients try `::1` first, or wait for a server
/// that they have started, and the C library connects to addresses only to sort them.
fn servers_ports(is_stream: bool, own: &BTreeSet<u64>) -> impl Iterator<Item = u16> {
    let (tables, waits) = if is_stream { (["tcp", "tcp6"], "0A") } else { (["udp", "udp6"], "07") };
    let is_own = |inode: &str| inode.parse().is_ok_and(|it| own.contains(&it));
    let others_port = move |line: &str| {
        let row = Vec::from_iter(line.split_whitespace());
        (row.len() > 9 && row[3] == waits && !is_own(row[9])).then_some(())?;
        u16::from_str_radix(row[1].rsplit(':').next()?, 16).ok()
    };
    let ports = tables.into_iter().flat_map(move |table| {
        let open = || fs::File::open(format!("/proc/self/net/{table}"));
        let Ok(file) = open() else { return Vec::new() };
        if is_stream {
            // The listeners come first.
            let lines = BufReader::new(file).lines().skip(1).map_while(Result::ok);
            let listeners = lines.take_while(|it| it.split_whitespace().nth(3) == Some(waits));
            return listeners.filter_map(|it| others_port(&it)).collect();
        }
        match (0..TABLE_READINGS_MAX).find_map(|_| read_whole(open)) {
            Some(list) => list.lines().filter_map(others_port).collect(),
            None => (1..=u16::MAX).collect(),
        }
    });
    ports.filter(move |&port| is_stream || port != NAME_SERVERS_PORT)
}

/// For a port at which no socket listens, and which the packet filter may lead elsewhere. The handshake is left
/// unfinished, so that such a server accepts nothing.
fn is_answered(address: SocketAddr) -> Result<bool, Errno> {
    let family = if address.is_ipv6() { AddressFamily::INET6 } else { AddressFamily::INET };
    let probe = socket_with(
        family,
        SocketType::STREAM,
        SocketFlags::NONBLOCK | SocketFlags::CLOEXEC,
        None,
    )?;
    set_socket_linger(&probe, Some(Duration::ZERO))?;
    set_number(&probe, libc::SOL_TCP, libc::TCP_DEFER_ACCEPT, 1).ok();
    connect(&probe, &address)
        .or_else(|it| if it == Errno::INPROGRESS { Ok(()) } else { Err(it) })?;
    let mut watched = [PollFd::new(&probe, PollFlags::OUT)];
    retry_on_intr(|| poll(&mut watched, Some(&REFUSAL_PATIENCE)))?;
    // A socket that is given the very port which it calls connects to itself.
    Ok(!watched[0].revents().contains(PollFlags::ERR) && Name::of(&probe) != Name::of_peer(&probe))
}

/// Whether `own` is the socket that `caller` reaches at `name`.
fn serves(own: &OwnedFd, caller: &OwnedFd, name: &Name) -> bool {
    let takes = |bound: SocketAddr, called: SocketAddr| {
        let is_any = bound.ip().is_unspecified() || called.ip().is_unspecified();
        bound.port() == called.port() && (is_any || bound.ip() == called.ip())
    };
    let is_bound_there = match (Name::of(own).canonical(), name) {
        (Name::Ip(bound), &Name::Ip(called)) => takes(bound, called),
        (bound, name) => bound == *name,
    };
    is_bound_there && socket_type(own) == socket_type(caller) && Name::of_peer(own) == Name::None
}

pub(super) fn machine() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

pub(super) fn own_network() -> io::Result<u64> {
    UnixDatagram::unbound().map(network_of)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_server_of_datagrams_is_missed_while_other_sockets_close() {
        let bind = |_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let servers = Vec::from_iter((0..80).map(bind));
        std::thread::scope(|scope| {
            let looker = scope.spawn(|| {
                for _ in 0..200 {
                    let found = BTreeSet::from_iter(servers_ports(false, &BTreeSet::new()));
                    assert!(
                        servers.iter().all(|it| found.contains(&it.local_addr().unwrap().port()))
                    );
                }
            });
            while !looker.is_finished() {
                drop(bind(0));
            }
        });
    }
}
