//! The areas of a process's memory, as `/proc` lists them. Any kind that a twin cannot have is an error, in `located` at the latest.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

use serde::{Deserialize, Serialize};

use super::Ranges;
use crate::OwnFiles;
use crate::trace::Thread;

/// The `VmFlags` that are carried, and how a twin comes by each.
const FLAGS: [(&str, Origin); 14] = [
    ("ac", Origin::Other),
    ("mw", Origin::Other),
    ("gd", Origin::Mmap(libc::MAP_GROWSDOWN)),
    ("nr", Origin::Mmap(libc::MAP_NORESERVE)),
    ("dp", Origin::Other),
    ("nh", Origin::Advice(libc::MADV_NOHUGEPAGE)),
    ("hg", Origin::Advice(libc::MADV_HUGEPAGE)),
    ("dd", Origin::Advice(libc::MADV_DONTDUMP)),
    ("dc", Origin::Advice(libc::MADV_DONTFORK)),
    ("wf", Origin::Advice(libc::MADV_WIPEONFORK)),
    ("sr", Origin::Advice(libc::MADV_SEQUENTIAL)),
    ("rr", Origin::Advice(libc::MADV_RANDOM)),
    ("lo", Origin::Other),
    ("lf", Origin::Other),
];
/// Those that follow from the rest, or from tracking.
const IMPLIED: [&str; 9] = ["rd", "wr", "ex", "sh", "mr", "me", "ms", "sd", "uw"];

/// Those that change no result, or that follow from another.
const HINTS: [&str; 9] = ["ac", "nr", "dp", "lf", "nh", "hg", "sr", "rr", "mg"];

/// It has been writable, and so counts as committed memory.
pub(super) const ACCOUNTED: u16 = flag(b"ac");
pub(super) const MAY_WRITE: u16 = flag(b"mw");
const DROPPABLE: u16 = flag(b"dp");
const NO_RESERVE: u16 = flag(b"nr");
const LOCKED: u16 = flag(b"lo");
const LOCKED_ON_FAULT: u16 = flag(b"lf");
/// Those that no call takes away.
pub(super) const LASTING: u16 =
    MAY_WRITE | DROPPABLE | NO_RESERVE | flag(b"gd") | flag(b"nh") | flag(b"hg");

