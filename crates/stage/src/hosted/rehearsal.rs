//! How an update learns whether a program that runs for each connection can start, at no client's cost.
//!
//! The worker runs it once, on a connection of its own that stays silent, and then ends. The program has started if it
//! asks for input, exits with 0, or lives as long as a server must.
//!
//! A shell waits for all of a pipeline, so the first part of that can ask for input though a later one has failed.
//! A pipeline must therefore live that long, and each of its parts must then still have a reader.

use std::time::Instant;

use driftline_codec::{New, Version};
use driftline_core::{Framing, Request};
use driftline_node::program::Context;
use driftline_service::Membership;

use super::turn::RETIRING;
use super::{RETIRING_GAP, Stage, Work};
use crate::Report;
use crate::protocol::leash::{Pipeline, ToWarden};

const BROKEN: &str = "a part of its pipeline has ended before it had any input";

impl Stage {
    pub(super) fn go_on_rehearsing(&mut self, cx: &mut Context) {
        let Some(until) = self.rehearsal else { return };
        self.background.clear();
        match &mut self.work {
            Work::Accepting(call @ None) => {
                *call = Some(cx.call(Request::SocketPair(Framing::Bytes)));
            }
            Work::Running(job) => {
                let report = match (job.status(), job.pipeline) {
                    // Whatever it has left running, that has no client to serve.
                    (Some(0), _) => None,
                    (Some(status), _) if job.has_said_all() => {
                        Some(Report::Failed(format!("it exited with status {status}")))
                    }
                    (None, Some(Pipeline::None)) => None,
                    (None, Some(Pipeline::Whole)) if until.has_passed() => None,
                    (None, Some(Pipeline::Broken)) if until.has_passed() => {
                        Some(Report::Failed(BROKEN.to_owned()))
                    }
                    _ => {
                        if self.inspected_at.is_none_or(|at| at.elapsed() >= RETIRING_GAP)
                            && (job.has_asked_for_input() || until.has_passed())
                        {
                            self.inspected_at = Some(Instant::now());
                            match New::if_known_to(Version::spoken()) {
                                Some(new) => job.order(&ToWarden::InspectPipeline(new)),
                                None => job.pipeline = Some(Pipeline::None),
                            }
                        }
                        return cx.set_timer(RETIRING, Instant::now() + RETIRING_GAP);
                    }
                };
                match report {
                    Some(failure) => self.line.tell(failure),
                    None => self.line.service().into_iter().for_each(Membership::on_finished),
                }
                // Dropping the job kills the program, which so never sees the connection end.
                self.work = Work::Over;
                cx.approached();
            }
            _ => {}
        }
    }
}
