//! Telling a program the users and groups that its user namespace hides.
//!
//! A node that is not root may map only its own ids, and the kernel shows any other as 65534. The preloaded library then
//! asks through the `filter`. The warden is in that namespace too, so it passes the file to a process that has stayed outside.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, getgroups, set_parent_process_death_signal};

use super::filter::{Call, Rule, When};
use super::user::User;
use super::{cell, file_calls};
use crate::leash::Leash;
use crate::preload::OWNER_QUESTION;

/// No `struct stat` has an odd address.
pub(super) const RULE: Rule = (libc::SYS_newfstatat, When::Is(2, OWNER_QUESTION as u32));

/// The way to that process.
pub(super) struct Owners {
    pub pid: Pid,
    socket: Leash,
}

impl Owners {
    /// The calling process must have one thread, and have yet to join the namespace.
    pub fn start() -> io::Result<Self> {
        let (socket, theirs) = Leash::pair()?;
        let serve = || {
            set_parent_process_death_signal(Some(Signal::KILL)).ok();
            while answer_warden(&theirs).is_ok() {}
        };
        let kept = vec![theirs.as_fd().as_raw_fd()];
        cell::fork_with_only(kept, serve).map(|pid| Self { pid, socket })
    }

    /// `OWNER_QUESTION` describes the call and its result.
    pub fn answer(&self, call: &Call, user: &User) -> io::Result<i64> {
        let [directory, _, _, flags, number, _] = call.arguments;
        // In a namespace of the program's own the ids have other numbers, and a lookup might wait for the program.
        user.has_in_namespace(call.thread.0).then_some(()).ok_or(Errno::PERM)?;
        let find = || {
            let path = file_calls::path_at(call, (Some(0), 1)).ok_or(Errno::ACCESS)?;
            let is_descriptor = call.thread.read(call.arguments[1], 1) == Some(vec![0]);
            let mut how = OFlags::PATH | OFlags::CLOEXEC;
            how.set(
                OFlags::NOFOLLOW,
                !is_descriptor && flags as i32 & libc::AT_SYMLINK_NOFOLLOW != 0,
            );
            let path = if is_descriptor { path.components().collect() } else { path };
            open(file_calls::as_seen_by(call.thread, path), how, Mode::empty())
        };
        let file = (directory as i32 != -1 || call.arguments[1] != 0).then(find).transpose()?;
        self.socket.send_now(&number, file.as_ref().map(AsFd::as_fd).as_slice())?;
        let [user, group] =
            self.socket.await_message::<Option<[u32; 2]>>()?.0.ok_or(Errno::STALE)?;
        Ok((i64::from(user) << 32 | i64::from(group)).wrapping_add(1))
    }
}

fn answer_warden(warden: &Leash) -> io::Result<()> {
    let (number, files) = warden.await_message::<u64>()?;
    // From the cache, which the program has just filled. One of the stage's FUSE files would wait for the warden.
    let cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let ids = match files.first().map(|it| statx(it, "", cached, StatxFlags::BASIC_STATS)) {
        Some(file) => {
            file.ok().filter(|it| it.stx_ino == number).map(|it| [it.stx_uid, it.stx_gid])
        }
        None => getgroups()?.get(number as usize).map(|it| [0, it.as_raw()]),
    };
    warden.send_now(&ids, &[])
}
