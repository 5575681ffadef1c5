//! What a service's leader, its followers and its workers say to each other.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::{NodeId, ProcessId};
use driftline_node::program::{Context, Launch};
use driftline_node::users::Use;
use serde::{Deserialize, Serialize};

use super::{
    CONTROLLER_KIND, Definition, Desired, DoorState, DoorStatus, Purge, WorkerStatus, encode,
};

/// How long a worker that is one too many may go on with the connections that it has.
pub const FINISHING_TIME: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(super) enum ToLeader {
    /// Comes first from a follower, and again with each change.
    Controller(ControllerReport),
    /// The sender was to be a recruit, but its node does not admit the service's user.
    Unwelcome,
    /// The roster has dropped the leader's node, so the leader's name is free for another.
    Deposed,
    /// Comes first from a worker, and again with each change.
    Worker(WorkerReport),
    /// Part of the worker's standard error.
    Output { worker: ProcessId, offset: u64, bytes: Bytes },
    /// Bytes of a connection may be missing, in the way that this says.
    Loss(String),
    /// Why a move that the leader had ordered was refused.
    Stayed(String),
    /// How the worker's program ended.
    Ended(String),
    /// It has served connections and exited with 0, as a server does that limits its requests. Or it was only to
    /// show that its program starts, and has.
    Finished,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ControllerReport {
    pub node: NodeId,
    pub name: String,
    pub zone: String,
    pub desired: Desired,
    /// The editions that `desired` names, and that its copy has yet to get.
    pub lacks: Vec<u64>,
    pub is_saved: bool,
    pub cannot_save: bool,
    pub is_leaving: bool,
    /// The user may have one more process on its node.
    pub has_room: bool,
    /// Its node is not cordoned.
    pub is_open: bool,
    /// The service's caller is a client of its node.
    pub has_caller: bool,
    /// By their index in the spec.
    pub doors: Vec<(usize, SocketAddr, DoorState)>,
}

impl ControllerReport {
    /// It lacks an edition, and its node would refuse the courier. So it can neither lead nor count as a copy.
    pub fn is_stranded(&self) -> bool {
        let takes_couriers = self.is_open && self.has_room;
        !self.lacks.is_empty() && !takes_couriers
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WorkerReport {
    /// The identifier of its service, whose name a later one may have taken.
    pub service: u64,
    pub node: NodeId,
    pub status: WorkerStatus,
    /// Its program has left a connection waiting, and has never accepted one.
    pub is_unresponsive: bool,
    /// In its last move.
    pub frozen: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum ToFollower {
    /// Comes first, and again with each change.
    Leading(Announcement),
    /// Enough other nodes have the service on their disks.
    Released,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Announcement {
    pub leader: NodeId,
    /// The identifier of its service.
    pub service: u64,
    pub doors: Vec<DoorStatus>,
    /// The highest that a worker has had, so that the next leader gives none twice.
    pub last_number: u64,
    /// As in a `ControllerReport`, of the leader's own copy.
    pub lacks: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    Move(NodeId),
    /// Take no more connections, and end with the last, or else after this time.
    Retire(Option<Duration>),
    /// The service is gone. Die, so that every connection is reset.
    Abort,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Start {
    /// It is to give the service its name in the register.
    New,
    /// On a further home of one that has just been given its name.
    Joining,
    FromDisk,
    Recruited,
}

impl Start {
    /// The launch of a controller that starts in this way, from a copy that has outlasted these purges.
    pub fn launch(self, definition: &Definition, purges: &[Purge]) -> Launch {
        let title = format!("service {}", definition.name);
        Launch::offered(CONTROLLER_KIND, title, encode(&(definition, self, purges)))
    }
}

/// The name under which the leader of this service of the process's own user listens.
pub(super) fn leader_name(cx: &Context, service: &str) -> Result<String, String> {
    let name = format!("service/{service}");
    Ok(cx.tenants.users.resolve(cx.owner, &name, Use::Make)?.name)
}
