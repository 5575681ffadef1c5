//! The files of one run's history: one for each start of each node, and each thread of the harness.

use std::cell::Cell;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use driftline_cluster::ClusterDir;
use driftline_history::Node;
use tempfile::TempDir;

use crate::BenchError;
use crate::process::{Assignment, Numbering, Recording, history_in};

pub struct Archive {
    dir: PathBuf,
    assigned: Cell<u32>,
}

impl Archive {
    pub fn create(cluster_dir: &Path) -> Result<Self, BenchError> {
        let dir = history_in(cluster_dir);
        fs::create_dir_all(&dir)?;
        Ok(Self { dir, assigned: Cell::new(0) })
    }

    /// Whether one of its files could have this name.
    pub fn is_name(name: &str) -> bool {
        name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Names a new file.
    pub fn assign(&self, node: Node) -> Result<Assignment, BenchError> {
        Ok(Assignment { node, maker: self.reserve(1)?.start })
    }

    /// Sets aside so many makers of records' ids, for processes that make their own files.
    pub fn reserve(&self, makers: u32) -> Result<Range<u32>, BenchError> {
        let first = self.assigned.replace(self.assigned.get().saturating_add(makers));
        if self.assigned.get() > Numbering::MAKERS_MAX {
            return Err(BenchError::TooManyStarts(Numbering::MAKERS_MAX));
        }
        Ok(first..first + makers)
    }

    /// A new file for a thread of the harness.
    pub fn record_outside(&self) -> Result<Recording, BenchError> {
        Ok(self.assign(Node::OUTSIDE)?.open(&self.dir)?)
    }

    /// Moves the files, and the nodes' logs if they are here, to a directory that outlives the run.
    pub fn keep(&self) -> io::Result<PathBuf> {
        let kept = TempDir::with_prefix("driftline-failed-")?.keep();
        fs::rename(&self.dir, history_in(&kept))?;
        let logs = ClusterDir::new(self.dir.parent().unwrap_or(&self.dir)).logs();
        let _ = fs::rename(logs, ClusterDir::new(&kept).logs());
        Ok(kept)
    }

    pub fn files(&self) -> Result<Vec<PathBuf>, BenchError> {
        let entries = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.path()));
        entries.collect()
    }
}
