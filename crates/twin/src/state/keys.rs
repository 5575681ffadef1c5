//! Protection keys, which CRIU drops. V8 takes one as it starts, and gives it to the code of WebAssembly.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Run, line, malformed, require};
use crate::args;
use crate::script::{Outcome, Script};
use crate::trace::Thread;

const ALL: Range<i32> = 1..16;
/// No program can map this address.
const NOWHERE: u64 = 1 << 62;
/// The number of a thread's rights among the parts that `XSAVE` writes, and where that has a bit for each part.
const RIGHTS_PART: usize = 9;
const PARTS_AT: usize = 512;

#[derive(Serialize, Deserialize)]
pub(super) struct Keys {
    allocated: Vec<i32>,
    /// Each with its access and its key.
    areas: Vec<(Range<u64>, i32, i32)>,
    /// What each thread of the process has allowed itself, in its register `PKRU`.
    rights: Vec<(Thread, [u8; 4])>,
}

/// Gives those that the process has allocated.
pub(super) fn ask(script: &mut Script) -> impl FnOnce(&Outcome) -> Vec<i32> + use<> {
    // The kernel looks for the mapping only if the key has been allocated.
    let probe = |key| (key, script.try_call(libc::SYS_pkey_mprotect, args![NOWHERE, 1, 0, key]));
    let probes = Vec::from_iter(ALL.map(probe));
    |done| {
        let found = probes.into_iter().filter(|it| done.result(it.1) == -i64::from(libc::ENOMEM));
        found.map(|it| it.0).collect()
    }
}

impl Keys {
    /// The threads are those of one held process.
    pub fn read(threads: &[Thread], allocated: Vec<i32>) -> io::Result<Self> {
        let (smaps, mut areas, mut head) = (threads[0].text("smaps"), Vec::new(), "");
        for text in smaps.lines() {
            if !text.starts_with(|it: char| it.is_ascii_uppercase()) {
                head = text;
            } else if let Ok(key @ 1..) = line(text, "ProtectionKey:").parse() {
                let (range, access) = crate::procfs::area(head).ok_or_else(malformed)?;
                // The kernel has a key of its own for memory that may only be executed.
                let is_programs = access != libc::PROT_EXEC as u64 || allocated.contains(&key);
                areas.extend(is_programs.then_some((range, access as i32, key)));
            }
        }
        let rights = threads.iter().map(|&it| Some((it, rights_of(it)?)));
        Ok(Self { allocated, areas, rights: rights.collect::<Option<_>>().ok_or_else(malformed)? })
    }

    /// The process must be held. The kernel gives the lowest key that is free, so it first takes them all.
    pub fn restore(&self, run: Run) -> io::Result<()> {
        const OTHERWISE: &str = "has protection keys, which the target cannot give it";
        let (first, mut script) = (self.rights.first().ok_or_else(malformed)?.0, Script::default());
        ALL.for_each(|_| _ = script.try_call(libc::SYS_pkey_alloc, args![0, 0]));
        let markings = Vec::from_iter(self.areas.iter().map(|&(ref range, access, key)| {
            let size = range.end.wrapping_sub(range.start);
            script.try_call(libc::SYS_pkey_mprotect, args![range.start, size, access, key])
        }));
        for key in ALL.filter(|it| !self.allocated.contains(it)) {
            script.try_call(libc::SYS_pkey_free, args![key]);
        }
        let (allocated, done) = (ask(&mut script), run(first, &script)?);
        let are_marked = markings.into_iter().all(|it| done.result(it) == 0);
        require(are_marked && allocated(&done) == self.allocated, first, OTHERWISE)?;
        self.rights.iter().try_for_each(|&(thread, rights)| {
            give_rights(thread, rights);
            require(rights_of(thread) == Some(rights), first, OTHERWISE)
        })
    }
}

fn rights_of(thread: Thread) -> Option<[u8; 4]> {
    rights_in(&mut thread.vector_registers()).copied()
}

fn give_rights(thread: Thread, rights: [u8; 4]) {
    let mut registers = thread.vector_registers();
    if let Some(place) = rights_in(&mut registers) {
        *place = rights;
        registers[PARTS_AT + RIGHTS_PART / 8] |= 1 << (RIGHTS_PART % 8);
        thread.set_vector_registers(&mut registers);
    }
}

/// `None` on a processor without keys.
fn rights_in(registers: &mut [u8]) -> Option<&mut [u8; 4]> {
    #[cfg(target_arch = "x86_64")]
    let place = std::arch::x86_64::__cpuid_count(13, RIGHTS_PART as u32).ebx as usize;
    #[cfg(not(target_arch = "x86_64"))]
    let place = 0;
    registers.get_mut(place..)?.first_chunk_mut().filter(|_| place > PARTS_AT)
}
