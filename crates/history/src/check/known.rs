//! The one list of known failures: the defects by which Driftline is known to break a promise.
//!
//! An entry excuses nothing. What matches one is still a violation, and `bench` and `check` still
//! fail on it. Only the project's own sweeps and tests go on past it, and they say how often they did.
//! Each entry has a scenario of the same name in `crates/sim/tests/scenarios/known.rs`, which is
//! asserted to fail in just this way. So an entry cannot outlive its defect.

use super::{Breach, PROMISED};
use crate::model::{Call, Duty, Model, Stream};
use crate::report::Broken::{self, *};
use crate::span::Span;

pub struct KnownFailure {
    pub name: &'static str,
    /// What goes wrong, and why.
    pub defect: &'static str,
    /// The ways in which it shows.
    pub breaks: &'static [Broken],
    fits: fn(&Finding) -> bool,
}

pub const KNOWN_FAILURES: &[KnownFailure] = &[KnownFailure {
    name: "a_standbys_failure_delays_another_loss",
    defect: "A holder tells nothing that its standby lacks. If that fails while a loss is due, \
                 the loss is reported only once the holder has a verdict, or has given up.",
    breaks: &[LateError],
    fits: |it| it.has_lost_standby(),
}];

/// What a rule was applied to.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    Stream(&'a Stream),
    Call(&'a Call),
    /// Of the process in this row.
    Move(usize),
}

pub(super) struct Finding<'a> {
    pub model: &'a Model,
    pub subject: Subject<'a>,
    pub breach: &'a Breach,
}

impl Finding<'_> {
    pub fn known_as(&self) -> Option<&'static str> {
        let fits = |it: &&KnownFailure| it.breaks.contains(&self.breach.broken) && (it.fits)(self);
        KNOWN_FAILURES.iter().find(fits).map(|known| known.name)
    }

    fn has_lost_standby(&self) -> bool {
        let Subject::Stream(stream) = self.subject else { return false };
        let due = Span::at(self.breach.at).widened(PROMISED, 0);
        stream.tenures_as(Duty::Standby).any(|standby| {
            let mut strikes = self.model.faults.of(standby.node, due.within(standby.during));
            standby.during.meets(due) && strikes.any(|strike| strike.strikes(standby.node))
        })
    }
}
