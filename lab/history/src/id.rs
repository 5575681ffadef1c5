//! The history's own plain names for things.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An instant or a length of time. All instants in a history are on one clock.
pub type Nanos = u64;

/// A node's number. A restarted node keeps it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Node(pub u32);

impl Node {
    /// Where the harness and outside TCP clients run. No fault reaches it.
    pub const OUTSIDE: Node = Node(u32::MAX);
}

/// A process's own number for an endpoint. It survives moves and is never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Descriptor(pub u64);

macro_rules! identifiers {
    ($($(#[$doc:meta])* $name:ident $prefix:literal,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            /// The name for the `serial`th identifier that `maker` made.
            pub fn of(maker: u64, serial: u64) -> Self {
                Self(fold(maker, serial))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}{:x}-{}", $prefix, self.0 >> 32, self.0 as u32)
            }
        }
    )*};
}

identifiers! {
    /// A process, wherever it runs.
    ProcessId "p",
    /// A pipe, or one direction of a socket.
    StreamId "s",
    /// A listener, with all its sharers.
    ListenerId "l",
    /// One attempt to move a process.
    MoveId "m",
}

/// Small makers stay readable. Others are scattered, so that among 2,000 makers of a million
/// identifiers each, two names collide about once in five million runs.
fn fold(maker: u64, serial: u64) -> u64 {
    let base = if maker >> 32 == 0 { maker << 32 } else { crate::record::scramble(maker) };
    base.wrapping_add(serial)
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::OUTSIDE { f.write_str("outside") } else { write!(f, "n{}", self.0) }
    }
}

impl fmt::Debug for Descriptor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "d{}", self.0)
    }
}
