//! The processes that run on this node: their descriptors and their calls.

mod calls;
mod deadlocks;
mod opening;
mod resolved;
mod standstills;

use driftline_locality::Table;
use std::mem::take;

use self::calls::{Calls, Shared};
use self::deadlocks::Deadlocks;
use crate::arbiter::{Answer, Binding, Name, QueryId};
use crate::budget::{Account, Held};
use crate::call::{Call, CallError, CallId, Descriptor, Direction, Framing, Reply, Request};
use crate::context::{Caller, Context, KeptOut, Parting};
use crate::driver::Effect;
use crate::endpoints::Endpoints;
use crate::id::{InboxId, ProcessId};
use crate::process_record::{Description, Hold, Parked, Pending, Process, Stage, Task};
use crate::stream::Grant;
use crate::time::Time;
use crate::view::ProcessView;
use crate::wire::Message;

/// The processes of a node, and the endpoints that they hold.
#[derive(Default)]
pub(crate) struct Processes {
    pub endpoints: Endpoints,
    processes: Table<ProcessId, Box<Process>>,
    shared: Shared,
    deadlocks: Deadlocks,
}

impl Processes {
    pub fn len(&self) -> usize {
        self.processes.len()
    }

    pub fn get(&self, id: ProcessId) -> Option<&Process> {
        self.processes.get(&id).map(Box::as_ref)
    }

    /// Begins to load what the message will touch, so that those reads do not wait for each other.
    pub fn prefetch_for(&self, message: &Message) {
        let Endpoints { inboxes, references, .. } = &self.endpoints;
        let (inbox, reference) = match *message {
            // Most inboxes have the one reader that they were made with, and it waits here.
            Message::ToInbox { inbox, .. } => (Some(inbox), inbox.first_reference(Direction::Read)),
            Message::ToReference { to, .. } => (None, to.reference),
            _ => return,
        };
        references.prefetch(reference);
        let holder = inbox.and_then(|inbox| inboxes.fetch(inbox));
        let reference = references.fetch(reference);
        holder.inspect(|it| it.prefetch_parts());
        reference.inspect(|it| it.prefetch_parts());
        reference.and_then(|it| it.owner).inspect(|owner| self.processes.prefetch(owner));
    }

    pub fn start(&mut self, id: ProcessId, account: Account) {
        self.processes.insert(id, Box::new(Process::of(account)));
    }

    pub fn call(&mut self, cx: &mut Context, process: ProcessId, call: Call) {
        if self.processes.contains_key(&process) {
            self.with(cx, process, |calls| calls.make(call, calls.cx.now));
        } else {
            cx.effects.push(Effect::Complete {
                process,
                call: call.id,
                result: Err(CallError::NoSuchProcess),
            });
        }
    }

    pub fn cancel(&mut self, cx: &mut Context, caller: Caller) {
        self.with(cx, caller.process, |calls| calls.expire(caller.call, CallError::Cancelled));
    }

    pub fn note_thread(&mut self, cx: &mut Context, id: ProcessId, thread: u32) {
        self.with(cx, id, |Calls { process, .. }| {
            process.has_threads |= ![0, thread].contains(&process.thread);
            process.thread = thread;
        });
    }

    pub fn note_closing(&mut self, cx: &mut Context, id: ProcessId, descriptor: Descriptor) {
        let description = self.processes.get(&id).and_then(|it| it.descriptors.get(descriptor));
        if let Some(writer) = description.and_then(|it| it.half(Direction::Write)) {
            self.endpoints.references.update(cx, writer, |it, _| it.expect_close());
        }
    }

    pub fn kill(&mut self, cx: &mut Context, id: ProcessId) {
        self.quiet(cx, id);
        self.with(cx, id, |calls| {
            calls.process.calls.keys().into_iter().for_each(|call| opening::withdraw(calls, call))
        });
        let Some(process) = self.take(cx, id) else { return };
        let Endpoints { references, listeners, .. } = &mut self.endpoints;
        for listener in process.descriptors.values().filter_map(Description::listener) {
            listeners.unshare(cx, listener, Parting::ForGood);
        }
        references.disown_all(cx, id);
    }

