//! Between a reference and its inbox.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::budget::Account;
use crate::call::Direction;
use crate::id::{Id, InboxId, NodeId, ReferenceId};
use crate::limits::{PARCEL_BYTES, WRITE_OVERHEAD_BYTES};
use crate::listener::Listener;

impl InboxId {
    /// The reference that the inbox is made with, so that either end can name the other's.
    pub(crate) fn first_reference(self, direction: Direction) -> ReferenceId {
        ReferenceId(Id { serial: self.0.serial.wrapping_add(1 + direction as u64), ..self.0 })
    }
}

/// Where an inbox is. A failover uses up a term; a move, a move called off, or a swap an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Address {
    pub term: u32,
    pub epoch: u32,
    pub node: NodeId,
}

impl Address {
    /// Where an inbox starts, and the weakest hint: any other supersedes it.
    pub fn first(node: NodeId) -> Self {
        Self { term: 0, epoch: 0, node }
    }

    pub fn rank(self) -> u64 {
        u64::from(self.term) << 32 | u64::from(self.epoch)
    }

    pub fn next_epoch(self, node: NodeId) -> Self {
        Self { epoch: self.epoch.saturating_add(1), node, ..self }
    }

    pub fn next_term(self, node: NodeId) -> Self {
        Self { term: self.term.saturating_add(1), epoch: 0, node }
    }

    /// The keeper of the references that lie in the messages of the inbox at this address.
    pub fn carrier(self) -> Successor {
        Successor { node: self.node, keeper: Keeper::Carrier(self.rank()) }
    }
}

/// Who speaks for a reference. One that is passed goes through all three, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Keeper {
    Sender,
    /// The holder of the inbox that carries it, at the address of this rank.
    Carrier(u64),
    Owner,
}

/// Rises with every attach. An inbox listens only to the greatest that it has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub keeper: Keeper,
    pub attempt: u64,
}

impl Epoch {
    pub const fn first(keeper: Keeper) -> Self {
        Self { keeper, attempt: 0 }
    }
}

/// A reference, in one of its attachments.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Party {
    pub reference: ReferenceId,
    pub epoch: Epoch,
}

/// Where a reference has gone, and the least keeper that speaks for it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Successor {
    pub node: NodeId,
    pub keeper: Keeper,
}

/// Answers a node whose tombstone leads to an address of the rank `asked`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub inbox: InboxId,
    pub asked: u64,
    /// No reference names an address of a lower rank than this.
    pub floor: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToInbox {
    /// `rank` is that of the address that the reference names. `join` asks for a seat at a named
    /// inbox; any other reference has been given one already.
    Attach {
        rank: u64,
        join: Option<Direction>,
    },
    /// The reference is no longer on this node. Answered by `Gone`, once the seat no longer names it.
    Left(Successor),
    /// The reference has ended, or this node knows nothing of it.
    Gone,
    /// Asks for a seat for the sender's `number`th duplicate.
    Register {
        number: u64,
        child: ReferenceId,
    },
    Write {
        number: u64,
        item: Item,
        /// The writer's node is over its budget, and would have to keep the write until it is read.
        /// So take it only for a reader that is waiting.
        tight: bool,
    },
    /// Confirms every earlier grant, too.
    Claim {
        number: u64,
        want: Want,
    },
    Confirm {
        number: u64,
    },
    /// Asks for a wake, without claiming.
    Watch,
    /// Answers a wake when no read is in progress, or a `Resume` when no write is.
    Pass,
    /// `seen` is the last grant that a reader delivered.
    Leave {
        seen: u64,
    },
    /// A closed writer's node is draining. Answered by `Gone`, once what it wrote has another
    /// second copy than its outbox.
    Retire,
    /// The writer gave its join up before it heard of its seat, so no process ever had it.
    Withdraw,
    /// The reference lies in a message. `depth` messages must be read before any process can have
    /// it, and every copy of the message has an address of at least the rank `knows`.
    Stored {
        depth: u8,
        knows: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToReference {
    Attached {
        address: Address,
        losses: Losses,
    },
    /// Where is the reference that has this seat? Answered by an attach, by `Left` or by `Gone`.
    Ask {
        address: Address,
    },
    /// Answers a reference that has come to a node which the inbox has left.
    Redirect {
        address: Address,
    },
    /// The push: the same word unasked, which only saves time.
    Moved {
        address: Address,
    },
    /// The reference has no seat, or this node knows nothing of the inbox.
    Gone,
    Registered {
        number: u64,
    },
    /// Writes up to `released` have been read. With an `ending`, none after `saved` ever will be.
    Receipt {
        saved: u64,
        released: u64,
        ending: Option<Ending>,
    },
    /// There was no room for this write. `Resume` follows when there is.
    Declined {
        number: u64,
    },
    Resume,
    Wake,
    Granted {
        number: u64,
        grant: Grant,
        more: bool,
    },
    TurnedDown {
        number: u64,
    },
    /// Answers a claim at the end of the stream.
    Finished(Losses),
    Notice(Losses),
}

/// A close is a reference's last write, so it can neither overtake data nor be applied twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    Data { bytes: Bytes, parcels: Vec<Parcel> },
    Close,
}

impl Item {
    pub fn len(&self) -> usize {
        match self {
            Self::Data { bytes, .. } => bytes.len(),
            Self::Close => 0,
        }
    }

    /// What it counts for against a window or a budget.
    pub fn cost(&self) -> u64 {
        self.len() as u64 + WRITE_OVERHEAD_BYTES + self.parcels().len() as u64 * PARCEL_BYTES
    }

    pub fn parcels(&self) -> &[Parcel] {
        match self {
            Self::Data { parcels, .. } => parcels,
            Self::Close => &[],
        }
    }
}

/// An endpoint inside a message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Parcel {
    /// One half for a pipe, two for a socket.
    Stream(Vec<Passed>),
    Listener(Listener),
}

