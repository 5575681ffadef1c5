//! One TCP connection joined to one Driftline socket.
//!
//! Each direction holds one chunk at most, so back-pressure passes straight through, and each ends
//! by itself, so half-close does too. The TCP side closes cleanly only if nothing went wrong in
//! either direction: until then, even the death of the node resets it.
//!
//! Bytes that the outside has not acknowledged are still owed to it, and a reset would discard them.
//! So a connection ends, well or badly, only once there are none, however slowly the outside reads.
//!
//! An inside that closes on bytes which it has not read resets the outside, as a kernel socket does.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use driftline_arbiter::complain;
use driftline_core::{CallError, CallId, Descriptor, Direction, Interest, Reply, Request, Status};
use driftline_node::program::Context;
use driftline_node::sys;
use driftline_node::tcp::{set_reset_on_close, unless_blocked};
use mio::net::TcpStream;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};

use super::{CHUNK_BYTES_MAX, RETRY, Share};

/// An outside that only ever writes would never hear of the end. So one that has sent more than a
/// socket's buffers hold since it last took a byte, to an inside that reads no more, is reset if it
/// is still sending `STALL_MAX` after that byte. That is within five seconds of a fault.
const DISCARDED_BYTES_MAX: usize = 4 << 20;
const STALL_MAX: Duration = Duration::from_millis(4_500);
/// The kernel does not announce acknowledgements. A stalled outside is looked at this often.
const STALLED_GAP: Duration = Duration::from_millis(200);
/// How often a connection that the inside has half closed asks whether it has closed the rest.
const HALF_CLOSED_GAP: Duration = Duration::from_secs(1);
const HALF_CLOSED_TIMER: u64 = 1;
/// A peer that vanishes in silence must not hold its share for ever.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);

/// Readies a socket from the instant that it is ours.
pub(super) fn prepare(socket: &TcpStream) -> io::Result<()> {
    set_reset_on_close(socket, true)?;
    socket.set_nodelay(true)?;
    // Or a read would pass over an urgent byte in silence.
    SockRef::from(socket).set_out_of_band_inline(true)
}

pub(super) struct Bridge {
    socket: TcpStream,
    pub share: Share,
    flow: Flow,
}

/// All of a bridge that can leave its node.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Flow {
    inside: Descriptor,
    inward: Inward,
    outward: Outward,
    /// Read from the inside, and not yet taken by TCP.
    unsent: VecDeque<Bytes>,
    /// It goes in before the next bytes from TCP, if there ever are any.
    prefix: Bytes,
    /// Bytes were lost or turned away, so that this must end in a reset.
    is_doomed: bool,
    /// The outside refused a write. What it had already sent still goes in.
    outside_failed: bool,
    exiting: bool,
}

/// From TCP to Driftline.
#[derive(Clone, Serialize, Deserialize)]
enum Inward {
    Idle,
    Writing(CallId, Bytes),
    /// The node was at its limit.
    Waiting(Bytes, #[serde(skip, default = "Instant::now")] Instant),
    Ended,
    /// Nobody reads any more. What comes is discarded, since the outside may read only once it has
    /// sent everything.
    Refused(Discarded),
}

/// What the outside has sent in vain since it last took a byte.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Discarded {
    bytes: usize,
    /// How long it had taken nothing, at the last look.
    stalled_for: Duration,
}

/// From Driftline to TCP.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Outward {
    Idle,
    /// After the end, the call is one of those that find out whether the inside has left bytes unread.
    Reading(CallId),
    Waiting(#[serde(skip, default = "Instant::now")] Instant),
    Ended,
}

