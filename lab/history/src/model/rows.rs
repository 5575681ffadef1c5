//! Files a call, and later its result, under the streams and holds that it concerns.

use super::descriptors::{Descriptors, Handle};
use super::{Asks, Awaits, Chunk, Got, Hold, Inquiry, Kind, Look, Model, Read, Saw, Stream, Write};
use crate::call::{Direction, Failure, Interest, Reply, Request, Status};
use crate::id::{Descriptor, Nanos};
use crate::record::Piece;
use crate::span::{NEVER, SECOND, Span, span};

pub type Answer = Result<Reply, Failure>;

/// A place in the model that waits for a call's result.
#[derive(Clone, Copy)]
pub enum Row {
    Write { stream: usize, row: usize },
    Read { stream: usize, row: usize },
    Look { hold: usize, row: usize, descriptor: Descriptor },
    Inquiry { hold: usize, row: usize, descriptor: Descriptor },
    Close { hold: usize },
    Copy(Handle),
}

/// Gives `None` if the process does not hold a descriptor that the request needs.
pub fn open(
    descriptors: &mut Descriptors,
    model: &mut Model,
    process: usize,
    request: &Request,
    at: Nanos,
    mut keep: impl FnMut(Row),
) -> Option<()> {
    let table = &*descriptors;
    let get = |model: &Model, d| table.has(process, d).then(|| table.get(model, process, d));
    match *request {
        Request::Write { to, record, ref pass, due, tag } => {
            let hold = get(model, to)?.write?;
            let pass = pass.iter().map(|&d| get(model, d)).collect::<Option<Vec<_>>>()?;
            let (stream, during) = (model.holds[hold].stream, span(at, NEVER));
            let (writes, passed) = (&mut model.streams[stream].writes, pass.len() as u32);
            keep(Row::Write { stream, row: writes.len() });
            writes.push(Write {
                hold,
                process,
                record,
                due,
                tag,
                passed,
                during,
                result: None,
                may_be_withdrawn: false,
            });
            for original in pass {
                let copy = Descriptors::copy(model, original, at, true);
                copy.holds().for_each(|hold| model.holds[hold].carrier = Some(stream));
                descriptors.send(stream, record.id, copy);
            }
        }
        Request::Read { from, max } => keep(read(model, get(model, from)?, Asks::Bytes(max), at)?),
        Request::Recover(from) => keep(read(model, get(model, from)?, Asks::SetAside, at)?),
        Request::Accept(from) => keep(read(model, get(model, from)?, Asks::Connection, at)?),
        Request::Status(d) => {
            let handle = get(model, d)?;
            look(model, process, handle, d, at, &mut keep);
            inquire(model, process, (handle, d), Awaits::Nothing, at, &mut keep)
        }
        Request::Wait(ref interests) => {
            let handles = interests.iter().map(|&(d, _)| get(model, d));
            let handles = handles.collect::<Option<Vec<_>>>()?;
            for (&(descriptor, interest), handle) in interests.iter().zip(handles) {
                match interest {
                    Interest::Loss => look(model, process, handle, descriptor, at, &mut keep),
                    Interest::Readable => keep(read(model, handle, Asks::Readiness, at)?),
                    Interest::Writable => drop(handle.write?),
                    Interest::Unreachable | Interest::Reachable => {
                        let awaits = match interests.contains(&(descriptor, Interest::Loss)) {
                            _ if interest == Interest::Reachable => Awaits::EndOfReport,
                            true => Awaits::ReportOrLoss,
                            false => Awaits::Report,
                        };
                        inquire(model, process, (handle, descriptor), awaits, at, &mut keep)
                    }
                }
            }
        }
        Request::Duplicate(original) => {
            keep(Row::Copy(Descriptors::copy(model, get(model, original)?, at, false)));
        }
        Request::Spawn { ref give } => give.iter().try_for_each(|&d| get(model, d).map(drop))?,
        Request::Shutdown(d, end) => keep(close(model, get(model, d)?.end(end)?, at)),
        Request::Close(descriptor) => {
            get(model, descriptor)?.holds().for_each(|hold| keep(close(model, hold, at)));
            descriptors.remove(process, descriptor);
        }
        Request::Exit => {
            model.processes.all[process].exiting = at;
            for hold in model.processes.all[process].holds.clone() {
                let held = &model.holds[hold];
                if (held.process == process || held.outside) && held.closing == NEVER {
                    keep(close(model, hold, at));
                }
            }
        }
        _ => {}
    }
    Some(())
}

