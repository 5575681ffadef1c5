//! What a control client says of a process: how to start it, what pins it, and who may manage it.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A program that has not started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    /// One of the kinds that the node has registered.
    pub kind: String,
    /// What `ps` shows.
    pub command: String,
    /// Only programs of that kind can read them.
    pub arguments: Bytes,
}

/// Why a process cannot leave its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Anchor {
    /// It never ends by itself.
    Door,
    /// A TCP connection at a door.
    Connection,
    /// A program that has not said how to start it again.
    Client,
    /// A service's controller, which leaves by itself.
    Service,
}

/// A secret in a moving program's state, which proves that who fetches the rest of it is the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(u128);

impl Ticket {
    /// `None` if the system has no random numbers.
    pub fn draw() -> Option<Self> {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).ok().map(|()| Self(u128::from_le_bytes(bytes)))
    }
}

/// Written `everyone`, `UID` or `@GID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Who {
    Everyone,
    User(u32),
    Group(u32),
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
