//! Counts each daemon's heap, by charging every allocation to the thread that makes or frees it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

#[derive(Default)]
pub struct Heap {
    now: AtomicIsize,
    peak: AtomicIsize,
}

thread_local!(static HEAP: Cell<Option<&'static Heap>> = const { Cell::new(None) });

impl Heap {
    pub fn new() -> &'static Self {
        Box::leak(Box::default())
    }

    pub fn count_this_thread(&'static self) {
        HEAP.set(Some(self));
    }

    pub fn now(&self) -> u64 {
        self.now.load(Relaxed).max(0) as u64
    }

    pub fn peak(&self) -> u64 {
        self.peak.load(Relaxed) as u64
    }
}

fn charge(bytes: isize) {
    if let Some(heap) = HEAP.get() {
        heap.peak.fetch_max(heap.now.fetch_add(bytes, Relaxed) + bytes, Relaxed);
    }
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        charge(layout.size() as isize);
        // SAFETY: our caller makes the same promises.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        charge(-(layout.size() as isize));
        // SAFETY: our caller makes the same promises.
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        charge(size as isize - layout.size() as isize);
        // SAFETY: our caller makes the same promises.
        unsafe { System.realloc(pointer, layout, size) }
    }
}
