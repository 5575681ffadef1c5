//! What a control client may ask a node about services. Any node speaks for the arbiter's register. Of
//! what runs it knows only its own copies, so a command asks every node and puts the answers together.

mod definition;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{NodeId, ProcessId};
use serde::{Deserialize, Serialize};

pub use definition::{
    DOORS_MAX, Definition, Desired, DoorSpec, Edition, Editions, Key, Purge, Spec, Step,
    WORKERS_MAX, check_name,
};

/// A user reaches only their own services, and an administrator everyone's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Replies `Replicas`: all, or the one with this key.
    List(Option<Key>),
    /// Replies `Registered`, likewise.
    Registered(Option<Key>),
    /// Scales or removes the service with that identifier, unless a greater change has. Replies `Registered`.
    Change(Key, Desired),
    /// Takes a step in an update of the service with that identifier. Replies `Registered`.
    Update(Key, u64, Step),
    /// Puts a `kill --from` in the register, for the copies on disks that are off. Replies `Registered`, with none.
    Purge(Purge),
    /// Replies `Done`, and removes the service that has this identifier when this client goes,
    /// however that happens.
    Tie(Key, u64),
    /// Does that now. Replies `Done` once it has ended here, and the register follows when it can.
    Untie(Key, u64),
    /// Replies `Log`, with the lines from this number on. Only the leader has any.
    Log { key: Key, from: u64 },
    /// Replies `Streams`: those with the stderr of that attached service's workers which can be read here.
    Streams(Key, u64),
    /// Replies `Stderr`. The stream's bytes before `offset` have been shown, and are freed.
    Stderr { key: Key, id: u64, stream: u64, offset: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Replicas(Vec<Replica>),
    /// Those that have not been removed, unless it answers their removal.
    Registered(Result<Vec<(Key, Desired)>, crate::register::Error>),
    /// With the number of the first line.
    Log(u64, Vec<LogLine>),
    Streams(Vec<u64>),
    Stderr(Piece),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// There are none until the node has read some, which the request has made it do.
    Bytes(Bytes),
    End,
    /// The stream cannot be read on this node.
    Absent,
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
    /// The register has had it, at this node's last look.
    pub is_confirmed: bool,
    /// Why it is not saved, or does not run.
    pub problem: Option<String>,
    /// Only from the node that leads it.
    pub status: Option<Status>,
    pub command: String,
    /// See [`Spec::is_server`].
    pub is_server: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Different each time that a node takes the lead, as the log then starts again.
    pub term: u64,
    /// The stream that the workers which it starts have as their stderr, if the service has a caller.
    pub stream: Option<u64>,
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
    /// The nodes whose copies lack the edition that is on trial.
    pub awaiting: Vec<NodeId>,
    /// The last edition that has failed under this leader.
    pub rejection: Option<Rejection>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    pub edition: u64,
    pub why: String,
    /// The end of what its worker wrote to standard error, if the service is detached.
    pub output: Vec<u8>,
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
    pub edition: u64,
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
    /// What a detached service's worker wrote to its standard error. It need not be a whole line.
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

impl Status {
    pub fn has_a_worker(&self) -> bool {
        self.workers.iter().any(|it| it.is_ready && !it.is_retiring)
    }

    /// A server is ready once it listens, but any other worker is before it has tried its command.
    pub fn fails_to_start(&self, is_server: bool) -> bool {
        !is_server && self.failures > 0
    }

    /// Whether a door is down though its node `is_up`.
    pub fn lacks_a_door(&self, is_up: impl Fn(&str) -> bool) -> bool {
        let is_down =
            |it: &&DoorStatus| matches!(it.state, DoorState::Absent | DoorState::Failed(_));
        self.doors.iter().filter(is_down).any(|it| is_up(&it.node))
    }
}
