//! The node's view of the memory of one ring. A program that writes nonsense there spoils only its own output.

use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;

use memmap2::{MmapOptions, MmapRaw};

use crate::supervisor::preload::layout::ring::*;

/// Its counts are of the bytes that all of the stage's rings have had.
pub(super) struct RingMemory {
    area: MmapRaw,
    /// The thread that has asked for it.
    pub owner: i32,
    /// The count at which it began.
    base: u64,
    collected: u64,
    is_open: bool,
    /// It will never be open again.
    pub is_detached: bool,
}

impl RingMemory {
    pub fn map(file: &OwnedFd, owner: i32) -> Option<Self> {
        let area = MmapOptions::new().len(AREA_BYTES).map_raw(file).ok()?;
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

    pub fn want_bell(&self, is_wanted: bool) {
        self.head().wants_bell.0.store(is_wanted.into(), SeqCst);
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
            let (from, to) = (self.area.as_ptr().add(HEAD_BYTES), into.as_mut_ptr_range().end);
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
        // SAFETY: the memory cannot shrink, and any bits are a `Head`.
        unsafe { &*self.area.as_ptr().cast() }
    }
}
