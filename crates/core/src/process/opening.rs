//! The calls that start from a name: they ask the arbiter, and then make, join or connect.

use std::time::Duration;

use super::calls::{Calls, Started};
use crate::arbiter::{Answer, Binding, Name, Query, QueryId};
use crate::call::{CallError, CallId, Descriptor, Direction, Framing, Reply, Request};
use crate::context::Asker;
use crate::endpoints::Endpoints;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::ledger::Ledger;
use crate::limits::NAME_BYTES_MAX;
use crate::process_record::{Description, Hold, Opening, Process, Stage, Task};
use crate::reference::{Reference, Tether};
use crate::stream::{Address, Ending, Keeper, Listener};
use crate::timing::*;

impl Calls<'_> {
    pub(super) fn start_opening(&self, request: Request) -> Result<Started, CallError> {
        if !(1..=NAME_BYTES_MAX).contains(&name_of(&request).len()) {
            return Err(CallError::Invalid(format!("a name has 1 to {NAME_BYTES_MAX} bytes")));
        }
        Ok(Started::Pending(Task::Opening(Box::new(Opening {
            request,
            stage: Stage::Due(self.cx.now),
            started: self.cx.now,
            excused: Duration::ZERO,
            asked: None,
            unanswered: false,
            has_met_fault: false,
            known: None,
            is_remembered: false,
            strays: Vec::new(),
        }))))
    }

    pub(super) fn pursue_opening(&mut self, call: CallId) {
        let Some(Opening { request, stage, .. }) = opening(self, call).cloned() else { return };
        match stage {
            Stage::Due(time) if time > self.cx.now => {
                _ = self.shared.retries.insert(self.caller(call), time)
            }
            Stage::Due(_) if self.process.hold == Hold::Free => ask(self, call, &request),
            Stage::Joining(descriptor)
                if matches!(request, Request::Listen { .. } | Request::JoinListener { .. }) =>
            {
                confirm_share(self, call, descriptor)
            }
            Stage::Joining(descriptor) if self.is_seated(descriptor) => {
                on_joined(self, call, &request, descriptor)
            }
            Stage::Joining(descriptor) => watch_join(self, call, descriptor),
            Stage::Granted(descriptor) if self.is_seated(descriptor) => {
                on_connected(self, call, descriptor)
            }
            _ => {}
        }
    }

    pub(super) fn expire_opening(&mut self, call: CallId, error: CallError) {
        match opening(self, call).map(|opening| (&opening.request, opening.stage)) {
            // It may have a seat by now. If it turns out to have none, it does not start again.
            Some((Request::Connect { .. }, Stage::Joining(_) | Stage::Granted(_))) => {
                if let Some(pending) = self.process.calls.get_mut(call) {
                    pending.expiry.get_or_insert(Box::new(error));
                }
            }
            Some((Request::Connect { .. }, _)) => {
                withdraw(self, call);
                self.complete(call, Err(error));
            }
            _ => {}
        }
    }

    /// Gives an opening up for good. The process never got its descriptor, so nobody hears how that ends.
    pub(super) fn abandon_opening(&mut self, call: CallId) {
        withdraw(self, call);
        if let Some(Stage::Joining(descriptor) | Stage::Granted(descriptor)) =
            opening(self, call).map(|opening| opening.stage)
        {
            discard(self, descriptor);
        }
    }
}

