//! Holding a program's first change of each of its caller's files until the client's node has saved that name.
//!
//! A recipe that is lost reports nothing more, and can still write for a few seconds. Its client must know every
//! file that it may have left half made.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::path::PathBuf;

use crate::moving::holdings::field;
use crate::protocol::leash::FromWarden;
use crate::supervisor::Warden;
use crate::supervisor::filter::Call;
use crate::supervisor::lease::Lease;
use crate::{Activity, Change};

/// Names that are forgotten are only announced again.
const KNOWN_MAX: usize = 1 << 12;
/// The kernel's own code for a call that begins again once its thread has been stopped.
const ERESTARTNOINTR: i32 = 513;

#[derive(Default)]
pub(crate) struct Announcements {
    known: HashSet<PathBuf>,
    count: u64,
    /// Each call with the number of its announcement, and its paths.
    waiting: VecDeque<(u64, Call, Vec<PathBuf>)>,
}

impl Warden {
    /// Answers the call, as soon as the client knows of these changes.
    pub(crate) fn announce(
        &mut self,
        call: Call,
        mut changes: Vec<(PathBuf, Change)>,
    ) -> io::Result<()> {
        changes
            .retain(|(path, _)| self.is_callers(path) && !self.announcements.known.contains(path));
        if changes.is_empty() || matches!(self.lease, Lease::Unlimited) {
            self.calls.iter().for_each(|calls| calls.answer(&call, None));
            return Ok(());
        }
        self.announcements.count += 1;
        let (number, paths) = (self.announcements.count, changes.iter().map(|it| it.0.clone()));
        self.announcements.waiting.push_back((number, call, paths.collect()));
        let written = changes.into_iter().map(|(path, change)| (path.into(), change)).collect();
        self.tell(&FromWarden::Announce(number, Activity { written, ..Activity::default() }))
    }

    pub(crate) fn on_announced(&mut self, last: u64) {
        let Announcements { known, waiting, .. } = &mut self.announcements;
        while let Some((_, call, paths)) = waiting.pop_front_if(|it| it.0 <= last) {
            if known.len() >= KNOWN_MAX {
                known.clear();
            }
            known.extend(paths);
            self.calls.iter().for_each(|calls| calls.answer(&call, None));
        }
    }

    /// The node saves no report during a move, so those calls begin again after it. Every thread that the
    /// warden traces must have been told to stop.
    pub(crate) fn put_off_announced_calls(&mut self) {
        let ours = std::process::id().to_string();
        self.announcements.waiting.retain(|(_, call, _)| {
            let is_stopping = field(&call.thread.text("status"), "TracerPid:") == Some(&ours);
            for calls in self.calls.iter().filter(|_| is_stopping) {
                calls.answer(call, Some(Err(io::Error::from_raw_os_error(ERESTARTNOINTR))));
            }
            !is_stopping
        });
    }
}
