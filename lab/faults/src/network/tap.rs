//! Holds each packet between two nodes for as long as the `Shaper` says.
//!
//! Not every kernel has netem. So packets are diverted from loopback into tap devices, and threads
//! of ours write each one back when it is due. A flow keeps to one device, and so stays in order.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use driftline_cluster::{Block, Doing};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::shaping::{Packet, Shaper};
use super::{ip, nft};
use crate::error::FaultError;
use crate::lock;

const DEVICE: &str = "delay";
const QUEUES: usize = 4;
const NICENESS: i32 = -20;
/// The largest that a tap device takes, which is a little under loopback's own.
pub(super) const MTU_MAX: usize = 65_000;
/// A frame must be addressed to the device, or the kernel takes it for another machine's.
const MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
/// The kernel's note of unfinished checksums, which comes before each frame and goes back with it.
const OFFLOAD_HEADER_BYTES: usize = 10;
const IP_HEADER_AT: usize = OFFLOAD_HEADER_BYTES + 14;
/// Past this a queue stops reading, and the kernel drops what overflows, as a router would.
const HELD_BYTES_MAX: usize = 256 << 20;

pub(super) fn start(
    block: &Block,
    mtu: usize,
    shaper: &Arc<Mutex<Shaper>>,
) -> Result<(), FaultError> {
    for _ in 0..QUEUES {
        let queue = open_queue().doing("make a tap device to delay packets (/dev/net/tun)")?;
        let shaper = Arc::clone(shaper);
        let carry = move || {
            // These threads are the wire. If they waited for a core, it would hold heartbeats for seconds.
            rustix::process::setpriority_process(None, NICENESS).ok();
            carry(&queue, &shaper).expect("the device lives as long as we do");
        };
        thread::Builder::new().name("delay".into()).spawn(carry).doing("start a thread")?;
    }
    // The packets come back with loopback addresses, which the kernel would take for forgeries.
    for option in ["route_localnet", "accept_local"] {
        fs::write(format!("/proc/sys/net/ipv4/conf/{DEVICE}/{option}"), "1")
            .doing(format!("set {option}"))?;
    }
    let (mac, cluster) = (MAC.map(|byte| format!("{byte:02x}")).join(":"), block.cidr());
    ip(&format!(
        "link set lo mtu {mtu}
         link set {DEVICE} address {mac} mtu {MTU_MAX} txqueuelen 10000 up"
    ))?;
    nft(&format!(
        "table netdev driftline {{
             chain divert {{
                 type filter hook ingress device lo priority 0;
                 ip saddr {cluster} ip daddr {cluster} fwd to {DEVICE}
             }}
         }}"
    ))
}

fn open_queue() -> io::Result<File> {
    let queue = File::options().read(true).write(true).open("/dev/net/tun")?;
    // SAFETY: `ifreq` is plain data, for which all zeroes are valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (slot, byte) in request.ifr_name.iter_mut().zip(DEVICE.bytes()) {
        *slot = byte as libc::c_char;
    }
    let flags = libc::IFF_TAP | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE | libc::IFF_VNET_HDR;
    request.ifr_ifru.ifru_flags = flags as libc::c_short;
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM);
    // SAFETY: the descriptor is open, and each request gets the argument that it documents.
    let failed = unsafe {
        libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, &raw mut request) != 0
            || libc::ioctl(queue.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) != 0
    };
    if failed {
        return Err(io::Error::last_os_error());
    }
    rustix::io::ioctl_fionbio(&queue, true)?;
    Ok(queue)
}

/// The frames that are on their way, by when they are due and then in the order that they came.
#[derive(Default)]
struct Held {
    frames: BTreeMap<(Instant, u64), (Leg, Vec<u8>)>,
    count: u64,
    bytes: usize,
}

#[derive(Clone, Copy)]
enum Leg {
    ToReceiversLink,
    OverReceiversLink,
}

impl Held {
    /// A frame that is never due is lost.
    fn add(&mut self, due: Option<Instant>, leg: Leg, frame: Vec<u8>) {
        let Some(due) = due else { return };
        (self.count, self.bytes) = (self.count + 1, self.bytes + frame.len());
        self.frames.insert((due, self.count), (leg, frame));
    }

    fn take_due(&mut self) -> Option<(Instant, Leg, Vec<u8>)> {
        let first = self.frames.first_entry().filter(|first| first.key().0 <= Instant::now())?;
        let ((due, _), (leg, frame)) = first.remove_entry();
        self.bytes -= frame.len();
        Some((due, leg, frame))
    }
}

