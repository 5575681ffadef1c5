//! Between the holder of an inbox and its mirrors.

use serde::{Deserialize, Serialize};

use super::{Address, Ticket};
use crate::id::NodeId;
use crate::inbox::{Command, Ledger, Order};
use crate::time::Time;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToMirror {
    Seed(Box<Seed>),
    Feed(Feed),
    /// The swap: the receiver holds the inbox now, and the sender is one of its standbys.
    Handover(Handover),
    Dismiss,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seed {
    pub address: Address,
    pub index: u64,
    pub ledger: Ledger,
    pub standby: bool,
    pub stamp: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Feed {
    pub address: Address,
    /// How many commands came before these.
    pub after: u64,
    pub commands: Vec<Command>,
    /// When each seat was last in touch, so that deadlines survive a failover. Only in a pulse.
    pub in_touch: Vec<Time>,
    /// Asks a standby to promise that it will never take over.
    pub demote: bool,
    pub stamp: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub address: Address,
    pub index: u64,
    pub standbys: Vec<(NodeId, Ticket)>,
    pub declined: Order,
    pub in_touch: Vec<Time>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToHolder {
    /// Answers an offer, with its stamp.
    Ticket {
        echo: Time,
    },
    Fed(Fed),
    /// This node has no such mirror, having given up on a holder that was silent.
    Gone,
    /// A plain mirror has not been fed for long, and asks whether it is still wanted.
    Idle,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fed {
    pub index: u64,
    /// The stamp of the feed that this answers, and so on the receiver's clock.
    pub echo: Time,
    pub standing: Standing,
    /// The mirror's node is over its budget.
    pub tight: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It will never take over.
    Plain,
    Standby,
    /// It has asked the arbiter and may have won, so it cannot be demoted.
    Asked,
}

impl ToMirror {
    pub(super) fn payload_bytes(&self) -> usize {
        match self {
            Self::Seed(seed) => seed.ledger.bytes() as usize,
            Self::Feed(feed) => feed.commands.iter().map(Command::payload_bytes).sum(),
            Self::Handover(_) | Self::Dismiss => 0,
        }
    }

    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Seed(_) => "seed",
            Self::Feed(_) => "feed",
            Self::Handover(_) => "handover",
            Self::Dismiss => "dismiss",
        }
    }
}
