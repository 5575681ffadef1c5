//! Starves processes of CPU, as noisy neighbours do: they must share one core with busy threads.
//!
//! The kernel's scheduler stays in charge, so a thread with a raised priority keeps its advantage.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::{fs, hint};

use driftline_cluster::Doing;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::error::FaultError;

/// Dropping it gives the processes their cores back.
#[must_use]
pub struct Starvation {
    victims: Vec<u32>,
    cores: CpuSet,
    over: Arc<AtomicBool>,
    rivals: Vec<JoinHandle<()>>,
}

impl Starvation {
    pub(crate) fn begin(victims: Vec<u32>, rivals: u32) -> Result<Self, FaultError> {
        let cores = sched_getaffinity(None).doing("find our cores")?;
        let mut last = CpuSet::new();
        last.set((0..CpuSet::MAX_CPU).rfind(|&core| cores.is_set(core)).unwrap_or(0));
        // The rivals must not inherit a priority that the caller has over its victims.
        let first = victims.first().and_then(|&pid| Pid::from_raw(pid.cast_signed()));
        let niceness = getpriority_process(first).unwrap_or(0);
        let mut starvation = Self { victims, cores, over: Arc::default(), rivals: Vec::new() };
        for _ in 0..rivals {
            let over = Arc::clone(&starvation.over);
            let spin = move || {
                sched_setaffinity(None, &last).expect("the core is one of ours");
                let _ = setpriority_process(None, niceness);
                while !over.load(Ordering::Relaxed) {
                    hint::spin_loop();
                }
            };
            let rival = thread::Builder::new().name("rival".into()).spawn(spin);
            starvation.rivals.push(rival.doing("start a thread")?);
        }
        starvation.confine(&last);
        Ok(starvation)
    }

    fn confine(&self, cores: &CpuSet) {
        let tasks =
            self.victims.iter().filter_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        for task in tasks.flatten().flatten() {
            let id = task.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
            // The thread may have ended since it was listed.
            let _ = id.map(|id| sched_setaffinity(Some(id), cores));
        }
    }
}

impl Drop for Starvation {
    fn drop(&mut self) {
        self.confine(&self.cores);
        self.over.store(true, Ordering::Relaxed);
        self.rivals.drain(..).for_each(|rival| drop(rival.join()));
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::{Duration, Instant};

    use super::*;
    use driftline_cluster::cpu_time;

    #[test]
    fn a_starved_process_gets_a_small_share_of_one_core_and_then_its_cores_back() {
        let mut busy = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let starvation = Starvation::begin(vec![busy.id()], 19).unwrap();
        let (began, before) = (Instant::now(), cpu_time(busy.id()));
        thread::sleep(Duration::from_secs(1));
        let share = (cpu_time(busy.id()) - before).div_duration_f64(began.elapsed());
        drop(starvation);
        let cores = sched_getaffinity(Some(Pid::from_child(&busy))).unwrap();
        busy.kill().and_then(|()| busy.wait()).unwrap();
        assert!(share < 0.2, "{share}");
        assert_eq!(cores, sched_getaffinity(None).unwrap());
    }
}
