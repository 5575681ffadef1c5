//! Which peers a sweep has to look at.
//!
//! Nearly all peers are fresh and have nothing under way. Looking at each of them would miss the cache
//! several times, and on a node that is short of CPU that was most of what heartbeats cost.

use crate::evidence::Evidence;
use crate::limits::FRESH;
use crate::time::Time;

/// When a sweep could change anything about a peer, unless something else changes the peer first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Attention {
    Always,
    /// Once the evidence of this place in the roster is no longer fresh.
    WhenStale(u32),
    Never,
}

/// The peers' `Attention`, by their index in the mesh's table.
#[derive(Default)]
pub(crate) struct Agenda(Vec<Attention>);

impl Agenda {
    pub fn set(&mut self, index: usize, attention: Attention) {
        if index >= self.0.len() {
            self.0.resize(index + 1, Attention::Always);
        }
        self.0[index] = attention;
    }

    /// Has the next sweep look at all of so many peers.
    pub fn unsettle(&mut self, count: usize) {
        self.0.clear();
        self.0.resize(count, Attention::Always);
    }

    /// The peers that need looking at now, and when the first of the others will.
    pub fn due(&self, now: Time, evidence: &Evidence) -> (Vec<usize>, Time) {
        let (mut due, mut next) = (Vec::new(), Time::NEVER);
        for (index, attention) in self.0.iter().enumerate() {
            let at = match *attention {
                Attention::Always => now,
                Attention::WhenStale(place) => evidence.proof_of_place(place) + FRESH,
                Attention::Never => Time::NEVER,
            };
            if at <= now {
                due.push(index);
            } else {
                next = next.min(at);
            }
        }
        (due, next)
    }
}