/// Fills in the result.
pub fn complete(
    descriptors: &mut Descriptors,
    model: &mut Model,
    row: Row,
    answer: &Answer,
    at: Nanos,
) {
    let failure = answer.as_ref().err().copied();
    let mut lost = matches!(failure, Some(Failure::Lost | Failure::Unknown));
    let denies_loss = matches!(
        answer,
        Ok(Reply::Saved { .. } | Reply::Data { .. }) | Err(Failure::WouldBlock | Failure::TimedOut)
    );
    match row {
        Row::Write { stream, row } => {
            let write = &mut model.streams[stream].writes[row];
            let redirects =
                if let Ok(Reply::Saved { redirects }) = answer { *redirects } else { 0 };
            (write.during.to, write.result) = (at, Some(failure.map_or(Ok(redirects), Err)));
            note_soundness(&mut model.holds[write.hold], write.during, denies_loss);
            if failure.is_none() {
                model.holds[write.hold].last_saved = write.during.from;
                if write.passed > 0 {
                    let carried = descriptors.carried_by(stream, write.record.id);
                    carried.for_each(|hold| model.holds[hold].sent = at);
                }
            } else if failure == Some(Failure::Unknown) {
                for hold in descriptors.carried_by(stream, write.record.id) {
                    model.holds[hold].stranded = at;
                }
            } else if !lost && write.passed > 0 {
                let copies = descriptors.withdraw(stream, write.record.id);
                copies.into_iter().for_each(|copy| undo_copy(model, copy, at));
            }
        }
        Row::Read { stream, row } => {
            let stream = &mut model.streams[stream];
            let (got, is_shared) = (got(stream, answer), stream.is_shared());
            let read = &mut stream.reads[row];
            (read.during.to, read.got) = (at, got);
            let takes_bytes = matches!(read.asks, Asks::Bytes(_));
            let hold = &mut model.holds[read.hold];
            hold.open_reads.retain(|&it| it != row);
            if takes_bytes {
                let piece =
                    if let Ok(Reply::Data { pieces, .. }) = answer { pieces.last() } else { None };
                if let Some(piece) = piece.filter(|_| hold.told_lost.min(hold.closing) == NEVER) {
                    hold.last_served = Some((read.during, piece.record));
                }
                // A sharer that has been given up looks for its saved bytes with one read at a time.
                // Those behind that one are turned away without having looked.
                let is_behind = is_shared && hold.open_reads.first().is_some_and(|&it| it < row);
                let proves_nothing = matches!(got, Got::Data(_)) || is_behind;
                note_soundness(hold, read.during, denies_loss && !proves_nothing);
            }
            if takes_bytes && failure == Some(Failure::CutOff) {
                model.holds[read.hold].told_lost = model.holds[read.hold].told_lost.min(at);
            }
            lost &= takes_bytes || stream.kind == super::Kind::Listener;
        }
        Row::Look { hold, row, descriptor } => {
            let (hold, saw) = (&mut model.holds[hold], saw(answer, descriptor));
            let is_shared = model.streams[hold.stream].is_shared();
            (hold.looks[row].during.to, hold.looks[row].saw) = (at, saw);
            lost = match (saw, hold.direction) {
                (Saw::Status(status), Direction::Read) => status.reading_lost,
                (Saw::Status(status), Direction::Write) => status.writing_lost,
                _ => false,
            };
            // A sharer that has been given up shows that as a lost writer, until it has had its bytes.
            let may_be_lost = lost
                || is_shared
                    && hold.direction == Direction::Read
                    && matches!(saw, Saw::Status(Status { writers_lost: 1.., .. }));
            let denies_loss = !may_be_lost
                && matches!(saw, Saw::Status(Status { broken: false, .. }) | Saw::NoLoss);
            note_soundness(hold, hold.looks[row].during, denies_loss);
        }
        Row::Inquiry { hold, row, descriptor } => {
            let inquiry = &mut model.holds[hold].inquiries[row];
            inquiry.during.to = at;
            inquiry.reported = reported(answer, descriptor, inquiry.awaits);
            lost = false;
        }
        Row::Close { hold } if model.holds[hold].closing == NEVER => lost = false,
        Row::Close { hold } => {
            (model.holds[hold].closed, model.holds[hold].close_failed) = (at, lost);
            lost = false;
        }
        Row::Copy(copy) if failure.is_some() => {
            undo_copy(model, copy, at);
            copy.holds().for_each(|hold| model.holds[hold].close_failed = lost);
        }
        Row::Copy(_) => {}
    }
    for hold in row.holds(model).filter(|_| lost) {
        let hold = &mut model.holds[hold];
        (hold.told_lost, hold.failed) = (hold.told_lost.min(at), hold.failed.min(at));
    }
}

impl Row {
    pub fn holds(self, model: &Model) -> impl Iterator<Item = usize> + use<> {
        let one = |hold| Handle { read: Some(hold), write: None };
        let handle = match self {
            Self::Write { stream, row } => one(model.streams[stream].writes[row].hold),
            Self::Read { stream, row } => one(model.streams[stream].reads[row].hold),
            Self::Look { hold, .. } | Self::Inquiry { hold, .. } | Self::Close { hold } => {
                one(hold)
            }
            Self::Copy(handle) => handle,
        };
        handle.holds()
    }
}

