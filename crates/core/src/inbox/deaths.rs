//! When the death of a node proves the death of a reader.

use crate::context::Context;
use crate::id::NodeId;
use crate::ledger::{Ledger, Seat};

/// Whether a reader that was on `node` is dead, so that no saved byte need be kept for it.
///
/// A restart of that node proves so only for a reader that cannot have left it unrecorded. One in a
/// message goes wherever that does, and one whose last holder has died may move without telling any copy.
pub(super) fn has_died_with(cx: &Context, ledger: &Ledger, seat: &Seat, node: NodeId) -> bool {
    let lives = |it| it == cx.id || cx.roster.contains(it) && !cx.peers.is_dead(it);
    let was_held_back = !seat.may_be_in_message()
        && ledger.holders_known_to(seat).all(|it| it == node || lives(it));
    cx.peers.is_declared_dead(node) || was_held_back && cx.peers.is_dead(node)
}
