//! A node's leaving of its work, so that it can be switched off and nothing be harmed.
//!
//! The driver moves the processes. All else follows from the roster, where the others read that this
//! node is draining: they take their mirrors, their matchmakers and their directory entries elsewhere. The
//! node is drained once a sweep finds none of what is counted here.

use serde::{Deserialize, Serialize};

/// All that would be missed if this node died now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub processes: u64,
    /// Moves whose other side may not know how they ended count too.
    pub moves: u64,
    pub inboxes: u64,
    /// References that no process holds: the outboxes of closed writers, and the ends that lie in messages.
    pub references: u64,
    pub mirrors: u64,
    /// Acceptors, and matchmakers at which one is signed in.
    pub matchmakers: u64,
    pub directory_entries: u64,
    pub names: u64,
    /// The roster does not say yet that this node is draining.
    pub unannounced: bool,
    /// Inboxes and references that have left, whose other ends may still ask here where they went.
    pub forwards: u64,
    pub relaying: Relaying,
}

/// What this node carries for other nodes that have no direct path. Only the driver knows of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relaying {
    pub links: u64,
    /// Two nodes may be proving through this one that they are in touch.
    pub heartbeats: bool,
}
