//! Keeping what a stage leaves in its temporary directory, since a program may have moved the only copy of a file there.
//!
//! The warden does that when the program has ended, and names the place. But it dies with a stage that is killed or
//! that nobody listens to any more, so the process outside the stage then does the same, as its last act.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use driftline_node::users::Warrant;
use rustix::fs::statvfs;
use rustix::process::Pid;
use rustix::thread::CapabilitySet;
use serde::{Deserialize, Serialize};

use crate::files::private_places;
use crate::files::scratch::Scratch;
use crate::files::writes::Writes;
use crate::protocol::leash::{FromWarden, Left, file_of};
use crate::protocol::tmpdir::TEMPORARY_PLACES;
use crate::supervisor::Warden;
use crate::supervisor::user::TOOLS;
use crate::{Paths, Plan};

/// Starts the name of a directory that has what a stage has left.
const KEPT_PREFIX: &str = "left-by-a-stage.";
const PRIVATE: u32 = 0o700;

/// A file by which the node says whether the stage has ended here, and has not moved on with its files. No message
/// could, since the warden dies the moment that the leash is let go. After that one byte it has a [`Safekeeping`].
pub(crate) struct KeepSwitch(pub File);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Safekeeping {
    tag: u32,
    /// See `Scratch::tmpdir`.
    in_memory: Option<PathBuf>,
    /// See `Tmpdir::NewIfHere`. What is in it stays there.
    new_directory: Option<PathBuf>,
}

impl KeepSwitch {
    /// It is off.
    pub fn new() -> io::Result<Self> {
        file_of(&[0]).map(Self)
    }

    pub fn set(&self, is_on: bool) {
        self.0.write_at(&[is_on.into()], 0).ok();
    }

    /// No process of the stage may be left. It returns only if it copies nothing.
    pub fn carry_out(mut self) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.0.read_to_end(&mut bytes)?;
        let [1, rest @ ..] = &bytes[..] else { return Ok(()) };
        let (warrant, files): (Warrant, Safekeeping) =
            driftline_codec::decode(rest).map_err(io::Error::other)?;
        files.in_memory.iter().for_each(|it| private_places::uncover(it));
        warrant.assume()?;
        files.remove_new_directory();
        let Some((_, mut copy)) = files.prepare_copy()? else { return Ok(()) };
        copy.env_clear().env("PATH", TOOLS);
        Err(copy.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).exec())
    }
}

impl AsFd for KeepSwitch {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Safekeeping {
    pub fn new(tag: u32, scratch: Option<&Scratch>, plan: &Plan, paths: &Paths) -> Self {
        let has_none = scratch.is_none() && !plan.has_callers_tmpdir(paths);
        let place = plan.new_tmpdir_in(paths).or(has_none.then_some(Path::new("/tmp")));
        // Its name is short, as the path of a socket there must be.
        let new_directory = place.map(|it| it.join(format!("stage-{tag:08x}")));
        Self { tag, in_memory: scratch.map(Scratch::tmpdir), new_directory }
    }

    /// The caller must have only the user's rights, as for all that follows.
    pub fn make_new_directory(&self) -> Option<PathBuf> {
        self.new_directory.clone().filter(|it| make_private(it))
    }

    /// Returns it if it is not empty, and so stays.
    fn remove_new_directory(&self) -> Option<&Path> {
        self.new_directory.as_deref().filter(|it| fs::remove_dir(it).is_err() && it.exists())
    }

