//! The plain values that calls take and return.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Endpoint;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read = 0,
    Write = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    Bytes = 0,
    /// Each `receive` returns one write.
    Messages = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interest {
    /// A read or an accept would not wait, unless another sharer gets there first.
    Readable = 0,
    /// A write would be sent, or fail, at once.
    Writable = 1,
    /// The endpoint's [`Status`] shows a loss.
    Loss = 2,
    /// Its [`Status`] shows that a node does not answer.
    Unreachable = 4,
    /// Its [`Status`] does not show that: the node answers again, or has been lost.
    Reachable = 5,
}

/// A process, wherever it runs. It prints as `driftline ps --json` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessId(pub(crate) u64, pub(crate) u64);

impl ProcessId {
    /// The node on which it began, and its serial number there.
    pub fn numbers(self) -> (u64, u64) {
        (self.0, self.1)
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{}", self.0, self.1)
    }
}

#[derive(Debug)]
pub struct Message {
    pub data: Bytes,
    /// What the writer sent along with the first byte.
    pub passed: Vec<Endpoint>,
}

/// Bytes that were granted to a reader that was then lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetAside {
    pub data: Bytes,
    /// That reader may have had them.
    pub maybe_delivered: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// An upper bound on how many writers of the stream that this endpoint reads were lost: one that
    /// was being opened or duplicated as its node died counts too. It is at least one for a
    /// sharer that was paused or cut off for too long, whose reads may still get saved bytes.
    pub writers_lost: u64,
    /// How many reads' worth of bytes have ever been set aside; see `Stream::recover`.
    pub set_aside: u64,
    /// This endpoint lost touch with the stream that it reads, for good.
    pub reading_lost: bool,
    /// This endpoint lost touch with the stream that it writes, or its last reader was lost.
    pub writing_lost: bool,
    /// The last reader of the stream that this endpoint writes has closed it.
    pub broken: bool,
    /// A node that the stream depends on has not answered for over 4 s. That is no loss. Calls wait or time
    /// out meanwhile, and the stream goes on if the node answers before the cluster's `give-up`.
    pub unreachable: bool,
}
