//! Which keepers are on this node or arriving, and how much unread output each user's hold.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use driftline_core::ProcessId;

#[derive(Default)]
pub(super) struct Usage {
    /// By uid.
    bytes: RefCell<HashMap<u32, u64>>,
    total: Cell<u64>,
    keepers: RefCell<HashSet<ProcessId>>,
}

/// One keeper's part of that, until it is dropped.
pub(super) struct Charge {
    usage: Rc<Usage>,
    user: u32,
    keeper: ProcessId,
    bytes: u64,
}

impl Usage {
    /// Of all users.
    pub fn total(&self) -> u64 {
        self.total.get()
    }

    pub fn has(&self, keeper: ProcessId) -> bool {
        self.keepers.borrow().contains(&keeper)
    }
}

impl Charge {
    pub fn new(usage: Rc<Usage>, user: u32, keeper: ProcessId) -> Self {
        usage.keepers.borrow_mut().insert(keeper);
        Self { usage, user, keeper, bytes: 0 }
    }

    /// Returns the user's new total.
    pub fn set(&mut self, bytes: u64) -> u64 {
        self.usage.total.update(|it| it + bytes - self.bytes);
        let mut usage = self.usage.bytes.borrow_mut();
        let total = usage.entry(self.user).or_default();
        *total = *total + bytes - std::mem::replace(&mut self.bytes, bytes);
        *total
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
        self.usage.keepers.borrow_mut().remove(&self.keeper);
    }
}
