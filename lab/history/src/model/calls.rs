//! Matches each result with its call, and takes in the descriptors that it brings.

use rustc_hash::{FxHashMap, FxHashSet};

use super::descriptors::{Descriptors, Handle};
use super::rows::{self, Answer, Row};
use super::{Call, Kind, Model};
use crate::call::{Failure, Opened, Reply, Request};
use crate::id::{Descriptor, Nanos, ProcessId};
use crate::report::{Broken, Findings};
use crate::span::{NEVER, SECOND, Span, span};

#[derive(Default)]
pub struct Calls {
    /// By process and call number.
    pending: FxHashMap<(usize, u64), Pending>,
    descriptors: Descriptors,
    /// Descriptors named in a spawn that has not returned, which may be gone already.
    giving: FxHashSet<(usize, Descriptor)>,
}

struct Pending {
    call: Call,
    /// The rows that wait for the result. Most calls have one, which then needs no allocation.
    first: Option<Row>,
    more: Vec<Row>,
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
        let (request, borrows) = match request {
            Request::Borrow { from, max } => (Request::Read { from, max }, true),
            request => (request, false),
        };
        let (mut first, mut more) = (None, Vec::new());
        let keep = |row| if first.is_none() { first = Some(row) } else { more.push(row) };
        let held = rows::open(&mut self.descriptors, model, key.0, &request, at, keep).is_some();
        if let (Some(Row::Read { stream, row }), true) = (first, borrows) {
            let read = &mut model.streams[stream].reads[row];
            (read.borrows, model.holds[read.hold].has_borrowed) = (true, true);
        }
        if let Request::Spawn { give } = &request {
            self.giving.extend(give.iter().map(|&d| (key.0, d)));
        }
        let in_progress = &mut model.processes.all[key.0].calls_in_progress;
        *in_progress += 1;
        let call = Call {
            process: key.0,
            request,
            timeout: timeout.map(|timeout| timeout.min(NEVER)),
            cancelled: false,
            during: span(at, NEVER),
            failure: None,
            exact_failure: None,
            holds: Vec::new(),
            misdirected: !held,
            crowded: *in_progress > 1,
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
            if let Ok(Reply::Opened(opened)) = answer {
                model.gaps.note_stray_opening(id, opened);
            }
            let evidence =
                format!("{id:?} gets {answer:?} for #{}, which is not in progress", key.1);
            return found.add(Broken::Malformed, at, evidence);
        };
        model.processes.all[key.0].calls_in_progress -= 1;
        pending.call.during.to = at;
        pending.call.exact_failure = answer.as_ref().err().copied();
        let answer = answer.map_err(|it| match it {
            Failure::LostWriter | Failure::Skipped => Failure::WriterLost,
            other => other,
        });
        pending.call.failure = answer.as_ref().err().copied();
        match (&pending.call.request, &answer) {
            (&Request::Read { from, .. }, Ok(Reply::Data { pieces, .. })) if !pieces.is_empty() => {
                model.gaps.note_read(id, from, pieces[0].record)
            }
            (Request::Wait(interests), Err(_)) => {
                let gone = |d| !self.descriptors.has(key.0, d) || self.giving.contains(&(key.0, d));
                pending.call.misdirected |= interests.iter().any(|&(d, _)| gone(d));
            }
            (
                Request::Accept(_) | Request::Connect { .. } | Request::OpenFifo { .. },
                Err(Failure::Cancelled),
            ) if model.processes.all[key.0].exiting < at => {
                model.processes.all[key.0].gave_up_opening = at
            }
            (Request::Spawn { give }, _) => {
                give.iter().for_each(|&d| _ = self.giving.remove(&(key.0, d)))
            }
            _ => {}
        }
        for row in pending.rows() {
            rows::complete(&mut self.descriptors, model, row, &answer, at);
        }
        if let Ok(reply) = &answer
            && let Err(broken) = self.take_reply(model, &mut pending, reply)
        {
            let request = &pending.call.request;
            found.add(broken, at, format!("{id:?} called {request:?} and got {reply:?}"));
        }
        let call = &pending.call;
        let slow =
            call.during.length() > SECOND && (call.timeout.is_some() || !call.waits_for_peer());
        if slow || call.failure.is_some() || call.request.name().is_some() {
            pending.keep(model);
        }
    }

    pub fn finish(&mut self, model: &mut Model) {
        // For each hold, the first of its unanswered writes that was cancelled or had a timeout.
        let mut withdrawn = FxHashMap::<usize, Nanos>::default();
        for (_, pending) in self.pending.drain() {
            if let Some(Row::Write { stream, row }) = pending.first
                && (pending.call.cancelled || pending.call.timeout.is_some())
            {
                let write = &model.streams[stream].writes[row];
                let first = withdrawn.entry(write.hold).or_insert(NEVER);
                *first = write.during.from.min(*first);
            }
            pending.keep(model);
        }
        for stream in &mut model.streams {
            for write in stream.writes.iter_mut().filter(|write| write.result.is_none()) {
                let first = withdrawn.get(&write.hold);
                write.may_be_withdrawn = first.is_some_and(|&first| first <= write.during.from);
            }
            for write in &stream.writes {
                let until = &mut model.holds[write.hold].writing_until;
                *until = write.during.to.max(*until);
                stream.carries |= write.passed > 0;
            }
            for read in &stream.reads {
                let hold = &mut model.holds[read.hold];
                hold.closed_in_read |= read.during.meets(Span::at(hold.closing));
            }
        }
        model.calls.sort_by_key(|call| call.during.from);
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
            | (Request::Status(_), Reply::Status(_) | Reply::Unreachable(_), _)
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
                    let (key, handle) =
                        ((process, opened.descriptor), handle.ok_or(Broken::Misrouted)?);
                    self.descriptors.install(model, key, handle, during.to);
                }
            }
            (Request::Duplicate(_), Reply::Opened(opened), Some(Row::Copy(copy))) => {
                self.descriptors.install(model, (process, opened.descriptor), copy, during.to);
                if !self.descriptors.leads_to(model, copy, opened.endpoint) {
                    return Err(Broken::Misrouted);
                }
            }
            (Request::Spawn { give }, &Reply::Spawned(child), _) => {
                self.spawn(model, &pending.call, give, child);
            }
            (Request::Pipe | Request::SocketPair { .. }, &Reply::Pair(one, other), _) => {
                let messages = pending.call.request == Request::SocketPair { messages: true };
                for opened in [one, other] {
                    let handle = self.open(model, process, opened, during);
                    frame(model, handle, messages);
                }
            }
            (Request::Accept(_), &Reply::Opened(opened), Some(Row::Read { stream, .. })) => {
                let socket = self.open(model, process, opened, during);
                return accept(model, stream, socket);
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

    fn spawn(&mut self, model: &mut Model, call: &Call, give: &[Descriptor], child: ProcessId) {
        let (parent, at) = (call.process, call.during.to);
        let given: Vec<_> = give.iter().map(|&d| self.descriptors.remove(parent, d)).collect();
        let holds = given.iter().flat_map(|handle| handle.holds());
        let since = holds.clone().map(|hold| model.holds[hold].lineage).min().unwrap_or(at);
        for hold in holds {
            // An exit that came after the call to spawn has not closed these.
            let closing = &mut model.holds[hold].closing;
            if *closing == model.processes.all[parent].exiting {
                *closing = NEVER;
            }
        }
        let child = model.processes.spawn(parent, child, since, at);
        for (number, handle) in (0..).zip(given) {
            self.descriptors.install(model, (child, Descriptor(number)), handle, at);
        }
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
        self.call.holds.dedup();
        model.calls.push(self.call);
    }
}

fn accept(model: &mut Model, listener: usize, socket: Handle) -> Result<(), Broken> {
    let requests = model.holds[socket.read.ok_or(Broken::Malformed)?].stream;
    let earlier = model.streams[requests].accepted_from.replace(listener);
    if earlier.is_some() { Err(Broken::AcceptedTwice) } else { Ok(()) }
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
        Request::OpenFifo { .. } => stream.fifo = true,
        Request::BindDatagram { .. } => stream.kind = Kind::Datagrams,

        _ => {}
    }
    let known = std::mem::replace(&mut stream.name, call.request.name().map(str::to_owned));
    if known.is_some() && known != stream.name { Err(Broken::Misrouted) } else { Ok(()) }
}
