//! Tells when a node is overloaded, from what the kernel's scheduler says of its main thread.
//!
//! The node has no say in it, so it cannot excuse its own delays by claiming to be busy.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use driftline_faults::Cluster;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Nanos, now};

pub const SAMPLE_PERIOD: Nanos = 500 * MILLISECOND;
/// A node is overloaded if it spends this share of a period waiting for a core.
const WAITING_SHARE: f64 = 0.25;
/// Or this share either waiting or running, which means that it hardly ever runs out of work.
const RUNNABLE_SHARE: f64 = 0.9;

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
    pub fn start(cluster: &Arc<Cluster>) -> io::Result<Self> {
        let ((report, found), (_alive, dropped)) = (mpsc::channel(), mpsc::channel::<()>());
        // The cluster must end when its owner drops it, and not when this thread notices.
        let (cluster, mut sampler) = (Arc::downgrade(cluster), Sampler::default());
        let period = Duration::from_nanos(SAMPLE_PERIOD);
        let watch = move || {
            while let Some(pids) = cluster.upgrade().map(|cluster| cluster.daemon_pids()) {
                let overloads = sampler.sample(pids.into_iter(), now());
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
