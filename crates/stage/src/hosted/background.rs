//! What a program has left running, once that holds none of its streams.

use std::sync::{Arc, OnceLock};

use crate::protocol::leash::{FromWarden, Leash, ToWarden};

/// Dropping it kills those processes.
pub(super) struct Background {
    leash: Leash,
    pub warden: Arc<OnceLock<u32>>,
}

impl Background {
    pub fn new(leash: Leash, warden: Arc<OnceLock<u32>>) -> Self {
        // If the warden has gone, `is_running` finds out.
        leash.send(&ToWarden::EndLease, &[]).ok();
        Self { leash, warden }
    }

    pub fn order(&self, order: &ToWarden) {
        self.leash.send(order, &[]).ok();
    }

    pub fn is_running(&self) -> bool {
        loop {
            match self.leash.receive() {
                Ok(None) => return self.leash.flush().is_ok(),
                Ok(Some((FromWarden::Empty, _))) | Err(_) => return false,
                Ok(Some(_)) => {}
            }
        }
    }
}
