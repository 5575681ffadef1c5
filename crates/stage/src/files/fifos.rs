//! The paths at which a program finds FIFOs of the cluster. Only its stage sees them there.
//!
//! The warden may be root, and the paths are the user's word. So it covers only a FIFO that is the user's
//! own, and goes by descriptors from then on.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use driftline_node::users::Owner;
use rustix::fs::{CWD, FileType, Mode, OFlags, fstat, mknodat, open};
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, UnmountFlags, move_mount, unmount};

use crate::supervisor::user::with_file_rights;

/// Dropping it uncovers the path, so that the stream ends once nobody has it open.
pub(crate) struct Cover(OwnedFd);

impl Cover {
    /// For a path in a directory of the warden's own.
    pub fn of_new_file(path: &Path, mount: &OwnedFd) -> io::Result<Self> {
        File::create(path)?;
        move_mount(mount, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
        mount.try_clone().map(Self)
    }

    /// A mount needs something to cover, so a FIFO is made if there is none. That stays.
    pub fn new(path: &str, mount: &OwnedFd, owner: &Owner) -> io::Result<Self> {
        let cover = || {
            let target = with_file_rights(owner, || {
                match mknodat(CWD, path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0) {
                    Ok(()) | Err(Errno::EXIST) => {}
                    Err(error) => return Err(error),
                }
                open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
            })?;
            let found = fstat(&target)?;
            if (FileType::from_raw_mode(found.st_mode), found.st_uid) != (FileType::Fifo, owner.uid)
            {
                return Err(io::Error::other("what is there is not a FIFO of its user's"));
            }
            let flags =
                MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
            move_mount(mount, "", target, "", flags)?;
            mount.try_clone().map(Self)
        };
        cover()
            .map_err(|error| io::Error::other(format!("cannot give it the FIFO {path}: {error}")))
    }
}

impl Drop for Cover {
    fn drop(&mut self) {
        unmount(format!("/proc/self/fd/{}", self.0.as_raw_fd()), UnmountFlags::DETACH).ok();
    }
}
