//! Everything that one node says to another, and its encoding.

mod listener;
mod mirror;
mod moving;
mod stream;

use std::io::{self, Write};
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::{listener::*, mirror::*, moving::*, stream::*};
use crate::arbiter::Name;
use crate::id::{Id, InboxId, ListenerId, MoveId};
use crate::limits::FRAME_BYTES_MAX;
use crate::time::Time;

/// The encoding is positional, so any change to a type in this module, to one that a move carries,
/// or to the links' framing needs a new version. `cargo xtask protocol` sees to that for the types.
pub const PROTOCOL_VERSION: u32 = 20;

/// What travels on a link.
#[derive(Clone, Debug)]
pub struct Frame(pub(crate) Message);

/// A sign of life.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sign {
    /// Rises whenever the sender stops counting on what it had with the receiver.
    pub(crate) session: u64,
    pub(crate) stamp: Time,
    /// The latest stamp that the sender has had from the receiver: the proof of both directions.
    pub(crate) echo: Option<Time>,
    pub(crate) pace: Pace,
    /// Asks for a sign in return, at once.
    pub(crate) probe: bool,
    /// The sender is slow to read its links, so an answer may be late and yet come.
    pub(crate) behind: bool,
    /// The sender is short of CPU, so asking it again would only slow it further.
    pub(crate) strained: bool,
    pub(crate) seeking: Option<Seeking>,
}

/// Says that an attach is on its way, and how its countdown stands. The attach itself may be behind
/// a long queue, or a whole handshake, and its inbox may never have heard of the sender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Seeking {
    pub inbox: InboxId,
    pub party: Party,
    pub in_touch: Time,
}

/// How often the sender wants signs of life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Pace {
    Never,
    Calm,
    /// A failover must fit into what is left of the deadline, so proofs have to be fresh.
    Keen,
}

/// Proves that a seal or a seed answers one particular reservation. Used once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket(pub u64);

/// Every `Time` in a message is on its sender's clock, so that delay cannot make it look fresh.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The first frame of every session, and probes that must also prove the link.
    Sign(Sign),
    ToInbox {
        inbox: InboxId,
        from: Party,
        body: ToInbox,
    },
    ToReference {
        inbox: InboxId,
        to: Party,
        body: ToReference,
    },
    Offer {
        inbox: InboxId,
        stamp: Time,
    },
    ToMirror {
        inbox: InboxId,
        ticket: Ticket,
        body: ToMirror,
    },
    ToHolder {
        inbox: InboxId,
        ticket: Ticket,
        body: ToHolder,
    },
    ToTarget {
        id: MoveId,
        body: ToTarget,
    },
    ToSource {
        id: MoveId,
        body: ToSource,
    },
    Listener {
        id: ListenerId,
        body: Matching,
    },
    Publish(Vec<(InboxId, Address)>),
    Lookup(Vec<InboxId>),
    Found(Vec<(InboxId, Address)>),
    /// The sender keeps this name now, so the receiver need not linger.
    NameKept(Name),
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} bytes follow the end of the message")]
    Trailing(usize),
}

impl Frame {
    pub fn encode(&self, into: &mut Vec<u8>) {
        // The size of a ledger may be a peer's word.
        into.reserve(self.payload_bytes().min(FRAME_BYTES_MAX));
        encode(&self.0, into);
    }

    /// Appends only this part of what `encode` would, and returns the length of the whole. So a
    /// large frame can be sent without a second copy of all of it.
    pub fn encode_part(&self, part: Range<usize>, into: &mut Vec<u8>) -> usize {
        let mut window = Window { part, into, passed: 0 };
        encode(&self.0, &mut window);
        window.passed
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode(bytes).map(Self)
    }

    /// Frames of one lane must arrive in order. Lanes may collide.
    pub fn lane(&self) -> u64 {
        let of = |id: Id| (id.birth.0 ^ id.serial.wrapping_mul(0x9e37_79b9_7f4a_7c15)) | 1;
        match &self.0 {
            Message::ToTarget { id, .. } | Message::ToSource { id, .. } => of(id.0),
            _ => self.inbox().map_or(0, |inbox| of(inbox.0)),
        }
    }

    /// Roughly how many bytes of data or state it carries.
    pub fn payload_bytes(&self) -> usize {
        match &self.0 {
            Message::ToInbox { body: ToInbox::Write { item, .. }, .. } => item.len(),
            Message::ToReference { body: ToReference::Granted { grant, .. }, .. } => grant.len(),
            Message::ToMirror { body, .. } => body.payload_bytes(),
            Message::ToTarget { body: ToTarget::State(state), .. } => state.len(),
            Message::ToTarget { body: ToTarget::Seal(seal), .. } => seal.cargo.bytes() as usize,
            _ => 0,
        }
    }

    pub fn kind(&self) -> &'static str {
        match &self.0 {
            Message::Sign(_) => "sign",
            Message::ToInbox { body, .. } => body.kind(),
            Message::ToReference { body, .. } => body.kind(),
            Message::Offer { .. } => "offer",
            Message::ToMirror { body, .. } => body.kind(),
            Message::ToHolder { body: ToHolder::Ticket { .. }, .. } => "mirror-ticket",
            Message::ToHolder { body: ToHolder::Fed(_), .. } => "fed",
            Message::ToHolder { body: ToHolder::Gone, .. } => "mirror-gone",
            Message::ToHolder { body: ToHolder::Idle, .. } => "mirror-idle",
            Message::ToTarget { body, .. } => body.kind(),
            Message::ToSource { body, .. } => body.kind(),
            Message::Listener { body, .. } => body.kind(),
            Message::Publish(_) => "publish",
            Message::Lookup(_) => "lookup",
            Message::Found(_) => "found",
            Message::NameKept(_) => "name-kept",
        }
    }

    pub fn inbox(&self) -> Option<InboxId> {
        match &self.0 {
            Message::ToInbox { inbox, .. }
            | Message::ToReference { inbox, .. }
            | Message::Offer { inbox, .. }
            | Message::ToMirror { inbox, .. }
            | Message::ToHolder { inbox, .. } => Some(*inbox),
            _ => None,
        }
    }
}

impl Sign {
    pub fn encode(&self, into: &mut Vec<u8>) {
        encode(self, into);
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode(bytes)
    }
}

/// Keeps one part of what is written to it.
struct Window<'a> {
    part: Range<usize>,
    into: &'a mut Vec<u8>,
    passed: usize,
}

impl Write for Window<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let within = |offset: usize| offset.saturating_sub(self.passed).min(bytes.len());
        self.into.extend(&bytes[within(self.part.start)..within(self.part.end)]);
        self.passed += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn encode(value: &impl Serialize, into: &mut impl Write) {
    postcard::to_io(value, into).expect("a vector takes any message");
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}
