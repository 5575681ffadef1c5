//! What a thread has asked of the kernel for itself, as by `taskset`, `ionice` or `setarch`, and CRIU drops.
//!
//! Only what differs from the warden's own is carried. The rest was inherited from the node, and is the
//! target's to choose. The threads make the calls themselves, so another node's word gains them no rights.

use std::collections::BTreeMap;
use std::io;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::injection::Injector;
use super::threads::{ROOM_BYTES, Threads};
use super::trace::Thread;

const IOPRIO_WHO_PROCESS: u64 = 1;
/// The kernel gives a niceness as its distance from this.
const NICENESS_BIAS: u64 = 20;
const PR_SET_MDWE: u64 = 65;
const PR_GET_MDWE: u64 = 66;
/// Room for a set of 8,192 processors, or for a memory policy and its set of nodes.
const WORDS: usize = ROOM_BYTES / 8;
const BYTES: u64 = 8 * WORDS as u64;
const NODES_MAX: u64 = 1024;
/// A new session keyring has one link, to the user's own.
const KEY_BYTES: u64 = 4;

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

/// A thread that makes calls, with `BYTES` of its memory for them to use.
trait Caller {
    fn call(&self, number: i64, arguments: &[u64]) -> Result<u64, Errno>;
    fn memory(&self) -> u64;
    fn words(&self) -> Option<[u64; WORDS]>;
}

struct Held<'a>(&'a Injector, u64);

struct Myself(std::cell::Cell<[u64; WORDS]>);

impl Settings {
    /// The threads must be held. Fails if one has keys, which cannot be carried.
    pub(super) fn of(threads: &mut Threads) -> io::Result<Self> {
        let myself = Myself([0; WORDS].into());
        let (inherited, session) = (Kind::ALL.map(|it| it.get(&myself)), session_keyring(&myself));
        let mut settings = Self::default();
        for thread in threads.all_held() {
            let own = threads.inject_with_room(thread, |it, memory| {
                let held = Held(it, memory);
                if has_keys(&held, session) {
                    let why = "has keys in a keyring of its own, which cannot move";
                    return Err(io::Error::other(format!(
                        "`{}` {why}",
                        thread.text("comm").trim_end()
                    )));
                }
                let own = |(kind, inherited): (Kind, &Option<_>)| {
                    Some((kind, kind.get(&held).filter(|it| Some(it) != inherited.as_ref())?))
                };
                Ok(Kind::ALL.into_iter().zip(&inherited).filter_map(own).collect::<Vec<_>>())
            })?;
            settings.0.extend((!own.is_empty()).then_some((thread, own)));
        }
        Ok(settings)
    }