impl Bridge {
    /// The caller already watches the socket. `outward` and `inward` go first, each its way. `prefix` goes in with the
    /// first bytes from TCP.
    pub fn start(
        cx: &mut Context,
        (socket, share): (TcpStream, Share),
        inside: Descriptor,
        outward: Option<Bytes>,
        inward: Option<Bytes>,
        prefix: Bytes,
    ) -> Self {
        // Not while it waits for a sharer: a client that has sent all and closed would answer with a reset.
        SockRef::from(&socket)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))
            .ok();
        cx.call(Request::Wait(vec![(inside, Interest::Broken)]));
        let flow = Flow {
            inside,
            inward: Inward::Idle,
            outward: Outward::Idle,
            unsent: outward.into_iter().collect(),
            prefix,
            is_doomed: false,
            outside_failed: false,
            exiting: false,
        };
        let mut bridge = Self { socket, share, flow };
        if let Some(data) = inward {
            bridge.write_inward(cx, data);
        }
        bridge.pump(cx);
        bridge
    }

    /// The caller already watches the socket, and goes on to `pump`.
    pub fn resume(cx: &mut Context, (socket, share): (TcpStream, Share), flow: Flow) -> Self {
        if flow.outward == Outward::Ended {
            cx.set_timer(HALF_CLOSED_TIMER, Instant::now() + HALF_CLOSED_GAP);
        }
        Self { socket, share, flow }
    }

    /// None if it is about to end.
    pub fn flow(&self) -> Option<Flow> {
        (!self.flow.exiting).then(|| self.flow.clone())
    }

    pub fn into_socket(self) -> TcpStream {
        self.socket
    }

    pub fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let retry_at = Instant::now() + RETRY;
        let inside = self.flow.inside;
        if let Ok(Reply::Status(Status { is_left_unread: true, .. })) = result
            && matches!(self.flow.inward, Inward::Idle | Inward::Ended)
        {
            self.flow.inward = Inward::Refused(Discarded::default());
        }
        if self.flow.outward == Outward::Reading(call) {
            self.flow.outward = match result {
                Ok(Reply::Data { chunks, passed, .. }) => {
                    // Endpoints cannot cross TCP, and their peers must not wait on us.
                    for opened in passed {
                        cx.call(Request::Close(opened.descriptor));
                    }
                    // A chunk may be the last slice of a large write, all of which it would keep.
                    self.flow
                        .unsent
                        .extend(chunks.iter().map(|chunk| Bytes::copy_from_slice(chunk)));
                    Outward::Idle
                }
                Ok(Reply::End | Reply::Status(Status { asks_if_broken: true, .. }))
                    if !self.flow.is_doomed =>
                {
                    let poll = Request::Wait(vec![(inside, Interest::Broken)]);
                    Outward::Reading(cx.call_within(poll, Some(Duration::ZERO)))
                }
                Ok(Reply::Ready(_)) | Err(CallError::WouldBlock) if !self.flow.is_doomed => {
                    Outward::Reading(cx.call(Request::Status(inside)))
                }
                Ok(Reply::Status(Status { broken: true, .. }))
                    if !matches!(self.flow.inward, Inward::Idle | Inward::Ended) =>
                {
                    self.flow.is_doomed = true;
                    Outward::Ended
                }
                Ok(Reply::End | Reply::Ready(_) | Reply::Status(_))
                    if !matches!(self.flow.inward, Inward::Refused(_)) =>
                {
                    self.flow.outside_failed = self.socket.shutdown(Shutdown::Write).is_err();
                    cx.set_timer(HALF_CLOSED_TIMER, Instant::now() + HALF_CLOSED_GAP);
                    Outward::Ended
                }
                Err(CallError::Overloaded | CallError::ArbiterUnavailable) => {
                    Outward::Waiting(retry_at)
                }
                // Only `doom` cancels a read.
                Err(CallError::Cancelled) => Outward::Idle,
                _ => {
                    self.flow.is_doomed = true;
                    Outward::Ended
                }
            };
        } else if let Inward::Writing(writing, data) = &self.flow.inward
            && *writing == call
        {
            self.flow.inward = match result {
                Ok(_) => Inward::Idle,
                Err(CallError::Overloaded | CallError::ArbiterUnavailable) => {
                    Inward::Waiting(data.clone(), retry_at)
                }
                Err(CallError::BrokenPipe) => Inward::Refused(Discarded::default()),
                Err(_) => {
                    self.doom(cx);
                    Inward::Refused(Discarded::default())
                }
            };
        } else if let Ok(Reply::Ready(_)) = result {
            cx.call(Request::Status(self.flow.inside));
        } else if let Ok(Reply::Status(Status { writing_lost: true, .. })) = result {
            self.doom(cx);
        } else if let Ok(Reply::Status(Status { broken: true, .. })) = result
            && let (Inward::Idle, Outward::Ended) = (&self.flow.inward, &self.flow.outward)
            && self.has_delivered_all()
        {
            // An outside that has everything and never hangs up must not hold its share.
            self.flow.inward = Inward::Ended;
        }
        self.pump(cx);
    }

    pub fn timer(&mut self, cx: &mut Context, key: u64) {
        if key == HALF_CLOSED_TIMER && !self.flow.exiting {
            cx.call(Request::Status(self.flow.inside));
            cx.set_timer(HALF_CLOSED_TIMER, Instant::now() + HALF_CLOSED_GAP);
        }
        self.pump(cx);
    }

    /// Does whatever can be done now.
    pub fn pump(&mut self, cx: &mut Context) {
        if self.flow.exiting {
            return;
        }
        if self.pump_outward(cx).is_err() {
            self.flow.outside_failed = true;
            self.flow.unsent.clear();
            self.flow.outward = Outward::Ended;
            // The writer gets a broken pipe, as it would from TCP itself.
            cx.call(Request::Shutdown(self.flow.inside, Direction::Read));
        }
        if self.pump_inward(cx).is_err() {
            return cx.abort();
        }
        let outward_done = self.flow.outward == Outward::Ended;
        let is_refusing = matches!(self.flow.inward, Inward::Refused(_));
        self.flow.is_doomed |= outward_done && is_refusing;
        let is_over =
            outward_done && (self.flow.is_doomed || matches!(self.flow.inward, Inward::Ended));
        let is_finished = is_over && self.has_delivered_all();
        self.share
            .set_owing(!self.flow.unsent.is_empty() || (outward_done && !self.has_delivered_all()));
        if is_finished && self.flow.is_doomed {
            return cx.abort();
        } else if is_finished {
            self.flow.exiting = true;
            set_reset_on_close(&self.socket, false).ok();
            cx.call(Request::Exit);
            return;
        }
        if matches!(self.flow.inward, Inward::Waiting(..))
            || matches!(self.flow.outward, Outward::Waiting(_))
        {
            cx.set_timer(0, Instant::now() + RETRY);
        } else if is_over || is_refusing {
            cx.set_timer(0, Instant::now() + stalled_for(&self.socket).clamp(RETRY, STALLED_GAP));
        } else if !self.flow.unsent.is_empty() {
            // TCP announces room only once a third of its buffer is free, and the inside would stand still that long.
            cx.set_timer(0, Instant::now() + STALLED_GAP);
        }
    }

    fn pump_outward(&mut self, cx: &mut Context) -> io::Result<()> {
        while !self.flow.unsent.is_empty() {
            let slices: Vec<_> = self.flow.unsent.iter().map(|chunk| IoSlice::new(chunk)).collect();
            let Some(mut count) = unless_blocked(self.socket.write_vectored(&slices))? else {
                return Ok(());
            };
            while let Some(chunk) = self.flow.unsent.pop_front_if(|chunk| chunk.len() <= count) {
                count -= chunk.len();
            }
            if let Some(chunk) = self.flow.unsent.front_mut() {
                chunk.advance(count);
            }
        }
        match self.flow.outward {
            Outward::Waiting(at) if Instant::now() < at => {}
            Outward::Idle | Outward::Waiting(_) => {
                let max = self.share.chunk_bytes() as u32;
                let read = Request::Read { from: self.flow.inside, max };
                let timeout = self.flow.is_doomed.then_some(Duration::ZERO);
                self.flow.outward = Outward::Reading(cx.call_within(read, timeout));
            }
            Outward::Reading(_) | Outward::Ended => {}
        }
        Ok(())
    }

    /// Fails once the outside has failed, and all that it sent has gone in, or if it only sends.
    fn pump_inward(&mut self, cx: &mut Context) -> io::Result<()> {
        let failed = || Err(io::ErrorKind::ConnectionReset.into());
        match &self.flow.inward {
            Inward::Writing(..) => {}
            Inward::Waiting(_, at) if Instant::now() < *at => {}
            Inward::Waiting(data, _) => self.write_inward(cx, data.clone()),
            Inward::Ended | Inward::Refused(_) => {
                if self.flow.outside_failed {
                    return failed();
                } else if let Some(error) = self.socket.take_error()? {
                    let is_done =
                        matches!(self.flow.inward, Inward::Ended) && self.has_delivered_all();
                    let keepalive = SockRef::from(&self.socket).tcp_keepalive_time()?;
                    if !is_done || !is_forgotten(&error, stalled_for(&self.socket), keepalive) {
                        return failed();
                    }
                    // It has closed in good order, and has been sent nothing in vain. Its kernel has
                    // merely forgotten the connection, so the inside gets a broken pipe and no loss.
                    self.flow.outward = Outward::Ended;
                } else if self.discard()? && !self.has_delivered_all() {
                    return failed();
                }
            }
            Inward::Idle => {
                // Only a read that begins at an urgent byte takes it, so one that has bytes waiting is safe.
                let mut watched = [PollFd::new(&self.socket, PollFlags::IN | PollFlags::PRI)];
                rustix::io::retry_on_intr(|| poll(&mut watched, Some(&Timespec::default())))?;
                let ready = watched[0].revents();
                if ready.contains(PollFlags::PRI) && sys::is_at_mark(&self.socket) {
                    complain!("reset a connection, since a door cannot carry its urgent byte");
                    self.doom(cx);
                    self.flow.inward = Inward::Refused(Discarded::default());
                    return Ok(());
                } else if (ready - PollFlags::PRI).is_empty() {
                    return if self.flow.outside_failed { failed() } else { Ok(()) };
                }
                let mut buffer = [MaybeUninit::uninit(); CHUNK_BYTES_MAX];
                let read = rustix::io::read(&self.socket, &mut buffer[..self.share.chunk_bytes()]);
                match unless_blocked(read.map_err(io::Error::from))? {
                    Some((data, _)) if !data.is_empty() => {
                        let prefix = std::mem::take(&mut self.flow.prefix);
                        self.write_inward(cx, [&prefix[..], data].concat().into());
                    }
                    // The failed write took the error, so that this only looks like a clean end.
                    _ if self.flow.outside_failed => return failed(),
                    Some(_) => {
                        // So that it still hears whether the inside reads all.
                        cx.call(Request::HalfClose(self.flow.inside, Direction::Write));
                        self.flow.inward = Inward::Ended;
                    }
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn write_inward(&mut self, cx: &mut Context, data: Bytes) {
        let write = Request::Write {
            to: self.flow.inside,
            data: data.clone(),
            pass: Vec::new(),
            chained: false,
        };
        self.flow.inward = Inward::Writing(cx.call(write), data);
    }

    /// What is saved still goes out, but a writer that lives on is no longer waited for.
    pub fn doom(&mut self, cx: &mut Context) {
        if let (false, Outward::Reading(call)) = (self.flow.is_doomed, &self.flow.outward) {
            cx.cancel(*call);
        }
        self.flow.is_doomed = true;
    }

    fn has_delivered_all(&self) -> bool {
        self.flow.unsent.is_empty() && sys::unacknowledged_bytes(&self.socket).unwrap_or(0) == 0
    }

    /// Drops what nobody reads, and says whether the outside goes on sending that and takes nothing.
    fn discard(&mut self) -> io::Result<bool> {
        let Inward::Refused(discarded) = &mut self.flow.inward else { return Ok(false) };
        let stalled_for = stalled_for(&self.socket);
        if stalled_for < std::mem::replace(&mut discarded.stalled_for, stalled_for) {
            discarded.bytes = 0;
        }
        let count = unless_blocked(sys::discard_received(&self.socket))?.unwrap_or(0);
        discarded.bytes += count;
        Ok(count > 0 && discarded.bytes > DISCARDED_BYTES_MAX && stalled_for > STALL_MAX)
    }
}

/// Whether the error is a reset that may answer a keepalive. An earlier one is the outside's own
/// doing, as when it dies with bytes unread. Any other error means that it cannot be reached.
fn is_forgotten(error: &io::Error, idle: Duration, keepalive: Duration) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe && idle >= keepalive
}

/// How long ago the outside last had room for a byte.
fn stalled_for(socket: &TcpStream) -> Duration {
    Duration::from_millis(sys::tcp_info(socket).tcpi_last_data_sent.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outside_that_answers_no_keepalive_has_not_merely_forgotten_its_connection() {
        let after_a_keepalive = |code| {
            is_forgotten(&io::Error::from_raw_os_error(code), KEEPALIVE_AFTER, KEEPALIVE_AFTER)
        };
        assert!(after_a_keepalive(libc::EPIPE));
        assert!(!after_a_keepalive(libc::ETIMEDOUT) && !after_a_keepalive(libc::EHOSTUNREACH));
    }
}
