//! Who may make each control request. A new request does not compile until it is listed here.

use driftline_core::ProcessId;

use super::Request;
use crate::tcp::is_privileged;

/// Administrators may do everything.
pub(crate) enum Right {
    /// Also whoever comes through a tunnel, since the node that made it has this right itself.
    Visitor,
    /// Any user that the node admits. A listing shows each only what they may manage.
    User,
    /// The process's owner, and those with whom it is shared.
    Manager(ProcessId),
    Owner(ProcessId),
    Admin,
}

impl Request {
    pub(crate) fn right(&self) -> Right {
        match *self {
            Self::Info
            | Self::Roster
            | Self::Departed
            | Self::Departures
            | Self::Arbiter
            | Self::Usage => Right::Visitor,
            // Each of these brings a secret of its own.
            Self::Prove(_) | Self::Fetch { .. } => Right::Visitor,
            // The daemon goes on to check which node has sent it.
            Self::Namesake(_) => Right::Visitor,
            Self::Processes { .. } | Self::Inboxes { .. } | Self::References { .. } => Right::User,
            Self::Load { .. } | Self::Locate(_) => Right::User,
            // The node at the far end judges the user for itself.
            Self::Reach(_) | Self::Pass(_) => Right::User,
            Self::OpenInboundDoor { listen, .. } if is_privileged(listen.port()) => Right::Admin,
            Self::OpenInboundDoor { .. } => Right::User,
            // The daemon goes on to check whose the service is.
            Self::Service(_) => Right::User,
            Self::Move { process, .. } | Self::Kill(process) => Right::Manager(process),
            Self::Share { process, .. } => Right::Owner(process),
            // These run inside the node, or reach the network in its name.
            Self::Launch(_) | Self::Message { .. } | Self::OpenOutboundDoor { .. } => Right::Admin,
            Self::Cordon | Self::Drain { .. } | Self::Uncordon | Self::DrainReport => Right::Admin,
            Self::CordonForDrain | Self::DrainWithin { .. } | Self::ReopenRegister => Right::Admin,
            Self::RaiseProtocol | Self::Upgrade | Self::SetUpgrade(_) => Right::Admin,
            Self::ForRestart(..) => Right::Admin,
            Self::Missed | Self::DeclareDead(_) | Self::KillHereFrom(_) => Right::Admin,
            Self::Subscribe | Self::Stop | Self::KillFrom(_) | Self::TryMove { .. } => Right::Admin,
        }
    }
}
