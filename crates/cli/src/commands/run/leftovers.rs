//! Putting what a stage has left in its own temporary directory into the caller's.
//!
//! Each round is unpacked in a directory there as it comes, and then moved into place. What cannot be put in its place
//! may be the only copy, and stays in that directory.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use driftline_stage::{KEPT_PREFIX, LeftFile, Manifest};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::output;

/// Those of one stage.
pub struct Leftovers {
    callers: PathBuf,
    aside: Option<PathBuf>,
    tar: Option<Result<Child>>,
    /// For each path that was put in place, its inode in the stage and its inode here.
    placed: HashMap<PathBuf, (u64, u64)>,
    /// By the latter, as it was put there.
    contents: HashMap<u64, (u64, Option<SystemTime>)>,
}

impl Leftovers {
    pub fn new(callers: PathBuf) -> Self {
        Self { callers, aside: None, tar: None, placed: HashMap::new(), contents: HashMap::new() }
    }

    /// It is `end_archive` that reports a failure.
    pub fn unpack(&mut self, bytes: &[u8]) {
        let tar = self.tar.take().unwrap_or_else(|| self.start_tar());
        if let Ok(Child { stdin: Some(input), .. }) = self.tar.insert(tar) {
            input.write_all(bytes).ok();
        }
    }

    /// After a failure nothing of the round is left here, since any of its files may be cut short.
    pub fn end_archive(&mut self, manifest: &Manifest) -> Result<()> {
        let finish = |mut tar: Child| {
            ensure!(tar.wait()?.success(), "tar has failed");
            Ok(())
        };
        let outcome = self.tar.take().context("it has sent no archive")?.and_then(finish);
        let Some(aside) = self.aside.clone() else { return outcome };
        for file in manifest.changed.iter().filter(|it| is_directory(it)) {
            open_up(&aside.join(&file.path));
        }
        if outcome.is_err() {
            manifest.changed.iter().rev().for_each(|it| _ = remove(&aside.join(&it.path)));
            self.aside.take_if(|it| fs::remove_dir(it).is_ok());
        }
        outcome
    }

    /// It replaces or removes no file that anybody else has made or changed, and enters no such directory.
    pub fn place(&mut self, manifest: &Manifest) -> io::Result<()> {
        let Some(aside) = self.aside.clone() else { return Ok(()) };
        // The directories that are in place already, and what is to go into them.
        let (mut entered, mut steps) = (HashSet::from([Path::new("")]), Vec::new());
        // A socket is in no archive, and nor is a file that was removed meanwhile.
        let unpacked = manifest.changed.iter().filter_map(|file| {
            Some((file, Path::new(&file.path), aside.join(&file.path).symlink_metadata().ok()?))
        });
        let unpacked = Vec::from_iter(unpacked);
        for (file, path, found) in &unpacked {
            if !path.parent().is_some_and(|it| entered.contains(it)) {
                continue;
            } else if found.is_dir() && self.untouched(path).is_some_and(|it| it.is_dir()) {
                open_up(&self.callers.join(path));
                entered.insert(path);
            } else {
                steps.push(*file);
            }
        }
        // A caller may take one file, or the end of a lock, for the sign that another is whole.
        steps.sort_by_key(|it| it.changed_at);
        let (mut moved, mut outcome) = (HashSet::new(), Ok(()));
        for file in steps {
            match self.place_one(file, &aside, manifest) {
                Ok(is_moved) => moved.extend(is_moved.then_some(Path::new(&file.path))),
                Err(error) => outcome = Err(error),
            }
        }
        self.remove_gone(manifest, "".as_ref());
        for (file, path, found) in unpacked.iter().rev() {
            let is_moved = path.ancestors().any(|it| moved.contains(it));
            if is_moved {
                self.note(file, found);
            } else if entered.contains(path) {
                fs::remove_dir(aside.join(path)).ok();
            }
            let place = if is_moved || entered.contains(path) { &self.callers } else { &aside };
            if !found.is_symlink() && (found.mode() ^ file.mode) & libc::S_IFMT == 0 {
                fs::set_permissions(place.join(path), Permissions::from_mode(file.mode)).ok();
            }
        }
        self.aside.take_if(|it| fs::remove_dir(it).is_ok());
        outcome
    }

    /// Where the files are that are not in their places, if there are any.
    pub fn aside(&self) -> &Path {
        self.aside.as_deref().unwrap_or("".as_ref())
    }