pub(super) fn on_answer(
    calls: &mut Calls,
    call: CallId,
    query: QueryId,
    proposed: Option<Name>,
    answer: Answer,
) {
    let here = calls.cx.id;
    let Some(opening) =
        opening(calls, call).filter(|opening| opening.stage == Stage::Asking(query))
    else {
        return;
    };
    let (request, text) = (opening.request.clone(), name_of(&opening.request).to_owned());
    let unanswered = opening.unanswered;
    let asked = opening.asked;
    opening.is_remembered = false;
    let (binding, keeper) = match answer {
        Answer::Bound { binding, keeper } => (binding, keeper),
        Answer::Unbound => {
            calls.shared.resolved.remove(&text);
            return calls.complete(call, Err(CallError::NoSuchName(text)));
        }
        _ => {
            opening.unanswered = true;
            opening.strays.extend(proposed.map(|name| (name.binding, here)));
            let known = opening.known.clone();
            if let Request::Connect { .. } = request
                && let Some(listener) =
                    calls.shared.resolved.get(calls.cx.now, &text, true).or(known)
            {
                return connect(calls, call, listener, false);
            }
            return retry(calls, call, OPENING_PATIENCE, CallError::ArbiterUnavailable);
        }
    };
    let stray = opening.strays.contains(&(binding, keeper));
    let name = Name { text, binding };
    let ours = proposed.is_some_and(|proposed| proposed == name);
    match (request, binding, Listener::named(&name)) {
        // Until it has a reader, a FIFO must outlive this node.
        (Request::OpenFifo { end: Direction::Write, .. }, ..)
            if ours && !calls.cx.budget.exposed.has_places(calls.process.account, 1) =>
        {
            calls.complete(call, Err(CallError::TooMuchShared))
        }
        (Request::OpenFifo { end, .. }, Binding::Fifo(inbox), _) if ours => {
            create(calls, call, inbox, Framing::Bytes, name, end)
        }
        (
            Request::OpenFifo { end, .. } | Request::JoinFifo { end, .. },
            Binding::Fifo(inbox),
            _,
        ) => join(calls, call, inbox, keeper, end),
        (Request::BindDatagram { .. }, Binding::Datagram(inbox), _) if ours => {
            create(calls, call, inbox, Framing::Messages, name, Direction::Read);
        }
        // The release of what an unanswered try may have bound could still undo this one. So may a joiner's.
        (Request::Listen { .. }, _, Some(listener))
            if ours && (unanswered || !calls.endpoints.names.is_counted(&name)) =>
        {
            calls.endpoints.names.keep_anew(name);
            join_listener(calls, call, listener)
        }
        (Request::Listen { .. }, _, Some(listener)) if ours => join_listener(calls, call, listener),
        // An earlier try of its own may have taken the name, which is about to be released.
        (Request::BindDatagram { .. }, ..) if stray => {
            retry(calls, call, OPENING_PATIENCE, CallError::ArbiterUnavailable);
        }
        (Request::BindDatagram { .. } | Request::Listen { .. }, ..) => {
            // A name is released in the background, so one that was just closed may seem in use.
            // What kept or held back this call's answer may have held up the name's release too.
            // A keeper that has crashed is found lost soon after it is first watched.
            calls.cx.watch(keeper);
            let was_slow = asked.is_some_and(|it| calls.cx.now.since(it) >= RETRY / 2);
            self::opening(calls, call).into_iter().for_each(|it| it.unanswered |= was_slow);
            let patience = match (unanswered || was_slow, calls.cx.suspects(keeper)) {
                (true, _) => OPENING_PATIENCE,
                (false, true) => SWEEP,
                (false, false) => RETRY,
            };
            retry(calls, call, patience, CallError::NameInUse(name.text));
        }
        (Request::JoinListener { .. }, _, Some(listener)) => join_listener(calls, call, listener),
        (Request::Connect { .. }, Binding::Datagram(inbox), _) => {
            join(calls, call, inbox, keeper, Direction::Write)
        }
        (Request::Connect { .. }, _, Some(listener)) => {
            calls.shared.resolved.insert(calls.cx.now, name.text, listener.clone());
            connect(calls, call, listener, false);
        }
        _ => calls.complete(call, Err(CallError::WrongKind(name.text))),
    }
}

/// The call returns once the sharer's node has answered the socket's first attach, or is lost. Until
/// then that node may take its claim back.
pub(super) fn on_granted(calls: &mut Calls, call: CallId, socket: Description) {
    if let Some(writer) = socket.half(Direction::Write) {
        calls.endpoints.references.update(calls.cx, writer, |it, _| it.tether.set_premature());
    }
    let descriptor = calls.process.add(socket);
    advance(calls, call, Stage::Granted(descriptor));
}

