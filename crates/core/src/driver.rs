//! The contract between the core and whatever drives it: inputs in, effects out.
//!
//! A driver carries out effects in order, and decides nothing about what is safe to send.
//!
//! # The mesh
//!
//! The core has no countdown and repeats nothing on a timer. It relies on the mesh below it:
//!
//! - A node is *watched* from the first frame to or from it, or `Effect::Watch`, until it is lost
//!   or released. A watched node that falls out of touch yields `PeerEvent::Unreachable` or
//!   `PeerEvent::Lost` within 5 s, and the latter in the end if it stays so.
//! - Frames arrive whole, once, and in order within their `Frame::lane`. A frame may overtake one
//!   of another lane only if that one is large, or waits behind a large one.
//! - Frames are lost only at a reset or a loss. Both nodes hear of those, each before any later
//!   frame from the other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::arbiter::{Answer, Era, Query, QueryId};
use crate::budget::Account;
use crate::call::{Call, CallError, CallId, Descriptor, MoveOutcome, Reply};
use crate::id::{InboxId, ListenerId, MoveId, NodeId, ProcessId};
use crate::roster::{Duty, Roster};
use crate::wire::Frame;

#[derive(Clone, Debug)]
pub enum Input {
    Frame {
        from: NodeId,
        frame: Frame,
    },
    /// What the mesh has found out about a node that this one watches.
    Peer {
        node: NodeId,
        event: PeerEvent,
    },
    /// `Node::next_deadline` has come.
    Tick,

    Roster(Roster),
    /// A later run of this node has joined, so it is dead and not merely silent. May be repeated.
    Superseded(NodeId),
    /// An operator says that this node is dead, with all that it had or may have handed on unrecorded.
    /// The saved bytes that are kept for its sharers are freed, and no sharer looks for a stream there.
    DeclaredDead(NodeId),
    /// The arbiter's latest era.
    Era(Era),
    /// This node has entered the roster anew, so the arbiter no longer counts it as any name's keeper.
    Reregistered,
    /// The operator's wish. While the node drains, its driver is to move its processes away and
    /// start no more.
    Duty(Duty),
    /// Due before each tick of a draining node.
    Relaying(Relaying),
    /// Every `Effect::Query` gets exactly one.
    Answer {
        query: QueryId,
        answer: Answer,
    },

    Call {
        process: ProcessId,
        call: Call,
    },
    /// Asks that the call end now, as if its time had run out.
    Cancel {
        process: ProcessId,
        call: CallId,
    },
    /// The calls that follow are made by this one of the process's threads or tasks. It is not zero.
    Thread {
        process: ProcessId,
        thread: u32,
    },
    /// The descriptor's writing will be closed once its last writes are saved, of which some may be yet to come.
    Closing {
        process: ProcessId,
        descriptor: Descriptor,
    },
    /// The process died. Its references are lost, not closed, and it gets no more completions.
    Kill(ProcessId),

    /// Answered by exactly one `Effect::MoveEnded` with the same `tag`.
    Move {
        process: ProcessId,
        target: NodeId,
        tag: u64,
        overlap: Overlap,
        /// It is no work that could go elsewhere, but serves what the target has already. A drain still keeps it out.
        passes_cordon: bool,
    },
    /// After `Effect::Approach`: what the target needs to begin with, while the process still runs.
    Forerunner {
        id: MoveId,
        state: Bytes,
    },
    /// On either node, after `Effect::Approach` or `Effect::Expect`: the process may now be frozen.
    Approached(MoveId),
    /// Refuses the move of a process that is about to be killed, unless that is sealed already.
    CallOff(ProcessId),
    /// Answers `Effect::Freeze` with the process's state, or the reason that there is none.
    Frozen {
        id: MoveId,
        state: Result<Bytes, String>,
    },
    /// After `Effect::Expect` or `Effect::Restore`: this node counts the process against this account,
    /// whatever its source did. If that takes the account over its quota, the move is refused.
    Charge {
        id: MoveId,
        account: Account,
    },
    /// Answers `Effect::Restore`. An error may come as early as `Effect::Expect`.
    Restored {
        id: MoveId,
        result: Result<(), String>,
    },
}

/// What a move does ahead of its turn, so that the process is frozen for less time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    None,
    /// The target starts a *forerunner* of the process before that is frozen.
    Start,
    /// The seal follows a small state at once, which saves a round trip. The process's streams stand
    /// still while it is restored, so this is only for one that takes no time over that.
    Seal,
}

