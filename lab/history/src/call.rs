//! What a process asked for and what it was told, with names in place of the bytes.

use serde::{Deserialize, Serialize};

use crate::id::{Descriptor, ListenerId, Nanos, Node, ProcessId, StreamId};
use crate::record::{Piece, Record};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Pipe,
    SocketPair {
        messages: bool,
    },
    Duplicate(Descriptor),
    /// The child holds `give` as its descriptors 0, 1, 2 and so on, and the caller no longer does.
    Spawn {
        give: Vec<Descriptor>,
    },
    /// One write is one record. A record may be written to many streams, as relays do, but to the
    /// same stream again only after a refusal. `due` and `tag` only pass through to the facts.
    Write {
        to: Descriptor,
        record: Record,
        pass: Vec<Descriptor>,
        due: Nanos,
        tag: u32,
    },
    Read {
        from: Descriptor,
        max: u32,
    },
    Recover(Descriptor),
    Shutdown(Descriptor, Direction),
    Close(Descriptor),
    Status(Descriptor),
    Wait(Vec<(Descriptor, Interest)>),
    OpenFifo {
        name: String,
        end: Direction,
    },
    BindDatagram {
        name: String,
    },
    Listen {
        name: String,
        messages: bool,
    },
    JoinListener {
        name: String,
    },
    Accept(Descriptor),
    Connect {
        name: String,
    },
    /// An outside TCP client connects to the listener `name` through the door on `door`. It makes
    /// up its own descriptor and stream ids, and records a reset as `Failure::Lost`. The checker
    /// finds the accepted socket by the first record.
    Dial {
        name: String,
        door: Node,
    },
    Exit,
    /// As `Read`, by a process that reads ahead. Its result names only the bytes that did not go back.
    Borrow {
        from: Descriptor,
        max: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Opened(Opened),
    Pair(Opened, Opened),
    Spawned(ProcessId),
    Saved {
        redirects: u32,
    },
    /// `len` bytes came, and a `Parser` made `pieces` of them.
    Data {
        len: u32,
        pieces: Vec<Piece>,
        passed: Vec<Opened>,
    },
    End,
    /// `pieces` come from a `Parser` of their own.
    SetAside {
        len: u32,
        pieces: Vec<Piece>,
        maybe_delivered: bool,
    },
    Status(Status),
    Ready(Vec<(Descriptor, Interest)>),
    /// A status that also says that a node of the stream does not answer.
    Unreachable(Status),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    pub descriptor: Descriptor,
    pub endpoint: Endpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Endpoint {
    Stream { reads: Option<StreamId>, writes: Option<StreamId> },
    Listener(ListenerId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Read,
    Write,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interest {
    Readable,
    Writable,
    Loss,
    Unreachable,
    Reachable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub writers_lost: u32,
    pub set_aside: u32,
    pub reading_lost: bool,
    pub writing_lost: bool,
    pub broken: bool,
}

/// Why a call failed. Only `Unknown` leaves it open whether the call had an effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    BadDescriptor,
    Busy,
    NoSuchProcess,
    TooLarge,
    Invalid,
    WouldBlock,
    TimedOut,
    Cancelled,
    EarlierRefused,
    Overloaded,
    BrokenPipe,
    Lost,
    Unknown,
    WriterLost,
    NameInUse,
    NoSuchName,
    WrongKind,
    ConnectionRefused,
    BacklogFull,
    ArbiterUnavailable,
    CutOff,
    /// A duplicate is refused, since its stream finds no node for a copy.
    NoSecondNode,
    /// `WriterLost` stands for any error before the end. These two say which.
    LostWriter,
    Skipped,
}

impl Request {
    /// The cluster-wide name that it uses.
    pub(crate) fn name(&self) -> Option<&str> {
        match self {
            Self::OpenFifo { name, .. }
            | Self::BindDatagram { name }
            | Self::Listen { name, .. }
            | Self::JoinListener { name }
            | Self::Connect { name }
            | Self::Dial { name, .. } => Some(name),
            _ => None,
        }
    }
}

impl Failure {
    /// Whether it says that the other end, or the way to it, is gone without an orderly close.
    pub(crate) fn is_loss(self) -> bool {
        matches!(self, Self::Lost | Self::Unknown | Self::WriterLost | Self::CutOff)
    }
}
