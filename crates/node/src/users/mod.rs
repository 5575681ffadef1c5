//! Who may use this node, who administers it, and how much each may hold. `SECURITY.md` says why.
//!
//! A user is only ever what the kernel says of a socket's other end. That goes with each process
//! wherever it moves, and every node judges it again by its own settings and its own database of users.
//! What another node says is believed less than what the kernel does, since its key may be stolen.

mod busy;
mod lookup;
mod names;
mod tenants;
mod warrant;

use std::os::fd::{AsFd, AsRawFd};
use std::str::FromStr;
use std::{fmt, io};

use driftline_core::Account;
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

pub(crate) use self::busy::Work;
pub(crate) use self::lookup::Lookups;
pub use self::names::Use;
pub use self::tenants::AT_THE_QUOTA;
pub(crate) use self::tenants::Place;
pub use self::tenants::Tenants;
pub use self::warrant::Warrant;
use crate::cgroup::Cgroup;
use crate::sys;

/// Such users own the machine's services and files.
const SYSTEM_IDS_BELOW: u32 = 1000;
const NOT_LISTED: &str = "may not use this node";
const NOT_ON_A_PEERS_WORD: &str = "this node takes no other node's word for a system user";
const NOT_AS_ROOT: &str = "this node runs no programs as root";
/// Root's own number is that of the account without a quota, and no user has this one.
const ROOT_OF_A_PEER: Account = Account(u32::MAX);

/// A user, as the kernel told a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub uid: u32,
    pub gid: u32,
    pub groups: Vec<u32>,
    #[serde(skip)]
    pub source: Source,
}

/// On whose word this node knows a user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    Kernel,
    /// That of the node with this name, and it counts for nothing until `Lookups` has checked it.
    Claimed(String),
    Peer(String),
    /// Whoever it is has shown an administrator's key.
    AdminKey,
}

impl Default for Source {
    fn default() -> Self {
        Self::Claimed(String::new())
    }
}

/// Written `everyone`, `UID` or `@GID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Who {
    Everyone,
    User(u32),
    Group(u32),
}

/// Root and the node's own user are always administrators, since they could replace the node.
#[derive(Clone, Debug, Default)]
pub struct Users {
    /// Who may use the node, besides its administrators.
    pub admitted: Vec<Who>,
    pub admins: Vec<Who>,
    /// Whether programs may run as root.
    pub allow_root: bool,
    pub quota: Quota,
}

/// What each user but an administrator may hold on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Ends of pipes, of which a socket has two, and listeners.
    pub streams: usize,
    pub processes: usize,
    /// What the node holds for the user: bytes in streams, and the states of processes that move.
    pub memory_bytes: u64,
    /// The memory of each program that the node starts, with all its descendants.
    pub program_bytes: Option<u64>,
    /// What each such program may have in a temporary directory of its own, which is memory. The default is a
    /// quarter of the machine's.
    pub temporary_bytes: Option<u64>,
    /// The user's processes and threads on the machine, past which such programs cannot fork.
    pub tasks: u64,
}

impl Quota {
    pub const DEFAULT: Self = Self {
        streams: 8192,
        processes: 128,
        memory_bytes: 64 << 20,
        program_bytes: None,
        temporary_bytes: None,
        tasks: 4096,
    };
}

impl From<Quota> for driftline_core::Quota {
    fn from(quota: Quota) -> Self {
        Self { bytes: quota.memory_bytes, references: quota.streams as u64 }
    }
}

impl Default for Quota {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Owner {
    /// Of the process that connected a Unix socket.
    pub(crate) fn of_peer(socket: &(impl AsFd + AsRawFd)) -> io::Result<Self> {
        let peer = socket_peercred(socket)?;
        let groups = sys::peer_groups(socket)?;
        Ok(Self { uid: peer.uid.as_raw(), gid: peer.gid.as_raw(), groups, source: Source::Kernel })
    }

    /// The key's holder acts as root, and so can start no program in another user's name.
    pub(crate) fn with_admin_key() -> Self {
        Self { uid: 0, gid: 0, groups: Vec::new(), source: Source::AdminKey }
    }

    /// Certificates do not tell capitals from small letters.
    pub fn claimed_by(self, node: &str) -> Self {
        Self { source: Source::Claimed(node.to_ascii_lowercase()), ..self }
    }

