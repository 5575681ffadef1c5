//! Keeps a simulated process's failure from its node.
//!
//! Its state may have come from a peer with a stolen key, and has too many counters and times for each
//! to be checked. So a panic in its own code kills only the process. It shares nothing with the node
//! that a panic could leave half changed, since it acts only by orders.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Reply};
use driftline_node::program::{Context, Program};

pub(super) struct Contained<P>(pub P);

impl<P> Contained<P> {
    fn attempt(&mut self, cx: &mut Context, step: impl FnOnce(&mut P, &mut Context)) {
        if catch_unwind(AssertUnwindSafe(|| step(&mut self.0, cx))).is_err() {
            cx.abort();
        }
    }
}

impl<P: Program> Program for Contained<P> {
    fn start(&mut self, cx: &mut Context) {
        self.attempt(cx, P::start);
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.attempt(cx, P::arrived);
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        self.attempt(cx, |it, cx| it.completed(cx, call, result));
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        self.attempt(cx, |it, cx| it.timer(cx, key));
    }

    fn message(&mut self, cx: &mut Context, message: Bytes) {
        self.attempt(cx, |it, cx| it.message(cx, message));
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        self.0.save(into)
    }
}
