//! The memory and the descriptors that connections at doors share, and each user's part of them.
//!
//! The ways in and the ways out have a pool each, so that filling one shuts no door of the other kind.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Instant;

use driftline_core::{Account, Shares};
use driftline_node::users::Quota;
use rustc_hash::FxHashMap;

use super::{CHUNK_BYTES_MAX, CHUNK_BYTES_MIN};

#[derive(Clone)]
pub(crate) struct Pool(Rc<RefCell<Counts>>);

#[derive(Default)]
struct Counts {
    bytes: usize,
    connections_max: usize,
    connections: usize,
    by_user: FxHashMap<Account, usize>,
    of_users: usize,
    /// Those whose outside has yet to take what the inside has written.
    owing: usize,
    /// Since when the node has kept a connection waiting for its turn.
    waiting_since: Option<Instant>,
    is_strained: bool,
}

/// One connection's part of a pool.
pub(super) struct Share {
    pool: Pool,
    payer: Account,
    is_owing: bool,
}

impl Pool {
    pub fn new(bytes: usize, descriptors: usize) -> Self {
        let connections_max = descriptors.min(bytes / (2 * CHUNK_BYTES_MIN));
        let counts = Counts { bytes, connections_max, ..Counts::default() };
        Self(Rc::new(counts.into()))
    }

    pub fn set_waiting_since(&self, since: Option<Instant>) {
        self.0.borrow_mut().waiting_since = since;
    }

    pub fn set_strained(&self, is_strained: bool) {
        self.0.borrow_mut().is_strained = is_strained;
    }

    pub(super) fn is_strained(&self) -> bool {
        self.0.borrow().is_strained
    }

    /// Whether every connection that waited at `time` has had its turn.
    pub(super) fn has_served(&self, time: Instant) -> bool {
        self.0.borrow().waiting_since.is_none_or(|since| since > time)
    }

    pub(super) fn take(&self, payer: Account, quota: Quota) -> Option<Share> {
        let counts = self.0.borrow();
        if counts.connections >= counts.connections_max {
            return None;
        }
        if payer != Account::UNLIMITED {
            let theirs = counts.by_user.get(&payer).copied().unwrap_or(0);
            // A connection is two of the user's streams, and half are left for its other end.
            if theirs >= quota.streams / 4
                || !Shares::of(counts.connections_max as u64).has_one_for(theirs, counts.of_users)
            {
                return None;
            }
        }
        drop(counts);
        Some(self.take_regardless(payer))
    }

    pub(super) fn take_regardless(&self, payer: Account) -> Share {
        let mut counts = self.0.borrow_mut();
        if payer != Account::UNLIMITED {
            *counts.by_user.entry(payer).or_default() += 1;
            counts.of_users += 1;
        }
        counts.connections += 1;
        Share { pool: self.clone(), payer, is_owing: false }
    }

    /// Whether the outside of any connection has yet to take what the inside has written.
    pub fn is_owing(&self) -> bool {
        self.0.borrow().owing > 0
    }
}

impl Share {
    pub fn is_of(&self, pool: &Pool) -> bool {
        Rc::ptr_eq(&self.pool.0, &pool.0)
    }

    pub fn set_owing(&mut self, is_owing: bool) {
        let mut counts = self.pool.0.borrow_mut();
        counts.owing += usize::from(is_owing);
        counts.owing -= usize::from(std::mem::replace(&mut self.is_owing, is_owing));
    }

    pub fn payer(&self) -> Account {
        self.payer
    }

    /// How much the connection may hold in each direction.
    pub fn chunk_bytes(&self) -> usize {
        let counts = self.pool.0.borrow();
        (counts.bytes / 2 / counts.connections).clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut counts = self.pool.0.borrow_mut();
        counts.connections -= 1;
        counts.owing -= usize::from(self.is_owing);
        if let Some(theirs) = counts.by_user.remove(&self.payer) {
            counts.by_user.extend((theirs > 1).then_some((self.payer, theirs - 1)));
            counts.of_users -= 1;
        }
    }
}
