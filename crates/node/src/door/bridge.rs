//! One TCP connection joined to one Driftline socket.
//!
//! Each direction holds one chunk, or two of a bulk transfer, so back-pressure passes straight through.
//! Each ends by itself, so half-close does too. The TCP side closes cleanly only if nothing went wrong in
//! either direction: until then, even the death of the node resets it.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use driftline_core::{CallError, CallId, Descriptor, Direction, Interest, Reply, Request, Status};
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};

use super::pool::Seat;
use super::{CHUNK_BYTES_MAX, RETRY, Share};
use crate::program::Context;
use crate::sys;
use crate::tcp::{set_reset_on_close, unless_blocked};

/// Only a door with few connections reads this much at a time, and it has room for a second chunk.
const BULK_BYTES: usize = CHUNK_BYTES_MAX / 2;
/// After a loss, saved bytes still go out, unless the outside takes none for this long. It fits in
/// what the core's deadline leaves of five seconds.
const STALL_AFTER_LOSS_MAX: Duration = Duration::from_millis(300);
/// How often a connection that the inside has half closed asks whether it has closed the rest.
const HALF_CLOSED_GAP: Duration = Duration::from_secs(1);
const HALF_CLOSED_TIMER: u64 = 1;
/// A peer that vanishes in silence must not hold its share for ever.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);

/// Readies a socket from the instant that it is ours.
pub(super) fn prepare(socket: &TcpStream) -> io::Result<()> {
    set_reset_on_close(socket, true)?;
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))
}

pub(super) struct Bridge {
    socket: TcpStream,
    share: Share,
    flow: Flow,
}

/// All of a bridge that can leave its node.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Flow {
    inside: Descriptor,
    inward: Inward,
    /// The chunk after the one that is being written, and its own write unless that was refused.
    ahead: Option<(Bytes, Option<CallId>)>,
    outward: Outward,
    /// Read from the inside, and not yet taken by TCP.
    unsent: VecDeque<Bytes>,
    /// Set once the inside has lost something, so that this must end in a reset.
    pending_reset: Option<PendingReset>,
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
    /// Nobody reads any more, and bytes were turned away.
    Refused,
}

/// From Driftline to TCP.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Outward {
    Idle,
    Reading(CallId),
    Waiting(#[serde(skip, default = "Instant::now")] Instant),
    Ended,
}

#[derive(Clone, Serialize, Deserialize)]
struct PendingReset {
    undelivered: usize,
    #[serde(skip, default = "Instant::now")]
    since: Instant,
}

impl Bridge {
    /// The caller already watches the socket. `outward` and `inward` go first, each its way.
    pub fn start(
        cx: &mut Context,
        (socket, share): (TcpStream, Share),
        inside: Descriptor,
        outward: Option<Bytes>,
        inward: Option<Bytes>,
    ) -> Self {
        cx.call(Request::Wait(vec![(inside, Interest::Loss)]));
        let flow = Flow {
            inside,
            inward: Inward::Idle,
            ahead: None,
            outward: Outward::Idle,
            unsent: outward.into_iter().collect(),
            pending_reset: None,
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

    pub fn pack(&self) -> Option<(Seat, Flow)> {
        (!self.flow.exiting).then(|| (self.share.seat(), self.flow.clone()))
    }

    pub fn into_socket(self) -> OwnedFd {
        self.socket.into()
    }

    pub fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let retry_at = Instant::now() + RETRY;
        if self.flow.outward == Outward::Reading(call) {
            self.flow.outward = match result {
                Ok(Reply::Data { chunks, passed }) => {
                    // Endpoints cannot cross TCP, and their peers must not wait on us.
                    for opened in passed {
                        cx.call(Request::Close(opened.descriptor));
                    }
                    self.flow.unsent.extend(chunks);
                    Outward::Idle
                }
                Ok(Reply::End) => {
                    self.flow.outside_failed = self.socket.shutdown(Shutdown::Write).is_err();
                    cx.set_timer(HALF_CLOSED_TIMER, Instant::now() + HALF_CLOSED_GAP);
                    Outward::Ended
                }
                Err(CallError::Overloaded) => Outward::Waiting(retry_at),
                _ => {
                    self.pending_reset();
                    Outward::Ended
                }
            };
        } else if let Inward::Writing(writing, data) = &self.flow.inward
            && *writing == call
        {
            self.flow.inward = match (result, self.flow.ahead.take()) {
                (Ok(_), None) => Inward::Idle,
                (Ok(_), Some((next, Some(call)))) => Inward::Writing(call, next),
                (Ok(_), Some((next, None))) => Inward::Waiting(next, retry_at),
                // The next was chained to this one, and so is refused too.
                (Err(CallError::Overloaded), next) => {
                    let next = next.map(|(next, _)| next).unwrap_or_default();
                    Inward::Waiting([&data[..], &next].concat().into(), retry_at)
                }
                (Err(CallError::BrokenPipe), _) => Inward::Refused,
                (Err(_), _) => {
                    self.pending_reset();
                    Inward::Refused
                }
            };
        } else if let Some((_, writing)) = &mut self.flow.ahead
            && *writing == Some(call)
        {
            // Writes are saved in order, so this one has failed. If that is final, so will its repeat.
            *writing = None;
        } else if let Ok(Reply::Ready(_)) = result {
            self.pending_reset();
        } else if let Ok(Reply::Status(Status { broken: true, .. })) = result
            && let Inward::Idle = self.flow.inward
            && matches!(sys::unacknowledged_bytes(&self.socket), Ok(0))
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
        if outward_done && matches!(self.flow.inward, Inward::Refused) {
            self.pending_reset();
        }
        if self.flow.pending_reset.is_some() {
            if self.has_delivered_what_it_can(outward_done) {
                return cx.abort();
            }
        } else if outward_done && matches!(self.flow.inward, Inward::Ended) {
            self.flow.exiting = true;
            set_reset_on_close(&self.socket, false).ok();
            cx.call(Request::Exit);
            return;
        }
        let waiting = matches!(self.flow.inward, Inward::Waiting(..))
            || matches!(self.flow.outward, Outward::Waiting(_));
        if waiting || self.flow.pending_reset.is_some() {
            cx.set_timer(0, Instant::now() + RETRY);
        }
    }

    fn pump_outward(&mut self, cx: &mut Context) -> io::Result<()> {
        while !self.flow.unsent.is_empty() {
            let slices: Vec<_> = self.flow.unsent.iter().map(|chunk| IoSlice::new(chunk)).collect();
            let Some(mut count) = unless_blocked(self.socket.write_vectored(&slices))? else {
                return Ok(());
            };
            if let Some(pending_reset) = &mut self.flow.pending_reset {
                pending_reset.since = Instant::now();
            }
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
                self.flow.outward =
                    Outward::Reading(cx.call(Request::Read { from: self.flow.inside, max }));
            }
            Outward::Reading(_) | Outward::Ended => {}
        }
        Ok(())
    }

