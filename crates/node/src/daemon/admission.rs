//! How much new work a node takes on in a turn.
//!
//! What waits on a link finishes work that was already begun, and is bounded by its windows. What
//! programs and outside clients would start is neither, so that is what gives way, in the host's
//! scheduler. Some of it is let through whenever the links have served all that they had, so that
//! nothing starves. By the clock alone, a node could take on work faster than it finishes it, and without end.

use std::time::{Duration, Instant};

/// A queue whose oldest has waited this long is behind.
pub(super) const BEHIND: Duration = Duration::from_millis(20);
/// A node whose links are behind begins moves no oftener than this.
const MOVES_GAP_MIN: Duration = Duration::from_millis(500);
/// Handshakes go a step a turn, and put the node behind only once they have waited this long.
const GREETINGS_BEHIND: Duration = Duration::from_millis(150);
/// Writes are deferred for this long after the links were behind, or a tick was late.
const STRAINED_FOR: Duration = Duration::from_secs(1);
/// A strained node lets so much new work in on a turn that leaves no link waiting.
const FEW: usize = 8;
/// Every writer on another node has a turn in each round of the links. With a fixed number for a round, one
/// here would wait for more rounds the more there are. So each round takes a part of them, and no fewer than so many.
const SHARES: usize = 4;
const SHARE_MIN: usize = 64;
/// Links that have work get so many times as long as a tick took before the next, and this at most.
const TICK_REST: u32 = 2;
const TICK_REST_MAX: Duration = Duration::from_millis(500);

pub(super) struct Admission {
    strained_at: Option<Instant>,
    moves_at: Instant,
    work_at: Instant,
    rested_at: Instant,
}

/// Since when the oldest of each kind has waited.
#[derive(Clone, Copy, Default)]
pub(super) struct Waiting {
    pub links: Option<Instant>,
    pub greetings: Option<Instant>,
    pub has_unread_links: bool,
    /// How much the scheduler has.
    pub work: usize,
}

/// What may be taken on in this turn.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    /// By how much the links are behind, if they are.
    pub lag: Option<Duration>,
    pub moves: bool,
    pub is_strained: bool,
    /// How much of the scheduler's work may be done, if any may.
    pub work: Option<usize>,
}

impl Admission {
    pub fn new(now: Instant) -> Self {
        Self { strained_at: None, moves_at: now, work_at: now, rested_at: now }
    }

    pub fn note_strain(&mut self, now: Instant) {
        self.strained_at = Some(now);
    }

    pub fn note_tick(&mut self, began: Instant, ended: Instant) {
        self.rested_at = ended + TICK_REST_MAX.min(TICK_REST * (ended - began));
    }

    /// A tick looks at every shared stream, so with thousands the next is due as soon as one ends. A turn
    /// carries only a little of each link. With a tick in every turn, the answers that would end a
    /// failover would wait behind ever more of the ticks' own questions.
    pub fn may_tick(&self, now: Instant, has_link_work: bool) -> bool {
        !has_link_work || now >= self.rested_at
    }

    pub fn has_been_calm_for(&self, now: Instant, span: Duration) -> bool {
        self.strained_at.is_none_or(|at| now - at > span)
    }

    pub fn allow(&mut self, now: Instant, waiting: Waiting) -> Allowance {
        let Waiting { links, greetings, has_unread_links, work } = waiting;
        let late_greetings = greetings.filter(|&since| now - since > GREETINGS_BEHIND);
        let oldest = links.into_iter().chain(late_greetings).min();
        let lag = oldest.map(|since| now - since).filter(|&lag| lag > BEHIND);
        if lag.is_some() {
            self.note_strain(now);
        }
        let has_served = |time| links.is_none_or(|since| since > time);
        let moves =
            lag.is_none() || has_served(self.moves_at) && now - self.moves_at > MOVES_GAP_MIN;
        let is_strained = !self.has_been_calm_for(now, STRAINED_FOR);
        let work = if !is_strained {
            Some(work)
        } else if !has_unread_links && greetings.is_none() {
            Some(work.min(FEW))
        } else if has_served(self.work_at) && now - self.work_at > BEHIND {
            Some(work.min(SHARE_MIN.max(work / SHARES)))
        } else {
            None
        };
        for (is_open, last) in [(moves, &mut self.moves_at), (work.is_some(), &mut self.work_at)] {
            if is_open {
                *last = now;
            }
        }
        Allowance { lag, moves, is_strained, work }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_work_waits_until_the_old_has_been_served_however_long_that_takes() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut admission = Admission::new(at(1));
        let mut allowed = |now, links, work| {
            let links = Some(at(links));
            let waiting = Waiting { links, work, has_unread_links: true, greetings: None };
            let Allowance { moves, work, .. } = admission.allow(at(now), waiting);
            (moves, work)
        };
        assert_eq!(allowed(10, 0, 100), (false, None));
        assert_eq!(allowed(20, 5, 100), (true, Some(SHARE_MIN)));
        assert_eq!(allowed(30, 5, 100), (false, None));
        // A write waits for no more rounds among many writers than among few.
        assert_eq!(allowed(40, 35, 2_000), (true, Some(2_000 / SHARES)));
    }

    #[test]
    fn long_ticks_leave_busy_links_most_of_the_time_and_are_put_off_for_nothing_else() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let mut admission = Admission::new(start);
        admission.note_tick(at(0), at(100));
        assert!(admission.may_tick(at(100), false));
        assert_eq!([299, 300].map(|now| admission.may_tick(at(now), true)), [false, true]);
        // The node was paused in the middle of this one.
        admission.note_tick(at(300), at(9_000));
        assert!(admission.may_tick(at(9_500), true));
    }
}
