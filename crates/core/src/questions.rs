//! Answers the holders that ask after a reference: here, left for another node, or gone.
//!
//! "Gone" takes the reference's seat away for good. So while the reference may be on its way to or
//! from this node, the question is held until this node knows.

use std::mem::take;

use crate::context::{Context, Event};
use crate::endpoints::Endpoints;
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::marks::Mark;
use crate::moving::Moves;
use crate::stream::{Address, Custody, Party};
use crate::wire::{Message, ToInbox};

/// Those that are held. They are put again on every tick, since no write waits for one.
#[derive(Default)]
pub(crate) struct Questions(Vec<Question>);

pub(crate) struct Question {
    pub inbox: InboxId,
    pub party: Party,
    /// The asker's.
    pub address: Address,
    /// The inbox of which the asker is the salvage.
    pub salvages: Option<InboxId>,
    /// A serial number from when it came.
    pub serial: u64,
}

impl Questions {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn put(
        &mut self,
        cx: &mut Context,
        endpoints: &mut Endpoints,
        moves: &Moves,
        question: Question,
    ) {
        // Its holder may have been succeeded by the copy that was salvaged, and not know it yet. Such
        // a holder cannot answer a new attach, so the question is then held.
        if let Some(lost) = question.salvages {
            endpoints.references.update(cx, question.party.reference, |it, cx| {
                if it.tether.inbox == lost && it.tether.is_attached() {
                    it.attach(cx);
                }
            });
        }
        self.answer(cx, endpoints, moves, question);
    }

    fn answer(
        &mut self,
        cx: &mut Context,
        endpoints: &mut Endpoints,
        moves: &Moves,
        question: Question,
    ) {
        let Question { inbox, party, address, salvages, serial } = question;
        let is_undecided = salvages.and_then(|lost| {
            let references = &mut endpoints.references;
            references.update(cx, party.reference, |it, cx| it.on_salvage(cx, lost, inbox, address))
        });
        // It has gone to a standby that may never have won. If it ends there, the asker must hear so.
        let is_astray = endpoints.references.get(party.reference).is_some_and(|it| {
            it.tether.can_send() && !it.tether.is_attached() && it.tether.hint().term > address.term
        });
        if is_astray || is_undecided == Some(true) {
            return self.0.push(question);
        }
        if endpoints.references.on_question(cx, inbox, party, address) {
            return;
        }
        if moves.may_bring(party.reference)
            || endpoints.inboxes.may_carry(cx, party.reference, party.epoch.keeper)
            || endpoints.listeners.may_open(party.reference, serial)
            || cx.events.iter().any(|event| begins_custody(event, party.reference))
        {
            cx.mark(Mark::QuestionHeld);
            cx.tick_soon();
            return self.0.push(question);
        }
        let body = match moves.has_in_doubt(party.reference) {
            true => ToInbox::Lapse,
            false => endpoints
                .inboxes
                .true_keeper(party)
                .map_or(ToInbox::Gone, |to| ToInbox::Left { to, rank: 0 }),
        };
        cx.send(address.node, Message::ToInbox { inbox, from: party, body });
    }

    pub fn tick(&mut self, cx: &mut Context, endpoints: &mut Endpoints, moves: &Moves) {
        take(&mut self.0).into_iter().for_each(|held| self.answer(cx, endpoints, moves, held));
    }

    /// The node will ask again, or is lost.
    pub fn drop_those_of(&mut self, node: NodeId) {
        self.0.retain(|held| held.address.node != node);
    }
}

/// Whether the event will make this node the keeper of the reference. A standby that has just taken
/// over has neither its mirror nor, until then, the references in its messages.
fn begins_custody(event: &Event, reference: ReferenceId) -> bool {
    matches!(event, Event::Custody(parcel, _, Custody::Begins)
        if parcel.halves().iter().any(|half| half.reference == reference))
}
