//! Copying the contents of the files in a stage's `TMPDIR`, in rounds of which only the last needs it held.
//!
//! Each round sends the pieces whose digests have changed. A large file is not even read again if it is known to
//! be untouched: the kernel has reported no write and no close after writing, and at both rounds the program had
//! it neither mapped as shared nor open for writing. Any other change takes an opening for writing that has come and gone,
//! or a call that the kernel reports. `inodes` makes the files, and `attributes` completes them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::inotify::{CreateFlags, WatchFlags};
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, Mode, OFlags, ResolveFlags, SeekFrom, StatxFlags, fallocate,
    inotify, openat2, seek, statx,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::inodes::Inodes;
use crate::moving::mapping::Mapping;
use crate::moving::transfer::{Part, Tunnel, Wait};
use crate::sockets::SavedSockets;
use crate::supervisor::Warden;
use crate::supervisor::user::User;

const PIECE_BYTES: u64 = 128 << 10;

/// The source's side.
#[derive(Default)]
pub(crate) struct Packer {
    /// By inode.
    sent: BTreeMap<u64, Sent>,
    changes: Option<OwnedFd>,
    /// The inode behind each watch that has reported nothing yet.
    watches: BTreeMap<i32, u64>,
    /// As of the last `look`.
    untouched: BTreeSet<u64>,
    /// Those of `nameless` that go in the next round.
    pub nameless: BTreeMap<u64, File>,
}

/// What the target has of a file: the length and the digest of each piece, by its offset, and holes elsewhere.
///
/// That holds whatever the program does to the file meanwhile. A digest is that of the very bytes that were sent.
/// And an `Update` either drops all that the target has, or cuts off and overlaps no part of an earlier piece
/// that it does not replace whole.
#[derive(Default)]
struct Sent(BTreeMap<u64, (u64, u128)>);

#[derive(Clone, Serialize, Deserialize)]
struct Update {
    inode: u64,
    /// No piece reaches beyond this.
    size: u64,
    /// What the target has of it is to be dropped.
    is_fresh: bool,
    /// The offset and the length of each piece that follows.
    pieces: Vec<(u64, u64)>,
}

impl Packer {
    /// As `look`, for a round that will not be the last.
    pub fn watch(&mut self, inodes: &Inodes, tmpdir: &Path, processes: impl Iterator<Item = i32>) {
        let large = Vec::from_iter(inodes.files().filter(|(_, path)| {
            tmpdir.join(path).symlink_metadata().is_ok_and(|it| it.len() > PIECE_BYTES)
        }));
        if self.changes.is_none() && !large.is_empty() {
            self.changes = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        }
        let writable = self.look(processes);
        let Some(changes) = &self.changes else { return };
        let events = WatchFlags::MODIFY
            | WatchFlags::CLOSE_WRITE
            | WatchFlags::ONESHOT
            | WatchFlags::DONT_FOLLOW;
        for (inode, path) in large.into_iter().filter(|it| !writable.contains(&it.0)) {
            self.watches.extend(
                inotify::add_watch(changes, tmpdir.join(path), events).map(|it| (it, inode)),
            );
        }
    }

    /// Finds out which files are as they were at the last round, and returns those that the program can write. The
    /// processes must be held, and `send` must follow.
    pub fn look(&mut self, processes: impl Iterator<Item = i32>) -> BTreeSet<u64> {
        let writable = BTreeSet::from_iter(
            processes.filter(|_| self.changes.is_some()).flat_map(writable_inodes),
        );
        self.hear_changes();
        self.watches.retain(|_, inode| !writable.contains(inode));
        self.untouched = self.watches.values().copied().collect();
        writable
    }

    fn hear_changes(&mut self) {
        let Some(changes) = &self.changes else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(changes, &mut buffer);
        loop {
            match events.next() {
                Err(Errno::AGAIN) => break,
                Ok(event) if event.wd() >= 0 => self.watches.remove(&event.wd()),
                // Events have been lost.
                _ => return (self.changes, self.watches) = Default::default(),
            };
        }
    }

