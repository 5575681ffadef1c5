//! How many bytes one channel may have in flight. It fits a busy channel to its own path, so that the
//! node's budget need not shrink for one slow peer.

use std::time::Duration;

use driftline_mesh::Time;

use crate::gauge::{LossRate, Thresholds};
use crate::limits::*;
use crate::outgoing::Amount;
use crate::path::Sample;

/// Enough for a write of 64 KiB to need one round trip.
const CALM_BYTES: u64 = 72 << 10;
/// Where the node has lately met congestion, a channel starts as TCP does.
const WARY_BYTES: u64 = 14 << 10;
/// Delay alone cuts no lower, since it may be another's queue.
const DELAYED_BYTES_MIN: u64 = 5 << 10;
const BYTES_MIN: u64 = 2 << 10;
/// A delay that has outlasted this many rounds at the lowest window is not of this channel's making.
const FUTILE_ROUNDS_MAX: u8 = 8;

pub(crate) struct Window {
    bytes: u64,
    /// Above this it grows slowly, since that much has overflowed a queue.
    threshold: u64,
    used: Time,
    /// When half of it or more was last in flight.
    tried: Time,
    paced_until: Time,
    round: Round,
    /// Losses up to this packet have been answered by a cut.
    cut: u64,
    loss_rate: LossRate,
    /// A delay that sending less did not cure. The path has grown longer, or TCP keeps its queue full.
    tolerated: Duration,
    futile_rounds: u8,
}

/// One round trip of a busy channel.
#[derive(Default)]
struct Round {
    /// It ends when a later packet than this is echoed.
    last: u64,
    /// The least delay in it, which is that of a standing queue and not of jitter.
    queued: Option<Duration>,
    /// The most that was in flight in it, and in the round before.
    flight_bytes: [u64; 2],
}

/// What an acknowledgement means to a window.
pub(crate) struct Feedback {
    pub sample: Sample,
    pub thresholds: Thresholds,
    pub arrived: Amount,
    /// The numbers of the packet that was echoed, and of the latest that was sent.
    pub echoed: u64,
    pub latest: u64,
}

impl Window {
    pub fn new() -> Self {
        Self {
            bytes: CALM_BYTES,
            threshold: SPAN_BYTES_MAX,
            used: LONG_AGO,
            tried: LONG_AGO,
            paced_until: LONG_AGO,
            round: Round::default(),
            cut: 0,
            loss_rate: LossRate::default(),
            tolerated: Duration::ZERO,
            futile_rounds: 0,
        }
    }

    /// From when another packet may be sent, unless that takes an acknowledgement.
    pub fn opens_at(&self, flight_bytes: u64) -> Option<Time> {
        (flight_bytes < self.bytes).then_some(self.paced_until)
    }

    /// Call it before a packet is sent. What an idle channel has learnt of its path goes stale.
    pub fn refresh(&mut self, now: Time, is_wary: bool) {
        let idle = now.since(std::mem::replace(&mut self.used, now));
        let first_bytes = if is_wary { WARY_BYTES } else { CALM_BYTES };
        if idle > CONGESTION_MEMORY {
            (self.bytes, self.threshold) = (first_bytes, SPAN_BYTES_MAX);
        } else if idle > WINDOW_MEMORY {
            self.bytes = self.bytes.min(first_bytes);
        }
        // Small packets make no window grow, so with them one that began wary would stay so for good.
        if !is_wary && self.bytes == WARY_BYTES && now.since(self.tried) > CONGESTION_MEMORY {
            self.bytes = CALM_BYTES;
        }
    }

    /// A packet of `bytes` has brought the flight to `flight_bytes`.
    pub fn on_sent(&mut self, now: Time, bytes: u64, flight_bytes: u64, round_trip: Duration) {
        self.round.flight_bytes[0] = self.round.flight_bytes[0].max(flight_bytes);
        if 2 * flight_bytes >= self.bytes {
            self.tried = now;
        }
        // A long path holds far more than its queues do, so a large window is spread over time.
        if flight_bytes > CALM_BYTES && round_trip > PACING_GRAIN {
            let haste = if self.bytes < self.threshold { 2.0 } else { 1.25 };
            let gap = round_trip.mul_f64(bytes as f64 / self.bytes as f64 / haste);
            self.paced_until = self.paced_until.max(now - PACING_GRAIN) + gap.min(PAUSE_MAX);
        }
    }

