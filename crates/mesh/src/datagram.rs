//! Every datagram between two meshes, and its encoding.
//!
//! A datagram may be lost, late or repeated. Each holds its sender's time as a *stamp*, which only
//! the sender can read, and proves something only by *echoing* a stamp of its receiver's.

use std::time::Duration;

use driftline_codec::{Version, compact};
use serde::{Deserialize, Serialize};

use crate::driver::{Epoch, NodeId, Route};
use crate::limits::DATAGRAM_BYTES_MAX;
use crate::time::Time;

/// What a table's runs may take up, leaving room for the longest header.
pub(crate) const RUN_BYTES_MAX: usize = DATAGRAM_BYTES_MAX - 64;
/// An id takes up to ten bytes, and an age one.
pub(crate) const OBITUARIES_MAX: usize = RUN_BYTES_MAX / 11;

/// The driver's proof of who wrote a probe or an answer. The mesh only passes it on.
pub type Tag = [u8; 16];
pub(crate) const UNTAGGED: Tag = [0; 16];

/// What one node tells another in a probe or an answer. Third nodes may carry it, and an epoch that
/// one of them had made up would end the session of the two. So the driver authenticates it from end
/// to end, and calls [`Datagram::ignore_epoch`] where that fails.
pub struct Statement<'a> {
    pub author: NodeId,
    pub addressee: NodeId,
    pub epoch: Epoch,
    pub tag: &'a mut Tag,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram(pub(crate) Body);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a malformed datagram: {0}")]
pub struct Malformed(&'static str);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// From any node to one of its witnesses. `roster` is the version that it can read best.
    /// `deaf` is how long ago it last heard anything, so that a node which hears nothing ages too.
    /// `is_leaving` says that it has another witness in this one's place.
    Heartbeat {
        stamp: Time,
        echo: Option<Echo>,
        deaf: Span,
        is_leaving: bool,
        roster: u64,
    },
    /// A witness's answer to a heartbeat: all that it has heard, at first or second hand. Without a stamp,
    /// it is sent unasked, because the next heartbeat is overdue.
    Evidence {
        stamp: Option<Time>,
        echo: Echo,
        ages: Ages,
    },
    /// Between witnesses: what the sender has heard at first hand. `wanted` asks for the same back.
    Gossip {
        stamp: Time,
        echo: Option<Echo>,
        wanted: bool,
        ages: Ages,
    },
    /// Asks the target for an answer, and tells it the origin's epoch. `stuck` says for how long the origin's
    /// frames for it have been, though the path is not congested. `deaf` is how long ago it last heard the target.
    Probe {
        path: Path,
        stamp: Time,
        epoch: Epoch,
        stuck: Option<Span>,
        deaf: Span,
        tag: Tag,
    },
    /// Goes back along the probe's path. If the target's main loop has lately been behind, `lag` says by how much
    /// it is now. `overrun` says that its links have lately overrun a queue.
    Answer {
        path: Path,
        echo: Echo,
        epoch: Epoch,
        lag: Option<Span>,
        overrun: bool,
        tag: Tag,
    },
    /// The ages of nodes that have just died, for a node that has just started and may yet inherit
    /// their peers. It also answers a heartbeat that names an old roster, about those that have left.
    Obituaries {
        echo: Time,
        ages: Vec<(NodeId, u8)>,
    },
    Knock(Knock),
}

/// Tests whether a link could pass. It goes to the target, directly or through one relay, and back the
/// same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Knock {
    pub path: Path,
    pub stamp: Time,
    /// Nothing is amiss. By TCP such knocks share one connection for each hop, and all others make their own.
    pub is_routine: bool,
    /// Only by TCP may it be small.
    pub is_padded: bool,
    /// It stands for a link of datagrams, and is padded to the least size that those need. Any other
    /// knock goes by TCP.
    pub by_udp: bool,
    pub is_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub stamp: Time,
    /// How long the sender had the stamp before it echoed it.
    pub held: Span,
}

/// In microseconds. It saturates at over an hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span(u32);

