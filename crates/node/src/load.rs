//! How busy a node and its processes are. Counting costs an addition; rates are worked out when asked.

use std::collections::HashMap;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::param::{clock_ticks_per_second, page_size};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Patience;

/// A rate covers the window under way and the one before it.
const WINDOW: Duration = Duration::from_secs(2);
/// The most of one process's descendants that are looked at.
const FAMILY_MAX: usize = 64;
/// Reading one family is ordinary work up to this long, and a wait beyond it.
const READING_TIME: Duration = Duration::from_millis(5);

/// A count, and how fast it has lately grown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub total: u64,
    pub per_second: u64,
}

/// Of a process since it came to this node, or of a node and all that it has hosted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub written_bytes: Flow,
    pub read_bytes: Flow,
    /// For a node, the daemon's own. `None` for a process that runs inside the daemon, and
    /// if the kernel was slow to tell.
    pub cost: Option<Cost>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    pub cpu_us: Flow,
    /// Resident.
    pub memory_bytes: u64,
}

/// How many durations were at most each of `BOUNDS_US` and above the one before; then how many were longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    pub counts: [u64; Histogram::BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl Histogram {
    pub const BOUNDS_US: [u64; 14] = [
        100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
        1_000_000, 5_000_000,
    ];

    pub(crate) fn record(&mut self, duration: Duration) {
        let us = duration.as_micros() as u64;
        self.counts[Self::BOUNDS_US.partition_point(|&bound| bound < us)] += 1;
        self.sum_us += us;
    }
}

/// The number of the window under way, so that counting needs no look at the clock.
#[derive(Clone, Copy)]
pub(crate) struct Window {
    number: u64,
    began: Instant,
    last_began: Instant,
}

impl Window {
    pub fn first(now: Instant) -> Self {
        Self { number: 0, began: now, last_began: now }
    }

    /// Says whether a new one has begun.
    pub fn roll(&mut self, now: Instant) -> bool {
        let over = now >= self.began + WINDOW;
        if over {
            *self = Self { number: self.number + 1, began: now, last_began: self.began };
        }
        over
    }
}

#[derive(Default)]
pub(crate) struct Counter {
    total: u64,
    window: u64,
    /// The totals when that window began, and the one before.
    marks: [u64; 2],
}

impl Counter {
    pub fn add(&mut self, window: &Window, amount: u64) {
        (self.marks, self.window) = (self.marks_in(window), window.number);
        self.total += amount;
    }

    fn marks_in(&self, window: &Window) -> [u64; 2] {
        match window.number - self.window {
            0 => self.marks,
            1 => [self.total, self.marks[0]],
            _ => [self.total; 2],
        }
    }

    fn flow(&self, window: &Window, since: Instant) -> Flow {
        let span = since.max(window.last_began).elapsed();
        Flow { total: self.total, per_second: rate(self.total - self.marks_in(window)[1], span) }
    }
}

pub(crate) struct Meter {
    began: Instant,
    pub written: Counter,
    pub read: Counter,
    /// The last two readings of its CPU time.
    cpu: [(Instant, u64); 2],
}

impl Meter {
    pub fn new() -> Self {
        let began = Instant::now();
        Self { began, written: Counter::default(), read: Counter::default(), cpu: [(began, 0); 2] }
    }

    /// Reading `/proc` is too dear to do unasked, so CPU is the average since an earlier asking.
    pub fn load(&mut self, window: &Window, used: Option<Used>) -> Load {
        let cost = used.map(|Used { cpu_us, memory_bytes, .. }| {
            self.note_cpu(cpu_us);
            let (then, before) = self.cpu[1];
            let per_second = rate(cpu_us.saturating_sub(before), then.elapsed());
            Cost { cpu_us: Flow { total: cpu_us, per_second }, memory_bytes }
        });
        let [written_bytes, read_bytes] =
            [&self.written, &self.read].map(|it| it.flow(window, self.began));
        Load { written_bytes, read_bytes, cost }
    }

    pub fn note_cpu(&mut self, cpu_us: u64) {
        if self.cpu[0].0.elapsed() >= WINDOW / 2 {
            self.cpu = [(Instant::now(), cpu_us), self.cpu[0]];
        }
    }
}

/// Over a span that is too short to judge by, it errs low.
fn rate(amount: u64, span: Duration) -> u64 {
    (amount as f64 / span.max(WINDOW / 20).as_secs_f64()) as u64
}

