//! Between the nodes along a trail.

use serde::{Deserialize, Serialize};

use crate::id::{InboxId, NodeId, ReferenceId};
use crate::stream::{Address, Party};

/// Asks whether anybody can still need a trail.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Review {
    pub trail: Trail,
    /// How far it has been followed.
    pub lead: Lead,
}

/// Names a trail to the node that keeps it. A number is a place in the table of that kind.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Trail {
    Inbox(u64),
    Reader(u64),
    /// Of an end that was read from the message of an inbox which has left the node.
    Delivery(u64),
    /// The same for an inbox that is held there.
    DeliveryFrom(InboxId, ReferenceId),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Lead {
    Inbox(InboxId, Address),
    /// With the earliest epoch that the reference can have on that node.
    Reader(NodeId, Party),
}

impl Lead {
    pub fn node(self) -> NodeId {
        match self {
            Self::Inbox(_, Address { node, .. }) | Self::Reader(node, _) => node,
        }
    }
}
