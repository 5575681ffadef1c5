//! Handlers, and the signals that wait for a process or for one of its threads.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{number, require};
use crate::args;
use crate::script::{Data, Outcome, Script};
use crate::trace::Thread;

const SET_BYTES: usize = 8;
const USUALLY_IGNORED: [i32; 4] = [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH];

/// The kernel's `struct sigaction` for each signal that can have one: handler, flags, restorer and mask.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Handlers(Vec<[u64; 4]>);

/// Each signal's `siginfo_t`, the oldest first.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Queue(Vec<Vec<u8>>);

impl Handlers {
    pub fn ask(script: &mut Script) -> impl FnOnce(&Outcome) -> Self + use<> {
        let ask = |signal| {
            let action = script.room(size_of::<[u64; 4]>());
            script.call(libc::SYS_rt_sigaction, args![signal, 0, action, SET_BYTES]);
            action
        };
        let actions: Vec<Data> = catchable().map(ask).collect();
        |done| Self(actions.into_iter().map(|it| done.words(it)).collect())
    }

    /// Whether a signal can change them, without any call.
    pub fn are_fleeting(&self) -> bool {
        self.0.iter().any(|[_, flags, ..]| flags & u64::from(libc::SA_RESETHAND as u32) != 0)
    }

    /// For a process that has had `reset_all`. This drops the pending signals that are to be ignored, so it comes
    /// before `Queue::give`.
    pub fn give(&self, script: &mut Script) {
        let is_due = |it: &(i32, &[u64; 4])| *it.1 != [0; 4] || USUALLY_IGNORED.contains(&it.0);
        for (signal, action) in catchable().zip(&self.0).filter(is_due) {
            let action = script.words(action);
            script.call(libc::SYS_rt_sigaction, args![signal, action, 0, SET_BYTES]);
        }
    }
}

impl Queue {
    pub fn of_process(first: Thread) -> Self {
        Self(first.pending(true))
    }

    pub fn of_thread(thread: Thread) -> Self {
        Self(thread.pending(false))
    }

    /// The `status` must be older than the queue, and `name` is its line for the same signals. That also
    /// has those for which the kernel had no room to keep details.
    pub fn check_whole(&self, thread: Thread, status: &str, name: &str) -> io::Result<()> {
        let queued = self.0.iter().fold(0, |set, it| set | bit(origin(it)[0]));
        let is_whole = number(status, name, 16)? & !queued == 0;
        require(is_whole, thread, "has more signals waiting than the kernel could queue")?;
        let is_doomed = queued & (bit(libc::SIGKILL) | bit(libc::SIGSTOP)) != 0;
        require(!is_doomed, thread, "is about to be stopped by a signal")
    }

    pub fn has(&self, signal: i32) -> bool {
        self.0.iter().any(|it| origin(it)[0] == signal)
    }

    /// For each signal of this number, the POSIX timer that has sent it, if one has.
    pub fn timers_of(&self, signal: i32) -> impl Iterator<Item = Option<i32>> {
        let origins = self.0.iter().map(|it| origin(it)).filter(move |it| it[0] == signal);
        origins.map(|[_, code, sender]| (code == libc::SI_TIMER).then_some(sender))
    }

    /// For how many periods its signals stand, if they are all from POSIX timers.
    pub fn periods(&self) -> Option<u64> {
        let overrun = |info: &[u8]| Some(u32::from_ne_bytes(*info.as_chunks().0.get(5)?));
        let of = |it: &Vec<u8>| overrun(it).filter(|_| origin(it)[1] == libc::SI_TIMER);
        self.0.iter().map(|it| Some(u64::from(of(it)?) + 1)).sum()
    }

    /// Takes out the signals of POSIX timers, and returns the ids of those.
    pub fn take_timers(&mut self) -> Vec<i32> {
        self.0
            .extract_if(.., |it| origin(it)[1] == libc::SI_TIMER)
            .map(|it| origin(&it)[2])
            .collect()
    }

    /// Only the addressee may name any sender, so it must run the script: `thread`, or else `first`.
    pub fn give(&self, script: &mut Script, first: Thread, thread: Option<Thread>) {
        for info in &self.0 {
            let (signal, info) = (origin(info)[0], script.bytes(info));
            match thread {
                None => script.call(libc::SYS_rt_sigqueueinfo, args![first.0, signal, info]),
                Some(it) => {
                    script.call(libc::SYS_rt_tgsigqueueinfo, args![first.0, it.0, signal, info])
                }
            };
        }
    }
}

/// Has the thread take one such signal, if any waits for it or for its process.
pub(super) fn take(script: &mut Script, signal: i32) -> impl FnOnce(&Outcome) -> Queue + use<> {
    take_within(script, signal, Duration::ZERO)
}

pub(super) fn take_within(
    script: &mut Script,
    signal: i32,
    wait: Duration,
) -> impl FnOnce(&Outcome) -> Queue + use<> {
    const INFO_BYTES: usize = size_of::<libc::siginfo_t>();
    let (set, info) = (script.words(&[bit(signal)]), script.room(INFO_BYTES));
    let wait = script.words(&[wait.as_secs(), wait.subsec_nanos().into()]);
    let call = script.try_call(libc::SYS_rt_sigtimedwait, args![set, info, wait, SET_BYTES]);
    move |done| {
        Queue(Vec::from_iter((done.result(call) > 0).then(|| done.bytes(info, INFO_BYTES).into())))
    }
}

/// Gives the signal its default action. If that is to ignore it, any that is pending is dropped.
pub(super) fn reset(script: &mut Script, signal: i32) {
    let action = script.words(&[0; 4]);
    script.call(libc::SYS_rt_sigaction, args![signal, action, 0, SET_BYTES]);
}

pub(super) fn reset_all(script: &mut Script) {
    catchable().for_each(|signal| reset(script, signal));
}

fn catchable() -> impl Iterator<Item = i32> {
    (1..=64).filter(|it| ![libc::SIGKILL, libc::SIGSTOP].contains(it))
}

fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// A signal's number, its code, and the timer or the process that sent it.
fn origin(info: &[u8]) -> [i32; 3] {
    [0, 2, 4].map(|index| info.as_chunks().0.get(index).copied().map_or(0, i32::from_ne_bytes))
}
