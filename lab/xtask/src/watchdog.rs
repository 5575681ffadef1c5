//! Names a seed whose core never returns, which the simulator cannot do from within.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use driftline_sim::replay_command;

const ROUND: Duration = Duration::from_secs(1);
/// A seed takes milliseconds. Rounds are counted, so that a machine that stood still accuses nobody.
const ROUNDS_MAX: u32 = 10;

/// For how many rounds each running seed has run.
static RUNNING: Mutex<BTreeMap<u64, u32>> = Mutex::new(BTreeMap::new());

pub struct Watch(u64);

pub fn watch(seed: u64) -> Watch {
    RUNNING.lock().expect("nothing panics with the lock").insert(seed, 0);
    Watch(seed)
}

impl Drop for Watch {
    fn drop(&mut self) {
        RUNNING.lock().expect("nothing panics with the lock").remove(&self.0);
    }
}

pub fn start() {
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(ROUND);
            for (seed, rounds) in RUNNING.lock().expect("nothing panics with the lock").iter_mut() {
                *rounds += 1;
                if *rounds > ROUNDS_MAX {
                    eprintln!("seed {seed}: it never ends\n    replay: {}", replay_command(*seed));
                    std::process::exit(1);
                }
            }
        }
    });
}
