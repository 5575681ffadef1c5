//! The record of what clients did, and its checker. Knows nothing of the protocol.
//!
//! Processes write bytes made by [`Records`] and name the bytes that they read with a [`Parser`].
//! Every call, result, move and fault becomes an [`Event`]: in a `Vec` under the simulator, or
//! through a [`Recorder`] on a real node. [`check`] and [`check_files`] hold the events against the
//! promises, and return a [`Report`]. `docs/history.md` describes the format and the rules.

mod call;
mod check;
mod clock;
mod event;
mod file;
mod id;
mod model;
mod record;
mod recorder;
mod report;
mod shards;
mod span;
mod tail;
mod trace;

pub use call::{Direction, Endpoint, Failure, Interest, Opened, Reply, Request, Status};
pub use check::{KNOWN_FAILURES, KnownFailure, check, check_files, check_in_shards};
pub use clock::{Correction, machine_time, now};
pub use event::{Event, Fault, MoveOutcome, MoveRefusal, MoveStep, Nodes, Placement, Role, What};
pub use file::{FileError, dump, read_files, write_events, write_file};
pub use id::{Descriptor, ListenerId, MoveId, Nanos, Node, ProcessId, StreamId};
pub use record::{Parser, Piece, Record, RecordId, Records};
pub use recorder::Recorder;
pub use report::{
    Broken, CrashInMove, ErrorFact, MoveFact, Report, Touch, TouchFact, Violation, WriteFact,
};
pub use tail::Tail;
pub use trace::{Subject, trace};
