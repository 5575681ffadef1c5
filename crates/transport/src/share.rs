//! One share of a node's budget: how many packets a set of channels may have in flight between them.
//!
//! It is a window and not a rate, so a network that stops delivering stops the sender at once, before
//! any loss is known. Thousands of nodes may share a queue that holds fewer packets than that, so the
//! window can be less than one packet, which is kept by pausing.

use std::time::Duration;

use driftline_mesh::{NodeId, Time};

use crate::limits::*;
use crate::path::Sample;

/// A channel whose turn has come may send this many packets, which then share one acknowledgement.
pub(crate) const RUN_PACKETS: u32 = 4;

/// What the members of an idle cluster may send between them, before any has heard an answer.
const CLUSTER_RESTING_PACKETS: f64 = 2_048.0;
const RESTING_PACKETS_MIN: f64 = 4.0;
const PACKETS_MIN: f64 = 1.0 / 128.0;
/// Congestion that only this many peers meet is theirs, and left to the windows of their channels.
const SUSPECTS: usize = 4;
/// Losing more than this is congestion even if no queue shows, as behind a policer.
const RANDOM_LOSS_MAX: f32 = 0.15;

pub(crate) struct Share {
    packets: f64,
    /// What `packets` returns to while the share is idle.
    resting: f64,
    flight: u32,
    paused_until: Time,
    /// When a channel last had to wait for this share, or nearly so.
    filled: Time,
    /// The most that was in flight since `reviewed`.
    peak: u32,
    reviewed: Time,
    cut: Time,
    overflowed: Time,
    /// How many packets have arrived since the last cut without meeting a queue.
    streak: f64,
    /// The last peers to meet congestion, and when any other was last heard.
    suspects: [Option<NodeId>; SUSPECTS],
    other_heard: Time,
    loss_rate: LossRate,
    round_trip: Duration,
    jitter: Duration,
    /// The last sample: when it came, its round trip and its delay.
    last: (Time, Duration, Duration),
}

/// What a delay means, given how much round trips vary for no reason.
#[derive(Clone, Copy)]
pub(crate) struct Thresholds {
    /// Anything longer shows a queue.
    pub noise: Duration,
    /// Anything longer shows a queue that is too long.
    pub target: Duration,
}

/// The part of the last hundred packets or so that was lost.
#[derive(Default)]
pub(crate) struct LossRate(f32);

impl Share {
    pub fn new(members: usize) -> Self {
        Self {
            packets: resting_packets(members),
            resting: resting_packets(members),
            flight: 0,
            paused_until: LONG_AGO,
            filled: LONG_AGO,
            peak: 0,
            reviewed: LONG_AGO,
            cut: LONG_AGO,
            overflowed: LONG_AGO,
            streak: f64::INFINITY,
            suspects: [None; SUSPECTS],
            other_heard: LONG_AGO,
            loss_rate: LossRate::default(),
            round_trip: Duration::ZERO,
            jitter: Duration::ZERO,
            last: (LONG_AGO, Duration::ZERO, Duration::ZERO),
        }
    }

    pub fn set_members(&mut self, members: usize) {
        let resting = resting_packets(members);
        // A node starts before it knows the roster, with the window of a cluster of one.
        if resting < std::mem::replace(&mut self.resting, resting) {
            self.packets = self.packets.min(resting.max(2.0 * f64::from(self.peak)));
        }
    }

    pub fn packets(&self) -> f64 {
        self.packets
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.max(PACING_GRAIN)
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now < self.cut + CONGESTION_MEMORY
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds { noise: QUEUE_MIN + 3 * self.jitter, target: QUEUE_TARGET + 2 * self.jitter }
    }

    /// From when a channel that has `own` packets in flight may begin a run, unless that takes an
    /// acknowledgement. `debt` is what the node has in flight outside any share.
    pub fn opens_at(&self, own: u32, debt: f64) -> Option<Time> {
        let free = self.packets - debt.min(self.packets / 2.0) - f64::from(self.flight);
        // One channel leaves a fifth to the others, since its peer may never answer.
        (4.0 * free > f64::from(own)).then_some(self.paused_until)
    }

    /// Whether acknowledgements that were delayed would soon hold other channels up.
    pub fn is_tight(&self) -> bool {
        2.0 * f64::from(self.flight + 1) > self.packets
    }

    /// A channel that had `before` packets in flight now has `after`.
    pub fn adjust_flight(&mut self, before: u32, after: u32) {
        self.flight = self.flight - before + after;
        self.peak = self.peak.max(self.flight);
    }

    pub fn on_sent(&mut self, now: Time) {
        self.review(now);
        if self.is_tight() {
            self.filled = now;
        }
        if self.packets < f64::from(RUN_PACKETS) {
            let gap = self.round_trip().div_f64(self.packets).min(PAUSE_MAX);
            self.paused_until = self.paused_until.max(now - PACING_GRAIN) + gap;
        }
    }