    /// Makes a directory in the first place that has room. Returns that, and the command that fills it.
    fn prepare_copy(&self) -> io::Result<Option<(PathBuf, Command)>> {
        let Some(top) = &self.in_memory else { return Ok(None) };
        let (mut count, mut bytes, mut has_files) = (0, 0, false);
        let mut unread = vec![top.clone()];
        while let Some(path) = unread.pop() {
            let found = path.symlink_metadata()?;
            (count, bytes) = (count + 1, bytes + found.blocks() * 512);
            has_files |= !found.is_dir();
            make_readable(&path, &found);
            if found.is_dir() {
                unread.extend(fs::read_dir(path)?.flatten().map(|it| it.path()));
            }
        }
        if !has_files {
            return Ok(None);
        }
        let has_room = |place: &&str| {
            statvfs(*place).is_ok_and(|it| {
                it.f_bavail.saturating_sub(count).saturating_mul(it.f_frsize) > bytes
                    && (it.f_files == 0 || it.f_favail > count)
            })
        };
        // Another user could learn the tag, and take that name first.
        let name = format!("{KEPT_PREFIX}{:08x}.{:08x}", self.tag, fastrand::u32(..));
        let places = TEMPORARY_PLACES.into_iter().filter(has_room);
        let kept = (places.map(|it| Path::new(it).join(&name)).find(|it| make_private(it)))
            .ok_or_else(|| io::Error::other("none of /var/tmp, /tmp and /dev/shm has room"))?;
        // The copy gets the owner and the mode of the top. The program may have changed those, and other users
        // can reach the copy. This mode also turns an access control list off.
        chown(top, Some(kept.metadata()?.uid()), None)?;
        fs::set_permissions(top, Permissions::from_mode(PRIVATE))?;
        let mut copy = Command::new("cp");
        copy.args(["--archive", "--no-target-directory"]).args([top, &kept]);
        Ok(Some((kept, copy)))
    }
}

impl Warden {
    /// Must come before the program starts or arrives.
    pub(crate) fn arm_safekeeping(&self, is_arrival: bool) -> io::Result<()> {
        let (switch, needed) = (&self.cell.keep_switch, (&self.user.warrant, &self.safekeeping));
        switch.0.write_all_at(&driftline_codec::encode(&needed).map_err(io::Error::other)?, 1)?;
        switch.set(!is_arrival);
        self.leash.send_now(&FromWarden::MayKeepFiles, &[switch.as_fd()])
    }

    /// Answers `ToWarden::KeepFiles`.
    pub(crate) fn keep_files(&mut self) -> io::Result<()> {
        let has_own = self.scratch.as_ref().is_some_and(|it| it.has_files().unwrap_or(true));
        let mut left = Left { is_final: self.is_empty, ..Left::default() };
        let Safekeeping { tag, in_memory, new_directory } = &self.safekeeping;
        let new = self.user.with_file_rights(|| match new_directory {
            _ if self.is_empty => self.safekeeping.remove_new_directory(),
            Some(it) if it.read_dir().is_ok_and(|mut it| it.next().is_some()) => Some(it.as_path()),
            _ => None,
        });
        left.notes.extend(new.map(|it| format!("it has left files in {}", it.display())));
        left.notes.extend(self.writes.as_mut().map_or(Ok(None), Writes::left_in_scratch)?);
        if has_own && !self.is_empty {
            left.notes.push(format!(
                "what it has left running has temporary files; those that remain at its end will be \
                 kept in /var/tmp/{KEPT_PREFIX}{tag:08x}.* on that node's machine"
            ));
        } else if has_own {
            in_memory.iter().for_each(|it| private_places::uncover(it));
            match self.copy_out() {
                Ok(kept) => left.notes.extend(kept.map(|it| {
                    let it = it.display();
                    format!(
                        "it has left temporary files, which are kept in {it} on that node's machine"
                    )
                })),
                Err(why) => left.loss = Some(format!("cannot keep its temporary files: {why}")),
            }
        }
        self.tell(&FromWarden::KeptFiles(left))
    }

    fn copy_out(&mut self) -> io::Result<Option<PathBuf>> {
        let prepared = self.user.with_file_rights(|| self.safekeeping.prepare_copy())?;
        let Some((kept, copy)) = prepared else { return Ok(None) };
        let copier = self.spawn(&mut self.user.as_tool(copy, CapabilitySet::empty()))?;
        if !self.await_tool(Pid::from_child(&copier))? {
            return Err(io::Error::other(format!(
                "only some could be copied to {}",
                kept.display()
            )));
        }
        Ok(Some(kept))
    }
}

fn make_private(directory: &Path) -> bool {
    DirBuilder::new().mode(PRIVATE).create(directory).is_ok()
}

/// To its owner. A link always is.
fn make_readable(path: &Path, found: &Metadata) {
    let mode = found.mode() | if found.is_dir() { 0o500 } else { 0o400 };
    if mode != found.mode() {
        fs::set_permissions(path, Permissions::from_mode(mode)).ok();
    }
}
