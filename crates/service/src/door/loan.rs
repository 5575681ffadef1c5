//! The door's side of an [`offer`]: a connection that a worker has, and whose program has yet to accept it.
//!
//! The client's bytes are only peeked at, so they are all there for the next worker. If the program leaves the
//! connection waiting, the door queues for another worker, and recalls the connection once it has one. It is offered
//! again only after the worker has said that its program never had it, so no two programs accept it.

use std::mem::MaybeUninit;
use std::time::Instant;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use mio::net::TcpStream;
use rustix::net::{RecvFlags, recv};
use serde::{Deserialize, Serialize};

use super::RETRY;
use super::offer::{self, EARLY_BYTES_MAX, Peers, Word};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Loan {
    inside: Descriptor,
    peers: Peers,
    /// How much of the offer is saved, and how much will be after the write in progress.
    told: Told,
    writing: Option<(CallId, Told)>,
    is_refused: bool,
    reading: Option<CallId>,
    answer: Answer,
    next: NextWorker,
    /// A call has failed that may succeed later.
    #[serde(skip)]
    retry_at: Option<Instant>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Told {
    peers: bool,
    early_bytes: usize,
    end: bool,
}

#[derive(Clone, Serialize, Deserialize)]
enum Answer {
    None,
    Overdue,
    /// With the program's first bytes.
    Accepted(Bytes),
    Returned,
    /// Nobody knows whether the program had accepted it.
    Lost,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum NextWorker {
    None,
    Calling(CallId),
    Found(Descriptor),
}

pub(super) enum Outcome {
    /// `prefix` must go in before the client's next bytes.
    Accepted {
        inside: Descriptor,
        outward: Bytes,
        prefix: Bytes,
    },
    Returned(NextWorker),
    Failed,
}

impl Loan {
    pub fn new(inside: Descriptor, peers: Peers) -> Self {
        Self {
            inside,
            peers,
            told: Told::default(),
            writing: None,
            is_refused: false,
            reading: None,
            answer: Answer::None,
            next: NextWorker::None,
            retry_at: None,
        }
    }

    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) {
        let may_be_retried = result.as_ref().is_err_and(CallError::may_be_retried);
        let mut must_wait = may_be_retried;
        if let Some((_, told)) = self.writing.take_if(|it| it.0 == call) {
            match result {
                Ok(_) => self.told = told,
                // The worker's answer says what has become of the connection.
                Err(_) => self.is_refused = !may_be_retried,
            }
        } else if self.reading.take_if(|it| *it == call).is_some() {
            match result {
                Ok(Reply::Data { chunks, .. }) => self.hear(chunks.concat().into()),
                _ if may_be_retried => {}
                _ => self.answer = Answer::Lost,
            }
        } else if matches!(self.next, NextWorker::Calling(it) if it == call) {
            must_wait = result.is_err();
            self.next = match result {
                Ok(Reply::Opened(opened)) => NextWorker::Found(opened.descriptor),
                _ => NextWorker::None,
            };
        }
        if must_wait {
            self.retry_at = Some(Instant::now() + RETRY);
        }
    }

    /// `name` is the listener's. After an outcome the loan is over.
    pub fn pump(&mut self, cx: &mut Context, socket: &TcpStream, name: &str) -> Option<Outcome> {
        match (&self.answer, self.next) {
            (Answer::None | Answer::Overdue, _) => self.go_on(cx, socket, name),
            (Answer::Lost, _) => Some(Outcome::Failed),
            (Answer::Accepted(_), NextWorker::Calling(call)) => {
                cx.cancel(call);
                None
            }
            _ if self.writing.is_some() => None,
            (Answer::Returned, next) => {
                cx.call(Request::Close(self.inside));
                Some(Outcome::Returned(next))
            }
            (Answer::Accepted(outward), next) => {
                if let NextWorker::Found(unneeded) = next {
                    cx.call(Request::Close(unneeded));
                }
                let mut copied = [MaybeUninit::uninit(); EARLY_BYTES_MAX];
                let copied = &mut copied[..self.told.early_bytes];
                let count = copied.len();
                if count > 0
                    && !recv(socket, copied, RecvFlags::empty()).is_ok_and(|it| it.1 == count)
                {
                    return Some(Outcome::Failed);
                }
                let prefix = Bytes::from_static(if self.told.end { &[] } else { &offer::END });
                Some(Outcome::Accepted { inside: self.inside, outward: outward.clone(), prefix })
            }
        }
    }

    fn go_on(&mut self, cx: &mut Context, socket: &TcpStream, name: &str) -> Option<Outcome> {
        if let Some(at) = self.retry_at.filter(|&at| at > Instant::now()) {
            cx.set_timer(0, at);
            return None;
        }
        if self.reading.is_none() {
            let read = Request::Read { from: self.inside, max: EARLY_BYTES_MAX as u32 };
            self.reading = Some(cx.call(read));
        }
        if let (Answer::Overdue, NextWorker::None) = (&self.answer, self.next) {
            self.next = NextWorker::Calling(cx.call(Request::Connect { name: name.to_owned() }));
        }
        if self.writing.is_some() || self.is_refused || self.told.end {
            return None;
        }
        let mut early = [MaybeUninit::uninit(); EARLY_BYTES_MAX];
        let early = match recv(socket, &mut early, RecvFlags::PEEK) {
            Ok(((early, _), _)) => &*early,
            Err(rustix::io::Errno::AGAIN) => &[],
            Err(_) => return Some(Outcome::Failed),
        };
        let mut frames = if self.told.peers { Vec::new() } else { self.peers.frame() };
        let unseen = early.get(self.told.early_bytes..).unwrap_or_default();
        if !unseen.is_empty() {
            frames.extend(offer::frame(unseen));
        }
        let end = matches!(self.next, NextWorker::Found(_));
        if end {
            frames.extend(offer::END);
        }
        if !frames.is_empty() {
            let told = Told { peers: true, early_bytes: self.told.early_bytes + unseen.len(), end };
            let (to, data) = (self.inside, frames.into());
            let write = Request::Write { to, data, pass: Vec::new(), chained: false };
            self.writing = Some((cx.call(write), told));
        }
        None
    }

    fn hear(&mut self, mut bytes: Bytes) {
        while matches!(self.answer, Answer::None | Answer::Overdue) && !bytes.is_empty() {
            self.answer = match Word::parse(bytes.split_to(1)[0]) {
                Some(Word::Overdue) => Answer::Overdue,
                Some(Word::Accepted) => Answer::Accepted(bytes.clone()),
                Some(Word::Returned) => Answer::Returned,
                None => Answer::Lost,
            };
        }
    }
}
