//! Follows a file that is still being recorded, so that it can be copied as it grows.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::file::{MAGIC, split_frame};

const FIRST_READ_BYTES: usize = 4 << 10;
/// Far more than any frame.
const READ_BYTES_MAX: usize = 1 << 20;

pub struct Tail {
    file: File,
    offset: u64,
}

impl Tail {
    /// `offset` is how much of it an earlier `Tail` has returned.
    pub fn open(path: &Path, offset: u64) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, offset })
    }

    /// The next whole frames. With them comes whether there may be more already.
    pub fn read(&mut self) -> io::Result<(Vec<u8>, bool)> {
        let mut wanted = FIRST_READ_BYTES;
        let whole = loop {
            let bytes = self.bytes(wanted)?;
            let whole = self.whole_len(&bytes);
            if bytes.len() < wanted || bytes.get(whole) == Some(&0) || wanted >= READ_BYTES_MAX {
                break whole;
            }
            wanted *= 4;
        };
        // One copy may take a frame's body before its first byte. A second sees all that the first saw.
        let mut bytes = if whole > 0 { self.bytes(whole)? } else { Vec::new() };
        bytes.truncate(self.whole_len(&bytes));
        self.offset += bytes.len() as u64;
        Ok((bytes, wanted >= READ_BYTES_MAX && whole > 0))
    }

    fn bytes(&self, wanted: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; wanted];
        let count = self.file.read_at(&mut bytes, self.offset)?;
        if count == 0 && self.file.metadata()?.len() < self.offset {
            return Err(io::Error::other("a file of the history has shrunk; is the disk full?"));
        }
        bytes.truncate(count);
        Ok(bytes)
    }

    fn whole_len(&self, bytes: &[u8]) -> usize {
        let frames = if self.offset == 0 { bytes.strip_prefix(MAGIC) } else { Some(bytes) };
        let Some(mut rest) = frames else { return 0 };
        while let Some((_, after)) = split_frame(rest) {
            rest = after;
        }
        bytes.len() - rest.len()
    }
}
