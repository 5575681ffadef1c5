//! TCP connections that have both ends in the stage. The target makes each again, in a network that leads nowhere.

use std::io;
use std::os::fd::OwnedFd;
use std::thread;
use std::time::{Duration, Instant};

use driftline_codec::Since;
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{Shutdown, shutdown};
use serde::{Deserialize, Serialize};

use super::description::Description;
use super::factory::Order;
use super::options::with_room_to_receive;
use super::queue::Queue;
use super::socket_calls::{check_has_not_failed, has_shut_reading, tcp_info};
use super::survey::Found;
use crate::supervisor::Warden;

/// Loopback passes bytes on within the send, but for those that wait for a delayed acknowledgement.
const DELIVERY_PATIENCE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The end that has called comes first, if it can still be in its `connect`.
#[derive(Serialize, Deserialize)]
pub(super) struct Loop(pub [End; 2]);

#[derive(Serialize, Deserialize)]
pub(super) struct End {
    /// What CRIU calls it.
    pub name: String,
    description: Description,
    unread: Queue,
    has_shut_reading: bool,
    /// How many of those it has received. The peer's close could discard only the rest. `None` counts as all.
    #[serde(with = "Since::<51>")]
    received_bytes: Option<usize>,
}

impl Loop {
    pub fn of(mut ends: [Found; 2]) -> io::Result<Self> {
        // Only a caller's SYN counts as a byte.
        if tcp_info(&ends[1].socket).tcpi_bytes_acked
            > tcp_info(&ends[0].socket).tcpi_bytes_received
        {
            ends.reverse();
        }
        let end = |it: &Found, peer: &Found| {
            check_has_not_failed(&it.socket)?;
            let unread = Queue::between(&peer.socket, &it.socket).map_err(|error| {
                if Errno::from_io_error(&error) != Some(Errno::PERM) {
                    return error;
                }
                io::Error::other(
                    "it has a TCP connection to itself with bytes on their way, which only a node that \
                     is root can copy; it can move once they have arrived",
                )
            })?;
            io::Result::Ok(End {
                name: it.name.clone(),
                description: Description::of(&it.socket)?,
                unread,
                has_shut_reading: has_shut_reading(&it.socket),
                received_bytes: Some(ioctl_fionread(&it.socket)? as usize),
            })
        };
        Ok(Self([end(&ends[0], &ends[1])?, end(&ends[1], &ends[0])?]))
    }
}

impl End {
    fn refill(&self, socket: &OwnedFd, peer: &OwnedFd) -> io::Result<()> {
        let Queue { mut bytes, is_ended } = self.unread.clone();
        let size = self.received_bytes.map_or(bytes.len(), |it| it.min(bytes.len()));
        let (received, began) = (bytes.split_to(size), Instant::now());
        with_room_to_receive(socket, size, || {
            Queue { bytes: received, is_ended: false }.refill(peer)?;
            while (ioctl_fionread(socket)? as usize) < size {
                if began.elapsed() > DELIVERY_PATIENCE {
                    return Err(io::Error::other(format!(
                        "{size} received bytes do not fit in a socket; see net.core.rmem_max"
                    )));
                }
                thread::sleep(LOOK_EVERY);
            }
            Ok(())
        })?;
        Queue { bytes, is_ended }.refill(peer)
    }
}

impl Warden {
    /// Returns the ends in their order.
    pub(super) fn restore_loops(&self, all: &[Loop]) -> io::Result<Vec<OwnedFd>> {
        if all.is_empty() {
            return Ok(Vec::new());
        }
        let wanted = all.iter().map(|it| it.0.each_ref().map(|end| end.description.clone()));
        let made = self.make_sockets(&Order::Loops(wanted.collect()))?;
        for (Loop(ends), sockets) in all.iter().zip(made.chunks(2)) {
            for ((end, socket), peer) in ends.iter().zip(sockets).zip(sockets.iter().rev()) {
                end.refill(socket, peer)?;
            }
            for (end, socket) in ends.iter().zip(sockets) {
                end.has_shut_reading.then(|| shutdown(socket, Shutdown::Read));
                end.description.complete(socket, &self.user)?;
            }
        }
        (made.len() == 2 * all.len()).then_some(made).ok_or(Errno::MFILE.into())
    }
}
