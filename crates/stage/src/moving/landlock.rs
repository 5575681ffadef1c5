//! Finding out whether a thread is in a Landlock sandbox, which CRIU would drop without a word.
//!
//! Nothing in `/proc` shows one. But whatever its rules are, a sandbox forbids inspecting any process
//! outside it. So each thread is made to ask about a *witness*: a process that has the thread's ids
//! and no capabilities, and that the thread could therefore inspect if it were free.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Child;

use rustix::fs::{Gid, Uid};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use rustix::thread::{
    CapabilitySet, CapabilitySets, set_capabilities, set_no_new_privs, set_thread_gid,
    set_thread_uid,
};

use super::holdings::field;
use super::threads::Threads;
use crate::supervisor::user::User;
use driftline_twin::{Injector, Thread};

/// It has ended and has not been reaped, so it has nothing left but its credentials.
struct Witness(Child);

/// The threads must be held.
pub(crate) fn check(threads: &mut Threads, user: &User) -> io::Result<()> {
    let mut witnesses = BTreeMap::new();
    // Only a thread with this flag or with a capability can enter a sandbox.
    let mut suspects = threads.all_held();
    suspects.retain(|it| {
        user.is_root()
            || field(&it.text("status"), "NoNewPrivs:") != Some("0")
            || !user.has_in_namespace(it.0)
    });
    let answers = ask_about(threads, &suspects, std::process::id())?;
    for (thread, _) in suspects.into_iter().zip(answers).filter(|it| it.1 != Err(Errno::FAULT)) {
        let status = thread.text("status");
        let id = |name| field(&status, name).and_then(|it| it.parse().ok()).ok_or(Errno::SRCH);
        let witness = match witnesses.entry((id("Uid:")?, id("Gid:")?)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let witness = Witness::start(user, *entry.key())?;
                entry.insert(witness)
            }
        };
        match ask_about(threads, &[thread], witness.0.id())?[0] {
            Err(Errno::FAULT) => {}
            Err(Errno::PERM | Errno::ACCESS) => {
                return Err(io::Error::other(format!(
                    "`{}` has a Landlock sandbox or a user namespace of its own, which a move would \
                     lift; it moves if it is run without that",
                    thread.text("comm").trim_end()
                )));
            }
            _ => return Err(io::Error::other("one of its threads ended while it was inspected")),
        }
    }
    Ok(())
}

/// The call has nowhere to put its answer, which it finds out only if it may give one.
fn ask_about(
    threads: &mut Threads,
    askers: &[Thread],
    pid: u32,
) -> io::Result<Vec<Result<u64, Errno>>> {
    threads.inject_all(askers, |all| {
        Ok(Injector::call_all(all.iter().map(|it| (it, libc::SYS_get_robust_list, [pid.into()]))))
    })
}

impl Witness {
    /// Only a stage of root's can have threads with other ids than its owner's.
    fn start(user: &User, (uid, gid): (u32, u32)) -> io::Result<Self> {
        let mut command = user.tool("true", CapabilitySet::empty());
        let step_down = move || {
            set_thread_gid(Gid::from_raw(gid))?;
            set_thread_uid(Uid::from_raw(uid))?;
            let none = CapabilitySet::empty();
            let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
            set_capabilities(None, sets)?;
            // Root would otherwise get its capabilities back from `execve`.
            Ok(set_no_new_privs(true)?)
        };
        if user.is_root() {
            // SAFETY: the closure only makes system calls.
            unsafe { command.pre_exec(step_down) };
        }
        let cannot = |error| io::Error::other(format!("cannot run true: {error}"));
        let witness = Self(command.spawn().map_err(cannot)?);
        let (pid, ended) = (Pid::from_child(&witness.0), WaitIdOptions::EXITED);
        // Its user may stop it, and the warden must not wait for ever then.
        let flags = ended | WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT;
        retry_on_intr(|| waitid(WaitId::Pid(pid), flags))?;
        Ok(witness)
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}
