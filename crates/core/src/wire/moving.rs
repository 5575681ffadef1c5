//! Between the source and the target of a move.

use bytes::Bytes;
use driftline_codec::Since;
use serde::{Deserialize, Serialize};

use super::cargo::Cargo;
use super::mirror::Ticket;
use crate::arbiter::Question;
use crate::budget::Account;
use crate::call::MoveRefusal;
use crate::id::{NodeId, ProcessId, ReferenceId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToTarget {
    /// `peers` are the nodes that the process shares a stream with.
    Reserve {
        process: ProcessId,
        account: Account,
        bytes: u64,
        references: u64,
        peers: Vec<NodeId>,
        /// Where other ends of its streams are just now moving from the same source.
        companions: Vec<NodeId>,
        /// The source may seal without waiting for `Ready`.
        seals_early: bool,
        /// See `Input::Move`.
        #[serde(with = "Since::<51>")]
        passes_cordon: bool,
    },
    Forerunner(Bytes),
    State(Bytes),
    Seal(Box<Seal>),
    Commit,
    /// The source runs the process, or is sure to.
    Abort,
    /// The source has asked the arbiter, and would as gladly settle it by agreement.
    Doubt,
    /// Follows the commit: the source has lost this node, which shares a stream with the process.
    PeerLost(NodeId),
    /// Follows the commit.
    StreamLost(LastReceipt),
}

/// What `holder` told a writer of the loss of its stream, while that writer was sealed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LastReceipt {
    pub holder: NodeId,
    pub writer: ReferenceId,
    pub saved: u64,
    pub released: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    pub ticket: Ticket,
    pub question: Question,
    pub cargo: Cargo,
    /// The process has news of a loss waiting.
    pub urgent: bool,
    /// The nodes of the other ends, as far as the source reaches them.
    pub peers: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToSource {
    Ticket(Ticket),
    /// The forerunner is ready for the state.
    Approached,
    /// The process may have written on since the reservation. Its seal may hold `room` bytes at most.
    Ready {
        room: u64,
    },
    Refuse(MoveRefusal),
    Prepared,
    /// The target has no copy of the process and never will run it, for this reason.
    Yield(MoveRefusal),
    /// Answers a doubt. The target is prepared, and stays so whatever the arbiter says, until the
    /// source commits or aborts.
    Holding,
    /// The target runs the process, by the arbiter's verdict.
    Taken,
    /// `attached` is false if a reference has ended without attaching from the target, or waits for a verdict.
    Settled {
        attached: bool,
    },
}

impl ToTarget {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Reserve { .. } => "reserve",
            Self::Forerunner(_) => "forerunner",
            Self::State(_) => "state",
            Self::Seal(_) => "seal",
            Self::Commit => "commit",
            Self::Abort => "abort",
            Self::Doubt => "doubt",
            Self::PeerLost(_) => "peer-lost",
            Self::StreamLost(_) => "stream-lost",
        }
    }
}

impl ToSource {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Ticket(_) => "ticket",
            Self::Approached => "approached",
            Self::Ready { .. } => "ready",
            Self::Refuse(_) => "refuse",
            Self::Prepared => "prepared",
            Self::Yield(_) => "yield",
            Self::Holding => "holding",
            Self::Taken => "taken",
            Self::Settled { .. } => "settled",
        }
    }
}
