//! Estimates the offset and the drift of the harness's clock from ours.
//!
//! A probe was answered after it left and before it came back, which bounds the offset on both sides
//! whatever the network did. Queues only loosen bounds, so the line that keeps furthest from the
//! tightest ones is unmoved by load.

use std::collections::VecDeque;

use crate::clock::{MILLISECOND, Nanos, SECOND};

const PERIOD: Nanos = 250 * MILLISECOND;
/// Longer would average more, but follow a clock that is itself being steered less well.
const MEMORY: Nanos = 30 * SECOND;
/// Over less, noise would pass for drift.
const BASELINE_MIN: Nanos = 2 * SECOND;
/// The most that the kernel lets a clock be steered by.
const DRIFT_MAX: f64 = 500e-6;

#[derive(Default)]
pub struct Fit {
    periods: VecDeque<Bounds>,
}

/// The offset at our time `at`, and what it gains with each nanosecond.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    at: Nanos,
    offset: i64,
    pub drift: f64,
}

/// The tightest bounds of one period, each with our time at which it held.
struct Bounds {
    began: Nanos,
    low: (i64, Nanos),
    high: (i64, Nanos),
}

impl Fit {
    /// `answered` is on the harness's clock, and the others on ours.
    pub fn add(&mut self, sent: Nanos, answered: Nanos, returned: Nanos) {
        let [low, high] = [returned, sent].map(|at| (answered.wrapping_sub(at).cast_signed(), at));
        match self.periods.back_mut().filter(|last| returned < last.began + PERIOD) {
            Some(last) => (last.low, last.high) = (last.low.max(low), last.high.min(high)),
            None => self.periods.push_back(Bounds { began: returned, low, high }),
        }
        while self.periods.pop_front_if(|first| first.began + MEMORY < returned).is_some() {}
    }

    pub fn estimate(&self) -> Option<Estimate> {
        let (first, last) = (self.periods.front()?, self.periods.back()?);
        let (at, base) = (last.began, last.low.0);
        let room = |drift: f64| {
            let now = |(bound, then): (i64, Nanos)| {
                bound.wrapping_sub(base) as f64 + drift * at.wrapping_sub(then).cast_signed() as f64
            };
            let low = self.periods.iter().map(|it| now(it.low)).fold(f64::MIN, f64::max);
            let high = self.periods.iter().map(|it| now(it.high)).fold(f64::MAX, f64::min);
            (high - low, low.midpoint(high))
        };
        let reach = if first.began + BASELINE_MIN <= at { DRIFT_MAX } else { 0.0 };
        // The room is concave in the drift, so a ternary search finds the most.
        let (mut least, mut most) = (-reach, reach);
        while most - least > 1e-9 {
            let third = (most - least) / 3.0;
            if room(least + third).0 < room(most - third).0 {
                least += third;
            } else {
                most -= third;
            }
        }
        Some(Estimate { at, offset: base.saturating_add(room(least).1 as i64), drift: least })
    }
}

impl Estimate {
    pub fn offset_at(self, time: Nanos) -> i64 {
        let passed = time.wrapping_sub(self.at).cast_signed() as f64;
        self.offset.saturating_add((self.drift * passed) as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Random;

    /// Nine probes in ten queue for up to 20 ms, and only on their way out.
    #[test]
    fn lopsided_queues_and_drift_leave_microseconds() {
        let truth = |ours: Nanos| -3_000 * SECOND.cast_signed() + (ours as f64 * 80e-6) as i64;
        let (mut fit, mut random) = (Fit::default(), Random::new(1));
        let times = (0..3_000).map(|step| 9_000 * SECOND + step * 20 * MILLISECOND);
        for sent in times {
            let queued = if random.fraction() < 0.9 { random.fraction() * 20e6 } else { 0.0 };
            let arrived = sent + 100_000 + queued as Nanos;
            fit.add(sent, arrived.saturating_add_signed(truth(arrived)), arrived + 100_000);
        }
        let (estimate, later) = (fit.estimate().unwrap(), 9_080 * SECOND);
        assert!(estimate.offset_at(later).abs_diff(truth(later)) < 5_000, "{estimate:?}");
    }
}
