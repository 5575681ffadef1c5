//! Promises 9, 10 and 20: a call is refused only for a reason, and a connection that succeeds is
//! accepted.

use super::causes::may_be_lost;
use super::dependencies::Dependencies;
use super::hindrances::alone;
use super::limits::Case;
use super::naming::{
    may_be_displaced, may_be_stale, may_be_taken, may_be_unkept, may_have_turned_callers_away,
};
use super::reach::{lasts, maybe_apart, maybe_cut_from};
use super::verdicts::in_doubt;
use super::{PROMISED, Verdict, breach};
use crate::call::{Failure, Request};
use crate::model::{Call, Got, Hold, Kind, Model, Process, Stream};
use crate::record::Record;
use crate::report::Broken;
use crate::span::{MILLISECOND, NEVER, SECOND, Span, Spans, span};

/// What a node takes. More is invalid.
const NAME_BYTES_MAX: usize = 255;
const PASSED_MAX: usize = 253;
/// How many of a hold's earlier writes are searched for one that was still in flight.
const IN_FLIGHT_SEARCHED: usize = 4_096;

pub fn check_call(case: &Case, call: &Call) -> Verdict {
    let Some(failure) = call.failure else { return check_accepted(case, call) };
    let (caller, during) = (&case.processes.all[call.process], call.during);
    let (name, lately) = (call.request.name().unwrap_or_default(), during.widened(PROMISED, 0));
    let timed_out = call.timeout.is_some_and(|timeout| during.length() + MILLISECOND >= timeout);
    let closed =
        || caller.exiting < during.to || case.holds_of(&call.holds).any(|h| h.closing < during.to);
    let shaken = || is_shaken(case, caller, during);
    let own = || Dependencies::new(case, during).process(caller);
    let overloaded = || own().is_strained() || own().call(call).is_strained();
    let explained = match failure {
        Failure::Invalid => is_invalid(&call.request),
        Failure::Busy => is_busy(case, call),
        Failure::CutOff | Failure::LostWriter | Failure::Skipped => name.is_empty(),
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
                case.faults.crash(door, 0).is_some_and(|crash| crash.maybe.from < during.to)
                    || case.faults.pauses(door, during).next().is_some()
            }
            Request::OpenFifo { .. } => may_be_stale(case, call),
            _ => {
                may_be_reset(case, name, caller, during)
                    || failure == Failure::ConnectionRefused
                        && may_have_turned_callers_away(case, name, during)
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
        Failure::EarlierRefused => follows_refusal(case, call),
        Failure::Overloaded => overloaded(),
        // It takes the place of a wait, and needs the same excuse.
        Failure::NoSecondNode => {
            let needed = Dependencies::new(case, lately).process(caller).call(call);
            matches!(call.request, Request::Duplicate(_))
                && needed.hindrances().or(&alone(case, caller, lately)).meets(lately)
        }
        Failure::NameInUse | Failure::WrongKind => may_be_taken(case, call),
        Failure::NoSuchName => {
            shaken() || !is_served(case, name, caller, during) || may_be_unkept(case, name, lately)
        }
        Failure::BacklogFull => case.calls_on(name, during).any(|other| !std::ptr::eq(other, call)),
        Failure::ArbiterUnavailable if name.is_empty() => {
            !own().call(call).stalls().is_empty() || overloaded()
        }
        Failure::ArbiterUnavailable => {
            shaken()
                || matches!(call.request, Request::OpenFifo { .. }) && may_be_stale(case, call)
                || !own().call(call).stalls().is_empty()
                || own().is_strained()
                || case.faults.is_arbiter_strained(lately)
                || own().troubles().iter().any(|trouble| trouble.strike.stops())
        }
    };
    if explained {
        return Ok(());
    }
    let evidence = format!("{:?} got {failure:?} for {:?}, {during}", caller.id, call.request);
    breach(Broken::RefusalWithoutCause, during.to, evidence)
}

fn is_invalid(request: &Request) -> bool {
    match request {
        Request::Read { max, .. } => *max == 0,
        Request::Write { record, pass, .. } => {
            pass.len() > PASSED_MAX || record.len == 0 && !pass.is_empty()
        }
        _ => request.name().is_some_and(|name| !(1..=NAME_BYTES_MAX).contains(&name.len())),
    }
}

/// A descriptor cannot be given away twice, or while it is in use. One that came in a message is in
/// use until the message's reading is confirmed.
fn is_busy(model: &Model, call: &Call) -> bool {
    let Request::Spawn { give } = &call.request else { return false };
    let mut holds = model.holds_of(&model.processes.all[call.process].holds);
    call.crowded
        || (1..give.len()).any(|at| give[..at].contains(&give[at]))
        || holds.any(|hold| hold.adrift && give.contains(&hold.descriptor))
}

/// Whether a connection from `caller` may have been refused, or granted to a sharer that was lost.
pub fn may_be_reset(case: &Case, name: &str, caller: &Process, during: Span) -> bool {
    let lost = |sharer: &Hold| {
        let owner = case.owner(sharer);
        span(sharer.asked, sharer.closed).meets(during)
            && (during.meets(span(owner.dying, owner.died))
                || is_parted(case, caller, owner, during))
    };
    !is_served(case, name, caller, during) || case.sharers(name).any(lost)
}

