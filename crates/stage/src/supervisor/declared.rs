//! The paths at which a stage was declared to use Unix sockets and FIFOs, as only that stage sees them.
//!
//! Where the program opens or connects, one file of the stage's is mounted over the path. Where it
//! listens it must make the file itself, so it gets an empty directory of its own.
//!
//! The supervisor may be root, and the paths are the user's word. So it covers only a socket, a FIFO or a
//! directory of the user's own, and the program can run nothing set-user-ID that would trust those.

use std::fs;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, FileType, Mode, OFlags, chown, fstat, mknodat, open};
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};

use super::plumbing::mount_detached;
use super::scratch::Scratch;
use super::user::User;
use super::{child, unix_socket};
use crate::{Declared, Role};

const OWNER_ONLY: Mode = Mode::RUSR.union(Mode::WUSR);

#[derive(Default)]
pub(super) struct Declarations {
    /// As the plan has them, but without symbolic links.
    paths: Vec<Declared>,
    /// The directories that the stage has in place of the machine's.
    directories: Vec<PathBuf>,
    /// Where the files are that cover the others.
    scratch: PathBuf,
}

impl Declarations {
    /// Also returns a listener for each path to which the program connects.
    pub fn mount(
        declared: &[Declared],
        scratch: Option<&Scratch>,
        user: &User,
    ) -> io::Result<(Self, Vec<OwnedFd>)> {
        let (mut made, mut listeners) =
            (Self { paths: declared.into(), ..Self::default() }, Vec::new());
        made.scratch = scratch.map(|it| it.path().into()).unwrap_or_default();
        // The directories come first, or they would hide the files.
        let mut order: Vec<_> = (0..declared.len()).collect();
        order.sort_by_key(|&index| declared[index].role != Role::Listen);
        for index in order {
            let Declared { path, role } = &declared[index];
            let mut mount = || {
                scratch.ok_or_else(|| io::Error::other("this node may not make namespaces"))?;
                let ours = made.own_file(index);
                match role {
                    Role::Listen => return made.replace_directory_of(path, user),
                    Role::Connect { .. } => {
                        listeners.extend(child::run(|| unix_socket::listen(&ours, user))?)
                    }
                    Role::Fifo(_) => mknodat(CWD, &ours, FileType::Fifo, OWNER_ONLY, 0)?,
                }
                chown(&ours, user.ids().0, user.ids().1)?;
                cover(path, &ours, role, user)
            };
            made.paths[index].path = mount().map_err(|error| {
                io::Error::other(format!("cannot give it {}: {error}", path.display()))
            })?;
        }
        Ok((made, listeners))
    }

    pub fn path(&self, index: usize) -> Option<&Path> {
        self.paths.get(index).map(|it| &*it.path)
    }

    /// In the order of the plan's ports, each as the program opens it and by a path that the user cannot
    /// lead elsewhere.
    pub fn fifos(&self) -> Vec<(&Path, PathBuf)> {
        let fifos =
            self.paths.iter().enumerate().filter(|(_, it)| matches!(it.role, Role::Fifo(_)));
        fifos.map(|(index, it)| (&*it.path, self.own_file(index))).collect()
    }

    /// Whether this is the name of one of the node's listeners.
    pub fn is_called(&self, name: &Path) -> bool {
        (0..self.paths.len()).any(|index| self.own_file(index) == name)
    }

    /// What the stage does under these paths, it does not do to the machine's files.
    pub fn private(&self) -> impl Iterator<Item = &Path> {
        self.paths.iter().map(|it| &*it.path).chain(self.directories.iter().map(|it| &**it))
    }

    /// Whether a socket that was bound to `name`, by a process in `directory`, is one that is served.
    pub fn is_served(&self, directory: &Path, name: &Path) -> bool {
        let is_it = |path| self.paths.iter().any(|it| it.role == Role::Listen && it.path == path);
        directory.join(name).canonicalize().is_ok_and(is_it)
    }

    /// Fails if the program has made something beside its socket, which a move would leave behind.
    pub fn check(&self) -> io::Result<()> {
        for entry in self.directories.iter().flat_map(fs::read_dir).flatten() {
            let entry = entry?;
            if !entry.file_type()?.is_socket()
                && self.paths.iter().all(|it| it.path != entry.path())
            {
                return Err(io::Error::other(format!(
                    "it has made {} in the directory of its socket, which a move does not carry; \
                     keep such files in $TMPDIR",
                    entry.path().display()
                )));
            }
        }
        Ok(())
    }

    fn own_file(&self, index: usize) -> PathBuf {
        self.scratch.join(format!("declared-{index}"))
    }

    fn replace_directory_of(&mut self, path: &Path, user: &User) -> io::Result<PathBuf> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        let (target, directory) = user.with_file_rights(|| {
            fs::create_dir_all(parent)?;
            locate(parent)
        })?;
        if !self.directories.contains(&directory) {
            let owner = &user.run_as.owner;
            let found = fstat(&target)?;
            if found.st_uid != owner.uid || found.st_mode & libc::S_ISVTX != 0 {
                return Err(io::Error::other(
                    "a socket that listens needs a directory to itself, which is its user's own",
                ));
            }
            let (uid, gid) = (owner.uid.to_string(), owner.gid.to_string());
            let options = [("mode", "755"), ("size", "1m"), ("uid", &*uid), ("gid", &*gid)];
            attach(&mount_detached("tmpfs", &options)?, &target)?;
            self.directories.push(directory.clone());
        }
        Ok(directory.join(name))
    }
}

/// A mount needs something to cover, so a file is made if there is none. It stays, as a server's would.
fn cover(path: &Path, ours: &Path, role: &Role, user: &User) -> io::Result<PathBuf> {
    let kind = if let Role::Fifo(_) = role { FileType::Fifo } else { FileType::Socket };
    let (target, path) = user.with_file_rights(|| {
        path.parent().into_iter().try_for_each(fs::create_dir_all)?;
        match mknodat(CWD, path, kind, OWNER_ONLY, 0) {
            Ok(()) | Err(Errno::EXIST) => locate(path),
            Err(error) => Err(error.into()),
        }
    })?;
    if FileType::from_raw_mode(fstat(&target)?.st_mode) != kind {
        return Err(io::Error::other("there is a file of another kind"));
    }
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    attach(&open_tree(CWD, ours, flags)?, &target).map(|()| path)
}

/// The file, which the user can no longer swap for another, and what the kernel calls it.
fn locate(path: &Path) -> io::Result<(OwnedFd, PathBuf)> {
    let file = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let name = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    Ok((file, name))
}

fn attach(mount: &OwnedFd, target: &OwnedFd) -> io::Result<()> {
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    Ok(move_mount(mount.as_fd(), "", target.as_fd(), "", flags)?)
}
