//! One node's bid to go on with a shared inbox without the others.
//!
//! The holder and its standbys bid alike. Nothing is visible until all of them have it, so whichever
//! wins has everything, and the rest can acknowledge nothing more without it.
//!
//! The arbiter forgets old eras, so the question is renewed from time to time: first the new one is
//! added, and once all have it the old one is taken away. Any two bidders then have a question in
//! common, and a bidder must win all that it has, oldest first.

use std::time::Duration;

use crate::arbiter::{Answer, Query, Question};
use crate::context::{Asker, Context};
use crate::id::{InboxId, NodeId};
use crate::limits::{BEAT, HURRY, ms};
use crate::marks::Mark;
use crate::time::Time;

/// By now a pulse has gone unanswered. One lost datagram is enough for suspicion, but not for a bid.
const PULSE_MISSED: Duration = ms(350);
/// How much longer a node waits that reaches no other: long enough for its rival to bid first, which
/// goes on hearing a node that is only deaf until their link gives up.
const HANDICAP: Duration = ms(2_000);

#[derive(Default)]
pub(super) struct Candidacy {
    bids: Vec<(Question, Bid)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Bid {
    Asking,
    /// It may have taken effect, and then this node must learn so, or the others lose to nobody.
    Unanswered,
    Refused,
    Won,
    /// To that node.
    Lost(NodeId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Result {
    Open,
    Won,
    /// To that node.
    Lost(NodeId),
}

impl Candidacy {
    /// Whether this node has asked any of the questions that count.
    pub fn has_asked(&self, questions: &[Question]) -> bool {
        self.bids.iter().any(|(question, _)| questions.contains(question))
    }

    pub fn on_answer(&mut self, cx: &mut Context, question: Question, answer: &Answer) {
        let Some((_, bid)) = self.bids.iter_mut().find(|(asked, _)| *asked == question) else {
            return;
        };
        *bid = match (*bid, answer) {
            (Bid::Won | Bid::Lost(_), _) => *bid,
            (_, Answer::Verdict(winner)) if *winner == cx.id => Bid::Won,
            (_, Answer::Verdict(winner)) => Bid::Lost(*winner),
            (_, Answer::Refused) => {
                cx.mark(Mark::QuestionRefused);
                Bid::Refused
            }
            _ => Bid::Unanswered,
        };
    }

    /// Starts the bid if `overdue`, and carries on with one that has been started in any case.
    pub fn pursue(
        &mut self,
        cx: &mut Context,
        inbox: InboxId,
        questions: &[Question],
        overdue: bool,
    ) -> Result {
        self.bids.retain(|(question, _)| questions.contains(question));
        if questions.is_empty() || (self.bids.is_empty() && !overdue) {
            return Result::Open;
        }
        cx.hurry();
        for &question in questions {
            match self.bids.iter().position(|(asked, _)| *asked == question) {
                Some(at) => match self.bids[at].1 {
                    Bid::Won => continue,
                    Bid::Lost(winner) => return Result::Lost(winner),
                    Bid::Asking | Bid::Refused => return Result::Open,
                    Bid::Unanswered => self.bids[at].1 = Bid::Asking,
                },
                None => self.bids.push((question, Bid::Asking)),
            }
            cx.ask(Asker::Inbox(inbox, question), Query::Propose(question));
            return Result::Open;
        }
        Result::Won
    }
}

/// Whether to bid against a rival that fell silent at `since`, and is given `patience` unless it
/// is `suspected`.
///
/// A node that reaches only the arbiter would win the inbox for nobody. So it takes a witness to bid
/// on time: some node that has answered since the rival stopped.
pub(super) fn is_overdue(
    cx: &mut Context,
    since: Time,
    patience: Duration,
    suspected: bool,
) -> bool {
    let silence = cx.now.since(since);
    let due = if suspected { PULSE_MISSED.max(patience / 3) } else { patience };
    // It makes ready a beat early, or the rivals' ticks would decide which of them bids first.
    if silence < PULSE_MISSED.max(due - BEAT) || !cx.may_suspect() {
        return false;
    }
    cx.hurry();
    if silence >= patience + HANDICAP || cx.peers.is_in_touch_with_any(since + PULSE_MISSED) {
        return silence >= due;
    }
    let turn = (silence.as_millis() / HURRY.as_millis()) as usize;
    if let Some(at) = turn.checked_rem(cx.buddies.ranked().len()) {
        cx.probe(cx.buddies.ranked()[at]);
    }
    false
}
