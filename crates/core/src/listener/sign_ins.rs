//! Where a station is signed in.
//!
//! It signs in at the first desks in its own order that seem to work, and signs out of any other only
//! once those have confirmed. So there is no moment at which no desk knows of it.

use std::cmp::Reverse;

use crate::context::Context;
use crate::id::{Id, ListenerId, NodeId};
use crate::limits::DESKS;
use crate::marks::Mark;
use crate::roster::affinity;
use crate::time::Time;
use crate::timing::{BACK_OFF, OFFER_PATIENCE};
use crate::wire::{Matching, Message, ToDesk};

const SIGN_INS: usize = 2;

pub(super) struct SignIns {
    listener: ListenerId,
    /// In this node's order of preference.
    desks: Vec<DeskView>,
}

struct DeskView {
    node: NodeId,
    standing: Standing,
    thinks_idle: bool,
    /// It is no longer one of the listener's desks.
    former: bool,
    lost: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Out,
    Asked(Time),
    In,
}

impl SignIns {
    pub fn new(cx: &Context, listener: ListenerId) -> Self {
        let mut sign_ins = Self { listener, desks: Vec::new() };
        sign_ins.choose_desks(cx);
        sign_ins
    }

    pub fn choose_desks(&mut self, cx: &Context) {
        let mut nodes = cx.roster.top(self.listener.0, DESKS);
        let key = Id { birth: cx.id, ..self.listener.0 };
        // A desk on this node costs no message, and cannot be dead.
        nodes.sort_by_key(|&node| (node != cx.id, Reverse(affinity(key, node))));
        let mut known = std::mem::take(&mut self.desks);
        for node in nodes {
            let fresh = DeskView {
                node,
                standing: Standing::Out,
                thinks_idle: false,
                former: false,
                lost: None,
            };
            let at = known.iter().position(|desk| desk.node == node);
            self.desks
                .push(DeskView { former: false, ..at.map_or(fresh, |at| known.swap_remove(at)) });
        }
        known.retain(|desk| desk.standing != Standing::Out);
        self.desks.extend(known.into_iter().map(|desk| DeskView { former: true, ..desk }));
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.desks.iter().filter(|desk| desk.standing != Standing::Out).map(|desk| desk.node)
    }

    /// A desk knows of the station, or none is left that could be told.
    pub fn is_known(&self, cx: &Context) -> bool {
        self.desks.iter().any(|desk| desk.standing == Standing::In)
            || !self.desks.iter().any(|desk| desk.is_usable(cx))
    }

    pub fn on_signed_in(&mut self, cx: &mut Context, from: NodeId) {
        match self.desk(from).filter(|desk| desk.standing != Standing::Out) {
            Some(desk) => desk.standing = Standing::In,
            None => self.tell(cx, from, ToDesk::SignOut),
        }
    }

    /// Answers a wake for which no sharer was idle after all.
    pub fn engaged(&mut self, cx: &mut Context, from: NodeId, connector: NodeId) {
        self.desk(from).into_iter().for_each(|desk| desk.thinks_idle = false);
        self.tell(cx, from, ToDesk::Engaged { connector });
    }

    pub fn on_reset(&mut self, cx: &mut Context, node: NodeId) {
        if let Some(desk) = self.desk(node).filter(|desk| desk.standing != Standing::Out) {
            let idle = desk.thinks_idle;
            self.tell(cx, node, ToDesk::SignIn { idle });
        }
    }

    pub fn on_lost(&mut self, now: Time, node: NodeId) {
        if let Some(desk) = self.desk(node) {
            (desk.standing, desk.lost) = (Standing::Out, Some(now));
        }
    }

    /// Brings the desks into line with whether the station is `present`, and has an `idle` sharer.
    pub fn update(&mut self, cx: &mut Context, present: bool, idle: bool) {
        let (mut wanted, mut confirmed) = (if present { SIGN_INS } else { 0 }, true);
        let can_choose = self.desks.iter().any(|desk| desk.is_usable(cx) && !desk.is_shunned(cx));
        for desk in &mut self.desks {
            let body = if wanted > 0 && desk.is_usable(cx) && !(can_choose && desk.is_shunned(cx)) {
                let is_new = desk.standing == Standing::Out;
                if is_new {
                    desk.standing = Standing::Asked(cx.now);
                }
                match desk.standing {
                    Standing::Asked(at) if cx.now.since(at) >= OFFER_PATIENCE => {}
                    standing => {
                        (wanted, confirmed) = (wanted - 1, confirmed && standing == Standing::In)
                    }
                }
                // A desk that thinks a busy station idle finds out from its first wake.
                if !is_new && (desk.thinks_idle || !idle) {
                    continue;
                }
                desk.thinks_idle = idle;
                ToDesk::SignIn { idle }
            } else if desk.standing != Standing::Out
                && confirmed
                && wanted < SIGN_INS
                && (wanted == 0 || desk.former)
            {
                if present {
                    cx.mark(Mark::DeskReplaced);
                }
                desk.standing = Standing::Out;
                ToDesk::SignOut
            } else if desk.standing == Standing::In && idle && !desk.thinks_idle {
                // It may be the only desk in reach, until another has confirmed.
                desk.thinks_idle = true;
                ToDesk::SignIn { idle }
            } else {
                continue;
            };
            cx.send(desk.node, Message::Listener { id: self.listener, body: Matching::Desk(body) });
        }
    }

    fn desk(&mut self, node: NodeId) -> Option<&mut DeskView> {
        self.desks.iter_mut().find(|desk| desk.node == node)
    }

    fn tell(&self, cx: &mut Context, desk: NodeId, body: ToDesk) {
        cx.send(desk, Message::Listener { id: self.listener, body: Matching::Desk(body) });
    }
}

impl DeskView {
    fn is_usable(&self, cx: &Context) -> bool {
        let has_failed = self.lost.is_some_and(|at| cx.now.since(at) < BACK_OFF);
        !self.former && !has_failed && !cx.suspects(self.node)
    }

    /// It may only have been slow once, so it is still better than none.
    fn is_shunned(&self, cx: &Context) -> bool {
        self.standing == Standing::Out && cx.buddies.is_shunned(cx.now, self.node)
    }
}
