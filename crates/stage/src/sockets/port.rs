//! The TCP port at which a worker serves a shared listener.
//!
//! When the program binds that port, it is given a socket of a private network in place of its own. So many
//! workers can have the port on one machine, and only their nodes can reach them. All its other sockets
//! are its machine's.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::bind;
use serde::{Deserialize, Serialize};

use super::backlog::misled::{Acceptor, Vigil};
use super::description::{Description, Name};
use super::socket_calls::{cookie, state, tcp_info};
use super::survey::Found;
use super::swap::swap;
use crate::protocol::leash::{FromWarden, SocketNews};
use crate::supervisor::Warden;
use crate::supervisor::filter::{Call, Listener};

pub(super) struct Port {
    pub number: u16,
    /// Of the program's sockets that are bound to it.
    cookies: BTreeSet<u64>,
}

/// One of those.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedAtPort {
    /// What CRIU calls it.
    pub name: String,
    description: Description,
    listens: bool,
    acceptor: Acceptor,
}

impl Port {
    pub fn new(number: u16) -> Self {
        Self { number, cookies: BTreeSet::new() }
    }

    pub fn has(&self, socket: &OwnedFd) -> bool {
        cookie(socket).is_ok_and(|it| self.cookies.contains(&it))
    }
}

impl Warden {
    /// `None` if the call has nothing to do with the port.
    pub(super) fn answer_for_port(&mut self, call: &Call, on: &Listener) -> Option<io::Result<()>> {
        let port = self.sockets.port.as_ref()?;
        if call.number == libc::SYS_listen {
            let socket = call.socket().filter(|it| port.has(it))?;
            return Some(self.listen_at_port(&socket));
        } else if call.number != libc::SYS_bind {
            return None;
        } else if let Some((writes, control)) = self.writes.as_mut().zip(call.path()) {
            // The call then makes the file.
            control.symlink_metadata().is_err().then(|| writes.overlook(&control));
        }
        let name =
            call.address().filter(|it| matches!(it, Name::Ip(it) if it.port() == port.number))?;
        let own = call.socket().filter(|it| tcp_info(it).tcpi_state == state::CLOSED)?;
        match Name::of(&own) {
            // A signal has made the thread begin the call again.
            bound if port.has(&own) && bound == name => Some(Ok(())),
            Name::Ip(unbound) if unbound.port() == 0 && unbound.is_ipv6() == name.is_v6() => {
                // The copy of a listener that the program has closed would still have the address.
                let wanted = self
                    .release_listeners()
                    .and_then(|()| Description::of(&own))
                    .map(|it| it.bound_to(name));
                Some(
                    wanted
                        .and_then(|it| self.bind_port(&it))
                        .and_then(|it| swap(call, on, &own, &it)),
                )
            }
            _ => None,
        }
    }

    /// The connections that the program has yet to accept are withdrawn, and the node has them dialled again.
    pub(super) fn save_port(&mut self, found: Vec<Found>) -> io::Result<Vec<SavedAtPort>> {
        let (names, sockets): (Vec<_>, Vec<_>) =
            found.into_iter().map(|it| (it.name, it.socket)).unzip();
        self.withdraw_all(&sockets)?;
        let acceptor = self.sockets.backlog.vigil.acceptor;
        let save = |(name, socket): (_, &OwnedFd)| {
            let listens = tcp_info(socket).tcpi_state == state::LISTEN;
            Ok(SavedAtPort { name, description: Description::of(socket)?, listens, acceptor })
        };
        names.into_iter().zip(&sockets).map(save).collect()
    }

    pub(super) fn restore_at_port(&mut self, saved: &SavedAtPort) -> io::Result<OwnedFd> {
        let socket = self.bind_port(&saved.description)?;
        if saved.listens {
            self.sockets.backlog.listen(&socket)?;
            self.sockets.backlog.vigil = Vigil::resume(saved.acceptor);
        }
        Ok(socket)
    }

    fn bind_port(&mut self, like: &Description) -> io::Result<OwnedFd> {
        let socket = self.blank(like.local.is_v6())?;
        like.options.give_early(&socket)?;
        like.complete(&socket, &self.user)?;
        bind(&socket, &like.local.address()?)?;
        self.sockets.port.as_mut().ok_or(Errno::INVAL)?.cookies.insert(cookie(&socket)?);
        Ok(socket)
    }

    fn listen_at_port(&mut self, socket: &OwnedFd) -> io::Result<()> {
        self.sockets.backlog.listen(socket)?;
        self.tell(&FromWarden::Sockets(SocketNews::Listening))
    }
}
