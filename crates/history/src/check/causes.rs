//! Which faults are *relevant*: whether a hold may rightly have been given up for lost.
//!
//! A hold may be lost if its process died, or if it was out of touch with its stream's reading end
//! for 1.5 s. The faults of other nodes do not count, nor those of a node that a process has left,
//! nor those that the hold was seen to outlive.

use super::dependencies::Dependencies;
use super::hindrances::{alone, before_running, pauses};
use super::limits::{Case, Limit};
use super::reach::{lasts, maybe_apart};
use super::stalls::awaiting_verdict;
use super::verdicts::in_doubt;
use super::{PROMISED, copies};
use crate::call::{Direction, Request};
use crate::id::Nanos;
use crate::model::{Hold, Model, Process, Stream};
use crate::span::{NEVER, SECOND, Span, Spans, span};

/// A fault that was over for this long while the hold still seemed sound has done it no harm. One
/// side may give up just at the healing, and the other a deadline later.
const HARM_SHOWS: Nanos = 2 * PROMISED;
/// An end that has come out of a message has told its holder so within this.
const LANDING: Nanos = 2 * SECOND;

/// Whether `hold` may have been lost by `at`.
pub fn may_be_lost(case: &Case, hold: &Hold, at: Nanos) -> bool {
    let dying = case.owner(hold).dying.min(case.place(hold).dying);
    !hold.is_unseen() && dying <= at && dying < exposure(hold).to
        || hold.is_unseen() && hold.stranded <= at
        || may_be_detached(case, hold, at)
}

/// Whether `hold` may have been out of touch for long enough, by `at`, though its process lives.
pub fn may_be_detached(case: &Case, hold: &Hold, at: Nanos) -> bool {
    let (stream, owner) = (&case.streams[hold.stream], case.owner(hold));
    let readers = case.holds_of(&stream.readers);
    if case.faults.is_empty() && !readers.clone().chain([hold]).any(|it| it.adrift) {
        return false;
    }
    let window = may_harm(case, hold, at, &awaiting_verdict(case, stream, span(0, at)));
    // A reader that the history has lost sight of may have the queue with it.
    if readers.clone().chain([hold]).any(|hold| hit_adrift(case, hold, window)) {
        return true;
    }
    // A copy of what is lost is lost, wherever it goes.
    let copied = at.min(hold.opened);
    let original = hold.original.filter(|_| window.from <= copied).map(|row| &case.holds[row]);
    if original.is_some_and(|original| may_be_detached(case, original, copied)) {
        return true;
    }
    let apart = |reader: &Hold| {
        // A close that has not returned may be waiting in its process's move.
        let sealed = in_doubt(case, case.owner(reader), window.within(span(0, reader.closed)));
        maybe_apart(case, owner, case.place(reader), window).or(&sealed)
    };
    if !stream.is_shared() {
        let while_open = |reader| apart(reader).within(exposure(reader));
        return hold.direction == Direction::Write && readers.map(while_open).any(|s| lasts(&s));
    }
    let off_holder = copies::maybe_off_holder(case, stream, owner, window);
    let off_holder = off_holder.or(&pauses(case, owner, window).within(window));
    let off_holder = off_holder.or(&alone(case, owner, window)).or(&in_doubt(case, owner, window));
    // From one reader at least, and from all those that were there.
    let off_all = || {
        let (mut some, mut all) = (Spans::NONE, Spans::of(window));
        for reader in readers.clone().filter(|reader| exposure(reader).meets(window)) {
            let there = span(reader.opened, reader.closing.min(case.owner(reader).dying));
            let apart = apart(reader).within(exposure(reader));
            all = all.and(&apart.or(&Spans::of(there).gaps(window)));
            some = some.or(&apart);
            if all.is_empty() {
                break;
            }
        }
        all.and(&some)
    };
    lasts(&off_holder)
        || hold.direction == Direction::Write && lasts(&off_holder.or(&off_all()))
        || copies::may_have_failed(case, stream, owner, window) && case.allows(Limit::CopiesFailed)
}

/// When a fault must have struck in order to have lost the hold by `at`. During `stalls` a hold may seem
/// sound only because its loss is yet to be decided.
pub fn may_harm(model: &Model, hold: &Hold, at: Nanos, stalls: &Spans) -> Span {
    // A write that was saved proves that the faults well before it did no harm.
    let saved = hold.last_saved.min(at).saturating_sub(PROMISED);
    // A sharer that gets bytes was sound when they were written, if no longer.
    let served = hold.last_served.map_or(0, |(read, record)| {
        let is_shared = model.streams[hold.stream].is_shared();
        match is_shared.then(|| model.first_write_of(record)).flatten() {
            Some((written, _)) if may_have_inherited(model, hold, span(written, read.to)) => 0,
            Some((written, _)) => written,
            None => read.from,
        }
    });
    let shown = |until: Nanos, stalls| {
        before_running(model, model.owner(hold), stalls, until.min(at), HARM_SHOWS)
    };
    let sound = match stalls.is_empty() {
        true => shown(hold.last_sound.max(served), stalls),
        false => shown(hold.last_sound, stalls).max(shown(served, &Spans::NONE)),
    };
    exposure(hold).within(span(saved.max(sound), at))
}

/// Whether other readers were there for bytes that lay `unread` for this time, and may all have gone
/// during it. A sharer that has been given up then gets even what was written since.
fn may_have_inherited(model: &Model, heir: &Hold, unread: Span) -> bool {
    let readers = model.holds_of(&model.streams[heir.stream].readers);
    // A reader's loss takes some seconds to be noticed.
    let lately = unread.widened(PROMISED, 0);
    let was_there = |it: &&Hold| exposure(it).meets(unread) && model.owner(it).dying >= lately.from;
    let mut others = readers.filter(|it| !std::ptr::eq(*it, heir)).filter(was_there).peekable();
    let may_have_gone = |other: &Hold| {
        let owner = model.owner(other);
        other.may_have_closed(unread.to)
            || owner.dying <= unread.to
            || owner.nodes_in(lately).any(|node| model.faults.of(node, lately).next().is_some())
    };
    others.peek().is_some() && others.all(may_have_gone)
}

