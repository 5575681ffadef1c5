//! The files that are no more than a counter, a timer, a set of signals or a list of other files.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};

use super::timers::{self, CLOCKS, Setting};
use super::{line, malformed, number, refusal, require, sharing};
use crate::Original;
use crate::args;
use crate::script::{Call, Script};
use crate::trace::Thread;

const TFD_IOC_SET_TICKS: u64 = 0x4008_5400;

#[derive(Serialize, Deserialize)]
pub(super) enum EventFile {
    Counter {
        count: u64,
        is_semaphore: bool,
    },
    Signals(u64),
    Timer {
        clock: i32,
        setting: Setting,
        ticks: u64,
    },
    /// The entries go by the numbers of the `holder`'s descriptors.
    Epoll {
        holder: Thread,
        entries: Vec<Entry>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    number: i32,
    events: u32,
    data: u64,
}

impl EventFile {
    /// `kind` is what its link in `/proc` calls it. It `is_shared` if several processes have it.
    pub fn read(
        original: &mut impl Original,
        holder: (Thread, i32),
        kind: &str,
        info: &str,
        is_shared: bool,
    ) -> io::Result<Self> {
        match kind {
            "[eventfd]" => Ok(Self::Counter {
                count: number(info, "eventfd-count:", 16)?,
                is_semaphore: number(info, "eventfd-semaphore:", 10)? == 1,
            }),
            "[signalfd]" => number(info, "sigmask:", 16).map(Self::Signals),
            "[timerfd]" => read_timer(original, holder, info),
            "[eventpoll]" => read_epoll(holder, info, is_shared),
            _ => Err(refusal(holder.0, format!("uses {}", kind.trim_matches(['[', ']'])))),
        }
    }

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
            Self::Timer { clock, setting, ticks } => {
                let file = script.call(libc::SYS_timerfd_create, args![clock, 0]);
                let (setting, ticks) = setting.rewound_by(ticks);
                let (flags, value) = setting.write(script);
                script.call(libc::SYS_timerfd_settime, args![file, flags, value, 0]);
                if ticks > 0 {
                    let ticks = script.words(&[ticks]);
                    script.call(libc::SYS_ioctl, args![file, TFD_IOC_SET_TICKS, ticks]);
                }
                file
            }
            Self::Epoll { .. } => script.call(libc::SYS_epoll_create1, args![0]),
        }
    }

    /// Fills an epoll, if it is this process's to fill. The process must have its table.
    pub fn complete(&self, script: &mut Script, process: Thread, epoll: i32) {
        let Self::Epoll { holder, entries } = self else { return };
        for &Entry { number, events, data } in entries.iter().filter(|_| *holder == process) {
            let event = script.bytes(&[&events.to_ne_bytes()[..], &data.to_ne_bytes()].concat());
            script.call(libc::SYS_epoll_ctl, args![epoll, libc::EPOLL_CTL_ADD, number, event]);
        }
    }
}

/// The count of ticks is read on both sides of the time, as one that came in between would count twice.
fn read_timer(
    original: &mut impl Original,
    (process, file): (Thread, i32),
    info: &str,
) -> io::Result<EventFile> {
    let (clock, flags) =
        (number(info, "clockid:", 10)? as i32, number(info, "settime flags:", 8)? as i32);
    let is_plain = CLOCKS.contains(&clock) && flags & libc::TFD_TIMER_CANCEL_ON_SET == 0;
    require(is_plain, process, "has a timerfd that watches its machine's clock")?;
    let mut script = Script::default();
    let left = script.room(size_of::<libc::itimerspec>());
    // This also counts the periods that have passed since the first unread tick.
    script.call(libc::SYS_timerfd_gettime, args![file, left]);
    let now = timers::ask_clock(&mut script, clock);
    let mut ticks = number(info, "ticks:", 10)?;
    for _ in 0..timers::READINGS_MAX {
        let done = original.inject(process, |it| it.run(&script))?;
        let later = number(&process.text(&format!("fdinfo/{file}")), "ticks:", 10)?;
        let left @ [_, _, seconds, nanoseconds] = done.words(left);
        // One that is due shows no time and no tick until its interrupt has come, as an idle one does.
        let is_clear = (seconds, nanoseconds) != (0, 0) || (ticks > 0 && left == [0; 4]);
        if std::mem::replace(&mut ticks, later) == later && is_clear {
            let has_deadline =
                clock != libc::CLOCK_REALTIME || flags & libc::TFD_TIMER_ABSTIME != 0;
            let now = has_deadline.then(|| timers::nanoseconds(done.words(now)));
            return Ok(EventFile::Timer { clock, setting: Setting::new(left, now), ticks });
        }
    }
    Err(refusal(process, "has a timerfd that is idle or just due"))
}

fn read_epoll(
    (holder, epoll): (Thread, i32),
    info: &str,
    is_shared: bool,
) -> io::Result<EventFile> {
    let parse = |line: &str| {
        let [_, number, _, events, _, data, ..] = line.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let (events, data) =
            (u32::from_str_radix(events, 16).ok()?, u64::from_str_radix(data, 16).ok()?);
        Some(Entry { number: number.parse().ok()?, events, data })
    };
    let entries = info.lines().filter(|it| it.starts_with("tfd:")).map(parse);
    let (entries, mut seen) =
        (entries.collect::<Option<Vec<_>>>().ok_or_else(malformed)?, BTreeSet::new());
    for &Entry { number, events, .. } in &entries {
        let is_in_place = seen.insert(number) && sharing::is_watched(holder, epoll, number);
        require(is_in_place, holder, "has an epoll that watches a descriptor that it has closed")?;
        // Every new entry waits for errors.
        let is_armed = events & libc::EPOLLERR as u32 != 0;
        require(is_armed, holder, "has a one-shot entry in an epoll, which has fired")?;
        // Such an entry waits for the signals of the process that added it, which nothing shows.
        let is_signals = || !line(&holder.text(&format!("fdinfo/{number}")), "sigmask:").is_empty();
        require(!(is_shared && is_signals()), holder, "shares an epoll that watches a signalfd")?;
    }
    Ok(EventFile::Epoll { holder, entries })
}
