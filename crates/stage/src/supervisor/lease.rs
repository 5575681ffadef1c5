//! Keeping a program from acting once its client may have been told that it is lost.
//!
//! Peers give up a node that is silent for over four seconds, though its daemon may be only paused. Make
//! then deletes the target of a recipe there, and a user may run the line again. So the program runs only
//! while the node renews its lease, which it does not while the client is unreachable. Once that has run out it is held, until the node has reached the
//! client again. If the client has given it up, the node kills it instead.
//!
//! The hold is that of a move. A parent would hear of a `SIGSTOP`, and the `SIGCONT` after it would also
//! end a stop that the user has asked for.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use super::{Warden, cell};
use crate::moving::holdings::field;
use crate::protocol::leash::{FromWarden, LEASE};
use driftline_twin::trace::Thread;

pub(crate) enum Lease {
    Until(Instant),
    /// The program has yet to be held.
    Lapsed,
    Expired {
        /// A move holds the program too, so a new lease must not release it.
        is_moving: bool,
        /// The processes that a debugger traces, and that only a signal could stop.
        stopped: BTreeSet<i32>,
    },
    /// The stage has ended for its client, and what it has left running answers to nobody.
    Unlimited,
}

impl Lease {
    pub fn new() -> Self {
        Self::Until(Instant::now() + LEASE)
    }

    /// A node that was silent may have been given up, even if the warden was too busy to notice.
    pub fn renew(&mut self, is_late: bool) {
        if let Self::Until(_) = self {
            *self = if is_late { Self::Lapsed } else { Self::new() };
        }
    }

    pub fn is_unlimited(&self) -> bool {
        matches!(self, Self::Unlimited)
    }

    pub fn time_left(&self) -> Option<Duration> {
        match self {
            Self::Until(end) => Some(end.saturating_duration_since(Instant::now())),
            Self::Lapsed => Some(Duration::ZERO),
            Self::Expired { .. } | Self::Unlimited => None,
        }
    }

    /// The target of a move would let the program go on.
    pub fn check_movable(&self) -> io::Result<()> {
        let Self::Expired { .. } = self else { return Ok(()) };
        Err(io::Error::other(
            "its node has been silent, and has yet to reach its client; try again",
        ))
    }
}

impl Warden {
    /// No tool of a move may be running.
    pub(crate) fn enforce_lease(&mut self) -> io::Result<()> {
        if self.lease.time_left() == Some(Duration::ZERO) {
            // It may be the warden that was busy, with renewals waiting.
            self.hear_node()?;
        }
        if self.lease.time_left() != Some(Duration::ZERO) {
            // A process may have finished a `fork` before it stopped.
            self.hold_if_expired();
            return Ok(());
        }
        let is_moving = self.threads.is_holding();
        self.lease = Lease::Expired { is_moving, stopped: BTreeSet::new() };
        self.hold_if_expired();
        self.tell(&FromWarden::LeaseExpired)
    }

    /// Lets the program go on, if only the old lease has held it.
    pub(crate) fn replace_lease(&mut self, next: Lease) -> io::Result<()> {
        let Lease::Expired { is_moving, stopped } = std::mem::replace(&mut self.lease, next) else {
            return Ok(());
        };
        stopped.into_iter().for_each(|pid| cell::send(pid, libc::SIGCONT));
        if is_moving { Ok(()) } else { self.release() }
    }

    /// Lets the program go on after a move, as soon as it has a lease.
    pub(crate) fn release_if_leased(&mut self) -> io::Result<()> {
        let Lease::Expired { is_moving, .. } = &mut self.lease else { return self.release() };
        *is_moving = false;
        Ok(())
    }

    /// Waits for no thread, since one that is in a call on a FUSE file stops only once the node answers.
    fn hold_if_expired(&mut self) {
        let Lease::Expired { stopped, .. } = &mut self.lease else { return };
        let ours = std::process::id().to_string();
        self.cell.visit_processes(|pid| {
            let mut threads = Thread(pid).siblings();
            threads.retain(|thread| thread.state() != Some('Z'));
            self.threads.hold(&threads);
            let has_debugger = |thread: &Thread| {
                field(&thread.text("status"), "TracerPid:")
                    .is_some_and(|it| it != "0" && it != ours)
            };
            if threads.iter().any(has_debugger) && stopped.insert(pid) {
                cell::send(pid, libc::SIGSTOP);
            }
        });
    }
}
