//! What the daemon needs of doors and services, which `driftline-service` implements.
//!
//! Both are made of [`Program`]s. They also have state that outlives any one of those, and this is
//! how the daemon's loop keeps that state informed.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use driftline_core::ProcessId;
use mio::Waker;

use crate::control::service::{Key, Purge, Request, Response};
use crate::control::{Asker, Destination, Refusal};
pub use crate::peers::Names;
use crate::program::{Launch, Program, Programs};
use crate::register::Register;
use crate::systemd::Systemd;
use crate::users::Owner;

/// The kind of the process that stands for one TCP connection at a door.
pub const CONNECTION_KIND: &str = "connection";
/// The kind of the process that keeps a service's copy and its doors on one node.
pub const CONTROLLER_KIND: &str = "controller";

/// Loads what the node's last run has left, and registers the kinds of program.
pub type Start = fn(Setup, &mut Programs) -> Rc<dyn Front>;

pub struct Setup<'a> {
    pub state_dir: &'a Path,
    /// The path of the node's control socket.
    pub control: &'a Path,
    /// What the last daemon gave systemd to keep.
    pub stored: Option<OwnedFd>,
    /// What all the node's doors may use.
    pub door_bytes: usize,
    pub door_descriptors: usize,
    pub names: Names,
    pub register: Register,
    pub waker: Arc<Waker>,
}

/// The defaults are those of a node that has neither.
#[allow(unused_variables)]
pub trait Front {
    /// For each turn of the loop.
    fn attend(&self, losses: u64, suspects_any: bool, is_isolated: bool) -> Orders {
        Orders::default()
    }
    /// For about once a second.
    fn do_chores(&self, now: Instant) {}
    fn on_change(&self, change: Change) {}

    /// A strained node lets no new connection in.
    fn set_strained(&self, is_strained: bool) {}
    /// Since when the work of some connection has been waiting for the loop.
    fn set_waiting_since(&self, since: Option<Instant>) {}
    fn doors(&self) -> DoorsState {
        DoorsState::default()
    }
    /// Says whether the handover begins only now.
    fn hand_doors_over(&self) -> bool {
        false
    }
    /// Leaves the doors' sockets to the next daemon.
    fn bequeath(&self, control: &Path, systemd: Option<&Systemd>) -> io::Result<()> {
        Ok(())
    }
    fn inbound_door(
        &self,
        listen: SocketAddr,
        name: String,
    ) -> Result<(Box<dyn Program>, SocketAddr), String> {
        Err(ABSENT.to_owned())
    }
    fn outbound_door(
        &self,
        name: String,
        allow: Vec<Destination>,
    ) -> Result<Box<dyn Program>, String> {
        Err(ABSENT.to_owned())
    }

    fn service_count(&self) -> usize {
        0
    }
    fn working_services(&self) -> Vec<u64> {
        Vec::new()
    }
    fn dormant(&self, here: &str) -> Vec<Dormant> {
        Vec::new()
    }
    fn note_cannot_run(&self, key: &Key, why: String) {}
    fn on_request(&self, client: Client, request: Request) -> Result<Answer, Refusal> {
        Err(Refusal::Failed(ABSENT.to_owned()))
    }
}

const ABSENT: &str = "this node was built without doors and services";

pub(crate) fn absent() -> Rc<dyn Front> {
    struct Absent;
    impl Front for Absent {}
    Rc::new(Absent)
}

/// What has happened to the node.
pub enum Change<'a> {
    /// Whether it is being drained.
    Leaving(bool),
    /// It has had SIGTERM.
    Restarting,
    /// A drain is about to close every door.
    ClosingDoors,
    /// See `Request::KillFrom`.
    KillFrom(&'a Purge),
    /// See `Request::KillHereFrom`.
    KillHereFrom(&'a Purge),
}

/// What the daemon is to do now.
#[derive(Default)]
pub struct Orders {
    pub replies: Vec<(Asker, Response)>,
    /// For `Program::ready`.
    pub to_wake: Vec<ProcessId>,
    /// `Front::dormant` has something new.
    pub has_dormant: bool,
    /// Their controllers have ended.
    pub doors_to_close: Vec<ProcessId>,
    /// The connections at the doors have yet to hear that the node is cut off.
    pub wake_connections: bool,
}

#[derive(Default)]
pub struct DoorsState {
    /// A connection of the last daemon's has yet to come back. Only an open node can take it.
    pub awaits_connections: bool,
    /// Some connection has bytes that the outside has yet to take.
    pub is_owing: bool,
    pub is_handing_over: bool,
}

pub enum Answer {
    Now(Response),
    /// It is done, and this request is to be made in the client's name when that goes.
    Tied(Request),
    /// See `Orders::replies`.
    Later,
}

/// Who makes a request.
pub struct Client<'a> {
    pub asker: Asker,
    pub user: &'a Owner,
    pub is_admin: bool,
    /// If it is on this machine.
    pub pid: Option<u32>,
}

/// A service on this node's disk which the register has confirmed, and whose controller does not run.
pub struct Dormant {
    pub key: Key,
    /// It has yet to be looked up.
    pub owner: Owner,
    pub is_on_kernels_word: bool,
    pub came_through: Vec<String>,
    /// It copies the whole definition.
    pub launch: Box<dyn Fn() -> Launch>,
}
