//! The node's view of the memory of one ring. A program that writes nonsense there spoils only its own output.

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;

use driftline_node::program::{Context, Lookout};
use memmap2::{MmapOptions, MmapRaw};

use super::turn::COMMITTED;
use crate::supervisor::preload::layout::ring::*;

/// Its counts are of the bytes that all of the stage's rings have had.
pub(super) struct RingMemory {
    area: Rc<Area>,
    /// The thread that has asked for it.
    pub owner: i32,
    /// The count at which it began.
    base: u64,
    collected: u64,
    is_open: bool,
    /// It will never be open again.
    pub is_detached: bool,
}

struct Area {
    map: MmapRaw,
    /// The daemon has it among its lookouts.
    is_watched: Cell<bool>,
    /// Any other count in its head is news. There is none while a receipt will bring the node back anyway.
    seen: Cell<Option<u64>>,
}

impl Area {
    fn head(&self) -> &Head {
        // SAFETY: the warden has sealed the memory against shrinking, and any bits are a `Head`.
        unsafe { &*self.map.as_ptr().cast() }
    }

    fn count(&self) -> u64 {
        self.head().word.0.load(SeqCst) & COUNT
    }
}

impl Lookout for Area {
    fn take_news(&self) -> bool {
        self.seen.get().is_some_and(|it| it != self.count()) && self.seen.take().is_some()
    }

    fn leave(&self) {
        self.is_watched.set(false);
        self.head().is_awake.0.store(0, SeqCst);
        self.head().wants_bell.0.store(self.seen.get().is_some().into(), SeqCst);
    }
}

impl RingMemory {
    pub fn map(file: &OwnedFd, owner: i32) -> Option<Self> {
        let map = MmapOptions::new().len(AREA_BYTES).map_raw(file).ok()?;
        let area = Rc::new(Area { map, is_watched: Cell::new(false), seen: Cell::new(None) });
        Some(Self { area, owner, base: 0, collected: 0, is_open: false, is_detached: false })
    }

    pub fn attach(&mut self, base: u64) {
        (self.base, self.collected) = (base, base);
        self.head().word.0.store(ATTACHED, SeqCst);
    }

    /// How much is committed, unless it is closed, and `close` has said that.
    pub fn look(&self) -> Option<u64> {
        self.is_open.then(|| self.count(self.head().word.0.load(SeqCst)))
    }

    /// A commit that comes after this fails. Returns what `look` would have.
    pub fn close(&mut self, for_good: bool) -> Option<u64> {
        self.is_detached |= for_good;
        let kept = if self.is_detached { COUNT } else { COUNT | ATTACHED };
        let word = self.head().word.0.fetch_and(kept, SeqCst);
        std::mem::take(&mut self.is_open).then(|| self.count(word))
    }

    pub fn open_up_to(&mut self, credit: u64) {
        let limit = credit.min(self.collected + BYTES as u64).saturating_sub(self.base);
        self.head().limit.0.store(limit, SeqCst);
        if !self.is_detached && !std::mem::replace(&mut self.is_open, true) {
            self.head().word.0.fetch_or(OPEN, SeqCst);
        }
    }

    /// Whether any commit that comes after this is to bring the stage a turn.
    pub fn await_commit(&self, cx: &mut Context, is_wanted: bool) {
        self.area.seen.set(is_wanted.then(|| self.area.count()));
        if !self.area.is_watched.replace(true) {
            self.head().wants_bell.0.store(0, SeqCst);
            self.head().is_awake.0.store(1, SeqCst);
            cx.look_out(COMMITTED, Rc::<Area>::downgrade(&self.area));
        }
    }

    /// Whether a write that waits has ended at this count.
    pub fn is_awaited(&self, count: u64) -> bool {
        self.head().awaited.0.load(SeqCst) == count.wrapping_sub(self.base)
    }

    pub fn show(&self, done: u64, has_failed: bool) {
        self.head().has_failed.0.store(has_failed.into(), SeqCst);
        self.head().done.0.store(done.saturating_sub(self.base), SeqCst);
    }

    /// Appends the bytes up to a count that this has returned.
    pub fn collect(&mut self, end: u64, into: &mut Vec<u8>) {
        let (at, size) =
            ((self.collected - self.base) as usize % BYTES, (end - self.collected) as usize);
        let first = size.min(BYTES - at);
        assert!(size <= BYTES);
        into.reserve(size);
        // SAFETY: both parts are inside the ring, and there is room for them.
        unsafe {
            let (from, to) = (self.area.map.as_ptr().add(HEAD_BYTES), into.as_mut_ptr_range().end);
            to.copy_from_nonoverlapping(from.add(at), first);
            to.add(first).copy_from_nonoverlapping(from, size - first);
            into.set_len(into.len() + size);
        }
        self.collected = end;
    }

    fn count(&self, word: u64) -> u64 {
        self.base.saturating_add(word & COUNT).min(self.collected + BYTES as u64)
    }

    fn head(&self) -> &Head {
        self.area.head()
    }
}
