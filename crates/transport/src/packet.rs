//! The packets of a channel, before they are sealed.
//!
//! A packet is a header of fixed size, and then either bytes of the stream or, in a bare
//! acknowledgement, the ranges that have come beyond the first gap.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut};

use crate::driver::Rejected;
use crate::limits::PACKET_BYTES_MIN;

pub(crate) const HEADER_BYTES: usize = 49;
/// The body of a packet that passes on any path.
pub(crate) const SMALL_BODY_BYTES: usize = PACKET_BYTES_MIN - HEADER_BYTES;
pub(crate) const RANGES_MAX: usize = SMALL_BODY_BYTES / RANGE_BYTES;

const RANGE_BYTES: usize = 8;
const HELD_UNIT_MICROS: u64 = 32;
const SIZE_UNIT_BYTES: u64 = 256;
const HAS_UNLISTED: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: Kind,
    /// Counts the sender's packets from one. A repeat of some bytes has a new number.
    pub number: u64,
    /// The low bits of the sender's clock, in microseconds. Only the sender interprets it.
    pub stamp: u32,
    /// Where in the stream the body belongs.
    pub offset: u64,
    /// How many bytes the sender has beyond the body, for which it asks credit.
    pub wanted: u64,
    pub ack: Ack,
}

/// What every packet says of the other direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ack {
    pub echo: Echo,
    /// How many bytes have come without a gap.
    pub received: u64,
    /// How many bytes beyond those may be sent.
    pub credit: u64,
    /// More bytes have come than this packet lists, so it does not show the last ones to be lost.
    pub has_unlisted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Echo {
    /// Of the highest packet that has come, or zero.
    pub number: u64,
    pub stamp: u32,
    /// How long ago that packet reached the machine.
    pub held: Duration,
    /// The low bits of how many lower numbers have not come.
    pub missed: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Only an acknowledgement, whose body lists ranges.
    Ack,
    /// Bytes that need no acknowledgement, because they carry one that their receiver is waiting for.
    /// If they are lost, it asks again.
    Reply,
    /// Bytes whose acknowledgement can wait for a packet that goes the other way.
    Data,
    /// Bytes, or none, whose sender is held up until it hears of them.
    Urgent,
}

impl Header {
    pub fn encode(&self, into: &mut Vec<u8>) {
        let Ack { echo, received, credit, has_unlisted } = self.ack;
        let units = |count: u64| u16::try_from(count).unwrap_or(u16::MAX);
        let mut bytes = [0; HEADER_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u8(self.kind as u8 | if has_unlisted { HAS_UNLISTED } else { 0 });
        rest.put_u64_le(self.number);
        rest.put_u32_le(self.stamp);
        rest.put_u64_le(self.offset);
        rest.put_u16_le(units(self.wanted.div_ceil(SIZE_UNIT_BYTES)));
        rest.put_u64_le(echo.number);
        rest.put_u32_le(echo.stamp);
        rest.put_u16_le(units(echo.held.as_micros() as u64 / HELD_UNIT_MICROS));
        rest.put_u16_le(echo.missed);
        rest.put_u64_le(received);
        rest.put_u16_le(units(credit.div_ceil(SIZE_UNIT_BYTES)));
        into.extend_from_slice(&bytes);
    }

    /// Also returns the body.
    pub fn decode(packet: &[u8]) -> Result<(Self, &[u8]), Rejected> {
        let (mut bytes, body) =
            packet.split_at_checked(HEADER_BYTES).ok_or(Rejected::Malformed("it is too short"))?;
        let first = bytes.get_u8();
        let kind = match first & !HAS_UNLISTED {
            0 if body.len().is_multiple_of(RANGE_BYTES) => Kind::Ack,
            1 => Kind::Reply,
            2 => Kind::Data,
            3 => Kind::Urgent,
            _ => return Err(Rejected::Malformed("it is of no known kind")),
        };
        let (number, stamp, offset) = (bytes.get_u64_le(), bytes.get_u32_le(), bytes.get_u64_le());
        let wanted = u64::from(bytes.get_u16_le()) * SIZE_UNIT_BYTES;
        let echo = Echo {
            number: bytes.get_u64_le(),
            stamp: bytes.get_u32_le(),
            held: Duration::from_micros(u64::from(bytes.get_u16_le()) * HELD_UNIT_MICROS),
            missed: bytes.get_u16_le(),
        };
        let received = bytes.get_u64_le();
        let credit = u64::from(bytes.get_u16_le()) * SIZE_UNIT_BYTES;
        // No sum of these and a length can then overflow.
        if number.max(offset).max(received) > u64::MAX / 2 {
            return Err(Rejected::Malformed("it lies beyond any stream"));
        }
        let ack = Ack { echo, received, credit, has_unlisted: first & HAS_UNLISTED != 0 };
        Ok((Self { kind, number, stamp, offset, wanted, ack }, body))
    }
}

/// Appends a range that lies beyond `received` to the body of an acknowledgement.
pub(crate) fn put_range(into: &mut Vec<u8>, received: u64, range: Range<u64>) {
    into.put_u32_le((range.start - received) as u32);
    into.put_u32_le((range.end - received) as u32);
}

/// The ranges in the body of an acknowledgement.
pub(crate) fn ranges(received: u64, body: &[u8]) -> impl Iterator<Item = Range<u64>> {
    let offset = move |bytes| received + u64::from(u32::from_le_bytes(bytes));
    body.as_chunks().0.as_chunks().0.iter().map(move |&[start, end]| offset(start)..offset(end))
}
