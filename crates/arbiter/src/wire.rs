//! What nodes and the arbiter say to each other. The encoding is positional; `driftline_codec` says how
//! a type may change.

pub mod member;

use std::net::SocketAddr;

use driftline_codec::{New, Since};
use driftline_core::{Answer, Duty, Era, NodeId, Query};
use driftline_pki::{Certificate, Revoked};
use serde::{Deserialize, Serialize};

use crate::protocol::Offer;
use crate::register::{Mark, News, Operation, Outcome, Revision};

/// One node, as the roster lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: NodeId,
    /// The name in the node's certificate. The roster lists one node for each name.
    pub name: String,
    pub zone: String,
    /// Where the node takes links and heartbeats.
    pub address: SocketAddr,
    /// The public key from which peers derive the key for heartbeats.
    pub sign_key: [u8; 32],
    /// The one that the node has shown. Whoever it was shown to fills this in, whatever the node says.
    pub certificate: Certificate,
    /// Like the certificate, it can change by a new registration.
    pub duty: Duty,
    /// How long it lets another node go unheard. One that joins compares that with its own.
    pub give_up: std::time::Duration,
}

impl Entry {
    /// How much longer than by default it keeps its streams while it is silent.
    pub fn grace(&self) -> std::time::Duration {
        self.give_up.saturating_sub(driftline_core::Limits::GIVE_UP_DEFAULT)
    }
}

/// Some of the nodes whose leases have run out, and that are not back, replaced or declared dead, with their names.
pub type Missing = Vec<(NodeId, String)>;

/// What the arbiter knew at some instant after it was asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub era: Era,
    pub roster: Vec<Entry>,
    /// How many names are bound.
    pub names: usize,
    /// How many verdicts are kept.
    pub verdicts: usize,
    /// Why the register takes no change, if that is so.
    pub register_closed: Option<String>,
    /// What is wrong with the disk of the member that has answered.
    pub disk_trouble: Option<String>,
    pub member: MemberRun,
}

/// The run of the member that has answered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRun {
    pub id: u64,
    pub release: driftline_codec::Release,
}

/// The first message of every connection.
#[derive(Debug, Serialize, Deserialize)]
pub enum Hello {
    /// `ToArbiter` and `ToNode` follow. The node has followed the roster as far as `seen`.
    Node { entry: Entry, seen: Option<Version> },
    /// Answered by one `Survey`.
    Survey,
    /// From another member, which takes these to be all the members.
    Member { members: Vec<SocketAddr>, request: member::Request },
    /// Nothing follows, either way. See `client::lifeline`.
    Lifeline(New<51>, Entry),
}

/// A point in the roster's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub generation: u64,
    pub changes: u64,
}

/// Numbers what a node sends, over all its connections. The ledger lets no message change a name
/// after a later one, so what an abandoned connection still held can do no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u64);

/// What a node has from before this registration, which the arbiter may have forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The latest of the register that it has heard of.
    pub register: Option<Mark>,
    /// Its last entry into the roster after which it has claimed all its names again.
    pub reclaimed: Option<Version>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToArbiter {
    /// `returning` says that the node has been in a roster before.
    Register {
        serial: Serial,
        returning: bool,
        duty: Duty,
        offer: Offer,
        #[serde(with = "Since::<51>")]
        memory: Option<Memory>,
    },
    Renew,
    Query {
        serial: Serial,
        query: Query,
    },
    Leave,
    DeclareDead(NodeId),
    Operate {
        serial: Serial,
        operation: Operation,
    },
    /// It gets no reply.
    RaiseProtocol(u8),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToNode {
    /// Answers all but a query: when the node entered the roster, if it is in it.
    Standing(Option<Version>),
    /// Answers a first registration while the arbiter waits for the nodes of an earlier generation.
    CatchingUp,
    Answer {
        serial: Serial,
        answer: Answer,
    },
    News {
        era: Era,
        version: Version,
        roster: Update,
        missing: Missing,
        /// `None` while the register is closed.
        register: Option<News>,
        protocol: Option<u8>,
        #[serde(with = "Since::<51>")]
        mark: Option<Mark>,
    },
    /// All that this member knows to be revoked.
    Revoked(Revoked),
    /// Answers `Operate`. The member holds it back until the revision `awaited` is durable.
    Outcome {
        serial: Serial,
        outcome: Outcome,
        awaited: Revision,
    },
    /// That outcome is being held back, so the member's silence is no reason to try another.
    Saving(Serial),
    /// Refuses a registration: the node cannot read this version, which the cluster speaks.
    OtherProtocol(u8),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    Whole(Vec<Entry>),
    Changes(Vec<Change>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Or has changed its duty.
    Joined(Entry),
    Left(NodeId),
}
