//! Room that a writer has set aside, on its own node and at its inbox. See `Request::Reserve`.
//!
//! The inbox keeps room for a whole window of this writer's bytes. Whatever part of that is not unread may be
//! promised to the process, and from then on counts on this node as if it had been written.

use serde::{Deserialize, Serialize};

use crate::limits::SPARE_PER_RESERVED_BYTE;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reservation {
    is_wanted: bool,
    /// What the process may still write.
    promised: u32,
    /// The last write that was made within a promise.
    covered: u64,
    /// What the inbox keeps room for.
    granted: u64,
    /// The question that the inbox has yet to answer.
    asked: Option<u64>,
    /// After a refusal the inbox is asked again only when the process asks.
    may_ask: bool,
}

impl Reservation {
    pub fn promised(&self) -> u64 {
        self.promised.into()
    }

    pub fn covers(&self, number: u64) -> bool {
        number <= self.covered
    }

    /// Returns the promise, which no call but one for nothing makes smaller.
    pub fn renew(&mut self, max: u32, window: u64, unread: u64, free: u64) -> u32 {
        let room = window.min(self.granted).saturating_sub(unread);
        let affordable = self.promised() + free / SPARE_PER_RESERVED_BYTE;
        let offered = room.min(affordable).min(max.into()) as u32;
        (self.is_wanted, self.may_ask) = (max > 0, true);
        self.promised = if max > 0 { self.promised.max(offered) } else { 0 };
        self.promised
    }

    pub fn on_write(&mut self, number: u64, cost: u64) {
        if cost <= self.promised() {
            self.covered = number;
        }
        self.promised = self.promised().saturating_sub(cost) as u32;
    }

    /// What to ask the inbox to keep from now on, if that has changed.
    pub fn question(&mut self, window: u64, unread: u64) -> Option<u64> {
        let wanted = if self.is_wanted { window } else { 0 };
        let grows = wanted > self.granted && self.may_ask;
        let shrinks = wanted < self.granted && unread + self.promised() <= wanted;
        if self.asked.is_some() || !(grows || shrinks) {
            return None;
        }
        (self.asked, self.may_ask) = (Some(wanted), false);
        self.granted = self.granted.min(wanted);
        self.asked
    }

    pub fn on_answer(&mut self, asked: u64, granted: u64) {
        if self.asked.take_if(|it| *it == asked).is_some() {
            self.granted = granted.min(asked);
        }
    }

    /// The question may have been lost with the last attachment.
    pub fn rewind(&mut self) {
        self.may_ask |= self.asked.take().is_some();
    }
}
