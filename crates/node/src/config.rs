//! What an operator tells a node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use driftline_core::{Duty, Limits, NodeId, WRITE_BYTES_MAX};
use driftline_pki::{Credentials, is_reserved};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::users::Users;

#[derive(Clone)]
pub struct Config {
    /// The name in the node's certificate.
    pub name: String,
    /// Nodes with the same label fail together.
    pub zone: String,
    /// Where other nodes reach this one, by TCP and by UDP. All its packets leave from this IP
    /// address. Port 0 picks a free port.
    pub listen: SocketAddr,
    /// Where to make the control socket. The socket for clients is made beside it.
    pub control: PathBuf,
    /// Where it keeps its copies of services. It is made when the first comes.
    pub state_dir: PathBuf,
    /// The embedded arbiter, or every member.
    pub arbiter: Vec<SocketAddr>,
    pub credentials: Credentials,
    /// Bounds the bytes held for streams. The bounds on links and control clients follow from it.
    pub budget_bytes: u64,
    /// Bounds the bytes of shared streams, so that they can be copied again in time after a crash.
    pub shared_bytes: u64,
    /// And the number of those that have a reader away from their queue.
    pub shared_streams: u64,
    /// How long a node may go unheard before its streams are ended. All nodes of a cluster must agree on it.
    pub give_up: Duration,
    pub users: Users,
    /// How long SIGTERM may drain the node before it stops all the same.
    pub drain_timeout: Option<Duration>,
    /// How long it may stay awake for a busy program's next call.
    pub spin: Duration,
}

impl Config {
    pub const BUDGET_BYTES_DEFAULT: u64 = 256 << 20;
    pub const SHARED_BYTES_DEFAULT: u64 = Limits::SHARED_BYTES_DEFAULT;
    pub const SHARED_STREAMS_DEFAULT: u64 = Limits::SHARED_STREAMS_DEFAULT;
    pub const GIVE_UP_DEFAULT: Duration = Limits::GIVE_UP_DEFAULT;
    /// The largest write must fit several times over.
    pub const BUDGET_BYTES_MIN: u64 = 4 * WRITE_BYTES_MAX as u64;

    /// Finds what would stop the node from starting, short of trying its sockets.
    pub fn check(&self) -> Result<(), Error> {
        Self::check_give_up(self.give_up)?;
        if self.listen.ip().is_unspecified() {
            Err(Error::Unspecified(self.listen))
        } else if self.budget_bytes < Self::BUDGET_BYTES_MIN {
            Err(Error::Budget(self.budget_bytes))
        } else if is_reserved(&self.name) {
            Err(Error::ReservedName)
        } else if !self.credentials.is_for(&self.name)? {
            Err(Error::WrongName(self.name.clone()))
        } else {
            Ok(self.credentials.check()?)
        }
    }

    pub fn check_give_up(give_up: Duration) -> Result<Duration, Error> {
        let is_allowed = (Limits::GIVE_UP_DEFAULT..=Limits::GIVE_UP_MAX).contains(&give_up);
        is_allowed.then_some(give_up).ok_or(Error::GiveUp(give_up))
    }

    /// The settings in which `new` differs, and that a running node cannot change.
    pub(crate) fn needs_restart_for(&self, new: &Self) -> Vec<&'static str> {
        let settings = [
            ("name", self.name != new.name),
            ("zone", self.zone != new.zone),
            ("listen", self.listen != new.listen),
            ("dir", self.control != new.control),
            ("state-dir", self.state_dir != new.state_dir),
            ("arbiter", self.arbiter != new.arbiter),
            ("drain-timeout", self.drain_timeout != new.drain_timeout),
            ("give-up", self.give_up != new.give_up),
            ("budget", self.budget_bytes != new.budget_bytes),
            ("shared-budget", self.shared_bytes != new.shared_bytes),
            ("shared-streams", self.shared_streams != new.shared_streams),
        ];
        settings.into_iter().filter_map(|(name, differs)| differs.then_some(name)).collect()
    }

    pub(crate) fn bounds(&self) -> Bounds {
        let budget = usize::try_from(self.budget_bytes).unwrap_or(usize::MAX / 2);
        Bounds {
            kept_bytes: self.budget_bytes,
            reassembly_bytes: budget / 4,
            control_bytes: budget / 2,
            client_bytes: budget,
            parked_bytes: budget / 8,
            door_bytes: budget / 16 * 5,
            processes: budget / PROCESS_BYTES,
        }
    }
}

/// What an idle process with a few streams is reckoned to cost.
const PROCESS_BYTES: usize = 4 << 10;

/// The most that each part of the daemon may hold, besides what the core does.
pub(crate) struct Bounds {
    pub reassembly_bytes: usize,
    /// Output that waits for a command, such as that of jobs.
    pub kept_bytes: u64,
    pub control_bytes: usize,
    /// Mostly writes in flight, whose bytes the core counts too.
    pub client_bytes: usize,
    /// Messages for processes that are moving.
    pub parked_bytes: usize,
    pub door_bytes: usize,
    pub processes: usize,
}

impl Bounds {
    /// Each is a process, which costs its door at least as much as any other process does the node.
    pub fn door_connections(&self) -> usize {
        self.door_bytes / PROCESS_BYTES
    }
}

/// One run of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub id: NodeId,
    pub name: String,
    pub zone: String,
    pub address: SocketAddr,
    pub duty: Duty,
}
