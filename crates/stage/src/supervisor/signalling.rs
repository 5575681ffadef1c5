//! Sending signals to a stage's program. All but the `SIGKILL` that ends a stage go with its user's ids, so that they pass
//! over a process which has become another user, as `sudo` does.

use rustix::process::Pid;

use super::Warden;

impl Warden {
    /// For a signal from outside the line. A job's end also reaches the processes that have left its groups.
    pub(super) fn signal_stage(&self, signal: i32) {
        let groups = self.groups();
        let send = || groups.into_iter().for_each(|it| self.cell.signal(it, signal));
        match signal {
            libc::SIGKILL if self.is_of_job => self.cell.kill_program(),
            libc::SIGTERM if self.is_of_job => self.terminate_all(),
            libc::SIGKILL => send(),
            _ => self.user.with_signal_rights(send),
        }
    }

    /// For the `kill 0` of this stage or another.
    pub(super) fn signal_group(&self, signal: i32) {
        let send = || self.root.iter().for_each(|root| self.cell.signal(root.group, signal));
        self.user.with_signal_rights(send);
    }

    pub(super) fn terminate_all(&self) {
        let groups = self.groups();
        self.user.with_signal_rights(|| self.cell.terminate_program(&groups));
    }

    /// The first process may have made a group of its own, as `timeout` does.
    fn groups(&self) -> Vec<Pid> {
        self.root.into_iter().flat_map(|root| [root.group, self.first_process(root)]).collect()
    }
}
