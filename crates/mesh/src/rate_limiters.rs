//! The most that a node spends on probes, whatever its peers do.
//!
//! Overload makes every link look stuck and all evidence late. If each of those could set probes
//! off, the probes would deepen the overload and it would never end. So each kind has a rate limit, and
//! a main loop that lags gets less of those that can wait.

use std::time::Duration;

use crate::limits::*;
use crate::time::Time;

/// Why a datagram is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// A direct probe on which a verdict may depend.
    Verdict,
    /// The second such probe, which a verdict needs if no witness agrees.
    Confirmation,
    /// A direct probe after a broken link, or because the core or a stuck link wants to know.
    Advice,
    /// A direct probe that tells a silent node that it has been given up.
    Notice,
    /// A round. Each may cost its nodes the agreement of two new keys.
    Round,
    /// Another node's probe, to be passed on.
    Forward,
}

pub(crate) struct RateLimiters {
    /// By need, until when its allowance has been spent.
    spent: [Time; 6],
    /// When the present stretch of lagging began, and when it was last seen.
    lagging_since: Time,
    lagged: Time,
    /// When the path last seemed congested, and when the channels last found that it had been for long.
    congested: Time,
    reported: Time,
}

impl RateLimiters {
    pub fn new() -> Self {
        let [lagging_since, lagged, reported, congested] = [Time::LONG_AGO; 4];
        Self { spent: [Time::LONG_AGO; 6], lagging_since, lagged, reported, congested }
    }

    pub fn note_lag(&mut self, now: Time, lag: Duration) {
        if lag >= LAGGING {
            if !self.are_short(now) {
                self.lagging_since = now;
            }
            self.lagged = now;
        }
    }

    pub fn note_congestion(&mut self, now: Time) {
        self.congested = now;
        self.note_lag(now, LAGGING);
        if self.is_overloaded(now) {
            self.reported = now;
        }
    }

    /// A node that has sent all it had learns no more from its channels, and the probes that all
    /// nodes have put off may fill the queue again. So for a while lost heartbeats mean the same.
    pub fn note_lost_heartbeats(&mut self, now: Time) {
        if now.since(self.reported) < CHANNEL_MEMORY {
            self.congested = now;
            self.note_lag(now, LAGGING);
        }
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now.since(self.congested) < PROBE
    }

    /// The main loop has lagged lately.
    pub fn are_short(&self, now: Time) -> bool {
        now.since(self.lagged) < PROBE
    }

    /// It has done so for longer than it takes to catch up after a pause.
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.are_short(now) && self.lagged.since(self.lagging_since) >= PROBE
    }

    /// Returns whether the rate limit allows one more, which it then counts.
    pub fn take(&mut self, now: Time, need: Need) -> bool {
        let lagging = if self.are_short(now) { LAGGING_MARKUP } else { 1 };
        let overloaded = if self.is_overloaded(now) { LAGGING_MARKUP } else { 1 };
        let (RateLimit { per_second, burst }, markup) = match need {
            Need::Verdict | Need::Confirmation if self.is_congested(now) => {
                (VERDICT_PROBES, lagging * lagging * overloaded)
            }
            Need::Verdict | Need::Confirmation => (VERDICT_PROBES, overloaded),
            Need::Advice => (ADVICE_PROBES, lagging * overloaded),
            Need::Notice => (NOTICES, lagging * overloaded),
            Need::Round => (ROUNDS, lagging * overloaded),
            Need::Forward => (FORWARDS, 1),
        };
        let price = Duration::from_secs(1) / per_second;
        let spent = &mut self.spent[need as usize];
        let after = (*spent).max(now - price * burst) + price * markup;
        if after <= now {
            *spent = after;
        }
        after <= now
    }
}
