//! Turning a new process of the operating system into its user's.

use std::io;
use std::process::Command;

use rustix::process::{Gid, Pid, Resource, Rlimit, Uid, geteuid, getrlimit, setrlimit};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};
use serde::{Deserialize, Serialize};

use super::{Owner, Quota};
use crate::cgroup::{Cgroup, Charges, Claim};
use crate::sys;

/// As whom a program is to run, and within what.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Warrant {
    pub owner: Owner,
    pub(super) quota: Option<Quota>,
    pub(super) cgroup: Box<Cgroup>,
}

impl Warrant {
    /// Whether this process could become the user's.
    pub fn check(&self) -> io::Result<()> {
        let (Owner { uid, gid, groups, .. }, ours) = (&self.owner, geteuid().as_raw());
        // To the kernel, all ones means "leave it as it is".
        let has_blank = [uid, gid].into_iter().chain(groups).any(|&id| id == u32::MAX);
        if has_blank || (ours != 0 && ours != *uid) {
            let problem = format!("it is user {uid}'s, and this node runs as user {ours}");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
        }
        Ok(())
    }

    /// Puts this process, which must have one thread, in the program's cgroup. Call it first in
    /// whatever is to become or to restore the program, while that still has the node's rights.
    pub fn join_cgroup(&self) -> io::Result<()> {
        self.cgroup.join()
    }

    /// Starts `command` in the program's cgroup, faster than it could join. See `Cgroup::spawn`.
    pub fn spawn_in_cgroup(&self, command: &mut Command) -> io::Result<Pid> {
        self.cgroup.spawn(command)
    }

    /// The same, but it waits until the program runs, and fails if that cannot.
    pub fn start_in_cgroup(&self, command: &mut Command, choose_pid: impl Fn()) -> io::Result<Pid> {
        let (reader, mut writer) = io::pipe()?;
        let complain = move |error: io::Error| {
            _ = io::Write::write_all(&mut writer, error.to_string().as_bytes())
        };
        let pid = self.cgroup.spawn_or(command, choose_pid, complain)?;
        let complaint = io::read_to_string(reader)?;
        if complaint.is_empty() {
            return Ok(pid);
        }
        rustix::process::waitpid(Some(pid), rustix::process::WaitOptions::empty()).ok();
        Err(io::Error::other(complaint))
    }

    /// `None` for an administrator.
    pub fn quota(&self) -> Option<Quota> {
        self.quota
    }

    /// The most memory that the program may have.
    pub fn memory_bytes_max(&self) -> Option<u64> {
        self.quota?.program_bytes
    }

    /// Whether a pool's limit holds for it too.
    pub fn is_pooled(&self) -> bool {
        self.cgroup.is_pooled()
    }

    /// The room in its pools, up to `most`, and a claim on `bytes` of that if they fit.
    pub fn claim_in_pools(&self, bytes: u64, most: u64) -> io::Result<(u64, Claim)> {
        self.cgroup.claim(bytes, most)
    }

    /// Its `charges` outlast the program for as long as these are open.
    pub fn keep_cgroup(&self) -> Vec<std::fs::File> {
        self.cgroup.keep()
    }

    /// What the program has used on this node.
    pub fn charges(&self) -> Charges {
        self.cgroup.charges()
    }

    /// The most that it may have in a temporary directory of its own. That counts as its memory too.
    pub fn temporary_bytes_max(&self) -> io::Result<u64> {
        let total = crate::memory::total_bytes()?;
        let Some(quota) = self.quota else { return Ok(total / 2) };
        Ok(quota.temporary_bytes.or(quota.program_bytes).unwrap_or(total / 4))
    }

    /// The process must have one thread.
    pub fn assume(&self) -> io::Result<()> {
        self.check()?;
        let Owner { uid, gid, ref groups, .. } = self.owner;
        lower(Resource::Data, self.quota.and_then(|quota| quota.program_bytes))?;
        lower(Resource::Nproc, self.quota.map(|quota| quota.tasks))?;
        if uid != geteuid().as_raw() {
            // While it is still root's, since a user's quota of keys is only 200.
            sys::leave_session_keyring()?;
            set_thread_groups(&groups.iter().copied().map(Gid::from_raw).collect::<Vec<_>>())?;
            set_thread_gid(Gid::from_raw(gid))?;
            set_thread_uid(Uid::from_raw(uid))?;
            sys::link_user_keyring().ok();
        }
        Ok(())
    }
}

fn lower(resource: Resource, to: Option<u64>) -> io::Result<()> {
    let Some(to) = to else { return Ok(()) };
    let limit = Some(getrlimit(resource).maximum.map_or(to, |ours| ours.min(to)));
    Ok(setrlimit(resource, Rlimit { current: limit, maximum: limit })?)
}
