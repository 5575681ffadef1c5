//! A Unix socket that the node listens on, and its file.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use driftline_arbiter::complain;
use mio::net::{UnixListener, UnixStream};
use mio::{Interest, Registry};
use rustix::io::Errno;

use crate::sys;
use crate::token::Source;

const NO_DESCRIPTOR: &str = "the node is out of file descriptors";

pub(crate) struct Listener {
    path: PathBuf,
    socket: UnixListener,
    /// Holds a place, so that a node which has run out of descriptors can still tell a caller so.
    spare: Option<OwnedFd>,
}

pub(crate) enum Caller {
    Accepted(UnixStream),
    TurnedAway,
}

impl Listener {
    pub fn bind(path: &Path, mode: u32, registry: &Registry, source: Source) -> io::Result<Self> {
        let is_socket = path.symlink_metadata().is_ok_and(|it| it.file_type().is_socket());
        let refused = |error: io::Error| error.kind() == ErrorKind::ConnectionRefused;
        if is_socket && UnixStream::connect(path).is_err_and(refused) {
            // A killed node left it behind.
            fs::remove_file(path)?;
        }
        let mut socket = UnixListener::bind(path)?;
        sys::refuse_passed_descriptors(&socket).ok();
        fs::set_permissions(path, fs::Permissions::from_mode(mode))?;
        registry.register(&mut socket, source.into(), Interest::READABLE)?;
        let spare = Some(socket.as_fd().try_clone_to_owned()?);
        Ok(Self { path: path.to_owned(), socket, spare })
    }

    /// The next caller, if one waits. If there is no descriptor for it, `turn_away` gives it the reason.
    pub fn accept(&mut self, turn_away: impl FnOnce(UnixStream, &str)) -> Option<Caller> {
        self.keep_a_spare();
        let error = match self.socket.accept() {
            Ok((socket, _)) => return Some(Caller::Accepted(socket)),
            Err(error) => Errno::from_io_error(&error),
        };
        if !matches!(error, Some(Errno::MFILE | Errno::NFILE)) {
            return None;
        }
        self.spare = None;
        let caller = self.socket.accept().map(|(socket, _)| turn_away(socket, NO_DESCRIPTOR));
        self.keep_a_spare();
        caller.ok()?;
        complain!("turned a caller away, as {NO_DESCRIPTOR}");
        Some(Caller::TurnedAway)
    }

    /// Another thread may have taken its place. It then gets the next that is free.
    fn keep_a_spare(&mut self) {
        self.spare = self.spare.take().or_else(|| self.socket.as_fd().try_clone_to_owned().ok());
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

/// A command on another machine has none here: its socket leads to a thread of the daemon.
pub(crate) fn peer_pid(socket: impl std::os::fd::AsFd) -> Option<u32> {
    let pid = rustix::net::sockopt::socket_peercred(socket).ok()?.pid.as_raw_pid();
    pid.try_into().ok().filter(|&pid| pid != std::process::id())
}
