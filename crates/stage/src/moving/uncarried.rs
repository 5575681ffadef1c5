//! State of the kernel's that belongs to no descriptor, and that CRIU would drop without a word.
//!
//! These checks are slow, or wrong for a process that is starting, so they wait until it is held.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::LazyLock;
use std::{fs, io};

use rustix::fs::{Dir, Mode, OFlags, openat};

use super::fork_wiped::ForkWiped;
use super::holdings::{Holdings, Objection, Rules, USES_A_SEMAPHORE, duplicate, field};
use super::mapping::{Mapping, PrivateArea};
use super::splits::Splits;
use crate::files::lock_table::LockTable;
use crate::supervisor::plumbing::mount_detached;
use crate::supervisor::preload;
use driftline_twin::trace::Thread;

/// The kernel follows a list of robust mutexes no further than this.
const ROBUST_LIST_MAX: usize = 2048;

/// Each thread comes after its process. `mounts` is what `own_mounts` said before the program began.
pub(crate) fn check(
    rules: &Rules,
    held: &mut Holdings,
    threads: &[(i32, i32)],
    mounts: &BTreeSet<String>,
    locks: &LockTable,
) -> io::Result<()> {
    for threads in threads.chunk_by(|one, other| one.0 == other.0) {
        let process = Thread(threads[0].0);
        if process.state() == Some('Z') {
            continue;
        }
        let maps = fs::read(format!("/proc/{}/maps", process.0))?;
        let mappings: Vec<_> = Mapping::all_in(&maps).collect();
        let is_same = |one: &Mapping, next: &Mapping| {
            (one.path, one.device, one.inode) == (next.path, next.device, next.inode)
        };
        let mut files = mappings.chunk_by(is_same).map(|it| &it[0]);
        let objection = judge_process(process, held)?
            .or_else(|| files.find_map(|it| judge_mapping(it, rules, held, locks)))
            .or_else(|| threads.iter().find_map(|it| judge_thread(Thread(it.1), rules, &mappings)));
        if let Some(objection) = objection {
            let name = process.text("comm");
            return Err(io::Error::other(format!("`{}` {objection}", name.trim_end())));
        }
    }
    let is_ours = |it: &str| super::start_times::is_shown_by(it.as_ref());
    if let Some(point) = own_mounts()?.difference(mounts).find(|it| !is_ours(it)) {
        let why =
            format!("it has mounted something on {point}, and can move once that is unmounted");
        return Err(io::Error::other(why));
    }
    match message_queue() {
        Some(name) => Err(io::Error::other(format!(
            "it has the POSIX message queue /{name}, and can move once it has removed that"
        ))),
        None => Ok(()),
    }
}

/// What CRIU drops of the areas of memory. Reading their flags takes as long as walking all their pages.
pub(crate) fn areas(processes: impl Iterator<Item = i32>) -> io::Result<(Splits, ForkWiped)> {
    let (mut splits, mut fork_wiped) = <(Splits, ForkWiped)>::default();
    for process in processes.map(Thread).filter(|it| it.state() != Some('Z')) {
        let maps = fs::read(format!("/proc/{}/smaps", process.0))?;
        if has_flag(&maps, b"sl") {
            return Err(io::Error::other(format!(
                "`{}` has sealed some of its memory (`mseal`), which a move would undo",
                process.text("comm").trim_end()
            )));
        }
        for area in PrivateArea::all_in(&String::from_utf8_lossy(&maps)) {
            splits.note(process, &area);
            fork_wiped.note(process, &area);
        }
    }
    Ok((splits, fork_wiped))
}

/// Where something is mounted that does not follow a mount of the machine's.
pub(crate) fn own_mounts() -> io::Result<BTreeSet<String>> {
    let table = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).into_owned();
    let own = table.lines().filter(|line| !line.contains(" master:"));
    Ok(own.filter_map(|line| Some(line.split(' ').nth(4)?.to_owned())).collect())
}

fn judge_process(process: Thread, held: &Holdings) -> io::Result<Objection> {
    for &(pid, number) in held.unsure_counters.iter().filter(|it| it.0 == process.0) {
        if is_semaphore(&duplicate(pid, number)?.into())? {
            return Ok(Some(USES_A_SEMAPHORE.to_owned()));
        }
    }
    Ok(if field(&process.text("limits"), "Max cpu time").is_some_and(|it| it != "unlimited") {
        Some(
            "has a limit on its processor time (`ulimit -t`), which would count from zero again; it \
             moves if it is run without that"
                .to_owned(),
        )
    } else if held.uses_tmpdir && !preload::reaches(Path::new(&format!("/proc/{}", process.0)))? {
        Some(
            "is static, written in Go, or without Driftline's LD_PRELOAD, so it would see the files \
             in $TMPDIR get another device number; it moves while there are none, or with a TMPDIR \
             under the node's --shared-paths"
                .to_owned(),
        )
    } else {
        None
    })
}

