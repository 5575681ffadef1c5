//! One connection to a node, and the few operations that every method of the library is made of.
//!
//! Each operation is written once, as a future. Under tokio a task moves the frames ([`pump`]).
//! Otherwise the thread that waits moves them itself ([`drive`]), so that no reply changes threads.

mod books;
mod drive;
mod failing;
mod input;
mod journal;
mod link;
mod moving;
mod output;
mod pump;
mod surroundings;

use std::future::poll_fn;
use std::hash::{Hash, Hasher};
use std::net::Shutdown;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_local::{Cause, DATA_BYTES_MAX, Frame, Kind, encode_timeout};
use xxhash_rust::xxh3::Xxh3Default;

pub(crate) use self::books::{Books, Fate, OnDrop, Portion, RETRY_MICROS, Reply, Slot};
pub(crate) use self::drive::Landing;
use self::failing::Main;
use self::journal::Turn;
use self::link::Link;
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
    main: Option<Arc<Main>>,
    /// Of the OS process that joined the node.
    pid: u32,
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
        let mut main = None;
        if let Mode::Tokio(runtime) = &mode {
            pump::start(runtime, link.clone(), main.insert(Arc::new(Main::watch())).clone())?;
        }
        Ok(Arc::new(Self {
            link,
            mode,
            process,
            node,
            inherited: inherited.into(),
            main,
            pid: std::process::id(),
        }))
    }

    /// A forked child has a copy of every handle. To drop that must end nothing of its parent's.
    pub fn is_forked(&self) -> bool {
        self.pid != std::process::id()
    }

    /// Whether a drop at this moment says nothing of the work being finished.
    pub fn is_drop_a_loss(&self, may_write: bool) -> bool {
        let is_lost = |rule| rule == OnDrop::Lose || rule == OnDrop::LoseWriters && may_write;
        thread::panicking()
            || is_lost(self.link.lock().books.on_drop)
            || self.is_main_failing()
            || matches!(&self.mode, Mode::Tokio(runtime) if failing::is_shutting_down(runtime))
    }

    pub async fn call(&self, kind: Kind, numbers: &[u64], data: &[u8]) -> Result<Reply> {
        self.recorded((kind as u16, numbers, data), self.unrecorded_call(kind, numbers, data)).await
    }

    /// As `call` of `Wait`. A reply that this process holds already makes its descriptor readable.
    pub async fn wait(&self, numbers: &[u64]) -> Result<Reply> {
        let wait = async {
            let (mut ready, mut at_once) = (Reply::default(), vec![0]);
            for pair in numbers[1..].chunks(2) {
                let is_held = pair[1] == 0 && self.holds_reply(pair[0]).await;
                if is_held { &mut ready.values } else { &mut at_once }.extend(pair);
            }
            if ready.values.is_empty() {
                return self.unrecorded_call(Kind::Wait, numbers, &[]).await;
            } else if at_once.len() > 1 {
                let others = self.unrecorded_call(Kind::Wait, &at_once, &[]).await;
                ready.values.extend(others.into_iter().flat_map(|it| it.values));
            }
            Ok(ready)
        };
        self.recorded(numbers, wait).await
    }

    /// `numbers` are those of the slot's call. At most `max` bytes are taken.
    pub async fn take(&self, slot: Slot, numbers: &[u64], portion: Portion) -> Result<Reply> {
        let take = async {
            if slot == Slot::Read && matches!(self.mode, Mode::Tokio(_)) {
                self.with(|books| books.set_polled(numbers[0], false));
            }
            let unfinished = Unless(Some(|| self.with(|it| it.cancel_slot(numbers[0], slot))));
            let reply =
                self.until(|books, waker| books.poll_slot(slot, numbers, portion, waker)).await;
            unfinished.finished();
            reply
        };
        self.recorded((slot, numbers, portion), take).await
    }

    /// Ends the descriptor's read or accept, if it has one, and says whether that took anything.
    pub async fn holds_reply(&self, descriptor: u64) -> bool {
        self.until(|books, waker| books.poll_settled(descriptor, Slot::Read, waker)).await
            || self.until(|books, waker| books.poll_settled(descriptor, Slot::Accept, waker)).await
    }

    /// As `holds_reply`, and for its recovery too.
    pub async fn holds_anything(&self, descriptor: u64) -> bool {
        self.until(|books, waker| books.poll_holds_input(descriptor, waker)).await
            || self.holds_reply(descriptor).await
    }

    pub async fn forsake_read(&self, descriptor: u64) {
        self.until(|books, waker| books.poll_forsaken(descriptor, waker)).await;
    }

    /// The node is told no more after this, so bytes that the program has yet to take count as unused.
    pub async fn stop_reading(&self, descriptor: u64) -> Result<()> {
        let stop = async {
            let _resume = Unless(Some(|| self.with(|it| it.allow_reads(descriptor))));
            if self.until(|books, waker| books.poll_last_read(descriptor, waker)).await {
                self.unrecorded_call(Kind::Forfeit, &[descriptor], &[]).await
            } else {
                let numbers = [descriptor, crate::Direction::Read as u64];
                self.unrecorded_call(Kind::Shutdown, &numbers, &[]).await
            }
        };
        self.recorded((Kind::Forfeit as u16, descriptor), stop).await.map(drop)
    }

    pub async fn write_ahead(&self, descriptor: u64, data: Bytes) -> Result<()> {
        check_size(&[], &data)?;
        let write = self.until(|books, waker| {
            books.poll_write_ahead(descriptor, || data.clone(), waker).map_ok(|()| Reply::default())
        });
        self.recorded((descriptor, &data), write).await.map(drop)
    }

    /// A write ahead that is awaited. If it is refused, the stream is as it was.
    pub async fn send(&self, descriptor: u64, data: Bytes) -> Result<()> {
        check_size(&[], &data)?;
        let write = self.until(|books, waker| books.poll_send(descriptor, || data.clone(), waker));
        let write = write.await?;
        self.until(|books, waker| books.poll_sent(descriptor, write, waker)).await
    }

    pub async fn flush(&self, descriptor: u64) -> Result<()> {
        self.settle(descriptor, Books::poll_flush, None).await.map(drop)
    }

    /// See [`Books::follow`]. A step that is run again must not add the writes that have returned since.
    pub async fn follow(&self, duplicate: u64, original: u64) -> Result<()> {
        let follow = async {
            self.with(|books| books.follow(duplicate, original));
            Ok(Reply::default())
        };
        self.recorded((Kind::Duplicate as u16, duplicate), follow).await.map(drop)
    }

    /// As `flush`, before the descriptor's writing is closed.
    pub async fn flush_last(&self, descriptor: u64) -> Result<()> {
        self.settle(descriptor, Books::poll_last_flush, None).await.map(drop)
    }

    /// Waits for those of the descriptor's writes that `poll` waits for. Returns what is left of the time.
    pub async fn settle(
        &self,
        descriptor: u64,
        poll: fn(&mut Books, u64, Option<&Waker>) -> Poll<Result<()>>,
        timeout: Option<Duration>,
    ) -> Result<Option<Duration>> {
        let flush = async {
            let mut waited = Duration::ZERO;
            if let Some(timeout) = timeout
                && self.with(|books| books.is_behind_writes(descriptor))
            {
                // The node keeps the time, so that this too moves with the process.
                let (began, numbers) = (Instant::now(), [encode_timeout(Some(timeout))]);
                let mut alarm = pin!(self.unrecorded_call(Kind::Wait, &numbers, &[]));
                poll_fn(|cx| {
                    let rung = alarm.as_mut().poll(cx);
                    match self.poll(cx, |books, waker| poll(books, descriptor, waker)) {
                        Poll::Pending => rung.map(|rung| Err(overdue(timeout, rung))),
                        flushed => flushed,
                    }
                })
                .await?;
                waited = began.elapsed();
            }
            self.until(|books, waker| poll(books, descriptor, waker)).await?;
            Ok(Reply::of(waited.as_micros() as u64))
        };
        let waited = self.recorded(descriptor, flush).await?.values[0];
        // Zero would turn it into a write that does not block.
        let (waited, least) = (Duration::from_micros(waited), Duration::from_micros(1));
        Ok(timeout.map(|it| it.saturating_sub(waited).max(it.min(least))))
    }

    /// Closes once the writes ahead have ended, and does not wait for the node's answer.
    pub async fn release(&self, descriptor: u64) {
        self.flush_last(descriptor).await.ok();
        let close = async {
            self.with(|books| books.part_with(descriptor, Fate::Closed));
            Ok(Reply::default())
        };
        self.recorded((Kind::Close as u16, descriptor), close).await.ok();
    }

    pub async fn abandon(&self, descriptor: u64) {
        let abandon = async {
            self.with(|books| books.part_with(descriptor, Fate::Lost));
            self.until(|books, waker| books.poll_parted(descriptor, waker)).await;
            Ok(Reply::default())
        };
        self.recorded((Kind::Abandon as u16, descriptor), abandon).await.ok();
    }

    pub async fn exit(&self) -> Result<()> {
        let mut flushed = Ok(());
        for descriptor in self.with(|books| books.writing_ahead()) {
            flushed = flushed.and(self.flush_last(descriptor).await);
        }
        let exit = async {
            self.with(Books::begin_exit);
            self.until(Books::poll_may_exit).await;
            self.unrecorded_call(Kind::Exit, &[], &[]).await
        };
        flushed.and(self.recorded(Kind::Exit as u16, exit).await.map(drop))
    }

    /// Leaves as if the process had died.
    pub fn hang_up(&self, reason: &str) {
        self.with(|books| books.on_gone(reason));
        self.link.socket.shutdown(Shutdown::Both).ok();
    }

    /// As `hang_up`, also while another thread waits for the socket to take what it sends.
    pub fn disconnect(&self) {
        self.link.socket.shutdown(Shutdown::Both).ok();
        self.hang_up("this process left its node");
    }

    /// Sends what `work` leaves to be sent.
    pub fn with<T>(&self, work: impl FnOnce(&mut Books) -> T) -> T {
        let mut state = self.link.lock();
        let result = work(&mut state.books);
        self.link.send(&mut state);
        result
    }

    pub fn poll<T>(
        &self,
        cx: &Context,
        poll: impl FnOnce(&mut Books, Option<&Waker>) -> Poll<T>,
    ) -> Poll<T> {
        // A thread that drives the link looks again after every turn, and needs no waker.
        let waker = matches!(self.mode, Mode::Tokio(_)).then(|| cx.waker());
        // This is how a thread that has caught its panic comes to be trusted again.
        self.is_main_failing();
        let polled = self.with(|books| poll(books, waker));
        if let (Poll::Pending, Some(waker)) = (&polled, waker) {
            self.on_task_blocked(waker);
        }
        polled
    }

    fn is_main_failing(&self) -> bool {
        self.main.as_ref().is_some_and(|main| main.is_failing())
    }

    async fn until<T>(&self, mut poll: impl FnMut(&mut Books, Option<&Waker>) -> Poll<T>) -> T {
        poll_fn(|cx| self.poll(cx, &mut poll)).await
    }

    async fn unrecorded_call(&self, kind: Kind, numbers: &[u64], data: &[u8]) -> Result<Reply> {
        check_size(numbers, data)?;
        let fifos_end = (kind == Kind::OpenFifo).then(|| numbers[0]);
        let call = if let Mode::Tokio(_) = self.mode {
            self.with(|books| {
                if let Some(call) = fifos_end.and_then(|end| books.resume_opening(end, data)) {
                    return Ok(call);
                }
                books.introduce_caller(kind);
                let call = books.enter(kind, numbers)?;
                books.outgoing.push(kind, numbers, &[Bytes::copy_from_slice(data)]);
                Ok(call)
            })?
        } else {
            self.link.lend(kind, numbers, data)?
        };
        let unfinished = Unless(Some(|| {
            self.with(|books| match fifos_end {
                Some(end) => books.keep_opening(call, end, data),
                None => books.forget(call),
            })
        }));
        let reply = self.until(|books, waker| books.poll_reply(call, waker)).await;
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
        // Calls that never wait would otherwise go on without end, and a frozen process gets no replies.
        self.heed_move_in_step();
        let result = operation.await;
        self.link.lock().journal.iter_mut().for_each(|journal| journal.end(&result));
        result
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.is_forked() {
            return;
        }
        if thread::panicking() || self.is_main_failing() {
            return self.hang_up("this process left its node");
        }
        // Only what the program never took from its parent is left for the exit to close.
        let inherited = 0..self.inherited.load(Ordering::Relaxed);
        if !inherited.is_empty() && self.is_drop_a_loss(true) {
            self.with(|books| inherited.for_each(|it| books.part_with(it, Fate::Lost)));
        }
        self.with(Books::exit_unattended);
        if !matches!(self.mode, Mode::Tokio(_)) {
            let mut state = self.link.lock();
            while state.books.is_exit_due() || state.has_unsent() {
                state = self.link.turn(state, false, None);
            }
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

/// The error of a write whose time ran out behind earlier ones, as the node's `alarm` has told.
fn overdue(timeout: Duration, alarm: Result<Reply>) -> Error {
    let cause = if timeout.is_zero() { Cause::WouldBlock } else { Cause::TimedOut };
    let refusal = alarm.err().filter(|error| !error.is_expiry());
    refusal.unwrap_or_else(|| Error::new(cause, "earlier writes are not saved yet"))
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
