//! Matches each result with its call, and files both under the streams that they concern.

use rustc_hash::FxHashMap;

use super::descriptors::{Descriptors, Handle};
use super::{Asks, Call, Chunk, Got, Kind, Look, Model, Read, Saw, Stream, Write};
use crate::call::{Direction, Failure, Interest, Opened, Reply, Request};
use crate::id::{Descriptor, Nanos};
use crate::record::Piece;
use crate::report::{Broken, Findings};
use crate::span::{NEVER, SECOND, Span, span};

type Answer = Result<Reply, Failure>;

#[derive(Default)]
pub struct Calls {
    /// By process and call number.
    pending: FxHashMap<(usize, u64), Pending>,
    descriptors: Descriptors,
}

struct Pending {
    call: Call,
    /// The rows that wait for the result. Most calls have one, which then needs no allocation.
    first: Option<Row>,
    more: Vec<Row>,
}

#[derive(Clone, Copy)]
enum Row {
    Write { stream: usize, row: usize },
    Read { stream: usize, row: usize },
    Look { hold: usize, row: usize, descriptor: Descriptor },
    Close { hold: usize },
    Copy(Handle),
}

impl Calls {
    /// False if the number is in use.
    pub fn call(
        &mut self,
        model: &mut Model,
        key: (usize, u64),
        request: Request,
        timeout: Option<Nanos>,
        at: Nanos,
    ) -> bool {
        let (mut first, mut more) = (None, Vec::new());
        let keep = |row| if first.is_none() { first = Some(row) } else { more.push(row) };
        let held = self.open_rows(model, key.0, &request, at, keep).is_some();
        let call = Call {
            process: key.0,
            request,
            timeout: timeout.map(|timeout| timeout.min(NEVER)),
            cancelled: false,
            during: span(at, NEVER),
            failure: None,
            holds: Vec::new(),
            misdirected: !held,
        };
        self.pending.insert(key, Pending { call, first, more }).is_none()
    }

    pub fn cancel(&mut self, key: (usize, u64)) {
        if let Some(pending) = self.pending.get_mut(&key) {
            pending.call.cancelled = true;
        }
    }

    pub fn answer(
        &mut self,
        model: &mut Model,
        key: (usize, u64),
        answer: Answer,
        at: Nanos,
        found: &mut Findings,
    ) {
        let id = model.processes.all[key.0].id;
        let Some(mut pending) = self.pending.remove(&key) else {
            let evidence =
                format!("{id:?} gets {answer:?} for #{}, which is not in progress", key.1);
            return found.add(Broken::Malformed, at, evidence);
        };
        pending.call.during.to = at;
        pending.call.failure = answer.as_ref().err().copied();
        for row in pending.rows() {
            self.close_row(model, row, &answer, at);
        }
        if let Ok(reply) = &answer
            && let Err(broken) = self.take_reply(model, &mut pending, reply)
        {
            let request = &pending.call.request;
            found.add(broken, at, format!("{id:?} called {request:?} and got {reply:?}"));
        }
        let call = &pending.call;
        let slow = call.during.length() > SECOND && call.patience().is_some();
        if slow || call.failure.is_some() || call.request.name().is_some() {
            pending.keep(model);
        }
    }

    pub fn finish(&mut self, model: &mut Model) {
        self.pending.drain().for_each(|(_, pending)| pending.keep(model));
        model.calls.sort_by_key(|call| call.during.from);
    }

