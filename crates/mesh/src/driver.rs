//! The contract between the mesh and whatever drives it.
//!
//! # Threads
//!
//! There is one [`Mesh`](crate::Mesh) for each node, behind a lock that no frame needs.
//!
//! - The **heartbeat thread** calls `set_lag`, `on_datagram` and `on_time`, and sends what
//!   `poll_datagram` returns. When `has_orders`, it wakes the main loop.
//! - The **main loop** makes every other call, and carries out what `poll_order` returns. Its calls
//!   send no datagram, except `on_carried` and `on_time`, but any may bring `next_deadline` forward.
//!
//! The main loop takes **one order at a time**, and gives the core the event in it, and carries out
//! the core's effects, before it takes the next. It takes all orders before it gives the core a
//! frame. If `next_deadline` is long past, the whole node may have been paused, so the main loop
//! calls `on_time` itself before it gives the core a frame.
//!
//! # Links
//!
//! For each peer the link layer has a queue of frames, any number of dials, and at most one open
//! link. It moves bytes, and the mesh decides what carries them.
//!
//! A link is one stream of bytes in each direction. Where channels are in use, it begins on a
//! [`Channel`](crate::Channel) at `Order::Begin`, with no handshake. Until a channel has been heard
//! it sends an *introduction* ahead of its packets, which the other side reports with
//! `on_introduction`. If a connection opens, the stream goes on there, and loses nothing.
//!
//! A dialler sends a *hello* that holds the [`Epoch`] of its order. The other side reports that with
//! `on_greeting`, and on [`Order::Open`] sends a *welcome*, which the dialler reports in the same
//! way. Frames go on a connection only after `Order::Open`, so dials that cross or race lose nothing.
//!
//! A *test* comes after the TLS handshake and before any hello. The dialler sends enough padding to
//! fill a packet, and the other side answers with as much, without telling its mesh.

use std::time::Duration;

use crate::id::{Epoch, NodeId};
use crate::time::Time;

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
    /// The epoch of the hello, whichever side sent it.
    pub epoch: Epoch,
    pub route: Route,
    /// This node dialled, so the greeting is a welcome.
    pub dialled: bool,
    /// A test came before the hello.
    pub tested: bool,
}

/// What the link layer knows of a link whose bytes are not being acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    pub since: Time,
    /// What a round trip took before.
    pub round_trip: Duration,
    /// Probes that take much longer than this show that the path is congested.
    pub shortest_round_trip: Duration,
    /// It has lately been getting bytes through a queue that overflows.
    pub is_congested: bool,
}

/// What the main loop is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// Send the queue by a new channel. If `is_stalled`, the link counts as stalled from the start,
    /// and its stream must begin with a packet's worth of padding, whose arrival ends the stall.
    Begin { peer: NodeId, epoch: Epoch, is_stalled: bool },
    /// Drop the dials. The channel goes on.
    StopDialling { peer: NodeId },
    /// Dial by this route, beside any other dials to the peer, and start again after each failure,
    /// until `Open` or `Close`. If `tested`, the hello waits until a test has passed.
    Dial { peer: NodeId, route: Route, epoch: Epoch, tested: bool },
    /// This connection is the link. Welcome it if the peer dialled, drop every other dial to the
    /// peer, hand any channel over to it, and send the queue. If the connection has died meanwhile, call `on_link_broken`.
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
    /// Connect by this route, once, make a test and hang up. If it passes, call `on_test_passed`.
    /// It races any earlier tests, and is dropped when the dials are.
    Test { peer: NodeId, route: Route },
    /// Send this over the open link, if there is one, ahead of the frames. The peer's link layer
    /// gives it to `on_carried`. Two nodes so stay in touch where datagrams alone are blocked.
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
    /// Frames may have been lost in either direction. The node is told the same.
    Reset,
    /// The session is over, and with it the watch and any suspicion. The node is told the same.
    Lost,
}

/// A watched or linked peer, for operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    pub peer: NodeId,
    pub watched: bool,
    pub suspected: bool,
    /// Of the open connection.
    pub route: Option<Route>,
}
