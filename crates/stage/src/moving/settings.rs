//! What a thread has asked of the kernel for itself, as by `taskset`, `ionice` or `setarch`, and CRIU drops.
//!
//! Only what differs from the warden's own is carried. The rest was inherited from the node, and is the
//! target's to choose. The threads make the calls themselves, so another node's word gains them no rights.

use std::collections::BTreeMap;
use std::io;

use driftline_twin::script::{Call, Data, Outcome, Script};
use driftline_twin::{args, ask_locked_future};
use serde::{Deserialize, Serialize};

use super::threads::Threads;
use driftline_twin::trace::Thread;

const IOPRIO_WHO_PROCESS: u64 = 1;
/// The kernel gives a niceness as its distance from this.
const NICENESS_BIAS: u64 = 20;
const PR_SET_MDWE: u64 = 65;
const PR_GET_MDWE: u64 = 66;
/// Room for a set of 8,192 processors, or for a memory policy and its set of nodes.
const BYTES: usize = 1024;
const NODES_MAX: u64 = 1024;
/// A new session keyring has one link, to the user's own.
const KEY_BYTES: i64 = 4;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Settings(BTreeMap<Thread, Vec<(Kind, Vec<u64>)>>);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Kind {
    Processors,
    MemoryPolicy,
    DiskPriority,
    Personality,
    TimerSlack,
    MemoryErrors,
    WritableCode,
    LockedFuture,
    Niceness,
}

/// Where a script leaves a setting.
struct Question(Kind, Call, Data);

impl Settings {
    /// The threads must be held. Fails if one has keys, which cannot be carried.
    pub(crate) fn of(threads: &mut Threads) -> io::Result<Self> {
        let mut script = Script::default();
        let (questions, has_keys) =
            (Kind::ALL.map(|it| it.ask(&mut script)), ask_keys(&mut script));
        // SAFETY: the questions write only into the script.
        let inherited = unsafe { script.run_here() }?;
        let mut settings = Self::default();
        let held = threads.all_held();
        for (&thread, done) in held.iter().zip(threads.ask_all(&held, &script)?) {
            if has_keys(&done, &inherited) {
                let why = "has keys in a keyring of its own, which cannot move";
                return Err(io::Error::other(format!(
                    "`{}` {why}",
                    thread.text("comm").trim_end()
                )));
            }
            let own = questions.iter().filter(|it| it.answer(&done) != it.answer(&inherited));
            let own: Vec<_> = own.filter_map(|it| Some((it.0, it.answer(&done)?))).collect();
            settings.0.extend((!own.is_empty()).then_some((thread, own)));
        }
        Ok(settings)
    }

    /// The threads must be held.
    pub(crate) fn restore(&self, threads: &mut Threads) -> io::Result<()> {
        for (&thread, own) in &self.0 {
            let mut script = Script::default();
            own.iter().for_each(|(kind, value)| kind.set(&mut script, value));
            let questions: Vec<_> = own.iter().map(|it| it.0.ask(&mut script)).collect();
            let done = threads.ask(thread, &script)?;
            let mut wanted = own.iter().zip(questions);
            if let Some(((kind, _), _)) =
                wanted.find(|(it, asked)| asked.answer(&done).as_ref() != Some(&it.1))
            {
                return Err(io::Error::other(format!(
                    "`{}` has {}, which the target cannot give it; it moves if it is run without that",
                    thread.text("comm").trim_end(),
                    kind.name()
                )));
            }
        }
        Ok(())
    }
}

impl Kind {
    const ALL: [Self; 9] = [
        Self::Processors,
        Self::MemoryPolicy,
        Self::DiskPriority,
        Self::Personality,
        Self::TimerSlack,
        Self::MemoryErrors,
        Self::WritableCode,
        Self::LockedFuture,
        Self::Niceness,
    ];

    fn ask(self, script: &mut Script) -> Question {
        let is_set = matches!(self, Self::Processors | Self::MemoryPolicy);
        let memory = script.room(if is_set { BYTES } else { 0 });
        let (number, arguments): (_, &[_]) = match self {
            Self::Processors => (libc::SYS_sched_getaffinity, args![0, BYTES, memory]),
            Self::MemoryPolicy => (libc::SYS_get_mempolicy, args![memory, memory.at(8), NODES_MAX]),
            Self::DiskPriority => (libc::SYS_ioprio_get, args![IOPRIO_WHO_PROCESS]),
            Self::Niceness => (libc::SYS_getpriority, args![libc::PRIO_PROCESS]),
            Self::Personality => (libc::SYS_personality, args![u32::MAX]),
            Self::TimerSlack => (libc::SYS_prctl, args![libc::PR_GET_TIMERSLACK]),
            Self::MemoryErrors => (libc::SYS_prctl, args![libc::PR_MCE_KILL_GET]),
            Self::WritableCode => (libc::SYS_prctl, args![PR_GET_MDWE]),
            Self::LockedFuture => return Question(self, ask_locked_future(script), memory),
        };
        Question(self, script.try_call(number, arguments), memory)
    }

