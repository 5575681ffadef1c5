//! One connection to a node, and the few operations that every method of the library is made of.
//!
//! Each operation is written once, as a future. Under tokio a task moves the frames ([`pump`]).
//! Otherwise the thread that waits moves them itself ([`drive`]), so that no reply changes threads.

mod drive;
mod journal;
mod link;
mod moving;
mod pending;
mod pump;

use std::future::poll_fn;
use std::hash::{Hash, Hasher};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, Waker};
use std::thread;

use bytes::Bytes;
use driftline_api::local::{Cause, DATA_BYTES_MAX, Frame, Kind};
use xxhash_rust::xxh3::Xxh3Default;

pub(crate) use self::drive::Landing;
use self::journal::Turn;
use self::link::Link;
use self::pending::PendingCalls;
pub(crate) use self::pending::{RETRY_MICROS, Reply, Slot};
use crate::greeting::Greeting;
use crate::{Error, ProcessId, Result};

/// When the last handle to it goes, the process exits.
pub(crate) struct Session {
    link: Arc<Link>,
    pub mode: Mode,
    pub process: ProcessId,
    pub node: String,
    /// How many descriptors the program has yet to take from its parent.
    pub inherited: AtomicU64,
}

pub(crate) enum Mode {
    Blocking,
    /// Blocking, with a journal.
    Movable,
    Tokio(tokio::runtime::Handle),
}

impl Session {
    pub fn open(greeting: Greeting, mode: Mode) -> Result<Arc<Self>> {
        let Greeting { socket, decoder, process, node, inherited, .. } = greeting;
        let link = Arc::new(Link::new(socket, decoder));
        if let Mode::Tokio(runtime) = &mode {
            pump::start(runtime, link.clone())?;
        }
        Ok(Arc::new(Self { link, mode, process, node, inherited: inherited.into() }))
    }

    pub async fn call(&self, kind: Kind, numbers: &[u64], data: &[u8]) -> Result<Reply> {
        self.recorded((kind as u16, numbers, data), self.unrecorded_call(kind, numbers, data)).await
    }

    /// As `call` of `Wait`. A reply that this process holds already makes its descriptor readable.
    pub async fn wait(&self, numbers: &[u64]) -> Result<Reply> {
        let wait = async {
            let mut ready = Reply::default();
            for pair in numbers[1..].chunks(2).filter(|pair| pair[1] == 0) {
                if self.holds_reply(pair[0]).await {
                    ready.values.extend(pair);
                }
            }
            if ready.values.is_empty() {
                self.unrecorded_call(Kind::Wait, numbers, &[]).await
            } else {
                Ok(ready)
            }
        };
        self.recorded(numbers, wait).await
    }

    /// `numbers` are those of the slot's call. At most `max` bytes are taken.
    pub async fn take(&self, slot: Slot, numbers: &[u64], max: usize) -> Result<Reply> {
        let take = async {
            let unfinished = Unless(Some(|| self.with(|it| it.cancel_slot(numbers[0], slot))));
            let reply =
                self.until(|pending, waker| pending.poll_slot(slot, numbers, max, waker)).await;
            unfinished.finished();
            reply
        };
        self.recorded((slot, numbers, max), take).await
    }

    /// Ends the descriptor's read or accept, if it has one, and says whether that took anything.
    pub async fn holds_reply(&self, descriptor: u64) -> bool {
        self.until(|pending, waker| pending.poll_settled(descriptor, Slot::Read, waker)).await
            || self
                .until(|pending, waker| pending.poll_settled(descriptor, Slot::Accept, waker))
                .await
    }

    pub async fn write_ahead(&self, descriptor: u64, data: Bytes) -> Result<()> {
        check_size(&[], &data)?;
        let write = self.until(|pending, waker| {
            pending
                .poll_write_ahead(descriptor, || data.clone(), waker)
                .map_ok(|()| Reply::default())
        });
        self.recorded((descriptor, &data), write).await.map(drop)
    }

    pub async fn flush(&self, descriptor: u64) -> Result<()> {
        let flush = self.until(|pending, waker| {
            pending.poll_flush(descriptor, waker).map_ok(|()| Reply::default())
        });
        self.recorded(descriptor, flush).await.map(drop)
    }

    /// Closes once the writes ahead have ended, and does not wait for the node's answer.
    pub async fn release(&self, descriptor: u64) {
        self.flush(descriptor).await.ok();
        let close = async {
            self.with(|pending| {
                pending.strike(descriptor);
                pending.fire(Kind::Close, &[descriptor]);
            });
            Ok(Reply::default())
        };
        self.recorded((Kind::Close as u16, descriptor), close).await.ok();
    }

