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
    /// The other nodes that it has named since a holder last answered, that holder's first. Any of them
    /// may have the only copy: a successor can die before it has won, and one that seemed lost can win.
    former: Vec<NodeId>,
}

impl Route {
    pub fn new(hint: Address) -> Self {
        Self { hint, refuge: None, is_refuge_lost: false, forsaken: None, former: Vec::new() }
    }

    pub fn hint(&self) -> Address {
        self.hint
    }

    /// The hint, unless that is a standby's address at which the inbox may never be.
    pub fn sure_hint(&self) -> Address {
        self.forsaken.as_deref().copied().unwrap_or(self.hint)
    }

    /// Notes that it is about to turn to a standby.
    pub fn forsake(&mut self) {
        self.forsaken.get_or_insert(Box::new(self.hint));
    }

    /// It is to name `address` once it drifts.
    pub fn fall_back_on(&mut self, address: Address) {
        if let Some(forsaken) = self.forsaken.replace(Box::new(address)) {
            self.remember(forsaken.node);
        }
    }

    /// The named node's own word counts whatever its rank.
    pub fn redirect(&mut self, address: Address) {
        if address.node != self.hint.node {
            self.remember(self.hint.node);
        }
        self.hint = address;
    }

    /// The holder at `address` has answered, so no other node need be remembered.
    pub fn on_attached(&mut self, address: Address) {
        (self.hint, self.forsaken, self.former) = (address, None, Vec::new());
    }

    /// Goes back to the last holder and standby that it knew of.
    pub fn drift(&mut self) {
        if let Some(forsaken) = self.forsaken.take() {
            self.remember(self.hint.node);
            self.standby().inspect(|&standby| self.remember(standby));
            self.refuge = Some(Box::new(replace(&mut self.hint, *forsaken)));
        }
        self.is_refuge_lost = true;
    }

    /// The nodes that may have the inbox or know where it is, and do not answer. One that has died may
    /// have handed the inbox on first, so its death proves nothing unless an operator has declared it.
    pub fn silent_copies(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        // Until it has been given up, a standby has had no reason to say anything.
        let standby = self.standby().filter(|&node| self.is_refuge_lost || cx.suspects(node));
        let nodes = self.former.iter().copied().chain([self.hint.node]).chain(standby);
        nodes.filter(|&node| {
            node != cx.id && !cx.peers.is_answering(node) && !cx.peers.is_declared_dead(node)
        })
    }

    /// One of those that is not known to be dead.
    pub fn living_copy(&self, cx: &Context) -> Option<NodeId> {
        self.silent_copies(cx).find(|&node| !cx.peers.is_dead(node))
    }

    /// The nodes besides the hinted one that may hold the inbox by now, or be waiting to.
    pub fn alternatives(&self) -> impl Iterator<Item = NodeId> {
        let standby = self.standby().filter(|node| !self.former.contains(node));
        standby
            .into_iter()
            .chain(self.former.iter().copied())
            .filter(|&node| node != self.hint.node)
    }

    pub fn knows_several_nodes(&self) -> bool {
        self.alternatives().next().is_some() || self.sure_hint().node != self.hint.node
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
    /// The target of a move is no standby, and its source has nothing to take over.
    pub fn note_swap(&mut self, address: Address) {
        if self.refuge().is_some_and(|it| it.node == address.node && it.term > address.term)
            && address.term == self.hint.term
            && address.rank() > self.hint.rank()
        {
            self.refuge = Some(Box::new(address.next_term(self.hint.node)));
        }
    }

    pub fn on_refuge_lost(&mut self) {
        self.is_refuge_lost = true;
    }

    pub fn seal(mut self) -> SealedRoute {
        // A standby that is lost is no refuge, but may still have the only copy.
        if let Some(standby) = self.standby().filter(|_| self.is_refuge_lost) {
            self.remember(self.hint.node);
            self.remember(standby);
        }
        SealedRoute {
            hint: self.hint,
            refuge: self.refuge(),
            forsaken: Some(self.sure_hint()).filter(|&it| it != self.hint),
            former: self.former,
        }
    }

    pub fn unseal(sealed: &SealedRoute) -> Self {
        let (refuge, forsaken) = (sealed.refuge.map(Box::new), sealed.forsaken.map(Box::new));
        Self { refuge, forsaken, former: sealed.former.clone(), ..Self::new(sealed.hint) }
    }

    fn standby(&self) -> Option<NodeId> {
        self.refuge.as_deref().map(|refuge| refuge.node)
    }

    pub fn remember(&mut self, node: NodeId) {
        if !self.former.contains(&node) {
            self.former.push(node);
        }
    }
}
