//! Promises 10, 11, 12 and 15: every report of a loss or of a closed peer has a relevant cause.

use super::causes::{
    count_maybe_lost, count_parted, may_all_be_gone, may_be_detached, may_be_lost,
};
use super::refusals::{Names, may_be_reset};
use super::{Verdict, breach};
use crate::call::{Direction, Failure, Request, Status};
use crate::id::Nanos;
use crate::model::{Call, Got, Hold, Kind, Model, Saw, Stream};
use crate::report::Broken;
use crate::span::{Span, span};

pub fn check_call(model: &Model, names: &Names, call: &Call) -> Verdict {
    let Some(failure) = call.failure.filter(|&f| f.is_loss() || f == Failure::BrokenPipe) else {
        return Ok(());
    };
    let (at, mut holds) = (call.during.to, model.holds_of(&call.holds));
    let explains = |hold: &Hold| {
        let stream = &model.streams[hold.stream];
        match (failure, hold.direction) {
            _ if hold.outside => client_may_be_reset(model, names, hold, at),
            (Failure::BrokenPipe, _) => may_be_broken(model, stream, call.during),
            (Failure::WriterLost, _) => {
                may_all_be_gone(model, &stream.writers, call.during)
                    && lost_writers(model, stream, at) > 0
            }
            (_, Direction::Write) => writing_may_be_lost(model, hold, call.during),
            (_, Direction::Read) => reading_may_be_lost(model, hold, at),
        }
    };
    // A process that writes where it shut down is told that the pipe is broken, as in POSIX.
    let own_doing = call.misdirected && failure == Failure::BrokenPipe;
    // These have no stream yet, and are judged as refusals.
    let connecting = call.request.name().is_some();
    let exits = call.request == Request::Exit;
    // An exit also closes what its unfinished calls had half opened, wherever that leads.
    let half_opened = || exits && names.may_be_astray(model, call.process, call.during);
    // And it reports on the closes that it had to wait for.
    let closing = || {
        model
            .holds_of(&model.processes.all[call.process].holds)
            .filter(|hold| exits && hold.closed > call.during.from)
            .any(explains)
    };
    if own_doing || connecting || holds.clone().any(explains) || closing() || half_opened() {
        return Ok(());
    }
    let process = model.processes.all[call.process].id;
    let evidence = format!("{process:?} got {failure:?} for {:?}", call.request);
    let lost_reader =
        |hold: &Hold| may_all_be_gone(model, &model.streams[hold.stream].readers, call.during);
    if failure == Failure::BrokenPipe && holds.clone().any(lost_reader) {
        return breach(Broken::CrashLookedClean, at, format!("{evidence}, but no reader closed"));
    }
    let scene = holds.next().map(|hold| scene(model, &model.streams[hold.stream], at));
    breach(Broken::ErrorWithoutCause, at, format!("{evidence}{}", scene.unwrap_or_default()))
}

/// Checks what statuses and waits showed.
pub fn check_stream(model: &Model, stream: &Stream) -> Verdict {
    for hold in model.holds_of(&stream.readers).chain(model.holds_of(&stream.writers)) {
        let mut shown = Saw::Nothing;
        for look in &hold.looks {
            let explained = match look.saw {
                saw if saw == shown => continue,
                Saw::Nothing | Saw::NoLoss => continue,
                Saw::Status(status) => status_is_explained(model, hold, status, look.during),
                Saw::Loss => {
                    let mut both =
                        [hold].into_iter().chain(model.holds_of(hold.sibling.as_slice()));
                    both.any(|hold| may_show_loss(model, hold, look.during))
                }
            };
            if !explained {
                let (name, at) = (model.name(hold), look.during.to);
                let evidence = format!("{name} saw {:?}{}", look.saw, scene(model, stream, at));
                return breach(Broken::ErrorWithoutCause, at, evidence);
            }
            shown = look.saw;
        }
    }
    Ok(())
}

/// Whether the reader may have left with a grant that its process never got.
pub fn may_drop_grant(model: &Model, reader: &Hold, at: Nanos) -> bool {
    let mut reads = model.streams[reader.stream].reads.iter();
    let closed_in = |during: Span| during.meets(span(reader.closing, reader.closing));
    may_be_lost(model, reader, at)
        || reader.closing < at
            && reads
                .any(|read| std::ptr::eq(&model.holds[read.hold], reader) && closed_in(read.during))
}