/// Whether some sharer stood ready, within `caller`'s reach, all through the call.
fn is_served(case: &Case, name: &str, caller: &Process, during: Span) -> bool {
    let ready = |sharer: &Hold| {
        let owner = case.owner(sharer);
        let there = span(sharer.opened + SECOND, sharer.closing.min(owner.dying));
        let bound = || {
            case.streams[sharer.stream].kind != Kind::Datagrams
                || !may_be_lost(case, sharer, during.to)
        };
        there.covers(during)
            && in_doubt(case, owner, during).is_empty()
            && !is_parted(case, caller, owner, during)
            && bound()
            && !may_be_displaced(case, &case.streams[sharer.stream], during.to)
    };
    caller.dying > during.to
        && case.sharers(name).any(ready)
        && !case.served(name).any(|listener| may_lack_matchmakers(case, listener, caller, during))
}

/// A sharer is known to two matchmakers, so it takes the failure of two to hide it from a caller.
fn may_lack_matchmakers(model: &Model, listener: &Stream, caller: &Process, during: Span) -> bool {
    let (faults, lately) = (&model.faults, during.widened(PROMISED, 0));
    let tenures = listener.tenures.iter().filter(|it| it.during.widened(0, PROMISED).meets(lately));
    let failed = tenures.map(|tenure| tenure.node).filter(|&node| {
        let stops = faults.of(node, lately).filter(|strike| strike.stops() && strike.is_severe());
        stops.clone().any(|stop| stop.disturbance().meets(lately))
            || lasts(&maybe_cut_from(faults, caller, node, lately))
    });
    let mut failed = failed.filter(|_| listener.kind == Kind::Listener);
    failed.next().is_some_and(|first| failed.any(|second| second != first))
}

fn is_shaken(model: &Model, process: &Process, during: Span) -> bool {
    let lately = during.widened(PROMISED, 0);
    process.nodes_in(during).any(|node| model.faults.arbiter_shaken(node).meets(lately))
}

fn is_parted(case: &Case, caller: &Process, sharer: &Process, during: Span) -> bool {
    // A fault counts for as long as promised after it, and must then have lasted.
    let earlier = during.widened(2 * case.given_up(), 0);
    let apart: Spans = if case.faults.is_empty() {
        Spans::NONE
    } else {
        maybe_apart(case, caller, sharer, earlier)
    };
    // A cut or a pause that is in force may be older than the caller.
    let is_in_old_cut = |node| {
        let cut_off = maybe_cut_from(&case.faults, sharer, node, earlier);
        let cut_off = cut_off.or(&super::hindrances::pauses(case, sharer, earlier));
        cut_off.meeting(during).any(|cut| lasts(&Spans::of(cut)))
    };
    apart.meets(during.widened(PROMISED, 0))
        && (lasts(&apart) || caller.nodes_in(during).any(is_in_old_cut))
}

/// The node cannot tell whether the process had heard of the refusal, only that it was still writing.
fn follows_refusal(model: &Model, call: &Call) -> bool {
    call.holds.iter().any(|&hold| {
        let writes = &model.streams[model.holds[hold].stream].writes;
        let before = writes.partition_point(|write| write.during.from < call.during.from);
        let earlier = writes[..before].iter().rev().filter(|write| write.hold == hold);
        earlier.clone().next().is_some_and(|last| last.failure().is_some())
            && earlier.take(IN_FLIGHT_SEARCHED).any(|write| write.during.to > call.during.from)
    })
}

/// A connection that was made, or that ended in order, must have come out of its listener.
fn check_accepted(case: &Case, call: &Call) -> Verdict {
    let (Some(name), &[replies, requests]) = (call.request.name(), &call.holds[..]) else {
        return Ok(());
    };
    let (client, at) = (&case.holds[requests], call.during.to);
    let (caller, stream) = (case.owner(client), &case.streams[client.stream]);
    if let Some(listener) = stream.accepted_from {
        return match case.streams[listener].name.as_deref() {
            Some(other) if other != name => {
                let evidence =
                    format!("{:?} connected to `{name}`, and `{other}` accepted", caller.id);
                breach(Broken::Misrouted, at, evidence)
            }
            _ => Ok(()),
        };
    }
    let settled = if client.outside {
        let reads = &case.streams[case.holds[replies].stream].reads;
        let end = reads.iter().find(|read| read.got == Got::End && !stream.writes.is_empty());
        end.map_or(NEVER, |read| read.during.to)
    } else {
        at
    };
    // A worker that closes without reading leaves nothing to tell whose connection it had.
    if settled == NEVER || client.outside && case.has_unread_connection {
        return Ok(());
    }
    let soon = settled + PROMISED;
    // The grant may have been lost on its way, or the accept's result may have died with its process.
    let crashed = |node| case.faults.crash(node, at).is_some_and(|crash| crash.maybe.from < soon);
    let granter_died = caller.dying < soon || caller.nodes_in(Span::at(at)).any(crashed);
    let mut accepts = case.accepts_on(name, span(call.during.from, settled));
    let unheard = accepts.any(|accept| {
        let owner = case.owner(&case.holds[accept.hold]);
        let unreturned = owner.dying.min(owner.exiting).min(case.end) < soon;
        accept.got != Got::Answer && unreturned
            || granter_died
            || is_parted(case, caller, owner, span(at, soon))
    });
    if unheard {
        return Ok(());
    }
    let evidence = format!("{:?} connected to `{name}` with {:?}", caller.id, stream.id);
    breach(Broken::NeverAccepted, settled, evidence)
}

/// An accepted socket whose other end nobody got must stem from a call whose outcome is in doubt.
pub fn check_connected(model: &Model, stream: &Stream) -> Verdict {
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
    let mut calls = name.into_iter().flat_map(|name| model.calls_on(name, span(0, reader.opened)));
    if !model.holds[writer].is_unseen() || calls.any(is_open) {
        return Ok(());
    }
    let evidence = format!(
        "{} was accepted with {:?}, but every call to connect had another outcome",
        model.name(reader),
        stream.id
    );
    breach(Broken::RefusedButDelivered, reader.opened, evidence)
}
