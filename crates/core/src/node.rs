//! One node: routes each input, and all that follows from it, to the part that owns the state.

use crate::arbiter::{Answer, Era, QueryId};
use crate::budget::{Account, Quota};
use crate::context::{Asker, Caller, Context, Event};
use crate::directory::Directory;
use crate::drain::{Drain, Holdings};
use crate::driver::{Effect, Input, PeerEvent};
use crate::id::{InboxId, NodeId, ProcessId, ReferenceId};
use crate::limits::{BEAT, CENSUS, Limits};
use crate::marks::{Mark, Marks};
use crate::moving::Moves;
use crate::process::Processes;
use crate::reference::Reference;
use crate::roster::{Duty, Roster};
use crate::time::Time;
use crate::view::{CopyView, InboxView, Place, ProcessView, ReferenceView, Usage};
use crate::wire::{Message, Sign};

pub struct Config {
    pub id: NodeId,
    pub limits: Limits,
    pub era: Era,
    pub roster: Roster,
}

pub struct Node {
    cx: Context,
    processes: Processes,
    moves: Moves,
    directory: Directory,
    drain: Drain,
    next_beat: Time,
    next_census: Time,
}

impl Node {
    pub fn new(now: Time, config: Config) -> Self {
        let mut node = Self {
            cx: Context::new(now, config.id, config.limits, config.era),
            processes: Processes::default(),
            moves: Moves::default(),
            directory: Directory::default(),
            drain: Drain::default(),
            next_beat: now + BEAT,
            next_census: now,
        };
        node.on_roster(config.roster);
        node
    }

    pub fn id(&self) -> NodeId {
        self.cx.id
    }

    /// Makes a process with no descriptors, running here.
    pub fn start_process(&mut self, account: Account) -> ProcessId {
        let id = self.cx.mint.id();
        self.processes.start(id, account);
        id
    }

    /// There is none at first. An account that is over the new one keeps what it has.
    pub fn set_quota(&mut self, quota: Quota) {
        self.cx.budget.quota = quota;
    }

    /// Appends to `out` all that follows from `input`.
    pub fn handle(&mut self, now: Time, input: Input, out: &mut Vec<Effect>) {
        self.cx.advance_to(now);
        std::mem::swap(&mut self.cx.effects, out);
        self.on_input(input);
        self.settle();
        std::mem::swap(&mut self.cx.effects, out);
    }

    /// When the next `Input::Tick` is due: a quarter of a second away at most.
    pub fn next_deadline(&self) -> Time {
        self.processes.next_deadline().map_or(self.cx.next_tick, |call| call.min(self.cx.next_tick))
    }

    pub fn marks(&self) -> &Marks {
        &self.cx.marks
    }

    pub fn processes(&self) -> Vec<ProcessView> {
        self.processes.views()
    }

    pub fn inboxes(&self) -> Vec<InboxView> {
        self.inboxes_after(None).collect()
    }

    pub fn references(&self, now: Time) -> Vec<ReferenceView> {
        self.references_after(now, None).collect()
    }

    /// `None` too if the reference is not on this node.
    pub fn owner_of(&self, reference: ReferenceId) -> Option<ProcessId> {
        self.processes.endpoints.references.get(reference)?.owner
    }

    pub fn processes_after(&self, after: Option<ProcessId>) -> impl Iterator<Item = ProcessId> {
        self.processes.ids_after(after)
    }

    pub fn inboxes_after(&self, after: Option<InboxId>) -> impl Iterator<Item = InboxView> {
        self.processes.endpoints.inboxes.views(&self.cx, after)
    }

    pub fn references_after(
        &self,
        now: Time,
        after: Option<ReferenceId>,
    ) -> impl Iterator<Item = ReferenceView> {
        let view = move |reference: &Reference| ReferenceView {
            id: reference.tether.id,
            inbox: reference.tether.inbox,
            direction: reference.direction(),
            process: reference.owner,
            holder: reference.tether.hint().node,
            attached: reference.tether.is_attached(),
            failed: reference.tether.ending().is_some(),
            out_of_touch: now.since(reference.tether.in_touch(&self.cx)),
            outbox_bytes: reference.bytes(),
            blocked: reference
                .outbox()
                .and_then(|it| it.blockage(&self.cx, &reference.tether, reference.account)),
        };
        self.processes.endpoints.references.after(after).map(view)
    }

