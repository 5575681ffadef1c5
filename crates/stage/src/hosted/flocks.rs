//! A program's `flock` of an output that the client copies. Other commands lock the client's file, so the client does too.
//!
//! The opening that the program began with stands for the client's own, and its lock needs no carrying in a move.
//! For any other the client opens its file again. The client never waits long, so a call that waits asks again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::fuse::{Caller, Fuse, Locking};
use super::turn::Turn;
use crate::Report;
use crate::copying::{Flock, Hold};
use crate::leash::Cause;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Flocks {
    is_asking: bool,
    /// Those openings that have a lock, or may be about to get one. See [`Flock::opening`].
    holders: BTreeSet<Option<u64>>,
    /// The kernel's handles, and whether each was made before the program ran here.
    #[serde(skip)]
    open: BTreeMap<u64, bool>,
    #[serde(skip)]
    asked: Option<Question>,
    #[serde(skip)]
    waiting: VecDeque<Question>,
}

struct Question {
    /// None for an opening that was closed.
    caller: Option<Caller>,
    flock: Flock,
    is_interrupted: bool,
}

impl Flocks {
    /// A move makes all openings anew, and could mistake one for another.
    pub fn forbid_a_move(&self) -> bool {
        self.holders.iter().any(|it| it.is_some() || self.open.len() > 1)
    }

    pub fn succeed(&mut self, forerunner: Self) {
        self.open = forerunner.open;
    }

    pub fn on_event(&mut self, event: Locking, is_frozen: bool) {
        let (caller, flock) = match event {
            Locking::Opened(handle) => {
                self.open.insert(handle, is_frozen || handle == 1);
                return;
            }
            Locking::Released(handle) => {
                self.open.remove(&handle);
                if !self.holders.contains(&Some(handle)) {
                    return;
                }
                (None, Flock { opening: Some(handle), hold: Hold::Nothing, waits: false })
            }
            Locking::Flock(caller, handle, hold) => {
                let first = self.open.iter().find(|it| *it.1).map(|it| *it.0);
                let opening = Some(handle).filter(|&it| Some(it) != first);
                (Some(caller), Flock { opening, hold, waits: !caller.is_nonblocking })
            }
        };
        self.waiting.push_back(Question { caller, flock, is_interrupted: false });
    }

    pub fn on_interrupt(&mut self, request: u64) {
        for question in self.asked.iter_mut().chain(&mut self.waiting) {
            question.is_interrupted |= question.caller.is_some_and(|it| it.request == request);
        }
    }

    /// The kernel makes an interrupted call again, unless a handler is to end it.
    pub fn on_answer(&mut self, fuse: Option<&Fuse>, error: u8) {
        self.is_asking = false;
        let Some(question) = self.asked.take() else { return };
        let Question { caller, flock, is_interrupted } = question;
        if error != 0 && flock.opening.is_none() {
            self.holders.remove(&None);
        }
        let Some((fuse, Caller { request, .. })) = fuse.zip(caller) else { return };
        match i32::from(error) {
            0 => fuse.reply(request, &[]),
            libc::EAGAIN if flock.waits && is_interrupted => fuse.fail(request, Errno::INTR),
            libc::EAGAIN if flock.waits => self.waiting.push_back(question),
            error => fuse.fail(request, Errno::from_raw_os_error(error)),
        }
    }

    /// The kernel may not tell of the last openings.
    pub fn on_closed(&mut self) {
        let open = std::mem::take(&mut self.open);
        open.into_keys().for_each(|it| self.on_event(Locking::Released(it), false));
    }

    /// `number` is that of the program's descriptor.
    pub fn pump(&mut self, turn: &mut Turn, stream: usize, number: i32) -> io::Result<()> {
        // A thread cannot be dumped inside its call. To make that twice does no harm.
        let must_leave = |it: &mut Question| turn.frozen && it.is_interrupted;
        let mut leavers = Vec::from_iter(self.asked.take_if(must_leave).and_then(|it| it.caller));
        self.waiting.retain_mut(|it| {
            !must_leave(it) || {
                leavers.extend(it.caller);
                false
            }
        });
        leavers.into_iter().try_for_each(|it| turn.fail(stream, it, Cause::Move, 0))?;
        // Those who wait may be waiting for one that does not.
        let next = self.waiting.iter().position(|it| !it.flock.waits || it.is_interrupted);
        if turn.may_call
            && !self.is_asking
            && let Some(question) = self.waiting.remove(next.unwrap_or(0))
        {
            let flock = question.flock;
            match flock.hold {
                Hold::Nothing => self.holders.remove(&flock.opening),
                Hold::Shared | Hold::Exclusive => self.holders.insert(flock.opening),
            };
            turn.line.tell(Report::Flock { number, flock });
            (self.is_asking, self.asked) = (true, Some(question));
        }
        Ok(())
    }
}
