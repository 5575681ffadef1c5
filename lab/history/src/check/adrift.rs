//! Which faults may have hit a hold while the history does not show where it is: it travels in a
//! message, or stands for a peer whose call never returned.
//!
//! A message is with its sender until it is saved, and then with the readers of its stream. Those may
//! lie in messages themselves. A stream with several readers must outlive any one of them, and so
//! must the ends in its messages.

use rustc_hash::FxHashSet;

use super::causes::exposure;
use super::copies;
use super::dependencies::Dependencies;
use super::hindrances::alone;
use super::limits::{Case, Limit};
use super::reach::loses;
use super::verdicts::in_doubt;
use crate::call::Request;
use crate::id::Nanos;
use crate::model::{Asks, Got, Hold, Model, Process, Stream};
use crate::span::{NEVER, SECOND, Span, span};

/// An end that has come out of a message has told its holder so within this.
const LANDING: Nanos = 2 * SECOND;

/// A process on whose nodes the hold, or its stream, may have been.
struct Keeper<'a> {
    process: &'a Process,
    during: Span,
    /// Its death alone can lose the hold.
    is_vital: bool,
}

/// Whatever can part two of the nodes that a hold can be on, or one of them from the hold's own
/// stream, may have hit it.
pub fn hit_adrift(case: &Case, hold: &Hold, window: Span) -> bool {
    let during = voyage(case, hold).within(window.widened(case.given_up(), 0));
    hold.adrift
        && !during.is_empty()
        && case.remembered((hold, &case.streams[hold.stream]), during, |case| {
            was_near_a_fault(case, hold, during)
        })
}

/// When a fault can reach a hold that is adrift.
fn voyage(model: &Model, hold: &Hold) -> Span {
    let dropped = hold.claimant.map_or(NEVER, |row| model.processes.all[row].died).min(hold.closed);
    let landed = (hold.opened + LANDING).min(dropped + model.given_up());
    span(hold.asked, landed).widened(model.given_up(), 0)
}

fn was_near_a_fault(case: &Case, hold: &Hold, during: Span) -> bool {
    let (keepers, streams) = surroundings(case, hold, during);
    let troubles = |only_vital: bool| {
        let keepers = keepers.iter().filter(|it| it.is_vital || !only_vital);
        let needs = Dependencies::new(case, during);
        let needs = keepers.fold(needs, |all, it| all.process_until(it.process, it.during.to));
        needs.troubles().into_iter().filter(|trouble| trouble.during.meets(during))
    };
    let shared = streams.iter().filter(|stream| stream.is_shared());
    let mut users = shared.flat_map(|&stream| keepers.iter().map(move |user| (stream, user)));
    troubles(true).any(|trouble| trouble.strike.is_crash())
        || loses(case, &troubles(false).map(|trouble| trouble.during).collect())
        || keepers.iter().any(|&Keeper { process, during, is_vital }| {
            let ends = [process.killed, process.gave_up_opening];
            is_vital && ends.iter().any(|&at| during.meets(Span::at(at)))
                || loses(case, &alone(case, process, during))
                || loses(case, &in_doubt(case, process, during))
        })
        || users.clone().any(|(stream, user)| {
            loses(case, &copies::maybe_off_holder(case, stream, user.process, user.during))
        })
        || users.any(|(it, user)| {
            case.remembered((it, user.process), user.during, |case| {
                copies::may_have_failed(case, it, user.process, user.during)
            })
        }) && case.allows(Limit::CopiesFailed)
}

