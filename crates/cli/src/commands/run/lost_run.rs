//! Which entries a lost run of a recipe has begun. Other recipes of the same build may have made some of those that it names.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

/// All paths are absolute, with no link before their last name.
pub struct LostRun<'a> {
    /// The words of the recipe that named nothing when it began.
    pub absent: BTreeSet<PathBuf>,
    pub target: Option<PathBuf>,
    pub was_target_absent: bool,
    /// The files and links that it has set out to change. The making of a directory or a FIFO is not heard.
    pub written: BTreeSet<&'a Path>,
    /// It may have written others too.
    pub is_partial: bool,
}

impl LostRun<'_> {
    /// Fails with the reason if it may have begun a directory that others use too.
    pub fn begun(&self, look: impl Fn(&Path) -> Option<Metadata>) -> Result<Vec<PathBuf>, String> {
        let mut begun = Vec::<PathBuf>::new();
        for path in BTreeSet::from_iter(self.absent.iter().chain(&self.target)) {
            let Some(found) = look(path).filter(|_| !begun.iter().any(|it| path.starts_with(it)))
            else {
                continue;
            };
            let is_target = self.target.as_ref() == Some(path);
            let is_begun = if found.is_file() || found.is_symlink() {
                self.is_partial || self.has_written(path)
            } else if is_target {
                self.was_target_absent
            } else {
                !found.is_dir() || self.is_own_directory(path)?
            };
            begun.extend(is_begun.then(|| path.clone()));
        }
        Ok(begun)
    }

    /// What is below a directory that it has renamed counts too.
    fn has_written(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.written.contains(it))
    }

    fn is_own_directory(&self, directory: &Path) -> Result<bool, String> {
        // As in `mkdir -p out && cc -o out/a.o`, which each of many recipes may say.
        let is_below = |it: &PathBuf| it != directory && it.starts_with(directory);
        if self.absent.iter().chain(&self.target).any(is_below) {
            return Ok(false);
        }
        let (mut has_own, mut has_others) = (false, false);
        for entry in WalkDir::new(directory) {
            let entry = entry.map_err(|error| error.to_string())?;
            if entry.file_type().is_file() || entry.file_type().is_symlink() {
                let is_own = self.has_written(entry.path());
                (has_own, has_others) = (has_own || is_own, has_others || !is_own);
            }
        }
        if has_others && (has_own || self.is_partial) {
            let name = directory.display();
            return Err(format!("it may have begun {name}, which has files of others too"));
        }
        Ok(!has_others)
    }
}
