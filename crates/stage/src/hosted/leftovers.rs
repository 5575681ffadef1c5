//! When to ask the warden for what a program has left in its own `TMPDIR`.
//!
//! The caller must have those files before it hears of the program's exit. What the program has left running
//! may still be at work on them, so they are asked for as late as that allows.

use crate::leash::StillOwed;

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
}

impl Leftovers {
    pub fn new() -> Self {
        Self { asked_for: Occasion::None, owed: Some(StillOwed::Nothing) }
    }

    /// Says whether to ask now.
    pub fn asks(&mut self, occasion: Occasion) -> bool {
        match self.owed {
            Some(StillOwed::More) => {}
            Some(_) if self.asked_for < occasion => self.asked_for = occasion,
            _ => return false,
        }
        self.owed = None;
        true
    }

    pub fn on_answer(&mut self, owed: StillOwed) {
        self.owed = Some(owed);
    }

    /// Whether all that can be had for now has been sent.
    pub fn is_current(&self) -> bool {
        self.asked_for > Occasion::None && self.owed.is_some_and(|it| it != StillOwed::More)
    }

    pub fn is_over(&self) -> bool {
        self.asked_for >= Occasion::Detached && self.owed == Some(StillOwed::Nothing)
    }
}
