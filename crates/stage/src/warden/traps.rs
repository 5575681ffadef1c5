//! Lifting the trap of `preload/src/trap.rs` while a program is held, as it would catch a move's own calls.
//!
//! All that is needed to set it again stays in the program's memory, and so reaches the target with that.

use std::io;

use memchr::memmem::find;
use rustix::io::Errno;

use super::Warden;
use super::injection::Injector;
use super::trace::Thread;
use crate::preload::FILE_NAME;
use crate::preload::layout::{SET_DISPATCH, TRAP_MARK, Trap, dispatch};

/// The library catches both while its trap is set.
const SIGNALS: u64 = 1 << (libc::SIGSYS - 1) | 1 << (libc::SIGPROF - 1);
/// The library's initialized variables take far less.
const DATA_BYTES_MAX: u64 = 16 << 10;
/// Added to a selector that is put aside, so that zero can stand for none.
const LIFTED: u64 = 2;

impl Warden {
    pub(super) fn lift_traps(&mut self) -> io::Result<()> {
        self.change_traps(false, |injector, address, trap| {
            injector.thread.write(address, &[0, trap.selector | LIFTED]).ok_or(Errno::SRCH)?;
            injector.call(libc::SYS_prctl, &[SET_DISPATCH as u64]).map(drop)
        })
    }

    pub(super) fn reset_traps(&mut self) -> io::Result<()> {
        self.change_traps(true, |injector, address, trap| {
            if trap.mode != 0 {
                let arguments = dispatch(trap.exempt as usize, address as usize);
                injector.call(libc::SYS_prctl, &arguments.map(|it| it as u64))?;
            }
            injector.thread.write(address, &[trap.lifted_selector & !LIFTED, 0]).ok_or(Errno::SRCH)
        })
    }

    fn change_traps(
        &mut self,
        are_lifted: bool,
        change: impl Fn(&Injector, u64, Trap<u64>) -> Result<(), Errno>,
    ) -> io::Result<()> {
        for process in self.cell.processes()?.map(Thread) {
            let found = trap_of(process).filter(|it| (it.1.lifted_selector != 0) == are_lifted);
            if let Some((address, trap)) = found {
                // This fails for a process that has died, or in which no move may make calls either.
                self.threads.inject(process, |it| Ok(change(it, address, trap)?)).ok();
            }
        }
        Ok(())
    }
}

/// Whether the stopped thread's call has been caught, and its handler has yet to begin. Its registers then
/// look as if the call had returned its own number.
pub(super) fn is_springing(thread: Thread) -> bool {
    let bit = 1 << (libc::SIGSYS - 1);
    thread.registers().is_some_and(|it| it.result() == it.whole_call())
        && thread.signals("SigPnd:") & bit != 0
        && thread.mask().is_some_and(|it| it & bit == 0)
}

/// With its address.
fn trap_of(process: Thread) -> Option<(u64, Trap<u64>)> {
    (process.signals("SigCgt:") & SIGNALS == SIGNALS).then_some(())?;
    let maps = process.text("maps");
    let data = maps.lines().find(|it| it.contains(" rw-p ") && it.contains(FILE_NAME))?;
    let mut bounds = data.split(['-', ' ']).map_while(|it| u64::from_str_radix(it, 16).ok());
    let (start, end) = bounds.next().zip(bounds.next())?;
    let bytes = process.read(start, (end - start).min(DATA_BYTES_MAX) as usize)?;
    let address = start + (find(&bytes, &TRAP_MARK)? + TRAP_MARK.len()) as u64;
    let [selector, lifted_selector, mode, exempt] = process.words(address)?;
    (exempt != 0).then_some((address, Trap { selector, lifted_selector, mode, exempt }))
}
