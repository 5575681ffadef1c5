//! This node's heartbeats, and its choice of the witnesses that get them.
//!
//! A node has a witness in each of three neighbouring columns of the roster. It moves down a column
//! when its witness stops answering, and keeps trying those above, so that all nodes in reach of
//! each other come to use the same few without having to agree.

use std::time::Duration;

use crate::datagram::{Body, Echo};
use crate::driver::NodeId;
use crate::evidence::{Evidence, Hop};
use crate::limits::*;
use crate::output::Output;
use crate::roster::{Roster, hash};
use crate::time::Time;

pub(crate) struct Heartbeats {
    me: NodeId,
    choices: Vec<Choice>,
    /// The witnesses that the last roster has replaced. They serve until then, when the new ones have evidence.
    former: Vec<Choice>,
    handed_over: Time,
    /// How many have been due.
    count: usize,
    pub next: Time,
    /// When the next of those is due that are added while no witness answers.
    pub next_repeat: Time,
    /// When any witness last answered, and when this node last got a packet of any kind.
    answered: Time,
    pub heard: Time,
    /// How long that answer took.
    pub round_trip: Duration,
    /// The links overrun a queue that is too short to make answers late.
    pub is_dropped: bool,
    repeats: usize,
}

/// The witness in one column. If that is this node itself, the column needs no heartbeats.
#[derive(Clone, Copy)]
struct Choice {
    column: usize,
    row: usize,
    witness: NodeId,
    /// The stamp of its latest answer, and when that came.
    answer: Option<(Time, Time)>,
    /// When it, or the witness that it has replaced, last answered.
    answered: Time,
    unanswered: u8,
    hop: Hop,
    is_leaving: bool,
}

impl Heartbeats {
    pub fn new(now: Time, me: NodeId, roster: &Roster) -> Self {
        // Nodes that start together must not beat together.
        let phase = HEARTBEAT / WITNESSES_PER_NODE as u32 * u32::from(hash(me) as u8) / 256;
        let mut heartbeats = Self {
            me,
            choices: Vec::new(),
            former: Vec::new(),
            handed_over: now,
            count: 0,
            next: now + phase,
            next_repeat: Time::NEVER,
            answered: now,
            heard: now,
            round_trip: Duration::ZERO,
            is_dropped: false,
            repeats: 0,
        };
        heartbeats.set_roster(now, roster, |_| true);
        heartbeats
            .choices
            .iter_mut()
            .for_each(|choice| (choice.hop, choice.answered) = (Hop::at_start(now), now));
        heartbeats
    }