/// What the kernel has charged for.
#[derive(Default)]
pub(crate) struct Used {
    pub cpu_us: u64,
    pub memory_bytes: u64,
    /// How long each living thread has waited for a core.
    pub waited_us: HashMap<u32, u64>,
}

/// Reads what users' processes have used, on a thread of its own. Some kernels hold that up for as long
/// as a process is in `exec`, and its user can make that as long as they like.
#[derive(Default)]
pub(crate) struct Gauge {
    /// Started for the first question.
    thread: Option<SyncSender<(u32, Sender<Used>)>>,
    patience: Patience,
}

impl Gauge {
    /// `None` if the kernel is slow to tell.
    pub fn read_family(&mut self, pid: u32) -> Option<Used> {
        if self.thread.is_none() {
            let (questions, asked) = mpsc::sync_channel(1);
            let answer =
                |(pid, to): (u32, Sender<Used>)| _ = to.send(Used::by_family(pid, FAMILY_MAX));
            let builder = thread::Builder::new().name("gauge".into());
            builder.spawn(move || asked.iter().for_each(answer)).ok()?;
            self.thread = Some(questions);
        }
        let ((to, answer), began) = (mpsc::channel(), Instant::now());
        self.thread.as_ref()?.try_send((pid, to)).ok()?;
        let used = answer.recv_timeout(self.patience.left().max(READING_TIME)).ok();
        self.patience.spend(began.elapsed().saturating_sub(READING_TIME));
        used
    }
}

impl Used {
    pub fn by_daemon() -> Self {
        let memory_bytes = Self::by(std::process::id()).map_or(0, |it| it.memory_bytes);
        Self { cpu_us: daemon_cpu_us(), memory_bytes, ..Self::default() }
    }

    /// A process and its descendants, living and waited for. It looks at no more than `most`
    /// processes, and as many threads besides their first ones.
    pub fn by_family(pid: u32, most: usize) -> Self {
        let (mut family, mut sum, mut threads_left) = (vec![pid], Self::default(), most);
        for index in 0..most {
            let Some(&pid) = family.get(index) else { break };
            let one = Self::by(pid).unwrap_or_default();
            sum.cpu_us += one.cpu_us;
            sum.memory_bytes += one.memory_bytes;
            let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            let threads = entries.filter_map(|it| it.file_name().to_str()?.parse().ok());
            let others: Vec<u32> = threads.filter(|&it| it != pid).take(threads_left).collect();
            threads_left -= others.len();
            for thread in others.into_iter().chain([pid]) {
                let [children, schedstat] = ["children", "schedstat"].map(|file| {
                    fs::read_to_string(format!("/proc/{pid}/task/{thread}/{file}"))
                        .unwrap_or_default()
                });
                family.extend(children.split_whitespace().flat_map(str::parse::<u32>));
                let waited_ns = schedstat.split_whitespace().flat_map(str::parse::<u64>).nth(1);
                sum.waited_us.extend(waited_ns.map(|ns| (thread, ns / 1000)));
            }
        }
        sum
    }

    fn by(pid: u32) -> Option<Self> {
        let fields = stat_fields(pid)?;
        let (ticks, pages) = (fields.get(11..15)?.iter().sum::<u64>(), fields.get(21)?);
        let cpu_us = ticks * 1_000_000 / clock_ticks_per_second();
        Some(Self { cpu_us, memory_bytes: pages * page_size() as u64, ..Self::default() })
    }
}

/// Those after the second, which is the program's name and may hold anything.
pub fn stat_fields(pid: u32) -> Option<Vec<u64>> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let rest = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    Some(rest.split_whitespace().map(|it| it.parse().unwrap_or(0)).collect())
}

pub(crate) fn daemon_cpu_us() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).map_or(0, |it| it.as_micros() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_forgets_what_is_two_windows_old() {
        let start = Instant::now() - 10 * WINDOW;
        let (mut window, mut counter) = (Window::first(start), Counter::default());
        let recent =
            |counter: &Counter, window: &Window| counter.total - counter.marks_in(window)[1];
        counter.add(&window, 5);
        assert!(!window.roll(start + WINDOW / 2) && window.roll(start + WINDOW));
        counter.add(&window, 7);
        assert_eq!(recent(&counter, &window), 12);
        window.roll(start + 2 * WINDOW);
        assert_eq!(recent(&counter, &window), 7);
        window.roll(start + 3 * WINDOW);
        assert_eq!(counter.flow(&window, start), Flow { total: 12, per_second: 0 });
    }
}
