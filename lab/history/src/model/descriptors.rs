//! Follows descriptors as they are opened, copied, given and passed, and makes the model's holds.

use rustc_hash::FxHashMap;

use super::{Hold, Kind, Model, Stream};
use crate::call::{Direction, Endpoint, Opened};
use crate::id::{Descriptor, Nanos, StreamId};
use crate::record::RecordId;
use crate::span::{NEVER, Span};

/// The holds behind one descriptor. A listener's counts as reading.
#[derive(Clone, Copy, Default)]
pub struct Handle {
    pub read: Option<usize>,
    pub write: Option<usize>,
}

#[derive(Default)]
pub struct Descriptors {
    handles: FxHashMap<(usize, Descriptor), Handle>,
    /// Keyed by id, and by whether that is a listener's.
    streams: FxHashMap<(StreamId, bool), usize>,
    /// For each stream, the descriptors that travel in its messages.
    carried: FxHashMap<usize, Vec<(RecordId, Handle)>>,
}

impl Handle {
    pub fn holds(self) -> impl Iterator<Item = usize> + Clone {
        self.read.into_iter().chain(self.write)
    }

    pub fn end(self, direction: Direction) -> Option<usize> {
        match direction {
            Direction::Read => self.read,
            Direction::Write => self.write,
        }
    }

    fn streams(self, model: &Model) -> [Option<usize>; 2] {
        [self.read, self.write].map(|hold| Some(model.holds[hold?].stream))
    }
}

impl Descriptors {
    /// The directions that the process has not begun to close.
    pub fn get(&self, model: &Model, process: usize, descriptor: Descriptor) -> Handle {
        let handle = self.handles.get(&(process, descriptor)).copied().unwrap_or_default();
        let open = |hold: Option<usize>| hold.filter(|&hold| model.holds[hold].closing == NEVER);
        Handle { read: open(handle.read), write: open(handle.write) }
    }

    /// Whether the process holds it, even with both directions shut down.
    pub fn has(&self, process: usize, descriptor: Descriptor) -> bool {
        self.handles.contains_key(&(process, descriptor))
    }

    pub fn remove(&mut self, process: usize, descriptor: Descriptor) -> Handle {
        self.handles.remove(&(process, descriptor)).unwrap_or_default()
    }

    /// Makes the holds of a descriptor that a call `during` that time has opened for `owner`.
    pub fn open(
        &mut self,
        model: &mut Model,
        owner: usize,
        opened: Opened,
        during: Span,
    ) -> Handle {
        let [read, write] = self.streams_of(model, opened.endpoint);
        let hold = |stream, direction| Hold::new(stream, direction, owner, during.from);
        let read = read.map(|stream| hold(stream, Direction::Read));
        add(model, read, write.map(|stream| hold(stream, Direction::Write)))
    }

    /// Makes holds like those of `original`. No process has them until they are installed.
    pub fn copy(model: &mut Model, original: Handle, at: Nanos, adrift: bool) -> Handle {
        let copy = |hold: usize| {
            let Hold { stream, direction, process, lineage, .. } = model.holds[hold];
            Hold {
                lineage,
                adrift,
                original: Some(hold),
                ..Hold::new(stream, direction, process, at)
            }
        };
        let (read, write) = (original.read.map(copy), original.write.map(copy));
        add(model, read, write)
    }

    pub fn install(
        &mut self,
        model: &mut Model,
        (process, descriptor): (usize, Descriptor),
        handle: Handle,
        at: Nanos,
    ) {
        for row in handle.holds() {
            let hold = &mut model.holds[row];
            // A direction that is being shut down stays with the process that waits for that.
            if hold.opened < at && hold.closing <= at {
                continue;
            }
            (hold.descriptor, hold.opened) = (descriptor, hold.opened.min(at));
            if !hold.outside {
                hold.process = process;
            }
            let owner = &mut model.processes.all[process];
            hold.closing = hold.closing.min(owner.exiting);
            owner.holds.push(row);
        }
        self.handles.insert((process, descriptor), handle);
    }

    /// Whether `handle` leads where `endpoint` says. A direction that was shut down may be missing.
    pub fn leads_to(&mut self, model: &mut Model, handle: Handle, endpoint: Endpoint) -> bool {
        let told = self.streams_of(model, endpoint);
        handle
            .streams(model)
            .into_iter()
            .zip(told)
            .all(|(held, told)| held.is_none() || held == told)
    }

    pub fn send(&mut self, carrier: usize, record: RecordId, handle: Handle) {
        self.carried.entry(carrier).or_default().push((record, handle));
    }

    pub fn carried_by(&self, carrier: usize, record: RecordId) -> impl Iterator<Item = usize> {
        let carried = self.carried.get(&carrier).into_iter().flatten();
        carried.filter(move |(sent, _)| *sent == record).flat_map(|(_, handle)| handle.holds())
    }

    /// Takes back what a refused write would have carried.
    pub fn withdraw(&mut self, carrier: usize, record: RecordId) -> Vec<Handle> {
        let carried = self.carried.get_mut(&carrier).into_iter();
        let refused = carried.flat_map(|all| all.extract_if(.., |(sent, _)| *sent == record));
        refused.map(|(_, handle)| handle).collect()
    }

    /// Finds a descriptor that was sent on `carrier`. A very short read does not name its record.
    pub fn receive(
        &mut self,
        model: &mut Model,
        carrier: usize,
        record: Option<RecordId>,
        endpoint: Endpoint,
    ) -> Option<Handle> {
        let mut carried = self.carried.remove(&carrier)?;
        let rank = |&(sent, handle): &(RecordId, Handle)| {
            (Some(sent) != record, std::cmp::Reverse(handle.holds().count()))
        };
        let fitting = (0..carried.len()).filter(|&i| self.leads_to(model, carried[i].1, endpoint));
        let found = fitting.min_by_key(|&i| rank(&carried[i])).map(|i| carried.remove(i).1);
        self.carried.insert(carrier, carried);
        found
    }

    fn streams_of(&mut self, model: &mut Model, endpoint: Endpoint) -> [Option<usize>; 2] {
        let (ids, listener) = match endpoint {
            Endpoint::Stream { reads, writes } => ([reads, writes], false),
            Endpoint::Listener(id) => ([Some(StreamId(id.0)), None], true),
        };
        let mut row = |id| {
            *self.streams.entry((id, listener)).or_insert_with(|| {
                model.streams.push(Stream {
                    id,
                    kind: if listener { Kind::Listener } else { Kind::Bytes },
                    name: None,
                    fifo: false,
                    readers: Vec::new(),
                    writers: Vec::new(),
                    writes: Vec::new(),
                    reads: Vec::new(),
                    pieces: Vec::new(),
                    accepted_from: None,
                    passed: 0,
                    carries: false,
                    tenures: Vec::new(),
                });
                model.streams.len() - 1
            })
        };
        ids.map(|id| id.map(&mut row))
    }
}

pub fn add(model: &mut Model, read: Option<Hold>, write: Option<Hold>) -> Handle {
    let [read, write] = [read, write].map(|hold| {
        let (hold, row) = (hold?, model.holds.len());
        model.streams[hold.stream].end_mut(hold.direction).push(row);
        model.holds.push(hold);
        Some(row)
    });
    if let (Some(read), Some(write)) = (read, write) {
        model.holds[read].sibling = Some(write);
        model.holds[write].sibling = Some(read);
    }
    Handle { read, write }
}
