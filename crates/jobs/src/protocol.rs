//! What commands and a job's keepers say to each other.
//!
//! A keeper begins each connection with a `Greeting`, and then gives an [`Answer`] to each [`Query`].

use std::time::SystemTime;

use bytes::Bytes;
use driftline_core::{NodeId, ProcessId};
use driftline_node::Identity;
use driftline_node::control::JobId;
use serde::{Deserialize, Serialize};

use super::record::Loan;
use super::source::Remainder;
use driftline_stage::group_signals::Received;
use driftline_stage::{Activity, Exit};

/// Under which the job's keepers listen, among the names of its owner.
pub fn name_of(job: JobId) -> String {
    format!("job/{job}")
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Description {
    pub id: JobId,
    /// The text of each.
    pub stages: Vec<String>,
    pub started: SystemTime,
    pub feeds_a_fifo: bool,
    /// The nodes of the caller's machine, with the caller's own last.
    pub callers_nodes: Vec<NodeId>,
    /// See `View::this_kernel`. Only there can a command tell whether a stage has missed a file of its caller's.
    pub callers_kernel: String,
}

/// Each may be repeated, to either keeper, with no further effect.
#[derive(Clone, Serialize, Deserialize)]
pub enum Query {
    Status,
    /// Frees what the reader has printed, and asks for the first bytes that are left.
    Read(Reading),
    /// Frees that too. The reader has printed none of the later bytes that it was given, and never will.
    Stop(Reading),
    Terminate,
    Kill,
    /// Discards the job. Its keepers exit once none that they have replaced can come back.
    Remove,
    HandOver(Handover),
    CatchUp(Lead),
    /// What this stage had left running has ended. One that was killed cannot say so itself.
    StoppedLingering(usize),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    /// Each command draws its own.
    pub reader: u64,
    /// Of the next bytes that it would print, of standard output and of standard error.
    pub offsets: [u64; 2],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Greeting {
    pub term: u64,
    /// The term from which the pair took over.
    pub after: u64,
    /// The replaced keepers from which either of the pair has yet to hear.
    pub awaited: Vec<ProcessId>,
    /// For each source that those are to hand over, the offset from which it is needed.
    pub wants: Vec<Option<u64>>,
    /// How far both have read each source.
    pub offsets: Vec<u64>,
    pub is_removed: bool,
}

/// The last words of a replaced keeper. Its descriptors of those sources that have not ended go along.
#[derive(Clone, Serialize, Deserialize)]
pub struct Handover {
    pub(super) from: ProcessId,
    pub(super) sources: Vec<Option<Remainder>>,
    /// These two say what commands have done through a keeper from which the pair did not take over.
    pub(super) loan: Option<Loan>,
    pub(super) is_removed: bool,
}

impl Handover {
    /// A command sends this for a keeper that no longer exists.
    pub fn empty(from: ProcessId) -> Self {
        Self { from, sources: Vec::new(), loan: None, is_removed: false }
    }
}

/// The next part of what such a keeper has read and the pair has not. The streams may have freed it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lead {
    pub(super) loan: Loan,
    /// Each with the offset at which it starts.
    pub(super) outputs: [(u64, Bytes); 2],
    /// Each with the offset after the reports that it adds up.
    pub(super) stages: Vec<(u64, StageSummary)>,
}

/// A keeper, and where it was last heard of.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub process: ProcessId,
    pub node: Identity,
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub description: Description,
    pub stages: Vec<StageSummary>,
    /// Standard output, and then standard error.
    pub outputs: [Chunk; 2],
    /// The names of the keepers' nodes.
    pub copies: Vec<String>,
    /// No more output is taken until some has been read.
    pub is_full: bool,
    /// One of its streams waits for the arbiter, or for a node.
    pub is_stalled: bool,
    /// The keepers that were replaced, and may still exist.
    pub replaced: Vec<Whereabouts>,
    /// Both keepers have lost a stream, which one of those may still have.
    pub is_in_doubt: bool,
    /// How many of the two keepers know of a [`Query::Remove`].
    pub tombstones: u8,
}

impl Answer {
    /// Whether each stage has exited, or been lost.
    pub fn has_exited(&self) -> bool {
        !self.is_in_doubt && self.stages.iter().all(|it| it.exit.is_some() || it.has_ended)
    }
}

/// What a stage's reports add up to.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StageSummary {
    /// None until it has been placed.
    pub node: Option<String>,
    /// That node's.
    pub(super) run: Option<NodeId>,
    /// See [`driftline_stage::Report::Begun`].
    pub has_begun: bool,
    /// See [`driftline_stage::Report::Lingers`].
    pub lingers: bool,
    /// None while anything that the stage has left running may still write, as that could yet be lost.
    pub exit: Option<Exit>,
    /// It will report no more. Without an exit it was lost, or could not run.
    pub has_ended: bool,
    /// The first reason why its result is not to be trusted.
    pub failure: Option<String>,
    /// See [`driftline_stage::Report::Evicted`].
    pub eviction: Option<String>,
    pub(crate) group_signals: Received,
    pub activity: Activity,
    /// See `Report::LeftFiles`.
    pub left_files: Vec<String>,
}

impl StageSummary {
    /// It has ended, but for any work that it has left running.
    pub fn is_done(&self) -> bool {
        self.has_ended || self.lingers && self.exit.is_some()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    /// Of the first unread byte.
    pub offset: u64,
    /// Empty except in answer to [`Query::Read`].
    pub bytes: Bytes,
    pub unread: u64,
    /// Another reader was given the bytes before this offset, and may have printed them.
    pub lent_until: u64,
    /// Nothing follows the unread bytes.
    pub has_ended: bool,
    pub is_cut_short: bool,
}