    pub fn on_done(&mut self, cx: &mut Context, caller: Caller, result: Result<Reply, CallError>) {
        self.with(cx, caller.process, |calls| calls.on_done(caller.call, result));
    }

    pub fn on_read(&mut self, cx: &mut Context, caller: Caller, grant: Grant) {
        self.with(cx, caller.process, |calls| calls.on_read(caller.call, grant));
    }

    pub fn on_stirred(&mut self, cx: &mut Context, process: ProcessId) {
        match cx.stirred.remove(&process).flatten() {
            Some(changed) => self.with(cx, process, |calls| calls.on_changed(&changed)),
            None => self.with(cx, process, |calls| calls.on_stirred()),
        }
    }

    pub fn on_kept_out(&mut self, cx: &mut Context, write: KeptOut) {
        self.deadlocks.on_kept_out(cx, &self.processes, &self.endpoints, write);
    }

    pub fn on_connected(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        framing: Framing,
        [reads, writes]: [InboxId; 2],
        connector: Account,
    ) {
        // A server that has no quota would otherwise hold its users' bytes at nobody's expense.
        let own = self.get(caller.process).map(|it| it.account);
        let account = own.filter(|&own| own != Account::UNLIMITED).unwrap_or(connector);
        let socket = self.endpoints.socket(cx, (caller.process, account), framing, reads, writes);
        if self.get(caller.process).is_none() {
            // The process was killed. The other end is told, as by a reset.
            for half in socket.halves() {
                self.endpoints.references.update(cx, half, |reference, cx| reference.disown(cx));
            }
            return;
        }
        self.with(cx, caller.process, |calls| {
            let task = calls.process.calls.get(caller.call).map(|pending| &pending.task);
            if let Some(Task::Opening(_)) = task {
                return opening::on_granted(calls, caller.call, socket);
            }
            let opened = calls.open(socket);
            calls.complete(caller.call, Ok(Reply::Opened(opened)));
            calls.close_if_exiting(opened.descriptor);
        });
    }

    pub fn on_declined(&mut self, cx: &mut Context, writes: InboxId) {
        let writer = writes.first_reference(Direction::Write);
        if let Some(owner) = self.endpoints.references.get(writer).and_then(|it| it.owner) {
            self.with(cx, owner, |calls| opening::on_declined(calls, writer));
        }
    }

    pub fn on_unclaimed(&mut self, cx: &mut Context, caller: Caller) {
        self.with(cx, caller.process, |calls| calls.pursue(caller.call));
    }

    pub fn on_refused(&mut self, cx: &mut Context, caller: Caller, doubtful: bool) {
        self.with(cx, caller.process, |calls| opening::on_refused(calls, caller.call, doubtful));
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        query: QueryId,
        proposed: Option<Name>,
        answer: Answer,
    ) {
        if let Some(name) = proposed.clone() {
            self.endpoints.names.proposed(cx.now, name, &answer);
        }
        self.with(cx, caller.process, |calls| {
            opening::on_answer(calls, caller.call, query, proposed, answer)
        });
    }

