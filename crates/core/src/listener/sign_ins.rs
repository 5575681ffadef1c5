//! Where an acceptor is signed in.
//!
//! It signs in at the first matchmakers in its own order that seem to work, and signs out of any other only
//! once those have confirmed. So there is no moment at which no matchmaker knows of it.

use std::cmp::Reverse;

use crate::context::Context;
use crate::id::{Id, ListenerId, NodeId};
use crate::limits::MATCHMAKERS;
use crate::marks::Mark;
use crate::roster::affinity;
use crate::time::Time;
use crate::timing::OFFER_PATIENCE;
use crate::wire::{Matching, Message, ToMatchmaker};

const SIGN_INS: usize = 2;

pub(super) struct SignIns {
    listener: ListenerId,
    /// In this node's order of preference.
    matchmakers: Vec<MatchmakerView>,
}

struct MatchmakerView {
    node: NodeId,
    standing: Standing,
    thinks_idle: bool,
    /// It is no longer one of the listener's matchmakers.
    former: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Out,
    Asked(Time),
    In,
}

impl SignIns {
    pub fn new(cx: &Context, listener: ListenerId) -> Self {
        let mut sign_ins = Self { listener, matchmakers: Vec::new() };
        sign_ins.choose_matchmakers(cx);
        sign_ins
    }

    pub fn choose_matchmakers(&mut self, cx: &Context) {
        let mut nodes = cx.roster.top(self.listener.0, MATCHMAKERS);
        let key = Id { birth: cx.id, ..self.listener.0 };
        // A matchmaker on this node costs no message, and cannot be dead.
        nodes.sort_by_key(|&node| (node != cx.id, Reverse(affinity(key, node))));
        let mut known = std::mem::take(&mut self.matchmakers);
        for node in nodes {
            let fresh =
                MatchmakerView { node, standing: Standing::Out, thinks_idle: false, former: false };
            let at = known.iter().position(|matchmaker| matchmaker.node == node);
            self.matchmakers.push(MatchmakerView {
                former: false,
                ..at.map_or(fresh, |at| known.swap_remove(at))
            });
        }
        known.retain(|matchmaker| matchmaker.standing != Standing::Out);
        self.matchmakers.extend(
            known.into_iter().map(|matchmaker| MatchmakerView { former: true, ..matchmaker }),
        );
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.matchmakers
            .iter()
            .filter(|matchmaker| matchmaker.standing != Standing::Out)
            .map(|matchmaker| matchmaker.node)
    }

    /// A matchmaker knows of the acceptor, or none is left that could be told.
    pub fn is_known(&self, cx: &Context) -> bool {
        self.matchmakers.iter().any(|matchmaker| matchmaker.standing == Standing::In)
            || !self.matchmakers.iter().any(|matchmaker| matchmaker.is_usable(cx))
    }

    pub fn on_signed_in(&mut self, cx: &mut Context, from: NodeId) {
        match self.matchmaker(from).filter(|matchmaker| matchmaker.standing != Standing::Out) {
            Some(matchmaker) => matchmaker.standing = Standing::In,
            None => self.tell(cx, from, ToMatchmaker::SignOut),
        }
    }

    /// Answers a wake for which no sharer was idle after all.
    pub fn engaged(&mut self, cx: &mut Context, from: NodeId, connector: NodeId) {
        self.matchmaker(from).into_iter().for_each(|matchmaker| matchmaker.thinks_idle = false);
        self.tell(cx, from, ToMatchmaker::Engaged { connector });
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        if let Some(matchmaker) =
            self.matchmaker(node).filter(|matchmaker| matchmaker.standing != Standing::Out)
        {
            let idle = matchmaker.thinks_idle;
            self.tell(cx, node, ToMatchmaker::SignIn { idle });
        }
    }

    pub fn on_lost(&mut self, node: NodeId) {
        self.matchmaker(node)
            .into_iter()
            .for_each(|matchmaker| matchmaker.standing = Standing::Out);
    }

    /// Brings the matchmakers into line with whether the acceptor is `present`, and has an `idle` sharer.
    pub fn update(&mut self, cx: &mut Context, present: bool, idle: bool) {
        let (mut wanted, mut confirmed) = (if present { SIGN_INS } else { 0 }, true);
        for matchmaker in &mut self.matchmakers {
            let body = if wanted > 0 && matchmaker.is_usable(cx) {
                let is_new = matchmaker.standing == Standing::Out;
                if is_new {
                    matchmaker.standing = Standing::Asked(cx.now);
                }
                match matchmaker.standing {
                    Standing::Asked(at) if cx.now.since(at) >= OFFER_PATIENCE => {}
                    standing => {
                        (wanted, confirmed) = (wanted - 1, confirmed && standing == Standing::In)
                    }
                }
                // A matchmaker that thinks a busy acceptor idle finds out from its first wake.
                if !is_new && (matchmaker.thinks_idle || !idle) {
                    continue;
                }
                matchmaker.thinks_idle = idle;
                ToMatchmaker::SignIn { idle }
            } else if matchmaker.standing != Standing::Out
                && confirmed
                && wanted < SIGN_INS
                && (wanted == 0 || matchmaker.former)
            {
                if present {
                    cx.mark(Mark::MatchmakerReplaced);
                }
                matchmaker.standing = Standing::Out;
                ToMatchmaker::SignOut
            } else if matchmaker.standing == Standing::In && idle && !matchmaker.thinks_idle {
                // It may be the only matchmaker in reach, until another has confirmed.
                matchmaker.thinks_idle = true;
                ToMatchmaker::SignIn { idle }
            } else {
                continue;
            };
            cx.send(
                matchmaker.node,
                Message::Listener { id: self.listener, body: Matching::Matchmaker(body) },
            );
        }
    }

    fn matchmaker(&mut self, node: NodeId) -> Option<&mut MatchmakerView> {
        self.matchmakers.iter_mut().find(|matchmaker| matchmaker.node == node)
    }

    fn tell(&self, cx: &mut Context, matchmaker: NodeId, body: ToMatchmaker) {
        cx.send(
            matchmaker,
            Message::Listener { id: self.listener, body: Matching::Matchmaker(body) },
        );
    }
}

impl MatchmakerView {
    fn is_usable(&self, cx: &Context) -> bool {
        let has_failed =
            self.standing == Standing::Out && cx.candidates.is_backed_off(cx.now, self.node);
        !self.former && (!has_failed || cx.peers.is_answering(self.node)) && !cx.suspects(self.node)
    }
}