    pub fn copies(&self) -> Vec<CopyView<'_>> {
        let endpoints = &self.processes.endpoints;
        let cargo = self.moves.cargoes().flat_map(|cargo| &cargo.references);
        let references = endpoints.references.iter().map(|half| (half, Place::Outbox));
        let mut copies = Vec::new();
        for (reference, place) in references.chain(cargo.map(|half| (half, Place::Cargo))) {
            let writes = reference.outbox().into_iter().flat_map(|outbox| outbox.writes());
            copies.extend(writes.map(|data| CopyView {
                inbox: reference.tether.inbox,
                place,
                data,
            }));
        }
        let cargo = self.moves.cargoes().flat_map(|cargo| &cargo.inboxes);
        let cargo = cargo.map(|inbox| (inbox.id, &inbox.ledger, Place::Cargo));
        for (inbox, ledger, place) in endpoints.inboxes.ledgers().chain(cargo) {
            copies.extend(ledger.unread().map(|data| CopyView { inbox, place, data }));
            let granted = ledger.unconfirmed().flat_map(|grant| &grant.chunks);
            copies.extend(granted.map(|data| CopyView { inbox, place: Place::Grant, data }));
        }
        copies
    }

    pub fn usage(&self) -> Usage {
        let endpoints = &self.processes.endpoints;
        let mut usage = Usage {
            buffered_bytes: self.cx.budget.bytes(),
            accounts: self.cx.budget.accounts() as u64,
            processes: self.processes.len() as u64,
            references: endpoints.references.len() as u64,
            moves: self.moves.len() as u64,
            directory_entries: self.directory.len() as u64,
            listeners: endpoints.listeners.len() as u64,
            names: endpoints.names.len() as u64,
            queries: self.cx.queries() as u64,
            peers: self.cx.peers.len() as u64,
            ..Usage::default()
        };
        endpoints.inboxes.add_usage(&mut usage);
        usage
    }

    pub fn duty(&self) -> Duty {
        self.cx.duty
    }

    /// What keeps a drain from ending.
    pub fn holdings(&self) -> Holdings {
        let (cx, endpoints, usage) = (&self.cx, &self.processes.endpoints, self.usage());
        Holdings {
            processes: usage.processes,
            moves: self.moves.unfinished(cx) as u64,
            inboxes: usage.inboxes,
            references: endpoints.references.ownerless() as u64,
            mirrors: usage.mirrors,
            desks: endpoints.listeners.stations_and_desks() as u64,
            directory_entries: usage.directory_entries,
            names: usage.names,
            unannounced: !cx.roster.is_leaving(cx.id),
            tombstones_for: self.drain.tombstones_for(cx),
        }
    }

    fn on_input(&mut self, input: Input) {
        let Self { cx, processes, moves, .. } = self;
        match input {
            Input::Frame { from, .. } | Input::Sign { from, .. } | Input::LinkReset(from)
                if from == cx.id => {}
            Input::Frame { from, frame } => match frame.0 {
                Message::Sign(sign) => self.on_sign(from, sign, true),
                message if cx.peers.admit_frame(cx.now, from) => self.on_message(from, message),
                _ => {}
            },
            Input::Sign { from, sign } => self.on_sign(from, sign, false),
            Input::Peer { event: PeerEvent::Suspected | PeerEvent::Cleared, .. } => {}
            Input::LinkReset(node) | Input::Peer { node, .. } => {
                cx.mark(Mark::LinkReset);
                if let Some(time) = cx.peers.on_link_reset(cx.now, node, &mut cx.effects) {
                    cx.tick_by(time);
                }
                self.on_reset(node);
            }
            Input::Behind => cx.note_behind(),
            Input::Tick => self.tick(),
            Input::Roster(roster) => self.on_roster(roster),
            Input::Superseded(node) => moves.on_superseded(cx.now, node),
            Input::Era(era) => moves.on_era(cx, era),
            Input::Reregistered => processes.on_reregistered(cx.now),
            Input::Duty(duty) => self.drain.set_duty(cx, duty),
            Input::Answer { query, answer } => self.on_answer(query, answer),
            Input::Call { process, call } => processes.call(cx, process, call),
            Input::Cancel { process, call } => processes.cancel(cx, Caller { process, call }),
            Input::Kill(process) => {
                moves.on_killed(cx, processes, process);
                processes.kill(cx, process);
            }
            Input::Move { process, target, tag } => {
                moves.begin(cx, processes, process, target, tag)
            }
            Input::Frozen { id, state } => moves.on_frozen(cx, processes, id, state),
            Input::Restored { id, result } => moves.on_restored(cx, processes, id, result),
        }
    }

    /// Works until nothing is left to do. Each stage runs only once those before it are at rest.
    fn settle(&mut self) {
        loop {
            while let Some(event) = self.cx.events.pop_front() {
                self.on_event(event);
            }
            let Self { cx, processes, moves, directory, .. } = self;
            processes.endpoints.inboxes.flush(cx);
            processes.endpoints.listeners.flush(cx);
            if cx.events.is_empty() {
                processes.endpoints.names.flush(cx);
                directory.flush(cx);
            }
            if cx.events.is_empty() {
                processes.expire_calls(cx);
            }
            if cx.events.is_empty() {
                moves.advance(cx, processes);
            }
            if cx.events.is_empty() && !processes.endpoints.has_changes() {
                return;
            }
        }
    }

    fn on_event(&mut self, event: Event) {
        let Self { cx, processes, directory, .. } = self;
        let endpoints = &mut processes.endpoints;
        match event {
            Event::Message(message) => self.on_message(self.cx.id, message),
            Event::Unanswered(node) => {
                if cx.peers.drop_if_link_dead(cx.now, node, &mut cx.effects) {
                    self.on_reset(node);
                }
            }
            Event::Done(caller, result) => processes.on_done(cx, caller, result),
            Event::Read { caller, chunks, parcels } => {
                processes.on_read(cx, caller, chunks, parcels)
            }
            Event::Stirred(process) => processes.on_stirred(cx, process),
            Event::Connected { caller, framing, reads, writes } => {
                processes.on_connected(cx, caller, framing, reads, writes)
            }
            Event::Unclaimed(caller) => processes.on_unclaimed(cx, caller),
            Event::ConnectionRefused(caller, hope) => processes.on_refused(cx, caller, hope),
            Event::Born { child, hint, in_touch, ending } => {
                endpoints.references.on_born(cx, child, hint, in_touch, ending)
            }
            Event::Custody(parcel, keeper, custody) => {
                endpoints.on_custody(cx, parcel, keeper, custody)
            }
            Event::Nested(reader, depth) => endpoints.references.on_nested(cx, reader, depth),
            Event::SeatGone(reference) => endpoints.inboxes.note_gone(cx.now, reference),
            Event::KeepName(name) => endpoints.names.keep(name),
            Event::ReleaseName(name, parting) => endpoints.names.release(cx.now, name, parting),
            Event::Publish(inbox, address, reach) => directory.publish(inbox, address, reach),
            Event::Lookup(inbox, reach) => directory.look_up(inbox, reach),
        }
    }

    fn on_message(&mut self, node: NodeId, message: Message) {
        let Self { cx, processes, moves, directory, .. } = self;
        let endpoints = &mut processes.endpoints;
        match message {
            Message::Sign(_) => {} // Taken on arrival.
            Message::ToInbox { inbox, from, body } => {
                endpoints.inboxes.on_message(cx, node, inbox, from, body)
            }
            Message::ToReference { inbox, to, body } => {
                endpoints.references.on_message(cx, node, inbox, to, body);
            }
            Message::Offer { inbox, stamp } => endpoints.inboxes.on_offer(cx, node, inbox, stamp),
            Message::ToMirror { inbox, ticket, body } => {
                endpoints.inboxes.on_to_mirror(cx, node, inbox, ticket, body)
            }
            Message::ToHolder { inbox, ticket, body } => {
                endpoints.inboxes.on_to_holder(cx, node, inbox, ticket, body)
            }
            Message::ToTarget { id, body } => moves.on_to_target(cx, processes, node, id, body),
            Message::ToSource { id, body } => moves.on_to_source(cx, processes, node, id, body),
            Message::Listener { id, body } => endpoints.listeners.on_message(cx, node, id, body),
            Message::Publish(batch) => directory.on_publish(cx.now, batch),
            Message::Lookup(batch) => {
                directory.on_lookup(cx, node, batch, |inbox| endpoints.inboxes.address(inbox))
            }
            Message::Found(found) => endpoints.references.on_found(cx, found),
            Message::NameKept(name) => {
                if endpoints.names.on_kept_elsewhere(&name) {
                    endpoints.listeners.on_kept_elsewhere(&name);
                }
            }
        }
    }

    fn on_answer(&mut self, query: QueryId, answer: Answer) {
        let Self { cx, processes, moves, .. } = self;
        match cx.take_asker(query) {
            Some(Asker::Move(id)) => moves.on_answer(cx, processes, id, &answer),
            Some(Asker::Inbox(inbox, question)) => {
                processes.endpoints.inboxes.on_answer(cx, inbox, question, &answer)
            }
            Some(Asker::Name(name)) => processes.endpoints.names.on_answer(cx, name, &answer),
            Some(Asker::Opening(caller, proposed)) => {
                processes.on_answer(cx, caller, query, proposed, answer)
            }
            None => {}
        }
    }

    fn on_sign(&mut self, from: NodeId, sign: Sign, on_link: bool) {
        let cx = &mut self.cx;
        if cx.peers.on_sign(cx.now, from, sign, on_link, cx.input_delay(), &mut cx.effects) {
            cx.mark(Mark::SessionChanged);
            self.on_reset(from);
        }
        if let Some(seeking) = sign.seeking {
            self.processes.endpoints.inboxes.on_seeking(&self.cx, from, seeking);
        }
    }

    /// Frames to or from `node` may have been lost, and nothing is attached across to it any more.
    fn on_reset(&mut self, node: NodeId) {
        let Self { cx, processes, moves, .. } = self;
        processes.endpoints.inboxes.on_reset(cx, node);
        processes.endpoints.references.on_reset(cx, node);
        processes.endpoints.listeners.on_reset(cx, node);
        moves.on_reset(cx, processes, node);
    }

    fn on_roster(&mut self, roster: Roster) {
        self.directory.choose_shards(&roster);
        self.cx.buddies.choose(self.cx.id, &roster);
        self.cx.roster = roster;
        self.processes.endpoints.listeners.on_roster(&self.cx);
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        if now < self.cx.next_tick {
            return; // Only a call's deadline has come.
        }
        self.cx.peers.note_tick(now, self.cx.next_tick);
        let beat = now >= self.next_beat;
        if beat {
            self.next_beat = now + BEAT;
        }
        (self.cx.ticked, self.cx.next_tick) = (now, self.next_beat);
        // The census goes first: after a pause it renews the watches that the peers' tick would find lapsed.
        let census = now >= self.next_census;
        if census {
            self.next_census = now + (CENSUS - BEAT / 2);
            self.census();
        }
        self.tick_peers(beat);
        let Self { cx, processes, moves, .. } = self;
        processes.endpoints.references.tick(cx);
        processes.endpoints.inboxes.tick(cx, beat, census);
        processes.endpoints.listeners.tick(cx);
        moves.tick(cx, processes);
    }

    fn tick_peers(&mut self, beat: bool) {
        let cx = &mut self.cx;
        let findings = cx.peers.tick(cx.now, beat, cx.may_suspect(), &mut cx.effects);
        (0..findings.newly_suspected).for_each(|_| cx.mark(Mark::PeerSuspected));
        (0..findings.revived).for_each(|_| cx.mark(Mark::PeerRevived));
        if findings.any_suspected {
            cx.hurry();
        }
        if findings.newly_suspected > 0 && !cx.peers.is_strained(cx.now) {
            self.census();
        }
        findings.dropped.into_iter().for_each(|node| self.on_reset(node));
    }

    fn census(&mut self) {
        let Self { cx, processes, moves, directory, .. } = self;
        processes.endpoints.references.census(cx);
        processes.endpoints.inboxes.census(cx);
        processes.endpoints.listeners.census(cx.now);
        processes.endpoints.names.census(cx.now);
        processes.census(cx.now);
        moves.census(cx);
        directory.census(cx.now);
        if cx.duty == Duty::Draining {
            let left = self.holdings();
            self.drain.census(&mut self.cx, left);
        }
    }
}
