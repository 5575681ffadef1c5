//! What a service's leader, its followers and its workers say to each other.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{Endpoint, NodeId};
use serde::{Deserialize, Serialize};

use super::{CONTROLLER_KIND, Definition, Desired, DoorState, WorkerStatus, encode};
use crate::program::{Launch, offered};

#[derive(Serialize, Deserialize)]
pub(super) enum ToLeader {
    /// Comes first from a follower, and again with each change.
    Controller(ControllerReport),
    /// The sender cannot follow, since its node knows this about the name.
    Declined(Desired),
    /// The roster has dropped the leader's node, so the leader's name is free for another.
    Deposed,
    /// Comes first from a worker, and again with each change.
    Worker(WorkerReport),
    Output(Bytes),
    /// Why a move that the leader had ordered was refused.
    Stayed(String),
    /// How the worker's program ended.
    Ended(String),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ControllerReport {
    pub node: NodeId,
    pub name: String,
    pub desired: Desired,
    pub is_saved: bool,
    pub cannot_save: bool,
    pub is_leaving: bool,
    /// By their index in the spec.
    pub doors: Vec<(usize, SocketAddr, DoorState)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WorkerReport {
    /// The listener that it accepts from. Each service has its own.
    pub listener: Endpoint,
    pub node: NodeId,
    pub status: WorkerStatus,
    /// In its last move.
    pub frozen: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum ToFollower {
    /// Comes first, and again with each change.
    Leading(NodeId, Desired),
    /// Enough other nodes have the service on their disks.
    Released,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    Move(NodeId),
    /// Take no more connections, and end with the last, or after this long.
    Retire(Duration),
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Start {
    /// No worker of the service exists yet.
    New,
    FromDisk,
    Recruited,
}

impl Start {
    /// The launch of a controller that starts in this way.
    pub fn launch(self, definition: &Definition) -> Launch {
        let title = format!("service {}", definition.name);
        offered(CONTROLLER_KIND, title, encode(&(definition, self)))
    }
}
