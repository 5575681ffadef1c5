//! How an update learns whether a program that runs for each connection can start, at no client's cost.
//!
//! The worker runs it once, on a connection of its own that stays silent, and then ends. The program has started if it
//! asks for input, exits with 0, or lives as long as a server must.

use std::time::Instant;

use driftline_core::{Framing, Request};
use driftline_node::program::Context;
use driftline_service::Membership;

use super::turn::RETIRING;
use super::{RETIRING_GAP, Stage, Work};

impl Stage {
    pub(super) fn go_on_rehearsing(&mut self, cx: &mut Context) {
        let Some(until) = self.rehearsal else { return };
        self.background.clear();
        match &mut self.work {
            Work::Accepting(call @ None) => {
                *call = Some(cx.call(Request::SocketPair(Framing::Bytes)));
            }
            // Dropping the job kills the program, which so never sees the connection end.
            Work::Running(job) if job.has_asked_for_input() || until.has_passed() => {
                self.line.service().into_iter().for_each(Membership::on_finished);
                self.work = Work::Over;
                cx.approached();
            }
            Work::Running(_) => cx.set_timer(RETIRING, Instant::now() + RETIRING_GAP),
            _ => {}
        }
    }
}
