//! Passing descriptors over a Unix socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

/// The kernel takes 253.
pub const PASSED_MAX: usize = 250;
const MESSAGE_BYTES_MAX: usize = 16 << 10;

/// Sends one message, with at most [`PASSED_MAX`] descriptors.
pub fn send(to: BorrowedFd, bytes: &[u8], sockets: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(PASSED_MAX))];
    let mut passed = SendAncillaryBuffer::new(&mut space);
    if !sockets.is_empty() {
        passed.push(SendAncillaryMessage::ScmRights(sockets));
    }
    Ok(sendmsg(to, &[IoSlice::new(bytes)], &mut passed, SendFlags::NOSIGNAL).map(drop)?)
}

pub fn receive(from: BorrowedFd, flags: RecvFlags) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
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
