//! Shared memory without a file, as `MAP_SHARED | MAP_ANONYMOUS` makes it. Each piece is a *segment*.
//!
//! A twin has a `memfd` without a name for each, as it would from CRIU, and maps that in the rounds. The kernel
//! notes writes for each process and not for a segment, so all its pages go in the last stop.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::fs::{SeekFrom, ftruncate, seek};
use rustix::io::Errno;

use super::area::Area;
use super::{Ranges, Sender, size};
use crate::procfs::duplicate;
use crate::puppets::Puppets;
use crate::script::Script;
use crate::trace::Thread;
use crate::{Site, args};

/// A twin's, by the inodes of the original's.
#[derive(Default)]
pub(crate) struct Segments(BTreeMap<u64, OwnedFd>);

/// In bytes, by the same inodes.
pub(crate) type SegmentSizes = BTreeMap<u64, u64>;

/// Makes the pages of each segment due in one process that may write them all. The program must be held.
pub(crate) fn survey_segments(memories: &mut BTreeMap<i32, Sender>) -> io::Result<SegmentSizes> {
    let mut sizes = SegmentSizes::new();
    for (&pid, memory) in memories.iter_mut() {
        let mut pages = Ranges::default();
        for (inode, area) in memory.segments().filter(|it| it.1.is_writable()) {
            if !sizes.contains_key(&inode) && list_if_whole(pid, area, &mut pages)? {
                sizes.insert(inode, size(&area.range));
            }
        }
        memory.add_due(&pages);
    }
    if memories.values().flat_map(Sender::segments).any(|it| !sizes.contains_key(&it.0)) {
        return Err(io::Error::other("it has shared memory that no process may write as a whole"));
    }
    Ok(sizes)
}

/// Adds the pages that are no holes, if the area has all of its segment. Says whether it has.
fn list_if_whole(
    pid: i32,
    Area { range, file, .. }: &Area,
    pages: &mut Ranges,
) -> io::Result<bool> {
    let segment = File::open(format!("/proc/{pid}/map_files/{:x}-{:x}", range.start, range.end))
        .map_err(|error| {
            io::Error::other(format!("its shared memory cannot be opened: {error}"))
        })?;
    if file.as_ref().is_none_or(|it| it.base != range.start)
        || segment.metadata()?.len() != size(range)
    {
        return Ok(false);
    }
    let mut end = 0;
    loop {
        let start = match seek(&segment, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(true),
            start => start?,
        };
        end = seek(&segment, SeekFrom::Hole(start))?;
        pages.push(range.start + start..range.start + end);
    }
}

impl Segments {
    /// Gives the process a descriptor of the segment, which is empty until `resize`. Returns its number.
    pub(super) fn open(
        &mut self,
        inode: u64,
        process: Thread,
        twin: &Puppets,
        site: &mut dyn Site,
    ) -> io::Result<i32> {
        match self.0.entry(inode) {
            Entry::Occupied(it) => Ok(twin.pass(process, &[it.get().as_fd()], site)?[0]),
            Entry::Vacant(place) => {
                let mut script = Script::default();
                let name = script.text("");
                let made = script.call(libc::SYS_memfd_create, args![name, 0]);
                let number = twin.run(process, &script, site)?.result(made) as i32;
                place.insert(duplicate(process.0, number)?);
                Ok(number)
            }
        }
    }

    /// Each of these then has only zeroes.
    pub fn resize(&self, sizes: &SegmentSizes) -> io::Result<()> {
        for (inode, &bytes) in sizes {
            let segment = self.0.get(inode).ok_or(io::ErrorKind::InvalidData)?;
            ftruncate(segment, 0).and_then(|()| ftruncate(segment, bytes))?;
        }
        Ok(())
    }
}
