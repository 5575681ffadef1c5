//! When a shared stream may have waited for a verdict. That is the wait of limit C.
//!
//! It takes four things at once: one copy has failed, the other can get no verdict, a reader is away
//! from the holder, and there are saved bytes to keep. Without any one of them the stream must go on, or
//! end in time. And a stream that waits must say so, by refusing new calls.

use rustc_hash::FxHashMap;

use super::delivery::Delivery;
use super::dependencies::Dependencies;
use super::hindrances::{alone, stopped};
use super::reach::lasts;
use super::{PROMISED, Verdict, breach};
use crate::call::Failure;
use crate::event::Seconds;
use crate::id::{Nanos, Node};
use crate::model::{Asks, Duty, Got, Hold, Model, Read, Stream, Tenure, Write};
use crate::report::Broken;
use crate::span::{MILLISECOND, NEVER, SECOND, Span, Spans, span};

/// A silence of this length can start a failover.
const FAILOVER_FROM: Nanos = 300 * MILLISECOND;
/// A standby learns within this that every reader has come to rest with the holder.
const PINNING: Nanos = 2 * SECOND;
/// The arbiter answers a question for at least this long.
const MEMORY: Nanos = 120 * SECOND;

/// Every copy knows within this that a read has returned, unless a fault is in the way.
const CONFIRMING: Nanos = SECOND;
/// A call on a stream that has said that it waits is refused within this.
const PROMPT: Nanos = SECOND;

pub fn awaiting_verdict(model: &Model, stream: &Stream, window: Span) -> Spans {
    without_verdict(model, stream, window, true)
}

/// When the stream may have needed a verdict and had none, whether or not it could wait for one.
pub fn lacking_verdict(model: &Model, stream: &Stream, window: Span) -> Spans {
    without_verdict(model, stream, window, false)
}

/// A read that is open five seconds into a wait, or until a longer `give-up`, beside saved bytes, gets either those or a refusal. If
/// reads are refused, so is a write, which then cannot be waiting for room.
pub fn check(delivery: &Delivery) -> Verdict {
    let Delivery { model, stream, .. } = delivery;
    for wait in awaiting_verdict(model, stream, span(0, model.end)).iter() {
        let said = span(wait.from + model.given_up(), wait.to);
        let has_unread = |during: Span| {
            let mut writes = stream.writes.iter().zip(&delivery.fates);
            writes.any(|(write, fate)| {
                write.is_saved()
                    && write.during.to < wait.from
                    && fate.read.is_some_and(|(at, _)| at > during.to)
            })
        };
        let refusals =
            stream.reads.iter().filter(|it| it.got == Got::Failed(Failure::ArbiterUnavailable));
        let refusing = refusals.map(|it| it.during.within(wait)).collect::<Spans>().hull();
        let reads = stream.reads.iter().filter(|read| matches!(read.asks, Asks::Bytes(_)));
        let reads = reads.map(|read| (read.hold, read.process, read.during, true));
        let writes = stream.writes.iter().map(|it| (it.hold, it.process, it.during, false));
        for (hold, caller, during, is_read) in reads.chain(writes) {
            let (due, caller) = (
                span(during.from.max(said.from), during.to).first(PROMPT),
                &model.processes.all[caller],
            );
            let is_late = during.to > said.from
                && model.witnessed(caller, during).to > due.to
                && said.covers(due);
            let is_owed = || match is_read {
                true => has_unread(due),
                false => refusing.is_some_and(|it| it.covers(due)) && !model.holds[hold].outside,
            };
            let is_hindered = || {
                let lately = due.widened(model.given_up(), 0);
                let needs = Dependencies::new(model, lately).process(caller).stream(stream);
                // A holder that has had its verdict waits only for a second node.
                let holds = |node| {
                    let mut holders = stream.tenures_as(Duty::Holder);
                    holders.any(|it| it.node == node && it.during.meets(due))
                };
                let lacks_only_a_copy = !is_read
                    && caller.nodes_in(due).any(holds)
                    && alone(model, caller, due).gaps(due).is_empty()
                    && caller
                        .nodes_in(due)
                        .all(|it| !model.faults.arbiter_shaken(it).meets(span(wait.from, due.to)));
                lacks_only_a_copy
                    || needs.is_strained()
                    || stopped(model, caller, lately).meets(lately)
                    || needs.troubles().iter().any(|it| {
                        it.strike.stops() && !it.strike.is_crash()
                            || lately.meets(Span::at(it.strike.maybe.from))
                            || lately.meets(Span::at(it.strike.maybe.to)) && !it.strike.is_crash()
                    })
            };
            if is_late && is_owed() && !is_hindered() {
                let (name, since) = (model.name(&model.holds[hold]), Seconds(wait.from));
                let evidence = format!(
                    "{name} waited {during}, and was not told of the wait for a verdict since {since}"
                );
                return breach(Broken::Hang, due.to, evidence);
            }
        }
    }
    Ok(())
}

