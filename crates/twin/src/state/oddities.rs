//! What a thread or a process may have asked of the kernel, and no twin is given.
//!
//! Each oddity completes a sentence about the program. A twin refuses any. After a move by CRIU it must hold still.

use std::io;
use std::path::PathBuf;
use std::sync::LazyLock;

use super::{line, refusal, require};
use crate::args;
use crate::script::{Outcome, Script};
use crate::trace::Thread;

/// Their numbers on x86-64.
const SYS_MODIFY_LDT: i64 = 154;
const SYS_ARCH_PRCTL: i64 = 158;
const ARCH_GET_CPUID: i32 = 0x1011;
const ARCH_GET_XCOMP_PERM: i32 = 0x1022;
/// The registers of AMX, for which a process must ask.
const TILE_DATA: u64 = 1 << 18;
/// Neither a twin nor CRIU carries that permission.
pub(super) const USES_AMX: &str = "may use AMX";
const SS_AUTODISARM: u64 = 1 << 31;
const PR_GET_IO_FLUSHER: i32 = 58;
const PR_GET_MEMORY_MERGE: i32 = 68;

/// The lines of `status` that are as the node has handed them down, each with what it means if they are not.
const INHERITED: [(&str, &str); 5] = [
    ("Speculation_Store_Bypass:", "has restricted its speculation past stores"),
    ("SpeculationIndirectBranch:", "has restricted its speculation past branches"),
    ("x86_Thread_features:", "has a shadow stack"),
    ("x86_Thread_features_locked:", "has a shadow stack"),
    ("untag_mask:", "has tags in its addresses"),
];
/// Each link in a thread's `ns`, and the warden's that it must equal.
const NAMESPACES: [(&str, &str); 8] = [
    ("cgroup", "cgroup"),
    ("ipc", "ipc"),
    ("mnt", "mnt"),
    ("net", "net"),
    ("uts", "uts"),
    ("pid_for_children", "pid"),
    ("time", "time_for_children"),
    ("time_for_children", "time_for_children"),
];

/// A warden changes none of this once it has a program.
static WARDENS: LazyLock<(String, [Option<PathBuf>; 8])> = LazyLock::new(|| {
    let warden = Thread(std::process::id().cast_signed());
    (warden.text("status"), NAMESPACES.map(|(_, kind)| namespace(warden, kind)))
});

/// Refuses what neither way of moving carries. This comes before the thread is given any script.
pub(super) fn check_movable(thread: Thread) -> io::Result<()> {
    for ((kind, _), wardens) in NAMESPACES.iter().zip(&WARDENS.1) {
        if namespace(thread, kind) != *wardens {
            return Err(refusal(thread, format!("has a namespace of its own ({kind})")));
        }
    }
    require(!thread.dispatches_calls(), thread, "catches its own system calls")?;
    require(!thread.has_segments(), thread, "has segments of its own")
}

pub(super) fn refuse(thread: Thread, oddities: &[String]) -> io::Result<()> {
    oddities.first().map_or(Ok(()), |it| Err(refusal(thread, it)))
}

/// The thread with this `status` must run the script.
pub(super) fn ask_thread(
    script: &mut Script,
    status: &str,
) -> impl FnOnce(&Outcome) -> Vec<String> + use<> {
    let changed = INHERITED.iter().filter(|it| line(status, it.0) != line(&WARDENS.0, it.0));
    let mut all = Vec::from_iter(changed.map(|it| it.1.to_owned()));
    let [counter, signal_stack, permitted, cookie, priority] = [(); 5].map(|()| script.room(24));
    script.call(libc::SYS_prctl, args![libc::PR_GET_TSC, counter]);
    script.call(libc::SYS_sigaltstack, args![0, signal_stack]);
    script.call(libc::SYS_sched_getparam, args![0, priority]);
    let policy = script.call(libc::SYS_sched_getscheduler, args![0]);
    let secure_bits = script.call(libc::SYS_prctl, args![libc::PR_GET_SECUREBITS]);
    let flusher = script.try_call(libc::SYS_prctl, args![PR_GET_IO_FLUSHER, 0, 0, 0, 0]);
    let cpuid = script.try_call(SYS_ARCH_PRCTL, args![ARCH_GET_CPUID]);
    script.try_call(SYS_ARCH_PRCTL, args![ARCH_GET_XCOMP_PERM, permitted]);
    let question = args![libc::PR_SCHED_CORE, libc::PR_SCHED_CORE_GET, 0, 0, cookie];
    script.try_call(libc::SYS_prctl, question);
    move |done| {
        let word = |place| done.words::<1>(place)[0];
        let (policy, priority) = (done.result(policy) as i32, word(priority));
        let is_fair = [libc::SCHED_OTHER, libc::SCHED_BATCH, libc::SCHED_IDLE]
            .contains(&(policy & !libc::SCHED_RESET_ON_FORK));
        let secure_bits = done.result(secure_bits);
        all.extend(those([
            (
                !is_fair,
                &format!("is scheduled in real time (policy {policy}, priority {priority})"),
            ),
            (word(counter) != libc::PR_TSC_ENABLE as u64, "has forbidden itself RDTSC"),
            (done.result(cpuid) == 0, "has forbidden itself CPUID"),
            (secure_bits != 0, &format!("has secure bits set ({secure_bits:#x})")),
            (done.result(flusher) > 0, "serves a device or a file system"),
            (word(permitted) & TILE_DATA != 0, USES_AMX),
            (
                word(signal_stack.at(8)) & SS_AUTODISARM != 0,
                "has a signal stack that each signal disarms",
            ),
            (word(cookie) != 0, "uses core scheduling"),
        ]));
        all
    }
}

/// Any thread of the process may run the script.
pub(super) fn ask_process(script: &mut Script) -> impl FnOnce(&Outcome) -> Vec<String> + use<> {
    let entry = script.room(8);
    let segments = script.try_call(SYS_MODIFY_LDT, args![0, entry, 8]);
    let merges = script.try_call(libc::SYS_prctl, args![PR_GET_MEMORY_MERGE, 0, 0, 0, 0]);
    move |done| {
        those([
            (done.result(segments) > 0, "has segments of its own"),
            (done.result(merges) > 0, "lets the kernel merge its pages"),
        ])
    }
}

fn those<const COUNT: usize>(all: [(bool, &str); COUNT]) -> Vec<String> {
    all.into_iter().filter(|it| it.0).map(|it| it.1.to_owned()).collect()
}

fn namespace(thread: Thread, kind: &str) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/{}/ns/{kind}", thread.0)).ok()
}
