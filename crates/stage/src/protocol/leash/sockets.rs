//! What a stage's two halves tell each other about its program's sockets.

use std::collections::BTreeSet;

use driftline_codec::New;
use driftline_service::door::offer::Peers;
use serde::{Deserialize, Serialize};

use crate::sockets::socket_calls::Ends;

/// A stage's own number for one of its carried connections.
pub(crate) type RelayId = u64;
/// The longest message that a relay carries.
pub(crate) const MESSAGE_BYTES_MAX: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum SocketOrder {
    /// Comes before that `Dump`, with a parcel of the far ends of `relays`. It also has the relay for each
    /// socket that an anchor is ready for, by its inode. Answered by `Returned`.
    Lend { attempt: u64, relays: Vec<RelayId>, anchored: Vec<(u64, RelayId)> },
    /// The node has closed the far end of a Unix socket, and means it.
    Close { relay: RelayId, is_reset: bool },
    /// The peer of this Unix connection reads no more, so the program's sends are to fail.
    Refuse { relay: RelayId },
    /// Answered by `Census`.
    Census { of_connections: bool },
    /// As `ToWarden::Vouch`, for all the connections that the program has closed so far.
    Vouch,
    /// To the program, at the plan's Unix path with this place. Answered by `Joined` or `NotDialled`.
    Dial { path: usize },
    /// To the program, at its port. Answered by `Dialled`, or by the connection's fate.
    DialPort { relay: RelayId, peers: Peers },
    /// The connection is to be withdrawn, unless the program has accepted it.
    Recall { relay: RelayId },
    /// The node is behind with these connections. Answered by `Closed`, if the program has ended any.
    FindClosed(New<51>, Vec<(RelayId, Ends)>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SocketNews {
    /// Brings a parcel with a far end for each.
    Made(Vec<RelayId>),
    /// That dump is postponed until these have an anchor. Brings a parcel of them.
    Unanchored {
        attempt: u64,
        sockets: Unanchored,
    },
    /// Comes before `Dumped`. The program no longer has the sockets of `closed`. Of each one that is anchored,
    /// so many unread bytes have been `copied`.
    Saved {
        attempt: u64,
        closed: Vec<RelayId>,
        copied: Vec<usize>,
    },
    Returned,
    /// The program listens at its port.
    Listening,
    /// Brings the far end.
    Dialled {
        relay: RelayId,
    },
    Fates(Vec<(RelayId, Fate)>),
    /// The program listens at the plan's Unix path with this place.
    Serving {
        path: usize,
    },
    /// It has connected to that path, or has been dialled there. Brings the far end.
    Joined {
        path: usize,
        relay: RelayId,
    },
    NotDialled {
        path: usize,
        is_full: bool,
    },
    /// One of the program's processes has, and its connections may only seem to have ended cleanly.
    /// Living processes have these.
    Crashed(Connections),
    /// A process of a server is about to exit with a failure, and no other has these.
    Abandoned(Connections),
    /// Processes have failed as the last to have the connections whose far ends have these cookies.
    Failed {
        far_ends: BTreeSet<u64>,
    },
    Vouched,
    /// Where the program still listens. It `is_idle` if that was asked, and it has no connection at its port.
    Census {
        /// By their places among the plan's.
        paths: Vec<usize>,
        is_at_port: bool,
        is_idle: bool,
    },
    /// The program has been killed, since it would have taken the loss of this peer for a clean end.
    Killed {
        peer: String,
    },
    /// As `Vouched`, for ends that the node has yet to read.
    Closed(New<51>, Vec<RelayId>),
}

/// The program's ends of some TCP connections.
pub(crate) type Connections = BTreeSet<Ends>;

/// What has become of a connection that was to be dialled at a server's port.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// With `TCP_DEFER_ACCEPT`, it reaches the backlog only with its first byte.
    Deferred,
    /// It is in the backlog, and the program seems too busy to accept it.
    Overdue,
    Accepted,
    /// The program has not accepted it, and cannot unless it is dialled again.
    Withdrawn,
    /// The program listens, and could not be dialled.
    Undialled,
}

/// The connections that a program has made on the node where it is.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unanchored {
    pub inodes: Vec<u64>,
    pub are_unix: Vec<bool>,
    /// Whether each leads to a node's socket for clients.
    pub are_to_nodes: Vec<bool>,
    /// For `ps`.
    pub summary: String,
}
