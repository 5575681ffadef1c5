//! Between the nodes along a trail.

use serde::{Deserialize, Serialize};

use crate::id::{InboxId, NodeId};
use crate::stream::{Address, Party};

/// Asks whether anybody can still need a trail.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Review {
    /// Names the trail to the node that keeps it.
    pub place: u64,
    /// How far it has been followed.
    pub lead: Lead,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Lead {
    Inbox(InboxId, Address),
    /// With the earliest epoch that the reader can have on that node.
    Reader(NodeId, Party),
}

impl Lead {
    pub fn node(self) -> NodeId {
        match self {
            Self::Inbox(_, Address { node, .. }) | Self::Reader(node, _) => node,
        }
    }
}
