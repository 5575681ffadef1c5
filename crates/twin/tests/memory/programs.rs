//! Programs that run for ever, and panic if their memory is not as they left it.

#![expect(
    clippy::undocumented_unsafe_blocks,
    reason = "each touches only what it has mapped itself"
)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use libc::*;

/// The name of each test, its program, and how often that is moved.
pub const ALL: [(&str, fn(), u32); 11] = [
    ("mappings_that_change_at_random_are_carried", churn, 40),
    ("the_parts_of_a_split_mapping_join_again", rejoin, 20),
    ("writes_are_carried_after_mremap_has_joined_a_neighbour", adjoin, 20),
    ("so_they_are_if_that_was_in_a_move_that_was_called_off", adjoin, 20),
    ("a_constant_page_is_carried_from_wherever_it_is", keep_constant, 6),
    ("pages_that_a_direct_read_fills_are_carried", read_directly, 24),
    ("a_program_that_writes_faster_than_the_copy_moves", scribble, 3),
    ("a_stack_and_a_heap_grow_across_moves", grow, 20),
    ("no_stack_grows_when_a_twins_command_line_is_read", keep_constant, 2),
    ("a_32_bit_call_is_not_taken_for_a_harmless_one", advise_by_interrupt, 20),
    ("known_issue_a_mapping_made_during_a_move_does_not_join_an_older_one", overlay, 1000),
];

const MAP_32BIT: i32 = 0x40;
const PAGE: usize = 4096;
const WRITABLE: i32 = PROT_READ | PROT_WRITE;

/// A mapping, and what the first word of each of its pages must be.
struct Block {
    start: *mut c_void,
    words: Vec<u64>,
    /// The same for pages that it does not own.
    in_file: Vec<u64>,
}

impl Block {
    fn new(pages: usize, flags: i32) -> Self {
        let flags = flags | MAP_PRIVATE | MAP_ANONYMOUS;
        let start = unsafe { mmap(std::ptr::null_mut(), pages * PAGE, WRITABLE, flags, -1, 0) };
        Self { start, words: vec![0; pages], in_file: Vec::new() }
    }

    fn of(file: &File, pages: usize) -> Self {
        let word = |page| {
            let mut bytes = [0; 8];
            file.read_exact_at(&mut bytes, (page * PAGE) as u64).unwrap();
            u64::from_ne_bytes(bytes)
        };
        let (words, file) = (Vec::from_iter((0..pages).map(word)), file.as_raw_fd());
        let start =
            unsafe { mmap(std::ptr::null_mut(), pages * PAGE, WRITABLE, MAP_PRIVATE, file, 0) };
        Self { start, in_file: words.clone(), words }
    }

    fn size(&self) -> usize {
        self.words.len() * PAGE
    }

    fn page(&self, page: usize) -> *mut c_void {
        self.start.wrapping_add(page * PAGE)
    }

    fn write(&mut self, page: usize, word: u64) {
        self.words[page] = word;
        unsafe { self.page(page).cast::<u64>().write_volatile(word) };
    }

    fn protect(&self, page: usize, access: i32) {
        assert_eq!(unsafe { mprotect(self.page(page), PAGE, access) }, 0);
    }

    /// Leaves all of it writable.
    fn check(&self) {
        assert_eq!(unsafe { mprotect(self.start, self.size(), WRITABLE) }, 0);
        for (page, &word) in self.words.iter().enumerate() {
            assert_eq!(unsafe { self.page(page).cast::<u64>().read_volatile() }, word);
        }
    }

    fn resize(&mut self, pages: usize) -> bool {
        let start = unsafe { mremap(self.start, self.size(), pages * PAGE, MREMAP_MAYMOVE) };
        if start != MAP_FAILED {
            self.start = start;
            self.words.resize(pages, 0);
        }
        start != MAP_FAILED
    }

    fn discard_from(&mut self, first: usize) {
        assert_eq!(
            unsafe { madvise(self.page(first), self.size() - first * PAGE, MADV_DONTNEED) },
            0
        );
        for page in first..self.words.len() {
            self.words[page] = self.in_file.get(page).copied().unwrap_or(0);
        }
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        unsafe { munmap(self.start, self.size()) };
    }
}

fn churn() {
    let (mut random, file) = (fastrand::Rng::with_seed(1), File::open("/proc/self/exe").unwrap());
    let mut blocks = Vec::from_iter((0..24).map(|_| Block::new(1, 0)));
    for step in 1.. {
        let block = &mut blocks[random.usize(..24)];
        let most = if random.u8(..20) == 0 { 1100 } else { 16 };
        let (pages, page) = (random.usize(1..most), random.usize(..block.words.len()));
        // Without those calls, a move works the flags out and does not read them.
        let is_wild = step / 2000 % 2 == 0;
        block.check();
        match random.u8(..16) {
            0 => *block = Block::new(pages, 0),
            1 if is_wild => *block = Block::of(&file, 4),
            2 if is_wild => {
                *block = Block::new(pages, [MAP_NORESERVE, MAP_STACK][random.usize(..2)])
            }
            3 if is_wild => {
                let advice =
                    [MADV_DONTDUMP, MADV_DODUMP, MADV_DONTFORK, MADV_WIPEONFORK, MADV_HUGEPAGE];
                unsafe { madvise(block.start, block.size(), random.choice(advice).unwrap()) };
            }
            // This fails if its pieces have joined different neighbours, as also happens without a move.
            4 if block.in_file.is_empty() => _ = block.resize(pages),
            5 => block.discard_from(page),
            6 => block.protect(page, [PROT_NONE, PROT_READ][random.usize(..2)]),
            7 => std::thread::sleep(Duration::from_micros(200)),
            _ => block.write(page, step),
        }
    }
}