    /// The witnesses that have answered lately.
    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.choices
            .iter()
            .filter(|choice| choice.is_answering(self.me))
            .map(|choice| choice.witness)
    }

    pub fn are_quick(&self, now: Time) -> bool {
        self.round_trip < SHORT_QUEUE && now.since(self.answered) < HEARTBEAT + ROUND
    }

    /// Keeps every witness that is still in one of this node's columns.
    pub fn set_roster(&mut self, now: Time, roster: &Roster, is_in_touch: impl Fn(NodeId) -> bool) {
        let old = std::mem::take(&mut self.choices);
        // All nodes may change their witnesses at once, and their evidence must not lapse then.
        let hops =
            old.iter().filter(|choice| choice.is_answering(self.me)).map(|choice| choice.hop);
        let hop = Hop::succeeding(hops);
        for turn in 0..WITNESSES_PER_NODE.min(roster.columns()) {
            let column = ((hash(self.me) >> 32) as usize + turn) % roster.columns();
            let kept = roster.column(column).enumerate().find_map(|(row, node)| {
                let choice = old.iter().find(|choice| choice.witness == node)?;
                Some(Choice { column, row, ..*choice })
            });
            let mut new = Choice::new(roster, column, 0);
            // One from beyond a partition would vouch for nodes that only it could reach.
            if is_in_touch(new.witness) {
                new.hop = hop;
            }
            self.choices.push(kept.unwrap_or(new));
        }
        for choice in
            old.into_iter().filter(|it| it.is_answering(self.me) && !roster.is_draining(it.witness))
        {
            if self.choices.iter().all(|it| it.witness != choice.witness) {
                self.former.truncate(WITNESSES_PER_NODE - 1);
                self.former.insert(0, Choice { is_leaving: true, ..choice });
                self.handed_over = now + ECHO_AGE_MAX;
            }
        }
    }

    /// How many witnesses' turns have come.
    pub fn due(&self, now: Time) -> usize {
        let turns = self.choices.len().max(1);
        let missed = now.since(self.next).div_duration_f32(HEARTBEAT / turns as u32);
        turns.min(1 + missed.round() as usize)
    }

    /// Sends the one heartbeat whose turn it is. Taking turns keeps the freshest evidence fresher.
    pub fn beat(&mut self, now: Time, is_late: bool, evidence: &Evidence, out: &mut Output) {
        let (roster, turns) = (&*evidence.roster, self.choices.len().max(1));
        self.next = now + HEARTBEAT / turns as u32;
        self.count += 1;
        self.next_repeat = Time::NEVER;
        self.plan_repeat(now);
        let heard = self.hearing();
        self.former.retain(|_| now < self.handed_over);
        if let Some(former) = self.former.get(self.count % turns) {
            out.send(former.witness, former.heartbeat(now, heard, roster));
        }
        let Some(choice) = self.choices.get_mut(self.count % turns) else { return };
        let unheard_for = now.since(evidence.heard(choice.witness));
        let patience = if unheard_for < ECHO_AGE_MAX || is_late { 3 } else { 1 };
        // Another would be behind the same queue, and its gossip would add to that.
        let is_queued = is_late && unheard_for < DEADLINE;
        if choice.unanswered >= HEARTBEATS_UNANSWERED_MAX * patience && !is_queued {
            let column = roster.column(choice.column).enumerate();
            let (rows, mut below) = (column.len(), column.skip(choice.row + 1));
            let fresh =
                below.find(|&(_, node)| node == self.me || now.since(evidence.heard(node)) < FRESH);
            let row = fresh.map_or((choice.row + 1) % rows, |(row, _)| row);
            *choice =
                Choice { answered: choice.answered, ..Choice::new(roster, choice.column, row) };
        }
        if choice.witness != self.me {
            choice.unanswered = choice.unanswered.saturating_add(1);
            out.send(choice.witness, choice.heartbeat(now, heard, roster));
        }
        let row = (self.count / turns).checked_rem(choice.row);
        if let Some(row) = row.filter(|_| self.next_repeat == Time::NEVER) {
            let mut above = Choice::new(roster, choice.column, row);
            // Behind a queue it may still be the only one that hears this node.
            above.answered = if choice.answer.is_none() { choice.answered } else { above.answered };
            if above.witness == self.me {
                *choice = above;
            } else {
                out.send(above.witness, above.heartbeat(now, heard, roster));
            }
        }
    }

    /// Where half of all packets are lost, the usual heartbeats would now and then all fail for a deadline.
    pub fn repeat(&mut self, now: Time, roster: &Roster, out: &mut Output) {
        self.next_repeat = Time::NEVER;
        self.plan_repeat(now);
        self.repeats += 1;
        let heard = self.hearing();
        let choice = self.repeats.checked_rem(self.choices.len()).map(|at| &self.choices[at]);
        if let Some(choice) = choice.filter(|it| it.witness != self.me && it.unanswered > 0) {
            out.send(choice.witness, choice.heartbeat(now, heard, roster));
        }
    }

    /// What `Choice::heartbeat` needs. Behind a long queue a witness's answers may fall behind the others' by chance.
    fn hearing(&self) -> (Time, Time) {
        (self.heard, if self.round_trip >= LATE { self.answered - DEADLINE } else { self.answered })
    }

    fn plan_repeat(&mut self, now: Time) {
        let gap =
            if self.is_dropped { REPEAT } else { HEARTBEAT / 3 / self.choices.len().max(1) as u32 };
        if (HEARTBEAT..DEADLINE).contains(&now.since(self.answered))
            && now + gap + gap / 2 < self.next
        {
            self.next_repeat = now + gap;
        }
    }

    /// The witness has sent evidence unasked, which shows that a recent heartbeat has reached it.
    pub fn on_reminder(&mut self, from: NodeId) {
        let choices = self.choices.iter_mut().filter(|it| it.witness == from);
        choices.for_each(|it| it.unanswered = it.unanswered.min(1));
    }

    /// Returns the hop to the witness, if it is one of this node's. `echo` is the stamp that it has proven.
    pub fn on_answer(
        &mut self,
        now: Time,
        from: NodeId,
        stamp: Time,
        echo: Option<Time>,
        roster: &Roster,
    ) -> Option<Hop> {
        let choice = self.choices.iter_mut().find_map(|choice| {
            let row =
                roster.column(choice.column).take(choice.row + 1).position(|it| it == from)?;
            if row < choice.row {
                *choice = Choice::new(roster, choice.column, row);
            }
            Some(choice)
        });
        let choice = choice.or_else(|| self.former.iter_mut().find(|it| it.witness == from))?;
        (choice.answer, choice.unanswered, self.answered) = (Some((stamp, now)), 0, now);
        choice.answered = now;
        echo.into_iter().for_each(|echo| choice.hop.prove(echo));
        Some(choice.hop)
    }
}

impl Choice {
    fn is_answering(&self, me: NodeId) -> bool {
        self.witness != me && self.answer.is_some() && self.unanswered <= 1
    }

    fn new(roster: &Roster, column: usize, row: usize) -> Self {
        let witness = roster.column(column).nth(row).expect("the column has that row");
        Self {
            column,
            row,
            witness,
            answer: None,
            answered: Time::LONG_AGO,
            unanswered: 0,
            hop: Hop::UNPROVEN,
            is_leaving: false,
        }
    }

    /// This node last `heard` any packet then, and was last `answered` by any witness. It is deaf to this witness
    /// for as long as the others have gone on answering, or one beyond a one-way cut would hear it for ever.
    fn heartbeat(&self, stamp: Time, (heard, answered): (Time, Time), roster: &Roster) -> Body {
        let echo = self.answer.map(|(theirs, came)| Echo::new(stamp, theirs, came));
        let deaf = stamp.since(heard).max(answered.since(self.answered));
        Body::Heartbeat {
            stamp,
            echo,
            deaf: deaf.into(),
            is_leaving: self.is_leaving,
            roster: roster.listing().version,
        }
    }
}