/// Tries the `eventfd` out, and leaves its count as it was. Its users must be held. Before Linux 6.5 nothing
/// else tells a semaphore, from which a read takes only one, from a counter.
fn is_semaphore(mut counter: &fs::File) -> io::Result<bool> {
    let mut taken = [0; 8];
    counter.write_all(&2_u64.to_ne_bytes())?;
    counter.read_exact(&mut taken)?;
    match u64::from_ne_bytes(taken) {
        1 => counter.read_exact(&mut taken).map(|()| true),
        all => counter.write_all(&(all - 2).to_ne_bytes()).map(|()| false),
    }
}

/// Whether an area in `smaps` has this flag, apart from the kernel's own, such as `[vdso]`.
fn has_flag(maps: &[u8], wanted: &[u8]) -> bool {
    let mut is_kernels = false;
    maps.split(|&byte| byte == b'\n').any(|line| {
        let mut words = line.split(|&byte| byte == b' ');
        if words.next() == Some(b"VmFlags:") {
            return !std::mem::take(&mut is_kernels) && words.any(|flag| flag == wanted);
        }
        is_kernels |= words.next_back().is_some_and(|name| name.starts_with(b"[v"));
        false
    })
}

fn judge_mapping(
    mapping: &Mapping,
    rules: &Rules,
    held: &Holdings,
    locks: &LockTable,
) -> Objection {
    if !rules.heeds_locks_on(mapping.path) || held.locked.contains(&mapping.identity()) {
        return None;
    }
    locks.has_one_on(mapping, |look| rules.user.with_file_rights(look)).then(|| {
        format!(
            "may hold a lock on {} only by having it mapped; it can move once it has unmapped that, \
             or the lock is free",
            mapping.path.display()
        )
    })
}

fn judge_thread(thread: Thread, rules: &Rules, mappings: &[Mapping]) -> Objection {
    // When the old copy is killed, the kernel would tell every other process that the owner has died.
    let is_seen_outside =
        |it: &&Mapping| it.is_shared() && !it.is_deleted && !rules.is_own(it.path);
    let mutexes = robust_mutexes(thread);
    let mut outside = mappings.iter().filter(is_seen_outside);
    let mapping = outside.find(|it| mutexes.iter().any(|mutex| it.range.contains(mutex)))?;
    Some(format!(
        "holds a robust mutex in {}, which a move would free; it can move once it lets go",
        mapping.path.display()
    ))
}

/// The addresses of those that the thread holds, or is just taking or giving up.
fn robust_mutexes(thread: Thread) -> Vec<u64> {
    let (mut head, mut size) = (0_u64, 0_usize);
    // SAFETY: the kernel writes one word to each place.
    unsafe { libc::syscall(libc::SYS_get_robust_list, thread.0, &raw mut head, &raw mut size) };
    let Some([first, _, pending]) = thread.words(head) else { return Vec::new() };
    // The lowest bit of a link says whether the mutex passes on priority.
    let next = |&entry: &u64| thread.words(entry & !1).map(|[next]| next);
    let listed = std::iter::successors(Some(first), next).take_while(|&entry| entry & !1 != head);
    listed.take(ROBUST_LIST_MAX).chain([pending]).collect()
}

/// A kernel on which their file system cannot be mounted has no such queues.
fn message_queue() -> Option<String> {
    // Unmounting waits for every processor.
    static ROOT: LazyLock<Option<OwnedFd>> = LazyLock::new(|| mount_detached("mqueue", &[]).ok());
    let root = openat(ROOT.as_ref()?, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let names = Dir::new(root).ok()?.flatten().map(|it| it.file_name().to_string_lossy().into());
    names.into_iter().find(|name: &String| name != "." && name != "..")
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use rustix::event::{EventfdFlags, eventfd};

    use super::*;

    #[test]
    fn trying_an_eventfd_out_tells_its_kind_and_keeps_its_count() {
        for flags in [EventfdFlags::empty(), EventfdFlags::SEMAPHORE] {
            for count in 0..4 {
                let counter = eventfd(count, flags).unwrap().into();
                assert_eq!(is_semaphore(&counter).unwrap(), !flags.is_empty());
                let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", counter.as_raw_fd()));
                assert_eq!(field(&info.unwrap(), "eventfd-count:"), Some(&*count.to_string()));
            }
        }
    }
}