/// How long before the sending some nodes were last seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ages {
    /// The version of the roster whose places the runs count.
    pub roster: u64,
    /// By `Seen`. In a calm cluster all but the first are empty.
    pub runs: [Vec<Run>; 3],
}

/// How a node was seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Seen {
    /// A path to it worked in both directions.
    Proven,
    /// A packet came from it.
    Heard,
    /// The same, and that packet had stood in a queue.
    Late,
}

/// After `skip` places of which nothing is said, `len` nodes that are no older than `age` units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub skip: u32,
    pub len: u32,
    pub age: u8,
}

/// The way of a probe, from the node that asks to the node that is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Path {
    pub origin: NodeId,
    pub target: NodeId,
    pub hops: Hops,
}

/// The nodes that have passed a probe on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Hops {
    None,
    One(NodeId),
    /// The origin's witness, and the witness from which that one has its evidence of the target.
    Two(NodeId, NodeId),
}

impl Datagram {
    /// Appends at most [`DATAGRAM_BYTES_MAX`] bytes.
    pub fn encode(&self, into: &mut Vec<u8>) {
        let start = into.len();
        compact::write(Version::spoken(), into, |into| postcard::to_io(&self.0, into).map(drop))
            .expect("a vector takes any bytes");
        assert!(into.len() - start <= DATAGRAM_BYTES_MAX, "{self:?} is too long");
        if self.is_udp_knock() {
            into.resize(start + DATAGRAM_BYTES_MAX, 0);
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() > DATAGRAM_BYTES_MAX {
            return Err(Malformed("it is too long"));
        }
        let Ok((body, padding)) = compact::take(bytes) else {
            return Err(Malformed("it does not parse"));
        };
        match &body {
            Body::Heartbeat { .. } | Body::Obituaries { .. } => {}
            Body::Evidence { ages, .. } | Body::Gossip { ages, .. } => ages.validate()?,
            Body::Probe { path, .. }
            | Body::Answer { path, .. }
            | Body::Knock(Knock { path, .. }) => path.validate()?,
        }
        let datagram = Self(body);
        let is_whole = match datagram.is_udp_knock() {
            true => bytes.len() == DATAGRAM_BYTES_MAX && padding.iter().all(|&byte| byte == 0),
            false => padding.is_empty(),
        };
        is_whole.then_some(datagram).ok_or(Malformed("its padding is wrong"))
    }

    pub fn statement(&mut self) -> Option<Statement<'_>> {
        match self.0 {
            Body::Probe { path, epoch, ref mut tag, .. } => {
                Some(Statement { author: path.origin, addressee: path.target, epoch, tag })
            }
            Body::Answer { path, epoch, ref mut tag, .. } => {
                Some(Statement { author: path.target, addressee: path.origin, epoch, tag })
            }
            _ => None,
        }
    }

    /// The rest still counts, so two nodes that lack each other's keys can stay in touch through a third.
    pub fn ignore_epoch(&mut self) {
        if let Body::Probe { epoch, .. } | Body::Answer { epoch, .. } = &mut self.0 {
            *epoch = Epoch::default();
        }
    }

    /// Whether a packet's worth of padding must go ahead of it.
    pub fn is_padded(&self) -> bool {
        matches!(self.0, Body::Knock(Knock { is_padded: true, .. }))
    }

    /// Whether it is a knock that passes just where a link of datagrams would.
    pub fn is_udp_knock(&self) -> bool {
        matches!(self.0, Body::Knock(Knock { by_udp: true, .. }))
    }

    /// Whether it only answers its receiver's routine, and so need not wake that node's heartbeat thread. By UDP it
    /// may stay in a socket until that thread next wakes, which reads it before it judges anything.
    pub fn can_wait(&self) -> bool {
        matches!(
            self.0,
            Body::Evidence { .. } | Body::Knock(Knock { is_routine: true, is_back: true, .. })
        )
    }

