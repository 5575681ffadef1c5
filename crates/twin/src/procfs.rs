//! Looking at the kernel's own file systems, and at another process's descriptors.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::buffer::spare_capacity;
use rustix::io::retry_on_intr;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen,
};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// The files of `/proc` claim to be empty, so `std::fs::read` would take them a few bytes at a time.
pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    read_all(std::fs::File::open(path)?.into())
}

pub fn read_all(file: OwnedFd) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        bytes.reserve(4096);
        if retry_on_intr(|| rustix::io::read(&file, spare_capacity(&mut bytes)))? == 0 {
            return Ok(bytes);
        }
    }
}

/// The first word after `name`, in a file of `/proc` that has a line for each field.
pub fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next())
}

/// The addresses in a line of `maps`, with their access as `mprotect` takes it.
pub fn area(line: &str) -> Option<(std::ops::Range<u64>, u64)> {
    let (range, rest) = line.split_once(' ')?;
    let (start, end) = range.split_once('-')?;
    let bits = rest.bytes().zip([libc::PROT_READ, libc::PROT_WRITE, libc::PROT_EXEC]);
    let access = bits.filter(|(letter, _)| *letter != b'-').map(|(_, bit)| bit as u64).sum();
    Some((u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?, access))
}

/// What CRIU calls an open file that it is not to open itself.
pub fn known_as(info: &str, inode: u64) -> String {
    let mount = field(info, "mnt_id:").and_then(|it| it.parse::<u64>().ok()).unwrap_or(0);
    known_by_mount(mount, inode)
}

pub fn known_by_mount(mount: u64, inode: u64) -> String {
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

/// A file system that is mounted nowhere, and lasts as long as the descriptor.
pub fn mount_detached(kind: &str, options: &[(&str, &str)]) -> io::Result<OwnedFd> {
    let system = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for &(key, value) in options {
        match value {
            "" => fsconfig_set_flag(&system, key)?,
            value => fsconfig_set_string(&system, key, value)?,
        }
    }
    fsconfig_create(&system)?;
    Ok(fsmount(&system, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOSUID)?)
}
