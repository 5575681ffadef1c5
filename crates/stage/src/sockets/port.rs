//! The TCP port at which a worker serves a shared listener.
//!
//! When the program binds that port, it is given a socket of a private network in place of its own. So many
//! workers can have the port on one machine, and only their nodes can reach them. All its other sockets
//! are its machine's.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;

use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::net::sockopt::{ipv6_v6only, set_socket_linger};
use rustix::net::{SocketFlags, accept_with, bind, connect_unspec, listen};
use serde::{Deserialize, Serialize};

use super::description::{Description, Name};
use super::factory::{self, Order};
use super::queue::Queue;
use super::socket_calls::{Ends, cookie, network_of, readiness, state, tcp_info};
use super::survey::Found;
use super::swap::swap;
use crate::protocol::leash::{Entrance, FromWarden, Listening, RelayId, SocketNews};
use crate::supervisor::Warden;
use crate::supervisor::filter::{Call, Listener};

pub(super) struct Port {
    pub number: u16,
    /// Of the program's sockets that are bound to it.
    cookies: BTreeSet<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SavedPort {
    /// By what CRIU calls them. Each has a backlog if it listens.
    pub sockets: Vec<(String, Description, Option<u32>)>,
    waiting: Vec<Waiting>,
}

/// A connection that the program has yet to accept.
#[derive(Serialize, Deserialize)]
struct Waiting {
    /// `None` if the client has gone.
    relay: Option<RelayId>,
    client: Name,
    program: Name,
    unread: Queue,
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
            return Some(self.listen_at_port(&socket, call.arguments[1] as u32));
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
                let wanted = Description::of(&own).map(|it| it.bound_to(name));
                Some(
                    wanted
                        .and_then(|it| self.bind_port(&it))
                        .and_then(|it| swap(call, on, &own, &it)),
                )
            }
            _ => None,
        }
    }

    /// Takes those of `far_ends` that the program has yet to accept. Nothing can look into a backlog, so
    /// they are accepted here, and then dialled again in case the move is called off.
    pub(super) fn save_port(
        &mut self,
        found: Vec<Found>,
        far_ends: &mut BTreeMap<RelayId, OwnedFd>,
        relays: &BTreeMap<Ends, RelayId>,
    ) -> io::Result<SavedPort> {
        let (mut saved, mut sockets) = (SavedPort::default(), Vec::new());
        for Found { name, socket, .. } in found {
            let info = tcp_info(&socket);
            let backlog = (info.tcpi_state == state::LISTEN).then_some(info.tcpi_sacked);
            saved.sockets.push((name, Description::of(&socket)?, backlog));
            sockets.push(socket);
        }
        let taken = (sockets.iter().try_for_each(|it| saved.take_waiting(it, far_ends, relays)))
            .and_then(|()| sockets.first().map_or(Ok(()), |it| saved.take_deferred(it, far_ends)));
        self.dial_again(&saved, &sockets).and(taken).map(|()| saved)
    }

    pub(super) fn restore_port(&mut self, saved: &SavedPort) -> io::Result<Vec<OwnedFd>> {
        let sockets = saved.sockets.iter().map(|(_, description, _)| self.bind_port(description));
        let sockets = sockets.collect::<io::Result<Vec<_>>>()?;
        for (socket, _) in sockets.iter().zip(&saved.sockets).filter(|it| it.1.2.is_some()) {
            listen(socket, 0)?;
            self.watch_at_port(socket)?;
        }
        self.dial_again(saved, &sockets).map(|()| sockets)
    }

    fn bind_port(&mut self, like: &Description) -> io::Result<OwnedFd> {
        let socket = self.blank_for(&like.local)?;
        like.options.give_early(&socket)?;
        like.complete(&socket, &self.user)?;
        bind(&socket, &like.local.address()?)?;
        self.sockets.port.as_mut().ok_or(Errno::INVAL)?.cookies.insert(cookie(&socket)?);
        Ok(socket)
    }

    fn listen_at_port(&mut self, socket: &OwnedFd, backlog: u32) -> io::Result<()> {
        listen(socket, backlog.min(super::BACKLOG_MAX).cast_signed())?;
        let listening = self.watch_at_port(socket)?;
        self.tell(&FromWarden::Sockets(SocketNews::Listening(listening)))
    }

    fn watch_at_port(&mut self, listener: &OwnedFd) -> io::Result<Listening> {
        let Name::Ip(address) = Name::of(listener).canonical() else {
            return Err(Errno::INVAL.into());
        };
        let is_dual = address.ip().is_unspecified() && ipv6_v6only(listener) == Ok(false);
        let listening = Listening { address, is_dual };
        self.sockets.listeners.watch(Entrance::Port(listening), listener).map(|()| listening)
    }

    fn dial_again(&self, saved: &SavedPort, sockets: &[OwnedFd]) -> io::Result<()> {
        let listen_all = |more: usize| {
            let all = sockets.iter().zip(&saved.sockets);
            all.filter_map(|(socket, (.., backlog))| Some((socket, (*backlog)?)))
                .try_for_each(|(socket, backlog)| listen(socket, (backlog as usize + more) as i32))
        };
        let mut far_ends = Vec::new();
        listen_all(saved.waiting.len())?;
        let dial = |waiting: &Waiting| {
            let far = self.blank_for(&waiting.client)?;
            bind(&far, &waiting.client.address()?)?;
            factory::dial(&far, &waiting.program)?;
            waiting.unread.refill(&far)?;
            match waiting.relay {
                Some(relay) => far_ends.push((relay, far)),
                None if waiting.unread.is_ended => set_socket_linger(far, None)?,
                None => factory::await_delivery(&far),
            }
            io::Result::Ok(())
        };
        // One that fails must not take those behind it along.
        let dialled = Vec::from_iter(saved.waiting.iter().map(dial)).into_iter().collect();
        listen_all(0)?;
        if far_ends.is_empty() { dialled } else { self.give_far_ends(far_ends).and(dialled) }
    }

    fn blank_for(&self, name: &Name) -> io::Result<OwnedFd> {
        let order = Order::Blanks { is_v6: name.is_v6(), count: 1 };
        Ok(self.make_sockets(&order)?.pop().ok_or(Errno::MFILE)?)
    }
}

