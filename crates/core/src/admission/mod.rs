//! How much new work a node takes on in a turn.
//!
//! What waits on a link finishes work that was already begun, and is bounded by its windows. What
//! programs and outside clients would start is neither, so that is what gives way. Work waits at the
//! earliest of three places: in sockets and timers, then as deferred writes, and last on the links.
//! Each lets some through whenever the next has served all that it had, so that nothing starves. By
//! the clock alone, a node could take on work faster than it finishes it, and without end.
//!
//! Programs and doors' connections have the first two queues apart. Pairs here are by [`Class`].
//!
//! This is no part of the protocol. It is here so that the daemon and the simulator share it.

mod deferred;

use std::ops::{Add, Sub};
use std::time::Duration;

pub use self::deferred::{Class, Deferred, Release};

/// A queue whose oldest has waited this long is behind.
pub const BEHIND: Duration = Duration::from_millis(20);
/// A node whose links are behind begins moves no oftener than this.
const MOVES_GAP_MIN: Duration = Duration::from_millis(500);
/// Handshakes go a step a turn, and put the node behind only once they have waited this long.
const GREETINGS_BEHIND: Duration = Duration::from_millis(150);
/// Writes are deferred for this long after the links were behind, or a tick was late.
const STRAINED_FOR: Duration = Duration::from_secs(1);
/// While links are behind, this many are heard each time that all of them have been served.
const SOCKETS_PER_ROUND: usize = 32;
/// Links that have work get so many times as long as a tick took before the next, and this at most.
const TICK_REST: u32 = 2;
const TICK_REST_MAX: Duration = Duration::from_millis(500);

/// A reading of the driver's clock.
pub trait Moment: Copy + Ord + Add<Duration, Output = Self> + Sub<Output = Duration> {}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> Moment for T {}

pub struct Admission<T> {
    strained_at: Option<T>,
    moves_at: T,
    input_at: [T; 2],
    writes_at: T,
    rested_at: T,
}

/// Since when the oldest of each kind has waited.
#[derive(Clone, Copy)]
pub struct Waiting<T> {
    pub links: Option<T>,
    pub greetings: Option<T>,
    pub writes: [Option<T>; 2],
    pub has_unread_links: bool,
}

/// What may be taken on in this turn.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// By how much the links are behind, if they are.
    pub lag: Option<Duration>,
    pub moves: bool,
    /// How many sockets may be heard. Timers fire unless programs may have none.
    pub sockets: [usize; 2],
    pub writes: Release,
}

impl<T: Moment> Admission<T> {
    pub fn new(now: T) -> Self {
        Self {
            strained_at: None,
            moves_at: now,
            input_at: [now; 2],
            writes_at: now,
            rested_at: now,
        }
    }

    pub fn note_strain(&mut self, now: T) {
        self.strained_at = Some(now);
    }

    pub fn note_tick(&mut self, began: T, ended: T) {
        self.rested_at = ended + TICK_REST_MAX.min(TICK_REST * (ended - began));
    }

    /// A tick looks at every shared stream, so with thousands the next is due as soon as one ends. A turn
    /// carries only a little of each link. With a tick in every turn, the answers that would end a
    /// failover would wait behind ever more of the ticks' own questions.
    pub fn may_tick(&self, now: T, has_link_work: bool) -> bool {
        !has_link_work || now >= self.rested_at
    }

    pub fn has_been_calm_for(&self, now: T, span: Duration) -> bool {
        self.strained_at.is_none_or(|at| now - at > span)
    }

    pub fn allow(&mut self, now: T, waiting: Waiting<T>) -> Allowance {
        let Waiting { links, greetings, writes, has_unread_links } = waiting;
        let late_greetings = greetings.filter(|&since| now - since > GREETINGS_BEHIND);
        let oldest = links.into_iter().chain(late_greetings).min();
        let lag = oldest.map(|since| now - since).filter(|&lag| lag > BEHIND);
        if lag.is_some() {
            self.note_strain(now);
        }
        let has_served = |queue: Option<T>, time| queue.is_none_or(|since| since > time);
        let moves = lag.is_none()
            || has_served(links, self.moves_at) && now - self.moves_at > MOVES_GAP_MIN;
        let sockets = [0, 1].map(|class| {
            let (writes, last) = (writes[class], &mut self.input_at[class]);
            let count = if lag.is_none() && writes.is_none_or(|since| now - since <= BEHIND) {
                usize::MAX
            } else if has_served(links, *last) && has_served(writes, *last) {
                SOCKETS_PER_ROUND
            } else {
                return 0;
            };
            *last = now;
            count
        });
        let writes = if self.has_been_calm_for(now, STRAINED_FOR) {
            Release::All
        } else if !has_unread_links && greetings.is_none() {
            Release::Few
        } else if has_served(links, self.writes_at) && now - self.writes_at > BEHIND {
            Release::Share
        } else {
            Release::None
        };
        for (is_open, last) in
            [(moves, &mut self.moves_at), (writes != Release::None, &mut self.writes_at)]
        {
            if is_open {
                *last = now;
            }
        }
        Allowance { lag, moves, sockets, writes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_work_waits_until_the_old_has_been_served_however_long_that_takes() {
        let at = Duration::from_secs;
        let mut admission = Admission::new(at(1));
        let mut allowed = |now, links, writes| {
            let (links, writes) = (Some(at(links)), [Some(at(writes)), None]);
            let waiting = Waiting { links, writes, has_unread_links: true, greetings: None };
            let Allowance { moves, sockets, writes, .. } = admission.allow(at(now), waiting);
            (moves, writes, sockets[0] > 0)
        };
        assert_eq!(allowed(10, 0, 0), (false, Release::None, false));
        assert_eq!(allowed(20, 5, 0), (true, Release::Share, false));
        assert_eq!(allowed(30, 5, 5), (false, Release::None, true));
        assert_eq!(allowed(40, 35, 5), (true, Release::Share, false));
    }

    #[test]
    fn long_ticks_leave_busy_links_most_of_the_time_and_are_put_off_for_nothing_else() {
        let at = Duration::from_millis;
        let mut admission = Admission::new(at(0));
        admission.note_tick(at(0), at(100));
        assert!(admission.may_tick(at(100), false));
        assert_eq!([299, 300].map(|now| admission.may_tick(at(now), true)), [false, true]);
        // The node was paused in the middle of this one.
        admission.note_tick(at(300), at(9_000));
        assert!(admission.may_tick(at(9_500), true));
    }
}
