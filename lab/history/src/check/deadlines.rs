//! Promises 2 and 13: from when each hold was surely without a peer. No write is saved after that,
//! and `watch` sees to it that the hold is told in time.

use rustc_hash::FxHashMap;

use super::delivery::Delivery;
use super::hindrances::{self, calm};
use super::reach::{could_answer, surely_apart};
use super::watch::Watch;
use super::{PROMISED, Verdict, breach};
use crate::call::Direction;
use crate::id::Nanos;
use crate::model::{Cargo, Hold, Kind, Model, Process, Read, Stream, Write};
use crate::report::Broken;
use crate::span::{NEVER, Span, Spans, span};

/// Checks the writes that were saved. `watches` is given what each hold must be told, and from when.
pub fn check<'a>(delivery: &Delivery<'a>, watches: &mut Vec<Watch<'a>>) -> Verdict {
    let Delivery { model, stream, .. } = *delivery;
    let (readers, writers) = (model.holds_of(&stream.readers), model.holds_of(&stream.writers));
    let (mut writes, mut reads) =
        (FxHashMap::<_, Vec<_>>::default(), FxHashMap::<_, Vec<_>>::default());
    stream.writes.iter().for_each(|write| writes.entry(write.hold).or_default().push(write));
    stream.reads.iter().for_each(|read| reads.entry(read.hold).or_default().push(read));
    // When each writer was surely gone, and the times at which one was surely lost.
    let (mut all_gone, mut losses) = (None, Vec::new());
    let deserted = readers.clone().map(|reader| gone(model, reader)).max().unwrap_or(NEVER);
    let last_bytes = delivery.taken.last().map_or(0, |taken| taken.read.during.to);
    let (mut verdict, mut silent_writers) = (Ok(()), Vec::new());
    for (writer, &row) in writers.clone().zip(&stream.writers) {
        let writes = writes.remove(&row).unwrap_or_default();
        let alone = out_of_reach(model, writer, readers.clone(), Cargo::Heartbeats);
        verdict = verdict.and_then(|()| check_copies(model, stream, writer, &writes, &alone));
        let stuck = stuck(delivery, writer);
        let doomed = [&alone, &stuck].map(|it| first_long(model, it, writer, readers.clone()));
        let doomed = doomed[0].min(doomed[1]);
        // A writer need not be told of the loss of a reader that was closing.
        let is_due = |since: Nanos| {
            let around =
                span(since.min(deserted), since).widened(2 * model.given_up(), model.given_up());
            !readers.clone().any(|it| it.is_unseen() || around.meets(span(it.closing, it.closed)))
        };
        let looks = if is_due(doomed) { doomed } else { NEVER };
        let mut silences = Vec::new();
        if model.faults.grace() > 0 && !writer.is_unseen() {
            silences.extend(since_joined(&alone.or(&stuck), writer, readers.clone()));
            let Process { died, killed, .. } = *model.owner(writer);
            let died = span(if killed == NEVER { died } else { NEVER }, NEVER);
            let open = span(writer.opened, writer.closing.min(writer.told_lost));
            let unheard = silences.iter().copied().filter(|it| is_due(it.from)).chain([died]);
            silent_writers
                .extend(unheard.map(|it| it.within(open)).filter(|it| it.length() > PROMISED));
            silences.retain(|it| it.length() > PROMISED && is_due(it.from));
        }
        watches.push(Watch {
            row,
            writes,
            reads: Vec::new(),
            calls: doomed,
            looks,
            silences,
            last_bytes,
        });
        let lost = if writer.is_unseen() { NEVER } else { doomed.min(gone(model, writer)) };
        all_gone = all_gone.max(Some(lost.min(gone(model, writer))));
        if writer.opened < lost && writer.closing > (lost + model.given_up()).min(writer.told_lost)
        {
            losses.push(lost);
        }
    }
    // An opening that was given up may never have joined the stream, and then nothing has ended.
    let all_gone = all_gone.filter(|_| writers.clone().any(|writer| writer.claimant.is_none()));
    let writerless = |reader| out_of_reach(model, reader, writers.clone(), Cargo::Heartbeats);
    let writerless: Vec<Spans> =
        readers.clone().filter(|_| stream.kind != Kind::Datagrams).map(writerless).collect();
    for (&row, without_writers) in stream.readers.iter().zip(&writerless) {
        let (reader, reads) = (&model.holds[row], reads.remove(&row).unwrap_or_default());
        // Another reader that reaches both may have the queue, and pass the bytes on.
        let mut alone = without_writers.clone();
        for (other, its_own) in readers.clone().zip(&writerless) {
            let bridged = alone.without(its_own);
            if let Some(window) = bridged.hull() {
                alone = alone.without(&bridged.without(&absent(
                    model,
                    reader,
                    other,
                    window,
                    Cargo::Heartbeats,
                )));
            }
        }
        let alone =
            alone.iter().filter(|&alone| !passes_unseen(model, stream, reader, &reads, alone));
        let isolated = first_long(model, &alone.collect(), reader, writers.clone());
        let door_died = if reader.outside { model.owner(reader).died } else { NEVER };
        let calls = all_gone.unwrap_or(NEVER).min(isolated).min(door_died).max(reader.opened);
        let looks =
            losses.iter().copied().filter(|&lost| lost > reader.opened).min().unwrap_or(NEVER);
        let silences =
            silent_writers.iter().copied().filter(|it| it.from > reader.opened).collect();
        watches.push(Watch { row, writes: Vec::new(), reads, calls, looks, silences, last_bytes });
    }
    verdict
}

