//! A stage's own `TMPDIR`: a file system in memory that only the stage sees, and that moves with it.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{chown, statvfs, unlink};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::process::geteuid;

use crate::files::private_places::PrivatePlaces;
use crate::protocol::tmpdir::{MOUNT_POINT, OWN_PREFIX, USERS_MOUNT_POINT};
use crate::supervisor::cell::Cell;
use crate::supervisor::host_name::HostName;
use crate::supervisor::user::User;
use crate::{Paths, Plan, Tmpdir};

/// A move reads every file, even if it is then refused, and that must not show in their times.
const FLAGS: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV).union(MountFlags::NOATIME);

/// What the kernel reckons for each name, and since Linux 6.6 for as much of extended attributes.
const INODE_BYTES: u64 = 1 << 10;

pub(crate) struct Scratch {
    /// The path is the same on every node. Outside a stage it is empty.
    path: PathBuf,
    tmpdir: PathBuf,
    places: PrivatePlaces,
}

impl Scratch {
    /// `None` if the node may make no namespaces.
    pub fn mount(
        cell: &Cell,
        user: &User,
        host: &HostName,
        plan: &Plan,
    ) -> io::Result<Option<Self>> {
        if !cell.has_namespaces() {
            let why = "--tmp=own needs namespaces, and this node may not make them";
            return if plan.tmpdir == Tmpdir::AllOwn {
                Err(io::Error::other(why))
            } else {
                Ok(None)
            };
        }
        let path = PathBuf::from(match (host.has_short_tmpdir, geteuid().as_raw()) {
            (true, 0) => MOUNT_POINT.to_owned(),
            (true, uid) => format!("{USERS_MOUNT_POINT}{uid}"),
            (false, 0) => "/run/driftline-stage".to_owned(),
            (false, uid) => format!("/tmp/driftline-stage-{uid}"),
        });
        let prefix = if host.has_short_tmpdir { "" } else { OWN_PREFIX };
        let tmpdir = path.join(format!("{prefix}{:08x}", host.tag));
        let scratch = Self { path, tmpdir, places: PrivatePlaces::default() };
        scratch.furnish(user).map_err(|it| scratch.explain(it))?;
        Ok(Some(scratch))
    }

    /// For `--tmp=own`. It must come after the mask, so that the machine's places lie below these, and can
    /// take what the stage leaves.
    pub fn cover_places(&mut self, user: &User, plan: &Plan, paths: &Paths) -> io::Result<()> {
        if plan.tmpdir == Tmpdir::AllOwn {
            let kept = [&self.path, Path::new(&plan.directory)].into_iter().chain(paths.declared());
            let places = PrivatePlaces::mount(&self.tmpdir, kept, user);
            self.places = places.map_err(|it| self.explain(it))?;
        }
        Ok(())
    }

    fn explain(&self, error: io::Error) -> io::Error {
        io::Error::other(format!("cannot make its $TMPDIR in {}: {error}", self.path.display()))
    }

    fn furnish(&self, user: &User) -> io::Result<()> {
        make_mount_point(&self.path)?;
        let size = user.warrant.temporary_bytes_max()?;
        let inodes = size / INODE_BYTES;
        let options = std::ffi::CString::new(format!("mode=755,size={size},nr_inodes={inodes}"))?;
        mount("tmpfs", &self.path, "tmpfs", FLAGS, &*options)?;
        let (uid, gid) = user.ids();
        for directory in [self.tmpdir(), self.nameless()] {
            DirBuilder::new().mode(0o700).create(&directory)?;
            chown(directory, uid, gid)?;
        }
        fs::create_dir(self.file_log())?;
        // Only a target uses these, but there they would take the inode numbers of the program's files.
        self.stat_servers_places().iter().try_for_each(fs::create_dir)?;
        let adopters = self.path.join("adopter");
        fs::create_dir(&adopters)?;
        fs::set_permissions(adopters, Permissions::from_mode(0o755))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Everything that a move carries is in this.
    pub fn tmpdir(&self) -> PathBuf {
        self.tmpdir.clone()
    }

    /// What the program's `TMPDIR` names, if it has its own.
    pub fn programs_tmpdir(&self) -> PathBuf {
        self.places.tmpdir().unwrap_or_else(|| self.tmpdir())
    }

    /// Whether the stage's path leads into this file system.
    pub fn has(&self, path: &Path) -> bool {
        path.starts_with(&self.path) || self.places.have(path)
    }

    pub fn has_in_tmpdir(&self, path: &Path) -> bool {
        path.starts_with(&self.tmpdir) || self.places.have(path)
    }

    /// By which the program knows a file in `tmpdir`.
    pub fn programs_path(&self, path: &Path) -> PathBuf {
        self.places.programs_path(path).unwrap_or_else(|| path.into())
    }

    /// Where the files that are open and have no name are made again after a move.
    pub fn nameless(&self) -> PathBuf {
        self.path.join("deleted")
    }

    pub fn file_log(&self) -> PathBuf {
        self.path.join("file-log")
    }

    /// For its files, and for the `/proc` that it reads.
    pub fn stat_servers_places(&self) -> [PathBuf; 2] {
        ["start-times", "proc"].map(|it| self.path.join(it))
    }

    pub fn stdin(&self) -> PathBuf {
        self.path.join("stdin")
    }

    pub fn jobserver(&self) -> PathBuf {
        self.path.join("jobserver")
    }

    /// It ends once nobody has it open. Most stages have none.
    pub fn detach_jobserver(&self) {
        unmount(self.jobserver(), UnmountFlags::DETACH)
            .and_then(|()| unlink(self.jobserver()))
            .ok();
    }

    pub fn preload(&self) -> PathBuf {
        self.path.join(crate::supervisor::preload::FILE_NAME)
    }

    /// A second copy of the library, since a file that runs cannot be written.
    pub fn adopter(&self) -> PathBuf {
        self.path.join("adopter").join(crate::supervisor::preload::FILE_NAME)
    }

    /// Besides the directories that it had at the start.
    pub fn has_files(&self) -> io::Result<bool> {
        let mut unread = vec![self.tmpdir()];
        while let Some(directory) = unread.pop() {
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                if !self.places.were_made_with(&path) {
                    return Ok(true);
                }
                unread.push(path);
            }
        }
        Ok(false)
    }

    /// With the files that are open and have no name.
    pub fn used_bytes(&self) -> io::Result<u64> {
        let usage = statvfs(&self.path)?;
        Ok((usage.f_blocks - usage.f_bfree) * usage.f_frsize)
    }
}

fn make_mount_point(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o755).create(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let found = fs::symlink_metadata(path)?;
    if !found.is_dir() || found.uid() != geteuid().as_raw() {
        return Err(io::Error::other("that is another user's"));
    }
    Ok(())
}
