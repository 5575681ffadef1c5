//! The one list of known failures: the defects by which Driftline is known to break a promise.
//!
//! An entry excuses nothing. What matches one is still a violation, and `bench` and `check` still
//! fail on it. Only the project's own sweeps and tests go on past it, and they say how often they did.
//! Each entry has a scenario of the same name in `crates/sim/tests/scenarios/known.rs`, which is
//! asserted to fail in just this way. So an entry cannot outlive its defect.

use super::copies::holder_faults;
use super::hindrances::stopped;
use super::reach::{lasts, maybe_cut_from};
use super::watch::{after_waking, put_off};
use super::{Breach, Lateness, PROMISED};
use crate::id::Node;
use crate::model::{Call, Duty, Hold, Model, SHORT_FAULT, Stream};
use crate::report::Broken::{self, *};
use crate::span::{NEVER, Span, Spans, span};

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
        fits: |it| it.is_put_off_by(Finding::standby_faults),
    },
    KnownFailure {
        name: "a_sharer_that_is_cut_off_waits_anew",
        defect: "Only the holder tells a sharer of a lost writer. A sharer that is cut off from a healthy \
             holder before that loss is due hears of it only when it gives the holder up.",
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
        name: "a_new_holder_counts_a_silence_anew",
        defect: "A shared stream's queue follows its readers. If it comes to a node that started after a \
             writer's node died, that node counts the silence from when it first looks for it.",
        breaks: &[LateError],
        fits: |it| it.is_put_off_by(Finding::young_holders),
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

    /// Whether the error was put off by one of these further faults, and by no more than it and the
    /// others that are listed here can explain.
    fn is_put_off_by(&self, own: fn(&Self, &Stream, Lateness) -> Vec<Span>) -> bool {
        let (Subject::Stream(stream), Some(late)) = (self.subject, self.breach.late) else {
            return false;
        };
        let (model, caller) = (self.model, &self.model.processes.all[late.caller]);
        let kinds = [
            Self::standby_faults,
            Self::cuts_from_holder,
            Self::sharer_faults,
            Self::young_holders,
        ];
        let mut further: Vec<_> = kinds.iter().flat_map(|kind| kind(self, stream, late)).collect();
        if stream.is_shared() {
            further.extend(holder_faults(model, stream, caller, late.during));
        }
        further.sort_unstable();
        further.dedup();
        let step = |due, fault: Span| if fault.from < due { put_off(due, fault) } else { due };
        let due = further.into_iter().fold(self.breach.at, step);
        let due = after_waking(&stopped(model, caller, span(late.during.from, NEVER)), due);
        late.during.to <= due && own(self, stream, late).iter().any(|it| it.from < self.breach.at)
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

    /// When each node that had restarted since the loss first became the holder.
    fn young_holders(&self, stream: &Stream, late: Lateness) -> Vec<Span> {
        let holders = stream.tenures_as(Duty::Holder).filter(|_| stream.is_shared());
        let took = |node| {
            let crash = self.model.faults.of(node, late.during).find(|it| it.is_crash())?;
            let mut tenures = stream.tenures_as(Duty::Holder).filter(|it| it.node == node);
            Some(span(tenures.find(|it| it.during.from > crash.maybe.to)?.during.from, NEVER))
        };
        holders.filter(|it| it.during.meets(late.during)).filter_map(|it| took(it.node)).collect()
    }

    /// The crashes, pauses and cuts of the node. What a crash has killed stays dead.
    fn faults_of(&self, node: Node, window: Span) -> impl Iterator<Item = Span> {
        let strikes = self.model.faults.of(node, window).filter(move |it| it.strikes(node));
        strikes.map(|it| if it.is_crash() { span(it.surely.from, NEVER) } else { it.maybe })
    }

    /// An end came to a node that had been paused, or cut off from another end's, until just before.
    /// The error itself may be seen long afterwards, but one of the two was not seen to work again.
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
                let is_over = |it: &Hold| it.last_sound <= arrival.to + 2 * PROMISED;
                let peers = ends.clone().filter(|&(peer, _)| is_over(end) || is_over(peer));
                let peers = peers.flat_map(|(_, peer)| peer.nodes_in(arrival));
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
}
