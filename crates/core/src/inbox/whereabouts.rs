//! How a holder and its references keep track of each other.
//!
//! Every seat names one node, and is attached there or waits for that node's answer: an attach,
//! "left for another node" or "gone". The node answers however late, or the mesh finds it lost. So
//! a seat needs no deadline.
//!
//! The target of a move says so as soon as it is prepared. If the source is then lost, the target is
//! asked in its place, since it may be too busy to have run the process yet.

use std::collections::BTreeMap;

use super::deaths::has_died_with;
use super::election;
use super::health::Health;
use super::holder::Holder;
use super::replication::{Member, Sequel};
use crate::context::{Context, Event, Reach};
use crate::id::{NodeId, ReferenceId};
use crate::ledger::{Command, Presence, Seat};
use crate::limits::SUSPECTS_MAX;
use crate::marks::Mark;
use crate::stream::{Address, Epoch, Keeper, Party, Successor, Suspects};
use crate::timing::{FAST_TICK, HEALING_PATIENCE, TICK};
use crate::wire::ToReference;

impl Holder {
    /// Asks after every reference that has not attached, unless that has been done.
    ///
    /// After a move or a swap this waits for a tick, by when the old node's push has brought most.
    pub(super) fn ask_seats(&mut self, cx: &mut Context) {
        let salvages = self.ledger.salvages();
        for (reference, seat) in self.ledger.seats.iter_mut() {
            if seat.presence == Presence::Unasked {
                seat.presence = Presence::Asked;
                let body = ToReference::Ask { address: self.address, salvages };
                cx.tell(seat.named(), self.id, Party { reference, epoch: seat.epoch }, body);
            }
        }
    }

    /// A straggler on `node` is back. The others there are asked after before it is answered, so that
    /// they have retracted their grants by the time that it claims.
    pub(super) fn ask_neighbours(&mut self, cx: &mut Context, node: NodeId) {
        let neighbours = self.ledger.seats.values_mut().filter(|seat| seat.node == node);
        for seat in neighbours.filter(|seat| seat.presence == Presence::Lost) {
            seat.presence = Presence::Unasked;
        }
        self.ask_seats(cx);
    }

    /// Frames to or from `node` were lost, and with them perhaps a question or a last word.
    pub(super) fn ask_again(&mut self, cx: &mut Context, node: NodeId) {
        self.seats_on(node).into_iter().for_each(|id| self.detach(id));
        self.ask_seats(cx);
    }

    pub(super) fn evict_all_on(&mut self, cx: &mut Context, node: NodeId) {
        // A node that wakes hears of its losses one by one, and this one is from before the copies met.
        let may_heal = self.ledger.is_patient() && !cx.peers.has_crashed(node);
        let patience = if may_heal { HEALING_PATIENCE } else { FAST_TICK };
        if self.replication.reunited.is_some_and(|at| cx.now.since(at) <= patience) {
            return self.ask_again(cx, node);
        }
        let mut lost = self.seats_on(node);
        lost.retain(|&id| {
            self.ledger.seats.get(id).is_some_and(|it| it.presence != Presence::Lost)
        });
        for seat in self.ledger.seats.values_mut() {
            seat.target.take_if(|&mut target| target == node && !seat.has_lost_source);
        }
        let count = lost.len();
        lost.retain(|&id| !self.turn_to_target(cx, id));
        if lost.len() < count {
            self.ask_seats(cx);
        }
        self.evict_with(cx, lost, node);
    }

    /// The same if another node has lost `node`. This one's session with it goes on, so the writers there
    /// would wait for a deadline of their own unless they were told.
    pub(super) fn evict_on_hearsay(&mut self, cx: &mut Context, node: NodeId) {
        let writers =
            self.ledger.seats.iter().filter(|(_, it)| it.node == node && it.writing().is_some());
        let writers =
            Vec::from_iter(writers.map(|(reference, it)| Party { reference, epoch: it.epoch }));
        self.evict_all_on(cx, node);
        for writer in writers.into_iter().filter(|it| self.ledger.seats.get(it.reference).is_none())
        {
            self.replication.answer(cx, self.id, node, writer, ToReference::Evicted);
        }
    }

    /// The target that was asked in place of a lost source does not run the process. A reader may
    /// have resumed on that source, so it must become a straggler.
    pub(super) fn on_not_arrived(&mut self, cx: &mut Context, id: ReferenceId) {
        if let Some(source) = self.ledger.seats.get(id).map(|seat| seat.node) {
            self.evict_with(cx, vec![id], source);
        }
    }

    /// Keeps heartbeats going with the targets that may soon be asked. One that is out of reach too
    /// would otherwise put the error off by a deadline of its own.
    pub(super) fn watch_targets(&self, cx: &mut Context) {
        for seat in self.ledger.seats.values() {
            if let Some(target) = seat.target.filter(|&it| it != cx.id && cx.misses(seat.node)) {
                cx.heartbeat(target, TICK);
            }
        }
    }

