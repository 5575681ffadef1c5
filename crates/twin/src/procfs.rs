//! Looking at another process's files in `/proc`, and at its descriptors.

use std::io;
use std::os::fd::OwnedFd;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// The first word after `name`, in a file of `/proc` that has a line for each field.
pub fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next())
}

/// What CRIU calls an open file that it is not to open itself.
pub fn known_as(info: &str, inode: u64) -> String {
    let mount = field(info, "mnt_id:").and_then(|it| it.parse::<u64>().ok()).unwrap_or(0);
    format!("file[{mount:x}:{inode:x}]")
}

pub fn duplicate(pid: i32, number: i32) -> io::Result<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(pid).expect("it is positive"), PidfdFlags::empty())?;
    Ok(pidfd_getfd(process, number, PidfdGetfdFlags::empty())?)
}

/// Each is a process and one of its descriptors.
pub fn is_one_opening(one: (i32, i32), other: (i32, i32)) -> bool {
    const KCMP_FILE: i32 = 0;
    // SAFETY: the call takes five numbers.
    unsafe {
        libc::syscall(libc::SYS_kcmp, one.0, other.0, KCMP_FILE, one.1 as u64, other.1 as u64) == 0
    }
}
