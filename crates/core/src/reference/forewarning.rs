//! What a sharer does once its holder has warned it that some writers' nodes are silent.
//!
//! It is for the holder to say that a writer is lost. But a second fault may silence the holder just
//! then, and the sharer would have to wait out that one as well. So the sharer watches those nodes too.
//! When the mesh loses one it asks the holder, and counts the loss itself if no answer comes. That ends
//! no read, since only the holder knows whether saved bytes are left. Nor does it decide how the stream
//! ends, since the writer may have gone on while this node was cut off. The holder then says so.

use super::outbox::Line;
use crate::context::Context;
use crate::id::NodeId;
use crate::stream::Suspects;
use crate::time::Time;
use crate::timing::LOSS_PATIENCE;
use crate::wire::ToInbox;

#[derive(Debug, Default)]
pub(super) struct Forewarning {
    suspects: Suspects,
    /// The nodes among them that this one has lost.
    missed: Vec<NodeId>,
    /// Since when the holder has owed an answer.
    asked: Option<Time>,
}

impl Forewarning {
    pub fn new(suspects: Suspects) -> Self {
        Self { suspects, ..Self::default() }
    }

    pub fn into_suspects(self) -> Suspects {
        self.suspects
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.suspects.nodes.iter().map(|&(node, _)| node)
    }

    pub fn is_due(&self) -> bool {
        !self.missed.is_empty()
    }

    /// An attach is a question too, and may be the first from this node.
    pub fn on_attach(&mut self, cx: &mut Context) {
        self.asked.get_or_insert(cx.now);
        self.watch(cx);
    }

    pub fn on_answer(&mut self, cx: &mut Context, suspects: Suspects) {
        self.missed.retain(|&missed| suspects.nodes.iter().any(|&(node, _)| node == missed));
        (self.suspects, self.asked) = (suspects, None);
        self.watch(cx);
    }

    pub fn on_lost(&mut self, node: NodeId) {
        if self.nodes().any(|suspect| suspect == node) && !self.missed.contains(&node) {
            self.missed.push(node);
        }
    }

    /// Returns how many writers are lost, if the holder has failed to say.
    ///
    /// A holder that answers is asked again, since it may fail before it has lost the node too.
    pub fn pursue(&mut self, line: &mut Line) -> Option<u32> {
        if !self.is_due() {
            return None;
        }
        let asked = *self.asked.get_or_insert_with(|| {
            line.send(ToInbox::AskSuspects);
            line.cx.now
        });
        if line.cx.now.since(asked) < LOSS_PATIENCE {
            line.cx.tick_soon();
            return None;
        }
        let (Suspects { lost, nodes }, missed) = (&mut self.suspects, &self.missed);
        let gone = nodes.extract_if(.., |(node, _)| missed.contains(node));
        *lost = gone.fold(*lost, |sum, (_, writers)| sum.saturating_add(writers));
        self.missed.clear();
        Some(*lost)
    }

    fn watch(&self, cx: &mut Context) {
        self.nodes().filter(|node| !self.missed.contains(node)).for_each(|node| cx.watch(node));
    }
}
