//! The roster, for programs inside the daemon. Only a node on which one asks for it keeps this copy.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::Identity;

#[derive(Default)]
pub struct RosterCache {
    nodes: RefCell<Option<Rc<[Identity]>>>,
    /// It has been asked for since it last changed.
    is_used: Cell<bool>,
    is_due: Cell<bool>,
}

impl RosterCache {
    /// None until the daemon's next turn, if it has just changed or was not wanted before.
    pub fn get(&self) -> Option<Rc<[Identity]>> {
        let nodes = self.nodes.borrow().clone();
        self.is_used.set(true);
        self.is_due.set(nodes.is_none());
        nodes
    }

    pub(crate) fn invalidate(&self) {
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
