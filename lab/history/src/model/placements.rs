//! Which nodes held, copied, named or matched what, and for how long.
//!
//! The nodes say so themselves. That is trusted only to tell whose faults matter: what a node
//! leaves unsaid excuses nothing, and no placement makes a single fault excuse a loss.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use super::Faults;
use crate::event::{Placement, Role};
use crate::id::{Nanos, Node, StreamId};
use crate::span::{NEVER, Span, span};

/// A stretch of time in which one node had one duty.
#[derive(Clone, Copy)]
pub struct Tenure {
    pub node: Node,
    pub duty: Duty,
    pub during: Span,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Duty {
    Holder,
    Standby,
    Mirror,
    /// It was asked to take a copy, at the instant `during`.
    Recruit,
    Keeper,
    Matchmaker,
}

/// What a duty is owed to. A listener goes by its id, as a stream of the model does.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Subject {
    Stream(StreamId),
    Listener(StreamId),
    Name(String),
}

#[derive(Default)]
pub struct Placements {
    /// Each in the order that they began.
    tenures: FxHashMap<Subject, Vec<Tenure>>,
    /// The places in those lists of the tenures that have not been left.
    open: FxHashMap<(Subject, Duty, Node), Vec<usize>>,
}

impl Placements {
    pub fn observe(&mut self, placement: Placement, node: Node, at: Nanos, faults: &Faults) {
        match placement {
            Placement::Took(role) => {
                let (subject, duty) = duty_of(role);
                let tenures = self.tenures.entry(subject.clone()).or_default();
                let open = self.open.entry((subject, duty, node)).or_default();
                // What an earlier run of the node had taken, it will never leave.
                open.retain(|&row| faults.crash(node, tenures[row].during.from).is_none());
                open.push(tenures.len());
                tenures.push(Tenure { node, duty, during: span(at, NEVER) });
            }
            Placement::Left(role) => {
                let (subject, duty) = duty_of(role);
                let Some(tenures) = self.tenures.get_mut(&subject) else { return };
                if let Entry::Occupied(mut open) = self.open.entry((subject, duty, node)) {
                    tenures[open.get_mut().remove(0)].during.to = at;
                    if open.get().is_empty() {
                        open.remove();
                    }
                }
            }
            Placement::Recruits { stream, node } => {
                let tenure = Tenure { node, duty: Duty::Recruit, during: span(at, at + 1) };
                self.tenures.entry(Subject::Stream(stream)).or_default().push(tenure);
            }
        }
    }

    /// Ends each tenure at its node's crash, if that came first.
    pub fn finish(mut self, faults: &Faults) -> FxHashMap<Subject, Vec<Tenure>> {
        for tenure in self.tenures.values_mut().flatten() {
            if let Some(crash) = faults.crash(tenure.node, tenure.during.from) {
                tenure.during.to = tenure.during.to.min(crash.surely.from);
            }
        }
        self.tenures
    }
}

fn duty_of(role: Role) -> (Subject, Duty) {
    match role {
        Role::Holder(stream) => (Subject::Stream(stream), Duty::Holder),
        Role::Standby(stream) => (Subject::Stream(stream), Duty::Standby),
        Role::Mirror(stream) => (Subject::Stream(stream), Duty::Mirror),
        Role::Keeper(name) => (Subject::Name(name), Duty::Keeper),
        Role::Matchmaker(listener) => (Subject::Listener(StreamId(listener.0)), Duty::Matchmaker),
    }
}
