//! The Unix paths that a stage's plan declares to be names in the cluster.
//!
//! When the program binds or connects to one, it is given a socket in place of its own, whose path leads into
//! a `PrivateRoot`. So nothing is mounted over a path that a user has named. Each peer seems to be the user.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::io::Errno;
use rustix::net::sockopt::socket_domain;
use rustix::net::{AddressFamily, SocketType, getpeername, listen};
use serde::{Deserialize, Serialize};

use super::description::{Description, Name};
use super::factory::Order;
use super::far_unix::FarUnix;
use super::private_root::{PrivateRoot, unix_socket};
use super::survey::Bound;
use crate::UnixPath;
use crate::leash::{FromWarden, SocketNews};
use crate::socket_calls::cookie;
use crate::warden::Warden;
use crate::warden::filter::{Call, Listener};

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
    pub(super) fn answer_for_paths(
        &mut self,
        call: &Call,
        on: &Listener,
    ) -> Option<io::Result<()>> {
        let declared = Some(&self.sockets.declared).filter(|it| !it.is_empty())?;
        if call.number == libc::SYS_listen {
            let socket = call.socket()?;
            let path = declared.iter().position(|it| it.has(&socket))?;
            let backlog = (call.arguments[1] as u32).min(super::BACKLOG_MAX);
            let listens = listen(socket, backlog.cast_signed()).map_err(io::Error::from);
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
            self.bind_path(path, &like.bound_to(name.clone())).and_then(|it| on.swap(call, &it))
        } else {
            self.connect_path(path, like.connected_to(name.clone(), self.as_peer()), call, on)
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
        let socket = self.bind_path(saved.path, &saved.description)?;
        saved.backlog.map_or(Ok(()), |backlog| listen(&socket, backlog.cast_signed()))?;
        Ok(socket)
    }

    fn bind_path(&mut self, path: usize, like: &Description) -> io::Result<OwnedFd> {
        let declared = self.sockets.declared.get_mut(path).ok_or(Errno::INVAL)?;
        let (root, name) = (PrivateRoot::new()?, like.local.clone());
        let socket = root.enter(|| unix_socket(like.kind(), &name))?;
        like.options.give_early(&socket)?;
        like.complete(&socket, &self.user)?;
        self.writes.iter_mut().for_each(|it| it.overlook(declared.path.path.as_ref()));
        // Servers go on to change the file's mode, and to remove it.
        let mode = Mode::RUSR | Mode::WUSR;
        self.user
            .with_file_rights(|| mknodat(CWD, &declared.path.path, FileType::Socket, mode, 0).ok());
        declared.served = Some(Served { cookie: cookie(&socket)?, name, root });
        Ok(socket)
    }

    fn connect_path(
        &mut self,
        path: usize,
        like: Description,
        call: &Call,
        on: &Listener,
    ) -> io::Result<()> {
        let made = self.make_sockets(&Order::StandIns(vec![like.clone()]))?;
        let [near, far]: [OwnedFd; 2] = made.try_into().map_err(|_| Errno::MFILE)?;
        like.complete(&near, &self.user)?;
        let far = FarUnix::new(&far, Some(&near))?;
        on.swap(call, &near)?;
        self.tell_joined(path, far)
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
