//! The sockets that lead nowhere outside a stage, and so are simply made again: Unix listeners in its
//! `TMPDIR`, its Unix connections to itself, and TCP sockets that it has not used yet.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{Gid, Uid};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{AddressFamily, SocketFlags, accept_with, connect, listen, socket_with};
use rustix::process::{Pid, WaitOptions, geteuid, waitpid};
use rustix::thread::{CapabilitySet, set_thread_res_gid, set_thread_res_uid};
use serde::{Deserialize, Serialize};

use super::description::{Description, Name};
use super::private_root::{PrivateRoot, unix_socket};
use super::queue::Queue;
use super::survey::{Bound, Found};
use crate::protocol::leash::Leash;
use crate::supervisor::user::User;

/// Each socket has what CRIU calls it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SavedInside {
    /// With the inode of its file in `TMPDIR`, unless that has been removed, and its backlog if it listens.
    bound: Vec<(String, Description, Option<u64>, Option<u32>)>,
    /// With what each has yet to read. The one that has been accepted comes first.
    pairs: Vec<[(String, Description, Queue); 2]>,
    unused: Vec<(String, Description)>,
}

impl SavedInside {
    pub fn of(bound: Vec<Bound>, pairs: Vec<[Found; 2]>, unused: Vec<Found>) -> io::Result<Self> {
        let mut saved = Self::default();
        for Bound { found, file, backlog } in bound {
            saved.bound.push((found.name, Description::of(&found.socket)?, file, backlog));
        }
        for [one, other] in pairs {
            let end = |it: &Found, peer: &Found| {
                let unread = Queue::between(&peer.socket, &it.socket)?;
                io::Result::Ok((it.name.clone(), Description::of(&it.socket)?, unread))
            };
            let mut pair = [end(&one, &other)?, end(&other, &one)?];
            pair.sort_by_key(|(_, description, _)| !matches!(description.local, Name::Path(_)));
            saved.pairs.push(pair);
        }
        for Found { name, socket, .. } in unused {
            saved.unused.push((name, Description::of(&socket)?));
        }
        Ok(saved)
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        let (bound, paired) = (self.bound.iter(), self.pairs.iter().flatten());
        bound
            .map(|it| &it.0)
            .chain(paired.map(|it| &it.0))
            .chain(self.unused.iter().map(|it| &it.0))
    }

    /// Makes the file of `TMPDIR` that had this inode, by binding a socket, if one is to be bound to it.
    /// The caller must have only the user's rights.
    pub fn bind(&self, inode: u64, path: &Path) -> io::Result<Option<OwnedFd>> {
        let Some((_, like, ..)) = self.bound.iter().find(|it| it.2 == Some(inode)) else {
            return Ok(None);
        };
        let Name::Path(name) = &like.local else { return Err(Errno::INVAL.into()) };
        let parts = Path::new(OsStr::from_bytes(name)).components();
        let name = PathBuf::from_iter(parts.filter(|it| *it != Component::CurDir));
        if !path.ends_with(&name) {
            let (name, path) = (name.display(), path.display());
            return Err(io::Error::other(format!("its socket {name} has been renamed to {path}")));
        }
        let ours = std::env::current_dir();
        path.ancestors()
            .nth(name.components().count())
            .map_or(Ok(()), std::env::set_current_dir)?;
        let socket = unix_socket(like.kind(), &like.local);
        ours.and_then(std::env::set_current_dir).or_else(|_| std::env::set_current_dir("/"))?;
        socket.map(Some)
    }

    /// `in_tmpdir` has what `bind` has made. No process of the program may have been restored yet.
    pub fn restore(
        &self,
        mut in_tmpdir: BTreeMap<u64, OwnedFd>,
        user: &User,
    ) -> io::Result<Vec<OwnedFd>> {
        let mut made = Vec::new();
        for (_, like, file, backlog) in &self.bound {
            let socket = match file.and_then(|it| in_tmpdir.remove(&it)) {
                Some(socket) => socket,
                None => PrivateRoot::new()?.enter(|| unix_socket(like.kind(), &like.local))?,
            };
            if let Some(backlog) = backlog {
                as_process(like.credentials, || Ok(listen(&socket, backlog.cast_signed())?))?;
            }
            made.push((socket, like));
        }
        for [(_, server, to_server), (_, client, to_client)] in &self.pairs {
            let (accepted, caller) = PrivateRoot::new()?.enter(|| join(server, client))?;
            to_server.refill(&caller)?;
            to_client.refill(&accepted)?;
            made.extend([(accepted, server), (caller, client)]);
        }
        for (_, like) in &self.unused {
            made.push((make_as_user(like, user, |_| Ok(()))?, like));
        }
        let complete = |(socket, like): (OwnedFd, &Description)| {
            like.options.give_early(&socket)?;
            like.complete(&socket, user).map(|()| socket)
        };
        made.into_iter().map(complete).collect()
    }
}

