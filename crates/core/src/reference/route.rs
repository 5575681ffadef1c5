//! Where a reference believes its inbox to be, and where else that may be.

use std::mem::replace;

use crate::context::Context;
use crate::id::NodeId;
use crate::stream::Address;
use crate::wire::SealedRoute;

#[derive(Debug)]
pub(crate) struct Route {
    hint: Address,
    /// Where a standby, or the target of its move, would hold the inbox, should the hinted node be lost.
    refuge: Option<Box<Address>>,
    /// The standby's node has been lost, so only a straggler would still try it.
    is_refuge_lost: bool,
    /// The last hint before it turned to a standby, until some holder has answered.
    forsaken: Option<Box<Address>>,
    /// The last node that it has turned away from since then. That may have won, and have the only copy.
    bypassed: Option<Box<NodeId>>,
}

impl Route {
    pub fn new(hint: Address) -> Self {
        Self { hint, refuge: None, is_refuge_lost: false, forsaken: None, bypassed: None }
    }

    pub fn hint(&self) -> Address {
        self.hint
    }

    /// The hint, unless that is a standby's address at which the inbox may never be.
    pub fn sure_hint(&self) -> Address {
        self.forsaken.as_deref().copied().unwrap_or(self.hint)
    }

    /// Notes that it is about to turn to a standby.
    pub fn forsake(&mut self, cx: &Context) {
        if self.forsaken.is_some() && self.hint.node != cx.id {
            self.bypassed = Some(Box::new(self.hint.node));
        }
        self.forsaken.get_or_insert(Box::new(self.hint));
    }

    /// The named node's own word counts whatever its rank.
    pub fn redirect(&mut self, address: Address) {
        self.hint = address;
    }

    /// The holder at `address` has answered, so no other node need be remembered.
    pub fn on_attached(&mut self, address: Address) {
        (self.hint, self.forsaken, self.bypassed) = (address, None, None);
    }

    /// Goes back to the last holder and standby that it knew of.
    pub fn drift(&mut self) {
        if let Some(forsaken) = self.forsaken.take() {
            self.refuge = Some(Box::new(replace(&mut self.hint, *forsaken)));
        }
        self.is_refuge_lost = true;
    }

    /// Whether the last holder or standby that it knew of is silent, and may be back.
    pub fn misses_a_copy(&self, cx: &Context) -> bool {
        // Until it has been given up, a standby has had no reason to say anything.
        let standby = self.refuge.as_deref().map(|refuge| refuge.node);
        let standby = standby.filter(|&node| self.is_refuge_lost || cx.suspects(node));
        let others = standby.into_iter().chain(self.bypassed.as_deref().copied());
        let mut nodes = [self.sure_hint().node, self.hint.node].into_iter().chain(others);
        nodes.any(|node| node != cx.id && !cx.peers.is_answering(node) && !cx.peers.is_dead(node))
    }

    /// The nodes besides the hinted one that may hold the inbox by now, or be waiting to.
    pub fn alternatives(&self) -> impl Iterator<Item = NodeId> {
        let standby = self.refuge.as_deref().map(|refuge| refuge.node);
        let nodes = standby.into_iter().chain(self.bypassed.as_deref().copied());
        nodes.filter(|&node| node != self.hint.node)
    }

    /// A standby's address that is still ahead of the hint.
    pub fn refuge(&self) -> Option<Address> {
        let is_ahead = |it: &Address| it.node != self.hint.node && it.rank() > self.hint.rank();
        self.refuge.as_deref().copied().filter(|it| !self.is_refuge_lost && is_ahead(it))
    }

    /// The standby's node is watched, so that its loss does not come a whole deadline after the holder's.
    pub fn set_refuge(&mut self, cx: &mut Context, refuge: Option<Address>) {
        refuge.inspect(|refuge| cx.watch(refuge.node));
        (self.refuge, self.is_refuge_lost) = (refuge.map(Box::new), false);
    }

    /// The hinted node says that the inbox is at `address`. If that is its standby's, and the
    /// term is the same, the two have swapped. The new holder may die before it has said so.
    pub fn note_swap(&mut self, address: Address) {
        if self.refuge().is_some_and(|standby| standby.node == address.node)
            && address.term == self.hint.term
            && address.rank() > self.hint.rank()
        {
            self.refuge = Some(Box::new(address.next_term(self.hint.node)));
        }
    }

    pub fn on_refuge_lost(&mut self) {
        self.is_refuge_lost = true;
    }

    pub fn seal(&self) -> SealedRoute {
        SealedRoute {
            hint: self.hint,
            refuge: self.refuge(),
            forsaken: Some(self.sure_hint()).filter(|&it| it != self.hint),
            bypassed: self.bypassed.as_deref().copied(),
        }
    }

    pub fn unseal(sealed: &SealedRoute) -> Self {
        let (refuge, forsaken) = (sealed.refuge.map(Box::new), sealed.forsaken.map(Box::new));
        Self { refuge, forsaken, bypassed: sealed.bypassed.map(Box::new), ..Self::new(sealed.hint) }
    }
}
