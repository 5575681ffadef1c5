//! Our attempts to reach one node by one route.
//!
//! An attempt is never given up for being slow. If it stalls, a fresh one joins it in the race,
//! because TCP waits ever longer between its own tries.

use std::time::{Duration, Instant};

use driftline_core::NodeId;

use super::fault::Fault;
use super::handshake::DialPurpose;

/// TCP would wait a second after a lost SYN.
const REDIAL: Duration = Duration::from_millis(200);
/// When a try costs a handshake, or the node is probably dead.
const REDIAL_SLOWLY: Duration = Duration::from_secs(1);
const ATTEMPTS_MAX: usize = 6;

pub(super) struct Dial {
    pub relay: Option<NodeId>,
    pub errand: DialPurpose,
    attempts: Vec<Attempt>,
    pub began_last: Option<Instant>,
    /// The last attempt got an answer that another is unlikely to change.
    was_refused: bool,
}

struct Attempt {
    number: usize,
    state: State,
}

/// In the order in which attempts are worth keeping.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum State {
    Connecting,
    Stalled,
    /// It is connected and all that we sent gets through. The other node may be very busy.
    Sound,
}

impl Dial {
    pub fn new(relay: Option<NodeId>, errand: DialPurpose) -> Self {
        Self { relay, errand, attempts: Vec::new(), began_last: None, was_refused: false }
    }

    pub fn attempts(&self) -> impl Iterator<Item = usize> {
        self.attempts.iter().map(|it| it.number)
    }

    pub fn is_test(&self) -> bool {
        matches!(self.errand, DialPurpose::Test)
    }

    /// A test is made only once.
    pub fn is_over(&self) -> bool {
        self.is_test() && self.began_last.is_some() && self.attempts.is_empty()
    }

    pub fn is_due(&self, now: Instant, is_suspected: bool) -> bool {
        let is_cheap = self.relay.is_none() && !self.was_refused && !is_suspected;
        let gap = if is_cheap { REDIAL } else { REDIAL_SLOWLY };
        self.began_last.is_none_or(|last| last + gap <= now && !self.is_test())
            && self.attempts.iter().all(|it| it.state != State::Sound)
    }

    /// `number` is `None` if the attempt could not even begin. Returns one that must make way for it.
    pub fn add(&mut self, number: Option<usize>, is_suspected: bool) -> Option<usize> {
        (self.began_last, self.was_refused) = (Some(Instant::now()), false);
        let worst = self.attempts.iter().enumerate().min_by_key(|(_, it)| it.state);
        // Each unanswered attempt goes on sending SYNs, which a dead zone would multiply.
        let dropped = worst.filter(|(_, it)| {
            self.attempts.len() >= ATTEMPTS_MAX || (is_suspected && it.state == State::Connecting)
        });
        let dropped = dropped.map(|(index, _)| index).map(|index| self.attempts.remove(index));
        self.attempts.extend(number.map(|number| Attempt { number, state: State::Connecting }));
        dropped.map(|it| it.number)
    }

    /// Returns the attempts that are now needless.
    pub fn update(&mut self, number: usize, state: State) -> Vec<usize> {
        let Some(attempt) = self.attempts.iter_mut().find(|it| it.number == number) else {
            return Vec::new();
        };
        attempt.state = state;
        let is_needless = |it: &mut Attempt| state == State::Sound && it.state == State::Connecting;
        self.attempts.extract_if(.., is_needless).map(|it| it.number).collect()
    }

    pub fn remove(&mut self, number: usize, fault: Option<&Fault>) {
        let has_ended = self.attempts.extract_if(.., |it| it.number == number).count() > 0;
        self.was_refused |= has_ended && fault.is_some_and(Fault::is_lasting);
    }
}
