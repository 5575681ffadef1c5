//! What a channel knows of its path: how long a round trip takes, and how much may be under way.
//!
//! Most pairs of nodes exchange too little to find that out. So a channel that has no knowledge of
//! its own goes by the experience of all its node's channels.

use std::time::Duration;

use super::SEGMENT_BYTES;
use super::pace::Pace;
use crate::limits::*;
use crate::time::Time;

/// Enough for a write of 64 KiB to need one round trip.
const CALM_WINDOW: u32 = 62 * SEGMENT_BYTES as u32;
/// What TCP starts with.
const WARY_WINDOW: u32 = 10 * SEGMENT_BYTES as u32;
/// Many links may share a queue that holds fewer packets than that. Below a packet, the window is kept
/// by pausing.
const WINDOW_MIN: u32 = SEGMENT_BYTES as u32 / 4;
/// It also bounds what a receiver holds behind a gap. A link that needs more belongs on TCP.
pub(super) const WINDOW_MAX: u32 = 128 << 10;

/// This many repeats come without a longer wait, or a few losses in a row would pass for a dead peer.
const QUICK_RETRIES: u32 = 2;

/// What a node's channels have found, taken together.
pub struct PathStats {
    round_trip: RoundTrip,
    /// Of the channels that have not lately lost a packet.
    unharmed: RoundTrip,
    sampled: Time,
    lost: Time,
    pub(super) pace: Pace,
}

impl Default for PathStats {
    fn default() -> Self {
        let (round_trip, unharmed) = Default::default();
        Self {
            round_trip,
            unharmed,
            sampled: Time::LONG_AGO,
            lost: Time::LONG_AGO,
            pace: Pace::new(),
        }
    }
}

impl PathStats {
    /// How late an acknowledgement may be for no reason but that nodes are short of processor time.
    /// It takes both main loops, and one that is starved now may have been quick when last heard.
    /// Round trips that are long because the network is full come with losses.
    fn slowness(&self) -> Duration {
        self.unharmed.longest()
    }

    /// Call it before a channel is polled for packets.
    pub fn on_time(&mut self, now: Time) {
        if now > self.sampled + self.slowness() + SLOWNESS_MEMORY {
            self.unharmed = RoundTrip::default();
        }
    }
}

/// In microseconds, smoothed as RFC 6298 has it. All are zero before the first sample.
#[derive(Clone, Copy, Default)]
struct RoundTrip {
    usual: u32,
    deviation: u32,
    shortest: u32,
}

pub(super) struct Path {
    round_trip: RoundTrip,
    /// In bytes. It counts only for `CHANNEL_MEMORY` after it was last `changed`.
    window: u32,
    changed: Time,
    /// When a packet was last found to be lost.
    lost: Time,
    /// When more were last lost than chance would explain.
    overrun: Time,
    /// When a packet last stood in a queue while others were being lost.
    queued: Time,
}

impl Path {
    pub fn new() -> Self {
        let (changed, lost) = (Time::LONG_AGO, Time::LONG_AGO);
        Self {
            round_trip: RoundTrip::default(),
            window: 0,
            changed,
            lost,
            overrun: lost,
            queued: lost,
        }
    }

    pub fn window(&self, now: Time, node: &PathStats) -> u32 {
        if now < self.changed + CHANNEL_MEMORY {
            self.window
        } else if now < node.lost + CHANNEL_MEMORY {
            WARY_WINDOW
        } else {
            CALM_WINDOW
        }
    }

    pub fn has_lost_lately(&self, now: Time) -> bool {
        now < self.lost + CHANNEL_MEMORY
    }

    pub fn on_overrun(&mut self, now: Time) {
        self.overrun = now;
    }

    /// Whether a round trip of this length has stood in a queue.
    fn is_queued(&self, took: Duration) -> bool {
        took > Duration::from_micros(self.round_trip.shortest.into()) + QUEUEING / 2
    }

