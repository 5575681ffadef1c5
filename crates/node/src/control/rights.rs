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

impl Right {
    pub(crate) fn needed_for(request: &Request) -> Self {
        match *request {
            Request::Info
            | Request::Roster
            | Request::Departed
            | Request::Arbiter
            | Request::Usage => Self::Visitor,
            // Each of these brings a secret of its own.
            Request::Prove(_) | Request::Fetch { .. } => Self::Visitor,
            Request::Processes { .. } | Request::Inboxes { .. } | Request::References { .. } => {
                Self::User
            }
            // The node at the far end judges the user for itself.
            Request::Reach(_) => Self::User,
            // It reaches what the user could from a program on this machine.
            Request::OpenOwnDoor { .. } => Self::User,
            // Each user reaches only their own.
            Request::Service(_) => Self::User,
            Request::OpenInboundDoor { listen, .. } => match is_privileged(listen.port()) {
                true => Self::Admin,
                false => Self::User,
            },
            Request::Move { process, .. } | Request::Kill(process) => Self::Manager(process),
            Request::Tie(process) | Request::Share { process, .. } => Self::Owner(process),
            // These run inside the node, or reach the network in its name.
            Request::Launch(_) | Request::Message { .. } | Request::OpenOutboundDoor { .. } => {
                Self::Admin
            }
            Request::Cordon | Request::Drain { .. } | Request::Uncordon | Request::DrainReport => {
                Self::Admin
            }
            Request::Subscribe | Request::Stop | Request::KillFrom(_) | Request::TryMove { .. } => {
                Self::Admin
            }
        }
    }
}
