//! How long a connection goes on asking for a service that has no worker at all, as one is being replaced.
//!
//! The time that it spends queued behind busy workers does not count. But a try that ends while a node is silent, or with
//! its loss, may have been waiting for that node, and the client is due an answer within five seconds of the fault.

use std::time::{Duration, Instant};

/// That is within the five seconds in which a connection must be served or reset.
const PATIENCE: Duration = Duration::from_secs(4);
pub(super) const CONNECT_GAP: Duration = Duration::from_millis(100);

pub(super) struct Vacancy {
    arrived: Instant,
    refused_at: Option<Instant>,
    lasted: Duration,
    /// How many connections its door had seen accepted, at the last refusal.
    accepted: u64,
    /// Once a node is missed, even a try that is not refused ends then.
    deadline: Option<Instant>,
}

impl Vacancy {
    pub fn new(arrived: Instant) -> Self {
        Self { arrived, refused_at: None, lasted: Duration::ZERO, accepted: 0, deadline: None }
    }

    /// Says whether to try again, after `CONNECT_GAP`.
    pub fn on_refused(&mut self, now: Instant, accepted: u64, loss: Option<Instant>) -> bool {
        let since_last = self.refused_at.replace(now).map_or(Duration::ZERO, |it| now - it);
        self.lasted = match std::mem::replace(&mut self.accepted, accepted) == accepted {
            // A try that takes longer than a refusal does has been queued.
            true => self.lasted + since_last.min(2 * CONNECT_GAP),
            false => Duration::ZERO,
        };
        if loss.is_some_and(|it| now - it < PATIENCE) {
            self.deadline = Some(self.arrived + PATIENCE);
        }
        self.lasted + CONNECT_GAP < PATIENCE
            && self.deadline.is_none_or(|it| now + CONNECT_GAP < it)
    }

    /// Says whether to try again. A worker that has accepted a connection since the last refusal is what this one
    /// has waited for, and not the node that is missed.
    pub fn on_timed_out(&mut self, accepted: u64) -> bool {
        self.deadline.take_if(|_| accepted != self.accepted).is_some()
    }

    /// That of the next try.
    pub fn timeout(&self, now: Instant) -> Option<Duration> {
        self.deadline.map(|it| it.saturating_duration_since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_without_a_worker_counts_unless_a_node_was_lost() {
        let arrived = Instant::now();
        let late = arrived + 10 * PATIENCE;
        let mut vacancy = Vacancy::new(arrived);
        let last = (0..).find(|&it| !vacancy.on_refused(late + it * CONNECT_GAP, 0, None));
        assert_eq!((last.unwrap() + 1) * CONNECT_GAP, PATIENCE);
        assert!(vacancy.on_refused(late + PATIENCE, 1, Some(arrived)));
        assert_eq!(vacancy.timeout(late), None);
        assert!(!Vacancy::new(arrived).on_refused(late, 0, Some(late)));
    }

    #[test]
    fn a_missed_node_ends_a_try_only_if_no_worker_has_accepted_meanwhile() {
        let now = Instant::now();
        let mut vacancy = Vacancy::new(now);
        assert!(vacancy.on_refused(now, 7, Some(now)) && !vacancy.on_timed_out(7));
        assert_eq!(vacancy.timeout(now), Some(PATIENCE));
        assert!(vacancy.on_timed_out(8));
        assert_eq!(vacancy.timeout(now), None);
    }
}
