//! Tells when a node is overloaded, from what the kernel's scheduler says of its main thread,
//! or of the programs that it has started.
//!
//! The node has no say in it, so it cannot excuse its own delays by claiming to be busy.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use driftline_cluster::Cluster;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Nanos, now};

pub const SAMPLE_PERIOD: Nanos = 500 * MILLISECOND;
/// A node is overloaded if it spends this share of a period waiting for a core.
const WAITING_SHARE: f64 = 0.25;
/// Or this share either waiting or running, which means that it hardly ever runs out of work.
const RUNNABLE_SHARE: f64 = 0.9;
/// So is one whose program waits for this share. The node's own thread mostly sleeps, and so is
/// served first, while a program that a move has started may wait for seconds.
const PROGRAM_WAITING_SHARE: f64 = 0.5;

/// One node was overloaded for this time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    pub node: u32,
    pub from: Nanos,
    pub to: Nanos,
}

/// Compares each process with its previous sample.
#[derive(Default)]
pub struct Sampler {
    by_pid: FxHashMap<u32, (File, Reading)>,
}

/// Does the same for the daemons' children.
#[derive(Default)]
struct ProgramSampler {
    /// Every process of the machine, with its node and its last reading if it is such a child.
    by_pid: FxHashMap<u32, Option<(u32, Reading)>>,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Nanos,
    running: Nanos,
    waiting: Nanos,
}

/// Samples a local cluster on a thread of its own, until this is dropped.
pub struct Watcher {
    found: Mutex<Receiver<Overload>>,
    _alive: Sender<()>,
}

impl Sampler {
    /// Takes each node with the pid of its daemon.
    pub fn sample(&mut self, nodes: impl Iterator<Item = (u32, u32)>, at: Nanos) -> Vec<Overload> {
        let (mut earlier, mut found) = (std::mem::take(&mut self.by_pid), Vec::new());
        for (node, pid) in nodes {
            let (file, before) = earlier.remove(&pid).unzip();
            let file = file.or_else(|| File::open(format!("/proc/{pid}/schedstat")).ok());
            let Some((reading, file)) = file.as_ref().and_then(|it| read(it, at)).zip(file) else {
                continue;
            };
            let from = before.and_then(|before| reading.overloaded_since(before));
            found.extend(from.map(|from| Overload { node, from, to: at }));
            self.by_pid.insert(pid, (file, reading));
        }
        found
    }
}

impl ProgramSampler {
    fn sample(&mut self, nodes: &[(u32, u32)], at: Nanos) -> Vec<Overload> {
        let (earlier, mut found) = (std::mem::take(&mut self.by_pid), Vec::new());
        let names = fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.file_name());
        for pid in names.filter_map(|name| name.to_str()?.parse().ok()) {
            let before = earlier.get(&pid).copied().unwrap_or_else(|| {
                let parent = parent_of(pid)?;
                let &(node, _) = nodes.iter().find(|&&(_, daemon)| daemon == parent)?;
                Some((node, Reading { at: at - SAMPLE_PERIOD, running: 0, waiting: 0 }))
            });
            let now = before.and_then(|(node, before)| {
                let reading = read(&File::open(format!("/proc/{pid}/schedstat")).ok()?, at)?;
                let waiting = reading.waiting.saturating_sub(before.waiting);
                if waiting as f64 > PROGRAM_WAITING_SHARE * (at - before.at) as f64 {
                    found.push(Overload { node, from: before.at, to: at });
                }
                Some((node, reading))
            });
            self.by_pid.insert(pid, now);
        }
        found.sort_unstable_by_key(|overload| overload.node);
        found.dedup_by_key(|overload| overload.node);
        found
    }
}

fn parent_of(pid: u32) -> Option<u32> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(1)?.parse().ok()
}

fn read(schedstat: &File, at: Nanos) -> Option<Reading> {
    let mut buffer = [0; 80];
    let length = schedstat.read_at(&mut buffer, 0).ok()?;
    let mut numbers = str::from_utf8(&buffer[..length]).ok()?.split_whitespace().map(str::parse);
    Some(Reading { at, running: numbers.next()?.ok()?, waiting: numbers.next()?.ok()? })
}

