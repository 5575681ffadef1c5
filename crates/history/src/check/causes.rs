//! Which faults are *relevant*: whether a hold may rightly have been given up for lost.
//!
//! A hold may be lost if its process died, or if it was out of touch with its stream's reading end
//! for 1.5 s. The faults of other nodes do not count, nor those of a node that a process has left.

use rustc_hash::FxHashSet;

use super::PROMISED;
use super::reach::{in_doubt, maybe_apart, maybe_off_holder};
use crate::call::Direction;
use crate::event::Fault;
use crate::id::Nanos;
use crate::model::{Hold, Model, SHORT_FAULT, Stream, Strike};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// Faults closer together than this count as one, since no sign of life need have passed between.
const RECOVERY: Nanos = 2_250 * MILLISECOND;

/// Whether `hold` may have been lost by `at`.
pub fn may_be_lost(model: &Model, hold: &Hold, at: Nanos) -> bool {
    let dying = model.owner(hold).dying.min(model.place(hold).dying);
    !hold.is_unseen() && dying <= at && dying < exposure(hold).to
        || hold.is_unseen() && hold.stranded <= at
        || may_be_detached(model, hold, at)
}

/// Whether `hold` may have been out of touch for long enough, by `at`, though its process lives.
pub fn may_be_detached(model: &Model, hold: &Hold, at: Nanos) -> bool {
    let stream = &model.streams[hold.stream];
    // A write that was saved proves that the faults well before it did no harm.
    let proven = hold.last_saved.min(at).saturating_sub(PROMISED);
    let window = exposure(hold).within(span(proven, at));
    let readers = model.holds_of(&stream.readers);
    if model
        .hosts(stream)
        .map(|(host, _)| host)
        .chain([hold])
        .any(|hold| hit_adrift(model, hold, window))
    {
        return true;
    }
    if model.faults.is_empty() {
        return false;
    }
    // A copy of what is lost is lost, wherever it goes.
    let copied = at.min(hold.opened);
    if hold.original.is_some_and(|original| may_be_detached(model, &model.holds[original], copied))
    {
        return true;
    }
    let owner = model.owner(hold);
    let apart = |reader: &Hold| {
        // A close that has not returned may be waiting in its process's move.
        let sealed = in_doubt(model, model.owner(reader), window.within(span(0, reader.closed)));
        maybe_apart(model, owner, model.place(reader), window).or(&sealed.collect())
    };
    if !stream.is_shared() {
        let while_open = |reader| apart(reader).and(&Spans::of(exposure(reader)));
        return hold.direction == Direction::Write && readers.map(while_open).any(|s| lasts(&s));
    }
    let off_holder = model.hosts(stream).flat_map(|(host, until)| {
        let during = window.within(span(host.lineage, until + PROMISED));
        maybe_off_holder(model, owner, model.place(host), during).iter().collect::<Vec<_>>()
    });
    let off_all = || {
        let off = |reader: &Hold| {
            let there = span(reader.opened, reader.closing.min(model.owner(reader).dying));
            apart(reader).or(&Spans::of(there).gaps(window))
        };
        let some = readers.clone().fold(Spans::default(), |some, reader| some.or(&apart(reader)));
        readers.clone().fold(some, |all, reader| all.and(&off(reader)))
    };
    lasts(&off_holder.collect())
        || hold.direction == Direction::Write && lasts(&off_all())
        || failover_may_fail(model, stream, window)
}

/// Whether every hold in `end` may be gone by `at`, in order or not.
pub fn may_all_be_gone(model: &Model, end: &[usize], during: Span) -> bool {
    let gone = |hold: &Hold| {
        hold.may_have_closed(during.to + model.skew) || may_be_lost(model, hold, during.to)
    };
    model.holds_of(end).filter(|hold| hold.opened < during.from).all(gone)
}

pub fn count_maybe_lost(model: &Model, end: &[usize], at: Nanos) -> usize {
    model.holds_of(end).filter(|hold| may_be_lost(model, hold, at)).count()
}

/// How many writers may have been lost to a `reader` that was cut off, if not to the others.
pub fn count_parted(model: &Model, reader: &Hold, at: Nanos) -> usize {
    let parted = |writer: &&Hold| {
        let window = exposure(writer).within(span(reader.lineage, at));
        may_be_lost(model, writer, at)
            || lasts(&maybe_apart(model, model.owner(writer), model.place(reader), window))
    };
    model.holds_of(&model.streams[reader.stream].writers).filter(parted).count()
}

