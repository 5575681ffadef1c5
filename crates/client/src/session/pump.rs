//! Under tokio: the task that reads the socket, and sends what did not fit when it was called for.

use std::future::poll_fn;
use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::thread;

use driftline_local::Cause;
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::runtime::Handle;

use super::books::Fate;
use super::failing::Main;
use super::link::Link;
use crate::{Error, Result};

/// After this many reads, the tasks that they woke get their turn.
const READS_PER_POLL: usize = 16;

struct Pump {
    link: Arc<Link>,
    socket: UnixStream,
    main: Arc<Main>,
}

pub(super) fn start(runtime: &Handle, link: Arc<Link>, main: Arc<Main>) -> Result<()> {
    let socket = link.socket.set_nonblocking(true).and_then(|()| link.socket.try_clone());
    let socket = socket.and_then(UnixStream::from_std).map_err(|error| {
        Error::new(Cause::Disconnected, format!("cannot watch the node's socket: {error}"))
    })?;
    let pump = Pump { link, socket, main };
    runtime.spawn(poll_fn(move |cx| pump.poll(cx)));
    Ok(())
}

impl Pump {
    fn poll(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        for _ in 0..READS_PER_POLL {
            let mut state = self.link.lock();
            if state.books.gone.is_some() {
                return Poll::Ready(Ok(()));
            }
            state.pump = None;
            while state.has_unsent() && self.socket.poll_write_ready(cx)?.is_ready() {
                self.attempt(Interest::WRITABLE, || {
                    self.link.send(&mut state);
                    !state.has_unsent()
                });
            }
            state.pump = Some(cx.waker().clone());
            ready!(self.socket.poll_read_ready(cx))?;
            self.attempt(Interest::READABLE, || self.link.receive(&mut state));
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// Tells tokio that the socket is no longer ready, unless `act` says that it may be.
    fn attempt(&self, interest: Interest, act: impl FnOnce() -> bool) {
        let act = || act().then_some(()).ok_or(io::ErrorKind::WouldBlock.into());
        self.socket.try_io(interest, act).ok();
    }
}

impl Drop for Pump {
    /// The runtime ends as soon as `main` has returned, when what that dropped may still be in flight.
    fn drop(&mut self) {
        let mut state = self.link.lock();
        if !thread::panicking() && !self.main.is_failing() && state.books.gone.is_none() {
            // What is still held belongs to tasks that are cut short, and may be the reader that a close waits for.
            for descriptor in state.books.held.clone() {
                state.books.part_with(descriptor, Fate::Lost);
            }
            self.link.send(&mut state);
            while state.books.gone.is_none()
                && (state.books.is_closing() || state.books.is_exit_due() || state.has_unsent())
            {
                state.decline_freeze("it is exiting");
                self.link.turn_alone(&mut state);
            }
        }
        state.books.on_gone("the runtime that served this connection has shut down");
        self.link.socket.shutdown(Shutdown::Both).ok();
    }
}
