//! A stage's own `TMPDIR`: a file system in memory that only the stage sees, and that moves with it.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use rustix::fs::{chown, statvfs, unlink};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::process::geteuid;

use super::lookups::Lookups;
use crate::protocol::leash::KeepSwitch;
use crate::protocol::tmpdir::{CAN_WATCH, LINKS, WAY_BACK};
use crate::supervisor::cell::Cell;
use crate::supervisor::host_name::HostName;
use crate::supervisor::user::User;
use crate::{OWN_TMPDIR_PREFIX, Paths, Plan, TemporaryNames, Tmpdir};

/// A move reads every file, even if it is then refused, and that must not show in their times.
const FLAGS: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV).union(MountFlags::NOATIME);

pub(crate) struct Scratch {
    /// The path is the same on every node. Outside a stage it has only the `WAY_BACK`.
    path: PathBuf,
    tmpdir: PathBuf,
    tmpfs: fs::File,
}

impl Scratch {
    /// The `cell` must have namespaces. There are `Lookups` if the plan calls for a watch.
    pub fn mount(
        user: &User,
        name: &HostName,
        plan: &Plan,
        paths: &Paths,
        cell: &Cell,
    ) -> io::Result<(Self, Option<Lookups>)> {
        let callers = plan.callers_tmpdir(paths).map(|it| Path::new(&plan.directory).join(it));
        let watches_others = callers.is_some() && plan.observe.others_directories;
        // Neither has anything to hand over.
        let is_asked_for = plan.tmpdir == Tmpdir::Own || watches_others;
        let is_watched = plan.observe.temporary_names
            && (callers.is_none() || watches_others)
            && (*CAN_WATCH || !is_asked_for);
        let path = mount_point(is_watched);
        let mount = || {
            let tmpdir = if is_watched && !is_asked_for {
                path.join(WAY_BACK).join(Tmpdir::name_of(name.tag))
            } else {
                path.join(format!("{OWN_TMPDIR_PREFIX}{:08x}", name.tag))
            };
            let scratch = Self::mount_at(path.clone(), tmpdir, user)?;
            let blank = TemporaryNames { directory: name.tag, is_asked_for, ..Default::default() };
            let lookups = is_watched.then(|| {
                Lookups::watch(
                    &path,
                    &scratch.tmpdir(),
                    callers.as_deref(),
                    FLAGS,
                    cell,
                    user,
                    blank.clone(),
                )
            });
            let mut lookups = lookups.transpose().map_err(|error| {
                io::Error::other(format!(
                    "that takes /dev/fuse and overlayfs ({error}); a TMPDIR under the node's \
                     --shared-paths needs neither"
                ))
            })?;
            let way_back = path.join(WAY_BACK);
            if plan.observe.temporary_names
                && !is_watched
                && let Some(callers) = plan.callers_tmpdir(paths).filter(|it| !paths.is_shared(it))
            {
                // A node that cannot do this gives no stage a directory to hand over.
                lookups = Lookups::watch_way_back(
                    &way_back,
                    &Path::new(&plan.directory).join(callers),
                    cell,
                    user,
                    blank,
                )
                .ok();
            }
            if lookups.is_none() {
                fs::remove_dir(&way_back).ok();
                symlink(LINKS, way_back)?;
            }
            scratch.furnish(user).map(|()| (scratch, lookups))
        };
        mount().map_err(|error| {
            io::Error::other(format!("cannot make its $TMPDIR in {}: {error}", path.display()))
        })
    }

    fn mount_at(path: PathBuf, tmpdir: PathBuf, user: &User) -> io::Result<Self> {
        make_mount_point(&path)?;
        let half_of_all = || driftline_node::memory::total_bytes().map(|it| it / 2);
        let size = user.warrant.memory_bytes_max().map_or_else(half_of_all, Ok)?;
        let options = std::ffi::CString::new(format!("mode=755,size={size}"))?;
        mount("tmpfs", &path, "tmpfs", FLAGS, &*options)?;
        DirBuilder::new().mode(0o700).recursive(true).create(&tmpdir)?;
        fs::set_permissions(tmpdir.join(".."), Permissions::from_mode(0o755))?;
        Ok(Self { tmpfs: fs::File::open(&tmpdir)?, path, tmpdir })
    }

    fn furnish(&self, user: &User) -> io::Result<()> {
        let (uid, gid) = user.ids();
        DirBuilder::new().mode(0o700).create(self.nameless())?;
        for directory in [self.tmpdir(), self.nameless()] {
            chown(directory, uid, gid)?;
        }
        fs::create_dir(self.file_log())?;
        let adopters = self.path.join("adopter");
        fs::create_dir(&adopters)?;
        fs::set_permissions(adopters, Permissions::from_mode(0o755))?;
        Ok(())
    }

    /// For a directory that is not watched, and whose files are to have `safekeeping` all the same.
    pub fn keep_switch(&self, user: &User, name: &HostName, cell: &Cell) -> io::Result<KeepSwitch> {
        let switch = KeepSwitch::new(&(&user.warrant, name.tag))?;
        cell.serve_lower_layer(
            [&[]; 2],
            user.warrant.owner.uid,
            &[self.tmpfs.as_fd(), switch.0.as_fd()],
        )
        .map(|()| switch)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn tmpdir(&self) -> PathBuf {
        self.tmpdir.clone()
    }

    /// The same below any overlay, which has no `O_TMPFILE` before Linux 6.10.
    pub fn tmpdir_in_tmpfs(&self) -> PathBuf {
        super::fanotify::link_to(&self.tmpfs)
    }

    /// Where the files that are open and have no name are made again after a move.
    pub fn nameless(&self) -> PathBuf {
        self.path.join("deleted")
    }

    pub fn file_log(&self) -> PathBuf {
        self.path.join("file-log")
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

    pub fn has_files(&self) -> io::Result<bool> {
        Ok(fs::read_dir(self.tmpdir())?.next().is_some())
    }

    /// With the files that are open and have no name.
    pub fn used_bytes(&self) -> io::Result<u64> {
        let usage = statvfs(&self.path)?;
        Ok((usage.f_blocks - usage.f_bfree) * usage.f_frsize)
    }
}

/// For the callers on this machine, though no stage may ever run here.
pub(crate) fn lay_way_back() -> io::Result<()> {
    let path = mount_point(true);
    make_mount_point(&path)?;
    fs::set_permissions(&path, Permissions::from_mode(0o755))?;
    symlink(LINKS, path.join(WAY_BACK))
}

fn mount_point(is_watched: bool) -> PathBuf {
    PathBuf::from(match geteuid().as_raw() {
        0 => "/run/driftline-stage".to_owned(),
        // A move needs the same path, and so cannot take a stage to a node that would not watch it.
        uid if is_watched => format!("/tmp/driftline-stage-{uid}-watched"),
        uid => format!("/tmp/driftline-stage-{uid}"),
    })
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

/// `scratch` is where the stage's file system is mounted.
pub(crate) fn is_in_tmpdir(scratch: &Path, path: &Path) -> bool {
    let inside = path.strip_prefix(scratch).map(|it| it.as_os_str().as_encoded_bytes());
    inside.is_ok_and(|it| {
        [OWN_TMPDIR_PREFIX, WAY_BACK].iter().any(|name| it.starts_with(name.as_bytes()))
    })
}
