//! Promises 1, 3 and 13: a reader that lives and reads gets every saved byte before an error.
//!
//! That a fault may cost it the stream is not enough, since the bytes may be on its own node. They
//! may be withheld only under a limit, or if a fault parted it from a queue that was with a sharer.

use rustc_hash::FxHashSet;

use super::adrift::hit_adrift;
use super::causes::{exposure, may_harm};
use super::delivery::Delivery;
use super::hindrances::{alone, pauses};
use super::limits::{Case, Limit};
use super::reach::{loses, maybe_apart};
use super::verdicts::in_doubt;
use super::{Breach, PROMISED, Verdict, copies};
use crate::call::Failure;
use crate::id::Nanos;
use crate::model::{Asks, Duty, Got, Hold, Model, Read, Strike, Tenure, Write};
use crate::report::Broken;
use crate::span::{MILLISECOND, SECOND, Span, Spans, span};

/// A queue has followed its last reader within this.
const FOLLOWING: Nanos = SECOND;
/// The two records of a standby that becomes a plain mirror are no further apart than this.
const DEMOTING: Nanos = MILLISECOND;

pub fn check(case: &Case, delivery: &Delivery) -> Verdict {
    let mut told = FxHashSet::default();
    let is_loss = |read: &&Read| {
        matches!(read.asks, Asks::Bytes(_))
            && match read.got {
                Got::Failed(Failure::Lost) => told.insert(read.hold),
                Got::Failed(Failure::CutOff) => true,
                _ => false,
            }
    };
    for read in delivery.stream.reads.iter().filter(is_loss) {
        let (reader, at) = (&case.holds[read.hold], read.during.to);
        let Some(write) = last_unread(delivery, read) else { continue };
        if reader.closing > at && !may_be_withheld(case, delivery, read, write) {
            let told = if read.got == Got::Failed(Failure::Lost) { "Lost" } else { "CutOff" };
            return Err(Breach {
                broken: Broken::ErrorBeforeSaved,
                at,
                evidence: format!("{} got {told}, and nobody got {write}", case.name(reader)),
                late: None,
                written: Some(write.during.from),
            });
        }
    }
    Ok(())
}

/// The last write that was saved before `read` failed, and that no reader got or took with it.
fn last_unread<'a>(delivery: &Delivery<'a>, read: &Read) -> Option<&'a Write> {
    let (model, mut vanishing) = (delivery.model, None);
    let writes = delivery.stream.writes.iter().zip(&delivery.fates).filter(|&(write, fate)| {
        write.is_saved()
            && write.during.to < read.during.to
            && !model.holds[write.hold].outside
            && fate.bytes < write.record.len.into()
            && !vanishing
                .get_or_insert_with(|| delivery.vanishing_with_the_dead())
                .takes(write, fate)
    });
    writes.last().map(|(write, _)| write)
}

/// Whether the reader that `loss` was told to could not recover the write, though no node that
/// may have kept it has crashed since, and nobody else did.
fn is_denied_recovery(delivery: &Delivery, loss: &Read, write: &Write) -> bool {
    let Delivery { model, stream, .. } = delivery;
    let is_denial = |read: &&Read| {
        (read.hold, read.asks) == (loss.hold, Asks::SetAside)
            && read.during.from >= loss.during.to
            && matches!(read.got, Got::Failed(Failure::Lost | Failure::WouldBlock))
    };
    let Some(denial) = stream.reads.iter().find(is_denial) else { return false };
    let ends = stream.tenures.iter().map(|tenure| tenure.during.to);
    let given_up = ends.filter(|&end| end <= loss.during.to).max().unwrap_or(loss.during.to);
    let reader = &model.holds[loss.hold];
    // The bytes stay where the last copy was. Any other fault only puts a recovery off.
    let mut last_copies = stream
        .tenures
        .iter()
        .filter(|it| it.during.to >= given_up.saturating_sub(model.given_up()));
    let is_further = |strike: &Strike| strike.is_crash() && strike.maybe.from >= given_up;
    let since = span(given_up, denial.during.to);
    // A copy that is made of a lost descriptor has nothing to recover.
    reader.opened < given_up
        && !delivery.is_recovered(write)
        && !last_copies.any(|copy| model.faults.of(copy.node, since).any(is_further))
}