/// Whether every hold in `end` may be gone by `at`, in order or not.
pub fn may_all_be_gone(case: &Case, end: &[usize], during: Span) -> bool {
    let gone = |hold: &Hold| {
        hold.may_have_closed(during.to + case.skew) || may_be_lost(case, hold, during.to)
    };
    case.holds_of(end).filter(|hold| hold.opened < during.from).all(gone)
}

/// Whether at least `count` of the holds in `end` may have been lost by `at`.
pub fn may_have_lost(case: &Case, end: &[usize], count: usize, at: Nanos) -> bool {
    case.holds_of(end).filter(|hold| may_be_lost(case, hold, at)).take(count).count() == count
}

/// How many writers may have been lost to a `reader` that was cut off, if not to the others.
pub fn count_parted(case: &Case, reader: &Hold, at: Nanos) -> usize {
    let parted = |writer: &&Hold| {
        let window = exposure(writer).within(span(reader.lineage, at));
        may_be_lost(case, writer, at)
            || lasts(&maybe_apart(case, case.owner(writer), case.place(reader), window))
    };
    case.holds_of(&case.streams[reader.stream].writers).filter(parted).count()
}

/// For how long a fault can turn the hold into a loss. A writer's close is saved when it returns.
/// A reader's close still has to travel, as does a TCP client's or that of a refused write's parcel.
pub fn exposure(hold: &Hold) -> Span {
    let awaited = !hold.close_failed && !hold.outside && !hold.is_unseen();
    let saved = hold.direction == Direction::Write && awaited;
    let end = if hold.outside { NEVER } else { hold.closed };
    span(hold.lineage, if saved { end } else { end + PROMISED })
}

/// While a hold is adrift, the history shows only on which nodes it can be. Whatever can part two
/// of those, or one of them from the hold's own stream, may have hit it.
pub fn hit_adrift(case: &Case, hold: &Hold, window: Span) -> bool {
    let dropped = hold.claimant.map_or(NEVER, |row| case.processes.all[row].died).min(hold.closed);
    let landed = (hold.opened + LANDING).min(dropped + PROMISED);
    let adrift = span(hold.asked, landed).widened(PROMISED, 0);
    let during = adrift.within(window.widened(PROMISED, 0));
    hold.adrift
        && !during.is_empty()
        && case.remembered(hold, during, |case| was_near_a_fault(case, hold, during))
}

fn was_near_a_fault(case: &Case, hold: &Hold, during: Span) -> bool {
    let streams = surroundings(case, hold);
    // A message is with its sender, and then with the readers of its stream.
    let senders =
        streams.iter().flat_map(|stream| case.ends(stream)).filter(|end| end.carrier.is_some());
    let senders = senders.filter_map(|end| end.original).map(|row| &case.holds[row]);
    let readers = streams.iter().flat_map(|stream| case.holds_of(&stream.readers));
    let known = case.ends(&case.streams[hold.stream]).filter(|_| hold.carrier.is_none());
    let near = readers.chain(known).filter(|end| exposure(end).widened(0, PROMISED).meets(during));
    let near = near.chain(senders).chain([hold]).flat_map(|end| [case.owner(end), case.place(end)]);
    let mut processes: Vec<&Process> = near.chain(claimants(case, hold)).collect();
    // One process may stand behind thousands of these ends, and each is searched at length.
    processes.sort_unstable_by_key(|&process| std::ptr::from_ref(process));
    processes.dedup_by_key(|process| std::ptr::from_ref(*process));
    let places = processes.iter().fold(Dependencies::new(case, during), |all, it| all.process(it));
    let troubles = places.troubles();
    let troubles = troubles.iter().filter(|trouble| trouble.during.meets(during));
    let shared = streams.iter().filter(|stream| stream.is_shared());
    let users = || shared.clone().flat_map(|&it| processes.iter().map(move |&user| (it, user)));
    troubles.clone().any(|trouble| trouble.strike.is_crash())
        || lasts(&troubles.map(|trouble| trouble.during).collect())
        || processes.iter().any(|process| {
            [process.killed, process.gave_up_opening].iter().any(|&at| during.meets(Span::at(at)))
                || lasts(&alone(case, process, during))
                || lasts(&in_doubt(case, process, during))
        })
        || users().any(|(it, user)| lasts(&copies::maybe_off_holder(case, it, user, during)))
        || users().any(|(it, user)| copies::may_have_failed(case, it, user, during))
            && case.allows(Limit::CopiesFailed)
}

/// The hold's own stream, that in whose message it lies, and those in whose messages their ends lie.
fn surroundings<'a>(model: &'a Model, hold: &Hold) -> Vec<&'a Stream> {
    let mut rows = vec![hold.stream];
    let mut next = 0;
    while let Some(&row) = rows.get(next) {
        for carrier in model.ends(&model.streams[row]).filter_map(|end| end.carrier) {
            if !rows.contains(&carrier) {
                rows.push(carrier);
            }
        }
        next += 1;
    }
    rows.into_iter().map(|row| &model.streams[row]).collect()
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
            .flat_map(|name| model.calls_on(name, opening.widened(PROMISED, 0)))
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
        let open = sharers
            .filter(|sharer| span(sharer.asked, sharer.closed).meets(opening.widened(0, PROMISED)));
        claimants.extend(open.map(|sharer| model.owner(sharer)));
    }
    claimants
}
