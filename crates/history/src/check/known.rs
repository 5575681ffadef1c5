//! The one list of known failures: the defects by which Driftline is known to break a promise.
//!
//! An entry excuses nothing. What matches one is still a violation, and `bench` and `check` still
//! fail on it. Only the project's own sweeps and tests go on past it, and they say how often they did.
//! Each entry has a scenario of the same name in `crates/sim/tests/scenarios/known.rs`, which is
//! asserted to fail in just this way. So an entry cannot outlive its defect.

use super::reach::{lasts, maybe_cut_from};
use super::{Breach, PROMISED};
use crate::model::{Call, Duty, Model, SHORT_FAULT, Stream, Strike, Tenure};
use crate::report::Broken::{self, *};
use crate::span::{Span, span};

/// A collapsed run has millions of violations to match, so only this much of each stream is searched.
const ENDS_COMPARED: usize = 8;
const ARRIVALS_COMPARED: usize = 8;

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
        name: "a_holder_awaits_a_verdict_before_it_reports_a_loss",
        defect: "A holder ends no read until its standby agrees. If it has lost the standby while another \
             loss is due, or wakes from a pause to find it gone, that loss is reported only once the \
             arbiter has answered or has failed to.",
        breaks: &[LateError],
        fits: |it| it.has_parted_from_standby(),
    },
    KnownFailure {
        name: "a_sharer_that_is_cut_off_waits_anew",
        defect: "Only the holder tells a sharer of a lost writer. A sharer that is cut off from a healthy \
             holder before that loss is due hears of it only when it gives the holder up.",
        breaks: &[LateError],
        fits: |it| it.has_cut_a_sharer_off(),
    },
    KnownFailure {
        name: "an_ending_awaits_the_loss_of_a_sharer",
        defect: "A stream does not end while a sharer may yet confirm or give back its last grant. If that \
             sharer fails while a writer's loss is due, the other readers wait for both deadlines.",
        breaks: &[LateError],
        fits: |it| it.has_lost_a_sharer(),
    },
    KnownFailure {
        name: "an_end_inherits_the_silence_of_its_new_node",
        defect: "An end moves onto a node that is just out of a long fault. That node then gives the other \
             end's up, for a silence that began before the stream depended on either.",
        breaks: &[ErrorWithoutCause],
        fits: |it| it.streams().any(|stream| it.has_met_old_silence(stream)),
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

    fn streams(&self) -> impl Iterator<Item = &Stream> {
        let (own, holds) = match self.subject {
            Subject::Stream(stream) => (Some(stream), &[][..]),
            Subject::Call(call) => (None, &call.holds[..]),
            Subject::Move(_) => (None, &[][..]),
        };
        own.into_iter()
            .chain(self.model.holds_of(holds).map(|hold| &self.model.streams[hold.stream]))
    }

    /// Shortly before the error was due, the caller was cut off from the holder.
    fn has_cut_a_sharer_off(&self) -> bool {
        let (model, due) = (self.model, Span::at(self.breach.at).widened(PROMISED, 0));
        let Some(caller) = self.breach.caller.map(|row| &model.processes.all[row]) else {
            return false;
        };
        let shared = self.streams().filter(|it| it.is_shared());
        let mut holders = shared.flat_map(|it| it.tenures_as(Duty::Holder));
        holders.any(|holder| {
            let cut_off =
                maybe_cut_from(&model.faults, caller, holder.node, due.within(holder.during));
            cut_off.iter().any(|cut| cut.from > due.from)
        })
    }

    /// Shortly before the error was due, another reader's node was struck.
    fn has_lost_a_sharer(&self) -> bool {
        let (model, due) = (self.model, Span::at(self.breach.at).widened(PROMISED, 0));
        let readers =
            self.streams().filter(|it| it.is_shared()).flat_map(|it| model.holds_of(&it.readers));
        let mut nodes =
            readers.filter(|it| it.closed > due.from).flat_map(|it| model.owner(it).nodes_in(due));
        let is_further = |strike: &Strike| strike.is_severe() && strike.maybe.from > due.from;
        !self.breach.of_watch
            && nodes
                .any(|node| model.faults.of(node, due).any(|it| is_further(it) && it.strikes(node)))
    }

    /// An end came to a node that had been paused, or cut off from another end's, until just before.
    /// The error itself may be seen long afterwards.
    fn has_met_old_silence(&self, stream: &Stream) -> bool {
        let (model, faults) = (self.model, &self.model.faults);
        let ends = model.ends(stream).take(ENDS_COMPARED).map(|end| (end, model.owner(end)));
        ends.clone().any(|(end, process)| {
            let life = span(end.lineage, end.told_lost.min(self.breach.at));
            let mut arrivals = process
                .stays_in(life)
                .iter()
                .filter(|it| it.during.from > life.from)
                .rev()
                .take(ARRIVALS_COMPARED);
            arrivals.any(|stay| {
                let (node, arrival) = (stay.nodes[1], Span::at(stay.during.from));
                let before = arrival.widened(2 * PROMISED, 0);
                let peers = ends.clone().flat_map(|(_, peer)| peer.nodes_in(arrival));
                peers.filter(|&peer| peer != node).any(|peer| {
                    let pauses = faults.pauses(node, before).chain(faults.pauses(peer, before));
                    let silent = faults
                        .maybe_cut_off(node, peer, before)
                        .or(&pauses.map(|it| it.maybe).collect());
                    silent.meets(arrival.widened(SHORT_FAULT, 0)) && lasts(&silent)
                })
            })
        })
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
