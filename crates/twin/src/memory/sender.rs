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
use crate::trace::Thread;
use crate::witness::Heard;
use crate::{Injector, Original, OwnFiles};

pub(crate) struct Sender {
    process: Thread,
    /// These two were opened in a stop. Unlike the pid, they cannot come to mean a set-user-ID program.
    memory: File,
    pagemap: Pagemap,
    tracker: Option<Tracker>,
    own_files: Option<OwnFiles>,
    landmarks: Landmarks,
    flags: Flags,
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
    /// The processes must be held.
    pub fn new_all(
        processes: &[Injector],
        tracks: bool,
        own_files: Option<&OwnFiles>,
    ) -> io::Result<Vec<Self>> {
        let mut trackers = Tracker::attach_all(if tracks { processes } else { &[] })?.into_iter();
        let new = |(&Injector { thread: process, .. }, landmarks)| {
            Ok(Self {
                process,
                memory: File::open(format!("/proc/{}/mem", process.0))?,
                pagemap: Pagemap::open(process)?,
                tracker: trackers.next(),
                own_files: own_files.cloned(),
                landmarks,
                flags: Flags::Unknown,
                twin: Copy::default(),
            })
        };
        processes.iter().zip(Landmarks::read_all(processes)?).map(new).collect()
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
            // Whoever was reading its memory during an `execve` keeps `is_gone` from noticing. The tracker then
            // reaches no area of the new program, so all its pages count as written.
            self.memory = File::open(format!("/proc/{}/mem", self.process.0))?;
            self.pagemap = Pagemap::open(self.process)?;
        }
        let heap = self.landmarks.heap();
        if heard.is_anything_possible || heard.has_moved_break {
            self.landmarks = original.inject_all(&[self.process], Landmarks::read_all)?.remove(0);
        }
        let is_untouched = |unusual: &Ranges| {
            let mut touched = heard.unmapped.iter().chain(heard.has_moved_break.then_some(&heap));
            !heard.is_anything_possible && touched.all(|it| unusual.within(it).next().is_none())
        };
        self.flags = match std::mem::replace(&mut self.flags, Flags::Unknown) {
            Flags::JustRead(_) if heard.has_moved_area => Flags::Unknown,
            // It may now write a file that it could only read, which the caller must get to judge.
            _ if heard.has_changed_access
                && self.twin.map.areas.iter().any(Area::may_write_file) =>
            {
                Flags::Unknown
            }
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

    /// Whether `cover` has anything to do.
    pub fn has_uncovered_area(&self) -> bool {
        let mut both = self.tracker.iter().flat_map(|it| Some((it, self.present_map().ok()?)));
        both.any(|(tracker, map)| !tracker.uncovered(&map, &self.pagemap).is_empty())
    }

    /// Has the writes to its new areas tracked too. It must be held. The next survey meets any error again.
    pub fn cover(&mut self) {
        if let (Ok(map), Some(tracker)) = (self.present_map(), &mut self.tracker) {
            tracker.cover(&map, &self.pagemap);
        }
    }

    /// Works out which pages are due, and returns what the twin must do before it gets them, if anything. Only
    /// if the process is held, and this `protects` nothing, is that sure to be all.
    /// An error may only mean that the process has just ended, if it is not held.
    pub fn survey(&mut self, protects: bool) -> io::Result<Option<Layout>> {
        // A file may have been replaced by one with the same inode, which the twin must check.
        let has_same_files = self.knows_flags();
        let (map, pages) = self.look(protects).inspect_err(|_| {
            self.flags = Flags::Unknown;
            (self.twin.due, self.twin.present) = (self.twin.owned.clone(), self.twin.owned.clone());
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
        self.read_map(false).map(|it| it.with_flags_from(&self.twin.map))
    }

    fn read_map(&self, with_flags: bool) -> io::Result<Map> {
        Map::read(self.process, with_flags)?.located(self.own_files.as_ref())
    }

    fn look(&mut self, protects: bool) -> io::Result<(Map, Pages)> {
        let flagged = (!self.knows_flags()).then(|| self.read_map(true)).transpose()?;
        flagged.iter().for_each(|it| self.flags = Flags::JustRead(it.ranges(Area::is_unusual)));
        let earlier = flagged.as_ref().unwrap_or(&self.twin.map);
        let map = self.read_map(false)?.with_flags_from(earlier);
        self.tracker.iter_mut().try_for_each(|it| it.wipe(&self.pagemap))?;
        if map.vdso.is_empty() {
            return Err(io::Error::other("it has no vDSO"));
        }
        let mut pages = Pages::default();
        let are_alike = |one: &Area, next: &Area| {
            one.range.end == next.range.start
                && (one.file.is_some(), one.is_shared()) == (next.file.is_some(), next.is_shared())
        };
        for areas in map.areas.chunk_by(are_alike).filter(|it| !it[0].is_shared()) {
            let (range, has_file) = (runs::span(areas), areas[0].file.is_some());
            match self.tracker {
                Some(_) => self.pagemap.scan(&range, has_file, protects, &mut pages),
                None => self.pagemap.list(&range, has_file, &mut pages),
            }?;
        }
        Ok((map, pages))
    }
}