/// From when the hold surely serves its stream no more. A TCP client's close has yet to reach the door.
fn gone(model: &Model, hold: &Hold) -> Nanos {
    let died = model.owner(hold).died;
    match (hold.outside, hold.is_unseen()) {
        (true, _) => died,
        // A copy that no process got is closed by its node, and nothing says when.
        (false, true) => (hold.closed + model.given_up()).min(NEVER),
        (false, false) if hold.opened == NEVER => died.min(hold.closed + model.given_up()),
        (false, false) => died.min(hold.closed).min(hold.told_lost),
    }
}

/// When every one of `others` was surely not there yet, gone, or cut off from `hold`.
fn out_of_reach<'a>(
    model: &Model,
    hold: &Hold,
    others: impl Iterator<Item = &'a Hold>,
    cargo: Cargo,
) -> Spans {
    let mut all = Spans::of(span(hold.opened, NEVER));
    for other in others {
        // Only the parts of its life that are still in question are worth going through.
        let open = all.within(span(other.asked, gone(model, other)));
        for window in open.iter() {
            all =
                all.without(&Spans::of(window).without(&absent(model, hold, other, window, cargo)));
        }
    }
    all
}

/// When in `window` `other` was surely not there yet, gone, or cut off from `hold`.
fn absent(model: &Model, hold: &Hold, other: &Hold, window: Span, cargo: Cargo) -> Spans {
    let there = span(other.asked, gone(model, other));
    let both = span(hold.opened.max(other.opened), there.to.min(hold.closed)).within(window);
    let away = Spans::of(there).gaps(window);
    if model.faults.is_empty() || both.is_empty() {
        return away;
    }
    away.or(&surely_apart(&model.faults, model.owner(hold), model.owner(other), both, cargo))
}

/// The start of the first span that lasts out the deadline, once the stream has had a peer.
fn first_long<'a>(
    model: &Model,
    spans: &Spans,
    hold: &Hold,
    peers: impl Iterator<Item = &'a Hold>,
) -> Nanos {
    let mut spans = since_joined(spans, hold, peers).into_iter();
    spans.find(|alone| alone.length() >= model.given_up()).map_or(NEVER, |alone| alone.from)
}

