//! Among the backlogs, the desks and the stations of a listener.

use serde::{Deserialize, Serialize};

use crate::budget::Account;
use crate::id::{InboxId, NodeId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Matching {
    Desk(ToDesk),
    Station(ToStation),
    /// A claim is named by the inbox that the claimant will read if it is granted.
    Claim {
        inbox: InboxId,
    },
    /// The claimant takes its claim back, and will never make that inbox. Answered by `Withdrawn`.
    Withdraw {
        inbox: InboxId,
    },
    Report(Report),
    /// Answered by `Waiting`.
    AskWaiting,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToDesk {
    SignIn {
        idle: bool,
    },
    SignOut,
    /// The report quotes `number`.
    Seek {
        waiting: u32,
        number: u64,
    },
    /// Answers a wake when no sharer is idle after all.
    Engaged {
        connector: NodeId,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToStation {
    SignedIn,
    /// A connection waits on that node.
    Wake {
        connector: NodeId,
    },
    /// Answers a claim with the inbox that the connector reads and the connector's account, or with
    /// nothing if it is turned down.
    Answer {
        claim: InboxId,
        granted: Option<(InboxId, Account)>,
        /// More connections wait.
        more: bool,
    },
    Withdrawn {
        claim: InboxId,
    },
    /// Whether a connection waits on the sender.
    Waiting(bool),
    /// A sharer has left the sender for the receiver. The sender stays signed in until `TakenOver`.
    HandedOn,
    TakenOver,
}

/// A desk's answer to a seek.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The seek's, or zero if a woken station has turned out to be busy.
    pub number: u64,
    pub woke: bool,
    pub sharers: Sharers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sharers {
    /// One of the nodes that are signed in, so that the connector can tell when it is lost.
    On(NodeId),
    /// The number changes if any station signs in meanwhile.
    Nobody(u64),
}

impl Matching {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Desk(ToDesk::SignIn { .. }) => "sign-in",
            Self::Desk(ToDesk::SignOut) => "sign-out",
            Self::Desk(ToDesk::Seek { .. }) => "seek",
            Self::Desk(ToDesk::Engaged { .. }) => "engaged",
            Self::Station(ToStation::SignedIn) => "signed-in",
            Self::Station(ToStation::Wake { .. }) => "wake-sharer",
            Self::Station(ToStation::HandedOn) => "handed-on",
            Self::Station(ToStation::TakenOver) => "taken-over",
            Self::Station(ToStation::Answer { .. }) => "connection-answer",
            Self::Claim { .. } => "connection-claim",
            Self::Withdraw { .. } => "connection-withdraw",
            Self::Station(ToStation::Withdrawn { .. }) => "connection-withdrawn",
            Self::AskWaiting => "connection-question",
            Self::Station(ToStation::Waiting(_)) => "connection-waiting",
            Self::Report(_) => "report",
        }
    }
}
