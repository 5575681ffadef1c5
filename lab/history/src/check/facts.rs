//! What benchmarks report, taken from the same matching that the checks rely on.

use rayon::prelude::*;

use super::delivery::Delivery;
use super::touches::Touches;
use crate::id::{Nanos, Node};
use crate::model::{Ask, Attempt, Model, Process};
use crate::report::{CrashInMove, MoveFact, WriteFact};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// A write still meets a move for this long after it.
const AFTERMATH: Nanos = 100 * MILLISECOND;

pub fn of_writes<'a>(delivery: &'a Delivery) -> impl Iterator<Item = WriteFact> + 'a {
    let Delivery { model, stream, .. } = delivery;
    let touches = Touches::of(model, stream);
    let fates = delivery.fates.iter().zip(standstills(delivery));
    stream.writes.iter().zip(fates).map(move |(write, (fate, standstill))| {
        let writer = &model.processes.all[write.process];
        let wait = span(write.due, fate.read.map_or(NEVER, |(at, _)| at));
        let readers =
            fate.read.as_ref().map_or(&stream.readers[..], |(_, hold)| std::slice::from_ref(hold));
        let mut ends = model.holds_of(readers).map(|reader| model.owner(reader)).chain([writer]);
        let origin = node_at(writer, write.during.from);
        let reader = fate.read.map(|(at, hold)| (model.owner(&model.holds[hold]), at));
        WriteFact {
            record: write.record,
            label: writer.label,
            tag: write.tag,
            due: write.due,
            first_due: write.due,
            called: write.during.from,
            nodes: [origin, reader.map_or(origin, |(reader, at)| node_at(reader, at))],
            frozen: reader.map_or(0, |(reader, _)| frozen_in(model, [writer, reader], wait)),
            saved: write.is_saved().then_some(write.during.to),
            failed: write.failure().is_some(),
            read: fate.read.map(|(at, _)| at),
            standstill,
            last_hop: false,
            meets_move: ends.any(|end| meets_move(model, end, wait)),
            redirects: write.result.and_then(Result::ok).unwrap_or(0),
            // A write that was read and never saved was still waiting for its receipt when a fault struck.
            touch: touches.during(if write.is_saved() { wait } else { span(write.due, NEVER) }),
        }
    })
}

fn node_at(process: &Process, at: Nanos) -> Node {
    process.stays_in(Span::at(at)).last().map_or(process.node(), |stay| stay.nodes[0])
}

fn frozen_in(model: &Model, ends: [&Process; 2], wait: Span) -> Nanos {
    let asks = ends.into_iter().flat_map(|end| model.processes.asks_in(end, wait));
    let stops = asks.filter_map(|ask| Some(model.processes.attempts[ask.attempt?].stopped()));
    stops.map(|stop| stop.within(wait)).collect::<Spans>().total()
}

/// For each write. Of several that one read ends, the first has the standstill.
fn standstills(Delivery { stream, fates, .. }: &Delivery) -> Vec<Nanos> {
    let mut reads = Vec::from_iter(stream.reads.iter().map(|it| (it.during.to, it.during.from)));
    let delivered = fates.iter().enumerate().filter_map(|(index, it)| Some((it.read?.0, index)));
    let mut delivered = Vec::from_iter(delivered);
    reads.sort_unstable();
    delivered.sort_unstable();
    let (mut standstills, mut oldest_due) = (vec![0; fates.len()], NEVER);
    while let Some((at, index)) = delivered.pop() {
        oldest_due = oldest_due.min(stream.writes[index].due);
        let asked = reads[reads.partition_point(|&(to, _)| to < at)].1;
        let previous = delivered.last().map_or(0, |&(at, _)| at);
        standstills[index] = at.saturating_sub(oldest_due.max(asked).max(previous));
    }
    standstills
}

