//! A socket of messages between a service's leader and one of its followers or workers, or to a job's keeper.

use std::collections::VecDeque;

use bytes::Bytes;
use driftline_codec::{Version, is_same_variant};
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::encode;

/// It has one read and at most one write in progress. Whoever owns it must `pump` it after each
/// completion, and now and then.
#[derive(Serialize, Deserialize)]
pub struct Channel {
    socket: Descriptor,
    reading: Option<CallId>,
    /// The call that writes the first message.
    writing: Option<CallId>,
    unsent: VecDeque<Bytes>,
    /// The version of the last message heard, which may be too old to write by now.
    version: u8,
}

pub enum Heard<T> {
    Message(T),
    Sent,
    /// The call may succeed another time, so the next `pump` should wait.
    Later,
    /// Cleanly or not.
    Ended,
}

impl Channel {
    pub fn new(socket: Descriptor) -> Self {
        Self { socket, reading: None, writing: None, unsent: VecDeque::new(), version: 0 }
    }

    pub fn send(&mut self, message: &impl Serialize) {
        self.unsent.push_back(encode(message));
    }

    /// As `send`, in the version of the last message heard. A command may be of the release before.
    pub fn answer(&mut self, message: &impl Serialize) {
        let encoded = driftline_codec::encode_in(self.version.try_into().ok(), message);
        self.unsent.push_back(encoded.expect("plain data can be encoded").into());
    }

    /// Sends an enum's value in place of any of the same variant that still waits, so that a peer which
    /// does not read is owed no more than one of each.
    pub fn supersede(&mut self, message: &impl Serialize) {
        let message = encode(message);
        let waiting = self.unsent.split_off(self.writing.iter().len());
        self.unsent.extend(waiting.into_iter().filter(|it| !is_same_variant(it, &message)));
        self.unsent.push_back(message);
    }

    pub fn is_flushed(&self) -> bool {
        self.unsent.is_empty()
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.calls().any(|it| it == call)
    }

    pub fn calls(&self) -> impl Iterator<Item = CallId> {
        self.reading.into_iter().chain(self.writing)
    }

    pub fn pump(&mut self, cx: &mut Context) {
        self.reading.get_or_insert_with(|| cx.call(Request::Read { from: self.socket, max: 1 }));
        self.flush(cx);
    }

    /// As `pump`, for an owner that has no room for another message.
    pub fn flush(&mut self, cx: &mut Context) {
        if let (None, Some(data)) = (self.writing, self.unsent.front().cloned()) {
            let write = Request::Write { to: self.socket, data, pass: Vec::new(), chained: false };
            self.writing = Some(cx.call(write));
        }
    }

    pub fn completed<T: DeserializeOwned>(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Heard<T> {
        let was_write = self.writing.take_if(|it| *it == call).is_some();
        self.reading.take_if(|it| *it == call);
        match result {
            Ok(Reply::Data { chunks, .. }) => {
                let message = chunks.concat();
                self.version = driftline_codec::version_of(&message).map_or(0, Version::number);
                driftline_codec::decode(&message).map_or(Heard::Ended, Heard::Message)
            }
            Err(error) if error.may_be_retried() => Heard::Later,
            // If the write has failed, the other side's last words may still wait to be read.
            _ if was_write => {
                self.unsent.pop_front();
                Heard::Sent
            }
            _ => Heard::Ended,
        }
    }

    /// What is unsent goes first, if the node takes it at once.
    pub fn close(self, cx: &mut Context) {
        for data in self.unsent.into_iter().skip(self.writing.iter().len()) {
            cx.call(Request::Write { to: self.socket, data, pass: Vec::new(), chained: false });
        }
        cx.call(Request::Close(self.socket));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_that_may_be_tried_again_neither_ends_it_nor_drops_a_message() {
        for error in [CallError::Overloaded, CallError::ArbiterUnavailable, CallError::CutOff] {
            let mut channel = Channel::new(Descriptor(0));
            channel.send(&7_u8);
            (channel.reading, channel.writing) = (Some(CallId(0)), Some(CallId(1)));
            for call in [CallId(0), CallId(1)] {
                assert!(matches!(channel.completed::<u8>(call, Err(error.clone())), Heard::Later));
            }
            assert!(!channel.is_flushed());
        }
    }
}
