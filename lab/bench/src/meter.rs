//! Measures CPU and memory from outside, on a thread of its own, with the harness apart.
//!
//! A node that is killed takes with it the CPU that it used since the last sample, a second at most.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use driftline_cluster::{cpu_time, pss_bytes};
use driftline_faults::Cluster;

use crate::clock::{Nanos, SECOND, now};
use crate::trend::Sample;

/// Reading a process's PSS walks its page tables, so each sample reads only a share of them.
const SAMPLES_PER_SWEEP: usize = 5;

/// What had been used by each of the times asked for, since the first.
#[derive(Debug, Default)]
pub struct Readings {
    pub cluster: Usage,
    pub harness: Usage,
    pub trend: Vec<Sample>,
    /// About once a second, from the first of the times to the last.
    pub packets: Vec<Packets>,
}

/// What had been sent by some time, by everything in our network namespace.
#[derive(Clone, Copy, Debug)]
pub struct Packets {
    pub at: Nanos,
    pub datagrams: u64,
    pub tcp_segments: u64,
}

#[derive(Debug, Default)]
pub struct Usage {
    pub cpu: Vec<Duration>,
    pub memory_bytes_peak: u64,
}

#[derive(Default)]
struct Meter {
    gauge: Gauge,
    readings: Readings,
}

/// Adds up a changing set of processes.
#[derive(Default)]
pub struct Gauge {
    /// The latest CPU time of every process that was ever part of the cluster.
    cpu: BTreeMap<u32, Duration>,
    memory: BTreeMap<u32, u64>,
    samples: usize,
}

/// Returns at the last of `times`, or as soon as the sender of `abort` is dropped.
pub fn measure(
    cluster: Option<&Cluster>,
    has_real_processes: bool,
    times: &[Nanos],
    abort: &Receiver<()>,
) -> Readings {
    let mut meter = Meter::default();
    for (index, &time) in times.iter().enumerate() {
        loop {
            let next = if index == 0 { time } else { time.min(now() + SECOND) };
            let pause = Duration::from_nanos(next.saturating_sub(now()));
            if abort.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                return meter.readings;
            }
            meter.readings.packets.extend(cluster.and_then(|_| packets()));
            let pids = cluster.map(pids).unwrap_or_default();
            let cpu = meter.gauge.cpu(&pids);
            if next == time {
                let (programs_cpu, programs) =
                    cluster.filter(|_| has_real_processes).map(programs).unwrap_or_default();
                meter.note_cpu(cpu, programs_cpu);
                // Reading the memory of thousands is too slow to be done while waits are measured.
                if index + 1 == times.len() {
                    meter.readings.harness.memory_bytes_peak +=
                        programs.into_iter().map(pss_bytes).sum::<u64>();
                }
            }
            meter.sample_memory(&pids);
            if next == time {
                break;
            }
        }
    }
    for usage in [&mut meter.readings.cluster, &mut meter.readings.harness] {
        let first = usage.cpu.first().copied().unwrap_or_default();
        usage.cpu.iter_mut().for_each(|cpu| *cpu = cpu.saturating_sub(first));
    }
    meter.readings
}

fn pids(cluster: &Cluster) -> Vec<u32> {
    let nodes = (0..cluster.size()).filter_map(|node| cluster.node(node).pid);
    nodes.chain(cluster.arbiter_pids()).collect()
}

/// The CPU of all the programs that the nodes have started, and the pids of those that still run.
pub fn programs(cluster: &Cluster) -> (Duration, Vec<u32>) {
    // In `stat`, counting from the first field after the command.
    const PARENT: usize = 1;
    const TICKS_OF_ENDED_CHILDREN: [usize; 2] = [13, 14];
    let nodes: BTreeSet<u64> =
        cluster.daemon_pids().into_iter().map(|(_, pid)| pid.into()).collect();
    let (mut ticks, mut running) = (0, Vec::new());
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    for pid in entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok()) {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        let fields = stat.rsplit(") ").next().unwrap_or_default();
        let field = |at| fields.split(' ').nth(at).and_then(|it| it.parse().ok()).unwrap_or(0);
        if nodes.contains(&pid.into()) {
            ticks += TICKS_OF_ENDED_CHILDREN.into_iter().map(field).sum::<u64>();
        } else if nodes.contains(&field(PARENT)) {
            running.push(pid);
        }
    }
    let ended = Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32;
    (ended + running.iter().copied().map(cpu_time).sum::<Duration>(), running)
}

fn packets() -> Option<Packets> {
    let table = fs::read_to_string("/proc/thread-self/net/snmp").ok()?;
    // Each protocol has a line of names and then a line of numbers.
    let counter = |protocol: &str, name: &str| {
        let mut lines = table.lines().filter(|line| line.starts_with(protocol));
        let (names, numbers) = (lines.next()?.split(' '), lines.next()?.split(' '));
        names.zip(numbers).find(|&(it, _)| it == name)?.1.parse::<u64>().ok()
    };
    let tcp_segments = counter("Tcp:", "OutSegs")? + counter("Tcp:", "RetransSegs")?;
    Some(Packets { at: now(), datagrams: counter("Udp:", "OutDatagrams")?, tcp_segments })
}

impl Meter {
    fn note_cpu(&mut self, cpu: Duration, programs_cpu: Duration) {
        let arbiter = embedded_arbiter_cpu();
        self.readings.cluster.cpu.push(cpu + arbiter);
        self.readings
            .harness
            .cpu
            .push(cpu_time(std::process::id()).saturating_sub(arbiter) + programs_cpu);
    }

    fn sample_memory(&mut self, pids: &[u32]) {
        let Readings { cluster, harness, .. } = &mut self.readings;
        cluster.memory_bytes_peak = cluster.memory_bytes_peak.max(self.gauge.memory_bytes(pids));
        harness.memory_bytes_peak = harness.memory_bytes_peak.max(pss_bytes(std::process::id()));
    }
}

impl Gauge {
    pub fn cpu(&mut self, pids: &[u32]) -> Duration {
        self.cpu.extend(pids.iter().map(|&pid| (pid, cpu_time(pid))).filter(|it| !it.1.is_zero()));
        self.cpu.values().sum()
    }

    pub fn memory_bytes(&mut self, pids: &[u32]) -> u64 {
        self.samples += 1;
        let read = |(index, &pid): (usize, &u32)| {
            let fresh = (index + self.samples).is_multiple_of(SAMPLES_PER_SWEEP);
            let known = self.memory.get(&pid).copied().filter(|_| !fresh);
            (pid, known.unwrap_or_else(|| pss_bytes(pid)))
        };
        self.memory = pids.iter().enumerate().map(read).collect();
        self.memory.values().sum()
    }
}

/// The embedded arbiter's threads are in this process, but their time is the cluster's.
fn embedded_arbiter_cpu() -> Duration {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let used = threads.filter_map(|thread| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|name| name.starts_with("arbiter"))?;
        read("schedstat")?.split_whitespace().next()?.parse::<u64>().ok()
    });
    Duration::from_nanos(used.sum())
}
