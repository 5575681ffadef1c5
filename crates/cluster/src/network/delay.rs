//! Holds every packet between two nodes for a fixed time.
//!
//! Not every kernel has netem. So packets are diverted from loopback into tap devices, and threads
//! of ours write each one back when it is due. A flow keeps to one device, and so stays in order.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};

use super::{ip, nft};
use crate::block::Block;
use crate::error::{ClusterError, Doing};

const DEVICE: &str = "delay";
const QUEUES: usize = 4;
/// The largest that a tap device takes, which is a little under loopback's own.
const MTU: usize = 65_000;
/// A frame must be addressed to the device, or the kernel takes it for another machine's.
const MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
/// The kernel's note of unfinished checksums, which comes before each frame and goes back with it.
const OFFLOAD_HEADER_BYTES: usize = 10;
/// Past this a queue stops reading, and the kernel drops what overflows, as a router would.
const HELD_BYTES_MAX: usize = 256 << 20;

pub(super) fn start(block: &Block, delay: Duration) -> Result<(), ClusterError> {
    for _ in 0..QUEUES {
        let queue = open_queue().doing("make a tap device to delay packets (/dev/net/tun)")?;
        let carry = move || carry(&queue, delay).expect("the device lives as long as we do");
        thread::Builder::new().name("delay".into()).spawn(carry).doing("start a thread")?;
    }
    // The packets come back with loopback addresses, which the kernel would take for forgeries.
    for option in ["route_localnet", "accept_local"] {
        fs::write(format!("/proc/sys/net/ipv4/conf/{DEVICE}/{option}"), "1")
            .doing(format!("set {option}"))?;
    }
    let (mac, cluster) = (MAC.map(|byte| format!("{byte:02x}")).join(":"), block.cidr());
    ip(&format!(
        "link set lo mtu {MTU}
         link set {DEVICE} address {mac} mtu {MTU} txqueuelen 10000 up"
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

fn carry(mut queue: &File, delay: Duration) -> io::Result<()> {
    let mut held: VecDeque<(Instant, Vec<u8>)> = VecDeque::new();
    let mut held_bytes = 0;
    let mut buffer = vec![0; MTU + 128];
    loop {
        while let Some((_, frame)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            held_bytes -= frame.len();
            // A frame that the kernel refuses is lost, as on any network.
            let _ = queue.write(&frame);
        }
        let has_room = held_bytes < HELD_BYTES_MAX;
        if has_room && let Ok(length) = queue.read(&mut buffer) {
            buffer[OFFLOAD_HEADER_BYTES..][..MAC.len()].copy_from_slice(&MAC);
            held.push_back((Instant::now() + delay, buffer[..length].to_vec()));
            held_bytes += length;
            continue;
        }
        let until_due = held.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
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

    use rustix::net::{AddressFamily, SocketType};

    use super::*;
    use crate::network::Network;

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
}
