//! Names a seed whose core never returns, which the simulator cannot do from within.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;
use std::time::Duration;

use driftline_sim::replay_command;
use rustix::thread::{Pid, gettid};

const ROUND: Duration = Duration::from_secs(1);
/// A seed takes milliseconds. Its own thread's processor time is counted, so that a busy machine
/// accuses nobody, however unevenly it serves the threads.
const TIME_MAX: Duration = Duration::from_secs(10);

static RUNNING: Mutex<BTreeMap<u64, Running>> = Mutex::new(BTreeMap::new());

struct Running {
    thread: Pid,
    /// The thread's processor time at the first round that found this seed running.
    first_seen: Option<Duration>,
}

pub struct Watch(u64);

pub fn watch(seed: u64) -> Watch {
    let running = Running { thread: gettid(), first_seen: None };
    RUNNING.lock().expect("nothing panics with the lock").insert(seed, running);
    Watch(seed)
}

impl Drop for Watch {
    fn drop(&mut self) {
        RUNNING.lock().expect("nothing panics with the lock").remove(&self.0);
    }
}

fn processor_time(thread: Pid) -> Option<Duration> {
    let figures = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
    figures.split(' ').next()?.parse().ok().map(Duration::from_nanos)
}

pub fn start() {
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(ROUND);
            let mut running = RUNNING.lock().expect("nothing panics with the lock");
            for (seed, Running { thread, first_seen }) in running.iter_mut() {
                if let Some(used) = processor_time(*thread)
                    && used - *first_seen.get_or_insert(used) > TIME_MAX
                {
                    eprintln!("seed {seed}: it never ends\n    replay: {}", replay_command(*seed));
                    std::process::exit(1);
                }
            }
        }
    });
}
