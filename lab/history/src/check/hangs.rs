//! Promises 9, 10, 14 and 20: whatever could go on does, within 5 s of the last fault in its way.
//!
//! Waiting for another process is not a hang. A write has hung only if a reader is asking too, a
//! read only if saved bytes are waiting, and a connection only if a sharer is accepting. To ask
//! again and again without blocking is to wait.

use rustc_hash::FxHashMap;

use super::delivery::Delivery;
use super::dependencies::Dependencies;
use super::hindrances::{self, calm};
use super::reach::maybe_cut_from;
use super::{PROMISED, Verdict, breach};
use crate::call::{Direction, Failure, Request};
use crate::event::Seconds;
use crate::id::Nanos;
use crate::model::{Asks, Call, Got, Hold, Kind, Model, Process, Stream, Write};
use crate::report::Broken;
use crate::span::{NEVER, SECOND, Span, Spans, Timeline, span};

/// With longer gaps between saved writes, it is the reader that holds a stream up.
const FLOWING_GAP: Nanos = 2 * SECOND;
/// Calls that are turned away at least this often make one long wait.
const POLLING_GAP: Nanos = SECOND;

/// What held up each hold of one stream, worked out when first needed.
struct Hindrances<'a> {
    model: &'a Model,
    of_hold: FxHashMap<usize, Spans>,
}

/// A reader's or a sharer's hold, and whether it only looked once at the end of the time.
type Asker = (usize, bool);

impl Hindrances<'_> {
    fn calm(&mut self, row: usize, during: Span) -> impl Iterator<Item = Span> + use<> {
        let (model, hold) = (self.model, &self.model.holds[row]);
        let life = span(hold.asked, hold.closed.min(model.end));
        let known = self.of_hold.entry(row);
        calm(known.or_insert_with(|| hindrances::of_hold(model, hold, life)), during)
    }
}

/// Since when the bytes of the read that `taker` began at `asked` may have been kept for it.
fn spoken_for_since(delivery: &Delivery, taker: usize, asked: Nanos) -> Nanos {
    let read = delivery.stream.reads.iter().find(|it| (it.hold, it.during.from) == (taker, asked));
    read.map_or(asked, |read| delivery.asked_since(read))
}

pub fn check_stream(delivery: &Delivery) -> Verdict {
    let Delivery { model, stream, .. } = delivery;
    let mut hindrances = Hindrances { model, of_hold: FxHashMap::default() };
    let (mut asking, mut vanishing) = (None, delivery.vanishing());
    let (mut earlier_read, mut polling) = (FxHashMap::default(), FxHashMap::default());
    for (row, (write, fate)) in stream.writes.iter().zip(&delivery.fates).enumerate() {
        let unanswered = model.witnessed(&model.processes.all[write.process], write.during);
        let tried = span(polled_since(&mut polling, write), unanswered.to);
        let read_at = fate.read.map_or(NEVER, |(at, _)| at);
        let unread = span(write.during.to, read_at.min(model.end));
        let owed = write.is_saved()
            && !model.holds[write.hold].outside
            && (fate.read.is_some() || !vanishing.takes(write, fate))
            && unread.length() > PROMISED;
        let mut waits = Vec::from_iter(owed.then_some(unread));
        if tried.length() > PROMISED {
            waits.extend(hindrances.calm(write.hold, tried));
        }
        for waiting in waits {
            let asking: &Timeline<Asker> =
                asking.get_or_insert_with(|| asking_in_calm(&mut hindrances, stream));
            // Bytes that another sharer's read was about to get are that read's to wait for.
            let beside = |(asked, (reader, once)): (Span, Asker)| {
                let is_long = asked.within(waiting).length() > PROMISED;
                let taker =
                    fate.read.filter(|&(_, taker)| is_long && taker != reader && waiting == unread);
                let until = taker
                    .map_or(NEVER, |(_, taker)| spoken_for_since(delivery, taker, fate.asked_for));
                Some((asked.within(waiting).within(span(0, until)), reader))
                    .filter(|(it, _)| it.length() > PROMISED && (!once || waiting == unread))
            };
            if let Some((during, reader)) = asking.meeting(waiting).find_map(beside) {
                let reader = model.name(&model.holds[reader]);
                let evidence =
                    format!("{reader} waited to read {during}, unhindered, beside {write}");
                return breach(Broken::Hang, during.from + PROMISED, evidence);
            }
        }
        // With all its earlier writes read, a writer must not be passed over for long.
        let turn = earlier_read.entry(write.hold).or_insert(0);
        let its_turn = unanswered.within(span(*turn, NEVER));
        if its_turn.length() > PROMISED {
            hindrances
                .calm(write.hold, its_turn)
                .try_for_each(|it| check_starving(stream, row, it))?;
        }
        if !delivery.is_refused(write) {
            *turn = read_at.max(*turn);
        }
    }
    Ok(())
}

