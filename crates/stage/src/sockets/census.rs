//! Which of a server's sockets it still has. The kernel announces no close.

use std::os::fd::{AsRawFd, OwnedFd};
use std::{fs, io};

use rustix::event::{PollFlags, epoll};

use super::crashes::sockets_of;
use super::description::Name;
use super::local::own_network;
use super::socket_calls::{network_of, readiness};
use crate::protocol::leash::{FromWarden, SocketNews};
use crate::supervisor::Warden;

/// An epoll with one listener. It does not keep that open, and forgets it at its last close.
pub(super) struct Watch(OwnedFd);

impl Watch {
    pub fn new(listener: &OwnedFd) -> io::Result<Self> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&poller, listener, epoll::EventData::new_u64(0), epoll::EventFlags::RDHUP)?;
        Ok(Self(poller))
    }

    /// One that has been shut down has an event.
    pub fn is_open(&self) -> bool {
        let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", self.0.as_raw_fd()));
        info.map_or(true, |it| it.contains("tfd:")) && !readiness(&self.0).contains(PollFlags::IN)
    }
}

impl Warden {
    pub(super) fn take_census(&mut self, of_connections: bool) -> io::Result<()> {
        self.release_listeners()?;
        let is_idle = of_connections && !self.has_clients(self.cell.processes()?)?;
        self.sockets.served_paths.retain(|it| it.1.is_open());
        let paths = self.sockets.served_paths.iter().map(|it| it.0).collect();
        let is_at_port = self.sockets.backlog.is_listening();
        self.tell(&FromWarden::Sockets(SocketNews::Census { paths, is_at_port, is_idle }))
    }

    /// Those at its port count until it closes them, also once they have ended: it may have bytes to read.
    pub(super) fn has_clients(&self, processes: impl IntoIterator<Item = i32>) -> io::Result<bool> {
        let (port, machines) = (self.sockets.port.as_ref().map(|it| it.number), own_network()?);
        let is_client = |socket: OwnedFd| {
            matches!(Name::of(&socket), Name::Ip(it) if Some(it.port()) == port)
                && Name::of_peer(&socket) != Name::None
                && network_of(&socket) != machines
        };
        Ok(processes.into_iter().flat_map(sockets_of).any(is_client))
    }
}
