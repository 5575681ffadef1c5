//! The limits on a sink: its reading speed and its stalls.

use std::time::Duration;

use driftline_history::Nanos;
use serde::{Deserialize, Serialize};

use crate::clock::nanos;
use crate::random::Random;
use crate::workload::Group;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pace {
    bytes_s: Option<f64>,
    /// When what has been read is paid for.
    rested: Nanos,
    stall: Option<Stall>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stall {
    length: Nanos,
    period: Nanos,
    phase: Nanos,
}

/// Whether a sink may read or accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leave {
    /// With a timeout, if a call that stayed blocked would otherwise run into a stall.
    Now(Option<Duration>),
    NotBefore(Nanos),
}

impl Pace {
    /// `None` if the group's sinks have no limits.
    pub fn of(group: &Group, random: &mut Random) -> Option<Self> {
        let stall = group.stall_s.map(|(length, period)| Stall {
            length: nanos(length),
            period: nanos(period),
            phase: nanos(period * random.fraction()),
        });
        let bytes_s = group.read_bytes_s;
        (bytes_s.is_some() || stall.is_some()).then_some(Self { bytes_s, rested: 0, stall })
    }

    pub(super) fn to_read(&self, now: Nanos) -> Leave {
        if now < self.rested { Leave::NotBefore(self.rested) } else { self.to_accept(now) }
    }

    pub(super) fn to_accept(&self, now: Nanos) -> Leave {
        let Some(Stall { length, period, phase }) = self.stall else { return Leave::Now(None) };
        let into_period = now.wrapping_add(phase).checked_rem(period).unwrap_or(0);
        if into_period < length {
            Leave::NotBefore(now.saturating_add(length - into_period))
        } else {
            Leave::Now(Some(Duration::from_nanos(period - into_period)))
        }
    }

    pub(super) fn charge(&mut self, now: Nanos, bytes: usize) {
        if let Some(bytes_s) = self.bytes_s {
            self.rested = self.rested.max(now).saturating_add(nanos(bytes as f64 / bytes_s));
        }
    }
}
