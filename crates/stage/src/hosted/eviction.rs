//! How a stage that cannot move ends at a drain's deadline.

use std::io;

use driftline_node::program::{Context, Eviction};

use super::{Stage, Work};
use crate::protocol::leash::ToWarden;
use crate::{Input, Report};

impl Stage {
    pub(super) fn on_eviction(&mut self, cx: &mut Context, step: Eviction, why: &str) {
        match (step, &mut self.work) {
            (_, Work::Exiting) => return,
            // Its client would take the end of its output for a clean close, so it gets no signal.
            (Eviction::Warn, _) if self.plan.input == Input::Listener => {
                self.retirement.get_or_insert_default();
            }
            (Eviction::Warn, work) => {
                if let Work::Running(job) = work {
                    self.line.tell(Report::Evicted(why.to_owned()));
                    job.terminate_early();
                }
                self.background.iter().for_each(|it| it.order(&ToWarden::TerminateAll));
            }
            (Eviction::End, Work::Running(_) | Work::Accepting(_)) => {
                self.background.clear();
                self.on_failure(cx, &io::Error::other("it was killed at the drain's deadline"));
            }
            (Eviction::End, _) => self.background.clear(),
        }
        self.pump(cx);
    }
}
