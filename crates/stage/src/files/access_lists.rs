//! Reading and setting access control lists for a program whose user namespace hides the ids in them.
//!
//! The kernel shows no such id to the program, and takes no list that has one. `sed -i` and `cp -p` then fall back
//! on the mode, which gives the file's group all that the list's mask allowed. So the process that `owners` keeps
//! outside the namespace makes those calls. The filter cannot tell attributes by their names, so it reports all.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::files::fanotify::link_to;
use crate::files::file_calls::string_at;
use crate::supervisor::filter::{Call, Rule, When};

const NAMES: [&str; 2] = ["system.posix_acl_access", "system.posix_acl_default"];
const SETS: [i64; 3] = [libc::SYS_setxattr, libc::SYS_lsetxattr, libc::SYS_fsetxattr];
const GETS: [i64; 3] = [libc::SYS_getxattr, libc::SYS_lgetxattr, libc::SYS_fgetxattr];
/// The kernel takes no longer attribute.
const BYTES_MAX: u64 = 64 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct ListCall {
    name: String,
    /// Of the program's buffer.
    address: u64,
    size: usize,
    /// `None` if the list is to be read.
    flags: Option<u32>,
}

/// A call with no buffer passes no id. `ls -l` makes one for each file.
pub(crate) fn rules() -> impl Iterator<Item = Rule> {
    SETS.into_iter().chain(GETS).map(|number| (number, When::IsNotNull(3)))
}

impl ListCall {
    /// `None` if the call is about another attribute, and so is the kernel's to answer.
    pub fn of(call: &Call) -> Option<Self> {
        let [_, name, address, size, flags, _] = call.arguments;
        let name = string_at(call.thread, name)?;
        let name = NAMES.iter().find(|it| name.as_os_str() == **it)?.to_string();
        let flags = SETS.contains(&call.number).then_some(flags as u32);
        Some(Self { name, address, size: size.min(BYTES_MAX) as usize, flags })
    }

    /// `memory` is the program's. Returns what the call does.
    pub fn make(&self, file: &OwnedFd, memory: &File) -> io::Result<i64> {
        let mut list = vec![0; self.size];
        let Some(flags) = self.flags else {
            let size = getxattr(link_to(file), &self.name, &mut list[..])?;
            memory.write_all_at(&list[..size], self.address).map_err(|_| Errno::FAULT)?;
            return Ok(size as i64);
        };
        memory.read_exact_at(&mut list, self.address).map_err(|_| Errno::FAULT)?;
        setxattr(link_to(file), &self.name, &list, XattrFlags::from_bits_retain(flags))?;
        Ok(0)
    }
}
