//! The network namespace of a stage whose sockets are carried, and what the program has open in it.
//!
//! It is the same on every node. Its one way out is a TUN device, which the node holds. Even packets to
//! 127.0.0.1 go there, since the node decides whether they are for the stage or for the door's machine.
//! The supervisor stays outside: only the program and the tools that move it join.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{Mode, OFlags, open};
use rustix::process::Pid;
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::criu::Criu;
use super::netlink::{Diagnostics, Packets, Routing};
use super::user::User;
use super::{Supervisor, child};
use crate::network::{Ends, Hold, LOOPBACK, OWN_V4, OWN_V6, OpenConnections, QUEUE_PACKETS};
use crate::supervisor_socket::FromSupervisor;

const DEVICE: &CStr = c"driftline0";
const LOOPBACK_INDEX: u32 = 1;
/// The device's MTU is this large so that no datagram is cut into fragments.
const PACKET_BYTES: u32 = 65_535;
/// CRIU restores a FIN by sending it to the socket, with this mark.
const CRIU_MARK: u32 = 0xc114;

const SETTINGS: [(&str, &str); 14] = [
    // Loopback addresses cross the device both ways.
    ("ipv4/conf/all/route_localnet", "1"),
    ("ipv4/conf/all/accept_local", "1"),
    ("ipv4/conf/all/rp_filter", "0"),
    ("ipv4/conf/default/rp_filter", "0"),
    // Its ports are nobody else's.
    ("ipv4/ip_unprivileged_port_start", "0"),
    // No packet is ever late, so no port need rest.
    ("ipv4/tcp_max_tw_buckets", "0"),
    // A full backlog must hold the node off, and every probe must be answered.
    ("ipv4/tcp_syncookies", "0"),
    ("ipv4/tcp_invalid_ratelimit", "0"),
    // Nothing is sent by a timer, as with pacing, once a move has settled the connections.
    ("ipv4/tcp_congestion_control", "reno"),
    ("ipv4/tcp_slow_start_after_idle", "0"),
    ("ipv4/tcp_no_metrics_save", "1"),
    ("ipv4/tcp_window_scaling", "1"),
    // Without root's rights, CRIU can refill no larger buffers than `net.core.wmem_max` allows.
    ("ipv4/tcp_rmem", "4096 131072 393216"),
    ("ipv4/tcp_wmem", "4096 131072 393216"),
];

/// The states, as `/proc/net/tcp` numbers them, in which only a `close` leaves a socket with no inode.
const CLOSING_STATES: [u8; 4] = [4, 5, 9, 11];
const LISTENING_STATE: u8 = 10;

pub(super) struct Network {
    /// Its TCP sockets, for each version of IP.
    tables: Vec<File>,
    pub diagnostics: Diagnostics,
}

impl Supervisor {
    /// From now on the user's processes are started in the new network. Returns its device.
    pub(super) fn make_network(&mut self) -> io::Result<OwnedFd> {
        let mut files = child::run(|| furnish(&self.user)).map_err(|error| {
            io::Error::other(format!("cannot make a network for its sockets: {error}"))
        })?;
        let tables = files.split_off(3).into_iter().map(File::from).collect();
        let [namespace, device, diagnostics] = files.try_into().expect("three are left");
        self.user.confine_to_network(namespace);
        self.network = Some(Network { tables, diagnostics: Diagnostics(diagnostics) });
        Ok(device)
    }

    /// CRIU, ready for a dump or a restore.
    ///
    /// To find out about the kernel it connects to itself at 127.0.0.1, which in the stage's network
    /// would wait for the frozen node. So it does that in the machine's.
    pub(super) fn criu(&mut self, image_bytes_max: u64) -> io::Result<Criu> {
        let criu = Criu::new(&self.user, &self.findings, image_bytes_max)?;
        if self.network.is_none() || criu.findings().is_some() {
            return Ok(criu);
        }
        let explorer = Criu::new(&self.user.on_machines_network(), &[], image_bytes_max)?;
        let tool = Pid::from_child(&self.spawn(&mut explorer.explore()?)?);
        self.await_tool(tool)?;
        self.learn_from(&explorer)?;
        let criu = Criu::new(&self.user, &self.findings, image_bytes_max)?;
        criu.findings().map(|_| criu).ok_or_else(|| explorer.complaint())
    }

    /// Has the node take from the stopped program's connections whatever CRIU would leave behind.
    /// Returns the inodes of the node's Unix sockets.
    pub(super) fn settle_sockets(&mut self, attempt: u64) -> io::Result<Vec<u64>> {
        let Some(network) = &mut self.network else { return Ok(Vec::new()) };
        let connections = network.connections()?;
        self.tell(&FromSupervisor::OpenConnections { attempt, connections })?;
        while self.called_off < attempt {
            match self.settled.take() {
                Some((of, result)) if of == attempt => return result.map_err(io::Error::other),
                _ => self.watch(&[], None)?,
            };
        }
        Err(io::Error::other("the move is off"))
    }
}

impl Network {
    /// A listing can skip a socket if a timer ends another meanwhile, so it takes two that agree.
    fn connections(&mut self) -> io::Result<OpenConnections> {
        let mut last = self.list()?;
        loop {
            match self.list()? {
                next if next == last => return Ok(next),
                next => last = next,
            }
        }
    }

