//! Lets only a few moves leave this node at a time.
//!
//! A move that waits here costs nothing, and its process runs on. One that has begun puts its state
//! on a link and starts its streams' deadlines. Unchecked, a node asked for more moves than it has
//! time for fills its links with states, and attachments that wait behind them run out of time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use driftline_core::{Input, NodeId, Overlap, ProcessId};

const PLACES: usize = 8;
/// A move to a silent node has cost nothing yet, and must not hold up the others for long.
const UNANSWERED_FOR_MAX: Duration = Duration::from_millis(250);
/// Far longer, or more moves would begin just when the node is slowest.
const FROZEN_FOR_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Turnstile {
    waiting: VecDeque<(ProcessId, NodeId, u64, Overlap)>,
    under_way: Vec<UnderWay>,
}

struct UnderWay {
    process: ProcessId,
    tag: u64,
    has_place_until: Instant,
}

impl Turnstile {
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn push(&mut self, process: ProcessId, target: NodeId, tag: u64, overlap: Overlap) {
        self.waiting.push_back((process, target, tag, overlap));
    }

    pub fn pop(&mut self, now: Instant) -> Option<Input> {
        self.next_deadline(now).filter(|&at| at <= now)?;
        let (process, target, tag, overlap) = self.waiting.pop_front()?;
        self.under_way.push(UnderWay { process, tag, has_place_until: now + UNANSWERED_FOR_MAX });
        Some(Input::Move { process, target, tag, overlap })
    }

    pub fn on_freeze(&mut self, now: Instant, process: ProcessId) {
        if let Some(frozen) = self.under_way.iter_mut().rfind(|it| it.process == process) {
            frozen.has_place_until = now + FROZEN_FOR_MAX;
        }
    }

    pub fn on_ended(&mut self, tag: u64) {
        self.under_way.retain(|it| it.tag != tag);
    }

    /// When to try `pop`, if a move is waiting.
    pub fn next_deadline(&self, now: Instant) -> Option<Instant> {
        self.waiting.front()?;
        let places =
            self.under_way.iter().map(|it| it.has_place_until).filter(|&until| now < until);
        if places.clone().count() < PLACES { Some(now) } else { places.min() }
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::Id;

    use super::*;

    #[test]
    fn unanswered_moves_soon_yield_their_places_and_frozen_ones_do_not() {
        let process = |serial| ProcessId(Id { birth: NodeId(1), serial });
        let mut turnstile = Turnstile::default();
        (0..100).for_each(|tag| turnstile.push(process(tag), NodeId(2), tag, Overlap::None));
        let begun =
            |turnstile: &mut Turnstile, now| std::iter::from_fn(|| turnstile.pop(now)).count();

        let start = Instant::now();
        assert_eq!(begun(&mut turnstile, start), PLACES);
        turnstile.on_ended(0);
        assert_eq!(begun(&mut turnstile, start), 1);
        (1..4).for_each(|serial| turnstile.on_freeze(start, process(serial)));
        assert_eq!(begun(&mut turnstile, start + UNANSWERED_FOR_MAX), PLACES - 3);
        assert_eq!(begun(&mut turnstile, start + FROZEN_FOR_MAX), PLACES);
    }
}
