//! The calls that a process has in progress, and where each reply is to go. All of it moves with the
//! process.
//!
//! A reply that takes something from a stream goes to the descriptor's lane and not to the caller.
//! So a caller can go away at any moment, and the next one finds what it would have had.

mod openings;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::replace;
use std::task::{Poll, Waker, ready};

use bytes::Bytes;
use driftline_local::{Cause, Encoder, Frame, Kind};
use serde::{Deserialize, Serialize};

use self::openings::Opening;
use crate::{Error, Result};

/// How far writes may run ahead of being saved, on one descriptor: twice a node's own window, or
/// enough writes to keep each leg of the journey busy. More would only wait in the node.
const AHEAD_BYTES_MAX: usize = 512 << 10;
const AHEAD_WRITES_MIN: usize = 3;
const AHEAD_WRITES_MAX: usize = 1024;
/// Past so many calls in all, each stream carries one write at a time. A node would refuse more, but a
/// process that is frozen for a move hears no refusal, and is dropped if it goes on.
const CALLS_MAX: usize = 2 * AHEAD_WRITES_MAX;
/// How long to wait before offering again a write that the node had no room for.
pub(crate) const RETRY_MICROS: u64 = 2_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Books {
    calls_made: u64,
    pending: BTreeMap<u64, Purpose>,
    /// Replies that wait for their callers.
    replies: BTreeMap<u64, Result<Reply>>,
    lanes: BTreeMap<u64, Lane>,
    openings: Vec<Opening>,
    exit: Exit,
    pub on_drop: OnDrop,
    /// Under tokio, the descriptors that the program has been given and that are not closed yet.
    #[serde(skip)]
    pub held: BTreeSet<u64>,
    #[serde(skip)]
    wakers: BTreeMap<u64, Waker>,
    /// Why there is no node any more.
    #[serde(skip)]
    pub gone: Option<Error>,
    #[serde(skip)]
    pub outgoing: Encoder,
    /// The thread or task that the node was last told of.
    #[serde(skip)]
    speaker: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub values: Vec<u64>,
    pub data: Bytes,
    /// `values` are new descriptors.
    opens: bool,
    pub is_end: bool,
    /// `data` is a message or the rest of one, or has been recovered.
    is_message: bool,
}

/// How much of a reply's data its taker wants. The rest waits for the next one.
#[derive(Clone, Copy, Hash)]
pub(crate) enum Portion {
    All,
    UpTo(usize),
    MessageOrUpTo(usize),
}

impl Reply {
    fn split_off(&mut self, portion: Portion) -> Option<Self> {
        let max = match portion {
            Portion::All => return None,
            Portion::MessageOrUpTo(_) if self.is_message => return None,
            Portion::UpTo(max) | Portion::MessageOrUpTo(max) => max,
        };
        let data = (self.data.len() > max).then(|| self.data.split_off(max))?;
        Some(Self { data, is_message: self.is_message, ..Self::default() })
    }

    /// Whether it has taken something from a stream, if only an empty message.
    fn has_input(&self) -> bool {
        self.is_message || !self.data.is_empty()
    }

    pub fn of(value: u64) -> Self {
        Self { values: vec![value], ..Self::default() }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Exit {
    #[default]
    NotYet,
    /// It reads and accepts nothing more, and a caller makes the call once the books are settled.
    Begun,
    /// Nobody is left to make the call, so the books do.
    Due,
    Made,
}

/// What becomes of an endpoint that the program drops, if nothing shows that it is failing.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OnDrop {
    Close,
    /// Its output may have been cut short.
    #[default]
    LoseWriters,
    Lose,
}

/// How a descriptor that the program has let go of is to end.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// In good order, after its writes in flight.
    Closed,
    /// As if the process had died.
    Lost,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Purpose {
    /// `delivers`: if the node vanishes, nobody knows whether the call's data arrived.
    Caller {
        delivers: bool,
        /// The descriptor, if the call is a write.
        writes: Option<u64>,
    },
    Nobody,
    /// The opening of a FIFO whose caller has gone away, and the wait for which that is kept.
    Opening,
    OpeningsAlarm,
    /// A write whose caller has gone away.
    Unawaited(u64),
    /// The call that carries out a descriptor's fate, or the pause before it is made again.
    Parting(u64),
    Pause(u64),
    Slot(u64, Slot),
    Ahead(u64),
    Retry(u64),
}

/// The calls of which a descriptor has one in progress at most.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Slot {
    Read,
    Recover,
    Accept,
    Shutdown,
}