/// If the sharer's node was lost before it answered, nobody may have accepted. Saved bytes show that somebody has.
fn on_connected(calls: &mut Calls, call: CallId, descriptor: Descriptor) {
    let socket = calls.process.descriptors.get(descriptor);
    let tethers =
        || socket.into_iter().flat_map(|it| calls.endpoints.halves(it)).map(|it| &it.tether);
    let has_bytes = |it: &Tether| {
        calls.endpoints.inboxes.held_ledger(it.inbox).is_some_and(|it| it.queued() > 0)
    };
    if tethers().any(|it| it.is_premature() && it.ending() == Some(Ending::Lost))
        && !tethers().any(has_bytes)
    {
        disown(calls, descriptor);
        return calls.complete(call, Err(CallError::Unknown));
    }
    calls.complete(call, calls.opened(descriptor).map(Reply::Opened))
}

fn disown(calls: &mut Calls, descriptor: Descriptor) {
    for half in calls.process.descriptors.remove(descriptor).iter().flat_map(Description::halves) {
        calls.endpoints.references.update(calls.cx, half, |it, cx| it.disown(cx));
    }
}

/// No sharer ever had the other end of the socket with this `writer`, so the connection waits anew.
pub(super) fn on_declined(calls: &mut Calls, writer: ReferenceId) {
    let Process { calls: pending, descriptors, .. } = &*calls.process;
    let granted = pending.iter().find_map(|(call, pending)| {
        let Task::Opening(opening) = &pending.task else { return None };
        let Stage::Granted(descriptor) = opening.stage else { return None };
        let is_its_own = descriptors.get(descriptor)?.half(Direction::Write) == Some(writer);
        is_its_own.then(|| (call, descriptor, pending.expiry.clone()))
    });
    let Some((call, descriptor, expiry)) = granted else { return };
    disown(calls, descriptor);
    match expiry {
        Some(error) => calls.complete(call, Err(*error)),
        None => advance(calls, call, Stage::Due(calls.cx.now)),
    }
}

pub(super) fn on_refused(calls: &mut Calls, call: CallId, doubtful: bool) {
    let Some(name) = opening(calls, call).map(|it| name_of(&it.request).to_owned()) else { return };
    // A refusal that follows a loss is due at once. After any other wait there is time to ask.
    let has_time = !calls.cx.peers.has_just_lost_any(calls.cx.now);
    if doubtful || has_time && opening(calls, call).is_some_and(|it| it.is_remembered) {
        return query(calls, call, name, None);
    }
    calls.shared.resolved.remove(&name);
    // Without the arbiter it tried a listener from memory, and the name may be another's by now.
    let error = match opening(calls, call).is_some_and(|opening| opening.unanswered) {
        true => CallError::ArbiterUnavailable,
        false => CallError::ConnectionRefused,
    };
    calls.complete(call, Err(error));
}

/// Whether it is a connection that waits, and has yet to hear of a live sharer.
pub(super) fn is_in_doubt(calls: &mut Calls, call: CallId) -> bool {
    matches!(opening(calls, call).map(|opening| opening.stage), Some(Stage::Connecting(listener))
        if calls.endpoints.listeners.is_in_doubt(calls.cx, listener, calls.caller(call)))
}

/// Takes a connection out of its backlog. It starts over when next pursued, and keeps its age.
pub(super) fn withdraw(calls: &mut Calls, call: CallId) {
    let (caller, now) = (calls.caller(call), calls.cx.now);
    if let Some(opening) = opening(calls, call)
        && let Stage::Connecting(listener) = opening.stage
    {
        opening.stage = Stage::Due(now);
        calls.endpoints.listeners.withdraw_connect(listener, caller);
    }
}

fn discard(calls: &mut Calls, descriptor: Descriptor) {
    if let Some(description) = calls.process.descriptors.remove(descriptor) {
        calls.release(&description, None);
    }
}

