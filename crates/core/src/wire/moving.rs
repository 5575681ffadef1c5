//! Between the source and the target of a move.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Ticket;
use crate::budget::Account;
use crate::call::MoveRefusal;
use crate::id::{InboxId, NodeId, ProcessId};
use crate::moving::Cargo;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToTarget {
    /// `peers` are the nodes that the process shares a stream with.
    Reserve {
        process: ProcessId,
        account: Account,
        bytes: u64,
        references: u64,
        peers: Vec<NodeId>,
    },
    /// The inboxes that are to come along. A writer that was pushed can be there before the seal.
    Expect(Vec<InboxId>),
    State(Bytes),
    /// The source has given the process up for good.
    Seal(Box<Seal>),
    /// The source runs the process, or is sure to.
    Abort,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    pub ticket: Ticket,
    pub cargo: Cargo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToSource {
    Ticket(Ticket),
    Ready,
    Refuse(MoveRefusal),
    /// `attached` is false if a reference ended without attaching from the target.
    Settled {
        attached: bool,
    },
}

impl ToTarget {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Reserve { .. } => "reserve",
            Self::State(_) => "state",
            Self::Seal(_) => "seal",
            Self::Expect(_) => "expect",
            Self::Abort => "abort",
        }
    }
}

impl ToSource {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Ticket(_) => "ticket",
            Self::Ready => "ready",
            Self::Refuse(_) => "refuse",
            Self::Settled { .. } => "settled",
        }
    }
}