#[derive(Default, Serialize, Deserialize)]
struct Lane {
    slots: [Option<Asked>; 4],
    /// Writes that are not yet saved, each with its call unless it is to be sent again.
    ahead: VecDeque<(Bytes, Option<u64>)>,
    ahead_bytes: usize,
    /// How many of `ahead` have no call.
    unsent: usize,
    retrying: bool,
    failure: Option<Error>,
    /// A caller has been given `failure`.
    is_reported: bool,
    /// How many writes ahead there have been, and how many of those have been saved.
    written: u64,
    saved: u64,
    /// The number of the latest that has returned without waiting to be saved.
    returned: u64,
    /// A duplicate has a window of its own. So its writes wait for so many of each of these descriptors'.
    leaders: Vec<(u64, u64)>,
    /// Its latest read was an `AsyncRead`'s, of whose dropping the library hears nothing.
    is_polled: bool,
    fate: Option<Fate>,
    /// The call that carries out its fate has been made.
    parting: bool,
    /// Its reading is being shut down, so no read may begin.
    is_stopping: bool,
    /// Its writing is being shut down, which is why a write is cancelled.
    is_shut: bool,
    /// This node has been told that its writes ahead are its last.
    #[serde(skip)]
    is_close_announced: bool,
    #[serde(skip)]
    wakers: Vec<Waker>,
}

#[derive(Serialize, Deserialize)]
enum Asked {
    Waiting { call: u64, cancelled: bool },
    Answered(Result<Reply>),
}

impl Books {
    /// Tells the node which thread or task is about to make a call, if that is a read or a write.
    pub fn introduce_caller(&mut self, kind: Kind) {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let caller = match tokio::task::try_id() {
            _ if !matches!(kind, Kind::Read | Kind::Write) => return,
            Some(task) => hasher.hash_one((task, true)),
            None => hasher.hash_one((std::thread::current().id(), false)),
        };
        if self.speaker.replace(caller) != Some(caller) {
            self.outgoing.push(Kind::Thread, &[caller], &[]);
        }
    }

    /// Numbers a call whose frame the caller sends.
    pub fn enter(&mut self, kind: Kind, numbers: &[u64]) -> Result<u64> {
        self.check()?;
        // Among writes ahead it would break their chain, and a later one could pass a refused one.
        if kind == Kind::Write && self.has_writes_ahead(numbers[0]) {
            return Err(Error::new(Cause::Overloaded, "other writes are in flight; try again"));
        }
        let delivers = matches!(kind, Kind::Write | Kind::Close | Kind::Exit);
        let writes = (kind == Kind::Write).then(|| numbers[0]);
        Ok(self.number(Purpose::Caller { delivers, writes }))
    }

    pub fn poll_reply(&mut self, call: u64, waker: Option<&Waker>) -> Poll<Result<Reply>> {
        self.replies.remove(&call).map(Poll::Ready).unwrap_or_else(|| {
            self.wakers.extend(waker.map(|waker| (call, waker.clone())));
            Poll::Pending
        })
    }

    /// The caller has gone away. A write goes on; anything else ends as soon as it can.
    pub fn forget(&mut self, call: u64) {
        self.wakers.remove(&call);
        if let Some(reply) = self.replies.remove(&call) {
            return self.discard(reply, Fate::Closed);
        }
        let Some(purpose) = self.pending.get_mut(&call) else { return };
        if let Purpose::Caller { delivers, writes } = *purpose {
            *purpose = writes.map_or(Purpose::Nobody, Purpose::Unawaited);
            if !delivers {
                self.outgoing.push(Kind::Cancel, &[call], &[]);
            }
        }
    }

