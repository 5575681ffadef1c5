//! What a replaced keeper hands to its successors when it is back in reach, before it exits.
//!
//! A keeper can win a term though it has lost a stream that its old peer still has. So the pair
//! remembers each keeper that it has replaced, and calls no stream lost until those are accounted for.
//! For the same reason the keepers of a removed job stay as its tombstone, or such a one would revive it.

use driftline_core::Descriptor;
use driftline_node::program::Context;

use super::{Keeper, Role, ToPeer, wake_later, write};
use crate::protocol::{Handover, Whereabouts};

impl Whereabouts {
    pub(super) fn own(cx: &Context) -> Self {
        Self { process: cx.process(), node: cx.node().clone() }
    }
}

impl Keeper {
    /// For each source that either keeper has lost or may be about to, where that one stands.
    pub(super) fn wants(&self) -> Vec<Option<u64>> {
        let wanted = |index: usize| {
            let theirs = self.heard().and_then(|it| it.positions.get(index));
            let both = theirs.into_iter().chain([&self.sources[index].position]);
            both.filter(|it| it.is_impaired()).map(|it| it.offset).min()
        };
        (0..self.sources.len()).map(wanted).collect()
    }

    /// With the descriptors that are to go along.
    pub(super) fn handover(
        &self,
        cx: &Context,
        wants: &[Option<u64>],
    ) -> (Handover, Vec<Descriptor>) {
        let (mut handover, mut pass) = (Handover::empty(cx.process()), Vec::new());
        for (source, offset) in self.sources.iter().zip(wants) {
            handover.sources.push(offset.map(|it| source.remainder_from(it)));
            pass.extend(offset.and(source.descriptor));
        }
        (handover, pass)
    }

    /// A refused write to the peer is not made again, since the giver goes on until both have heard.
    pub(super) fn share(&self, cx: &mut Context, handover: &Handover, passed: &[Descriptor]) {
        if let Role::Paired(peer) = &self.role {
            cx.call(write(peer.socket, &ToPeer::Handover(handover.clone()), passed.to_vec()));
        }
    }

    /// Leaves in `passed` what is to be closed.
    pub(super) fn take_over(
        &mut self,
        cx: &mut Context,
        handover: Handover,
        passed: &mut [Option<Descriptor>],
    ) {
        self.replaced.retain(|it| it.process != handover.from);
        let mut passed = passed.iter_mut();
        for (index, (source, theirs)) in self.sources.iter_mut().zip(handover.sources).enumerate() {
            let Some(theirs) = theirs else { continue };
            let descriptor = if theirs.position.has_ended { None } else { passed.next() };
            self.record.add(index, source.take_over(theirs, descriptor));
        }
        handover.loan.iter().for_each(|it| _ = self.record.lend(it));
        if handover.is_removed {
            self.become_tombstone(cx);
        }
    }

    /// Forgets the replaced keepers and the lingering work whose nodes have restarted, or were declared dead.
    pub(super) fn forget_the_dead(&mut self, cx: &mut Context) {
        let awaits_any =
            !self.replaced.is_empty() || self.record.stages.iter().any(|it| it.lingers);
        if awaits_any && self.site.roster.get().is_none() {
            wake_later(cx);
        }
        for stage in self.record.stages.iter_mut().filter(|it| it.lingers) {
            let run = stage.run.zip(stage.node.as_deref());
            stage.lingers = !run.is_some_and(|(id, name)| self.site.roster.is_dead(id, name));
        }
        self.replaced.retain(|it| !self.site.roster.is_dead(it.node.id, &it.node.name));
    }

    /// The stages are killed once both keepers have closed their sockets.
    pub(super) fn become_tombstone(&mut self, cx: &mut Context) {
        self.is_removed = true;
        self.sources.iter_mut().for_each(|it| it.end(cx, false));
        self.record.spools.iter_mut().for_each(|it| it.free_before(it.read + it.unread()));
    }

    /// It is once both keepers know of the removal, and the peer awaits nobody.
    pub(super) fn exit_if_tombstone_is_needless(&mut self, cx: &mut Context) {
        let Role::Paired(peer) = &self.role else { return };
        let has_told =
            peer.channel.is_flushed() && peer.told.as_ref().is_some_and(|it| it.is_removed);
        if has_told && self.heard().is_some_and(|it| it.is_removed && it.replaced.is_empty()) {
            self.exit(cx);
        }
    }
}
