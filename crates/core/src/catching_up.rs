//! The losses that a node hears of just after it has stood still for long.
//!
//! Frames of other nodes have waited for it too, and may say that an end had left the lost node in
//! time. So those are taken first. To the rest of the core that is a mesh which reports a little later.

use crate::context::Context;
use crate::driver::{Effect, Input};
use crate::id::NodeId;
use crate::time::Time;
use crate::timing::{FAST_TICK, LONG_STALL, NEXT_TICK};

#[derive(Default)]
pub(crate) struct CatchingUp {
    /// A busy node always has frames waiting, so it counts as having caught up by this time.
    latest: Option<Time>,
    /// When it has, unless another frame comes first.
    due: Option<Time>,
    lost: Vec<NodeId>,
}

impl CatchingUp {
    /// Precedes every input. The last one came at `before`.
    pub fn on_time(&mut self, before: Time, now: Time) {
        if now.since(before) >= LONG_STALL {
            self.latest = Some(now + FAST_TICK);
        }
    }

    /// Returns whether the loss has to wait.
    pub fn holds(&mut self, cx: &mut Context, node: NodeId) -> bool {
        if self.latest.is_none_or(|latest| cx.now >= latest) {
            return false;
        }
        self.due.get_or_insert(cx.now + NEXT_TICK);
        self.lost.push(node);
        self.tick(cx);
        true
    }

    pub fn tick(&self, cx: &mut Context) {
        self.due.inspect(|&due| cx.tick_by(due));
    }

    /// A loss that must be acted on before this input. It precedes all that concerns a later session.
    pub fn take_loss_before(&mut self, now: Time, input: &Input) -> Option<NodeId> {
        let due = self.due?;
        let place = |node| self.lost.iter().position(|it| it == node);
        let at = match input {
            Input::Frame { from, .. } => {
                self.due = self.latest.min(Some(now + NEXT_TICK));
                place(from)?
            }
            Input::Peer { node, .. } => place(node)?,
            Input::Tick if now >= due => 0,
            _ => return None,
        };
        let node = self.lost.remove(at);
        self.due.take_if(|_| self.lost.is_empty());
        Some(node)
    }

    /// Drops those of the effects from `first` on that belong to a session which is over.
    pub fn drop_effects(&self, effects: &mut Vec<Effect>, first: usize) {
        let is_void = |effect: &mut Effect| {
            matches!(effect, Effect::Send { to: node, .. } | Effect::Watch(node)
                | Effect::Probe(node) | Effect::Release(node) if self.lost.contains(node))
        };
        if !self.lost.is_empty() {
            effects.extract_if(first.., is_void).for_each(drop);
        }
    }
}