/// For how long a fault can turn the hold into a loss. A writer's close is saved when it returns.
/// A reader's close still has to travel, as does a TCP client's or that of a refused write's parcel.
fn exposure(hold: &Hold) -> Span {
    let awaited = !hold.close_failed && !hold.outside && !hold.is_unseen();
    let saved = hold.direction == Direction::Write && awaited;
    let end = if hold.outside { NEVER } else { hold.closed };
    span(hold.lineage, if saved { end } else { end + PROMISED })
}

/// Whether the spans add up to a fault that is not short.
fn lasts(spans: &Spans) -> bool {
    let (mut total, mut last) = (0, 0);
    spans.iter().any(|span| {
        total = span.length() + if span.from < last + RECOVERY { total } else { 0 };
        last = span.to;
        total >= SHORT_FAULT
    })
}

/// While a hold is adrift its node is unknown. One in a message is with some end of that message's
/// stream, so only what hits those, or the ends of its own stream, may have hit it.
fn hit_adrift(model: &Model, hold: &Hold, window: Span) -> bool {
    let adrift = span(hold.asked, hold.opened).widened(PROMISED, PROMISED);
    let during = adrift.within(window.widened(PROMISED, 0));
    if !hold.adrift || during.is_empty() {
        return false;
    }
    let streams = hold.carrier.into_iter().chain([hold.stream]).map(|row| &model.streams[row]);
    let ends = streams.clone().flat_map(|stream| stream.readers.iter().chain(&stream.writers));
    let ends = ends.map(|&row| &model.holds[row]);
    // Its message may lie in another message.
    let anywhere = hold.carrier.is_none()
        || ends
            .clone()
            .any(|end| end.adrift && end.carrier != hold.carrier && end.asked < during.to);
    let lately = during.widened(PROMISED, 0);
    let places = ends.flat_map(|end| [model.owner(end), model.place(end)]);
    let nodes: FxHashSet<_> = places.clone().flat_map(|it| it.nodes_in(lately)).collect();
    let hits = |strike: &&Strike| {
        strike.disturbance().meets(during)
            && (anywhere || nodes.iter().any(|&node| strike.strikes(node)))
    };
    let faults = model.faults.during(during).filter(hits);
    let parting = faults.clone().filter(|strike| strike.parts_nodes());
    let mut kills = model.processes.kills.iter().filter(|&&at| during.meets(span(at, at)));
    faults.clone().any(Strike::is_severe)
        || lasts(&parting.map(|strike| strike.maybe).collect())
        || kills.any(|&at| anywhere || places.clone().any(|it| it.killed == at || it.exiting <= at))
        || nodes.iter().any(|&node| lasts(&model.faults.alone(node, during)))
        || streams.clone().any(|it| it.is_shared() && failover_may_fail(model, it, during))
}

/// A shared inbox survives any one fault. It may not survive one on a reader's node together with
/// a second anywhere, which may have hit its standby, or any fault while the arbiter is out.
fn failover_may_fail(model: &Model, stream: &Stream, window: Span) -> bool {
    let faults = &model.faults;
    let reader_nodes = |during: Span| {
        let hosts = model
            .hosts(stream)
            .filter(move |(host, until)| span(host.lineage, until + PROMISED).meets(during));
        hosts.flat_map(move |(host, _)| model.place(host).nodes_in(during.widened(PROMISED, 0)))
    };
    // All the crashes of one machine have the same span, and there may be hundreds.
    let mut asked = None;
    faults.during(window).filter(|first| first.is_severe()).any(|first| {
        let near = first.disturbance().widened(PROMISED, PROMISED).within(span(0, window.to));
        let on_reader =
            |strike: &Strike| reader_nodes(strike.disturbance()).any(|node| strike.strikes(node));
        let mut seconds = faults.during(near).filter(|second| {
            let harmful = second.parts_nodes() || matches!(second.fault, Fault::Crash(_));
            harmful && !faults.are_one(first, second) && second.disturbance().meets(near)
        });
        // The standby needs the arbiter to take over, and may be on any node.
        let bidding = span(first.maybe.from, first.maybe.from + PROMISED).within(near);
        let mutes_standby = |second: &Strike| {
            matches!(second.fault, Fault::ArbiterOut(_))
                && second.maybe.within(bidding).length() >= SHORT_FAULT
        };
        near.meets(window)
            && (seconds.any(|second| on_reader(first) || on_reader(second))
                || on_reader(first) && faults.during(bidding).any(mutes_standby)
                || asked.replace(near) != Some(near)
                    && reader_nodes(near).any(|node| !faults.arbiter_out(node, near).is_empty()))
    })
}
