//! The control API, on a Unix socket: what operators and harnesses ask of a node.
//!
//! Every request gets exactly one reply, which bears its number. Replies come in order, except those
//! that wait for something: a move, a door, or a message to a process that is moving. The kernel
//! says who asks, and `rights` who may.

mod client;
mod destination;
mod drain;
pub(crate) mod fuzzing;
mod job_id;
mod pinning;
mod pipe;
mod rights;
mod server;
pub mod service;

use std::net::SocketAddr;

use bytes::Bytes;
pub use destination::{Destination, allows};
pub use driftline_arbiter::MemberHealth;
use driftline_codec::{New, Since};
use driftline_core::{Id, InboxView, MoveOutcome, NodeId, ProcessId, ReferenceView, Usage};
use driftline_pki::{AdminProof, IssuedPass, PublicKey};
pub use job_id::JobId;
pub use pinning::{Pin, PinCause};
use serde::{Deserialize, Serialize};

pub use client::{Client, ClientError};
pub use drain::{DrainReport, Straggler};
pub(crate) use rights::Right;
pub use server::Asker;
pub(crate) use server::{Departing, Notice, Server};

use crate::Identity;
use crate::allocation::NodeSet;
use crate::demand::{Candidate, NodeLoad};
use crate::load::{Histogram, Load};
use crate::program::{Anchor, Launch, Ticket};
use crate::users::Who;

/// Added to the name of a node's control socket, it names the socket through which a restarted node
/// takes back its doors.
pub const DOORS_SOCKET_SUFFIX: &str = ".doors";
/// Ends the name of the file, among the control sockets, that keeps a door closed after a drain.
pub const CLOSED_DOOR_SUFFIX: &str = ".closed";

/// The words of an encoded reply that refuses a request.
pub fn refusal_in(reply: &[u8]) -> String {
    match driftline_codec::decode(reply) {
        Ok(Incoming::Reply(_, Err(refusal))) => refusal.to_string(),
        _ => "the node's answer makes no sense".to_owned(),
    }
}

/// A client numbers its requests 0, 1, 2...
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

