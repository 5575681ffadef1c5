//! Frames, and getting them through a Unix socket without copying large data.
//!
//! All is little-endian: a `u32` count of bytes, a `u16` kind, a `u16` count of numbers, the numbers
//! as `u64`s, and the bytes. Nothing here blocks unless it says so, whatever the socket's mode.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsFd;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rustix::buffer::spare_capacity;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, recv, sendmsg};

use crate::Kind;

const HEADER_BYTES: usize = 8;
/// Frames up to this size are read many at a time. A larger one is read into memory of its own.
const BUFFER_BYTES: usize = 32 << 10;
/// Data up to this size is cheaper to copy than to point at.
const COPY_BYTES_MAX: usize = 1 << 10;
const SLICES_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub kind: Kind,
    pub numbers: Vec<u64>,
    pub data: Bytes,
}

impl Frame {
    pub const NUMBERS_MAX: usize = u16::MAX as usize;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("a frame of the unknown kind {0}")]
    Kind(u16),
    #[error("a frame of {size} bytes, where the limit is {max}")]
    TooLarge { size: usize, max: usize },
    #[error("a `{0:?}` frame that is out of place, or has the wrong contents")]
    Frame(Kind),
    #[error("a command that is too long, or has a zero byte out of place")]
    Command,
}

/// Appends all of a frame but its data.
///
/// # Panics
/// If there are more than [`Frame::NUMBERS_MAX`] numbers, or 4 GiB of data.
pub fn head(kind: Kind, numbers: &[u64], data_bytes: usize, into: &mut impl BufMut) {
    into.put_u32_le(data_bytes.try_into().expect("a frame's data is bounded"));
    into.put_u16_le(kind as u16);
    into.put_u16_le(numbers.len().try_into().expect("a frame's numbers are bounded"));
    numbers.iter().for_each(|&number| into.put_u64_le(number));
}

/// Reads once into the spare capacity, and says how many bytes there were. The stream's end is an error.
pub fn receive(socket: impl AsFd, into: &mut Vec<u8>) -> io::Result<usize> {
    match retry_on_intr(|| recv(&socket, spare_capacity(into), RecvFlags::DONTWAIT)) {
        Ok((0, _)) => Err(ErrorKind::UnexpectedEof.into()),
        Ok((count, _)) => Ok(count),
        Err(Errno::AGAIN) => Ok(0),
        Err(error) => Err(error.into()),
    }
}

/// Frames on their way out.
#[derive(Default)]
pub struct Encoder {
    pieces: VecDeque<Bytes>,
    /// What comes after `pieces`.
    tail: BytesMut,
    unsent_bytes: usize,
}

impl Encoder {
    /// The frame's data is `chunks`, one after another. Panics as [`head`] does.
    pub fn push(&mut self, kind: Kind, numbers: &[u64], chunks: &[Bytes]) {
        let data_bytes = chunks.iter().map(Bytes::len).sum();
        let copied_bytes = if data_bytes <= COPY_BYTES_MAX { data_bytes } else { 0 };
        self.tail.reserve(HEADER_BYTES + size_of_val(numbers) + copied_bytes);
        head(kind, numbers, data_bytes, &mut self.tail);
        for chunk in chunks {
            if chunk.len() <= COPY_BYTES_MAX {
                self.tail.extend_from_slice(chunk);
            } else {
                self.seal_tail();
                self.pieces.push_back(chunk.clone());
            }
        }
        self.unsent_bytes += HEADER_BYTES + size_of_val(numbers) + data_bytes;
    }

    /// For a frame that is made up as it goes: its [`head`], or some of its data.
    pub fn push_piece(&mut self, piece: Bytes) {
        self.seal_tail();
        self.unsent_bytes += piece.len();
        self.pieces.push_back(piece);
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Sends as much as the socket takes.
    pub fn flush(&mut self, socket: impl AsFd) -> io::Result<()> {
        self.seal_tail();
        while !self.pieces.is_empty() {
            let slices = self.pieces.iter().take(SLICES_MAX).map(|piece| IoSlice::new(piece));
            let mut sent = Self::send(&socket, &slices.collect::<Vec<_>>())?;
            if sent == 0 {
                break;
            }
            self.unsent_bytes -= sent;
            while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= sent) {
                sent -= piece.len();
            }
            self.pieces.front_mut().into_iter().for_each(|piece| piece.advance(sent));
        }
        Ok(())
    }

    /// Says how many bytes the socket took, which may be none.
    pub fn send(socket: impl AsFd, slices: &[IoSlice]) -> io::Result<usize> {
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match retry_on_intr(|| sendmsg(&socket, slices, &mut SendAncillaryBuffer::default(), flags))
        {
            Err(Errno::AGAIN) => Ok(0),
            sent => Ok(sent?),
        }
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.pieces.push_back(std::mem::take(&mut self.tail).freeze());
        }
    }
}

/// Frames on their way in. Take every whole frame before filling it again.
#[derive(Default)]
pub struct Decoder {
    buffer: Vec<u8>,
    start: usize,
    large: Option<Large>,
    /// What has yet to come of a frame that was discarded.
    unwanted_bytes: usize,
}

/// A frame whose data is still coming. It is whole when `data` is full.
struct Large {
    kind: Kind,
    numbers: Vec<u64>,
    data: Vec<u8>,
}