/// `None` for what the kernel itself sends through a new device, which is not IPv4.
fn packet(frame: &[u8]) -> Option<Packet> {
    let header =
        frame.get(IP_HEADER_AT..).filter(|it| it.first().is_some_and(|it| it >> 4 == 4))?;
    let address = |at: usize| Some(Ipv4Addr::from(*header.get(at..)?.first_chunk::<4>()?));
    Some(Packet { from: address(12)?, to: address(16)?, bytes: frame.len() - OFFLOAD_HEADER_BYTES })
}

fn carry(mut queue: &File, shaper: &Mutex<Shaper>) -> io::Result<()> {
    let mut held = Held::default();
    let mut buffer = vec![0; MTU_MAX + 128];
    loop {
        while let Some((at, leg, frame)) = held.take_due() {
            match leg {
                Leg::ToReceiversLink => {
                    let due = packet(&frame).and_then(|packet| lock(shaper).receive(packet, at));
                    held.add(due, Leg::OverReceiversLink, frame);
                }
                // A frame that the kernel refuses is lost, as on any network.
                Leg::OverReceiversLink => drop(queue.write(&frame)),
            }
        }
        let has_room = held.bytes < HELD_BYTES_MAX;
        if has_room && let Ok(length) = queue.read(&mut buffer) {
            buffer[OFFLOAD_HEADER_BYTES..][..MAC.len()].copy_from_slice(&MAC);
            let frame = buffer[..length].to_vec();
            let due = packet(&frame).and_then(|packet| lock(shaper).send(packet, Instant::now()));
            held.add(due, Leg::ToReceiversLink, frame);
            continue;
        }
        let first_due = held.frames.first_key_value().map(|(&(due, _), _)| due);
        let until_due = first_due.map(|due| due.saturating_duration_since(Instant::now()));
        let timeout = until_due.and_then(|span| Timespec::try_from(span).ok());
        let wanted = if has_room { PollFlags::IN } else { PollFlags::empty() };
        rustix::io::retry_on_intr(|| {
            rustix::event::poll(&mut [PollFd::new(&queue, wanted)], timeout.as_ref())
        })?;
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};

    use std::time::Duration;

    use rustix::net::{AddressFamily, SocketType};

    use super::*;
    use crate::network::{Impairment, Network, QUEUEING_USUAL};

    #[test]
    fn packets_between_nodes_arrive_late_and_whole() {
        let delay = Duration::from_millis(20);
        let network = Network::enter(delay).unwrap();
        let block = Block::claim(7400).unwrap();
        network.furnish(&block).unwrap();

        let [a, b] = [0, 1].map(|node| UdpSocket::bind((block.node(node), 0)).unwrap());
        b.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let sent = Instant::now();
        a.send_to(b"late", b.local_addr().unwrap()).unwrap();
        assert_eq!(b.recv(&mut [0; 8]).unwrap(), 4);
        assert!(sent.elapsed() >= delay);

        let listener = TcpListener::bind((block.node(1), 0)).unwrap();
        let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        rustix::net::bind(&socket, &a.local_addr().unwrap()).unwrap();
        rustix::net::connect(&socket, &listener.local_addr().unwrap()).unwrap();
        let data: Vec<u8> = (0..8_000_000_u32).map(|i| (i % 251) as u8).collect();
        let mut received = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| File::from(socket).write_all(&data).unwrap());
            listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
        });
        assert!(received == data);
    }

    #[test]
    fn tcp_crosses_an_impaired_link_whole_and_no_faster_than_it_allows() {
        let network = Network::enter(Duration::ZERO).unwrap().impairable();
        let block = Block::claim(7400).unwrap();
        let wiring = network.furnish(&block).unwrap();
        let round_trip = Duration::from_millis(10);
        let impairment = Impairment { mbit_s: Some(8.0), loss_percent: 1.0, round_trip };
        wiring.impair(&[block.node(1)], impairment, QUEUEING_USUAL).unwrap();

        let listener = TcpListener::bind((block.node(1), 0)).unwrap();
        let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
        rustix::net::bind(&socket, &std::net::SocketAddrV4::new(block.node(0), 0)).unwrap();
        let began = Instant::now();
        rustix::net::connect(&socket, &listener.local_addr().unwrap()).unwrap();
        assert!(began.elapsed() >= round_trip);
        let data: Vec<u8> = (0..500_000_u32).map(|i| (i % 251) as u8).collect();
        let mut received = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| File::from(socket).write_all(&data).unwrap());
            listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
        });
        assert!(received == data);
        assert!(began.elapsed() >= Duration::from_millis(500));
    }
}
