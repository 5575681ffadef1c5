//! Keeping on disk the stderr that ended workers have left on this node, so that it outlives a restart.

use std::time::Duration;

use driftline_arbiter::complain;
use driftline_core::ProcessId;
use driftline_node::users::{Rest, Unshown};

use super::store::{Store, Stored};

/// How long a daemon that stops waits for each write.
const LAST_WRITE_WITHIN: Duration = Duration::from_secs(5);

pub(super) struct LastLines {
    store: Store<Rest>,
    unshown: Unshown,
    /// One write at most is under way, so that a slow disk holds nothing beyond the users' quotas.
    is_writing: bool,
}

impl Stored for Rest {
    type Key = (u32, ProcessId);

    fn file_stem((user, worker): &Self::Key) -> String {
        format!("{user}.{worker}")
    }
}

impl LastLines {
    pub fn load(store: Store<Rest>, unshown: Unshown) -> Self {
        unshown.restore(store.load());
        Self { store, unshown, is_writing: false }
    }

    /// For each turn of the daemon's loop.
    pub fn save(&mut self) {
        self.save_waiting(Duration::ZERO);
    }

    pub fn save_before_exit(&mut self) {
        self.save_waiting(LAST_WRITE_WITHIN);
    }

    /// What cannot be written stays in memory.
    fn save_waiting(&mut self, patience: Duration) {
        loop {
            let result = if self.is_writing {
                let Some((_, result)) = self.store.next_outcome(patience) else { return };
                self.is_writing = false;
                result
            } else {
                let Some(change) = self.unshown.next_change() else { return };
                self.store.change(change).inspect(|()| self.is_writing = true)
            };
            if let Err(error) = result {
                complain!("cannot save a worker's last stderr in the state directory: {error}");
            }
        }
    }
}
