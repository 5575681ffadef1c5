//! A history rearranged for checking: who held what, where and when, and what each stream saw.
//!
//! The builder nudges equal times apart, so in the model one number gives both time and order.

mod build;
mod calls;
mod descriptors;
mod faults;
mod gaps;
mod names;
mod outside;
mod paths;
mod placements;
mod processes;
mod rows;
mod strike;

use std::fmt;
use std::sync::{Mutex, OnceLock};

use rustc_hash::FxHashMap;

pub use build::Builder;
pub use faults::{Faults, SHORT_FAULT};
pub use gaps::Gaps;
pub use names::Names;
pub use paths::{Cargo, REROUTING};
pub use placements::{Duty, Tenure};
pub use processes::{Ask, Attempt, Process, Processes, Stay};
pub use strike::Strike;

use crate::call::{Direction, Failure, Request, Status};
use crate::event::Seconds;
use crate::id::{Descriptor, Nanos, StreamId};
use crate::record::{Piece, Record, RecordId};
use crate::span::{NEVER, Span, Spans, span};

/// Tables refer to each other's rows by number.
#[derive(Default)]
pub struct Model {
    pub processes: Processes,
    pub faults: Faults,
    pub gaps: Gaps,
    pub names: Names,
    /// What two processes did less than this far apart may have happened in either order.
    pub skew: Nanos,
    pub streams: Vec<Stream>,
    pub holds: Vec<Hold>,
    /// The calls that failed, were slow, never returned, or used a name.
    pub calls: Vec<Call>,
    pub end: Nanos,
    pub drained: bool,
    /// Some connection was accepted and never read, so that nothing tells whose it was.
    pub has_unread_connection: bool,
    /// Made only if some read has to be traced to another stream.
    written: OnceLock<FxHashMap<RecordId, (Nanos, StreamId)>>,
    /// What costly searches have found, and which limits each invoked. Many rules ask the same.
    pub searches: Mutex<FxHashMap<Search, (bool, u8)>>,
    /// When each copy may have lacked a verdict, by the address of its tenure and whether only saved bytes count.
    pub waits: Mutex<FxHashMap<(usize, bool), Spans>>,
}

/// The addresses of what it is about, a span, and the limits that are barred.
type Search = ([usize; 2], Nanos, Nanos, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    #[default]
    Bytes,
    Messages,
    Datagrams,
    /// Bytes or messages: the call that chose never returned.
    Unsure,
    /// Its readers are the sharers, and its reads are their accepts.
    Listener,
}

pub struct Stream {
    pub id: StreamId,
    pub kind: Kind,
    pub name: Option<String>,
    pub fifo: bool,
    pub readers: Vec<usize>,
    pub writers: Vec<usize>,
    /// In the order that they were called.
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub pieces: Vec<Piece>,
    /// The listener through which the reading end was accepted.
    pub accepted_from: Option<usize>,
    /// How many descriptors arrived in its messages.
    pub passed: usize,
    /// Some write tried to pass descriptors on it.
    pub carries: bool,
    /// Where its queue and the copies of that were, or a listener's matchmakers, oldest first.
    pub tenures: Vec<Tenure>,
}

/// One descriptor's hold on one end of one stream. Giving it to a child does not make a new one.
#[derive(Clone)]
pub struct Hold {
    pub stream: usize,
    pub direction: Direction,
    pub process: usize,
    pub descriptor: Descriptor,
    /// The other direction of the same socket.
    pub sibling: Option<usize>,
    /// When the first of the holds that this one was copied from was asked for.
    pub lineage: Nanos,
    /// The hold that this one was copied from.
    pub original: Option<usize>,
    pub asked: Nanos,
    /// When its process got it.
    pub opened: Nanos,
    /// Until `opened`, the history does not show where it is: it travels in a message, or stands
    /// for a peer whose call never returned.
    pub adrift: bool,
    /// The stream in whose message it travels.
    pub carrier: Option<usize>,
    /// The process whose unanswered call it stands for, if that is known.
    pub claimant: Option<usize>,
    /// It belongs to a TCP client, and `process` stands for the door.
    pub outside: bool,
    pub closing: Nanos,
    pub closed: Nanos,
    pub close_failed: bool,
    /// Stands for the node where a reader closed, if its process then moved on.
    pub remains: Option<usize>,
    pub told_lost: Nanos,
    /// The same, but for `Failure::CutOff`, after which a reader may still get saved bytes.
    pub failed: Nanos,
    /// When the write that carried it ended with its outcome unknown.
    pub stranded: Nanos,
    /// When the write that carried it was saved.
    pub sent: Nanos,
    /// When the latest write that was saved began.
    pub last_saved: Nanos,
    /// The last time that its process had reason to think it sound: a call on it went on waiting, or
    /// began and was then answered as if all were well.
    pub last_sound: Nanos,
    /// The last read that got bytes, and the record of the last of them. This is kept apart,
    /// since a sharer that has been given up still gets the bytes that were saved before.
    pub last_served: Option<(Span, RecordId)>,
    /// When the last of its writes ended, or `NEVER` if one did not.
    pub writing_until: Nanos,
    pub has_borrowed: bool,
    /// The rows of its reads and recoveries that have begun and not ended, while the model is being built.
    pub open_reads: Vec<usize>,
    /// It was closed while a read was in progress.
    pub closed_in_read: bool,
    pub looks: Vec<Look>,
    pub inquiries: Vec<Inquiry>,
}

