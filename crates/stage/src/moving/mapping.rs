//! The files that a process has mapped, as its `maps` and `smaps` in `/proc` list them.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

pub(crate) use driftline_twin::procfs::area;

pub(crate) struct Mapping<'a> {
    pub range: Range<u64>,
    pub access: &'a str,
    pub offset: u64,
    pub device: &'a str,
    pub inode: u64,
    pub path: &'a Path,
    pub is_deleted: bool,
}

impl<'a> Mapping<'a> {
    pub fn all_in(maps: &'a [u8]) -> impl Iterator<Item = Self> {
        maps.split(|&byte| byte == b'\n').filter_map(Self::parse)
    }

    pub fn is_shared(&self) -> bool {
        self.access.ends_with('s')
    }

    /// CRIU has its own code in such a file while it dumps the process.
    pub fn is_crius(&self) -> bool {
        self.path == "/memfd:CRIUMFD"
    }

    pub fn device_number(&self) -> u64 {
        let (major, minor) = self.device.split_once(':').unwrap_or_default();
        libc::makedev(hexadecimal(major) as u32, hexadecimal(minor) as u32)
    }

    /// The file as the kernel's lists of locks name it.
    pub fn identity(&self) -> String {
        format!("{}:{}", self.device, self.inode)
    }

    fn parse(line: &'a [u8]) -> Option<Self> {
        let (head, name) = line.split_at(memchr::memchr(b'/', line)?);
        let mut words = str::from_utf8(head).ok()?.split_ascii_whitespace();
        let [Some(range), Some(access), Some(offset), Some(device), Some(inode), None] =
            [(); 6].map(|()| words.next())
        else {
            return None;
        };
        let ((start, end), old_name) = (range.split_once('-')?, name.strip_suffix(b" (deleted)"));
        Some(Self {
            range: hexadecimal(start)..hexadecimal(end),
            access,
            offset: hexadecimal(offset),
            device,
            inode: inode.parse().ok()?,
            path: Path::new(OsStr::from_bytes(old_name.unwrap_or(name))),
            is_deleted: old_name.is_some(),
        })
    }
}

/// An area that the process shares with no other, with its `VmFlags`.
pub(crate) struct PrivateArea<'a> {
    pub range: Range<u64>,
    /// As `mprotect` takes it.
    pub access: u64,
    flags: &'a str,
}

impl<'a> PrivateArea<'a> {
    pub fn all_in(smaps: &'a str) -> impl Iterator<Item = Self> {
        let mut head = None;
        smaps.lines().filter_map(move |line| {
            let first = *head.get_or_insert(line);
            let flags = line.strip_prefix("VmFlags:")?;
            head = None;
            let (range, access) = area(first)?;
            first.split(' ').nth(1)?.ends_with('p').then_some(Self { range, access, flags })
        })
    }

    pub fn has(&self, flag: &str) -> bool {
        self.flags.split(' ').any(|it| it == flag)
    }
}

pub(crate) fn hexadecimal(digits: &str) -> u64 {
    u64::from_str_radix(digits, 16).unwrap_or(0)
}
