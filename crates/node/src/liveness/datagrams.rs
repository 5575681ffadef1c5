//! Small datagrams, sent and received many to a system call, without allocating.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery};
use socket2::{Domain, SockAddr, SockRef, Socket, Type};

use super::keys::OVERHEAD_BYTES;
use crate::sys;

/// Enough to spread the cost of a call, and few enough to stay in the cache.
pub(super) const BATCH: usize = 16;
pub(super) const DATAGRAM_BYTES_MAX: usize = driftline_mesh::DATAGRAM_BYTES_MAX + OVERHEAD_BYTES;
/// Room for a probe from each of thousands of peers.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// A datagram for a dead machine of the same subnet stays charged to its socket for the 3 s in which the kernel asks
/// for that address. With the usual buffer a hundred of them would silence this node to the living.
const SEND_BUFFER_BYTES: usize = 4 << 20;
/// Class selector 6, which is for a network's own control, and the highest priority that needs no privilege.
const TRAFFIC_CLASS: u32 = 6 << 5;
const PRIORITY: u32 = 6;

pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    tune(UdpSocket::bind(address)?)
}

/// The port's third socket, after that of the channels. It gets the datagrams that can wait, and nothing polls it.
/// What it sends goes ahead of data, in queues that tell the two apart.
pub(super) fn bind_for_answers(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    // Heartbeats work without a mark that the socket's family or a sandbox lacks. The class sets a priority of
    // its own, so that comes last.
    socket.set_tos_v4(TRAFFIC_CLASS).ok();
    socket.set_tclass_v6(TRAFFIC_CLASS).ok();
    socket.set_priority(PRIORITY).ok();
    tune(socket.into())
}

fn tune(socket: UdpSocket) -> io::Result<UdpSocket> {
    socket.set_nonblocking(true)?;
    sys::stamp_arrivals(&socket)?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    // The kernel lowers those to its limits, which do not bind a node that has `CAP_NET_ADMIN`.
    sockopt::set_socket_recv_buffer_size_force(&socket, RECEIVE_BUFFER_BYTES).ok();
    sockopt::set_socket_send_buffer_size_force(&socket, SEND_BUFFER_BYTES).ok();
    if socket.local_addr()?.is_ipv4() {
        // What is never fragmented needs no identifier, which all cores would draw from one table.
        sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
    }
    Ok(socket)
}

/// Datagrams that wait to be sent.
#[derive(Default)]
pub(super) struct Batch {
    bytes: Vec<u8>,
    datagrams: Vec<(SockAddr, Range<usize>)>,
}

impl Batch {
    /// Adds what `encode` appends.
    pub fn push(&mut self, to: SocketAddr, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        encode(&mut self.bytes);
        self.datagrams.push((to.into(), start..self.bytes.len()));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&SockAddr, &[u8])> {
        self.datagrams.iter().map(|(to, range)| (to, &self.bytes[range.clone()]))
    }

    pub fn send(&mut self, socket: &UdpSocket) {
        let mut done = 0;
        while done < self.datagrams.len() {
            // One peer's error, such as a missing route, must not silence us to the others.
            done +=
                sys::send_datagrams::<BATCH>(socket, self.iter().skip(done)).unwrap_or(1).max(1);
        }
        self.bytes.clear();
        self.datagrams.clear();
    }
}

/// Room for datagrams that come.
pub(super) struct Buffers(Box<[[u8; DATAGRAM_BYTES_MAX]; BATCH]>);

impl Default for Buffers {
    fn default() -> Self {
        Self(Box::new([[0; DATAGRAM_BYTES_MAX]; BATCH]))
    }
}

impl Buffers {
    /// As many as fit of those that are waiting, each with the time that it has waited.
    pub fn receive(
        &mut self,
        socket: &UdpSocket,
    ) -> impl Iterator<Item = (&[u8], Duration)> + use<'_> {
        let (mut arrivals, mut next) = ([(0, Duration::ZERO); BATCH], 0);
        let buffers = self.0.each_mut().map(|bytes| &mut bytes[..]);
        let take = |it: sys::Received| (arrivals[next], next) = ((it.bytes, it.age), next + 1);
        let count = sys::receive_datagrams(socket, buffers, take).unwrap_or(0);
        self.0
            .iter()
            .zip(arrivals)
            .take(count)
            .map(|(bytes, (length, age))| (&bytes[..length], age))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_that_has_lain_in_the_socket_says_for_how_long() {
        let socket = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (mut buffers, pause) = (Buffers::default(), Duration::from_millis(20));
        // The kernel begins to stamp a moment after the first socket has asked it to.
        let mut is_stamped = |_| {
            socket.send_to(&[7], socket.local_addr().unwrap()).unwrap();
            std::thread::sleep(pause);
            buffers.receive(&socket).any(|(_, age)| age >= pause / 2)
        };
        assert!((0..500).any(&mut is_stamped));
    }

    #[test]
    fn heartbeats_are_marked_to_go_ahead_of_data() {
        let socket = bind_for_answers(([127, 0, 0, 1], 0).into()).unwrap();
        let socket = SockRef::from(&socket);
        assert_eq!((socket.tos_v4().unwrap(), socket.priority().unwrap()), (0xc0, 6));
    }

    /// It runs itself again in a network namespace with a subnet on which no machine answers.
    #[test]
    fn datagrams_for_a_dead_rack_do_not_stop_those_for_the_living() {
        const INSIDE: &str = "DRIFTLINE_TEST_HAS_A_DEAD_RACK";
        if std::env::var_os(INSIDE).is_none() {
            let script = "ip link add near type veth peer far && ip address add 10.1.0.1/24 dev near && \
                          for it in lo near far; do ip link set $it up; done && exec $0 $1";
            let mut again = std::process::Command::new("unshare");
            again.args(["-n", "sh", "-c", script]).arg(std::env::current_exe().unwrap());
            let output = again.arg("for_a_dead_rack").env(INSIDE, "1").output().unwrap();
            assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
            return;
        }
        let [socket, living] = [(); 2].map(|()| bind(([10, 1, 0, 1], 0).into()).unwrap());
        let mut batch = Batch::default();
        for host in (2..42).cycle().take(1000) {
            batch.push(([10, 1, 0, host], 7400).into(), |bytes| bytes.extend([0; 1200]));
        }
        batch.send(&socket);
        socket.send_to(&[7], living.local_addr().unwrap()).unwrap();
    }

    #[test]
    fn an_unsendable_datagram_does_not_stop_the_rest() {
        let [a, b] = [(); 2].map(|()| bind(([127, 0, 0, 1], 0).into()).unwrap());
        let (mut batch, mut buffers) = (Batch::default(), Buffers::default());
        batch.push(SocketAddr::from(([127, 0, 0, 1], 0)), |bytes| bytes.push(0));
        (0..=4 * BATCH).for_each(|_| batch.push(b.local_addr().unwrap(), |bytes| bytes.push(7)));
        batch.send(&a);

        let (mut heard, started) = (0, std::time::Instant::now());
        while heard <= 4 * BATCH {
            assert!(started.elapsed().as_secs() < 10, "heard only {heard}");
            heard += buffers.receive(&b).count();
        }
    }
}