    /// Gives `None` if the process does not hold a descriptor that the request needs.
    fn open_rows(
        &mut self,
        model: &mut Model,
        process: usize,
        request: &Request,
        at: Nanos,
        mut keep: impl FnMut(Row),
    ) -> Option<()> {
        let table = &self.descriptors;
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
                });
                for original in pass {
                    let copy = Descriptors::copy(model, original, at, true);
                    self.descriptors.send(stream, record.id, copy);
                }
            }
            Request::Read { from, max } => {
                keep(read(model, get(model, from)?, Asks::Bytes(max), at)?)
            }
            Request::Recover(from) => keep(read(model, get(model, from)?, Asks::SetAside, at)?),
            Request::Accept(from) => keep(read(model, get(model, from)?, Asks::Connection, at)?),
            Request::Status(d) => look(model, get(model, d)?, d, at, &mut keep),
            Request::Wait(ref interests) => {
                let handles = interests.iter().map(|&(d, _)| get(model, d));
                let handles = handles.collect::<Option<Vec<_>>>()?;
                for (&(descriptor, interest), handle) in interests.iter().zip(handles) {
                    match interest {
                        Interest::Loss => look(model, handle, descriptor, at, &mut keep),
                        Interest::Readable => keep(read(model, handle, Asks::Readiness, at)?),
                        Interest::Writable => drop(handle.write?),
                    }
                }
            }
            Request::Duplicate(original) => {
                keep(Row::Copy(Descriptors::copy(model, get(model, original)?, at, false)));
            }
            Request::Spawn { ref give } => {
                give.iter().try_for_each(|&d| get(model, d).map(drop))?
            }
            Request::Shutdown(d, end) => keep(close(model, get(model, d)?.end(end)?, at)),
            Request::Close(descriptor) => {
                get(model, descriptor)?.holds().for_each(|hold| keep(close(model, hold, at)));
                self.descriptors.remove(process, descriptor);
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

    fn close_row(&mut self, model: &mut Model, row: Row, answer: &Answer, at: Nanos) {
        let failure = answer.as_ref().err().copied();
        let mut lost = matches!(failure, Some(Failure::Lost | Failure::Unknown));
        match row {
            Row::Write { stream, row } => {
                let write = &mut model.streams[stream].writes[row];
                let redirects =
                    if let Ok(Reply::Saved { redirects }) = answer { *redirects } else { 0 };
                (write.during.to, write.result) = (at, Some(failure.map_or(Ok(redirects), Err)));
                if failure.is_none() {
                    model.holds[write.hold].last_saved = write.during.from;
                } else if !lost && write.passed > 0 {
                    let copies = self.descriptors.withdraw(stream, write.record.id);
                    copies.into_iter().for_each(|copy| undo_copy(model, copy, at));
                }
            }
            Row::Read { stream, row } => {
                let stream = &mut model.streams[stream];
                let got = got(stream, answer);
                (stream.reads[row].during.to, stream.reads[row].got) = (at, got);
                lost &= matches!(stream.reads[row].asks, Asks::Bytes(_));
            }
            Row::Look { hold, row, descriptor } => {
                let (hold, saw) = (&mut model.holds[hold], saw(answer, descriptor));
                (hold.looks[row].during.to, hold.looks[row].saw) = (at, saw);
                lost = match (saw, hold.direction) {
                    (Saw::Status(status), Direction::Read) => status.reading_lost,
                    (Saw::Status(status), Direction::Write) => status.writing_lost,
                    _ => false,
                };
            }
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
            model.holds[hold].told_lost = model.holds[hold].told_lost.min(at);
        }
    }

    /// Checks that the reply fits the call, and takes in the descriptors that it brings.
    fn take_reply(
        &mut self,
        model: &mut Model,
        pending: &mut Pending,
        reply: &Reply,
    ) -> Result<(), Broken> {
        let Call { process, during, misdirected, .. } = pending.call;
        match (&pending.call.request, reply, pending.first) {
            // Shutting down twice, or waiting on a direction that is shut, may succeed harmlessly.
            (Request::Shutdown(..), Reply::Done, _) | (Request::Wait(_), Reply::Ready(_), _) => {}
            (Request::Read { from, .. }, Reply::End, _) if self.descriptors.has(process, *from) => {
            }
            _ if misdirected => return Err(Broken::Misrouted),
            (Request::Write { .. }, Reply::Saved { .. }, _)
            | (Request::Recover(_), Reply::SetAside { .. }, _)
            | (Request::Status(_), Reply::Status(_), _)
            | (Request::Close(_) | Request::Exit, Reply::Done, _)
            | (Request::Read { .. }, Reply::End, _) => {}
            (
                Request::Read { .. },
                Reply::Data { pieces, passed, .. },
                Some(Row::Read { stream, .. }),
            ) => {
                let record = pieces.first().map(|piece| piece.record);
                model.streams[stream].passed += passed.len();
                for opened in passed {
                    let handle = self.descriptors.receive(model, stream, record, opened.endpoint);
                    let key = (process, opened.descriptor);
                    self.descriptors.install(
                        model,
                        key,
                        handle.ok_or(Broken::Misrouted)?,
                        during.to,
                    );
                }
            }
            (Request::Duplicate(_), Reply::Opened(opened), Some(Row::Copy(copy))) => {
                self.descriptors.install(model, (process, opened.descriptor), copy, during.to);
                if !self.descriptors.leads_to(model, copy, opened.endpoint) {
                    return Err(Broken::Misrouted);
                }
            }
            (Request::Spawn { give }, &Reply::Spawned(child), _) => {
                let given: Vec<_> =
                    give.iter().map(|&d| self.descriptors.remove(process, d)).collect();
                let holds = given.iter().flat_map(|handle| handle.holds());
                let since = holds.map(|hold| model.holds[hold].lineage).min().unwrap_or(during.to);
                let child = model.processes.spawn(process, child, since, during.to);
                for (number, handle) in (0..).zip(given) {
                    self.descriptors.install(model, (child, Descriptor(number)), handle, during.to);
                }
            }
            (
                request @ (Request::Pipe | Request::SocketPair { .. }),
                &Reply::Pair(one, other),
                _,
            ) => {
                let messages = *request == Request::SocketPair { messages: true };
                for opened in [one, other] {
                    let handle = self.open(model, process, opened, during);
                    frame(model, handle, messages);
                }
            }
            (
                Request::Accept(_),
                &Reply::Opened(opened),
                Some(Row::Read { stream: listener, .. }),
            ) => {
                let handle = self.open(model, process, opened, during);
                frame(
                    model,
                    handle,
                    model.streams[listener].kind == Kind::Listener { messages: true },
                );
                let socket = model.holds[handle.read.ok_or(Broken::Malformed)?].stream;
                if model.streams[socket].accepted_from.replace(listener).is_some() {
                    return Err(Broken::AcceptedTwice);
                }
            }
            (request, &Reply::Opened(opened), _) if request.name().is_some() => {
                let handle = self.open(model, process, opened, during);
                pending.call.holds.extend(handle.holds());
                return name(model, &pending.call, handle);
            }
            _ => return Err(Broken::Malformed),
        }
        Ok(())
    }

    fn open(&mut self, model: &mut Model, process: usize, opened: Opened, during: Span) -> Handle {
        let handle = self.descriptors.open(model, process, opened, during);
        self.descriptors.install(model, (process, opened.descriptor), handle, during.to);
        handle
    }
}