fn ask(calls: &mut Calls, call: CallId, request: &Request) {
    let (text, now) = (name_of(request).to_owned(), calls.cx.now);
    let Some(opening) = opening(calls, call) else { return };
    let stray = opening.strays.first().map(|&(binding, _)| binding);
    // This late, an unanswered query would put its refusal off past the deadline.
    if let Some(known) =
        opening.known.clone().filter(|_| now.since(opening.started) >= OPENING_PATIENCE)
    {
        return connect(calls, call, known, false);
    }
    if opening.unanswered && now.since(opening.started) >= LAST_TRY {
        return calls.complete(call, Err(CallError::ArbiterUnavailable));
    }
    let binding = match *request {
        Request::OpenFifo { .. } => Some(Binding::Fifo(calls.cx.mint.inbox(false))),
        Request::BindDatagram { .. } => Some(Binding::Datagram(calls.cx.mint.inbox(true))),
        // Others may have joined the listener that an unanswered try proposed, so it stays the same.
        Request::Listen { framing, backlog, .. } => {
            stray.or_else(|| Some(Binding::Listener { id: calls.cx.mint.id(), framing, backlog }))
        }
        Request::Connect { .. } => match calls.shared.resolved.get(now, &text, false) {
            Some(listener) => return connect(calls, call, listener, true),
            None => None,
        },
        _ => None,
    };
    query(calls, call, text, binding);
}

fn query(calls: &mut Calls, call: CallId, text: String, binding: Option<Binding>) {
    let proposed = binding.map(|binding| Name { text: text.clone(), binding });
    proposed.iter().for_each(|name| calls.endpoints.names.propose(name.clone()));
    let query = match binding {
        Some(binding) => Query::Keep { name: text, binding, had_it: false },
        None => Query::Resolve { name: text },
    };
    let query = calls.cx.ask(Asker::Opening(calls.caller(call), proposed), query);
    let now = calls.cx.now;
    opening(calls, call).into_iter().for_each(|opening| opening.asked = Some(now));
    advance(calls, call, Stage::Asking(query));
}

fn create(
    calls: &mut Calls,
    call: CallId,
    inbox: InboxId,
    framing: Framing,
    name: Name,
    end: Direction,
) {
    let ledger = Ledger::new(calls.process.account, framing, Some(name));
    calls.endpoints.inboxes.create(calls.cx, inbox, ledger, &[(end, calls.cx.id)]);
    let half = calls.endpoints.first_reference(calls.cx, calls.owner(), inbox, end);
    let opened = calls.open(Description::of([half]));
    calls.complete(call, Ok(Reply::Opened(opened)));
}

fn join_listener(calls: &mut Calls, call: CallId, listener: Listener) {
    let descriptor =
        calls.process.add(calls.endpoints.share(calls.cx, calls.process.account, listener));
    advance(calls, call, Stage::Joining(descriptor));
}

/// Completes once the arbiter counts this node among the name's keepers, and a desk knows of it.
///
/// The listener may have closed since its name was resolved, and another may have taken that.
fn confirm_share(calls: &mut Calls, call: CallId, descriptor: Descriptor) {
    let listener = calls.process.descriptors.get(descriptor).and_then(Description::listener);
    let Endpoints { names, listeners, .. } = calls.endpoints;
    match listener
        .filter(|it| !it.displaced)
        .map_or(Some(false), |it| names.is_held(it.name(), calls.id))
    {
        None => {}
        Some(true) if listener.is_some_and(|it| !listeners.is_known(calls.cx, it.id, calls.id)) => {
        }
        Some(true) => calls.complete(call, calls.opened(descriptor).map(Reply::Opened)),
        Some(false) => {
            discard(calls, descriptor);
            retry(calls, call, OPENING_PATIENCE, CallError::ArbiterUnavailable);
        }
    }
}

fn join(calls: &mut Calls, call: CallId, inbox: InboxId, keeper: NodeId, end: Direction) {
    let id = calls.cx.mint.id();
    let tether = Tether::new(id, inbox, Address::first(keeper), Keeper::Owner).joining(end);
    let reference = Reference::new(tether, end, Some(calls.id), calls.process.account);
    calls.endpoints.references.insert(calls.cx, reference);
    let descriptor = calls.process.add(Description::of([(end, id)]));
    let now = calls.cx.now;
    opening(calls, call).into_iter().for_each(|opening| opening.asked = Some(now));
    advance(calls, call, Stage::Joining(descriptor));
}

