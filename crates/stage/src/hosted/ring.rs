//! The blocks that stdio has left for this node in a ring, and the writes that wait there, on their way into standard output's stream.
//!
//! The ring takes only what the stream has reserved room for. So emptying it never waits for a reader, and whatever
//! must come after its blocks can simply wait. All back-pressure is on real writes, which know of signals and `EAGAIN`.
//! One batch is in flight at a time, and the next is whatever has been committed when that is saved.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Interest, Reply, Request};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::fuse::{Barrier, Caller, Fuse};
use super::ring_memory::RingMemory;
use super::turn::Turn;
use super::watch::Watch;
use super::write::is_withdrawal;
use crate::protocol::copying::{Fate, Label};
use crate::protocol::leash::Cause;
use crate::supervisor::preload::layout::ring::BYTES;

/// Its place among the plan's ports.
pub(super) const STDOUT: usize = 1;
/// A batch costs the stream at most so much more than its bytes.
const OVERHEAD_BYTES: u64 = 256;
/// One part in this many of the reserved room is kept for those costs, and the credit is renewed once batches have cost as much.
const RENEWAL_SHARE: u64 = 16;
/// More is kept for the batches that are committed before a renewal shows.
const SLACK_BYTES: u64 = 8 * OVERHEAD_BYTES;

/// Each count is of all the bytes that have ever come this way.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ring {
    taken: u64,
    saved: u64,
    /// What comes before the contents of `memory`.
    backlog: Vec<u8>,
    batch: Option<(CallId, Bytes)>,
    /// The client's answer to each of these is still to come. Each has the counts at its start and at its end.
    uncopied: VecDeque<(Label, u64, u64)>,
    /// Why the client's descriptor has refused blocks, until a call of the program has failed for that.
    error: Option<u8>,
    /// The same, until the job has seen how the program ends.
    pub refusal: Option<u8>,
    /// So much was saved, and then refused there.
    pub refused_bytes: u64,
    /// Blocks were dropped, since the stream is broken.
    has_dropped: bool,
    /// A `Reserve`, with how much had been sent before it, unless a real write has come since.
    reserving: Option<(CallId, Option<u64>)>,
    has_reserved: bool,
    ample: Watch,
    #[serde(skip)]
    live: Live,
}

/// What stays behind in a move.
#[derive(Default)]
struct Live {
    /// It is kept until all its blocks are done, since a process in a sandbox learns of that only from its head.
    memory: Option<RingMemory>,
    next: Option<RingMemory>,
    /// `taken` may grow to this.
    credit: Option<u64>,
    /// The stream may have more room than `credit` says.
    is_credit_old: bool,
    /// What batches may yet cost before it counts as old.
    cost_left: u64,
    /// `ample` has ended since the last real write.
    is_ample: bool,
    /// Each waits until so much of standard output's ring is done. The first `answer_barriers` sets that count.
    barriers: Vec<(Caller, Barrier, Option<u64>)>,
    /// No ring is attached from the start of a move until that is called off.
    is_moving: bool,
    /// When the last batch was sent and its size, if a write waits for that.
    awaited: Option<(Instant, usize)>,
}

impl Ring {
    /// So much is where a real write would have put it before it returned.
    pub fn done(&self) -> u64 {
        self.uncopied.front().map_or(self.saved, |it| it.1.min(self.saved))
    }

    pub fn is_done(&self) -> bool {
        self.done() == self.taken
    }

    /// Takes note of all that is committed.
    pub fn look(&mut self) -> u64 {
        self.take(|it| it.look());
        self.taken
    }

    fn take(&mut self, count: impl FnOnce(&mut RingMemory) -> Option<u64>) {
        self.taken = self.taken.max(self.live.memory.as_mut().and_then(count).unwrap_or(0));
    }

    /// It displaces any other, once that is empty.
    pub fn on_offered(&mut self, file: &OwnedFd, owner: i32) {
        if !self.live.is_moving && self.refused_bytes == 0 {
            self.detach();
            self.live.next = RingMemory::map(file, owner);
        }
    }

    pub fn detach(&mut self) {
        self.take(|it| it.close(true));
        (self.live.next, self.live.credit) = (None, None);
    }

    pub fn set_moving(&mut self, is_moving: bool) {
        self.live.is_moving = is_moving;
        if is_moving {
            self.detach();
            self.live.memory.iter_mut().for_each(|it| it.collect(self.taken, &mut self.backlog));
        }
    }

