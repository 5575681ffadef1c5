//! The process in whose name an anchor sends on a Unix socket.
//!
//! A server can ask who has sent each message, and some go by the pid alone, as systemd does. So that must
//! never be the node's. It is that of a child which has become the user and exited, and is not yet reaped.

use std::io;
use std::process::{Child, Command, Stdio};

use rustix::net::UCred;
use rustix::process::{Gid, Pid, Uid, WaitId, WaitIdOptions, waitid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

/// In the environment of a process that is started as a warden, the ids that it is to take instead.
const VARIABLE: &str = "DRIFTLINE_SENDER";

/// Making one waits, and so is not for the node's loop.
pub(crate) struct Sender {
    child: Child,
    pub credentials: UCred,
}

impl Sender {
    /// The node must be root.
    pub fn new(uid: u32, gid: u32) -> io::Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg(crate::WARDEN_ARGUMENT).env(VARIABLE, format!("{uid} {gid}"));
        let child =
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let (pid, uid, gid) = (Pid::from_child(&child), Uid::from_raw(uid), Gid::from_raw(gid));
        let sender = Self { child, credentials: UCred { pid, uid, gid } };
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        match rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), options))? {
            Some(status) if status.exit_status() == Some(0) => Ok(sender),
            _ => Err(io::Error::other("no process could take its user's ids")),
        }
    }

    /// In the child. Says whether this process is one, and so is to exit.
    pub fn become_if_asked() -> io::Result<bool> {
        let Ok(ids) = std::env::var(VARIABLE) else { return Ok(false) };
        let [uid, gid] = Vec::from_iter(ids.split(' ').flat_map(str::parse))[..] else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        set_thread_groups(&[])?;
        set_thread_gid(Gid::from_raw(gid))?;
        set_thread_uid(Uid::from_raw(uid))?;
        Ok(true)
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.child.wait().ok();
    }
}
