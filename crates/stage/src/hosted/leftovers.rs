//! When to ask the warden for what a program has left in its own `TMPDIR`.
//!
//! The caller must have those files before it hears of the program's exit. What the program has left running
//! may still be at work on them, so they are asked for as late as that allows, and then again and again.

use std::time::{Duration, Instant};

use crate::protocol::leash::StillOwed;
use crate::{Activity, Piece};

/// A file that grows is sent whole each time, so the rest between two rounds is this many times the last one.
const REST_FACTOR: u32 = 4;
const REST_MIN: Duration = Duration::from_millis(250);

/// In the order in which they come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Occasion {
    None,
    /// The client is about to be told that the program is outlived.
    Outlived,
    /// It has let go of its streams, so the stage is about to end.
    Detached,
    /// Nothing is left of it.
    Empty,
}

/// Only for a program whose first process has ended, and that may have left something.
pub(super) struct Leftovers {
    asked_for: Occasion,
    /// None while the warden has yet to say.
    owed: Option<StillOwed>,
    round_began: Instant,
    rests_until: Instant,
    /// The client has yet to say what has become of the last round.
    awaits_client: bool,
    /// Something that the client was sent may be nowhere on its machine.
    pub has_failed: bool,
}

impl Leftovers {
    pub fn new() -> Self {
        Self {
            asked_for: Occasion::None,
            owed: Some(StillOwed::Nothing),
            round_began: Instant::now(),
            rests_until: Instant::now(),
            awaits_client: false,
            has_failed: false,
        }
    }

    /// Says whether to ask now.
    pub fn asks(&mut self, occasion: Occasion) -> bool {
        let is_due = |owed| owed == StillOwed::Changes && self.rests_until <= Instant::now();
        match self.owed {
            Some(StillOwed::More) => {}
            Some(owed) if !self.awaits_client && (self.asked_for < occasion || is_due(owed)) => {
                (self.asked_for, self.round_began) = (self.asked_for.max(occasion), Instant::now());
            }
            _ => return false,
        }
        self.owed = None;
        true
    }

    pub fn on_activity(&mut self, activity: &Activity) {
        let mut pieces = activity.temporary_names.iter().flat_map(|it| &it.leftovers);
        self.awaits_client |= pieces.any(|it| matches!(it, Piece::End { .. }));
    }

    pub fn on_answer(&mut self, owed: StillOwed) {
        self.owed = Some(owed);
        self.rest();
    }

    pub fn on_unpacked(&mut self, is_stored: bool) {
        self.awaits_client = false;
        self.has_failed |= !is_stored;
        self.rest();
    }

    /// Whether the client has all that can be had for now.
    pub fn is_current(&self) -> bool {
        self.asked_for > Occasion::None
            && self.owed.is_some_and(|it| it != StillOwed::More)
            && !self.awaits_client
    }

    pub fn is_over(&self) -> bool {
        self.asked_for >= Occasion::Detached
            && self.owed == Some(StillOwed::Nothing)
            && !self.awaits_client
    }

    fn rest(&mut self) {
        self.rests_until = Instant::now() + REST_MIN.max(REST_FACTOR * self.round_began.elapsed());
    }
}