/// What this node carries for other nodes that have no direct path. Only the driver knows of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relaying {
    pub links: u64,
    /// Two nodes may be proving through this one that they are in touch.
    pub heartbeats: bool,
}

/// The mesh's findings about a watched node. They come in order with that node's frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerEvent {
    /// The node is overdue. This is advice: it may start questions, and never a loss.
    Suspected,
    /// The node that was suspected has answered.
    Cleared,
    /// The two nodes have been out of touch until lately, so they may give a third node different
    /// deadlines. An end that passed between them could be lost too early, or too late.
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
    /// The node has not answered for 4.4 s, or its frames have been stuck for as long. This is a report,
    /// and destroys nothing. It ends with `Reachable` or with `Lost`, and `Lost` may come without it.
    Unreachable,
    Reachable,
    /// Frames may have been lost in either direction. The node is told the same.
    Reset,
    /// The session is over, and with it the watch. If the node lives, it is told the same before
    /// any frame of a later session.
    Lost,
}

#[derive(Clone, Debug)]
pub enum Effect {
    Send {
        to: NodeId,
        frame: Frame,
    },
    /// Watch this node, as sending it a frame would.
    Watch(NodeId),
    /// This node's core is slow to answer. Have it suspected soon, unless it is alive.
    Probe(NodeId),
    /// Nothing here depends on this node any more: stop watching it, and close the link.
    Release(NodeId),
    Query {
        id: QueryId,
        query: Query,
    },
    /// Have the roster show this as the node's duty, however long that takes.
    Announce(Duty),
    /// The roster, with duties that nodes have told each other for want of the arbiter. The mesh is to go by it.
    Roster(Roster),

    Complete {
        process: ProcessId,
        call: CallId,
        result: Result<Reply, CallError>,
    },

    /// On the source, for `Overlap::Start`: the target has made room. The process runs on, with all its
    /// calls, until `Input::Approached`.
    Approach {
        id: MoveId,
        process: ProcessId,
    },
    /// On the target: start the forerunner, but do not let it act. `Restore` or `Discard` follows.
    Expect {
        id: MoveId,
        process: ProcessId,
        state: Bytes,
    },
    /// On the source: stop the process and save its state, which must reflect every completion so
    /// far. No more come until `Thaw`. Calls are accepted until `Input::Frozen`.
    Freeze {
        id: MoveId,
        process: ProcessId,
    },
    /// On the source: the move is off, so let the process go on, even if it is still being saved.
    Thaw {
        id: MoveId,
        process: ProcessId,
    },
    /// On the source: the process will never run here again. Destroy it.
    Departed {
        id: MoveId,
        process: ProcessId,
    },
    /// On the target: get ready to run the process, but do not let it act.
    Restore {
        id: MoveId,
        process: ProcessId,
        state: Bytes,
    },
    /// On the target: let the restored process run.
    Run {
        id: MoveId,
        process: ProcessId,
    },
    /// On the target: destroy the forerunner or the restored process, even if it is still being restored.
    Discard {
        id: MoveId,
        process: ProcessId,
    },
    MoveEnded {
        process: ProcessId,
        tag: u64,
        outcome: MoveOutcome,
    },
    /// For logs and histories only.
    MoveStep {
        id: MoveId,
        process: ProcessId,
        step: MoveStep,
    },
    /// For histories only.
    Placement(Placement),
    /// For the log: this node's copy of a shared inbox has begun to wait for a verdict, or has ceased to.
    Stalled {
        inbox: InboxId,
        is_stalled: bool,
    },
}

/// Says which nodes a stream or a name depends on, so that a checker can tell whose faults matter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Placement {
    /// This node has taken the role. One `Left` follows for each, unless the node dies.
    Took(Role),
    Left(Role),
    /// The holder has asked `node` to take a copy, and may wait for it.
    Recruits {
        inbox: InboxId,
        node: NodeId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    Holder(InboxId),
    /// It has a copy, and could take over.
    Standby(InboxId),
    /// It has a copy, and could not.
    Mirror(InboxId),
    /// It keeps the name alive at the arbiter, or has yet to release it.
    Keeper(String),
    /// It knows of some of the listener's sharers, and matches callers with them.
    Matchmaker(ListenerId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveStep {
    /// On the source.
    Begun { target: NodeId },
    /// On the source. `buffered` counts the bytes in the inboxes and outboxes that go along.
    Sealed { buffered: u64 },
    /// On the target.
    Prepared,
    /// On either side: it has put the question to the arbiter.
    Asked,
    /// On the source.
    Committed,
    /// On the source.
    Settled,
}
