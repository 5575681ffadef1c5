//! Samples, all through a run, everything that a leak would make grow.

use std::fs;
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError};
use std::time::Duration;

use driftline_cluster::{Cluster, NodeInfo, data_bytes};
use driftline_core::Usage;
use driftline_node::control::{Client, Request, Response};
use serde::Serialize;

use crate::clock::{SECOND, Timeline, now, seconds};

const SAMPLES_MAX: u64 = 90;
const PERIOD_MIN: u64 = 5 * SECOND;
/// A node that takes longer to answer is paused, or too busy to be asked.
const PATIENCE: Duration = Duration::from_millis(300);

/// Sums over the nodes that answered.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sample {
    pub at_s: f64,
    pub nodes: u32,
    pub memory_bytes: u64,
    /// Of the largest node, since a restart would hide a leak in the sum.
    pub memory_bytes_max: u64,
    pub descriptors: u64,
    pub tombstones: u64,
    pub processes: u64,
    pub references: u64,
    pub inboxes: u64,
    pub mirrors: u64,
    pub moves: u64,
    pub peers: u64,
    pub arbiter_memory_bytes: u64,
    /// `None` while the arbiter is out.
    pub verdicts: Option<usize>,
}

/// Returns at the end of the measured time, or as soon as the sender of `abort` is dropped.
pub fn follow(cluster: &Cluster, timeline: Timeline, abort: &Receiver<()>) -> Vec<Sample> {
    let period = PERIOD_MIN.max((timeline.end - timeline.zero).div_ceil(SAMPLES_MAX));
    let await_time = |&at: &u64| {
        let pause = Duration::from_nanos(at.saturating_sub(now()));
        abort.recv_timeout(pause) == Err(RecvTimeoutError::Timeout)
    };
    let times = (timeline.zero..timeline.end).step_by(period as usize).take_while(await_time);
    times.map_while(|_| Sample::take(cluster, seconds(now() - timeline.zero), abort)).collect()
}

impl Sample {
    /// `None` if it was aborted. With thousands of busy nodes, one sample can take minutes.
    fn take(cluster: &Cluster, at_s: f64, abort: &Receiver<()>) -> Option<Self> {
        let mut sample = Self { at_s, ..Self::default() };
        for node in (0..cluster.size()).map(|node| cluster.node(node)) {
            if abort.try_recv() == Err(TryRecvError::Disconnected) {
                return None;
            }
            if let (Some(pid), Some(usage)) = (node.pid, usage(&node)) {
                sample.add(pid, usage);
            }
        }
        sample.arbiter_memory_bytes = cluster.arbiter_pids().into_iter().map(data_bytes).sum();
        Some(Self { verdicts: cluster.verdicts(), ..sample })
    }

    fn add(&mut self, pid: u32, usage: Usage) {
        let memory_bytes = data_bytes(pid);
        self.nodes += 1;
        self.memory_bytes += memory_bytes;
        self.memory_bytes_max = self.memory_bytes_max.max(memory_bytes);
        self.descriptors +=
            fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count) as u64;
        self.tombstones += usage.tombstones;
        self.processes += usage.processes;
        self.references += usage.references;
        self.inboxes += usage.inboxes;
        self.mirrors += usage.mirrors;
        self.moves += usage.moves;
        self.peers += usage.peers;
    }
}

fn usage(node: &NodeInfo) -> Option<Usage> {
    match Client::connect(&node.socket).ok()?.call(Request::Usage, PATIENCE) {
        Ok(Response::Usage(usage)) => Some(usage.core),
        _ => None,
    }
}
