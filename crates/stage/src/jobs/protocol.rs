//! What commands and a job's keepers say to each other, encoded with postcard.
//!
//! A keeper begins each connection with a `Greeting`, and then gives an [`Answer`] to each [`Query`].

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::time::SystemTime;

use bytes::Bytes;
use driftline_node::control::JobId;
use serde::{Deserialize, Serialize};

use crate::{Activity, Exit};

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
    /// It may be large, so an answer has it only if the job has exited and the answer brings no bytes.
    pub callers_tmpdir: TmpdirSnapshot,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TmpdirSnapshot {
    pub path: OsString,
    /// A hash of each entry's path.
    pub names: BTreeSet<u64>,
    pub has_users_files: bool,
}

/// Each may be repeated, to either keeper, with no further effect.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Query {
    Status,
    /// Frees standard output and error up to these offsets, and asks for the first bytes that are left.
    Read([u64; 2]),
    Terminate,
    Kill,
    /// From now on a keeper that loses its peer exits, and starts no other.
    Condemn,
    /// From a keeper to one whose loss is worse. That answers with only its outputs.
    GiveWay,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Greeting {
    pub term: u64,
    pub loss: Option<Loss>,
}

/// The most valuable stream that a keeper has lost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Loss {
    Reports,
    Stderr,
    Stdout,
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
    /// Both keepers know of a `Condemn`.
    pub is_condemned: bool,
}

impl Answer {
    /// Whether each stage's first process has exited, or been lost.
    pub fn has_exited(&self) -> bool {
        self.stages.iter().all(|it| it.exit.is_some() || it.has_ended)
    }
}

/// What a stage's reports add up to.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StageSummary {
    /// None until it has started.
    pub node: Option<String>,
    pub exit: Option<Exit>,
    /// It will report no more. Without an exit it was lost, or could not run.
    pub has_ended: bool,
    /// The first reason why its result is not to be trusted.
    pub failure: Option<String>,
    pub activity: Activity,
}

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    /// Of the first unread byte.
    pub offset: u64,
    /// Empty except in answer to [`Query::Read`].
    pub bytes: Bytes,
    pub unread: u64,
    /// Nothing follows the unread bytes.
    pub has_ended: bool,
    pub is_cut_short: bool,
}