impl RequestId {
    /// ...except for `Request::Reach` and `Request::Prove`, which go before them.
    const REACH: Self = Self(u64::MAX);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Replies `Info`.
    Info,
    /// Replies `Roster`: the cluster as this node sees it.
    Roster,
    /// Replies `Roster`: the nodes that have lately left it, and have not come back.
    Departed,
    /// Replies `Departures`: the same, each with the time since it was last of use. Nodes ask this of each other.
    Departures,
    /// Replies `Arbiter`, once each member has been asked whether it serves.
    Arbiter,
    /// Makes this a client of the node with this name. The only reply is a refusal.
    Reach(String),
    /// Replies `Processes`.
    Processes { after: Option<Id> },
    /// Replies `Inboxes`.
    Inboxes { after: Option<Id> },
    /// Replies `References`.
    References { after: Option<Id> },
    /// Replies `Usage`.
    Usage,
    /// Starts a process with no descriptors. Replies `Launched`.
    Launch(Launch),
    /// Replies `Done` once the program has had the message. A moving process gets it when it runs
    /// again; if that is elsewhere, the reply is `Refusal::NoSuchProcess`, and it has not had it.
    Message { process: ProcessId, message: Bytes },
    /// Replies `Moved` when the move has ended.
    Move { process: ProcessId, target: NodeId },
    /// Replies `Done`.
    Kill(ProcessId),
    /// Replies `Service`.
    Service(service::Request),
    /// Replies `Done`. From now on these users, and no others, may see, move and kill it too.
    Share { process: ProcessId, with: Vec<Who> },
    /// Joins each TCP connection to `listen` to the listener `name`. Replies `Door`.
    OpenInboundDoor { listen: SocketAddr, name: String },
    /// Makes a listener `name`, through which processes reach these TCP servers. Replies `Launched`.
    OpenOutboundDoor { name: String, allow: Vec<Destination> },
    /// Replies `Done`; from then on this client gets every `Event`.
    Subscribe,
    /// No process may move here. A drain ends, with what it has not moved staying. Replies `Drain`.
    Cordon,
    /// As `Cordon`, but like the drain that follows, it does not outlast the daemon.
    CordonForDrain,
    /// Starts handing everything over, and goes on without the client. Replies `Drain`.
    Drain { close_doors: bool },
    /// Ends a cordon or a drain. Replies `Drain`.
    Uncordon,
    /// Replies `Drain`, and changes nothing.
    DrainReport,
    /// Replies `Done`, and the daemon ends. Its processes are lost.
    Stop,
    /// Does all of a move that can be undone: the process is frozen, saved and restored on `target`,
    /// and then goes on here. Replies `Moved`, with the outcome that a real move would have had.
    TryMove { process: ProcessId, target: NodeId },
    /// Gives this connection to a process that is moving. The only reply is a refusal.
    Fetch { process: ProcessId, ticket: Ticket },
    /// Makes this client, which has come through a tunnel, an administrator. The only reply is a refusal.
    Prove(AdminProof),
    /// Kills all that has come through the node with this name. Replies `Killed`.
    KillFrom(service::Purge),
    /// Replies `Pass`, with which the holder of this key can call other nodes as the client's user.
    Pass(PublicKey),
    /// Replies `Missed`.
    Missed,
    /// Lets a closed register go on without the files that it lacks. Replies `Reopened`.
    ReopenRegister,
    /// Has the node keep and await nothing more on account of these runs of other nodes. Replies `Done`.
    DeclareDead(Vec<NodeId>),
    /// From the daemon at this address, whose name this node has taken. Replies `Done`.
    Namesake(SocketAddr),
    /// Replies `Load`, from what was last measured.
    Load { with_candidates: bool },
    /// As `KillFrom`, but no other node hears of it. It is for an administrator of only this machine.
    KillHereFrom(service::Purge),
    /// For a drain that is under way: the stages that it has failed to move by then are ended, and are warned
    /// so much earlier. It replaces any earlier deadline. Replies `Drain`.
    DrainWithin { time: std::time::Duration, grace: std::time::Duration },
    /// Asks the arbiter to have the cluster speak this node's newest protocol. It does so only if every node
    /// reads that, and none is missing. Replies `Done` at once; `Info` shows the outcome.
    RaiseProtocol,
    /// Replies `Upgrade`, with what the register has of the upgrade under way.
    Upgrade,
    /// Replaces or removes that. Replies `Done`, once it is durable.
    SetUpgrade(Option<Vec<u8>>),
    /// Replies `Process`, or refuses with the node to which it last left this one, if that is remembered.
    Locate(ProcessId),
    /// As the requests for an operator's drain, for one that only leads up to a restart. It never ends or takes over an
    /// operator's cordon or drain. Replies `Drain`.
    ForRestart(New<51>, RestartStep),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestartStep {
    Cordon,
    Drain,
    /// The node is then as its operator has left it.
    CallOff,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Info(Info),
    Roster(Vec<Identity>),
    Departures(Vec<(Identity, std::time::Duration)>),
    Arbiter(Vec<MemberHealth>),
    Processes(Page<ProcessInfo>),
    Inboxes(Page<InboxView>),
    References(Page<ReferenceView>),
    Usage(Box<NodeUsage>),
    Launched(ProcessId),
    Moved(MoveOutcome),
    Drain(DrainReport),
    Door {
        process: ProcessId,
        address: SocketAddr,
    },
    Killed(Killing),
    /// Whether it lacked any.
    Reopened(bool),
    Pass(Box<IssuedPass>),
    /// The runs of nodes that have left the roster, and on whose account this one keeps or awaits
    /// something. It knows no name for one that had left before it started.
    Missed(Vec<MissedRun>),
    Service(service::Response),
    Load(NodeLoad, Vec<Candidate>),
    Upgrade(Option<Vec<u8>>),
    Process(Box<ProcessInfo>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Killing {
    pub killed: u64,
    /// Those that were left alone because they are moving. Ask again, here and at every other node.
    pub moving: u64,
}

/// Part of a listing, in the order of ids. What comes and goes between pages may be missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub rows: Vec<T>,
    /// The `after` of the next page, unless this is the last.
    pub next: Option<Id>,
}

/// The request had no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// `went_to` is known only to `Locate`, and to a request that was waiting here when the process left.
    #[error("process {process} does not run on this node; `driftline ps` lists those that do")]
    NoSuchProcess { process: ProcessId, went_to: Option<NodeId> },
    #[error("the node is at its limit; try again")]
    Overloaded,
    #[error("permission denied: {0}")]
    Denied(String),
    #[error("the node is being drained; use another, or `driftline uncordon` it")]
    Draining,
    #[error("{0}")]
    Failed(String),
    /// It lasts 15 s at most.
    #[error("the node has just restarted, and waits for its doors' connections; try again")]
    AwaitsConnections,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// See `Context::emit`.
    Emitted {
        process: ProcessId,
        data: Bytes,
    },
    /// It runs here for the first time.
    Started(ProcessId),
    /// It runs here after a move. Being placed is not one.
    Arrived {
        process: ProcessId,
        from: NodeId,
    },
    /// The move that was to place a new process has ended.
    Placed {
        process: ProcessId,
        target: NodeId,
        outcome: MoveOutcome,
    },
    Exited(ProcessId),
    Killed(ProcessId),
    /// A node that this one depends on has stopped answering. Nothing is lost by that.
    Unreachable {
        peer: String,
    },
    Reachable {
        peer: String,
    },
    /// It has been given up, and the streams that depended on it have ended.
    Lost {
        peer: String,
    },
}

/// What a node sends to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Incoming {
    Reply(RequestId, Result<Response, Refusal>),
    Event(Event),
}

