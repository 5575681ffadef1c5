//! Saving what is in a stage's own `TMPDIR` on this machine, if the stage ends and its caller has not got that.
//!
//! A program may have moved the only copy of a file there. The warden dies with the stage, so the process outside
//! does this, as its last act. Only the node knows whether it is due.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use driftline_node::users::Warrant;
use rustix::fs::statvfs;

use crate::protocol::leash::KeepSwitch;
use crate::supervisor::user::TOOLS;
use crate::{KEPT_PREFIX, TemporaryNames};

/// The first that has room is used.
const PLACES: [&str; 3] = ["/var/tmp", "/tmp", "/dev/shm"];

pub(crate) struct Safekeeping {
    pub tmpdir: OwnedFd,
    /// See [`KeepSwitch`].
    pub switch: File,
}

impl Safekeeping {
    /// No process of the stage may be left. It returns only if it copies nothing.
    pub fn carry_out(self) -> io::Result<()> {
        let Some((warrant, tag)): Option<(Warrant, u32)> = KeepSwitch(self.switch).read_if_on()?
        else {
            return Ok(());
        };
        rustix::process::fchdir(&self.tmpdir)?;
        warrant.assume()?;
        let (mut count, mut bytes) = (0, 0);
        walk(".".as_ref(), warrant.owner.uid, |path, found| {
            (count, bytes) = (count + 1, bytes + found.blocks() * 512);
            make_readable(path, found)
        });
        if count == 0 {
            return Ok(());
        }
        let has_room = |place: &&str| {
            statvfs(*place).is_ok_and(|it| {
                it.f_bavail.saturating_sub(count).saturating_mul(it.f_frsize) > bytes
                    && (it.f_files == 0 || it.f_favail > count)
            })
        };
        let name = format!("{KEPT_PREFIX}{tag:08x}.{:08x}", fastrand::u32(..));
        let mut paths = PLACES.into_iter().filter(has_room).map(|it| Path::new(it).join(&name));
        let kept = (paths.find(|it| DirBuilder::new().mode(0o700).create(it).is_ok()))
            .ok_or_else(|| io::Error::other("nothing has room for what is in a stage's $TMPDIR"))?;
        let mut copy = Command::new("cp");
        copy.env_clear().env("PATH", TOOLS).args(["--archive", "."]).arg(kept);
        Err(copy.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).exec())
    }
}

/// Visits all below `top` but this user's caches, by paths from there, and enters a directory if `visit` says so.
pub(crate) fn walk(top: &Path, uid: u32, mut visit: impl FnMut(&Path, &Metadata) -> bool) {
    let names_in =
        |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.file_name());
    let names = names_in(top.into()).filter(|it| !TemporaryNames::is_a_cache(it, uid));
    let mut paths = Vec::from_iter(names.map(PathBuf::from));
    while let Some(path) = paths.pop() {
        if top.join(&path).symlink_metadata().is_ok_and(|it| visit(&path, &it) && it.is_dir()) {
            paths.extend(names_in(top.join(&path)).map(|it| path.join(it)));
        }
    }
}

/// To its owner.
pub(crate) fn is_readable(found: &Metadata) -> bool {
    found.mode() == readable_mode(found)
}

/// Says whether it is now.
pub(crate) fn make_readable(path: &Path, found: &Metadata) -> bool {
    is_readable(found)
        || fs::set_permissions(path, Permissions::from_mode(readable_mode(found))).is_ok()
}

fn readable_mode(found: &Metadata) -> u32 {
    found.mode() | if found.is_dir() { 0o500 } else { 0o400 }
}
