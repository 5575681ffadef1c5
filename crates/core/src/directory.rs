//! The directory: each inbox's birth node is its *home*, and knows where it is for as long as it lasts.
//!
//! No other node says where an inbox has gone. The old one turns its references away at the seal, so
//! their questions are waiting at the home when the commit brings the answer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::limits::{DEADLINE, ms};
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::{Address, Party, ToHome, ToReference};

/// A reference that still seeks asks again well within this.
const QUESTION_LIFE: Duration = ms(1_000);

#[derive(Default)]
pub(crate) struct Directory {
    entries: BTreeMap<InboxId, Entry>,
    /// Those that have no answer yet.
    questions: BTreeMap<InboxId, Vec<Question>>,
}

struct Entry {
    address: Address,
    published: Time,
    /// Kept a little longer, so that a late publication does not bring it back.
    ended: bool,
}

struct Question {
    node: NodeId,
    party: Party,
    tried: Address,
    asked: Time,
}

impl Directory {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn on_message(&mut self, cx: &mut Context, node: NodeId, inbox: InboxId, body: ToHome) {
        // The holder itself says so: one that it turned away may have come too soon.
        let confirmed = matches!(body, ToHome::Publish { address, .. } if address.node == node);
        match body {
            ToHome::Publish { address, ended } => {
                let stale = |it: &Entry| it.ended || it.address.rank() > address.rank();
                if !self.entries.get(&inbox).is_some_and(stale) {
                    self.entries.insert(inbox, Entry { address, published: cx.now, ended });
                }
            }
            ToHome::Locate { party, tried } => {
                cx.mark(Mark::DirectoryLookup);
                let questions = self.questions.entry(inbox).or_default();
                questions.retain(|question| question.party.reference != party.reference);
                questions.push(Question { node, party, tried, asked: cx.now });
            }
        }
        let Some(mut questions) = self.questions.remove(&inbox) else { return };
        let address = self.entries.get(&inbox).map_or(Address::first(cx.id), |it| it.address);
        let is_news = |question: &mut Question| {
            (confirmed || question.tried != address) && question.tried.rank() <= address.rank()
        };
        for Question { node, party, .. } in questions.extract_if(.., is_news) {
            cx.tell(node, inbox, party, ToReference::Moved { address, since: cx.now });
        }
        if !questions.is_empty() {
            self.questions.insert(inbox, questions);
        }
    }

    pub fn census(&mut self, cx: &Context) {
        self.entries.retain(|_, entry| {
            let gone = entry.ended || !cx.roster.contains(entry.address.node);
            !gone || cx.now.since(entry.published) < DEADLINE
        });
        self.questions.retain(|_, questions| {
            questions.retain(|question| cx.now.since(question.asked) < QUESTION_LIFE);
            !questions.is_empty()
        });
    }
}
