//! The records that the kernel lets nobody set: a program's processor time and its other use of resources,
//! its raw clock, the inode numbers of its pipes, and when each file in its `TMPDIR` was made and last
//! changed. The preloaded library shows them as they were before a move.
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
//! | `n`, the inode of a file without a name | The inode to show. |
//! | `i`, the inode of a pipe or a socket | Its device, and the device and the inode to show. |
//! | `j`, an inode that is shown so | The device on which a new one with that number must get another. |
//! | `w`, zero | What to add to `CLOCK_MONOTONIC_RAW`. |
//!
//! Each of the first four has three more notes, with 1 to 3 in the upper half of the id. Those have the
//! counts that follow the times in a `Usage`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use driftline_twin::{Script, Usages, ask_usages};
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, StatxTimestamp, makedev, statx};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::clocks;
use super::holdings::field;
use super::threads::Threads;
use crate::files::attributes::following;
use crate::files::scratch::Scratch;
use crate::protocol::leash::Tree;
use crate::supervisor::user::User;
use driftline_twin::trace::Thread;

/// The unit of times in `/proc`. No kernel's clock ticks more slowly.
const TICK: Duration = Duration::from_millis(10);

/// The words of a `struct rusage` that have its peak memory, its faults, its blocks and its switches.
/// `preload/src/clocks.rs` has the same list.
const COUNTS: [usize; 7] = [4, 8, 9, 11, 12, 16, 17];
/// The place of the peak in a `Usage`. Of two peaks the greater holds, where all else adds up.
const PEAK: usize = 2;
/// The kernel's own numbers for pipes are below this.
const INODE_ASIDE: u64 = 1 << 32;

/// User and system time, in nanoseconds, and then the `COUNTS`.
type Usage = [i64; 2 + COUNTS.len()];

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

/// The last change, the birth and the inode of each file. One without a name goes by its link in `/proc`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FileTimes(Vec<(OsString, [i64; 2], u64)>);

/// The device and the inode that are shown for each pipe and socket, by process and descriptor.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PipeNumbers(Vec<([i32; 2], [u64; 2])>);

/// What the notes on this node say.
#[derive(Default)]
pub(crate) struct Past {
    ahead: ProcessorTime,
    raw_ahead: i64,
    files: BTreeMap<u64, [i64; 3]>,
    /// What is shown for the inode of a file without a name, which CRIU has made anew.
    renumbered: BTreeMap<u64, u64>,
    /// What is shown for a device and an inode.
    pipes: BTreeMap<[u64; 2], [u64; 2]>,
}

impl Past {
    /// For all the threads, which must be held.
    pub fn processor_time(&self, usages: impl Iterator<Item = (Thread, Usages)>) -> ProcessorTime {
        let mut shown = ProcessorTime::of(usages);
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
        shown
    }

    /// How far the program's raw clock is ahead of its monotonic one. A time namespace has one offset for
    /// both, while NTP draws them apart differently on each machine.
    pub fn raw_lead(&self) -> i64 {
        // A delay between these readings, or between those in `raw_ahead`, can only set the clock forward.
        let [monotonic, raw] = [ClockId::Monotonic, ClockId::MonotonicRaw].map(clocks::now);
        self.raw_ahead.saturating_add((raw - monotonic) as i64)
    }

    /// The processes must be held.
    pub fn pipe_numbers(&self, processes: impl Iterator<Item = i32>) -> PipeNumbers {
        let taken: BTreeSet<_> =
            self.pipes.iter().map(|(real, shown)| [real[0], shown[1]]).collect();
        let shown = |real @ [device, mut inode]: [u64; 2]| {
            while taken.contains(&[device, inode]) {
                inode = inode.wrapping_add(INODE_ASIDE);
            }
            self.pipes.get(&real).copied().unwrap_or([device, inode])
        };
        let descriptors = processes.flat_map(|pid| {
            let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            files.filter_map(move |it| Some([pid, it.file_name().to_str()?.parse().ok()?]))
        });
        PipeNumbers(descriptors.filter_map(|it| Some((it, shown(look_at_pipe(it)?)))).collect())
    }