impl Decoder {
    /// Reads once, and says how many bytes there were: none if the socket is drained for now.
    pub fn fill(&mut self, socket: impl AsFd) -> io::Result<usize> {
        let into = if let Some(large) = &mut self.large {
            &mut large.data
        } else {
            self.buffer.drain(..std::mem::take(&mut self.start));
            // Only a frame with thousands of numbers needs more than the usual room.
            let room = (self.buffer.len() + 1).next_multiple_of(BUFFER_BYTES);
            self.buffer.shrink_to(room);
            self.buffer.reserve_exact(room - self.buffer.len());
            &mut self.buffer
        };
        receive(socket, into)
    }

    /// The next frame, if all of it has come.
    pub fn take(&mut self, data_bytes_max: usize) -> Result<Option<Frame>, Malformed> {
        if self.large.is_some() {
            let whole = self.large.take_if(|large| large.data.len() == large.data.capacity());
            return Ok(whole.map(|it| Frame {
                kind: it.kind,
                numbers: it.numbers,
                data: it.data.into(),
            }));
        }
        let skipped = self.unwanted_bytes.min(self.buffer.len() - self.start);
        (self.start, self.unwanted_bytes) = (self.start + skipped, self.unwanted_bytes - skipped);
        let mut rest = &self.buffer[self.start..];
        if rest.len() < HEADER_BYTES {
            return Ok(None);
        }
        let (size, kind, count) =
            (rest.get_u32_le() as usize, rest.get_u16_le(), rest.get_u16_le());
        let kind = Kind::from_number(kind.into()).ok_or(Malformed::Kind(kind))?;
        if size > data_bytes_max {
            return Err(Malformed::TooLarge { size, max: data_bytes_max });
        }
        let Some((numbers, rest)) = rest.split_at_checked(8 * usize::from(count)) else {
            return Ok(None);
        };
        if rest.len() < size && size <= BUFFER_BYTES / 2 {
            return Ok(None);
        }
        let here = &rest[..size.min(rest.len())];
        self.start += HEADER_BYTES + numbers.len() + here.len();
        let numbers = numbers.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)).collect();
        let mut data = Vec::with_capacity(size);
        data.extend_from_slice(here);
        if data.len() == size {
            return Ok(Some(Frame { kind, numbers, data: data.into() }));
        }
        self.large = Some(Large { kind, numbers, data });
        Ok(None)
    }

    /// If a large frame that is `wanted` has begun and fits in `into`, blocks until its data is
    /// there, in place of memory of its own. Returns its size and the rest of it.
    pub fn divert(
        &mut self,
        socket: impl AsFd,
        wanted: impl Fn(Kind, &[u64]) -> bool,
        into: &mut [u8],
    ) -> io::Result<Option<(usize, Frame)>> {
        let fits =
            |it: &mut Large| it.data.capacity() <= into.len() && wanted(it.kind, &it.numbers);
        let Some(Large { kind, numbers, data }) = self.large.take_if(fits) else { return Ok(None) };
        let (mut filled, size) = (data.len(), data.capacity());
        into[..filled].copy_from_slice(&data);
        while filled < size {
            match retry_on_intr(|| recv(&socket, &mut into[filled..size], RecvFlags::WAITALL))? {
                (0, _) => return Err(ErrorKind::UnexpectedEof.into()),
                (count, _) => filled += count,
            }
        }
        Ok(Some((size, Frame { kind, numbers, data: Bytes::new() })))
    }

    /// The kind, the numbers and the size of the large frame that has begun.
    pub fn begun(&self) -> Option<(Kind, &[u64], usize)> {
        self.large.as_ref().map(|it| (it.kind, &it.numbers[..], it.data.capacity()))
    }

    /// Frees the large frame that has begun, and passes over the rest of it as that comes. Returns what
    /// had come of its data.
    pub fn discard_begun(&mut self) -> Bytes {
        let Some(Large { mut data, .. }) = self.large.take() else { return Bytes::new() };
        self.unwanted_bytes = data.capacity() - data.len();
        data.shrink_to_fit();
        data.into()
    }

    /// Frees all of [`Self::reserved_bytes`], after a `take` that gave nothing, and passes over the rest
    /// of that frame as it comes. Returns its kind and its first number.
    pub fn discard_reserved(&mut self) -> Option<(Kind, Option<u64>)> {
        if let Some((kind, numbers, _)) = self.begun() {
            let first = numbers.first().copied();
            self.discard_begun();
            (self.buffer, self.start) = (Vec::new(), 0);
            return Some((kind, first));
        }
        let mut rest = self.buffer.get(self.start..).filter(|it| it.len() >= BUFFER_BYTES)?;
        let (size, kind, count) =
            (rest.get_u32_le() as usize, rest.get_u16_le(), rest.get_u16_le());
        let kind = Kind::from_number(kind.into())?;
        self.unwanted_bytes = (8 * usize::from(count) + size).checked_sub(rest.len())?;
        let first = rest.get_u64_le();
        (self.buffer, self.start) = (Vec::new(), 0);
        Some((kind, Some(first)))
    }

    /// Reads on in a frame that was discarded, with no `fill` since. Gives none if the socket is drained.
    pub fn read_discarded(&mut self, socket: impl AsFd, most: usize) -> io::Result<Bytes> {
        let mut piece = Vec::with_capacity(most.min(self.unwanted_bytes));
        self.unwanted_bytes -= receive(socket, &mut piece)?;
        Ok(piece.into())
    }

    /// The memory held for a large frame that has begun.
    pub fn reserved_bytes(&self) -> usize {
        let numbers = (self.buffer.len() - self.start) / BUFFER_BYTES * BUFFER_BYTES;
        self.large.as_ref().map_or(numbers, |it| size_of_val(&it.numbers[..]) + it.data.capacity())
    }
}
