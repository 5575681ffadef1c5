//! Following a held thread's calls outwards, by the tables that compilers leave for exceptions.

use std::collections::BTreeMap;
use std::fs;

use gimli::{
    BaseAddresses, CfaRule, EhFrame, EhFrameHdr, NativeEndian, RegisterRule, UnwindContext,
    UnwindSection, X86_64,
};

use super::mapping::Mapping;
use driftline_twin::trace::Thread;

/// The sizes are the program's word.
const TABLE_BYTES_MAX: u64 = 256 << 20;
const PROGRAM_HEADER_BYTES: u64 = size_of::<libc::Elf64_Phdr>() as u64;

/// The registers of a function, as far as they lead to its caller.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub instruction: u64,
    pub stack: u64,
    pub base: u64,
}

pub(crate) enum Caller {
    Function(Place),
    /// The place is the one to which a handler returns, and its stack pointer is at the signal's `ucontext_t`.
    Signal,
}

pub(crate) struct Unwinder {
    thread: Thread,
    maps: Vec<u8>,
    /// By the address of each file's header.
    tables: BTreeMap<u64, Tables>,
    bytes_left: u64,
}

/// A file's `.eh_frame_hdr` and `.eh_frame`.
struct Tables {
    bases: BaseAddresses,
    index: Vec<u8>,
    entries: Vec<u8>,
}

impl Unwinder {
    pub fn new(thread: Thread) -> Self {
        let maps = fs::read(format!("/proc/{}/maps", thread.0)).unwrap_or_default();
        Self { thread, maps, tables: BTreeMap::new(), bytes_left: TABLE_BYTES_MAX }
    }

    /// `None` for code without such tables, or with unusual ones. A caller is always higher on the stack.
    pub fn caller_of(&mut self, place: Place) -> Option<Caller> {
        let thread = self.thread;
        let Tables { bases, index, entries } = self.tables_for(place.instruction)?;
        let index = EhFrameHdr::new(index, NativeEndian).parse(bases, 8).ok()?;
        let (entries, mut context) = (EhFrame::new(entries, NativeEndian), UnwindContext::new());
        let entry = (index.table()?)
            .fde_for_address(&entries, bases, place.instruction, EhFrame::cie_from_offset)
            .ok()?;
        if entry.is_signal_trampoline() {
            return Some(Caller::Signal);
        }
        let row =
            entry.unwind_info_for_address(&entries, bases, &mut context, place.instruction).ok()?;
        let CfaRule::RegisterAndOffset { register, offset } = *row.cfa() else { return None };
        let from = match register {
            X86_64::RSP => place.stack,
            X86_64::RBP => place.base,
            _ => return None,
        };
        let stack = from.checked_add_signed(offset).filter(|&it| it > place.stack)?;
        let saved = |register, unchanged| match row.register(register) {
            RegisterRule::Offset(at) => thread.words(stack.wrapping_add_signed(at)).map(|[it]| it),
            RegisterRule::Undefined | RegisterRule::SameValue => unchanged,
            _ => None,
        };
        // A call may be the last instruction of its function.
        let instruction = saved(X86_64::RA, None)?.checked_sub(1)?;
        let base = saved(X86_64::RBP, Some(place.base))?;
        Some(Caller::Function(Place { instruction, stack, base }))
    }

    fn tables_for(&mut self, instruction: u64) -> Option<&Tables> {
        let code = Mapping::all_in(&self.maps).find(|it| it.range.contains(&instruction))?;
        let earlier = Mapping::all_in(&self.maps).take_while(|it| it.range.start <= instruction);
        let header =
            earlier.filter(|it| it.offset == 0 && it.path == code.path).last()?.range.start;
        if !self.tables.contains_key(&header) {
            let tables = self.read_tables(header)?;
            self.tables.insert(header, tables);
        }
        self.tables.get(&header)
    }

    fn read_tables(&mut self, header: u64) -> Option<Tables> {
        let thread = self.thread;
        let [.., list, _, _, count] = thread.words::<8>(header)?;
        let segment = |kind| {
            (0..u64::from(count as u16))
                .map(|it| header.wrapping_add(list).wrapping_add(it * PROGRAM_HEADER_BYTES))
                .map_while(|it| thread.words::<5>(it))
                .find(|it| it[0] as u32 == kind)
        };
        let [_, _, linked_at, ..] = segment(libc::PT_LOAD)?;
        let [_, _, address, _, size] = segment(libc::PT_GNU_EH_FRAME)?;
        let address = header.wrapping_add(address).wrapping_sub(linked_at);
        let (index, bases) =
            (self.read(address, size)?, BaseAddresses::default().set_eh_frame_hdr(address));
        let parsed = EhFrameHdr::new(&index, NativeEndian).parse(&bases, 8).ok()?;
        let start = parsed.eh_frame_ptr().direct().ok()?;
        let end = Mapping::all_in(&self.maps).find(|it| it.range.contains(&start))?.range.end;
        let entries = self.read(start, end - start)?;
        Some(Tables { bases: bases.set_eh_frame(start), index, entries })
    }

    fn read(&mut self, address: u64, size: u64) -> Option<Vec<u8>> {
        self.bytes_left = self.bytes_left.checked_sub(size)?;
        self.thread.read(address, size as usize)
    }
}
