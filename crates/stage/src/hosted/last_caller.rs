//! Telling an ordinary read or write on a FUSE file without a round trip to the warden.
//!
//! With each answer to an `Inquiry` the warden hands over two of the thread's files in `/proc`, so that the
//! node can look at the next calls of that thread itself.

use std::os::fd::OwnedFd;

use super::fuse::{Caller, PAGE_BYTES, REQUEST_PAGES};
use crate::system_call::SystemCall;

#[derive(Default)]
pub(super) struct LastCaller(Option<(i32, [OwnedFd; 2])>);

impl LastCaller {
    /// `files` are the thread's `wchan` and `syscall`, if the kernel has both.
    pub fn new(thread: i32, files: Vec<OwnedFd>) -> Self {
        Self(files.try_into().ok().map(|files| (thread, files)))
    }

    pub fn thread(&self) -> Option<i32> {
        self.0.as_ref().map(|it| it.0)
    }

    /// False if that is not sure.
    pub fn is_plain_read(&self, caller: Caller) -> bool {
        self.call(caller).is_some_and(|it| [libc::SYS_read, libc::SYS_readv].contains(&it.number))
    }

    /// Whether a request of `size` is sure to need no joining with those after it.
    pub fn is_plain_write(&self, caller: Caller, size: usize, whole_bytes_max: usize) -> bool {
        let may_meet_limit =
            caller.appends && self.0.as_ref().is_none_or(|it| it.0 != caller.thread);
        // Each page of a request has at least one byte.
        size < REQUEST_PAGES && !may_meet_limit
            || self.call(caller).is_some_and(|SystemCall { number, arguments: [_, _, count] }| {
                let count = count as usize;
                // Each piece may begin and end in the middle of a page.
                let pages = count.saturating_mul(2).saturating_add(size / PAGE_BYTES);
                match number {
                    libc::SYS_write => count == size || count > whole_bytes_max,
                    libc::SYS_writev => pages < REQUEST_PAGES,
                    libc::SYS_splice | libc::SYS_sendfile => true,
                    _ => false,
                }
            })
    }

    fn call(&self, caller: Caller) -> Option<SystemCall> {
        let (_, [place, call]) = self.0.as_ref().filter(|it| it.0 == caller.thread)?;
        let mut bytes = [0; 96];
        // Reading `syscall` would wait until the thread has left its processor, and the node must not wait.
        // Until then `wchan` says zero.
        let size = rustix::io::pread(place, &mut bytes, 0).ok()?;
        (size > 1).then_some(())?;
        let size = rustix::io::pread(call, &mut bytes, 0).ok()?;
        SystemCall::parse(str::from_utf8(&bytes[..size]).ok()?)
    }
}
