//! Starts, expires and completes the calls of one process.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::resolved::Resolved;
use super::standstills::Standstills;
use crate::budget::{Account, Held};
use crate::call::*;
use crate::context::{Caller, Context, Parting};
use crate::driver::Effect;
use crate::endpoints::Endpoints;
use crate::id::{InboxId, ListenerId, ProcessId, ReferenceId};
use crate::ledger::Ledger;
use crate::limits::{CALLS_MAX, PARCEL_BYTES, PARCELS_MAX, PARKED_MAX, WRITE_BYTES_MAX};
use crate::marks::Mark;
use crate::process_record::{Description, Exit, Hold, Parked, Pending, Process, Task, can_expire};
use crate::reference::Reference;
use crate::stream::{Grant, Item, Lent, Parcel, Want};
use crate::time::Time;
use crate::timing::READINESS_PATIENCE;

/// One process, with all that its calls can touch.
pub(super) struct Calls<'a> {
    pub id: ProcessId,
    pub process: &'a mut Process,
    pub shared: &'a mut Shared,
    pub endpoints: &'a mut Endpoints,
    pub cx: &'a mut Context,
}

/// What the calls of all processes have in common.
#[derive(Default)]
pub(super) struct Shared {
    pub deadlines: BTreeSet<(Time, Caller)>,
    /// Openings that are to be looked at again, and when.
    pub retries: BTreeMap<Caller, Time>,
    pub resolved: Resolved,
    pub standstills: Standstills,
    pub newborn: Vec<(ProcessId, Process)>,
}

/// How a call stands once it has been started.
pub(super) enum Started {
    Replied(Reply),
    Pending(Task),
}

