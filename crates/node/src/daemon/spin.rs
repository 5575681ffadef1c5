//! The daemon stays awake between events only while a program keeps it that busy anyway.

use std::io;
use std::time::{Duration, Instant};

use mio::{Events, Poll};

/// A program that was heard this recently is in the middle of an exchange.
const EXCHANGE: Duration = Duration::from_millis(2);

pub(super) struct Spin {
    pub policy: driftline_local::Spin,
    exchange_until: Option<Instant>,
}

impl Spin {
    pub fn new(most: Duration) -> Self {
        Self { policy: driftline_local::Spin::new(most), exchange_until: None }
    }

    pub fn on_program_heard(&mut self) {
        self.exchange_until = Some(Instant::now() + EXCHANGE);
    }

    /// As `Poll::poll`.
    pub fn wait(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        timeout: Option<Duration>,
    ) -> io::Result<()> {
        if self.exchange_until.is_none() {
            return poll.poll(events, timeout);
        }
        self.exchange_until.take_if(|until| Instant::now() > *until);
        self.policy.wait(|may_sleep| {
            poll.poll(events, if may_sleep { timeout } else { Some(Duration::ZERO) })?;
            Ok(!events.is_empty())
        })
    }
}
