//! Waking a server that waits in `accept` for a connection which `poll` announced, and which has gone to another worker.
//!
//! A server with a blocking listener may count on being its only user. It would then leave its other clients waiting
//! until the next connection came, so it gets an empty one. Nothing shows whether a program has polled. But one that
//! has no client to neglect, or that has been seen to wait in `accept` of its own accord, is left alone.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use driftline_twin::trace::Thread;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::net::bind;
use rustix::net::sockopt::set_socket_linger;
use serde::{Deserialize, Serialize};

use super::{Listener, OVERDUE_AFTER, UNKNOWN_V4, UNKNOWN_V6};
use crate::sockets::description::Name;
use crate::sockets::factory;
use crate::sockets::socket_calls::file_in_call;
use crate::supervisor::Warden;

const LOOK_GAP_MAX: Duration = Duration::from_millis(500);

/// What is known of a program's way to accept. It moves with the program.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::sockets) enum Acceptor {
    #[default]
    Unknown,
    /// It waits in `accept` also when nothing was announced.
    Patient,
    /// A connection has been withdrawn from a blocking listener, and no later one has been accepted.
    MaybeMisled,
}

#[derive(Default)]
pub(in crate::sockets) struct Vigil {
    pub acceptor: Acceptor,
    dials: u64,
    /// Of the last withdrawal.
    since: Option<Instant>,
    pub(super) look_at: Option<Instant>,
}

impl Vigil {
    pub fn resume(acceptor: Acceptor) -> Self {
        let now = matches!(acceptor, Acceptor::MaybeMisled).then(Instant::now);
        Self { acceptor, dials: 0, since: now, look_at: now }
    }

    pub(super) fn on_withdrawn(&mut self, listener: &OwnedFd) {
        if !matches!(self.acceptor, Acceptor::Patient) && blocks(listener) {
            *self = Self { dials: self.dials, ..Self::resume(Acceptor::MaybeMisled) };
        }
    }

    pub(super) fn on_accepted(&mut self, dialled: Instant) {
        if self.since.take_if(|it| *it <= dialled).is_some() {
            (self.acceptor, self.look_at) = (Acceptor::Unknown, None);
        }
    }
}

impl Warden {
    /// Before a dial. This reads a file for each thread, so it is done ever more rarely.
    pub(super) fn note_patience(&mut self) -> io::Result<()> {
        let backlog = &mut self.sockets.backlog;
        if matches!(backlog.vigil.acceptor, Acceptor::Unknown)
            && backlog.listeners.iter().flat_map(|it| &it.copy).any(blocks)
        {
            backlog.vigil.dials += 1;
            if backlog.vigil.dials.is_power_of_two() && !self.waits_in_accept()?.is_empty() {
                self.sockets.backlog.vigil.acceptor = Acceptor::Patient;
            }
        }
        Ok(())
    }

    pub(super) fn wake_misled(&mut self) -> io::Result<()> {
        let (vigil, now) = (&mut self.sockets.backlog.vigil, Instant::now());
        let Some(since) = vigil.look_at.take_if(|it| *it <= now).and(vigil.since) else {
            return Ok(());
        };
        let waits = self.waits_in_accept()?;
        if waits.is_empty() {
            let gap = ((now - since) / 4).clamp(OVERDUE_AFTER, LOOK_GAP_MAX);
            self.sockets.backlog.vigil.look_at = Some(now + gap);
        }
        for (process, mut address) in waits {
            if self.has_clients([process])? {
                let nobody = if address.is_ipv6() { UNKNOWN_V6.into() } else { UNKNOWN_V4.into() };
                address.ip().is_unspecified().then(|| address.set_ip(nobody));
                let far = self.blank(address.is_ipv6())?;
                set_socket_linger(&far, None)?;
                bind(&far, &SocketAddr::new(nobody, 0))?;
                // The program may have reset it already, or closed its listener.
                factory::dial(&far, &Name::Ip(address)).ok();
                self.sockets.backlog.vigil.on_accepted(now);
            }
        }
        Ok(())
    }

    /// For each thread that sleeps in an `accept` at the port: its process, and the listener's address.
    fn waits_in_accept(&self) -> io::Result<Vec<(i32, SocketAddr)>> {
        let wait = |(process, thread)| {
            let name = file_in_call(Thread(thread), &[libc::SYS_accept, libc::SYS_accept4])?;
            let is_it = |it: &&Listener| name == *format!("socket:[{}]", it.inode);
            let listener = self.sockets.backlog.listeners.iter().find(is_it)?;
            (Thread(thread).state() == Some('S')).then_some((process, listener.address))
        };
        Ok(self.cell.threads()?.filter_map(wait).collect())
    }
}

fn blocks(listener: &OwnedFd) -> bool {
    fcntl_getfl(listener).is_ok_and(|it| !it.contains(OFlags::NONBLOCK))
}
