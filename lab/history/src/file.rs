//! The file format, which a node's own log and a merged history share.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use memmap2::Mmap;

use crate::event::{Event, What};
use crate::id::{Nanos, Node};

pub(crate) const MAGIC: &[u8] = b"driftline history 1\n";
/// All that is left of a file whose recorder ran out of room.
pub(crate) const ABANDONED: &[u8] = MAGIC.split_at(1).0;
/// As a frame's first byte: its length follows in four bytes.
const LONG: u8 = u8::MAX;
const LONG_HEADER_BYTES: usize = 5;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("{}: {source}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("{} is not a history of this version; `driftline bench --history FILE` makes one", .0.display())]
    NotHistory(PathBuf),
    #[error("{} is a history of a later format than this release reads; run the release that wrote it", .0.display())]
    LaterFormat(PathBuf),
    #[error("{} is damaged or cut short at byte {offset}; copy or record it again", path.display())]
    Damaged { path: PathBuf, offset: usize },
    #[error("the disk filled up while {} was recorded, so the run cannot be judged; make room, or set TMPDIR to a larger disk", .0.display())]
    Abandoned(PathBuf),
    #[error(
        "the history lacks its last event, so it is empty, cut short or a part of one; give every file of a run that finished"
    )]
    Unfinished,
}

/// Gives `each` the events of all the files, in order of time.
pub fn read_files(paths: &[PathBuf], mut each: impl FnMut(Event)) -> Result<(), FileError> {
    let maps = paths.iter().map(|path| map(path)).collect::<Result<Vec<_>, _>>()?;
    let mut files = Vec::new();
    let mut order = BinaryHeap::new();
    for (path, map) in paths.iter().zip(&maps) {
        let mut decoder = Decoder::new(path, map)?;
        if let Some(event) = decoder.next()? {
            order.push(Reverse((event.at, files.len())));
            files.push((decoder, Some(event)));
        }
    }
    while let Some(mut first) = order.peek_mut() {
        let (decoder, head) = &mut files[first.0.1];
        std::mem::replace(head, decoder.next()?).map(&mut each);
        match head {
            Some(event) => first.0.0 = event.at,
            None => drop(PeekMut::pop(first)),
        }
    }
    Ok(())
}

/// Merges the files in `from` into one.
pub fn write_file(from: &[PathBuf], to: &Path) -> Result<(), FileError> {
    let failed = |source| FileError::Io { path: to.to_owned(), source };
    let mut file = BufWriter::with_capacity(1 << 20, File::create(to).map_err(failed)?);
    let mut encoder = Encoder::default();
    let mut written = file.write_all(MAGIC);
    read_files(from, |event| {
        if written.is_ok() {
            written = file.write_all(encoder.frame(event.at, event.node, &event.what));
        }
    })?;
    written.and_then(|()| file.flush()).map_err(failed)
}

/// Writes events, which must be in order of time, as a history.
pub fn write_events(events: &[Event], to: &Path) -> Result<(), FileError> {
    let (mut bytes, mut encoder) = (MAGIC.to_vec(), Encoder::default());
    events.iter().for_each(|it| bytes.extend(encoder.frame(it.at, it.node, &it.what)));
    std::fs::write(to, bytes).map_err(|source| FileError::Io { path: to.to_owned(), source })
}

/// Prints the files' events, one to a line.
pub fn dump(paths: &[PathBuf], out: &mut impl Write) -> Result<(), FileError> {
    let mut written = Ok(());
    read_files(paths, |event| {
        if written.is_ok() {
            written = writeln!(out, "{event}");
        }
    })?;
    written.map_err(|source| FileError::Io { path: "the output".into(), source })
}

pub(crate) fn map(path: &Path) -> Result<Mmap, FileError> {
    // SAFETY: recorders only append, and a frame is decoded only once its first byte is set.
    let map = File::open(path).and_then(|file| unsafe { Mmap::map(&file) });
    map.map_err(|source| FileError::Io { path: path.to_owned(), source })
}