/// A call on a lost descriptor fails at once. So one that waited shows that it was not lost yet.
fn note_soundness(hold: &mut Hold, call: Span, denies_loss: bool) {
    let waited_until = call.to.saturating_sub(SECOND);
    if hold.told_lost == NEVER && hold.closing == NEVER && (denies_loss || waited_until > call.from)
    {
        hold.last_sound = hold.last_sound.max(call.from).max(waited_until);
    }
}

fn read(model: &mut Model, handle: Handle, asks: Asks, at: Nanos) -> Option<Row> {
    let hold = handle.read?;
    let stream = model.holds[hold].stream;
    let listens = model.streams[stream].kind == Kind::Listener;
    if asks != Asks::Readiness && listens != (asks == Asks::Connection) {
        return None;
    }
    let (process, reads) = (model.holds[hold].process, &mut model.streams[stream].reads);
    reads.push(Read {
        hold,
        process,
        during: span(at, NEVER),
        asks,
        borrows: false,
        got: Got::Nothing,
    });
    if matches!(asks, Asks::Bytes(_) | Asks::SetAside) {
        model.holds[hold].open_reads.push(reads.len() - 1);
    }
    Some(Row::Read { stream, row: reads.len() - 1 })
}

fn look(
    model: &mut Model,
    process: usize,
    handle: Handle,
    descriptor: Descriptor,
    at: Nanos,
    mut keep: impl FnMut(Row),
) {
    for hold in handle.holds() {
        let looks = &mut model.holds[hold].looks;
        keep(Row::Look { hold, row: looks.len(), descriptor });
        looks.push(Look { process, during: span(at, NEVER), saw: Saw::Nothing });
    }
}

fn inquire(
    model: &mut Model,
    process: usize,
    (handle, descriptor): (Handle, Descriptor),
    awaits: Awaits,
    at: Nanos,
    mut keep: impl FnMut(Row),
) {
    for hold in handle.holds() {
        let inquiries = &mut model.holds[hold].inquiries;
        keep(Row::Inquiry { hold, row: inquiries.len(), descriptor });
        inquiries.push(Inquiry { process, during: span(at, NEVER), awaits, reported: None });
    }
}

fn close(model: &mut Model, hold: usize, at: Nanos) -> Row {
    model.holds[hold].closing = at;
    Row::Close { hold }
}

fn undo_copy(model: &mut Model, copy: Handle, at: Nanos) {
    for hold in copy.holds() {
        let hold = &mut model.holds[hold];
        (hold.closing, hold.closed) = (hold.asked, at);
    }
}

fn got(stream: &mut Stream, answer: &Answer) -> Got {
    let mut chunk = |len, pieces: &[Piece]| {
        let first = stream.pieces.len() as u32;
        stream.pieces.extend(pieces);
        Chunk { len, first, count: pieces.len() as u32 }
    };
    match *answer {
        Ok(Reply::Data { len, ref pieces, .. }) => Got::Data(chunk(len, pieces)),
        Ok(Reply::SetAside { len, ref pieces, maybe_delivered }) => {
            Got::SetAside { chunk: chunk(len, pieces), maybe_delivered }
        }
        Ok(Reply::End) => Got::End,
        Ok(_) => Got::Answer,
        Err(failure) => Got::Failed(failure),
    }
}

fn saw(answer: &Answer, descriptor: Descriptor) -> Saw {
    match answer {
        Ok(Reply::Status(status) | Reply::Unreachable(status)) => Saw::Status(*status),
        Ok(Reply::Ready(ready)) if ready.contains(&(descriptor, Interest::Loss)) => Saw::Loss,
        Ok(_) | Err(Failure::WouldBlock | Failure::TimedOut) => Saw::NoLoss,
        Err(_) => Saw::Nothing,
    }
}

fn reported(answer: &Answer, descriptor: Descriptor, awaits: Awaits) -> Option<bool> {
    let is_ready =
        |interest| matches!(answer, Ok(Reply::Ready(it)) if it.contains(&(descriptor, interest)));
    match answer {
        Ok(Reply::Unreachable(_)) => Some(true),
        Ok(Reply::Status(status)) => (*status == Status::default()).then_some(false),
        _ if is_ready(Interest::Unreachable) => Some(true),
        _ if is_ready(Interest::Loss) => None,
        _ if is_ready(Interest::Reachable) => Some(false),
        Ok(_) | Err(Failure::WouldBlock | Failure::TimedOut) => Some(awaits == Awaits::EndOfReport),
        Err(_) => None,
    }
}
