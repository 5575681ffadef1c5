//! Cluster-wide identifiers. None is ever reused, so a late message cannot reach a stranger.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One run of one daemon. The driver draws it afresh at every start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// The `serial`th identifier that the node `birth` made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    pub birth: NodeId,
    pub serial: u64,
}

/// The text was not of the form that `Display` prints.
#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not an identifier; those look like 9f3a60c1d2e4b587-12")]
pub struct ParseIdError(String);

macro_rules! identifiers {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub Id);

        impl From<Id> for $name {
            fn from(id: Id) -> Self {
                Self(id)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;
            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                text.parse().map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({})", stringify!($name), self.0)
            }
        }
    )*};
}

identifiers! {
    /// A process, wherever it runs.
    ProcessId,
    /// A pipe, or one direction of a socket.
    InboxId,
    /// One hold on the reading or the writing end of an inbox.
    ReferenceId,
    /// A listener, which has sharers but no home.
    ListenerId,
    /// One attempt to move a process.
    MoveId,
}

impl Id {
    pub(crate) const MIN: Self = Self { birth: NodeId(0), serial: 0 };
    pub(crate) const MAX: Self = Self { birth: NodeId(u64::MAX), serial: u64::MAX };
}

impl InboxId {
    /// The identifier says so, since an end that was passed on knows nothing else of its inbox.
    pub(crate) fn has_messages(self) -> bool {
        self.0.serial.is_multiple_of(2)
    }
}

/// Makes this node's identifiers.
pub(crate) struct Mint {
    next: Id,
}

impl Mint {
    pub fn new(birth: NodeId) -> Self {
        Self { next: Id { birth, serial: 1 } }
    }

    pub fn id<T: From<Id>>(&mut self) -> T {
        Id { birth: self.next.birth, serial: self.serial() }.into()
    }

    pub fn inbox(&mut self, has_messages: bool) -> InboxId {
        self.next.serial += u64::from(InboxId(self.next).has_messages() != has_messages);
        let inbox = self.id();
        self.next.serial += 2; // For its first references.
        inbox
    }

    /// A number greater than any that this node has made before.
    pub fn serial(&mut self) -> u64 {
        self.next.serial += 1;
        self.next.serial - 1
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NodeId({self})")
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.birth, self.serial)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Id {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let parse = || {
            let (birth, serial) = text.split_once('-')?;
            let birth = NodeId(u64::from_str_radix(birth, 16).ok()?);
            Some(Self { birth, serial: serial.parse().ok()? })
        };
        parse().ok_or_else(|| ParseIdError(text.to_owned()))
    }
}
