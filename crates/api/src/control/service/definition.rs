//! What a user has asked a service to be. It is kept on disk as JSON, so that it outlives upgrades:
//! give any new field a default.

use std::ffi::OsString;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub const WORKERS_MAX: u32 = 2_000;
const NAME_BYTES_MAX: usize = 63;
const DOORS_MAX: usize = 256;
const DOORS_OF_A_NODE_MAX: usize = 16;
/// As for any program that a user has a node start.
const SPEC_BYTES_MAX: usize = 256 << 10;

/// Each user has names of their own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub owner: u32,
    pub name: String,
}

/// The part that never changes. It says what runs as the user, so it reaches a node only in ways
/// that make the node judge that user: in a control request, or in a process that moves in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub command: Command,
    pub doors: Vec<DoorSpec>,
    /// Random moves a second.
    pub churn: u32,
}

/// What each worker runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// What `ps` shows.
    pub title: String,
    pub program: OsString,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub directory: OsString,
    pub umask: u32,
    /// Where the program listens by itself. Without one it runs once for each connection.
    pub port: Option<u16>,
    /// The name of the door through which its own TCP connections go.
    pub outbound_door: Option<String>,
    pub buffered_writes: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoorSpec {
    /// By name, so that the door comes back with its node.
    pub node: String,
    pub listen: SocketAddr,
}

/// The part that changes. Of two copies the greater wins, so they can meet in any order: a service
/// that was made later replaces an earlier one of its name, and no scaling undoes a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Desired {
    /// Greater than that of any earlier service of the name.
    pub id: u64,
    pub is_removed: bool,
    pub version: u64,
    pub workers: u32,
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
        let doors = &self.spec.doors;
        let beside = |door: &DoorSpec| doors.iter().filter(|it| it.node == door.node).count();
        if doors.len() > DOORS_MAX || doors.iter().any(|it| beside(it) > DOORS_OF_A_NODE_MAX) {
            Err(format!("a service has at most {DOORS_MAX} doors, {DOORS_OF_A_NODE_MAX} a node"))
        } else if !driftline_codec::encode(&self.spec).is_ok_and(|it| it.len() <= SPEC_BYTES_MAX) {
            Err(format!("its arguments and environment are over {SPEC_BYTES_MAX} bytes"))
        } else if self.desired.is_removed {
            Err("it has been removed".to_owned())
        } else {
            Ok(())
        }
    }
}
