//! Seeded random choices, from a state small enough to move with a process.

use std::time::Duration;

use driftline_history::Nanos;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Random(Pcg64Mcg);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Pcg64Mcg::seed_from_u64(seed))
    }

    /// A generator whose draws do not disturb this one's.
    pub fn fork(&mut self) -> Self {
        Self::new(self.0.random())
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    /// From 0 up to, but not including, 1.
    pub fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    pub fn index(&mut self, len: usize) -> Option<usize> {
        (len > 0).then(|| self.0.random_range(0..len))
    }

    pub fn choose<T: Copy>(&mut self, among: &[T]) -> Option<T> {
        self.index(among.len()).map(|index| among[index])
    }

    /// `None` if no weight is above zero.
    pub fn choose_weighted<T: Copy>(&mut self, among: &[(T, f64)]) -> Option<T> {
        let mut left = self.fraction() * among.iter().map(|(_, weight)| weight).sum::<f64>();
        let mut chosen = None;
        for &(item, weight) in among.iter().filter(|(_, weight)| *weight > 0.0) {
            chosen = Some(item);
            left -= weight;
            if left < 0.0 {
                break;
            }
        }
        chosen
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        rand::seq::SliceRandom::shuffle(items, &mut self.0);
    }

    /// The time until the next of `rate` Poisson events a second; `None` if there never is one.
    pub fn gap(&mut self, rate: f64) -> Option<Nanos> {
        /// Far beyond any run, and far from overflowing when added to a time.
        const NEVER: Duration = Duration::from_secs(1 << 30);
        let seconds = -(1.0 - self.fraction()).ln() / rate;
        (seconds < NEVER.as_secs_f64()).then(|| crate::clock::nanos(seconds))
    }
}
