//! What a child inherits from its parent besides its directory, environment and descriptors.
//!
//! A stage's attributes are its caller's word. So they are applied with the user's own rights, and can
//! only narrow what the node gives: no hard limit rises, and only root gets a raised priority.

use std::io;

use rustix::fs::Mode;
use rustix::process::{geteuid, getpriority_process, setpriority_process};
use rustix::thread::{
    CpuSet, no_new_privs, sched_getaffinity, sched_setaffinity, set_no_new_privs,
};
use serde::{Deserialize, Serialize};

/// The kernel's `RLIM_NLIMITS`.
const LIMITS: usize = 16;
const SIGNALS: std::ops::RangeInclusive<i32> = 1..=64;
const IOPRIO_WHO_PROCESS: i32 = 1;
/// As the argument of `personality`, this changes nothing.
const SAME_PERSONALITY: libc::c_ulong = 0xffff_ffff;

/// The default leaves a program with the limits and priorities of its node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Attributes {
    umask: u32,
    /// The soft and the hard limit, by the kernel's number for the resource.
    limits: Vec<(u64, u64)>,
    niceness: i32,
    scheduling_policy: i32,
    disk_priority: i64,
    processors: Vec<u16>,
    ignored_signals: Vec<i32>,
    blocked_signals: Vec<i32>,
    personality: i32,
    has_no_new_privileges: bool,
}

impl Attributes {
    /// The process must have one thread, since its umask can be read only by changing it.
    pub fn of_this_process() -> Self {
        let umask = rustix::process::umask(Mode::empty());
        rustix::process::umask(umask);
        // SAFETY: each call takes only numbers, and changes nothing.
        let (scheduling_policy, disk_priority, personality) = unsafe {
            let disk_priority = libc::syscall(libc::SYS_ioprio_get, IOPRIO_WHO_PROCESS, 0);
            (libc::sched_getscheduler(0), disk_priority, libc::personality(SAME_PERSONALITY))
        };
        Self {
            umask: umask.bits(),
            limits: (0..LIMITS).map(limit).map(|it| (it.rlim_cur, it.rlim_max)).collect(),
            niceness: getpriority_process(None).unwrap_or(0),
            scheduling_policy,
            disk_priority,
            processors: chosen_processors(),
            ignored_signals: SIGNALS.filter(|&signal| swap_ignoring(signal, None)).collect(),
            blocked_signals: blocked_signals(),
            personality,
            has_no_new_privileges: no_new_privs().unwrap_or(false),
        }
    }

    /// The program is then to have all of its node's.
    pub fn forget_processors(&mut self) {
        self.processors.clear();
    }

    pub fn ignores(&self, signal: i32) -> bool {
        self.ignored_signals.contains(&signal)
    }

    /// For a process that has one thread and its user's rights, and is about to run the program.
    pub fn apply(&self) -> io::Result<()> {
        rustix::process::umask(Mode::from_bits_truncate(self.umask));
        self.apply_signals();
        self.apply_priorities();
        self.apply_processors()?;
        // SAFETY: the call takes a number.
        unsafe { libc::personality(self.personality.cast_unsigned().into()) };
        if self.has_no_new_privileges {
            set_no_new_privs(true)?;
        }
        self.apply_limits()
    }

    fn apply_signals(&self) {
        for signal in SIGNALS {
            swap_ignoring(signal, Some(self.ignores(signal)));
        }
        // SAFETY: zeroes are an empty set of signals.
        unsafe {
            let mut blocked = std::mem::zeroed();
            self.blocked_signals.iter().for_each(|&it| _ = libc::sigaddset(&raw mut blocked, it));
            libc::sigprocmask(libc::SIG_SETMASK, &raw const blocked, std::ptr::null_mut());
        }
    }

    /// Where the kernel refuses the user a priority, the node's own is the nearest that there is.
    fn apply_priorities(&self) {
        let niceness = if geteuid().is_root() { self.niceness } else { self.niceness.max(0) };
        setpriority_process(None, niceness).ok();
        // SAFETY: zeroes are the parameters of both these policies, and the rest are numbers.
        unsafe {
            if [libc::SCHED_BATCH, libc::SCHED_IDLE].contains(&self.scheduling_policy) {
                libc::sched_setscheduler(0, self.scheduling_policy, &std::mem::zeroed());
            }
            libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, 0, self.disk_priority);
        }
    }

    /// A set with a processor that this node lacks describes another machine, and says nothing of this one.
    fn apply_processors(&self) -> io::Result<()> {
        let ours = processors();
        if self.processors.is_empty() || !self.processors.iter().all(|it| ours.contains(it)) {
            return Ok(());
        }
        let mut set = CpuSet::new();
        self.processors.iter().for_each(|&processor| set.set(processor.into()));
        Ok(sched_setaffinity(None, &set)?)
    }

    fn apply_limits(&self) -> io::Result<()> {
        for (resource, &(soft, hard)) in self.limits.iter().enumerate().take(LIMITS) {
            let rlim_max = hard.min(limit(resource).rlim_max);
            let wanted = libc::rlimit { rlim_cur: soft.min(rlim_max), rlim_max };
            // SAFETY: the kernel reads one `rlimit`.
            if unsafe { libc::setrlimit(resource as _, &raw const wanted) } == -1 {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(())
    }
}

fn limit(resource: usize) -> libc::rlimit {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the kernel writes one `rlimit`.
    unsafe { libc::getrlimit(resource as _, &raw mut limit) };
    limit
}

fn processors() -> Vec<u16> {
    let set = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU as u16).filter(|&processor| set.is_set(processor.into())).collect()
}

/// None if the process may use all that its machine has, so that it gets all of a larger machine too.
fn chosen_processors() -> Vec<u16> {
    // SAFETY: the call takes a number.
    let online = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
    Some(processors()).filter(|it| (it.len() as i64) < online).unwrap_or_default()
}

/// Says whether the signal was ignored. The C library would do neither for its own two, which its `posix_spawn` ignores.
fn swap_ignoring(signal: i32, wanted: Option<bool>) -> bool {
    let new = wanted.map(|it| [if it { libc::SIG_IGN } else { libc::SIG_DFL }, 0, 0, 0]);
    let (new, mut old) = (new.as_ref().map_or(std::ptr::null(), |it| it.as_ptr()), [0_usize; 4]);
    // SAFETY: each is the kernel's `sigaction`, which begins with its handler. The new one is no code of ours.
    unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, new, &raw mut old, size_of::<u64>()) };
    old[0] == libc::SIG_IGN
}

fn blocked_signals() -> Vec<i32> {
    // SAFETY: zeroes are a valid set, and the call only writes one.
    unsafe {
        let mut blocked = std::mem::zeroed();
        libc::sigprocmask(libc::SIG_BLOCK, std::ptr::null(), &raw mut blocked);
        SIGNALS.filter(|&signal| libc::sigismember(&raw const blocked, signal) == 1).collect()
    }
}