/// The waits in `window` of all the copies that were there.
fn without_verdict(model: &Model, stream: &Stream, window: Span, needs_bytes: bool) -> Spans {
    if model.faults.is_empty() || !stream.is_shared() {
        return Spans::NONE;
    }
    let table = || model.waits.lock().expect("nothing panics with the lock");
    let waits = copies(stream).filter(|it| it.during.meets(window)).map(|bidder| {
        let key = (std::ptr::from_ref(bidder).addr(), needs_bytes);
        let known = table().get(&key).cloned();
        known.unwrap_or_else(|| {
            let waits = waits_of(model, stream, bidder, needs_bytes);
            table().insert(key, waits.clone());
            waits
        })
    });
    waits.fold(Spans::NONE, |all, it| all.or(&it)).within(window)
}

fn copies(stream: &Stream) -> impl Iterator<Item = &Tenure> {
    stream.tenures.iter().filter(|it| matches!(it.duty, Duty::Holder | Duty::Standby))
}

/// With `needs_bytes`, a failure starts a wait only if there may have been saved bytes to keep.
fn waits_of(model: &Model, stream: &Stream, bidder: &Tenure, needs_bytes: bool) -> Spans {
    let mut waits = Spans::NONE;
    // A standby that has won waits for its second verdict as the holder, and a holder that was
    // outbid as a standby.
    let own = copies(stream).filter(|it| it.node == bidder.node).map(|it| it.during.widened(0, 1));
    let Some(own) = own.collect::<Spans>().meeting(bidder.during).next() else { return waits };
    let mut unanswered = unanswered(model, bidder.node, own);
    // A holder that reaches no other node can make no new copy, and so may not ask for a verdict.
    if bidder.duty == Duty::Holder {
        unanswered = unanswered.or(&model.faults.alone(bidder.node).within(bidder.during));
    }
    // A holder counts on a recruit from the moment that it sends the seed, which may never arrive.
    let rivals = copies(stream).chain(stream.tenures_as(Duty::Recruit));
    for rival in rivals.filter(|it| it.node != bidder.node && !unanswered.is_empty()) {
        for failure in failures(model, stream, bidder.node, own, rival).iter() {
            if unanswered.meets(failure.widened(0, PROMISED))
                && has_reader_away(model, stream, failure.from)
                && (!needs_bytes || may_have_bytes(model, stream, failure.from))
            {
                let asked = unanswered.meeting(failure.widened(0, PROMISED));
                // A question that was forgotten meanwhile stays so.
                let is_forgotten =
                    |it: Span| it.length() >= MEMORY || model.faults.arbiter_forgot(it);
                let asked =
                    asked.map(|it| if is_forgotten(it) { span(it.from, NEVER) } else { it });
                waits = waits.or(&asked.map(|it| it.within(span(failure.from, own.to))).collect());
            }
        }
    }
    waits
}

/// When `node` may have had no verdict on a question that it had from before.
fn unanswered(model: &Model, node: Node, during: Span) -> Spans {
    let faults = &model.faults;
    let shaken = faults.arbiter_shaken(node).within(during);
    let forgotten = faults.whole_outages(during.widened(PROMISED, 0)).map(|outage| outage.maybe);
    let forgotten = forgotten.filter(|&outage| faults.arbiter_forgot(outage));
    // A question is renewed soon after the arbiter has forgotten it, unless the other copy is away.
    let unrenewed = forgotten.chain(shaken.iter().filter(|it| it.length() >= MEMORY));
    let unrenewed = unrenewed.map(|it| it.widened(0, PROMISED));
    shaken.or(&unrenewed.collect())
}

