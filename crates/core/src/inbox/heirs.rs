//! No copy of a shared inbox goes until a successor has two.
//!
//! A holder's win, or the yield of the holder that it has outbid, lets every other copy go. So it seeks
//! neither before a new standby has the saved bytes, and knows that it is to stay as an *heir*.

use super::health::Health;
use super::holder::Holder;
use super::replication::{Member, Replication};
use crate::arbiter::Question;
use crate::context::Context;
use crate::id::NodeId;
use crate::ledger::{Command, Succession};
use crate::marks::Mark;
use crate::timing::HEIR_PATIENCE;
use crate::wire::{Message, Ticket, ToHolder, ToMirror};

/// What the standbys must win against a holder that has abdicated and keeps its copy.
pub(super) struct Will {
    /// For the one that inherits, once all others have yielded.
    pub question: Question,
    /// For all of them until then.
    pub succession: Succession,
}

impl Holder {
    /// Whether a standby is overdue, and the others know that they are heirs or none is needed.
    pub(super) fn has_named_heirs(&mut self, cx: &mut Context) -> bool {
        let Some(since) = self.replication.standbys().filter_map(|it| it.overdue).min() else {
            return false;
        };
        cx.tick_soon();
        let leader = self.replication.election.candidate(cx);
        let sound: Vec<_> = self.replication.standbys().filter(|it| it.overdue.is_none()).collect();
        if sound.is_empty() {
            let seeks_none = !self.must_be_shared(cx) && !self.state.is_stalled();
            return (seeks_none || cx.now.since(since) >= HEIR_PATIENCE) && self.may_go_alone(cx);
        }
        // An heir that lost to this holder at a question which is not covered would drop its copy.
        let named = self.ledger.succession().filter(|it| it.leader == leader);
        if named.is_some_and(|it| {
            self.ledger.questions().iter().all(|question| it.covers.contains(question))
                && sound.iter().all(|member| it.heirs.contains(&member.node))
        }) {
            return sound.iter().all(|it| it.seeded && it.has >= self.replication.succession_at);
        }
        let mut heirs = named.map(|it| it.heirs.clone()).unwrap_or_default();
        heirs.retain(|&heir| sound.iter().all(|member| member.node != heir));
        heirs.extend(sound.iter().map(|member| member.node));
        let succession = Succession {
            leader,
            covers: self.ledger.questions().to_vec(),
            heirs,
            next: named.map_or(Question { era: cx.era, subject: cx.mint.id() }, |it| it.next),
        };
        self.apply(cx, Command::Succession(Box::new(succession)));
        self.replication.succession_at = self.replication.index();
        false
    }

    /// Every standby is overdue, no node has taken a new copy in time, and it may not go on without one.
    pub(super) fn waits_for_an_heir(&self, cx: &Context) -> bool {
        let standbys = || self.replication.standbys();
        standbys().all(|it| it.overdue.is_some())
            && !self.replication.offers.nodes().iter().any(|&node| is_in_touch(cx, node))
            && standbys().filter_map(|it| it.overdue).any(|it| cx.now.since(it) >= HEIR_PATIENCE)
            && !self.may_go_alone(cx)
            && !self.has_spare_copy(cx)
            && self.heir_in_touch(cx).is_none()
    }

    /// A node of one of its ends that could take a copy, if every standby is overdue. The better candidates
    /// may all be behind the same cut, and the stream must not wait while they are tried one by one.
    pub(super) fn heir_in_touch(&self, cx: &Context) -> Option<NodeId> {
        let Replication { offers, .. } = &self.replication;
        let standbys = || self.replication.standbys();
        if standbys().next().is_none() || standbys().any(|it| it.overdue.is_none()) {
            return None;
        }
        self.ledger.seats.values().map(|seat| seat.node).find(|&node| {
            node != cx.id
                && is_in_touch(cx, node)
                && offers.is_untried(node)
                && standbys().all(|it| it.node != node)
        })
    }

