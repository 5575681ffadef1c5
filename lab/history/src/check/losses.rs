//! Promises 10, 11, 12 and 15: every report of a loss or of a closed peer has a relevant cause.

use std::iter::successors;

use rustc_hash::FxHashMap;

use super::adrift::hit_adrift;
use super::causes::{count_parted, may_all_be_gone, may_be_detached, may_be_lost, may_have_lost};
use super::copies::has_lost_verdict;
use super::dependencies::Dependencies;
use super::limits::{Case, Limit};
use super::naming::{may_be_astray, may_be_displaced};
use super::refusals::may_be_reset;
use super::stalls::may_be_unconfirmed;
use super::{Verdict, breach};
use crate::call::{Direction, Failure, Request, Status};
use crate::event::Fault;
use crate::id::Nanos;
use crate::model::{Asks, Call, Got, Hold, Kind, Model, Read, Saw, Stream, Strike, Tenure};
use crate::record::RecordId;
use crate::report::Broken;
use crate::span::{NEVER, Span, span};

pub fn check_call(case: &Case, call: &Call) -> Verdict {
    let Some(failure) = call.failure.filter(|&f| f.is_loss() || f == Failure::BrokenPipe) else {
        return Ok(());
    };
    let (at, mut holds) = (call.during.to, case.holds_of(&call.holds));
    // A loss is final, and was judged when it was first told.
    let repeats = |hold: &Hold| hold.told_lost < at && !hold.outside;
    if matches!(failure, Failure::Lost | Failure::Unknown) && holds.clone().any(repeats) {
        return Ok(());
    }
    let explains = |hold: &Hold| {
        let stream = &case.streams[hold.stream];
        match (failure, hold.direction) {
            _ if hold.outside => client_may_be_reset(case, hold, at),
            // A write is refused for the sake of a reading end that it was to pass.
            (Failure::CutOff, Direction::Write) => {
                let is_passed = |it: &&Hold| {
                    it.adrift && it.process == call.process && it.asked == call.during.from
                };
                case.holds.iter().filter(is_passed).any(|it| may_be_cut_off(case, it, at))
            }
            (Failure::CutOff, Direction::Read) => {
                may_be_cut_off(case, hold, at)
                    || matches!(call.request, Request::Wait(_) | Request::Status(_))
                        && stream.is_shared()
                        && may_have_lost_writers(case, stream, 1, at)
                        && may_miss_holder(case, call)
            }
            (Failure::BrokenPipe, _) => may_be_broken(case, stream, call.during),
            (Failure::WriterLost, _) => {
                may_all_be_gone(case, &stream.writers, call.during)
                    && (call.exact_failure != Some(Failure::Skipped)
                        && may_have_lost_writers(case, stream, 1, at)
                        || call.exact_failure != Some(Failure::LostWriter)
                            && may_have_skipped(case, stream, at))
            }
            (_, Direction::Write) => writing_may_be_lost(case, hold, call.during),
            (_, Direction::Read) => reading_may_be_lost(case, hold, at),
        }
    };
    // A process that writes where it shut down is told that the pipe is broken, as in POSIX.
    let own_doing = call.misdirected && failure == Failure::BrokenPipe;
    // These have no stream yet, and are judged as refusals.
    let connecting = call.request.name().is_some();
    let exits = call.request == Request::Exit;
    // An exit also closes what its unfinished calls had half opened, wherever that leads.
    let half_opened = || exits && may_be_astray(case, call.process, call.during);
    // And it reports on the closes that it had to wait for.
    let closing = || {
        case.holds_of(&case.processes.all[call.process].holds)
            .filter(|hold| exits && hold.closed > call.during.from)
            .any(explains)
    };
    if own_doing || connecting || holds.clone().any(explains) || closing() || half_opened() {
        return Ok(());
    }
    let process = case.processes.all[call.process].id;
    let evidence = format!("{process:?} got {failure:?} for {:?}", call.request);
    let lost_reader =
        |hold: &Hold| may_all_be_gone(case, &case.streams[hold.stream].readers, call.during);
    if failure == Failure::BrokenPipe && holds.clone().any(lost_reader) {
        return breach(Broken::CrashLookedClean, at, format!("{evidence}, but no reader closed"));
    }
    let scene = holds.next().map(|hold| scene(case, &case.streams[hold.stream], at));
    breach(Broken::ErrorWithoutCause, at, format!("{evidence}{}", scene.unwrap_or_default()))
}