impl Pending {
    fn rows(&self) -> impl Iterator<Item = Row> + '_ {
        self.first.into_iter().chain(self.more.iter().copied())
    }

    fn keep(mut self, model: &mut Model) {
        let holds: Vec<usize> = self.rows().flat_map(|row| row.holds(model)).collect();
        self.call.holds.extend(holds);
        model.calls.push(self.call);
    }
}

impl Row {
    fn holds(self, model: &Model) -> impl Iterator<Item = usize> + use<> {
        let one = |hold| Handle { read: Some(hold), write: None };
        let handle = match self {
            Self::Write { stream, row } => one(model.streams[stream].writes[row].hold),
            Self::Read { stream, row } => one(model.streams[stream].reads[row].hold),
            Self::Look { hold, .. } | Self::Close { hold } => one(hold),
            Self::Copy(handle) => handle,
        };
        handle.holds()
    }
}

impl Call {
    /// For how long it may wait with nothing wrong, if that does not depend on other processes.
    pub fn patience(&self) -> Option<Nanos> {
        match self.request {
            Request::Read { .. }
            | Request::Write { .. }
            | Request::Accept(_)
            | Request::Connect { .. }
            | Request::Wait(_) => self.timeout,
            Request::Close(_) | Request::Shutdown(..) | Request::Exit => None,
            _ => Some(0),
        }
    }
}

fn read(model: &mut Model, handle: Handle, asks: Asks, at: Nanos) -> Option<Row> {
    let hold = handle.read?;
    let stream = model.holds[hold].stream;
    let listens = matches!(model.streams[stream].kind, Kind::Listener { .. });
    if asks != Asks::Readiness && listens != (asks == Asks::Connection) {
        return None;
    }
    let reads = &mut model.streams[stream].reads;
    reads.push(Read { hold, during: span(at, NEVER), asks, got: Got::Nothing });
    Some(Row::Read { stream, row: reads.len() - 1 })
}

fn look(
    model: &mut Model,
    handle: Handle,
    descriptor: Descriptor,
    at: Nanos,
    mut keep: impl FnMut(Row),
) {
    for hold in handle.holds() {
        let looks = &mut model.holds[hold].looks;
        keep(Row::Look { hold, row: looks.len(), descriptor });
        looks.push(Look { during: span(at, NEVER), saw: Saw::Nothing });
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
        Ok(Reply::Status(status)) => Saw::Status(*status),
        Ok(Reply::Ready(ready)) if ready.contains(&(descriptor, Interest::Loss)) => Saw::Loss,
        Ok(_) | Err(Failure::WouldBlock | Failure::TimedOut) => Saw::NoLoss,
        Err(_) => Saw::Nothing,
    }
}

fn frame(model: &mut Model, handle: Handle, messages: bool) {
    for hold in handle.holds().filter(|_| messages) {
        model.streams[model.holds[hold].stream].kind = Kind::Messages;
    }
}

/// Notes the name by which `handle` was opened. One stream cannot have two.
fn name(model: &mut Model, call: &Call, handle: Handle) -> Result<(), Broken> {
    if let Request::Dial { door, .. } = call.request {
        let client = model.processes.all[call.process].id;
        let door = model.processes.add(client, call.during.from, door);
        for hold in handle.holds() {
            (model.holds[hold].outside, model.holds[hold].process) = (true, door);
        }
    }
    // A connection goes by the stream that its listener's side reads.
    let hold = handle.write.or(handle.read).ok_or(Broken::Malformed)?;
    let stream = &mut model.streams[model.holds[hold].stream];
    match call.request {
        Request::BindDatagram { .. } => stream.kind = Kind::Datagrams,
        Request::Listen { messages, .. } => stream.kind = Kind::Listener { messages },
        _ => {}
    }
    let known = std::mem::replace(&mut stream.name, call.request.name().map(str::to_owned));
    if known.is_some() && known != stream.name { Err(Broken::Misrouted) } else { Ok(()) }
}
