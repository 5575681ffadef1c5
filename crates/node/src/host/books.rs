//! What the host counts for operators: each process's load, and the node's.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Instant;

use driftline_core::{Call, CallError, CallId, MoveOutcome, ProcessId, Reply, Request};

use super::Host;
use super::process::Body;
use crate::control::{HostUsage, ProcessInfo};
use crate::demand::{Candidate, NodeLoad, Sampler};
use crate::load::{Gauge, Meter, Used, Window, daemon_cpu_us};
use crate::program::Way;
use crate::users::Owner;

/// One write in this many is timed.
const WRITES_A_SAMPLE: u64 = 16;
/// A program that wants less is not worth a move.
const CANDIDATE_MILLICORES_MIN: u64 = 50;
const CANDIDATES_MAX: usize = 256;

pub(super) struct Books {
    window: Window,
    meter: Meter,
    gauge: Gauge,
    sampler: Sampler,
    pub usage: HostUsage,
}

/// One process's page in them.
pub(super) struct Entry {
    meter: Meter,
    /// The sizes of its writes in progress, which count once they are saved.
    writes: VecDeque<(CallId, u64)>,
    timed_write: Option<(CallId, Instant)>,
    frozen_at: Option<Instant>,
}

impl Books {
    pub fn new() -> Self {
        Self {
            window: Window::first(Instant::now()),
            meter: Meter::new(),
            gauge: Gauge::default(),
            sampler: Sampler::start(),
            usage: HostUsage::default(),
        }
    }

    pub fn on_call(&mut self, entry: &mut Entry, call: &Call) {
        let Request::Write { data, .. } = &call.request else { return };
        let place = entry.writes.partition_point(|it| it.0 < call.id);
        entry.writes.insert(place, (call.id, data.len() as u64));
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
        let place = entry.writes.binary_search_by_key(&call, |it| it.0);
        if let (Some((_, bytes)), Ok(_)) =
            (place.ok().and_then(|at| entry.writes.remove(at)), result)
        {
            for meter in [&mut self.meter, &mut entry.meter] {
                meter.written.add(&self.window, bytes);
            }
        }
        if let Ok(Reply::Data { chunks, .. } | Reply::Withheld { chunks, .. }) = result {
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

    pub fn on_arrived(&mut self, way: Option<&Way>) {
        match way {
            Some(Way::Twin) => self.usage.arrivals_by_twin += 1,
            Some(Way::Criu(_)) => self.usage.arrivals_by_criu += 1,
            None => {}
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
        Self { meter: Meter::new(), writes: VecDeque::new(), timed_write: None, frozen_at: None }
    }

    pub fn prefetch(&self) {
        driftline_locality::prefetch_front(&self.writes);
    }

    pub fn on_frozen(&mut self) {
        self.frozen_at = Some(Instant::now());
    }
}

impl Host {
    pub fn on_taken(&mut self, id: ProcessId, write: CallId) {
        if let Some(Body::Alive(program)) = self.processes.get_mut(&id).map(|it| &mut it.body) {
            program.taken(write);
        }
    }

    pub fn keep_books(&mut self, now: Instant) {
        if self.books.window.roll(now) {
            self.books.meter.note_cpu(daemon_cpu_us());
        }
        let programs = self.processes.iter().filter(|(_, it)| it.passport.stands_for_a_program());
        self.books.sampler.order(now, programs.map(|(&id, it)| (id, it.pid())));
    }

    /// It is of the programs that are here now, so a start, a move or an end shows at once.
    pub fn load(&mut self) -> NodeLoad {
        self.books.sampler.collect();
        let sample = &self.books.sampler.latest;
        let arriving = self.moves.arrivals().filter(|it| it.passport.stands_for_a_program());
        let unmeasured = arriving.count() as u32;
        let mut load = NodeLoad { machine: sample.machine, unmeasured, ..NodeLoad::default() };
        for (id, process) in self.processes.iter() {
            if let Some((its, _)) = sample.programs.get(id) {
                load.programs.used_millicores += its.used_millicores;
                load.programs.demand_millicores += its.demand_millicores;
                load.programs.memory_bytes += its.memory_bytes;
            } else if process.has_been_launched && process.can_run() {
                load.unmeasured += u32::from(process.passport.stands_for_a_program());
            }
        }
        load
    }

    /// Those that `caller` may move, the busiest first.
    pub fn candidates(&self, caller: &Owner) -> Vec<Candidate> {
        let is_admin = self.users().is_admin(caller);
        let mut candidates = Vec::new();
        for (&id, &(consumption, since)) in &self.books.sampler.latest.programs {
            if let Some(process) = self.processes.get(&id)
                && consumption.demand_millicores >= CANDIDATE_MILLICORES_MIN
                && process.can_run()
                && process.anchor().is_none()
                && (is_admin || self.is_managed_by(id, caller))
            {
                let (stay, moves) = (since.elapsed(), process.passport.moves);
                candidates.push(Candidate { id, consumption, stay, moves, nodes: process.nodes() });
            }
        }
        candidates.sort_by_key(|it| Reverse(it.consumption.demand_millicores));
        candidates.truncate(CANDIDATES_MAX);
        candidates
    }

    pub fn usage(&mut self) -> HostUsage {
        self.books.usage.pinned = self.count_pinned();
        let Books { window, meter, usage, .. } = &mut self.books;
        HostUsage { load: meter.load(window, Some(Used::by_daemon())), ..*usage }
    }

    pub fn describe(&mut self, id: ProcessId) -> Option<ProcessInfo> {
        let pin = self.pin_of(self.processes.get(&id)?);
        let process = self.processes.get_mut(&id)?;
        let pid = process.pid();
        let used = pid.and_then(|pid| self.books.gauge.read_family(pid));
        Some(ProcessInfo {
            pin,
            nodes: process.nodes(),
            job: process.job_id(),
            way: process.way().cloned(),
            id,
            command: process.passport.command.clone(),
            moves: process.passport.moves,
            frozen: !process.can_run(),
            anchor: process.anchor(),
            owner: Some(process.passport.owner.uid),
            shared_with: process.passport.shared_with.to_vec(),
            came_through: process.passport.came_through.clone(),
            pid,
            load: process.books.meter.load(&self.books.window, used),
        })
    }
}
