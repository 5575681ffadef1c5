//! The warden's copies of the far ends of Unix stand-ins.
//!
//! A Unix socket is reset only if its peer is closed with bytes unread. So if only the node had a far end,
//! the program could take the node's death for a clean end. And to show a loss, the warden first sends a
//! byte from the program's own end. That cannot be done once that end is shut down for writing. So just before, the
//! warden sends a *seal*: a few bytes that the node knows and leaves unread, and that is taken out for a clean end.

use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::{fs, io};

use rustix::event::PollFlags;
use rustix::fs::fstat;
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::sockopt::socket_type;
use rustix::net::{
    RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, Shutdown, SocketType, recv,
    send, sendmsg, shutdown,
};

use super::description::Name;
use super::netlink::Diagnostics;
use super::options::{SO_PASSRIGHTS, with_room_for};
use super::socket_calls::{
    expect_seal, file_in_call, is_unix, readiness, seal_ahead, seal_of, set_number,
};
use crate::moving::holdings::duplicate;
use crate::protocol::leash::{FromWarden, RelayId, SocketNews};
use crate::supervisor::filter::Call;
use crate::supervisor::{Warden, cell};
use driftline_twin::trace::Thread;

const RECEIVES: [i64; 4] = [libc::SYS_read, libc::SYS_readv, libc::SYS_recvfrom, libc::SYS_recvmsg];
/// Small writes take far more of a buffer than their bytes.
const ROOM_BYTES_MIN: usize = 1 << 20;

pub(super) struct FarUnix {
    pub end: OwnedFd,
    inode: u64,
    /// The inode of the program's end, unless that was dialled.
    near: Option<u64>,
}

impl FarUnix {
    pub fn new(far: &OwnedFd, near: Option<&OwnedFd>) -> io::Result<Self> {
        // A descriptor cannot be carried. Since Linux 6.16 the program's call can fail for that.
        set_number(far, libc::SOL_SOCKET, SO_PASSRIGHTS, 0).ok();
        let near = near.map(fstat).transpose()?.map(|it| it.st_ino);
        Ok(Self { end: far.try_clone()?, inode: fstat(far)?.st_ino, near })
    }

    /// `None` until the program has accepted it, and perhaps once it has closed it.
    pub fn near(&self) -> Option<u64> {
        self.near.or_else(|| Diagnostics::open().ok()?.peer(self.inode).ok()?)
    }
}

/// Does nothing to a socket that can no longer send.
pub(super) fn seal(near: &OwnedFd, far: &OwnedFd) {
    let send = || send(near, &seal_of(far), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
    if expect_seal(far).is_ok() && send() == Err(Errno::AGAIN) {
        let unread = ioctl_fionread(far).unwrap_or(0) as usize;
        with_room_for(near, 2 * unread.max(ROOM_BYTES_MIN), send).ok();
    }
}

/// A receive that has a part of the bytes that it waits for would take the reset, and return only their count. But it
/// stops after a byte that brings a descriptor. So this takes back all that is unread, and sends it again with
/// `/dev/null` on the last byte. Says whether it has.
fn shield_reset(near: &OwnedFd, far: &OwnedFd) -> io::Result<bool> {
    let mut unread = vec![0; ioctl_fionread(near)? as usize];
    let is_open =
        socket_type(near)? == SocketType::STREAM && !readiness(near).contains(PollFlags::RDHUP);
    let (size, null) = (unread.len(), fs::File::open("/dev/null")?);
    let mut take =
        |flags| recv(near, &mut unread[..], flags | RecvFlags::DONTWAIT).map_or(0, |it| it.0);
    // Unless one call takes all, the program could read later bytes meanwhile.
    let count = if is_open && size > 0 && take(RecvFlags::PEEK) == size {
        take(RecvFlags::empty())
    } else {
        0
    };
    let Some((last, others)) = unread[..count].split_last() else { return Ok(false) };
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    Ok(with_room_for(far, 2 * count.max(ROOM_BYTES_MIN), || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut extras, files) = (SendAncillaryBuffer::new(&mut space), [null.as_fd()]);
        extras.push(SendAncillaryMessage::ScmRights(&files));
        send(far, others, flags) == Ok(others.len())
            && (sendmsg(far, &[IoSlice::new(&[*last])], &mut extras, flags))
                .inspect_err(|_| _ = send(far, &[*last], flags))
                .is_ok()
    }))
}