impl Reading {
    fn overloaded_since(self, before: Self) -> Option<Nanos> {
        let period = self.at.saturating_sub(before.at);
        let waiting = self.waiting.saturating_sub(before.waiting);
        let runnable = waiting + self.running.saturating_sub(before.running);
        let exceeds = |time: Nanos, share: f64| time as f64 > share * period as f64;
        // The kernel counts a wait only when it ends, so a long one began in an earlier period.
        let from = before.at.saturating_sub(runnable.saturating_sub(period));
        (exceeds(waiting, WAITING_SHARE) || exceeds(runnable, RUNNABLE_SHARE)).then_some(from)
    }
}

impl Watcher {
    pub fn start(cluster: &Arc<Cluster>, has_programs: bool) -> io::Result<Self> {
        let ((report, found), (_alive, dropped)) = (mpsc::channel(), mpsc::channel::<()>());
        // The cluster must end when its owner drops it, and not when this thread notices.
        let (cluster, mut sampler) = (Arc::downgrade(cluster), Sampler::default());
        let mut programs = has_programs.then(ProgramSampler::default);
        let period = Duration::from_nanos(SAMPLE_PERIOD);
        let watch = move || {
            while let Some(pids) = cluster.upgrade().map(|cluster| cluster.daemon_pids()) {
                let at = now();
                let mut overloads = sampler.sample(pids.iter().copied(), at);
                let starved = programs.iter_mut().flat_map(|it| it.sample(&pids, at));
                let is_new = |it: &Overload| overloads.iter().all(|known| known.node != it.node);
                overloads.extend(starved.filter(is_new).collect::<Vec<_>>());
                overloads.into_iter().for_each(|overload| _ = report.send(overload));
                if dropped.recv_timeout(period) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        };
        thread::Builder::new().name("overload".into()).spawn(watch)?;
        Ok(Self { found: Mutex::new(found), _alive })
    }

    /// What has been found since the last call, oldest first.
    pub fn take(&self) -> Vec<Overload> {
        self.found.lock().expect("taking does not panic").try_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_node_is_overloaded_if_its_programs_wait_for_a_core_and_not_if_they_sleep() {
        let cores = rustix::thread::sched_getaffinity(None).unwrap();
        let core = (0..).find(|&core| cores.is_set(core)).unwrap().to_string();
        let node = |program: &str| {
            let script = format!("for _ in 1 2 3 4 5 6; do {program} & done; wait");
            Command::new("taskset").args(["-c", &core, "sh", "-c", &script]).spawn().unwrap()
        };
        let mut daemons = [node("while kill -0 $$; do :; done 2>/dev/null"), node("sleep 9")];
        let (nodes, mut sampler) =
            ([(0, daemons[0].id()), (1, daemons[1].id())], ProgramSampler::default());
        let mut sample = || {
            thread::sleep(Duration::from_secs(2));
            sampler.sample(&nodes, now())
        };
        let (_, second) = (sample(), sample());
        daemons.iter_mut().for_each(|it| _ = it.kill().and_then(|()| it.wait()).unwrap());
        assert_eq!(second.iter().map(|overload| overload.node).collect::<Vec<_>>(), [0]);
    }

    #[test]
    fn a_process_that_never_rests_is_overloaded_and_one_that_sleeps_is_not() {
        let mut busy = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let mut idle = Command::new("sleep").arg("60").spawn().unwrap();
        let (nodes, mut sampler) = ([(0, busy.id()), (1, idle.id())], Sampler::default());
        let mut sample = || {
            thread::sleep(Duration::from_secs(1));
            sampler.sample(nodes.into_iter(), now())
        };
        let (first, second) = (sample(), sample());
        for child in [&mut busy, &mut idle] {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        assert_eq!(first, []);
        assert_eq!(second.iter().map(|overload| overload.node).collect::<Vec<_>>(), [0]);
    }
}