    /// One round. Returns how many bytes of contents that was. If the program runs, a file that cannot be read
    /// is left for the next.
    pub fn send(
        &mut self,
        (inodes, is_held): (&Inodes, bool),
        (tmpdir, user): (&Path, &User),
        tunnel: &mut Tunnel,
        wait: &mut impl Wait,
    ) -> io::Result<u64> {
        let nameless = std::mem::take(&mut self.nameless);
        let mut files = BTreeMap::from_iter(nameless.keys().map(|&it| (it, Path::new(""))));
        files.extend(inodes.files());
        let open = |inode, path: &Path| {
            if let Some(file) = nameless.get(&inode) {
                return file.try_clone().map(Some);
            }
            let (flags, way) = (OFlags::NONBLOCK | OFlags::CLOEXEC, ResolveFlags::NO_SYMLINKS);
            let file = user
                .with_file_rights(|| openat2(CWD, tmpdir.join(path), flags, Mode::empty(), way));
            let file = file
                .ok()
                .map(File::from)
                .filter(|it| it.metadata().is_ok_and(|it| it.ino() == inode));
            if file.is_none() && is_held {
                return Err(io::Error::other("a file in its $TMPDIR could not be read"));
            }
            Ok(file)
        };
        let (mut updates, mut paths, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        // The target removes the others.
        self.sent.retain(|it, _| files.contains_key(it));
        self.untouched.retain(|it| self.sent.contains_key(it));
        for (inode, path) in files.into_iter().filter(|it| !self.untouched.contains(&it.0)) {
            let Some(file) = open(inode, path)? else {
                self.watches.retain(|_, it| *it != inode);
                continue;
            };
            let attend = || if is_held { Ok(()) } else { wait.attend() };
            updates.push(self.sent.entry(inode).or_default().compare(inode, &file, attend)?);
            paths.push(path);
        }
        tunnel.queue(&Part::Files)?;
        tunnel.queue_value(&(inodes, BTreeSet::from_iter(nameless.keys()), &updates))?;
        let mut total = 0;
        for (Update { inode, pieces, .. }, path) in
            updates.into_iter().zip(paths).filter(|it| !it.0.pieces.is_empty())
        {
            let file = match open(inode, path)? {
                Some(file) => file,
                None => {
                    self.watches.retain(|_, it| *it != inode);
                    File::open("/dev/null")?
                }
            };
            for piece in pieces {
                self.sent.entry(inode).or_default().read(&file, piece, &mut buffer)?;
                tunnel.write(&buffer, wait)?;
                wait.attend()?;
                total += piece.1;
            }
        }
        Ok(total)
    }
}

impl Sent {
    /// Each piece of the result must then be `read` and sent. `attend` is called before each is compared.
    fn compare(
        &mut self,
        inode: u64,
        file: &File,
        mut attend: impl FnMut() -> io::Result<()>,
    ) -> io::Result<Update> {
        let size = file.metadata()?.len();
        let all = pieces_of(file, size)?;
        let is_fresh =
            self.0.iter().any(|(offset, old)| all.get(offset).is_none_or(|&it| it < old.0));
        self.0.retain(|_, _| !is_fresh);
        let (mut pieces, mut buffer) = (Vec::new(), Vec::new());
        for piece in all {
            attend()?;
            let old = self.0.get(&piece.0).filter(|old| old.0 == piece.1);
            if old.is_none() || old.map(|it| it.1) != Some(read(file, piece, &mut buffer)?) {
                pieces.push(piece);
            }
        }
        Ok(Update { inode, size, is_fresh, pieces })
    }

    fn read(&mut self, file: &File, piece: (u64, u64), buffer: &mut Vec<u8>) -> io::Result<()> {
        read(file, piece, buffer).map(|digest| _ = self.0.insert(piece.0, (piece.1, digest)))
    }
}

impl Update {
    /// Makes the target's copy ready for the pieces.
    fn resize(&self, copy: &File) -> io::Result<()> {
        let mut sizes = self.is_fresh.then_some(0).into_iter().chain([self.size]);
        sizes.try_for_each(|size| copy.set_len(size))
    }
}

impl Warden {
    /// Takes the round that a `Part::Files` has announced. The files are left aside.
    pub(crate) fn receive_files(
        &mut self,
        tunnel: &mut Tunnel,
        sockets: &SavedSockets,
    ) -> io::Result<Inodes> {
        let (mut inodes, nameless, updates): (Inodes, _, Vec<Update>) =
            tunnel.receive_value(self)?;
        inodes.add_nameless(nameless);
        let scratch = self.scratch.as_ref().ok_or_else(|| io::Error::other("it has no $TMPDIR"))?;
        let mut bind = |inode, path: &_| {
            self.sockets.bind_in_tmpdir(sockets, inode, &scratch.programs_path(path))
        };
        let updates = self.user.with_file_rights(|| {
            self.asides.make(&inodes, scratch, &mut bind)?;
            let place = |update: Update| {
                let path = self.asides.path(update.inode);
                update.resize(&open_aside(&path)?).map(|()| (path, update))
            };
            updates.into_iter().map(place).collect::<io::Result<Vec<_>>>()
        })?;
        if (self.user.warrant.memory_bytes_max().is_some() || self.user.warrant.is_pooled())
            && updates.iter().any(|it| !it.1.pieces.is_empty())
        {
            self.charge(updates.clone())?;
        }
        let mut buffer = Vec::new();
        for (path, update) in updates.into_iter().filter(|it| !it.1.pieces.is_empty()) {
            let file = self.user.with_file_rights(|| open_aside(&path))?;
            for (offset, length) in update.pieces {
                buffer.resize(length.min(PIECE_BYTES) as usize, 0);
                tunnel.read(&mut buffer, self)?;
                file.write_all_at(&buffer, offset)?;
            }
        }
        Ok(inodes)
    }

