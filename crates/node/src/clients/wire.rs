//! One client's socket, and the frames that are part of the way through it.

use std::cell::{RefCell, RefMut};
use std::io;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use driftline_core::Account;
use driftline_local::{DATA_BYTES_MAX, Decoder, Encoder, Frame, Kind, Malformed};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::set_socket_send_buffer_size;

use super::Commons;
use super::account::Calls;
use super::intake::{Intake, Ousted};
use crate::program::Context;
use crate::transfer::INLINE_BYTES_MAX;

/// A client with this much unread is not read from.
const UNSENT_BYTES_PAUSE: usize = 1 << 20;
const ROOM_RETRY: Duration = Duration::from_millis(1);

pub(super) struct Wire {
    socket: Rc<UnixStream>,
    commons: Rc<Commons>,
    account: u64,
    payer: Account,
    intake: Rc<RefCell<Intake>>,
    encoder: Encoder,
    /// The size of the large frame that is being read, once there is room for it.
    admitted_bytes: usize,
    flush_due: bool,
    awaiting_room: bool,
    transfer: Transfer,
}

/// The state that a move is waiting for. That one frame is not counted against the client, since
/// moves are few and end in bounded time. Any other state is thrown away as it comes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Transfer {
    None,
    /// From the client, in answer to the freeze with this number.
    In(u64),
    /// To the client, of this many bytes.
    Out(usize),
}

pub(super) enum Received {
    Frame(Frame),
    /// The state that a move waits for has begun with `first`. The rest comes by `receive_piece`.
    LargeState {
        bytes: usize,
        first: Bytes,
    },
    Ousted(Ousted),
    Drained,
    /// There is more, which is to wait this long.
    Later(Duration),
}

pub(super) enum Trouble {
    /// The client has closed the socket, or died.
    Gone,
    Misbehaved(String),
}

impl Trouble {
    pub fn stalled() -> Self {
        Self::Misbehaved("it stalled while the node was short of room".into())
    }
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
    pub fn new(commons: Rc<Commons>, socket: UnixStream, uid: u32, payer: Account) -> Self {
        // The kernel grants what it can. The more, the fewer turns a large read takes.
        set_socket_send_buffer_size(&socket, UNSENT_BYTES_PAUSE).ok();
        let socket = Rc::new(socket);
        let intake = Rc::<RefCell<Intake>>::default();
        let account =
            commons.accounts.borrow_mut().open(socket.clone(), intake.clone(), uid, payer);
        Self {
            socket,
            commons,
            account,
            payer,
            intake,
            encoder: Encoder::default(),
            admitted_bytes: 0,
            flush_due: false,
            awaiting_room: false,
            transfer: Transfer::None,
        }
    }

    pub fn watch(&self, cx: &mut Context) -> io::Result<()> {
        cx.watch(&self.socket)?;
        cx.watch_for(&self.socket, false)
    }

    pub fn set_transfer(&mut self, transfer: Transfer) {
        self.transfer = transfer;
        self.discard_unwanted_state();
        self.settle(0);
    }

    pub fn send(&mut self, cx: &mut Context, kind: Kind, numbers: &[u64], data: &[Bytes]) {
        self.encoder.push(kind, numbers, data);
        self.settle(0);
        if !std::mem::replace(&mut self.flush_due, true) {
            cx.flush_later();
        }
    }

    pub fn bound_replies(&self, calls: &Calls) {
        self.commons.accounts.borrow_mut().bound_replies(self.account, calls);
    }

    /// Begins a frame whose data follows by `send_piece`.
    pub fn send_head(&mut self, cx: &mut Context, kind: Kind, data_bytes: usize) {
        let mut head = Vec::new();
        driftline_local::head(kind, &[], data_bytes, &mut head);
        self.send_piece(cx, head.into());
    }

    pub fn send_piece(&mut self, cx: &mut Context, piece: Bytes) {
        self.encoder.push_piece(piece);
        self.flush(cx);
    }

    /// The last frame. It is lost on a client that is far behind, which sees the socket close.
    pub fn send_last(&mut self, kind: Kind, data: Bytes) {
        self.encoder.push(kind, &[], &[data]);
    }

    /// A client that cannot be written to has gone, and reading finds that out in its turn, after
    /// the calls that it made before it went.
    pub fn flush(&mut self, cx: &mut Context) {
        self.flush_due = false;
        let before = self.encoder.unsent_bytes();
        if self.encoder.flush(&self.socket).is_err() {
            self.encoder = Encoder::default();
            // If the kernel was only short of memory, later replies must not follow the gap.
            self.socket.shutdown(std::net::Shutdown::Write).ok();
        }
        let full = self.encoder.unsent_bytes() > 0;
        if full != self.awaiting_room && cx.watch_for(&self.socket, full).is_ok() {
            self.awaiting_room = full;
        }
        self.settle(before - self.encoder.unsent_bytes());
    }