/// A holder that answers confirms a writer's loss or takes it back, so the sharer must not be put off.
fn may_miss_holder(model: &Model, call: &Call) -> bool {
    let needs = Dependencies::new(model, Span::at(call.during.to)).call(call);
    !needs.troubles().is_empty() || needs.is_strained() || !needs.stalls().is_empty()
}

/// Checks what statuses and waits showed.
pub fn check_stream(case: &Case, stream: &Stream) -> Verdict {
    for hold in case.ends(stream) {
        let mut shown = Saw::Nothing;
        for look in &hold.looks {
            let explained = match look.saw {
                saw if saw == shown => continue,
                Saw::Nothing | Saw::NoLoss => continue,
                Saw::Status(status) => status_is_explained(case, hold, status, look.during),
                Saw::Loss => {
                    let mut both = [hold].into_iter().chain(case.holds_of(hold.sibling.as_slice()));
                    both.any(|hold| may_show_loss(case, hold, look.during))
                }
            };
            if !explained {
                let (name, at) = (case.name(hold), look.during.to);
                let evidence = format!("{name} saw {:?}{}", look.saw, scene(case, stream, at));
                return breach(Broken::ErrorWithoutCause, at, evidence);
            }
            shown = look.saw;
        }
    }
    Ok(())
}

/// Whether the reader may have left with a grant that its process never got. If it was told that it was
/// lost, whether that had a cause is judged there.
pub fn may_drop_grant(case: &Case, reader: &Hold, at: Nanos) -> bool {
    reader.closed_in_read && reader.closing < at
        || reader.told_lost < NEVER
        || may_be_lost(case, reader, at)
}

/// Whether the reader may have lost its stream to a forgotten verdict and a dead copy, which sets
/// every byte aside.
pub fn is_salvaged(model: &Model, reader: &Hold, at: Nanos) -> bool {
    let stream = &model.streams[reader.stream];
    let is_gone = |copy: &Tenure| {
        let since = span(copy.during.from.saturating_sub(model.given_up()), at);
        let is_end = |it: &Strike| it.is_crash() || it.fault == Fault::Drained(copy.node);
        model.faults.of(copy.node, since).any(is_end)
    };
    has_lost_verdict(model, stream, span(reader.lineage, at)) && stream.tenures.iter().any(is_gone)
}

fn status_is_explained(case: &Case, hold: &Hold, status: Status, during: Span) -> bool {
    let (stream, at) = (&case.streams[hold.stream], during.to);
    match hold.direction {
        Direction::Read => {
            (status.writers_lost == 0
                || may_have_lost_writers(case, stream, status.writers_lost as usize, at)
                || status.reading_lost
                    && status.writers_lost as usize <= count_parted(case, hold, at)
                // A reader that was given up shows that as a lost writer, until it has had its bytes.
                || status.writers_lost == 1 && stream.is_shared() && reading_may_be_lost(case, hold, at))
                && (status.set_aside == 0 || may_set_aside(case, stream, at))
                && (!status.reading_lost || reading_may_be_lost(case, hold, at))
        }
        Direction::Write => {
            (!status.writing_lost || writing_may_be_lost(case, hold, during))
                && (!status.broken || may_be_broken(case, stream, during))
        }
    }
}

fn may_show_loss(case: &Case, hold: &Hold, during: Span) -> bool {
    let (stream, at) = (&case.streams[hold.stream], during.to);
    match hold.direction {
        Direction::Read => {
            may_have_lost_writers(case, stream, 1, at)
                || may_set_aside(case, stream, at)
                || reading_may_be_lost(case, hold, at)
        }
        Direction::Write => writing_may_be_lost(case, hold, during),
    }
}