    pub fn on_name_taken(&mut self, cx: &mut Context, name: &Name, taken: bool) {
        match name.binding {
            Binding::Fifo(inbox) | Binding::Datagram(inbox) if taken => {
                self.endpoints.inboxes.displace(cx, inbox)
            }
            Binding::Fifo(_) | Binding::Datagram(_) => {}
            Binding::Listener { id, .. } => {
                self.endpoints.listeners.set_nameless(id, taken);
                let shares = |process: &Process| {
                    let mut held = process.descriptors.values().filter_map(Description::listener);
                    taken && held.any(|listener| listener.id == id && !listener.displaced)
                };
                let sharers = self.processes.iter().filter(|(_, process)| shares(process));
                for sharer in sharers.map(|(&sharer, _)| sharer).collect::<Vec<_>>() {
                    self.with(cx, sharer, |calls| calls.displace(id));
                }
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let retries = self.shared.retries.values().copied();
        self.shared.deadlines.first().map(|&(time, _)| time).into_iter().chain(retries).min()
    }

    /// Runs when nothing else is left to do, so that a non-blocking call has had its chance.
    pub fn expire_calls(&mut self, cx: &mut Context) {
        while let Some(&(_, caller)) =
            self.shared.deadlines.first().filter(|(time, _)| *time <= cx.now)
        {
            self.shared.deadlines.pop_first();
            self.with(cx, caller.process, |calls| {
                let deadline = calls
                    .process
                    .calls
                    .get_mut(caller.call)
                    .and_then(|pending| pending.deadline.take());
                if let Some((_, non_blocking)) = deadline {
                    calls.expire(
                        caller.call,
                        if non_blocking { CallError::WouldBlock } else { CallError::TimedOut },
                    );
                }
            });
        }
        if self.shared.retries.is_empty() {
            return;
        }
        let due: Vec<_> = self.shared.retries.extract_if(.., |_, time| *time <= cx.now).collect();
        for (caller, _) in due {
            self.with(cx, caller.process, |calls| calls.pursue_opening(caller.call));
        }
    }

    /// Names may have changed hands while this node was out of the roster.
    pub fn on_reregistered(&mut self, now: Time) {
        self.endpoints.names.on_reregistered(now);
        self.shared.resolved.doubt_all(now);
    }

    pub fn sweep(&mut self, now: Time) {
        self.shared.resolved.sweep(now);
        self.shared.standstills.sweep(now);
        self.deadlocks.sweep(now);
    }

    /// The first step of a move: the process starts nothing more that could not be sealed halfway.
    pub fn quiet(&mut self, cx: &mut Context, id: ProcessId) {
        self.with(cx, id, |calls| {
            calls.process.hold = Hold::Quieting;
            for call in calls.process.calls.keys() {
                if !opening::is_in_doubt(calls, call) {
                    opening::withdraw(calls, call);
                }
                if let Some(&Task::Accept(_, listener)) =
                    calls.process.calls.get(call).map(|pending| &pending.task)
                {
                    calls.endpoints.listeners.withdraw_accept(listener, calls.caller(call));
                }
            }
        });
    }

    pub fn is_quiet(&self, cx: &Context, id: ProcessId) -> bool {
        let Endpoints { references, listeners, .. } = &self.endpoints;
        let is_asking = |(call, pending): (CallId, &Pending)| match pending.task {
            Task::Opening(ref opening) => match opening.stage {
                Stage::Asking(_) | Stage::Granted(_) => true,
                // A reference that waits for its seat goes along.
                Stage::Joining(_) => {
                    matches!(opening.request, Request::Listen { .. } | Request::JoinListener { .. })
                }
                // Or a caller that kept moving would never be refused.
                Stage::Connecting(listener) => {
                    listeners.is_in_doubt(cx, listener, Caller { process: id, call })
                }
                Stage::Due(_) => false,
            },
            _ => false,
        };
        self.get(id).is_some_and(|process| !process.calls.iter().any(is_asking))
            && references.owned_by(id).all(|reference| reference.is_sealable())
            && !listeners.has_claim_for(id)
    }

    /// Whether one of its shared streams has said that it waits for a verdict.
    pub fn awaits_verdict(&self, id: ProcessId) -> bool {
        self.endpoints.references.owned_by(id).any(|reference| reference.awaits_verdict())
    }

    /// How many losses its references know of.
    pub fn losses(&self, id: ProcessId) -> u64 {
        self.endpoints.references.owned_by(id).map(|reference| reference.losses()).sum()
    }

    /// Whether it has more than `known` losses, or a call parked that may be about to meet an end.
    pub fn has_news(&self, id: ProcessId, known: u64) -> bool {
        let mut references = self.endpoints.references.owned_by(id);
        self.losses(id) > known
            || self.get(id).is_some_and(|process| !process.parked.is_empty())
                && references.any(|reference| reference.has_failed())
    }

    pub fn freeze(&mut self, cx: &mut Context, id: ProcessId) {
        self.with(cx, id, |calls| calls.process.hold = Hold::Frozen);
        self.pause_reads(cx, id, true);
    }

    /// Lets a process go on that was quieted or frozen, here or on the node that it came from.
    pub fn thaw(&mut self, cx: &mut Context, id: ProcessId) {
        self.pause_reads(cx, id, false);
        self.with(cx, id, |calls| {
            calls.process.hold = Hold::Free;
            for (call, result) in take(&mut calls.process.mailbox) {
                calls.deliver(call, result);
            }
            for call in calls.process.calls.keys() {
                let task = calls.process.calls.get(call).map(|pending| &pending.task);
                let claiming = matches!(task, Some(&Task::Accept(_, listener))
                    if !calls.endpoints.listeners.withdraw_accept(listener, calls.caller(call)));
                if !claiming {
                    calls.pursue(call);
                }
                calls.arm(call);
            }
            take(&mut calls.process.parked)
                .into_iter()
                .for_each(|Parked { call, made }| calls.make(call, made));
        });
    }

    pub fn take(&mut self, cx: &mut Context, id: ProcessId) -> Option<Process> {
        let mut process = self.processes.remove(&id)?;
        cx.budget.record(process.account, process.held(), Held::NOTHING);
        for (call, pending) in process.calls.iter() {
            if let Some((deadline, _)) = pending.deadline {
                self.shared.deadlines.remove(&(deadline, Caller { process: id, call }));
            }
        }
        process.waiters = None;
        process.rebase(cx.now, Time::ZERO);
        Some(*process)
    }

    /// Takes in a process that was sealed, still frozen.
    pub fn install(&mut self, cx: &mut Context, id: ProcessId, mut process: Process) {
        cx.budget.record(process.account, Held::NOTHING, process.held());
        process.rebase(Time::ZERO, cx.now);
        self.processes.insert(id, Box::new(process));
    }

    pub fn ids_after(&self, after: Option<ProcessId>) -> impl Iterator<Item = ProcessId> {
        crate::view::beyond(&self.processes, after).map(|(id, _)| id)
    }

    pub fn views(&self) -> Vec<ProcessView> {
        let opened = |(descriptor, description)| self.endpoints.opened(descriptor, description);
        Vec::from_iter(crate::view::beyond(&self.processes, None).map(|(id, process)| {
            ProcessView {
                id,
                frozen: process.is_frozen(),
                descriptors: process.descriptors.iter().map(opened).collect(),
            }
        }))
    }

    fn pause_reads(&mut self, cx: &mut Context, id: ProcessId, paused: bool) {
        let references = &mut self.endpoints.references;
        let readers = references.owned_by(id).filter(|it| it.direction() == Direction::Read);
        for reader in Vec::from_iter(readers.map(|it| it.tether.id)) {
            references.update(cx, reader, |reader, _| reader.set_paused(paused));
        }
    }

    fn with(&mut self, cx: &mut Context, id: ProcessId, work: impl FnOnce(&mut Calls)) {
        let Some(process) = self.processes.get_mut(&id) else { return };
        process.prefetch();
        work(&mut Calls {
            id,
            process,
            shared: &mut self.shared,
            endpoints: &mut self.endpoints,
            cx,
        });
        if process.calls.is_empty()
            && let Some(exit) = process.exit.take()
        {
            self.processes.remove(&id);
            // Those of an opening that was given up close with no call waiting for them.
            for left in self.endpoints.references.ids_owned_by(id) {
                self.endpoints.references.update(cx, left, |reference, _| reference.owner = None);
            }
            let result = exit.error.map_or(Ok(Reply::Done), Err);
            cx.effects.push(Effect::Complete { process: id, call: exit.call, result });
        }
        for (id, child) in self.shared.newborn.drain(..) {
            self.processes.insert(id, Box::new(child));
        }
    }
}
