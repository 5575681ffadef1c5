//! The system's allocator, with a few shelves of freed blocks in front of it for the daemon's loop.
//!
//! `malloc` finds the next free block by reading the last, and `free` reads the size that lies before a block. After
//! a sleep each of those reads misses the cache, and a write makes a dozen allocations. A shelf lists its blocks in
//! one line of its own, so neither call has to touch them. `journal/what-a-cold-turn-costs.md` has the gain.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr;

use crate::prefetch;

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

thread_local!(static OWN: Cell<Option<&'static [Shelf; SHELVES]>> = const { Cell::new(None) });

impl Recycler {
    /// Gives this thread its shelves. They hold 16 KiB at most, and are never freed.
    pub fn start() {
        OWN.set(OWN.get().or_else(|| Some(Box::leak(Box::default()))));
    }

    /// Begins to load this thread's shelves.
    pub fn prefetch() {
        OWN.get().inspect(|&shelves| prefetch(shelves));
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

// SAFETY: whatever fits a shelf is taken from the system and given back with that shelf's layout, on every thread, so
// its blocks can stand in for each other. A block on a shelf has been freed, and leaves the shelf as it is handed out.
unsafe impl GlobalAlloc for Recycler {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let number = shelf_for(layout);
        if let Some((shelves, number)) = OWN.get().zip(number)
            && let Shelf { len, blocks } = &shelves[number]
            && let Some(last) = len.get().checked_sub(1)
        {
            len.set(last);
            return blocks[last].get();
        }
        // SAFETY: neither layout is empty.
        unsafe { System.alloc(number.map_or(layout, block_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let number = shelf_for(layout);
        if let Some((shelves, number)) = OWN.get().zip(number)
            && let Shelf { len, blocks } = &shelves[number]
            && let Some(place) = blocks.get(len.get())
        {
            len.update(|len| len + 1);
            return place.set(block);
        }
        // SAFETY: the system has given it with this layout.
        unsafe { System.dealloc(block, number.map_or(layout, block_layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: our caller makes the same promises, and only the new block is written.
        unsafe {
            if shelf_for(layout).is_none() {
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

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Recycler = Recycler;

    #[test]
    fn blocks_keep_their_bytes_while_they_grow_shrink_and_change_threads() {
        let mut vectors = vec![Vec::<u8>::new(); 64];
        for round in 0..20_u64 {
            let churn = || {
                (round % 2 == 0).then(Recycler::start);
                for step in 0..5_000 {
                    let draw = xxh3_64(&(round << 32 | step).to_le_bytes()) as usize;
                    let (at, length) = (draw % vectors.len(), (draw >> 8) % 400);
                    let vector = &mut vectors[at];
                    assert!(vector.iter().all(|&byte| byte == at as u8));
                    if draw >> 20 & 3 == 0 {
                        *vector = vec![0; length];
                        assert!(vector.iter().all(|&byte| byte == 0));
                        vector.clear();
                    }
                    vector.resize(length, at as u8);
                    vector.shrink_to_fit();
                }
            };
            std::thread::scope(|scope| scope.spawn(churn).join().unwrap());
        }
    }

    #[test]
    fn a_freed_block_is_shelved_unless_it_is_large_or_strictly_aligned() {
        Recycler::start();
        let shelved = || OWN.get().unwrap().iter().map(|it| it.len.get()).sum::<usize>();
        let small = Box::new([1_u8; 100]);
        let (address, before) = (small.as_ptr(), shelved());
        drop(std::hint::black_box(small));
        assert_eq!(shelved(), before + 1);
        assert_eq!(Box::leak(Box::new([2_u8; 104])).as_ptr(), address);

        let aligned = std::hint::black_box(Box::<Shelf>::default());
        assert!(ptr::from_ref(&*aligned).is_aligned());
        drop((aligned, std::hint::black_box(vec![1_u8; 1_000])));
        assert_eq!(shelved(), before);
    }
}
