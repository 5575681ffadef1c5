//! Promises 9, 10, 14 and 20: whatever could go on does, within 5 s of the last fault in its way.
//!
//! Waiting for another process is not a hang. A write has hung only if a reader is waiting too, a
//! read only if saved bytes are, and a connection only if an accept is.

use rustc_hash::FxHashMap;

use super::delivery::Delivery;
use super::hindrances::{quiet, unhindered};
use super::refusals::Names;
use super::{PROMISED, Verdict, breach};
use crate::call::{Direction, Request};
use crate::event::Seconds;
use crate::id::Nanos;
use crate::model::{Asks, Call, Hold, Kind, Model, Process, Read, Stream, Strike};
use crate::report::Broken;
use crate::span::{NEVER, SECOND, Span, Spans, span};

/// With longer gaps between saved writes, it is the reader that holds a stream up.
const FLOWING_GAP: Nanos = 2 * SECOND;

pub fn check_stream(delivery: &Delivery) -> Verdict {
    let Delivery { model, stream, .. } = delivery;
    let blocked = |read: &Read| model.witnessed(model.owner(&model.holds[read.hold]), read.during);
    let long: Vec<&Read> =
        stream.reads.iter().filter(|read| blocked(read).length() > PROMISED).collect();
    let mut earlier_read = FxHashMap::default();
    for (row, (write, fate)) in stream.writes.iter().zip(&delivery.fates).enumerate() {
        let (writer, read_at) = (&model.holds[write.hold], fate.read.map_or(NEVER, |(at, _)| at));
        let unanswered = model.witnessed(&model.processes.all[write.process], write.during);
        let unread = span(write.during.to, read_at.min(model.end));
        let owed = write.is_saved() && unread.length() > PROMISED && !writer.outside;
        let owed = owed && (fate.read.is_some() || !delivery.may_vanish());
        for waiting in [Some(unanswered), owed.then_some(unread)].into_iter().flatten() {
            let reads = long.iter().filter(|_| waiting.length() > PROMISED);
            let mut stuck = reads.filter_map(|read| {
                Some((read, open_road(model, stream, blocked(read).within(waiting))?))
            });
            if let Some((read, during)) = stuck.next() {
                let reader = model.name(&model.holds[read.hold]);
                let evidence =
                    format!("{reader} waited to read {during}, unhindered, beside {write}");
                return breach(Broken::Hang, during.from + PROMISED, evidence);
            }
        }
        // With all its earlier writes read, a writer must not be passed over for long.
        let turn = earlier_read.entry(write.hold).or_insert(0);
        if let Some(during) = calm(model, stream, unanswered.within(span(*turn, NEVER))) {
            let later = stream.writes[row..].iter().take_while(|w| w.during.from < during.to);
            let ahead = later.filter(|other| other.is_saved() && during.covers(other.during));
            let flowing = ahead.map(|other| span(other.during.to, other.during.to + FLOWING_GAP));
            if let Some(flow) = flowing.collect::<Spans>().longer_than(PROMISED + FLOWING_GAP) {
                let evidence = format!("{write}, starved while later writes were saved {flow}");
                return breach(Broken::Hang, flow.from + PROMISED, evidence);
            }
        }
        if !delivery.is_refused(write) {
            *turn = read_at.max(*turn);
        }
    }
    Ok(())
}

pub fn check_call(model: &Model, names: &Names, call: &Call) -> Verdict {
    let caller = &model.processes.all[call.process];
    let during = model.witnessed(caller, call.during);
    let hung = |why: String| {
        let evidence =
            format!("{:?} called {:?} at {}, {why}", caller.id, call.request, Seconds(during.from));
        breach(Broken::Hang, during.to, evidence)
    };
    if model.drained && call.during.to == NEVER && caller.dying == NEVER && must_finish(model, call)
    {
        return hung("which was still in progress when everything had drained".to_owned());
    }
    if during.length() <= PROMISED {
        return Ok(());
    }
    let overdue = |since| quiet(model, during.within(span(since, NEVER)), |_| true);
    let stuck = match &call.request {
        Request::Close(_) | Request::Shutdown(..) | Request::Exit => {
            let writes = |&hold: &usize| {
                let writes = &model.streams[model.holds[hold].stream].writes;
                writes.iter().filter(move |write| write.hold == hold).map(|write| write.during.to)
            };
            let holds = if call.request == Request::Exit { &caller.holds } else { &call.holds };
            overdue(holds.iter().flat_map(writes).max().unwrap_or(0))
        }
        Request::Connect { name } => unserved(model, names, name, caller, during),
        _ if call.waits_for_peer() => None,
        _ => overdue(during.from),
    };
    let timeout = call.timeout.filter(|_| call.waits_for_peer());
    match stuck.or_else(|| overdue(during.from + timeout?)) {
        Some(stuck) => hung(format!("and nothing was in its way {stuck}")),
        None => Ok(()),
    }
}

