//! The last moments of nodes whose records were lost with their machine's power.
//!
//! Other nodes' records may then show effects whose causes are missing. A process that sat on such a
//! node is *blind*: its last calls are unknown. One that may have moved, or have given descriptors
//! to a child, is *obscured*: the history no longer shows where it or they are.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Hold, Model, Process, Stream};
use crate::call::{Direction, Endpoint, Opened};
use crate::id::{Descriptor, Nanos, Node, ProcessId, StreamId};
use crate::record::RecordId;
use crate::span::{SECOND, Span, span};

/// A move's target may wait this long for the arbiter to say that the process is its own.
const LATE_STEP: Nanos = 15 * SECOND;
/// A connection may wait this long to be accepted.
const LATE_ACCEPT: Nanos = 5 * SECOND;
/// A dead sharer may be granted bytes for this long, until its node is found to be lost.
const LATE_CLAIM: Nanos = 5 * SECOND;

#[derive(Default)]
pub struct Gaps {
    by_node: FxHashMap<Node, Vec<Span>>,
    /// One for each loss of a machine.
    all: Vec<Span>,
    obscured: FxHashSet<ProcessId>,
    /// When each last called spawn.
    parents: FxHashMap<ProcessId, Nanos>,
    /// The sockets that processes which had moved unseen got from calls that are not on record, until
    /// their first read.
    stray_sockets: FxHashSet<(ProcessId, Descriptor)>,
    /// The streams of those sockets, and the first record read from each, which names a TCP client.
    stray_streams: FxHashSet<StreamId>,
    stray_requests: FxHashSet<RecordId>,
}

impl Gaps {
    pub fn add(&mut self, node: Node, gap: Span) {
        self.by_node.entry(node).or_default().push(gap);
        if self.all.last().is_none_or(|last| last.to != gap.to) {
            self.all.push(gap);
        }
    }

    pub fn any_before(&self, at: Nanos) -> bool {
        self.all.first().is_some_and(|first| first.from < at)
    }

    pub fn any_in(&self, window: Span) -> bool {
        self.all.iter().any(|gap| gap.meets(window))
    }

    pub fn note_spawn(&mut self, parent: ProcessId, at: Nanos) {
        self.parents.insert(parent, at);
    }

    /// The process was in a move to or from `node` for that time.
    pub fn note_move(&mut self, process: ProcessId, node: Node, during: Span) {
        if self.of(node, during).is_some() {
            self.obscured.insert(process);
        }
    }

    /// The process took a step in a move that no record began.
    pub fn note_stray_step(&mut self, process: ProcessId, at: Nanos) {
        if self.all.iter().any(|gap| gap.widened(0, LATE_STEP).meets(span(at, at))) {
            self.obscured.insert(process);
        }
    }

    /// The call may be an accept that the process made in a gap, and took along in its move.
    pub fn note_stray_opening(&mut self, process: ProcessId, opened: Opened) {
        if self.has_moved_unseen(process)
            && let Endpoint::Stream { reads: Some(reads), writes: Some(writes) } = opened.endpoint
        {
            self.stray_sockets.insert((process, opened.descriptor));
            self.stray_streams.extend([reads, writes]);
        }
    }

    pub fn note_read(&mut self, process: ProcessId, from: Descriptor, record: RecordId) {
        if !self.stray_sockets.is_empty() && self.stray_sockets.remove(&(process, from)) {
            self.stray_requests.insert(record);
        }
    }

    /// As far as the events so far show.
    pub fn has_moved_unseen(&self, process: ProcessId) -> bool {
        self.obscured.contains(&process)
    }

    pub fn obscures(&self, process: &Process) -> bool {
        self.has_moved_unseen(process.id) || self.may_have_spawned(process)
    }

    fn may_have_spawned(&self, process: &Process) -> bool {
        let spawning =
            |&at: &Nanos| self.blinding(process).is_some_and(|gap| gap.from < at + SECOND);
        self.parents.get(&process.id).is_some_and(spawning)
    }

    /// The gap in which the process may have made calls that are not on record.
    pub fn blinding(&self, process: &Process) -> Option<Span> {
        let mut gaps = process
            .stays
            .iter()
            .flat_map(|stay| stay.nodes().filter_map(|node| self.of(node, stay.during)));
        gaps.find(|gap| gap.from < process.exiting)
    }

    fn of(&self, node: Node, during: Span) -> Option<Span> {
        self.by_node.get(&node)?.iter().copied().find(|gap| gap.meets(during))
    }
}

impl Model {
    /// Whether one of the holds at that end may have been used, or closed, off the record by `at`.
    pub fn has_blind_end(&self, stream: &Stream, end: Direction, at: Nanos) -> bool {
        let blind = |hold: &Hold| {
            let gap = self.gaps.blinding(self.owner(hold));
            !hold.outside && gap.is_some_and(|gap| gap.from < hold.closing.min(at))
        };
        self.gaps.any_before(at) && self.holds_of(stream.end(end)).any(blind)
    }

    /// Whether by `at` the history may not show who held that end, or where.
    pub fn has_obscured_end(&self, stream: &Stream, end: Direction, at: Nanos) -> bool {
        let obscured = |hold| self.gaps.obscures(self.owner(hold)) || self.accepted_unseen(hold);
        self.gaps.any_before(at) && self.holds_of(stream.end(end)).any(obscured)
    }

    /// Whether a write to the stream may be missing from the history by `at`.
    pub fn may_lack_write(&self, stream: &Stream, at: Nanos) -> bool {
        self.has_blind_end(stream, Direction::Write, at)
            || self.holds_of(&stream.writers).any(|hold| self.accepted_unseen(hold))
    }

    /// Whether a read may be missing from the history that took bytes which were `queued` at some time.
    /// Such a read was made in a gap, but for that of a child of which the record knows nothing.
    pub fn may_lack_read(&self, stream: &Stream, queued: Span) -> bool {
        let (at, mut readers) = (queued.to, self.holds_of(&stream.readers));
        let in_gap = self.gaps.all.iter().any(|gap| gap.widened(0, LATE_CLAIM).meets(queued));
        (self.has_blind_end(stream, Direction::Read, at)
            || self.has_obscured_end(stream, Direction::Read, at))
            && (in_gap || readers.any(|reader| self.gaps.may_have_spawned(self.owner(reader))))
    }

    /// It stands for the other end of a connection whose acceptance may be among the lost records.
    fn accepted_unseen(&self, hold: &Hold) -> bool {
        let waiting = span(hold.asked, hold.asked + LATE_ACCEPT);
        hold.is_unseen() && (self.gaps.any_in(waiting) || self.is_stray(&self.streams[hold.stream]))
    }

    /// Whether the stream belongs to the connection of a stray socket.
    fn is_stray(&self, stream: &Stream) -> bool {
        let ends = self.holds_of(&stream.readers).chain(self.holds_of(&stream.writers));
        let clients = ends.filter(|hold| hold.outside);
        let both_ways = clients.flat_map(|it| [Some(it), it.sibling.map(|row| &self.holds[row])]);
        let mut requests = both_ways.filter_map(|hold| self.streams[hold?.stream].writes.first());
        self.gaps.stray_streams.contains(&stream.id)
            || requests.any(|write| self.gaps.stray_requests.contains(&write.record.id))
    }
}
