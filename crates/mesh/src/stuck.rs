//! The clock that runs while a link's frames are stuck.

use std::time::Duration;

use crate::driver::{Epoch, Route};
use crate::limits::{CONGESTED_SLOWDOWN, KNOCKING_MAX, STALL_PATIENCE, WAKING};
use crate::time::Time;

/// Frames are waiting, and none is known to have arrived.
pub(crate) struct Stuck {
    pub since: Time,
    /// How much of that time a slow main loop or a full queue may account for.
    pub excused: Duration,
    /// How far knocks have set the clock back in all.
    pub forgiven: Duration,
    pub looked_at: Time,
    /// The routes that have been dialled or tested.
    pub tried: Vec<Route>,
    /// The reading of the clock at which to try the next.
    pub next_route: Duration,
    /// How many tests have passed, and have set the clock back.
    pub vouches: u8,
}

/// What the peer's probes and the driver have shown.
#[derive(Clone, Copy)]
pub(crate) struct Symptoms {
    pub epoch: Epoch,
    /// The latest proof that the peer was in touch.
    pub proof: Time,
    /// When the latest probe that it answered had been sent, by any path and by the direct one.
    pub answered: Time,
    pub answered_directly: Time,
    pub round_trip: Duration,
    /// Either main loop has been behind within the last second. A starved one catches up now and
    /// then, and those moments must not add up to a deadline.
    pub has_lagged: bool,
    /// Both main loops have dealt with all that reached them before this time.
    pub served: Time,
    /// This node has lately needed a detour to another.
    pub is_cut_likely: bool,
    /// It has said so, or could not be asked.
    pub peer_lags: bool,
}

impl Stuck {
    pub fn new(since: Time, now: Time, next_route: Duration) -> Self {
        Self {
            since,
            excused: Duration::ZERO,
            forgiven: Duration::ZERO,
            looked_at: now,
            tried: Vec::new(),
            next_route,
            vouches: 0,
        }
    }

    /// When a clock that never stood would have started, to read the same now. A long time without a `read`
    /// does not count, since the heartbeat thread has stood still in it.
    pub fn origin(&self, now: Time) -> Time {
        self.since + self.excused + now.since(self.looked_at + WAKING)
    }

    /// Packets of full size that were sent at that time have passed, so the link has only been unlucky.
    pub fn set_back(&mut self, sent: Time) {
        let unlucky = sent.since(self.since);
        if unlucky >= self.excused && self.forgiven < KNOCKING_MAX {
            self.forgiven += unlucky - self.excused;
            (self.excused, self.next_route) = (unlucky, STALL_PATIENCE);
        }
    }

    /// A queue takes seconds to show, and it has held the frames up from the start.
    pub fn excuse_queue(&mut self) {
        let elapsed = self.looked_at.since(self.since);
        self.excused = self.excused.max(elapsed - elapsed / CONGESTED_SLOWDOWN);
    }

    /// A handshake or a detour takes many turns of both main loops, so the clock stands while either is
    /// behind. An acknowledgement on a direct link takes one, so there the clock may follow a starved
    /// peer's loop as far as that has got.
    pub fn read(
        &mut self,
        now: Time,
        is_direct: bool,
        is_congested: bool,
        known: Symptoms,
    ) -> Duration {
        let elapsed = now.since(std::mem::replace(&mut self.looked_at, now));
        let waits_for_a_loop = match is_direct {
            true => now - self.excused > known.served,
            false => known.peer_lags || known.has_lagged,
        };
        if waits_for_a_loop {
            self.excused += elapsed;
        } else if is_congested {
            self.excused += elapsed - elapsed / CONGESTED_SLOWDOWN;
        }
        now.since(self.since + self.excused)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standstill_of_the_heartbeat_thread_is_not_passed_on_to_the_next_link() {
        let (stuck, now) = (Stuck::new(Time(0), Time(0), STALL_PATIENCE), Time(6_000_000));
        assert_eq!(now.since(stuck.origin(now)), WAKING);
    }
}
