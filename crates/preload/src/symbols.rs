//! Looking a name up in the objects that the program has loaded.
//!
//! `dlsym` would do that, but it takes a lock and may allocate, so it would have to be asked for every
//! name at every start. This can wait for a function's first call, even if a signal handler makes that.

use core::ffi::{CStr, c_char};
use core::iter::successors;
use core::ops::Range;

use crate::system::PAGE_BYTES;

const AT_PHDR: usize = 3;
const AT_PHNUM: usize = 5;
const DT_PLTRELSZ: usize = 2;
const DT_HASH: usize = 4;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;
const DT_GNU_HASH: usize = 0x6fff_fef5;
const DT_VERSYM: usize = 0x6fff_fff0;
const PT_GNU_RELRO: u32 = 0x6474_e552;
const STT_GNU_IFUNC: u8 = 10;
/// Marks a version that is kept for old programs.
const HIDDEN: u16 = 0x8000;

/// The start of a `struct link_map`, which every loader keeps for debuggers.
#[repr(C)]
pub struct Object {
    pub base: usize,
    path: *const c_char,
    dynamic: *const [usize; 2],
    next: Option<&'static Object>,
}

#[repr(C)]
struct Rendezvous {
    version: i32,
    first: Option<&'static Object>,
}

#[repr(C)]
struct Symbol {
    name: u32,
    kind: u8,
    visibility: u8,
    section: u16,
    value: usize,
    size: usize,
}

#[repr(C)]
pub struct Relocation {
    pub offset: usize,
    pub kind: u32,
    symbol: u32,
    pub addend: usize,
}

#[repr(C)]
struct FileHeader {
    start: [u64; 4],
    segments_at: usize,
    middle: [u16; 8],
    segments: u16,
}

#[repr(C)]
struct Segment {
    kind: u32,
    offset: usize,
    address: usize,
    others: [usize; 2],
    size: usize,
    alignment: usize,
}

#[repr(C)]
struct Loaders {
    glibc: Option<&'static Rendezvous>,
    musl: Option<&'static &'static Rendezvous>,
}

// Stable Rust has no other way to refer to a symbol that may be missing.
core::arch::global_asm!(
    ".pushsection .data.rel.ro, \"aw\"",
    ".weak _r_debug, _dl_debug_addr",
    ".globl driftline_loaders",
    ".hidden driftline_loaders",
    ".balign 8",
    "driftline_loaders: .quad _r_debug, _dl_debug_addr",
    ".popsection",
);

unsafe extern "C" {
    safe static driftline_loaders: Loaders;
    safe static _DYNAMIC: [usize; 2];
    safe fn getauxval(kind: usize) -> usize;
}

/// In the order in which the loader searches them.
pub fn objects() -> impl Iterator<Item = &'static Object> {
    let loader = driftline_loaders.glibc.or(driftline_loaders.musl.copied());
    successors(loader.and_then(|it| it.first), |it| it.next)
}

pub fn is_under_musl() -> bool {
    driftline_loaders.glibc.is_none() && driftline_loaders.musl.is_some()
}

/// The first definition after this library's, but for so many that are `skipped`.
pub fn find_next(name: &[u8], skipped: usize) -> Option<usize> {
    let later = objects().skip_while(|it| !it.is_this_library()).skip(1);
    later.filter_map(|object| object.find(name)).nth(skipped)
}

impl Object {
    pub fn is_this_library(&self) -> bool {
        self.dynamic == &raw const _DYNAMIC
    }

    pub fn is_c_library(&self) -> bool {
        self.find(b"__libc_start_main").is_some()
    }

    /// The pages that the loader has made read-only after writing to them.
    pub fn sealed_pages(&self) -> Option<Range<usize>> {
        // SAFETY: a shared library is mapped with its headers, from its base on. Only the program can lack a base.
        let segments = unsafe {
            let (first, count) = match (self.base as *const FileHeader).as_ref() {
                Some(header) => (self.base + header.segments_at, header.segments.into()),
                None => (getauxval(AT_PHDR), getauxval(AT_PHNUM)),
            };
            core::slice::from_raw_parts(first as *const Segment, count)
        };
        let it = segments.iter().find(|it| it.kind == PT_GNU_RELRO)?;
        let page = |offset: usize| (self.base + offset) / PAGE_BYTES * PAGE_BYTES;
        Some(page(it.address)..page(it.address + it.size))
    }

