//! A worker's tie to its service, which outlives any one leader.
//!
//! A worker that loses its leader goes on serving, and reports to the next.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_codec::Since;
use driftline_core::{CallError, CallId, Descriptor, NodeId, Reply, Request};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

use super::WorkerStatus;
use super::channel::{Channel, Heard};
use super::facts::{ServiceRef, Watch};
use super::output::Output;
use super::protocol::{ToLeader, ToWorker, WorkerReport, leader_name};

/// The kind of program that a leader launches, with a [`WorkerSpec`]. It is given, in this order: a socket to
/// the leader, its standard error, the listener, and another end of its standard error (see `output`).
pub const WORKER_KIND: &str = "worker";
const FIRST_SOCKET: Descriptor = Descriptor(0);

pub(super) const RECONNECT_GAP: Duration = Duration::from_millis(400);
/// A worker ends once nothing has had the leader's name for as long as a daemon may take to restart. Any
/// controller would take that name at once, so the service was removed, or has no door left.
const ORPHANED_AFTER_TRIES: u32 = 45;
/// For a leader that does not read them.
const REMARKS_MAX: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct WorkerSpec {
    pub plan: Bytes,
    pub(super) service: ServiceRef,
    pub(super) number: u64,
    pub(super) edition: u64,
    /// Its edition has yet to be adopted.
    pub is_on_trial: bool,
    pub(super) has_caller: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    service: ServiceRef,
    link: Link,
    /// Until `pump` closes it.
    ended: Option<Channel>,
    report: WorkerReport,
    is_reported: bool,
    /// Its program is a server, and has accepted a connection.
    has_served: bool,
    remarks: VecDeque<ToLeader>,
    output: Output,
    /// To follow the output.
    last_words: Option<ToLeader>,
    /// No call is made before this.
    #[serde(skip)]
    resting_until: Option<Instant>,
    /// Its last words have been said, or wait to be.
    #[serde(with = "Since::<51>")]
    has_ended: bool,
}

#[derive(Serialize, Deserialize)]
enum Link {
    Open(Channel),
    Connecting {
        call: Option<CallId>,
        unanswered: u32,
        #[serde(skip)]
        again_at: Option<Instant>,
        #[serde(skip)]
        watch: Watch,
        /// So the register has said, while it had no leader to tell it.
        is_removed: bool,
    },
}

impl Membership {
    pub fn new(WorkerSpec { service, number, edition, has_caller, .. }: WorkerSpec) -> Self {
        let (node, is_ready, is_moving, is_retiring, moves) = Default::default();
        let status =
            WorkerStatus { number, edition, node, is_ready, is_moving, is_retiring, moves };
        Self {
            link: Link::Open(Channel::new(FIRST_SOCKET)),
            ended: None,
            report: WorkerReport {
                service: service.id,
                node: NodeId(0),
                status,
                is_unresponsive: false,
                frozen: None,
            },
            service,
            is_reported: false,
            has_served: false,
            remarks: VecDeque::new(),
            output: Output::new(has_caller),
            last_words: None,
            resting_until: None,
            has_ended: false,
        }
    }

    /// It has started on this node or, if it was frozen, arrived.
    pub fn on_here(&mut self, node: NodeId, name: String, frozen: Option<Duration>) {
        (self.report.node, self.report.frozen) = (node, frozen);
        let status = self.status();
        (status.node, status.is_moving) = (name, false);
        status.moves = status.moves.saturating_add(frozen.is_some().into());
    }

    pub fn on_ready(&mut self) {
        self.status().is_ready = true;
    }

    pub fn on_served(&mut self) {
        self.has_served = true;
        self.is_reported &= !std::mem::take(&mut self.report.is_unresponsive);
    }

    /// A connection has waited for its program.
    pub fn on_overdue(&mut self) {
        if !self.has_served {
            self.is_reported &= std::mem::replace(&mut self.report.is_unresponsive, true);
        }
    }

    /// It has left the listener, or its program has closed its port.
    pub fn on_withdrawn(&mut self) {
        if self.report.status.is_ready {
            self.status().is_ready = false;
        }
    }

    pub fn on_leaving(&mut self) {
        self.status().is_moving = true;
    }

    pub fn on_stayed(&mut self, why: Option<String>) {
        self.status().is_moving = false;
        why.into_iter().for_each(|why| self.remark(ToLeader::Stayed(why)));
    }

