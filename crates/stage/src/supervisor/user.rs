//! Running something as the stage's owner: the program, and every tool that touches its files.
//!
//! A user can change where a path leads, so whatever follows one of the program's paths must have the
//! user's rights and no more. CRIU gets capabilities besides, but only in the stage's user namespace.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;

use driftline_node::users::{Owner, Warrant};
use rustix::fs::{Gid, Uid};
use rustix::process::{DumpableBehavior, getegid, geteuid, getgroups, set_dumpable_behavior};
use rustix::thread::{
    CapabilitySet, CapabilitySets, LinkNameSpaceType, configure_capability_in_ambient_set,
    move_into_link_name_space, set_capabilities, set_keep_capabilities, set_thread_groups,
    set_thread_res_uid,
};

use super::maker::{self, Account};

pub(crate) const TOOLS: &str = "/usr/local/bin:/usr/bin:/bin";

#[derive(Clone)]
pub(crate) struct User {
    pub warrant: Warrant,
    /// Root does not join it, and so keeps its rights over the machine.
    namespace: Option<Arc<OwnedFd>>,
}

impl User {
    pub fn new(warrant: Warrant, namespace: Option<OwnedFd>) -> io::Result<Self> {
        // An error from between a fork and its exec would lose its words.
        warrant.check()?;
        maker::check_not_reserved(warrant.owner.uid)?;
        let namespace = namespace.filter(|_| warrant.owner.uid != 0).map(Arc::new);
        Ok(Self { warrant, namespace })
    }

    pub fn is_root(&self) -> bool {
        self.warrant.owner.uid == 0
    }

    pub fn namespace(&self) -> Option<BorrowedFd<'_>> {
        self.namespace.as_ref().map(AsFd::as_fd)
    }

    /// The user and the group that its program starts with, unless that is root and may have any.
    pub fn confined_ids(&self) -> Option<[u32; 2]> {
        let owner = &self.warrant.owner;
        // A node leaves its own user's programs in its own group.
        let gid = if owner.uid == geteuid().as_raw() { getegid().as_raw() } else { owner.gid };
        (!self.is_root()).then_some([owner.uid, gid])
    }

    /// What to give `chown`. A node that is not root has only its own ids to give.
    pub fn ids(&self) -> (Option<Uid>, Option<Gid>) {
        let (owner, may) = (&self.warrant.owner, geteuid().is_root());
        (may.then(|| Uid::from_raw(owner.uid)), may.then(|| Gid::from_raw(owner.gid)))
    }

    /// Whether a file of its making can have this owner and group.
    pub fn could_make(&self, uid: u32, gid: u32) -> bool {
        let is_in_group = |own| gid == own || self.warrant.owner.groups.contains(&gid);
        self.confined_ids().is_none_or(|[user, group]| uid == user && is_in_group(group))
    }

    /// Whether capabilities given to this user would end at the stage.
    pub fn check_confined(&self) -> io::Result<()> {
        if self.is_root() || self.namespace.is_some() || !geteuid().is_root() {
            return Ok(());
        }
        Err(io::Error::other(
            "this machine allows no user namespaces, without which only root's programs move",
        ))
    }

    /// Whether the thread is in the user namespace in which the stage's programs start.
    pub fn has_in_namespace(&self, thread: i32) -> bool {
        let of = |who: &str| rustix::fs::stat(format!("/proc/{who}/ns/user"));
        let ours = self.namespace.as_ref().map_or_else(|| of("self"), rustix::fs::fstat);
        matches!((ours, of(&thread.to_string())), (Ok(ours), Ok(its)) if ours.st_ino == its.st_ino)
    }

    /// The calling process must have one thread. This makes no call that the `filter` reports.
    pub fn take_rights(&self, capabilities: CapabilitySet) -> io::Result<()> {
        if let Some(namespace) = &self.namespace {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::User))?;
        }
        if self.is_root() || capabilities.is_empty() {
            return self.warrant.assume();
        }
        set_keep_capabilities(true)?;
        self.warrant.assume()?;
        let (effective, permitted, inheritable) = (capabilities, capabilities, capabilities);
        set_capabilities(None, CapabilitySets { effective, permitted, inheritable })?;
        Ok(capabilities.iter().try_for_each(|it| configure_capability_in_ambient_set(it, true))?)
    }

    /// Runs `work` in the warden, with the user's id and groups for every file that it opens.
    pub fn with_file_rights<T>(&self, work: impl FnOnce() -> T) -> T {
        with_file_rights(&self.warrant.owner, work)
    }

    /// Runs `work` in the warden, with the user's ids for every signal that it sends.
    pub fn with_signal_rights(&self, work: impl FnOnce()) {
        let (Some(user), _) = self.ids() else { return work() };
        // The kernel goes by the real id too. The saved one keeps the way back open, and the user from tracing the warden.
        set_thread_res_uid(user, user, Uid::ROOT).expect("root may take its stage's id");
        work();
        set_thread_res_uid(Uid::ROOT, Uid::ROOT, Uid::ROOT).expect("the saved id is still root's");
        // A change of ids sets this to the machine's default.
        set_dumpable_behavior(DumpableBehavior::NotDumpable).expect("any process may ask for that");
    }

    /// Runs `work` in the warden, with all its rights, so that the kernel counts what it makes against
    /// the user's limits and not against root's.
    pub fn on_account<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let (Some(uid), _) = self.ids() else { return work() };
        Account::of(uid).and_then(|_account| work())
    }

    /// It gets nothing of the node's environment, nor of the user's.
    pub fn tool(&self, program: impl AsRef<OsStr>, capabilities: CapabilitySet) -> Command {
        self.as_tool(Command::new(program), capabilities)
    }

    /// For a command that has something to do while it still has the warden's rights.
    pub fn as_tool(&self, mut command: Command, capabilities: CapabilitySet) -> Command {
        let rank = || {
            driftline_node::memory::rank_as_program();
            Ok(())
        };
        // SAFETY: the warden has one thread, so its child may do anything.
        unsafe { command.pre_exec(rank) };
        self.as_ranked_tool(command, capabilities)
    }

    /// The same, for one that sees to its own rank among what the kernel kills for memory.
    pub fn as_ranked_tool(&self, mut command: Command, capabilities: CapabilitySet) -> Command {
        let user = self.clone();
        command.env_clear().env("PATH", TOOLS).current_dir("/");
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        // SAFETY: the warden has one thread, so its child may do anything.
        unsafe { command.pre_exec(move || user.take_rights(capabilities)) };
        command
    }
}

/// Only the calling thread has those rights.
pub(crate) fn with_file_rights<T>(owner: &Owner, work: impl FnOnce() -> T) -> T {
    // A node that is not root cannot change its groups, and is the user itself.
    let ours = getgroups().unwrap_or_default();
    let theirs: Vec<_> = owner.groups.iter().copied().map(Gid::from_raw_unchecked).collect();
    set_thread_groups(&theirs).ok();
    // SAFETY: each call takes a number, and returns the one before.
    let (gid, uid) = unsafe { (libc::setfsgid(owner.gid), libc::setfsuid(owner.uid)) };
    let result = work();
    // SAFETY: as above.
    unsafe { (libc::setfsuid(uid.cast_unsigned()), libc::setfsgid(gid.cast_unsigned())) };
    set_thread_groups(&ours).ok();
    result
}