    /// Only a question shows whether it has worked.
    fn set(self, script: &mut Script, value: &[u64]) {
        let (first, mut words) = (value.first().copied().unwrap_or(0), value.to_vec());
        words.resize(BYTES / 8, 0);
        let memory = script.words(&words);
        let (number, arguments): (_, &[_]) = match self {
            Self::Processors => (libc::SYS_sched_setaffinity, args![0, BYTES, memory]),
            Self::MemoryPolicy => (libc::SYS_set_mempolicy, args![first, memory.at(8), NODES_MAX]),
            Self::DiskPriority => (libc::SYS_ioprio_set, args![IOPRIO_WHO_PROCESS, 0, first]),
            Self::Niceness => (
                libc::SYS_setpriority,
                args![libc::PRIO_PROCESS, 0, NICENESS_BIAS.wrapping_sub(first)],
            ),
            Self::Personality => (libc::SYS_personality, args![first]),
            Self::TimerSlack => (libc::SYS_prctl, args![libc::PR_SET_TIMERSLACK, first]),
            Self::MemoryErrors => {
                (libc::SYS_prctl, args![libc::PR_MCE_KILL, libc::PR_MCE_KILL_SET, first])
            }
            Self::WritableCode => (libc::SYS_prctl, args![PR_SET_MDWE, first]),
            // Whether pages were to be locked before their first use cannot be asked.
            Self::LockedFuture => (libc::SYS_mlockall, args![libc::MCL_FUTURE | libc::MCL_ONFAULT]),
        };
        script.try_call(number, arguments);
    }

    fn name(self) -> &'static str {
        match self {
            Self::Processors => "a choice of processors, as by `taskset`",
            Self::MemoryPolicy => "a memory policy, as by `numactl`",
            Self::DiskPriority => "a priority for its disks, as by `ionice`",
            Self::Personality => "a personality, as by `setarch`",
            Self::TimerSlack => "a slack for its timers",
            Self::MemoryErrors => "a choice of when to hear of errors in its memory",
            Self::WritableCode => "a ban on writable code",
            Self::LockedFuture => "all its memory locked",
            Self::Niceness => "a priority, as from `nice` or an administrator's `renice`",
        }
    }
}

impl Question {
    /// `None` if the kernel has no such setting.
    fn answer(&self, done: &Outcome) -> Option<Vec<u64>> {
        let (&Self(kind, _, memory), result) = (self, done.result(self.1));
        Some(match kind {
            Kind::LockedFuture => vec![(result == -i64::from(libc::EBUSY)).into()],
            _ if result < 0 => return None,
            // Kernels differ in how many processors and nodes they have room for.
            Kind::Processors | Kind::MemoryPolicy => {
                let mut words = done.words::<{ BYTES / 8 }>(memory).to_vec();
                while words.pop_if(|it| *it == 0).is_some() {}
                words
            }
            _ => vec![result as u64],
        })
    }
}

/// Returns a test of a thread's answers, which also takes the warden's. A session keyring that the thread
/// shares with the node is the machine's, as a local file is.
fn ask_keys(script: &mut Script) -> impl Fn(&Outcome, &Outcome) -> bool + use<> {
    let [thread, process, session, id] = [
        (libc::KEYCTL_READ, libc::KEY_SPEC_THREAD_KEYRING),
        (libc::KEYCTL_READ, libc::KEY_SPEC_PROCESS_KEYRING),
        (libc::KEYCTL_READ, libc::KEY_SPEC_SESSION_KEYRING),
        (libc::KEYCTL_GET_KEYRING_ID, libc::KEY_SPEC_SESSION_KEYRING),
    ]
    .map(|(what, ring)| script.try_call(libc::SYS_keyctl, args![what, ring]));
    move |its, nodes| {
        its.result(thread) > 0
            || its.result(process) > 0
            || its.result(session) > KEY_BYTES && its.result(id) != nodes.result(id)
    }
}
