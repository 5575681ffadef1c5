//! The attributes of the files that a move copies: those in a stage's `TMPDIR`, and those without a name.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, CWD, FallocateFlags, FileType, Gid, Mode, OFlags, StatxFlags, Timespec, Timestamps,
    Uid, XattrFlags, chmod, chownat, fallocate, getxattr, getxattr_query, listxattr,
    listxattr_query, open, setxattr, statx, utimensat,
};
use serde::{Deserialize, Serialize};

const BLOCK_BYTES: u64 = 512;

/// A file without a name goes by its link in `/proc`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Attributes(Vec<(OsString, Facts)>);

#[derive(Serialize, Deserialize)]
struct Facts {
    owner: [u32; 2],
    mode: u16,
    /// Of the last access and the last modification.
    times: [(i64, u32); 2],
    size: u64,
    /// With those that `fallocate` has reserved, and that read as a hole.
    blocks: u64,
    /// With access control lists, and without the labels that each machine gives its files itself.
    extended: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Attributes {
    /// The `others` are on file systems that count their blocks in ways of their own.
    pub fn of(in_tmpdir: &[PathBuf], others: &[PathBuf]) -> io::Result<Self> {
        let whole = |path: &PathBuf| Ok((path.into(), Facts::of(path)?));
        let blockless = |path: &PathBuf| Ok((path.into(), Facts { blocks: 0, ..Facts::of(path)? }));
        let all = in_tmpdir.iter().map(whole).chain(others.iter().map(blockless));
        all.collect::<io::Result<_>>().map(Self)
    }

    /// The caller must have only the user's rights, as the paths are another node's word.
    pub fn give_to_named(&self) -> io::Result<()> {
        self.give_to(|path| !is_nameless(path))
    }

    /// The same, once the processes have been restored.
    pub fn give_to_nameless(&self) -> io::Result<()> {
        self.give_to(is_nameless)
    }

    fn give_to(&self, is_meant: fn(&Path) -> bool) -> io::Result<()> {
        let all = self.0.iter().map(|(path, facts)| (Path::new(path), facts));
        all.filter(|(path, _)| is_meant(path)).try_for_each(|(path, facts)| {
            facts.give_to(path).map_err(|error| {
                io::Error::other(format!(
                    "{} would not keep its attributes ({error}); it can move once it has removed \
                     and closed that",
                    path.display()
                ))
            })
        })
    }
}

impl Facts {
    fn of(path: &Path) -> io::Result<Self> {
        let file = statx(CWD, path, following(path), StatxFlags::BASIC_STATS)?;
        Ok(Self {
            owner: [file.stx_uid, file.stx_gid],
            mode: file.stx_mode,
            times: [file.stx_atime, file.stx_mtime].map(|it| (it.tv_sec, it.tv_nsec)),
            size: file.stx_size,
            blocks: file.stx_blocks,
            extended: if FileType::from_raw_mode(file.stx_mode.into()).is_symlink() {
                Vec::new()
            } else {
                extended(path)?
            },
        })
    }

    fn give_to(&self, path: &Path) -> io::Result<()> {
        let now = Self::of(path)?;
        if now.blocks < self.blocks {
            let reserved = self.blocks.saturating_mul(BLOCK_BYTES);
            if reserved < self.size {
                return Err(io::Error::other("nothing tells its holes from its reserved blocks"));
            }
            let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
            fallocate(open(path, flags, Mode::empty())?, FallocateFlags::KEEP_SIZE, 0, reserved)?;
        }
        if now.owner != self.owner {
            let [user, group] = self.owner;
            let (user, group) = (Uid::from_raw_unchecked(user), Gid::from_raw_unchecked(group));
            chownat(CWD, path, Some(user), Some(group), following(path))?;
        }
        for (name, value) in self.extended.iter().filter(|it| !now.extended.contains(it)) {
            setxattr(path, &name[..], value, XattrFlags::empty())?;
        }
        // The calls above can change the mode and the times.
        let now = Self::of(path)?;
        if now.mode != self.mode {
            chmod(path, Mode::from_bits_truncate(self.mode.into()))?;
        }
        if now.times != self.times {
            let [last_access, last_modification] = self
                .times
                .map(|(tv_sec, nanoseconds)| Timespec { tv_sec, tv_nsec: nanoseconds.into() });
            utimensat(CWD, path, &Timestamps { last_access, last_modification }, following(path))?;
        }
        Ok(())
    }
}

fn extended(path: &Path) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let whole = |size, read: &dyn Fn(&mut [u8]) -> rustix::io::Result<usize>| {
        let mut bytes = vec![0; size];
        let size = if bytes.is_empty() { 0 } else { read(&mut bytes)? };
        bytes.truncate(size);
        io::Result::Ok(bytes)
    };
    let names = whole(listxattr_query(path)?, &|into| listxattr(path, into))?;
    let entry = |name: &[u8]| {
        let value = whole(getxattr_query(path, name)?, &|into| getxattr(path, name, into))?;
        Ok((name.into(), value))
    };
    let is_label = |name: &[u8]| name.starts_with(b"security.") && name != b"security.capability";
    names.split(|&byte| byte == 0).filter(|it| !it.is_empty() && !is_label(it)).map(entry).collect()
}

fn is_nameless(path: &Path) -> bool {
    path.starts_with("/proc")
}

/// Only the link to a file without a name is to be followed.
pub(crate) fn following(path: &Path) -> AtFlags {
    if is_nameless(path) { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW }
}
