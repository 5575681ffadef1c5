//! The nodes of a shared inbox's copies decide a question that the arbiter has forgotten.
//!
//! A verdict matters only if some copy has heard it. So a node whose query is refused *polls* the nodes
//! that its copies name, then those that they name, and so on. If one has heard the verdict, that stands.
//! If none has, none ever will, and the poller's bid is the first. Either way the election gets the
//! answer that an arbiter could have given, and cannot tell the difference.
//!
//! Every copy was seeded by a holder, and a holder's node goes on naming its standbys. So a poll reaches
//! every copy that existed when it began, and of two polls at least one reaches the other's node. There
//! the poll of the lesser node waits or begins again, which is why no two can decide differently.
//!
//! The question stays refused only if one of the nodes is dead, or no longer remembers that era. The poll
//! then looks in the directory for a holder that has gone on, so that no salvage is made beside it.

use std::collections::BTreeMap;

use super::inboxes::Inboxes;
use super::poll::{Poll, Reply};
use crate::arbiter::{Answer, Candidate, Question, Win};
use crate::context::Context;
use crate::id::{InboxId, NodeId};
use crate::ledger::Ledger;
use crate::marks::Mark;
use crate::stream::Address;
use crate::timing::{POLL_LIFE, POLL_PATIENCE};
use crate::wire::{Message, Testimony};

