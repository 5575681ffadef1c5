//! The rate at which all of a node's channels may send, taken together.
//!
//! A window for each channel cannot protect a path that hundreds of them share, since each has only
//! one packet to send. When a node closes all its streams at once, or many nodes do so behind one
//! switch, those packets and their repeats overflow the queue, the heartbeats are lost with them, and
//! living nodes are given up. So when many channels find that packets were lost, all of them take
//! turns, at a rate that falls with further losses and rises with every packet that arrives.
//!
//! A loss counts only once the peer's answer has shown it. So peers that are dead, cut off or short of
//! processor time slow nobody down.

use std::time::Duration;

use crate::limits::*;
use crate::time::Time;

/// This many channels must have lost a packet, and they must be a quarter of all that were heard. A
/// path that loses one packet in twenty seldom does that, and a few bad paths cannot.
const LOSERS_MIN: u32 = 6;
/// In packets a second. The lowest is about what the node's heartbeats take.
const RATE_MIN: f64 = 16.0;
/// A node that has got back to this rate is no longer limited.
const RATE_MAX: f64 = 20_000.0;
/// The first cut goes no lower. Its losses may all be from a break that has healed.
const FIRST_RATE_MIN: f64 = 100.0;
/// What one packet that arrives adds to the rate, which so doubles in about half a second.
const RATE_GAIN: f64 = 1.5;

pub(super) struct Pace {
    rate: f64,
    cut: Time,
    /// When a cut last followed one that had not been enough.
    cut_again: Time,
    /// The rate holds until no channel has had to wait for `CHANNEL_MEMORY`.
    until: Time,
    /// How many packets have been given a place in the queue, and how many of those have had their
    /// turn by `counted`.
    queued: f64,
    served: f64,
    counted: Time,
    survey: Survey,
    /// When the driver was last told of congestion.
    told: Time,
}

/// What channels have found since `began`. Each counts once.
struct Survey {
    began: Time,
    channels: u32,
    losers: u32,
    arrived_packets: u32,
}

/// A channel's place in the queue.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    place: f64,
    since: Time,
    /// When to ask again.
    pub due: Time,
}

/// Some packets of one channel have been acknowledged.
pub(super) struct Outcome {
    pub packets: u32,
    /// When they were sent, and when before that if any was lost.
    pub sent: Time,
    pub lost: Time,
}

impl Pace {
    pub fn new() -> Self {
        let [cut, cut_again, until, counted, told] = [Time::LONG_AGO; 5];
        let survey = Survey::new(Time::LONG_AGO);
        Self {
            rate: RATE_MIN,
            cut,
            cut_again,
            until,
            queued: 0.0,
            served: 0.0,
            counted,
            survey,
            told,
        }
    }

    pub fn is_limited(&self, now: Time) -> bool {
        now < self.until && self.rate < RATE_MAX
    }

    /// Whether a channel may send so many packets now. It keeps its `turn` until it has sent them.
    pub fn admits(&mut self, now: Time, turn: &mut Option<Turn>, packets: u32) -> bool {
        if !self.is_limited(now) {
            return true;
        }
        let elapsed = now.since(self.counted).as_secs_f64();
        (self.served, self.counted) = ((self.served + elapsed * self.rate).min(self.queued), now);
        let turn = turn.get_or_insert_with(|| {
            let place = self.queued;
            self.queued += f64::from(packets);
            Turn { place, since: now, due: now }
        });
        // The rate may have risen by then.
        let wait = ((turn.place - self.served) / self.rate).clamp(0.0, LAGGING.as_secs_f64());
        turn.due = now + Duration::from_secs_f64(wait).max(Duration::from_millis(1));
        if turn.place > self.served {
            self.until = now + CHANNEL_MEMORY;
        }
        turn.place <= self.served
    }

    /// A packet is sent out of turn.
    pub fn charge(&mut self, now: Time) {
        self.queued += f64::from(u8::from(self.is_limited(now)));
    }

    /// Whether the mesh must be told of congestion, because of a recent cut or because this turn is slow
    /// to come, and has not lately been.
    pub fn is_news(&mut self, now: Time, turn: Option<Turn>) -> bool {
        let is_slow = turn.is_some_and(|turn| now.since(turn.since) >= LAGGING);
        let is_recent = self.cut > self.told || now < self.cut_again + PACE_SURVEY_MAX;
        let is_news = (is_slow || is_recent) && now.since(self.told) >= LAGGING;
        if is_news {
            self.told = now;
        }
        is_news
    }

    /// `surveyed` is when this channel last counted in a survey.
    pub fn on_outcome(&mut self, now: Time, outcome: Outcome, surveyed: &mut Time) {
        let is_limited = self.is_limited(now);
        if is_limited {
            self.rate += RATE_GAIN * f64::from(outcome.packets);
        }
        if now > self.survey.began + PACE_SURVEY_MAX {
            self.survey = Survey::new(now);
        }
        let survey = &mut self.survey;
        survey.arrived_packets += outcome.packets;
        // What was sent before the last cut says nothing of the present rate.
        if outcome.sent < self.cut || *surveyed >= survey.began {
            return;
        }
        *surveyed = now;
        survey.channels += 1;
        survey.losers += u32::from(outcome.lost > self.cut);
        if survey.losers >= LOSERS_MIN {
            let took = now.since(survey.began).max(RETRANSMIT_MIN).as_secs_f64();
            let arrival_rate = f64::from(survey.arrived_packets) / took;
            self.rate = match is_limited {
                true => arrival_rate.min(self.rate / 2.0).max(RATE_MIN),
                false => arrival_rate.max(FIRST_RATE_MIN),
            };
            self.cut_again = if is_limited { now } else { self.cut_again };
            (self.cut, self.until) = (now, now + CHANNEL_MEMORY);
        } else if survey.channels < 4 * LOSERS_MIN {
            return;
        } else if survey.losers == 0 && is_limited && self.queued - self.served < self.rate / 8.0 {
            // Little is waiting, so too little would arrive to raise the rate soon.
            self.rate *= 2.0;
        }
        self.survey = Survey::new(now);
    }
}

impl Survey {
    fn new(began: Time) -> Self {
        Self { began, channels: 0, losers: 0, arrived_packets: 0 }
    }
}
