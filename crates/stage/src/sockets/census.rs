//! Which of a server's sockets it still has. The kernel announces no close.

use std::os::fd::{AsRawFd, OwnedFd};
use std::{fs, io};

use rustix::event::{PollFlags, epoll};

use super::crashes::sockets_of;
use super::description::Name;
use super::local::own_network;
use super::socket_calls::{network_of, readiness};
use crate::protocol::leash::{Entrance, FromWarden, SocketNews};
use crate::supervisor::Warden;

/// Each listener is in an epoll of its own, which does not keep it open, and forgets it at its last close.
#[derive(Default)]
pub(super) struct Listeners(Vec<(Entrance, OwnedFd)>);

impl Listeners {
    pub fn watch(&mut self, entrance: Entrance, listener: &OwnedFd) -> io::Result<()> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&poller, listener, epoll::EventData::new_u64(0), epoll::EventFlags::RDHUP)?;
        self.0.push((entrance, poller));
        Ok(())
    }

    /// One that has been shut down has an event.
    fn open(&mut self) -> Vec<Entrance> {
        self.0.retain(|(_, poller)| {
            let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", poller.as_raw_fd()));
            info.map_or(true, |it| it.contains("tfd:"))
                && !readiness(poller).contains(PollFlags::IN)
        });
        self.0.iter().map(|it| it.0).collect()
    }
}

impl Warden {
    pub(super) fn take_census(&mut self, of_connections: bool) -> io::Result<()> {
        let is_idle = of_connections && !self.has_clients()?;
        let open = self.sockets.listeners.open();
        self.tell(&FromWarden::Sockets(SocketNews::Census { open, is_idle }))
    }

    /// Those at its port count until it closes them, also once they have ended: it may have bytes to read.
    fn has_clients(&self) -> io::Result<bool> {
        let (port, machines) = (self.sockets.port.as_ref().map(|it| it.number), own_network()?);
        let is_client = |socket: OwnedFd| {
            matches!(Name::of(&socket), Name::Ip(it) if Some(it.port()) == port)
                && Name::of_peer(&socket) != Name::None
                && network_of(&socket) != machines
        };
        Ok(self.cell.processes()?.flat_map(sockets_of).any(is_client))
    }
}