impl Warden {
    /// The thread waits in a `shutdown`.
    pub(super) fn seal_before_shutdown(&self, call: &Call) -> Option<()> {
        let ends_writing = [libc::SHUT_WR, libc::SHUT_RDWR].contains(&(call.arguments[1] as i32));
        let near = (ends_writing && !self.sockets.unix.is_empty())
            .then(|| call.socket())?
            .filter(|it| is_unix(it))?;
        let inode = fstat(&near).ok()?.st_ino;
        let peer = super::peer_of(inode).ok().flatten();
        let is_it = |far: &&FarUnix| far.near == Some(inode) || Some(far.inode) == peer;
        seal(&near, &self.sockets.unix.values().find(is_it)?.end);
        Some(())
    }

    /// Makes the program's sends fail.
    pub(super) fn refuse_unix(&self, relay: RelayId) -> io::Result<()> {
        let Some(far) = self.sockets.unix.get(&relay) else { return Ok(()) };
        self.find_near(far)?.inspect(|near| seal(near, &far.end));
        Ok(shutdown(&far.end, Shutdown::Read)?)
    }

    pub(super) fn close_unix(&mut self, relay: RelayId, is_reset: bool) -> io::Result<()> {
        match self.sockets.unix.remove(&relay) {
            Some(far) if is_reset => self.sockets.lost_unix.push(far),
            Some(far) if seal_ahead(&far.end).is_some() => {
                recv(&far.end, &mut seal_of(&far.end)[..], RecvFlags::DONTWAIT).ok();
            }
            _ => {}
        }
        self.reset_lost_unix()
    }

    /// Resets the connections that are lost, as soon as the program has them. One that is shut down
    /// for writing and has no seal could only show a clean end, so then the program must not go on.
    pub(crate) fn reset_lost_unix(&mut self) -> io::Result<()> {
        for far in std::mem::take(&mut self.sockets.lost_unix) {
            let Some(near) = self.find_near(&far)? else {
                let is_closed = readiness(&far.end).contains(PollFlags::HUP);
                self.sockets.lost_unix.extend((!is_closed).then_some(far));
                continue;
            };
            let sent = send(&near, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
            if !shield_reset(&near, &far.end)? {
                self.interrupt_receivers(&near)?;
            }
            let is_unseen = sent == Err(Errno::PIPE) && ioctl_fionread(&far.end)? == 0;
            if is_unseen && !readiness(&near).contains(PollFlags::RDHUP) {
                self.cell.kill_all();
                let peer = Name::of_either(&near).to_string();
                self.tell(&FromWarden::Sockets(SocketNews::Killed { peer }))?;
            }
        }
        Ok(())
    }

    /// For a reset that `shield_reset` cannot protect. The rest of an interrupted receive leaves the error (`calls`).
    fn interrupt_receivers(&mut self, near: &OwnedFd) -> io::Result<()> {
        let name = format!("socket:[{}]", fstat(near)?.st_ino);
        let is_receiver = |it: &Thread| file_in_call(*it, &RECEIVES).is_some_and(|it| it == *name);
        let all = self.cell.threads()?.map(|it| Thread(it.1));
        for thread in Vec::from_iter(all.filter(is_receiver)) {
            self.threads.stop_after_call(thread);
        }
        Ok(())
    }

    fn find_near(&self, far: &FarUnix) -> io::Result<Option<OwnedFd>> {
        let Some(inode) = far.near() else { return Ok(None) };
        let name = format!("socket:[{inode}]");
        let find = |pid| {
            let is_it = |number: &i32| {
                fs::read_link(format!("/proc/{pid}/fd/{number}")).is_ok_and(|it| it == *name)
            };
            let numbers = cell::numbers(fs::read_dir(format!("/proc/{pid}/fd")).ok()?);
            let mut sockets = numbers.filter(is_it).flat_map(|number| duplicate(pid, number));
            sockets.find(|it| fstat(it).is_ok_and(|it| it.st_ino == inode))
        };
        Ok(self.cell.processes()?.find_map(find))
    }
}
