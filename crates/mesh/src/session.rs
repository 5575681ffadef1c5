//! The epoch that two nodes share, and how far each side has got with its latest change.
//!
//! Whatever may have lost a frame raises the pair's epoch, and the node that raised it probes the
//! other until that one has said the same. So both hear of every reset and every loss, and since a
//! link opens only between equal epochs, both hear of it before any later frame.
//!
//! A release is mostly told by the link's own goodbyes, and then neither node probes.

use crate::driver::{Epoch, PeerEvent};
use crate::limits::{DEADLINE, MEMORY, SWEEP};
use crate::time::Time;

#[derive(Clone, Copy)]
pub(crate) struct Session {
    epoch: Epoch,
    /// The highest that the peer has named.
    theirs: Epoch,
    /// When `epoch` last rose, or the peer was last found to be behind it.
    changed: Time,
    /// How many of its `Order::Close` the driver has yet to take, and whether one of them is a loss.
    /// Until then, what the core asks for was meant for the link or the session that has ended.
    closes_untaken: u32,
    loss_untaken: bool,
    /// `epoch` has risen by a release, of which the link itself tells the peer.
    is_released: bool,
}

impl Session {
    pub fn new(now: Time, epoch: Epoch) -> Self {
        Self {
            epoch,
            theirs: Epoch::default(),
            changed: now,
            closes_untaken: 0,
            loss_untaken: false,
            is_released: false,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The peer has named this session. Until then it may not know of the last loss.
    pub fn is_shared(&self) -> bool {
        self.theirs.session == self.epoch.session
    }

    /// The peer has not named the present epoch, and may be alive to hear of it.
    pub fn has_news(&self, now: Time, is_listed: impl FnOnce() -> bool) -> bool {
        let is_untold = self.theirs < self.epoch && self.awaits_goodbye(now).is_none();
        is_untold && (now.since(self.changed) < DEADLINE || is_listed())
    }

    /// Until when the peer's goodbye may yet make a probe needless.
    pub fn awaits_goodbye(&self, now: Time) -> Option<Time> {
        let until = (self.is_released && self.theirs < self.epoch).then(|| self.changed + SWEEP);
        until.filter(|&until| now < until)
    }

    pub fn is_settled(&self) -> bool {
        self.theirs == self.epoch && !self.is_closing()
    }

    pub fn is_old(&self, now: Time) -> bool {
        now.since(self.changed) > MEMORY
    }

    pub fn is_closing(&self) -> bool {
        self.closes_untaken > 0
    }

    pub fn has_untaken_loss(&self) -> bool {
        self.loss_untaken
    }

    /// A session that the peer has never named has carried no frame, and can be used again. The
    /// peer is then told of one loss, however often this node tried while they were apart.
    pub fn after_giving_up(&self) -> Epoch {
        if self.is_shared() { self.epoch.next_session() } else { self.epoch.next_link() }
    }

    pub fn hear(&mut self, theirs: Epoch) {
        self.theirs = self.theirs.max(theirs);
    }

    /// It is then told for a while, even if it has left the roster.
    pub fn on_peer_behind(&mut self, now: Time) {
        (self.changed, self.is_released) = (now, false);
    }

    /// The driver has dropped the link, and has said goodbye if that `was_open`.
    pub fn release(&mut self, now: Time, was_open: bool) {
        (self.epoch, self.changed, self.is_released) = (self.epoch.next_link(), now, was_open);
    }

    /// The driver is given an `Order::Close` with this event.
    pub fn close(&mut self, now: Time, epoch: Epoch, event: PeerEvent) {
        (self.epoch, self.changed, self.is_released) = (epoch, now, false);
        self.closes_untaken += 1;
        self.loss_untaken |= event == PeerEvent::Lost;
    }

    pub fn on_close_taken(&mut self, event: Option<PeerEvent>) {
        self.closes_untaken -= 1;
        self.loss_untaken &= event != Some(PeerEvent::Lost);
    }

    pub fn cancel_closes(&mut self) {
        (self.closes_untaken, self.loss_untaken) = (0, false);
    }
}