/// A node answers only once it is in the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    pub identity: Identity,
    pub pid: u32,
    /// How many nodes this one knows to be in the cluster, itself included.
    pub roster_size: u32,
    /// Where another daemon runs under its name.
    pub namesake: Option<SocketAddr>,
    pub release: driftline_codec::Release,
    /// The version that it speaks.
    pub protocol: u8,
    /// Its shared, equal and scratch paths.
    pub declared_paths: Vec<std::ffi::OsString>,
}

/// A run of a node, on whose account another keeps or awaits something.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedRun {
    pub id: NodeId,
    pub name: Option<String>,
    /// A later run has its address, so it is dead.
    pub is_superseded: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessInfo {
    pub id: ProcessId,
    pub command: String,
    pub moves: u32,
    /// It is stopped for a move, or is on its way to the node where it is to start.
    pub frozen: bool,
    /// What is sure to keep it on its node.
    pub anchor: Option<Anchor>,
    /// The uid of the user that it runs for.
    pub owner: Option<u32>,
    pub shared_with: Vec<Who>,
    /// The nodes that started it, opened it or sent it on, or did so to its parent. Simulated
    /// processes keep no such list as they move.
    pub came_through: Vec<String>,
    /// Of its process in the operating system, or of its warden.
    pub pid: Option<u32>,
    pub load: Load,
    pub job: Option<JobId>,
    /// Of its last move, if it is an unmodified program.
    pub way: Option<crate::program::Way>,
    /// Those on which it may run.
    pub nodes: NodeSet,
    /// Why it cannot move, if its node knows.
    pub pin: Option<Pin>,
}

/// The reason for the one failed restore that a fault can cause, and that passes by itself.
pub const EARLIER_MOVE_UNENDED: &str = "an earlier move of it has not ended here; try again";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUsage {
    pub core: Usage,
    /// The count of each of the core's marks, by name.
    pub marks: Vec<(String, u64)>,
    pub links: LinkUsage,
    pub host: HostUsage,
    pub clients: ClientUsage,
    pub budget_bytes: u64,
    /// The streams that have bytes here which no other node is known to have.
    pub single_copies: u64,
    pub uptime: std::time::Duration,
    /// Until the node's own certificate expires.
    pub certificate_left: std::time::Duration,
    pub load: NodeLoad,
    /// How many it has anything of, whoever owns them.
    pub services: u64,
    /// The identifiers of those that it leads and that have a worker and their doors, for a caller who may not list them here.
    #[serde(with = "Since::<51>")]
    pub working_services: Vec<u64>,
}

/// What the node holds for its clients, outside their streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientUsage {
    pub call_bytes: u64,
    /// Of frames that are part of the way through a socket.
    pub frame_bytes: u64,
    /// For each of the two.
    pub bytes_max: u64,
}

/// What the node's processes have done, together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostUsage {
    pub load: Load,
    pub writes: u64,
    /// Of the moves from here. Starting a process on another node is no move, nor is `TryMove`.
    pub moves_completed: u64,
    pub moves_refused: u64,
    /// The unmodified programs that have come here in each way.
    pub arrivals_by_twin: u64,
    pub arrivals_by_criu: u64,
    /// The processes that cannot move now, for each of [`PinCause::ALL`].
    pub pinned: [u64; PinCause::ALL.len()],
    /// From call to return, for a sample of the writes that both began and ended here.
    pub write_time: Histogram,
    /// How long each move from here stopped its process.
    pub frozen_time: Histogram,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkUsage {
    pub open: u64,
    pub queued_bytes: u64,
    /// How often an open link broke or was replaced.
    pub resets: u64,
    /// How many connections were turned away before they became links.
    pub rejected: u64,
    /// The names of the nodes that this one depends on, and that have left a probe unanswered.
    pub suspected: Vec<String>,
    /// Those that have not answered for so long that their streams say so.
    pub unreachable: Vec<String>,
    pub detours: Vec<Detour>,
    /// How many links between other nodes pass through this one.
    pub relayed: u64,
    /// How often a node that this one depended on was given up as lost.
    pub losses: u64,
    /// Heartbeats, probes and their answers.
    pub datagrams_sent: u64,
    pub channels: ChannelUsage,
}

/// Of the links that are carried in datagrams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelUsage {
    pub open: u64,
    pub sent_packets: u64,
    /// Of this node's packets, those that their receivers have missed.
    pub lost_packets: u64,
    /// How often an acknowledgement or a welcome was overdue.
    pub timeouts: u64,
    /// Those that were malformed or forged, or whose sender is not trusted.
    pub bad_datagrams: u64,
    /// Those that had come before, or were for a channel that is not open.
    pub stale_datagrams: u64,
    /// How many packets the node now lets be in flight, and how many peers wait for a place among them.
    pub budget_packets: u64,
    pub waiting_peers: u64,
}

/// A link that goes through a third node, since the direct path does not work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detour {
    pub to: String,
    pub through: String,
}

impl ProcessInfo {
    pub fn is_keeper(&self) -> bool {
        self.job.is_some_and(|id| self.command == format!("job {id}"))
    }
}
