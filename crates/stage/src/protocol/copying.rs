//! Outputs that the client copies to descriptors of its own, which other processes may write too.
//!
//! A write to one returns only once it is there, or what the program does next could overtake it. So each
//! carries a label, and the client answers. As the write may have to wait there for room, the stage can recall it.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

/// Which of its stages the client is to answer, and for which descriptors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Copied {
    pub member: u32,
    pub numbers: Vec<i32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    pub member: u32,
    /// Of the program's descriptor.
    pub number: i32,
    /// It grows with each write to that, and is never zero.
    pub ordinal: u64,
}

pub struct Labelled<'a> {
    pub label: Label,
    pub data: &'a [u8],
    /// It may return only once it is on the disk, as with `O_DSYNC`.
    pub is_synchronous: bool,
}

/// What the client says of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It is in the client's descriptor. So are all before it.
    Copied,
    /// It was recalled while the descriptor was full, and no more of it will be copied.
    Dropped { copied_bytes: u32, tells_of_room: bool },
    /// The descriptor has refused the rest, with this `errno`.
    Failed { copied_bytes: u32, error: u8 },
    /// It was synchronous, and the descriptor's file could not be synced, for this `errno`.
    Unsynced { error: u8 },
    /// The descriptor is no longer full.
    Room,
    /// Whether it has no reader, for now.
    Unread(bool),
    /// Nothing more will be copied to that descriptor, so a write that still waits has failed.
    Closed,
}

/// An `flock` or `fsync` of such a descriptor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OutputCall {
    /// None for the one that the client has. Any other is the program's own, as of `/dev/stdout`.
    pub opening: Option<u64>,
    pub operation: Operation,
    pub waits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Unlock,
    LockShared,
    LockExclusive,
    Sync,
}

impl Copied {
    /// The one before this descriptor's first write, if the client copies it.
    pub(crate) fn first_label(&self, number: i32) -> Option<Label> {
        self.numbers.contains(&number).then_some(Label { member: self.member, number, ordinal: 0 })
    }
}

impl Label {
    /// With the size of the write, and whether that is synchronous.
    const BYTES: usize = 21;

    pub(crate) fn put_before(self, data: &[u8], is_synchronous: bool) -> Bytes {
        let mut all = self.head(data.len(), is_synchronous);
        all.put_slice(data);
        all.into()
    }

    /// With room for the write.
    pub(crate) fn head(self, size: usize, is_synchronous: bool) -> Vec<u8> {
        let mut all = Vec::with_capacity(Self::BYTES + size);
        all.put_u32_le(self.member);
        all.put_i32_le(self.number);
        all.put_u64_le(self.ordinal);
        all.put_u32_le(size as u32);
        all.put_u8(is_synchronous.into());
        all
    }

    /// The first write in these bytes, if they have all of it, and the bytes after it.
    pub fn split(bytes: &[u8]) -> Option<(Labelled<'_>, &[u8])> {
        let (mut head, rest) = bytes.split_at_checked(Self::BYTES)?;
        let label = Self {
            member: head.get_u32_le(),
            number: head.get_i32_le(),
            ordinal: head.get_u64_le(),
        };
        let (data, rest) = rest.split_at_checked(head.get_u32_le() as usize)?;
        Some((Labelled { label, data, is_synchronous: head.get_u8() != 0 }, rest))
    }
}
