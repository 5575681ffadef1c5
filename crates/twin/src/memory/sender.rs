//! The source's side: the memory of one process, and what its twin has of that.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::area::{Area, Map};
use super::landmarks::Landmarks;
use super::pagemap::{Pagemap, Pages};
use super::tracker::Tracker;
use super::{Layout, PAGE, Ranges, runs, size};
use crate::Original;
use crate::trace::Thread;
use crate::witness::Heard;

pub(crate) struct Sender {
    process: Thread,
    /// These two were opened in a stop. Unlike the pid, they cannot come to mean a set-user-ID program.
    memory: File,
    pagemap: Pagemap,
    tracker: Option<Tracker>,
    has_protected: bool,
    landmarks: Landmarks,
    flags: Flags,
    /// Since the last survey, nothing was heard that could reach the pages of files that it may not write. Those
    /// are most of a small program's, and the slowest to scan.
    has_same_code: bool,
    twin: Copy,
}

/// What is known of the flags of the original's areas.
enum Flags {
    Unknown,
    /// `smaps` has shown unusual ones here, since the last stop. It misses an area that moves meanwhile.
    JustRead(Ranges),
    Known(Ranges),
}

#[derive(Default)]
struct Copy {
    map: Map,
    landmarks: Landmarks,
    /// The pages that the original owned at the last survey. The twin has no others.
    owned: Ranges,
    /// Those that have yet to be sent.
    due: Ranges,
    /// The pages that it had been sent before that survey, in any version.
    present: Ranges,
}

impl Sender {
    /// The process must be held.
    pub fn new(original: &mut impl Original, process: Thread, tracks: bool) -> io::Result<Self> {
        original.inject(process, |injector| {
            Ok(Self {
                process,
                memory: File::open(format!("/proc/{}/mem", process.0))?,
                pagemap: Pagemap::open(process)?,
                tracker: tracks.then(|| Tracker::attach(injector)).transpose()?,
                landmarks: Landmarks::read(injector)?,
                has_protected: false,
                flags: Flags::Unknown,
                has_same_code: false,
                twin: Copy::default(),
            })
        })
    }

    /// Whether the process has ended, or begun another program.
    pub fn is_gone(&self) -> bool {
        matches!(self.memory.read_at(&mut [0], 0), Ok(0))
    }

    /// The first thread of a process that exits may have let go of the memory before the others have.
    pub fn is_ending(&self) -> bool {
        self.is_gone() || std::fs::read_link(format!("/proc/{}/exe", self.process.0)).is_err()
    }

    /// Takes in what the process has done since the last stop. It must be held.
    pub fn hear(&mut self, original: &mut impl Original, heard: &Heard) -> io::Result<()> {
        if heard.is_anything_possible {
            // Whoever was reading its memory during an `execve` keeps `is_gone` from noticing.
            self.memory = File::open(format!("/proc/{}/mem", self.process.0))?;
            self.pagemap = Pagemap::open(self.process)?;
        }
        self.has_same_code = !(heard.is_anything_possible
            || heard.has_changed_state
            || heard.has_moved_area
            || heard.has_adjusted_area);
        let heap = self.landmarks.heap();
        if heard.is_anything_possible || heard.has_moved_break {
            self.landmarks = original.inject(self.process, Landmarks::read)?;
        }
        let is_untouched = |unusual: &Ranges| {
            let mut touched = heard.unmapped.iter().chain(heard.has_moved_break.then_some(&heap));
            !heard.is_anything_possible && touched.all(|it| unusual.within(it).next().is_none())
        };
        self.flags = match std::mem::replace(&mut self.flags, Flags::Unknown) {
            Flags::JustRead(_) if heard.has_moved_area => Flags::Unknown,
            Flags::JustRead(it) | Flags::Known(it) if is_untouched(&it) => Flags::Known(it),
            _ => Flags::Unknown,
        };
        Ok(())
    }

    pub fn knows_flags(&self) -> bool {
        !matches!(self.flags, Flags::Unknown)
    }

    pub fn owned_pages(&self) -> u64 {
        self.twin.owned.pages()
    }

    pub fn due_pages(&self) -> u64 {
        self.twin.due.pages()
    }

    /// Whether `cover_again` has anything to do.
    pub fn has_untracked_area(&self) -> bool {
        self.has_protected
            && self.tracker.is_some()
            && self.present_map().is_ok_and(|map| !self.untracked(&map).is_empty())
    }

    /// Tracks the areas that have come since the first round. The process must be held.
    pub fn cover_again(&self) -> io::Result<()> {
        if self.has_protected && !self.is_ending() {
            self.cover(&self.present_map()?)
        } else {
            Ok(())
        }
    }

