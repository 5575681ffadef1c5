//! The queries that await an answer, over however many connections that takes.

use std::collections::{BTreeMap, HashMap};
use std::mem;
use std::time::Duration;

use driftline_core::{Answer, Binding, Query, QueryId};
use tokio::time::Instant;

use crate::wire::{Serial, ToArbiter};

/// Long enough to outlast one election among etcd's members.
const QUERY_PATIENCE: Duration = Duration::from_millis(1100);

#[derive(Default)]
pub struct Queries {
    /// In order of asking, and so of deadline.
    open: BTreeMap<Serial, Open>,
    serials: u64,
    /// What this node has been told that it keeps, in any generation, and has not released.
    kept: HashMap<String, Binding>,
}

struct Open {
    id: QueryId,
    query: Query,
    asked: Instant,
}

impl Queries {
    pub fn next_serial(&mut self) -> Serial {
        self.serials += 1;
        Serial(self.serials)
    }

    pub fn ask(&mut self, id: QueryId, query: Query) -> ToArbiter {
        self.number(Open { id, query, asked: Instant::now() })
    }

    /// Every open query under a new serial, for a new connection.
    pub fn ask_again(&mut self) -> Vec<ToArbiter> {
        mem::take(&mut self.open).into_values().map(|open| self.number(open)).collect()
    }

    /// Says which query this answers, unless it has been given up on.
    pub fn close(&mut self, serial: Serial, answer: &Answer) -> Option<QueryId> {
        let Open { id, query, .. } = self.open.remove(&serial)?;
        match (query, answer) {
            (Query::Keep { name, binding }, Answer::Bound { binding: bound, .. })
                if binding == *bound =>
            {
                self.kept.insert(name, binding);
            }
            (Query::Release { name, binding }, _) if self.kept.get(&name) == Some(&binding) => {
                self.kept.remove(&name);
            }
            _ => {}
        }
        Some(id)
    }

    pub fn oldest_asked(&self) -> Option<Instant> {
        self.open.values().next().map(|open| open.asked)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.oldest_asked().map(|asked| asked + QUERY_PATIENCE)
    }

    pub fn give_up_oldest(&mut self) -> Option<QueryId> {
        let oldest = *self.open.keys().next()?;
        self.close(oldest, &Answer::Unavailable)
    }

    fn number(&mut self, open: Open) -> ToArbiter {
        let (serial, query) = (self.next_serial(), open.query.clone());
        let kept_before =
            matches!(&query, Query::Keep { name, binding } if self.kept.get(name) == Some(binding));
        self.open.insert(serial, open);
        ToArbiter::Query { serial, query, kept_before }
    }
}