fn check_starving(stream: &Stream, row: usize, during: Span) -> Verdict {
    let later = stream.writes[row..].iter().take_while(|write| write.during.from < during.to);
    let ahead = later.filter(|other| other.is_saved() && during.covers(other.during));
    let flowing = ahead.map(|other| span(other.during.to, other.during.to + FLOWING_GAP));
    let Some(flow) = flowing.collect::<Spans>().longer_than(PROMISED + FLOWING_GAP) else {
        return Ok(());
    };
    let evidence = format!("{}, starved while later writes were saved {flow}", stream.writes[row]);
    breach(Broken::Hang, flow.from + PROMISED, evidence)
}

/// Since when the write's hold has been trying in vain. `polling` keeps that for each hold.
fn polled_since(polling: &mut FxHashMap<usize, Span>, write: &Write) -> Nanos {
    let earlier = polling.remove(&write.hold).filter(|it| write.during.from <= it.to + POLLING_GAP);
    let since = earlier.map_or(write.during.from, |earlier| earlier.from);
    if write.failure().is_some_and(is_put_off) {
        polling.insert(write.hold, span(since, write.during.to));
    }
    since
}

fn is_put_off(failure: Failure) -> bool {
    matches!(failure, Failure::WouldBlock | Failure::TimedOut | Failure::Cancelled)
}

/// The stretches, longer than promised, in which each reader or sharer asked and was not hindered.
fn asking_in_calm(hindrances: &mut Hindrances, stream: &Stream) -> Timeline<Asker> {
    let model = hindrances.model;
    let (mut asking, mut polling) = (Vec::new(), FxHashMap::<usize, Span>::default());
    let mut busy_until = FxHashMap::<usize, Nanos>::default();
    for read in &stream.reads {
        let busy_until = busy_until.entry(read.hold).or_default();
        let is_alone = *busy_until < read.during.from;
        *busy_until = read.during.to.max(*busy_until);
        if read.asks == Asks::SetAside {
            continue;
        }
        let owner = &model.processes.all[read.process];
        let blocked = model.witnessed(owner, read.during);
        let earlier = polling.remove(&read.hold);
        let (chained, over) = match earlier {
            Some(earlier) if read.during.from <= earlier.to + POLLING_GAP => (earlier, None),
            over => (blocked, over),
        };
        let asked = span(chained.from, blocked.to.max(chained.to));
        asking.extend(over.map(|over| (over, (read.hold, false))));
        if !matches!(read.got, Got::Failed(failure) if is_put_off(failure)) {
            asking.push((asked, (read.hold, false)));
            continue;
        }
        polling.insert(read.hold, asked);
        // However seldom it asks, a reader that is at rest is not turned away from what has long been there.
        // But those bytes may be behind a loan, which is recalled only now.
        let may_lend = |other: &Hold| other.has_borrowed && other.opened < read.during.to;
        let is_lent =
            || stream.readers.iter().any(|&it| it != read.hold && may_lend(&model.holds[it]));
        let lately = Span::at(read.during.to).widened(PROMISED + 1, 0);
        if matches!(read.asks, Asks::Bytes(_))
            && read.got != Got::Failed(Failure::Cancelled)
            && asked == blocked
            && is_alone
            && !is_lent()
            && model.holds[read.hold].opened < lately.from
            && model.holds[read.hold].closing > lately.to
            && !model.processes.is_moving(read.process, lately)
        {
            asking.push((lately, (read.hold, true)));
        }
    }
    asking.extend(polling.into_iter().map(|(hold, asked)| (asked, (hold, false))));
    asking.retain(|(asked, _)| asked.length() > PROMISED);
    let mut unhindered = Vec::new();
    for (asked, asker) in asking {
        unhindered.extend(hindrances.calm(asker.0, asked).map(|calm| (calm, asker)));
    }
    unhindered.into_iter().collect()
}

