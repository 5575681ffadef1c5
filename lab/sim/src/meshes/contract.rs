//! What each talker has sent and been told, held against the mesh's rules of order.
//!
//! Every note says how many breaks its sender had seen. A break that only one side was told of
//! then shows at the next note that arrives.

use std::collections::BTreeMap;

use driftline_mesh::PeerEvent;

use crate::failure::{Checked, ensure};
use crate::time::Micros;
use crate::world::Machine;
use crate::world::network::Payload;

#[derive(Clone, Copy, Debug)]
pub(super) struct Note {
    /// Counts the notes of this size since the last break.
    number: u32,
    bytes: usize,
    breaks: Breaks,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Breaks {
    resets: u32,
    losses: u32,
    releases: u32,
}

#[derive(Default)]
pub(super) struct Contract {
    pub talkers: BTreeMap<(Machine, Machine), Talker>,
}

/// One machine's dealings with one peer.
#[derive(Default)]
pub(super) struct Talker {
    pub watched_since: Option<Micros>,
    pub is_suspected: bool,
    pub is_unreachable: bool,
    breaks: Breaks,
    /// By size, the last number sent.
    sent: BTreeMap<usize, u32>,
    /// By size, since when the latest note or one that it replaces has been on its way.
    waiting: BTreeMap<usize, Micros>,
    /// By size, the last number received.
    received: BTreeMap<usize, u32>,
    /// The peer's breaks and this side's, when the last note came.
    last: Option<(Breaks, Breaks)>,
}

impl Payload for Note {
    fn kind(&self) -> &'static str {
        "note"
    }

    fn lane(&self) -> u64 {
        self.bytes as u64
    }

    fn bytes(&self) -> usize {
        self.bytes
    }

    fn is_urgent(&self) -> bool {
        false
    }
}

impl Contract {
    pub fn waiting_since(&self, machine: Machine, peer: Machine) -> Option<Micros> {
        self.talkers.get(&(machine, peer))?.waiting.values().min().copied()
    }

    pub fn watch(&mut self, now: Micros, machine: Machine, peer: Machine) -> &mut Talker {
        let talker = self.talkers.entry((machine, peer)).or_default();
        talker.watched_since.get_or_insert(now);
        talker
    }

    pub fn release(&mut self, machine: Machine, peer: Machine) {
        let talker = self.talkers.entry((machine, peer)).or_default();
        talker.breaks.releases += 1;
        talker.end_watch();
    }

    pub fn write(&mut self, now: Micros, machine: Machine, peer: Machine, bytes: usize) -> Note {
        let talker = self.watch(now, machine, peer);
        talker.waiting.entry(bytes).or_insert(now);
        let number = talker.sent.entry(bytes).or_default();
        *number += 1;
        Note { number: *number, bytes, breaks: talker.breaks }
    }

    /// Returns the sizes of the notes to send again.
    pub fn tell(
        &mut self,
        machine: Machine,
        peer: Machine,
        event: PeerEvent,
    ) -> Checked<Vec<usize>> {
        let talker = self.talkers.entry((machine, peer)).or_default();
        let is_expected = match event {
            PeerEvent::Suspected => !std::mem::replace(&mut talker.is_suspected, true),
            PeerEvent::Cleared => std::mem::take(&mut talker.is_suspected),
            PeerEvent::Unreachable => !std::mem::replace(&mut talker.is_unreachable, true),
            PeerEvent::Reachable => std::mem::take(&mut talker.is_unreachable),
            _ => true,
        };
        let is_expected = is_expected && talker.watched_since.is_some();
        ensure!(is_expected, "events in turn", "{machine} was told {event:?} of {peer}");
        match event {
            PeerEvent::Reset => {
                talker.breaks.resets += 1;
                talker.sent.clear();
            }
            PeerEvent::Lost => {
                talker.breaks.losses += 1;
                talker.end_watch();
            }
            _ => return Ok(Vec::new()),
        }
        Ok(talker.waiting.keys().copied().collect())
    }

    pub fn arrive(&mut self, now: Micros, machine: Machine, peer: Machine, note: Note) -> Checked {
        let talker = self.watch(now, machine, peer);
        let (theirs, ours) = (note.breaks, talker.breaks);
        if let Some((their_last, our_last)) = talker.last.replace((theirs, ours)) {
            let is_mutual = (theirs == their_last) == (ours == our_last);
            ensure!(is_mutual, "resets are mutual", "{machine} got {note:?} of {peer} at {ours:?}");
            let ended =
                |now: Breaks, last: Breaks| now.losses + now.releases > last.losses + last.releases;
            let is_mutual = (theirs.losses == their_last.losses || ended(ours, our_last))
                && (ours.losses == our_last.losses || ended(theirs, their_last));
            ensure!(
                is_mutual,
                "no frame crosses a loss",
                "{machine} got {note:?} of {peer} at {ours:?}"
            );
            if theirs != their_last {
                talker.received.clear();
            }
        }
        let last = talker.received.insert(note.bytes, note.number).unwrap_or(0);
        ensure!(
            note.number == last + 1,
            "in order",
            "{machine} got {note:?} of {peer} after {last}"
        );

        let sender = self.talkers.entry((peer, machine)).or_default();
        if sender.breaks == theirs && sender.sent.get(&note.bytes) == Some(&note.number) {
            sender.waiting.remove(&note.bytes);
        } else if let Some(since) = sender.waiting.get_mut(&note.bytes) {
            *since = now;
        }
        Ok(())
    }
}

impl Talker {
    fn end_watch(&mut self) {
        (self.watched_since, self.is_suspected, self.is_unreachable) = (None, false, false);
        self.sent.clear();
        self.waiting.clear();
    }
}
