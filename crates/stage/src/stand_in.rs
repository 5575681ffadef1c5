//! A process that holds a client's streams while the client has no node, as during a drain.
//!
//! It is given a listener, and then the streams. It passes them, in order, to the first that connects,
//! and exits. If nobody comes in time it dies, and the streams are lost as they would be with the client.

use std::time::Duration;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::{Context, Program};
use serde::{Deserialize, Serialize};

/// The kind of program that a client launches, with the number of streams as a `u64` in postcard.
pub const KIND: &str = "stand-in";
/// Long enough for a daemon to be upgraded and restarted.
pub const PATIENCE: Duration = Duration::from_secs(600);

const LISTENER: Descriptor = Descriptor(0);
const STREAMS_PER_MESSAGE: u64 = 64;
const RETRY: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(crate) struct StandIn {
    streams: u64,
    passed: u64,
    client: Option<Descriptor>,
    is_calling: bool,
}

impl StandIn {
    pub fn launch(arguments: Bytes) -> Result<Box<dyn Program>, String> {
        let streams = driftline_codec::decode(&arguments).map_err(|it| it.to_string())?;
        Ok(Box::new(Self { streams, passed: 0, client: None, is_calling: false }))
    }

    pub fn restore(state: Bytes) -> Result<Box<dyn Program>, String> {
        Ok(Box::new(driftline_codec::decode::<Self>(&state).map_err(|it| it.to_string())?))
    }

    fn next_batch(&self) -> impl Iterator<Item = Descriptor> + use<> {
        (self.passed..self.streams).take(STREAMS_PER_MESSAGE as usize).map(|it| Descriptor(it + 1))
    }

    fn go_on(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.is_calling, true) {
            return;
        }
        match self.client {
            None => cx.call_within(Request::Accept(LISTENER), Some(PATIENCE)),
            Some(_) if self.passed >= self.streams => cx.call(Request::Exit),
            Some(to) => {
                let (data, pass) = (Bytes::from_static(&[0]), self.next_batch().collect());
                cx.call(Request::Write { to, data, pass, chained: false })
            }
        };
    }
}

impl Program for StandIn {
    fn start(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn thawed(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.go_on(cx);
    }

    fn completed(&mut self, cx: &mut Context, _: CallId, result: Result<Reply, CallError>) {
        self.is_calling = false;
        match result {
            Ok(Reply::Opened(client)) => self.client = Some(client.descriptor),
            Ok(Reply::Saved { .. }) => self.passed += self.next_batch().count() as u64,
            Ok(_) => return,
            Err(CallError::Overloaded) => {
                return cx.set_timer(0, std::time::Instant::now() + RETRY);
            }
            Err(_) => return cx.abort(),
        }
        self.go_on(cx);
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        driftline_codec::append(self, into).map(drop).map_err(|error| error.to_string())
    }
}
