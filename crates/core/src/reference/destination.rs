//! A sharer moves only after every copy of its stream has its destination.
//!
//! The copies keep saved bytes for a reader until the nodes that it may be on have restarted. If it could
//! move unrecorded, the restart of its source would pass for its death.

use crate::id::{MoveId, NodeId};
use crate::wire::ToInbox;

/// The target of a move that a reader's process has begun.
#[derive(Debug)]
pub(super) struct Destination {
    pub id: MoveId,
    pub node: NodeId,
    pub record: Record,
}

/// Whether the copies have the destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Record {
    Awaited,
    Made,
    /// The reader has looked for its stream, and has reached no copy.
    OutOfReach,
}

impl Destination {
    /// What the holder is to be told, in each attachment until it has answered.
    pub fn word(&self) -> Option<ToInbox> {
        let word = ToInbox::Destination { node: Some(self.node), serial: self.id.0.serial };
        (self.record != Record::Made).then_some(word)
    }
}