    pub fn peer_pid(&self) -> Option<u32> {
        crate::unix::peer_pid(&*self.socket)
    }

    /// Whether the client has taken all that it was sent.
    pub fn is_read(&self) -> bool {
        self.encoder.unsent_bytes() == 0
            && crate::sys::unacknowledged_bytes(&*self.socket).is_ok_and(|bytes| bytes == 0)
    }

    pub fn is_awaiting_room(&self) -> bool {
        self.awaiting_room
    }

    pub fn is_behind(&self) -> bool {
        self.encoder.unsent_bytes() > UNSENT_BYTES_PAUSE
    }

    /// Takes what it reads off `allowed`.
    pub fn receive(&mut self, allowed: &mut usize) -> Result<Received, Trouble> {
        if self.commons.accounts.borrow().is_evicted(self.account) {
            return Err(Trouble::stalled());
        }
        let max = DATA_BYTES_MAX.max(self.commons.accounts.borrow().state_bytes_max(self.payer));
        let before = *allowed;
        let received = loop {
            if let Some(ousted) = self.intake.borrow_mut().ousted.take() {
                break Received::Ousted(ousted);
            }
            if let Some(frame) = self.decoder().take(max)? {
                break Received::Frame(frame);
            }
            self.discard_unwanted_state();
            let begun = self.decoder().begun().map(|(kind, _, bytes)| (kind, bytes));
            let wanted = match begun {
                Some((Kind::State, bytes)) if bytes > INLINE_BYTES_MAX => {
                    break Received::LargeState { bytes, first: self.decoder().discard_begun() };
                }
                Some((Kind::State, ..)) => 0,
                Some((.., size)) if size > DATA_BYTES_MAX => {
                    return Err(Malformed::TooLarge { size, max: DATA_BYTES_MAX }.into());
                }
                _ => self.decoder().reserved_bytes(),
            };
            if wanted > self.admitted_bytes {
                if !self.commons.accounts.borrow_mut().has_room(self.payer, wanted)
                    && !self.has_hung_up()
                {
                    break Received::Later(ROOM_RETRY);
                }
                self.admitted_bytes = wanted;
            }
            if *allowed == 0 {
                break Received::Later(Duration::ZERO);
            }
            match self.decoder().fill(&self.socket) {
                Ok(0) => break Received::Drained,
                Ok(count) => *allowed = allowed.saturating_sub(count),
                Err(_) => return Err(Trouble::Gone),
            }
        };
        if matches!(received, Received::Frame(_) | Received::Ousted(_)) {
            self.admitted_bytes = 0;
        }
        self.settle(before - *allowed);
        Ok(received)
    }

    /// More of a large state, which is none if the socket is drained. What is never asked for is skipped.
    pub fn receive_piece(&mut self, most: usize) -> Result<Bytes, Trouble> {
        self.decoder().read_discarded(&self.socket, most).map_err(|_| Trouble::Gone)
    }

    /// Such a client needs no room: all that it will ever send is in the socket, and its end is behind that.
    fn has_hung_up(&self) -> bool {
        poll(&mut [PollFd::new(&*self.socket, PollFlags::RDHUP)], Some(&Timespec::default()))
            == Ok(1)
    }

    fn discard_unwanted_state(&mut self) {
        let is_unwanted = self.decoder().begun().is_some_and(|(kind, numbers, _)| {
            kind == Kind::State
                && !matches!(*numbers, [freeze] if self.transfer == Transfer::In(freeze))
        });
        if is_unwanted {
            self.decoder().discard_begun();
            self.admitted_bytes = 0;
        }
    }

    fn decoder(&self) -> RefMut<'_, Decoder> {
        RefMut::map(self.intake.borrow_mut(), |it| &mut it.decoder)
    }

    fn settle(&mut self, moved: usize) {
        if self.intake.borrow().ousted.is_some() {
            self.admitted_bytes = 0;
        }
        let state_bytes = if let Transfer::Out(bytes) = self.transfer { bytes } else { 0 };
        let replies = self.encoder.unsent_bytes().saturating_sub(state_bytes);
        self.commons.accounts.borrow_mut().hold(self.account, self.admitted_bytes, replies, moved);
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