    /// Those of `paths` that are in the scratch file system.
    pub fn file_times(&self, scratch: &Scratch, paths: &[PathBuf]) -> io::Result<FileTimes> {
        let device = scratch.path().metadata()?.dev();
        let times = |path: &PathBuf| {
            let file = look(path, device)?;
            let (changed, born) = (nanoseconds(file.stx_ctime), nanoseconds(file.stx_btime));
            let shown = match self.files.get(&file.stx_ino) {
                Some(&[moved, shown, born]) => {
                    [if changed == moved { shown } else { changed }, born]
                }
                None => [changed, born],
            };
            Some((path.into(), shown, *self.renumbered.get(&file.stx_ino).unwrap_or(&file.stx_ino)))
        };
        Ok(FileTimes(paths.iter().filter_map(times).collect()))
    }

    /// The program has been restored, and is held.
    pub fn resume(
        tree: &Tree,
        times: &FileTimes,
        threads: &mut Threads,
        scratch: &Scratch,
        user: &User,
    ) -> io::Result<Self> {
        let device = scratch.path().metadata()?.dev();
        let note = |(path, [changed, born], inode): &(OsString, [i64; 2], u64)| {
            let file = look(Path::new(path), device)?;
            let times = [nanoseconds(file.stx_ctime), *changed, *born];
            Some(((file.stx_ino, times), (file.stx_ino, *inode)))
        };
        // The paths are another node's word.
        let (files, mut renumbered): (_, BTreeMap<_, _>) =
            user.with_file_rights(|| times.0.iter().filter_map(note).collect());
        renumbered.retain(|real, shown| real != shown);
        let pipes = tree.readings.pipe_numbers.0.iter();
        // This forgets the memory that each process took while it was a copy of CRIU.
        for thread in threads.all_held() {
            fs::write(format!("/proc/{}/clear_refs", thread.0), "5").ok();
        }
        let past = Self {
            pipes: pipes.filter_map(|&(it, shown)| Some((look_at_pipe(it)?, shown))).collect(),
            ahead: ProcessorTime::measure(threads)?.lag_behind(&tree.readings.processor_time),
            raw_ahead: raw_ahead(tree.raw_lead),
            files,
            renumbered,
        };
        // A change in the same tick as the move's would be taken for that.
        let now = clock_gettime(ClockId::RealtimeCoarse);
        if past.files.values().any(|it| it[0] >= now.tv_sec * 1_000_000_000 + now.tv_nsec)
            && !has_fine_times(scratch)
        {
            std::thread::sleep(TICK);
        }
        Ok(past)
    }

