//! A signal that a program sends to its process group, as by `kill 0`, or that is sent to a whole line, as by Ctrl-C.
//! Under a shell that group has the whole pipeline.
//!
//! Each stage has a group of its own, so whoever hears the stages' reports relays the signal. A stage that has had it
//! ends none of its streams until all have, or a neighbour would take its death for the end of its input.
//! A job's two keepers both relay it, so every message here may be repeated, or come late.

use std::collections::BTreeMap;

use driftline_codec::{New, Version};
use serde::{Deserialize, Serialize};

use crate::Order;

/// A stage's client names the senders, and its node remembers each outside any quota.
const SENDERS_MAX: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSignal {
    /// The place in the pipeline of the stage that has sent it. Each signal that comes from outside the line counts as
    /// a sender of its own, so that none waits for another.
    pub sender: u32,
    /// A stage sends the next only once all stages have had this one.
    pub ordinal: u64,
    pub signal: i32,
}

impl GroupSignal {
    fn from_outside(signal: i32, ordinal: u64) -> Self {
        Self { sender: u32::MAX - signal.cast_unsigned(), ordinal, signal }
    }

    pub(crate) fn is_from_outside(self) -> bool {
        self == Self::from_outside(self.signal, self.ordinal)
    }
}

/// What to send every stage of a line. A stage ignores it if it has had this signal with this ordinal, or a greater.
pub fn signal_for_line(signal: i32, ordinal: u64) -> Order {
    let signal = GroupSignal::from_outside(signal, ordinal);
    match New::<51>::if_known_to(Version::spoken()) {
        Some(_) => Order::GroupSignal(Relay { signal, is_delivered: false }),
        // An older node would take it for a `kill 0`, which spares a program that has made a group of its own.
        None => Order::Signal(signal.signal),
    }
}

/// What every stage is to be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    pub signal: GroupSignal,
    /// Each stage has had the signal, or has ended.
    pub is_delivered: bool,
}

/// The latest signal of each sender that one stage has reported.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Received(BTreeMap<u32, GroupSignal>);

impl Received {
    /// Says whether that was news.
    pub fn note(&mut self, signal: GroupSignal) -> bool {
        let is_news = !self.has(signal);
        if is_news {
            self.0.insert(signal.sender, signal);
        }
        is_news
    }

    pub(crate) fn has_room_for(&self, signal: GroupSignal) -> bool {
        self.0.len() < SENDERS_MAX || self.0.contains_key(&signal.sender)
    }

    pub(crate) fn next_ordinal(&self, sender: u32) -> u64 {
        self.0.get(&sender).map_or(0, |it| it.ordinal.saturating_add(1))
    }

    pub fn has(&self, signal: GroupSignal) -> bool {
        signal.ordinal < self.next_ordinal(signal.sender)
    }
}

/// From what each stage has received, and whether it has ended.
pub fn relays<'a>(stages: impl Iterator<Item = (&'a Received, bool)> + Clone) -> Vec<Relay> {
    let mut latest = Received::default();
    stages.clone().flat_map(|it| it.0.0.values()).for_each(|&signal| _ = latest.note(signal));
    let relay = |signal| Relay {
        signal,
        is_delivered: stages.clone().all(|(received, has_ended)| has_ended || received.has(signal)),
    };
    latest.0.into_values().map(relay).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_sender_finds_no_room() {
        let (mut received, from) =
            (Received::default(), |sender| GroupSignal { sender, ordinal: 0, signal: 1 });
        let has_room = |it: &u32| received.has_room_for(from(*it)) && received.note(from(*it));
        assert_eq!((0..10_000).take_while(has_room).count(), SENDERS_MAX);
        assert!(received.has_room_for(from(0)));
    }
}