    /// Works out which pages are due, and returns what the twin must do before it gets them, if anything.
    /// An error may only mean that the process has just ended, if it is not held.
    pub fn survey(&mut self, protects: bool) -> io::Result<Option<Layout>> {
        // A file may have been replaced by one with the same inode, which the twin must check.
        let has_same_files = self.knows_flags();
        let (map, pages) = self.look(protects).inspect_err(|_| {
            self.flags = Flags::Unknown;
            self.twin.due = self.twin.owned.clone();
        })?;
        let twin = &mut self.twin;
        let (present, mut kept) =
            (twin.owned.without(&twin.due.without(&twin.present)), Ranges::default());
        if twin.landmarks.executable == self.landmarks.executable {
            kept = runs::kept(&twin.map, &map, &present);
        }
        let still_there = present.intersection(&kept);
        let dropped = still_there.without(&pages.owned);
        twin.due =
            pages.owned.without(&still_there.without(&twin.due).intersection(&pages.unwritten));
        (twin.owned, twin.present) = (pages.owned, still_there);
        if has_same_files
            && twin.map == map
            && twin.landmarks == self.landmarks
            && dropped.is_empty()
        {
            return Ok(None);
        }
        (twin.map, twin.landmarks) = (map.clone(), self.landmarks.clone());
        let mut warm = Ranges::default();
        for range in map.ranges(|it| protects && it.file.is_some()).without(&kept).iter() {
            self.pagemap.list_used(&range, &mut warm).ok();
        }
        Ok(Some(Layout { map, landmarks: self.landmarks.clone(), kept, dropped, warm }))
    }

    /// Those of the last survey, each with its inode.
    pub(super) fn segments(&self) -> impl Iterator<Item = (u64, &Area)> {
        self.twin.map.areas.iter().filter_map(|it| Some((it.segment()?, it)))
    }

    pub(super) fn add_due(&mut self, pages: &Ranges) {
        let mut all = Vec::from_iter(self.twin.due.iter().chain(pages.iter()));
        all.sort_by_key(|it| it.start);
        self.twin.due = all.into_iter().collect();
    }

    /// Each of them must then be `read`, in order.
    pub fn take_due(&mut self) -> Ranges {
        std::mem::take(&mut self.twin.due)
    }

    /// Returns those that it could read, which are at the start of `bytes`. The others are due again.
    pub fn read(&mut self, pages: &Ranges, mut bytes: &mut [u8]) -> Ranges {
        let mut read = Ranges::default();
        for Range { mut start, end } in pages.iter() {
            while start < end {
                let room = &mut bytes[..size(&(start..end)) as usize];
                let count = self.memory.read_at(room, start).unwrap_or(0);
                let next = start + PAGE.max(count as u64);
                if count > 0 { &mut read } else { &mut self.twin.due }.push(start..next);
                (start, bytes) = (next, &mut bytes[count..]);
            }
        }
        read
    }

    /// The same, with one call and one copy, which takes no page that the program may not read.
    pub fn read_held(&mut self, pages: &Ranges, bytes: &mut [u8]) -> Ranges {
        match self.process.gather(pages.iter(), &mut bytes[..(pages.pages() * PAGE) as usize]) {
            Ok(()) => pages.clone(),
            Err(_) => self.read(pages, bytes),
        }
    }

    fn present_map(&self) -> io::Result<Map> {
        Map::read(self.process, false).map(|it| it.with_flags_from(&self.twin.map))
    }

    fn untracked(&self, map: &Map) -> Ranges {
        map.ranges(|it| it.can_be_tracked() && !self.pagemap.is_tracked(&it.range))
    }

    /// When `mremap` joins an area to a tracked one, the kernel stops tracking both, but leaves the marks on the
    /// pages of the latter. No write removes those, so they must go as it is registered again.
    fn cover(&self, map: &Map) -> io::Result<()> {
        let Some(tracker) = &self.tracker else { return Ok(()) };
        let untracked = self.untracked(map);
        tracker.cover(map);
        for range in untracked.iter() {
            self.pagemap.marked(&range)?.iter().for_each(|it| tracker.unmark(&it));
        }
        Ok(())
    }

    fn look(&mut self, protects: bool) -> io::Result<(Map, Pages)> {
        let has_same_code =
            std::mem::take(&mut self.has_same_code) && self.knows_flags() && !protects;
        let flagged = (!self.knows_flags()).then(|| Map::read(self.process, true)).transpose()?;
        flagged.iter().for_each(|it| self.flags = Flags::JustRead(it.ranges(Area::is_unusual)));
        let earlier = flagged.as_ref().unwrap_or(&self.twin.map);
        let list = || Map::read(self.process, false).map(|it| it.with_flags_from(earlier));
        if protects && !self.has_protected {
            // New areas may join old ones as they are registered, so the list is read again.
            self.cover(&list()?)?;
            self.has_protected = true;
        }
        let map = list()?;
        if map.vdso.is_empty() {
            return Err(io::Error::other("it has no vDSO"));
        }
        let mut pages = Pages::default();
        for area in map.areas.iter().filter(|it| !it.is_shared()) {
            if has_same_code && area.file.is_some() && !area.is_writable() {
                for range in self.twin.owned.within(&area.range) {
                    pages.owned.push(range.clone());
                    pages.unwritten.push(range);
                }
                continue;
            }
            match self.tracker {
                Some(_) => {
                    self.pagemap.scan(&area.range, area.file.is_some(), protects, &mut pages)
                }
                None => self.pagemap.list(&area.range, &mut pages),
            }?;
        }
        Ok((map, pages))
    }
}
