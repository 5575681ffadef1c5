//! Hearing of a signal that a program sends to the process group which it would share with the rest of its pipeline.
//!
//! The warden sends it to its own stage, and holds the call until every other has had it. See `protocol/group_signals.rs`.

use std::collections::VecDeque;
use std::io;

use driftline_twin::trace::Thread;

use super::filter::{Call, Rule, When};
use super::{Warden, cell};
use crate::protocol::leash::FromWarden;

pub(super) const RULES: [Rule; 2] = [
    (libc::SYS_kill, When::Is(0, 0)),
    (libc::SYS_kill, When::Is(0, (-cell::GROUP).cast_unsigned())),
];

/// Before Linux 5.19 the signal's own handler interrupts the call, which then begins again. That must not send another.
#[derive(Default)]
pub(crate) struct GroupCalls {
    held: VecDeque<Call>,
    /// The threads that were not in their call when it was answered.
    missed: Vec<Thread>,
}

pub(super) fn includes(call: &Call) -> bool {
    !call.is_32_bit && call.number == libc::SYS_kill
}

impl Warden {
    pub(super) fn on_group_call(&mut self, call: Call) -> io::Result<()> {
        let [target, signal, ..] = call.arguments.map(|it| it as i32);
        // SAFETY: the call takes a number. A group that was founded outside the namespace has none in it.
        let group = if target == 0 { unsafe { libc::getpgid(call.thread.0) } } else { -target };
        let is_lines =
            self.root.is_some_and(|it| it.group.as_raw_pid() == group) && call.is_waiting();
        if !is_lines || !(1..=libc::SIGRTMAX()).contains(&signal) {
            self.calls.iter().for_each(|calls| calls.answer(&call, None));
            return Ok(());
        }
        let GroupCalls { held, missed } = &mut self.group_calls;
        if let Some(earlier) = held.iter_mut().find(|it| it.thread == call.thread) {
            *earlier = call;
        } else if missed.extract_if(.., |it| *it == call.thread).count() > 0 {
            self.complete_group_call(&call);
        } else {
            held.push_back(call);
            // The node must know before the program can close anything.
            self.tell(&FromWarden::SignalsGroup(signal))?;
            self.signal_group(signal);
            if self.lease.is_unlimited() {
                self.release_group_calls(usize::MAX);
            }
        }
        Ok(())
    }

    /// The earliest so many return. All do if the node can relay nothing, as in a move. It still ends no stream too soon.
    pub(crate) fn release_group_calls(&mut self, count: usize) {
        let count = count.min(self.group_calls.held.len());
        for call in Vec::from_iter(self.group_calls.held.drain(..count)) {
            self.complete_group_call(&call);
        }
    }

    fn complete_group_call(&mut self, call: &Call) {
        if self.calls.as_ref().is_some_and(|calls| calls.try_answer(call.id, Some(Ok(0))).is_err())
        {
            self.group_calls.missed.push(call.thread);
            self.group_calls.missed.retain(|it| it.state().is_some());
        }
    }
}
