//! Promises 9, 10 and 20: a call is refused only for a reason, and a connection that succeeds is
//! accepted.

use rustc_hash::FxHashMap;

use super::causes::may_be_lost;
use super::reach::in_doubt;
use super::{PROMISED, Verdict, breach};
use crate::call::{Failure, Request};
use crate::event::{Fault, Nodes};
use crate::id::Nanos;
use crate::model::{Call, Got, Hold, Kind, Model, Process, Read, SHORT_FAULT, Stream, Strike};
use crate::record::Record;
use crate::report::Broken;
use crate::span::{MILLISECOND, NEVER, SECOND, Span, Spans, span};

/// A name may lead to a lost node until that node's lease with the arbiter has run out.
const STALE_NAME: Nanos = 3 * PROMISED;

/// The listeners and datagram sockets that ever had each name, and the calls that used it.
#[derive(Default)]
pub struct Names<'a> {
    served: FxHashMap<&'a str, Vec<&'a Stream>>,
    calls: FxHashMap<&'a str, Vec<&'a Call>>,
}

impl<'a> Names<'a> {
    pub fn new(model: &'a Model) -> Self {
        let mut names = Self::default();
        for stream in &model.streams {
            if let (Some(name), Kind::Listener | Kind::Datagrams) = (&stream.name, stream.kind) {
                names.served.entry(name).or_default().push(stream);
            }
        }
        for call in &model.calls {
            call.request.name().inspect(|name| names.calls.entry(name).or_default().push(call));
        }
        names
    }

    pub fn served(&self, name: &str) -> impl Iterator<Item = &'a Stream> + Clone {
        self.served.get(name).into_iter().flatten().copied()
    }

    pub fn sharers(&self, model: &'a Model, name: &str) -> impl Iterator<Item = &'a Hold> + Clone {
        self.served(name).flat_map(|stream| model.holds_of(&stream.readers))
    }

    /// Whether the process was opening a name `during` that time, which may have led to a lost node.
    pub fn may_be_astray(&self, model: &Model, process: usize, during: Span) -> bool {
        let mut calls = self.calls.values().flatten();
        calls.any(|call| {
            call.process == process && call.during.meets(during) && may_be_stale(model, call)
        })
    }

    fn calls(&self, name: &str) -> impl Iterator<Item = &'a Call> {
        self.calls.get(name).into_iter().flatten().copied()
    }
}

