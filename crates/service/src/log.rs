//! A service's log, in the memory of the node that leads it. The oldest lines make room.

use std::collections::VecDeque;

use super::LogLine;

/// It counts against no quota but that of processes, so it is no more than a stage holds.
const BYTES_MAX: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Log {
    lines: VecDeque<LogLine>,
    bytes: usize,
    /// The number of the first line that is kept.
    start: u64,
}

impl Log {
    pub fn note(&mut self, line: LogLine) {
        self.bytes += line.bytes();
        self.lines.push_back(line);
        while self.bytes > BYTES_MAX {
            self.bytes -= self.lines.pop_front().map_or(0, |line| line.bytes());
            self.start += 1;
        }
    }

    /// The lines from this number on, and the number of the first.
    pub fn read(&self, from: u64) -> (u64, Vec<LogLine>) {
        let skipped = from.saturating_sub(self.start).min(self.lines.len() as u64);
        (self.start + skipped, self.lines.range(skipped as usize..).cloned().collect())
    }
}
