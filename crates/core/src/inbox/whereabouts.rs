//! How a holder and its references keep track of each other.
//!
//! Every seat names one node, and is attached there or waits for that node's answer: an attach,
//! "left for another node" or "gone". The node answers however late, or the mesh finds it lost. So
//! a seat needs no deadline.

use super::holder::Holder;
use super::replication::Health;
use crate::context::{Context, Event};
use crate::id::{NodeId, ReferenceId};
use crate::ledger::{Command, Presence, Seat};
use crate::marks::Mark;
use crate::stream::{Epoch, Party, Successor};
use crate::wire::{Forewarning, ToReference};

impl Holder {
    /// Asks after every reference that has not attached, unless that has been done.
    ///
    /// After a move or a swap this waits for a tick, by when the old node's push has brought most.
    pub(super) fn ask_seats(&mut self, cx: &mut Context) {
        for (reference, seat) in self.ledger.seats.iter_mut() {
            if seat.presence == Presence::Unasked {
                seat.presence = Presence::Asked;
                let body = ToReference::Ask { address: self.address };
                cx.tell(seat.node, self.id, Party { reference, epoch: seat.epoch }, body);
            }
        }
    }

    /// Frames to or from `node` were lost, and with them perhaps a question or a last word.
    pub(super) fn ask_again(&mut self, cx: &mut Context, node: NodeId) {
        self.seats_on(node).into_iter().for_each(|id| self.detach(id));
        self.ask_seats(cx);
    }

    pub(super) fn evict_all_on(&mut self, cx: &mut Context, node: NodeId) {
        let lost = self.seats_on(node);
        lost.iter().for_each(|&id| self.detach(id));
        // Nodes that hang up one after another are not serving each other behind a cut.
        let have_all_crashed = cx.peers.has_crashed(node)
            && self.replication.standbys().all(|member| {
                cx.peers.has_crashed(member.node)
                    || !member.election.is_open(self.ledger.questions())
            });
        let may_be_deposed = cx.peers.has_just_woken(cx.now)
            || self.replication.has_proposed(self.ledger.questions()) && !have_all_crashed
            || self.replication.standbys().any(|member| member.health != Health::Present);
        for id in lost {
            cx.mark(Mark::SeatLost);
            if may_be_deposed {
                self.remove_unless_deposed(cx, id, true)
            } else {
                self.remove(cx, id, true)
            }
        }
    }

    pub(super) fn detach(&mut self, id: ReferenceId) {
        if let Some(seat) = self.ledger.seats.get_mut(id) {
            seat.presence = Presence::Unasked;
            self.turned_down.remove(id);
        }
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

    pub(super) fn revise_forewarning(&mut self, cx: &mut Context) {
        let is_open = |seat: &&Seat| seat.writing().is_some_and(|writing| !writing.closed);
        let writers = || self.ledger.seats.values().filter(is_open).map(|seat| seat.node);
        let mut nodes: Vec<_> = writers().filter(|&node| cx.suspects(node)).collect();
        let is_final = nodes.len() == writers().count() && self.ledger.queued() == 0;
        nodes.sort_unstable();
        nodes.dedup();
        let is_needed = self.shared && !nodes.is_empty();
        let new = is_needed.then(|| Box::new(Forewarning { nodes, has_lost_any: false, is_final }));
        if new != self.forewarning {
            self.forewarning = new;
            self.ledger.seats.keys().into_iter().for_each(|id| self.forewarn(cx, id));
        }
    }

    /// It goes as an answer, so that it keeps its place behind the one to an attach.
    pub(super) fn forewarn(&mut self, cx: &mut Context, id: ReferenceId) {
        let seat = self.ledger.seats.get(id).filter(|seat| seat.is_attached());
        if seat.is_some_and(|seat| seat.reading().is_some() && seat.node != cx.id) {
            self.answer(cx, id, ToReference::Forewarning(self.forewarning.clone()));
        }
    }

    /// Whether a reference and its inbox may both name one dead node, having left it at one time.
    pub(super) fn may_be_sought(&self, cx: &Context, seat: &Seat) -> bool {
        !seat.is_attached() && seat.knows < self.address.rank() && cx.peers.is_unsteady(seat.node)
    }

    /// Tells the directory, if a reference may have no other way to find the inbox.
    pub(super) fn publish(&self, cx: &mut Context) {
        if self.ledger.seats.values().any(|seat| self.may_be_sought(cx, seat)) {
            cx.raise(Event::Publish(self.id, self.address));
        }
    }

    /// Everyone who counts on this node for an answer.
    pub(super) fn parties(&self) -> Vec<(NodeId, Party)> {
        // Writers first: they hold the stream up, and may each need a new link.
        let (writers, readers): (Vec<_>, Vec<_>) =
            self.ledger.seats.iter().partition(|(_, seat)| seat.writing().is_some());
        let seats = writers.into_iter().chain(readers);
        let seated =
            seats.map(|(reference, seat)| (seat.node, Party { reference, epoch: seat.epoch }));
        let unseated = |&(node, party): &(NodeId, Party)| {
            let seat = self.ledger.seats.get(party.reference);
            seat.is_none_or(|seat| (seat.node, seat.epoch) != (node, party.epoch))
        };
        let held = self.replication.held().map(|(node, party, _)| (node, party));
        seated.chain(held.filter(unseated)).collect()
    }

    /// The nodes that its seats, its mirrors and its offers name.
    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        let mirrors = self.replication.mirrors.iter().map(|member| member.node);
        let offered = self.replication.offers.nodes().iter().copied();
        self.ledger.seats.values().map(|seat| seat.node).chain(mirrors).chain(offered)
    }

    fn seats_on(&self, node: NodeId) -> Vec<ReferenceId> {
        self.ledger.seats.iter().filter(|(_, seat)| seat.node == node).map(|(id, _)| id).collect()
    }
}
