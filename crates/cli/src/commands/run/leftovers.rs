//! Putting what stages have left in their own temporary directories into the caller's.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use driftline_stage::Piece;
use rustix::fs::{CWD, RenameFlags, renameat_with};

#[derive(Default)]
pub struct Leftovers {
    /// The archive that each stage is sending.
    coming: HashMap<u32, File>,
    /// Each with the modes of [`Piece::End`].
    whole: Vec<(File, Vec<(OsString, u32)>)>,
}

impl Leftovers {
    pub fn add(&mut self, stage: u32, piece: &Piece, directory: &Path) -> Result<()> {
        match (piece, self.coming.entry(stage)) {
            (Piece::Bytes(bytes), Entry::Occupied(it)) => it.into_mut().write_all(bytes)?,
            (Piece::Bytes(bytes), Entry::Vacant(it)) => {
                it.insert(tempfile::tempfile_in(directory)?).write_all(bytes)?
            }
            (Piece::End(modes), Entry::Occupied(it)) => {
                self.whole.push((it.remove(), modes.clone()))
            }
            _ => bail!("its node cannot read them"),
        }
        Ok(())
    }

    /// Those that have come whole.
    pub fn unpack(&mut self, directory: &Path) -> Result<()> {
        self.whole.drain(..).try_for_each(|(archive, modes)| unpack(archive, &modes, directory))
    }
}

/// It replaces no file, and enters no directory that somebody else has made meanwhile.
fn unpack(mut archive: File, modes: &[(OsString, u32)], directory: &Path) -> Result<()> {
    let (aside, mut tar) = (tempfile::tempdir_in(directory)?, Command::new("tar"));
    archive.rewind()?;
    tar.args(["--extract", "--file=-", "--same-permissions", "--xattrs", "--warning=none"]);
    let status = tar.current_dir(&aside).stdin(archive).status().context("cannot run tar")?;
    ensure!(status.success(), "tar has failed");
    for (path, mode) in modes.iter().rev() {
        fs::set_permissions(aside.path().join(path), Permissions::from_mode(*mode))?;
    }
    for entry in fs::read_dir(&aside)?.collect::<Result<Vec<_>, _>>()? {
        let (found, place) = (entry.metadata()?, directory.join(entry.file_name()));
        // Only a directory that can be written can be given another parent.
        if found.is_dir() {
            fs::set_permissions(entry.path(), Permissions::from_mode(0o700))?;
        }
        renameat_with(CWD, entry.path(), CWD, &place, RenameFlags::NOREPLACE)?;
        if found.is_dir() {
            fs::set_permissions(place, found.permissions())?;
        }
    }
    Ok(())
}
