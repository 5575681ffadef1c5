//! Among the backlogs, the desks and the stations of a listener.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::{InboxId, NodeId};
use crate::limits::DEADLINE;
use crate::time::Time;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Matching {
    Desk(ToDesk),
    Station(ToStation),
    /// A claim is named by the inbox that the claimant will read if it is granted.
    Claim {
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
    /// For how long desks and stations have held it since, which needs nobody else's clock.
    pub age: Duration,
}

impl Lead {
    pub fn new(connector: NodeId, stamp: Time) -> Self {
        Self { connector, stamp, age: Duration::ZERO }
    }

    pub fn older(self, by: Duration) -> Self {
        Self { age: self.age.saturating_add(by).min(DEADLINE), ..self }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToDesk {
    /// `as_of` is when the sender last had a sharer.
    SignIn {
        idle: bool,
        as_of: Time,
    },
    SignOut,
    Seek {
        waiting: u32,
        stamp: Time,
    },
    /// Answers a wake when no sharer is idle after all.
    Engaged(Lead),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ToStation {
    SignedIn,
    Wake(Lead),
    /// Answers a claim with the inbox that the connector reads, or with nothing if it is turned down.
    Answer {
        claim: InboxId,
        granted: Option<InboxId>,
        /// The stamp of a new lead, if more connections wait.
        more: Option<Time>,
    },
}

/// A desk's answer to a seek.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Report {
    Woke,
    Busy { as_of: Time },
    Nobody,
}

impl Matching {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Desk(ToDesk::SignIn { .. }) => "sign-in",
            Self::Desk(ToDesk::SignOut) => "sign-out",
            Self::Desk(ToDesk::Seek { .. }) => "seek",
            Self::Desk(ToDesk::Engaged(_)) => "engaged",
            Self::Station(ToStation::SignedIn) => "signed-in",
            Self::Station(ToStation::Wake(_)) => "wake-sharer",
            Self::Station(ToStation::Answer { .. }) => "connection-answer",
            Self::Claim { .. } => "connection-claim",
            Self::Report(_) => "report",
        }
    }
}
