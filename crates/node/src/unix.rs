//! A Unix socket that the node listens on, and its file; and passing descriptors.

use std::fs;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use mio::net::{UnixListener, UnixStream};
use mio::{Interest, Registry};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

use crate::sys;
use crate::token::Source;

/// The kernel takes 253.
pub(crate) const PASSED_MAX: usize = 250;
const MESSAGE_BYTES_MAX: usize = 16 << 10;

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

    /// A connection that cannot be taken now waits in the backlog.
    pub fn accept(&self) -> Option<UnixStream> {
        self.socket.accept().ok().map(|(socket, _)| socket)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

/// Sends one message, with at most [`PASSED_MAX`] descriptors.
pub(crate) fn send(to: BorrowedFd, bytes: &[u8], sockets: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(PASSED_MAX))];
    let mut passed = SendAncillaryBuffer::new(&mut space);
    if !sockets.is_empty() {
        passed.push(SendAncillaryMessage::ScmRights(sockets));
    }
    Ok(sendmsg(to, &[IoSlice::new(bytes)], &mut passed, SendFlags::NOSIGNAL).map(drop)?)
}

pub(crate) fn receive(from: BorrowedFd, flags: RecvFlags) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(PASSED_MAX))];
    let (mut passed, mut bytes) =
        (RecvAncillaryBuffer::new(&mut space), vec![0; MESSAGE_BYTES_MAX]);
    let flags = flags | RecvFlags::CMSG_CLOEXEC;
    let count = recvmsg(from, &mut [IoSliceMut::new(&mut bytes)], &mut passed, flags)?.bytes;
    bytes.truncate(count);
    let rights = passed.drain().filter_map(|it| match it {
        RecvAncillaryMessage::ScmRights(sockets) => Some(sockets),
        _ => None,
    });
    Ok((bytes, rights.flatten().collect()))
}
