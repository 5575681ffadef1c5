//! Word of a drain that goes from node to node, when the arbiter fails to carry it.
//!
//! A node's own word counts for more than the roster, which may be older. So once it has told another
//! node, it tells that one of every later change too.

use std::collections::BTreeMap;
use std::mem::take;

use crate::context::Context;
use crate::driver::Effect;
use crate::id::NodeId;
use crate::roster::{Duty, Roster};
use crate::time::Time;
use crate::timing::LASTING_TROUBLE;
use crate::wire::Message;

#[derive(Default)]
pub(crate) struct Duties {
    /// What nodes have said of themselves. This node's is here once all others have confirmed it.
    heard: BTreeMap<NodeId, Duty>,
    /// Since when this node has been leaving, with a duty that the roster does not show.
    unshown_since: Option<Time>,
    /// What the others are being told, and the serial number that confirms it.
    notice: (Duty, u64),
    /// The nodes that have ever been told, and whether each has confirmed the latest notice.
    told: BTreeMap<NodeId, bool>,
}

impl Duties {
    /// Returns the roster to correct, if the word changes it.
    pub fn on_word(&mut self, cx: &Context, from: NodeId, duty: Duty) -> Option<Roster> {
        self.heard.insert(from, duty);
        (cx.roster.duty(from) != duty).then(|| cx.roster.clone())
    }

    pub fn on_confirmed(&mut self, from: NodeId, serial: u64) {
        self.told.entry(from).and_modify(|it| *it |= serial == self.notice.1);
    }

    /// Puts what has been heard into a new roster, and hands that to the driver if it differs.
    pub fn correct(&mut self, cx: &mut Context, roster: &mut Roster) {
        self.heard.retain(|&node, _| match node == cx.id {
            true => roster.duty(node) != cx.duty,
            false => roster.contains(node),
        });
        if self.heard.iter().any(|(&node, &duty)| roster.duty(node) != duty) {
            *roster = take(roster).with_duties(self.heard.clone());
            cx.effects.push(Effect::Roster(roster.clone()));
        }
    }

    /// Returns the roster to correct, once this node's duty counts as known.
    pub fn sweep(&mut self, cx: &mut Context) -> Option<Roster> {
        let is_unshown = cx.roster.duty(cx.id) != cx.duty;
        let since = self.unshown_since.unwrap_or(cx.now);
        self.unshown_since = (is_unshown && cx.duty.is_leaving()).then_some(since);
        let tells_all =
            is_unshown && (cx.now.since(since) >= LASTING_TROUBLE || !self.told.is_empty());
        if tells_all {
            for node in cx.roster.nodes().filter(|&node| node != cx.id) {
                self.told.entry(node).or_default();
            }
        }
        self.told.retain(|&node, _| !cx.peers.is_dead(node));
        if self.notice.0 != cx.duty {
            self.notice = (cx.duty, self.notice.1 + 1);
            self.told.values_mut().for_each(|has_confirmed| *has_confirmed = false);
        }
        let (duty, serial) = self.notice;
        let mut is_known = tells_all;
        for (&node, _) in self.told.iter().filter(|(_, has_confirmed)| !**has_confirmed) {
            if cx.roster.contains(node) {
                cx.remind(node, Message::Duty { duty, serial });
                // A drained node may have been switched off. Only a drain depends on being known.
                is_known &= cx.roster.duty(node) == Duty::Drained || !duty.is_leaving();
            }
        }
        is_known.then(|| self.on_word(cx, cx.id, duty))?
    }
}
