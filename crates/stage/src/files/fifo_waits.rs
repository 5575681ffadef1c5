//! Finding a program that waits in vain to open a FIFO in a shared path.
//!
//! Each machine has a pipe of its own behind such a file. A stage that shows that it uses one stays on its caller's
//! machine. Anywhere else only the stage's own processes are sure to be met there, and those come at once.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use driftline_twin::trace::Thread;

use crate::files::file_calls::opened_path;
use crate::files::sight::Sight;
use crate::supervisor::user::User;
use crate::system_call::SystemCall;

/// With the half second between two looks, the caller hears within the five that a lost peer may take.
const PATIENCE: Duration = Duration::from_secs(4);
/// Where the kernel has such a thread sleep, with and without inlining.
const CHANNELS: [&str; 2] = ["fifo_open", "wait_for_partner"];

pub(crate) struct FifoWaits {
    sight: Sight,
    since: BTreeMap<(i32, PathBuf), Instant>,
}

impl FifoWaits {
    /// `None` if this node has the caller's own pipe behind every shared FIFO.
    pub fn new(sight: &Sight) -> Option<Self> {
        sight.has_remote_share().then(|| Self { sight: sight.clone(), since: BTreeMap::new() })
    }

    /// Returns a FIFO at which one of these threads has waited for too long.
    pub fn look(&mut self, threads: impl Iterator<Item = i32>, user: &User) -> Option<PathBuf> {
        let awaited = |thread: Thread| {
            let channel = thread.text("wchan");
            CHANNELS.iter().find(|it| channel.starts_with(**it))?;
            let path = opened_path(thread, &SystemCall::parse(&thread.text("syscall"))?)?;
            let path = user.with_file_rights(|| path.canonicalize()).ok()?;
            self.sight.is_remote_share(&path).then_some((thread.0, path))
        };
        let since = |wait| {
            let since = self.since.get(&wait).copied().unwrap_or_else(Instant::now);
            (wait, since)
        };
        self.since = threads.map(Thread).filter_map(awaited).map(since).collect();
        self.since.iter().find(|it| it.1.elapsed() >= PATIENCE).map(|it| it.0.1.clone())
    }
}
