//! Exact percentiles of spans of time, of which some may be infinite.

use std::fmt;

use driftline_history::Nanos;
use serde::Serialize;

use super::Tail;

/// In microseconds, rounded up. `None` stands for infinite. With a count of 0, all are 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Spread {
    pub count: u64,
    pub p50: Option<u64>,
    pub p99: Option<u64>,
    pub p999: Option<u64>,
    pub max: Option<u64>,
}

/// Spans in microseconds. Four bytes each, since there may be tens of millions.
#[derive(Clone, Debug, Default)]
pub struct Samples(Vec<u32>);

const INFINITE: u32 = u32::MAX;
const TAIL_POINTS_PER_DECADE: f64 = 12.0;

impl Samples {
    /// Adds the span from `from` until `until`, which may never have come.
    pub fn add(&mut self, from: Nanos, until: Option<Nanos>) {
        let micros = |until: Nanos| u32::try_from(until.saturating_sub(from).div_ceil(1_000));
        self.0.push(until.and_then(|until| micros(until).ok()).unwrap_or(INFINITE));
    }

    pub fn absorb(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    /// Up to the maximum, in even steps on a scale of nines.
    pub fn tail(&mut self) -> Tail {
        self.0.sort_unstable();
        let count = self.0.len() as f64;
        let steps = (0..).map(|step| 10f64.powf(f64::from(step) / TAIL_POINTS_PER_DECADE));
        let rarities = steps.skip_while(|&it| it < 1.2).take_while(|&one_in| one_in < count);
        let points = rarities.chain([count]).filter_map(|one_in| {
            let longer = (count / one_in).ceil() as usize;
            let wait = *self.0.get(self.0.len().checked_sub(longer)?)?;
            (wait != INFINITE).then_some(((one_in * 100.0).round() / 100.0, wait))
        });
        points.collect()
    }

    pub fn spread(&mut self) -> Spread {
        self.0.sort_unstable();
        let at = |per_mille| {
            Some(percentile(&self.0, per_mille)).filter(|&it| it != INFINITE).map(u64::from)
        };
        Spread {
            count: self.0.len() as u64,
            p50: at(500),
            p99: at(990),
            p999: at(999),
            max: at(1_000),
        }
    }
}

/// The least value that at least `per_mille` thousandths of `sorted` do not exceed.
pub fn percentile<T: Copy + Default>(sorted: &[T], per_mille: usize) -> T {
    let rank = (sorted.len() * per_mille).div_ceil(1_000);
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}

impl Spread {
    pub const HEADING: &str = "     count        p50        p99      p99.9        max";
}

/// One row under `Spread::HEADING`.
impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>10}", self.count)?;
        for micros in [self.p50, self.p99, self.p999, self.max] {
            write!(f, " {:>10}", time(micros))?;
        }
        Ok(())
    }
}

pub fn time(micros: Option<u64>) -> String {
    match micros {
        None => "for ever".to_owned(),
        Some(micros @ ..1_000) => format!("{micros} µs"),
        Some(micros @ ..1_000_000) => format!("{:.2} ms", micros as f64 / 1e3),
        Some(micros) => format!("{:.2} s", micros as f64 / 1e6),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_count_as_infinite_in_the_tail() {
        let mut samples = Samples::default();
        (1..=998).rev().for_each(|micros| samples.add(5, Some(5 + micros * 1_000)));
        (0..2).for_each(|_| samples.add(0, None));
        let spread = Spread { count: 1_000, p50: Some(500), p99: Some(990), p999: None, max: None };
        assert_eq!(samples.spread(), spread);
        let tail = samples.tail();
        assert!(tail.contains(&(100.0, 991)) && tail.last() == Some(&(464.16, 998)), "{tail:?}");
    }
}
