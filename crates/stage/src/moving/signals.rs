//! Keeping the signals that come while CRIU dumps the program.
//!
//! CRIU reads a process's pending signals before its memory, and its timers after. A signal that comes
//! in between is not in the image, and if a timer sent it, neither is that. It is still pending in the
//! parked original, and is copied from there into the image.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use prost::Message;
use rustix::fs::OFlags;
use rustix::process::Pid;

use super::images::Images;
use driftline_twin::trace::Thread;

/// An image starts with two words of magic. The length of its one entry follows, and then the entry.
const LENGTH_AT: usize = 8;

/// CRIU must have ended, and every thread must be held. Each comes after its process.
pub(crate) fn add_missed(images: &Images, threads: &[(i32, i32)]) -> io::Result<()> {
    for &(pid, thread) in threads {
        let own = Thread(thread).pending(false);
        let shared = if pid == thread { Thread(thread).pending(true) } else { Vec::new() };
        if own.is_empty() && shared.is_empty() {
            continue;
        }
        let process = read_core(images, pid)?.task.unwrap_or_default();
        let timers = Task::decode(&process[..])?.timers.unwrap_or_default();
        let mut core = read_core(images, thread)?;
        // In a protocol buffer, a list that comes a second time is joined to the first.
        if let Some(task) = core.task.as_mut().filter(|_| pid == thread) {
            let signals = timers.missed(shared, Task::decode(&task[..])?.signals);
            Task { signals, ..Task::default() }.encode(task)?;
        }
        if let Some(entry) = &mut core.thread {
            let signals = timers.missed(own, ThreadEntry::decode(&entry[..])?.signals);
            ThreadEntry { parent_death_signal: None, signals }.encode(entry)?;
        }
        write_core(images, thread, &core)?;
    }
    Ok(())
}

/// Gives each zombie its status in the image. Unless CRIU is root, it reads zero for one that was not dumpable.
pub(crate) fn mend_zombies(images: &Images, zombies: &BTreeMap<Thread, i32>) -> io::Result<()> {
    zombies.iter().try_for_each(|(zombie, &status)| {
        let mut core = read_core(images, zombie.0)?;
        let task = Task { status: Some(status.cast_unsigned()), ..Task::default() };
        task.encode(core.task.get_or_insert_default())?;
        write_core(images, zombie.0, &core)
    })
}

/// Whether a `SIGTRAP` that `sender` has sent waits for this process, which must be held.
pub(crate) fn has_trap_from(process: Thread, sender: Pid) -> bool {
    let trap = [libc::SIGTRAP, libc::SI_USER, sender.as_raw_pid()];
    process.pending(true).into_iter().any(|info| Signal { info }.origin() == trap)
}

/// Whether any dumped thread has asked for a signal when its parent dies. That goes to its whole process.
pub(crate) fn heeds_parent(images: &Images) -> io::Result<bool> {
    let thread = |name: &String| name.strip_prefix("core-")?.strip_suffix(".img")?.parse().ok();
    images.names()?.iter().filter_map(thread).try_fold(false, |heeds, thread| {
        let entry =
            ThreadEntry::decode(&read_core(images, thread)?.thread.unwrap_or_default()[..])?;
        Ok(heeds || entry.parent_death_signal.is_some_and(|it| it != 0))
    })
}

fn read_core(images: &Images, thread: i32) -> io::Result<Core> {
    let image = images.read(&format!("core-{thread}.img"))?;
    Ok(Core::decode(image.get(LENGTH_AT + 4..).unwrap_or_default())?)
}

/// It must be no shorter than the one that it replaces.
fn write_core(images: &Images, thread: i32, core: &Core) -> io::Result<()> {
    let entry = core.encode_to_vec();
    let length = (entry.len() as u32).to_ne_bytes();
    File::from(images.open(&format!("core-{thread}.img"), OFlags::WRONLY)?)
        .write_all_at(&[&length[..], &entry].concat(), LENGTH_AT as u64)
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
    #[prost(uint32, optional, tag = 2)]
    status: Option<u32>,
    #[prost(message, tag = 7)]
    timers: Option<Timers>,
    #[prost(message, tag = 10)]
    signals: Option<Signals>,
}

/// The part of its `thread_core_entry` that matters here.
#[derive(Message)]
struct ThreadEntry {
    #[prost(uint32, optional, tag = 8)]
    parent_death_signal: Option<u32>,
    #[prost(message, tag = 9)]
    signals: Option<Signals>,
}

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
    /// Those of the pending signals that the restored program would otherwise never get.
    fn missed(&self, pending: Vec<Vec<u8>>, dumped: Option<Signals>) -> Option<Signals> {
        let mut dumped = dumped.unwrap_or_default().queue;
        let mut queue = Vec::new();
        for signal in pending.into_iter().map(|info| Signal { info }) {
            match dumped.iter().position(|it| it.origin() == signal.origin()) {
                Some(index) => drop(dumped.swap_remove(index)),
                // CRIU sends this itself, to a process that it found stopped and will restore so.
                None if signal.origin()[0] == libc::SIGSTOP => {}
                None if self.will_send(&signal) => {}
                None => queue.push(signal),
            }
        }
        (!queue.is_empty()).then_some(Signals { queue })
    }

    /// A timer that still had time left when it was dumped sends its own signal on the target.
    fn will_send(&self, signal: &Signal) -> bool {
        match signal.origin() {
            [libc::SIGALRM, libc::SI_KERNEL, _] => {
                self.alarm.as_ref().is_some_and(|it| *it != Alarm::default())
            }
            [_, libc::SI_TIMER, id] => self
                .posix
                .iter()
                .any(|it| it.id == id as u32 && (it.seconds, it.nanoseconds) != (0, 0)),
            _ => false,
        }
    }
}

impl Signal {
    /// Its number, its code, and the timer or the process that sent it.
    fn origin(&self) -> [i32; 3] {
        let words = self.info.as_chunks().0;
        [0, 2, 4].map(|index| words.get(index).copied().map_or(0, i32::from_ne_bytes))
    }
}
