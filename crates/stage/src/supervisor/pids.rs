//! Answering a program that asks whether a pid lives, which its own stage does not have.
//!
//! A lock that names only a pid counts as stale if `kill` finds no such process. Its holder may be in another stage, or
//! outside all of them, or on another machine. So a pid is called dead only if that is known.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use driftline_codec::Since;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::filter::{Call, Rule, When};
use super::{Warden, cell};
use crate::UnknownPids;
use crate::protocol::leash::FromWarden;

/// Go tries the second before the first, and believes it.
pub(super) const RULES: [Rule; 2] =
    [(libc::SYS_kill, When::Is(1, 0)), (libc::SYS_pidfd_open, When::Always)];

/// No machine has a higher pid.
const HIGHEST_PID: i32 = 1 << 22;
/// No stage uses all pids up in this time.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A number that the stage has given out may be a lock holder's too, and no call says which process it means. So the
/// stage counts few as its own: this many of the latest, which covers each process that lives between two looks.
const LATEST: i32 = 1024;
/// And those of this many processes that a look has found, and that have ended since. A script may ask long afterwards.
const SEEN_MAX: usize = 4096;

pub(crate) struct Pids {
    pub given: GivenPids,
    looked_at: Instant,
    unknown: UnknownPids,
    pub has_other_machines: bool,
    /// Those that it has been told live, as a guess.
    guessed: BTreeSet<i32>,
}

/// The pids that the stage's namespace has given out. It moves with the program.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct GivenPids {
    pub last: i32,
    /// How often they have run out, and begun again from below.
    laps: u8,
    /// The processes that looks have found. The last are those of the latest look.
    #[serde(with = "Since::<51>")]
    seen: Vec<i32>,
}

pub(super) enum Judgement {
    /// The pid is the stage's own, or known to be nobody's.
    AsTheKernelSays,
    Lives(Holder),
    /// Another machine may have it.
    Unknown,
}

/// The process outside the stage that has a pid.
pub(super) struct Holder {
    /// In the node's `/proc`.
    pub directory: PathBuf,
    pub status: String,
    pub is_of_stage: bool,
}

pub(super) fn includes(call: &Call) -> bool {
    let is_probe = call.number == libc::SYS_kill && call.arguments[1] as u32 == 0;
    !call.is_32_bit && (is_probe || call.number == libc::SYS_pidfd_open)
}

impl Pids {
    pub fn new(unknown: UnknownPids, has_other_machines: bool) -> Self {
        let (given, guessed) = Default::default();
        Self { given, looked_at: Instant::now(), unknown, has_other_machines, guessed }
    }

    /// The program must have begun.
    pub fn look(&mut self) -> io::Result<&GivenPids> {
        let last = cell::last_pid()?;
        if last != self.given.last || self.given.seen.is_empty() {
            self.given.advance(last, cell::numbers(fs::read_dir("/proc")?).collect());
        }
        self.looked_at = Instant::now();
        Ok(&self.given)
    }

    pub fn look_if_due(&mut self) {
        if self.looked_at.elapsed() >= LOOK_EVERY {
            self.look().ok();
        }
    }
}

impl GivenPids {
    fn advance(&mut self, last: i32, living: BTreeSet<i32>) {
        (self.last, self.laps) = (last, self.laps.saturating_add((last < self.last).into()));
        self.seen.retain(|pid| !living.contains(pid));
        self.seen.drain(..self.seen.len().saturating_sub(SEEN_MAX));
        self.seen.extend(living);
    }

    /// Whether the pid counts as the stage's own. They run out at `limit`.
    fn include(&self, pid: i32, first: i32, limit: i32) -> bool {
        let later_ones = if pid <= self.last {
            (self.laps > 0 || pid >= first).then_some(self.last - pid)
        } else {
            (self.laps > 0 && pid < limit).then(|| limit - pid + self.last - cell::LOWEST_PID)
        };
        pid >= cell::LOWEST_PID
            && (later_ones.is_some_and(|it| it < LATEST) || self.seen.contains(&pid))
    }
}

impl Warden {
    /// What the call would say if all machines had one namespace. With `None` the kernel's own answer is right.
    pub(super) fn answer_for_pid(&mut self, call: &Call) -> io::Result<Option<io::Result<()>>> {
        // A process group has the number of its leader.
        let pid = (call.arguments[0] as i32).saturating_abs();
        match self.judge_pid(pid, call) {
            Judgement::AsTheKernelSays => return Ok(None),
            // There is no descriptor to give. Programs then go back to `kill`.
            _ if call.number == libc::SYS_pidfd_open => return Ok(Some(Err(Errno::PERM.into()))),
            Judgement::Lives(holder) => {
                return Ok(Some(check_may_signal(&call.thread.text("status"), &holder.status)));
            }
            Judgement::Unknown => {}
        }
        if self.pids.unknown == UnknownPids::Fail && !is_jvms_cleanup(call) && call.is_waiting() {
            let is_repeated = !self.pids.guessed.insert(pid);
            if is_repeated || self.pids.guessed.len() == 1 {
                self.tell(&FromWarden::GuessedPid { pid, is_repeated })?;
            }
        }
        Ok(Some(Ok(())))
    }