    pub fn has_placed(&self, path: &Path) -> bool {
        self.placed.contains_key(path)
    }

    fn start_tar(&mut self) -> Result<Child> {
        let aside = match self.aside.take().filter(|it| it.exists()) {
            Some(aside) => aside,
            None => {
                let mut new = tempfile::Builder::new();
                new.prefix(KEPT_PREFIX).permissions(Permissions::from_mode(0o700));
                new.tempdir_in(&self.callers)?.keep()
            }
        };
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--file=-", "--same-permissions", "--xattrs", "--warning=none"]);
        tar.env_remove("TAR_OPTIONS").current_dir(self.aside.insert(aside));
        tar.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().context("cannot run tar")
    }

    /// Says no if it has written the file that was there, which the caller may have open.
    fn place_one(
        &mut self,
        file: &LeftFile,
        aside: &Path,
        manifest: &Manifest,
    ) -> io::Result<bool> {
        let path = Path::new(&file.path);
        let (new, place) = (aside.join(path), self.callers.join(path));
        let Some(old) = self.untouched(path) else { return add(&new, &place).map(|()| true) };
        let wanted = new.symlink_metadata()?;
        if old.is_file()
            && wanted.is_file()
            && self.placed[path].0 == file.inode
            && let Ok(mut ours) = File::options().write(true).open(&place)
        {
            io::copy(&mut File::open(&new)?, &mut ours)?;
            if wanted.len() < old.len() {
                ours.set_len(wanted.len())?;
            }
            ours.set_modified(wanted.modified()?)?;
            ours.set_permissions(Permissions::from_mode(file.mode))?;
            self.contents.insert(old.ino(), contents_of(&wanted));
            return fs::remove_file(new).map(|()| false);
        }
        if old.is_dir() || wanted.is_dir() {
            self.remove_gone(manifest, path);
            remove(&place)?;
        }
        fs::rename(new, place).map(|()| true)
    }

    fn remove_gone(&mut self, manifest: &Manifest, below: &Path) {
        for path in manifest.removed.iter().rev().map(Path::new).filter(|it| it.starts_with(below))
        {
            if self.untouched(path).is_some() && remove(&self.callers.join(path)).is_ok() {
                self.placed.remove(path);
            }
        }
    }

    /// What is at this path, if that is as this stage has put it there. A directory may have other entries.
    fn untouched(&self, path: &Path) -> Option<Metadata> {
        let inode = self.placed.get(path)?.1;
        let found = self.callers.join(path).symlink_metadata().ok().filter(|it| it.ino() == inode);
        found.filter(|it| self.contents.get(&inode) == Some(&contents_of(it)))
    }

    fn note(&mut self, file: &LeftFile, found: &Metadata) {
        self.placed.insert(file.path.clone().into(), (file.inode, found.ino()));
        self.contents.insert(found.ino(), contents_of(found));
    }
}

impl Drop for Leftovers {
    fn drop(&mut self) {
        if let Some(Ok(mut tar)) = self.tar.take() {
            tar.kill().and_then(|()| tar.wait()).ok();
            let aside = self.aside().display();
            output::warning(format_args!(
                "a part of what a stage has left is in {aside}, and its last file may be cut short"
            ));
        }
    }
}

/// For a directory, what tells it from a later one with its inode's number.
fn contents_of(found: &Metadata) -> (u64, Option<SystemTime>) {
    if found.is_dir() {
        (found.uid().into(), found.created().ok())
    } else {
        (found.len(), found.modified().ok())
    }
}

fn is_directory(file: &LeftFile) -> bool {
    file.mode & libc::S_IFMT == libc::S_IFDIR
}

/// Only a directory that can be written can be given another parent, or other entries.
fn open_up(directory: &Path) {
    if let Some(found) = directory.symlink_metadata().ok().filter(Metadata::is_dir) {
        fs::set_permissions(directory, Permissions::from_mode(found.mode() | 0o700)).ok();
    }
}

fn add(new: &Path, place: &Path) -> io::Result<()> {
    match renameat_with(CWD, new, CWD, place, RenameFlags::NOREPLACE) {
        // NFS knows no such flag.
        Err(Errno::INVAL) if place.symlink_metadata().is_err() => fs::rename(new, place),
        renamed => Ok(renamed?),
    }
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|_| fs::remove_dir(path))
}
