//! Among the backlogs, the matchmakers and the acceptors of a listener.

use serde::{Deserialize, Serialize};

use crate::budget::Account;
use crate::id::{InboxId, NodeId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Matching {
    Matchmaker(ToMatchmaker),
    Acceptor(ToAcceptor),
    /// A claim is named by the inbox that the claimant will read if it gets a connection.
    Claim {
        inbox: InboxId,
    },
    /// Whether the connection that was offered for that claim has been accepted.
    Verdict {
        claim: InboxId,
        accepted: bool,
    },
    Report(Report),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToMatchmaker {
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
pub(crate) enum ToAcceptor {
    SignedIn,
    /// A connection waits on that node.
    Wake {
        connector: NodeId,
    },
    /// Answers a claim with the inbox that the connector would read and the connector's account, or
    /// with nothing if no connection waits.
    Answer {
        claim: InboxId,
        offer: Option<(InboxId, Account)>,
        /// More connections wait.
        more: bool,
    },
    /// A sharer has left the sender for the receiver. The sender stays signed in until `TakenOver`.
    HandedOn,
    TakenOver,
}

/// A matchmaker's answer to a seek.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The seek's, or zero if a woken acceptor has turned out to be busy.
    pub number: u64,
    pub woke: bool,
    pub sharers: Sharers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sharers {
    /// One of the nodes that are signed in, so that the connector can tell when it is lost.
    On(NodeId),
    /// The number changes if any acceptor signs in meanwhile.
    Nobody(u64),
}

impl Matching {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Matchmaker(ToMatchmaker::SignIn { .. }) => "sign-in",
            Self::Matchmaker(ToMatchmaker::SignOut) => "sign-out",
            Self::Matchmaker(ToMatchmaker::Seek { .. }) => "seek",
            Self::Matchmaker(ToMatchmaker::Engaged { .. }) => "engaged",
            Self::Acceptor(ToAcceptor::SignedIn) => "signed-in",
            Self::Acceptor(ToAcceptor::Wake { .. }) => "wake-sharer",
            Self::Acceptor(ToAcceptor::HandedOn) => "handed-on",
            Self::Acceptor(ToAcceptor::TakenOver) => "taken-over",
            Self::Acceptor(ToAcceptor::Answer { .. }) => "connection-answer",
            Self::Claim { .. } => "connection-claim",
            Self::Verdict { .. } => "connection-verdict",
            Self::Report(_) => "report",
        }
    }
}