    /// Returns whether the seat has a target to name in place of the node that is lost.
    fn turn_to_target(&mut self, cx: &Context, id: ReferenceId) -> bool {
        let Some(seat) = self.ledger.seats.get_mut(id) else { return false };
        if seat.has_lost_source || seat.target.is_none_or(|target| cx.misses(target)) {
            return false;
        }
        seat.has_lost_source = true;
        self.detach(id);
        true
    }

    /// Evicts the references that are `lost` with `node`.
    fn evict_with(&mut self, cx: &mut Context, mut lost: Vec<ReferenceId>, node: NodeId) {
        for &id in &lost {
            cx.mark(Mark::SeatLost);
            if let Some(seat) = self.ledger.seats.get_mut(id) {
                seat.presence = Presence::Lost;
                seat.forget_target();
            }
        }
        let has_crashed = cx.peers.has_crashed(node);
        // A node that has just woken may be about to hear that it has lost the standby too.
        let is_waking = self.shared && cx.peers.has_just_woken(cx.now);
        if !has_crashed && (is_waking || self.is_parted_from_standby(cx)) {
            lost.retain(|&id| !self.may_be_spared(id));
            cx.tick_next();
        }
        self.evict(cx, lost, has_crashed);
    }

    /// Nothing can be agreed for now, and the references that this node has lost may be waiting at that
    /// standby. So they are *spared*: they keep their seats until the two copies have met or parted.
    fn is_parted_from_standby(&self, cx: &Context) -> bool {
        self.replication.standbys().any(|it| {
            let is_missed = matches!(it.health, Health::Lost(_)) || cx.suspects(it.node);
            is_missed && !it.is_outbid_holder() && !it.is_dead && !cx.peers.has_crashed(it.node)
        })
    }

    /// The loss of the last readers cannot wait, since it decides whether this copy is the one to go on.
    fn may_be_spared(&self, id: ReferenceId) -> bool {
        let is_served = |seat: &Seat| seat.is_at_rest_on(self.address.node);
        self.ledger.seats.get(id).is_some_and(|seat| {
            seat.writing().is_some() || seat.is_reader() && self.ledger.readers().any(is_served)
        })
    }

    pub(super) fn spared(&self) -> Vec<ReferenceId> {
        let is_spared = |seat: &Seat| seat.presence == Presence::Lost && !seat.is_straggler();
        self.ledger.seats.iter().filter(|(_, seat)| is_spared(seat)).map(|(id, _)| id).collect()
    }

    /// A standby that was lost is back, so the nodes of those that were spared get a new chance to answer.
    pub(super) fn ask_spared(&mut self, cx: &mut Context) {
        self.replication.reunited = Some(cx.now);
        self.spared().into_iter().for_each(|id| self.detach(id));
        self.ask_seats(cx);
    }

    pub(super) fn evict_spared_if_due(&mut self, cx: &mut Context) {
        let mut due = self.spared();
        // The standby's node can be back before the standby has spoken. A patient stream has no error
        // that asking once more would put off.
        if !due.is_empty() && self.ledger.is_patient() && !self.is_parted_from_standby(cx) {
            return self.ask_spared(cx);
        }
        due.retain(|&id| !(self.is_parted_from_standby(cx) && self.may_be_spared(id)));
        self.evict(cx, due, false);
    }

    /// Its process is in doubt, and may yet run on one node or the other.
    pub(super) fn on_lapse(&mut self, cx: &mut Context, id: ReferenceId) {
        self.ledger.seats.get_mut(id).into_iter().for_each(|it| it.presence = Presence::Asked);
        self.evict(cx, [id], false);
    }

    /// Takes the writers' seats away, and makes stragglers of the readers.
    pub(super) fn evict(
        &mut self,
        cx: &mut Context,
        lost: impl IntoIterator<Item = ReferenceId>,
        has_crashed: bool,
    ) {
        // One announcement for all, or each reader would be told once for every writer.
        let mut is_news = false;
        for id in lost {
            let seat = self.ledger.seats.get(id);
            let command = match seat.and_then(Seat::reading) {
                Some(reading) if reading.lapsed_at.is_some() && !reading.has_bytes() => {
                    continue;
                }
                Some(_) => Command::Lapse { reader: id },
                None => Command::Remove { reference: id, lost: true },
            };
            is_news |= self.unseat(cx, id, command);
        }
        if is_news {
            // An ending would be told to the writers, and a standby that is back could not undo that.
            let has_crashed = has_crashed && self.ledger.ending().is_none();
            self.replication.defer(Sequel::Vanished { has_crashed });
        }
    }

