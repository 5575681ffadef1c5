//! The id on whose account a stage's user namespace is made.
//!
//! The kernel counts all that is made in a user namespace against its maker too: inotify instances and
//! watches, further namespaces, queued signals, message queues and more. If root were the maker, one user's
//! stages could use up the allowance of root, and so of every other user's stages. The user must not be the
//! maker either, since that has every capability in the namespace, where all ids are mapped. So each user
//! has a maker among the highest ids, which no program of a stage may have.

use std::io;

use rustix::fs::Uid;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use rustix::thread::{capabilities, set_capabilities, set_thread_res_uid};

use super::reserved_ids::MAKERS;

/// In a warden's environment, the id of the stage's owner. The namespaces are made before any message is
/// read, so that their first process holds none of the files that come with one.
pub(crate) const OWNER_VARIABLE: &str = "DRIFTLINE_STAGE_OWNER";

/// While this lasts, the kernel counts what the process makes against another user than root. The process
/// keeps its capabilities.
pub(crate) struct Account(());

impl Account {
    /// The process must be root's, and have one thread.
    pub fn of(user: Uid) -> io::Result<Self> {
        let rights = capabilities(None)?;
        set_thread_res_uid(Uid::ROOT, user, Uid::ROOT)?;
        let account = Self(());
        set_capabilities(None, rights)?;
        // A change of ids sets this to the machine's default.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        Ok(account)
    }

    /// `None` on a node that has no such id to take: one that is not root, or is root of a few ids only.
    pub fn of_maker() -> Option<Self> {
        let owner: u32 = std::env::var(OWNER_VARIABLE).ok()?.parse().ok()?;
        Self::of(Uid::from_raw(MAKERS.start + owner % (MAKERS.end - MAKERS.start))).ok()
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        set_thread_res_uid(Uid::ROOT, Uid::ROOT, Uid::ROOT).expect("the real id is still root's");
        set_dumpable_behavior(DumpableBehavior::NotDumpable).expect("any process may ask for that");
    }
}

/// A program with a maker's id would be root in the namespaces of other users' stages.
pub(crate) fn check_not_reserved(user: u32) -> io::Result<()> {
    if !MAKERS.contains(&user) {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the ids from {} to {} are reserved for nodes, and no user may have one",
        MAKERS.start,
        MAKERS.end - 1
    )))
}