pub struct Write {
    pub hold: usize,
    pub process: usize,
    pub record: Record,
    pub due: Nanos,
    pub tag: u32,
    pub passed: u32,
    pub during: Span,
    pub result: Option<Result<u32, Failure>>,
    /// It was never answered, and it or one ahead of it was cancelled or had a timeout.
    pub may_be_withdrawn: bool,
}

pub struct Read {
    pub hold: usize,
    pub process: usize,
    pub during: Span,
    pub asks: Asks,
    /// What it gets is a loan, until its reader's next read.
    pub borrows: bool,
    pub got: Got,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asks {
    Bytes(u32),
    SetAside,
    Connection,
    Readiness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Got {
    Nothing,
    Data(Chunk),
    SetAside {
        chunk: Chunk,
        maybe_delivered: bool,
    },
    /// A connection, or the end of a wait.
    Answer,
    End,
    Failed(Failure),
}

/// `len` bytes, named by a run of `Stream::pieces`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub len: u32,
    pub first: u32,
    pub count: u32,
}

/// A call for a descriptor's status, or a wait for a loss.
#[derive(Clone)]
pub struct Look {
    pub process: usize,
    pub during: Span,
    pub saw: Saw,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saw {
    Nothing,
    Status(Status),
    Loss,
    NoLoss,
}

/// A call that says whether a node of the stream is unreachable.
#[derive(Clone)]
pub struct Inquiry {
    pub process: usize,
    pub during: Span,
    pub awaits: Awaits,
    /// Whether its answer reported a node. That is not known if it failed, or showed that the stream has ended.
    pub reported: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaits {
    /// It is a status.
    Nothing,
    /// Any news, so that it must not outlast a silence.
    ReportOrLoss,
    Report,
    EndOfReport,
}

pub struct Call {
    pub process: usize,
    pub request: Request,
    pub timeout: Option<Nanos>,
    pub cancelled: bool,
    pub during: Span,
    pub failure: Option<Failure>,
    /// As it was recorded. In `failure`, every error before the end is `WriterLost`.
    pub exact_failure: Option<Failure>,
    /// What it acted on, or opened by name.
    pub holds: Vec<usize>,
    /// It named a descriptor that its process did not hold, or not for this use, or not to its end.
    pub misdirected: bool,
    /// Its process had other calls in progress as it was made.
    pub crowded: bool,
}

impl Model {
    pub fn owner(&self, hold: &Hold) -> &Process {
        &self.processes.all[hold.process]
    }

    /// Whose nodes' faults can reach the hold. The news of a reader's close is left where it closed.
    pub fn place(&self, hold: &Hold) -> &Process {
        &self.processes.all[hold.remains.unwrap_or(hold.process)]
    }

    pub fn holds_of<'a>(&'a self, rows: &'a [usize]) -> impl Iterator<Item = &'a Hold> + Clone {
        rows.iter().map(|&row| &self.holds[row])
    }

    /// Its readers, and then its writers.
    pub fn ends<'a>(&'a self, stream: &'a Stream) -> impl Iterator<Item = &'a Hold> + Clone {
        self.holds_of(&stream.readers).chain(self.holds_of(&stream.writers))
    }

