//! Lookups in `/proc` by Go's programs, which the preloaded library does not reach.
//!
//! A filter cannot read a path, so the warden hears every lookup of such a program, and makes the few itself that are
//! about a process outside the stage. Other static programs are left out, since a signal could fail any call that is
//! heard. Go's handlers all restart it. See `journal/hearing-the-lookups-of-go.md`.

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use rustix::fs::{Mode, OFlags, ResolveFlags, Stat, fstat, openat2};
use rustix::io::Errno;

use super::Warden;
use super::filter::{Call, Listener, Rule, When};
use super::user::User;
use crate::files::file_calls;

/// On other machines the C library's calls look the same.
const CALLS: &[i64] = if cfg!(target_arch = "x86_64") {
    &[
        libc::SYS_openat,
        libc::SYS_newfstatat,
        libc::SYS_faccessat,
        libc::SYS_faccessat2,
        libc::SYS_readlinkat,
    ]
} else {
    &[]
};

/// The kernel checks no right as it opens these, so the warden's own add nothing. The first is the directory.
const PUBLIC: [&str; 5] = ["", "cmdline", "comm", "stat", "status"];

pub(super) fn rules() -> impl Iterator<Item = Rule> {
    CALLS.iter().map(|&number| {
        (number, if number == libc::SYS_openat { When::IsGosOpening } else { When::IsGos })
    })
}

pub(super) fn includes(call: &Call) -> bool {
    let writes =
        call.number == libc::SYS_openat && call.arguments[2] as u32 & file_calls::WRITING != 0;
    call.is_gos && CALLS.contains(&call.number) && !writes
}

impl Warden {
    pub(super) fn answer_for_go(&mut self, call: &Call, calls: &Listener) -> io::Result<()> {
        let Some((pid, name)) = sought(call) else {
            calls.answer(call, None);
            return Ok(());
        };
        self.look_outside(pid, call, calls, None, |directory, user| {
            let name = PUBLIC.iter().find(|it| name.as_os_str() == **it).ok_or(Errno::ACCESS)?;
            make(call, calls, open(&directory, name, user)?)
        })
    }
}

/// The pid whose directory the path leads through, and the rest of the path.
fn sought(call: &Call) -> Option<(i32, PathBuf)> {
    // Nearly every call ends here, which is far cheaper than to read a path of unknown length.
    call.thread.read(call.arguments[1], b"/proc/".len()).filter(|it| it == b"/proc/")?;
    let path = file_calls::path_at(call, (Some(0), 1))?;
    let mut names = path.strip_prefix("/proc").ok()?.iter();
    Some((names.next()?.to_str()?.parse().ok()?, names.collect()))
}

/// Another stage's user may have mounted anything on that name.
fn open(directory: &OwnedFd, name: &str, user: &User) -> io::Result<OwnedFd> {
    let (flags, ways) = (OFlags::CLOEXEC, ResolveFlags::NO_XDEV | ResolveFlags::NO_SYMLINKS);
    let open = || openat2(directory, format!("./{name}"), flags, Mode::empty(), ways);
    Ok(user.with_file_rights(open)?)
}

/// Returns what the call does, if it only reads that file.
fn make(call: &Call, calls: &Listener, file: OwnedFd) -> io::Result<i64> {
    let third = call.arguments[2];
    match call.number {
        libc::SYS_openat => calls.give(call, &file).map(i64::from),
        libc::SYS_newfstatat if call.is_waiting() => {
            // SAFETY: it is the kernel's structure, of plain numbers with no gap between them.
            let bytes: [u8; size_of::<Stat>()] = unsafe { std::mem::transmute(fstat(&file)?) };
            let place = third..third.saturating_add(bytes.len() as u64);
            call.thread.scatter([place].into_iter(), &bytes).map(|()| 0)
        }
        libc::SYS_faccessat | libc::SYS_faccessat2 if third as i32 & !libc::R_OK == 0 => Ok(0),
        _ => Err(Errno::ACCESS.into()),
    }
}