pub fn check_call(model: &Model, names: &Names, call: &Call) -> Verdict {
    let Some(failure) = call.failure else { return check_accepted(model, names, call) };
    let (caller, during) = (&model.processes.all[call.process], call.during);
    let (name, lately) = (call.request.name().unwrap_or_default(), during.widened(PROMISED, 0));
    let others = || {
        names
            .calls(name)
            .filter(|other| !std::ptr::eq(*other, call) && other.during.from < during.to)
    };
    let timed_out = call.timeout.is_some_and(|timeout| during.length() + MILLISECOND >= timeout);
    let closed =
        || caller.exiting < during.to || model.holds_of(&call.holds).any(|h| h.closing < during.to);
    let shaken = || is_shaken(model, caller, during);
    let overloaded = || model.faults.during(lately).any(|s| matches!(s.fault, Fault::Overload(_)));
    let explained = match failure {
        Failure::Busy | Failure::Invalid => true,
        Failure::Lost | Failure::Unknown | Failure::WriterLost | Failure::BrokenPipe
            if name.is_empty() =>
        {
            true
        }
        Failure::Lost
        | Failure::Unknown
        | Failure::WriterLost
        | Failure::BrokenPipe
        | Failure::ConnectionRefused => match call.request {
            // A door does not come back when its node does.
            Request::Dial { door, .. } => {
                model.faults.crash(door, 0).is_some_and(|crash| crash.maybe.from < during.to)
                    || model.faults.pauses(door).any(|pause| pause.maybe.meets(during))
            }
            Request::OpenFifo { .. } => {
                may_be_stale(model, call) && !is_well_kept(model, names, call) || shaken()
            }
            _ => {
                // It waited for the listener that had the name, and that one closed. A name is
                // released in the background, so the close may have come first.
                let named = during.widened(SECOND, 0);
                let closed =
                    names.sharers(model, name).any(|s| named.meets(span(s.closing, s.closed)))
                        && may_be_displaced(model, names, name, lately);
                // Or it died, and has the name until its node's lease runs out.
                let leased = during.widened(STALE_NAME, 0);
                let dies = |s: &Hold| leased.meets(span(model.owner(s).dying, model.owner(s).died));
                let died =
                    names.sharers(model, name).any(|s| model.owner(s).dying < s.closed && dies(s))
                        && may_be_displaced(model, names, name, leased);
                let outlived = failure == Failure::ConnectionRefused && (closed || died);
                outlived || may_be_reset(model, names, name, caller, during) || shaken()
            }
        },
        Failure::BadDescriptor => call.misdirected || closed(),
        Failure::NoSuchProcess => caller.exiting.min(caller.killed) < during.to,
        Failure::TooLarge => {
            matches!(call.request, Request::Write { record, .. } if record.len > Record::BYTES_MAX)
        }
        Failure::WouldBlock if matches!(call.request, Request::Recover(_)) => true,
        Failure::WouldBlock | Failure::TimedOut => timed_out || call.cancelled,
        Failure::Cancelled => call.cancelled || call.misdirected || closed(),
        Failure::EarlierRefused => follows_refusal(model, call),
        Failure::Overloaded => overloaded(),
        Failure::NameInUse | Failure::WrongKind => others().next().is_some(),
        Failure::NoSuchName => {
            shaken()
                || names
                    .sharers(model, name)
                    .any(|sharer| is_shaken(model, model.owner(sharer), during))
                || !is_served(model, names, name, caller, during)
                || may_be_displaced(model, names, name, lately)
                || may_be_unkept(model, names, name, lately)
        }
        Failure::BacklogFull => others().any(|other| other.during.meets(during)),
        Failure::ArbiterUnavailable => {
            shaken()
                || caller
                    .nodes_in(during)
                    .any(|node| model.faults.during(lately).any(|strike| strike.strikes(node)))
        }
    };
    if explained {
        return Ok(());
    }
    let evidence = format!("{:?} got {failure:?} for {:?}, {during}", caller.id, call.request);
    breach(Broken::RefusalWithoutCause, during.to, evidence)
}

/// Which nodes keep a name does not show in a history.
fn may_be_stale(model: &Model, call: &Call) -> bool {
    // A keeper that does not reach the arbiter cannot release the name.
    let hinders = |strike: &Strike| {
        strike.is_severe()
            || matches!(strike.fault, Fault::ArbiterOut(_)) && strike.maybe.meets(call.during)
    };
    let lately = call.during.widened(STALE_NAME, PROMISED);
    // An arbiter that comes back cannot know who fell silent meanwhile, so every lease starts afresh.
    let before = model.faults.during(span(0, call.during.from));
    let outages = before.filter(|strike| matches!(strike.fault, Fault::ArbiterOut(Nodes::All)));
    let leased: Spans = outages.map(|outage| outage.maybe.widened(STALE_NAME, 0)).collect();
    let renewed = leased.iter().find(|leased| leased.meets(lately));
    let mut earlier = renewed.into_iter().flat_map(|renewed| model.faults.during(renewed));
    model.faults.during(lately).any(hinders)
        || earlier.any(|strike| matches!(strike.fault, Fault::Crash(_)))
}

/// Whether a FIFO's name can only have led to a living inbox, or been free: no fault has been near its
/// users, and either nobody has had it or it has stayed open. Once it ends, a dead standby holds its name.
fn is_well_kept(model: &Model, names: &Names, call: &Call) -> bool {
    let (name, lately) = (call.request.name(), call.during.widened(STALE_NAME, PROMISED));
    let fifos = model.streams.iter().filter(|stream| stream.name.as_deref() == name);
    let ends = fifos.clone().flat_map(|fifo| fifo.readers.iter().chain(&fifo.writers));
    let ends = ends.map(|&row| &model.holds[row]);
    let openers =
        names.calls(name.unwrap_or_default()).map(|call| &model.processes.all[call.process]);
    let users = ends.clone().map(|end| model.owner(end)).chain(openers);
    let nodes: Vec<_> = users.flat_map(|user| user.nodes_in(span(0, lately.to))).collect();
    let until_now = model.faults.during(span(0, lately.to));
    let mut harms =
        until_now.filter(|it| it.is_severe() || matches!(it.fault, Fault::ArbiterOut(_)));
    let is_near = |strike: &Strike| nodes.iter().any(|&node| strike.strikes(node));
    let stays_open = |fifo: &Stream| {
        // The failed call itself may stand among the readers, and keeps nothing open.
        let open =
            |it: &Hold| it.opened < NEVER && it.closing.min(model.owner(it).dying) > call.during.to;
        let ending = |read: &Read| matches!(read.got, Got::End | Got::Failed(Failure::WriterLost));
        model.holds_of(&fifo.readers).any(open) && !fifo.reads.iter().any(ending)
    };
    // One that was given up may have made a FIFO that the history does not show.
    let mut earlier = names.calls(name.unwrap_or_default()).filter(|it| !std::ptr::eq(*it, call));
    earlier.all(|it| it.failure.is_none() && it.during.to < NEVER)
        && !harms.any(is_near)
        && ends.clone().all(|end| end.carrier.is_none())
        && fifos.clone().all(stays_open)
}

