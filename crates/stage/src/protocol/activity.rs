//! What a program does to files that its caller has a stake in, as its stage reports that to the client.

use std::collections::BTreeSet;
use std::ffi::OsString;

use serde::{Deserialize, Serialize};

use crate::TemporaryNames;

/// The node holds a report outside any quota.
const PATH_BYTES_MAX: usize = 256 << 10;

/// What the client wants to hear of, besides the offset of a file on standard input.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observe {
    pub writes: bool,
    /// The names that the program uses in its own `TMPDIR`, if it is given one.
    pub temporary_names: bool,
    /// Another stage of its line may have its own directory even where the caller's is shared, and pass it a path in that.
    #[serde(default)]
    pub others_directories: bool,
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
    pub temporary_names: Option<TemporaryNames>,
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

impl Activity {
    /// Adds what came later. The oldest paths are dropped if there are too many.
    pub fn merge(&mut self, later: Self) {
        self.written.extend(later.written);
        TemporaryNames::merge(&mut self.temporary_names, later.temporary_names);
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
