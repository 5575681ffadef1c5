//! A Unix socket that the node listens on, and its file.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use mio::net::{UnixListener, UnixStream};
use mio::{Interest, Registry};

use crate::sys;
use crate::token::Source;

pub(crate) struct Listener {
    path: PathBuf,
    socket: UnixListener,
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
        Ok(Self { path: path.to_owned(), socket })
    }

    /// One that cannot be taken now waits in the backlog.
    pub fn accept(&self) -> Option<UnixStream> {
        self.socket.accept().ok().map(|(socket, _)| socket)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}