    pub fn has_been_queued(&self, now: Time) -> bool {
        now < self.queued + OVERRUN_MEMORY
    }

    /// Whether it has stood in one that has lately overflowed. A long round trip alone may only mean
    /// that the path has changed.
    pub fn is_congested(&self, now: Time, took: Duration) -> bool {
        now < self.overrun + OVERRUN_MEMORY && self.has_lost_lately(now) && self.is_queued(took)
    }

    /// How long to wait after a round trip of this length, before the next packet.
    pub fn pause(&self, now: Time, took: Duration, node: &PathStats) -> Duration {
        let window = self.window(now, node).min(SEGMENT_BYTES as u32);
        (took * (SEGMENT_BYTES as u32 - window) / window).min(RETRANSMIT_MAX / 2)
    }

    /// The usual one and the shortest.
    pub fn round_trips(&self, node: &PathStats) -> (Duration, Duration) {
        let RoundTrip { usual, shortest, .. } = self.best_guess(node);
        [usual, shortest].map(|it| Duration::from_micros(it.into())).into()
    }

    /// How long to wait for an acknowledgement, after so many waits in vain.
    pub fn timeout(&self, retries: u32, node: &PathStats) -> Duration {
        let first = self.best_guess(node).longest().max(node.slowness()) + RETRANSMIT_MIN;
        (first * (1 << retries.saturating_sub(QUICK_RETRIES).min(8))).min(RETRANSMIT_MAX)
    }

    /// How long bytes may go unacknowledged before that is a stall.
    pub fn patience(&self, node: &PathStats) -> Duration {
        STALL + (2 * self.round_trips(node).0).max(node.slowness()).min(STALL)
    }

    pub fn on_round_trip(&mut self, now: Time, took: Duration, node: &mut PathStats) {
        // A longer one has waited for a node that stood still, and says nothing of the next.
        let micros = took.min(RETRANSMIT_MAX).as_micros().max(1) as u32;
        self.round_trip.add(micros);
        node.round_trip.add(micros);
        if !self.has_lost_lately(now) {
            node.unharmed.add(micros);
            node.sampled = now;
        } else if self.is_queued(took) {
            self.queued = now;
        }
    }

    /// This many bytes have arrived while the window was full. As in TCP Reno, the window doubles in each
    /// round trip until there is a loss, and then grows by a packet, or by an eighth if that is less.
    pub fn grow(&mut self, now: Time, bytes: u32, node: &PathStats) {
        let window = self.window(now, node);
        let gain = match self.has_lost_lately(now) {
            true => (bytes * SEGMENT_BYTES as u32 / window).min(bytes / 8),
            false => bytes,
        };
        (self.window, self.changed) = ((window + gain).min(WINDOW_MAX), now);
    }

    /// A flight of so many bytes was too much.
    pub fn shrink(&mut self, now: Time, flight_bytes: u32, node: &mut PathStats) {
        let window = self.window(now, node).min(flight_bytes.max(WARY_WINDOW));
        (self.window, self.changed) = ((window / 2).max(WINDOW_MIN), now);
        (self.lost, node.lost) = (now, now);
    }

    fn best_guess(&self, node: &PathStats) -> RoundTrip {
        if self.round_trip.usual > 0 { self.round_trip } else { node.round_trip }
    }
}

impl RoundTrip {
    fn longest(self) -> Duration {
        Duration::from_micros(u64::from(self.usual) + 4 * u64::from(self.deviation))
    }

    fn add(&mut self, sample: u32) {
        *self = match *self {
            Self { usual: 0, .. } => {
                Self { usual: sample, deviation: sample / 2, shortest: sample }
            }
            Self { usual, deviation, shortest } => Self {
                usual: (7 * usual + sample) / 8,
                deviation: (3 * deviation + usual.abs_diff(sample)) / 4,
                shortest: shortest.min(sample),
            },
        };
    }
}
