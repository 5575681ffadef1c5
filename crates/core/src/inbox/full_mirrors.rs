//! A mirror whose node has no room left for the inbox's account, while the holder's has.
//!
//! The holder then takes only the writes that a reader waits for, so whatever fills that node would hold up
//! streams that have no end there. Such a mirror is replaced. Each node is tried once, as all may be full.

use super::holder::Holder;
use super::replication::Member;
use crate::context::Context;
use crate::id::NodeId;
use crate::time::Time;
use crate::timing::CACHE_LIFE;

/// The nodes whose mirrors have lately kept a write out, and when each first did.
#[derive(Default)]
pub(super) struct FullMirrors(Vec<(NodeId, Time)>);

impl FullMirrors {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.iter().any(|it| it.0 == node)
    }

    pub fn is_to_replace(&self, member: &Member) -> bool {
        member.tight && self.contains(member.node)
    }
}

impl Holder {
    /// Due before its mirrors are mended.
    pub(super) fn note_full_mirrors(&mut self, cx: &Context) {
        let full = &mut self.full_mirrors;
        full.0.retain(|&(_, since)| cx.now.since(since) < CACHE_LIFE);
        for member in self.replication.mirrors.iter().filter(|it| it.tight) {
            let is_in_the_way =
                self.declined.has_waiting() && cx.budget.free_bytes(self.ledger.account) > 0;
            if is_in_the_way && !full.contains(member.node) {
                full.0.push((member.node, cx.now));
            }
        }
    }
}
