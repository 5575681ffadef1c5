//! The files that are no more than a counter, a timer, a set of signals or a list of other files.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};

use super::tickers::Ticker;
use super::timers::CLOCKS;
use super::{injecting, malformed, number, refusal, require, sharing};
use crate::Original;
use crate::args;
use crate::script::{Call, Script};
use crate::trace::Thread;

#[derive(Serialize, Deserialize)]
pub(super) enum EventFile {
    Counter {
        count: u64,
        is_semaphore: bool,
    },
    Signals(u64),
    Timer(Ticker),
    /// The entries go by the numbers of the `holder`'s descriptors.
    Epoll {
        holder: (Thread, i32),
        entries: Vec<Entry>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub number: i32,
    events: u32,
    data: u64,
}

impl EventFile {
    /// `kind` is what its link in `/proc` calls it.
    pub fn read(
        original: &mut impl Original,
        holder: (Thread, i32),
        kind: &str,
        info: &str,
    ) -> io::Result<Self> {
        match kind {
            "[eventfd]" => Ok(Self::Counter {
                count: number(info, "eventfd-count:", 16)?,
                is_semaphore: number(info, "eventfd-semaphore:", 10)? == 1,
            }),
            "[signalfd]" => number(info, "sigmask:", 16).map(Self::Signals),
            "[timerfd]" => read_timer(original, holder),
            "[eventpoll]" => read_epoll(holder, info),
            _ => Err(refusal(holder.0, format!("uses {}", kind.trim_matches(['[', ']'])))),
        }
    }

    /// A timer has yet to be set.
    pub fn make(&self, script: &mut Script) -> Call {
        match *self {
            Self::Counter { count, is_semaphore } => {
                let flags = if is_semaphore { libc::EFD_SEMAPHORE } else { 0 };
                let (file, count) =
                    (script.call(libc::SYS_eventfd2, args![0, flags]), script.words(&[count]));
                script.call(libc::SYS_write, args![file, count, 8]);
                file
            }
            Self::Signals(set) => {
                let set = script.words(&[set]);
                script.call(libc::SYS_signalfd4, args![-1, set, 8, 0])
            }
            Self::Timer(Ticker { clock, .. }) => {
                script.call(libc::SYS_timerfd_create, args![clock, 0])
            }
            Self::Epoll { .. } => script.call(libc::SYS_epoll_create1, args![0]),
        }
    }

    /// Fills an epoll, if it is this process's to fill. The process must have its table.
    pub fn complete(&self, script: &mut Script, process: Thread) {
        let &Self::Epoll { holder: (holder, epoll), ref entries } = self else { return };
        for &Entry { number, events, data } in entries.iter().filter(|_| holder == process) {
            let event = script.bytes(&[&events.to_ne_bytes()[..], &data.to_ne_bytes()].concat());
            script.call(libc::SYS_epoll_ctl, args![epoll, libc::EPOLL_CTL_ADD, number, event]);
        }
    }
}

impl Entry {
    /// Those in an epoll's `fdinfo`.
    pub fn all_in(info: &str) -> io::Result<Vec<Self>> {
        let parse = |line: &str| {
            let [_, number, _, events, _, data, ..] =
                line.split_whitespace().collect::<Vec<_>>()[..]
            else {
                return None;
            };
            let (events, data) =
                (u32::from_str_radix(events, 16).ok()?, u64::from_str_radix(data, 16).ok()?);
            Some(Self { number: number.parse().ok()?, events, data })
        };
        let entries = info.lines().filter(|it| it.starts_with("tfd:")).map(parse);
        entries.collect::<Option<_>>().ok_or_else(malformed)
    }

    pub fn describe(&self, (holder, epoll): (Thread, i32)) -> String {
        // A one-shot entry that has fired waits for these again once it is added anew.
        let events = self.events | (libc::EPOLLERR | libc::EPOLLHUP) as u32;
        let what = match sharing::is_watched(holder, epoll, self.number) {
            true => "descriptor",
            false => "what was once descriptor",
        };
        format!("as an epoll that watches {what} {} ({events:#x}, {:#x})", self.number, self.data)
    }
}

fn read_timer(original: &mut impl Original, holder: (Thread, i32)) -> io::Result<EventFile> {
    let ticker = Ticker::read(holder, &mut injecting(original))?;
    let ticker =
        ticker.ok_or_else(|| refusal(holder.0, "has a timerfd that is idle or just due"))?;
    let is_plain =
        CLOCKS.contains(&ticker.clock) && ticker.flags & libc::TFD_TIMER_CANCEL_ON_SET == 0;
    require(is_plain, holder.0, "has a timerfd that watches its machine's clock")?;
    Ok(EventFile::Timer(ticker))
}

fn read_epoll((holder, epoll): (Thread, i32), info: &str) -> io::Result<EventFile> {
    let (entries, mut seen) = (Entry::all_in(info)?, BTreeSet::new());
    for &Entry { number, events, .. } in &entries {
        let is_in_place = seen.insert(number) && sharing::is_watched(holder, epoll, number);
        require(is_in_place, holder, "has an epoll that watches a descriptor that it has closed")?;
        // Every new entry waits for errors.
        let is_armed = events & libc::EPOLLERR as u32 != 0;
        require(is_armed, holder, "has a one-shot entry in an epoll, which has fired")?;
    }
    Ok(EventFile::Epoll { holder: (holder, epoll), entries })
}
