//! What both sides of a move do when the other falls silent.

use std::time::Duration;

use crate::arbiter::{Answer, Query, Question};
use crate::context::{Asker, Context};
use crate::driver::{Effect, MoveStep};
use crate::id::{InboxId, MoveId, NodeId, ProcessId};
use crate::marks::Mark;
use crate::process::Processes;
use crate::time::Time;
use crate::timing::{FAST_TICK, RETRY, SOURCE_DOUBT, URGENT_SILENCE, VERDICT_PATIENCE};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Winner {
    Source,
    Target,
}

/// One side's question to the arbiter.
pub(super) struct Doubt {
    pub since: Time,
    /// The question is in flight, or has had an answer that will not change.
    asked: bool,
    /// Only the other side can end the doubt now.
    pub futile: bool,
    said: Time,
    pub other: Other,
}

/// How it stands with the other side of a move in doubt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Other {
    Silent,
    Lost(Time),
    /// There is no verdict either, so the process's peers have been told not to wait.
    Forsaken,
}

impl Doubt {
    pub fn new(cx: &mut Context, id: MoveId, process: ProcessId) -> Self {
        cx.mark(if id.0.birth == cx.id { Mark::SourceAsked } else { Mark::TargetAsked });
        cx.effects.push(Effect::MoveStep { id, process, step: MoveStep::Asked });
        cx.tick_soon();
        Self {
            since: cx.now,
            asked: false,
            futile: false,
            said: Time::LONG_AGO,

            other: Other::Silent,
        }
    }

    /// Asks until there is an answer. Returns whether the other side is due another word.
    pub fn pursue(&mut self, cx: &mut Context, id: MoveId, question: Question) -> bool {
        if !std::mem::replace(&mut self.asked, true) {
            cx.ask(Asker::Move(id), Query::Propose(question));
        }
        let due = cx.now.since(self.said) >= RETRY;
        if due {
            self.said = cx.now;
        }
        due
    }

    pub fn on_other_lost(&mut self, now: Time) {
        if self.other == Other::Silent {
            self.other = Other::Lost(now);
        }
    }

    /// Returns true once, when the process's peers are to be told not to wait.
    pub fn forsakes(&mut self, now: Time) -> bool {
        let forsakes = matches!(self.other, Other::Lost(at) if now.since(at) >= VERDICT_PATIENCE);
        if forsakes {
            self.other = Other::Forsaken;
        }
        forsakes
    }

    pub fn on_answer(&mut self, cx: &mut Context, answer: &Answer) -> Option<NodeId> {
        match answer {
            Answer::Verdict(winner) => return Some(*winner),
            Answer::Refused => {
                cx.mark(Mark::QuestionRefused);
                self.futile = true;
            }
            _ => self.asked = false,
        }
        None
    }
}

/// Nobody will ever say who has the process, so there is nothing to wait for. No length of silence
/// proves that: the other side may only be paused or cut off.
pub(super) fn is_hopeless(doubt: Option<&Doubt>, other_dead: bool) -> bool {
    other_dead && doubt.is_some_and(|doubt| doubt.futile)
}

/// Keeps heartbeats going with the other node of a move, and says whether it has been silent for
/// too long. That is soon if it seems to have crashed or the move is `urgent`, but for the `handicap`.
pub(super) fn is_silent(cx: &mut Context, node: NodeId, handicap: Duration, urgent: bool) -> bool {
    cx.tick_soon();
    let silence = cx.heartbeat(node, FAST_TICK);
    match urgent || silence.is_a_crash() {
        false if cx.peers.is_late(cx.now, node) => false,
        // Its frames may still come in, while none of this node's get through.
        _ if cx.peers.is_unreachable(node) => true,
        true => silence.length >= URGENT_SILENCE + handicap,
        // The mesh goes on probing such a node, and suspects or loses it if more than a queue is wrong.
        false if cx.peers.is_only_congested(node) => false,
        false => silence.exceeds(SOURCE_DOUBT + handicap),
    }
}

/// Whether the node is suspected, and does not answer either.
pub(super) fn seems_dead(cx: &mut Context, node: NodeId) -> bool {
    cx.suspects(node) && is_silent(cx, node, Duration::ZERO, false)
}

pub(super) fn stop_expecting(cx: &mut Context, processes: &mut Processes, inboxes: Vec<InboxId>) {
    inboxes.into_iter().for_each(|inbox| processes.endpoints.inboxes.stop_expecting(cx, inbox));
}