/// The arbiter may go on naming a dead keeper, and each try would wait for that node's loss anew.
///
/// An opening that has only met slowness has no deadline. Its keeper's first fault ends it in time.
fn watch_join(calls: &mut Calls, call: CallId, descriptor: Descriptor) {
    let (now, description) = (calls.cx.now, calls.process.descriptors.get(descriptor));
    let halves = Vec::from_iter(description.into_iter().flat_map(Description::halves));
    let keeper = |&half| calls.endpoints.references.get(half)?.tether.holder();
    let (keeper, peers) = (halves.iter().find_map(keeper), &calls.cx.peers);
    let is_failing = keeper.is_some_and(|it| peers.is_failing(now, it) || peers.is_dead(it));
    let is_missed = keeper.is_some_and(|it| peers.is_suspected(it) || peers.is_dead(it));
    let grace = calls.cx.limits.grace();
    let Some(opening) = opening(calls, call) else { return };
    opening.has_met_fault |= is_failing;
    // Another node may answer this try in the end, which must not make its wait pass for slowness.
    if opening.has_met_fault && is_missed {
        opening.asked = Some(now);
    }
    // To give a try up may lose a seat that the keeper has made, so that waits as long as any loss does.
    let from = opening.started + grace;
    let is_due = opening.has_met_fault && is_missed && now >= from + OPENING_DEADLINE;
    let (is_late, has_met_fault) = (now >= from + LAST_TRY, opening.has_met_fault);
    let next = (from + LAST_TRY).clamp(now + FAST_TICK, now + RETRY);
    for half in halves.into_iter().filter(|_| is_late) {
        calls.endpoints.references.update(calls.cx, half, |reference, cx| {
            let Some(node) = reference.tether.holder().filter(|&node| node != cx.id) else {
                return;
            };
            let is_silent = cx.heartbeat(node, FAST_TICK).length >= OPENING_DEADLINE - LAST_TRY;
            // A loss or a move starts the silence anew, so it alone would keep no deadline.
            if is_due || has_met_fault && is_silent && reference.tether.may_be_astray(cx) {
                reference.abandon(cx);
            }
        });
    }
    calls.shared.retries.insert(calls.caller(call), next);
}

