//! A mirror whose node has no room left for the inbox's account, while the holder's has.
//!
//! The holder then takes only the writes that a reader waits for, so whatever fills that node would hold up
//! streams that have no end there. Such a mirror is replaced. Each node is tried once, as all may be full.

use super::replication::Member;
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

    /// Due before the mirrors are mended. `has_room_for_more` says that a write waits, for which this node has room.
    pub fn note(&mut self, now: Time, mirrors: &[Member], has_room_for_more: impl Fn() -> bool) {
        self.0.retain(|&(_, since)| now.since(since) < CACHE_LIFE);
        for member in mirrors.iter().filter(|it| it.tight && has_room_for_more()) {
            if !self.contains(member.node) {
                self.0.push((member.node, now));
            }
        }
    }
}
