//! Names a seed whose core never returns, which the simulator cannot do from within.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use driftline_sim::replay_command;
use rustix::time::{ClockId, clock_gettime};

const ROUND: Duration = Duration::from_secs(1);
/// A seed takes milliseconds. Processor time is counted, so that a busy machine accuses nobody.
const TIME_MAX: Duration = Duration::from_secs(10);

/// Each running seed's share of the processor time since it began.
static RUNNING: Mutex<BTreeMap<u64, Duration>> = Mutex::new(BTreeMap::new());

pub struct Watch(u64);

pub fn watch(seed: u64) -> Watch {
    RUNNING.lock().expect("nothing panics with the lock").insert(seed, Duration::ZERO);
    Watch(seed)
}

impl Drop for Watch {
    fn drop(&mut self) {
        RUNNING.lock().expect("nothing panics with the lock").remove(&self.0);
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

pub fn start() {
    std::thread::spawn(|| {
        let mut used = processor_time();
        loop {
            std::thread::sleep(ROUND);
            let before = std::mem::replace(&mut used, processor_time());
            let mut running = RUNNING.lock().expect("nothing panics with the lock");
            let share = (used - before) / running.len().max(1) as u32;
            for (seed, time) in running.iter_mut() {
                *time += share;
                if *time > TIME_MAX {
                    eprintln!("seed {seed}: it never ends\n    replay: {}", replay_command(*seed));
                    std::process::exit(1);
                }
            }
        }
    });
}