fn may_have_lost_writers(case: &Case, stream: &Stream, count: usize, at: Nanos) -> bool {
    let openings = stream.name.iter().flat_map(|name| case.calls_on(name, span(0, at)));
    let unknown = openings.filter(|it| it.failure == Some(Failure::Unknown)).count();
    let Some(count @ 1..) = count.checked_sub(unknown) else { return true };
    count == 1 && case.holds_of(&stream.writers).any(|writer| client_aborted(case, writer, at))
        || may_have_lost(case, &stream.writers, count, at)
        // The loss of its name counts as one.
        || may_have_lost(case, &stream.writers, count - 1, at) && may_be_displaced(case, stream, at)
}

/// A sharer that exits in a read can leave bytes that nobody got, and the end must not hide that.
/// So can one that is lost with a loan, or with a grant that it has not confirmed.
fn may_have_skipped(case: &Case, stream: &Stream, at: Nanos) -> bool {
    let skips = |it: &Hold| {
        it.closed_in_read && it.closing < at
            || it.has_borrowed && (it.told_lost <= at || may_be_lost(case, it, at))
    };
    stream.is_shared()
        && (case.holds_of(&stream.readers).any(skips)
            || may_have_failed_with_bytes(case, stream, at)
            || may_lack_confirmation(case, stream, at))
}

/// Whether a sharer was lost with a read open, or may have been before the holder knew that its
/// last read had returned.
fn may_lack_confirmation(case: &Case, stream: &Stream, at: Nanos) -> bool {
    let mut last = FxHashMap::default();
    for read in stream.reads.iter().filter(|it| it.asks != Asks::Readiness && it.during.from < at) {
        if let Got::Nothing | Got::Data(_) | Got::SetAside { .. } = read.got {
            last.insert(read.hold, read);
        }
    }
    last.into_values().any(|read| {
        let sharer = &case.holds[read.hold];
        may_be_lost(case, sharer, at)
            && (read.got == Got::Nothing || may_be_unconfirmed(case, stream, read, at))
    })
}

/// A read that has failed for a fault may have been granted bytes, if some are missing that were
/// written before its claim could arrive.
fn may_have_failed_with_bytes(case: &Case, stream: &Stream, at: Nanos) -> bool {
    let earlier = || stream.reads.iter().filter(|read| read.during.to <= at);
    let has_failed = |read: &&Read| {
        matches!(
            (read.asks, read.got),
            (
                Asks::Bytes(1..),
                Got::Failed(Failure::Lost | Failure::CutOff | Failure::ArbiterUnavailable)
            )
        ) && read.during.from < case.holds[read.hold].failed
            && (read.during.to <= at || may_be_lost(case, &case.holds[read.hold], at))
    };
    // The holder may give its sharer up before that one's own node has refused it.
    let begun = stream.reads.iter().filter(|read| read.during.from < at);
    let Some(failed) = begun.filter(has_failed).map(|read| read.during.to).max() else {
        return false;
    };
    let mut got = FxHashMap::<RecordId, u64>::default();
    for read in earlier() {
        let Got::Data(chunk) = read.got else { continue };
        for piece in stream.pieces_of(chunk) {
            *got.entry(piece.record).or_default() += u64::from(piece.len);
        }
    }
    stream.writes.iter().any(|write| {
        write.during.from <= at.min(failed + case.given_up())
            && matches!(write.result, None | Some(Ok(_) | Err(Failure::Unknown)))
            && got.get(&write.record.id).copied().unwrap_or(0) < write.record.len.into()
    })
}

fn may_set_aside(case: &Case, stream: &Stream, at: Nanos) -> bool {
    stream.is_shared()
        && case
            .holds_of(&stream.readers)
            .any(|r| may_drop_grant(case, r, at) || is_salvaged(case, r, at))
}

