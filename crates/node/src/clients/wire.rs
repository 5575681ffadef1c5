//! One client's socket, and the frames that are part of the way through it.

use std::io;
use std::os::unix::net::UnixStream;
use std::rc::Rc;

use bytes::Bytes;
use driftline_local::{Decoder, Encoder, Frame, Kind, Malformed};
use rustix::net::sockopt::set_socket_send_buffer_size;

use super::Commons;
use crate::program::Context;

/// A client with this much unread is not read from.
const UNSENT_BYTES_PAUSE: usize = 1 << 20;

pub(super) struct Wire {
    socket: Rc<UnixStream>,
    commons: Rc<Commons>,
    account: u64,
    decoder: Decoder,
    encoder: Encoder,
    flush_due: bool,
    awaiting_room: bool,
    /// A state is on its way through. Only a move asks for one, and it has a bound of its own.
    pub carrying_state: bool,
}

pub(super) enum Trouble {
    /// The client has closed the socket, or died.
    Gone,
    Misbehaved(String),
}

impl From<Malformed> for Trouble {
    fn from(malformed: Malformed) -> Self {
        Self::Misbehaved(format!("it sent {malformed}"))
    }
}

pub(super) fn turn_away(socket: &UnixStream, reason: &str) {
    let mut encoder = Encoder::default();
    encoder.push(Kind::Goodbye, &[], &[reason.to_owned().into()]);
    encoder.flush(socket).ok();
}

impl Wire {
    pub fn new(commons: Rc<Commons>, socket: UnixStream) -> Self {
        // The kernel grants what it can. The more, the fewer turns a large read takes.
        set_socket_send_buffer_size(&socket, UNSENT_BYTES_PAUSE).ok();
        let socket = Rc::new(socket);
        let account = commons.accounts.borrow_mut().open(socket.clone());
        let (decoder, encoder) = Default::default();
        Self {
            socket,
            commons,
            account,
            decoder,
            encoder,
            flush_due: false,
            awaiting_room: false,
            carrying_state: false,
        }
    }

    pub fn watch(&self, cx: &mut Context) -> io::Result<()> {
        cx.watch(&self.socket)?;
        cx.watch_for(&self.socket, false)
    }

    pub fn send(&mut self, cx: &mut Context, kind: Kind, numbers: &[u64], data: &[Bytes]) {
        self.encoder.push(kind, numbers, data);
        self.settle();
        if !std::mem::replace(&mut self.flush_due, true) {
            cx.flush_later();
        }
    }

    /// The last frame. It is lost on a client that is far behind, which sees the socket close.
    pub fn send_last(&mut self, kind: Kind, data: Bytes) {
        self.encoder.push(kind, &[], &[data]);
    }

    /// A client that cannot be written to has gone, and reading finds that out in its turn, after
    /// the calls that it made before it went.
    pub fn flush(&mut self, cx: &mut Context) {
        self.flush_due = false;
        if self.encoder.flush(&self.socket).is_err() {
            self.encoder = Encoder::default();
        }
        let full = self.encoder.unsent_bytes() > 0;
        if full != self.awaiting_room && cx.watch_for(&self.socket, full).is_ok() {
            self.awaiting_room = full;
        }
        self.settle();
    }

    pub fn is_awaiting_room(&self) -> bool {
        self.awaiting_room
    }

    pub fn is_behind(&self) -> bool {
        self.encoder.unsent_bytes() > UNSENT_BYTES_PAUSE
    }

    /// Reads until it has a frame, or the socket is drained, or `allowed` bytes are used up.
    pub fn receive(&mut self, max: usize, allowed: &mut usize) -> Result<Option<Frame>, Trouble> {
        let frame = loop {
            if self.commons.accounts.borrow().is_evicted(self.account) {
                return Err(Trouble::Misbehaved("it was too far behind".to_owned()));
            }
            if let Some(frame) = self.decoder.take(max)? {
                break Some(frame);
            }
            match if *allowed > 0 { self.decoder.fill(&self.socket) } else { Ok(0) } {
                Ok(0) => break None,
                Ok(count) => *allowed = allowed.saturating_sub(count),
                Err(_) => return Err(Trouble::Gone),
            }
        };
        self.settle();
        Ok(frame)
    }

    fn settle(&mut self) {
        let mut accounts = self.commons.accounts.borrow_mut();
        let spared = if self.carrying_state { accounts.state_bytes_max() } else { 0 };
        let held = self.encoder.unsent_bytes() + self.decoder.reserved_bytes();
        accounts.hold(self.account, held.saturating_sub(spared));
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        self.encoder.flush(&self.socket).ok();
        // A child that is being started has a copy of the socket for a moment.
        self.socket.shutdown(std::net::Shutdown::Both).ok();
        self.commons.accounts.borrow_mut().close(self.account);
    }
}
