//! One node's bid to go on with a shared inbox without the others.
//!
//! The holder and its standbys bid alike. Nothing is visible until all of them have it, so whichever
//! wins has everything, and the rest can acknowledge nothing more without it.
//!
//! The arbiter forgets old eras, so the question is renewed from time to time: first the new one is
//! added, and once all have it the old one is taken away. Any two bidders then have a question in
//! common, and a bidder must win all that it has, oldest first.

use crate::arbiter::{Answer, Query, Question};
use crate::context::{Asker, Context};
use crate::id::InboxId;
use crate::marks::Mark;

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
    Lost,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Result {
    Open,
    Won,
    Lost,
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
            (Bid::Won | Bid::Lost, _) => *bid,
            (_, Answer::Verdict(winner)) if *winner == cx.id => Bid::Won,
            (_, Answer::Verdict(_)) => Bid::Lost,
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
                    Bid::Lost => return Result::Lost,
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
