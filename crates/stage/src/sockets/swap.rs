//! Giving a program another socket in place of one of its own, wherever its process refers to that.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::{fs, io};

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::fs::fstat;
use rustix::io::{Errno, fcntl_dupfd_cloexec};

use super::inside::in_child;
use crate::moving::holdings::duplicate;
use crate::supervisor::cell;
use crate::supervisor::filter::{Call, Listener};

/// One socket's place in an epoll.
struct Entry {
    /// The descriptor by which it was added.
    number: i32,
    events: u32,
    data: u64,
}

/// The thread waits in `call`.
pub(super) fn swap(call: &Call, on: &Listener, old: &OwnedFd, new: &OwnedFd) -> io::Result<()> {
    let (process, file) = (call.thread.first().ok_or(Errno::SRCH)?, fstat(old)?);
    let directory = format!("/proc/{}/fd", call.thread.0);
    for number in cell::numbers(fs::read_dir(&directory)?) {
        let name = fs::read_link(format!("{directory}/{number}")).unwrap_or_default();
        if name == *format!("socket:[{}]", file.st_ino) {
            on.replace(call, number, new)?;
        } else if name == *"anon_inode:[eventpoll]" {
            let info = call.thread.text(&format!("fdinfo/{number}"));
            for entry in info.lines().filter_map(|it| Entry::parse(it, file.st_ino, file.st_dev)) {
                let poller = duplicate(process.0, number)?;
                call.is_waiting().then_some(()).ok_or(Errno::SRCH)?;
                in_child(None, || entry.exchange([&poller, old, new]))?;
            }
        }
    }
    Ok(())
}

impl Entry {
    /// `None` unless this line of an epoll's `fdinfo` is about that file.
    fn parse(line: &str, inode: u64, device: u64) -> Option<Self> {
        let word = |name: &str| line.split_once(name)?.1.split_whitespace().next();
        let number = |name| u64::from_str_radix(word(name)?, 16).ok();
        (number(" ino:")? == inode && number("sdev:")? == u64::from(rustix::fs::minor(device)))
            .then_some(())?;
        let events = number("events:")? as u32;
        Some(Self { number: word("tfd:")?.parse().ok()?, events, data: number("data:")? })
    }

    /// An entry is known by its descriptor's number too, so this process must be free to overwrite that.
    fn exchange(&self, files: [&OwnedFd; 3]) -> io::Result<()> {
        let [poller, old, new] = files.map(|it| fcntl_dupfd_cloexec(it, self.number + 1));
        let renumber = |socket: OwnedFd| {
            // SAFETY: the call takes numbers.
            match unsafe { libc::dup2(socket.as_raw_fd(), self.number) } {
                -1 => Err(io::Error::last_os_error()),
                // SAFETY: it stays open for as long as it is used.
                number => Ok(unsafe { BorrowedFd::borrow_raw(number) }),
            }
        };
        let (poller, events) = (poller?, EventFlags::from_bits_retain(self.events));
        epoll::delete(&poller, renumber(old?)?)?;
        Ok(epoll::add(&poller, renumber(new?)?, EventData::new_u64(self.data), events)?)
    }
}