/// Checks that a TCP client's connection did not wait beside an idle sharer.
pub fn check_dial(model: &Model, names: &Names, call: &Call) -> Verdict {
    let (Request::Dial { name, .. }, &[_, requests]) = (&call.request, &call.holds[..]) else {
        return Ok(());
    };
    let client = &model.holds[requests];
    let stream = &model.streams[client.stream];
    let accepted =
        model.holds_of(&stream.readers).map(|worker| worker.opened).min().unwrap_or(NEVER);
    let given_up = model.holds_of(&call.holds).map(|hold| hold.closing.min(hold.told_lost)).min();
    let waiting = span(client.opened, accepted.min(given_up.unwrap_or(NEVER)).min(model.end));
    // Without a first record, the history cannot tell when it was accepted.
    let known = !stream.writes.is_empty() && waiting.length() > PROMISED;
    match known.then(|| unserved(model, names, name, model.owner(client), waiting)).flatten() {
        Some(stuck) => {
            let evidence = format!("the client {} was left waiting {stuck}", model.name(client));
            breach(Broken::Hang, stuck.from + PROMISED, evidence)
        }
        None => Ok(()),
    }
}

/// A stretch of `during`, longer than promised, in which the stream had to flow or fail.
fn open_road(model: &Model, stream: &Stream, during: Span) -> Option<Span> {
    let ends = model.holds_of(&stream.readers).chain(model.holds_of(&stream.writers));
    let owners = ends.map(|end| model.owner(end));
    calm(model, stream, during).or_else(|| unhindered(model, during, owners, |_| false))
}

/// One writer and one reader on two nodes need no other. Any node may be another stream's mirror.
fn calm(model: &Model, stream: &Stream, during: Span) -> Option<Span> {
    let (&[reader], &[writer]) = (&stream.readers[..], &stream.writers[..]) else {
        return quiet(model, during, |_| true);
    };
    let lately = during.widened(PROMISED, 0);
    let [reader, writer] =
        [reader, writer].map(|hold| model.owner(&model.holds[hold]).nodes_in(lately));
    quiet(model, during, |strike| {
        reader.clone().any(|a| {
            writer
                .clone()
                .any(|b| a == b || strike.strikes(a) || strike.strikes(b) || strike.cuts(a, b))
        })
    })
}

/// When a connection waited although a sharer was accepting, or none was left.
fn unserved(
    model: &Model,
    names: &Names,
    name: &str,
    caller: &Process,
    waiting: Span,
) -> Option<Span> {
    let life = |sharer: &Hold| {
        let died = if sharer.is_unseen() { NEVER } else { model.owner(sharer).died };
        span(sharer.asked, sharer.closed.min(died))
    };
    // An arbiter that lost track of a name may have given it to a second listener. The history does
    // not say for which of the two a connection waits.
    let is_open = |listener: &&Stream| {
        model.holds_of(&listener.readers).any(|sharer| life(sharer).meets(waiting))
    };
    let is_only = |listener: &&Stream| {
        names.served(name).filter(is_open).all(|open| std::ptr::eq(open, *listener))
            || model.faults.is_empty()
    };
    let accepts = names.served(name).filter(is_only).flat_map(|listener| &listener.reads);
    let accepts =
        accepts.filter(|accept| accept.asks == Asks::Connection && accept.during.meets(waiting));
    let idle = accepts.map(|accept| {
        let sharer = model.owner(&model.holds[accept.hold]);
        (sharer, model.witnessed(sharer, accept.during))
    });
    let nobody = names.sharers(model, name).map(life).collect::<Spans>().gaps(waiting);
    idle.chain(nobody.iter().map(|during| (caller, during))).find_map(|(sharer, during)| {
        let during = during.within(waiting);
        let parts = |strike: &Strike| {
            caller.nodes_in(during).any(|a| sharer.nodes_in(during).any(|b| strike.cuts(a, b)))
        };
        unhindered(model, during, [caller, sharer].into_iter(), parts)
    })
}

/// A call may wait for ever for a datagram, for a named pipe's other end, or for a peer whose
/// descriptor lies unread in a message.
fn must_finish(model: &Model, call: &Call) -> bool {
    let has_peer = |hold: &Hold| {
        let stream = &model.streams[hold.stream];
        let mut ends = model.holds_of(&stream.readers).chain(model.holds_of(&stream.writers));
        let endless = stream.kind == Kind::Datagrams && hold.direction == Direction::Read;
        let in_message =
            |hold: &Hold| hold.is_unseen() && hold.lineage < hold.asked && hold.closed == NEVER;
        !(endless || stream.readers.is_empty() || stream.writers.is_empty() || ends.any(in_message))
    };
    match call.request {
        Request::Accept(_) | Request::Wait(_) => false,
        Request::Read { .. } | Request::Write { .. } => model.holds_of(&call.holds).all(has_peer),
        _ => true,
    }
}
