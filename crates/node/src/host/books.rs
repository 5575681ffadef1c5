//! What the host counts for operators: each process's load, and the node's.

use std::time::Instant;

use driftline_core::{Call, CallError, CallId, MoveOutcome, ProcessId, Reply, Request};

use super::Host;
use crate::control::{HostUsage, ProcessInfo};
use crate::load::{Gauge, Meter, Used, Window, daemon_cpu_us};

/// One write in this many is timed.
const WRITES_A_SAMPLE: u64 = 16;

pub(super) struct Books {
    window: Window,
    meter: Meter,
    gauge: Gauge,
    pub usage: HostUsage,
}

/// One process's page in them.
pub(super) struct Entry {
    meter: Meter,
    timed_write: Option<(CallId, Instant)>,
    frozen_at: Option<Instant>,
}

impl Books {
    pub fn new() -> Self {
        Self {
            window: Window::first(Instant::now()),
            meter: Meter::new(),
            gauge: Gauge::default(),
            usage: HostUsage::default(),
        }
    }

    pub fn on_call(&mut self, entry: &mut Entry, call: &Call) {
        let Request::Write { data, .. } = &call.request else { return };
        for meter in [&mut self.meter, &mut entry.meter] {
            meter.written.add(&self.window, data.len() as u64);
        }
        self.usage.writes += 1;
        if self.usage.writes.is_multiple_of(WRITES_A_SAMPLE) {
            entry.timed_write.get_or_insert_with(|| (call.id, Instant::now()));
        }
    }

    pub fn on_complete(
        &mut self,
        entry: &mut Entry,
        call: CallId,
        result: &Result<Reply, CallError>,
    ) {
        if let Some((_, began)) = entry.timed_write.take_if(|timed| timed.0 == call) {
            self.usage.write_time.record(began.elapsed());
        }
        if let Ok(Reply::Data { chunks, .. }) = result {
            let bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
            for meter in [&mut self.meter, &mut entry.meter] {
                meter.read.add(&self.window, bytes);
            }
        }
    }

    pub fn on_move_ended(&mut self, outcome: &MoveOutcome) {
        match outcome {
            MoveOutcome::Completed => self.usage.moves_completed += 1,
            MoveOutcome::Refused(_) => self.usage.moves_refused += 1,
            MoveOutcome::Unconfirmed => {}
        }
    }

    /// It has left, or goes on here.
    pub fn on_unfrozen(&mut self, entry: &mut Entry) {
        if let Some(since) = entry.frozen_at.take() {
            self.usage.frozen_time.record(since.elapsed());
        }
    }
}

impl Entry {
    pub fn new() -> Self {
        Self { meter: Meter::new(), timed_write: None, frozen_at: None }
    }

    pub fn on_frozen(&mut self) {
        self.frozen_at = Some(Instant::now());
    }
}

impl Host {
    pub fn keep_books(&mut self, now: Instant) {
        if self.books.window.roll(now) {
            self.books.meter.note_cpu(daemon_cpu_us());
        }
    }

    pub fn usage(&mut self) -> HostUsage {
        let Books { window, meter, usage, .. } = &mut self.books;
        HostUsage { load: meter.load(window, Some(Used::by_daemon())), ..*usage }
    }

    pub fn describe(&mut self, id: ProcessId) -> Option<ProcessInfo> {
        let process = self.processes.get_mut(&id)?;
        let pid = process.pid();
        let used = pid.and_then(|pid| self.books.gauge.read_family(pid));
        Some(ProcessInfo {
            id,
            command: process.passport.command.clone(),
            moves: process.passport.moves,
            frozen: process.frozen.is_some(),
            anchor: process.anchor(),
            owner: Some(process.passport.owner.uid),
            shared_with: process.passport.shared_with.to_vec(),
            came_through: process.passport.came_through.clone(),
            pid,
            load: process.books.meter.load(&self.books.window, used),
        })
    }
}
