//! The times that the kernel lets nobody set: a program's processor time, and when each file in its
//! `TMPDIR` was made and last changed. The preloaded library shows them as they were before a move.
//!
//! The target's warden writes *notes* into the library's file, which every program has mapped. Each has
//! a letter, an id and three numbers.
//!
//! | letter and id | numbers, with times in nanoseconds |
//! | --- | --- |
//! | `t`, a thread | What to add to its user and system time. |
//! | `p`, a process | The same. |
//! | `r`, a process | The same for its reaped children, and then its first child. |
//! | `c`, a child | What its parent is to add once it has been reaped, and then the next child. |
//! | `f`, an inode | The `ctime` that the move gave it, the one to show for that, and its birth. |

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, StatxTimestamp, makedev, statx};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::guard::Guards;
use super::holdings::field;
use super::injection::Injector;
use super::scratch::Scratch;
use super::threads::Threads;
use super::trace::Thread;
use super::user::User;
use crate::leash::Tree;

/// The unit of times in `/proc`. No kernel's clock ticks more slowly.
const TICK: Duration = Duration::from_millis(10);

/// User and system time, in nanoseconds.
type Usage = [i64; 2];

/// As a held program would be shown it, or else how far that is ahead of the kernel's count.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ProcessorTime {
    threads: BTreeMap<i32, Usage>,
    processes: BTreeMap<i32, Process>,
}

#[derive(Serialize, Deserialize)]
struct Process {
    parent: i32,
    own: Usage,
    children: Usage,
}

/// The last change and the birth of each file. One without a name goes by its link in `/proc`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct FileTimes(Vec<(OsString, [i64; 2])>);

/// What the notes on this node say.
#[derive(Default)]
pub(super) struct Past {
    ahead: ProcessorTime,
    files: BTreeMap<u64, [i64; 3]>,
}

impl Past {
    /// The threads must be held and guarded.
    pub fn processor_time(
        &self,
        threads: &mut Threads,
        guards: &Guards,
    ) -> io::Result<ProcessorTime> {
        let mut shown = ProcessorTime::measure(threads, guards)?;
        for (thread, usage) in &mut shown.threads {
            *usage = add(*usage, self.ahead.threads.get(thread).copied().unwrap_or_default());
        }
        for (&pid, process) in &mut shown.processes {
            let Some(ahead) = self.ahead.processes.get(&pid) else { continue };
            let reaped = self.ahead.children(pid).filter(|&it| Thread(it).state().is_none());
            let children = reaped.map(|it| self.ahead.total(it)).fold(ahead.children, add);
            process.own = add(process.own, ahead.own);
            process.children = add(process.children, children);
        }
        Ok(shown)
    }

    /// Those of `paths` that are in the scratch file system, and the files there that have no name.
    pub fn file_times(
        &self,
        scratch: &Scratch,
        paths: Vec<PathBuf>,
        processes: impl Iterator<Item = i32>,
    ) -> io::Result<FileTimes> {
        let device = scratch.path().metadata()?.dev();
        let links = processes.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten();
        let nameless = links.flatten().map(|it| it.path());
        let nameless = nameless.filter(|it| look(it, device).is_some_and(|it| it.stx_nlink == 0));
        let times = |path: PathBuf| {
            let file = look(&path, device)?;
            let (changed, born) = (nanoseconds(file.stx_ctime), nanoseconds(file.stx_btime));
            let shown = match self.files.get(&file.stx_ino) {
                Some(&[moved, shown, born]) => {
                    [if changed == moved { shown } else { changed }, born]
                }
                None => [changed, born],
            };
            Some((path.into(), shown))
        };
        Ok(FileTimes(paths.into_iter().chain(nameless).filter_map(times).collect()))
    }

    /// The program has been restored, and is held with its guards.
    pub fn resume(
        tree: &Tree,
        times: &FileTimes,
        threads: &mut Threads,
        scratch: &Scratch,
        user: &User,
    ) -> io::Result<Self> {
        let device = scratch.path().metadata()?.dev();
        let note = |(path, [changed, born]): &(OsString, [i64; 2])| {
            let file = look(Path::new(path), device)?;
            Some((file.stx_ino, [nanoseconds(file.stx_ctime), *changed, *born]))
        };
        // The paths are another node's word.
        let files = user.with_file_rights(|| times.0.iter().filter_map(note).collect());
        let past = Self {
            ahead: ProcessorTime::measure(threads, &tree.guards)?.lag_behind(&tree.processor_time),
            files,
        };
        // A change in the same tick as the move's would be taken for that.
        let now = clock_gettime(ClockId::RealtimeCoarse);
        if past.files.values().any(|it| it[0] >= now.tv_sec * 1_000_000_000 + now.tv_nsec) {
            std::thread::sleep(TICK);
        }
        Ok(past)
    }