    /// A real write to this stream has come, or has been sent. It may use up the reserved room.
    pub fn on_write(&mut self) {
        self.take(|it| it.close(false));
        (self.live.credit, self.live.is_credit_old, self.live.is_ample) = (None, true, false);
        self.reserving.iter_mut().for_each(|it| it.1 = None);
    }

    /// Whether a real block is to wait until the reader has made room for many. Otherwise a slow reader would have every
    /// block go by a round trip.
    pub fn awaits_room(&mut self, turn: &mut Turn, to: Descriptor) -> bool {
        let waits = self.is_attached() && !self.live.is_ample;
        if waits {
            self.ample.start(turn, to, &[Interest::Ample]);
        }
        waits
    }

    fn is_attached(&self) -> bool {
        self.live.memory.as_ref().is_some_and(|it| !it.is_detached)
    }

    /// Says once when a write that waited here was sent, and its size.
    pub fn take_ended_write(&mut self) -> Option<(Instant, usize)> {
        self.live.awaited.take_if(|_| self.batch.is_none())
    }

    pub fn take_error(&mut self) -> Option<u8> {
        self.error.take()
    }

    pub fn on_barrier(&mut self, caller: Caller, kind: Barrier) {
        // It has probably exited, and the room that is reserved for it can go to others.
        if kind == Barrier::Close
            && self
                .live
                .memory
                .as_ref()
                .is_some_and(|it| it.owner == caller.thread && !it.is_detached)
        {
            self.detach();
        }
        self.live.barriers.push((caller, kind, None));
    }

    /// A close waits on, since it is also how a killed process waits.
    pub fn on_interrupt(&mut self, turn: &Turn, fuse: &Fuse, request: u64) -> io::Result<()> {
        let is_it = |it: &mut (Caller, _, _)| it.0.request == request && it.1 != Barrier::Close;
        for (caller, kind, _) in self.live.barriers.extract_if(.., is_it) {
            match kind {
                Barrier::Flush => fuse.fail(request, Errno::INTR),
                Barrier::Sync | Barrier::Close => turn.fail(STDOUT, caller, Cause::Move, 0)?,
            }
        }
        Ok(())
    }

    pub fn on_broken(&mut self) {
        self.detach();
        // A batch in flight may yet turn out to have been saved.
        self.has_dropped |= !self.uncopied.is_empty() || self.batch.is_none() && !self.is_done();
        self.uncopied.clear();
        if self.batch.is_none() {
            (self.backlog, self.saved) = (Vec::new(), self.taken);
        }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.batch.as_ref().is_some_and(|it| it.0 == call)
            || self.reserving.is_some_and(|it| it.0 == call)
            || self.ample.awaits(call)
    }

    /// Returns how many bytes have been saved, or why the stream has ended.
    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<usize, CallError> {
        if self.ample.completed(call) {
            self.live.is_ample = true;
            return Ok(0);
        }
        if let Some((_, sent)) = self.reserving.take_if(|it| it.0 == call) {
            let room = if let Ok(Reply::Reserved(room)) = result { room.into() } else { 0 };
            self.live.cost_left = room / RENEWAL_SHARE;
            let credit = sent.map(|it| it + room.saturating_sub(self.live.cost_left + SLACK_BYTES));
            self.live.credit = credit.or(self.live.credit);
            return Ok(0);
        }
        let Some((_, data)) = self.batch.take() else { return Ok(0) };
        if let Ok(Reply::Saved { .. }) = result {
            self.saved += data.len() as u64;
            self.live.cost_left =
                self.live.cost_left.saturating_sub(data.len() as u64 + OVERHEAD_BYTES);
            // Stdio's blocks come without a pause, and need all the room that there is.
            self.live.is_credit_old |= self.live.cost_left == 0 || self.live.awaited.is_none();
            return Ok(data.len());
        }
        self.uncopied.pop_back();
        self.backlog = [&data[..], &self.backlog].concat();
        self.detach();
        match result {
            Err(error) if !is_withdrawal(&error) => Err(error),
            _ => Ok(0),
        }
    }

    pub fn on_fate(&mut self, label: Label, fate: Fate) {
        if !matches!(fate, Fate::Copied | Fate::Failed { .. }) {
            return;
        }
        while let Some((its, start, end)) = self.uncopied.pop_front_if(|it| it.0 <= label) {
            if let (Fate::Failed { copied_bytes, error }, true) = (fate, its == label) {
                self.refused_bytes += end.saturating_sub(start).saturating_sub(copied_bytes.into());
                (self.error, self.refusal) = (Some(error), Some(error));
                self.detach();
            }
        }
    }