fn join(server: &Description, client: &Description) -> io::Result<(OwnedFd, OwnedFd)> {
    let listener = unix_socket(server.kind(), &server.local)?;
    let (caller, address) = (unix_socket(client.kind(), &client.local)?, server.local.address()?);
    as_process(client.credentials, || Ok(listen(&listener, 1)?))?;
    as_process(server.credentials, || Ok(connect(&caller, &address)?))?;
    Ok((accept_with(&listener, SocketFlags::CLOEXEC)?, caller))
}

/// A firewall goes by the user and the cgroup that have made a socket.
pub(super) fn make_as_user(
    like: &Description,
    user: &User,
    address: impl FnOnce(&OwnedFd) -> io::Result<()>,
) -> io::Result<OwnedFd> {
    let family = match like.local {
        Name::Ip(SocketAddr::V4(_)) => AddressFamily::INET,
        Name::Ip(SocketAddr::V6(_)) => AddressFamily::INET6,
        _ => AddressFamily::UNIX,
    };
    let make = || socket_with(family, like.kind(), SocketFlags::CLOEXEC, None);
    let (ours, theirs) = Leash::pair()?;
    in_child(None, || {
        user.warrant.join_cgroup()?;
        user.take_rights(CapabilitySet::empty())?;
        // The program may have set options in a network of its own that it may not set in the machine's.
        let socket = make()?;
        like.options.give_early(&socket)?;
        like.options.give(&socket)?;
        address(&socket)?;
        theirs.send_now(&0_u8, &[socket.as_fd()])
    })?;
    Ok(ours.await_message::<u8>()?.1.pop().ok_or(Errno::MFILE)?)
}

/// The kernel notes who calls `listen` or `connect`, and tells the peer. So a child does that, which has
/// the number that the program's process will have.
pub(super) fn as_process(
    [pid, uid, gid]: [u32; 3],
    call: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    in_child(Some(pid).filter(|&it| it > std::process::id()), || {
        if geteuid().is_root() {
            set_thread_res_gid(Gid::ROOT, Gid::from_raw_unchecked(gid), Gid::ROOT)?;
            set_thread_res_uid(Uid::ROOT, Uid::from_raw_unchecked(uid), Uid::ROOT)?;
        }
        call()
    })
}

pub(super) fn in_child(pid: Option<u32>, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    // SAFETY: the structure is plain numbers.
    let mut arguments: libc::clone_args = unsafe { std::mem::zeroed() };
    if let Some(pid) = &pid {
        (arguments.set_tid, arguments.set_tid_size) = (std::ptr::from_ref(pid) as u64, 1);
    }
    // SAFETY: without a stack this is `fork`, and the process has one thread. A child that ends without a
    // signal is left alone by the warden's own `wait`.
    let child =
        match unsafe { libc::syscall(libc::SYS_clone3, &arguments, size_of_val(&arguments)) } {
            -1 => return Err(io::Error::last_os_error()),
            0 => {
                let code = work().map_or_else(|it| it.raw_os_error().unwrap_or(libc::EIO), |()| 0);
                // SAFETY: the call takes a number.
                unsafe { libc::_exit(code) }
            }
            child => Pid::from_raw(child as i32),
        };
    let any_kind = WaitOptions::from_bits_retain(libc::__WALL.cast_unsigned());
    match retry_on_intr(|| waitpid(child, any_kind))?.and_then(|(_, status)| status.exit_status()) {
        Some(0) => Ok(()),
        code => Err(io::Error::from_raw_os_error(code.unwrap_or(libc::EINTR))),
    }
}
