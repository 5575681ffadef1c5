//! The device numbers that a stage's programs see, which are those of the node where it started.
//!
//! The kernel numbers a tmpfs or a network file system as it is mounted, so a move would change the
//! number of `TMPDIR` and of each shared path. `find -xdev` and `du -x` would then skip the rest of
//! their work without a word, and `cp` could take one file for two. No number can be chosen, so the
//! preloaded library exchanges them, and `uncarried` keeps a program that it does not reach from moving
//! where that would show.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// By the path at which each file system is found, which is the operator's or our own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Devices(BTreeMap<PathBuf, u64>);

impl Devices {
    pub fn of<'a>(paths: impl Iterator<Item = &'a Path>) -> Self {
        Self(paths.filter_map(|path| Some((path.into(), path.metadata().ok()?.dev()))).collect())
    }

    /// Each number that differs on this node, with the one to show instead.
    pub fn exchanges(&self) -> Vec<(u64, u64)> {
        let here = Self::of(self.0.keys().map(PathBuf::as_path));
        let pairs = here.0.iter().map(|(path, &real)| (real, self.0[path]));
        pairs.filter(|(real, shown)| real != shown).collect()
    }
}