fn on_joined(calls: &mut Calls, call: CallId, request: &Request, descriptor: Descriptor) {
    let seated = |description| {
        calls.endpoints.halves(description).all(|half| half.tether.ending().is_none())
    };
    if calls.process.descriptors.get(descriptor).is_some_and(seated) {
        return calls.complete(call, calls.opened(descriptor).map(Reply::Opened));
    }
    if calls.refuse_if_denied(call, descriptor) {
        return;
    }
    // A long wait for a node that has answered in the end does not count against the opening,
    // unless that node was waiting for a loss too. The next try may lead to the node that was lost.
    let (now, description) = (calls.cx.now, calls.process.descriptors.get(descriptor));
    let half = description.and_then(|it| calls.endpoints.halves(it).next());
    if half.is_some_and(|it| it.tether.is_confirming() && it.tether.ending() == Some(Ending::Lost))
    {
        discard(calls, descriptor);
        return calls.complete(call, Err(CallError::Unknown));
    }
    let is_stalled = half.is_some_and(|half| half.tether.was_stalled());
    let keeper = half.map(|half| half.tether.hint().node).filter(|&node| node != calls.cx.id);
    let has_answered = keeper.is_none_or(|node| calls.cx.peers.is_answering(node));
    let was_away = keeper.is_some_and(|node| !calls.cx.peers.is_in_step(node));
    let was_only_slow = has_answered && !calls.cx.peers.has_just_lost_any(now);
    opening(calls, call).into_iter().for_each(|it| it.has_met_fault |= !was_only_slow || was_away);
    if let Some(opening) = opening(calls, call).filter(|_| was_only_slow) {
        let mut waited = now.since(opening.asked.unwrap_or(now)).saturating_sub(SWEEP / 2);
        // After a fault, in this try or an earlier one, there is time for a few more tries only.
        if opening.has_met_fault {
            waited = waited.min((now.since(opening.started) + RETRY).saturating_sub(LAST_TRY));
        }
        opening.started = opening.started + waited;
        opening.excused = opening.excused.saturating_add(waited);
    }
    // Under a longer `give-up`, a keeper may have been silent for long and never lost. The opening then starts afresh.
    let (grace, has_lost_any) = (calls.cx.limits.grace(), calls.cx.peers.has_just_lost_any(now));
    if let Some(opening) = opening(calls, call).filter(|it| it.has_met_fault && !has_lost_any)
        && !grace.is_zero()
        && now < opening.started + grace + LAST_TRY
    {
        (opening.started, opening.excused, opening.has_met_fault) = (now, Duration::ZERO, false);
    }
    // The slow node may have been waiting for the one that is lost now.
    if let Some(opening) = opening(calls, call).filter(|_| !has_answered) {
        opening.started = opening.started - std::mem::take(&mut opening.excused);
    }
    discard(calls, descriptor);
    if is_stalled {
        return calls.complete(call, Err(CallError::ArbiterUnavailable));
    }
    if let Some(error) = calls.process.calls.get(call).and_then(|pending| pending.expiry.clone()) {
        return calls.complete(call, Err(*error));
    }
    // The inbox has ended and its name is about to be free, or it has died with its keepers.
    let error = if opening(calls, call).is_some_and(|opening| opening.unanswered) {
        CallError::ArbiterUnavailable
    } else if let Request::Connect { .. } = request {
        CallError::ConnectionRefused
    } else if has_answered {
        // The keeper lives, and has yet to get its release through to the arbiter.
        CallError::ArbiterUnavailable
    } else {
        CallError::Lost
    };
    retry(calls, call, LAST_TRY, error);
}

fn connect(calls: &mut Calls, call: CallId, listener: Listener, doubtful: bool) {
    let Some(opening) = opening(calls, call) else { return };
    // One that was taken out of a backlog for a move has had its place already.
    let is_new = opening.known.replace(listener.clone()).is_none_or(|it| it.id != listener.id);
    opening.is_remembered |= doubtful;
    let started = opening.started;
    let (stage, caller) = (Stage::Connecting(listener.id), calls.caller(call));
    if is_new && calls.endpoints.listeners.is_backlog_full(listener.id) {
        return calls.complete(call, Err(CallError::BacklogFull));
    }
    let caller = (caller, calls.process.account);
    calls.endpoints.listeners.connect(calls.cx, listener, caller, started, doubtful);
    advance(calls, call, stage);
}

fn retry(calls: &mut Calls, call: CallId, patience: Duration, error: CallError) {
    let now = calls.cx.now;
    if opening(calls, call).is_some_and(|opening| now.since(opening.started) < patience) {
        advance(calls, call, Stage::Due(now + FAST_TICK));
    } else {
        calls.complete(call, Err(error));
    }
}

fn advance(calls: &mut Calls, call: CallId, stage: Stage) {
    if let Some(opening) = opening(calls, call) {
        opening.stage = stage;
        calls.process.note_wait(call);
        calls.pursue_opening(call);
    }
}

fn opening<'a>(calls: &'a mut Calls, call: CallId) -> Option<&'a mut Opening> {
    match &mut calls.process.calls.get_mut(call)?.task {
        Task::Opening(opening) => Some(opening),
        _ => None,
    }
}

fn name_of(request: &Request) -> &str {
    match request {
        Request::OpenFifo { name, .. }
        | Request::JoinFifo { name, .. }
        | Request::BindDatagram { name }
        | Request::Listen { name, .. }
        | Request::JoinListener { name }
        | Request::Connect { name } => name,
        _ => "",
    }
}