fn status_is_explained(model: &Model, hold: &Hold, status: Status, during: Span) -> bool {
    let (stream, at) = (&model.streams[hold.stream], during.to);
    match hold.direction {
        Direction::Read => {
            (status.writers_lost == 0
                || status.writers_lost as usize <= lost_writers(model, stream, at)
                || status.reading_lost
                    && status.writers_lost as usize <= count_parted(model, hold, at))
                && (status.set_aside == 0 || may_set_aside(model, stream, at))
                && (!status.reading_lost || reading_may_be_lost(model, hold, at))
        }
        Direction::Write => {
            (!status.writing_lost || writing_may_be_lost(model, hold, during))
                && (!status.broken || may_be_broken(model, stream, during))
        }
    }
}

fn may_show_loss(model: &Model, hold: &Hold, during: Span) -> bool {
    let (stream, at) = (&model.streams[hold.stream], during.to);
    match hold.direction {
        Direction::Read => {
            lost_writers(model, stream, at) > 0
                || may_set_aside(model, stream, at)
                || reading_may_be_lost(model, hold, at)
        }
        Direction::Write => writing_may_be_lost(model, hold, during),
    }
}

fn lost_writers(model: &Model, stream: &Stream, at: Nanos) -> usize {
    let aborted = model.holds_of(&stream.writers).any(|writer| client_aborted(model, writer, at));
    count_maybe_lost(model, &stream.writers, at).max(aborted.into())
}

fn may_set_aside(model: &Model, stream: &Stream, at: Nanos) -> bool {
    stream.is_shared() && model.holds_of(&stream.readers).any(|r| may_drop_grant(model, r, at))
}

fn reading_may_be_lost(model: &Model, reader: &Hold, at: Nanos) -> bool {
    model.streams[reader.stream].kind != Kind::Listener && may_be_detached(model, reader, at)
}

fn writing_may_be_lost(model: &Model, writer: &Hold, during: Span) -> bool {
    let (readers, at) = (&model.streams[writer.stream].readers, during.to);
    may_be_detached(model, writer, at)
        || may_all_be_gone(model, readers, during) && count_maybe_lost(model, readers, at) > 0
        || model.holds_of(readers).any(|reader| client_aborted(model, reader, at))
}

fn may_be_broken(model: &Model, stream: &Stream, during: Span) -> bool {
    model.holds_of(&stream.readers).any(|reader| reader.may_have_closed(during.to + model.skew))
        && may_all_be_gone(model, &stream.readers, during)
}

/// A TCP client that closes before it has read everything resets its connection.
fn client_aborted(model: &Model, hold: &Hold, at: Nanos) -> bool {
    let mut both = [hold].into_iter().chain(model.holds_of(hold.sibling.as_slice()));
    both.any(|hold| {
        let stream = &model.streams[hold.stream];
        let written = || stream.writes.iter().map(|write| u64::from(write.record.len)).sum::<u64>();
        let read = || stream.pieces.iter().map(|piece| u64::from(piece.len)).sum::<u64>();
        hold.outside && hold.direction == Direction::Read && hold.closing < at && read() < written()
    })
}

/// TCP has one error for both directions, and for a connection that was refused.
fn client_may_be_reset(model: &Model, names: &Names, client: &Hold, at: Nanos) -> bool {
    let mut both = [client].into_iter().chain(model.holds_of(client.sibling.as_slice()));
    both.any(|hold| {
        let stream = &model.streams[hold.stream];
        let ends = model.holds_of(&stream.readers).chain(model.holds_of(&stream.writers));
        if ends.clone().any(Hold::is_unseen) {
            let refused =
                |name| may_be_reset(model, names, name, model.owner(hold), span(hold.asked, at));
            return stream.name.as_deref().is_some_and(refused);
        }
        let unread = |reader: &Hold| {
            let ended = stream.reads.iter().any(|read| read.got == Got::End);
            !reader.outside && reader.closing < at && !ended
        };
        ends.clone().any(|hold| may_be_lost(model, hold, at))
            || model.holds_of(&stream.readers).any(unread)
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
