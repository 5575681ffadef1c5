//! The target's side: giving one process of a twin its areas and pages.
//!
//! Nobody can write a file that some process runs, nor run one that a mapping may write. So the twin gets neither
//! until the original has stopped for good, or it would hold on to them after the original has let go. Until then it
//! cannot map the program's own files either, which are still being copied. The pages of such *late* areas wait here.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::area::{ACCOUNTED, Area, Map};
use super::landmarks::Landmarks;
use super::{Layout, PAGE, Ranges, overlap, pages_of_file, runs, size};
use crate::puppets::{Puppets, ROOM};
use crate::script::Script;
use crate::trace::Thread;
use crate::{Site, args};

/// They count against no quota while they wait, and are written in the last stop.
const LATE_PAGES_MAX: usize = 4096;

pub(crate) struct Receiver {
    process: Thread,
    memory: File,
    map: Map,
    /// These wait until the original has stopped for good.
    landmarks: Landmarks,
    late: Map,
    late_pages: BTreeMap<u64, Vec<u8>>,
}

impl Receiver {
    /// The process has the memory of whatever it was made from, none of which may be kept.
    pub fn new(process: Thread, first: &Layout) -> io::Result<Self> {
        if !first.kept.is_empty() {
            return Err(io::Error::other("one of its twin's processes had to be made anew"));
        }
        let memory = File::options().write(true).open(format!("/proc/{}/mem", process.0))?;
        Ok(Self {
            process,
            memory,
            map: Map::read(process, false)?,
            landmarks: Landmarks::default(),
            late: Map::default(),
            late_pages: BTreeMap::new(),
        })
    }

    pub fn apply(
        &mut self,
        layout: Layout,
        puppets: &Puppets,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        let Layout { mut map, landmarks, kept, dropped, warm } = layout;
        if !map.within(&ROOM).is_empty() {
            return Err(io::Error::other("it has memory at the address that its twin needs"));
        }
        self.late.areas = map.areas.extract_if(.., |it| it.is_late()).collect();
        let late = self.late.ranges(|_| true);
        let lasting = late.intersection(&kept).without(&dropped);
        self.late_pages.retain(|&it, _| lasting.within(&(it..it + PAGE)).next().is_some());
        self.landmarks = landmarks;
        self.lay_out(map, [&kept, &dropped.without(&late), &warm.without(&late)], puppets, site)
    }

    /// The original must have stopped for good.
    pub fn complete(&mut self, puppets: &Puppets, site: &mut dyn Site) -> io::Result<()> {
        if !self.late.areas.is_empty() {
            let (mut map, kept, none) =
                (self.map.clone(), self.map.ranges(|_| true), Ranges::default());
            map.areas.append(&mut self.late.areas);
            map.areas.sort_by_key(|it| it.range.start);
            self.lay_out(map, [&kept, &none, &none], puppets, site)?;
        }
        let mut pages = std::mem::take(&mut self.late_pages).into_iter();
        pages.try_for_each(|(at, page)| {
            self.write_now(&Ranges::from_iter(Some(at..at + PAGE)), &page)
        })
    }

    /// Its locks and its landmarks, after `complete`. `next_file` is the number that the script's next opening will get.
    pub fn give_rest(&self, script: &mut Script, next_file: u32) -> io::Result<()> {
        // `MADV_DONTNEED` drops no page from a locked area.
        for (area, flags) in self.map.areas.iter().filter_map(|it| Some((it, it.lock()?))) {
            script.call(libc::SYS_mlock2, args![area.range.start, size(&area.range), flags]);
            if flags == 0 && area.file.is_some() && area.is_writable() && !area.is_shared() {
                for pages in pages_of_file(self.process, &area.range)? {
                    let advice = libc::MADV_DONTNEED_LOCKED;
                    script.call(libc::SYS_madvise, args![pages.start, size(&pages), advice]);
                }
            }
        }
        let executable = &self.landmarks.executable;
        // The kernel replaces no executable that is mapped, not even by itself.
        if fs::read_link(format!("/proc/{}/exe", self.process.0))? == *executable {
            self.landmarks.set(script, None);
            return Ok(());
        }
        let path = script.text(executable);
        let file = script.call(libc::SYS_openat, args![libc::AT_FDCWD, path, libc::O_NONBLOCK]);
        self.landmarks.set(script, Some(next_file));
        script.call(libc::SYS_close, args![file]);
        Ok(())
    }

    pub fn write(&mut self, pages: &Ranges, bytes: &[u8]) -> io::Result<()> {
        if pages.iter().all(|it| self.late.within(&it).is_empty()) {
            return self.write_now(pages, bytes);
        }
        let each = pages.iter().flat_map(|it| it.step_by(PAGE as usize));
        for (at, page) in each.zip(bytes.chunks(PAGE as usize)) {
            let range = at..at.saturating_add(PAGE);
            if self.late.within(&range).is_empty() {
                self.write_now(&Ranges::from_iter(Some(range)), page)?;
            } else {
                self.late_pages.insert(at, page.into());
            }
        }
        if self.late_pages.len() > LATE_PAGES_MAX {
            return Err(io::Error::other(
                "it has changed too much of a private mapping of a file in its $TMPDIR",
            ));
        }
        Ok(())
    }

