//! Listings, a page at a time, so that no answer holds up the loop however much the node has.

use std::time::{Duration, Instant};

use driftline_core::{Id, InboxId, InboxView, ProcessId, ReferenceId, ReferenceView};

use super::Daemon;
use crate::control::{Page, ProcessInfo};
use crate::users::Owner;

const PAGE_FOR_MAX: Duration = Duration::from_micros(300);

impl Daemon {
    /// A user whom the node does not admit sees only their jobs' keepers, which a drain may have brought here.
    pub(super) fn list_processes(
        &mut self,
        caller: &Owner,
        after: Option<Id>,
    ) -> Page<ProcessInfo> {
        let is_admin = self.host.users().is_admin(caller);
        let is_admitted = self.host.users().check_admits(caller).is_ok();
        let is_shown = |it: &ProcessInfo| is_admitted || it.is_keeper();
        page(self.core.processes_after(after.map(ProcessId)).map(|id| {
            let may_see = is_admin || self.host.is_managed_by(id, caller);
            (id.0, may_see.then(|| self.host.describe(id)).flatten().filter(is_shown))
        }))
    }

    /// A user sees those of which a process that they manage has an end here.
    pub(super) fn list_inboxes(&self, caller: &Owner, after: Option<Id>) -> Page<InboxView> {
        let may_see = self.sight_of(caller);
        page(self.core.inboxes_after(after.map(InboxId)).map(|view| {
            let mut owners = view.ends.iter().map(|end| self.core.owner_of(end.reference));
            (view.id.0, (may_see(None) || owners.any(&may_see)).then_some(view))
        }))
    }

    pub(super) fn list_references(&self, caller: &Owner, after: Option<Id>) -> Page<ReferenceView> {
        let may_see = self.sight_of(caller);
        let views = self.core.references_after(after.map(ReferenceId));
        page(views.map(|view| (view.id.0, may_see(view.process).then_some(view))))
    }

    /// Whether `caller` may see what belongs to a process, or to none.
    fn sight_of(&self, caller: &Owner) -> impl Fn(Option<ProcessId>) -> bool {
        let is_admin = self.host.users().is_admin(caller);
        move |process| is_admin || process.is_some_and(|it| self.host.is_managed_by(it, caller))
    }
}

/// Of rows that come in the order of their ids. Those that are `None` are not to be shown.
fn page<T>(rows: impl Iterator<Item = (Id, Option<T>)>) -> Page<T> {
    let until = Instant::now() + PAGE_FOR_MAX;
    let mut page = Page { rows: Vec::new(), next: None };
    for (id, row) in rows {
        page.rows.extend(row);
        if Instant::now() > until {
            page.next = Some(id);
            break;
        }
    }
    page
}
