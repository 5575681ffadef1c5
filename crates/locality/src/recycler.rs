//! The system's allocator, with a few shelves of freed blocks in front of it for the daemon's loop.
//!
//! `malloc` finds the next free block by reading the last, and `free` reads the size that lies before a block. After
//! a sleep each of those reads misses the cache, and a write makes a dozen allocations. A shelf lists its blocks in
//! one line of its own, so they can all be prefetched, and neither call has to touch them.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::{self, null_mut};

use crate::{prefetch, prefetch_bytes};

/// The sizes of blocks differ by this much, as glibc's do, so rounding up to them costs no memory.
const STEP_BYTES: usize = 16;
const SMALLEST_BYTES: usize = 24;
const SHELVES: usize = 16;
/// With their count, so many fill a line of the cache.
const BLOCKS: usize = 7;

/// A global allocator. It differs from the system's only on the threads that have called [`Recycler::start`].
pub struct Recycler;

#[derive(Default)]
#[repr(align(64))]
struct Shelf {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; BLOCKS],
}

#[derive(Default)]
struct Shelves { small: [Shelf; SHELVES], large: [Cell<(*mut u8, usize)>; 4] }

thread_local!(static OWN: Cell<Option<&'static Shelves>> = const { Cell::new(None) });

impl Recycler {
    /// Gives this thread its shelves. They hold 16 KiB at most, and are never freed.
    pub fn start() {
        OWN.set(OWN.get().or_else(|| Some(Box::leak(Box::default()))));
    }

    /// Begins to load the blocks that this thread will be given next.
    pub fn prefetch() {
        let Some(shelves) = OWN.get() else { return };
        if crate::x(1) { prefetch(shelves); }
    }
    pub fn prefetch_blocks() {
        let Some(shelves) = OWN.get() else { return };
        if !crate::x(2) { return }
        for (number, Shelf { len, blocks }) in shelves.small.iter().enumerate() {
            let block = blocks[len.get().saturating_sub(1).min(BLOCKS - 1)].get();
            if number < 7 { prefetch_bytes(block, 1); prefetch_bytes(block.wrapping_add(block_layout(number).size() - 1), 1); }
        }
    }
}

#[inline]
fn shelf_for(layout: Layout) -> Option<usize> {
    let number = layout.size().saturating_sub(SMALLEST_BYTES).div_ceil(STEP_BYTES);
    (number < SHELVES && layout.align() <= STEP_BYTES).then_some(number)
}

#[inline]
fn block_layout(shelf: usize) -> Layout {
    Layout::from_size_align(SMALLEST_BYTES + shelf * STEP_BYTES, STEP_BYTES).expect("it is small")
}
fn is_large(l: Layout) -> bool { l.align() <= 16 && (265..17000).contains(&l.size()) && crate::x(4) }

// SAFETY: whatever fits a shelf is taken from the system and given back with that shelf's layout, on every thread, so
// its blocks can stand in for each other. A block on a shelf has been freed, and leaves the shelf as it is handed out.
unsafe impl GlobalAlloc for Recycler {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let number = shelf_for(layout);
        if let Some((shelves, number)) = OWN.get().filter(|_| crate::x(1)).zip(number)
            && let Shelf { len, blocks } = &shelves.small[number]
            && let Some(last) = len.get().checked_sub(1)
        {
            len.set(last);
            return blocks[last].get();
        }
        if let Some(s) = OWN.get() && is_large(layout) && let Some(at) = s.large.iter().position(|it| (layout.size()..layout.size() + layout.size()/8).contains(&it.get().1)) {
            let p = s.large[at].get().0;
            for i in at..3 { s.large[i].set(s.large[i+1].get()) }
            s.large[3].set((null_mut(), 0));
            return p;
        }
        // SAFETY: neither layout is empty.
        unsafe { System.alloc(number.map_or(layout, block_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, mut block: *mut u8, layout: Layout) {
        let number = shelf_for(layout);
        if let Some((shelves, number)) = OWN.get().filter(|_| crate::x(1)).zip(number)
            && let Shelf { len, blocks } = &shelves.small[number]
            && let Some(place) = blocks.get(len.get())
        {
            len.update(|len| len + 1);
            return place.set(block);
        }
        if let Some(s) = OWN.get() && is_large(layout) {
            let mut it = (block, layout.size());
            for p in &s.large { it = p.replace(it) }
            if it.0.is_null() { return }
            block = it.0;
        }
        // SAFETY: the system has given it with this layout.
        unsafe { System.dealloc(block, number.map_or(layout, block_layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: our caller makes the same promises, and only the new block is written.
        unsafe {
            if shelf_for(layout).is_none() && !is_large(layout) {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: our caller promises that the new layout is valid, and that it owns the block. Both blocks hold
        // the bytes that are copied.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (shelf_for(old), shelf_for(new)) {
                (None, None) => System.realloc(block, old, size),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, old.size().min(size));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}
