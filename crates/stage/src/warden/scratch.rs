//! A stage's own `TMPDIR`: a file system in memory that only the stage sees, and that moves with it.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, chown, fstat, linkat, open, statvfs};
use rustix::mount::{MountFlags, mount};
use rustix::process::geteuid;
use rustix::thread::CapabilitySet;

use super::user::User;

/// In blocks of 512 bytes: how much `tar` reads or writes at a time.
const TAR_BLOCKS: &str = "--blocking-factor=512";

/// Using up more numbers than this would take many seconds.
const INODE_MAX: u64 = 1 << 20;

pub(super) struct Scratch {
    /// The same on every node. Outside a stage it is an empty directory.
    path: PathBuf,
}

impl Scratch {
    /// The warden must have a mount namespace of its own.
    pub fn mount(user: &User) -> io::Result<Self> {
        let ours = geteuid().as_raw();
        let path = PathBuf::from(match ours {
            0 => crate::preload::DIRECTORY.to_owned(),
            uid => format!("/tmp/driftline-stage-{uid}"),
        });
        Self::mount_at(path.clone(), user).map_err(|error| {
            io::Error::other(format!("cannot make its $TMPDIR in {}: {error}", path.display()))
        })
    }

    fn mount_at(path: PathBuf, user: &User) -> io::Result<Self> {
        match DirBuilder::new().mode(0o755).create(&path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let found = fs::symlink_metadata(&path)?;
        if !found.is_dir() || found.uid() != geteuid().as_raw() {
            return Err(io::Error::other("that is another user's"));
        }
        let size = user.warrant.memory_bytes_max().map_or("50%".to_owned(), |it| it.to_string());
        let options = std::ffi::CString::new(format!("mode=755,size={size}"))?;
        mount("tmpfs", &path, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, &*options)?;
        let (scratch, (uid, gid)) = (Self { path }, user.ids());
        DirBuilder::new().mode(0o700).create(scratch.tmpdir())?;
        chown(scratch.tmpdir(), uid, gid)?;
        Ok(scratch)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn tmpdir(&self) -> PathBuf {
        self.path.join("tmp")
    }

    /// With the files that are open and have no name.
    pub fn used_bytes(&self) -> io::Result<u64> {
        let usage = statvfs(&self.path)?;
        Ok((usage.f_blocks - usage.f_bfree) * usage.f_frsize)
    }

    /// Writes an archive to its standard output. `None` if there is nothing to put in one.
    pub fn pack(&self, user: &User) -> io::Result<Option<Command>> {
        let mut tar = self.tar(user);
        // This format keeps times to the nanosecond, which `make` compares.
        tar.args(["--create", "--format=posix", "--sparse", "--warning=none", "."]);
        Ok(fs::read_dir(self.tmpdir())?.next().map(|_| tar))
    }

    /// Makes these files, empty, with these inode numbers, for `unpack` to fill. SQLite for one takes
    /// an open file whose number has changed for another, and refuses to write.
    ///
    /// Nobody can choose a number, but a tmpfs gives them in order, so those between are used up.
    pub fn reserve(&self, files: &BTreeMap<u64, PathBuf>, user: &User) -> io::Result<()> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let make = |&number: &u64| loop {
            let file = open(self.tmpdir(), flags, Mode::RUSR | Mode::WUSR)?;
            if fstat(&file)?.st_ino >= number.min(INODE_MAX) {
                return io::Result::Ok(file);
            }
        };
        user.with_file_rights(|| {
            let made = files.keys().map(make).collect::<io::Result<Vec<_>>>()?;
            for (file, path) in made.iter().zip(files.values()) {
                // The path is another node's word. There is no link yet for it to follow.
                if !path.starts_with(self.tmpdir()) || path.iter().any(|part| part == "..") {
                    return Err(io::Error::other(format!("{path:?} is not in its $TMPDIR")));
                }
                path.parent().into_iter().try_for_each(fs::create_dir_all)?;
                let unnamed = format!("/proc/self/fd/{}", file.as_raw_fd());
                linkat(CWD, unnamed, CWD, path, AtFlags::SYMLINK_FOLLOW)?;
            }
            Ok(())
        })
    }

    /// Fails unless those files have kept their numbers through `unpack`.
    pub fn check_reserved(&self, files: &BTreeMap<u64, PathBuf>) -> io::Result<()> {
        let is_kept =
            |number, path: &Path| path.symlink_metadata().is_ok_and(|it| it.ino() == number);
        match files.iter().find(|(number, path)| !is_kept(**number, path)) {
            Some((_, path)) => Err(io::Error::other(format!(
                "it has {} open, which would not keep its inode number; it can move once it has closed that",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    /// Reads such an archive from its standard input.
    pub fn unpack(&self, user: &User) -> Command {
        let mut tar = self.tar(user);
        tar.args([
            "--extract",
            "--overwrite",
            "--same-permissions",
            "--read-full-records",
            "--warning=none",
        ]);
        tar
    }

    fn tar(&self, user: &User) -> Command {
        let mut tar = user.tool("tar", CapabilitySet::empty());
        tar.args(["--file=-", "--numeric-owner", "--xattrs", TAR_BLOCKS, "--directory"]);
        tar.arg(self.tmpdir());
        tar
    }
}
