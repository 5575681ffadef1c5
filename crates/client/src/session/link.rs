//! The socket to the node, and all that threads and tasks share about it.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use bytes::Bytes;
use driftline_local::{Decoder, Encoder, Frame, Kind};

use super::books::Books;
use super::journal::Journal;
use super::moving::Mover;

pub(super) struct Link {
    pub socket: UnixStream,
    state: Mutex<State>,
    /// Counts the times that something came in, so that a thread can tell if it has missed one.
    pub news: AtomicU64,
    pub changed: Condvar,
}

#[derive(Default)]
pub(super) struct State {
    pub books: Books,
    pub decoder: Decoder,
    /// A thread is part of the way through a frame of its own, so nothing else may be sent.
    pub lent: bool,
    /// A thread waits on the socket, and it alone may read.
    pub watched: bool,
    /// How many threads wait for `Link::changed`.
    pub sleepers: usize,
    /// The task that sends what does not fit at once.
    pub pump: Option<Waker>,
    pub mover: Mover,
    pub journal: Option<Journal>,
    pub stage: Stage,
}

/// Where the process stands with moves.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Running,
    Asked {
        freeze: u64,
        bytes_max: u64,
    },
    /// It has done its part, and waits to hear where it is to run.
    Held,
    Departed,
}

impl Link {
    pub fn new(socket: UnixStream, decoder: Decoder) -> Self {
        let mut state = State { decoder, ..State::default() };
        // Some may have come along with the welcome.
        if let Err(error) = state.dispatch() {
            state.on_error(&error);
        }
        Self { socket, state: Mutex::new(state), news: AtomicU64::new(0), changed: Condvar::new() }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Sends what fits. If the node has gone, reading finds that out, after its last words.
    pub fn send(&self, state: &mut State) {
        let sendable = state.has_unsent();
        if state.books.gone.is_some()
            || sendable && state.books.outgoing.flush(&self.socket).is_err()
        {
            state.books.outgoing = Encoder::default();
        }
        if state.has_unsent() {
            state.pump.iter().for_each(Waker::wake_by_ref);
        }
    }

    /// Reads once, and says whether there was anything.
    pub fn receive(&self, state: &mut State) -> bool {
        let filled = state.decoder.fill(&self.socket);
        let drained = matches!(filled, Ok(0));
        if let Err(error) = filled.and_then(|_| state.dispatch()) {
            state.on_error(&error);
        }
        self.news.fetch_add(1, Ordering::Relaxed);
        !drained
    }
}

impl State {
    pub fn has_unsent(&self) -> bool {
        !self.lent && self.books.outgoing.unsent_bytes() > 0
    }

    /// Under tokio. Refuses the move that is being asked for, if one is, and does not wait for `Run`.
    pub fn decline_freeze(&mut self, reason: &'static str) {
        if let Stage::Asked { freeze, .. } = self.stage {
            self.stage = Stage::Running;
            self.books.outgoing.push(Kind::NotSaved, &[freeze], &[Bytes::from(reason)]);
        }
    }

    pub fn on_error(&mut self, error: &io::Error) {
        self.books.on_gone(&match error.kind() {
            io::ErrorKind::InvalidData => format!("this process's node sent {error}"),
            _ => "the node has stopped, or has ended this process".to_owned(),
        });
    }

    fn dispatch(&mut self) -> io::Result<()> {
        let invalid = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        while let Some(frame) = self.decoder.take(usize::MAX).map_err(invalid)? {
            self.on_frame(frame);
        }
        Ok(())
    }

    fn on_frame(&mut self, frame: Frame) {
        match (frame.kind, &frame.numbers[..]) {
            (Kind::Freeze, &[freeze, bytes_max]) => {
                self.stage = Stage::Asked { freeze, bytes_max };
                self.mover.waker.take().into_iter().for_each(Waker::wake);
            }
            (Kind::Run, _) => self.stage = Stage::Running,
            (Kind::Departed, _) => self.stage = Stage::Departed,
            (Kind::Goodbye, _) => {
                let reason = String::from_utf8_lossy(&frame.data);
                self.books.on_gone(&format!("the node dropped this process: {reason}"));
            }
            _ => self.books.on_reply(frame),
        }
    }
}
