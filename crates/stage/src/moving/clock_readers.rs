//! Finding the held threads that are halfway through reading a clock, in the kernel's code for that, the vDSO.
//!
//! A signal may have interrupted one there. Only the frame that the kernel has put on its stack shows that.

use std::collections::BTreeMap;
use std::fs;
use std::sync::LazyLock;

use driftline_twin::{Script, args};

use super::mapping;
use super::threads::Threads;
use super::unwinding::{Caller, Place, Unwinder};
use driftline_twin::trace::Thread;

/// How much stack a handler is taken to use at most.
const HANDLER_BYTES_MAX: usize = 128 << 10;
const CALLS_MAX: usize = HANDLER_BYTES_MAX / 16;
/// The words of a frame's `ucontext_t`.
const OWN_STACK: usize = 2;
const OWN_STACK_BYTES: usize = 4;
const BASE: usize = 15;
const STACK: usize = 20;
const INSTRUCTION: usize = 21;
const SEGMENTS: usize = 23;
const MASK: usize = 26;
/// The `siginfo_t` follows, but is filled in only for a handler with `SA_SIGINFO`.
const SIGNAL: usize = 38;
/// Every 64-bit program has these.
const USUAL_SEGMENTS: u64 = 0x002b_0000_0000_0033;

type Frame = [u64; SIGNAL + 1];

pub(crate) fn is_reading(thread: Thread) -> bool {
    thread.registers().is_some_and(|it| it.call() < 0 && is_in_vdso(thread, it.instruction()))
}

/// Whether it runs a handler that will return there.
pub(crate) fn was_interrupted_reading(thread: Thread, threads: &mut Threads) -> bool {
    let Some((registers, mask)) = thread.registers().zip(thread.mask()) else { return false };
    let mut frames = frames_above(thread, registers.stack());
    // The outermost handler on a stack for signals may have interrupted another on the thread's own.
    let on_own = frames.values().filter(|it| is_on_own_stack(it, registers.stack()));
    let outer = on_own.filter(|it| !is_on_own_stack(it, it[STACK])).map(|it| it[STACK]).next();
    frames.extend(outer.into_iter().flat_map(|it| frames_above(thread, it)));
    frames.retain(|_, it| is_in_vdso(thread, it[INSTRUCTION]));
    if frames.is_empty() {
        return false;
    }
    // A handler that has returned leaves its frame behind, in what is now some function's unused room.
    let (instruction, stack, base) = (registers.instruction(), registers.stack(), registers.base());
    let (mut unwinder, mut place) = (Unwinder::new(thread), Place { instruction, stack, base });
    for _ in 0..CALLS_MAX {
        match unwinder.caller_of(place) {
            Some(Caller::Signal) if frames.contains_key(&place.stack) => return true,
            Some(Caller::Signal) if let Some::<Frame>(it) = thread.words(place.stack) => {
                place = Place { instruction: it[INSTRUCTION], stack: it[STACK], base: it[BASE] };
            }
            Some(Caller::Function(caller)) => {
                frames.retain(|address, _| !(place.stack..caller.stack).contains(address));
                place = caller;
            }
            _ => break,
        }
        if frames.is_empty() {
            return false;
        }
    }
    // Where the calls cannot be followed, the sign of a handler that runs is that its signal is blocked.
    let caught = thread.signals("SigCgt:");
    (1..=64).any(|signal| {
        let (flags, bit) = (flags_of(thread, signal, threads), 1 << (signal - 1));
        let is_its = |frame: &Frame| {
            (mask & !frame[MASK] & bit != 0 || flags & libc::SA_NODEFER != 0)
                && (flags & libc::SA_SIGINFO == 0 || frame[SIGNAL] as i32 == signal)
        };
        (caught & bit != 0 || flags & libc::SA_RESETHAND != 0) && frames.values().any(is_its)
    })
}

/// By their addresses.
fn frames_above(thread: Thread, stack: u64) -> BTreeMap<u64, Frame> {
    let bytes = thread.gather_some(stack, HANDLER_BYTES_MAX);
    let frame = |offset: usize| {
        let address = stack + offset.checked_sub(8 * SEGMENTS)? as u64;
        let frame: Frame = thread.words(address)?;
        (is_on_own_stack(&frame, address) == is_on_own_stack(&frame, stack))
            .then_some((address, frame))
    };
    memchr::memmem::find_iter(&bytes, &USUAL_SEGMENTS.to_ne_bytes()).filter_map(frame).collect()
}

/// Whether the address is on the thread's stack for signals.
fn is_on_own_stack(frame: &Frame, address: u64) -> bool {
    address.wrapping_sub(frame[OWN_STACK]) < frame[OWN_STACK_BYTES]
}

fn flags_of(thread: Thread, signal: i32, threads: &mut Threads) -> i32 {
    let mut script = Script::default();
    let action = script.room(size_of::<[u64; 4]>());
    script.call(libc::SYS_rt_sigaction, args![signal, 0, action, size_of::<u64>()]);
    threads.ask(thread, &script).map_or(0, |it| it.words::<2>(action)[1] as i32)
}

fn is_in_vdso(thread: Thread, address: u64) -> bool {
    static BYTES: LazyLock<u64> = LazyLock::new(|| {
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let code = maps.lines().find(|it| it.ends_with(" [vdso]")).and_then(mapping::area);
        code.map_or(0, |(range, _)| range.end - range.start)
    });
    thread.auxiliary(libc::AT_SYSINFO_EHDR).is_some_and(|it| address.wrapping_sub(it) < *BYTES)
}
