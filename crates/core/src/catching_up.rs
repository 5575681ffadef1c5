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
    quiet: Option<Time>,
    /// Each with the `latest` of the stall that it followed, so that no further stall puts it off.
    lost: Vec<(NodeId, Time)>,
}

impl CatchingUp {
    /// Precedes every input. The last one came at `before`.
    pub fn on_time(&mut self, before: Time, now: Time) {
        if now.since(before) >= LONG_STALL {
            self.latest = Some(now + FAST_TICK);
            self.quiet = self.quiet.and(Some(now + NEXT_TICK));
        }
    }

    /// Returns whether the loss has to wait.
    pub fn holds(&mut self, now: Time, node: NodeId) -> bool {
        let Some(latest) = self.latest.filter(|&latest| now < latest) else { return false };
        self.quiet.get_or_insert(now + NEXT_TICK);
        self.lost.push((node, latest));
        true
    }

    pub fn tick(&self, cx: &mut Context) {
        self.due().inspect(|&due| cx.tick_by(due));
    }

    fn due(&self) -> Option<Time> {
        self.lost.first().and_then(|&(_, latest)| self.quiet.min(Some(latest)))
    }

    /// A loss that must be acted on before this input. It precedes all that concerns a later session.
    pub fn take_loss_before(&mut self, now: Time, input: &Input) -> Option<NodeId> {
        let due = self.due()?;
        let place = |node| self.lost.iter().position(|(it, _)| it == node);
        let at = match input {
            Input::Frame { from, .. } => {
                self.quiet = Some(now + NEXT_TICK);
                place(from)?
            }
            Input::Peer { node, .. } => place(node)?,
            Input::Tick if now >= due => 0,
            _ => return None,
        };
        let (node, _) = self.lost.remove(at);
        self.quiet.take_if(|_| self.lost.is_empty());
        Some(node)
    }

    /// Drops those of the effects from `first` on that belong to a session which is over.
    pub fn drop_effects(&self, effects: &mut Vec<Effect>, first: usize) {
        let is_void = |effect: &mut Effect| {
            matches!(effect, Effect::Send { to: node, .. } | Effect::Watch(node)
                | Effect::Probe(node) | Effect::Release(node) if self.lost.iter().any(|(it, _)| it == node))
        };
        if !self.lost.is_empty() {
            effects.extract_if(first.., is_void).for_each(drop);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_stalls_again_does_not_put_a_loss_off_again() {
        let (lost, other) = (NodeId(1), NodeId(2));
        let frame = Input::Frame {
            from: other,
            frame: crate::wire::Frame(crate::wire::Message::Superseded(other)),
        };
        let start = Time::LONG_AGO;
        let (first, second) = (start + LONG_STALL, start + LONG_STALL + LONG_STALL);
        let mut catching_up = CatchingUp::default();
        catching_up.on_time(start, first);
        assert!(catching_up.holds(first, lost));
        catching_up.on_time(first, second);
        assert!(catching_up.holds(second, NodeId(3)));
        assert_eq!(catching_up.take_loss_before(second, &frame), None);
        assert_eq!(catching_up.take_loss_before(second, &Input::Tick), Some(lost));
        assert_eq!(catching_up.take_loss_before(second, &Input::Tick), None);
        let quiet = second + NEXT_TICK;
        assert_eq!(catching_up.take_loss_before(quiet, &Input::Tick), Some(NodeId(3)));
    }
}