    /// Whether it only says who is alive, and tests no path. It may then go ahead of data.
    pub fn is_evidence(&self) -> bool {
        !matches!(self.0, Body::Probe { .. } | Body::Answer { .. } | Body::Knock(_))
    }

    /// For traces and counters.
    pub fn kind(&self) -> &'static str {
        match self.0 {
            Body::Heartbeat { .. } => "heartbeat",
            Body::Evidence { .. } => "evidence",
            Body::Gossip { .. } => "gossip",
            Body::Probe { .. } => "probe",
            Body::Answer { .. } => "answer",
            Body::Obituaries { .. } => "obituaries",
            Body::Knock(Knock { is_routine: true, .. }) => "routine knock",
            Body::Knock(_) => "knock",
        }
    }
}

impl Knock {
    pub fn by_tcp(path: Path, stamp: Time, is_routine: bool) -> Body {
        Body::Knock(Self { by_udp: false, ..Self::new(path, stamp, is_routine) })
    }

    pub fn by_udp(path: Path, stamp: Time, is_routine: bool) -> Body {
        Body::Knock(Self::new(path, stamp, is_routine))
    }

    pub fn small(path: Path, stamp: Time) -> Body {
        Body::Knock(Self { is_padded: false, by_udp: false, ..Self::new(path, stamp, false) })
    }

    fn new(path: Path, stamp: Time, is_routine: bool) -> Self {
        Self { path, stamp, is_routine, is_padded: true, by_udp: true, is_back: false }
    }

    pub fn route(self) -> Route {
        if let Hops::One(relay) = self.path.hops { Route::Via(relay) } else { Route::Direct }
    }
}

impl Echo {
    /// Of a stamp that `arrived` then.
    pub fn new(now: Time, stamp: Time, arrived: Time) -> Self {
        Self { stamp, held: now.since(arrived).into() }
    }

    /// How long the stamp and this echo, which `arrived` then, were on their way.
    pub fn round_trip(self, arrived: Time) -> Duration {
        arrived.since(self.stamp + self.held.get())
    }
}

impl Span {
    pub fn get(self) -> Duration {
        Duration::from_micros(self.0.into())
    }
}

impl From<Duration> for Span {
    fn from(span: Duration) -> Self {
        Self(span.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

impl Seen {
    pub const ALL: [Self; 3] = [Self::Proven, Self::Heard, Self::Late];
}

impl Hops {
    pub fn count(self) -> usize {
        match self {
            Self::None => 0,
            Self::One(_) => 1,
            Self::Two(..) => 2,
        }
    }
}

impl Ages {
    fn validate(&self) -> Result<(), Malformed> {
        let mut counts = self.runs.iter().flatten().flat_map(|run| [run.skip, run.len]);
        counts.try_fold(0, u32::checked_add).map(drop).ok_or(Malformed("its runs overflow"))
    }
}

impl Run {
    pub fn encoded_bytes(self) -> usize {
        let varint = |number: u32| number.max(1).ilog2() as usize / 7 + 1;
        varint(self.skip) + varint(self.len) + 1
    }
}

impl Path {
    /// The node before `node` on this path, to which it sends the answer.
    pub fn before(self, node: NodeId) -> Option<NodeId> {
        self.nodes().zip(self.nodes().skip(1)).find(|pair| pair.1 == node).map(|pair| pair.0)
    }

    pub fn contains(self, node: NodeId) -> bool {
        self.nodes().any(|other| other == node)
    }

    fn nodes(self) -> impl Iterator<Item = NodeId> {
        let (first, second) = match self.hops {
            Hops::None => (None, None),
            Hops::One(first) => (Some(first), None),
            Hops::Two(first, second) => (Some(first), Some(second)),
        };
        [Some(self.origin), first, second, Some(self.target)].into_iter().flatten()
    }

    /// An answer would go round a loop for ever.
    fn validate(self) -> Result<(), Malformed> {
        let repeats = |node| self.nodes().filter(|&other| other == node).count() > 1;
        if self.nodes().any(repeats) { Err(Malformed("its path has a loop")) } else { Ok(()) }
    }
}
