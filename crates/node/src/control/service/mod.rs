//! What a control client may ask a node about services. A node answers only for its own copies, so a
//! command asks every node and puts the answers together.

mod definition;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::ProcessId;
use serde::{Deserialize, Serialize};

pub use definition::{
    DOORS_MAX, Definition, Desired, DoorSpec, Key, Purge, Spec, WORKERS_MAX, check_name,
    leader_name_of,
};

/// A user reaches only their own services, and an administrator everyone's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Replies `Replicas`: all, or the one with this key.
    List(Option<Key>),
    /// Replies `Done`, and removes the service that has this identifier when this client goes,
    /// however that happens.
    Tie(Key, u64),
    /// Replies `Known` before it is saved. A node with no copy takes note of it too.
    Change(Key, Desired),
    /// As `Change`, but a node that does not know the name takes no note of it.
    Update(Key, Desired),
    /// As `Update` with its removal, of which the node then tells all others. It is made in the name
    /// of a client that was tied and has gone.
    Untie(Key, Desired),
    /// Replies `Unshown`, for the service with this identifier. What that worker has left need be kept no longer.
    Unshown { key: Key, id: u64, shown: Option<ProcessId> },
    /// Replies `Log`, with the lines from this number on. Only the leader has any.
    /// If the asker is the caller of the service with that identifier, the earlier lines have been shown, and need be kept no longer.
    Log { key: Key, from: u64, caller_of: Option<u64> },
    /// As `Update`. It is how a node passes an `Untie` on: what the service's workers leave need not be kept.
    CallerEnded(Key, Desired),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Replicas(Vec<Replica>),
    /// With the number of the first line.
    Log(u64, Vec<LogLine>),
    /// None if the node did not know the name before.
    Known(Option<Known>),
    /// The output that one worker has left on this node, and whether any still run here.
    Unshown {
        next: Option<LogLine>,
        has_workers: bool,
    },
    HasLeader(bool),
}

/// What a leader can learn from any node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    pub desired: Desired,
    /// The service's caller is a client of the node.
    pub has_caller: bool,
    pub purges: Vec<Purge>,
}

/// What one node knows of a service's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub key: Key,
    pub desired: Desired,
    /// It has all that is needed to run the service.
    pub has_copy: bool,
    /// `desired` is on this node's disk.
    pub is_saved: bool,
    /// Its controller runs.
    pub is_running: bool,
    /// This node has removed it, and is telling the others.
    pub is_telling: bool,
    /// Why it is not saved, or does not run.
    pub problem: Option<String>,
    /// Only from the node that leads it.
    pub status: Option<Status>,
    pub command: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Different each time that a node takes the lead, as the log then starts again.
    pub term: u64,
    /// The nodes that have what is desired on their disks.
    pub copies: Vec<String>,
    pub doors: Vec<DoorStatus>,
    pub workers: Vec<WorkerStatus>,
    /// The workers of earlier leaders have had the time to report.
    pub is_settled: bool,
    /// How many workers in a row have ended before they had run for long.
    pub failures: u32,
    /// For how long no node has been known to have the caller of a tied service.
    pub caller_missed_for: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoorStatus {
    pub node: String,
    pub address: SocketAddr,
    pub state: DoorState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DoorState {
    /// Its node is down, or has yet to open it.
    Absent,
    Open,
    Draining,
    /// It is tried again and again.
    Failed(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub number: u64,
    pub node: String,
    /// It takes connections.
    pub is_ready: bool,
    pub is_moving: bool,
    /// It takes no more, and ends with its last.
    pub is_retiring: bool,
    pub moves: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogLine {
    /// What a worker wrote to its standard error. It need not be a whole line. A new leader may
    /// be given the same bytes again.
    Output {
        worker: ProcessId,
        offset: u64,
        bytes: Bytes,
    },
    Info(String),
    Warning(String),
    Error(String),
    /// A worker has ended on this node, and may have left output there. See `Request::Unshown`.
    LeftOn(String),
}

impl LogLine {
    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Output { bytes, .. } => bytes.len(),
                Self::Info(text) | Self::Warning(text) | Self::Error(text) | Self::LeftOn(text) => {
                    text.len()
                }
            }
    }
}
