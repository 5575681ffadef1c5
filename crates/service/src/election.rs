//! Finding a service's leader, or becoming it: the leader is whoever listens under one name.

use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Framing, Reply, Request};
use driftline_node::program::Context;

const RETRY: Duration = Duration::from_millis(200);
/// A leader starts each worker on its own node, so controllers that have room for one, and can have its command, bid this much earlier.
const HEAD_START: Duration = Duration::from_secs(1);
/// The connections that may wait at each node for a worker, and the workers for a leader.
pub(super) const BACKLOG: u32 = 4096;

/// Tries to take the name and to connect to it, until one succeeds. Neither waits for the other, since each can
/// take seconds to fail: a bid if the arbiter was slow, and a connection if the last leader is dead.
pub(super) struct Election {
    bid: Try,
    connection: Try,
    began: Instant,
}

#[derive(PartialEq)]
enum Try {
    Due(Instant),
    Open(CallId),
}

pub(super) enum Outcome {
    Won { listener: Descriptor },
    Lost { socket: Descriptor },
}

impl Election {
    pub fn new() -> Self {
        let began = Instant::now();
        Self { bid: Try::Due(began), connection: Try::Due(began + RETRY), began }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.bid == Try::Open(call) || self.connection == Try::Open(call)
    }

    pub fn pump(&mut self, cx: &mut Context, name: &str, is_fit: bool) {
        if self.bid.is_due() && (is_fit || self.began.elapsed() > HEAD_START) {
            let (name, framing) = (name.to_owned(), Framing::Messages);
            self.bid = Try::Open(cx.call(Request::Listen { name, framing, backlog: BACKLOG }));
        }
        if self.connection.is_due() {
            self.connection = Try::Open(cx.call(Request::Connect { name: name.to_owned() }));
        }
    }

    /// After an outcome the other call may yet succeed. What it opens is then to be closed.
    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) -> Option<Outcome> {
        let again = Try::Due(Instant::now() + RETRY);
        match (result, self.bid == Try::Open(call)) {
            (Ok(Reply::Opened(it)), true) => return Some(Outcome::Won { listener: it.descriptor }),
            (Ok(Reply::Opened(it)), false) => return Some(Outcome::Lost { socket: it.descriptor }),
            (_, true) => self.bid = again,
            (_, false) => self.connection = again,
        }
        None
    }
}

impl Try {
    fn is_due(&self) -> bool {
        matches!(self, Self::Due(at) if *at <= Instant::now())
    }
}
