//! The memory and the descriptors that connections at doors share, and each user's part of them.
//!
//! The ways in and the ways out have a pool each, so that filling one shuts no door of the other kind.

use std::cell::RefCell;
use std::rc::Rc;

use driftline_core::{Account, Shares};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{CHUNK_BYTES_MAX, CHUNK_BYTES_MIN};
use crate::users::Quota;

#[derive(Clone)]
pub(super) struct Pool(Rc<RefCell<Counts>>);

struct Counts {
    is_outbound: bool,
    bytes: usize,
    connections_max: usize,
    connections: usize,
    by_user: FxHashMap<Account, usize>,
    of_users: usize,
}

/// One connection's part of a pool.
pub(super) struct Share {
    pool: Pool,
    payer: Account,
}

/// What a connection says of its share when it asks another node for the like.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Seat {
    pub is_outbound: bool,
    pub payer: Account,
}

impl Pool {
    pub fn new(is_outbound: bool, bytes: usize, descriptors: usize) -> Self {
        let connections_max = descriptors.min(bytes / (2 * CHUNK_BYTES_MIN));
        let (connections, by_user, of_users) = Default::default();
        let counts = Counts { is_outbound, bytes, connections_max, connections, by_user, of_users };
        Self(Rc::new(counts.into()))
    }

    pub fn connections(&self) -> usize {
        self.0.borrow().connections
    }

    pub fn take(&self, payer: Account, quota: Quota) -> Option<Share> {
        let has_room = self.0.borrow().has_room(payer, quota);
        has_room.then(|| self.take_regardless(payer))
    }

    pub fn take_regardless(&self, payer: Account) -> Share {
        let mut counts = self.0.borrow_mut();
        if payer != Account::UNLIMITED {
            *counts.by_user.entry(payer).or_default() += 1;
            counts.of_users += 1;
        }
        counts.connections += 1;
        Share { pool: self.clone(), payer }
    }
}

impl Counts {
    fn has_room(&self, payer: Account, quota: Quota) -> bool {
        let theirs = self.by_user.get(&payer).copied().unwrap_or(0);
        // A connection is two of the user's streams, and half are left for its other end.
        let is_within_quota = theirs < quota.streams / 4
            && Shares::of(self.connections_max as u64).has_one_for(theirs, self.of_users);
        self.connections < self.connections_max && (payer == Account::UNLIMITED || is_within_quota)
    }
}

impl Share {
    pub fn payer(&self) -> Account {
        self.payer
    }

    pub fn seat(&self) -> Seat {
        Seat { is_outbound: self.pool.0.borrow().is_outbound, payer: self.payer }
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
        if let Some(theirs) = counts.by_user.remove(&self.payer) {
            counts.by_user.extend((theirs > 1).then_some((self.payer, theirs - 1)));
            counts.of_users -= 1;
        }
    }
}
