//! The calls that start from a name: they ask the arbiter, and then make, join or connect.
//!
//! The arbiter may name keepers that have died, or have yet to release the name. So an opening waits
//! for a keeper's answer or its loss, and then asks the arbiter again, saying which keepers are
//! lost. It fails as lost only if the arbiter still hears from those, and knows of no other.

use super::calls::{Calls, Started};
use crate::arbiter::{Answer, Binding, Name, Query, QueryId};
use crate::call::{CallError, CallId, Descriptor, Direction, Framing, Reply, Request};
use crate::context::Asker;
use crate::endpoints::Endpoints;
use crate::id::{InboxId, NodeId};
use crate::ledger::Ledger;
use crate::limits::NAME_BYTES_MAX;
use crate::process_record::{Description, Hold, Opening, Pending, Stage, Task};
use crate::reference::{Reference, Tether};
use crate::stream::{Address, Keeper, Listener};
use crate::timing::{FAST_TICK, OPENING_PATIENCE, RETRY};

impl Calls<'_> {
    pub(super) fn start_opening(&self, request: Request) -> Result<Started, CallError> {
        if !(1..=NAME_BYTES_MAX).contains(&name_of(&request).len()) {
            return Err(CallError::Invalid(format!("a name has 1 to {NAME_BYTES_MAX} bytes")));
        }
        Ok(Started::Pending(Task::Opening(Box::new(Opening::new(self.cx.now, request)))))
    }

    pub(super) fn pursue_opening(&mut self, call: CallId) {
        let Some(&mut Opening { stage, .. }) = self.opening(call) else { return };
        let expiry = self.process.calls.get(call).and_then(|pending| pending.expiry.clone());
        match stage {
            Stage::Due(_) if let Some(error) = expiry => self.complete(call, Err(*error)),
            Stage::Due(time) if time > self.cx.now => {
                _ = self.shared.retries.insert(self.caller(call), time)
            }
            Stage::Due(_) if self.process.hold == Hold::Free => self.ask(call),
            Stage::Sharing(descriptor) => self.confirm_share(call, descriptor),
            Stage::Joining(descriptor) if self.is_seated(descriptor) => {
                self.on_joined(call, descriptor)
            }
            _ => {}
        }
    }

    pub(super) fn expire_opening(&mut self, call: CallId, error: CallError) {
        if self.opening(call).is_none_or(|it| !matches!(it.request, Request::Connect { .. })) {
            return;
        }
        self.withdraw(call);
        match self.opening(call).map(|opening| opening.stage) {
            // It may have been accepted by now. If it turns out not to be, it does not start again.
            Some(Stage::Joining(_) | Stage::Connecting(_)) => {
                let pending = self.process.calls.get_mut(call);
                pending
                    .into_iter()
                    .for_each(|it| _ = it.expiry.get_or_insert(error.clone().into()));
            }
            _ => self.complete(call, Err(error)),
        }
    }

    /// Ends a call of a process that is exiting. It never got its descriptor, so nobody hears how that ends.
    pub(super) fn abandon(&mut self, call: CallId) {
        match self.opening(call).map(|opening| opening.stage) {
            Some(Stage::Connecting(_)) => return self.expire_opening(call, CallError::Cancelled),
            Some(Stage::Joining(descriptor) | Stage::Sharing(descriptor)) => {
                self.discard(descriptor)
            }
            _ => {}
        }
        self.complete(call, Err(CallError::Cancelled));
    }

    /// Takes a connection out of its backlog, unless it has been offered. It starts over when next pursued.
    pub(super) fn withdraw(&mut self, call: CallId) {
        let caller = self.caller(call);
        if let Some(opening) = self.process.calls.get_mut(call).and_then(Pending::opening)
            && let Stage::Connecting(listener) = opening.stage
            && self.endpoints.listeners.withdraw_connect(listener, caller)
        {
            (opening.stage, opening.started) = (Stage::Due(self.cx.now), self.cx.now);
        }
    }

    pub(super) fn on_answer(
        &mut self,
        call: CallId,
        query: QueryId,
        proposed: Option<Name>,
        answer: Answer,
    ) {
        let now = self.cx.now;
        let Some(opening) = self.opening(call).filter(|it| it.stage == Stage::Asking(query)) else {
            return;
        };
        let text = name_of(&opening.request).to_owned();
        match answer {
            // The arbiter may free the name once it hears of a loss that came after the query had left.
            Answer::Bound { keepers, .. }
                if opening.lost.iter().skip(opening.reported).any(|it| keepers.contains(it)) =>
            {
                self.retry(call)
            }
            Answer::Bound { binding, keepers } => {
                opening.keepers = keepers;
                let name = Name { text, binding };
                self.on_bound(call, proposed.is_some_and(|it| it == name), name)
            }
            Answer::Unbound => {
                self.shared.resolved.remove(&text);
                self.complete(call, Err(CallError::NoSuchName(text)))
            }
            _ => {
                opening.unanswered = true;
                opening.strays.extend(proposed.map(|name| name.binding));
                let connects = matches!(opening.request, Request::Connect { .. });
                let (known, waited) = (opening.known.clone(), now.since(opening.started));
                match self.shared.resolved.get(now, &text, true).filter(|_| connects).or(known) {
                    Some(listener) => self.connect(call, listener, false),
                    None if waited < OPENING_PATIENCE => self.retry(call),
                    None => self.complete(call, Err(CallError::ArbiterUnavailable)),
                }
            }
        }
    }

    pub(super) fn on_refused(&mut self, call: CallId, doubtful: bool) {
        if doubtful {
            return self.query(call, None);
        }
        let Some(Opening { request, unanswered, .. }) = self.opening(call).cloned() else { return };
        self.shared.resolved.remove(name_of(&request));
        // Without the arbiter's word, the name may stand for another listener by now.
        let error =
            if unanswered { CallError::ArbiterUnavailable } else { CallError::ConnectionRefused };
        self.complete(call, Err(error));
    }

    fn ask(&mut self, call: CallId) {
        let now = self.cx.now;
        let Some(Opening { request, started, known, strays, .. }) = self.opening(call).cloned()
        else {
            return;
        };
        // This late, a query that went unanswered would put the connection's refusal off too long.
        if let Some(known) = known.filter(|_| now.since(started) >= OPENING_PATIENCE) {
            return self.connect(call, known, false);
        }
        let binding = match request {
            Request::OpenFifo { .. } => Some(Binding::Fifo(self.cx.ids.inbox())),
            Request::BindDatagram { .. } => Some(Binding::Datagram(self.cx.ids.inbox())),
            // Others may have joined the listener that an unanswered try proposed, so it stays the same.
            Request::Listen { framing, backlog, .. } => (strays.first().copied())
                .or_else(|| Some(Binding::Listener { id: self.cx.ids.id(), framing, backlog })),
            Request::Connect { name }
                if let Some(it) = self.shared.resolved.get(now, &name, false) =>
            {
                return self.connect(call, it, true);
            }
            _ => None,
        };
        self.query(call, binding);
    }

    fn query(&mut self, call: CallId, binding: Option<Binding>) {
        let Some(opening) = self.opening(call) else { return };
        let (name, lost) = (name_of(&opening.request).to_owned(), opening.lost.clone());
        opening.reported = lost.len();
        let proposed = binding.map(|binding| Name { text: name.clone(), binding });
        let query = match binding {
            Some(binding) => Query::Keep { name, binding, lost },
            None => Query::Resolve { name, lost },
        };
        let query = self.cx.ask(Asker::Opening(self.caller(call), proposed), query);
        self.advance(call, Stage::Asking(query));
    }

    /// The name is `ours` if it stands for what this try proposed.
    fn on_bound(&mut self, call: CallId, ours: bool, name: Name) {
        let Some(Opening { request, .. }) = self.opening(call).cloned() else { return };
        match (request, name.binding, Listener::named(&name)) {
            (Request::OpenFifo { end, .. }, Binding::Fifo(inbox), _) if ours => {
                self.create(call, inbox, Framing::Bytes, name, end)
            }
            (Request::BindDatagram { .. }, Binding::Datagram(inbox), _) if ours => {
                self.create(call, inbox, Framing::Messages, name, Direction::Read)
            }
            (Request::Listen { .. }, _, Some(listener)) if ours => {
                // This node may have released it since: for a try that went unanswered, or for a
                // process that joined and left before this answer came.
                self.endpoints.names.keep_anew(name);
                self.share(call, listener)
            }
            (Request::BindDatagram { .. } | Request::Listen { .. }, ..) => {
                self.refuse_if_kept(call, name.binding, CallError::NameInUse(name.text))
            }
            (
                Request::OpenFifo { end, .. } | Request::JoinFifo { end, .. },
                Binding::Fifo(inbox),
                _,
            ) => self.join(call, inbox, end, CallError::Lost),
            (Request::Connect { .. }, Binding::Datagram(inbox), _) => {
                self.join(call, inbox, Direction::Write, CallError::ConnectionRefused)
            }
            (Request::JoinListener { .. }, _, Some(listener)) => self.share(call, listener),
            (Request::Connect { .. }, _, Some(listener)) => {
                self.shared.resolved.insert(self.cx.now, name.text, listener.clone());
                self.connect(call, listener, false);
            }
            _ => self.refuse_if_kept(call, name.binding, CallError::WrongKind(name.text)),
        }
    }

    /// The next in turn of the keepers that are not lost. All are watched, to be lost together.
    fn next_keeper(&mut self, call: CallId) -> Option<NodeId> {
        let opening = self.process.calls.get_mut(call)?.opening()?;
        opening.lost.retain(|&node| node != self.cx.id && !self.cx.peers.is_answering(node));
        let (turn, mut keepers) = (opening.turn, opening.keepers.clone());
        opening.turn = turn.wrapping_add(1);
        keepers.retain(|keeper| !opening.lost.contains(keeper));
        keepers.iter().for_each(|&keeper| self.cx.watch(keeper));
        let first = (turn as usize).checked_rem(keepers.len())?;
        keepers.rotate_left(first);
        keepers.into_iter().min_by_key(|&keeper| self.cx.suspects(keeper))
    }

    /// The name stands for something else. That counts once a keeper has shown that it is alive.
    fn refuse_if_kept(&mut self, call: CallId, binding: Binding, error: CallError) {
        let Some(opening) = self.opening(call).cloned() else { return };
        let Some(keeper) = self.next_keeper(call) else { return self.complete(call, Err(error)) };
        let cx = &mut *self.cx;
        let lives = |&node: &NodeId| node == cx.id || cx.peers.has_heard(node, opening.started);
        // A name is released in the background, so one that was just closed may seem in use. What
        // kept an answer from this call may have held up the release too, even that of its own try.
        let patience = if opening.unanswered { OPENING_PATIENCE } else { RETRY };
        let may_be_closing = matches!(error, CallError::NameInUse(_));
        if !opening.keepers.iter().any(lives) {
            cx.ping(keeper);
        } else if !may_be_closing || cx.now.since(opening.started) >= patience {
            let is_own = opening.strays.contains(&binding);
            return self
                .complete(call, Err(if is_own { CallError::ArbiterUnavailable } else { error }));
        }
        self.retry(call);
    }

    fn create(&mut self, call: CallId, id: InboxId, framing: Framing, name: Name, end: Direction) {
        let ledger = Ledger::new(self.process.account, framing, Some(name));
        self.endpoints.inboxes.create(self.cx, id, ledger, &[(end, self.cx.id)]);
        let half = self.endpoints.first_reference(self.cx, self.owner(), id, end);
        let opened = self.open(Description::of([half]));
        self.complete(call, Ok(Reply::Opened(opened)));
    }

    fn share(&mut self, call: CallId, listener: Listener) {
        let description = self.endpoints.share(self.cx, self.process.account, listener);
        let descriptor = self.process.add(description);
        self.advance(call, Stage::Sharing(descriptor));
    }

    /// The listener may have closed since its name was resolved, and another may have taken that.
    fn confirm_share(&mut self, call: CallId, descriptor: Descriptor) {
        let listener = self.process.descriptors.get(descriptor).and_then(Description::listener);
        let Endpoints { names, listeners, .. } = self.endpoints;
        match listener.map_or(Some(false), |it| names.is_held(it.name(), self.id)) {
            Some(true)
                if listener.is_some_and(|it| listeners.is_known(self.cx, it.id, self.id)) =>
            {
                self.complete(call, self.opened(descriptor).map(Reply::Opened))
            }
            Some(true) | None => {}
            Some(false) => {
                self.discard(descriptor);
                self.retry(call);
            }
        }
    }

    /// It fails with `error` if every keeper is lost.
    fn join(&mut self, call: CallId, inbox: InboxId, end: Direction, error: CallError) {
        let Some(keeper) = self.next_keeper(call) else { return self.complete(call, Err(error)) };
        let Some(Opening { keepers, lost, .. }) = self.opening(call).cloned() else { return };
        let id = self.cx.ids.id();
        let tether = Tether::new(id, inbox, Address::first(keeper), Keeper::Owner);
        let tether = tether.joining(end, keepers, lost);
        let reference = Reference::new(tether, end, Some(self.id), self.process.account);
        self.endpoints.references.insert(self.cx, reference);
        let descriptor = self.process.add(Description::of([(end, id)]));
        self.advance(call, Stage::Joining(descriptor));
    }

    fn on_joined(&mut self, call: CallId, descriptor: Descriptor) {
        let is_live = |it| self.endpoints.halves(it).all(|half| half.tether.ending().is_none());
        if self.process.descriptors.get(descriptor).is_some_and(is_live) {
            return self.complete(call, self.opened(descriptor).map(Reply::Opened));
        }
        let halves = self.process.descriptors.get(descriptor).map(|it| self.endpoints.halves(it));
        let last = halves.into_iter().flatten().next().map(|half| half.tether.hint().node);
        self.discard(descriptor);
        // A standby goes on sending it to a holder that only this node has lost.
        let is_cut_off = |it: &mut Opening| {
            let mut reported = it.lost.iter().take(it.reported);
            reported.any(|node| Some(*node) == last && it.keepers.contains(node))
        };
        match self.opening(call).is_some_and(is_cut_off) {
            true => self.complete(call, Err(CallError::Lost)),
            // The keeper is lost, or has yet to make the inbox, or to release its name.
            false => self.retry(call),
        }
    }

    fn connect(&mut self, call: CallId, listener: Listener, doubtful: bool) {
        self.opening(call).into_iter().for_each(|opening| opening.known = Some(listener.clone()));
        let (stage, caller) =
            (Stage::Connecting(listener.id), (self.caller(call), self.process.account));
        match self.endpoints.listeners.connect(self.cx, listener, caller, doubtful) {
            Ok(()) => self.advance(call, stage),
            Err(error) => self.complete(call, Err(error)),
        }
    }

    fn discard(&mut self, descriptor: Descriptor) {
        if let Some(description) = self.process.descriptors.remove(descriptor) {
            self.release(&description, None);
        }
    }

    fn retry(&mut self, call: CallId) {
        self.advance(call, Stage::Due(self.cx.now + FAST_TICK));
    }

    fn advance(&mut self, call: CallId, stage: Stage) {
        self.opening(call).into_iter().for_each(|opening| opening.stage = stage);
        self.pursue_opening(call);
    }

    fn opening(&mut self, call: CallId) -> Option<&mut Opening> {
        self.process.calls.get_mut(call)?.opening()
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