    /// The node on whose word it is known, if any.
    pub fn peer(&self) -> Option<&str> {
        match &self.source {
            Source::Claimed(node) | Source::Peer(node) => Some(node),
            Source::Kernel | Source::AdminKey => None,
        }
    }

    pub(crate) fn is_among(&self, list: &[Who]) -> bool {
        list.iter().any(|who| match *who {
            Who::Everyone => true,
            Who::User(uid) => uid == self.uid,
            Who::Group(gid) => gid == self.gid || self.groups.contains(&gid),
        })
    }
}

impl Users {
    pub fn is_admin(&self, user: &Owner) -> bool {
        match user.source {
            Source::Kernel => self.lists_as_admin(user),
            Source::AdminKey => true,
            // A peer that may start programs as root, or as the node's user, could replace the node.
            Source::Peer(_) if self.allow_root => self.lists_as_admin(user),
            Source::Peer(_) => user.uid != 0 && user.uid == geteuid().as_raw(),
            Source::Claimed(_) => false,
        }
    }

    fn lists_as_admin(&self, user: &Owner) -> bool {
        user.uid == 0 || user.is_among(&self.admins) || user.uid == geteuid().as_raw()
    }

    pub(crate) fn quota_of(&self, user: &Owner) -> Option<Quota> {
        (!self.is_admin(user)).then_some(self.quota)
    }

    pub(crate) fn warrant_for(&self, user: &Owner, cgroup: Cgroup) -> Warrant {
        Warrant { owner: user.clone(), quota: self.quota_of(user), cgroup: cgroup.into() }
    }

    pub fn account_of(&self, user: &Owner) -> Account {
        match user.uid {
            _ if self.is_admin(user) => Account::UNLIMITED,
            0 => ROOT_OF_A_PEER,
            uid => Account(uid),
        }
    }

    pub fn check_admits(&self, user: &Owner) -> Result<(), String> {
        let (uid, is_named) = (user.uid, self.admitted.contains(&Who::User(user.uid)));
        match user.source {
            _ if self.is_admin(user) => Ok(()),
            Source::Claimed(_) => Err(format!("user {uid} has not been looked up")),
            Source::Peer(_) if uid == 0 || (uid < SYSTEM_IDS_BELOW && !is_named) => {
                Err(format!("{NOT_ON_A_PEERS_WORD}, such as user {uid}"))
            }
            _ if user.is_among(&self.admitted) => Ok(()),
            _ => Err(format!("user {uid} {NOT_LISTED}; its `--users` says who may")),
        }
    }

    /// Whether a process that runs only inside the node may be here. Only administrators launch those,
    /// so one comes in on a peer's word for an administrator too, but with a user's rights and quotas.
    pub(crate) fn check_hosts(&self, user: &Owner) -> Result<(), String> {
        let is_an_admins = matches!(user.source, Source::Peer(_)) && self.lists_as_admin(user);
        if is_an_admins { Ok(()) } else { self.check_admits(user) }
    }

    /// Whether a program of the operating system may run here for this user.
    pub(crate) fn check_runs(&self, user: &Owner) -> Result<(), String> {
        if user.uid == 0 && !self.allow_root {
            return Err(format!("{NOT_AS_ROOT}; be another user, or give the node `--allow-root`"));
        }
        self.check_admits(user)
    }
}

/// Whether a node's reason for refusing a process is one of `Users::check_runs`, and so will not pass by itself.
pub fn is_unwelcome(why: &str) -> bool {
    [NOT_LISTED, NOT_ON_A_PEERS_WORD, NOT_AS_ROOT].iter().any(|it| why.contains(it))
}

impl FromStr for Who {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.strip_prefix('@') {
            _ if text == "everyone" => Ok(Self::Everyone),
            Some(gid) => gid.parse().map(Self::Group),
            None => text.parse().map(Self::User),
        }
    }
}

impl fmt::Display for Who {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Everyone => f.write_str("everyone"),
            Self::User(uid) => write!(f, "{uid}"),
            Self::Group(gid) => write!(f, "@{gid}"),
        }
    }
}

pub const REASON_CHARS_MAX: usize = 1000;

/// A user's words go to the log and to administrators' terminals, so they lose their control characters.
pub fn visible(text: &str, chars_max: usize) -> String {
    text.chars()
        .take(chars_max)
        .map(|it| if it.is_control() || it.is_whitespace() { ' ' } else { it })
        .collect()
}