    pub(super) fn judge_pid(&mut self, pid: i32, call: &Call) -> Judgement {
        if !self.is_foreign(pid, call) {
            return Judgement::AsTheKernelSays;
        }
        let is_known = !self.pids.has_other_machines || self.pids.unknown == UnknownPids::Dead;
        let otherwise = if is_known { Judgement::AsTheKernelSays } else { Judgement::Unknown };
        self.find_on_machine(pid).map_or(otherwise, Judgement::Lives)
    }

    /// Whether the pid may have come from outside the stage. A recent process of its own has ended, whoever else has that number.
    pub(super) fn is_foreign(&mut self, pid: i32, call: &Call) -> bool {
        let namespace = |who: &str| fs::read_link(format!("/proc/{who}/ns/pid")).ok();
        // While a program arrives, the only processes are CRIU's.
        let Some(root) = self.root else { return false };
        // A list of processes from before a move may have a server that this node does without.
        (cell::LAST_SERVER + 1..=HIGHEST_PID).contains(&pid)
            && pid != root.group.as_raw_pid()
            && !Path::new(&format!("/proc/{pid}")).exists()
            && self
                .pids
                .look()
                .is_ok_and(|it| !it.include(pid, root.pid.as_raw_pid(), cell::pid_limit()))
            && namespace(&call.thread.0.to_string()).is_none_or(|it| Some(it) == namespace("self"))
    }

    /// The plain process with this pid, or else another stage's. Stages have their machine's network, and a pid
    /// namespace just below its own. As few are read as can be, since that borrows a process's memory.
    fn find_on_machine(&self, pid: i32) -> Option<Holder> {
        let all = PathBuf::from(self.nodes_proc.path(""));
        let holder_if_it = |directory: PathBuf, depth: usize| {
            let status =
                String::from_utf8_lossy(&fs::read(directory.join("status")).ok()?).into_owned();
            let is_it = numbers(&status, "NSpid:").get(depth..)? == [pid as u32];
            is_it.then_some(Holder { directory, status, is_of_stage: depth > 0 })
        };
        // Unlike the link in `ns`, anybody may look at this.
        let network = |process: &Path| process.join("net/unix").metadata().ok().map(|it| it.ino());
        let ours = network(&all.join("self"));
        let may_be_stages = |process: &PathBuf| {
            let namespace = process.join("ns/pid").read_link().ok();
            (namespace.is_none() || namespace != self.nodes_proc.namespace)
                && network(process) == ours
        };
        holder_if_it(all.join(pid.to_string()), 0).or_else(|| {
            let others = cell::numbers(fs::read_dir(&all).ok()?).map(|it| all.join(it.to_string()));
            others.filter(may_be_stages).find_map(|it| holder_if_it(it, 1))
        })
    }
}

/// Every JVM that the preloaded library does not reach goes into this directory, and asks about the pid in the name of each
/// file there. Nothing depends on the answer, except whether that stale file is removed.
fn is_jvms_cleanup(call: &Call) -> bool {
    let directory = fs::read_link(format!("/proc/{}/cwd", call.thread.0)).unwrap_or_default();
    directory.as_os_str().as_encoded_bytes().starts_with(b"/tmp/hsperfdata_")
}

/// By the `status` of each.
pub(super) fn check_may_signal(sender: &str, receiver: &str) -> io::Result<()> {
    match (&numbers(sender, "Uid:")[..], &numbers(receiver, "Uid:")[..]) {
        ([_, 0, ..], _) => Ok(()),
        ([ours @ .., _, _], [real, _, saved, _]) if ours.contains(real) || ours.contains(saved) => {
            Ok(())
        }
        _ => Err(Errno::PERM.into()),
    }
}

fn numbers(status: &str, name: &str) -> Vec<u32> {
    let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default();
    line.split_whitespace().flat_map(str::parse).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: i32 = 32_768;

    #[test]
    fn only_the_latest_pids_are_the_stages_own_however_often_they_run_out() {
        let mut given = GivenPids::default();
        for (last, expected) in [
            (2000, [false, false, true, false]),
            (400, [true, false, false, true]),
            (1300, [true, true, false, false]),
            (320, [false, false, false, true]),
        ] {
            given.advance(last, BTreeSet::new());
            let own = [350, 999, 1500, 32_700].map(|pid| given.include(pid, 1000, LIMIT));
            assert_eq!(own, expected, "{last}");
        }
    }

    #[test]
    fn a_lasting_process_is_remembered_until_many_others_have_ended_after_it() {
        let mut given = GivenPids::default();
        given.advance(1001, [1000, 1001].into());
        for last in 3000..3000 + SEEN_MAX as i32 {
            assert!(given.include(1001, 1000, LIMIT));
            given.advance(last, [1000, last].into());
        }
        given.advance(20_000, [1000].into());
        assert_eq!([1000, 1001].map(|pid| given.include(pid, 1000, LIMIT)), [true, false]);
    }
}
