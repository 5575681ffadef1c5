//! What a control client may ask a node about services. A node answers only for its own copies, so a
//! command asks every node and puts the answers together.

mod definition;

use std::net::SocketAddr;

use bytes::Bytes;
use driftline_core::ProcessId;
use serde::{Deserialize, Serialize};

pub use definition::{Definition, Desired, DoorSpec, Key, Spec, WORKERS_MAX, check_name};

/// A user reaches only their own services, and an administrator everyone's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Replies `Replicas`: all, or the one with this key.
    List(Option<Key>),
    /// Replies `Done`, and removes the service that has this identifier when this client goes,
    /// however that happens.
    Tie(Key, u64),
    /// Replies `Done` before it is saved. A node with no copy takes note of it too.
    Change(Key, Desired),
    /// Replies `Log`, with the lines from this number on. Only the leader has any.
    /// If the asker is its caller, the earlier lines have been shown, and need be kept no longer.
    Log { key: Key, from: u64, is_caller: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Replicas(Vec<Replica>),
    /// With the number of the first line.
    Log(u64, Vec<LogLine>),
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
}

impl LogLine {
    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Output { bytes, .. } => bytes.len(),
                Self::Info(text) | Self::Warning(text) | Self::Error(text) => text.len(),
            }
    }
}
