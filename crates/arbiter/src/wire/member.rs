//! What members say to each other, and the names of their incarnations.

use std::fmt;

use driftline_pki::Revoked;
use serde::{Deserialize, Serialize};

use crate::nonce;

/// One run of etcd. No two runs ever have the same one, so none inherits another's vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// Its member's place in the sorted list of members.
    pub seat: usize,
    nonce: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by a `Report`, and by another for each `()` that follows.
    Status,
    /// Answered by `()`, after which the connection is a pipe to that etcd's peer socket.
    Tunnel(Incarnation),
    /// Answered by whether the offer will be considered.
    Found(Founding),
    /// Make this a learner. Answered by the list of etcd's members.
    Admit(Applicant),
    /// This learner has caught up, so give it its seat's vote. Answered by the ledger.
    Promote(Applicant),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub status: Status,
    /// All that the member knows to be revoked, in its first report and whenever that has grown. A
    /// member takes a seat only on others' statuses, so one with an old `ca.pem` has caught up by then.
    pub revoked: Option<Revoked>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub generation: u64,
    /// The seat that has offered it.
    pub founder: usize,
    /// One for each seat. A member takes up only the one that it has announced as its `next`; those
    /// of absent members are made up, and never run.
    pub incarnations: Vec<Incarnation>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Applicant {
    pub generation: u64,
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Who its next etcd will be.
    pub next: Incarnation,
    pub seated: Option<Seated>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seated {
    pub generation: u64,
    pub incarnation: Incarnation,
    pub health: Health,
    pub votes: bool,
    /// It votes, and reaches enough others who do to win an election.
    pub electable: bool,
    /// Another member of its generation has fallen silent, and is not known to have ended.
    pub misses_a_fellow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// Too young to judge.
    Starting,
    /// It has just applied a command.
    Serving,
    Stalled,
}

impl Status {
    pub fn vacant(seat: usize) -> Self {
        Self { next: Incarnation::new(seat), seated: None }
    }

    /// Whether it has nothing to lose by taking another place.
    pub fn is_free(&self) -> bool {
        self.seated.is_none_or(|seated| seated.health == Health::Stalled)
    }

    pub fn seated_in(&self, generation: u64) -> Option<Seated> {
        self.seated.filter(|seated| seated.generation == generation)
    }

    /// Whether the incarnation runs, or may be about to.
    pub fn claims(&self, incarnation: Incarnation) -> bool {
        self.next == incarnation || self.seated.is_some_and(|it| it.incarnation == incarnation)
    }
}

impl Incarnation {
    pub fn new(seat: usize) -> Self {
        Self { seat, nonce: nonce() }
    }

    /// The file, in the working directory of each etcd, at which that etcd reaches this one. etcd
    /// insists on a port even here.
    pub fn socket(self) -> String {
        format!("{self}:0")
    }

    pub fn url(self) -> String {
        format!("unix://{}", self.socket())
    }

    pub fn from_url(url: &str) -> Option<Self> {
        let (seat, nonce) = url.strip_prefix("unix://seat")?.strip_suffix(":0")?.split_once('-')?;
        Some(Self { seat: seat.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seat{}-{:016x}", self.seat, self.nonce)
    }
}