    /// Those that have a symbol, each with its name and size.
    pub fn relocations(&self) -> impl Iterator<Item = (&Relocation, &[u8], usize)> {
        let list = |(table, size)| {
            let count = self.entry(size)? / size_of::<Relocation>();
            // SAFETY: the object says so.
            Some(unsafe { core::slice::from_raw_parts(self.table::<Relocation>(table)?, count) })
        };
        let all = [(DT_RELA, DT_RELASZ), (DT_JMPREL, DT_PLTRELSZ)].into_iter().filter_map(list);
        let tables = self.table::<Symbol>(DT_SYMTAB).zip(self.table::<c_char>(DT_STRTAB));
        all.flatten().filter(|it| it.symbol != 0).filter_map(move |it| {
            let (symbols, names) = tables?;
            // SAFETY: the index is from the object's own relocation.
            unsafe {
                let symbol = &*symbols.add(it.symbol as usize);
                Some((it, CStr::from_ptr(names.add(symbol.name as usize)).to_bytes(), symbol.size))
            }
        })
    }

    fn entry(&self, wanted: usize) -> Option<usize> {
        // SAFETY: the section ends with a tag of zero.
        let entries = (0..).map(|index| unsafe { *self.dynamic.add(index) });
        entries.take_while(|&[tag, _]| tag != 0).find(|&[tag, _]| tag == wanted).map(|it| it[1])
    }

    fn table<T>(&self, wanted: usize) -> Option<*const T> {
        let at = self.entry(wanted)?;
        // glibc has added the base to these, and musl has not.
        Some((if at < self.base { at + self.base } else { at }) as *const T)
    }

    /// The address of the default version, or else of an old one.
    pub fn find(&self, name: &[u8]) -> Option<usize> {
        let (symbols, names) = (self.table::<Symbol>(DT_SYMTAB)?, self.table::<c_char>(DT_STRTAB)?);
        let (versions, mut found) = (self.table::<u16>(DT_VERSYM), None);
        self.visit_candidates(name, &mut |index| {
            // SAFETY: the index is from the object's own hash table.
            unsafe {
                let symbol = &*symbols.add(index);
                if symbol.section != 0
                    && CStr::from_ptr(names.add(symbol.name as usize)).to_bytes() == name
                    && (found.is_none() || versions.is_none_or(|it| *it.add(index) & HIDDEN == 0))
                {
                    found = Some(symbol);
                }
            }
        });
        let address = self.base + found?.value;
        if found?.kind & 15 != STT_GNU_IFUNC {
            return Some(address);
        }
        // SAFETY: such a symbol is a function that chooses the real one.
        Some(unsafe { core::mem::transmute::<usize, extern "C" fn() -> usize>(address) }())
    }

    /// Gives the index of each symbol in the name's bucket, of whichever hash table the object has.
    fn visit_candidates(&self, name: &[u8], visit: &mut dyn FnMut(usize)) -> Option<()> {
        // SAFETY: each index below is one that the table's own numbers lead to.
        let word = |table: *const u32, index: usize| unsafe { *table.add(index) } as usize;
        let bytes = name.iter().map(|&byte| u32::from(byte));
        if let Some(table) = self.table(DT_GNU_HASH) {
            let hash = bytes.fold(5381_u32, |hash, byte| hash.wrapping_mul(33).wrapping_add(byte));
            let (count, skipped, buckets) =
                (word(table, 0), word(table, 1), 4 + 2 * word(table, 2));
            let first = word(table, buckets + (hash as usize).checked_rem(count)?);
            let has_more = |index: usize| word(table, buckets + count + index - skipped) & 1 == 0;
            successors((first != 0).then_some(first), |&it| has_more(it).then_some(it + 1))
                .for_each(visit);
        } else {
            let table = self.table(DT_HASH)?;
            let hash = bytes.fold(0_u32, |hash, byte| {
                let hash = (hash << 4).wrapping_add(byte);
                (hash ^ (hash >> 24 & 0xf0)) & 0x0fff_ffff
            });
            let count = word(table, 0);
            let first = word(table, 2 + (hash as usize).checked_rem(count)?);
            successors(Some(first), |&it| Some(word(table, 2 + count + it)))
                .take_while(|&it| it != 0)
                .for_each(visit);
        }
        Some(())
    }
}
