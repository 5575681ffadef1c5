//! Any number of descriptors, passed as one: a socket in whose queue they wait.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

use super::leash::{FILES_MAX, Leash};

pub(crate) fn pack(files: &[impl AsFd]) -> io::Result<OwnedFd> {
    let (sender, parcel) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let sender = Leash::new(sender);
    for batch in files.chunks(FILES_MAX) {
        sender.send(&batch.len(), &Vec::from_iter(batch.iter().map(AsFd::as_fd)))?;
    }
    if sender.flush()? { Ok(parcel) } else { Err(Errno::MFILE.into()) }
}

/// This empties every copy of the parcel.
pub(crate) fn unpack(parcel: OwnedFd) -> io::Result<Vec<OwnedFd>> {
    let (parcel, mut files) = (Leash::new(parcel), Vec::new());
    loop {
        match parcel.receive::<usize>() {
            Ok(Some((count, batch))) if count == batch.len() => files.extend(batch),
            Ok(Some(_)) => return Err(Errno::MFILE.into()),
            // A child that is about to exec may have the sender's end for a moment.
            Ok(None) => return Ok(files),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(files),
            Err(error) => return Err(error),
        }
    }
}

/// For the files of a message that brings one parcel.
pub(crate) fn unpack_last(mut files: Vec<OwnedFd>) -> io::Result<Vec<OwnedFd>> {
    unpack(files.pop().ok_or(Errno::MFILE)?)
}
