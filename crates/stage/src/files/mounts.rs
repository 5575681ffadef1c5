//! Showing a tree of files in another place of a stage's mount namespace.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use rustix::process::{chroot, fchdir};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

/// It follows no symbolic link, by which a user could have the warden mount something anywhere.
pub(crate) fn find(path: &Path) -> io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    Ok(openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS)?)
}

/// With all that is mounted in it. The copy is attached nowhere.
pub(crate) fn clone_tree(top: &OwnedFd) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    Ok(open_tree(top, "", flags | OpenTreeFlags::AT_RECURSIVE | OpenTreeFlags::AT_EMPTY_PATH)?)
}

/// As `clone_tree`, for a directory in another mount namespace. The process must have one thread.
pub(crate) fn clone_foreign_tree(top: &OwnedFd, namespace: &File) -> io::Result<OwnedFd> {
    let enter = |it: &File| move_into_link_name_space(it.as_fd(), Some(LinkNameSpaceType::Mount));
    let (ours, root) = (File::open("/proc/self/ns/mnt")?, find("/".as_ref())?);
    let directory = find(".".as_ref());
    enter(namespace)?;
    let tree = clone_tree(top);
    enter(&ours).and_then(|()| fchdir(root)).and_then(|()| chroot(".")).expect("it has just left");
    directory.map(fchdir).ok();
    tree
}

pub(crate) fn attach(tree: &OwnedFd, path: &Path) -> io::Result<()> {
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    Ok(move_mount(tree, "", find(path)?, "", flags)?)
}

/// Sets one of the `MOUNT_ATTR_` flags for a mount and all that is in it.
pub(crate) fn restrict(tree: &OwnedFd, flag: u64) -> io::Result<()> {
    let change = libc::mount_attr { attr_set: flag, attr_clr: 0, propagation: 0, userns_fd: 0 };
    let (tree, flags) = (tree.as_raw_fd(), libc::AT_EMPTY_PATH | libc::AT_RECURSIVE);
    let size = size_of_val(&change);
    // SAFETY: the kernel reads the empty path and the structure, which outlive the call.
    match unsafe {
        libc::syscall(libc::SYS_mount_setattr, tree, c"".as_ptr(), flags, &change, size)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