    pub fn notes(&self) -> BTreeMap<(u8, u64), [i64; 3]> {
        let files = self.files.iter().map(|(&inode, &times)| ((b'f', inode), times));
        let mut notes: BTreeMap<_, _> = files.collect();
        notes.insert((b'w', 0), [self.raw_ahead, 0, 0]);
        for (&inode, &shown) in &self.renumbered {
            notes.insert((b'n', inode), [shown.cast_signed(), 0, 0]);
        }
        for (&[device, inode], &[shown_device, shown]) in &self.pipes {
            notes.insert((b'i', inode), [device, shown_device, shown].map(u64::cast_signed));
            notes.insert((b'j', shown), [device.cast_signed(), 0, 0]);
        }
        let mut note = |kind, id: i32, [user, system, counts @ ..]: Usage, next: i32| {
            notes.insert((kind, id as u64), [user, system, next.into()]);
            for (three, part) in counts.chunks(3).zip(1..) {
                let numbers = std::array::from_fn(|at| three.get(at).copied().unwrap_or(0));
                notes.insert((kind, part << 32 | id as u64), numbers);
            }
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
    /// One that has ended can be asked nothing, so its time is rounded to ticks, and only its faults are counted.
    fn ended(process: Thread) -> Option<Self> {
        // A lookup of that file counts as the program's, so it is kept from the living.
        (process.state()? == 'Z').then_some(())?;
        let stat = process.text("../../stat");
        let fields: Vec<_> = stat.rsplit(')').next()?.split_whitespace().collect();
        let count = |at: usize| fields.get(at)?.parse::<i64>().ok();
        let time = |at| Some(count(at)? * TICK.as_nanos() as i64);
        let usage = |times, faults| {
            Some([
                time(times)?,
                time(times + 1)?,
                0,
                count(faults)?,
                count(faults + 2)?,
                0,
                0,
                0,
                0,
            ])
        };
        let (own, children) = (usage(11, 7)?, usage(13, 8)?);
        Some(Self { parent: fields[1].parse().ok()?, own, children })
    }
}

impl ProcessorTime {
    /// By the kernel's count. `/proc` would round it to ticks, which would add up over many moves.
    fn measure(threads: &mut Threads) -> io::Result<Self> {
        let (mut script, held) = (Script::default(), threads.all_held());
        let unknown = held.iter().copied().filter(|&it| threads.usages_of_twin(it).is_none());
        let (unknown, usages) = (Vec::from_iter(unknown), ask_usages(&mut script));
        let answers = threads.ask_all(&unknown, &script)?;
        let known = held.into_iter().filter_map(|it| Some((it, threads.usages_of_twin(it)?)));
        Ok(Self::of(known.chain(unknown.into_iter().zip(answers.iter().map(usages)))))
    }

    fn of(usages: impl Iterator<Item = (Thread, Usages)>) -> Self {
        let (mut time, usages) = (Self::default(), BTreeMap::from_iter(usages));
        for (&thread, counted) in &usages {
            let children = thread.text("children");
            let children = children.split_whitespace().flat_map(str::parse).map(Thread);
            let unheld = children.filter(|it| !usages.contains_key(it));
            time.processes.extend(unheld.filter_map(|it| Some((it.0, Process::ended(it)?))));
            let status = thread.text("status");
            let number = |name| field(&status, name).and_then(|it| it.parse().ok()).unwrap_or(0);
            let [its, own, children] = counted.map(usage);
            time.threads.insert(thread.0, its);
            if number("Tgid:") == thread.0 {
                time.processes.insert(thread.0, Process { parent: number("PPid:"), own, children });
            }
        }
        time
    }

    fn lag_behind(mut self, shown: &Self) -> Self {
        let lag = |real: Usage, shown: Usage| {
            std::array::from_fn(|at| {
                shown[at].saturating_sub(if at == PEAK { 0 } else { real[at] })
            })
        };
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

/// The links in `/proc` to the open files in the scratch file system that have no name.
pub(crate) fn nameless_files(
    scratch: &Scratch,
    processes: impl Iterator<Item = i32>,
) -> io::Result<Vec<PathBuf>> {
    let device = scratch.path().metadata()?.dev();
    let links = processes.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd"))).flatten();
    let links = links.flatten().map(|it| it.path());
    Ok(links.filter(|it| look(it, device).is_some_and(|it| it.stx_nlink == 0)).collect())
}

/// What gives the raw clock this lead on this machine.
fn raw_ahead(lead: i64) -> i64 {
    let [raw, monotonic] = [ClockId::MonotonicRaw, ClockId::Monotonic].map(clocks::now);
    lead.saturating_sub((raw - monotonic) as i64)
}

/// Since Linux 6.13, a file whose times have been read gets new ones from any change, however soon.
fn has_fine_times(scratch: &Scratch) -> bool {
    let change = || {
        let mode = scratch.nameless().metadata().ok()?.permissions();
        fs::set_permissions(scratch.nameless(), mode).ok()?;
        scratch.nameless().metadata().ok().map(|it| it.ctime_nsec())
    };
    let tick = clock_gettime(ClockId::RealtimeCoarse);
    change() != change() && clock_gettime(ClockId::RealtimeCoarse) == tick
}

fn usage(words: [u64; 18]) -> Usage {
    // Another process can change the memory meanwhile, so this may be anything.
    let time = |at: usize| words[at].wrapping_mul(1_000_000).wrapping_add(words[at + 1]);
    std::array::from_fn(|at| match at {
        0 | 1 => time(2 * at).wrapping_mul(1_000) as i64,
        _ => words[COUNTS[at - 2]] as i64,
    })
}

fn add(one: Usage, other: Usage) -> Usage {
    std::array::from_fn(|at| match at {
        PEAK => one[at].max(other[at]),
        _ => one[at].saturating_add(other[at]),
    })
}

/// The device and the inode behind a descriptor, if that is a pipe or a socket.
fn look_at_pipe([pid, number]: [i32; 2]) -> Option<[u64; 2]> {
    let link = format!("/proc/{pid}/fd/{number}");
    let name = fs::read_link(&link).ok()?.into_os_string().into_string().ok()?;
    (name.starts_with("pipe:") || name.starts_with("socket:")).then_some(())?;
    let file = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some([makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino])
}

/// `None` unless the file is on this device. It is from the cache, as a FUSE file would ask its server.
fn look(path: &Path, device: u64) -> Option<Statx> {
    let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
    let file = statx(CWD, path, following(path) | AtFlags::STATX_DONT_SYNC, wanted).ok()?;
    (makedev(file.stx_dev_major, file.stx_dev_minor) == device).then_some(file)
}

fn nanoseconds(time: StatxTimestamp) -> i64 {
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec.into())
}