    /// The part of a call during which its process lived and the history was kept.
    pub fn witnessed(&self, process: &Process, during: Span) -> Span {
        during.within(span(0, process.dying.min(self.end)))
    }

    /// When and where the record was first written. Relays write it again.
    pub fn first_write_of(&self, record: RecordId) -> Option<(Nanos, StreamId)> {
        let index = || {
            let mut first = FxHashMap::default();
            for stream in &self.streams {
                for write in &stream.writes {
                    let this = (write.during.from, stream.id);
                    let earliest = first.entry(write.record.id).or_insert(this);
                    if this.0 < earliest.0 {
                        *earliest = this;
                    }
                }
            }
            first
        };
        self.written.get_or_init(index).get(&record).copied()
    }

    pub fn name(&self, hold: &Hold) -> String {
        format!("{:?} {:?}", self.owner(hold).id, hold.descriptor)
    }
}

impl Stream {
    /// Whether it has, or may get, several readers.
    pub fn is_shared(&self) -> bool {
        self.readers.len() > 1 || self.fifo
    }

    pub fn tenures_as(&self, duty: Duty) -> impl Iterator<Item = &Tenure> + Clone {
        self.tenures.iter().filter(move |tenure| tenure.duty == duty)
    }

    pub fn pieces_of(&self, chunk: Chunk) -> &[Piece] {
        &self.pieces[chunk.first as usize..][..chunk.count as usize]
    }

    pub fn end(&self, direction: Direction) -> &[usize] {
        match direction {
            Direction::Read => &self.readers,
            Direction::Write => &self.writers,
        }
    }

    pub fn end_mut(&mut self, direction: Direction) -> &mut Vec<usize> {
        match direction {
            Direction::Read => &mut self.readers,
            Direction::Write => &mut self.writers,
        }
    }
}

impl Hold {
    fn new(stream: usize, direction: Direction, process: usize, asked: Nanos) -> Self {
        Self {
            stream,
            direction,
            process,
            descriptor: Descriptor(u64::MAX),
            sibling: None,
            lineage: asked,
            original: None,
            asked,
            opened: NEVER,
            adrift: false,
            carrier: None,
            claimant: None,
            outside: false,
            closing: NEVER,
            closed: NEVER,
            close_failed: false,
            remains: None,
            told_lost: NEVER,
            failed: NEVER,
            stranded: NEVER,
            sent: NEVER,
            last_saved: 0,
            last_sound: 0,
            last_served: None,
            writing_until: 0,
            has_borrowed: false,
            open_reads: Vec::new(),
            closed_in_read: false,
            looks: Vec::new(),
            inquiries: Vec::new(),
        }
    }

    /// It was adrift, and never turned up.
    pub fn is_unseen(&self) -> bool {
        self.adrift && self.opened == NEVER
    }

    /// Whether an orderly close could have taken effect by `at`.
    pub fn may_have_closed(&self, at: Nanos) -> bool {
        self.is_unseen() || self.closing < at.min(self.told_lost)
    }
}

impl Look {
    pub fn shows_loss(&self, direction: Direction) -> bool {
        match (self.saw, direction) {
            (Saw::Status(status), Direction::Read) => {
                status.writers_lost > 0 || status.reading_lost
            }
            (Saw::Status(status), Direction::Write) => status.writing_lost,
            (saw, _) => saw == Saw::Loss,
        }
    }
}

impl Call {
    /// Whether it may rightly wait for as long as another process pleases.
    pub fn waits_for_peer(&self) -> bool {
        matches!(
            self.request,
            Request::Read { .. }
                | Request::Write { .. }
                | Request::Accept(_)
                | Request::Connect { .. }
                | Request::Wait(_)
        )
    }
}

impl Write {
    pub fn is_saved(&self) -> bool {
        matches!(self.result, Some(Ok(_)))
    }

    pub fn failure(&self) -> Option<Failure> {
        self.result?.err()
    }
}

impl fmt::Display for Write {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}, written at {} and ", self.record, Seconds(self.during.from))?;
        match self.result {
            None => f.write_str("never answered"),
            Some(Ok(_)) => write!(f, "saved at {}", Seconds(self.during.to)),
            Some(Err(failure)) => write!(f, "{failure:?} at {}", Seconds(self.during.to)),
        }
    }
}
