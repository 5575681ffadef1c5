//! Whose signals an epoll waits for, if several processes share it and it watches a `signalfd`.
//!
//! They are those of the process that added the entry, which `/proc` does not show. But a process that sets the mask of
//! any `signalfd` wakes all that wait for its signals. So each sharer does that, while another epoll watches this one.

use std::io;
use std::os::fd::OwnedFd;

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use super::descriptors::Tables;
use super::events::Entry;
use super::{Run, line, refusal};
use crate::args;
use crate::procfs::duplicate;
use crate::script::Script;
use crate::trace::Thread;

/// Any other event of the epoll looks the same, so only silence proves something.
const ROUNDS_MAX: usize = 8;

/// That process, with its number for the opening. `None` unless the opening is such an epoll. All must be held.
pub(super) fn find(tables: &Tables, opening: usize, run: Run) -> io::Result<Option<(Thread, i32)>> {
    let (holder, mut sharers) = (tables.holders[opening], Vec::from_iter(tables.sharers(opening)));
    if sharers.len() < 2 {
        return Ok(None);
    }
    let info = |process: Thread, number| process.text(&format!("fdinfo/{number}"));
    let entries = Entry::all_in(&info(holder.0, holder.1))?;
    let is_for_signals = |entry: &Entry| {
        sharers.iter().any(|&it| !line(&info(it.0, entry.number), "sigmask:").is_empty())
    };
    if !entries.iter().any(is_for_signals) {
        return Ok(None);
    }
    let (inner, outer) = (duplicate(holder.0.0, holder.1)?, epoll::create(CreateFlags::CLOEXEC)?);
    // A wakeup shows only while the epoll is ready. This entry goes when its file closes.
    let (ready, data) = (eventfd(1, EventfdFlags::CLOEXEC)?, EventData::new_u64(0));
    epoll::add(&inner, &ready, data, EventFlags::IN)?;
    epoll::add(&outer, &inner, data, EventFlags::IN | EventFlags::ET)?;
    for _ in 0..ROUNDS_MAX {
        for sharer in std::mem::take(&mut sharers) {
            was_woken(&outer)?;
            wake_watchers_of(sharer.0, run)?;
            sharers.extend(was_woken(&outer)?.then_some(sharer));
        }
        if sharers.len() <= 1 {
            break;
        }
    }
    // To the warden the `signalfd` is not ready, so its looks may have cleared the program's event.
    sharers.iter().try_for_each(|&it| wake_watchers_of(it.0, run))?;
    match sharers[..] {
        [sharer] => Ok(Some(sharer)),
        _ => Err(refusal(
            holder.0,
            "shares an epoll that watches a signalfd, and not for just one of the processes that have it",
        )),
    }
}

fn was_woken(outer: &OwnedFd) -> io::Result<bool> {
    let mut events = Vec::with_capacity(1);
    let room = rustix::buffer::spare_capacity(&mut events);
    Ok(epoll::wait(outer, room, Some(&Timespec::default()))? > 0)
}

fn wake_watchers_of(process: Thread, run: Run) -> io::Result<()> {
    let mut script = Script::default();
    let none = script.words(&[0]);
    let file = script.call(libc::SYS_signalfd4, args![-1, none, 8, 0]);
    script.try_call(libc::SYS_signalfd4, args![file, none, 8, 0]);
    script.call(libc::SYS_close, args![file]);
    run(process, &script).map(drop)
}