impl Parcel {
    pub fn halves(&self) -> &[Passed] {
        if let Self::Stream(halves) = self { halves } else { &[] }
    }

    pub fn halves_mut(&mut self) -> &mut [Passed] {
        if let Self::Stream(halves) = self { halves } else { &mut [] }
    }

    pub fn listener(&self) -> Option<&Listener> {
        if let Self::Listener(listener) = self { Some(listener) } else { None }
    }
}

/// A duplicate that has a seat and has never been used, so this is all there is to know of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Passed {
    pub reference: ReferenceId,
    pub direction: Direction,
    pub inbox: InboxId,
    pub hint: Address,
    pub ending: Option<Ending>,
    /// Its sender's, until it is received.
    pub account: Account,
}

/// Why a stream is over for a reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ending {
    /// The last reader closed it.
    Broken,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Want {
    Read { max: u32 },
    SetAside,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub chunks: Vec<Bytes>,
    pub parcels: Vec<Parcel>,
    /// Only ever true of bytes that were set aside.
    pub maybe_delivered: bool,
}

impl Grant {
    pub fn len(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum()
    }
}

/// What the readers of an inbox are told. Both counts only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Losses {
    pub writers: u32,
    pub set_aside: u32,
}

impl ToInbox {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Attach { .. } => "attach",
            Self::Left(_) => "left",
            Self::Register { .. } => "register",
            Self::Write { item: Item::Data { .. }, .. } => "write",
            Self::Write { item: Item::Close, .. } => "close",
            Self::Claim { .. } => "claim",
            Self::Confirm { .. } => "confirm",
            Self::Watch => "watch",
            Self::Pass => "pass",
            Self::Leave { .. } => "leave",
            Self::Gone => "abandon",
            Self::Retire => "retire",
            Self::Withdraw => "withdraw",
            Self::Stored { .. } => "stored",
        }
    }
}

impl ToReference {
    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Attached { .. } => "attached",
            Self::Redirect { .. } => "redirect",
            Self::Ask { .. } => "ask",
            Self::Moved { .. } => "moved",
            Self::Gone => "evicted",
            Self::Registered { .. } => "registered",
            Self::Receipt { .. } => "receipt",
            Self::Declined { .. } => "declined",
            Self::Resume => "resume",
            Self::Wake => "wake",
            Self::Granted { .. } => "granted",
            Self::TurnedDown { .. } => "turned-down",
            Self::Finished(_) => "finished",
            Self::Notice(_) => "notice",
        }
    }
}
