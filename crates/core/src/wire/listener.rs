//! Among the backlogs, the home and the stations of a listener.

use serde::{Deserialize, Serialize};

use crate::id::{InboxId, NodeId};
use crate::time::Time;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Matching {
    Home(ToHome),
    Station(ToStation),
    /// A claim is named by the inbox that the claimant will read if it is granted.
    Claim {
        station: NodeId,
        inbox: InboxId,
        stamp: Time,
    },
    Report(Report),
}

/// Word that a connection waits on `connector`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lead {
    pub connector: NodeId,
    /// When it said so, on its own clock. A claim quotes this, which bounds the claim's age.
    pub stamp: Time,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToHome {
    /// `as_of` is when the sender last had a sharer. One that is `watching` is due a `Pending`.
    SignIn {
        watching: bool,
        as_of: Time,
    },
    SignOut,
    Claim(InboxId),
    /// Answered only if the claim has not been passed on.
    Recall(InboxId),
    /// One more connection waits, or this many in all.
    Seek {
        waiting: Option<u32>,
        stamp: Time,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToStation {
    SignedIn,
    Pending,
    Passed {
        claim: InboxId,
        lead: Lead,
    },
    /// Answers a claim with the inbox that the connector reads, or with nothing if it is turned down.
    Answer {
        claim: InboxId,
        granted: Option<InboxId>,
    },
}

/// The home's answer to a seek that must wait.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    Busy { as_of: Time },
    Nobody,
}

impl Matching {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Home(ToHome::SignIn { .. }) => "sign-in",
            Self::Home(ToHome::SignOut) => "sign-out",
            Self::Home(ToHome::Seek { .. }) => "seek",
            Self::Home(ToHome::Claim(_)) => "park-claim",
            Self::Home(ToHome::Recall(_)) => "recall",
            Self::Station(ToStation::SignedIn) => "signed-in",
            Self::Station(ToStation::Pending) => "pending",
            Self::Station(ToStation::Passed { .. }) => "claim-passed",
            Self::Station(ToStation::Answer { .. }) => "connection-answer",
            Self::Claim { .. } => "connection-claim",
            Self::Report(_) => "report",
        }
    }
}
