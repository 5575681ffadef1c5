//! Letting a program see and use the users and groups that its user namespace hides.
//!
//! A node that is not root may map only its own ids, and the kernel shows any other as 65534. The preloaded library then
//! asks through the `filter`. The warden is in that namespace too, so it passes the file to a process that has stayed outside.
//! That process also makes each `chown` to such an id, which the kernel would call invalid, and sees to `access_lists`.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::{io, thread};

use rustix::fs::{
    AtFlags, CWD, Gid, Mode, OFlags, ResolveFlags, StatxFlags, Uid, chownat, open, openat2, statx,
};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, getegid, geteuid, getgroups, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use super::cell;
use super::filter::{Call, Listener, Rule, When};
use super::preload::OWNER_QUESTION;
use super::user::User;
use crate::files::access_lists::{self, ListCall};
use crate::files::file_calls;
use crate::protocol::leash::Leash;

/// No `struct stat` has an odd address.
const QUESTION: Rule = (libc::SYS_newfstatat, When::Is(2, OWNER_QUESTION as u32));

/// The calls that change owners, each with the index of its user. Its group comes next.
const CHANGES: &[(i64, usize)] = &[
    (libc::SYS_fchownat, 2),
    (libc::SYS_fchown, 1),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_chown, 1),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_lchown, 1),
];
const UNCHANGED: u32 = u32::MAX;

#[derive(Serialize, Deserialize)]
enum Errand {
    /// Comes with the file that has this inode. With none, it is the index of a group.
    Tell(u64),
    /// Comes with the file, and the listener on which that call is to be answered.
    Change { call: u64, ids: [u32; 2] },
    /// Comes with the same, and then the program's memory.
    List { call: u64, asked: ListCall },
}

pub(crate) fn rules() -> impl Iterator<Item = Rule> {
    let hidden = |index, own| When::IsNeither(index, [own, UNCHANGED]);
    let changes = CHANGES.iter().flat_map(move |&(number, at)| {
        [(number, hidden(at, geteuid().as_raw())), (number, hidden(at + 1, getegid().as_raw()))]
    });
    changes.chain([QUESTION]).chain(access_lists::rules())
}

/// Whether the call was heard for one of those `rules`.
pub(crate) fn includes(call: &Call) -> bool {
    rules().any(|it| it.0 == call.number)
}

/// The way to that process.
pub(crate) struct Owners {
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

    pub fn answer(&self, call: &Call, calls: &Listener, user: &User) {
        if call.number == QUESTION.0 {
            return calls.answer_with(call.id, Some(self.tell(call, user)));
        }
        let hand_on = |call: &Call| {
            let (errand, memory) = match CHANGES.iter().find(|it| it.0 == call.number) {
                Some(&(_, at)) => {
                    let ids = [at, at + 1].map(|at| call.arguments[at] as u32);
                    (Errand::Change { call: call.id, ids }, None)
                }
                None => {
                    let errand = Errand::List { call: call.id, asked: ListCall::of(call)? };
                    let memory = format!("/proc/{}/mem", call.thread.0);
                    (
                        errand,
                        Some(open(memory, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()?),
                    )
                }
            };
            let file = file_to_change(call).filter(|_| call.is_waiting())?;
            let files =
                [file.as_fd(), calls.as_fd()].into_iter().chain(memory.iter().map(AsFd::as_fd));
            self.socket.send_now(&errand, &Vec::from_iter(files)).ok()
        };
        let call_here = Some(call).filter(|it| user.has_in_namespace(it.thread.0));
        if call_here.and_then(hand_on).is_none() {
            calls.answer(call, None);
        }
    }

    /// `OWNER_QUESTION` describes the call and its result.
    fn tell(&self, call: &Call, user: &User) -> io::Result<i64> {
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
        self.socket.send_now(&Errand::Tell(number), file.as_ref().map(AsFd::as_fd).as_slice())?;
        let [user, group] =
            self.socket.await_message::<Option<[u32; 2]>>()?.0.ok_or(Errno::STALE)?;
        Ok((i64::from(user) << 32 | i64::from(group)).wrapping_add(1))
    }
}

fn file_to_change(call: &Call) -> Option<OwnedFd> {
    let (place, flags) = match call.number {
        libc::SYS_fchown | libc::SYS_fsetxattr | libc::SYS_fgetxattr => (None, 0),
        libc::SYS_lsetxattr | libc::SYS_lgetxattr => (Some((None, 0)), libc::AT_SYMLINK_NOFOLLOW),
        libc::SYS_fchownat => (Some((Some(0), 1)), call.arguments[4] as i32),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_lchown => (Some((None, 0)), libc::AT_SYMLINK_NOFOLLOW),
        _ => (Some((None, 0)), 0),
    };
    let is_empty = |path: usize| call.thread.read(call.arguments[path], 1) == Some(vec![0]);
    let mut how = OFlags::PATH | OFlags::CLOEXEC;
    let path = match (place, call.arguments[0] as i32) {
        (Some(place), _) if !is_empty(place.1) => {
            how.set(OFlags::NOFOLLOW, flags & libc::AT_SYMLINK_NOFOLLOW != 0);
            file_calls::path_at(call, place)?
        }
        (Some(_), _) if flags & libc::AT_EMPTY_PATH == 0 => return None,
        (Some(_), libc::AT_FDCWD) => "/proc/self/cwd".into(),
        (_, number) => format!("/dev/fd/{number}").into(),
    };
    let seen = file_calls::as_seen_by(call.thread, path);
    // A link such as `/dev/stdin` would lead to the warden's own file.
    let ways =
        if seen.starts_with("/proc") { ResolveFlags::empty() } else { ResolveFlags::NO_MAGICLINKS };
    openat2(CWD, seen, how, Mode::empty(), ways).ok()
}

fn change(file: &OwnedFd, ids: [u32; 2]) -> io::Result<i64> {
    let [user, group] = ids.map(|id| Some(id).filter(|&id| id != UNCHANGED));
    chownat(file, "", user.map(Uid::from_raw), group.map(Gid::from_raw), AtFlags::EMPTY_PATH)?;
    Ok(0)
}

/// In a thread of its own, since one of the stage's FUSE files may wait for the warden.
fn make_call(
    call: u64,
    passed: Vec<OwnedFd>,
    make: impl FnOnce(&OwnedFd) -> io::Result<i64> + Send + 'static,
) -> io::Result<()> {
    let [file, calls] = <[_; 2]>::try_from(passed).map_err(|_| Errno::BADF)?;
    let calls = Listener(calls.into());
    let spare = Listener(calls.0.clone());
    let begun = thread::Builder::new().spawn(move || {
        // The stage's own file systems have no such id, and the kernel says so in the usual words.
        let is_unmapped = |error: &io::Error| error.raw_os_error() == Some(libc::EOVERFLOW);
        calls
            .answer_with(call, Some(make(&file)).filter(|it| !it.as_ref().is_err_and(is_unmapped)));
    });
    if let Err(error) = begun {
        spare.answer_with(call, Some(Err(error)));
    }
    Ok(())
}

fn answer_warden(warden: &Leash) -> io::Result<()> {
    let (number, files) = match warden.await_message()? {
        (Errand::Tell(number), files) => (number, files),
        (Errand::Change { call, ids }, passed) => {
            return make_call(call, passed, move |file| change(file, ids));
        }
        (Errand::List { call, asked }, mut passed) => {
            let memory = passed.pop().ok_or(Errno::BADF)?.into();
            return make_call(call, passed, move |file| asked.make(file, &memory));
        }
    };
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
