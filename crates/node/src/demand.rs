//! What a node has to offer, and how much of it its programs want.
//!
//! CPU time cannot tell two busy programs on a core from twenty. So a program's *demand* also counts
//! the time that its threads wait for a core. A thread of its own measures that, and the loop only
//! ever reads the last result. All amounts of CPU are in thousandths of a core.

use std::collections::HashMap;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{fs, thread};

use driftline_core::ProcessId;
use rustix::param::clock_ticks_per_second;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::allocation::NodeSet;
use crate::load::Used;
use crate::memory;

const GAP: Duration = Duration::from_millis(900);
/// For a node without programs, of which a machine may have thousands.
const IDLE_GAP: Duration = Duration::from_secs(10);
/// Measuring takes at most one part in this many of a core, however many programs there are.
const SHARE: u32 = 50;
/// The most of one program's threads that are looked at.
const THREADS_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    pub machine: Machine,
    /// The sum over the programs that have been measured.
    pub programs: Consumption,
    /// The programs that are arriving, or came too lately to have been measured.
    pub unmeasured: u32,
}

/// The part of its machine that a node may use, by its affinity and its cgroups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    pub cores: u32,
    /// The same for all nodes that run on the same processors of one machine.
    pub core_set: u64,
    /// What all else has steadily used of those processors: the daemon, other nodes and strangers.
    pub other_millicores: u64,
    pub memory_bytes: u64,
    pub free_memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consumption {
    pub used_millicores: u64,
    /// What it would use if it never had to wait for a core.
    pub demand_millicores: u64,
    /// Resident.
    pub memory_bytes: u64,
}

/// A busy program that nothing is known to keep on its node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub id: ProcessId,
    pub consumption: Consumption,
    /// Since it was first seen on this node.
    pub stay: Duration,
    pub moves: u32,
    /// Those on which it may run.
    pub nodes: NodeSet,
}

impl NodeLoad {
    /// The cores that are wanted for each that there is. Above 1, programs wait.
    pub fn per_core(&self) -> f64 {
        let wanted = self.programs.demand_millicores as f64 + self.machine.other_millicores as f64;
        wanted / 1e3 / f64::from(self.machine.cores.max(1))
    }
}

#[derive(Default)]
pub(crate) struct Sample {
    pub machine: Machine,
    /// With when each was first seen.
    pub programs: HashMap<ProcessId, (Consumption, Instant)>,
    /// The CPU time that it took.
    cost: Duration,
}

/// The loop's hold on the measuring thread, which ends with it.
pub(crate) struct Sampler {
    pub latest: Sample,
    orders: Sender<Vec<(ProcessId, Option<u32>)>>,
    samples: Receiver<Sample>,
    ordered_at: Instant,
    is_awaited: bool,
}

impl Sampler {
    pub fn start() -> Self {
        let ((orders, ordered), (results, samples)) = (mpsc::channel(), mpsc::channel());
        let mut readings = Readings::new();
        let latest = readings.take(Vec::new());
        thread::spawn(move || {
            ordered.iter().try_for_each(|it| results.send(readings.take(it)).ok())
        });
        Self { latest, orders, samples, ordered_at: Instant::now(), is_awaited: false }
    }

    /// Brings `latest` up to date.
    pub fn collect(&mut self) {
        if let Ok(sample) = self.samples.try_recv() {
            (self.latest, self.is_awaited) = (sample, false);
        }
    }

    /// Has these programs, each with its pid, measured if that is due. One without a pid, such as an idle
    /// worker, is found to use nothing.
    pub fn order(
        &mut self,
        now: Instant,
        programs: impl Iterator<Item = (ProcessId, Option<u32>)>,
    ) {
        self.collect();
        let rested = now.saturating_duration_since(self.ordered_at);
        if self.is_awaited || rested < GAP.max(self.latest.cost * SHARE) {
            return;
        }
        let programs: Vec<_> = programs.collect();
        if !programs.is_empty() || rested >= IDLE_GAP {
            (self.ordered_at, self.is_awaited) = (now, true);
            self.orders.send(programs).ok();
        }
    }
}

/// The kernel's counters as they last stood.
struct Readings {
    at: Instant,
    boot_id: Vec<u8>,
    busy_ticks: HashMap<usize, u64>,
    /// The least of these is reported, so that a move or a program's last second is not taken for load.
    other_millicores: [u64; 3],
    programs: HashMap<ProcessId, Reading>,
}

