//! One poll: whom it has asked, and what each has said. `polls` has the rules.

use std::collections::BTreeMap;

use crate::arbiter::{Candidate, Question, Win};
use crate::context::{Context, Event};
use crate::id::{InboxId, NodeId};
use crate::time::Time;
use crate::wire::Message;

pub(super) struct Poll {
    pub inbox: InboxId,
    /// What is to stand if nobody has heard a verdict. An inspection has none.
    pub bid: Option<(Candidate, Win)>,
    /// Only the answers that quote it count.
    pub serial: u64,
    pub nodes: BTreeMap<NodeId, Reply>,
    /// A node that serves the inbox, and has none of the forgotten questions left.
    pub successor: Option<NodeId>,
    /// When the election last asked, and whether it has had no answer since.
    pub asked: (Time, bool),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    Awaited,
    Unheard,
    /// The node's own poll goes first, so it is to be asked again.
    Deferred,
    /// The node is dead, or has forgotten.
    Missing,
}

impl Poll {
    pub fn new(cx: &mut Context, inbox: InboxId) -> Self {
        let nodes = BTreeMap::from([(cx.id, Reply::Awaited)]);
        Self {
            inbox,
            bid: None,
            serial: cx.mint.serial(),
            nodes,
            successor: None,
            asked: (cx.now, false),
        }
    }

    pub fn extend_to(&mut self, cx: &mut Context, question: Question, node: NodeId) {
        if !self.nodes.contains_key(&node) {
            self.ask(cx, question, node);
        }
    }

    pub fn ask(&mut self, cx: &mut Context, question: Question, node: NodeId) {
        if cx.peers.is_dead(node) {
            return self.miss(cx, node);
        }
        self.nodes.insert(node, Reply::Awaited);
        cx.send(node, Message::Poll { inbox: self.inbox, question, serial: self.serial });
    }

    /// The directory is given all of the poll's patience.
    pub fn miss(&mut self, cx: &mut Context, node: NodeId) {
        self.nodes.insert(node, Reply::Missing);
        self.asked.0 = cx.now;
        self.look_up(cx);
    }

    /// A shard that knows nothing does not answer, so the pings are to show that any is in reach.
    pub fn look_up(&self, cx: &mut Context) {
        cx.raise(Event::Lookup(self.inbox));
        cx.buddies.ranked().to_vec().into_iter().for_each(|node| cx.ping(node));
    }

    pub fn with(&self, reply: Reply) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(move |(_, it)| **it == reply).map(|(&node, _)| node)
    }

    /// It waits only for nodes that are in touch, and so will answer or be lost.
    pub fn is_only_slow(&self, cx: &Context) -> bool {
        let is_in_touch = |node| cx.peers.is_in_step(node) && !cx.peers.blocked().contains(&node);
        self.nodes.iter().all(|(&node, &reply)| {
            reply == Reply::Unheard || reply == Reply::Awaited && is_in_touch(node)
        })
    }

    /// It can no longer show that nobody has heard a verdict.
    pub fn is_hopeless(&self) -> bool {
        self.nodes.values().any(|&reply| reply == Reply::Missing)
    }
}