    fn list(&mut self) -> io::Result<OpenConnections> {
        let mut text = String::new();
        for table in &mut self.tables {
            table.rewind()?;
            table.read_to_string(&mut text)?;
        }
        let mut connections = OpenConnections::new();
        for (ends, state, has_inode) in text.lines().filter_map(parse_socket) {
            if state == LISTENING_STATE {
                continue;
            } else if [Ipv6Addr::LOCALHOST, OWN_V6].map(IpAddr::V6).contains(&ends.peer.ip()) {
                return Err(io::Error::other(format!(
                    "it has a connection to itself at {}, which cannot move; one to {LOOPBACK} would",
                    ends.peer
                )));
            } else if has_inode || CLOSING_STATES.contains(&state) {
                connections.insert(ends, if has_inode { Hold::Open } else { Hold::Closed });
            }
        }
        Ok(connections)
    }
}

/// Runs in a child. Returns the namespace, the device, and the ways to ask about sockets.
fn furnish(user: &User) -> io::Result<Vec<OwnedFd>> {
    // CRIU has capabilities only in the user's namespace, so the network must belong to that namespace.
    user.join_namespaces()?;
    // A network shares the machine's table of TCP sockets, which each dump walks, unless the one from
    // which it is made says otherwise. Before Linux 6.1 none can.
    enter_new_network()?;
    set("ipv4/tcp_child_ehash_entries", "2048").ok();
    enter_new_network()?;
    SETTINGS.iter().try_for_each(|(name, value)| set(name, value))?;
    // No link-local address, and so no chatter with routers.
    let has_v6 = set("ipv6/conf/default/addr_gen_mode", "1").is_ok();

    let (device, routing) = (open_device()?, Routing::open()?);
    // SAFETY: the name is a C string.
    let index = unsafe { libc::if_nametoindex(DEVICE.as_ptr()) };
    routing.bring_up(LOOPBACK_INDEX, PACKET_BYTES, 0)?;
    routing.bring_up(index, PACKET_BYTES, QUEUE_PACKETS)?;
    routing.add_address(index, OWN_V4.into())?;
    routing.add_route(index, (Ipv4Addr::UNSPECIFIED.into(), 0), OWN_V4.into())?;
    routing.add_route(index, (Ipv4Addr::new(127, 0, 0, 0).into(), 8), LOOPBACK.into())?;
    routing.deliver_only(&[Packets::From(DEVICE), Packets::Marked(CRIU_MARK)])?;
    if has_v6 && routing.add_address(index, OWN_V6.into()).is_ok() {
        routing.add_route(index, (Ipv6Addr::UNSPECIFIED.into(), 0), OWN_V6.into())?;
    }
    let mut files = vec![File::open("/proc/self/ns/net")?.into(), device, Diagnostics::open()?.0];
    files.push(File::open("/proc/self/net/tcp")?.into());
    files.extend(File::open("/proc/self/net/tcp6").map(OwnedFd::from));
    Ok(files)
}

fn enter_new_network() -> io::Result<()> {
    // SAFETY: this flag leaves the table of descriptors alone.
    Ok(unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?)
}

fn set(name: &str, value: &str) -> io::Result<()> {
    fs::write(format!("/proc/sys/net/{name}"), value)
        .map_err(|error| io::Error::other(format!("cannot set net/{name}: {error}")))
}

fn open_device() -> io::Result<OwnedFd> {
    let device =
        open("/dev/net/tun", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
            .map_err(|error| {
                io::Error::other(format!("the node cannot open /dev/net/tun: {error}"))
            })?;
    // SAFETY: the structure is plain numbers.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(DEVICE.to_bytes()).for_each(|(to, &byte)| *to = byte as _);
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6);
    let number = device.as_raw_fd();
    // A device that is not persistent would be destroyed by the node's `close`, which would then wait
    // for every processor. This one ends with its namespace.
    // SAFETY: the first call reads and writes the structure, and the others take a number.
    let has_failed = unsafe {
        libc::ioctl(number, libc::TUNSETIFF, &raw mut request) != 0
            || libc::ioctl(number, libc::TUNSETOFFLOAD, offloads) != 0
            || libc::ioctl(number, libc::TUNSETPERSIST, 1 as libc::c_ulong) != 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(device) }
}

/// A line of `/proc/net/tcp`: its ends, its state, and whether a descriptor leads to it.
fn parse_socket(line: &str) -> Option<(Ends, u8, bool)> {
    let mut words = line.split_ascii_whitespace().skip(1);
    let (program, peer) = (parse_address(words.next()?)?, parse_address(words.next()?)?);
    let state = u8::from_str_radix(words.next()?, 16).ok()?;
    Some((Ends { program, peer }, state, words.nth(5)? != "0"))
}

/// The kernel prints an address as words in the machine's own byte order.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (address, port) = text.split_once(':')?;
    let mut bytes = Vec::new();
    for start in (0..address.len()).step_by(8) {
        bytes.extend(u32::from_str_radix(address.get(start..start + 8)?, 16).ok()?.to_ne_bytes());
    }
    let address = match <[u8; 4]>::try_from(&bytes[..]) {
        Ok(octets) => IpAddr::from(octets),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_canonical(),
    };
    Some(SocketAddr::new(address, u16::from_str_radix(port, 16).ok()?))
}
