//! The start time of each process, by which programs tell it from a later one with the same pid.
//!
//! Java signals a child only if that is still what it was, and lock files name it too. No call can set it, so the
//! preloaded library corrects `/proc/PID/stat` from the notes of `past`.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::time::Duration;

use driftline_twin::trace::Thread;
use serde::{Deserialize, Serialize};

use super::past::TICK;
use crate::protocol::leash::Leash;
use crate::supervisor::cell::Cell;

/// Its place among the fields that follow the process's name.
const FIELD: usize = 19;

/// By pid, in ticks of the program's clock.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StartTimes(BTreeMap<i32, i64>);

/// The processes that have come to this node in a move.
pub(crate) struct Arrivals {
    /// By the program's clock. Any process that has started later was born here.
    at: i64,
    /// For each, what the warden reads, and what the program is shown.
    times: BTreeMap<i32, [i64; 2]>,
}

/// A descriptor for such a file would show another start time after a move.
pub(crate) fn is_shown_by(path: &Path) -> bool {
    path.ends_with("stat") && path.parent().and_then(Path::parent) == Some(Path::new("/proc"))
}

impl StartTimes {
    /// As the program is shown them. It must be held.
    pub fn of(cell: &mut Cell, arrivals: Option<&Arrivals>) -> io::Result<Self> {
        let mut times = Self::read(cell.processes()?);
        let Some(arrivals) = arrivals else { return Ok(times) };
        let mut born_here = Vec::new();
        for (&pid, time) in &mut times.0 {
            match arrivals.times.get(&pid) {
                Some(&[real, shown]) if real == *time => *time = shown,
                _ => born_here.push(pid),
            }
        }
        if !born_here.is_empty() {
            // The kernel adds the offset of the reader's clock before it rounds. Only the warden's children have the program's.
            let (ours, its) = Leash::pair()?;
            let read = || _ = its.send_now(&Self::read(born_here.into_iter()), &[]);
            cell.fork_helper(vec![its.as_fd().as_raw_fd()], read)?;
            drop(its);
            times.0.extend(ours.await_message::<Self>()?.0.0);
        }
        Ok(times)
    }

    fn read(processes: impl Iterator<Item = i32>) -> Self {
        let read = |pid| {
            let stat = Thread(pid).text("stat");
            stat.rsplit(')').next()?.split_whitespace().nth(FIELD)?.parse().ok()
        };
        Self(processes.filter_map(|pid| Some((pid, read(pid)?))).collect())
    }
}

impl Arrivals {
    /// The processes have been restored, and are held. `uptime` is by their clock.
    pub fn new(shown: &StartTimes, uptime: Duration) -> Self {
        let real = StartTimes::read(shown.0.keys().copied()).0.into_iter();
        let times = real.map(|(pid, real)| (pid, [real, shown.0[&pid]])).collect();
        Self { at: (uptime.as_nanos() / TICK.as_nanos()) as i64, times }
    }

    pub fn notes(&self) -> impl Iterator<Item = (i32, [i64; 3])> {
        self.times.iter().map(|(&pid, &[_, shown])| (pid, [self.at, shown, 0]))
    }
}
