//! The warden's copies of the far ends of Unix stand-ins.
//!
//! A Unix socket is reset only if its peer is closed with bytes unread. So if only the node had a far end,
//! the program could take the node's death for a clean end. And to show a loss, the warden first sends a
//! byte from the program's own end.

use std::os::fd::OwnedFd;
use std::{fs, io};

use rustix::event::PollFlags;
use rustix::fs::fstat;
use rustix::io::Errno;
use rustix::net::{SendFlags, send};

use super::description::Name;
use super::netlink::Diagnostics;
use super::options::SO_PASSRIGHTS;
use crate::leash::{FromWarden, SocketNews};
use crate::socket_calls::{readiness, set_number};
use crate::warden::holdings::duplicate;
use crate::warden::{Warden, cell};

pub(super) struct FarUnix {
    pub end: OwnedFd,
    /// The inode of the program's end, unless that was dialled.
    near: Option<u64>,
}

impl FarUnix {
    pub fn new(far: &OwnedFd, near: Option<&OwnedFd>) -> io::Result<Self> {
        // A descriptor cannot be carried. Since Linux 6.16 the program's call can fail for that.
        set_number(far, libc::SOL_SOCKET, SO_PASSRIGHTS, 0).ok();
        Ok(Self { end: far.try_clone()?, near: near.map(fstat).transpose()?.map(|it| it.st_ino) })
    }

    /// `None` until the program has accepted it, and perhaps once it has closed it.
    pub fn near(&self) -> Option<u64> {
        self.near.or_else(|| Diagnostics::open().ok()?.peer(fstat(&self.end).ok()?.st_ino).ok()?)
    }
}

impl Warden {
    /// Resets the connections that are lost, as soon as the program has them. One that it has shut down
    /// for writing could only show a clean end, so then the program must not go on.
    pub(in crate::warden) fn reset_lost_unix(&mut self) -> io::Result<()> {
        for far in std::mem::take(&mut self.sockets.lost_unix) {
            let Some(near) = far.near().map_or(Ok(None), |inode| self.find_socket(inode))? else {
                let is_closed = readiness(&far.end).contains(PollFlags::HUP);
                self.sockets.lost_unix.extend((!is_closed).then_some(far));
                continue;
            };
            let sent = send(&near, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
            if sent == Err(Errno::PIPE) && !readiness(&near).contains(PollFlags::RDHUP) {
                self.cell.kill_all();
                let peer = Name::of_either(&near).to_string();
                self.tell(&FromWarden::Sockets(SocketNews::Killed { peer }))?;
            }
        }
        Ok(())
    }

    fn find_socket(&self, inode: u64) -> io::Result<Option<OwnedFd>> {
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
