//! What a node says of a process that it knows cannot leave.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub cause: PinCause,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PinCause {
    /// The way that it was started, or what it has left running.
    Line,
    /// It could not be saved, when that was last tried.
    Program,
    /// Its allocation has no other node, or none has taken it in this drain.
    Targets,
    /// It has an [`Anchor`](crate::program::Anchor), and its node is being drained.
    Anchor,
}

impl PinCause {
    pub const ALL: [Self; 4] = [Self::Line, Self::Program, Self::Targets, Self::Anchor];

    pub fn name(self) -> &'static str {
        match self {
            Self::Line => "line",
            Self::Program => "program",
            Self::Targets => "targets",
            Self::Anchor => "anchor",
        }
    }
}