/// Whether a connection from `caller` may have been refused, or granted to a sharer that was lost.
pub fn may_be_reset(
    model: &Model,
    names: &Names,
    name: &str,
    caller: &Process,
    during: Span,
) -> bool {
    let lost = |sharer: &Hold| {
        let owner = model.owner(sharer);
        sharer.closed >= during.from
            && (during.meets(span(owner.dying, owner.died))
                || is_parted(model, caller, owner, during))
    };
    !is_served(model, names, name, caller, during) || names.sharers(model, name).any(lost)
}

/// Whether some sharer stood ready, within `caller`'s reach, all through the call.
fn is_served(model: &Model, names: &Names, name: &str, caller: &Process, during: Span) -> bool {
    let lately = during.widened(PROMISED, 0);
    let recent = |strike: &&Strike| strike.is_severe() && strike.disturbance().meets(lately);
    let severe = model.faults.during(lately).filter(recent);
    // A sharer signs in at two desks, on any nodes. One fault can take both only if it is a wide cut.
    let desks_safe = severe.clone().count() < 2 && !severe.clone().any(Strike::is_wide);
    let ready = |sharer: &Hold| {
        let owner = model.owner(sharer);
        let there = span(sharer.opened + SECOND, sharer.closing.min(owner.dying));
        let bound = || {
            model.streams[sharer.stream].kind != Kind::Datagrams
                || !may_be_lost(model, sharer, during.to)
        };
        let runs = in_doubt(model, owner, during).next().is_none();
        there.covers(during) && runs && !is_parted(model, caller, owner, during) && bound()
    };
    desks_safe && caller.dying > during.to && names.sharers(model, name).any(ready)
}

/// Whether the name lately had two listeners or sockets at once, as it can once the arbiter has lost
/// track of it. When the one that has it ends, the other takes a moment to get it back.
fn may_be_displaced(model: &Model, names: &Names, name: &str, lately: Span) -> bool {
    let lived =
        |hold: &Hold| span(hold.asked, hold.closed.min(model.owner(hold).died)).meets(lately);
    let open = names.served(name).filter(|stream| model.holds_of(&stream.readers).any(lived));
    let mut faults = model.faults.during(span(0, lately.to));
    open.count() > 1
        && faults.any(|strike| strike.is_severe() || matches!(strike.fault, Fault::ArbiterOut(_)))
}

/// A datagram socket's name is kept by its holder and standby. With several readers those need not
/// be on any given reader's node, and may have been without the arbiter for so long that it lapsed.
fn may_be_unkept(model: &Model, names: &Names, name: &str, lately: Span) -> bool {
    let long = |strike: &Strike| {
        matches!(strike.fault, Fault::ArbiterOut(_)) && strike.maybe.length() >= SHORT_FAULT
    };
    names.served(name).any(|stream| stream.kind == Kind::Datagrams && stream.readers.len() > 1)
        && model.faults.during(lately).any(long)
}

fn is_shaken(model: &Model, process: &Process, during: Span) -> bool {
    let lately = during.widened(PROMISED, 0);
    process.nodes_in(during).any(|node| !model.faults.arbiter_shaken(node, lately).is_empty())
}

