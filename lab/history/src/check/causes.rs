//! Which faults are *relevant*: whether a hold may rightly have been given up for lost.
//!
//! A hold may be lost if its process died, or if it was out of touch with its stream's reading end
//! for 1.5 s, and as much more as `give-up` is over its default. The faults of other nodes do not count, nor those of a node that a process has left,
//! nor those that the hold was seen to outlive.

use super::adrift::hit_adrift;
use super::copies;
use super::hindrances::{alone, before_running, pauses};
use super::limits::{Case, Limit};
use super::reach::{as_if_given_up, loses, maybe_apart};
use super::stalls::awaiting_verdict;
use super::verdicts::in_doubt;
use crate::call::Direction;
use crate::id::Nanos;
use crate::model::{Got, Hold, Model, Process, Read, Stream};
use crate::record::RecordId;
use crate::span::{NEVER, Span, Spans, span};

/// Whether `hold` may have been lost by `at`.
pub fn may_be_lost(case: &Case, hold: &Hold, at: Nanos) -> bool {
    let dying = case.owner(hold).dying.min(case.place(hold).dying);
    !hold.is_unseen() && dying <= at && dying < exposure(case, hold).to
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
        let while_open = |reader| apart(reader).within(exposure(case, reader));
        return hold.direction == Direction::Write
            && readers.map(while_open).any(|s| loses(case, &s));
    }
    let off_holder = out_of_touch(case, stream, owner, window);
    // From one reader at least, and from all those that were there.
    let off_all = || {
        let (mut some, mut all) = (Spans::NONE, Spans::of(window));
        for reader in readers.clone().filter(|reader| exposure(case, reader).meets(window)) {
            let there = span(reader.opened, reader.closing.min(case.owner(reader).dying));
            let apart = apart(reader).within(exposure(case, reader));
            all = all.and(&apart.or(&Spans::of(there).gaps(window)));
            some = some.or(&apart);
            if all.is_empty() {
                break;
            }
        }
        all.and(&some)
    };
    loses(case, &off_holder)
        || hold.direction == Direction::Write && loses(case, &off_holder.or(&off_all()))
        || copies::may_have_failed(case, stream, owner, window) && case.allows(Limit::CopiesFailed)
}

/// When a fault must have struck in order to have lost the hold by `at`. During `stalls` a hold may seem
/// sound only because its loss is yet to be decided.
pub fn may_harm(model: &Model, hold: &Hold, at: Nanos, stalls: &Spans) -> Span {
    // A write that was saved proves that the faults well before it did no harm.
    let saved = hold.last_saved.min(at).saturating_sub(model.given_up());
    let served = last_sound_by_its_bytes(model, hold);
    // A fault that was over for two deadlines while the hold still seemed sound has done it no harm. One
    // side may give up just at the healing, and the other a deadline later.
    let shown = |until: Nanos, stalls| {
        before_running(model, model.owner(hold), stalls, until.min(at), 2 * model.given_up())
    };
    let sound = match stalls.is_empty() {
        true => shown(hold.last_sound.max(served), stalls),
        false => shown(hold.last_sound, stalls).max(shown(served, &Spans::NONE)),
    };
    exposure(model, hold).within(span(saved.max(sound), at))
}

/// The last time at which the bytes that a reader got show it to have been sound. A sharer was sound
/// when they were written, if no longer, unless it has inherited them.
fn last_sound_by_its_bytes(model: &Model, hold: &Hold) -> Nanos {
    let stream = &model.streams[hold.stream];
    let Some(last) = hold.last_served else { return 0 };
    if !stream.is_shared() {
        return last.0.from;
    }
    let is_earlier =
        |it: &&Read| std::ptr::eq(&model.holds[it.hold], hold) && it.during.to < last.0.to;
    let earlier = stream.reads.iter().rev().filter(is_earlier).filter_map(|read| match read.got {
        Got::Data(chunk) => Some((read.during, stream.pieces_of(chunk).last()?.record)),
        _ => None,
    });
    let shows = |(read, record): (Span, RecordId)| match model.first_write_of(record) {
        Some((written, _)) if may_have_inherited(model, hold, span(written, read.to)) => None,
        Some((written, _)) => Some(written),
        None => Some(read.from),
    };
    [last].into_iter().chain(earlier).find_map(shows).unwrap_or(0)
}

/// Whether other readers were there for bytes that lay `unread` for this time, and may all have gone
/// during it. A sharer that has been given up then gets even what was written since.
fn may_have_inherited(model: &Model, heir: &Hold, unread: Span) -> bool {
    let stream = &model.streams[heir.stream];
    // A reader's loss takes some seconds to be noticed.
    let lately = unread.widened(model.given_up(), 0);
    let was_there =
        |it: &&Hold| exposure(model, it).meets(unread) && model.owner(it).dying >= lately.from;
    let others = model.holds_of(&stream.readers).filter(|it| !std::ptr::eq(*it, heir));
    let mut others = others.filter(was_there).peekable();
    let may_have_gone = |other: &Hold| {
        let owner = model.owner(other);
        other.may_have_closed(unread.to)
            || owner.dying.min(other.told_lost) <= unread.to
            || loses(model, &out_of_touch(&Case::new(model), stream, owner, lately))
    };
    others.peek().is_some() && others.all(may_have_gone)
}

/// When a user of a shared stream may have been out of touch with a holder that could go on without it.
fn out_of_touch(case: &Case, stream: &Stream, user: &Process, window: Span) -> Spans {
    let off_holder = copies::maybe_off_holder(case, stream, user, window);
    let off_holder = off_holder.or(&pauses(case, user, window).within(window));
    off_holder
        .or(&as_if_given_up(&case.faults, &alone(case, user, window)))
        .or(&in_doubt(case, user, window))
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
        let window = exposure(case, writer).within(span(reader.lineage, at));
        may_be_lost(case, writer, at)
            || loses(case, &maybe_apart(case, case.owner(writer), case.place(reader), window))
    };
    case.holds_of(&case.streams[reader.stream].writers).filter(parted).count()
}

/// For how long a fault can turn the hold into a loss. A writer's close is saved when it returns.
/// A reader's close still has to travel, as does a TCP client's or that of a refused write's parcel.
pub fn exposure(model: &Model, hold: &Hold) -> Span {
    let awaited = !hold.close_failed && !hold.outside && !hold.is_unseen();
    let saved = hold.direction == Direction::Write && awaited;
    let end = if hold.outside { NEVER } else { hold.closed };
    span(hold.lineage, if saved { end } else { end + model.given_up() })
}