impl Calls<'_> {
    /// `made` is earlier than now for a call that was parked.
    pub fn make(&mut self, call: Call, made: Time) {
        if self.process.must_park(&call.request) && self.process.parked.len() < PARKED_MAX {
            return self.process.parked.push(Parked { call, made });
        }
        let Call { id, request, timeout } = call;
        let timeout = timeout.filter(|_| can_expire(&request));
        match self.start(id, request, timeout.is_some()) {
            Err(error) => self.deliver(id, Err(error)),
            Ok(Started::Replied(reply)) => self.deliver(id, Ok(reply)),
            Ok(Started::Pending(mut task)) => {
                if let Task::Opening(opening) = &mut task {
                    opening.started = made;
                }
                let deadline = timeout.map(|timeout| (made + timeout, timeout.is_zero()));
                self.process.calls.insert(id, Pending { task, deadline, expiry: None });
                self.process.note_wait(id);
                self.pursue(id);
                self.arm(id);
            }
        }
    }

    /// Sees to a call's deadline.
    pub fn arm(&mut self, call: CallId) {
        if let Some((deadline, _)) =
            self.process.calls.get(call).and_then(|pending| pending.deadline)
        {
            self.shared.deadlines.insert((deadline, self.caller(call)));
        }
    }

    /// Does for a call whatever can be done now.
    pub fn pursue(&mut self, call: CallId) {
        let Some(pending) = self.process.calls.get(call) else { return };
        match &pending.task {
            Task::Transfer(_) | Task::Closing { remaining: 1.., .. } => {}
            Task::Closing { error, .. } => {
                let result = error.clone().map_or(Ok(Reply::Done), |error| Err(*error));
                self.complete(call, result);
            }
            &Task::Duplicating(descriptor) if self.awaits_verdict(descriptor) => {
                self.take_back(call, descriptor, CallError::ArbiterUnavailable)
            }
            &Task::Duplicating(descriptor) if self.finds_no_standby(descriptor) => {
                self.take_back(call, descriptor, CallError::NoSecondNode)
            }
            &Task::Duplicating(descriptor) => {
                if self.is_seated(descriptor) && !self.refuse_if_denied(call, descriptor) {
                    self.complete(call, self.opened(descriptor).map(Reply::Opened));
                }
            }
            Task::Wait(interests) => {
                let (mut ready, mut is_cut_off) = (Vec::new(), false);
                for &(descriptor, interest) in interests {
                    let Some(description) = self.process.descriptors.get(descriptor) else {
                        return self.complete(call, Err(CallError::Cancelled));
                    };
                    let is_unsure = interest == Interest::Loss
                        && self.endpoints.halves(description).any(Reference::only_presumes_a_loss);
                    is_cut_off |= is_unsure;
                    let polled = if is_unsure { Interest::ConfirmedLoss } else { interest };
                    if self.endpoints.poll(self.cx, self.id, description, polled) {
                        ready.push((descriptor, interest));
                    }
                }
                if !ready.is_empty() {
                    self.complete(call, Ok(Reply::Ready(ready)));
                } else if is_cut_off {
                    self.complete(call, Err(CallError::CutOff));
                } else if let Some(error) = pending.expiry.clone() {
                    let asks = |id| {
                        self.endpoints.references.get(id).is_some_and(Reference::asks_for_poll)
                    };
                    if !self.polled_references(call).into_iter().any(asks)
                        && !self.polls_an_asking_listener(call)
                    {
                        self.complete(call, Err(*error));
                    }
                }
            }
            &Task::Accept(_, listener) => match pending.expiry.clone() {
                // A thaw may have made a new claim before the end of the last was heard.
                Some(_)
                    if !self.endpoints.listeners.withdraw_accept(listener, self.caller(call)) => {}
                Some(error) => self.complete(call, Err(*error)),
                None if self.process.hold != Hold::Free => {}
                None => {
                    let waits = pending.deadline.is_none();
                    self.endpoints.listeners.accept(self.cx, listener, self.caller(call), waits)
                }
            },
            Task::Opening(_) => self.pursue_opening(call),
        }
    }

    pub fn on_stirred(&mut self) {
        self.stir(self.calls_where(Task::waits));
    }

    fn stir(&mut self, calls: impl IntoIterator<Item = CallId>) {
        for call in calls {
            self.cx.mark(Mark::WaitStirred);
            self.pursue(call);
        }
    }

    /// The same, if only these references have changed.
    pub fn on_changed(&mut self, references: &[ReferenceId]) {
        let process = &mut *self.process;
        process.index_waits();
        let Some(mut waiters) = process.waiters.take_if(|_| !references.is_empty()) else {
            return self.on_stirred();
        };
        let is_waiting = |call| process.calls.get(call).is_some_and(|it| it.task.waits());
        let calls = waiters.of(references, is_waiting);
        process.waiters = Some(waiters);
        self.stir(calls);
    }

    pub fn expire(&mut self, call: CallId, error: CallError) {
        let parked = &mut self.process.parked;
        if let Some(at) = parked
            .iter()
            .position(|parked| parked.call.id == call && can_expire(&parked.call.request))
        {
            // A parked write cannot be taken from among others without leaving a gap.
            parked[at].call.timeout = Some(std::time::Duration::ZERO);
            return;
        }
        let caller = self.caller(call);
        let Some(pending) = self.process.calls.get_mut(call) else { return };
        match pending.task {
            Task::Transfer(id) => {
                self.endpoints
                    .references
                    .update(self.cx, id, |reference, cx| reference.expire(cx, call, error));
            }
            Task::Accept(_, listener)
                if !self.endpoints.listeners.withdraw_accept(listener, caller) =>
            {
                pending.expiry.get_or_insert(Box::new(error));
            }
            Task::Wait(_) if error == CallError::WouldBlock && pending.expiry.is_none() => {
                pending.expiry = Some(Box::new(error));
                pending.deadline = Some((self.cx.now + READINESS_PATIENCE, true));
                self.end_poll(call);
            }
            Task::Accept(..) | Task::Wait(_) => self.complete(call, Err(error)),
            Task::Opening(_) => self.expire_opening(call, error),
            Task::Closing { .. } | Task::Duplicating(_) => {}
        }
    }

    /// A wait with no time must not call an inbox empty that has not said so. Only the first one asks.
    fn end_poll(&mut self, call: CallId) {
        let mut has_asked = self.polls_an_asking_listener(call);
        for id in self.polled_references(call) {
            has_asked |= self.endpoints.references.update(self.cx, id, Reference::ask_for_poll)
                == Some(true);
        }
        if has_asked { self.arm(call) } else { self.complete(call, Err(CallError::WouldBlock)) }
    }

    fn polls_an_asking_listener(&self, call: CallId) -> bool {
        self.polled(call, Interest::Readable).any(|it| matches!(it, Description::Listener(it) if self.endpoints.listeners.is_asking(it.id)))
    }

    fn polled(&self, call: CallId, interest: Interest) -> impl Iterator<Item = &Description> {
        let interests = match self.process.calls.get(call) {
            Some(Pending { task: Task::Wait(interests), .. }) => &interests[..],
            _ => &[],
        };
        let polled = interests.iter().filter(move |it| it.1 == interest);
        polled.filter_map(|it| self.process.descriptors.get(it.0))
    }

    /// Those that may have to ask their inboxes. See `Interest::Broken` for the writers.
    fn polled_references(&self, call: CallId) -> Vec<ReferenceId> {
        let readers = self.polled(call, Interest::Readable).map(|it| it.half(Direction::Read));
        let ended = self
            .polled(call, Interest::Broken)
            .filter(|it| self.endpoints.halves(it).any(Reference::is_read_to_end));
        readers.chain(ended.map(|it| it.half(Direction::Write))).flatten().collect()
    }

    /// Ends the process's shares of a listener whose name has gone to another.
    pub fn displace(&mut self, id: ListenerId) {
        for description in self.process.descriptors.values_mut() {
            if let Description::Listener(listener) = description
                && listener.id == id
            {
                self.endpoints.listeners.unshare(self.cx, listener, Parting::ForGood);
                listener.displaced = true;
            }
        }
        for accept in self.calls_where(|task| matches!(task, &Task::Accept(_, on) if on == id)) {
            self.expire(accept, CallError::Lost);
        }
        self.on_stirred();
    }

    /// A reference has done its part.
    pub fn on_done(&mut self, call: CallId, result: Result<Reply, CallError>) {
        match self.process.calls.get_mut(call).map(|pending| &mut pending.task) {
            Some(Task::Closing { remaining, error }) => {
                *remaining = remaining.saturating_sub(1);
                *error = error.take().or(result.err().map(Box::new));
                self.pursue(call);
            }
            _ => self.complete(call, result),
        }
    }

    pub fn on_read(&mut self, call: CallId, grant: Grant) {
        let Grant { chunks, parcels, is_message, withholds_parcels, .. } = grant;
        if withholds_parcels {
            return self.complete(call, Ok(Reply::Withheld { chunks, is_message }));
        }
        let mut passed = Vec::new();
        for parcel in parcels {
            let description =
                self.endpoints.unpack(self.cx, parcel, self.inbox_of(call), self.owner());
            passed.push(self.open(description));
        }
        self.complete(call, Ok(Reply::Data { chunks, passed: passed.clone(), is_message }));
        passed.iter().for_each(|opened| self.close_if_exiting(opened.descriptor));
    }

    pub fn complete(&mut self, call: CallId, result: Result<Reply, CallError>) {
        let Some(pending) = self.process.calls.remove(call) else { return };
        if let Task::Opening(_) = pending.task {
            self.shared.retries.remove(&self.caller(call));
        }
        if let Some((deadline, _)) = pending.deadline {
            self.shared.deadlines.remove(&(deadline, self.caller(call)));
        }
        match &mut self.process.exit {
            Some(exit) if exit.call == call => exit.error = result.err(),
            _ => self.deliver(call, result),
        }
    }

    pub fn deliver(&mut self, call: CallId, result: Result<Reply, CallError>) {
        if self.process.is_frozen() {
            self.process.mailbox.push((call, result));
        } else {
            self.cx.effects.push(Effect::Complete { process: self.id, call, result });
        }
    }

    pub fn open(&mut self, description: Description) -> Opened {
        let descriptor = self.process.add(description);
        self.opened(descriptor).expect("it has just been added")
    }

    pub fn opened(&self, descriptor: Descriptor) -> Result<Opened, CallError> {
        Ok(self.endpoints.opened(descriptor, self.process.description(descriptor)?))
    }

    pub fn is_seated(&self, descriptor: Descriptor) -> bool {
        let description = self.process.descriptors.get(descriptor);
        description
            .is_none_or(|found| self.endpoints.halves(found).all(|half| half.tether.is_seated()))
    }

    /// For a call that was to give `descriptor`. Says whether that has been denied a seat.
    pub fn refuse_if_denied(&mut self, call: CallId, descriptor: Descriptor) -> bool {
        let denial = |found| self.endpoints.halves(found).find_map(|half| half.tether.denial());
        let denial = self.process.descriptors.get(descriptor).and_then(denial);
        denial.inspect(|denial| self.take_back(call, descriptor, denial.error(self.cx))).is_some()
    }

    /// Closes the descriptor that a call was to give, and fails that call.
    fn take_back(&mut self, call: CallId, descriptor: Descriptor, error: CallError) {
        if let Some(description) = self.process.descriptors.remove(descriptor) {
            self.release(&description, None);
            self.complete(call, Err(error));
        }
    }

    /// Whether a duplicate has yet to be seated by a stream that waits for a verdict.
    fn awaits_verdict(&self, duplicate: Descriptor) -> bool {
        let is_stalled = |stream| self.endpoints.references.is_stalled_for(self.id, stream);
        let halves = self.process.descriptors.get(duplicate).map(|it| self.endpoints.halves(it));
        halves.into_iter().flatten().any(|it| it.tether.is_unborn() && is_stalled(it.tether.inbox))
    }

    fn finds_no_standby(&self, duplicate: Descriptor) -> bool {
        let halves = self.process.descriptors.get(duplicate).map(|it| self.endpoints.halves(it));
        let mut unborn = halves.into_iter().flatten().filter(|it| it.tether.is_unborn());
        unborn.any(|it| self.endpoints.inboxes.finds_no_standby(self.cx, it.tether.inbox))
    }

    pub fn owner(&self) -> (ProcessId, Account) {
        (self.id, self.process.account)
    }

    pub fn caller(&self, call: CallId) -> Caller {
        Caller { process: self.id, call }
    }

    /// The inbox that a read or a write is made on.
    fn inbox_of(&self, call: CallId) -> Option<InboxId> {
        let Task::Transfer(id) = self.process.calls.get(call)?.task else { return None };
        Some(self.endpoints.references.get(id)?.tether.inbox)
    }

    fn calls_where(&self, chosen: impl Fn(&Task) -> bool) -> Vec<CallId> {
        self.process
            .calls
            .iter()
            .filter(|(_, pending)| chosen(&pending.task))
            .map(|(call, _)| call)
            .collect()
    }

    /// Closes what a descriptor stood for. Returns how many references will report to `call`.
    pub fn release(&mut self, description: &Description, call: Option<CallId>) -> u32 {
        if let Some(listener) = description.listener() {
            self.endpoints.listeners.unshare(self.cx, listener, Parting::ForGood);
            self.cx.budget.record(self.process.account, Held::references(1), Held::NOTHING);
        }
        description.halves().map(|id| self.close_reference(id, call)).sum()
    }

    /// An accept or a read whose claim was open at the exit may still bring a descriptor.
    pub fn close_if_exiting(&mut self, descriptor: Descriptor) {
        let Some(Exit { call, error }) = self.process.exit.as_deref().cloned() else { return };
        let Some(late) = self.process.descriptors.remove(descriptor) else { return };
        let more = self.release(&late, Some(call));
        if let Some(Pending { task: Task::Closing { remaining, .. }, .. }) =
            self.process.calls.get_mut(call)
        {
            *remaining += more;
        } else {
            let task = Task::Closing { remaining: more, error: error.map(Box::new) };
            self.process.calls.insert(call, Pending { task, deadline: None, expiry: None });
            self.pursue(call);
        }
    }

    fn start(
        &mut self,
        call: CallId,
        request: Request,
        is_timed: bool,
    ) -> Result<Started, CallError> {
        if self.process.is_exiting() {
            return Err(CallError::NoSuchProcess);
        }
        if self.process.calls.get(call).is_some() {
            return Err(CallError::Invalid(format!("call {} is already in progress", call.0)));
        }
        let (refusal, read) = (self.refusal(&request), (call, is_timed));
        match request {
            Request::Write { to, data, pass, chained } => {
                self.write(call, to, data, &pass, chained, refusal)
            }
            _ if let Some(refusal) = refusal => Err(refusal),
            Request::Pipe => Ok(self.pipe()),
            Request::SocketPair(framing) => Ok(self.socket_pair(framing)),
            Request::Duplicate(descriptor) => {
                let original = self.process.description(descriptor)?;
                let duplicate = self.endpoints.duplicate(self.cx, self.process.account, original);
                Ok(Started::Pending(Task::Duplicating(self.process.add(duplicate))))
            }
            Request::Spawn { give } => self.spawn(&give),
            Request::Read { max: 0, .. }
            | Request::Borrow { max: 0, .. }
            | Request::BorrowBytes { max: 0, .. }
            | Request::ReadAt { max: 0, .. } => {
                Err(CallError::Invalid("a read must ask for a byte at least".into()))
            }
            Request::Read { from, max } => self.read(read, from, Want::Read { max, loan: None }),
            Request::Borrow { from, max } => {
                self.read(read, from, Want::Read { max, loan: Some(Lent::BytesAndEnds) })
            }
            Request::BorrowBytes { from, max } => {
                self.read(read, from, Want::Read { max, loan: Some(Lent::Bytes) })
            }
            Request::Redeem(from) => self.read(read, from, Want::Redeem),
            Request::ReadAt { from, offset, max, is_patient } => {
                self.read(read, from, Want::Peek { offset, max, is_patient })
            }
            Request::GiveBack { to, bytes } => {
                self.read(read, to, Want::GiveBack { bytes, is_abandoned: false })
            }
            Request::Recover(from) => self.read(read, from, Want::SetAside),
            Request::Shutdown(descriptor, direction) => self.shut_down(call, descriptor, direction),
            Request::HalfClose(descriptor, direction) => {
                let half = self.half(descriptor, direction)?;
                self.endpoints.references.update(self.cx, half, Reference::half_close);
                Ok(Started::Replied(Reply::Done))
            }
            Request::Forfeit(descriptor) => {
                let reader = self.half(descriptor, Direction::Read)?;
                self.endpoints.references.update(self.cx, reader, |reader, _| reader.forfeit());
                self.shut_down(call, descriptor, Direction::Read)
            }
            Request::Close(descriptor) => {
                self.process.description(descriptor)?;
                Ok(self.close(call, &[descriptor]))
            }
            Request::Reserve { to, max } => {
                let writer = self.half(to, Direction::Write)?;
                let room =
                    self.endpoints.references.update(self.cx, writer, |it, cx| it.reserve(cx, max));
                Ok(Started::Replied(Reply::Reserved(room.unwrap_or(0))))
            }
            Request::Status(descriptor) => {
                let description = self.process.description(descriptor)?;
                if self.endpoints.halves(description).any(Reference::only_presumes_a_loss) {
                    return Err(CallError::CutOff);
                }
                Ok(Started::Replied(Reply::Status(self.endpoints.status(self.cx, description))))
            }
            Request::Wait(interests) => {
                interests.iter().try_for_each(|&(descriptor, _)| {
                    self.process.description(descriptor).map(drop)
                })?;
                Ok(Started::Pending(Task::Wait(interests)))
            }
            Request::Accept(descriptor) => {
                let listener = self.process.description(descriptor)?.listener();
                match listener.ok_or(CallError::BadDescriptor(descriptor))? {
                    listener if listener.displaced => Err(CallError::Lost),
                    listener => Ok(Started::Pending(Task::Accept(descriptor, listener.id))),
                }
            }
            Request::Exit => Ok(self.exit(call)),
            Request::OpenFifo { .. }
            | Request::JoinFifo { .. }
            | Request::BindDatagram { .. }
            | Request::Listen { .. }
            | Request::JoinListener { .. }
            | Request::Connect { .. } => self.start_opening(request),
        }
    }

    /// Why there is no room for the call, if there is none.
    fn refusal(&self, request: &Request) -> Option<CallError> {
        let frees = matches!(request, Request::Close(_) | Request::Forfeit(_) | Request::Exit)
            && self.process.parked.is_empty();
        let crowded =
            self.process.calls.len() >= CALLS_MAX || self.process.parked.len() >= PARKED_MAX;
        let listens = matches!(request, Request::Listen { .. } | Request::JoinListener { .. });
        let full = !listens && self.endpoints.references.len() >= self.cx.limits.references_max;
        let makes = references_made(request);
        let full = full || self.cx.budget.is_crowded_out(self.process.account, makes);
        let is_half_closed = |&&it: &&Descriptor| {
            let description = self.process.descriptors.get(it);
            description.is_some_and(|it| self.endpoints.halves(it).any(Reference::is_half_closed))
        };
        if let Some(&descriptor) = copied_by(request).iter().find(is_half_closed) {
            Some(CallError::BadDescriptor(descriptor))
        } else if !self.cx.budget.has_references_for(self.process.account, makes) {
            Some(CallError::OverQuota(self.cx.budget.quota.references))
        } else {
            ((crowded && !frees) || (full && makes > 0) || self.shares_too_much(request))
                .then_some(CallError::Overloaded)
        }
    }

    /// Whether the call would make queues shared that could not be copied again in time.
    fn shares_too_much(&self, request: &Request) -> bool {
        let copied = copied_by(request);
        if copied.is_empty() {
            return false;
        }
        let readers = copied.iter().filter_map(|&it| self.half(it, Direction::Read).ok());
        let inboxes =
            readers.filter_map(|it| Some(self.endpoints.references.get(it)?.tether.inbox));
        let (inboxes, held) = (BTreeSet::from_iter(inboxes), &self.endpoints.inboxes);
        let unshared = inboxes.iter().filter_map(|&inbox| Some(held.travelling(inbox)?.0));
        let (account, passed) = (self.process.account, inboxes.iter().map(|&inbox| (inbox, 0)));
        !self.cx.budget.shared.may_take_queues(account, unshared)
            || matches!(request, Request::Write { .. })
                && !held.may_expose(self.cx, account, passed)
    }

    fn pipe(&mut self) -> Started {
        let inbox = self.cx.mint.inbox(false);
        let ends = [Direction::Read, Direction::Write];
        self.endpoints.inboxes.create(
            self.cx,
            inbox,
            Ledger::new(self.process.account, Framing::Bytes, None),
            &ends.map(|end| (end, self.cx.id)),
        );
        let [reader, writer] = ends.map(|end| {
            let half = self.endpoints.first_reference(self.cx, self.owner(), inbox, end);
            self.open(Description::of([half]))
        });
        Started::Replied(Reply::Pair(reader, writer))
    }

    fn socket_pair(&mut self, framing: Framing) -> Started {
        let [there, back] = [framing; 2].map(|it| self.cx.mint.inbox(it.has_messages()));
        let [one, other] = [(back, there), (there, back)].map(|(reads, writes)| {
            let socket = self.endpoints.socket(self.cx, self.owner(), framing, reads, writes);
            self.open(socket)
        });
        Started::Replied(Reply::Pair(one, other))
    }

    fn spawn(&mut self, give: &[Descriptor]) -> Result<Started, CallError> {
        for (at, &descriptor) in give.iter().enumerate() {
            let description = self.process.description(descriptor)?;
            // A copy that has no seat yet matters only while a call is waiting for it.
            let is_wanted =
                |child| self.endpoints.references.get(child).is_some_and(|it| it.is_open());
            let in_use = self.endpoints.halves(description).any(|half| {
                half.has_calls()
                    || !half.tether.is_seated()
                    || half.tether.children().any(is_wanted)
            });
            let accepting =
                |pending: &Pending| matches!(pending.task, Task::Accept(on, _) if on == descriptor);
            if in_use
                || give[..at].contains(&descriptor)
                || self.process.calls.values().any(accepting)
            {
                return Err(CallError::Busy(descriptor));
            }
        }
        let (id, mut child) = (self.cx.mint.id(), Process::of(self.process.account));
        for description in
            give.iter().filter_map(|&descriptor| self.process.descriptors.remove(descriptor))
        {
            for half in description.halves() {
                self.endpoints
                    .references
                    .update(self.cx, half, |reference, _| reference.owner = Some(id));
            }
            child.add(description);
        }
        self.shared.newborn.push((id, child));
        self.on_stirred();
        Ok(Started::Replied(Reply::Spawned(id)))
    }

    fn half(&self, descriptor: Descriptor, direction: Direction) -> Result<ReferenceId, CallError> {
        let half = self.process.description(descriptor)?.half(direction);
        half.filter(|&id| self.endpoints.references.fetch(id).is_some())
            .ok_or(CallError::BadDescriptor(descriptor))
    }

    fn read(
        &mut self,
        (call, is_timed): (CallId, bool),
        from: Descriptor,
        want: Want,
    ) -> Result<Started, CallError> {
        let reader = self.half(from, Direction::Read)?;
        self.endpoints.references.update(self.cx, reader, |reference, cx| {
            reference.thread = self.process.thread;
            reference.read(cx, call, want, is_timed)
        });
        Ok(Started::Pending(Task::Transfer(reader)))
    }

    fn write(
        &mut self,
        call: CallId,
        to: Descriptor,
        bytes: Bytes,
        pass: &[Descriptor],
        chained: bool,
        refusal: Option<CallError>,
    ) -> Result<Started, CallError> {
        let writer = self.half(to, Direction::Write)?;
        let size = bytes.len() as u64;
        let problem = if bytes.len() > WRITE_BYTES_MAX {
            Some(CallError::TooLarge { size, max: WRITE_BYTES_MAX as u64 })
        } else if pass.len() > PARCELS_MAX {
            Some(CallError::Invalid(format!("a write may pass {PARCELS_MAX} descriptors at most")))
        } else if bytes.is_empty() && !pass.is_empty() {
            Some(CallError::Invalid("descriptors need a byte at least to travel with".into()))
        } else {
            let unknown =
                pass.iter().find_map(|&descriptor| self.process.description(descriptor).err());
            unknown.or(refusal)
        };
        // See `Item::size_to_admit`.
        let passed = pass.iter().filter_map(|&descriptor| self.process.descriptors.get(descriptor));
        let lives =
            |it: &Description| self.endpoints.halves(it).any(|it| it.tether.outcome().is_none());
        let size = size + passed.filter(|it| !lives(it)).count() as u64 * PARCEL_BYTES;
        let outbox = self.endpoints.references.get(writer).and_then(Reference::outbox);
        let account = self.process.account;
        let is_retry = problem.is_none()
            && !chained
            && outbox.is_some_and(|it| it.is_idle_after_a_refusal())
            && !self.cx.budget.may_wait(account, size, size);
        let relief = is_retry.then(|| {
            let thread = self.process.has_threads.then_some(self.process.thread);
            self.shared.standstills.on_retry(
                self.cx,
                self.endpoints,
                (self.id, account),
                thread,
                size,
            )
        });
        let is_relief = relief == Some(Ok(true));
        let problem = problem.or(relief.and_then(Result::err));
        let references = &mut self.endpoints.references;
        references
            .update(self.cx, writer, |it, cx| {
                it.thread = self.process.thread;
                it.admit(cx, size, chained, is_relief, problem)
            })
            .transpose()?;
        let passed = pass.iter().filter_map(|&descriptor| self.process.descriptors.get(descriptor));
        let parcels: Vec<_> =
            passed.map(|description| self.endpoints.pack(self.cx, description, writer)).collect();
        let unborn =
            parcels.iter().flat_map(Parcel::halves).filter(|half| half.ending.is_none()).count()
                as u32;
        let item = Item::Data { bytes, parcels };
        self.endpoints
            .references
            .update(self.cx, writer, |reference, cx| reference.write(cx, call, item, unborn));
        Ok(Started::Pending(Task::Transfer(writer)))
    }

    fn shut_down(
        &mut self,
        call: CallId,
        descriptor: Descriptor,
        direction: Direction,
    ) -> Result<Started, CallError> {
        self.process.index_waits();
        let half = self
            .process
            .descriptors
            .get_mut(descriptor)
            .and_then(|found| found.take_half(direction));
        let half = half.ok_or(CallError::BadDescriptor(descriptor))?;
        let remaining = self.close_reference(half, Some(call));
        self.on_changed(&[half]);
        Ok(Started::Pending(Task::Closing { remaining, error: None }))
    }

    fn close(&mut self, call: CallId, descriptors: &[Descriptor]) -> Started {
        for accept in
            self.calls_where(|task| matches!(task, Task::Accept(on, _) if descriptors.contains(on)))
        {
            self.expire(accept, CallError::Cancelled);
        }
        self.process.index_waits();
        let closed: Vec<_> = descriptors
            .iter()
            .filter_map(|&closed| self.process.descriptors.remove(closed))
            .collect();
        let remaining =
            closed.iter().map(|description| self.release(description, Some(call))).sum();
        match &closed[..] {
            [only] => self.on_changed(&Vec::from_iter(only.halves())),
            _ => self.on_stirred(),
        }
        Started::Pending(Task::Closing { remaining, error: None })
    }

    fn close_reference(&mut self, id: ReferenceId, call: Option<CallId>) -> u32 {
        let abrupt = self.process.is_exiting();
        u32::from(
            self.endpoints
                .references
                .update(self.cx, id, |reference, cx| reference.close(cx, call, abrupt))
                .is_some(),
        )
    }

    fn exit(&mut self, call: CallId) -> Started {
        self.process.exit = Some(Box::new(Exit { call, error: None }));
        for other in self.calls_where(Task::waits) {
            self.abandon_opening(other);
            self.complete(other, Err(CallError::Cancelled));
        }
        self.close(call, &self.process.descriptors.keys())
    }
}

/// The descriptors of which the call makes duplicates.
fn copied_by(request: &Request) -> &[Descriptor] {
    match request {
        Request::Duplicate(descriptor) => std::slice::from_ref(descriptor),
        Request::Write { pass, .. } => pass,
        _ => &[],
    }
}

/// At most.
fn references_made(request: &Request) -> u64 {
    use Request::*;
    match request {
        Write { pass, .. } => 2 * pass.len() as u64,
        SocketPair(_) => 4,
        Pipe | Duplicate(_) | Accept(_) | Connect { .. } => 2,
        OpenFifo { .. }
        | JoinFifo { .. }
        | BindDatagram { .. }
        | Listen { .. }
        | JoinListener { .. } => 1,
        _ => 0,
    }
}
