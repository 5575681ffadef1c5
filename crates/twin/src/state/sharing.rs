//! Asking the kernel whether two threads have something in common.

use std::cmp::Ordering;
use std::io;

use super::{refusal, require};
use crate::trace::Thread;

pub(super) const KCMP_FILE: i32 = 0;
const KCMP_VM: i32 = 1;
const KCMP_FILES: i32 = 2;
const KCMP_FS: i32 = 3;
const KCMP_EPOLL_TFD: i32 = 7;

/// A twin's threads share their memory, descriptors and directories, and its processes do not. Each of
/// these `processes` is a list of threads.
pub(super) fn check_usual<'a>(processes: impl Iterator<Item = &'a [Thread]>) -> io::Result<()> {
    let processes = Vec::from_iter(processes);
    for kind in [KCMP_VM, KCMP_FILES, KCMP_FS] {
        let mut sorted = Vec::new();
        for threads in &processes {
            let first = threads[0];
            let with_first = |&other: &Thread| compare(kind, (other, 0), (first, 0));
            for thread in &threads[1..] {
                let otherwise = "has a thread with descriptors or a directory of its own";
                require(with_first(thread)?.is_eq(), first, otherwise)?;
            }
            let Err(place) = search(&sorted, with_first)? else {
                let what = "shares its memory, descriptors or directory with another process";
                return Err(refusal(first, what));
            };
            sorted.insert(place, first);
        }
    }
    Ok(())
}

/// Each thread comes with a descriptor, if the `kind` is about one.
pub(super) fn compare(kind: i32, one: (Thread, i32), other: (Thread, i32)) -> io::Result<Ordering> {
    kcmp([one.0, other.0], kind, [one.1 as u64, other.1 as u64])
}

/// Whether the file that an epoll knows by this number still has it.
pub(super) fn is_watched(process: Thread, epoll: i32, number: i32) -> bool {
    let slot = [epoll, number, 0];
    kcmp([process; 2], KCMP_EPOLL_TFD, [number as u64, slot.as_ptr() as u64])
        .is_ok_and(Ordering::is_eq)
}

/// A binary search whose comparison may fail.
pub(super) fn search<T>(
    sorted: &[T],
    mut compare: impl FnMut(&T) -> io::Result<Ordering>,
) -> io::Result<Result<usize, usize>> {
    let mut failure = None;
    let place = sorted.binary_search_by(|it| {
        compare(it).map_err(|error| failure = Some(error)).unwrap_or(Ordering::Equal)
    });
    failure.map_or(Ok(place), Err)
}

fn kcmp([one, other]: [Thread; 2], kind: i32, [first, second]: [u64; 2]) -> io::Result<Ordering> {
    // SAFETY: the call writes to no memory.
    match unsafe { libc::syscall(libc::SYS_kcmp, one.0, other.0, kind, first, second) } {
        0 => Ok(Ordering::Equal),
        1 => Ok(Ordering::Less),
        2 => Ok(Ordering::Greater),
        _ => Err(io::Error::other(format!("kcmp failed: {}", io::Error::last_os_error()))),
    }
}
