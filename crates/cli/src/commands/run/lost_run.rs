//! Clearing away what a lost run of a recipe has begun. Other recipes of the same build may use the directories that it names.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};

use super::aside::set_aside;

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
    /// Fails with the reason if anything is left that it may have begun.
    pub fn clear(&self, look: impl Fn(&Path) -> Option<Metadata>) -> Result<(), String> {
        // A directory comes before what is in it.
        for path in self.named() {
            let Some(found) = look(path) else { continue };
            let is_begun = if found.is_file() || found.is_symlink() {
                self.is_partial || self.has_written(path)
            } else if self.target.as_ref() == Some(path) {
                self.was_target_absent
            } else {
                !found.is_dir() || self.has_written(path)
            };
            if is_begun {
                set_aside(path, "by the lost run");
                if path.symlink_metadata().is_ok() {
                    return Err(format!("{} could not be set aside", path.display()));
                }
            } else if found.is_dir() && self.absent.contains(path) && !self.is_shared(path)? {
                return Err(format!(
                    "it may have begun the directory {}, and nothing shows whether other recipes use that",
                    path.display()
                ));
            }
        }
        Ok(())
    }

    fn named(&self) -> BTreeSet<&PathBuf> {
        self.absent.iter().chain(&self.target).collect()
    }

    /// What is below a directory that it has renamed counts too.
    fn has_written(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.written.contains(it))
    }

    /// Whether a new directory is evidently one that many recipes use, as by `mkdir -p out && cc -o out/a.o`.
    fn is_shared(&self, directory: &Path) -> Result<bool, String> {
        let all = WalkDir::new(directory).into_iter();
        let all = all.collect::<Result<Vec<_>, _>>().map_err(|error| error.to_string())?;
        let named = self.named();
        let is_file = |it: &&DirEntry| it.file_type().is_file() || it.file_type().is_symlink();
        let unnamed =
            all.iter().filter(is_file).filter(|it| !named.contains(&it.path().to_owned()));
        let (own, unheard): (Vec<_>, Vec<_>) = unnamed.partition(|it| self.has_written(it.path()));
        let holds_named = named.iter().any(|it| *it != directory && it.starts_with(directory));
        Ok(if unheard.is_empty() { own.is_empty() && holds_named } else { !self.is_partial })
    }
}
