//! A stage's part in the signals of its pipeline's process group. See `protocol/group_signals.rs`.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::line::Line;
use crate::Report;
use crate::group_signals::{GroupSignal, Received, Relay};
use crate::protocol::leash::ToWarden;

/// A program's calls return early while it moves. Like the kernel, the stage then merges signals that pile up.
const WAITING_MAX: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct GroupSignals {
    /// See `Plan::place_in_pipeline`.
    place: u32,
    received: Received,
    /// By sender, the signal that some other stage may have yet to get.
    undelivered: BTreeMap<u32, GroupSignal>,
    /// The program's own, which wait until its earlier one is delivered.
    waiting: VecDeque<i32>,
}

impl GroupSignals {
    pub fn new(place: u32) -> Self {
        Self { place, ..Self::default() }
    }

    /// The stage must end none of its streams meanwhile.
    pub fn are_undelivered(&self) -> bool {
        !self.undelivered.is_empty()
    }

    pub fn on_sent(&mut self, signal: i32, line: &mut Line) {
        if !self.undelivered.contains_key(&self.place) {
            let ordinal = self.received.next_ordinal(self.place);
            let signal = GroupSignal { sender: self.place, ordinal, signal };
            self.received.note(signal);
            self.undelivered.insert(self.place, signal);
            line.tell(Report::GroupSignal(signal));
        } else if self.waiting.len() < WAITING_MAX {
            self.waiting.push_back(signal);
        }
    }

    pub fn on_relay(
        &mut self,
        Relay { signal, is_delivered }: Relay,
        line: &mut Line,
    ) -> Option<ToWarden> {
        if !is_delivered {
            self.received.note(signal).then_some(())?;
            self.undelivered.insert(signal.sender, signal);
            return Some(ToWarden::SignalGroup(signal));
        }
        (self.undelivered.get(&signal.sender) == Some(&signal)).then_some(())?;
        self.undelivered.remove(&signal.sender);
        (signal.sender == self.place).then_some(())?;
        self.waiting.pop_front().into_iter().for_each(|next| self.on_sent(next, line));
        Some(ToWarden::GroupSignalDelivered)
    }
}
