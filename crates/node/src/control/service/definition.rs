//! What a user has asked a service to be. It is kept on disk with the names of its fields, so that
//! it outlives upgrades: give any new field a default.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::allocation::NodeSet;

pub const WORKERS_MAX: u32 = 2_000;
const NAME_BYTES_MAX: usize = 63;
pub const DOORS_MAX: usize = 256;
/// As for any program that a user has a node start.
const SPEC_BYTES_MAX: usize = 256 << 10;

/// Each user has names of their own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub owner: u32,
    pub name: String,
}

/// The part that never changes. It says what runs as the user, so it reaches a node only in ways
/// that make the node judge that user: from a client, or in a process that moves in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// What `ps` shows of a worker.
    pub title: String,
    /// What each worker runs. Only the kind of program that workers are can read it.
    pub plan: Bytes,
    /// A worker listens by itself. Otherwise its program runs once for each connection.
    pub is_server: bool,
    pub doors: Vec<DoorSpec>,
    /// The nodes of its caller's machine on which the caller has started it. Each keeps a copy.
    pub homes: Vec<String>,
    /// It ends with its caller, who reads all of its log. See `Request::Tie`.
    pub is_tied: bool,
    /// Random moves a second.
    pub churn: u32,
    /// Further nodes of that machine. One opens the doors that fail over, once the roster lists no home.
    #[serde(default)]
    pub heirs: Vec<String>,
    /// Those that its plan allows its workers, so that the leader chooses no other.
    #[serde(default)]
    pub nodes: NodeSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoorSpec {
    /// By name, so that the door comes back with its node.
    pub node: String,
    pub listen: SocketAddr,
    /// If that node dies, another of the service's homes opens the port.
    pub fails_over: bool,
}

/// The part that changes, which the arbiter's register holds. Of two changes to one service the greater
/// wins, so one can be repeated, and no scaling undoes a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Desired {
    /// The time of its creation, which tells it from every other service of the name.
    pub id: u64,
    pub is_removed: bool,
    pub version: u64,
    pub workers: u32,
}

/// One `kill --from`. The register has it, so that it also reaches the copies on disks that were off or in a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub node: String,
    /// Drawn by the command, so that no thief can claim beforehand that a copy has outlasted it.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    pub name: String,
    pub desired: Desired,
    pub spec: Spec,
}

/// A name is also part of a file's.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_plain) {
        return Ok(());
    }
    Err(format!("a service's name is 1 to {NAME_BYTES_MAX} letters, digits, `-`, `_` or `.`"))
}

impl Spec {
    pub fn is_home(&self, node: &str) -> bool {
        self.homes.iter().any(|home| home == node)
    }

    pub fn is_heir(&self, node: &str) -> bool {
        self.heirs.iter().any(|heir| heir == node)
    }

    pub fn needs_an_heir(&self, roster: &[Identity]) -> bool {
        !self.heirs.is_empty() && !roster.iter().any(|it| self.is_home(&it.name))
    }

    /// Whether the node must have a controller, however many others do.
    pub fn needs(&self, node: &str) -> bool {
        self.is_home(node) || self.doors.iter().any(|door| door.node == node)
    }
}

impl Desired {
    pub fn check(&self) -> Result<(), String> {
        let too_many = || format!("a service has at most {WORKERS_MAX} workers");
        (self.workers <= WORKERS_MAX).then_some(()).ok_or_else(too_many)
    }

    pub fn removed(self) -> Self {
        Self { is_removed: true, workers: 0, ..self }
    }
}

impl Definition {
    pub fn check(&self) -> Result<(), String> {
        check_name(&self.name)?;
        self.desired.check()?;
        if self.spec.doors.len().max(self.spec.homes.len()).max(self.spec.heirs.len()) > DOORS_MAX {
            Err(format!("a service has at most {DOORS_MAX} doors"))
        } else if !driftline_codec::encode(&self.spec).is_ok_and(|it| it.len() <= SPEC_BYTES_MAX) {
            Err(format!("its arguments and environment are over {SPEC_BYTES_MAX} bytes"))
        } else if self.desired.is_removed {
            Err("it has been removed".to_owned())
        } else {
            Ok(())
        }
    }
}
