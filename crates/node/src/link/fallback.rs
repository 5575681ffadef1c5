//! When a direct dial also tries TCP.
//!
//! A hello goes unanswered where UDP is blocked, but also where the network is full or the peer is short
//! of CPU, and there every TCP dial would make things worse. So such dials are rationed, and only one
//! that wins its race, and so shows that UDP was the trouble, earns more.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use driftline_arbiter::Ration;
use driftline_core::NodeId;

const DIALS_AT_ONCE: u32 = 8;
const DIAL_GAP: Duration = Duration::from_secs(1);
/// A full network explains silence for this long.
const AFTER_OVERRUN: Duration = Duration::from_secs(1);
/// More than one, so that a node whose UDP is blocked altogether soon dials as fast as it needs to.
const EARNED_BY_A_WIN: usize = 2;
const EARNED_MAX: usize = 256;

pub(super) struct Fallback {
    /// The peers whose hellos are unanswered, oldest first.
    waiting: VecDeque<NodeId>,
    ration: Ration,
    earned: usize,
    overrun_at: Option<Instant>,
}

impl Default for Fallback {
    fn default() -> Self {
        let ration = Ration::new(DIALS_AT_ONCE, DIAL_GAP);
        Self { waiting: VecDeque::new(), ration, earned: 0, overrun_at: None }
    }
}

impl Fallback {
    pub fn on_unanswered(&mut self, peer: NodeId) {
        self.forget(peer);
        self.waiting.push_back(peer);
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.waiting.retain(|&other| other != peer);
    }

    pub fn on_overrun(&mut self, now: Instant) {
        self.overrun_at = Some(now);
    }

    /// A direct dial of ours has been welcomed.
    pub fn on_welcome(&mut self, is_by_tcp: bool) {
        self.earned = if is_by_tcp { EARNED_MAX.min(self.earned + EARNED_BY_A_WIN) } else { 0 };
    }

    /// Says whether a dial may try TCP without waiting for its hello to go unanswered.
    pub fn take_earned(&mut self) -> bool {
        self.earned.checked_sub(1).map(|left| self.earned = left).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The next peer to dial by TCP now. One that is suspected is probably dead, so it goes last.
    pub fn next(&mut self, now: Instant, is_suspected: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let is_calm = self.overrun_at.is_none_or(|at| at + AFTER_OVERRUN <= now);
        if self.is_empty() || !(self.take_earned() || is_calm && self.ration.allows_one()) {
            return None;
        }
        self.waiting.remove(self.waiting.iter().position(|&peer| !is_suspected(peer)).unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_alone_starts_few_dials_and_none_on_a_full_network() {
        let (mut fallback, now) = (Fallback::default(), Instant::now());
        fallback.ration = Ration::new(DIALS_AT_ONCE, Duration::from_secs(3600));
        let dialled = |it: &mut Fallback, at| {
            std::iter::from_fn(|| it.next(at, |peer| peer.0 == 0))
                .map(|it| it.0)
                .collect::<Vec<_>>()
        };
        (0..100).for_each(|peer| fallback.on_unanswered(NodeId(peer)));
        fallback.on_overrun(now);
        assert!(dialled(&mut fallback, now).is_empty());
        assert_eq!(dialled(&mut fallback, now + AFTER_OVERRUN), [1, 2, 3, 4, 5, 6, 7, 8]);

        fallback.on_welcome(true);
        assert_eq!(dialled(&mut fallback, now), [9, 10]);
        fallback.on_welcome(true);
        fallback.on_welcome(false);
        assert!(dialled(&mut fallback, now).is_empty());
    }
}
