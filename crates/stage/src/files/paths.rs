//! What the operator has declared about this node's files. A program that depends on any other file
//! would find something else at that path on another node, so it does not move, and another machine masks its own.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::TEMPORARY_PLACES;
use crate::moving::criu::Criu;

/// Where a program finds its machine's services. Without the second it could not look users up where SSSD knows them.
const SERVICES: [&str; 2] = ["/run", "/var/lib/sss"];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paths {
    shared: Vec<PathBuf>,
    same: Vec<PathBuf>,
    scratch: Vec<PathBuf>,
}

impl Paths {
    /// What is under `shared` is one file system for all nodes. What is under `same` is a copy on
    /// each, with equal contents. What is under `scratch` is each machine's own, and any stage may use it.
    pub fn new(shared: &[PathBuf], same: &[PathBuf], scratch: &[PathBuf]) -> Self {
        // The kernel names an open file by a path without symbolic links.
        let resolve = |paths: &[PathBuf]| {
            paths.iter().map(|path| path.canonicalize().unwrap_or_else(|_| path.clone())).collect()
        };
        // A warden runs CRIU in its stage's sight.
        let criu = Criu::find().ok().filter(|it| !same.iter().any(|top| it.starts_with(top)));
        let usual = TEMPORARY_PLACES.iter().chain(&SERVICES).map(PathBuf::from).chain(criu);
        let scratch = Vec::from_iter(usual.chain(scratch.iter().cloned()));
        Self { shared: resolve(shared), same: resolve(same), scratch: resolve(&scratch) }
    }

    pub(crate) fn declared(&self) -> impl Iterator<Item = &Path> {
        [&self.shared, &self.same, &self.scratch].into_iter().flatten().map(PathBuf::as_path)
    }

    /// The nearest declared path at or above this one, unless that is scratch or nothing is ever masked.
    pub(crate) fn common_top(&self, path: &Path) -> Option<&Path> {
        let top = self.declared().filter(|it| path.starts_with(it)).max()?;
        let is_scratch = self.scratch.iter().any(|it| it == top || it.parent().is_none());
        (!is_scratch).then_some(top)
    }

    pub(crate) fn is_scratch(&self, path: &Path) -> bool {
        self.scratch.iter().any(|top| path.starts_with(top))
    }

    pub(crate) fn shared(&self) -> &[PathBuf] {
        &self.shared
    }

    pub(crate) fn is_shared(&self, path: &Path) -> bool {
        self.shared.iter().any(|top| path.starts_with(top))
    }

    /// Whether any shared file is at or under this path.
    pub(crate) fn overlaps_shared(&self, path: &Path) -> bool {
        self.is_shared(path) || self.shared.iter().any(|top| top.starts_with(path))
    }

    pub(crate) fn is_same(&self, path: &Path) -> bool {
        self.same.iter().any(|top| path.starts_with(top))
    }

    /// Whether reading it gives the same on every node.
    pub(crate) fn is_everywhere(&self, path: &Path) -> bool {
        self.is_shared(path) || self.is_same(path)
    }

    /// A program was judged by the declarations of the node that it leaves, so they must hold here.
    pub(crate) fn check_covers(&self, source: &Self) -> Result<(), String> {
        let unshared = source.shared.iter().find(|path| !self.is_shared(path));
        let differing = source.same.iter().find(|path| !self.is_everywhere(path));
        let (path, flag) = match (unshared, differing) {
            (Some(path), _) => (path, "--shared-paths"),
            (None, Some(path)) => (path, "--same-paths"),
            (None, None) => return Ok(()),
        };
        Err(format!("{} is in its node's {flag}, and not in the target's", path.display()))
    }
}
