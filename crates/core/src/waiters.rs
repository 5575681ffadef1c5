//! Which of a process's calls wait on which reference.
//!
//! A server has a wait open on each of its sockets. If every change of one had it look over them all, to close
//! 2,000 would take seconds. So a process with many calls keeps this index. It may also list calls that are
//! over, and is built anew once those are most of it.

use std::collections::BTreeSet;

use crate::call::CallId;
use crate::id::ReferenceId;

/// With no more calls than this, a process keeps none.
pub(crate) const CALLS_WITHOUT_INDEX_MAX: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct Waiters {
    entries: BTreeSet<(ReferenceId, CallId)>,
    /// How many entries it was built with.
    built_with: usize,
}

impl FromIterator<(ReferenceId, CallId)> for Waiters {
    fn from_iter<I: IntoIterator<Item = (ReferenceId, CallId)>>(entries: I) -> Self {
        let entries = BTreeSet::from_iter(entries);
        Self { built_with: entries.len(), entries }
    }
}

impl Waiters {
    pub fn add(&mut self, entries: impl Iterator<Item = (ReferenceId, CallId)>) {
        self.entries.extend(entries);
    }

    /// `calls` is how many the process has.
    pub fn is_outdated(&self, calls: usize) -> bool {
        self.entries.len() > 2 * (self.built_with + calls)
    }

    /// The calls that may wait on any of `references`, in order. Those that are not waiting are dropped.
    pub fn of(
        &mut self,
        references: &[ReferenceId],
        is_waiting: impl Fn(CallId) -> bool,
    ) -> BTreeSet<CallId> {
        let mut found = BTreeSet::new();
        for &key in references {
            let range = (key, CallId(0))..=(key, CallId(u64::MAX));
            self.entries.extract_if(range.clone(), |&(_, call)| !is_waiting(call)).for_each(drop);
            found.extend(self.entries.range(range).map(|&(_, call)| call));
        }
        found
    }
}
