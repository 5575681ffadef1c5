//! This node's heartbeats, and its choice of the witnesses that get them.
//!
//! A node has a witness in each of three neighbouring columns of the roster. It moves down a column
//! when its witness stops answering, and keeps trying those above, so that all nodes in reach of
//! each other come to use the same few without having to agree.

use std::time::Duration;

use crate::datagram::Body;
use crate::driver::NodeId;
use crate::evidence::{Evidence, Hop};
use crate::limits::*;
use crate::output::Output;
use crate::roster::{Roster, hash};
use crate::time::Time;

pub(crate) struct Heartbeats {
    me: NodeId,
    choices: Vec<Choice>,
    /// How many have been due.
    count: usize,
    pub next: Time,
    /// While a full queue drops heartbeats they are repeated: when next, until when, and how often so far.
    pub next_repeat: Time,
    repeat_gap: Duration,
    repeats_until: Time,
    repeats: usize,
}

/// The witness in one column. If that is this node itself, the column needs no heartbeats.
#[derive(Clone, Copy)]
struct Choice {
    column: usize,
    row: usize,
    witness: NodeId,
    their_stamp: Option<Time>,
    unanswered: u8,
    /// When its latest answer came.
    heard: Time,
    /// When it said that it is short of a core, unless it has said otherwise since.
    crowded: Option<Time>,
    hop: Hop,
}

impl Heartbeats {
    pub fn new(now: Time, me: NodeId, roster: &Roster) -> Self {
        // Nodes that start together must not beat together.
        let phase = HEARTBEAT / WITNESSES_PER_NODE as u32 * u32::from(hash(me) as u8) / 256;
        let mut heartbeats = Self {
            me,
            choices: Vec::new(),
            count: 0,
            next: now + phase,
            next_repeat: Time::NEVER,
            repeats_until: Time::LONG_AGO,
            repeat_gap: REPEAT,
            repeats: 0,
        };
        heartbeats.set_roster(roster, |_| true);
        heartbeats.choices.iter_mut().for_each(|choice| choice.hop = Hop::at_start(now));
        heartbeats
    }

    /// The witnesses that have answered lately.
    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.choices
            .iter()
            .filter(|choice| choice.is_answering(self.me))
            .map(|choice| choice.witness)
    }

    /// Keeps every witness that is still in one of this node's columns.
    pub fn set_roster(&mut self, roster: &Roster, is_in_touch: impl Fn(NodeId) -> bool) {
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
    }

    /// Sends the one heartbeat whose turn it is. Taking turns keeps the freshest evidence fresher.
    /// With a `repeat_gap`, a full queue may be what drops them.
    pub fn beat(
        &mut self,
        now: Time,
        is_crowded: bool,
        repeat_gap: Option<Duration>,
        evidence: &Evidence,
        out: &mut Output,
    ) {
        let (roster, turns) = (&*evidence.roster, self.choices.len().max(1));
        self.next = now + HEARTBEAT / turns as u32;
        self.count += 1;
        // All nodes may share the queue, so a node adds to it only once every witness has failed to answer.
        let is_unheard = |it: &Choice| {
            it.witness == self.me || it.unanswered > 0 && now.since(it.heard) > HEARTBEAT
        };
        if let Some(gap) = repeat_gap.filter(|_| self.choices.iter().all(is_unheard)) {
            (self.repeat_gap, self.next_repeat, self.repeats_until) =
                (gap, now + gap, now + REPEATING);
        }
        let Some(choice) = self.choices.get_mut(self.count % turns) else { return };
        let most = if is_crowded { CROWDED_UNANSWERED_MAX } else { HEARTBEATS_UNANSWERED_MAX };
        if choice.unanswered >= most {
            let column = roster.column(choice.column).enumerate();
            let (rows, mut below) = (column.len(), column.skip(choice.row + 1));
            let fresh = below.find(|&(_, node)| node == self.me || evidence.is_fresh(now, node));
            let row = fresh.map_or((choice.row + 1) % rows, |(row, _)| row);
            *choice = Choice::new(roster, choice.column, row);
        }
        let version = roster.listing().version;
        let heartbeat = |echo| Body::Heartbeat { stamp: now, echo, roster: version };
        if choice.witness != self.me {
            choice.unanswered += 1;
            out.send(choice.witness, heartbeat(choice.their_stamp));
        }
        if let Some(row) = (self.count / turns).checked_rem(choice.row) {
            let above = Choice::new(roster, choice.column, row);
            if above.witness == self.me {
                *choice = above;
            } else {
                out.send(above.witness, heartbeat(None));
            }
        }
    }

    /// A full queue gives each free place to whatever comes first, so what comes often gets through.
    pub fn repeat(&mut self, now: Time, roster: &Roster, out: &mut Output) {
        self.next_repeat =
            if now < self.repeats_until { now + self.repeat_gap } else { Time::NEVER };
        self.repeats += 1;
        let is_due = |it: &&Choice| it.witness != self.me && now.since(it.heard) >= SUSPICION;
        let due = self.choices.iter().filter(is_due);
        if let Some(choice) = due.clone().cycle().nth(self.repeats % due.count().max(1)) {
            let (echo, roster) = (choice.their_stamp, roster.listing().version);
            out.send(choice.witness, Body::Heartbeat { stamp: now, echo, roster });
        }
    }

    /// Notes what a witness says of itself, and returns whether most are short of a core. They have the
    /// most to do, so a full machine starves them first.
    pub fn are_crowded(&mut self, now: Time, from: NodeId, is_crowded: bool) -> bool {
        let Some(choice) = self.choices.iter_mut().find(|it| it.witness == from) else {
            return false;
        };
        choice.crowded = is_crowded.then_some(now);
        let others = self.choices.iter().filter(|it| it.witness != self.me);
        let crowded =
            others.clone().filter_map(|it| it.crowded).filter(|&it| now.since(it) < DEADLINE);
        is_crowded && 2 * crowded.count() > others.count()
    }

    /// Returns the hop to the witness, if it is one of this node's.
    pub fn on_answer(
        &mut self,
        now: Time,
        from: NodeId,
        stamp: Time,
        echo: Time,
        roster: &Roster,
    ) -> Option<Hop> {
        self.choices.iter_mut().find_map(|choice| {
            let row =
                roster.column(choice.column).take(choice.row + 1).position(|it| it == from)?;
            if row < choice.row {
                *choice = Choice::new(roster, choice.column, row);
            }
            (choice.their_stamp, choice.unanswered, choice.heard) = (Some(stamp), 0, now);
            choice.hop.prove(echo);
            Some(choice.hop)
        })
    }
}

impl Choice {
    fn is_answering(&self, me: NodeId) -> bool {
        self.witness != me && self.their_stamp.is_some() && self.unanswered <= 1
    }

    fn new(roster: &Roster, column: usize, row: usize) -> Self {
        let witness = roster.column(column).nth(row).expect("the column has that row");
        Self {
            column,
            row,
            witness,
            their_stamp: None,
            unanswered: 0,
            heard: Time::LONG_AGO,
            crowded: None,
            hop: Hop::UNPROVEN,
        }
    }
}