#[derive(Clone, Copy)]
enum Origin {
    Mmap(i32),
    Advice(i32),
    Other,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Map {
    pub areas: Vec<Area>,
    /// The kernel's own areas, of which the last has its code.
    pub vdso: Vec<Range<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Area {
    pub range: Range<u64>,
    /// As `mprotect` takes it.
    pub access: i32,
    pub flags: u16,
    pub file: Option<MappedFile>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MappedFile {
    pub path: OsString,
    device: u64,
    inode: u64,
    /// Where its first byte would be.
    pub base: u64,
    pub is_shared: bool,
    /// It is one of the `OwnFiles`.
    is_own: bool,
}

impl Map {
    /// Flags are only in `smaps`, for which the kernel walks every page table.
    pub fn read(process: Thread, with_flags: bool) -> io::Result<Self> {
        let path = format!("/proc/{}/{}", process.0, if with_flags { "smaps" } else { "maps" });
        Self::parse(&crate::procfs::read(path)?)
    }

    pub fn parse(text: &[u8]) -> io::Result<Self> {
        let (mut map, mut is_in_area) = (Self::default(), false);
        for line in text.split(|&byte| byte == b'\n') {
            if line.first().is_some_and(|it| !it.is_ascii_uppercase()) {
                is_in_area = map.add(line)?;
            } else if let Some(area) = map.areas.last_mut().filter(|_| is_in_area) {
                area.note(line)?;
            }
        }
        Ok(map)
    }

    /// Gives each file the path by which a twin can map it, or fails.
    pub fn located(mut self, own: Option<&OwnFiles>) -> io::Result<Self> {
        for file in self.areas.iter_mut().flat_map(|it| &mut it.file) {
            file.is_own = own.is_some_and(|it| it.have(file.device, file.inode));
            if file.path.as_bytes().ends_with(b" (deleted)") {
                let path =
                    own.and_then(|it| it.stand_in(file.path.as_ref(), file.device, file.inode));
                file.path = path.ok_or_else(|| unmappable(file.path.as_bytes()))?.into();
            }
        }
        Ok(self)
    }

    /// Works the flags out. No area with unusual ones may have come, gone or moved since `earlier`.
    pub fn with_flags_from(mut self, earlier: &Self) -> Self {
        for area in &mut self.areas {
            let before = earlier.within(&area.range).iter().filter(|it| it.file == area.file);
            let accounted = before.clone().filter(|it| it.flags & ACCOUNTED != 0);
            let accounted = Ranges::from_iter(accounted.map(|it| it.range.clone()));
            let flags = before.fold(0, |all, it| all | it.flags) & !ACCOUNTED;
            let is_accounted = area.is_writable() && !area.is_shared() && flags & NO_RESERVE == 0
                || accounted.within(&area.range).eq([area.range.clone()]);
            area.flags = flags
                | if area.is_shared() && !area.is_writable() { 0 } else { MAY_WRITE }
                | if is_accounted { ACCOUNTED } else { 0 };
        }
        self
    }

    /// The areas that overlap this range.
    pub fn within(&self, range: &Range<u64>) -> &[Area] {
        let rest = &self.areas[self.areas.partition_point(|it| it.range.end <= range.start)..];
        &rest[..rest.partition_point(|it| it.range.start < range.end)]
    }

    pub fn ranges(&self, is_wanted: impl Fn(&Area) -> bool) -> Ranges {
        self.areas.iter().filter(|it| is_wanted(it)).map(|it| it.range.clone()).collect()
    }

    /// Says whether the line was that of an `Area`.
    fn add(&mut self, line: &[u8]) -> io::Result<bool> {
        let mut words = line.splitn(6, |&byte| byte == b' ');
        let [range, letters, offset, device, inode] =
            [(); 5].map(|()| str::from_utf8(words.next().unwrap_or_default()).unwrap_or_default());
        let name = words.next().unwrap_or_default().trim_ascii_start();
        let number = |digits, radix| u64::from_str_radix(digits, radix).map_err(io::Error::other);
        let (start, end) = range.split_once('-').unwrap_or_default();
        let (start, end) = (number(start, 16)?, number(end, 16)?);
        // The kernel writes a newline in a path as an escape, and leaves a true backslash as it is.
        let is_path = || !name.contains(&b'\\');
        let (major, minor) = device.split_once(':').unwrap_or_default();
        let file = match name {
            b"" | b"[heap]" | b"[stack]" => None,
            b"[vsyscall]" => return Ok(false),
            b"[vvar]" | b"[vvar_vclock]" | b"[vdso]" => {
                self.vdso.push(start..end);
                return Ok(false);
            }
            [b'/', ..] if is_path() && name != b"/dev/zero" => Some(MappedFile {
                path: OsStr::from_bytes(name).into(),
                device: libc::makedev(number(major, 16)? as u32, number(minor, 16)? as u32),
                inode: number(inode, 10)?,
                base: start.wrapping_sub(number(offset, 16)?),
                is_shared: letters.ends_with('s'),
                is_own: false,
            }),
            _ => return Err(unmappable(name)),
        };
        let bits = letters.bytes().zip([libc::PROT_READ, libc::PROT_WRITE, libc::PROT_EXEC]);
        let access = bits.filter(|(letter, _)| *letter != b'-').map(|(_, bit)| bit).sum();
        // A list that is read while the process runs may repeat a stretch.
        let start = self.areas.last().map_or(start, |last| last.range.end.max(start));
        self.areas.extend((start < end).then_some(Area {
            range: start..end,
            access,
            flags: 0,
            file,
        }));
        Ok(start < end)
    }
}

impl Area {
    pub fn is_shared(&self) -> bool {
        self.file.as_ref().is_some_and(|it| it.is_shared)
    }

    /// Whether it keeps its file open for writing.
    pub fn may_write_file(&self) -> bool {
        self.is_shared() && self.flags & MAY_WRITE != 0
    }

    /// Whether a twin can be given it only once the original has stopped for good.
    pub fn is_late(&self) -> bool {
        self.may_write_file() || self.file.as_ref().is_some_and(|it| it.is_own)
    }

    /// The flags for `mlock2`, if it is locked.
    pub fn lock(&self) -> Option<u32> {
        let flags = if self.flags & LOCKED_ON_FAULT == 0 { 0 } else { libc::MLOCK_ONFAULT };
        (self.flags & LOCKED != 0).then_some(flags)
    }

    pub fn can_be_tracked(&self) -> bool {
        !self.is_shared() && self.flags & DROPPABLE == 0
    }

    pub fn is_writable(&self) -> bool {
        self.access & libc::PROT_WRITE != 0
    }

    /// Whether it has flags that cannot be told from its line in `maps`.
    pub fn is_unusual(&self) -> bool {
        self.is_shared() || self.flags & !(ACCOUNTED | MAY_WRITE) != 0
    }

    pub fn mmap_flags(&self) -> i32 {
        let kind = match &self.file {
            Some(file) if file.is_shared => libc::MAP_SHARED,
            Some(_) => libc::MAP_PRIVATE,
            None if self.flags & DROPPABLE != 0 => libc::MAP_ANONYMOUS | libc::MAP_DROPPABLE,
            None => libc::MAP_ANONYMOUS | libc::MAP_PRIVATE,
        };
        self.origins()
            .fold(kind, |all, it| if let Origin::Mmap(flag) = it { all | flag } else { all })
    }

    pub fn advice(&self) -> impl Iterator<Item = i32> {
        self.origins().filter_map(|it| if let Origin::Advice(it) = it { Some(it) } else { None })
    }

    fn origins(&self) -> impl Iterator<Item = Origin> {
        FLAGS.iter().zip(0..).filter(|(_, bit)| self.flags >> bit & 1 == 1).map(|(it, _)| it.1)
    }

    /// Takes in one of its lines in `smaps`.
    fn note(&mut self, line: &[u8]) -> io::Result<()> {
        if line.strip_prefix(b"ProtectionKey:").is_some_and(|it| it.trim_ascii() != b"0") {
            return Err(io::Error::other("it has memory with a protection key"));
        }
        let Some(names) = line.strip_prefix(b"VmFlags:") else { return Ok(()) };
        let names = String::from_utf8_lossy(names);
        for name in names.split_ascii_whitespace().filter(|it| !IMPLIED.contains(it)) {
            let unknown = || io::Error::other(format!("it has memory with the flag `{name}`"));
            self.flags |= 1 << FLAGS.iter().position(|it| it.0 == name).ok_or_else(unknown)?;
        }
        Ok(())
    }
}

/// Completes a sentence for each stretch of the process's memory that has some flag. This admits any kind of area.
pub(crate) fn describe_flags(process: Thread) -> io::Result<Vec<String>> {
    let (smaps, mut flagged) = (process.text("smaps"), BTreeMap::<_, Ranges>::new());
    let mut area = None;
    for line in smaps.lines() {
        if let Some(names) = line.strip_prefix("VmFlags:") {
            let is_told = |it: &&str| !IMPLIED.contains(it) && !HINTS.contains(it);
            for name in names.split_ascii_whitespace().filter(is_told) {
                area.iter().cloned().for_each(|it| flagged.entry(name).or_default().push(it));
            }
        } else if !line.starts_with(|it: char| it.is_ascii_uppercase()) {
            let mut bounds = line.split([' ', '-']).map(|it| u64::from_str_radix(it, 16));
            let mut next = || bounds.next().and_then(Result::ok).ok_or(io::ErrorKind::InvalidData);
            area = Some(next()?..next()?).filter(|_| !line.contains(" [v"));
        }
    }
    let each = flagged.iter().flat_map(|(name, all)| all.iter().map(move |it| (name, it)));
    Ok(each.map(|(name, it)| format!("has the flag `{name}` on its memory at {it:x?}")).collect())
}

fn unmappable(name: &[u8]) -> io::Error {
    io::Error::other(format!("it has {} mapped", name.escape_ascii()))
}

const fn flag(&[first, second]: &[u8; 2]) -> u16 {
    let mut index = 0;
    while FLAGS[index].0.as_bytes()[0] != first || FLAGS[index].0.as_bytes()[1] != second {
        index += 1;
    }
    1 << index
}