    /// Tells the readers of a shared inbox which of its writers' nodes are suspected, so that they can
    /// count those writers lost even if this node fails before it has said so.
    ///
    /// A node is named only while every standby answers. Otherwise it may be this node that is cut
    /// off, and the writer goes on without it.
    pub(super) fn forewarn(&mut self, cx: &mut Context) {
        let answers = |it: &Member| {
            it.health == Health::Present && election::silence(cx, it.node).length <= TICK
        };
        let standbys_answer = self.replication.standbys().all(answers);
        let is_named = |node| self.suspects.nodes.iter().any(|&(named, _)| named == node);
        let is_suspect = |seat: &&Seat| standbys_answer || is_named(seat.node);
        let mut nodes = BTreeMap::new();
        for seat in self.suspected_writers(cx).filter(is_suspect) {
            *nodes.entry(seat.node).or_default() += 1;
        }
        let nodes = Vec::from_iter(nodes.into_iter().take(SUSPECTS_MAX));
        if nodes != self.suspects.nodes {
            self.suspects = Suspects { lost: self.ledger.losses().writers, nodes };
            let seats = self.ledger.seats.iter();
            let readers = seats.filter(|(_, seat)| seat.is_attached() && seat.reading().is_some());
            for reader in readers.map(|(id, _)| id).collect::<Vec<_>>() {
                self.answer(cx, reader, ToReference::Suspects(self.suspects.clone()));
            }
        }
    }

    /// One that lies in a message is none, since it can outlive the node that its seat names.
    pub(super) fn suspected_writers(&self, cx: &Context) -> impl Iterator<Item = &Seat> {
        self.ledger.seats.values().filter(|seat| {
            self.shared
                && seat.epoch.keeper == Keeper::Owner
                && seat.writing().is_some_and(|writing| !writing.closed)
                && cx.suspects(seat.node)
        })
    }

    /// Corrects a reader that has counted a writer lost by itself. To have no suspects is not enough,
    /// since a holder that has just taken over has none either.
    pub(super) fn vouch_for_writers(&mut self, cx: &mut Context, reader: ReferenceId) {
        let is_missed = |seat: &Seat| {
            seat.writing().is_some_and(|writing| !writing.closed)
                && (!seat.is_attached() || cx.suspects(seat.node))
        };
        if !self.ledger.seats.values().any(is_missed) {
            self.answer(cx, reader, ToReference::WritersPresent(self.ledger.losses()));
        }
    }

    /// Dismisses the stragglers that have nothing left to come back for, or whose nodes are dead.
    pub(super) fn dismiss_stragglers(&mut self, cx: &mut Context) {
        if !self.ledger.has_had_stragglers() {
            return;
        }
        self.follow_stragglers(cx);
        let is_dead = |seat: &Seat| {
            is_on_dead_node(cx, seat) && has_died_with(cx, &self.ledger, seat, seat.node)
        };
        // Only it can say whether its last grant arrived. Its node may seem to have crashed, and only be deaf.
        let is_owed = |id| self.ledger.owes(id) || self.ledger.may_reclaim(id);
        let done = self.ledger.stragglers().filter(|&(id, it)| !is_owed(id) || is_dead(it));
        for id in done.map(|(id, _)| id).collect::<Vec<_>>() {
            self.dismiss_straggler(cx, id);
        }
    }

    /// One whose node is dead may have left it in time, so it is for its destination to say. That
    /// cannot speak for one in a message, which goes wherever its receiver has moved since.
    fn follow_stragglers(&mut self, cx: &mut Context) {
        let orphans = self.ledger.stragglers().filter(|(_, seat)| is_on_dead_node(cx, seat));
        let orphans = orphans.filter(|(_, seat)| seat.epoch.keeper == Keeper::Owner);
        let moved = orphans.filter_map(|(reference, seat)| {
            Some((
                Party { reference, epoch: seat.epoch },
                seat.destination.filter(|&it| it != seat.node)?,
            ))
        });
        for (party, node) in moved.collect::<Vec<_>>() {
            self.apply(cx, Command::Attach { party, node, knows: 0 });
            self.detach(party.reference);
            self.ask_seats(cx);
        }
    }

    pub(super) fn dismiss_straggler(&mut self, cx: &mut Context, id: ReferenceId) {
        let seat = self.ledger.seats.get(id).filter(|seat| seat.is_attached());
        let told = seat.map(|seat| (seat.node, Party { reference: id, epoch: seat.epoch }));
        self.remove(cx, id, false);
        if let Some((node, party)) = told {
            self.replication.answer(cx, self.id, node, party, ToReference::Lost);
        }
    }

