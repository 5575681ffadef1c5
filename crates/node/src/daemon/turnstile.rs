//! Lets only a few moves leave this node at a time.
//!
//! A move that waits here costs nothing, and its process runs on. One that has begun puts its state
//! on a link and starts its streams' deadlines. Unchecked, a node asked for more moves than it has
//! time for fills its links with states, and attachments that wait behind them run out of time.
//!
//! Each user has a queue for each target, and a free place goes to the queue that holds the fewest. So no slow
//! target, and no user's large processes, can hold other moves up for longer than one place is kept.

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
    /// None is empty, and that which has waited longest for a place is first.
    queues: VecDeque<(Lane, VecDeque<Waiting>)>,
    under_way: Vec<UnderWay>,
}

/// A user, and a target.
type Lane = (Option<u32>, NodeId);
/// The rest of an `Input::Move`.
type Waiting = (ProcessId, u64, Overlap, bool);

struct UnderWay {
    lane: Lane,
    process: ProcessId,
    tag: u64,
    has_place_until: Instant,
}

impl Turnstile {
    pub fn waiting(&self) -> usize {
        self.queues.iter().map(|(_, queue)| queue.len()).sum()
    }

    pub fn push(&mut self, lane: Lane, waiting: Waiting) {
        match self.queues.iter_mut().find(|it| it.0 == lane) {
            Some((_, queue)) => queue.push_back(waiting),
            None => self.queues.push_back((lane, [waiting].into())),
        }
    }

    pub fn pop(&mut self, now: Instant) -> Option<Input> {
        self.next_deadline(now).filter(|&at| at <= now)?;
        let holders = Vec::from_iter(self.places(now).map(|it| it.lane));
        let held = |&at: &usize| holders.iter().filter(|&&it| it == self.queues[at].0).count();
        let (lane, mut queue) = self.queues.remove((0..self.queues.len()).min_by_key(held)?)?;
        let (process, tag, overlap, passes_cordon) = queue.pop_front()?;
        if !queue.is_empty() {
            self.queues.push_back((lane, queue));
        }
        let has_place_until = now + UNANSWERED_FOR_MAX;
        self.under_way.push(UnderWay { lane, process, tag, has_place_until });
        Some(Input::Move { process, target: lane.1, tag, overlap, passes_cordon })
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
        self.queues.front()?;
        match self.places(now).count() < PLACES {
            true => Some(now),
            false => self.places(now).map(|it| it.has_place_until).min(),
        }
    }

    fn places(&self, now: Instant) -> impl Iterator<Item = &UnderWay> {
        self.under_way.iter().filter(move |it| now < it.has_place_until)
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::Id;

    use super::*;

    const SLOW: Lane = (Some(1), NodeId(2));

    fn process(serial: u64) -> ProcessId {
        ProcessId(Id { birth: NodeId(1), serial })
    }

    #[test]
    fn slow_moves_hold_those_of_another_user_or_target_up_for_one_place_at_most() {
        for quick in [(Some(1), NodeId(3)), (Some(2), NodeId(2))] {
            let (mut turnstile, start) = (Turnstile::default(), Instant::now());
            (0..100)
                .for_each(|tag| turnstile.push(SLOW, (process(tag), tag, Overlap::None, false)));
            let run = |turnstile: &mut Turnstile, now| {
                let mut ended = 0;
                while let Some(Input::Move { process, tag, .. }) = turnstile.pop(now) {
                    turnstile.on_freeze(now, process);
                    if tag >= 100 {
                        turnstile.on_ended(tag);
                        ended += 1;
                    }
                }
                ended
            };
            run(&mut turnstile, start);
            (100..200)
                .for_each(|tag| turnstile.push(quick, (process(tag), tag, Overlap::None, false)));
            assert_eq!(run(&mut turnstile, start + FROZEN_FOR_MAX), 100);
        }
    }

    #[test]
    fn unanswered_moves_soon_yield_their_places_and_frozen_ones_do_not() {
        let mut turnstile = Turnstile::default();
        (0..100).for_each(|tag| turnstile.push(SLOW, (process(tag), tag, Overlap::None, false)));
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