impl Inboxes {
    /// The arbiter has answered the `bid`, or an inspection.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        question: Question,
        bid: Option<(Candidate, Win)>,
        answer: Answer,
    ) {
        if answer != Answer::Refused && !self.verdicts.is_closed(question.era) {
            return self.tell_elections(cx, inbox, question, answer);
        }
        cx.mark(Mark::QuestionRefused);
        let poll = self.polls.entry(question).or_insert_with(|| Poll::new(cx, inbox));
        (poll.bid, poll.asked) = (poll.bid.or(bid), (cx.now, true));
        if poll.is_hopeless() {
            poll.look_up(cx);
        }
        let open = poll.with(Reply::Awaited).chain(poll.with(Reply::Deferred));
        Vec::from_iter(open).into_iter().for_each(|node| poll.ask(cx, question, node));
    }

    pub fn on_poll(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        inbox: InboxId,
        question: Question,
        serial: u64,
    ) {
        if let Some(own) = self.polls.get_mut(&question).filter(|_| from > cx.id) {
            *own = Poll { asked: own.asked, ..Poll::new(cx, own.inbox) }
        }
        let named = self.neighbours(inbox).flat_map(|(_, nodes)| nodes).collect();
        let mut testimony = self.verdicts.testify(question, named);
        if let Testimony::Unheard { neighbours, has_gone_on, goes_first } = &mut testimony {
            // A node hears from the arbiter only of the deaths of those that it has seen in the roster.
            let dead = Vec::from_iter(
                neighbours.iter().filter(|&&node| from != cx.id && cx.peers.is_dead(node)),
            );
            dead.into_iter().for_each(|&node| cx.send(from, Message::Superseded(node)));
            *goes_first = from < cx.id && self.polls.contains_key(&question);
            *has_gone_on = self.has_gone_on_without(inbox, from);
        }
        cx.send(from, Message::Polled { question, serial, testimony });
    }

    pub fn on_polled(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        question: Question,
        serial: u64,
        testimony: Testimony,
    ) {
        let Some(poll) = self.polls.get_mut(&question) else { return };
        if poll.serial != serial || poll.nodes.get(&from) != Some(&Reply::Awaited) {
            return;
        }
        match testimony {
            Testimony::Heard(winner, win) => {
                return self.end_poll(cx, question, Answer::Elected(winner, win));
            }
            Testimony::Forgotten => poll.miss(cx, from),
            Testimony::Unheard { neighbours, has_gone_on, goes_first } => {
                poll.nodes.insert(from, if goes_first { Reply::Deferred } else { Reply::Unheard });
                poll.successor = poll.successor.or(has_gone_on.then_some(from));
                neighbours.into_iter().for_each(|node| poll.extend_to(cx, question, node));
            }
        }
        if poll.nodes.values().all(|&reply| reply == Reply::Unheard) {
            let answer =
                poll.bid.map_or(Answer::Unbound, |(winner, win)| Answer::Elected(winner, win));
            self.end_poll(cx, question, answer);
        }
    }

    /// The directory has these addresses.
    pub fn on_found(&mut self, cx: &mut Context, found: &[(InboxId, Address)]) {
        let found = BTreeMap::from_iter(found.iter().copied());
        for (&question, poll) in &mut self.polls {
            if let Some(address) = found.get(&poll.inbox).filter(|_| poll.is_hopeless()) {
                poll.extend_to(cx, question, address.node);
            }
        }
    }

    /// An election is told that its poll is held up as it would be of an arbiter that is away, and
    /// asks again. Nodes that are only slow do not count, since a wait for a verdict fails writes.
    pub(super) fn tick_polls(&mut self, cx: &mut Context) {
        self.polls.retain(|_, it| it.asked.1 || cx.now.since(it.asked.0) < POLL_LIFE);
        // A read that has waited through a pause has little more than this time for its error.
        let due = self.polls.values().filter(|it| it.asked.1).map(|it| it.asked.0 + POLL_PATIENCE);
        if let Some(due) = due.filter(|&it| it > cx.now).min() {
            cx.tick_by(due);
        }
        let is_late = |it: &Poll| it.asked.1 && cx.now.since(it.asked.0) >= POLL_PATIENCE;
        let late = self.polls.iter().filter(|(_, it)| is_late(it)).map(|(&question, _)| question);
        for question in Vec::from_iter(late) {
            let poll = self.polls.get_mut(&question).expect("it has just been found");
            if poll.is_only_slow(cx) {
                poll.asked.0 = cx.now;
                let awaited = Vec::from_iter(poll.with(Reply::Awaited));
                awaited.into_iter().for_each(|node| poll.ask(cx, question, node));
                continue;
            }
            poll.asked.1 = false;
            if poll.is_hopeless()
                && reaches_the_directory(cx)
                && !poll.with(Reply::Awaited).any(|node| cx.peers.is_answering(node))
            {
                // No copy has this ticket, so every one that hears of it has lost.
                let winner = poll.successor.map(|node| Candidate { node, ticket: u64::MAX });
                let answer = winner.map_or(Answer::Refused, |it| Answer::Elected(it, Win::Final));
                self.end_poll(cx, question, answer);
            } else {
                let inbox = poll.inbox;
                self.tell_elections(cx, inbox, question, Answer::Unavailable);
            }
        }
    }

    /// To be called before a copy here may stop naming a node that has another.
    pub(super) fn note_neighbours(&mut self, inbox: InboxId) {
        let mut verdicts = std::mem::take(&mut self.verdicts);
        self.neighbours(inbox).for_each(|(ledger, nodes)| verdicts.note_neighbours(ledger, &nodes));
        self.verdicts = verdicts;
    }

    /// Whether the inbox is held here, with sound standbys on other nodes than `node` and no closed question.
    fn has_gone_on_without(&self, inbox: InboxId, node: NodeId) -> bool {
        self.holders.get(&inbox).is_some_and(|holder| {
            let is_closed = |it: &Question| self.verdicts.is_closed(it.era);
            let is_renewed = !holder.ledger.questions().iter().any(is_closed);
            holder.replication.standbys().all(|it| is_renewed && it.is_sound() && it.node != node)
        })
    }

    /// Each copy here that can take part in an election, with the nodes of the others that it knows.
    fn neighbours(&self, inbox: InboxId) -> impl Iterator<Item = (&Ledger, Vec<NodeId>)> {
        let held = self.holders.get(&inbox).map(|it| (&it.ledger, it.replication.standby_nodes()));
        let standbys = self.mirrors.standbys_of(inbox).map(|it| (&it.ledger, vec![it.holder()]));
        held.into_iter().chain(standbys)
    }

    fn end_poll(&mut self, cx: &mut Context, question: Question, answer: Answer) {
        let poll = self.polls.remove(&question).expect("only a poll that is open ends");
        self.tell_elections(cx, poll.inbox, question, answer);
    }

    fn tell_elections(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        question: Question,
        answer: Answer,
    ) {
        if let Answer::Elected(winner, win) = answer {
            self.note_neighbours(inbox);
            self.verdicts.insert(question, winner, win);
        }
        self.holders.update(cx, inbox, |it, cx| {
            it.replication.election.on_answer(cx.now, question, &answer)
        });
        self.mirrors.on_answer(cx.now, inbox, question, &answer);
        if answer.is_verdict() || answer == Answer::Refused {
            self.step(cx, inbox);
        }
    }
}

/// A node that is alone cannot know of a holder that has gone on, and waits as it would for an heir.
fn reaches_the_directory(cx: &Context) -> bool {
    let mut others = cx.buddies.ranked().iter().filter(|&&node| !cx.peers.is_dead(node)).peekable();
    others.peek().is_none() || cx.peers.answering().next().is_some()
}