    /// Makes the call unless it is in progress or answered, and takes up to `max` bytes of its reply.
    pub fn poll_slot(
        &mut self,
        slot: Slot,
        numbers: &[u64],
        portion: Portion,
        waker: Option<&Waker>,
    ) -> Poll<Result<Reply>> {
        let descriptor = numbers[0];
        let asked = &mut self.lane(descriptor).slots[slot as usize];
        match asked.take() {
            Some(Asked::Answered(Ok(mut reply))) => {
                *asked = reply.split_off(portion).map(|rest| Asked::Answered(Ok(rest)));
                return Poll::Ready(Ok(reply));
            }
            Some(Asked::Answered(result)) => return Poll::Ready(result),
            Some(waiting) => *asked = Some(waiting),
            None => {
                self.check()?;
                if slot.takes() && self.exit != Exit::NotYet {
                    return Poll::Ready(Err(Error::new(
                        Cause::Cancelled,
                        "the process is exiting",
                    )));
                }
                if Slot::INPUTS.contains(&slot) && self.lane(descriptor).is_stopping {
                    return Poll::Ready(Err(Error::new(Cause::Cancelled, "reading was shut down")));
                }
                let kind = [Kind::Read, Kind::Recover, Kind::Accept, Kind::Shutdown][slot as usize];
                self.introduce_caller(kind);
                let call = self.make(kind, numbers, &[], Purpose::Slot(descriptor, slot));
                let waiting = Asked::Waiting { call, cancelled: false };
                self.lane(descriptor).slots[slot as usize] = Some(waiting);
            }
        }
        self.lane(descriptor).wait(waker)
    }

    /// Asks that the call end now, so that it takes nothing that another sharer could have.
    pub fn cancel_slot(&mut self, descriptor: u64, slot: Slot) {
        let Some(lane) = self.lanes.get_mut(&descriptor) else { return };
        match &mut lane.slots[slot as usize] {
            Some(Asked::Waiting { call, cancelled: cancelled @ false }) => {
                *cancelled = true;
                self.outgoing.push(Kind::Cancel, &[*call], &[]);
            }
            asked => {
                drop(asked.take_if(|it| matches!(it, Asked::Answered(Err(e)) if e.is_expiry())))
            }
        }
    }

    /// Cancels the call, and says whether a reply is left to be taken.
    pub fn poll_settled(
        &mut self,
        descriptor: u64,
        slot: Slot,
        waker: Option<&Waker>,
    ) -> Poll<bool> {
        self.cancel_slot(descriptor, slot);
        let Some(lane) = self.lanes.get_mut(&descriptor) else { return Poll::Ready(false) };
        match &lane.slots[slot as usize] {
            Some(Asked::Waiting { .. }) => lane.wait(waker),
            asked => Poll::Ready(asked.is_some()),
        }
    }

