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
use crate::marks::Mark;
use crate::peers::Silence;
use crate::timing::{CRASH_ELECTION, FAST_TICK, ISOLATED_HANDICAP, TICK};

#[derive(Default)]
pub(super) struct Election {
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
pub(super) enum Outcome {
    Open,
    Won,
    /// To that node.
    Lost(NodeId),
    /// The arbiter has forgotten the question's era, so there will never be a verdict.
    Refused,
}

impl Election {
    /// Whether this node has asked any of the questions that count.
    pub fn is_open(&self, questions: &[Question]) -> bool {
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
    ) -> Outcome {
        self.bids.retain(|(question, _)| questions.contains(question));
        if questions.is_empty() || (self.bids.is_empty() && !overdue) {
            return Outcome::Open;
        }
        cx.tick_soon();
        for &question in questions {
            match self.bids.iter().position(|(asked, _)| *asked == question) {
                Some(at) => match self.bids[at].1 {
                    Bid::Won => continue,
                    Bid::Lost(winner) => return Outcome::Lost(winner),
                    Bid::Asking => return Outcome::Open,
                    Bid::Refused => return Outcome::Refused,
                    Bid::Unanswered => self.bids[at].1 = Bid::Asking,
                },
                None => self.bids.push((question, Bid::Asking)),
            }
            cx.ask(Asker::Inbox(inbox, question), Query::Propose(question));
            return Outcome::Open;
        }
        Outcome::Won
    }
}

/// Keeps heartbeats going with a rival's node, and returns for how long it has been silent.
pub(super) fn silence(cx: &mut Context, rival: NodeId) -> Silence {
    cx.heartbeat(rival, TICK / 2)
}

/// Whether to bid against a rival that has been silent so, and is given `patience`.
///
/// A node that reaches only the arbiter would win the inbox for nobody. So it bids on time only if
/// some node has been heard since the rival stopped.
pub(super) fn is_overdue(cx: &mut Context, silence: Silence, patience: Duration) -> bool {
    let (due, silence) = (silence.limit(patience), silence.length);
    // It makes ready a tick early, or the rivals' ticks would decide which of them bids first.
    if silence > TICK {
        cx.tick_soon();
    }
    if silence + TICK < due || silence <= TICK {
        return false;
    }
    let lately = cx.now - silence + CRASH_ELECTION;
    if silence >= due + ISOLATED_HANDICAP || cx.peers.has_heard_any_since(lately) {
        return silence >= due;
    }
    let turn = (silence.as_millis() / FAST_TICK.as_millis()) as usize;
    if let Some(at) = turn.checked_rem(cx.buddies.ranked().len()) {
        cx.ping(cx.buddies.ranked()[at]);
    }
    false
}
