//! The one list of known failures: the defects by which Driftline is known to break a promise.
//!
//! An entry excuses nothing. What matches one is still a violation, and `bench` and `check` still
//! fail on it. Only the project's own sweeps and tests go on past it, and they say how often they did.
//! Each entry has a scenario of the same name in `crates/sim/tests/scenarios/known.rs`, which is
//! asserted to fail in just this way. So an entry cannot outlive its defect.

use super::{Breach, PROMISED};
use crate::model::{Call, Duty, Model, Stream, Tenure};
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
    name: "a_holder_awaits_a_verdict_before_it_reports_a_loss",
    defect: "A holder ends no read until its standby agrees. If it has lost the standby while another \
             loss is due, or wakes from a pause to find it gone, that loss is reported only once the \
             arbiter has answered or has failed to.",
    breaks: &[LateError],
    fits: |it| it.has_parted_from_standby(),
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

    /// Around when the error was due, a standby was struck, or the holder woke without the arbiter.
    fn has_parted_from_standby(&self) -> bool {
        let Subject::Stream(stream) = self.subject else { return false };
        let (faults, due) = (&self.model.faults, Span::at(self.breach.at).widened(PROMISED, 0));
        let is_struck = |it: &Tenure| {
            faults.of(it.node, due.within(it.during)).any(|strike| strike.strikes(it.node))
        };
        let has_woken = |it: &Tenure| {
            faults.pauses(it.node, due).next().is_some()
                && faults.arbiter_shaken(it.node).meets(due)
        };
        let then = |duty| stream.tenures_as(duty).filter(|it| it.during.meets(due));
        then(Duty::Standby).any(is_struck)
            || stream.is_shared() && then(Duty::Holder).any(has_woken)
    }
}
