//! Keeping a tracer and the threads that it steers on one processor.
//!
//! They run strictly by turns, but the kernel would wake each on an idle processor. In a virtual machine that takes
//! ten times as long as a switch. See `journal/a-shorter-last-stop.md`.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::trace::Thread;

/// Dropping it gives each thread its own processors back. Meanwhile none may run its program, or start another thread.
pub(crate) struct Huddle {
    here: CpuSet,
    /// `None` is the tracer.
    members: Vec<(Option<Pid>, CpuSet)>,
}

impl Huddle {
    /// A thread that may not run on the tracer's processor is left out.
    pub fn with(threads: impl IntoIterator<Item = Thread>) -> Self {
        let (processor, mut here) = (sched_getcpu().min(CpuSet::MAX_CPU - 1), CpuSet::new());
        here.set(processor);
        let join = |id| {
            let own =
                sched_getaffinity(id).ok().filter(|it| it.is_set(processor) && *it != here)?;
            sched_setaffinity(id, &here).ok().map(|()| (id, own))
        };
        let ids = threads.into_iter().map(|it| Pid::from_raw(it.0)).chain([None]);
        Self { members: ids.filter_map(join).collect(), here }
    }
}

impl Drop for Huddle {
    fn drop(&mut self) {
        let mut all = CpuSet::new();
        (0..CpuSet::MAX_CPU).for_each(|it| all.set(it));
        // Any other set is the choice of somebody who has just run `taskset`.
        for (id, own) in self.members.iter().filter(|it| sched_getaffinity(it.0) == Ok(self.here)) {
            // A thread that has chosen nothing is to follow its cgroup's processors as they change.
            if sched_setaffinity(*id, &all).and_then(|()| sched_getaffinity(*id)) != Ok(*own) {
                sched_setaffinity(*id, own).ok();
            }
        }
    }
}
