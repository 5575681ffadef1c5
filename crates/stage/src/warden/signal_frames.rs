//! Finding the code that signals have interrupted, in a held thread that runs their handlers.
//!
//! The kernel keeps no record of that but the frame that it has put on the stack. One that is left from a
//! handler that has returned looks the same, for as long as nothing overwrites it.

use super::mapping::hexadecimal;
use super::parking::Context;
use super::trace::Thread;

/// The selectors of a 64-bit program. In a frame they follow its stack pointer, its instruction and its flags.
const SEGMENTS: u64 = 0x002b_0000_0000_0033;
/// A handler blocks its own signal, unless it has asked not to.
const DEPTH_IF_BLOCKING: u64 = 8 << 20;
/// A stack can lie in a large heap, as Go's do, and the search is part of the freeze.
const DEPTH: u64 = 256 << 10;
/// The thread's own stack, and that for signals.
const STACKS: usize = 2;

pub(super) fn interrupted_places(thread: Thread, context: &Context) -> Vec<u64> {
    let maps = thread.text("maps");
    let ends = maps.lines().filter_map(|it| it.split([' ', '-']).nth(1).map(hexadecimal));
    let depth = if context.mask == 0 { DEPTH } else { DEPTH_IF_BLOCKING };
    let (mut places, mut next) = (Vec::new(), Some(context.registers.stack()));
    for _ in 0..STACKS {
        let Some(start) = next.take().map(|it| it & !7) else { break };
        let size = ends.clone().find(|&end| end > start).map_or(0, |end| depth.min(end - start));
        let bytes = thread.read(start, size as usize).unwrap_or_default();
        for words in bytes.as_chunks().0.windows(4).filter(|it| it[3] == SEGMENTS.to_ne_bytes()) {
            let [stack, place] = [words[0], words[1]].map(u64::from_ne_bytes);
            places.push(place);
            next = next.or(Some(stack).filter(|it| !(start..start + size).contains(it)));
        }
    }
    places
}