    pub fn on_feedback(&mut self, feedback: &Feedback) {
        let &Feedback { sample, thresholds, arrived, echoed, latest } = feedback;

        self.tolerated = sample.queued.map_or(self.tolerated, |it| it.min(self.tolerated));
        self.round.queued = self.round.queued.into_iter().chain(sample.queued).min();
        let queued = sample.queued.unwrap_or_default().saturating_sub(self.tolerated);
        let is_heavy = self.loss_rate.add(sample);
        let is_overflow = is_heavy || thresholds.is_overflow(sample);
        if is_overflow && echoed > self.cut {
            let kept = if is_heavy { 0.7 } else { sample.unqueued_part().max(0.7) };
            self.bytes = ((self.used_bytes() as f64 * kept) as u64).max(BYTES_MIN);
            (self.threshold, self.cut, self.futile_rounds) = (self.bytes, latest, 0);
        } else if echoed > self.cut && queued < thresholds.target && self.is_in_use() {
            let is_clear = queued < thresholds.target / 4 && self.bytes < self.threshold;
            // Otherwise a packet a round, as in Reno, and a little more where a long path is empty.
            let packet_bytes = arrived.bytes / u64::from(arrived.packets.max(1));
            let extra_bytes = if queued < thresholds.noise { self.bytes / 16 } else { 0 };
            let round_bytes = packet_bytes.min(self.bytes / 8) + extra_bytes;
            let gain =
                if is_clear { arrived.bytes } else { arrived.bytes * round_bytes / self.bytes };
            self.bytes = (self.bytes + gain).min(SPAN_BYTES_MAX);
        }
        if echoed > self.round.last {
            self.end_round(feedback);
        }
    }

    fn end_round(&mut self, feedback: &Feedback) {
        let allowed = feedback.thresholds.target + self.tolerated;
        if let (Some(queued), Some(round_trip)) = (self.round.queued, feedback.sample.round_trip)
            && queued > allowed
        {
            if self.bytes <= DELAYED_BYTES_MIN {
                self.futile_rounds += u8::from(self.is_in_use());
            } else if feedback.echoed > self.cut {
                let kept = (1.0 - (queued - allowed).div_duration_f64(round_trip)).max(0.5);
                self.bytes = ((self.used_bytes() as f64 * kept) as u64).max(DELAYED_BYTES_MIN);
                self.cut = feedback.latest;
            }
            if self.futile_rounds == FUTILE_ROUNDS_MAX {
                (self.tolerated, self.futile_rounds) = (queued, 0);
            }
        } else {
            self.futile_rounds = 0;
        }
        let flight_bytes = [0, self.round.flight_bytes[0]];
        self.round = Round { last: feedback.latest, queued: None, flight_bytes };
    }

    /// What a cut starts from. Cutting a part of the window that is not used would change nothing.
    fn used_bytes(&self) -> u64 {
        self.bytes.min(self.peak_bytes().max(WARY_BYTES))
    }

    fn is_in_use(&self) -> bool {
        2 * self.peak_bytes() >= self.bytes
    }

    fn peak_bytes(&self) -> u64 {
        self.round.flight_bytes[0].max(self.round.flight_bytes[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_of_small_packets_keeps_a_window_wary_only_while_the_node_is() {
        let mut window = Window::new();
        for second in 0..20 {
            let (now, is_wary) = (Time(0) + Duration::from_secs(second), second < 10);
            window.refresh(now, is_wary);
            window.on_sent(now, 100, 100, Duration::ZERO);
            assert_eq!(window.opens_at(64 << 10).is_none(), is_wary);
        }
    }
}
