//! What the transport has for one peer, in the terms that the budget and the timers need.

use driftline_mesh::{NodeId, Time};

use crate::budget::{Budget, Class};
use crate::channel::Channel;
use crate::driver::{Event, Priority};

use crate::retry::Retry;
use crate::schedule::Urgency;

#[allow(
    clippy::large_enum_variant,
    reason = "nearly all are open, and a box would be another cache miss"
)]
pub(crate) enum Peer {
    Dialling(Dial),
    Open(Channel),
    /// A goodbye waits for the budget.
    Leaving,
}

#[derive(Default)]
pub(crate) struct Dial {
    /// `None` until the first hello has left.
    retry: Option<Retry>,

    /// When the second left.
    repeated: Option<Time>,
    is_reported: bool,
    is_crossed: bool,
}

impl Peer {
    /// Which part of the budget it spends, and how many places it holds there.
    pub fn places(&self) -> (Class, u32) {
        match self {
            Self::Open(channel) => channel.places(),
            Self::Dialling(Dial { retry: None, .. }) => (Class::New, 0),
            Self::Dialling(Dial { retry: Some(retry), .. }) if !retry.is_silent() => {
                (Class::New, retry.due().is_some().into())
            }
            // Nothing answers a goodbye.
            Self::Dialling(_) | Self::Leaving => (Class::Silent, 0),
        }
    }

    pub fn retry(&mut self) -> Option<&mut Retry> {
        match self {
            Self::Open(channel) => channel.retry(),
            Self::Dialling(dial) => dial.retry.as_mut(),
            Self::Leaving => None,
        }
    }

    /// Whether it waits for the budget, and how urgently.
    pub fn wish(&self, now: Time) -> Option<Urgency> {
        match self {
            Self::Open(channel) => channel.wish(now),
            Self::Dialling(Dial { retry: None, .. }) => Some(Urgency::First(Priority::Control)),
            Self::Dialling(dial) => dial.retry?.due().is_none().then_some(Urgency::Repeat),
            Self::Leaving => Some(Urgency::First(Priority::Bulk)),
        }
    }

    pub fn next_deadline(&self, now: Time) -> Option<Time> {
        match self {
            Self::Open(channel) => channel.next_deadline(now),
            Self::Dialling(dial) => {
                let stalls_at = dial.retry?.stalls_at().filter(|_| !dial.is_reported);
                dial.retry?.due().into_iter().chain(stalls_at).min()
            }
            Self::Leaving => None,
        }
    }

    /// Returns whether an answer has become overdue.
    pub fn on_time(&mut self, now: Time) -> bool {
        match self {
            Self::Open(channel) => channel.on_time(now),
            Self::Dialling(dial) => dial.retry.as_mut().is_some_and(|retry| retry.on_time(now)),
            Self::Leaving => false,
        }
    }

    pub fn poll_event(&mut self, now: Time, id: NodeId) -> Option<Event> {
        match self {
            Self::Open(channel) => channel.poll_event(now),
            Self::Dialling(dial) if !dial.is_reported && dial.retry?.stalls_at()? <= now => {
                dial.is_reported = true;
                Some(Event::Unanswered(id))
            }
            Self::Dialling(_) | Self::Leaving => None,
        }
    }
}

impl Dial {
    /// How many hellos or welcomes were lost, if the hello that left at `answered` had the first welcome.
    pub fn lost(&self, answered: Time) -> u64 {
        let is_repeat = self.repeated.is_some_and(|repeated| answered >= repeated);
        let retry = self.retry.filter(|retry| is_repeat && !retry.was_cut());
        retry.map_or(0, |retry| retry.timeouts().into())
    }

    /// Returns whether it is the first time. Two nodes that refuse each other must not go on for ever.
    pub fn on_crossed(&mut self) -> bool {
        !std::mem::replace(&mut self.is_crossed, true)
    }

    pub fn on_sent(&mut self, now: Time, budget: &Budget) {
        self.repeated = self.repeated.or(self.retry.map(|_| now));
        let timeout = budget.share(Class::New).gauge().timeout(None);
        self.retry.get_or_insert_with(|| Retry::new(now, timeout)).on_sent(now, timeout);
    }
}