    /// Whether a win with no heir could cost no saved byte, or the cluster has no node to be one.
    fn may_go_alone(&self, cx: &Context) -> bool {
        let standbys = || self.replication.standbys();
        // A drained node takes no copy, but while it is listed this is no cluster of two.
        let listed = cx.roster.nodes().filter(|&node| node != cx.id);
        let mut known = listed.chain(cx.buddies.former().iter().copied());
        let mut readers = self.ledger.seats.values().filter(|seat| seat.reading().is_some());
        !self.has_saved_bytes()
            // They would die with this copy, and none can leave before there is another.
            || readers.all(|seat| seat.is_at_rest_on(cx.id))
            || !self.has_spare_copy(cx) && standbys().all(|it| it.is_dead || it.health == Health::Gone && !it.is_outbid_holder())
            || known.all(|node| cx.peers.is_dead(node) || standbys().any(|it| it.node == node))
                && standbys().filter(|it| !it.is_dead).count() == 1
    }

    /// Only its heirs can take over now, so the address can stay and nothing need attach again.
    pub(super) fn go_on_with_heirs(&mut self, cx: &mut Context) {
        cx.mark(Mark::HolderWon);
        let leader = self.replication.election.candidate(cx);
        let succession = self.ledger.succession().filter(|it| it.leader == leader).cloned();
        let is_heir = |node| succession.as_ref().is_some_and(|it| it.heirs.contains(&node));
        for member in self.replication.standbys().filter(|member| member.overdue.is_some()) {
            cx.buddies.shun(cx.now, member.node);
        }
        let is_outlived =
            |it: &Member| it.may_take_over() && !is_heir(it.node) || it.is_outbid_holder();
        let outlived = self.replication.mirrors.iter().filter(|it| is_outlived(it) && !it.is_dead);
        self.replication.outlived.extend(outlived.map(|it| (it.node, it.ticket)));
        self.replication.dismiss(cx, self.id, is_outlived);
        if let Some(succession) = succession {
            self.apply(cx, Command::Questions(vec![succession.next]));
        }
    }

    /// For a holder that abdicates and keeps its copy. It may have won its old questions itself, so the
    /// standby that inherits gets a new one. Against any that takes over unasked it still needs the old ones.
    pub(super) fn make_will(&mut self, cx: &mut Context) -> Will {
        let new = Question { era: cx.era, subject: cx.mint.id() };
        let of_heirs = self.ledger.succession().map(|it| it.next);
        let succession = Succession {
            leader: self.replication.election.candidate(cx),
            covers: self.ledger.questions().to_vec(),
            heirs: self.replication.standby_nodes(),
            next: of_heirs.unwrap_or(new),
        };
        let all = self.ledger.questions().iter().copied().chain(of_heirs).chain([new]).collect();
        self.apply(cx, Command::Questions(all));
        Will { question: new, succession }
    }

    /// A winner whose second verdict does not come can do without it, if the old holder gives way.
    /// That one drops its copy then, so there must be another by now.
    pub(super) fn ask_to_yield(&self, cx: &mut Context) {
        if !self.replication.standbys().any(Member::is_sound) && !self.may_go_alone(cx) {
            return;
        }
        let outbid = self.replication.standbys().find(|member| member.is_outbid_holder());
        if let Some(member) = outbid.filter(|member| cx.peers.is_answering(member.node)) {
            // It has no holder to give way with until it has had the handover.
            if let Some((ticket, handover)) = self.replication.handover.as_deref().cloned() {
                let body = ToMirror::Handover(handover);
                cx.send(member.node, Message::ToMirror { inbox: self.id, ticket, body });
            }
            let body = ToHolder::Succeeded(self.address);
            cx.send(member.node, Message::ToHolder { inbox: self.id, ticket: Ticket::NONE, body });
        }
    }
}

fn is_in_touch(cx: &Context, node: NodeId) -> bool {
    cx.peers.is_answering(node) && !cx.misses(node)
}
