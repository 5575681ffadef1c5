//! Keeping the signal of a timer that expires while CRIU dumps the program.
//!
//! CRIU reads a process's pending signals before its memory, and its timers after. A timer that expires
//! in between is in the image neither as a signal nor as a timer, so the program would wait for it for
//! ever. The signal is still pending in the stopped original, and is copied from there into the image.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use prost::Message;
use rustix::fs::OFlags;

use super::holdings::field;
use super::images::Images;

/// An image starts with two words of magic. The length of its one entry follows, and then the entry.
const LENGTH_AT: usize = 8;
const SIGINFO_BYTES: usize = 128;

/// CRIU must have ended, and the process must not have run since.
pub(super) fn add_missed_signals(images: &Images, pid: i32) -> io::Result<()> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let pending = field(&status, "ShdPnd:").and_then(|it| u64::from_str_radix(it, 16).ok());
    let Some(pending) = pending.filter(|&it| it != 0) else { return Ok(()) };
    let (mut file, mut image) =
        (File::from(images.open(&format!("core-{pid}.img"), OFlags::RDWR)?), Vec::new());
    file.read_to_end(&mut image)?;
    let mut core = Core::decode(image.get(LENGTH_AT + 4..).unwrap_or_default())?;
    let Some(task) = &mut core.task else { return Ok(()) };
    let Task { timers, signals } = Task::decode(&task[..])?;
    let dumped = signals.unwrap_or_default().queue;
    let is_missed = |signal: &Signal| {
        (1..=64).any(|bit| signal.number() == bit && pending >> (bit - 1) & 1 == 1)
            && dumped.iter().all(|it| it.number() != signal.number())
    };
    let mut queue: Vec<_> = timers.unwrap_or_default().expired().filter(is_missed).collect();
    queue.sort_by_key(Signal::number);
    queue.dedup_by_key(|it| it.number());
    if queue.is_empty() {
        return Ok(());
    }
    // In a protocol buffer, a list that comes a second time is joined to the first.
    Task { timers: None, signals: Some(Signals { queue }) }.encode(task)?;
    let entry = core.encode_to_vec();
    let length = (entry.len() as u32).to_ne_bytes();
    file.write_all_at(&[&length[..], &entry].concat(), LENGTH_AT as u64)
}

/// All that CRIU's `core_entry` holds on x86-64.
#[derive(Message)]
struct Core {
    #[prost(int32, required, tag = 1)]
    machine: i32,
    #[prost(bytes = "vec", optional, tag = 2)]
    registers: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = 3)]
    task: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = 4)]
    ids: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = 5)]
    thread: Option<Vec<u8>>,
}

/// The part of its `task_core_entry` that matters here.
#[derive(Message)]
struct Task {
    #[prost(message, tag = 7)]
    timers: Option<Timers>,
    #[prost(message, tag = 10)]
    signals: Option<Signals>,
}

/// Timers of CPU time are left out, since they stand still with the program.
#[derive(Message)]
struct Timers {
    #[prost(message, tag = 1)]
    alarm: Option<Alarm>,
    #[prost(message, repeated, tag = 4)]
    posix: Vec<PosixTimer>,
}

/// The time left on the timer of `alarm` and `setitimer`.
#[derive(PartialEq, Message)]
struct Alarm {
    #[prost(uint64, tag = 3)]
    seconds: u64,
    #[prost(uint64, tag = 4)]
    microseconds: u64,
}

#[derive(Message)]
struct PosixTimer {
    #[prost(uint32, tag = 1)]
    id: u32,
    #[prost(uint32, tag = 3)]
    signal: u32,
    /// What the program's handler is given.
    #[prost(uint64, tag = 5)]
    value: u64,
    #[prost(uint64, tag = 9)]
    seconds: u64,
    #[prost(uint64, tag = 10)]
    nanoseconds: u64,
}

#[derive(Message)]
struct Signals {
    #[prost(message, repeated, tag = 1)]
    queue: Vec<Signal>,
}

#[derive(Message)]
struct Signal {
    /// The kernel's `siginfo_t`.
    #[prost(bytes = "vec", required, tag = 1)]
    info: Vec<u8>,
}

impl Timers {
    /// The signal of each timer that has no time left. One that has will send its own on the target.
    fn expired(self) -> impl Iterator<Item = Signal> {
        let alarm = self.alarm.filter(|it| *it == Alarm::default());
        let alarm = alarm.map(|_| Signal::new(libc::SIGALRM as u32, libc::SI_KERNEL, 0, 0));
        let posix = self.posix.into_iter().filter(|it| (it.seconds, it.nanoseconds) == (0, 0));
        posix.map(|it| Signal::new(it.signal, libc::SI_TIMER, it.id, it.value)).chain(alarm)
    }
}

impl Signal {
    fn new(number: u32, code: i32, timer: u32, value: u64) -> Self {
        let mut info = [number, 0, code as u32, 0, timer, 0].map(u32::to_ne_bytes).concat();
        info.extend(value.to_ne_bytes());
        info.resize(SIGINFO_BYTES, 0);
        Self { info }
    }

    fn number(&self) -> u32 {
        self.info.first_chunk().map_or(0, |it| u32::from_ne_bytes(*it))
    }
}