pub fn check_call(model: &Model, call: &Call) -> Verdict {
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
    let overdue = |since| {
        let late = during.within(span(since, NEVER));
        let needs =
            (late.length() > PROMISED).then(|| Dependencies::new(model, late).call(call))?;
        calm(
            &needs.hindrances_until_given_up().or(&hindrances::of_process(model, caller, late)),
            late,
        )
        .next()
    };
    let stuck = match &call.request {
        Request::Close(_) | Request::Shutdown(..) | Request::Exit => {
            let holds = if call.request == Request::Exit { &caller.holds } else { &call.holds };
            overdue(model.holds_of(holds).map(|hold| hold.writing_until).max().unwrap_or(0))
        }
        Request::Connect { name } => unserved(model, name, caller, during),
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
pub fn check_dial(model: &Model, call: &Call) -> Verdict {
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
    match known.then(|| unserved(model, name, model.owner(client), waiting)).flatten() {
        Some(stuck) => {
            let evidence = format!("the client {} was left waiting {stuck}", model.name(client));
            breach(Broken::Hang, stuck.from + PROMISED, evidence)
        }
        None => Ok(()),
    }
}

/// When a connection waited although a sharer was accepting, or none was left.
fn unserved(model: &Model, name: &str, caller: &Process, waiting: Span) -> Option<Span> {
    let own = Dependencies::new(model, waiting).process(caller);
    let held_up = hindrances::of_process(model, caller, waiting);
    calm(&held_up.or(&own.strained()), waiting).next()?;
    let needs = own.name(name);
    let held_up = held_up.or(&needs.hindrances());
    let life = |sharer: &Hold| {
        let died = if sharer.is_unseen() { NEVER } else { model.owner(sharer).died };
        span(sharer.asked, sharer.closed.min(died))
    };
    let idle = model.names.get(name)?.idle.get_or_init(|| {
        let mut hindrances = Hindrances { model, of_hold: FxHashMap::default() };
        let listeners = model.served(name).filter(|stream| stream.kind == Kind::Listener);
        let each: Vec<_> = listeners.map(|it| asking_in_calm(&mut hindrances, it)).collect();
        each.iter().flat_map(|idle| idle.meeting(Span::ALWAYS)).collect()
    });
    // A connection is refused only once the nodes that may have a sharer are given up.
    let awaited = || {
        let owners =
            model.sharers(name).filter(|_| model.faults.grace() > 0).map(|it| model.owner(it));
        let each = owners.map(|it| Dependencies::new(model, waiting).process(caller).process(it));
        each.fold(Spans::NONE, |all, it| all.or(&it.hindrances_until_given_up()))
    };
    calm(&held_up, waiting).find_map(|waiting| {
        let mut idle = idle.meeting(waiting);
        let beside_idle = idle.find_map(|(idle, (sharer, _))| {
            let (sharer, both) = (model.owner(&model.holds[sharer]), idle.within(waiting));
            let nodes = (both.length() > PROMISED).then(|| sharer.nodes_in(both))?;
            let parted = nodes.fold(Spans::NONE, |all, node| {
                all.or(&maybe_cut_from(&model.faults, caller, node, both))
            });
            calm(&parted.or(&needs.clone().process(sharer).hindrances()), both).next()
        });
        let nobody = || {
            let lives = model.sharers(name).map(life).collect::<Spans>();
            lives.or(&awaited()).or(&needs.hindrances_until_given_up())
        };
        beside_idle.or_else(|| calm(&nobody(), waiting).next())
    })
}

/// A call may wait for ever for a datagram, for a named pipe's other end, or for a peer whose
/// descriptor lies unread in a message.
fn must_finish(model: &Model, call: &Call) -> bool {
    let has_peer = |hold: &Hold| {
        let stream = &model.streams[hold.stream];
        let endless = stream.kind == Kind::Datagrams && hold.direction == Direction::Read;
        let in_message =
            |hold: &Hold| hold.is_unseen() && hold.lineage < hold.asked && hold.closed == NEVER;
        let lacks_an_end = stream.readers.is_empty() || stream.writers.is_empty();
        !(endless || lacks_an_end || model.ends(stream).any(in_message))
    };
    match call.request {
        Request::Accept(_) | Request::Wait(_) => false,
        Request::Read { .. } | Request::Write { .. } => model.holds_of(&call.holds).all(has_peer),
        _ => true,
    }
}
