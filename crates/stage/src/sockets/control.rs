//! A Unix socket on which a worker listens besides its port, as gunicorn does for its operator.
//!
//! A worker may be started on any node, so nobody can count on finding that on one machine. It is bound
//! again wherever the worker goes. That replaces a file, and so waits until the move is sure.
//! The path may be another server's by then, which keeps it.

use std::ffi::{OsStr, OsString};
use std::fs::Metadata;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use driftline_codec::Since;
use rustix::io::Errno;
use rustix::net::listen;
use serde::{Deserialize, Serialize};

use super::description::{Description, Name};
use super::inside::as_process;
use super::local::machine;
use super::netlink::Diagnostics;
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
    /// `None` if its file has been removed or replaced.
    mode: Option<u32>,
    /// The machine, the device and the inode of that file.
    #[serde(with = "Since::<51>")]
    file: Option<(String, u64, u64)>,
}

impl Control {
    pub fn of(Bound { found, backlog, .. }: Bound, user: &User) -> io::Result<Self> {
        let directory = fs::read_link(format!("/proc/{}/cwd", found.holder.0))?;
        let description = Description::of(&found.socket)?;
        let path = directory.join(path_of(&description)?);
        // The kernel gives only the low half of the inode, and another device than `stat` on some file systems.
        let bound = Diagnostics::open()?.file(found.inode)?.map(|it| it.1 as u32);
        let own = user.with_file_rights(|| path.symlink_metadata()).ok();
        let own = own.filter(|it| Some(it.ino() as u32) == bound);
        let (mode, file) =
            (own.as_ref().map(Metadata::mode), own.as_ref().map(identify).transpose()?);
        let (name, backlog) = (found.name, backlog.unwrap_or(0));
        Ok(Self { name, description, backlog, directory: directory.into(), mode, file })
    }

    pub fn path(&self) -> io::Result<PathBuf> {
        Ok(Path::new(&self.directory).join(path_of(&self.description)?))
    }

    pub fn make(&self, user: &User) -> io::Result<OwnedFd> {
        let socket = unix_socket(self.description.kind(), &Name::None)?;
        self.description.options.give_early(&socket)?;
        self.description.complete(&socket, user).map(|()| socket)
    }

    /// Where its user may not make the file, or another server has it, it listens where nobody can call it.
    pub fn bind(&self, socket: &OwnedFd, user: &User) -> io::Result<()> {
        let (name, path) = (&self.description.local, path_of(&self.description)?);
        user.with_file_rights(|| {
            let mode = self.mode.ok_or(Errno::NOENT)?;
            env::set_current_dir(&self.directory)?;
            let is_free = |it: Metadata| {
                it.file_type().is_socket() && (identify(&it).ok() == self.file || is_dead(path))
            };
            if path.symlink_metadata().is_ok_and(is_free) {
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

fn identify(file: &Metadata) -> io::Result<(String, u64, u64)> {
    Ok((machine()?, file.dev(), file.ino()))
}

/// A living listener would refuse a socket for datagrams for its type, and never hear of it.
fn is_dead(path: &Path) -> bool {
    let asked = UnixDatagram::unbound().and_then(|it| it.connect(path));
    asked.is_err_and(|it| it.kind() == io::ErrorKind::ConnectionRefused)
}
