//! A service's log, in the memory of the node that leads it.

use std::collections::VecDeque;

use super::{Key, LogLine};

/// It counts against no quota but that of processes, so it is no more than a stage holds.
const BYTES_MAX: usize = 256 << 10;
/// For each user, since a caller that has gone never fetches its own.
const LAST_LOGS_MAX: usize = 8;

pub(super) struct Log {
    lines: VecDeque<LogLine>,
    bytes: usize,
    /// The number of the first line that is kept.
    start: u64,
    /// A line is kept until the caller of the service with this identifier has shown it. Otherwise the oldest make room.
    pub is_for: Option<u64>,
}

/// The logs of removed services, until their callers have shown the rest.
#[derive(Default)]
pub(super) struct LastLogs(Vec<(Key, Log)>);

impl LastLogs {
    pub fn keep(&mut self, key: &Key, log: Log) {
        let mut count = 0;
        self.0.retain(|(other, _)| {
            count += usize::from(other.owner == key.owner);
            other.owner != key.owner || count < LAST_LOGS_MAX
        });
        if log.is_for.is_some() && !log.lines.is_empty() {
            self.0.insert(0, (key.clone(), log));
        }
    }

    /// As `Log::read`, by the caller.
    pub fn read(&mut self, key: &Key, id: u64, from: u64) -> Option<(u64, Vec<LogLine>)> {
        let read = self
            .0
            .iter_mut()
            .find(|it| it.0 == *key && it.1.is_for == Some(id))?
            .1
            .read(from, true);
        self.0.retain(|it| !it.1.lines.is_empty());
        Some(read)
    }
}

impl Log {
    pub fn new(is_for: Option<u64>) -> Self {
        Self { lines: VecDeque::new(), bytes: 0, start: 0, is_for }
    }

    /// Returns the line's number.
    pub fn note(&mut self, line: LogLine) -> u64 {
        let number = self.start + self.lines.len() as u64;
        self.bytes += line.bytes();
        self.lines.push_back(line);
        while self.is_full() && self.is_for.is_none() {
            self.drop_oldest();
        }
        number
    }

    pub fn is_full(&self) -> bool {
        self.bytes > BYTES_MAX
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    /// The lines from this number on, and the number of the first.
    pub fn read(&mut self, from: u64, is_caller: bool) -> (u64, Vec<LogLine>) {
        while is_caller && self.start < from && !self.lines.is_empty() {
            self.drop_oldest();
        }
        let skipped = from.saturating_sub(self.start).min(self.lines.len() as u64);
        let mut bytes = 0;
        let fits = |line: &&LogLine| {
            bytes += line.bytes();
            bytes - line.bytes() <= BYTES_MAX
        };
        (
            self.start + skipped,
            self.lines.range(skipped as usize..).take_while(fits).cloned().collect(),
        )
    }

    fn drop_oldest(&mut self) {
        self.bytes -= self.lines.pop_front().map_or(0, |line| line.bytes());
        self.start += 1;
    }
}