    fn write_now(&self, pages: &Ranges, mut bytes: &[u8]) -> io::Result<()> {
        if self.process.scatter(pages.iter(), bytes).is_ok() {
            return Ok(());
        }
        // This is slower, but reaches pages that the program may not write.
        pages.iter().try_for_each(|range| {
            let part =
                bytes.split_off(..size(&range) as usize).ok_or(io::ErrorKind::InvalidData)?;
            self.memory.write_all_at(part, range.start).map_err(|error| {
                io::Error::other(format!("a page could not be written to its twin: {error}"))
            })
        })
    }

    fn lay_out(
        &mut self,
        map: Map,
        [kept, dropped, warm]: [&Ranges; 3],
        puppets: &Puppets,
        site: &mut dyn Site,
    ) -> io::Result<()> {
        let mut run =
            |script: &mut Script| puppets.run(self.process, &std::mem::take(script), site);
        let script = &mut Script::default();
        // A `ps` would look for its arguments where its first stack was, and so make a stack above that grow.
        Landmarks::empty(ROOM.start).set(script, None);
        for gone in self.map.ranges(is_programs).without(kept).iter() {
            script.call(libc::SYS_munmap, args![gone.start, size(&gone)]);
        }
        if map.vdso != self.map.vdso {
            move_vdso(script, &self.map.vdso, &map.vdso);
        }
        for areas in runs::of(&map.areas) {
            let whole = runs::span(areas);
            if let Some(part) = kept.within(&whole).next() {
                adapt(script, &self.map, areas, &part);
                continue;
            }
            map_anew(script, &areas[0], &whole);
            if let Some(root) = runs::root(areas) {
                run(script)?;
                self.memory.write_all_at(&[0], root)?;
                script.call(libc::SYS_madvise, args![root, PAGE, libc::MADV_DONTNEED]);
            }
            areas.iter().for_each(|it| furnish(script, it, &it.range));
        }
        for pages in dropped.iter() {
            script.call(libc::SYS_madvise, args![pages.start, size(&pages), libc::MADV_DONTNEED]);
        }
        for pages in warm.iter() {
            let advice = libc::MADV_POPULATE_READ;
            script.try_call(libc::SYS_madvise, args![pages.start, size(&pages), advice]);
        }
        run(script)?;
        if !has_all(&Map::read(self.process, false)?, &map) {
            return Err(io::Error::other("its mappings came out differently in its twin"));
        }
        self.map = map;
        Ok(())
    }
}

/// By way of the start of the room, as the old place and the new one may overlap.
fn move_vdso(script: &mut Script, from: &[Range<u64>], to: &[Range<u64>]) {
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    let aside = |part: &Range<u64>| ROOM.start + (part.start - from[0].start);
    for old in from {
        script.call(libc::SYS_mremap, args![old.start, size(old), size(old), flags, aside(old)]);
    }
    for (old, new) in from.iter().zip(to) {
        script.call(libc::SYS_mremap, args![aside(old), size(old), size(old), flags, new.start]);
    }
}

/// Makes a run out of the `part` of it that the twin has among its `old` areas.
fn adapt(script: &mut Script, old: &Map, run: &[Area], part: &Range<u64>) {
    for area in run {
        let kept = overlap(&area.range, part);
        if old.within(&kept).iter().any(|it| (it.access, it.flags) != (area.access, area.flags)) {
            furnish(script, area, &kept);
        }
        for added in [area.range.start..kept.start, kept.end..area.range.end] {
            if !added.is_empty() {
                map_anew(script, area, &added);
                furnish(script, area, &added);
            }
        }
    }
}

/// Without any access yet.
fn map_anew(script: &mut Script, like: &Area, range: &Range<u64>) {
    let (start, flags) = (range.start, like.mmap_flags() | libc::MAP_FIXED_NOREPLACE);
    let Some(file) = &like.file else {
        script.call(libc::SYS_mmap, args![start, size(range), libc::PROT_NONE, flags, -1, 0]);
        return;
    };
    let mode = libc::O_NONBLOCK | if like.may_write_file() { libc::O_RDWR } else { libc::O_RDONLY };
    let (path, offset) = (script.text(&file.path), start.wrapping_sub(file.base));
    let file = script.call(libc::SYS_openat, args![libc::AT_FDCWD, path, mode]);
    script.call(libc::SYS_mmap, args![start, size(range), libc::PROT_NONE, flags, file, offset]);
    script.call(libc::SYS_close, args![file]);
}

/// Gives this part of the area its access and its advice.
fn furnish(script: &mut Script, area: &Area, part: &Range<u64>) {
    if area.flags & ACCOUNTED != 0 && !area.is_writable() {
        script.call(libc::SYS_mprotect, args![part.start, size(part), libc::PROT_WRITE]);
    }
    script.call(libc::SYS_mprotect, args![part.start, size(part), area.access]);
    for advice in area.advice() {
        script.call(libc::SYS_madvise, args![part.start, size(part), advice]);
    }
}

/// Whether the twin has each area in one piece, and nothing else but its room.
fn has_all(twin: &Map, wanted: &Map) -> bool {
    let file = |it: &Area| it.file.as_ref().map(|it| (it.path.clone(), it.base, it.is_shared));
    let is_whole = |area: &Area| matches!(twin.within(&area.range), [it] if (it.access, file(it)) == (area.access, file(area)));
    twin.vdso == wanted.vdso
        && twin.ranges(is_programs) == wanted.ranges(|_| true)
        && wanted.areas.iter().all(is_whole)
}

fn is_programs(area: &Area) -> bool {
    !ROOM.contains(&area.range.start)
}
