//! The runs of a worker's program that have answered their connections and exited, while what they have left running
//! still has their standard error or input. Those streams are served on, and the worker takes its next connection.
//! A worker that retires waits for them as for a connection, since they may still be storing what a client has sent.

use driftline_core::{CallError, CallId, Reply, Request};
use driftline_node::program::Context;

use super::background::Background;
use super::job::Job;
use super::line::Line;

/// Dropping it kills those processes.
#[derive(Default)]
pub(super) struct Leftovers(pub Vec<Job>);

impl Leftovers {
    /// A job ignores the calls that are not its own, and a connection that is reset is no news.
    pub fn completed(&mut self, call: CallId, result: &Result<Reply, CallError>) {
        self.0.iter_mut().for_each(|job| _ = job.completed(call, result.clone()));
    }

    /// Returns what is left of those that have let go of all their streams.
    pub fn pump(
        &mut self,
        cx: &mut Context,
        line: &mut Line,
        frozen: bool,
        may_call: bool,
    ) -> Vec<Background> {
        let is_over = |job: &mut Job| {
            // Its answer is whole, so a failure only ends what it has left running.
            let has_failed = job.pump(cx, line, frozen, may_call).is_err();
            if !may_call {
                return false;
            }
            let unread = (has_failed && job.has_connection()).then(|| job.output());
            unread.or_else(|| job.release_connection()).map(|it| cx.call(Request::Close(it)));
            has_failed || job.outcome().is_some()
        };
        let over = self.0.extract_if(.., is_over);
        over.filter(|job| job.outcome().is_some()).filter_map(Job::into_background).collect()
    }
}
