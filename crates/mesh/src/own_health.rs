//! What a sweep knows of its own node, and takes into account for every peer.

use crate::driver::NodeId;
use crate::time::Time;

/// How this node itself is doing.
#[derive(Clone, Copy)]
pub(crate) struct OwnHealth {
    pub give_up: std::time::Duration,
    /// The main loop has lagged for a while, so datagrams are probably late too.
    pub is_overloaded: bool,
    /// The heartbeat thread has lately been short of a core too, or most of its witnesses have, and
    /// answers have come late.
    pub is_swamped: bool,
    /// When heartbeat threads were last seen to stand still on a machine that others share.
    pub starved: Time,
    /// The main loop has lagged within the last second.
    pub has_lagged: bool,
    /// Its links have lately overrun a queue, and when they last did.
    pub is_overrun: bool,
    pub overrun: Time,
    /// Paths that work have lost several packets, and so many that a verdict must await its appeal.
    pub may_be_lossy: bool,
    pub is_lossy: bool,
    /// The latest of its knocks to come back did so by TCP.
    pub lacks_udp: bool,
    /// Its network has a deep queue that is full.
    pub is_narrow: bool,
    /// That queue still delivers, but too late for any heartbeat to count.
    pub is_backlogged: bool,
    pub has_witness: bool,
    /// No node at all has answered lately.
    pub is_isolated: bool,
    /// No node at all seems to be silent. It is worked out only if some peer is out of step.
    pub is_calm: bool,
    /// Some peer `is_stuck_alive`.
    pub has_stuck_link: bool,
    /// The relay of a detour which has lately been opened, to any peer.
    pub relay: Option<NodeId>,
    /// When most hubs were last reached, if they answer for this node's paths.
    pub hubs_reached: Option<Time>,
}