    /// Pages count against the quota of the process that first asks for them, so a child in the cgroup does.
    fn charge(&mut self, updates: Vec<(PathBuf, Update)>) -> io::Result<()> {
        let (mut child, user) = (Command::new("true"), self.user.clone());
        let allocate = |(path, update): &(PathBuf, Update)| {
            let (file, mut pieces) = (open_aside(path)?, update.pieces.iter());
            io::Result::Ok(
                pieces
                    .try_for_each(|it| fallocate(&file, FallocateFlags::KEEP_SIZE, it.0, it.1))?,
            )
        };
        // SAFETY: the warden has one thread, so its child may do anything.
        unsafe {
            child.pre_exec(move || {
                libc::_exit(
                    user.with_file_rights(|| updates.iter().try_for_each(allocate)).is_err().into(),
                )
            })
        };
        let child = self.spawn_in_cgroup(child)?;
        self.await_tool(child)?.then_some(()).ok_or_else(|| io::ErrorKind::StorageFull.into())
    }
}

/// The caller must have only the user's rights.
fn open_aside(path: &Path) -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// The length at each offset, up to `size`. Holes are left out.
fn pieces_of(file: &File, size: u64) -> io::Result<BTreeMap<u64, u64>> {
    let (mut pieces, mut offset) = (BTreeMap::new(), 0);
    while offset < size {
        let found = seek(file, SeekFrom::Data(offset))
            .and_then(|it| Ok((it, seek(file, SeekFrom::Hole(it))?.min(size))));
        let end;
        (offset, end) = match found {
            Err(Errno::NXIO) => break,
            found => found?,
        };
        while offset < end {
            let length = (PIECE_BYTES - offset % PIECE_BYTES).min(end - offset);
            pieces.insert(offset, length);
            offset += length;
        }
    }
    Ok(pieces)
}

/// Returns the digest. What a running program has cut off meanwhile is whatever the buffer had.
fn read(file: &File, (offset, length): (u64, u64), buffer: &mut Vec<u8>) -> io::Result<u128> {
    buffer.resize(length as usize, 0);
    match file.read_exact_at(buffer, offset) {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(xxh3_128(buffer)),
    }
}

/// Of all that the process has mapped as shared, or open for writing, on any file system.
fn writable_inodes(pid: i32) -> Vec<u64> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    // The mode of such a link is that in which the file was opened.
    let written = links.filter(|it| it.metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0));
    let open =
        written.flat_map(|it| statx(CWD, it.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO));
    let maps = fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
    let mapped = Mapping::all_in(&maps).filter(Mapping::is_shared);
    open.map(|it| it.stx_ino).chain(mapped.map(|it| it.inode)).collect()
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    const SIZE: u64 = 4 * PIECE_BYTES;

    fn contents(file: &File) -> Vec<u8> {
        fs::read(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))).unwrap()
    }

    /// The same bytes keep coming back to the same places, as when a file is saved anew.
    fn change(file: &File, random: &mut fastrand::Rng) {
        let (at, length) = (random.u64(..SIZE), random.u64(1..SIZE));
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match random.u8(..12) {
            0 => file.set_len(at).unwrap(),
            1 => fallocate(file, hole, at, length).unwrap(),
            2 => file.write_all_at(&[random.u8(..)], at).unwrap(),
            3 | 4 => file.write_all_at(&vec![7; SIZE as usize], 0).unwrap(),
            _ => {}
        }
    }

    #[test]
    fn a_file_that_is_cut_and_written_at_any_step_of_the_rounds_is_whole_after_the_last() {
        for seed in 0..500 {
            let [file, copy] =
                [(); 2].map(|()| File::from(memfd_create("", MemfdFlags::CLOEXEC).unwrap()));
            let (mut sent, mut random) = (Sent::default(), fastrand::Rng::with_seed(seed));
            let mut buffer = Vec::new();
            for is_held in [false, false, false, true] {
                change(&file, &mut random);
                let mut run = || {
                    (!is_held).then(|| change(&file, &mut random));
                    Ok(())
                };
                let update = sent.compare(0, &file, &mut run).unwrap();
                update.resize(&copy).unwrap();
                for piece in update.pieces {
                    run().and_then(|()| sent.read(&file, piece, &mut buffer)).unwrap();
                    copy.write_all_at(&buffer, piece.0).unwrap();
                }
            }
            assert!(contents(&file) == contents(&copy), "seed {seed}");
        }
    }
}