/// Frames the events of one file.
#[derive(Default)]
pub(crate) struct Encoder {
    last: Nanos,
    buffer: Vec<u8>,
}

impl Encoder {
    pub fn frame(&mut self, at: Nanos, node: Node, what: &What) -> &[u8] {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.resize(LONG_HEADER_BYTES, 0);
        let body = (at.saturating_sub(self.last), node, what);
        self.buffer = postcard::to_extend(&body, buffer).expect("events are plain data");
        self.last = self.last.max(at);
        let len = self.buffer.len() - LONG_HEADER_BYTES;
        if len < usize::from(LONG) {
            self.buffer[LONG_HEADER_BYTES - 1] = len as u8;
            return &self.buffer[LONG_HEADER_BYTES - 1..];
        }
        self.buffer[0] = LONG;
        self.buffer[1..LONG_HEADER_BYTES].copy_from_slice(&(len as u32).to_le_bytes());
        &self.buffer
    }
}

/// The first frame's body, and what follows it. `None` if there is no whole frame.
pub(crate) fn split_frame(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    match bytes.split_first()? {
        (0, _) => None,
        (&LONG, rest) => {
            let (len, rest) = rest.split_first_chunk()?;
            rest.split_at_checked(u32::from_le_bytes(*len) as usize)
        }
        (&len, rest) => rest.split_at_checked(len.into()),
    }
}

/// An event that has been decoded once, kept in the little room that its file gives it.
#[derive(Clone, Copy)]
pub(crate) struct Frame<'a> {
    pub at: Nanos,
    body: &'a [u8],
}

impl Frame<'_> {
    pub fn event(self) -> Event {
        let decoded = postcard::from_bytes::<(Nanos, Node, What)>(self.body);
        let (_, node, what) = decoded.expect("it has been decoded before");
        Event { at: self.at, node, what }
    }
}

pub(crate) struct Decoder<'a> {
    path: &'a Path,
    len: usize,
    rest: &'a [u8],
    last: Nanos,
}

impl<'a> Decoder<'a> {
    pub fn new(path: &'a Path, bytes: &'a [u8]) -> Result<Self, FileError> {
        // A node that was killed as it started leaves an empty file.
        if bytes == ABANDONED {
            return Err(FileError::Abandoned(path.to_owned()));
        }
        let rest = bytes.strip_prefix(MAGIC).or(bytes.is_empty().then_some(bytes));
        let rest = rest.ok_or_else(|| match bytes.strip_prefix(&MAGIC[..MAGIC.len() - 2]) {
            Some([b'2'..=b'9', ..]) => FileError::LaterFormat(path.to_owned()),
            _ => FileError::NotHistory(path.to_owned()),
        })?;
        Ok(Self { path, len: bytes.len(), rest, last: 0 })
    }

    fn next(&mut self) -> Result<Option<Event>, FileError> {
        Ok(self.next_with_frame()?.map(|(event, _)| event))
    }

    pub fn next_with_frame(&mut self) -> Result<Option<(Event, Frame<'a>)>, FileError> {
        if matches!(self.rest, [] | [0, ..]) {
            return Ok(None);
        }
        let offset = self.len - self.rest.len();
        let damaged = || FileError::Damaged { path: self.path.to_owned(), offset };
        let (body, rest) = split_frame(self.rest).ok_or_else(damaged)?;
        let event = self.decode(body).ok_or_else(damaged)?;
        let frame = Frame { at: event.at, body };
        (self.last, self.rest) = (event.at, rest);
        Ok(Some((event, frame)))
    }

    fn decode(&self, body: &[u8]) -> Option<Event> {
        let (gap, node, what) = postcard::from_bytes::<(Nanos, Node, What)>(body).ok()?;
        Some(Event { at: self.last.checked_add(gap)?, node, what })
    }
}