    /// The threads must be held.
    pub(super) fn restore(&self, threads: &mut Threads) -> io::Result<()> {
        for (&thread, own) in &self.0 {
            threads.inject_with_room(thread, |it, memory| {
                let held = Held(it, memory);
                let Some((kind, _)) = own.iter().find(|(kind, value)| !kind.set(&held, value))
                else {
                    return Ok(());
                };
                Err(io::Error::other(format!(
                    "`{}` has {}, which the target cannot give it; it moves if it is run \
                     without that",
                    thread.text("comm").trim_end(),
                    kind.name()
                )))
            })?;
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

    /// `None` if the kernel has no such setting.
    fn get(self, caller: &impl Caller) -> Option<Vec<u64>> {
        let (memory, prctl) = (caller.memory(), |what| caller.call(libc::SYS_prctl, &[what]));
        let number = match self {
            Self::Processors => {
                let bytes = caller.call(libc::SYS_sched_getaffinity, &[0, BYTES, memory]).ok()?;
                // Kernels differ in how many processors they have room for.
                let mut words = caller.words()?.get(..bytes as usize / 8)?.to_vec();
                while words.pop_if(|it| *it == 0).is_some() {}
                return Some(words);
            }
            Self::MemoryPolicy => {
                caller.call(libc::SYS_get_mempolicy, &[memory, memory + 8, NODES_MAX]).ok()?;
                let mut words = caller.words()?[..=NODES_MAX as usize / 64].to_vec();
                words[0] &= u64::from(u32::MAX);
                return Some(words);
            }
            Self::DiskPriority => caller.call(libc::SYS_ioprio_get, &[IOPRIO_WHO_PROCESS]),
            Self::Niceness => caller.call(libc::SYS_getpriority, &[libc::PRIO_PROCESS.into()]),
            Self::Personality => caller.call(libc::SYS_personality, &[u32::MAX.into()]),
            Self::TimerSlack => prctl(libc::PR_GET_TIMERSLACK as u64),
            Self::MemoryErrors => prctl(libc::PR_MCE_KILL_GET as u64),
            Self::WritableCode => prctl(PR_GET_MDWE),
            // New memory is locked only after `mlockall`, and then this `msync` fails.
            Self::LockedFuture => {
                let kind = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u64;
                match caller.call(libc::SYS_mmap, &[0, 1, 0, kind, u64::MAX, 0]) {
                    Ok(page) => {
                        let synced =
                            caller.call(libc::SYS_msync, &[page, 1, libc::MS_INVALIDATE as u64]);
                        caller
                            .call(libc::SYS_munmap, &[page, 1])
                            .map(|_| (synced == Err(Errno::BUSY)).into())
                    }
                    Err(error) => Ok((error == Errno::AGAIN).into()),
                }
            }
        };
        number.ok().map(|it| vec![it])
    }

    /// Says whether the thread now has that value.
    fn set(self, held: &Held, value: &[u64]) -> bool {
        let (&Held(injector, memory), first) = (held, value.first().copied().unwrap_or(0));
        let mut words = value.to_vec();
        words.resize(WORDS, 0);
        let with_words = |number, arguments: &[u64]| {
            injector.thread.write(memory, &words).ok_or(Errno::SRCH)?;
            held.call(number, arguments)
        };
        let prctl = |arguments: &[u64]| held.call(libc::SYS_prctl, arguments);
        let result = match self {
            Self::Processors => with_words(libc::SYS_sched_setaffinity, &[0, BYTES, memory]),
            Self::MemoryPolicy => {
                with_words(libc::SYS_set_mempolicy, &[first, memory + 8, NODES_MAX])
            }
            Self::DiskPriority => held.call(libc::SYS_ioprio_set, &[IOPRIO_WHO_PROCESS, 0, first]),
            Self::Niceness => {
                let niceness = NICENESS_BIAS.wrapping_sub(first);
                held.call(libc::SYS_setpriority, &[libc::PRIO_PROCESS.into(), 0, niceness])
            }
            Self::Personality => held.call(libc::SYS_personality, &[first]),
            Self::TimerSlack => prctl(&[libc::PR_SET_TIMERSLACK as u64, first]),
            Self::MemoryErrors => {
                prctl(&[libc::PR_MCE_KILL as u64, libc::PR_MCE_KILL_SET as u64, first])
            }
            Self::WritableCode => prctl(&[PR_SET_MDWE, first]),
            // Whether pages were to be locked before their first use cannot be asked.
            Self::LockedFuture => {
                let flags = (libc::MCL_FUTURE | libc::MCL_ONFAULT) as u64;
                return held.call(libc::SYS_mlockall, &[flags]).is_ok();
            }
        };
        result.is_ok() && self.get(held).as_deref() == Some(value)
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

/// A session keyring that the thread shares with the node is the machine's, as a local file is.
fn has_keys(caller: &impl Caller, nodes: Option<u64>) -> bool {
    let size = |ring: i32| {
        caller
            .call(libc::SYS_keyctl, &[libc::KEYCTL_READ.into(), i64::from(ring) as u64])
            .unwrap_or(0)
    };
    size(libc::KEY_SPEC_THREAD_KEYRING) + size(libc::KEY_SPEC_PROCESS_KEYRING) > 0
        || size(libc::KEY_SPEC_SESSION_KEYRING) > KEY_BYTES && session_keyring(caller) != nodes
}

fn session_keyring(caller: &impl Caller) -> Option<u64> {
    let ring = i64::from(libc::KEY_SPEC_SESSION_KEYRING) as u64;
    caller.call(libc::SYS_keyctl, &[libc::KEYCTL_GET_KEYRING_ID.into(), ring]).ok()
}

impl Caller for Held<'_> {
    fn call(&self, number: i64, arguments: &[u64]) -> Result<u64, Errno> {
        self.0.call(number, arguments)
    }

    fn memory(&self) -> u64 {
        self.1
    }

    fn words(&self) -> Option<[u64; WORDS]> {
        self.0.thread.words(self.1)
    }
}

impl Caller for Myself {
    fn call(&self, number: i64, arguments: &[u64]) -> Result<u64, Errno> {
        let [one, two, three, four, five, six] =
            std::array::from_fn(|at| arguments.get(at).copied().unwrap_or(0));
        // SAFETY: the calls that read a setting write to no memory but this caller's own.
        match unsafe { libc::syscall(number, one, two, three, four, five, six) } {
            -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
            result => Ok(result as u64),
        }
    }

    fn memory(&self) -> u64 {
        self.0.as_ptr() as u64
    }

    fn words(&self) -> Option<[u64; WORDS]> {
        Some(self.0.get())
    }
}