fn since_joined<'a>(
    spans: &Spans,
    hold: &Hold,
    peers: impl Iterator<Item = &'a Hold>,
) -> Vec<Span> {
    let joined = peers.map(|peer| peer.opened).min().unwrap_or(NEVER).max(hold.opened);
    spans.iter().map(|alone| alone.within(span(joined, NEVER))).collect()
}

/// When heartbeats alone got through to the writer's readers.
fn stuck(delivery: &Delivery, writer: &Hold) -> Spans {
    let (model, readers) = (delivery.model, delivery.model.holds_of(&delivery.stream.readers));
    if !model.faults.has_data_cuts() || writer.outside {
        return Spans::NONE;
    }
    out_of_reach(model, writer, readers, Cargo::Bytes(u32::MAX))
}

/// A FIFO ends only for a reader that looks between two writers. One that waits is owed the end.
fn passes_unseen(
    model: &Model,
    stream: &Stream,
    reader: &Hold,
    reads: &[&Read],
    alone: Span,
) -> bool {
    let opens = |hold: &&Hold| hold.direction == Direction::Write && hold.original.is_none();
    // The old writers may have been lost in a cut that has healed since. The next must come unseen too.
    let is_unseen = |&at: &Nanos| {
        at == alone.to
            || at > alone.to && !reads.iter().any(|read| read.during.meets(span(alone.to, at)))
    };
    let next = model.ends(stream).filter(opens).map(|writer| writer.asked).find(is_unseen);
    let waits = |read: &&Read| {
        let waited = read.during.within(alone);
        waited.length() > model.given_up()
            && calm(&hindrances::of_hold(model, reader, waited), waited).next().is_some()
    };
    next.is_some() && !reads.iter().any(waits)
}

fn check_copies(
    model: &Model,
    stream: &Stream,
    writer: &Hold,
    writes: &[&Write],
    alone: &Spans,
) -> Verdict {
    let (owner, faults) = (model.owner(writer), &model.faults);
    for write in writes.iter().filter(|write| write.is_saved() && !writer.outside) {
        let isolation = |node| {
            let mut cuts =
                faults.of(node, write.during).filter(|cut| cut.is_total() && cut.isolates(node));
            cuts.find(|cut| cut.surely.covers(write.during)).map(|cut| cut.surely)
        };
        let isolated = owner.nodes_in(write.during).map(isolation).reduce(Option::and).flatten();
        // It may have got through one way to a reader that then closed, and the receipt found another.
        let missed = |reader: &Hold| {
            let apart = || {
                surely_apart(faults, owner, model.place(reader), write.during, Cargo::Heartbeats)
            };
            gone(model, reader) <= write.during.from
                || reader.asked > write.during.to
                || apart().gaps(write.during).is_empty()
        };
        // A reader that has just come out of a message counts as being where the message was, until
        // word of its delivery gets back there.
        let arrived = |reader: &Hold| {
            reader.adrift && span(reader.opened, reader.opened + PROMISED).meets(write.during)
        };
        let answered = |reader: &Hold| {
            // An inbox whose reader has closed may go to any node, and confirm from there.
            let relayed = reader.closing < write.during.to;
            could_answer(faults, owner, model.place(reader), write.during, relayed)
                && gone(model, reader) > write.during.from
                && reader.asked <= write.during.from
        };
        let missed = |reader: &Hold| missed(reader) && !arrived(reader) && !answered(reader);
        let alone = alone.meeting(write.during).find(|alone| alone.covers(write.during));
        let why = match (alone.filter(|_| model.holds_of(&stream.readers).all(missed)), isolated) {
            (Some(alone), _) => format!("no reader was within its reach {alone}"),
            (None, Some(during)) => format!("its node was isolated {during}"),
            (None, None) => continue,
        };
        let evidence = format!("{write}, by {}; but {why}", model.name(writer));
        return breach(Broken::SavedWithoutCopy, write.during.to, evidence);
    }
    Ok(())
}