impl SavedPort {
    fn take_waiting(
        &mut self,
        listener: &OwnedFd,
        far_ends: &mut BTreeMap<RelayId, OwnedFd>,
        relays: &BTreeMap<Ends, RelayId>,
    ) -> io::Result<()> {
        while readiness(listener) == PollFlags::IN {
            let near = accept_with(listener, SocketFlags::CLOEXEC)?;
            set_socket_linger(&near, Some(std::time::Duration::ZERO))?;
            let far = Ends::of(&near).and_then(|it| far_ends.remove_entry(relays.get(&it)?));
            let unread = match &far {
                Some((_, far)) => Queue::between(far, &near)?,
                None => Queue::left_in(&near, usize::MAX)?,
            };
            let (client, program) = (Name::of_peer(&near).canonical(), Name::of(&near).canonical());
            self.waiting.push(Waiting {
                relay: far.as_ref().map(|it| it.0),
                client,
                program,
                unread,
            });
            far.map_or(Ok(()), |(_, far)| connect_unspec(far))?;
        }
        Ok(())
    }

    /// With `TCP_DEFER_ACCEPT`, a connection reaches the backlog only once its first byte is taken. One that is
    /// silent in a backlog looks the same, so all of those must have been emptied.
    fn take_deferred(
        &mut self,
        listener: &OwnedFd,
        far_ends: &mut BTreeMap<RelayId, OwnedFd>,
    ) -> io::Result<()> {
        let is_deferred = |_: &RelayId, far: &mut OwnedFd| {
            let info = tcp_info(&far);
            [state::ESTABLISHED, state::FIN_WAIT_1].contains(&info.tcpi_state)
                && (info.tcpi_bytes_acked, info.tcpi_bytes_received) == (1, 0)
                && network_of(far) == network_of(listener)
        };
        for (relay, far) in far_ends.extract_if(.., is_deferred) {
            let (client, program, unread) =
                (Name::of(&far), Name::of_peer(&far), Queue::kept_in(&far)?);
            self.waiting.push(Waiting { relay: Some(relay), client, program, unread });
            connect_unspec(far)?;
        }
        Ok(())
    }
}
