//! How long each error took, for benchmarks to report. No rule depends on this.

use super::dependencies::Dependencies;
use super::hindrances::{pauses, stopped};
use super::stalls::awaiting_verdict;
use super::watch::{Watch, after_waking};
use crate::call::{Direction, Failure, Request};
use crate::id::Nanos;
use crate::model::{Call, Hold, Model, SHORT_FAULT, Saw, Stream};
use crate::report::ErrorFact;
use crate::span::{NEVER, Span, span};

/// For a call that a loss ended. `peerless` says from when a hold was surely without a peer.
pub fn of_call(model: &Model, call: &Call, peerless: impl Fn(usize) -> Nanos) -> Option<ErrorFact> {
    call.failure.filter(|failure| failure.is_loss())?;
    // A close waits only for its writing ends, and for the last of those.
    let closes = matches!(call.request, Request::Close(_) | Request::Exit);
    let awaited =
        call.holds.iter().filter(|&&row| !closes || model.holds[row].direction == Direction::Write);
    let sure = awaited.map(|&hold| peerless(hold)).filter(|&since| since <= call.during.to);
    // No fault need be looked for if the process had been told already.
    let is_known = model.holds_of(&call.holds).any(|hold| hold.told_lost < call.during.from);
    let since = sure.max().unwrap_or(if is_known && !closes { call.during.from } else { NEVER });
    // A read cannot end before its last living writer has begun to close, which may not have returned.
    let since = match call.failure {
        Some(Failure::WriterLost) if since == NEVER => last_close(model, call).unwrap_or(NEVER),
        _ => since,
    };
    // A TCP client is told by its door, which may have stood paused.
    let door = model.holds_of(&call.holds).find(|hold| hold.outside).map(|hold| hold.process);
    let streams = || model.holds_of(&call.holds).map(|hold| &model.streams[hold.stream]);
    let needs = || {
        // Any sharer may have claimed a client that none was seen to accept, after any wait in the backlog.
        let clients = model.holds_of(&call.holds).filter(|it| it.outside);
        let halves = clients.flat_map(|it| model.holds_of(it.sibling.as_slice()).chain([it]));
        let unaccepted = halves
            .map(|it| &model.streams[it.stream])
            .filter(|it| model.ends(it).any(Hold::is_unseen));
        let sharers = unaccepted.flat_map(|it| &it.name).flat_map(|name| model.sharers(name));
        let sharers = sharers.filter(|it| span(it.asked, it.closed).meets(call.during));
        let own =
            streams().fold(Dependencies::new(model, call.during).call(call), Dependencies::ends);
        sharers.fold(own, |all, sharer| all.process(model.owner(sharer)))
    };
    let label = model.processes.all[call.process].label;
    Some(ErrorFact {
        label,
        ..fact(model, door.unwrap_or(call.process), call.during, since, streams(), needs)
    })
}

/// When the last writer began a close that went well, if each of the others had died or begun by then.
fn last_close(model: &Model, read: &Call) -> Option<Nanos> {
    let readers = model.holds_of(&read.holds).filter(|it| it.direction == Direction::Read);
    let writers = readers.flat_map(|it| model.holds_of(&model.streams[it.stream].writers));
    let (closers, others): (Vec<_>, Vec<_>) = writers
        .partition(|it| it.closing <= read.during.to && it.closed < NEVER && !it.close_failed);
    let last = closers.iter().map(|it| it.closing).max()?;
    others.iter().all(|it| model.owner(it).died <= last).then_some(last)
}

/// For each wait that the loss ended, and for the first status that showed it.
pub fn of_looks<'a>(model: &'a Model, watch: &Watch) -> impl Iterator<Item = ErrorFact> + 'a {
    let (hold, since): (&Hold, _) = (&model.holds[watch.row], watch.looks);
    // A wait on a socket is filed under both its directions, and may have ended for the other.
    let is_its_own = move |during: Span| since < during.to || hold.sibling.is_none();
    let showing = hold
        .looks
        .iter()
        .filter(move |look| look.shows_loss(hold.direction) && is_its_own(look.during));
    let told = showing.enumerate().filter(|(place, look)| *place == 0 || look.saw == Saw::Loss);
    // A look need not show the loss of a reader that was closing. One that does is timed as a write is.
    let peerless = if hold.direction == Direction::Write { watch.calls } else { since };
    told.map(move |(_, look)| {
        let stream = &model.streams[hold.stream];
        let needs = || Dependencies::new(model, look.during).stream(stream).ends(stream);
        fact(model, look.process, look.during, peerless, [stream], needs)
    })
}

/// The time runs from the loss of the last peer, or if that is not sure, from the likeliest fault. A
/// call that was made only after the deadline counts its own wait. Limit C's wait is left out, but only
/// that of the call's own `streams`.
fn fact<'a>(
    model: &Model,
    caller: usize,
    call: Span,
    peerless: Nanos,
    streams: impl IntoIterator<Item = &'a Stream>,
    needs: impl FnOnce() -> Dependencies<'a>,
) -> ErrorFact {
    let likeliest = || {
        let troubles = needs().troubles().into_iter().filter(|it| it.strike.is_severe());
        let struck = troubles.map(|it| it.during.from.max(it.strike.surely.from));
        struck.filter(|&at| at + SHORT_FAULT <= call.to).max().unwrap_or(call.from)
    };
    let since = if peerless <= call.to { peerless } else { likeliest() };
    let waited =
        span(if call.from <= since + model.given_up() { since } else { call.from }, call.to);
    let process = &model.processes.all[caller];
    let mut halted = pauses(model, process, waited);
    if waited.length() > model.given_up() {
        // Limit A covers a process that its move has frozen, if it is told as soon as it runs again.
        let stopped = stopped(model, process, span(waited.from, NEVER));
        if waited.to <= after_waking(&stopped, waited.from + model.given_up()) {
            halted = halted.or(&stopped);
        }
        for stream in streams {
            halted = halted.or(&awaiting_verdict(model, stream, waited));
        }
    }
    let paused = halted.within(waited).total();
    ErrorFact {
        process: process.id,
        label: process.label,
        at: call.to,
        delay: waited.length() - paused,
    }
}