    /// `may_open` says that no other call on this stream is under way.
    pub fn pump(
        &mut self,
        turn: &mut Turn,
        to: Descriptor,
        label: &mut Option<Label>,
        may_open: bool,
    ) {
        self.take(|it| if may_open { it.look() } else { it.close(false) });
        self.send_or_await(turn, to, label);
        let (done, has_failed) = (self.done(), self.has_dropped || self.refused_bytes > 0);
        self.live.memory.iter().for_each(|it| it.show(done, has_failed));
        if !self.is_attached() && self.is_done() {
            self.live.memory = self.live.next.take();
            self.live.memory.iter_mut().for_each(|it| it.attach(self.taken));
            self.live.is_credit_old = true;
        }
        if turn.may_call && self.reserving.is_none() {
            self.reserve(turn, to);
        }
        if let (Some(memory), Some(credit), true) =
            (&mut self.live.memory, self.live.credit, may_open)
        {
            memory.open_up_to(credit);
            // It may have been attached in this turn, and nothing else would make the node look again.
            self.send_or_await(turn, to, label);
        }
    }

    fn send_or_await(&mut self, turn: &mut Turn, to: Descriptor, label: &mut Option<Label>) {
        let may_send = turn.may_call && self.batch.is_none();
        self.live.memory.iter().for_each(|it| it.await_commit(turn.cx, may_send));
        // A commit that came just before that is seen here.
        if may_send && self.look() > self.saved {
            self.send(turn, to, label);
        }
    }

    fn reserve(&mut self, turn: &mut Turn, to: Descriptor) {
        let is_wanted = self.is_attached();
        let is_due = match is_wanted {
            true => std::mem::take(&mut self.live.is_credit_old),
            false => self.has_reserved && self.is_done(),
        };
        if is_due {
            let max = if is_wanted { BYTES as u32 } else { 0 };
            let sent = self.saved + self.batch.as_ref().map_or(0, |it| it.1.len() as u64);
            let call = turn.cx.call(Request::Reserve { to, max });
            (self.reserving, self.has_reserved) =
                (Some((call, is_wanted.then_some(sent))), is_wanted);
        }
    }

    fn send(&mut self, turn: &mut Turn, to: Descriptor, label: &mut Option<Label>) {
        let (size, mut all) = ((self.taken - self.saved) as usize, Vec::new());
        if let Some(label) = label {
            label.ordinal = label.ordinal.saturating_add(1);
            self.uncopied.push_back((*label, self.saved, self.taken));
            all = label.head(size, false);
        }
        let start = all.len();
        all.append(&mut self.backlog);
        if let Some(memory) = &mut self.live.memory {
            memory.await_commit(turn.cx, false);
            self.live.awaited = memory.is_awaited(self.taken).then(|| (Instant::now(), size));
            memory.collect(self.taken, &mut all);
        }
        let data = Bytes::from(all);
        let batch = data.slice(start..);
        let call = turn.cx.call(Request::Write { to, data, pass: Vec::new(), chained: false });
        self.batch = Some((call, batch));
    }

    /// A thread cannot be held inside a close, so a move lets those go. Their blocks travel with the stage.
    /// The counts are those of standard output's ring, whichever output this is.
    pub fn answer_barriers(
        &mut self,
        turn: &Turn,
        fuse: &Fuse,
        (taken, done): (u64, u64),
    ) -> io::Result<()> {
        let is_over = |(caller, kind, end): &mut (Caller, Barrier, Option<u64>)| {
            let is_programs = caller.thread != 0 && Some(caller.thread) != turn.warden;
            *end.get_or_insert(taken) <= done
                || *kind == Barrier::Close && (turn.frozen || !is_programs)
        };
        for (caller, kind, _) in self.live.barriers.extract_if(.., is_over) {
            match kind {
                Barrier::Close | Barrier::Sync => fuse.reply(caller.request, &[]),
                Barrier::Flush if let Some(error) = self.error.take() => {
                    fuse.fail(caller.request, Errno::from_raw_os_error(error.into()))
                }
                Barrier::Flush if self.has_dropped => {
                    turn.fail(STDOUT, caller, Cause::BrokenPipe, 0)?
                }
                Barrier::Flush => fuse.answer_ioctl(caller.request, true),
            }
        }
        Ok(())
    }

    /// Whether its counts add up. One that comes from another node may have anything.
    pub fn is_sound(&self) -> bool {
        let unsaved = self.backlog.len() + self.batch.as_ref().map_or(0, |it| it.1.len());
        self.taken < 1 << 62 && self.taken.checked_sub(self.saved) == Some(unsaved as u64)
    }
}
