//! Under tokio: the task that reads the socket, and sends what did not fit when it was called for.

use std::future::poll_fn;
use std::io;
use std::net::Shutdown;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::thread;

use driftline_local::Cause;
use rustix::event::{PollFd, PollFlags, poll};
use tokio::io::Interest;
use tokio::net::UnixStream;
use tokio::runtime::{self, Handle};

use super::books::Fate;
use super::failing::Main;
use super::link::Link;
use crate::{Error, Result};

/// After this many reads, the tasks that they woke get their turn.
const READS_PER_POLL: usize = 16;

/// One for each pump of the program.
static SERVED: Mutex<Vec<Served>> = Mutex::new(Vec::new());

struct Pump {
    link: Arc<Link>,
    socket: UnixStream,
    runtime: runtime::Id,
}

#[derive(Clone)]
struct Served {
    runtime: runtime::Id,
    link: Arc<Link>,
    main: Arc<Main>,
}

pub(super) fn start(runtime: &Handle, link: Arc<Link>, main: Arc<Main>) -> Result<()> {
    let socket = link.socket.set_nonblocking(true).and_then(|()| link.socket.try_clone());
    let socket = socket.and_then(UnixStream::from_std).map_err(|error| {
        Error::new(Cause::Disconnected, format!("cannot watch the node's socket: {error}"))
    })?;
    served().push(Served { runtime: runtime.id(), link: link.clone(), main });
    let pump = Pump { link, socket, runtime: runtime.id() };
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
    fn drop(&mut self) {
        if !thread::panicking() && self.link.lock().books.gone.is_none() {
            let mut siblings = served().clone();
            siblings.retain(|it| it.runtime == self.runtime);
            wind_up(siblings);
        }
        hang_up(&self.link);
        served().retain(|it| !Arc::ptr_eq(&it.link, &self.link));
    }
}

/// A runtime ends as soon as `main` has returned, when what that dropped may still be in flight. All its
/// connections are seen to at once, since the reader for which one waits may be on another.
fn wind_up(mut served: Vec<Served>) {
    loop {
        served.retain(|it| {
            let goes_on = !it.main.is_failing() && wind_up_a_little(&it.link);
            if !goes_on {
                hang_up(&it.link);
            }
            goes_on
        });
        if served.is_empty() {
            return;
        }
        let mut sockets = Vec::from_iter(served.iter().map(|it| {
            let mut flags = PollFlags::IN;
            flags.set(PollFlags::OUT, it.link.lock().has_unsent());
            PollFd::new(&it.link.socket, flags)
        }));
        poll(&mut sockets, None).ok();
    }
}

/// Says whether there is more to wait for.
fn wind_up_a_little(link: &Link) -> bool {
    let mut state = link.lock();
    // What is still held belongs to tasks that are being cut short.
    for descriptor in state.books.held.clone() {
        state.books.part_with(descriptor, Fate::Lost);
    }
    link.receive(&mut state);
    state.decline_freeze("it is exiting");
    link.send(&mut state);
    state.books.gone.is_none()
        && (state.books.is_closing() || state.books.is_exit_due() || state.has_unsent())
}

fn hang_up(link: &Link) {
    link.lock().books.on_gone("the runtime that served this connection has shut down");
    link.socket.shutdown(Shutdown::Both).ok();
}

fn served() -> MutexGuard<'static, Vec<Served>> {
    SERVED.lock().unwrap_or_else(PoisonError::into_inner)
}
