//! The Unix paths that a stage's plan declares to be names in the cluster.
//!
//! When the program binds or connects to one, the warden makes that call for it in a
//! `PrivateRoot`. So nothing is mounted over a path that a user has named. Each peer seems to be the user.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::io::Errno;
use rustix::net::sockopt::socket_domain;
use rustix::net::{AddressFamily, SocketType, getpeername, listen};
use serde::{Deserialize, Serialize};

use super::census::Watch;
use super::description::{Description, Name};
use super::factory::Order;
use super::far_unix::FarUnix;
use super::private_root::{PrivateRoot, bind_with_parents, unix_socket};
use super::socket_calls::cookie;
use super::survey::Bound;
use crate::UnixPath;
use crate::protocol::leash::{FromWarden, SocketNews};
use crate::supervisor::Warden;
use crate::supervisor::filter::Call;

/// A connection that waits in a program's backlog is no longer there for the listener's other sharers.
const BACKLOG_MAX: u32 = 16;

pub(super) struct Declared {
    path: UnixPath,
    /// The program's socket, once it has bound the path.
    served: Option<Served>,
}

struct Served {
    cookie: u64,
    name: Name,
    root: PrivateRoot,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SavedDeclared {
    /// What CRIU calls it.
    pub name: String,
    /// Its place among the plan's paths.
    path: usize,
    description: Description,
    backlog: Option<u32>,
}

impl Declared {
    pub fn new(path: UnixPath) -> Self {
        Self { path, served: None }
    }

    pub fn listens(&self) -> bool {
        self.path.listens
    }

    pub fn has(&self, socket: &OwnedFd) -> bool {
        self.served
            .as_ref()
            .is_some_and(|served| cookie(socket).is_ok_and(|it| it == served.cookie))
    }
}

impl SavedDeclared {
    pub fn of((path, Bound { found, backlog, .. }): (usize, Bound)) -> io::Result<Self> {
        Ok(Self { description: Description::of(&found.socket)?, name: found.name, path, backlog })
    }
}

impl Warden {
    /// `None` if the call has nothing to do with these paths.
    pub(super) fn answer_for_paths(&mut self, call: &Call) -> Option<io::Result<()>> {
        let declared = Some(&self.sockets.declared).filter(|it| !it.is_empty())?;
        if call.number == libc::SYS_listen {
            let socket = call.socket()?;
            let path = declared.iter().position(|it| it.has(&socket))?;
            let backlog = (call.arguments[1] as u32).min(BACKLOG_MAX);
            let listens = self.listen_at_path(path, &socket, backlog);
            return Some(
                listens
                    .and_then(|()| self.tell(&FromWarden::Sockets(SocketNews::Serving { path }))),
            );
        }
        let (name, meant) = (&call.address()?, call.path()?);
        let listens = call.number == libc::SYS_bind;
        let is_it = |it: &Declared| it.path.listens == listens && meant == Path::new(&it.path.path);
        let (path, own) = (declared.iter().position(is_it)?, call.socket()?);
        let like = Description::of(&own)
            .ok()
            .filter(|_| socket_domain(&own) == Ok(AddressFamily::UNIX))?;
        Some(if like.kind() != SocketType::STREAM {
            Err(Errno::PROTOTYPE.into())
        } else if [&like.local, &like.peer].contains(&name) {
            // A signal has made the thread begin the call again.
            Ok(())
        } else if getpeername(&own).is_ok() || (listens && like.local != Name::None) {
            Err(Errno::INVAL.into())
        } else if listens {
            self.bind_path(path, &own, name.clone())
        } else {
            self.connect_path(path, &own, name.clone())
        })
    }

    /// Connects to the program, for a caller of the cluster's.
    pub(super) fn dial_path(&mut self, path: usize) -> io::Result<()> {
        let far = unix_socket(SocketType::STREAM, &Name::None)?;
        let served = self.sockets.declared.get(path).and_then(|it| it.served.as_ref());
        let Served { name, root, .. } = served.ok_or(Errno::INVAL)?;
        let order = Order::Dial { name: name.clone(), credentials: self.as_peer() };
        let factory = self.cell.factory()?;
        match factory.make(&self.user.warrant, &order, &[far.as_fd(), root.0.as_fd()]) {
            Ok(_) if getpeername(&far).is_ok() => self.tell_joined(path, FarUnix::new(&far, None)?),
            dialled => self.tell(&FromWarden::Sockets(SocketNews::NotDialled {
                path,
                is_full: dialled.is_ok(),
            })),
        }
    }

    pub(super) fn restore_declared(&mut self, saved: &SavedDeclared) -> io::Result<OwnedFd> {
        let like = &saved.description;
        let socket = unix_socket(like.kind(), &Name::None)?;
        like.options.give_early(&socket)?;
        like.complete(&socket, &self.user)?;
        self.bind_path(saved.path, &socket, like.local.clone())?;
        saved.backlog.map_or(Ok(()), |it| self.listen_at_path(saved.path, &socket, it))?;
        Ok(socket)
    }

    fn listen_at_path(&mut self, path: usize, socket: &OwnedFd, backlog: u32) -> io::Result<()> {
        listen(socket, backlog.cast_signed())?;
        Watch::new(socket).map(|watch| self.sockets.served_paths.push((path, watch)))
    }

    fn bind_path(&mut self, path: usize, socket: &OwnedFd, name: Name) -> io::Result<()> {
        let declared = self.sockets.declared.get_mut(path).ok_or(Errno::INVAL)?;
        let root = PrivateRoot::new()?;
        root.enter(|| bind_with_parents(socket, &name))?;
        self.writes.iter_mut().for_each(|it| it.overlook(declared.path.path.as_ref()));
        // Servers go on to change the file's mode, and to remove it.
        let mode = Mode::RUSR | Mode::WUSR;
        self.user
            .with_file_rights(|| mknodat(CWD, &declared.path.path, FileType::Socket, mode, 0).ok());
        declared.served = Some(Served { cookie: cookie(socket)?, name, root });
        Ok(())
    }

    fn connect_path(&mut self, path: usize, near: &OwnedFd, name: Name) -> io::Result<()> {
        let order = Order::Answer { name, credentials: self.as_peer() };
        let mut made = self.cell.factory()?.make(&self.user.warrant, &order, &[near.as_fd()])?;
        self.tell_joined(path, FarUnix::new(&made.pop().ok_or(Errno::MFILE)?, Some(near))?)
    }

    fn tell_joined(&mut self, path: usize, far: FarUnix) -> io::Result<()> {
        // The node's own numbers count up from one.
        let relay = fastrand::u64(1 << 62..);
        let news = FromWarden::Sockets(SocketNews::Joined { path, relay });
        self.leash.send_now(&news, &[far.end.as_fd()])?;
        self.sockets.unix.insert(relay, far);
        Ok(())
    }

    fn as_peer(&self) -> [u32; 3] {
        [0, self.user.warrant.owner.uid, self.user.warrant.owner.gid]
    }
}
