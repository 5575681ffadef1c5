//! One line of a history: something that a process, a move or a fault did.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::call::{Failure, Reply, Request};
use crate::id::{ListenerId, MoveId, Nanos, Node, ProcessId, StreamId};

/// Events are in order of time. Among events of one instant, their order in the history counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub at: Nanos,
    /// Where it happened.
    pub node: Node,
    pub what: What,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum What {
    /// Recorded before the call is made. A process that nobody spawned begins with its first event.
    /// `call` is unique among the process's calls in progress.
    Call {
        process: ProcessId,
        call: u64,
        request: Request,
        timeout: Option<Nanos>,
    },
    /// Recorded before the process acts on the result.
    Return {
        process: ProcessId,
        call: u64,
        result: Result<Reply, Failure>,
    },
    /// Recorded before the process asks for the call to end.
    Cancel {
        process: ProcessId,
        call: u64,
    },
    /// Passes through to the facts about this process.
    Label {
        process: ProcessId,
        label: u32,
    },
    /// Recorded before this one process is killed.
    Killed {
        process: ProcessId,
    },

    /// Recorded before the request is made. `tag` is unique among the process's unended moves.
    MoveAsked {
        process: ProcessId,
        tag: u64,
        target: Node,
        due: Nanos,
    },
    /// Recorded before any other node can hear of the step.
    MoveStep {
        process: ProcessId,
        id: MoveId,
        step: MoveStep,
    },
    MoveEnded {
        process: ProcessId,
        tag: u64,
        outcome: MoveOutcome,
    },

    /// Recorded once the fault is surely in force. At `began` it surely was not yet.
    Struck {
        id: u32,
        fault: Fault,
        began: Nanos,
    },
    /// Recorded once the fault is surely over. At `began` it surely was not yet. A crashed node is
    /// healed when it has restarted.
    Healed {
        id: u32,
        began: Nanos,
    },
    /// A member of the arbiter sits with this node and shares its faults.
    ArbiterMember(Node),
    /// The last event that counts. If `drained`, every source has closed and every sink was given
    /// time to finish, so a read, write, close, connect or move still in progress has hung.
    Finished {
        drained: bool,
    },
    /// The cluster has this node, in this zone. A node that no event names is no way round a cut.
    Zone(Node, u32),
    /// The node's records from now on may be missing. It had crashed by `until`.
    Unrecorded {
        node: Node,
        until: Nanos,
    },
    /// The clocks of two machines may have differed by this much.
    Skew(Nanos),
    /// Recorded before another node can hear of it.
    Placement(Placement),
    /// From `since` until now, the node had more work than it could do, or no memory for more. It is
    /// no fault: it excuses waits and whole refusals, and no loss. Repeat it every second or so.
    Overloaded {
        node: Node,
        since: Nanos,
    },
    /// The cluster gives a silent node up after this long. Without this event it does so after 4.4 s.
    GiveUp(Nanos),
}

/// Says which nodes a stream or a name depends on, besides those of its processes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// This node has the role until it leaves it or crashes.
    Took(Role),
    Left(Role),
    /// The stream's holder has asked `node` to take a copy, and may wait for it.
    Recruits {
        stream: StreamId,
        node: Node,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// It has the stream's queue, and decides its order.
    Holder(StreamId),
    /// It has a copy of the queue, and could take over.
    Standby(StreamId),
    /// It has a copy of the queue, and could not.
    Mirror(StreamId),
    /// It keeps the name alive at the arbiter, or has yet to release it.
    Keeper(String),
    /// It knows of some of the listener's sharers, and matches callers with them.
    Matchmaker(ListenerId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveStep {
    /// On the source.
    Begun { target: Node },
    /// On the source: the process has stopped, and `state` is a checksum of what was saved.
    Frozen { state: u64 },
    /// On the source.
    Sealed { buffered: u64 },
    /// On the target.
    Prepared,
    /// On either side: it has put the question to the arbiter.
    Asked,
    /// On the source.
    Committed,
    /// On the source: the process was destroyed there.
    Departed,
    /// On the target: the process runs, and `state` is a checksum of what was restored.
    Running { state: u64 },
    /// On the source: the move is off, and the process goes on there.
    Thawed,
    /// On the target: the restored process was destroyed.
    Discarded,
    /// On the source.
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveOutcome {
    Completed,
    Refused(MoveRefusal),
    Unconfirmed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveRefusal {
    NoSuchProcess,
    AlreadyThere,
    AlreadyMoving,
    NoSuchNode,
    TargetFull,
    TargetSilent,
    PeerUnreachable,
    NotQuiet,
    SaveFailed,
    RestoreFailed,
    Cordoned,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// The node and its processes die.
    Crash(Node),
    /// The node and its processes stand still.
    Pause(Node),
    /// What `from` sends to `to` is lost, and unless `one_way` so is what comes back. A node always
    /// reaches itself, so `from: Only(victims), to: All` isolates each victim, and
    /// `to: AllBut(victims)` partitions them.
    Cut { from: Nodes, to: Nodes, one_way: bool },
    /// These nodes get no answer from the arbiter.
    ArbiterOut(Nodes),
    /// These nodes are pushed past their limits, or their traffic is slowed, on purpose. That
    /// excuses delay and retryable refusals, and no loss.
    Overload(Nodes),
    /// The node was told to fail a save or a restore. That excuses a refused move.
    MovesRefused(Nodes),
    /// More than 5% of the traffic between them is lost, or all of their heartbeats. That excuses
    /// what a cut does, and demands no error.
    Flaky { from: Nodes, to: Nodes },
    /// No fault: the node is cordoned or draining. That excuses only its refusal of a move.
    Cordon(Node),
    /// No fault: the node is drained, and may be switched off. That excuses only a move to it that
    /// goes unanswered, and the wait of a node that has no other left to turn to.
    Drained(Node),
    /// No fault: the links between them are slow, or lose up to 5% of their packets. That excuses
    /// waits and whole refusals, and no loss.
    Slow { from: Nodes, to: Nodes },
    /// As `Cut`, but heartbeats pass, and so do messages of up to `passes` bytes: a firewall on TCP
    /// passes none, and a wrong MTU about a thousand.
    DataCut { from: Nodes, to: Nodes, one_way: bool, passes: u32 },
    /// The arbiter loses its verdicts and its names.
    ArbiterForgets,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Nodes {
    All,
    Only(Vec<Node>),
    AllBut(Vec<Node>),
}

impl Nodes {
    pub fn contains(&self, node: Node) -> bool {
        node != Node::OUTSIDE
            && match self {
                Self::All => true,
                Self::Only(nodes) => nodes.contains(&node),
                Self::AllBut(nodes) => !nodes.contains(&node),
            }
    }
}

/// Prints an instant or a length of time in seconds.
pub(crate) struct Seconds(pub Nanos);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06}", self.0 / 1_000_000_000, self.0 % 1_000_000_000 / 1_000)
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?} ", Seconds(self.at), self.node)?;
        match &self.what {
            What::Call { process, call, request, timeout } => {
                write!(f, "{process:?} #{call} calls {request:?}")?;
                timeout.map_or(Ok(()), |timeout| write!(f, " for {} s", Seconds(timeout)))
            }
            What::Return { process, call, result: Ok(reply) } => {
                write!(f, "{process:?} #{call} gets {reply:?}")
            }
            What::Return { process, call, result: Err(failure) } => {
                write!(f, "{process:?} #{call} fails with {failure:?}")
            }
            What::MoveStep { process, id, step } => write!(f, "{process:?} {id:?} {step:?}"),
            other => write!(f, "{other:?}"),
        }
    }
}
