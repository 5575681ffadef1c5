//! Appends events to a memory-mapped file, so that each survives `kill -9` without a system call.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{FallocateFlags, fallocate};

use crate::clock::now;
use crate::event::What;
use crate::file::{ABANDONED, Encoder, MAGIC};
use crate::id::{Nanos, Node};

/// Only this much is mapped at a time, so that the history does not count as the node's memory.
const WINDOW_BYTES: usize = 128 << 10;

/// One file of events. A run may have any number: one for each thread of each start of each node.
pub struct Recorder {
    node: Node,
    file: File,
    encoder: Encoder,
    /// None once the disk has been full.
    window: Option<MmapMut>,
    window_start: u64,
    used: usize,
}

impl Recorder {
    /// Fails if `path` exists.
    pub fn create(path: &Path, node: Node) -> io::Result<Self> {
        let mut file = File::create_new(path)?;
        file.write_all(MAGIC)?;
        let window_start = MAGIC.len() as u64;
        let window = Some(map(&file, window_start, WINDOW_BYTES)?);
        Ok(Self { node, file, encoder: Encoder::default(), window, window_start, used: 0 })
    }

    /// Records that `what` happens now, and returns the time.
    ///
    /// On a full disk it gives the whole file up, and reading that says why. A history with a gap
    /// would make the checker's verdict worthless.
    pub fn record(&mut self, what: &What) -> Nanos {
        self.record_at(now(), what)
    }

    /// For what was learnt only later. Times must not go back.
    pub fn record_at(&mut self, at: Nanos, what: &What) -> Nanos {
        let frame = self.encoder.frame(at, self.node, what);
        if self.window.as_ref().is_some_and(|window| self.used + frame.len() > window.len()) {
            let start = self.window_start + self.used as u64;
            self.window = map(&self.file, start, WINDOW_BYTES.max(frame.len())).ok();
            (self.window_start, self.used) = (start, 0);
            if self.window.is_none() {
                self.file.set_len(ABANDONED.len() as u64).expect("shrinking takes no room");
            }
        }
        let Some(window) = &mut self.window else { return at };
        let slot = &mut window[self.used..self.used + frame.len()];
        slot[1..].copy_from_slice(&frame[1..]);
        // Until its first byte is set, a frame reads as the end of the file.
        compiler_fence(Ordering::SeqCst);
        slot[0] = frame[0];
        self.used += frame.len();
        at
    }
}

fn map(file: &File, start: u64, len: usize) -> io::Result<MmapMut> {
    // Reserving the space turns a full disk into an error here, and not a SIGBUS later.
    fallocate(file, FallocateFlags::empty(), start, len as u64)?;
    // SAFETY: this recorder created the file and is its only writer.
    unsafe { MmapOptions::new().offset(start).len(len).map_mut(file) }
}
