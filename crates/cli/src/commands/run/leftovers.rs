//! Putting what stages have left in their own temporary directories into the caller's.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use driftline_stage::{Piece, fingerprint};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::output;

/// See [`Piece::End`].
type Modes = Vec<(OsString, u32)>;

#[derive(Default)]
pub struct Leftovers {
    /// The archive that each stage is sending.
    coming: HashMap<u32, File>,
    /// Each after its stage.
    whole: Vec<(u32, File, Modes)>,
    /// The fingerprint of each stage's name as it was put in place. A stage sends it again if it has changed there.
    placed: HashMap<(u32, OsString), u64>,
}

impl Leftovers {
    pub fn add(&mut self, stage: u32, piece: &Piece, directory: &Path) -> Result<()> {
        match (piece, self.coming.entry(stage)) {
            (Piece::Bytes(bytes), Entry::Occupied(it)) => it.into_mut().write_all(bytes)?,
            (Piece::Bytes(bytes), Entry::Vacant(it)) => {
                it.insert(tempfile::tempfile_in(directory)?).write_all(bytes)?
            }
            (Piece::End(modes), Entry::Occupied(it)) => {
                self.whole.push((stage, it.remove(), modes.clone()))
            }
            _ => bail!("its node cannot read them"),
        }
        Ok(())
    }

    /// Those that have come whole.
    pub fn unpack(&mut self, directory: &Path) -> Result<()> {
        let all = std::mem::take(&mut self.whole).into_iter();
        let outcomes =
            all.map(|(stage, archive, modes)| self.unpack_one(stage, archive, &modes, directory));
        // One that fails must not keep the others back.
        Vec::from_iter(outcomes).into_iter().collect()
    }

    /// What cannot be put in its place may be the only copy, and is kept beside that.
    fn unpack_one(
        &mut self,
        stage: u32,
        archive: File,
        modes: &[(OsString, u32)],
        directory: &Path,
    ) -> Result<()> {
        let aside = tempfile::Builder::new().prefix("left-by-a-stage.").tempdir_in(directory)?;
        extract(archive, modes, aside.path())?;
        let mut outcome = Ok(());
        for entry in fs::read_dir(&aside)?.collect::<Result<Vec<_>, _>>()? {
            outcome = outcome.and(self.place(stage, &entry, directory));
        }
        outcome.inspect_err(|_| {
            output::warning(format_args!(
                "what a stage has left is kept in {}",
                aside.keep().display()
            ))
        })
    }

    /// It replaces no file that anybody else has made or changed, and enters no such directory.
    fn place(&mut self, stage: u32, entry: &fs::DirEntry, directory: &Path) -> Result<()> {
        let (found, place) = (entry.metadata()?, directory.join(entry.file_name()));
        // Only a directory that can be written can be given another parent.
        if found.is_dir() {
            fs::set_permissions(entry.path(), Permissions::from_mode(0o700))?;
        }
        let is_ours = self
            .placed
            .get(&(stage, entry.file_name()))
            .is_some_and(|&it| it == fingerprint(&place));
        if is_ours {
            update(&entry.path(), &place)?;
        } else {
            renameat_with(CWD, entry.path(), CWD, &place, RenameFlags::NOREPLACE)?;
        }
        if found.is_dir() {
            fs::set_permissions(&place, found.permissions())?;
        }
        self.placed.insert((stage, entry.file_name()), fingerprint(&place));
        Ok(())
    }
}

/// Makes `old` like `new`. Its files and directories stay the same ones, since the caller may have them open.
fn update(new: &Path, old: &Path) -> io::Result<()> {
    let wanted = new.symlink_metadata()?;
    let Ok(found) = old.symlink_metadata() else { return fs::rename(new, old) };
    if wanted.is_dir() && found.is_dir() {
        for name in names_in(old)?.iter().filter(|it| new.join(it).symlink_metadata().is_err()) {
            remove(&old.join(name))?;
        }
        names_in(new)?.iter().try_for_each(|name| update(&new.join(name), &old.join(name)))?;
        return fs::set_permissions(old, wanted.permissions());
    }
    let are_plain = [&wanted, &found].iter().all(|it| it.is_file() && it.nlink() == 1);
    let Some(Ok(mut file)) = are_plain.then(|| File::options().write(true).open(old)) else {
        return remove(old).and_then(|()| fs::rename(new, old));
    };
    let mut source = File::open(new)?;
    file.set_len(wanted.len().min(found.len()))?;
    io::copy(&mut source, &mut file)?;
    file.set_modified(wanted.modified()?)?;
    file.set_permissions(wanted.permissions())
}

fn names_in(directory: &Path) -> io::Result<Vec<OsString>> {
    fs::read_dir(directory)?.map(|it| Ok(it?.file_name())).collect()
}

fn remove(path: &Path) -> io::Result<()> {
    if path.symlink_metadata()?.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
}

fn extract(mut archive: File, modes: &[(OsString, u32)], into: &Path) -> Result<()> {
    let mut tar = Command::new("tar");
    archive.rewind()?;
    tar.args(["--extract", "--file=-", "--same-permissions", "--xattrs", "--warning=none"]);
    tar.env_remove("TAR_OPTIONS").current_dir(into).stdin(archive);
    ensure!(tar.status().context("cannot run tar")?.success(), "tar has failed");
    for (path, mode) in modes.iter().rev() {
        fs::set_permissions(into.join(path), Permissions::from_mode(*mode))?;
    }
    Ok(())
}