    pub fn on_loss(&mut self, how: String) {
        self.remark(ToLeader::Loss(how));
    }

    pub fn on_ended(&mut self, how: String) {
        self.end(ToLeader::Ended(how));
    }

    pub fn on_finished(&mut self) {
        self.end(ToLeader::Finished);
    }

    pub fn on_exited(&mut self, status: u8) {
        self.end(match status {
            0 if self.has_served => ToLeader::Finished,
            _ => ToLeader::Ended(format!("it exited with status {status}")),
        });
    }

    pub fn has_told_all(&self) -> bool {
        let Link::Open(channel) = &self.link else { return true };
        channel.is_flushed()
            && self.output.is_sent()
            && self.remarks.is_empty()
            && self.last_words.is_none()
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.output.awaits(call)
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
        if self.output.awaits(call) {
            if !self.output.completed(result) {
                self.rest();
            }
            // Its successor gets another stream.
            return self.output.is_broken.then_some(ToWorker::Abort);
        }
        let order = self.on_link(call, result);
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
        self.output.pump(cx);
        match &mut self.link {
            Link::Connecting { call: None, again_at: Some(at), .. } if Instant::now() < *at => {
                return Some(*at);
            }
            Link::Connecting { call: call @ None, watch, is_removed, .. } => {
                *is_removed |= watch.denies(cx, &self.service, |it| it.is_live(self.service.id));
                let name = leader_name(cx, &self.service.name).unwrap_or_default();
                *call = Some(cx.call(Request::Connect { name }));
            }
            Link::Connecting { .. } => {}
            Link::Open(channel) => {
                if !channel.is_flushed() {
                    // What follows is put together only when it can go, so that it stays bounded.
                } else if !std::mem::replace(&mut self.is_reported, true) {
                    channel.send(&ToLeader::Worker(self.report.clone()));
                } else if let Some(remark) = self.remarks.pop_front() {
                    channel.send(&remark);
                } else if let Some((offset, bytes)) = self.output.next_chunk() {
                    channel.send(&ToLeader::Output { worker: cx.process(), offset, bytes });
                } else if let Some(words) = self.last_words.take_if(|_| self.output.is_sent()) {
                    channel.send(&words);
                }
                channel.pump(cx);
            }
        }
        None
    }

    fn end(&mut self, words: ToLeader) {
        if !std::mem::replace(&mut self.has_ended, true) {
            self.last_words = Some(words);
        }
    }

    fn status(&mut self) -> &mut WorkerStatus {
        self.is_reported = false;
        &mut self.report.status
    }

    fn remark(&mut self, remark: ToLeader) {
        if self.remarks.len() < REMARKS_MAX {
            self.remarks.push_back(remark);
        }
    }

    fn on_link(&mut self, call: CallId, result: Result<Reply, CallError>) -> Option<ToWorker> {
        match (&mut self.link, result) {
            (Link::Open(channel), result) => match channel.completed(call, result) {
                Heard::Message(order) => return Some(order),
                Heard::Sent => {}
                Heard::Later => self.rest(),
                Heard::Ended => {
                    let connecting = Link::Connecting {
                        call: None,
                        unanswered: 0,
                        again_at: None,
                        watch: Watch::default(),
                        is_removed: false,
                    };
                    if let Link::Open(ended) = std::mem::replace(&mut self.link, connecting) {
                        self.ended = Some(ended);
                    }
                }
            },
            (Link::Connecting { .. }, Ok(Reply::Opened(socket))) => {
                self.link = Link::Open(Channel::new(socket.descriptor));
                // This leader has not heard its last words, and must not count it.
                let is_past = self.has_ended && self.last_words.is_none();
                self.status().is_retiring |= is_past;
            }
            (Link::Connecting { call, unanswered, again_at, is_removed, .. }, result) => {
                let is_unnamed = matches!(result, Err(CallError::NoSuchName(_)));
                (*call, *unanswered) =
                    (None, if is_unnamed { unanswered.saturating_add(1) } else { 0 });
                if *unanswered == ORPHANED_AFTER_TRIES || *is_removed {
                    return Some(ToWorker::Abort);
                }
                *again_at = Some(Instant::now() + RECONNECT_GAP);
            }
        }
        None
    }

    fn rest(&mut self) {
        self.resting_until = Some(Instant::now() + RECONNECT_GAP);
    }
}
