//! The choice of the version of the protocol that the cluster speaks.
//!
//! It rises only when an administrator asks, so that until then there is a way back. The register keeps it
//! from one generation to the next. While that is closed, the nodes that register are all there is to go by.

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use super::{Roster, Store};
use crate::protocol::{Offer, reads};
use crate::register::contents::Contents;
use crate::register::{Key, Table};

/// Members of earlier releases know nothing of a node's `Memory`, and every member must apply a command alike.
pub const FIRST_WITH_WITNESSES: u8 = 51;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Choice {
    version: Option<u8>,
    /// The register has been heard, so `version` is no longer a guess.
    is_settled: bool,
    members_newest: u8,
}

impl Choice {
    pub fn version(&self) -> Option<u8> {
        self.version
    }

    /// Fails with the cluster's version, if the node cannot read it.
    pub fn admit(&mut self, offer: Offer, roster: &Roster, store: &Store) -> Result<(), u8> {
        if !self.is_settled {
            self.members_newest = offer.members_newest;
            if self.version.is_none_or(|it| offer.preferred < it)
                && roster.all_read(offer.preferred)
            {
                self.version = Some(offer.preferred);
            }
            self.recall(roster, store);
        }
        self.version.filter(|&it| !reads(offer.newest, it)).map_or(Ok(()), Err)
    }

    /// A missing node may be alive beyond a cut, with streams, and of either release.
    pub fn raise(&mut self, version: u8, roster: &Roster) {
        if self.is_settled && roster.is_everyone() && roster.all_read(version) {
            self.version = self.version.max(Some(version));
        }
    }

    /// A witness has seen the register under a protocol that has witnesses. So a file that says otherwise is an old one.
    pub fn heed_witnesses(&mut self, roster: &Roster, store: &Store) {
        if store.has_witnesses() && roster.all_read(FIRST_WITH_WITNESSES) {
            self.version = self.version.max(Some(FIRST_WITH_WITNESSES));
        }
    }

    /// Due after each batch.
    pub fn remember(&mut self, roster: &Roster, store: &mut Store) {
        self.recall(roster, store);
        self.heed_witnesses(roster, store);
        self.version.inspect(|&it| store.keep(key(), &[it]));
    }

    /// Members that cannot speak what is stored were all stopped, and given a distant release or an earlier one.
    fn recall(&mut self, roster: &Roster, store: &Store) {
        let is_due = self.version.is_some() && !self.is_settled;
        let Some(contents) = store.contents().filter(|_| is_due) else { return };
        let usable =
            stored(contents).filter(|&it| reads(self.members_newest, it) && roster.all_read(it));
        (self.version, self.is_settled) = (usable.or(self.version), true);
    }
}

pub fn stored(contents: &Contents) -> Option<u8> {
    contents.records.get(&key())?.value.first().copied()
}

fn key() -> Key {
    Key::new(Table::Cluster, "protocol")
}