    /// Fails once the outside has failed, and all that it sent has gone in.
    fn pump_inward(&mut self, cx: &mut Context) -> io::Result<()> {
        let failed = || Err(io::ErrorKind::ConnectionReset.into());
        match &self.flow.inward {
            Inward::Writing(..) => self.write_ahead(cx),
            Inward::Waiting(_, at) if Instant::now() < *at => {}
            Inward::Waiting(data, _) => self.write_inward(cx, data.clone()),
            Inward::Ended | Inward::Refused if self.flow.outside_failed => return failed(),
            Inward::Ended | Inward::Refused if self.socket.take_error()?.is_none() => {}
            // It has closed in good order, and has been sent nothing in vain. Its kernel has merely
            // forgotten the connection, so the inside gets a broken pipe and no loss.
            Inward::Ended
                if self.flow.unsent.is_empty() && sys::unacknowledged_bytes(&self.socket)? == 0 =>
            {
                self.flow.outward = Outward::Ended
            }
            Inward::Ended | Inward::Refused => return failed(),
            Inward::Idle => {
                let mut buffer = [MaybeUninit::uninit(); CHUNK_BYTES_MAX];
                let read = rustix::io::read(&self.socket, &mut buffer[..self.share.chunk_bytes()]);
                match unless_blocked(read.map_err(io::Error::from))? {
                    Some((data, _)) if !data.is_empty() => {
                        self.write_inward(cx, Bytes::copy_from_slice(data));
                        self.write_ahead(cx);
                    }
                    // The failed write took the error, so that this only looks like a clean end.
                    _ if self.flow.outside_failed => return failed(),
                    Some(_) => {
                        cx.call(Request::Shutdown(self.flow.inside, Direction::Write));
                        self.flow.inward = Inward::Ended;
                    }
                    None => {}
                }
            }
        }
        Ok(())
    }

    /// Sends the next chunk while a large one is being saved, so that the two nodes work at once.
    fn write_ahead(&mut self, cx: &mut Context) {
        let is_bulk = matches!(&self.flow.inward, Inward::Writing(_, it) if it.len() >= BULK_BYTES);
        if !is_bulk || self.flow.ahead.is_some() || self.flow.outside_failed {
            return;
        }
        let mut buffer = [MaybeUninit::uninit(); CHUNK_BYTES_MAX];
        match rustix::io::read(&self.socket, &mut buffer[..self.share.chunk_bytes()]) {
            // The end is still there for the next read to find.
            Ok(([], _)) | Err(rustix::io::Errno::AGAIN) => {}
            Ok((data, _)) => {
                let (to, data) = (self.flow.inside, Bytes::copy_from_slice(data));
                let write =
                    Request::Write { to, data: data.clone(), pass: Vec::new(), chained: true };
                self.flow.ahead = Some((data, Some(cx.call(write))));
            }
            Err(_) => self.flow.outside_failed = true,
        }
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

    fn pending_reset(&mut self) {
        self.flow
            .pending_reset
            .get_or_insert(PendingReset { undelivered: 0, since: Instant::now() });
    }

    /// A reset discards what the kernel still holds, so that has to drain first.
    fn has_delivered_what_it_can(&mut self, outward_done: bool) -> bool {
        let undelivered = sys::unacknowledged_bytes(&self.socket).unwrap_or(0);
        let Some(pending_reset) = &mut self.flow.pending_reset else { return false };
        if undelivered != pending_reset.undelivered {
            *pending_reset = PendingReset { undelivered, since: Instant::now() };
        }
        (outward_done && undelivered == 0) || pending_reset.since.elapsed() > STALL_AFTER_LOSS_MAX
    }
}
