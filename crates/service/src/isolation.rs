//! Finding out that this node is cut off from all others.
//!
//! A connection to a worker elsewhere is then lost, and so reset. One to a worker on this very node
//! loses nothing, but none of its writes can be saved, and a TCP client can be told only by a reset.

use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;

use super::Services;

const PROBE_GAP: Duration = Duration::from_millis(500);
/// A write finds another mirror sooner than this. With the gap, it is less than a loss takes.
const OVERDUE: Duration = Duration::from_secs(3);

/// Test writes, one at a time, to a pipe of the controller's own.
pub(super) struct Probe {
    /// The reading end and the writing end.
    pipe: Option<(Descriptor, Descriptor)>,
    call: Option<CallId>,
    began: Instant,
    /// How often the node had given up another by then.
    losses: u64,
}

impl Probe {
    pub fn new() -> Self {
        Self { pipe: None, call: None, began: Instant::now(), losses: 0 }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    /// Overload can hold a write up too, but gives up no node. So can a quota, while others answer.
    pub fn is_cut_off(&self, services: &Services) -> bool {
        self.call.is_some()
            && self.began.elapsed() >= OVERDUE
            && services.losses.get() > self.losses
            && services.is_isolated.get()
    }

    pub fn pump(&mut self, cx: &mut Context, losses: u64) {
        if self.call.is_none() && self.began.elapsed() >= PROBE_GAP {
            let data = Bytes::from_static(&[0]);
            let write = |(_, to)| Request::Write { to, data, pass: Vec::new(), chained: false };
            self.call = Some(cx.call(self.pipe.map_or(Request::Pipe, write)));
            (self.began, self.losses) = (Instant::now(), losses);
        }
    }

    pub fn completed(&mut self, cx: &mut Context, result: Result<Reply, CallError>) {
        self.call = None;
        match (result, self.pipe) {
            (Ok(Reply::Pair(reader, writer)), _) => {
                self.pipe = Some((reader.descriptor, writer.descriptor))
            }
            (Ok(_), Some((from, _))) => _ = cx.call(Request::Read { from, max: 1 }),
            _ => {}
        }
    }
}