/// The hold's keepers, and its own stream with those in whose messages it or their readers lay.
fn surroundings<'a>(
    model: &'a Model,
    hold: &'a Hold,
    during: Span,
) -> (Vec<Keeper<'a>>, Vec<&'a Stream>) {
    let own = &model.streams[hold.stream];
    let is_there = |end: &&Hold| exposure(model, end).widened(0, model.given_up()).meets(during);
    let peers = model.holds_of(&own.readers);
    let peers = peers.chain(model.holds_of(&own.writers).filter(|_| hold.carrier.is_none()));
    let is_peer_vital = hold.carrier.is_none() || !own.is_shared();
    let mut ends = Vec::from_iter(peers.filter(is_there).map(|end| (end, is_peer_vital)));
    ends.push((hold, true));

    let keeper = |process| Keeper { process, during, is_vital: true };
    let mut keepers = Vec::from_iter(claimants(model, hold).into_iter().map(keeper));
    let mut keep = |end, during, is_vital| {
        let places = [model.owner(end), model.place(end)];
        keepers.extend(places.map(|process| Keeper { process, during, is_vital }));
    };
    let (mut streams, mut carriers) = (vec![own], FxHashSet::default());
    while let Some((end, is_vital)) = ends.pop() {
        // One that never came out of its message is still recorded as its sender's.
        if end.carrier.is_none() || !end.is_unseen() {
            keep(end, during, is_vital);
        }
        let Some(row) = end.carrier.filter(|_| voyage(model, end).meets(during)) else { continue };
        let sending =
            span(end.asked, end.sent).widened(model.given_up(), model.given_up()).within(during);
        if let Some(sender) = end.original.filter(|_| !sending.is_empty()) {
            keep(&model.holds[sender], sending, true);
        }
        if carriers.insert(row) {
            let carrier = &model.streams[row];
            let readers = model.holds_of(&carrier.readers).filter(is_there);
            ends.extend(readers.map(|it| (it, may_die_with_messages(model, it))));
            streams.push(carrier);
        }
    }
    // One process may stand behind thousands of these ends, and each is searched at length.
    keepers.sort_unstable_by_key(|it| (std::ptr::from_ref(it.process), it.during, !it.is_vital));
    keepers.dedup_by_key(|it| (std::ptr::from_ref(it.process), it.during));
    (keepers, streams)
}

/// Whether the reader's death could take messages along: it had been lent some, a read of its own
/// never ended, or no other reader was sure to stay.
fn may_die_with_messages(model: &Model, reader: &Hold) -> bool {
    let (stream, died) = (&model.streams[reader.stream], model.owner(reader).died);
    let stays = |other: &Hold| {
        other.opened < died
            && other.told_lost == NEVER
            && other.closing.min(model.owner(other).dying) > died + model.given_up()
    };
    let mut own = stream.reads.iter().filter(|it| std::ptr::eq(&model.holds[it.hold], reader));
    reader.adrift && reader.opened > died.min(model.end)
        || reader.has_borrowed
        || died < NEVER
            && (!model.holds_of(&stream.readers).any(stays)
                || own.any(|it| it.asks != Asks::Readiness && it.got == Got::Nothing))
}

/// The processes whose unanswered call the hold may stand for. The missing end of a connection is
/// that of a caller who was told nothing good, or of a sharer who was accepting.
fn claimants<'a>(model: &'a Model, hold: &Hold) -> Vec<&'a Process> {
    if hold.carrier.is_some() || hold.claimant.is_some() {
        return hold.claimant.iter().map(|&row| &model.processes.all[row]).collect();
    }
    let stream = &model.streams[hold.stream];
    let Some(known) = model.ends(stream).find(|end| !end.adrift) else { return Vec::new() };
    let both =
        [stream].into_iter().chain(known.sibling.map(|it| &model.streams[model.holds[it].stream]));
    let (mut claimants, opening) = (Vec::new(), span(known.asked, known.opened));
    for stream in both {
        let accepted_by = stream.accepted_from.and_then(|it| model.streams[it].name.as_deref());
        for call in accepted_by
            .into_iter()
            .flat_map(|name| model.calls_on(name, opening.widened(model.given_up(), 0)))
        {
            match call.request {
                Request::Dial { .. } => {
                    claimants.extend(model.holds_of(&call.holds).map(|it| model.owner(it)))
                }
                _ if call.holds.is_empty() => claimants.push(&model.processes.all[call.process]),
                _ => {}
            }
        }
        let sharers = stream
            .name
            .iter()
            .filter(|_| accepted_by.is_none())
            .flat_map(|name| model.sharers(name));
        let open = sharers.filter(|sharer| {
            span(sharer.asked, sharer.closed).meets(opening.widened(0, model.given_up()))
        });
        claimants.extend(open.map(|sharer| model.owner(sharer)));
    }
    claimants
}
