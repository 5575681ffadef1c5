//! The packets of a channel, before they are sealed.
//!
//! A packet is a header of fixed size and then either the next bytes of the stream or, in an
//! acknowledgement that has gaps, the ranges of bytes that have come beyond the first gap.

use std::ops::Range;
use std::time::Duration;

use crate::datagram::Malformed;

pub(super) const HEADER_BYTES: usize = 27;
pub(super) const RANGE_BYTES: usize = 8;
const HELD_UNIT_MICROS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    /// The sender's clock, in microseconds, raised if need be so that no two packets share one.
    pub stamp: u64,
    /// The highest stamp that the sender has had from the receiver, or zero.
    pub echo: u64,
    /// How long it has had that. `None` is too long to tell anything of the round trip.
    pub held: Option<Duration>,
    /// How many bytes of the other direction have come without a gap.
    pub received: u32,
    /// Where in the stream the body belongs.
    pub offset: u32,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Only an acknowledgement. The body lists all that has come beyond `received`.
    Acknowledgement,
    /// Bytes that need no acknowledgement, because they carry the only one that the receiver will
    /// get. If they are lost, it asks again.
    Reply,
    /// Bytes whose acknowledgement can wait for a packet that goes the other way.
    Data,
    /// Bytes whose sender can send no more until it hears of them.
    Urgent,
}

impl Header {
    pub fn encode(&self, into: &mut Vec<u8>) {
        let units = self.held.map(|held| held.as_micros() as u64 / HELD_UNIT_MICROS);
        let held = units.and_then(|units| u16::try_from(units).ok()).unwrap_or(u16::MAX);
        let mut bytes = [0; HEADER_BYTES];
        bytes[..8].copy_from_slice(&self.stamp.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.echo.to_le_bytes());
        bytes[16..20].copy_from_slice(&self.received.to_le_bytes());
        bytes[20..24].copy_from_slice(&self.offset.to_le_bytes());
        bytes[24..26].copy_from_slice(&held.to_le_bytes());
        bytes[26] = self.kind as u8;
        into.extend_from_slice(&bytes);
    }

    /// Also returns the body.
    pub fn decode(mut bytes: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let stamp = u64::from_le_bytes(take(&mut bytes)?);
        let echo = u64::from_le_bytes(take(&mut bytes)?);
        let received = u32::from_le_bytes(take(&mut bytes)?);
        let offset = u32::from_le_bytes(take(&mut bytes)?);
        let held = Some(u16::from_le_bytes(take(&mut bytes)?)).filter(|&held| held < u16::MAX);
        let held = held.map(|units| Duration::from_micros(u64::from(units) * HELD_UNIT_MICROS));
        let kind = match take(&mut bytes)? {
            [0] if bytes.len().is_multiple_of(RANGE_BYTES) => Kind::Acknowledgement,
            [1] => Kind::Reply,
            [2] => Kind::Data,
            [3] => Kind::Urgent,
            _ => return Err(Malformed("it is of no known kind")),
        };
        let fits =
            u32::try_from(bytes.len()).is_ok_and(|length| offset.checked_add(length).is_some());
        let header = Self { stamp, echo, held, received, offset, kind };
        if fits { Ok((header, bytes)) } else { Err(Malformed("it ends beyond any stream")) }
    }
}

pub(super) fn put_range(into: &mut Vec<u8>, range: Range<u32>) {
    into.extend([range.start, range.end].map(u32::to_le_bytes).as_flattened());
}

/// The ranges in the body of an acknowledgement.
pub(super) fn ranges(body: &[u8]) -> impl Iterator<Item = Range<u32>> + Clone {
    let numbers = body.as_chunks().0.as_chunks().0.iter();
    numbers.map(|&[start, end]| u32::from_le_bytes(start)..u32::from_le_bytes(end))
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (first, rest) = bytes.split_first_chunk().ok_or(Malformed("it is too short"))?;
    *bytes = rest;
    Ok(*first)
}
