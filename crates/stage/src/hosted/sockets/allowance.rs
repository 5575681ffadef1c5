//! The descriptors and the memory that one user's carried connections may take in a node.
//!
//! The core counts the bytes that are in streams. These are the ones on their way between a stream and
//! a socket. Past its allowance a user's connections still go on, a little at a time.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use driftline_core::Shares;
use driftline_node::users::Warrant;
use rustix::process::{Resource, getrlimit};

const CHUNK_BYTES_MIN: usize = 1 << 10;
pub(super) const CHUNK_BYTES_MAX: usize = crate::protocol::leash::MESSAGE_BYTES_MAX;
/// For a user who has no quota.
const ADMINISTRATORS_BYTES: usize = 64 << 20;

/// Those of all a node's users.
#[derive(Default)]
pub(crate) struct Allowances {
    by_user: RefCell<HashMap<u32, Arc<Used>>>,
    connections: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Used {
    bytes: AtomicUsize,
    connections: AtomicUsize,
}

#[derive(Clone, Default)]
pub(super) struct Allowance {
    used: Arc<Used>,
    bytes_max: usize,
    has_quota: bool,
    nodes_connections: Arc<AtomicUsize>,
    nodes_connections_max: usize,
}

/// What one connection has taken, until this is dropped.
pub(super) struct Charge {
    allowance: Allowance,
    bytes: usize,
}

impl Allowances {
    pub(super) fn of(&self, warrant: &Warrant) -> Allowance {
        let quota = warrant.quota();
        Allowance {
            used: self.by_user.borrow_mut().entry(warrant.owner.uid).or_default().clone(),
            bytes_max: quota.map_or(ADMINISTRATORS_BYTES, |it| it.memory_bytes as usize / 4),
            has_quota: quota.is_some(),
            nodes_connections: self.connections.clone(),
            nodes_connections_max: getrlimit(Resource::Nofile).current.unwrap_or(0) as usize / 4,
        }
    }
}

impl Allowance {
    pub fn admit(&self) -> Result<Charge, String> {
        let all = self.nodes_connections.load(Relaxed);
        let theirs = self.used.connections.load(Relaxed).min(all);
        if all >= self.nodes_connections_max
            || self.has_quota
                && !Shares::of(self.nodes_connections_max as u64).has_one_for(theirs, all)
        {
            return Err(format!(
                "the node carries {all} connections of programs, and has no descriptors for more"
            ));
        }
        self.nodes_connections.fetch_add(1, Relaxed);
        self.used.connections.fetch_add(1, Relaxed);
        Ok(Charge { allowance: self.clone(), bytes: 0 })
    }

    /// Connections that arrive bring what other nodes have allowed them.
    pub fn is_far_exceeded(&self) -> bool {
        let floors = 2 * CHUNK_BYTES_MIN * self.used.connections.load(Relaxed);
        self.used.bytes.load(Relaxed) > 2 * (self.bytes_max + floors)
    }
}

impl Charge {
    /// How many more bytes the connection may take in. It leaves most of the room for others.
    pub fn room(&self) -> usize {
        let Allowance { used, bytes_max, .. } = &self.allowance;
        let left = bytes_max.saturating_sub(used.bytes.load(Relaxed));
        (left / 16).clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX)
    }

    pub fn set(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        self.allowance.used.bytes.fetch_add(change, Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
        self.allowance.used.connections.fetch_sub(1, Relaxed);
        self.allowance.nodes_connections.fetch_sub(1, Relaxed);
    }
}
