//! How much unread output each user's keepers hold on this node.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

/// Bytes, by uid.
pub(super) type Usage = RefCell<HashMap<u32, u64>>;

/// One keeper's part of that, until it is dropped.
pub(super) struct Charge {
    usage: Rc<Usage>,
    user: u32,
    bytes: u64,
}

impl Charge {
    pub fn new(usage: Rc<Usage>, user: u32) -> Self {
        Self { usage, user, bytes: 0 }
    }

    /// Returns the user's new total.
    pub fn set(&mut self, bytes: u64) -> u64 {
        let mut usage = self.usage.borrow_mut();
        let total = usage.entry(self.user).or_default();
        *total = *total + bytes - std::mem::replace(&mut self.bytes, bytes);
        *total
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
