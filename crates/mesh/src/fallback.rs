//! The way back to UDP of a direct link that has fallen back to TCP, where it is outside its node's budget.
//!
//! One side knocks by UDP now and then, and replaces the link once that passes. The new link may take TCP
//! again, and each replacement makes frames start over. So each that was in vain doubles the next wait.

use crate::datagram::{Hops, Knock, Path};
use crate::driver::NodeId;
use crate::limits::{RETURN, RETURN_DOUBLINGS_MAX, RETURN_SPACING};
use crate::output::Output;
use crate::time::Time;

pub(crate) struct Fallback {
    path: Path,
    next_knock: Time,
    /// When the first knock for the present link was sent.
    asked: Time,
    /// How many links in a row have been replaced for the sake of UDP.
    returns: u32,
}

impl Fallback {
    /// `last` is that of the link before, if that took TCP too.
    pub fn new(now: Time, me: NodeId, peer: NodeId, last: Option<Self>) -> Self {
        let returns = last.map_or(0, |it| it.returns);
        let next_knock = now + RETURN * (1 << returns.min(RETURN_DOUBLINGS_MAX));
        let path = Path { origin: me, target: peer, hops: Hops::None };
        Self { path, next_knock, asked: Time::NEVER, returns }
    }

    pub fn due(&self) -> Time {
        if self.path.origin < self.path.target { self.next_knock } else { Time::NEVER }
    }

    pub fn knock(&mut self, now: Time, peers: usize, out: &mut Output) {
        if self.due() <= now {
            // All of a node's links may have fallen back.
            let gap = RETURN.max(RETURN_SPACING * peers as u32);
            (self.asked, self.next_knock) = (self.asked.min(now), now + gap);
            out.send(self.path.target, Knock::by_udp(self.path, now, true));
        }
    }

    /// Returns whether the link is to be replaced, now that this knock has come back.
    pub fn on_passed(&mut self, knock: Knock) -> bool {
        let has_healed = knock.by_udp && knock.path == self.path && knock.stamp >= self.asked;
        self.returns += u32::from(has_healed);
        has_healed
    }
}