fn may_be_withheld(case: &Case, delivery: &Delivery, loss: &Read, write: &Write) -> bool {
    let (reader, at) = (&case.holds[loss.hold], loss.during.to);
    let (stream, owner) = (&case.streams[reader.stream], case.owner(reader));
    if reader.outside {
        return owner.dying <= at && case.allows(Limit::DoorDied);
    }
    // A copy of a lost descriptor is lost, and the fault may have struck any of its originals.
    let line = std::iter::successors(Some(reader), |hold| Some(&case.holds[hold.original?]));
    // A wait for a verdict is there to keep the bytes, so it prolongs no excuse for missing them.
    let window = may_harm(case, reader, at, &Spans::NONE);
    // A saved write proves that the faults well before it had left the queue with a reader.
    let lately = window.within(span(write.during.from.saturating_sub(case.given_up()), at));
    // While another process reads, the queue has no need to be with this one.
    let was_sharer = |other: &Hold| {
        other.process != reader.process && attracting(case, other).to > write.during.from
    };
    let was_sound = |other: &Hold| {
        other.opened < write.during.from
            && case.owner(other).died > write.during.from
            && other.closing.min(other.told_lost).min(other.stranded) > write.during.to
    };
    // A reader that is out of reach of the bytes may be put off for that long, but never for good.
    let is_in_the_way = |fault: Span| {
        loss.got == Got::Failed(Failure::CutOff)
            && fault.to.saturating_add(PROMISED) >= loss.during.from
    };
    let mut readers = case.holds_of(&stream.readers);
    readers.clone().any(|other| is_rival(case, loss, other, write, window))
        || line.skip(1).any(|it| exposure(case, it).meets(window) && case.owner(it).dying <= at)
        || faults_while_away(case, reader, window).any(is_in_the_way)
            && readers.clone().any(was_sharer)
        // As for a rival: one that was given up in its message has no claim to later writes.
        || readers.clone().any(was_sharer)
            && hit_adrift(case, reader, window.within(span(0, write.during.from)))
        // Nor has one whose message had failed as unknown, if another reader was there for them.
        || reader.stranded < write.during.from && readers.clone().any(was_sound)
        || readers.any(|hold| hit_adrift(case, hold, lately))
        || loses(case, &in_doubt(case, owner, lately))
        || copies::may_have_died(
            case,
            stream,
            owner,
            lately,
            !is_denied_recovery(delivery, loss, write),
        ) && case.allows(Limit::CopiesFailed)
}

/// Whether the write may have been left to `other`, on the far side of a fault.
fn is_rival(case: &Case, loss: &Read, other: &Hold, write: &Write, window: Span) -> bool {
    let reader = &case.holds[loss.hold];
    let (mine, its, there) = (case.owner(reader), case.place(other), attracting(case, other));
    // What a sharer leaves behind goes to those that were still sound when it was saved.
    let until =
        if there.to < loss.during.from { write.during.to + case.given_up() } else { there.to };
    let both = window.within(there).within(span(0, until));
    // One that had left before the write began cannot have been left it.
    if both.is_empty() || reader.process == other.process || there.to <= write.during.from {
        return false;
    }
    let apart = maybe_apart(case, mine, its, both);
    let differ = |during| mine.nodes_in(during).any(|a| its.nodes_in(during).any(|b| a != b));
    // Or two readers that are both refused would excuse each other.
    let was_refused = |read: &Read| {
        std::ptr::eq(&case.holds[read.hold], other)
            && matches!((read.asks, read.got), (Asks::Bytes(_), Got::Failed(Failure::Lost)))
            && read.during.to < loss.during.to
    };
    loses(case, &apart)
        && apart.iter().any(differ)
        && !case.streams[reader.stream].reads.iter().any(was_refused)
}

/// When the queue may have been with this reader.
fn attracting(model: &Model, reader: &Hold) -> Span {
    let died = model.owner(reader).died + model.given_up();
    span(reader.lineage, died.min(reader.closed + FOLLOWING))
}

/// The lasting faults that struck the reader while it was on a node that had no copy.
fn faults_while_away(model: &Model, reader: &Hold, window: Span) -> impl Iterator<Item = Span> {
    let (stream, owner) = (&model.streams[reader.stream], model.owner(reader));
    let faults = copies::maybe_off_holder(model, stream, owner, window);
    let faults =
        faults.or(&pauses(model, owner, window).within(window)).or(&alone(model, owner, window));
    let faults = faults.or(&copies::maybe_off_heirs(model, stream, owner, window));
    // A demotion can pass a wrong MTU. What is left is a plain mirror, which may serve nobody.
    let was_demoted = |standby: &Tenure| {
        let end = Span::at(standby.during.to).widened(DEMOTING, DEMOTING);
        let mut mirrors = stream.tenures_as(Duty::Mirror);
        standby.during.to < window.to
            && mirrors.any(|it| it.node == standby.node && end.meets(Span::at(it.during.from)))
    };
    let has_copy = |node, at| {
        let standbys = stream.tenures_as(Duty::Standby).filter(|it| !was_demoted(it));
        let mut copies = stream.tenures_as(Duty::Holder).chain(standbys);
        copies.any(|it| it.node == node && it.during.meets(Span::at(at)))
    };
    let is_away = |fault: &Span| owner.nodes_in(*fault).any(|it| !has_copy(it, fault.from));
    let away: Vec<Span> = faults.iter().filter(is_away).filter(|_| loses(model, &faults)).collect();
    away.into_iter()
}
