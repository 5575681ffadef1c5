//! The one list of known failures: the defects by which Driftline is known to break a promise.
//!
//! An entry excuses nothing. What matches one is still a violation, and `bench` and `check` still
//! fail on it. Only the project's own sweeps and tests go on past it, and they say how often they did.
//! Each entry has a scenario of the same name in `lab/sim/tests/scenarios/known.rs`, which is
//! asserted to fail in just this way. So an entry cannot outlive its defect.

use super::copies::holder_faults;
use super::hindrances::stopped;
use super::naming::may_be_held_back;
use super::reach::maybe_cut_from;
use super::watch::after_waking;
use super::{Breach, Lateness};
use crate::event::Fault;
use crate::id::{Nanos, Node};
use crate::model::{Call, Duty, Model, SHORT_FAULT, Stream};
use crate::report::Broken::{self, *};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// A holder has warned its readers of a writer's node that has been silent for this long.
const FOREWARNED: Nanos = 2_500 * MILLISECOND;

/// A node that has stood still needs this long for the work that has waited ahead of a loss.
const CATCHING_UP: Nanos = 100 * MILLISECOND;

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
        name: "a_loss_waits_for_a_holder_that_fails",
        defect: "Only the holder knows whether saved bytes are left, so only it ends a read or a write. If it \
             fails while a loss is due, the call waits for the failover or for the holder's own loss.",
        breaks: &[LateError],
        fits: |it| it.is_put_off_by(Finding::holder_faults),
    },
    KnownFailure {
        name: "a_holder_awaits_a_verdict_before_it_reports_a_loss",
        defect: "A holder ends no read until its standby agrees. If it has lost the standby while another \
             loss is due, or wakes from a pause to find it gone, the read ends only once the \
             arbiter has answered or has failed to.",
        breaks: &[LateError],
        fits: |it| it.is_put_off_by(Finding::standby_faults),
    },
    KnownFailure {
        name: "a_sharer_that_is_cut_off_waits_anew",
        defect: "A sharer that is cut off from a healthy holder while a loss is due cannot know whether bytes \
             wait for it there. Its read ends only when it gives the holder up.",
        breaks: &[LateError],
        fits: |it| it.is_put_off_by(Finding::cuts_from_holder),
    },
    KnownFailure {
        name: "an_ending_awaits_the_loss_of_a_sharer",
        defect: "A stream does not end while a sharer may yet confirm or give back its last grant. If that \
             sharer fails while a writer's loss is due, the other readers wait for both deadlines.",
        breaks: &[LateError],
        fits: |it| it.is_put_off_by(Finding::sharer_faults),
    },
    KnownFailure {
        name: "a_starved_node_reports_a_loss_late",
        defect: "A node whose main loop gets no processor time tells its programs nothing meanwhile, not even of a loss.",
        breaks: &[LateError],
        fits: |it| it.was_starved_until_told(),
    },
    KnownFailure {
        name: "new_names_wait_for_a_lease",
        defect: "An arbiter that has forgotten its names holds the free ones back for a whole lease, since their \
             keepers may be away. An opening that needs one is refused meanwhile.",
        breaks: &[RefusalWithoutCause],
        fits: |it| matches!(it.subject, Subject::Call(call) if may_be_held_back(it.model, call)),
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

    /// The caller's own node was starved from when the error was due until just before it came.
    fn was_starved_until_told(&self) -> bool {
        let Some(late) = self.breach.late else { return false };
        let overdue =
            span(self.breach.at, self.breach.at.max(late.during.to.saturating_sub(CATCHING_UP)));
        let mut nodes = self.model.processes.all[late.caller].nodes_in(overdue);
        let is_starved = |node| {
            let mut strikes = self.model.faults.of(node, overdue).filter(|it| it.strains(node));
            strikes.any(|it| matches!(it.fault, Fault::Overload(_)) && it.maybe.covers(overdue))
        };
        late.during.to != NEVER && nodes.all(is_starved)
    }

    /// Whether the error was put off by one of these further faults, and by no more than it and the
    /// others that are listed here can explain.
    fn is_put_off_by(&self, own: fn(&Self, &Stream, Lateness) -> Vec<Span>) -> bool {
        let (Subject::Stream(stream), Some(late)) = (self.subject, self.breach.late) else {
            return false;
        };
        let (model, caller) = (self.model, &self.model.processes.all[late.caller]);
        let kinds = [
            Self::holder_faults,
            Self::standby_faults,
            Self::cuts_from_holder,
            Self::sharer_faults,
        ];
        let mut further: Vec<_> = kinds.iter().flat_map(|kind| kind(self, stream, late)).collect();
        further.sort_unstable();
        further.dedup();
        let step =
            |due, fault: Span| if fault.from < due { put_off(model, due, fault) } else { due };
        let due = further.into_iter().fold(self.breach.at, step);
        let due = after_waking(&stopped(model, caller, span(late.during.from, NEVER)), due);
        // Once a sharer has been warned of a silent writer, nothing puts off what its status shows.
        let is_warned = late.of_reader && late.of_watch;
        let by = if is_warned { late.during.from + FOREWARNED } else { self.breach.at };
        late.during.to <= due && own(self, stream, late).iter().any(|it| it.from < by)
    }

    fn holder_faults(&self, stream: &Stream, late: Lateness) -> Vec<Span> {
        let (model, caller) = (self.model, &self.model.processes.all[late.caller]);
        let faults = stream.is_shared().then(|| holder_faults(model, stream, caller, late.during));
        faults.into_iter().flatten().filter(|it| it.from > late.during.from).collect()
    }

    /// When the caller came to be cut off from the holder, after the loss.
    fn cuts_from_holder(&self, stream: &Stream, late: Lateness) -> Vec<Span> {
        let (model, caller) = (self.model, &self.model.processes.all[late.caller]);
        let holders = stream.tenures_as(Duty::Holder).filter(|_| stream.is_shared());
        let cuts = holders.map(|holder| {
            maybe_cut_from(&model.faults, caller, holder.node, late.during.within(holder.during))
        });
        let cuts = cuts.fold(Spans::NONE, |all, cut_off| all.or(&cut_off));
        cuts.iter().filter(|cut| cut.from > late.during.from).collect()
    }

    /// The faults of the readers' nodes after the loss.
    fn sharer_faults(&self, stream: &Stream, late: Lateness) -> Vec<Span> {
        let (model, during) = (self.model, late.during);
        let readers = model.holds_of(&stream.readers).filter(|it| it.closed > during.from);
        let readers = readers.filter(|_| stream.is_shared() && !late.of_watch);
        let nodes = readers.flat_map(|it| model.owner(it).nodes_in(during));
        let faults = nodes.flat_map(|node| self.faults_of(node, during));
        faults.filter(|it| it.from > during.from && it.length() >= SHORT_FAULT).collect()
    }

    /// The faults of the standbys, and the outages of the arbiter that a holder woke to.
    fn standby_faults(&self, stream: &Stream, late: Lateness) -> Vec<Span> {
        let (faults, during) = (&self.model.faults, late.during);
        let then = |duty| stream.tenures_as(duty).filter(|it| it.during.meets(during));
        let struck =
            then(Duty::Standby).flat_map(|it| self.faults_of(it.node, during.within(it.during)));
        let holders = then(Duty::Holder).filter(|_| stream.is_shared());
        let holders = holders.filter(|it| faults.arbiter_shaken(it.node).meets(during));
        let wakings = holders.flat_map(|it| faults.pauses(it.node, during));
        let wakings = wakings.filter(|it| it.is_severe()).map(|it| span(it.maybe.to, NEVER));
        struck.chain(wakings).collect()
    }

    /// The crashes, pauses and cuts of the node. What a crash has killed stays dead.
    fn faults_of(&self, node: Node, window: Span) -> impl Iterator<Item = Span> {
        let strikes = self.model.faults.of(node, window).filter(move |it| it.strikes(node));
        strikes.map(|it| if it.is_crash() { span(it.surely.from, NEVER) } else { it.maybe })
    }
}

/// The deadline after a further fault that strikes before it. One that lasts is waited out anew,
/// and a short one costs only itself and the retransmission after it.
fn put_off(model: &Model, due: Nanos, fault: Span) -> Nanos {
    let anew = fault.from + model.given_up();
    due.max(if fault.length() >= SHORT_FAULT { anew } else { anew.min(due + 2 * fault.length()) })
}
