//! A Unix socket on which a worker listens besides its port, as gunicorn does for its operator.
//!
//! A worker may be started on any node, so nobody can count on finding that on one machine. It is bound
//! again wherever the worker goes. That replaces a file, and so waits until the move is sure.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use rustix::io::Errno;
use rustix::net::listen;
use serde::{Deserialize, Serialize};

use super::description::{Description, Name};
use super::inside::as_process;
use super::private_root::{PrivateRoot, bind_with_parents, unix_socket};
use super::survey::Bound;
use crate::supervisor::user::User;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Control {
    /// What CRIU calls it.
    pub name: String,
    description: Description,
    backlog: u32,
    /// From which its path counts.
    directory: OsString,
    /// `None` if its file has been removed.
    mode: Option<u32>,
}

impl Control {
    pub fn of(Bound { found, backlog, .. }: Bound, user: &User) -> io::Result<Self> {
        let directory = fs::read_link(format!("/proc/{}/cwd", found.holder.0))?;
        let description = Description::of(&found.socket)?;
        let path = directory.join(path_of(&description)?);
        let mode = user.with_file_rights(|| path.symlink_metadata()).ok().map(|it| it.mode());
        let (name, backlog) = (found.name, backlog.unwrap_or(0));
        Ok(Self { name, description, backlog, directory: directory.into(), mode })
    }

    pub fn path(&self) -> io::Result<PathBuf> {
        Ok(Path::new(&self.directory).join(path_of(&self.description)?))
    }

    pub fn make(&self, user: &User) -> io::Result<OwnedFd> {
        let socket = unix_socket(self.description.kind(), &Name::None)?;
        self.description.options.give_early(&socket)?;
        self.description.complete(&socket, user).map(|()| socket)
    }

    /// Where its user may not make the file, it listens where nobody can call it.
    pub fn bind(&self, socket: &OwnedFd, user: &User) -> io::Result<()> {
        let (name, path) = (&self.description.local, path_of(&self.description)?);
        user.with_file_rights(|| {
            let mode = self.mode.ok_or(Errno::NOENT)?;
            env::set_current_dir(&self.directory)?;
            if path.symlink_metadata().is_ok_and(|it| it.file_type().is_socket()) {
                fs::remove_file(path)?;
            }
            bind_with_parents(socket, name)?;
            fs::set_permissions(path, fs::Permissions::from_mode(mode))
        })
        .or_else(|_: io::Error| PrivateRoot::new()?.enter(|| bind_with_parents(socket, name)))
        .ok();
        let owner = &user.warrant.owner;
        as_process([0, owner.uid, owner.gid], || Ok(listen(socket, self.backlog.cast_signed())?))
    }
}

fn path_of(description: &Description) -> io::Result<&Path> {
    let Name::Path(path) = &description.local else { return Err(Errno::INVAL.into()) };
    Ok(OsStr::from_bytes(path).as_ref())
}
