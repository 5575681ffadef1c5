//! What a program does to files that its caller has a stake in, as its stage reports that to the client.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::Path;

use driftline_codec::Since;
use serde::{Deserialize, Serialize};

/// The node holds a report outside any quota.
const PATH_BYTES_MAX: usize = 256 << 10;

/// What the client wants to hear of, besides the offset of a file on standard input.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observe {
    pub writes: bool,
    pub output_files: Vec<OutputFile>,
    /// Nothing can be on its way to those before this program's first write, so earlier uses do not count.
    pub from_first_write: bool,
}

/// A regular file to which the client copies the program's output with this number.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputFile {
    pub number: i32,
    /// On the caller's machine.
    pub path: OsString,
    pub inode: u64,
}

/// What has happened since the last such report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// The caller's files that it may have changed, the earliest first.
    pub written: Vec<(OsString, Change)>,
    pub denials: Denials,
    /// It has been killed, since it waited in vain to open this shared FIFO on another machine than its caller's.
    pub unmet_fifo: Option<OsString>,
    /// It may have changed files that `written` lacks.
    pub is_partial: bool,
    /// The numbers of the `output_files` that it has used by their names.
    pub used_outputs: BTreeSet<i32>,
    /// Where it has moved to, in a standard input that is a file.
    pub stdin_offset: Option<u64>,
    /// How many of `Order::Inspect` this answers.
    pub inspections: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// No file had that name.
    Created,
    /// It was written, replaced or removed, or nothing shows that it was new.
    Modified,
}

/// The paths that a program could not use, since its node masks its own machine's files there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Denials {
    paths: BTreeSet<OsString>,
    bytes: usize,
    /// Those among them for which it was not told that there is no such file.
    #[serde(with = "Since::<51>")]
    refused: BTreeSet<OsString>,
}

/// What a mask has answered.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Miss {
    /// `ENOENT`, since the caller had no such name when the line began.
    Absent,
    /// `EACCES`.
    Refused,
}

impl Denials {
    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.paths.iter().map(Path::new)
    }

    pub fn refused(&self) -> impl Iterator<Item = &Path> {
        self.refused.iter().map(Path::new)
    }

    pub fn merge(&mut self, later: &Self) {
        for path in &later.paths {
            let miss = if later.refused.contains(path) { Miss::Refused } else { Miss::Absent };
            self.add(miss, path.clone());
        }
    }

    /// Returns what is new. Once there are too many, the root stands for the rest, as every caller has that.
    pub(crate) fn add(&mut self, miss: Miss, path: OsString) -> Option<(Miss, OsString)> {
        let is_full = self.bytes > PATH_BYTES_MAX && !self.paths.contains(&path);
        let (miss, path) = if is_full { (Miss::Refused, "/".into()) } else { (miss, path) };
        let is_new = self.paths.insert(path.clone());
        if is_new {
            self.bytes = self.bytes.saturating_add(path.len() + size_of_val(&path));
        }
        (miss == Miss::Refused && self.refused.insert(path.clone()) || is_new)
            .then_some((miss, path))
    }
}

impl Activity {
    /// Adds what came later. The oldest paths are dropped if there are too many.
    pub fn merge(&mut self, later: Self) {
        self.written.extend(later.written);
        self.denials.merge(&later.denials);
        self.unmet_fifo = self.unmet_fifo.take().or(later.unmet_fifo);
        self.is_partial |= later.is_partial | keep_latest(&mut self.written);
        self.used_outputs.extend(later.used_outputs);
        self.stdin_offset = later.stdin_offset.or(self.stdin_offset);
        self.inspections = self.inspections.saturating_add(later.inspections);
    }
}

/// Says whether any were dropped.
fn keep_latest<T>(paths: &mut Vec<(OsString, T)>) -> bool {
    let mut bytes = 0;
    let last_dropped = paths.iter().rposition(|entry| {
        bytes += entry.0.len() + size_of_val(entry);
        bytes > PATH_BYTES_MAX
    });
    last_dropped.inspect(|&last| drop(paths.drain(..=last))).is_some()
}
