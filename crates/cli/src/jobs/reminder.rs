//! The warning that a job does not answer. It comes from a thread, since one try can take several timeouts.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use driftline_node::control::JobId;

use crate::output;

/// The job, how long it may take, and what ends when it has answered.
type Wait = (JobId, Duration, mpsc::Receiver<()>);

pub struct Reminder(Sender<Wait>);

impl Reminder {
    pub fn start() -> Self {
        let (sender, waits) = mpsc::channel::<Wait>();
        thread::spawn(move || {
            for (id, patience, answered) in waits {
                if answered.recv_timeout(patience) == Err(RecvTimeoutError::Timeout) {
                    output::warning(format_args!("job {id} does not answer; waiting for it"));
                }
            }
        });
        Self(sender)
    }

    /// The warning comes unless the result is dropped in time.
    pub fn set(&self, id: JobId, patience: Duration) -> Sender<()> {
        let (waiting, answered) = mpsc::channel();
        self.0.send((id, patience, answered)).ok();
        waiting
    }
}
