//! Keeping a stage from gaining rights while CRIU traces it.
//!
//! CRIU runs code in the program's memory, which the program's user can replace at any moment, as by an
//! `execve` of a set-user-ID program. With a tracer that has `CAP_SYS_PTRACE` the kernel grants that its
//! rights, and CRIU would then give it the registers that the user's program had. So for the length of
//! a dump, each mount in the stage's own namespace is `nosuid`.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::{fs, io};

use rustix::fs::{Mode, OFlags, open};

use super::holdings::field;
use super::writes::unescape;

/// The places of some words in a line of `mountinfo`.
const ID: usize = 0;
const POINT: usize = 4;
const OPTIONS: usize = 5;

/// The mounts that were not `nosuid` before, each by its words in `mountinfo` without its options.
pub(super) struct Nosuid(BTreeSet<Vec<Vec<u8>>>);

impl Nosuid {
    pub fn impose() -> io::Result<Self> {
        let before = Self(mounts(false)?);
        let top = open_mount(Path::new("/"))?;
        change(&top, libc::AT_RECURSIVE, [libc::MOUNT_ATTR_NOSUID, 0]).map_err(|error| {
            io::Error::other(format!(
                "its mounts cannot be made nosuid for the dump ({error}); that takes Linux 5.12"
            ))
        })?;
        Ok(before)
    }

    /// A mount that its path no longer leads to stays as it is.
    pub fn lift(self) -> io::Result<()> {
        for words in mounts(true)?.intersection(&self.0) {
            let Ok(mount) = open_mount(&unescape(&words[POINT])) else { continue };
            let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", mount.as_raw_fd()))?;
            if field(&about, "mnt_id:").is_some_and(|id| id.as_bytes() == words[ID]) {
                change(&mount, 0, [0, libc::MOUNT_ATTR_NOSUID]).ok();
            }
        }
        Ok(())
    }
}

fn mounts(is_nosuid: bool) -> io::Result<BTreeSet<Vec<Vec<u8>>>> {
    let mount = |line: &[u8]| {
        let mut words: Vec<_> = line.split(|&byte| byte == b' ').map(Vec::from).collect();
        let options = std::mem::take(words.get_mut(OPTIONS)?);
        let has_it = options.split(|&byte| byte == b',').any(|it| it == b"nosuid");
        (has_it == is_nosuid).then_some(words)
    };
    Ok(fs::read("/proc/self/mountinfo")?.split(|&byte| byte == b'\n').filter_map(mount).collect())
}

fn open_mount(point: &Path) -> io::Result<OwnedFd> {
    Ok(open(point, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}

fn change(mount: &OwnedFd, flags: i32, [set, clear]: [u64; 2]) -> io::Result<()> {
    let change = libc::mount_attr { attr_set: set, attr_clr: clear, propagation: 0, userns_fd: 0 };
    let (call, flags) = (libc::SYS_mount_setattr, flags | libc::AT_EMPTY_PATH);
    let (mount, size) = (mount.as_raw_fd(), size_of_val(&change));
    // SAFETY: the kernel reads the empty path, and no more of `change` than its size.
    match unsafe { libc::syscall(call, mount, c"".as_ptr(), flags, &raw const change, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