    /// Has the stragglers asked after whose nodes may be back. They may not know where the inbox is.
    pub(super) fn seek_stragglers(&mut self, cx: &Context) {
        for seat in
            self.ledger.seats.values_mut().filter(|it| it.is_straggler() && !it.is_attached())
        {
            if cx.roster.contains(seat.node) || cx.peers.is_answering(seat.node) {
                seat.presence = Presence::Unasked;
            }
        }
    }

    pub(super) fn detach(&mut self, id: ReferenceId) {
        if let Some(seat) = self.ledger.seats.get_mut(id) {
            seat.presence = Presence::Unasked;
            self.turned_down.remove(id);
        }
    }

    /// A reader has been heard from on `node`, though not by an attach here. Returns whether it has a
    /// seat. The node that it has left may have forgotten it, and would say that it is gone.
    pub(super) fn locate(&mut self, cx: &mut Context, node: NodeId, party: Party) -> bool {
        let Some(seat) = self.ledger.seats.get(party.reference) else { return false };
        if party.epoch > seat.epoch && node != seat.node {
            self.apply(cx, Command::Attach { party, node, knows: 0 });
            self.detach(party.reference);
        }
        true
    }

    /// The answer frees the sender, which may forget the reference once no copy of the ledger names it.
    pub(super) fn on_left(&mut self, cx: &mut Context, node: NodeId, from: Party, to: Successor) {
        let id = from.reference;
        if self.ledger.seats.get(id).is_some_and(|seat| seat.heeds(node, from.epoch)) {
            cx.mark(Mark::SeatForwarded);
            let party = Party { epoch: from.epoch.max(Epoch::first(to.keeper)), ..from };
            self.apply(cx, Command::Attach { party, node: to.node, knows: 0 });
            self.detach(id);
            self.ask_seats(cx);
        }
        self.replication.answer(cx, self.id, node, from, ToReference::Gone);
    }

    /// Whether a reference and its inbox may both name one silent node, having left it at one time.
    pub(super) fn may_be_sought(&self, cx: &Context, seat: &Seat) -> bool {
        let is_awaited = !seat.is_attached() && !seat.is_straggler();
        is_awaited && seat.knows < self.address.rank() && cx.misses(seat.node)
    }

    /// Tells the directory, if a reference may have no other way to find the inbox.
    pub(super) fn publish(&self, cx: &mut Context) {
        if self.ledger.seats.values().any(|seat| self.may_be_sought(cx, seat)) {
            cx.raise(Event::Publish(self.id, self.address, Reach::Wide));
        }
    }

    /// The same for stragglers. No tombstone is kept for them, and they may read before they are asked after.
    pub(super) fn publish_for_stragglers(&self, cx: &mut Context) {
        let is_behind = |seat: &Seat| !seat.is_attached() && seat.knows < self.address.rank();
        if self.ledger.stragglers().any(|(_, seat)| is_behind(seat)) {
            cx.raise(Event::Publish(self.id, self.address, Reach::Wide));
        }
    }

    /// Where the inbox is likeliest to go on, if this holder gives up.
    pub(super) fn likely_heir(&self) -> Option<Address> {
        let living = self.replication.standbys().filter(|member| !member.is_dead);
        living.max_by_key(|member| member.is_sought).map(|heir| self.address.next_term(heir.node))
    }

    /// Everyone who counts on this node for an answer.
    pub(super) fn parties(&self) -> Vec<(NodeId, Party)> {
        // Writers first: they hold the stream up, and may each need a new link.
        let (writers, readers): (Vec<_>, Vec<_>) = self
            .ledger
            .seats
            .iter()
            .filter(|(_, it)| it.presence != Presence::Lost)
            .partition(|(_, seat)| seat.writing().is_some());
        let seats = writers.into_iter().chain(readers);
        let seated = seats.flat_map(|(reference, seat)| {
            seat.nodes().map(move |node| (node, Party { reference, epoch: seat.epoch }))
        });
        let unseated = |&(node, party): &(NodeId, Party)| {
            let seat = self.ledger.seats.get(party.reference);
            seat.is_none_or(|seat| (seat.node, seat.epoch) != (node, party.epoch))
        };
        seated.chain(self.replication.held_parties().filter(unseated)).collect()
    }

    /// The nodes that its seats, its mirrors and its offers name.
    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let mirrors = self.replication.mirrors.iter().map(|member| member.node);
        let offered = self.replication.offers.nodes().iter().copied();
        self.ledger.seats.values().flat_map(Seat::nodes).chain(mirrors).chain(offered)
    }

    fn seats_on(&self, node: NodeId) -> Vec<ReferenceId> {
        self.ledger
            .seats
            .iter()
            .filter(|(_, seat)| seat.named() == node)
            .map(|(id, _)| id)
            .collect()
    }
}

fn is_on_dead_node(cx: &Context, seat: &Seat) -> bool {
    seat.presence == Presence::Lost && cx.peers.is_dead(seat.node)
}
