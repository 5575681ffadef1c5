//! Keeping a program from acting once its client may have been told that it is lost.
//!
//! Peers give up a node that is silent for over four seconds, though its daemon may be only paused. Make
//! then deletes the target of a recipe there, and a user may run the line again. So the program runs only
//! while the node renews its lease. Once that has run out it is stopped, until the node has reached the
//! client again. If the client has given it up, the node kills it instead.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use super::Warden;
use crate::leash::{FromWarden, LEASE, ToWarden};

pub(super) enum Lease {
    Until(Instant),
    /// The program has yet to be stopped.
    Lapsed,
    /// With the processes that were stopped for it.
    Expired(BTreeSet<i32>),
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

    pub fn time_left(&self) -> Option<Duration> {
        match self {
            Self::Until(end) => Some(end.saturating_duration_since(Instant::now())),
            Self::Lapsed => Some(Duration::ZERO),
            Self::Expired(_) | Self::Unlimited => None,
        }
    }

    /// Lets the program go on, if it was stopped.
    pub fn replace(&mut self, next: Self) {
        if let Self::Expired(stopped) = std::mem::replace(self, next) {
            stopped.into_iter().rev().for_each(|pid| super::cell::send(pid, libc::SIGCONT));
        }
    }

    /// A user's `SIGCONT` would end our stop, and our own would end the user's.
    pub fn defers(&self, order: &ToWarden) -> bool {
        matches!((self, order), (Self::Expired(_), ToWarden::Signal(_) | ToWarden::Inspect))
    }

    /// The target of a move would not know that the stop is ours to end.
    pub fn check_movable(&self) -> io::Result<()> {
        let Self::Expired(_) = self else { return Ok(()) };
        Err(io::Error::other(
            "its node has been silent, and has yet to reach its client; try again",
        ))
    }
}

impl Warden {
    /// No tool of a move may be running.
    pub(super) fn enforce_lease(&mut self) -> io::Result<()> {
        if self.lease.time_left() == Some(Duration::ZERO) {
            // It may be the warden that was busy, with renewals waiting.
            self.hear_node()?;
        }
        if self.lease.time_left() != Some(Duration::ZERO) {
            return Ok(());
        }
        self.lease = Lease::Expired(self.cell.stop_all());
        self.tell(&FromWarden::LeaseExpired)
    }
}
