//! Messages over a non-blocking Unix socket: each a 32-bit length, then its encoding.
//!
//! A client starts with its newest version in place of a length. A node that has none in common with it
//! answers with its own and hangs up. That is all that distant releases need agree on.

use std::io::{self, ErrorKind, Read, Write};

use driftline_codec::{Error, Mismatch, Version};
use mio::net::UnixStream;
use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER_BYTES: usize = 4;
/// The upper half of no length.
const VERSION_MARK: u32 = 0xd71f;
const READ_BYTES: usize = 16 << 10;

/// Holds no buffer while idle.
pub(super) struct Pipe {
    pub socket: UnixStream,
    pub message_bytes_max: usize,
    /// The version may come only as the first word.
    has_begun: bool,
    /// The other side is of the release before, so the next could not talk to it.
    pub is_older: bool,
    /// That of the last message received, and so of those that are sent.
    version: Option<Version>,
    received: Backlog,
    unsent: Backlog,
}

pub(super) enum Received<T> {
    Message(T),
    /// Part of a message has come, and the socket may hold more.
    Part,
    Drained,
}

#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    start: usize,
}

impl Backlog {
    fn rest(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    fn consume(&mut self, count: usize) {
        self.start += count;
        if self.start >= self.bytes.len() / 2 {
            *self = Self { bytes: self.rest().to_vec(), start: 0 };
        }
    }
}

impl Pipe {
    pub fn new(socket: UnixStream, message_bytes_max: usize) -> Self {
        Self {
            socket,
            message_bytes_max,
            has_begun: false,
            is_older: false,
            version: None,
            received: Backlog::default(),
            unsent: Backlog::default(),
        }
    }

    pub fn queue_version(&mut self) {
        let word = VERSION_MARK << 16 | u32::from(Version::newest().number());
        self.unsent.bytes.extend(word.to_le_bytes());
    }

    pub fn queue(&mut self, message: &impl Serialize) {
        let bytes = &mut self.unsent.bytes;
        let header = bytes.len();
        bytes.extend([0; HEADER_BYTES]);
        driftline_codec::append_in(self.version, message, bytes)
            .expect("control messages can be encoded");
        // One that is too long for the header is too long for its receiver too.
        let length = u32::try_from(bytes.len() - header - HEADER_BYTES).unwrap_or(u32::MAX);
        bytes[header..][..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    /// With what has been read from it and not yet parsed.
    pub fn into_socket(self) -> (UnixStream, Vec<u8>) {
        (self.socket, self.received.rest().to_vec())
    }

    /// With what has been queued for it and not yet written.
    pub fn into_unsent(self) -> (UnixStream, Vec<u8>) {
        (self.socket, self.unsent.rest().to_vec())
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.rest().len()
    }

    pub fn held_bytes(&self) -> usize {
        self.unsent_bytes() + self.received.rest().len()
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.unsent_bytes() > 0 {
            match self.socket.write(self.unsent.rest()) {
                Ok(count) => self.unsent.consume(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// `None` means that the socket is drained.
    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        loop {
            match self.receive_a_little()? {
                Received::Message(message) => return Ok(Some(message)),
                Received::Part => {}
                Received::Drained => return Ok(None),
            }
        }
    }

    /// Reads once at most, so that no sender can keep the caller from its other work.
    pub fn receive_a_little<T: DeserializeOwned>(&mut self) -> io::Result<Received<T>> {
        if let Some(message) = self.parse()? {
            return Ok(Received::Message(message));
        }
        let mut buffer = [0; READ_BYTES];
        match self.socket.read(&mut buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => self.received.bytes.extend(&buffer[..count]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Received::Drained),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(self.parse()?.map_or(Received::Part, Received::Message))
    }

    fn refuse(&mut self, mismatch: Mismatch) -> io::Error {
        self.queue_version();
        self.flush().ok();
        mismatch.into()
    }

    fn parse<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let invalid = |reason: String| io::Error::new(ErrorKind::InvalidData, reason);
        if let Some(word) = self.received.rest().first_chunk().copied().map(u32::from_le_bytes)
            && !std::mem::replace(&mut self.has_begun, true)
            && word >> 16 == VERSION_MARK
        {
            let shared = Version::shared_with(word & 0xffff).map_err(|it| self.refuse(it))?;
            self.is_older = shared < Version::newest();
            self.received.consume(HEADER_BYTES);
        }
        let Some((header, rest)) = self.received.rest().split_first_chunk() else {
            return Ok(None);
        };
        let (length, max) = (u32::from_le_bytes(*header) as usize, self.message_bytes_max);
        if length > max {
            return Err(invalid(format!(
                "it sent a message of {length} bytes, where the limit is {max}"
            )));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        self.version = driftline_codec::version_of(body);
        let message = match driftline_codec::decode(body) {
            Ok(message) => message,
            Err(Error::Mismatch(mismatch)) => return Err(self.refuse(mismatch)),
            Err(error) => return Err(invalid(format!("it sent a malformed message ({error})"))),
        };
        self.received.consume(HEADER_BYTES + length);
        Ok(Some(message))
    }
}
