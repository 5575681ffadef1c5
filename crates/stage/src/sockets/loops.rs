//! TCP connections that have both ends in the stage. The target makes each again, in a network that leads nowhere.

use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::{Shutdown, shutdown};
use serde::{Deserialize, Serialize};

use super::description::Description;
use super::factory::Order;
use super::queue::Queue;
use super::socket_calls::{check_has_not_failed, has_shut_reading, tcp_info};
use super::survey::Found;
use crate::supervisor::Warden;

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
            })
        };
        Ok(Self([end(&ends[0], &ends[1])?, end(&ends[1], &ends[0])?]))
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
            ends.iter()
                .zip(sockets.iter().rev())
                .try_for_each(|(it, peer)| it.unread.refill(peer))?;
            for (end, socket) in ends.iter().zip(sockets) {
                end.has_shut_reading.then(|| shutdown(socket, Shutdown::Read));
                end.description.complete(socket, &self.user)?;
            }
        }
        (made.len() == 2 * all.len()).then_some(made).ok_or(Errno::MFILE.into())
    }
}
