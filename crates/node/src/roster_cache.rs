//! The roster, for programs inside the daemon. Only a node on which one asks for it keeps this copy.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::rc::Rc;

use driftline_core::NodeId;

use crate::Identity;

#[derive(Default)]
pub struct RosterCache {
    nodes: RefCell<Option<Rc<[Identity]>>>,
    /// It has been asked for since it last changed.
    is_used: Cell<bool>,
    is_due: Cell<bool>,
    has_news: Cell<bool>,
    has_other_machines: Cell<bool>,
    declared_dead: RefCell<HashSet<NodeId>>,
}

impl RosterCache {
    /// None until the daemon's next turn, if it has just changed or was not wanted before.
    pub fn get(&self) -> Option<Rc<[Identity]>> {
        let nodes = self.nodes.borrow().clone();
        self.is_used.set(true);
        self.is_due.set(nodes.is_none());
        nodes
    }

    /// Whether that run of a node has given way to another, or an operator has declared it dead.
    pub fn is_dead(&self, node: NodeId, name: &str) -> bool {
        let succeeds = |it: &Identity| it.name == name && it.id != node;
        self.declared_dead.borrow().contains(&node)
            || self.get().is_some_and(|all| all.iter().any(succeeds))
    }

    pub(crate) fn on_declared_dead(&self, node: NodeId) {
        self.declared_dead.borrow_mut().insert(node);
        self.has_news.set(true);
    }

    /// Whether any node has been listed at another machine's address. One that has left may still run programs.
    pub fn has_other_machines(&self) -> bool {
        self.has_other_machines.get()
    }

    pub(crate) fn on_joined(&self, node: &Identity, here: &Identity) {
        // The operator was wrong, and that run's next silence proves nothing.
        self.declared_dead.borrow_mut().remove(&node.id);
        let address = node.address.ip();
        self.has_other_machines
            .update(|it| it || !address.is_loopback() && address != here.address.ip());
    }

    /// Whether anything has changed since this was last asked.
    pub(crate) fn take_news(&self) -> bool {
        self.has_news.take()
    }

    pub(crate) fn invalidate(&self) {
        self.has_news.set(true);
        if self.nodes.take().is_some() {
            self.is_due.set(self.is_used.take());
        }
    }

    pub(crate) fn refresh(&self, roster: impl FnOnce() -> Rc<[Identity]>) {
        if self.is_due.take() {
            self.nodes.replace(Some(roster()));
        }
    }
}
