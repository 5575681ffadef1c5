//! What a channel measures of its path: round trips, queues, losses, reordering, and whether large
//! packets pass.

use std::time::Duration;

use driftline_mesh::Time;

use crate::limits::*;
use crate::outgoing::Progress;
use crate::packet::{Echo, HEADER_BYTES, SMALL_BODY_BYTES};

/// Large packets are given up when they have vanished in this many round trips in a row, while small
/// ones passed. A path that loses one packet in twenty does that to one write in 8,000.
const VANISHINGS_MAX: u8 = 3;

pub(crate) struct Path {
    /// With the time that the peer takes to answer, so it is what a timeout must allow for.
    pub answers: Estimate,
    /// The latest round trip without that time.
    round_trip: Option<Micros>,
    /// The shortest in the period that began at `period`, and in the one before.
    shortest: [Micros; 2],
    period: Time,
    /// Of the latest echo.
    echoed: u64,
    missed: u16,
    /// How many of the missed packets have been counted as lost.
    counted: u16,
    /// How many more have been missing since then, which may only have been overtaken.
    doubted: (u16, Time),
    body_bytes: u16,
    vanishings: u8,
    /// The next vanishing counts only if a packet after this one shows it.
    vanished: u64,
    small_until: Time,
}

/// A duration in a quarter of the memory, since a node has thousands of paths.
type Micros = u32;

/// A round trip, smoothed as RFC 6298 has it. Both are zero before the first sample.
#[derive(Clone, Copy, Default)]
pub(crate) struct Estimate {
    usual: Micros,
    deviation: Micros,
}

/// What one echo shows.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    /// From the packet's leaving to its echo's coming.
    pub took: Duration,
    /// The part of that which was spent in the network, if it can be told.
    pub round_trip: Option<Duration>,
    /// The part of that which was spent in queues. The first round trip of a path cannot tell.
    pub queued: Option<Duration>,
    /// How many packets it accounts for, and how many of those are missing.
    pub packets: u64,
    pub lost: u64,
}

impl Path {
    pub fn new(now: Time, packet_bytes: usize) -> Self {
        let packet_bytes = packet_bytes.clamp(PACKET_BYTES_MIN, PACKET_BYTES_MAX);
        Self {
            answers: Estimate::default(),
            round_trip: None,
            shortest: [Micros::MAX; 2],
            period: now,
            echoed: 0,
            missed: 0,
            counted: 0,
            doubted: (0, LONG_AGO),
            body_bytes: (packet_bytes - HEADER_BYTES) as u16,
            vanishings: 0,
            vanished: 0,
            small_until: LONG_AGO,
        }
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip.map(duration)
    }

    /// How long to wait for an answer, by what this path alone has shown.
    pub fn timeout(&self) -> Option<Duration> {
        self.round_trip().map(timeout_after).max(self.answers.timeout())
    }

    /// Whether the echo shows that a packet which was missing has come after all.
    pub fn is_reordered(&self, echo: Echo) -> bool {
        echo.missed.wrapping_sub(self.missed).cast_signed() < 0
    }

    /// How many bytes of the stream a packet may hold.
    pub fn body_bytes(&self, now: Time) -> usize {
        if now < self.small_until { SMALL_BODY_BYTES } else { self.body_bytes.into() }
    }

    /// A welcome has come this long after its hello left, and so many earlier hellos had none. For the time
    /// that was `held` neither was in the network.
    pub fn on_welcome(&mut self, now: Time, took: Duration, held: Duration, lost: u64) -> Sample {
        let round_trip = took.saturating_sub(held);
        let queued = self.on_round_trip(now, round_trip);
        Sample { took, round_trip: Some(round_trip), queued, packets: 2 * (lost + 1), lost }
    }

