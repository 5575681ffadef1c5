//! What this node can tell a poll about the questions that its copies have had.
//!
//! It remembers each verdict that it has heard, and the nodes of the other copies wherever it may be the
//! only link between them. The memory is bounded, and knows which eras it no longer has in full. So
//! "no verdict" always means that none was heard here.

use std::collections::{BTreeMap, VecDeque};

use super::election::first_round;
use crate::arbiter::{Candidate, Era, Question, Win};
use crate::id::NodeId;
use crate::ledger::Ledger;
use crate::wire::Testimony;

/// A failover takes about three.
const RECORDS_MAX: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Verdicts {
    records: BTreeMap<Question, Record>,
    order: VecDeque<Question>,
    /// The eras of which a record has been dropped.
    forgotten: Eras,
    /// The eras for which this node has answered a poll. A verdict of the arbiter's that was still on its
    /// way then must not be heard, since the poll may have decided otherwise.
    closed: Eras,
}

#[derive(Default)]
struct Record {
    verdict: Option<(Candidate, Win)>,
    /// Kept with a question's first round, for all of them.
    neighbours: Vec<NodeId>,
}

/// For each generation of the arbiter, all eras up to some number.
#[derive(Default)]
struct Eras(BTreeMap<u64, u64>);

impl Verdicts {
    pub fn get(&self, question: Question) -> Option<(Candidate, Win)> {
        self.records.get(&question)?.verdict
    }

    pub fn insert(&mut self, question: Question, winner: Candidate, win: Win) {
        self.record(question).verdict = Some((winner, win));
    }

    pub fn is_closed(&self, era: Era) -> bool {
        self.closed.contains(era)
    }

    /// The copy with this `ledger` is about to stop naming these nodes, which may have copies too.
    pub fn note_neighbours(&mut self, ledger: &Ledger, nodes: &[NodeId]) {
        let of_heirs = ledger.succession().map(|succession| succession.next);
        for question in ledger.questions().iter().copied().chain(of_heirs) {
            let known = &mut self.record(first_round(question)).neighbours;
            known.extend(nodes);
            known.sort_unstable();
            known.dedup();
        }
    }

    /// `named` has the nodes that the copies here name now.
    pub fn testify(&mut self, question: Question, mut named: Vec<NodeId>) -> Testimony {
        self.closed.insert(question.era);
        if let Some((winner, win)) = self.get(question) {
            return Testimony::Heard(winner, win);
        }
        if self.forgotten.contains(question.era) {
            return Testimony::Forgotten;
        }
        named.extend(self.records.get(&first_round(question)).iter().flat_map(|it| &it.neighbours));
        Testimony::Unheard { neighbours: named, has_gone_on: false, goes_first: false }
    }

    fn record(&mut self, question: Question) -> &mut Record {
        if !self.records.contains_key(&question) {
            if let Some(oldest) = self.order.pop_front_if(|_| self.records.len() >= RECORDS_MAX) {
                self.records.remove(&oldest);
                self.forgotten.insert(oldest.era);
            }
            self.order.push_back(question);
        }
        self.records.entry(question).or_default()
    }
}

impl Eras {
    fn insert(&mut self, era: Era) {
        let latest = self.0.entry(era.generation).or_default();
        *latest = era.number.max(*latest);
    }

    fn contains(&self, era: Era) -> bool {
        self.0.get(&era.generation).is_some_and(|&latest| era.number <= latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::Id;

    #[test]
    fn a_verdict_that_has_been_dropped_does_not_pass_for_unheard() {
        let question = |number, serial| Question {
            era: Era { generation: 1, number },
            subject: Id { birth: NodeId(1), serial },
        };
        let (mut verdicts, winner) =
            (Verdicts::default(), Candidate { node: NodeId(1), ticket: 1 });
        verdicts.insert(question(1, 0), winner, Win::Final);
        for serial in 1..=RECORDS_MAX as u64 {
            verdicts.insert(question(2, serial), winner, Win::Final);
        }
        let mut testify = |question| verdicts.testify(question, Vec::new());
        assert!(matches!(testify(question(1, 0)), Testimony::Forgotten));
        assert!(matches!(testify(question(2, 1)), Testimony::Heard(..)));
        assert!(matches!(testify(question(2, 0)), Testimony::Unheard { .. }));
    }
}
