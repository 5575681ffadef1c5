//! Finds out that no node has a copy of a stream any more, so that its stragglers can end.
//!
//! The death of the copies that a straggler knows proves nothing, since they may have handed the stream
//! on. So its node asks every node on the roster. An answer counts only if the node that gives it has
//! the same roster, and knows of no node off it that may be alive: a paused node could have a copy.
//! The arbiter tells it of those that left before it could see them.
//!
//! A stream could dodge one round of questions by moving to a node that has answered. That leaves a
//! trail, so it has ended only if two rounds in a row find no copy, and find the same trails.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::endpoints::Endpoints;
use crate::id::{Id, InboxId, NodeId};
use crate::roster::affinity;
use crate::wire::Message;

/// A small cluster is asked all at once, so that the straggler's first read gets the answer.
const FIRST_NODES: usize = 16;

/// Inboxes of which no copy has been found, each with a digest of the trails that have.
type Traces = BTreeMap<InboxId, u64>;

#[derive(Default)]
pub(crate) struct Census(Option<Round>);

struct Round {
    serial: u64,
    roster: u64,
    unasked: Vec<NodeId>,
    awaited: BTreeSet<NodeId>,
    traces: Traces,
    /// What the first round found, if this is the second.
    first: Option<Traces>,
}

impl Census {
    /// Due on every slow tick.
    pub fn tick(&mut self, cx: &mut Context, endpoints: &Endpoints) {
        self.0.take_if(|round| round.is_void(cx));
        match &mut self.0 {
            Some(round) => round.ask(cx, cx.roster.asked_per_tick()),
            None => self.0 = Round::begin(cx, endpoints.references.sought_among_the_dead(cx), None),
        }
    }

    /// A question to `node`, or its answer, may have been lost.
    pub fn on_reset(&mut self, node: NodeId) {
        if let Some(round) = &mut self.0 {
            round.unasked.extend(round.awaited.take(&node));
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        endpoints: &mut Endpoints,
        from: NodeId,
        serial: u64,
        traces: Vec<(InboxId, u64)>,
    ) {
        let Some(round) = self.0.as_mut().filter(|round| round.serial == serial) else { return };
        if round.awaited.remove(&from) {
            let theirs = Traces::from_iter(traces);
            round.traces.retain(|inbox, ours| theirs.get(inbox).map(|it| *ours ^= it).is_some());
        }
        let Some(Round { mut traces, first, .. }) = self.0.take_if(|it| it.is_over()) else {
            return;
        };
        match first {
            None => self.0 = Round::begin(cx, traces.keys().copied().collect(), Some(traces)),
            Some(first) => {
                traces.retain(|inbox, digest| first.get(inbox) == Some(digest));
                traces.retain(|&inbox, _| !endpoints.inboxes.salvage_remnant(cx, inbox));
                endpoints.references.end_searches(cx, |inbox| traces.contains_key(&inbox));
            }
        }
    }
}

impl Round {
    fn begin(cx: &mut Context, inboxes: Vec<InboxId>, first: Option<Traces>) -> Option<Self> {
        inboxes.first()?;
        let mut round = Self {
            roster: whole_roster(cx)?,
            serial: cx.mint.serial(),
            unasked: cx.roster.nodes().filter(|&node| !cx.peers.is_dead(node)).collect(),
            awaited: BTreeSet::new(),
            traces: inboxes.into_iter().map(|inbox| (inbox, 0)).collect(),
            first,
        };
        round.ask(cx, FIRST_NODES);
        Some(round)
    }

    fn ask(&mut self, cx: &mut Context, count: usize) {
        let (serial, roster) = (self.serial, self.roster);
        for node in self.unasked.split_off(self.unasked.len().saturating_sub(count)) {
            self.awaited.insert(node);
            let inboxes = self.traces.keys().copied().collect();
            cx.send(node, Message::Census { serial, roster, inboxes });
        }
    }

    /// A node that dies before it answers may have handed the stream to one that has answered.
    fn is_void(&self, cx: &Context) -> bool {
        whole_roster(cx) != Some(self.roster)
            || self.awaited.iter().chain(self.unasked.last()).any(|&node| cx.peers.is_dead(node))
    }

    fn is_over(&self) -> bool {
        self.traces.is_empty() || self.unasked.is_empty() && self.awaited.is_empty()
    }
}

/// Those of the `inboxes` that this node can vouch for, each with a digest of its trail here.
pub(crate) fn answer(
    cx: &Context,
    endpoints: &Endpoints,
    roster: u64,
    inboxes: Vec<InboxId>,
) -> Vec<(InboxId, u64)> {
    if whole_roster(cx) != Some(roster) {
        return Vec::new();
    }
    let digest = |inbox| {
        let trail = endpoints.inboxes.trail(inbox);
        trail.map_or(0, |to| affinity(Id { birth: to.node, serial: to.rank() }, cx.id))
    };
    endpoints.inboxes.without_a_copy(inboxes).map(|inbox| (inbox, digest(inbox))).collect()
}

/// The nodes that have left the roster, and hold every census up until they are back or dead.
pub(crate) fn unaccounted(cx: &Context) -> impl Iterator<Item = NodeId> {
    let gone = cx.peers.departed.iter().chain(cx.roster.missing());
    gone.copied().filter(|&node| !cx.peers.is_dead(node))
}

/// A digest of the roster, unless this node knows of one that is not on it and may be alive.
fn whole_roster(cx: &Context) -> Option<u64> {
    let mut known = unaccounted(cx).chain(cx.peers.answering()).chain([cx.id]);
    known
        .all(|node| cx.roster.contains(node) || cx.peers.is_dead(node))
        .then(|| cx.roster.nodes().fold(0, |digest, node| digest ^ affinity(Id::MIN, node)))
}