    /// Returns nothing if the packet has been echoed before. A packet counts as lost once it has been
    /// missing for as long as `patience`.
    pub fn on_echo(&mut self, arrived: Time, echo: Echo, patience: Duration) -> Option<Sample> {
        self.missed = echo.missed;
        let packets = echo.number.checked_sub(self.echoed).filter(|&packets| packets > 0)?;
        self.echoed = echo.number;
        let lost = self.count_losses(arrived, patience);
        // The driver's two clocks may disagree by a little, so an echo can seem to come before its packet.
        let took = duration(stamp(arrived).wrapping_sub(echo.stamp).cast_signed().max(0) as u32);
        let round_trip = took.checked_sub(echo.held).filter(|_| echo.held <= HELD_MAX);
        let queued = round_trip.and_then(|round_trip| self.on_round_trip(arrived, round_trip));
        Some(Sample { took, round_trip, queued, packets, lost: u64::from(lost).min(packets) })
    }

    /// `number` is that of this side's latest packet.
    pub fn on_progress(&mut self, now: Time, progress: Progress, number: u64) {
        if progress.has_large_arrived {
            self.vanishings = 0;
        } else if progress.has_large_vanished && self.echoed > self.vanished {
            (self.vanishings, self.vanished) = (self.vanishings + 1, number);
            if self.vanishings == VANISHINGS_MAX {
                (self.vanishings, self.small_until) = (0, now + SMALL_PACKETS_FOR);
            }
        }
    }

    fn count_losses(&mut self, now: Time, patience: Duration) -> u16 {
        let missing = self.missed.wrapping_sub(self.counted).cast_signed().max(0).cast_unsigned();
        self.doubted = match self.doubted {
            (0, _) => (missing, now),
            (count, since) => (count.min(missing), since),
        };
        let is_settled = now >= self.doubted.1 + patience;
        let lost = if is_settled { std::mem::take(&mut self.doubted.0) } else { 0 };
        self.counted = self.counted.wrapping_add(lost);
        lost
    }

    /// Returns by how much it exceeds the shortest, unless it is the first.
    fn on_round_trip(&mut self, now: Time, round_trip: Duration) -> Option<Duration> {
        if now > self.period + BASE_MEMORY {
            (self.shortest, self.period) = ([Micros::MAX, self.shortest[0]], now);
        }
        let round_trip = micros(round_trip);
        self.shortest[0] = self.shortest[0].min(round_trip);
        let queued = duration(round_trip - self.shortest[0].min(self.shortest[1]));
        self.round_trip.replace(round_trip).map(|_| queued)
    }
}

impl Sample {
    /// The part of a window that would keep the path just as busy, with nothing in its queue.
    pub fn unqueued_part(self) -> f64 {
        let part =
            |(queued, all): (Duration, Duration)| queued.div_duration_f64(all.max(QUEUE_MIN));
        1.0 - self.queued.zip(self.round_trip).map_or(0.0, part)
    }
}

impl Estimate {
    /// How long to wait for an answer, if any has been measured.
    pub fn timeout(self) -> Option<Duration> {
        let longest = duration(self.usual + 4 * self.deviation);
        (self.usual > 0).then_some((longest + TIMEOUT_MIN).min(TIMEOUT_MAX))
    }

    pub fn add(&mut self, took: Duration) {
        // One answer from a node that was paused must not make every later repeat late.
        let limit = self.timeout().map_or(TIMEOUT_MAX, |timeout| 2 * timeout);
        let sample = micros(took.min(limit)).max(1);
        *self = match *self {
            Self { usual: 0, .. } => Self { usual: sample, deviation: sample / 8 },
            Self { usual, deviation } => Self {
                usual: (7 * usual + sample) / 8,
                deviation: (3 * deviation + usual.abs_diff(sample)) / 4,
            },
        };
    }
}

pub(crate) fn timeout_after(round_trip: Duration) -> Duration {
    (round_trip * 5 / 4 + TIMEOUT_MIN).min(TIMEOUT_MAX)
}

/// The low bits of a time, which are enough to measure a round trip.
pub(crate) fn stamp(now: Time) -> u32 {
    now.0 as u32
}

fn duration(micros: Micros) -> Duration {
    Duration::from_micros(micros.into())
}

fn micros(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(Micros::MAX)
}