    pub fn notes(&self) -> BTreeMap<(u8, u64), [i64; 3]> {
        let files = self.files.iter().map(|(&inode, &times)| ((b'f', inode), times));
        let mut notes: BTreeMap<_, _> = files.collect();
        let mut note = |kind, id: i32, [user, system]: Usage, next: i32| {
            notes.insert((kind, id as u64), [user, system, next.into()]);
        };
        for (&thread, &usage) in &self.ahead.threads {
            note(b't', thread, usage, 0);
        }
        for (&pid, &Process { own, children, .. }) in &self.ahead.processes {
            let mut next = 0;
            for child in self.ahead.children(pid) {
                note(b'c', child, self.ahead.total(child), next);
                next = child;
            }
            note(b'p', pid, own, 0);
            note(b'r', pid, children, next);
        }
        notes
    }
}

impl Process {
    /// One that has ended can be asked nothing, so its time is rounded to ticks.
    fn ended(process: Thread) -> Option<Self> {
        let stat = process.text("../../stat");
        let fields: Vec<_> = stat.rsplit(')').next()?.split_whitespace().collect();
        (*fields.first()? == "Z").then_some(())?;
        let time = |at: usize| Some(fields.get(at)?.parse::<i64>().ok()? * TICK.as_nanos() as i64);
        let (own, children) = ([time(11)?, time(12)?], [time(13)?, time(14)?]);
        Some(Self { parent: fields[1].parse().ok()?, own, children })
    }
}

impl ProcessorTime {
    /// By the kernel's count. `/proc` would round it to ticks, which would add up over many moves.
    fn measure(threads: &mut Threads, guards: &Guards) -> io::Result<Self> {
        let mut time = Self::default();
        for thread in threads.all_held() {
            let children = thread.text("children");
            let children = children.split_whitespace().flat_map(str::parse);
            time.processes
                .extend(children.filter_map(|it| Some((it, Process::ended(Thread(it))?))));
            let status = thread.text("status");
            let number = |name| field(&status, name).and_then(|it| it.parse().ok()).unwrap_or(0);
            let Some(answer) = guards.spare_memory(number("Tgid:")) else { continue };
            let usage = |injector: &Injector, whose| usage(injector, whose, answer);
            threads.inject(thread, |it| {
                time.threads.insert(thread.0, usage(it, libc::RUSAGE_THREAD)?);
                if number("Tgid:") == thread.0 {
                    let own = usage(it, libc::RUSAGE_SELF)?;
                    let (parent, children) = (number("PPid:"), usage(it, libc::RUSAGE_CHILDREN)?);
                    time.processes.insert(thread.0, Process { parent, own, children });
                }
                Ok(())
            })?;
        }
        Ok(time)
    }

    fn lag_behind(mut self, shown: &Self) -> Self {
        let lag = |real: Usage, shown: Usage| [0, 1].map(|it| shown[it].saturating_sub(real[it]));
        for (thread, real) in &mut self.threads {
            *real = lag(*real, shown.threads.get(thread).copied().unwrap_or(*real));
        }
        for (pid, real) in &mut self.processes {
            let (own, children) = (real.own, real.children);
            let shown =
                shown.processes.get(pid).map_or((own, children), |it| (it.own, it.children));
            (real.own, real.children) = (lag(own, shown.0), lag(children, shown.1));
        }
        self
    }

    fn children(&self, pid: i32) -> impl Iterator<Item = i32> {
        self.processes.iter().filter(move |(_, it)| it.parent == pid).map(|(&child, _)| child)
    }

    /// That of a process with all its descendants.
    fn total(&self, pid: i32) -> Usage {
        let (mut sum, mut left) = (Usage::default(), vec![pid]);
        while let Some(pid) = left.pop() {
            sum = add(sum, add(self.processes[&pid].own, self.processes[&pid].children));
            left.extend(self.children(pid));
        }
        sum
    }
}

fn usage(injector: &Injector, whose: i32, answer: u64) -> io::Result<Usage> {
    injector.call(libc::SYS_getrusage, &[i64::from(whose) as u64, answer])?;
    let words: [u64; 4] = injector.thread.words(answer).ok_or(Errno::SRCH)?;
    // Another process can change the memory meanwhile, so this may be anything.
    let time = |at: usize| words[at].wrapping_mul(1_000_000).wrapping_add(words[at + 1]);
    Ok([0, 2].map(|at| time(at).wrapping_mul(1_000) as i64))
}

fn add(one: Usage, other: Usage) -> Usage {
    [0, 1].map(|it| one[it].saturating_add(other[it]))
}

/// `None` unless the file is on this device. It is from the cache, as a FUSE file would ask its server.
fn look(path: &Path, device: u64) -> Option<Statx> {
    let follow =
        if path.starts_with("/proc") { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
    let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
    let file = statx(CWD, path, follow | AtFlags::STATX_DONT_SYNC, wanted).ok()?;
    (makedev(file.stx_dev_major, file.stx_dev_minor) == device).then_some(file)
}

fn nanoseconds(time: StatxTimestamp) -> i64 {
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec.into())
}