/// Follows each record from stream to stream.
pub fn join_hops(writes: &mut [WriteFact], on_all_cores: bool) {
    let key = |write: &WriteFact| (write.record.id, write.due, write.read);
    if on_all_cores {
        writes.par_sort_unstable_by_key(key)
    } else {
        writes.sort_unstable_by_key(key)
    }
    for hops in writes.chunk_by_mut(|one, next| one.record.id == next.record.id) {
        let (first_due, last) = (hops[0].due, hops.len() - 1);
        hops.iter_mut().for_each(|hop| hop.first_due = first_due);
        hops[last].last_hop = hops[last].read.is_some();
    }
}

pub fn of_moves(model: &Model) -> Vec<MoveFact> {
    let fact = |ask: &Ask| {
        let process = &model.processes.all[ask.process];
        let attempt = ask.attempt.map(|row| &model.processes.attempts[row]);
        let step = |time: fn(&Attempt) -> Nanos| attempt.map(time).filter(|&at| at != NEVER);
        let (source, during) = (attempt.map_or(ask.source, |a| a.source), in_flight(model, ask));
        let strikes = [source, ask.target]
            .into_iter()
            .flat_map(|node| model.faults.of(node, during).filter(move |it| it.strikes(node)));
        let stranded = ask.outcome.is_none() && step(|a| a.running.min(a.thawed)).is_none();
        MoveFact {
            process: process.id,
            label: process.label,
            source,
            target: ask.target,
            due: ask.due,
            asked: ask.during.from,
            frozen: step(|attempt| attempt.frozen),
            sealed: step(|attempt| attempt.sealed),
            buffered: attempt.map_or(0, |attempt| attempt.buffered),
            prepared: step(|attempt| attempt.prepared),
            running: step(|attempt| attempt.running),
            settled: step(|attempt| attempt.settled),
            ended: ask.outcome.map(|(outcome, _)| (ask.during.to, outcome)),
            exited: process.exiting.min(process.dying) <= during.to,
            lost: process.dying != NEVER && (stranded || attempt.is_some_and(Attempt::is_in_doubt)),
            struck: strikes.map(|strike| strike.maybe.from).filter(|&at| at >= during.from).min(),
            crash: attempt.and_then(|attempt| crash_in(model, ask, attempt)),
        }
    };
    model.processes.asks.iter().map(fact).collect()
}

/// A source's own record shows how far it got. A target's crash is placed by the clock.
fn crash_in(model: &Model, ask: &Ask, attempt: &Attempt) -> Option<CrashInMove> {
    let crash = |node| model.faults.crash(node, ask.during.from);
    let over = if ask.outcome.is_some() { ask.during.to } else { NEVER }.min(attempt.settled);
    let source = crash(attempt.source).filter(|_| over == NEVER).map(|crash| CrashInMove {
        node: attempt.source,
        began: crash.maybe.from,
        sealed: attempt.sealed != NEVER,
    });
    let in_flight = span(ask.during.from, over);
    let target = crash(ask.target)
        .filter(|crash| in_flight.covers(span(crash.maybe.from, crash.surely.from)))
        .map(|crash| CrashInMove {
            node: ask.target,
            began: crash.maybe.from,
            sealed: attempt.sealed < crash.maybe.from,
        });
    source.into_iter().chain(target).min_by_key(|crash| crash.began)
}

/// A move whose source died ends when the process runs again or is dead.
fn in_flight(model: &Model, ask: &Ask) -> Span {
    let ran = ask.attempt.map_or(NEVER, |row| model.processes.attempts[row].running);
    let unanswered = ran.min(model.processes.all[ask.process].died).max(ask.during.from);
    span(ask.during.from, if ask.outcome.is_some() { ask.during.to } else { unanswered })
}

fn meets_move(model: &Model, process: &Process, wait: Span) -> bool {
    let mut recent = model.processes.asks_in(process, Span::at(wait.to));
    recent.any(|ask| in_flight(model, ask).widened(0, AFTERMATH).meets(wait))
}