fn reading_may_be_lost(case: &Case, reader: &Hold, at: Nanos) -> bool {
    match &case.streams[reader.stream] {
        // It may have lain in a message whose readers were all given up for a time.
        stream if stream.kind == Kind::Listener => {
            let mut line = successors(Some(reader), |hold| Some(&case.holds[hold.original?]));
            let was_given_up = |hold: &Hold| {
                let carrier =
                    hold.carrier.map(|row| &case.streams[row]).filter(|it| it.is_shared());
                let mut readers = carrier.into_iter().flat_map(|it| case.holds_of(&it.readers));
                hit_adrift(case, hold, span(0, at))
                    && readers.any(|it| may_be_detached(case, it, hold.opened.min(at)))
            };
            may_be_displaced(case, stream, at) || line.any(was_given_up)
        }
        _ => may_be_detached(case, reader, at),
    }
}

fn may_be_cut_off(case: &Case, hold: &Hold, at: Nanos) -> bool {
    hold.direction == Direction::Read
        && case.streams[hold.stream].is_shared()
        && may_be_detached(case, hold, at)
}

fn writing_may_be_lost(case: &Case, writer: &Hold, during: Span) -> bool {
    let (readers, at) = (&case.streams[writer.stream].readers, during.to);
    may_be_detached(case, writer, at)
        || may_all_be_gone(case, readers, during) && may_have_lost(case, readers, 1, at)
        || case.holds_of(readers).any(|reader| client_aborted(case, reader, at))
        // No reader can come to a FIFO that has lost its name.
        || may_all_be_gone(case, readers, during) && may_be_displaced(case, &case.streams[writer.stream], at)
}

fn may_be_broken(case: &Case, stream: &Stream, during: Span) -> bool {
    case.holds_of(&stream.readers).any(|reader| reader.may_have_closed(during.to + case.skew))
        && may_all_be_gone(case, &stream.readers, during)
}

/// A TCP client that closes before it has read everything resets its connection.
fn client_aborted(model: &Model, hold: &Hold, at: Nanos) -> bool {
    let mut both = [hold].into_iter().chain(model.holds_of(hold.sibling.as_slice()));
    both.any(|hold| {
        let stream = &model.streams[hold.stream];
        hold.outside && hold.direction == Direction::Read && hold.closing < at && has_unread(stream)
    })
}

fn has_unread(stream: &Stream) -> bool {
    let written: u64 = stream.writes.iter().map(|write| u64::from(write.record.len)).sum();
    stream.pieces.iter().map(|piece| u64::from(piece.len)).sum::<u64>() < written
}

/// TCP has one error for both directions, and for a connection that was refused.
fn client_may_be_reset(case: &Case, client: &Hold, at: Nanos) -> bool {
    if case.owner(client).dying <= at {
        return case.allows(Limit::DoorDied);
    }
    let mut both = [client].into_iter().chain(case.holds_of(client.sibling.as_slice()));
    both.any(|hold| {
        let stream = &case.streams[hold.stream];
        let ends = case.ends(stream);
        if ends.clone().any(Hold::is_unseen) {
            let refused = |name| may_be_reset(case, name, case.owner(hold), span(hold.asked, at));
            return stream.name.as_deref().is_some_and(refused);
        }
        let unread = |reader: &Hold| !reader.outside && reader.closing < at && has_unread(stream);
        ends.clone().any(|hold| may_be_lost(case, hold, at))
            || case.holds_of(&stream.readers).any(unread)
    })
}

/// Says where the stream's ends were, for a person to compare with the faults.
fn scene(model: &Model, stream: &Stream, at: Nanos) -> String {
    let list = |end: &[usize]| {
        let open = model.holds_of(end).filter(|hold| hold.opened < at).take(8);
        let places = open.map(|hold| {
            let nodes: Vec<_> = model.owner(hold).nodes_in(span(at, at)).collect();
            let closed = if hold.closing < at { ", closed" } else { "" };
            format!("{} on {nodes:?}{closed}", model.name(hold))
        });
        places.collect::<Vec<_>>().join("; ")
    };
    let (readers, writers) = (list(&stream.readers), list(&stream.writers));
    format!(
        "; no fault explains it for {:?}'s readers ({readers}) and writers ({writers})",
        stream.id
    )
}
