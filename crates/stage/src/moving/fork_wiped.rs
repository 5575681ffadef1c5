//! Memory that a child gets as zeroes, which CRIU restores as ordinary memory.
//!
//! Generators of random numbers keep their state there, as glibc's does since 2.41, so that no child repeats
//! its parent's numbers.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::mapping::PrivateArea;
use super::threads::Threads;
use driftline_twin::trace::Thread;

/// An area that the kernel could also drop at any time (`MAP_DROPPABLE`) comes back as one that it keeps.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ForkWiped(Vec<(Thread, Range<u64>)>);

impl ForkWiped {
    pub(crate) fn note(&mut self, process: Thread, area: &PrivateArea) {
        self.0.extend(area.has("wf").then(|| (process, area.range.clone())));
    }

    /// The threads must be held.
    pub(crate) fn restore(&self, threads: &mut Threads) -> io::Result<()> {
        for (process, Range { start, end }) in self.0.iter().cloned() {
            let advice = [start, end.wrapping_sub(start), libc::MADV_WIPEONFORK as u64];
            threads.inject(process, |it| Ok(it.call(libc::SYS_madvise, &advice)?))?;
        }
        Ok(())
    }
}
