//! A worker's tie to its service, which outlives any one leader.
//!
//! A worker that loses its leader goes on serving, and reports to the next. Its standard error is a
//! pipe to itself, so that no other node's death can break it. What it reads there goes to the
//! leader's log, or is dropped if the leader does not keep up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Endpoint, NodeId, Reply, Request};
use serde::{Deserialize, Serialize};

use super::channel::{Channel, Heard};
use super::protocol::{ToLeader, ToWorker, WorkerReport};
use super::{Command, WorkerStatus};
use crate::program::Context;

/// The kind of program that a leader launches, with a [`WorkerSpec`]. It is given, in this order: a socket to
/// the leader, its standard error, the listener, and the reading end of its standard error.
pub const WORKER_KIND: &str = "worker";
const FIRST_SOCKET: Descriptor = Descriptor(0);
const OWN_ERRORS: Descriptor = Descriptor(3);

pub(super) const RECONNECT_GAP: Duration = Duration::from_millis(400);
/// A worker ends once nothing has had the leader's name for about a minute: its service was removed
/// while the worker was cut off, or every node that has a copy is down.
const ORPHANED_AFTER_TRIES: u32 = 150;
const OUTPUT_CHUNK_BYTES: u32 = 16 << 10;
const OUTPUT_BYTES_KEPT: usize = 128 << 10;

#[derive(Serialize, Deserialize)]
pub struct WorkerSpec {
    pub command: Command,
    pub(super) leader_name: String,
    pub(super) listener: Endpoint,
    pub(super) number: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    leader_name: String,
    link: Link,
    /// Until `pump` closes it.
    ended: Option<Channel>,
    report: WorkerReport,
    is_reported: bool,
    reading_errors: Option<CallId>,
    output: VecDeque<u8>,
    /// To follow the output.
    last_words: Option<ToLeader>,
    /// No call is made before this.
    #[serde(skip)]
    resting_until: Option<Instant>,
}

#[derive(Serialize, Deserialize)]
enum Link {
    Open(Channel),
    Connecting { call: Option<CallId>, unanswered: u32 },
}

impl Membership {
    pub fn new(WorkerSpec { leader_name, listener, number, command }: WorkerSpec) -> Self {
        // A server is ready only once it listens.
        let is_ready = command.port.is_none();
        let (node, is_moving, is_retiring, moves) = Default::default();
        let status = WorkerStatus { number, node, is_ready, is_moving, is_retiring, moves };
        Self {
            leader_name,
            link: Link::Open(Channel::new(FIRST_SOCKET)),
            ended: None,
            report: WorkerReport { listener, node: NodeId(0), status, frozen: None },
            is_reported: false,
            reading_errors: None,
            output: VecDeque::new(),
            last_words: None,
            resting_until: None,
        }
    }

    /// It has started on this node or, if it was frozen, arrived.
    pub fn on_here(&mut self, node: NodeId, name: String, frozen: Option<Duration>) {
        (self.report.node, self.report.frozen) = (node, frozen);
        let status = self.status();
        (status.node, status.is_moving) = (name, false);
        status.moves += u64::from(frozen.is_some());
    }

    pub fn on_ready(&mut self) {
        self.status().is_ready = true;
    }

    pub fn on_leaving(&mut self) {
        self.status().is_moving = true;
    }

    pub fn on_stayed(&mut self, why: Option<String>) {
        self.status().is_moving = false;
        if let (Link::Open(channel), Some(why)) = (&mut self.link, why) {
            channel.send(&ToLeader::Stayed(why));
        }
    }

    pub fn on_ended(&mut self, how: String) {
        self.last_words = Some(ToLeader::Ended(how));
    }

    pub fn has_told_all(&self) -> bool {
        let Link::Open(channel) = &self.link else { return true };
        channel.is_flushed() && self.output.is_empty() && self.last_words.is_none()
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.reading_errors == Some(call)
            || match &self.link {
                Link::Open(channel) => channel.awaits(call),
                Link::Connecting { call: connecting, .. } => *connecting == Some(call),
            }
    }

    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Option<ToWorker> {
        let order = if self.reading_errors.take_if(|it| *it == call).is_some() {
            self.on_errors(result);
            None
        } else {
            self.on_link(call, result)
        };
        if let Some(ToWorker::Retire(_)) = order {
            self.status().is_retiring = true;
        }
        order
    }

    /// Returns when it must be called again, besides after each completion.
    pub fn pump(&mut self, cx: &mut Context) -> Option<Instant> {
        self.ended.take().into_iter().for_each(|channel| channel.close(cx));
        self.resting_until.take_if(|until| *until <= Instant::now());
        if self.resting_until.is_some() {
            return self.resting_until;
        }
        let read = Request::Read { from: OWN_ERRORS, max: OUTPUT_CHUNK_BYTES };
        self.reading_errors.get_or_insert_with(|| cx.call(read));
        match &mut self.link {
            Link::Connecting { call, .. } => {
                let connect = || Request::Connect { name: self.leader_name.clone() };
                call.get_or_insert_with(|| cx.call(connect()));
            }
            Link::Open(channel) => {
                if !channel.is_flushed() {
                    // What follows is put together only when it can go, so that it stays bounded.
                } else if !std::mem::replace(&mut self.is_reported, true) {
                    channel.send(&ToLeader::Worker(self.report.clone()));
                } else if !self.output.is_empty() {
                    let output = Vec::from(std::mem::take(&mut self.output));
                    channel.send(&ToLeader::Output(output.into()));
                } else if let Some(words) = self.last_words.take() {
                    channel.send(&words);
                }
                channel.pump(cx);
            }
        }
        None
    }

    fn status(&mut self) -> &mut WorkerStatus {
        self.is_reported = false;
        &mut self.report.status
    }

    fn on_errors(&mut self, result: Result<Reply, CallError>) {
        let Ok(Reply::Data { chunks, .. }) = result else { return self.rest() };
        self.output.extend(chunks.concat());
        self.output.drain(..self.output.len().saturating_sub(OUTPUT_BYTES_KEPT));
    }

    fn on_link(&mut self, call: CallId, result: Result<Reply, CallError>) -> Option<ToWorker> {
        match (&mut self.link, result) {
            (Link::Open(channel), result) => match channel.completed(call, result) {
                Heard::Message(order) => return Some(order),
                Heard::Sent => {}
                Heard::Later => self.rest(),
                Heard::Ended => {
                    let connecting = Link::Connecting { call: None, unanswered: 0 };
                    if let Link::Open(ended) = std::mem::replace(&mut self.link, connecting) {
                        self.ended = Some(ended);
                    }
                }
            },
            (Link::Connecting { .. }, Ok(Reply::Opened(socket))) => {
                self.link = Link::Open(Channel::new(socket.descriptor));
                self.is_reported = false;
            }
            (Link::Connecting { call, unanswered }, result) => {
                let is_unnamed = matches!(result, Err(CallError::NoSuchName(_)));
                (*call, *unanswered) = (None, if is_unnamed { *unanswered + 1 } else { 0 });
                if *unanswered == ORPHANED_AFTER_TRIES {
                    return Some(ToWorker::Retire(Duration::ZERO));
                }
                self.rest();
            }
        }
        None
    }

    fn rest(&mut self) {
        self.resting_until = Some(Instant::now() + RECONNECT_GAP);
    }
}
