//! A reference as its inbox knows it.

use serde::{Deserialize, Serialize};

use crate::call::Direction;
use crate::context::Context;
use crate::id::NodeId;
use crate::time::Time;
use crate::wire::{Epoch, Grant, Keeper};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub epoch: Epoch,
    pub node: NodeId,
    /// How many duplicates it has registered.
    pub registered: u64,
    pub role: Role,
    /// How deep in messages it last said that it lies, in this attachment.
    #[serde(skip)]
    pub depth: u8,
    /// Its node has said that it is no longer there, so that node's signs say nothing of it.
    pub has_left: bool,
    /// Only the holder's own attachments count, so every copy starts out detached.
    #[serde(skip)]
    attached: bool,
    /// The node that its frames come from, while attached.
    #[serde(skip)]
    through: Option<NodeId>,
    /// The start of the countdown, unless attached, when the node's signs of life stand in for it.
    in_touch: Time,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Role {
    Writer(Writing),
    Reader(Reading),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writing {
    pub appended: u64,
    /// How many of its writes are in the queue.
    pub unread: u64,
    /// The last of its writes to have left the queue.
    pub read: u64,
    /// The last of which any byte has.
    pub begun: u64,
    pub closed: bool,
    /// The last write known to be on two nodes. The holder's own knowledge: no command sets it.
    pub saved: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub granted: u64,
    pub unconfirmed: Option<Box<Unconfirmed>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    pub grant: Grant,
    /// Its position among the inbox's grants, if it came from the queue.
    pub place: Option<u64>,
}

impl Seat {
    pub fn new(direction: Direction, node: NodeId, now: Time) -> Self {
        let role = match direction {
            Direction::Read => Role::Reader(Reading::default()),
            Direction::Write => Role::Writer(Writing::default()),
        };
        let epoch = Epoch::first(Keeper::Sender);
        Self {
            epoch,
            node,
            registered: 0,
            role,
            depth: 0,
            has_left: false,
            attached: false,
            through: None,
            in_touch: now,
        }
    }

    pub fn direction(&self) -> Direction {
        match self.role {
            Role::Writer(_) => Direction::Write,
            Role::Reader(_) => Direction::Read,
        }
    }

    pub fn writing(&self) -> Option<&Writing> {
        if let Role::Writer(writing) = &self.role { Some(writing) } else { None }
    }

    pub fn writing_mut(&mut self) -> Option<&mut Writing> {
        if let Role::Writer(writing) = &mut self.role { Some(writing) } else { None }
    }

    pub fn reading(&self) -> Option<&Reading> {
        if let Role::Reader(reading) = &self.role { Some(reading) } else { None }
    }

    pub fn reading_mut(&mut self) -> Option<&mut Reading> {
        if let Role::Reader(reading) = &mut self.role { Some(reading) } else { None }
    }

    pub fn is_attached(&self) -> bool {
        self.attached
    }

    pub fn is_attached_at(&self, node: NodeId) -> bool {
        self.attached && self.node == node
    }

    pub fn is_attached_through(&self, node: NodeId) -> bool {
        self.attached && self.gateway() == node
    }

    pub fn gateway(&self) -> NodeId {
        self.through.unwrap_or(self.node)
    }

    pub fn in_touch(&self, cx: &Context) -> Time {
        if self.attached { self.in_touch.max(cx.in_touch(self.gateway())) } else { self.in_touch }
    }

    /// An attach proves only one direction, so it brings the reference's own countdown along
    /// instead of stopping this one. Otherwise a reference that kept moving could keep its seat.
    pub fn attach(&mut self, in_touch: Time, through: NodeId) {
        self.through = Some(through);
        self.catch_up(in_touch);
        (self.attached, self.has_left, self.depth) = (true, false, 0);
    }

    /// Takes the reference's word for how the countdown stands.
    pub fn catch_up(&mut self, in_touch: Time) {
        self.in_touch = self.in_touch.max(in_touch);
    }

    /// Starts the countdown, from the last sign of life or from `since` if that is earlier.
    pub fn detach(&mut self, cx: &Context, since: Time) {
        if self.attached {
            self.in_touch = self.in_touch.max(cx.in_touch(self.gateway()).min(since));
            self.attached = false;
        }
    }

    /// Takes the countdown over from another copy.
    pub fn inherit(&mut self, in_touch: Time) {
        (self.attached, self.in_touch) = (false, in_touch);
    }

    /// Brings a countdown that `from` kept onto this node's clock.
    pub fn shift(&mut self, cx: &Context, from: NodeId) {
        self.inherit(cx.local(from, self.in_touch));
    }
}

impl Writing {
    /// The last write that has been read. A close counts as read with the data before it.
    pub fn released(&self) -> u64 {
        if self.unread == 0 { self.appended } else { self.read }
    }
}
