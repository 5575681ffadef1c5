//! A file system in which a Unix socket can be bound to any path, without touching the machine's.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::{Mode, OFlags, open};
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with};
use rustix::process::{chroot, fchdir, umask};

use super::description::Name;
use crate::supervisor::plumbing::mount_detached;

/// It is mounted nowhere, and ends with its last socket.
pub(super) struct PrivateRoot(pub OwnedFd);

impl PrivateRoot {
    pub fn new() -> io::Result<Self> {
        mount_detached("tmpfs", &[]).map(Self)
    }

    /// Runs `work` where every path leads into it. The process must have one thread.
    pub fn enter<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let enter = |root: &OwnedFd| fchdir(root).and_then(|()| chroot("."));
        let [root, directory] =
            ["/", "."].map(|it| open(it, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()));
        let root = root?;
        enter(&self.0)?;
        let mask = umask(Mode::empty());
        let result = work();
        umask(mask);
        enter(&root).expect("it has just done the same");
        directory.and_then(fchdir).ok();
        result
    }
}

/// It does not block.
pub(super) fn unix_socket(kind: SocketType, name: &Name) -> io::Result<OwnedFd> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = socket_with(AddressFamily::UNIX, kind, flags, None)?;
    bind_with_parents(&socket, name).map(|()| socket)
}

pub(super) fn bind_with_parents(socket: &OwnedFd, name: &Name) -> io::Result<()> {
    if let Name::Path(path) = name {
        Path::new(OsStr::from_bytes(path)).parent().map_or(Ok(()), fs::create_dir_all)?;
    }
    Ok(name.address().map_or(Ok(()), |address| bind(socket, &address))?)
}