fn is_parted(model: &Model, caller: &Process, sharer: &Process, during: Span) -> bool {
    let lately = during.widened(PROMISED, 0);
    let mut severe =
        model.faults.during(lately).filter(|strike| strike.parts_nodes() && strike.is_severe());
    severe.any(|strike| {
        caller.nodes_in(lately).chain(sharer.nodes_in(lately)).any(|node| strike.strikes(node))
    })
}

/// The node cannot tell whether the process had heard of the refusal, only that it was still writing.
fn follows_refusal(model: &Model, call: &Call) -> bool {
    call.holds.iter().any(|&hold| {
        let writes = &model.streams[model.holds[hold].stream].writes;
        let before = writes.partition_point(|write| write.during.from < call.during.from);
        let mut earlier = writes[..before].iter().rev().filter(|write| write.hold == hold);
        earlier.clone().next().is_some_and(|last| last.failure().is_some())
            && earlier.any(|write| write.during.to > call.during.from)
    })
}

/// A connection that was made, or that ended in order, must have come out of its listener.
fn check_accepted(model: &Model, names: &Names, call: &Call) -> Verdict {
    let (Some(name), &[replies, requests]) = (call.request.name(), &call.holds[..]) else {
        return Ok(());
    };
    let (client, at) = (&model.holds[requests], call.during.to);
    let (caller, stream) = (model.owner(client), &model.streams[client.stream]);
    if let Some(listener) = stream.accepted_from {
        return match model.streams[listener].name.as_deref() {
            Some(other) if other != name => {
                let evidence =
                    format!("{:?} connected to `{name}`, and `{other}` accepted", caller.id);
                breach(Broken::Misrouted, at, evidence)
            }
            _ => Ok(()),
        };
    }
    let settled = if client.outside {
        let reads = &model.streams[model.holds[replies].stream].reads;
        let end = reads.iter().find(|read| read.got == Got::End && !stream.writes.is_empty());
        end.map_or(NEVER, |read| read.during.to)
    } else {
        at
    };
    let accepts = names.served(name).flat_map(|listener| &listener.reads);
    let mut open = accepts.filter(|accept| accept.during.meets(span(call.during.from, settled)));
    let soon = settled + PROMISED;
    // The grant may have been lost on its way, or the accept's result may have died with its process.
    let crashed = |node| model.faults.crash(node, at).is_some_and(|crash| crash.maybe.from < soon);
    let granter_died = caller.nodes_in(span(at, at)).any(crashed);
    let unheard = |accept: &Read| {
        let owner = model.owner(&model.holds[accept.hold]);
        let unreturned = owner.dying.min(owner.exiting).min(model.end) < soon;
        accept.got != Got::Answer && unreturned
            || caller.dying < soon
            || granter_died
            || is_parted(model, caller, owner, span(at, soon))
    };
    // A worker that closes without reading leaves nothing to tell whose connection it had.
    let unread = || {
        client.outside
            && model.streams.iter().any(|s| s.accepted_from.is_some() && s.pieces.is_empty())
    };
    if settled == NEVER || open.any(unheard) || unread() {
        return Ok(());
    }
    let evidence = format!("{:?} connected to `{name}` with {:?}", caller.id, stream.id);
    breach(Broken::NeverAccepted, settled, evidence)
}

/// An accepted socket whose other end nobody got must stem from a call whose outcome is in doubt.
pub fn check_connected(model: &Model, names: &Names, stream: &Stream) -> Verdict {
    let (Some(listener), &[writer], &[reader, ..]) =
        (stream.accepted_from, &stream.writers[..], &stream.readers[..])
    else {
        return Ok(());
    };
    let (name, reader) = (model.streams[listener].name.as_deref(), &model.holds[reader]);
    let is_open = |call: &Call| match (&call.request, call.failure) {
        (Request::Dial { .. }, _) => true,
        (Request::Connect { .. }, None) => call.during.to == NEVER,
        (Request::Connect { .. }, Some(failure)) => {
            failure.is_loss() || model.processes.all[call.process].exiting < call.during.to
        }
        _ => false,
    };
    let mut calls = name.into_iter().flat_map(|name| names.calls(name));
    if !model.holds[writer].is_unseen()
        || calls.any(|call| call.during.from < reader.opened && is_open(call))
    {
        return Ok(());
    }
    let evidence = format!(
        "{} was accepted with {:?}, but every call to connect had another outcome",
        model.name(reader),
        stream.id
    );
    breach(Broken::RefusedButDelivered, reader.opened, evidence)
}