    /// If the descriptor cannot be lost alone, the whole process is. It must not seem to close.
    pub async fn abandon(&self, descriptor: u64) {
        let abandon = async {
            self.with(|pending| pending.doom(descriptor));
            self.until(|pending, waker| pending.poll_idle(descriptor, waker)).await;
            let result = self.unrecorded_call(Kind::Abandon, &[descriptor], &[]).await;
            if let Err(error) = &result {
                self.hang_up(&format!("this process left its node, as an abort failed: {error}"));
            }
            self.with(|pending| pending.strike(descriptor));
            result
        };
        self.recorded((Kind::Abandon as u16, descriptor), abandon).await.ok();
    }

    pub async fn exit(&self) -> Result<()> {
        let mut flushed = Ok(());
        for descriptor in self.with(|pending| pending.unsettled().collect::<Vec<_>>()) {
            flushed = flushed.and(self.flush(descriptor).await);
        }
        flushed.and(self.call(Kind::Exit, &[], &[]).await.map(drop))
    }

    /// Leaves as if the process had died.
    pub fn hang_up(&self, reason: &str) {
        self.with(|pending| pending.on_gone(reason));
        self.link.socket.shutdown(Shutdown::Both).ok();
    }

    /// Sends what `work` leaves to be sent.
    pub fn with<T>(&self, work: impl FnOnce(&mut PendingCalls) -> T) -> T {
        let mut state = self.link.lock();
        let result = work(&mut state.pending);
        self.link.send(&mut state);
        result
    }

    /// A thread that drives the link looks again after every turn, and needs no waker.
    pub fn waker<'a>(&self, cx: &'a Context) -> Option<&'a Waker> {
        matches!(self.mode, Mode::Tokio(_)).then(|| cx.waker())
    }

    async fn until<T>(
        &self,
        mut poll: impl FnMut(&mut PendingCalls, Option<&Waker>) -> Poll<T>,
    ) -> T {
        poll_fn(|cx| self.with(|pending| poll(pending, self.waker(cx)))).await
    }

    async fn unrecorded_call(&self, kind: Kind, numbers: &[u64], data: &[u8]) -> Result<Reply> {
        check_size(numbers, data)?;
        let call = if let Mode::Tokio(_) = self.mode {
            self.with(|pending| {
                let call = pending.enter(kind, numbers)?;
                pending.outgoing.push(kind, numbers, &[Bytes::copy_from_slice(data)]);
                Ok(call)
            })?
        } else {
            self.link.lend(kind, numbers, data)?
        };
        let unfinished = Unless(Some(|| self.with(|pending| pending.forget(call))));
        let reply = self.until(|pending, waker| pending.poll_reply(call, waker)).await;
        unfinished.finished();
        reply
    }

    /// Enters an operation in a movable program's journal, or answers it from there.
    async fn recorded(
        &self,
        what: impl Hash,
        operation: impl Future<Output = Result<Reply>>,
    ) -> Result<Reply> {
        let Mode::Movable = self.mode else { return operation.await };
        let mut hasher = Xxh3Default::new();
        what.hash(&mut hasher);
        if let Turn::Replayed(result) = self.begin_operation(hasher.finish())? {
            return result;
        }
        let result = operation.await;
        self.link.lock().journal.iter_mut().for_each(|journal| journal.end(&result));
        result
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if thread::panicking() || self.with(|pending| pending.unsettled().next().is_some()) {
            return self.hang_up("this process left its node");
        }
        self.with(|pending| pending.fire(Kind::Exit, &[]));
        if !matches!(self.mode, Mode::Tokio(_)) {
            self.link.drain();
        }
    }
}

/// Cleans up after a future that is dropped before it has finished.
struct Unless<F: FnOnce()>(Option<F>);

impl<F: FnOnce()> Unless<F> {
    fn finished(mut self) {
        self.0 = None;
    }
}

impl<F: FnOnce()> Drop for Unless<F> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|clean_up| clean_up());
    }
}

fn check_size(numbers: &[u64], data: &[u8]) -> Result<()> {
    if data.len() > DATA_BYTES_MAX {
        let size = data.len();
        let message = format!("a write may hold {DATA_BYTES_MAX} bytes, not {size}; split it");
        Err(Error::new(Cause::TooLarge, message))
    } else if numbers.len() > Frame::NUMBERS_MAX {
        Err(Error::new(Cause::Invalid, "too many endpoints for one call"))
    } else {
        Ok(())
    }
}
