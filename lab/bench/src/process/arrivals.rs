//! One source's open-loop arrivals.
//!
//! They are drawn one at a time, each from when the last was due and never from the present. So a
//! source that is blocked, frozen or starved of CPU falls behind by exactly the arrivals that came
//! meanwhile, and a queue of any length costs no memory.

use std::collections::VecDeque;

use driftline_history::Nanos;
use serde::{Deserialize, Serialize};

use super::Due;
use crate::clock::Timeline;
use crate::random::Random;
use crate::workload::{Group, RECORD_BYTES_MIN, Workload};

/// More than any run leaves to one source. A forged rate would make the list endless.
const ABANDONED_MAX: usize = 1 << 22;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrivals {
    random: Random,
    sizes: Vec<(u32, f64)>,
    burst: u32,
    bulk: bool,
    rate: f64,
    surge: Option<Surge>,
    /// For a bulk source, when it begins.
    next: Option<Nanos>,
    taken_of_burst: u32,
    probes: VecDeque<Nanos>,
    until: Option<Nanos>,
}

/// Until then, arrivals come this many times as often.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surge {
    times: f64,
    until: Nanos,
}

impl Surge {
    pub fn of(workload: &Workload, timeline: Timeline) -> Option<Self> {
        let scale = workload.surge?;
        Some(Self { times: scale.writes, until: timeline.at(scale.until_s?) })
    }
}

impl Arrivals {
    /// None come before `load`.
    pub fn new(random: Random, sizes: Vec<(u32, f64)>, burst: u32, bulk: bool) -> Self {
        let probes = VecDeque::new();
        Self {
            random,
            sizes,
            burst,
            bulk,
            rate: 0.0,
            surge: None,
            next: None,
            taken_of_burst: 0,
            probes,
            until: None,
        }
    }

    pub fn of(group: &Group, random: Random) -> Self {
        Self::new(random, group.sizes.clone(), group.burst, group.bulk)
    }

    /// Arrivals that are queued stay so.
    pub fn load(&mut self, from: Nanos, rate: f64, surge: Option<Surge>) {
        (self.rate, self.surge) = (rate, surge);
        if self.next.is_none_or(|next| next > from) {
            self.restart(from);
        }
    }

    /// Forgets what is queued, and goes on at the same rate.
    pub fn restart(&mut self, from: Nanos) {
        self.next = if self.bulk { Some(from) } else { self.draw(from) };
    }

    pub fn probe(&mut self, due: Nanos) {
        self.probes.push_back(due);
    }

    pub fn stop(&mut self, at: Nanos) {
        self.until = Some(self.until.map_or(at, |until| until.min(at)));
    }

    /// When the next write is due, or was.
    pub fn next_due(&self, now: Nanos) -> Option<Due> {
        let next = self.next.map(|at| if self.bulk { at.max(now) } else { at });
        let next = next.filter(|&at| self.until.is_none_or(|until| at < until));
        let probe = self.probes.front().map(|&at| Due { at, probe: true });
        probe.into_iter().chain(next.map(|at| Due { at, probe: false })).min_by_key(|due| due.at)
    }

    /// Takes the oldest write that is due, with its size.
    pub fn take(&mut self, now: Nanos) -> Option<(Due, u32)> {
        let due = self.next_due(now).filter(|due| due.at <= now)?;
        if due.probe {
            self.probes.pop_front();
        } else if !self.bulk {
            self.taken_of_burst = (self.taken_of_burst + 1) % self.burst.max(1);
            if self.taken_of_burst == 0 {
                self.next = self.draw(due.at);
            }
        }
        Some((due, self.size()))
    }

    /// Ends the arrivals, and returns those that were queued.
    pub fn abandon(&mut self, now: Nanos) -> Vec<Due> {
        self.stop(now);
        std::iter::from_fn(|| self.take(now)).map(|(due, _)| due).take(ABANDONED_MAX).collect()
    }

    pub fn is_finished(&self, now: Nanos) -> bool {
        self.until.is_some() && self.next_due(now).is_none()
    }

    pub fn size(&mut self) -> u32 {
        self.random.choose_weighted(&self.sizes).unwrap_or(RECORD_BYTES_MIN)
    }

    fn draw(&mut self, after: Nanos) -> Option<Nanos> {
        let Some(Surge { times, until }) = self.surge.filter(|surge| after < surge.until) else {
            return self.random.gap(self.rate).map(|gap| after.saturating_add(gap));
        };
        let within = self.random.gap(self.rate * times).map(|gap| after.saturating_add(gap));
        // Poisson arrivals have no memory, so the first after the surge is drawn from its end.
        within.filter(|&at| at < until).or_else(|| self.draw(until))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::{MILLISECOND, SECOND};

    fn loaded(burst: u32) -> Arrivals {
        let mut arrivals = Arrivals::new(Random::new(1), vec![(64, 3.0), (128, 1.0)], burst, false);
        arrivals.load(0, 1000.0, None);
        arrivals
    }

    fn take_all(arrivals: &mut Arrivals, now: Nanos) -> Vec<(Due, u32)> {
        std::iter::from_fn(|| arrivals.take(now)).collect()
    }

    #[test]
    fn a_blocked_source_gets_the_same_arrivals_as_a_prompt_one() {
        let mut prompt = loaded(1);
        let ticks = (0..=10_000).flat_map(|tick| take_all(&mut prompt, tick * MILLISECOND));
        let on_time: Vec<_> = ticks.collect();
        assert_eq!(on_time, take_all(&mut loaded(1), 10 * SECOND));
        assert!((9_600..10_400).contains(&on_time.len()), "{}", on_time.len());
        let large = on_time.iter().filter(|(_, size)| *size == 128).count();
        assert!((2_300..2_700).contains(&large), "{large}");
    }

    #[test]
    fn a_surge_ends_on_time_however_late_the_source_is() {
        let mut arrivals = Arrivals::new(Random::new(1), vec![(64, 1.0)], 1, false);
        arrivals.load(0, 1000.0, Some(Surge { times: 4.0, until: SECOND }));
        let taken = take_all(&mut arrivals, 2 * SECOND);
        let during = taken.partition_point(|(due, _)| due.at < SECOND);
        assert!((3_800..4_200).contains(&during), "{during}");
        assert!((900..1_100).contains(&(taken.len() - during)), "{}", taken.len());
    }

    #[test]
    fn a_stopped_source_owes_whole_bursts_and_its_probes() {
        let mut arrivals = loaded(4);
        arrivals.probe(SECOND / 2);
        arrivals.stop(SECOND);
        assert!(!arrivals.is_finished(2 * SECOND));
        let taken = take_all(&mut arrivals, 2 * SECOND);
        assert!(arrivals.is_finished(2 * SECOND));
        assert_eq!(taken.len() % 4, 1);
        assert_eq!(taken.iter().filter(|(due, _)| due.probe).count(), 1);
        assert!(taken.is_sorted_by_key(|(due, _)| due.at));
        assert!(taken.iter().all(|(due, _)| due.at < SECOND));
    }
}
