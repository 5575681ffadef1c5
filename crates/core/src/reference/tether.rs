//! What ties a reference to its inbox: finding it, attaching, and the deadline.
//!
//! Nothing is ever sent twice in one attachment. The cure for every doubt is a new attachment, with a
//! new epoch, in which the reference says again all that has not been answered.

use std::mem::take;

use serde::{Deserialize, Serialize};

use crate::call::Direction;
use crate::context::{Context, Event};
use crate::id::{InboxId, NodeId, ReferenceId};
use crate::limits::{AILING, DEADLINE, RETRY, ms};
use crate::time::Time;
use crate::wire::{Address, Ending, Epoch, Keeper, Message, Party, Seeking, ToInbox};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tether {
    pub id: ReferenceId,
    pub inbox: InboxId,
    hint: Address,
    /// Whom this attachment is with: this node if it holds the inbox, and otherwise the home.
    gateway: NodeId,
    epoch: Epoch,
    bond: Bond,
    /// The start of the countdown, unless attached, when the holder's signs of life stand in for it.
    in_touch: Time,
    /// When the search last asked the holder or the directory.
    asked: Time,
    /// Set until a named inbox has given the reference a seat.
    joining: Option<Direction>,
    /// Its inbox is to be made by a node that may not have heard so yet, and only this one can tell it.
    pub premature: bool,
    /// When an attach was last left without an answer, so that a join may have had its effect.
    unanswered: Time,
    registered: u64,
    /// Duplicates that have no seat yet, in the order of their numbers.
    children: Vec<ReferenceId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Bond {
    /// A duplicate that has no seat yet.
    Unborn,
    /// The hinted node does not have the inbox, or has not been asked.
    Adrift,
    Seeking {
        sent: Time,
    },
    Attached,
    Ended(Ending),
}

/// What a tick calls for.
pub(crate) enum Due {
    Nothing,
    Attach,
    Loss,
}

impl Tether {
    pub fn new(id: ReferenceId, inbox: InboxId, hint: Address, keeper: Keeper, now: Time) -> Self {
        Self {
            id,
            inbox,
            hint,
            gateway: inbox.0.birth,
            epoch: Epoch::first(keeper),
            bond: Bond::Adrift,
            in_touch: now,
            asked: now,
            joining: None,
            premature: false,
            unanswered: Time::LONG_AGO,
            registered: 0,
            children: Vec::new(),
        }
    }

    pub fn joining(self, direction: Direction) -> Self {
        Self { joining: Some(direction), ..self }
    }

    pub fn ended(self, ending: Option<Ending>) -> Self {
        Self { bond: ending.map_or(self.bond, Bond::Ended), ..self }
    }

    pub fn hint(&self) -> Address {
        self.hint
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn ending(&self) -> Option<Ending> {
        if let Bond::Ended(ending) = self.bond { Some(ending) } else { None }
    }

    pub fn is_attached(&self) -> bool {
        self.bond == Bond::Attached
    }

    /// Whatever is sent now follows an attach, so it need not wait for the answer.
    pub fn can_send(&self) -> bool {
        matches!(self.bond, Bond::Seeking { .. } | Bond::Attached)
    }

    /// The inbox has a seat for it, or it has ended.
    pub fn is_seated(&self) -> bool {
        self.ending().is_some() || (self.bond != Bond::Unborn && self.joining.is_none())
    }

    /// It would go on from another node as well as from this.
    pub fn is_sealable(&self) -> bool {
        self.is_seated() && !self.has_children() && (self.ending().is_some() || !self.premature)
    }

    pub fn is_joining(&self) -> bool {
        self.joining.is_some()
    }

    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    pub fn in_touch(&self, cx: &Context) -> Time {
        match self.bond {
            Bond::Attached => self.in_touch.max(cx.in_touch(self.gateway)),
            // Its sponsor counts down for both.
            Bond::Unborn => cx.now,
            _ => self.in_touch,
        }
    }

    pub fn send(&self, cx: &mut Context, body: ToInbox) {
        if self.can_send() {
            let from = Party { reference: self.id, epoch: self.epoch };
            cx.send(self.gateway, Message::ToInbox { inbox: self.inbox, from, body });
        }
    }

    /// Starts a new attachment at the hinted node. Returns false if there can be none.
    pub fn attach(&mut self, cx: &mut Context) -> bool {
        if matches!(self.bond, Bond::Unborn | Bond::Ended(_)) {
            return false;
        }
        if let Bond::Seeking { .. } = self.bond {
            self.unanswered = cx.now;
        }
        self.detach(cx, cx.now);
        self.epoch.attempt = self.epoch.attempt.saturating_add(1);
        self.gateway = if self.hint.node == cx.id { cx.id } else { self.inbox.0.birth };
        self.bond = Bond::Seeking { sent: cx.now };
        self.asked = cx.now;
        cx.watch(self.gateway, false);
        self.send(cx, ToInbox::Attach { in_touch: self.in_touch, join: self.joining });
        for (at, &child) in self.children.iter().enumerate() {
            self.register(cx, at, child);
        }
        true
    }

    /// Starts the countdown, from the last sign of life or from `since` if that is earlier.
    pub fn detach(&mut self, cx: &Context, since: Time) {
        if self.is_attached() {
            self.in_touch = self.in_touch.max(cx.in_touch(self.gateway).min(since));
            self.bond = Bond::Adrift;
        }
    }

    /// The holder has vouched for nothing from `since` on, whatever its node's signs of life have said.
    pub fn unsettle(&mut self, cx: &Context, since: Time) {
        self.detach(cx, since);
        self.in_touch = self.in_touch.min(since);
    }

    /// Takes a hint. Returns whether it is worth attaching there.
    pub fn learn(&mut self, cx: &Context, address: Address, since: Time) -> bool {
        let newer = address.rank() > self.hint.rank();
        // A guess, such as a name's keeper, has the rank of the first address and may be wrong.
        // So may the home, where it stands in for a node that did not have the inbox yet.
        let corrects = (self.joining.is_some() || self.hint.node == self.inbox.0.birth)
            && address.rank() == self.hint.rank()
            && address.node != self.hint.node;
        if newer || corrects {
            self.detach(cx, since);
            self.hint = address;
        }
        newer || corrects || (address == self.hint && self.bond == Bond::Adrift)
    }

    pub fn on_attached(&mut self, address: Address) {
        if let Bond::Seeking { sent } = self.bond {
            self.in_touch = self.in_touch.max(sent);
            self.hint = address;
            self.bond = Bond::Attached;
            (self.joining, self.premature) = (None, false);
        }
    }

    pub fn on_turned_away(&mut self, cx: &Context) {
        self.asked = cx.now;
        self.detach(cx, cx.now);
        if let Bond::Seeking { .. } = self.bond {
            self.bond = Bond::Adrift;
        }
    }

    /// It has no seat, most likely: an inbox that had given it one would have announced itself
    /// several times by now.
    pub fn is_stranger(&self, now: Time) -> bool {
        self.joining.is_some() && now.since(self.unanswered) >= 5 * RETRY
    }

    /// If the inbox is not on this node after all, the home knows.
    pub fn search(&mut self, cx: &mut Context) {
        if self.gateway == self.inbox.0.birth {
            return cx.tick_by(self.asked + RETRY);
        }
        (self.hint.node, self.asked) = (self.inbox.0.birth, Time::LONG_AGO);
        cx.tick_by(cx.now + ms(1));
    }

    /// Makes a duplicate, which is unborn until the inbox has given it a seat.
    pub fn beget(&mut self, cx: &mut Context, keeper: Keeper) -> Self {
        let child = Self::new(cx.mint.id(), self.inbox, self.hint, keeper, cx.now);
        if self.ending().is_some() {
            return child.ended(self.ending());
        }
        self.register(cx, self.children.len(), child.id);
        self.children.push(child.id);
        Self { bond: Bond::Unborn, ..child }
    }

    pub fn on_registered(&mut self, cx: &mut Context, number: u64) {
        while self.registered < number && self.has_children() {
            self.registered += 1;
            let child = self.children.remove(0);
            cx.raise(Event::Born {
                child,
                hint: self.hint,
                in_touch: self.in_touch(cx),
                ending: None,
            });
        }
    }

    pub fn on_born(&mut self, hint: Address, in_touch: Time) {
        if self.bond == Bond::Unborn {
            (self.hint, self.in_touch, self.bond) = (hint, in_touch, Bond::Adrift);
        }
    }

    pub fn end(&mut self, cx: &mut Context, ending: Ending) {
        self.bond = Bond::Ended(ending);
        for child in take(&mut self.children) {
            cx.raise(Event::Born {
                child,
                hint: self.hint,
                in_touch: cx.now,
                ending: Some(ending),
            });
        }
    }

    /// The node whose signs of life matter.
    pub fn holder(&self) -> Option<NodeId> {
        self.can_send().then_some(self.gateway)
    }

    /// Whether it needs looking at on every tick.
    pub fn is_restless(&self, cx: &Context) -> bool {
        match self.bond {
            Bond::Unborn | Bond::Ended(_) => false,
            Bond::Adrift | Bond::Seeking { .. } => true,
            Bond::Attached => {
                cx.suspects(self.gateway) || cx.now.since(self.in_touch(cx)) >= AILING
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context) -> Due {
        if !self.is_restless(cx) {
            return Due::Nothing;
        }
        if let Bond::Seeking { .. } = self.bond {
            self.in_touch = cx.waiting_since(self.gateway, self.in_touch);
        }
        if cx.now.since(self.in_touch(cx)) >= DEADLINE {
            return Due::Loss;
        }
        cx.hurry();
        if cx.now.since(self.asked) < cx.retry_period(self.gateway) {
            return Due::Nothing;
        }
        if self.bond == Bond::Adrift {
            return Due::Attach;
        }
        self.asked = cx.now;
        let Self { inbox, in_touch, gateway: node, .. } = *self;
        if let Bond::Seeking { .. } = self.bond {
            let party = Party { reference: self.id, epoch: self.epoch };
            let seeking = Seeking { inbox, party, in_touch };
            cx.peers.tell_seeking(cx.now, node, seeking, &mut cx.effects);
        }
        Due::Nothing
    }

    /// Freezes the countdown's start, for a move. The epoch stays, for `ToInbox::Detach`.
    pub fn seal(&mut self, cx: &Context) {
        if self.is_attached() {
            self.in_touch = self.in_touch(cx);
            self.bond = Bond::Seeking { sent: cx.now };
        }
    }

    /// Takes up the countdown that `source` kept. `came_along` is the address of an inbox that moved too.
    pub fn arrive(&mut self, cx: &Context, source: NodeId, came_along: Option<Address>) {
        self.in_touch = came_along.map_or(cx.local(source, self.in_touch), |_| cx.now);
        self.hint = came_along.unwrap_or(self.hint);
    }

    fn register(&self, cx: &mut Context, at: usize, child: ReferenceId) {
        let number = self.registered.saturating_add(at as u64 + 1);
        self.send(cx, ToInbox::Register { number, child });
    }
}
