//! The files of one run's history: one for each start of each node, and each thread of the harness.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};

use driftline_history::Node;

use crate::BenchError;
use crate::process::{Assignment, Numbering};

pub struct Archive {
    dir: PathBuf,
    assigned: Cell<u32>,
}

impl Archive {
    /// Makes its own directory in `parent`.
    pub fn create(parent: &Path) -> Result<Self, BenchError> {
        let dir = parent.join("history");
        fs::create_dir_all(&dir)?;
        Ok(Self { dir, assigned: Cell::new(0) })
    }

    /// Names a new file.
    pub fn assign(&self, node: Node) -> Result<Assignment, BenchError> {
        let maker = self.assigned.replace(self.assigned.get() + 1);
        if maker >= Numbering::MAKERS_MAX {
            return Err(BenchError::TooManyStarts(Numbering::MAKERS_MAX));
        }
        Ok(Assignment { path: self.dir.join(format!("{maker}-{node:?}")), node, maker })
    }

    pub fn files(&self) -> Result<Vec<PathBuf>, BenchError> {
        let entries = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.path()));
        entries.collect()
    }
}
