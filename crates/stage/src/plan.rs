//! What a stage and the client that launched it tell each other, encoded with postcard.

use std::ffi::OsString;
use std::time::Duration;

use driftline_core::NodeId;
use serde::{Deserialize, Serialize};

/// What to run. The stage is given, in this order: a socket of messages for [`Order`]s and
/// [`Report`]s, its standard error, its input and, unless that is a listener, its output.
/// It kills the program if the socket ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub program: OsString,
    pub arguments: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub directory: OsString,
    pub umask: u32,
    pub input: Input,
    /// Plain kernel pipes everywhere, so that a write returns before it is saved.
    pub buffered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// Nobody else reads it, so the stage may read ahead.
    Own,
    Shared,
    /// The program runs once for each connection, which is its input and its output.
    Listener,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    Signal(i32),
    /// Answered by `Here` or `Stayed`, unless the program ends first.
    Move(NodeId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// It has started on this node or, if it was frozen, arrived. The time spans two nodes' clocks.
    Here {
        node: NodeId,
        name: String,
        frozen: Option<Duration>,
    },
    Leaving,
    /// The move is off; with the reason, if the client had ordered it.
    Stayed(Option<String>),
    /// Bytes may be missing, in the way that this says.
    Loss(String),
    /// The program could not be run. Like `Exited`, it is the last.
    Failed(String),
    /// All that it wrote is saved. A signal counts as 128 more than its number.
    Exited(u8),
}
