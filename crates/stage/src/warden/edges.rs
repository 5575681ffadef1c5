//! Keeping an edge-triggered `epoll` from reporting again what it has reported before a move.
//!
//! CRIU adds each descriptor anew, and the kernel then queues an event for each that is ready. Only taking
//! the events tells which are queued. So both wardens take them all, and have the process *rearm* those that
//! it has yet to get. A repeated event is far less harm than a lost one, so whatever is in doubt is rearmed.

use std::collections::BTreeMap;
use std::{fs, io};

use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::io::{Errno, retry_on_intr};
use serde::{Deserialize, Serialize};

use super::guard::Guards;
use super::holdings::duplicate;
use super::threads::Threads;
use super::trace::Thread;

const EDGE: u32 = libc::EPOLLET.cast_unsigned();
const ONE_SHOT: u32 = libc::EPOLLONESHOT.cast_unsigned();
const EXCLUSIVE: u32 = libc::EPOLLEXCLUSIVE.cast_unsigned();
const KCMP_EPOLL_TFD: i32 = 7;

/// By process and `epoll`: the descriptors that are ready and have no event queued, and how they are ready.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Edges(BTreeMap<(i32, i32), BTreeMap<i32, u16>>);

/// An `epoll` of a held process.
struct Poller {
    pid: i32,
    number: i32,
    entries: Vec<Entry>,
    /// Where the process can be given the argument of a call.
    memory: u64,
}

struct Entry {
    number: i32,
    events: u32,
    data: u64,
    /// Whether it is ready may depend on who asks, as with a `signalfd`, so the warden cannot tell.
    is_opaque: bool,
}

impl Edges {
    /// The threads must be held and guarded.
    pub(super) fn of(
        processes: impl Iterator<Item = i32>,
        threads: &mut Threads,
        guards: &Guards,
    ) -> io::Result<Self> {
        let mut edges = Self::default();
        for pid in processes {
            let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            let numbers = files.filter_map(|it| it.file_name().to_str()?.parse().ok());
            for poller in numbers.filter_map(|number| Poller::find(pid, number, guards)) {
                // One that becomes ready after this has an event among those that are taken.
                let ready = |it: &Entry| Some((it.number, poller.readiness(it)?));
                let mut spent: BTreeMap<_, _> = poller.entries.iter().filter_map(ready).collect();
                if spent.is_empty() {
                    continue;
                }
                poller.rearm(threads, |entry, was_queued| {
                    if was_queued {
                        spent.remove(&entry.number);
                    }
                    was_queued || entry.is_opaque
                })?;
                edges.0.extend((!spent.is_empty()).then_some(((pid, poller.number), spent)));
            }
        }
        Ok(edges)
    }

    /// The threads must be held and guarded.
    pub(super) fn restore(&self, threads: &mut Threads, guards: &Guards) -> io::Result<()> {
        for (&(pid, number), spent) in &self.0 {
            let Some(poller) = Poller::find(pid, number, guards) else { continue };
            poller.rearm(threads, |entry, _| {
                spent.get(&entry.number).is_none_or(|&was| poller.readiness(entry) != Some(was))
            })?;
        }
        Ok(())
    }
}

impl Poller {
    /// `None` too if one of its entries could not be rearmed.
    fn find(pid: i32, number: i32, guards: &Guards) -> Option<Self> {
        let name = |number| fs::read_link(format!("/proc/{pid}/fd/{number}")).ok();
        (pid > 0 && name(number)?.as_os_str() == "anon_inode:[eventpoll]").then_some(())?;
        let entry = |line: &str| {
            let words: Vec<_> = line.split_whitespace().collect();
            let ["tfd:", watched, "events:", events, "data:", data, ..] = words[..] else {
                return None;
            };
            let (watched, events) = (watched.parse().ok()?, u32::from_str_radix(events, 16).ok()?);
            (events & EXCLUSIVE == 0 && is_only_entry(pid, number, watched)).then_some(())?;
            let name = name(watched)?.to_string_lossy().into_owned();
            let is_opaque =
                ["[signalfd]", "[eventpoll]", "/proc/"].iter().any(|it| name.contains(it));
            Some(Entry {
                number: watched,
                events,
                data: u64::from_str_radix(data, 16).ok()?,
                is_opaque,
            })
        };
        let info = Thread(pid).text(&format!("fdinfo/{number}"));
        let entries = info.lines().filter(|it| it.starts_with("tfd:")).map(entry);
        Some(Self {
            pid,
            number,
            entries: entries.collect::<Option<_>>()?,
            memory: guards.spare_memory(pid)?,
        })
    }

    /// `None` unless the entry is ready, and of the kind that is then reported only once.
    fn readiness(&self, entry: &Entry) -> Option<u16> {
        (entry.events & (EDGE | ONE_SHOT) == EDGE && !entry.is_opaque).then_some(())?;
        let file = duplicate(self.pid, entry.number).ok()?;
        let mut watched = [PollFd::new(&file, PollFlags::from_bits_retain(entry.events as u16))];
        retry_on_intr(|| poll(&mut watched, Some(&Timespec::default()))).ok()?;
        Some(watched[0].revents().bits()).filter(|&it| it != 0)
    }

    /// Takes all the events. `is_due` is told whether one may have been an entry's, and says whether the
    /// entry is to have one again, if it is ready.
    fn rearm(
        &self,
        threads: &mut Threads,
        mut is_due: impl FnMut(&Entry, bool) -> bool,
    ) -> io::Result<()> {
        threads.inject(Thread(self.pid), |injector| {
            let mut taken = Vec::with_capacity(self.entries.len() + 1);
            let poller = duplicate(self.pid, self.number)?;
            epoll::wait(poller, spare_capacity(&mut taken), Some(&Timespec::default()))?;
            let mut taken: Vec<_> = taken.iter().map(|it| { it.data }.u64()).collect();
            taken.sort_unstable();
            for entry @ &Entry { number, events, data, .. } in &self.entries {
                // The kernel clears the events of a one-shot entry that has fired.
                if events as u16 != 0 && is_due(entry, taken.binary_search(&data).is_ok()) {
                    let event = [u64::from(events) | data << 32, data >> 32];
                    injector.thread.write(self.memory, &event).ok_or(Errno::SRCH)?;
                    let [poller, change, number] =
                        [self.number, libc::EPOLL_CTL_MOD, number].map(|it| it as u64);
                    injector.call(libc::SYS_epoll_ctl, &[poller, change, number, self.memory])?;
                }
            }
            Ok(())
        })
    }
}

/// An entry outlasts its descriptor if the file is open elsewhere, and the number may then be another's.
fn is_only_entry(pid: i32, poller: i32, watched: i32) -> bool {
    let compare = |index: i32| {
        let slot = [poller, watched, index];
        // SAFETY: the kernel reads the three numbers, which outlive the call.
        unsafe {
            libc::syscall(libc::SYS_kcmp, pid, pid, KCMP_EPOLL_TFD, watched as u64, &raw const slot)
        }
    };
    compare(0) == 0 && compare(1) < 0
}
