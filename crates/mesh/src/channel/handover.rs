//! How a link's stream goes on over a connection, from wherever its channel had got to.
//!
//! The first four bytes that each side sends after the greetings say at which offset of the stream
//! the rest begins. That is the first byte which the sender does not know to have arrived, so nothing
//! is lost however the channel fared. The receiver skips what it has already had.

use crate::datagram::Malformed;

/// The default is that of a link which has had no channel.
pub struct Handover {
    /// To be sent first.
    pub preface: Vec<u8>,
    /// To be given all that comes.
    pub resumption: Resumption,
}

pub struct Resumption {
    received: u32,
    offset: Vec<u8>,
    /// Once the offset is known, how many bytes are still to be skipped.
    repeated: Option<usize>,
}

impl Handover {
    pub(super) fn new(acknowledged: u32, unacknowledged: &[u8], received: u32) -> Self {
        let preface = [&acknowledged.to_le_bytes(), unacknowledged].concat();
        Self { preface, resumption: Resumption { received, offset: Vec::new(), repeated: None } }
    }
}

impl Default for Handover {
    fn default() -> Self {
        Self::new(0, &[], 0)
    }
}

impl Resumption {
    /// Returns the part of the connection's next bytes that continues the stream.
    pub fn trim<'a>(&mut self, mut bytes: &'a [u8]) -> Result<&'a [u8], Malformed> {
        if self.repeated.is_none() {
            let (more, rest) = bytes.split_at(bytes.len().min(4 - self.offset.len()));
            self.offset.extend(more);
            bytes = rest;
            if let Some(&offset) = self.offset.first_chunk() {
                let repeated = self.received.checked_sub(u32::from_le_bytes(offset));
                self.repeated = Some(repeated.ok_or(Malformed("it resumes after a gap"))? as usize);
            }
        }
        let Some(repeated) = &mut self.repeated else { return Ok(&[]) };
        let skipped = bytes.len().min(*repeated);
        *repeated -= skipped;
        Ok(&bytes[skipped..])
    }

    /// Whether all further bytes will be new.
    pub fn is_done(&self) -> bool {
        self.repeated == Some(0)
    }
}
