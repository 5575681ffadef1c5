//! The contract between the mesh and whatever drives it.
//!
//! # Threads
//!
//! There is one [`Mesh`](crate::Mesh) for each node, behind a lock that no frame needs.
//!
//! - The **heartbeat thread** calls `set_lag`, `on_datagram` and `on_time`, and sends what
//!   `poll_datagram` returns, in the way that its [`Carriers`](crate::Carriers) choose. When `has_orders`, it wakes the main loop.
//! - The **main loop** makes every other call, and carries out what `poll_order` returns. Its calls
//!   send no datagram, except `on_carried`, but any may bring `next_deadline` forward.
//!
//! The main loop takes **one order at a time**, and gives the core the event in it, and carries out
//! the core's effects, before it takes the next. It takes all orders before it gives the core a
//! frame. If `next_deadline` is long past, the whole node may have been paused, so the main loop
//! gives the core no frame until `on_time` has been called.
//!
//! Lifelines and knocks come to the port of the links, so the main loop accepts them. From then on
//! they are the heartbeat thread's alone.
//!
//! # Links
//!
//! For each peer the link layer has a queue of frames, any number of dials, and at most one open
//! link. It moves bytes, and the mesh decides which connection is the link.
//!
//! A dialler sends a *hello* that holds the [`Epoch`] of its order. The other side reports that with
//! `on_greeting`, and on [`Order::Open`] sends a *welcome*, which the dialler reports in the same
//! way. Frames follow only `Order::Open`, so dials that cross or race lose nothing.
//!
//! A *test* comes after the TLS handshake and before any hello. The dialler sends enough padding to
//! fill a packet, and the other side answers with as much, without telling its mesh.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One run of one daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// How often two nodes have started afresh. Each side adopts the highest that it hears of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// Rises when either node gives the other up.
    pub session: u32,
    /// Rises when a link of this session ends. An epoch has one link at most.
    pub link: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    Direct,
    /// A detour: this relay splices the connection, which is encrypted from end to end.
    Via(NodeId),
}

/// A hello or a welcome has come. The connection waits for `Order::Open` or `Order::Refuse`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    pub peer: NodeId,
    /// The driver's own number for the connection.
    pub connection: u64,
    /// That of the hello, whichever side sent it.
    pub epoch: Epoch,
    pub route: Route,
    /// This node dialled, so the greeting is a welcome.
    pub dialled: bool,
    /// A test came before the hello.
    pub tested: bool,
    /// It is direct and takes TCP, though the driver would rather have a channel of datagrams.
    pub is_fallback: bool,
}

/// What the main loop is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// Dial by this route, beside any other dials to the peer, and start again after each failure,
    /// until `Open` or `Close`. If `tested`, the hello waits until a test has passed.
    Dial { peer: NodeId, route: Route, epoch: Epoch, tested: bool },
    /// This connection is the link. Welcome it if the peer dialled, drop every other dial to the
    /// peer, and send the queue. If the connection has died meanwhile, call `on_link_broken`.
    /// If `is_padded`, a packet's worth of padding goes first, and its arrival is reported with
    /// `on_link_flowing`. Frames have been stuck, and until then their clock is not set back.
    Open { peer: NodeId, connection: u64, epoch: Epoch, is_padded: bool },
    /// Drop this connection. If it was a dial of ours, that dial goes on as after any failure.
    Refuse { connection: u64 },
    /// Drop the link, the dials, the queue, and any frames that the core has not yet been given.
    /// Then give the core the event, which is `Reset` or `Lost`, if there is one.
    Close { peer: NodeId, event: Option<PeerEvent> },
    /// Give the core the event, which is neither of those.
    Report { peer: NodeId, event: PeerEvent },
    /// Give the core no frame of this peer's, until `Admit` or `release`. This node has stood still for so long
    /// that the peer may have given it up, and then the loss must come first. A `Close` drops what is held.
    Hold { peer: NodeId },
    /// Give the core the frames that have been held, ahead of any later ones.
    Admit { peer: NodeId },
    /// No node has had an answer from the peer since it went `absent`. Each repeat of a packet or a hello to it
    /// waits for as long as that has lasted, until this is taken back with `None`, or the link or the dial ends.
    Spare { peer: NodeId, absent: Option<crate::Time> },
    /// Connect by this route, once, make a test and hang up. If it passes, call `on_test_passed`.
    /// It races any earlier tests, and is dropped when the dials are.
    Test { peer: NodeId, route: Route },
    /// Send this over the open link, if there is one, ahead of the frames. The peer's link layer
    /// gives it to `on_carried`. Padding goes first if the datagram `is_padded`. Two nodes so stay in touch where datagrams alone are blocked.
    Carry { peer: NodeId, datagram: crate::Datagram },
}

/// The mesh's findings about a watched node. They come in order with that node's frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerEvent {
    /// The node has left a probe unanswered. This is only advice.
    Suspected,
    /// The node that was suspected has answered.
    Cleared,
    /// The two have been out of touch until lately, so they may give a third node different
    /// deadlines. What one of them handed to the other could be lost too early, or too late.
    OutOfStep,
    InStep,
    /// The path to the node has a full queue, so its frames may take many seconds.
    Congested,
    Uncongested,
    /// The main loop of either node was behind when the core last asked for a probe, so frames may wait long.
    Behind,
    CaughtUp,
    /// The node says that its frames for this one are stuck, so it may be about to give this one up.
    Blocked,
    Unblocked,
    /// The node has not answered for [`DEADLINE`](crate::DEADLINE), or no frame or knock has reached it for as
    /// long. This is a report, and destroys nothing. It ends with `Reachable` or with `Lost`, and `Lost`
    /// may come without it.
    Unreachable,
    Reachable,
    /// Frames may have been lost in either direction. The node is told the same.
    Reset,
    /// The session is over, and with it the watch and any suspicion. The node is told the same.
    Lost,
}

/// Why a peer was lost, for operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LossCause {
    #[error("its daemon has ended")]
    Ended,
    #[error("no node heard it")]
    Silent,
    #[error("no probe reached it by any route, though nothing was late")]
    Cut,
    #[error("no packet of full size reached it")]
    Filtered,
    #[error("it stayed unreachable for ten minutes")]
    Unreachable,
    #[error("it gave this node up")]
    Told,
}

/// A watched or linked peer, for operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    pub peer: NodeId,
    pub watched: bool,
    pub suspected: bool,
    /// For how long it has been reported as unreachable.
    pub unreachable: Option<Duration>,
    /// Of the open link.
    pub route: Option<Route>,
}

impl Route {
    pub fn relay(self) -> Option<NodeId> {
        if let Self::Via(relay) = self { Some(relay) } else { None }
    }
}

impl Epoch {
    pub(crate) fn next_link(self) -> Self {
        Self { link: self.link.saturating_add(1), ..self }
    }

    pub(crate) fn next_session(self) -> Self {
        Self { session: self.session.saturating_add(1), link: 0 }
    }
}