fn rejoin() {
    for step in 1.. {
        // No neighbour has this flag.
        let mut block = Block::new(3, MAP_NORESERVE);
        block.write(0, step);
        block.write(2, step);
        block.protect(1, PROT_READ);
        (0..20).for_each(|_| std::thread::sleep(Duration::from_millis(1)));
        block.check();
        assert!(block.resize(6), "it is still in pieces");
    }
}

/// Once a page fault shows that its block is protected, it joins a page to that, and then lets the move be.
fn adjoin() {
    const PAGES: usize = 2048;
    let (mut block, mut rest) = (Block::new(PAGES + 1, 0), 0_u32);
    // Far from the others, and never written, so that it can join any area.
    let mut spare = Block::new(1, MAP_32BIT);
    (0..PAGES).for_each(|page| block.write(page, 1));
    for step in 2.. {
        std::thread::sleep(Duration::from_millis(1));
        let before = faults();
        block.write(0, step);
        rest = rest.saturating_sub(1);
        if faults() > before && rest == 0 {
            let (flags, place) = (MREMAP_MAYMOVE | MREMAP_FIXED, block.page(PAGES));
            assert_eq!(unsafe { mremap(spare.start, PAGE, PAGE, flags, place) }, place);
            drop(spare);
            (spare, rest) = (Block::new(1, MAP_32BIT), 30);
        }
        (0..PAGES / 10).for_each(|page| block.write(page, step));
    }
}

/// Like a library's table of addresses, the page is a file's that was changed and is now read-only.
fn keep_constant() {
    let (file, flags) = (File::open("/proc/self/exe").unwrap(), MAP_PRIVATE | MAP_FIXED);
    let start = unsafe { mmap(0xf000 as _, PAGE, WRITABLE, flags, file.as_raw_fd(), 0) };
    assert_ne!(start, MAP_FAILED);
    let mut block = Block { start, words: vec![0], in_file: Vec::new() };
    block.write(0, 7);
    block.protect(0, PROT_READ);
    loop {
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn faults() -> i64 {
    unsafe {
        let mut usage = std::mem::zeroed();
        getrusage(RUSAGE_SELF, &raw mut usage);
        usage.ru_minflt
    }
}

fn overlay() {
    loop {
        let mut block = Block::new(2, MAP_NORESERVE);
        block.write(0, 1);
        std::thread::sleep(Duration::from_millis(1));
        let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED;
        unsafe { mmap(block.page(1), PAGE, WRITABLE, flags, -1, 0) };
        assert!(block.resize(4), "it is in two pieces");
    }
}

/// It fills its block from the end, so that a copy from the start meets the read. And it rests once its page faults
/// show that it was protected during a read, as the next one would have all those pages sent again.
fn read_directly() {
    const PAGES: usize = 2048;
    let path = concat!(env!("CARGO_TARGET_TMPDIR"), "/read-directly");
    std::fs::write(path, [1, 2].map(|part| vec![part; PAGES * PAGE]).concat()).unwrap();
    let (file, mut block) = (File::open(path).unwrap(), Block::new(PAGES, 0));
    rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT).unwrap();
    for part in [1, 2].into_iter().cycle() {
        let before = faults();
        let bytes = unsafe { std::slice::from_raw_parts_mut(block.start.cast(), block.size()) };
        let mut pieces = Vec::from_iter(bytes.rchunks_mut(8 * PAGE).map(std::io::IoSliceMut::new));
        let offset = u64::from(part - 1) * block.size() as u64;
        assert_eq!(rustix::io::preadv(&file, &mut pieces, offset), Ok(block.size()));
        block.words.fill(u64::from_ne_bytes([part; 8]));
        if (1..PAGES as i64).contains(&(faults() - before)) {
            (0..40).for_each(|_| std::thread::sleep(Duration::from_millis(1)));
        }
        block.check();
    }
}

/// As a 64-bit call, this `madvise` would be a `restart_syscall`.
fn advise_by_interrupt() {
    let block = Block::new(1, MAP_32BIT);
    for advice in [MADV_DONTDUMP, MADV_DODUMP].into_iter().cycle() {
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!("xchg rbx, rsi; int 0x80; xchg rbx, rsi", inout("eax") 219 => _, in("rsi") block.start, in("rcx") PAGE, in("edx") advice);
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn scribble() {
    let mut block = Block::new(8192, 0);
    for step in 1.. {
        (0..block.words.len()).for_each(|page| block.write(page, step));
        block.check();
    }
}

fn grow() {
    fn descend(depth: usize) {
        let (frame, page) =
            (std::hint::black_box([depth; PAGE / 8]), unsafe { sbrk(PAGE as isize) });
        unsafe { page.cast::<usize>().write_unaligned(depth) };
        std::thread::sleep(Duration::from_millis(1));
        if depth < 400 {
            descend(depth + 1);
        }
        assert_eq!(unsafe { page.cast::<usize>().read_unaligned() }, depth);
        assert_eq!(std::hint::black_box(&frame), &[depth; PAGE / 8]);
        unsafe { brk(page) };
    }
    loop {
        descend(0);
    }
}
