//! What each thread has for itself.

use std::io;

use serde::{Deserialize, Serialize};

use super::signals::Queue;
use super::{line, number, oddities, require};
use crate::script::{Outcome, Script};
use crate::trace::Thread;
use crate::{Usages, args, ask_usages};

const CAPABILITY_VERSION: u64 = 0x2008_0522;
const IOPRIO_WHO_PROCESS: i32 = 1;

/// The lines of `status` that a twin is born with.
const IDS: [&str; 4] = ["Uid:", "Gid:", "Groups:", "CapBnd:"];
/// Root's twin is born with these too. Any other's drops them all in the end.
const CAPABILITIES: [&str; 4] = ["CapInh:", "CapPrm:", "CapEff:", "CapAmb:"];

#[derive(Serialize, Deserialize)]
pub(super) struct Task {
    pub thread: Thread,
    rights: Rights,
    name: [u64; 2],
    /// Its `stack_t`.
    signal_stack: [u64; 3],
    /// The word that the kernel clears when the thread ends.
    tid_address: u64,
    robust_list: [u64; 2],
    /// The address, the size and the signature.
    rseq: [u64; 3],
    parent_death_signal: u64,
    has_no_new_privileges: bool,
    scheduling: Scheduling,
}

#[derive(Serialize, Deserialize)]
pub(super) struct TaskMoment {
    /// Without the zeroes at its end, and how long it is with them.
    vector_registers: (Vec<u8>, u16),
    pub pending: Queue,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Rights {
    is_root: bool,
    lines: Vec<String>,
    /// That of AppArmor or SELinux.
    label: String,
}

/// Anybody of the same user may change these. The warden carries all but the policy, as it found them in
/// the stop in which the `State` was read.
#[derive(PartialEq, Serialize, Deserialize)]
struct Scheduling {
    policy: i32,
    priorities: [i64; 2],
    processors: Vec<u64>,
}

impl Task {
    /// The thread itself must run the script.
    pub fn ask(
        script: &mut Script,
        thread: Thread,
        status: &str,
    ) -> io::Result<impl FnOnce(&Outcome) -> io::Result<Self> + use<>> {
        oddities::check_movable(thread)?;
        let has_none =
            CAPABILITIES.iter().all(|it| number(status, it, 16).is_ok_and(|set| set == 0));
        require(has_none || is_root(status), thread, "has capabilities")?;
        let (rights, has_no_new_privileges) =
            (Rights::of(thread, status), number(status, "NoNewPrivs:", 10)? == 1);
        let (scheduling, oddities) = (Scheduling::of(thread), oddities::ask_thread(script, status));
        let [name, tid_address, parent_death_signal] =
            [libc::PR_GET_NAME, libc::PR_GET_TID_ADDRESS, libc::PR_GET_PDEATHSIG].map(|what| {
                let answer = script.words(&[0; 2]);
                script.call(libc::SYS_prctl, args![what, answer]);
                answer
            });
        let [signal_stack, robust_list] = [(); 2].map(|()| script.words(&[0; 3]));
        script.call(libc::SYS_sigaltstack, args![0, signal_stack]);
        script.call(libc::SYS_get_robust_list, args![0, robust_list, robust_list.at(8)]);
        Ok(move |done: &Outcome| {
            let word = |place| done.words::<1>(place)[0];
            oddities::refuse(thread, &oddities(done))?;
            Ok(Self {
                thread,
                rights,
                name: done.words(name),
                signal_stack: done.words(signal_stack),
                tid_address: word(tid_address),
                robust_list: done.words(robust_list),
                rseq: thread.rseq_registration(),
                parent_death_signal: word(parent_death_signal),
                has_no_new_privileges,
                scheduling,
            })
        })
    }

    pub fn check_rights(&self, twins: &Rights) -> io::Result<()> {
        (self.rights == *twins).then_some(()).ok_or_else(|| {
            io::Error::other("it has other ids or capabilities than the target would start it with")
        })
    }

