//! Sending signals to a stage's program. They go with its user's ids, and so pass over a process that has become
//! another user, as `sudo` does. The exceptions give the user no new right.

use rustix::process::Pid;

use super::Warden;

impl Warden {
    /// For a signal from outside the line. A job's end also reaches the processes that have left its groups.
    pub(super) fn signal_stage(&self, signal: i32) {
        let groups = self.groups();
        let send = || groups.into_iter().for_each(|it| self.cell.signal(it, signal));
        match signal {
            libc::SIGKILL if self.is_of_job => self.cell.kill_program(),
            libc::SIGTERM if self.is_of_job => {
                let groups = self.groups();
                self.user.with_signal_rights(|| self.cell.terminate_program(&groups));
            }
            // `driftline kill` sends the first. Any user can send the others to any process that they have started, by its
            // terminal, and one that Ctrl-C spared would take the end of its input for the true one.
            libc::SIGKILL | libc::SIGINT | libc::SIGQUIT | libc::SIGHUP => send(),
            _ => self.user.with_signal_rights(send),
        }
    }

    /// For the `kill 0` of this stage or another.
    pub(super) fn signal_group(&self, signal: i32) {
        let send = || self.root.iter().for_each(|root| self.cell.signal(root.group, signal));
        self.user.with_signal_rights(send);
    }

    /// For a drain, which is an administrator's.
    pub(super) fn terminate_all(&self) {
        self.cell.terminate_program(&self.groups());
    }

    /// The first process may have made a group of its own, as `timeout` does.
    fn groups(&self) -> Vec<Pid> {
        self.root.into_iter().flat_map(|root| [root.group, self.first_process(root)]).collect()
    }
}
