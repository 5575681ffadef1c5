//! Between a reference and its inbox.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::budget::Account;
use crate::call::Direction;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::limits::{PARCEL_BYTES, WRITE_OVERHEAD_BYTES};
use crate::listener::Listener;
use crate::time::Time;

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToInbox {
    /// `join` asks for a seat at a named inbox; any other reference has been given one already.
    Attach {
        in_touch: Time,
        join: Option<Direction>,
    },
    /// The reference has left this node; whoever has it next will attach.
    Detach {
        since: Time,
    },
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
    Abandon,
    /// A closed writer's node is draining. Answered by `Evicted`, once what it wrote has another
    /// second copy than its outbox.
    Retire,
    /// The writer gave its join up before it heard of its seat, so no process ever had it.
    Withdraw,
    /// A reader has reported this writer as lost, on the strength of a forewarning.
    Condemn {
        writer: ReferenceId,
    },
    /// The reader lies in a message, and this many must be read before any process can have it.
    Nested {
        depth: u8,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToReference {
    Attached {
        address: Address,
        losses: Losses,
    },
    Redirect(Address),
    NotHere,
    /// The push.
    Moved {
        address: Address,
        since: Time,
    },
    /// This node cannot vouch for the inbox, and could not from `since` on.
    Unsettled {
        since: Time,
    },
    /// The reference has no seat.
    Evicted,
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
    /// Replaces any earlier one.
    Forewarning(Forewarning),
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

/// The losses that are to come at a shared inbox, unless those concerned get back in touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Forewarning {
    /// So far.
    pub writers_lost: u32,
    /// Each with the start of its countdown.
    pub ailing: Vec<(ReferenceId, Time)>,
}

impl ToInbox {
    /// With its times on another clock.
    pub fn map_time(self, convert: impl Fn(Time) -> Time) -> Self {
        match self {
            Self::Attach { in_touch, join } => Self::Attach { in_touch: convert(in_touch), join },
            Self::Detach { since } => Self::Detach { since: convert(since) },
            timeless => timeless,
        }
    }

    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Attach { .. } => "attach",
            Self::Detach { .. } => "detach",
            Self::Register { .. } => "register",
            Self::Write { item: Item::Data { .. }, .. } => "write",
            Self::Write { item: Item::Close, .. } => "close",
            Self::Claim { .. } => "claim",
            Self::Confirm { .. } => "confirm",
            Self::Watch => "watch",
            Self::Pass => "pass",
            Self::Leave { .. } => "leave",
            Self::Abandon => "abandon",
            Self::Retire => "retire",
            Self::Withdraw => "withdraw",
            Self::Condemn { .. } => "condemn",
            Self::Nested { .. } => "nested",
        }
    }
}

impl ToReference {
    /// With its times on another clock.
    pub fn map_time(mut self, convert: impl Fn(Time) -> Time) -> Self {
        match &mut self {
            Self::Moved { since, .. } | Self::Unsettled { since } => *since = convert(*since),
            Self::Forewarning(warning) => {
                warning.ailing.iter_mut().for_each(|(_, since)| *since = convert(*since))
            }
            _ => {}
        }
        self
    }

    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Attached { .. } => "attached",
            Self::Redirect(_) => "redirect",
            Self::NotHere => "not-here",
            Self::Moved { .. } => "moved",
            Self::Unsettled { .. } => "unsettled",
            Self::Evicted => "evicted",
            Self::Registered { .. } => "registered",
            Self::Receipt { .. } => "receipt",
            Self::Declined { .. } => "declined",
            Self::Resume => "resume",
            Self::Wake => "wake",
            Self::Granted { .. } => "granted",
            Self::TurnedDown { .. } => "turned-down",
            Self::Finished(_) => "finished",
            Self::Notice(_) => "notice",
            Self::Forewarning(_) => "forewarning",
        }
    }
}