    /// This ends the thread's last script, as it lets the kernel write into the twin's memory.
    /// The result completes the thread once that has run, and tells what building it has used.
    pub fn give<'a>(
        &self,
        script: &mut Script,
        first: Thread,
        moment: &'a TaskMoment,
    ) -> impl FnOnce(&Outcome) -> io::Result<(Thread, Usages)> + use<'a> {
        moment.pending.give(script, first, Some(self.thread));
        if !self.rights.is_root {
            let (header, none) = (script.words(&[CAPABILITY_VERSION]), script.words(&[0; 3]));
            script.call(libc::SYS_capset, args![header, none]);
        }
        if self.has_no_new_privileges {
            script.call(libc::SYS_prctl, args![libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0]);
        }
        let (name, signal_stack) = (script.words(&self.name), script.words(&self.signal_stack));
        script.call(libc::SYS_prctl, args![libc::PR_SET_NAME, name]);
        script.call(libc::SYS_prctl, args![libc::PR_SET_PDEATHSIG, self.parent_death_signal]);
        script.call(libc::SYS_sigaltstack, args![signal_stack, 0]);
        script.call(libc::SYS_set_tid_address, args![self.tid_address]);
        script.call(libc::SYS_set_robust_list, args![self.robust_list[0], self.robust_list[1]]);
        if let [address @ (1..), size, signature] = self.rseq {
            script.call(libc::SYS_rseq, args![address, size, 0, signature]);
        }
        let priority = script.words(&[0]);
        script.call(libc::SYS_sched_setscheduler, args![0, self.scheduling.policy, priority]);
        let (thread, usages) = (self.thread, ask_usages(script));
        move |done| moment.give_registers(thread).map(|()| (thread, usages(done)))
    }
}

impl TaskMoment {
    /// The `status` must be older than the queue.
    pub fn read(task: &Task, status: &str, pending: Queue) -> io::Result<Self> {
        let thread = task.thread;
        let mut registers = thread.vector_registers();
        let size = registers.len() as u16;
        require(size > 0, thread, "has ended")?;
        registers.truncate(registers.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1));
        pending.check_whole(thread, status, "SigPnd:")?;
        let is_same = Scheduling::of(thread) == task.scheduling;
        require(is_same, thread, "was given another priority or other processors during the move")?;
        Ok(Self { vector_registers: (registers, size), pending })
    }

    fn give_registers(&self, thread: Thread) -> io::Result<()> {
        let (mut registers, size) = self.vector_registers.clone();
        registers.resize(size.into(), 0);
        let is_set = thread.set_vector_registers(&mut registers);
        require(is_set, thread, "has registers that the target's processor does not take")
    }
}

impl Rights {
    /// Those that a thread has chosen, and its node has not.
    pub fn describe(status: &str) -> impl Iterator<Item = String> {
        let names = IDS[..if is_root(status) { IDS.len() } else { 2 }].iter().chain(&CAPABILITIES);
        let ban = ["NoNewPrivs:"].iter().filter(|it| line(status, it) == "1");
        names.chain(ban).map(|it| format!("has the rights `{it} {}`", line(status, it)))
    }

    pub fn of(thread: Thread, status: &str) -> Self {
        let is_root = is_root(status);
        let names = IDS.iter().chain(CAPABILITIES.iter().filter(|_| is_root));
        Self {
            is_root,
            lines: names.map(|it| line(status, it).to_owned()).collect(),
            label: thread.text("attr/current"),
        }
    }
}

impl Scheduling {
    fn of(Thread(id): Thread) -> Self {
        let mut processors = vec![0_u64; 128];
        let room = size_of_val(&processors[..]);
        // SAFETY: the last call writes no more than the room that it is given, and the others take numbers.
        let [policy, niceness, disks, bytes] = unsafe {
            [
                libc::syscall(libc::SYS_sched_getscheduler, id),
                libc::syscall(libc::SYS_getpriority, libc::PRIO_PROCESS, id),
                libc::syscall(libc::SYS_ioprio_get, IOPRIO_WHO_PROCESS, id),
                libc::syscall(libc::SYS_sched_getaffinity, id, room, processors.as_mut_ptr()),
            ]
        };
        processors.truncate(bytes.max(0) as usize / 8);
        Self { policy: policy as i32, priorities: [niceness, disks], processors }
    }
}

fn is_root(status: &str) -> bool {
    line(status, "Uid:").split_whitespace().all(|it| it == "0")
}
