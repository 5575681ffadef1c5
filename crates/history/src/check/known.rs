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

pub const KNOWN_FAILURES: &[KnownFailure] = &[
    KnownFailure {
        name: "no_way_round_is_taken",
        defect: "Frames take only the direct path, so a cut between two nodes loses their streams or \
                 holds them up, though a third node reaches both.",
        breaks: &[ErrorWithoutCause, RefusalWithoutCause, NeverAccepted, LateError, Hang],
        fits: |it| it.model.faults.first_partial_cut.is_some_and(|cut| cut < it.breach.at),
    },
    KnownFailure {
        name: "a_disturbed_move_ends_late",
        defect: "After a fault, a source waits 5.5 s for its move to settle before it answers.",
        breaks: &[Hang],
        fits: |it| {
            matches!(it.subject, Subject::Move(_))
                && it.says("had nothing in its way")
                && !it.model.faults.is_empty()
        },
    },
    KnownFailure {
        name: "a_refused_write_keeps_its_descriptors_busy",
        defect: "A write that was to pass a descriptor has timed out, but the descriptor cannot be \
                 given to a child until its stream has answered for the copy that was never sent.",
        breaks: &[RefusalWithoutCause],
        fits: |it| it.says("got Busy for Spawn") && it.has_passed_descriptors(),
    },
    KnownFailure {
        name: "a_standbys_failure_delays_another_loss",
        defect: "A holder tells nothing that its standby lacks. If that fails while a loss is due, \
                 the loss is reported only once the holder has a verdict, or has given up.",
        breaks: &[LateError],
        fits: |it| it.has_lost_standby(),
    },
];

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

    fn has_passed_descriptors(&self) -> bool {
        let Subject::Call(call) = self.subject else { return false };
        let mut holds = self.model.holds_of(&self.model.processes.all[call.process].holds);
        holds.any(|hold| {
            self.model.ends(&self.model.streams[hold.stream]).any(|end| end.carrier.is_some())
        })
    }

    fn has_lost_standby(&self) -> bool {
        let Subject::Stream(stream) = self.subject else { return false };
        let due = Span::at(self.breach.at).widened(PROMISED, 0);
        stream.tenures_as(Duty::Standby).any(|standby| {
            let mut strikes = self.model.faults.of(standby.node, due.within(standby.during));
            standby.during.meets(due) && strikes.any(|strike| strike.strikes(standby.node))
        })
    }

    fn says(&self, words: &str) -> bool {
        self.breach.evidence.contains(words)
    }
}
