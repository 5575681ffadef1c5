//! What a reference knows of the nodes that do not answer, and have not been given up.
//!
//! A report outlasts a move, a failover and the node's loss, until a holder says that it is over. Otherwise a
//! program would be told that the node answers again, only to hear the contrary a moment later.

use super::hold::Reference;
use super::intake::Intake;
use crate::context::Context;
use crate::id::NodeId;
use crate::time::Time;
use crate::timing::REPORT_LAG;
use crate::wire::ToInbox;

#[derive(Debug)]
pub(super) struct Report {
    node: NodeId,
    /// When a holder answered the reference that has yet to confirm the report.
    doubted: Option<Time>,
}

impl Report {
    pub fn of(node: Option<NodeId>) -> Option<Box<Self>> {
        node.map(|node| Box::new(Self { node, doubted: None }))
    }
}

impl Reference {
    /// See `Status::unreachable`.
    pub fn unreachable(&self, cx: &Context) -> Option<NodeId> {
        let is_live = self.tether.can_send()
            && !self.tether.is_straggler()
            && !self.intake().is_some_and(Intake::is_at_end);
        let reported = self.report.as_ref().map(|report| report.node);
        self.unreachable_holder(cx).or(reported).filter(|_| is_live)
    }

    pub fn unreachable_holder(&self, cx: &Context) -> Option<NodeId> {
        self.tether.holder().filter(|&node| cx.peers.is_unreachable(node))
    }

    /// The mesh is about to forget the node that it names.
    pub(super) fn keep_report(&mut self, cx: &Context) {
        self.report = Report::of(self.unreachable(cx));
    }

    /// A holder has answered its attach.
    pub(super) fn doubt_report(&mut self, cx: &Context) {
        self.report.iter_mut().for_each(|report| _ = report.doubted.get_or_insert(cx.now));
    }

    pub(super) fn doubts_report(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.doubted.is_some())
    }

    /// Due on every sweep. A holder that has the report too says so unasked, once its own mesh has caught up.
    pub(super) fn question_report(&self, cx: &mut Context) {
        let doubted = self.report.as_ref().and_then(|report| report.doubted);
        if doubted.is_some_and(|since| cx.now.since(since) >= REPORT_LAG)
            && self.tether.is_attached()
        {
            self.tether.send(cx, ToInbox::AskUnreachable);
        }
    }
}