    /// Ends the descriptor's read and recovery, and lets no other begin. Says whether bytes are left to be taken.
    pub fn poll_last_read(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<bool> {
        self.lane(descriptor).is_stopping = true;
        self.poll_holds_input(descriptor, waker)
    }

    /// Cancels the descriptor's read and recovery, and says whether either has taken something.
    pub fn poll_holds_input(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<bool> {
        // One may wait behind the other, so both are cancelled first.
        if Slot::INPUTS.map(|it| self.poll_settled(descriptor, it, waker)).contains(&Poll::Pending)
        {
            return Poll::Pending;
        }
        let has_input = |lane: &Lane, slot: Slot| matches!(&lane.slots[slot as usize], Some(Asked::Answered(Ok(it))) if it.has_input());
        let lane = self.lanes.get(&descriptor);
        Poll::Ready(lane.is_some_and(|lane| Slot::INPUTS.iter().any(|&it| has_input(lane, it))))
    }

    /// As `poll_last_read`, for a read whose caller is there to take the reply.
    pub fn refuse_reads(&mut self, descriptor: u64) {
        self.lane(descriptor).is_stopping = true;
        self.cancel_slot(descriptor, Slot::Read);
    }

    /// Before a shutdown, which fails the writes that other threads are blocked in, as a socket's does.
    pub fn break_writes_off(&mut self, descriptor: u64) {
        for (&call, purpose) in &self.pending {
            if matches!(purpose, &Purpose::Caller { writes, .. } if writes == Some(descriptor)) {
                self.lanes.entry(descriptor).or_default().is_shut = true;
                self.outgoing.push(Kind::Cancel, &[call], &[]);
            }
        }
    }

    pub fn allow_reads(&mut self, descriptor: u64) {
        self.lanes.entry(descriptor).and_modify(|lane| lane.is_stopping = false);
    }

    pub fn is_reading(&self, descriptor: u64, call: u64) -> bool {
        matches!(self.pending.get(&call), Some(&Purpose::Slot(it, Slot::Read)) if it == descriptor)
    }

    /// The read's data has gone straight to its caller.
    pub fn on_diverted(&mut self, descriptor: u64, call: u64) {
        self.pending.remove(&call);
        self.lane(descriptor).slots[Slot::Read as usize] = None;
    }

    /// Sends a write without waiting for it, once there is room.
    pub fn poll_write_ahead(
        &mut self,
        descriptor: u64,
        data: impl FnOnce() -> Bytes,
        waker: Option<&Waker>,
    ) -> Poll<Result<()>> {
        self.poll_send(descriptor, data, waker)
            .map_ok(|write| self.lane(descriptor).returned = write)
    }

    /// The same for a write that is to be awaited, by the number that this gives.
    pub fn poll_send(
        &mut self,
        descriptor: u64,
        data: impl FnOnce() -> Bytes,
        waker: Option<&Waker>,
    ) -> Poll<Result<u64>> {
        self.lane(descriptor).check()?;
        self.check()?;
        ready!(self.poll_leaders(descriptor, waker));
        let is_crowded = self.pending.len() >= CALLS_MAX;
        let lane = self.lane(descriptor);
        let writes_max = match lane.ahead_bytes {
            _ if is_crowded => 1,
            ..AHEAD_BYTES_MAX => AHEAD_WRITES_MAX,
            _ => AHEAD_WRITES_MIN,
        };
        if lane.ahead.len() >= writes_max || lane.unsent > 0 {
            return lane.wait(waker);
        }
        let (data, chained) = (data(), !lane.ahead.is_empty());
        self.introduce_caller(Kind::Write);
        let call = self.write(descriptor, &data, chained);
        let lane = self.lane(descriptor);
        lane.ahead_bytes += data.len();
        lane.written += 1;
        lane.ahead.push_back((data, Some(call)));
        Poll::Ready(Ok(lane.written))
    }

    /// Puts the writes of a new duplicate behind all that its original's would follow.
    pub fn follow(&mut self, duplicate: u64, original: u64) {
        let Some(lane) = self.lanes.get(&original) else { return };
        let leaders = lane.leaders.iter().copied().chain([(original, lane.returned)]);
        self.lane(duplicate).leaders = leaders.filter(|&it| self.is_owed(it)).collect();
    }

    /// Whether one of the descriptor's first so many writes may yet be delivered.
    fn is_owed(&self, (descriptor, count): (u64, u64)) -> bool {
        self.lanes.get(&descriptor).is_some_and(|it| !it.ahead.is_empty() && it.saved < count)
    }

    fn leader_of(&self, descriptor: u64) -> Option<u64> {
        Some(self.lanes.get(&descriptor)?.leaders.iter().find(|&&it| self.is_owed(it))?.0)
    }

    fn poll_leaders(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<()> {
        self.leader_of(descriptor).map_or(Poll::Ready(()), |it| self.lane(it).wait(waker))
    }

    /// Waits for all that a write on the descriptor must follow.
    pub fn poll_turn(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<Result<()>> {
        ready!(self.poll_leaders(descriptor, waker));
        self.poll_flush(descriptor, waker)
    }

    pub fn is_behind_writes(&self, descriptor: u64) -> bool {
        self.has_writes_ahead(descriptor) || self.leader_of(descriptor).is_some()
    }

    /// Ends a read that nobody awaits.
    pub fn poll_may_share(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<Result<()>> {
        match self.lanes.get(&descriptor) {
            Some(lane) if lane.is_polled => {
                self.poll_holds_input(descriptor, waker).map(|_| Ok(()))
            }
            _ => Poll::Ready(Ok(())),
        }
    }

    /// The same for a sharer in another process, which could not come by what that read has taken.
    /// Nothing could hold its writes back either, so this waits for those that have returned.
    pub fn poll_may_pass(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<Result<()>> {
        ready!(self.poll_leaders(descriptor, waker));
        if self.lanes.get(&descriptor).is_some_and(|it| self.is_owed((descriptor, it.returned))) {
            return self.lane(descriptor).wait(waker);
        }
        ready!(self.poll_may_share(descriptor, waker))?;
        let is_polled = self.lanes.get(&descriptor).is_some_and(|lane| lane.is_polled);
        let is_busy = is_polled && ready!(self.poll_holds_input(descriptor, waker));
        Poll::Ready(if is_busy { Err(Error::untaken()) } else { Ok(()) })
    }

    pub fn set_polled(&mut self, descriptor: u64, is_polled: bool) {
        self.lane(descriptor).is_polled = is_polled;
    }

    /// How the write with this number has ended, whatever becomes of later ones. If it was refused
    /// and is the only one that was, its maker now knows of the gap, so the stream may go on.
    pub fn poll_sent(
        &mut self,
        descriptor: u64,
        write: u64,
        waker: Option<&Waker>,
    ) -> Poll<Result<()>> {
        let Some(lane) = self.lanes.get_mut(&descriptor) else {
            let message = "the process has exited; the write may have been delivered";
            return Poll::Ready(Err(Error::new(Cause::Unknown, message)));
        };
        // Writes are chained, so those that are saved are always the first ones.
        if lane.saved >= write {
            return Poll::Ready(Ok(()));
        }
        if !lane.ahead.is_empty() {
            return lane.wait(waker);
        }
        if lane.is_cut_short() && (lane.written, lane.saved + 1) == (write, write) {
            (lane.is_reported, lane.written) = (false, lane.saved);
            return Poll::Ready(lane.failure.take().map_or(Ok(()), Err));
        }
        Poll::Ready(lane.check())
    }

    pub fn poll_flush(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<Result<()>> {
        match self.lanes.get_mut(&descriptor) {
            Some(lane) if !lane.ahead.is_empty() => lane.wait(waker),
            lane => Poll::Ready(lane.map_or(Ok(()), |lane| lane.check())),
        }
    }

    /// As `poll_flush`, before the descriptor's writing is closed.
    pub fn poll_last_flush(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<Result<()>> {
        self.announce_close(descriptor);
        self.poll_flush(descriptor, waker)
    }

    /// The close itself has to wait for the writes ahead, since a refused one must be sent again.
    fn announce_close(&mut self, descriptor: u64) {
        if self.has_writes_ahead(descriptor)
            && self.gone.is_none()
            && !replace(&mut self.lane(descriptor).is_close_announced, true)
        {
            self.outgoing.push(Kind::Closing, &[descriptor], &[]);
        }
    }

    /// Sees the descriptor to its end, with no further help from the program.
    pub fn part_with(&mut self, descriptor: u64, fate: Fate) {
        self.held.remove(&descriptor);
        self.lane(descriptor).fate.get_or_insert(fate);
        self.part(descriptor);
    }

    pub fn poll_parted(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<()> {
        self.lanes.get_mut(&descriptor).map_or(Poll::Ready(()), |lane| lane.wait(waker))
    }

    /// The descriptor is no longer this process's.
    pub fn strike(&mut self, descriptor: u64) {
        self.held.remove(&descriptor);
        let Some(mut lane) = self.lanes.remove(&descriptor) else { return };
        lane.wake();
        for (at, asked) in lane.slots.into_iter().enumerate() {
            if let Some(Asked::Answered(reply)) = asked {
                self.discard(reply, untaken(at == Slot::Accept as usize));
            }
        }
    }

    /// Ends the descriptor's read and recovery. If that leaves bytes that nobody will take, other sharers are told.
    pub fn poll_forsaken(&mut self, descriptor: u64, waker: Option<&Waker>) -> Poll<()> {
        ready!(self.poll_holds_input(descriptor, waker));
        Slot::INPUTS.into_iter().for_each(|slot| self.forsake_answer(descriptor, slot));
        Poll::Ready(())
    }

    /// The descriptors with writes ahead whose outcome no caller has heard.
    pub fn writing_ahead(&self) -> Vec<u64> {
        let is_untold = |it: &Lane| it.failure.is_some() && !it.is_reported && it.fate.is_none();
        self.lanes
            .iter()
            .filter(|(_, it)| !it.ahead.is_empty() || is_untold(it))
            .map(|(&at, _)| at)
            .collect()
    }

    pub fn begin_exit(&mut self) {
        if self.exit == Exit::NotYet {
            self.exit = Exit::Begun;
        }
        self.give_openings_up(|_| true);
        for descriptor in Vec::from_iter(self.lanes.keys().copied()) {
            self.lose_if_cut_short(descriptor);
            self.announce_close(descriptor);
            for slot in [Slot::Read, Slot::Recover, Slot::Accept] {
                self.cancel_slot(descriptor, slot);
                self.forsake_answer(descriptor, slot);
            }
        }
    }

    /// Waits until it would be no lie to close all that is left in good order.
    pub fn poll_may_exit(&mut self, waker: Option<&Waker>) -> Poll<()> {
        let Some(call) = self.call_before_exit() else { return Poll::Ready(()) };
        self.wakers.extend(waker.map(|waker| (call, waker.clone())));
        Poll::Pending
    }

    /// Exits as soon as it may, with nobody to wait for the answer.
    pub fn exit_unattended(&mut self) {
        self.begin_exit();
        self.exit = Exit::Due;
        self.exit_if_due();
    }

    pub fn is_exit_due(&self) -> bool {
        self.exit == Exit::Due && self.gone.is_none()
    }

    /// Whether to hang up now would lose a stream that the program has let go of in good order.
    pub fn is_closing(&self) -> bool {
        self.lanes.values().any(|lane| lane.fate == Some(Fate::Closed))
    }

    /// Whether a task awaits the reply to a call that no later task could take up.
    pub fn has_callers(&self) -> bool {
        !self.replies.is_empty()
            || self.pending.values().any(|it| matches!(it, Purpose::Caller { .. }))
    }

    fn has_writes_ahead(&self, descriptor: u64) -> bool {
        self.lanes.get(&descriptor).is_some_and(|lane| !lane.ahead.is_empty())
    }

    pub fn check(&self) -> Result<()> {
        self.gone.clone().map_or(Ok(()), Err)
    }

    pub fn on_reply(&mut self, Frame { kind, mut numbers, data }: Frame) {
        if numbers.is_empty() {
            return;
        }
        let call = numbers.remove(0);
        let result = if kind == Kind::Failed {
            let cause = numbers.first().and_then(|&number| Cause::from_number(number));
            Err(Error::new(cause.unwrap_or(Cause::Invalid), String::from_utf8_lossy(&data)))
        } else {
            let opens = matches!(kind, Kind::Opened | Kind::Data | Kind::Message);
            let (is_end, is_message) =
                (kind == Kind::End, matches!(kind, Kind::Message | Kind::SetAside));
            Ok(Reply { values: numbers, data, opens, is_end, is_message })
        };
        self.deliver(call, result);
    }

    /// Fails every call, now and from now on.
    pub fn on_gone(&mut self, reason: &str) {
        let gone = self.gone.get_or_insert(Error::new(Cause::Disconnected, reason)).clone();
        let unknown =
            Error::new(Cause::Unknown, format!("{gone}; the write may have been delivered"));
        self.outgoing = Encoder::default();
        while let Some((&call, purpose)) = self.pending.first_key_value() {
            let delivers =
                matches!(purpose, Purpose::Caller { delivers: true, .. } | Purpose::Ahead(_));
            self.deliver(call, Err(if delivers { unknown.clone() } else { gone.clone() }));
        }
    }

    fn deliver(&mut self, call: u64, result: Result<Reply>) {
        self.wakers.remove(&call).into_iter().for_each(Waker::wake);
        self.route(call, result);
        self.exit_if_due();
    }

    fn route(&mut self, call: u64, result: Result<Reply>) {
        match self.pending.remove(&call) {
            Some(Purpose::Caller { writes, .. }) => {
                let is_shut =
                    writes.and_then(|it| self.lanes.get(&it)).is_some_and(|it| it.is_shut);
                let result = result.map_err(|error| match error.cause() {
                    Cause::Cancelled if is_shut => {
                        Error::new(Cause::BrokenPipe, "the endpoint is shut down for writing")
                    }
                    _ => error,
                });
                self.replies.insert(call, result);
            }
            Some(Purpose::Slot(descriptor, slot)) => {
                let Some(lane) = self.lanes.get_mut(&descriptor) else {
                    return self.discard(result, untaken(slot == Slot::Accept));
                };
                if slot.takes() && (self.exit != Exit::NotYet || lane.fate.is_some()) {
                    lane.slots[slot as usize] = None;
                    lane.wake();
                    self.forsake(descriptor, slot, result);
                    return self.part(descriptor);
                }
                let asked = &mut lane.slots[slot as usize];
                let withdrawn = matches!(asked, Some(Asked::Waiting { cancelled: true, .. }))
                    && result.as_ref().is_err_and(Error::is_expiry);
                *asked = (!withdrawn).then_some(Asked::Answered(result));
                lane.wake();
            }
            Some(Purpose::Ahead(descriptor)) if self.lanes.contains_key(&descriptor) => {
                let refused = self.lane(descriptor).on_write_ended(call, result.err());
                self.advance(descriptor, refused);
                if self.exit != Exit::NotYet {
                    self.lose_if_cut_short(descriptor);
                }
                self.part(descriptor);
            }
            Some(Purpose::Retry(descriptor)) if self.lanes.contains_key(&descriptor) => {
                self.lane(descriptor).retrying = false;
                self.advance(descriptor, false);
                self.part(descriptor);
            }
            // Only an idle descriptor can be abandoned, and a cancelled call takes a while to end.
            Some(Purpose::Parting(descriptor))
                if result
                    .as_ref()
                    .is_err_and(|it| matches!(it.cause(), Cause::Busy | Cause::Overloaded)) =>
            {
                self.make(Kind::Wait, &[RETRY_MICROS], &[], Purpose::Pause(descriptor));
            }
            Some(Purpose::Opening) => self.on_opened(call, result),
            Some(Purpose::OpeningsAlarm) => self.give_openings_up(|alarm| alarm == call),
            Some(Purpose::Parting(descriptor)) => self.strike(descriptor),
            Some(Purpose::Pause(descriptor)) => {
                self.lanes.entry(descriptor).and_modify(|lane| lane.parting = false);
                self.part(descriptor);
            }
            Some(
                Purpose::Nobody | Purpose::Unawaited(_) | Purpose::Ahead(_) | Purpose::Retry(_),
            )
            | None => self.discard(result, Fate::Closed),
        }
    }

    /// Makes the call that carries out the descriptor's fate, if it has one and the time has come.
    fn part(&mut self, descriptor: u64) {
        let Some(lane) = self.lanes.get_mut(&descriptor).filter(|it| !it.parting) else { return };
        if lane.is_cut_short() && lane.fate.is_some() {
            lane.fate = Some(Fate::Lost);
        }
        let kind = match lane.fate {
            None => return,
            Some(_) if self.gone.is_some() => return self.strike(descriptor),
            Some(Fate::Closed) if !lane.ahead.is_empty() => return self.announce_close(descriptor),
            Some(Fate::Closed) => Kind::Close,
            Some(Fate::Lost) => Kind::Abandon,
        };
        if self.poll_forsaken(descriptor, None).is_pending() {
            return;
        }
        self.lane(descriptor).parting = true;
        if kind == Kind::Abandon {
            for (&call, _) in self.pending.iter().filter(|(_, it)| it.is_on(descriptor)) {
                self.outgoing.push(Kind::Cancel, &[call], &[]);
            }
        }
        self.make(kind, &[descriptor], &[], Purpose::Parting(descriptor));
    }

    /// The exit would close it as if it were whole.
    fn lose_if_cut_short(&mut self, descriptor: u64) {
        if self.lanes.get(&descriptor).is_some_and(Lane::is_cut_short) {
            self.part_with(descriptor, Fate::Lost);
        }
    }

    fn forsake_answer(&mut self, descriptor: u64, slot: Slot) {
        let Some(lane) = self.lanes.get_mut(&descriptor) else { return };
        let answered = lane.slots[slot as usize].take_if(|it| matches!(it, Asked::Answered(_)));
        if let Some(Asked::Answered(reply)) = answered {
            self.forsake(descriptor, slot, reply);
        }
    }

    /// Gives up a reply that the program will never see.
    fn forsake(&mut self, descriptor: u64, slot: Slot, reply: Result<Reply>) {
        if self.gone.is_none() && reply.as_ref().is_ok_and(Reply::has_input) {
            self.make(Kind::Forfeit, &[descriptor], &[], Purpose::Nobody);
        }
        let is_lost = self.lanes.get(&descriptor).is_some_and(|it| it.fate == Some(Fate::Lost));
        self.discard(reply, untaken(is_lost || slot == Slot::Accept));
    }

    /// A call that has to end first: a write ahead, a read, an accept, an opening, or a part of losing a descriptor.
    fn call_before_exit(&self) -> Option<u64> {
        let is_lost = |it| self.lanes.get(it).is_some_and(|lane| lane.fate == Some(Fate::Lost));
        let holds_up = |purpose| match purpose {
            &Purpose::Ahead(_) | &Purpose::Retry(_) | &Purpose::Opening => true,
            &Purpose::Slot(_, slot) => slot.takes(),
            Purpose::Parting(descriptor) | Purpose::Pause(descriptor) => is_lost(descriptor),
            _ => false,
        };
        self.pending.iter().find(|(_, purpose)| holds_up(*purpose)).map(|(&call, _)| call)
    }

    fn exit_if_due(&mut self) {
        if self.is_exit_due() && self.call_before_exit().is_none() {
            self.exit = Exit::Made;
            self.make(Kind::Exit, &[], &[], Purpose::Nobody);
        }
    }

    /// Once every write in flight has ended, those that were refused go again, one at a time.
    fn advance(&mut self, descriptor: u64, refused: bool) {
        let gone = self.gone.clone();
        let lane = self.lane(descriptor);
        lane.wake();
        if lane.unsent == 0 || lane.unsent < lane.ahead.len() || lane.retrying {
            return;
        }
        lane.failure = lane.failure.take().or(gone);
        if lane.failure.is_some() || lane.fate == Some(Fate::Lost) {
            (lane.ahead, lane.ahead_bytes, lane.unsent) = Default::default();
        } else if refused {
            lane.retrying = true;
            self.make(Kind::Wait, &[RETRY_MICROS], &[], Purpose::Retry(descriptor));
        } else {
            lane.unsent -= 1;
            let data = lane.ahead[0].0.clone();
            self.lane(descriptor).ahead[0].1 = Some(self.write(descriptor, &data, false));
        }
    }

    fn write(&mut self, descriptor: u64, data: &Bytes, chained: bool) -> u64 {
        let numbers = [descriptor, u64::MAX, chained.into()];
        self.make(Kind::Write, &numbers, std::slice::from_ref(data), Purpose::Ahead(descriptor))
    }

    fn discard(&mut self, reply: Result<Reply>, fate: Fate) {
        for descriptor in reply.into_iter().filter(|it| it.opens).flat_map(|it| it.values) {
            self.part_with(descriptor, fate);
        }
    }

    fn make(&mut self, kind: Kind, numbers: &[u64], data: &[Bytes], purpose: Purpose) -> u64 {
        self.outgoing.push(kind, numbers, data);
        self.number(purpose)
    }

    fn number(&mut self, purpose: Purpose) -> u64 {
        self.pending.insert(self.calls_made, purpose);
        self.calls_made += 1;
        self.calls_made - 1
    }

    fn lane(&mut self, descriptor: u64) -> &mut Lane {
        self.lanes.entry(descriptor).or_default()
    }
}

impl Slot {
    /// Those that take bytes from a stream.
    const INPUTS: [Self; 2] = [Self::Read, Self::Recover];

    /// Whether its reply may be something that another sharer could have had.
    fn takes(self) -> bool {
        matches!(self, Self::Read | Self::Recover | Self::Accept)
    }
}

impl Purpose {
    /// Whether the call keeps the descriptor busy.
    fn is_on(self, descriptor: u64) -> bool {
        match self {
            Self::Caller { writes, .. } => writes == Some(descriptor),
            Self::Unawaited(on) | Self::Ahead(on) | Self::Slot(on, _) => on == descriptor,
            Self::Opening | Self::OpeningsAlarm => false,
            Self::Nobody | Self::Retry(_) | Self::Parting(_) | Self::Pause(_) => false,
        }
    }
}

impl Lane {
    /// Says whether the write is to be sent again.
    fn on_write_ended(&mut self, call: u64, error: Option<Error>) -> bool {
        let Some(at) = self.ahead.iter().position(|write| write.1 == Some(call)) else {
            return false;
        };
        if error.as_ref().is_some_and(Error::is_for_lack_of_room) {
            self.ahead[at].1 = None;
            self.unsent += 1;
            return true;
        }
        self.ahead_bytes -= self.ahead.remove(at).map_or(0, |write| write.0.len());
        self.saved += u64::from(error.is_none());
        if error.as_ref().is_some_and(Error::is_unknown) || self.failure.is_none() {
            self.failure = error;
        }
        false
    }

    /// A write that had returned was refused afterwards, so the reader must not get a clean end.
    fn is_cut_short(&self) -> bool {
        self.failure.as_ref().is_some_and(Error::leaves_the_stream_open)
    }

    /// A failure is final, for a later write would leave a gap. So a cause that says to try again is
    /// given only once.
    fn check(&mut self) -> Result<()> {
        let Some(failure) = self.failure.clone() else { return Ok(()) };
        if replace(&mut self.is_reported, true) && failure.cause() == Cause::ArbiterUnavailable {
            let message = "an earlier write was refused, so the stream cannot go on without a gap";
            return Err(Error::new(Cause::Lost, message));
        }
        Err(failure)
    }

    fn wait<T>(&mut self, waker: Option<&Waker>) -> Poll<T> {
        let new = waker.filter(|waker| !self.wakers.iter().any(|known| known.will_wake(waker)));
        self.wakers.extend(new.cloned());
        Poll::Pending
    }

    fn wake(&mut self) {
        self.wakers.drain(..).for_each(Waker::wake);
    }
}

/// A connection that was accepted for nobody is reset, so that its maker does not take it as served. So
/// is an end that was passed to a stream which is lost.
fn untaken(is_lost: bool) -> Fate {
    if is_lost { Fate::Lost } else { Fate::Closed }
}