/// When the node of `rival` was dead, paused or cut off from `node`, for long enough to part the two.
fn failures(model: &Model, stream: &Stream, node: Node, own: Span, rival: &Tenure) -> Spans {
    let faults = &model.faults;
    // A holder counts on a standby that has gone until it hears so.
    let shared = rival.during.widened(PROMISED, PROMISED).within(own);
    if shared.is_empty() {
        return Spans::NONE;
    }
    let crash = faults.crash(rival.node, rival.during.from).map(|it| it.maybe.from);
    let crash =
        crash.filter(|&at| at <= shared.to).map(|at| span(at, NEVER).first(model.given_up()));
    let pauses = faults.pauses(rival.node, shared).chain(faults.pauses(node, shared));
    let apart = faults.maybe_cut_off(node, rival.node, shared.widened(PROMISED, 0));
    let apart = apart.or(&pauses.map(|pause| pause.maybe).collect());
    // After a brief silence the two go on together, unless one has had a verdict meanwhile.
    let is_decided = |silence: Span| {
        silence.length() >= FAILOVER_FROM
            && stream
                .tenures_as(Duty::Holder)
                .any(|it| silence.widened(0, PROMISED).meets(Span::at(it.during.from)))
    };
    let long =
        apart.iter().filter(|&it| lasts(&apart.within(it.widened(PROMISED, 0))) || is_decided(it));
    long.chain(crash).collect()
}

/// Whether a reader may have been elsewhere than at rest on the holder's node, around `at`.
fn has_reader_away(model: &Model, stream: &Stream, at: Nanos) -> bool {
    let lately = Span::at(at).widened(PINNING, PROMISED);
    let holders = || stream.tenures_as(Duty::Holder).filter(|it| it.during.meets(lately));
    let is_away = |reader: &Hold| {
        let process = model.owner(reader);
        let mut moves = model.processes.attempts_in(process, lately);
        span(reader.asked, reader.opened).meets(lately)
            || moves.any(|it| span(it.begun, it.ended).meets(lately))
            || process.nodes_in(lately).any(|node| holders().any(|it| it.node != node))
    };
    let there = |reader: &&Hold| span(reader.asked, reader.closed + PROMISED).meets(lately);
    let mut readers = model.holds_of(&stream.readers).filter(there);
    readers.any(|reader| holders().next().is_none() || is_away(reader))
}

/// Whether a copy may have had bytes, as far as it knew, when the other failed at `at`.
fn may_have_bytes(model: &Model, stream: &Stream, at: Nanos) -> bool {
    let is_taken = |write: &&Write| {
        write.during.from < at + PROMISED && write.failure().is_none_or(|it| it == Failure::Unknown)
    };
    let written: u64 =
        stream.writes.iter().filter(is_taken).map(|it| u64::from(it.record.len)).sum();
    let (mut read, mut last) = (0, FxHashMap::default());
    for it in stream.reads.iter().filter(|it| it.during.to < at) {
        if let Got::Data(chunk) = it.got {
            read += u64::from(chunk.len);
            last.insert(it.hold, it);
        }
    }
    // More is read than was written if the records of a writer were lost with its machine.
    written != read || last.values().any(|read| may_be_unconfirmed(model, stream, read, at))
}

/// A reader's last grant stays in the ledger until it is confirmed.
pub fn may_be_unconfirmed(model: &Model, stream: &Stream, read: &Read, at: Nanos) -> bool {
    let (faults, confirming) = (&model.faults, Span::at(read.during.to).widened(0, CONFIRMING));
    let copies = stream.tenures.iter().filter(|it| it.during.meets(confirming));
    let reader = model.processes.all[read.process].nodes_in(confirming);
    confirming.to >= at
        || reader.chain(copies.map(|it| it.node)).any(|node| {
            faults.of(node, confirming).next().is_some() || faults.strained(node).meets(confirming)
        })
}