struct Reading {
    pid: Option<u32>,
    first_at: Instant,
    at: Instant,
    used: Used,
    /// It takes two readings.
    consumption: Option<Consumption>,
}

impl Readings {
    fn new() -> Self {
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let (busy_ticks, other_millicores, programs) = Default::default();
        Self { at: Instant::now(), boot_id, busy_ticks, other_millicores, programs }
    }

    fn take(&mut self, programs: Vec<(ProcessId, Option<u32>)>) -> Sample {
        let (began, mut own_millicores) = (thread_time(), 0);
        let earlier = std::mem::take(&mut self.programs);
        for (id, pid) in programs {
            let used = pid.map(|it| Used::by_family(it, THREADS_MAX)).unwrap_or_default();
            let at = Instant::now();
            let mut reading = Reading { pid, first_at: at, at, used, consumption: None };
            if let Some(before) = earlier.get(&id).filter(|it| it.pid == pid) {
                own_millicores += reading.follow(before);
            }
            self.programs.insert(id, reading);
        }
        let measured = |(&id, it): (_, &Reading)| Some((id, (it.consumption?, it.first_at)));
        let programs = self.programs.iter().filter_map(measured).collect();
        Sample { machine: self.machine(own_millicores), programs, cost: thread_time() - began }
    }

    fn machine(&mut self, own_millicores: u64) -> Machine {
        let (mut core_set, mut ticks) = (Xxh3::new(), 0);
        core_set.update(&self.boot_id);
        let ours = sched_getaffinity(None).unwrap_or_default();
        let table = fs::read_to_string("/proc/stat").unwrap_or_default();
        for (processor, total) in table.lines().filter_map(busy_ticks) {
            if processor < CpuSet::MAX_CPU && ours.is_set(processor) {
                core_set.update(&processor.to_le_bytes());
                let before = self.busy_ticks.insert(processor, total);
                ticks += total.saturating_sub(before.unwrap_or(total));
            }
        }
        let span = std::mem::replace(&mut self.at, Instant::now()).elapsed();
        let busy = millicores(ticks * 1_000_000 / clock_ticks_per_second(), span);
        let cores = thread::available_parallelism().map_or(1, |it| it.get() as u32);
        // Under a cgroup's quota, others can use the processors beyond it at no cost to this node.
        let beyond = u64::from(ours.count().saturating_sub(cores)) * 1000;
        self.other_millicores.rotate_right(1);
        self.other_millicores[0] = busy.saturating_sub(own_millicores + beyond);
        Machine {
            cores,
            core_set: core_set.digest(),
            other_millicores: self.other_millicores.into_iter().min().unwrap_or(0),
            memory_bytes: memory::total_bytes().unwrap_or(0),
            free_memory_bytes: memory::available_bytes().unwrap_or(0),
        }
    }
}

impl Reading {
    /// Averages the span since `before` with what was known then. Returns the span's own use.
    fn follow(&mut self, before: &Self) -> u64 {
        let span = self.at - before.at;
        let waited = |(thread, us): (_, &u64)| {
            us.saturating_sub(before.used.waited_us.get(thread).copied().unwrap_or(0))
        };
        let used = millicores(self.used.cpu_us.saturating_sub(before.used.cpu_us), span);
        let demand = used + millicores(self.used.waited_us.iter().map(waited).sum(), span);
        let old = before.consumption;
        self.first_at = before.first_at;
        self.consumption = Some(Consumption {
            used_millicores: old.map_or(used, |it| it.used_millicores.midpoint(used)),
            demand_millicores: old.map_or(demand, |it| it.demand_millicores.midpoint(demand)),
            memory_bytes: self.used.memory_bytes,
        });
        used
    }
}

/// A processor's number and its time in a line of `/proc/stat`. Work at a low priority yields, and is left out.
fn busy_ticks(line: &str) -> Option<(usize, u64)> {
    let (processor, times) = line.strip_prefix("cpu")?.split_once(' ')?;
    let times: Vec<u64> = times.split_whitespace().flat_map(str::parse).collect();
    let &[user, _nice, system, _idle, _iowait, irq, softirq, ..] = &times[..] else { return None };
    Some((processor.parse().ok()?, user + system + irq + softirq))
}

fn millicores(us: u64, span: Duration) -> u64 {
    us / (span.as_millis() as u64).max(1)
}

fn thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