    /// `arrived` of the share's packets have been acknowledged. Returns whether a queue has overflowed.
    pub fn on_sample(&mut self, now: Time, peer: NodeId, sample: Sample, arrived: u32) -> bool {
        let thresholds = self.thresholds();
        self.measure(now, sample);
        let is_suspect = self.suspects.contains(&Some(peer));
        let is_alone = now > self.other_heard + WINDOW_MEMORY;
        if !is_suspect {
            self.other_heard = now;
        }
        self.loss_rate.add(sample);
        let is_overflow = thresholds.is_overflow(sample) || self.loss_rate.is_overflow(sample);
        let excess = sample.queued.and_then(|queued| queued.checked_sub(thresholds.target));
        if (is_overflow || excess.is_some()) && !is_suspect {
            self.suspects.rotate_right(1);
            self.suspects[0] = Some(peer);
        }
        match excess {
            _ if is_overflow && (!is_suspect || is_alone) => self.on_overflow(now, sample),
            Some(excess) if !is_suspect => self.on_delay(now, excess, arrived),
            _ => self.grow(now, sample, arrived, is_suspect),
        }
        is_overflow
    }

    fn on_overflow(&mut self, now: Time, sample: Sample) {
        // The losses of one flight count as one.
        if now - sample.took >= self.overflowed {
            self.packets = (self.used_packets() * 0.6).max(PACKETS_MIN);
            (self.cut, self.overflowed, self.streak) = (now, now, 0.0);
        }
    }

    /// Over a round trip, takes out of the window the part of it that stands in the queue too long.
    fn on_delay(&mut self, now: Time, excess: Duration, arrived: u32) {
        let part = excess.div_duration_f64(self.round_trip().max(excess)).min(0.5);
        let packets = self.used_packets();
        // Delay alone may be another's queue, and yielding to that without limit would starve the node.
        let floor = (self.resting / 8.0).min(self.packets);
        self.packets = (packets - part * packets.min(arrived.into())).max(floor);
        (self.cut, self.streak) = (now, 0.0);
    }

    fn grow(&mut self, now: Time, sample: Sample, arrived: u32, is_suspect: bool) {
        let Thresholds { noise, target } = self.thresholds();
        let slight = if now < self.overflowed + CONGESTION_MEMORY { noise } else { target / 2 };
        let is_clear = is_suspect || sample.queued.is_some_and(|queued| queued < slight);
        if is_clear {
            self.streak += f64::from(arrived);
        }
        if self.filled >= now - sample.took {
            // Slowly after a cut, and ever faster while no queue shows, up to doubling in a round trip.
            let haste = if is_clear { (self.streak / 64.0).powi(2) } else { 0.0 };
            let gain = (0.02 + haste).min(1.0) * self.packets.min(1.0);
            self.packets += gain * f64::from(arrived);
        }
    }

    fn measure(&mut self, now: Time, sample: Sample) {
        let Some(round_trip) = sample.round_trip.map(|it| it.min(TIMEOUT_MAX)) else { return };
        self.round_trip = (7 * self.round_trip + round_trip) / 8;
        let Some(queued) = sample.queued else { return };
        let (came, last_round_trip, last_queued) =
            std::mem::replace(&mut self.last, (now, round_trip, queued));
        if now < came + JITTER_SPAN {
            // Two paths may differ in length, or in how well their shortest round trips are known.
            // Only what neither explains is jitter.
            let step = round_trip.abs_diff(last_round_trip).min(queued.abs_diff(last_queued));
            self.jitter = (31 * self.jitter + step.min(QUEUE_MIN + 8 * self.jitter)) / 32;
        }
    }

    /// Lets a window that is not being tried return to rest. All nodes may use theirs at once.
    fn review(&mut self, now: Time) {
        if now < self.reviewed + WINDOW_MEMORY {
            return;
        }
        self.packets = self.packets.min(self.resting.max(2.0 * f64::from(self.peak)));
        if now > self.reviewed + 2 * WINDOW_MEMORY {
            self.packets = self.packets.min(self.resting);
        }
        if !self.is_congested(now) {
            (self.packets, self.streak) = (self.packets.max(self.resting), f64::INFINITY);
        }
        (self.peak, self.reviewed) = (self.flight, now);
    }

    /// What a cut starts from. Cutting a part of the window that is not used would change nothing.
    fn used_packets(&self) -> f64 {
        self.packets.min(2.0 * f64::from(self.peak.max(RUN_PACKETS)))
    }
}

impl Thresholds {
    /// Whether packets were lost while others stood in a queue. A loss without that is the path's own.
    pub fn is_overflow(self, sample: Sample) -> bool {
        sample.lost > 0 && sample.queued.is_some_and(|queued| queued > self.noise)
    }
}

impl LossRate {
    pub fn add(&mut self, sample: Sample) {
        let weight = sample.packets.min(16) as f32 / 128.0;
        self.0 += weight * (sample.lost as f32 / sample.packets as f32 - self.0);
    }

    pub fn is_high(&self) -> bool {
        self.0 > RANDOM_LOSS_MAX
    }

    pub fn is_overflow(&self, sample: Sample) -> bool {
        sample.lost > 0 && self.is_high()
    }
}

fn resting_packets(members: usize) -> f64 {
    (CLUSTER_RESTING_PACKETS / members.max(1) as f64).max(RESTING_PACKETS_MIN)
}
